//! How much of its work the loop gives to other threads.
//!
//! Helpers and spinning shorten the loop's rounds, but cost more processor time in all. So a node has them only where
//! cores are plentiful.

use std::time::Duration;

#[derive(Clone, Copy, Default)]
pub struct Threads {
    /// Followers apply their entries on a thread of their own.
    pub apply: bool,
    /// Threads that help the loop with the shards that it leads.
    pub shards: usize,
    pub couriers: usize,
    /// How long the loop polls before it sleeps. A courier polls for half as long.
    pub spin: Duration,
}

impl Threads {
    pub fn for_cores(cores: usize) -> Threads {
        match cores {
            ..3 => Threads::default(),
            3..8 => Threads { apply: true, ..Threads::default() },
            8.. => Threads {
                apply: true,
                shards: knob("LH_W", 4),
                couriers: knob("LH_C", 2),
                spin: Duration::from_micros(200),
            },
        }
    }
}

pub fn knob(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}
