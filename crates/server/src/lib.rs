//! A node on real sockets, disks and clocks.
//!
//! A node has a thread, its *reactor*, for every few cores. Each owns some of the groups, and runs their requests to the end.
//! Under load, *I/O threads* take clients' sockets over from the first reactor.

mod buffer;
mod callers;
mod clock;
mod cluster_file;
pub mod command;
mod cores;
mod doorbell;
mod events;
mod frames;
mod gauge;
mod hold_ups;
mod io_threads;
pub mod jobs;
mod link;
mod liveness;
mod load;
mod mailbox;
mod metrics;
mod outbox;
mod peers;
mod polling;
mod reactor;
mod resources;
mod shared;
mod start;
mod steal;
mod stopwatch;
mod upgrade;

/// Builds can be in one cluster if they have a format in common, whatever their versions.
pub fn version() -> &'static str {
    use leasehold_proto::format::{Build, NEWEST, OLDEST};
    let formats = if OLDEST == NEWEST { format!("format {NEWEST}") } else { format!("formats {OLDEST} to {NEWEST}") };
    format!("{} ({formats})", Build::own().version).leak()
}
