//! A node on real sockets, disks and clocks.
//!
//! One thread, the loop, runs the node. In each round it reads the sockets that are ready, steps the node, and writes
//! each socket once, so the busier it is, the less each request costs.

mod admission;
mod buffer;
mod callers;
pub mod command;
mod couriers;
mod crew;
mod doorbell;
mod driver;
mod frames;
pub mod http;
mod link;
pub mod logging;
mod metrics;
mod peers;
pub mod security;
mod stopwatch;
mod threads;
mod tripwire;

/// Builds can talk if their wire formats are the same, whatever their versions.
pub fn version() -> &'static str {
    let (wire, disk) = (leasehold_proto::wire::VERSION, leasehold_store::FORMAT);
    format!("{} (wire format {wire}, disk format {disk})", env!("CARGO_PKG_VERSION")).leak()
}
