//! How much of its work the loop gives to other threads.
//!
//! Helpers and spinning shorten the loop's rounds, but cost more processor time in all. So a node has them only where
//! cores are plentiful.

use std::time::Duration;

/// Fewer requests than this for one shard are not worth the way to another thread and back.
pub const SHIFT_INPUTS: usize = 4;

#[derive(Clone, Copy, Default)]
pub struct Threads {
    /// Followers apply their entries on a thread of their own.
    pub apply: bool,
    /// Threads that work for the shards that it leads, when those are busy.
    pub shards: usize,
    pub couriers: usize,
    /// How long the loop and those threads poll before they sleep. A courier polls for half as long.
    pub spin: Duration,
}

impl Threads {
    pub fn for_cores(cores: usize) -> Threads {
        match cores {
            ..3 => Threads::default(),
            3..8 => Threads { apply: true, ..Threads::default() },
            8.. => Threads { apply: true, shards: 4, couriers: 2, spin: Duration::from_micros(200) },
        }
    }
}
