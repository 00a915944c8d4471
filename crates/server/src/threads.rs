//! How much of its work the loop gives to other threads.
//!
//! Helpers and spinning shorten the loop's rounds, but cost more processor time in all. So a node has them only where
//! cores are plentiful.

use std::time::Duration;

#[derive(Clone, Copy, Default)]
pub struct Threads {
    pub couriers: usize,
    /// How long the loop polls before it sleeps. A courier polls for half as long.
    pub spin: Duration,
}

impl Threads {
    pub fn for_cores(cores: usize) -> Threads {
        match cores {
            ..8 => Threads::default(),
            8.. => Threads { couriers: 2, spin: Duration::from_micros(200) },
        }
    }
}
