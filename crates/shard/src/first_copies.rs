//! When each recent heartbeat first reached any replica.
//!
//! Invariant: that is no earlier than its coordinator sent it, which is where the coordinator counts the lease from. Forgetting
//! any is safe.
//!
//! A late shard gets each heartbeat through all its replicas. Were each copy to count from its own arrival, each would be logged.

use leasehold_proto::{Heartbeat, LeaseTime};
use rustc_hash::FxHashMap;

/// A heartbeat is remembered for one to two generations. Each ends after so long, or so many heartbeats.
const GENERATION_MS: u64 = 3_000;
const GENERATION_HEARTBEATS: usize = 14_000;

#[derive(Default)]
pub struct FirstCopies {
    /// The newer first. By the coordinator, its call's id, and the reading that it echoes.
    generations: [FxHashMap<(u64, u64, LeaseTime), LeaseTime>; 2],
    began: LeaseTime,
}

impl FirstCopies {
    /// For a copy that `arrived` then.
    pub fn arrival(&mut self, now: LeaseTime, call: u64, beat: &Heartbeat, arrived: LeaseTime) -> LeaseTime {
        if now.abs_diff(self.began) >= GENERATION_MS || self.generations[0].len() >= GENERATION_HEARTBEATS {
            (self.began, self.generations[1]) = (now, std::mem::take(&mut self.generations[0]));
        }
        let key = (beat.coordinator, call, beat.reading);
        let first = self.generations.iter().filter_map(|it| it.get(&key).copied()).fold(arrived, LeaseTime::min);
        self.generations[0].insert(key, first);
        first
    }
}
