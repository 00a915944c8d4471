//! What every long-running process has: a log, pages over HTTP, and the flags and upkeep of TLS.

pub mod http;
pub mod logging;
pub mod security;
