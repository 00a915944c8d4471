//! What every long-running process has: a log, an audit trail, pages over HTTP, and the flags and upkeep of TLS.

pub mod audit;
pub mod container;
pub mod http;
pub mod logging;
pub mod security;
