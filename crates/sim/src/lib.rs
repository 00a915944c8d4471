//! A whole cluster in one thread: the real nodes and coordinators, on a simulated network, disks and
//! clocks. A seed replays exactly.
//!
//! [`swarm`] draws a load and faults from a seed. [`story`] runs a script instead. Both are judged by
//! the same [`check`]s. [`crowd`] overloads one shard, and [`night`] plays a sale beside slow nodes.

pub mod check;
pub mod claims;
pub mod crowd;
pub mod disk;
mod history;
mod inherited;
mod net;
pub mod night;
#[cfg(test)]
mod own_deltas;
mod prelocks;
mod published;
pub mod story;
pub mod swarm;
pub mod tally;
mod time;
mod trouble;
mod world;
