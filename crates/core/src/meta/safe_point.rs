//! Works out how much history may go.
//!
//! Invariant: the safe point passes nothing that a lock, a record or a live snapshot needs.
//!
//! It moves only once every shard has reported to this leader, and once this leader has led for as
//! long as a pin lasts, so that it has heard from every live coordinator that has one.

use leasehold_proto::*;
use std::collections::BTreeMap;

const MAX_PINS: usize = 100_000;

pub struct SafePoint {
    leading_since: u64,
    shards: BTreeMap<GroupId, Timestamp>,
    /// For each coordinator: its oldest snapshot, and when the pin lapses.
    pins: BTreeMap<u64, (Timestamp, u64)>,
}

impl SafePoint {
    pub fn new(now_ms: u64) -> SafePoint {
        SafePoint { leading_since: now_ms, shards: BTreeMap::new(), pins: BTreeMap::new() }
    }

    pub fn report(&mut self, shard: GroupId, oldest: Timestamp) {
        self.shards.insert(shard, oldest);
    }

    /// Returns whether there was room.
    pub fn pin(&mut self, coordinator: u64, oldest: Timestamp, now_ms: u64) -> bool {
        let fits = self.pins.len() < MAX_PINS || self.pins.contains_key(&coordinator);
        if fits {
            self.pins.insert(coordinator, (oldest, now_ms + PIN_MS));
        }
        fits
    }

    pub fn safe_point(&mut self, map: &ClusterMap, latest: Timestamp, now_ms: u64) -> Option<Timestamp> {
        self.pins.retain(|_, (_, lapses)| *lapses > now_ms);
        if self.shards.len() < map.shards.len() || now_ms < self.leading_since + PIN_MS {
            return None;
        }
        let window = Timestamp::from_tick(latest.tick().checked_sub(map.history_ms.saturating_mul(1000))?);
        let pinned = self.pins.values().map(|&(oldest, _)| oldest);
        Some(self.shards.values().copied().chain(pinned).fold(window, Ord::min))
    }
}
