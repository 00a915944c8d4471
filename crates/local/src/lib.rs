//! Clusters of real processes on one machine, and proxies that cut their links.
//!
//! Every call blocks. From async code, start a cluster or a node with `spawn_blocking`; signals and cuts
//! return at once.

mod cluster;
pub mod command;
mod interrupt;
mod layout;
mod process;
mod proxy;
mod service;

pub use cluster::{Cluster, Options, Regions};
pub use interrupt::{Interrupt, Interrupts};
pub use layout::free_ports;
pub use process::{Process, Usage, usage};
pub use proxy::{Flow, Links, Proxy};
pub use service::NodeEntry;
