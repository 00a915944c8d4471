//! Works out how much history may go.
//!
//! Invariant: nothing goes that a lock, a record or a live snapshot needs.
//!
//! The safe point moves only once every shard has reported to this leader, and once this leader has led for as
//! long as a pin lasts, so that it has heard from every live coordinator that has one.

use crate::retention::Retention;
use leasehold_proto::*;
use std::collections::BTreeMap;

const MAX_COORDINATORS: usize = 10_000;

pub struct SafePoint {
    leading_since: u64,
    /// Each shard's pins, and the old transactions of other primaries that have locks there.
    shards: BTreeMap<GroupId, (Pins, Vec<Txn>)>,
    /// Each coordinator's pins, and when they lapse.
    coordinators: BTreeMap<u64, (Pins, u64)>,
    /// As of the last [`SafePoint::retention`].
    pub oldest: Option<OldestSnapshot>,
}

impl SafePoint {
    pub fn new(now_ms: u64) -> SafePoint {
        SafePoint { leading_since: now_ms, shards: BTreeMap::new(), coordinators: BTreeMap::new(), oldest: None }
    }

    pub fn report(&mut self, shard: GroupId, pins: Pins, unresolved: Vec<Txn>) {
        self.shards.insert(shard, (pins, unresolved));
    }

    pub fn pin(&mut self, pins: Pins, now_ms: u64) -> Response {
        if pins.snapshots.len() > MAX_PINS || !pins.snapshots.is_sorted() || pins.name.len() > limits::MAX_NAME_BYTES {
            Response::Invalid("the pins are too many or out of order, or their name is too long".into())
        } else if self.coordinators.len() < MAX_COORDINATORS || self.coordinators.contains_key(&pins.coordinator) {
            self.coordinators.insert(pins.coordinator, (pins, now_ms + PIN_MS));
            Response::Done
        } else {
            Response::Overloaded
        }
    }

    pub fn retention(&mut self, map: &ClusterMap, latest: Timestamp, now_ms: u64) -> Option<Retention> {
        self.coordinators.retain(|_, (_, lapses)| *lapses > now_ms);
        let all = || self.shards.values().map(|(pins, _)| pins).chain(self.coordinators.values().map(|(pins, _)| pins));
        let oldest = all().filter_map(|pins| Some((*pins.snapshots.first()?, pins))).min_by_key(|&(at, _)| at);
        self.oldest = oldest.map(|(at, pins)| OldestSnapshot {
            age_ms: latest.tick().saturating_sub(at.tick()) / 1000,
            coordinator: pins.coordinator,
            name: pins.name.clone(),
        });
        if self.shards.len() < map.shards.len() || now_ms < self.leading_since + PIN_MS {
            return None;
        }
        let window = Timestamp::from_tick(latest.tick().checked_sub(map.history_ms.saturating_mul(1000))?);
        let Pins { snapshots, from, .. } = Pins::of(all().flat_map(|pins| &pins.snapshots).map(|&at| (at, 0, "")));
        let safe_point = all().filter_map(|pins| pins.from).chain(from).fold(window, Ord::min);
        let oldest = snapshots.first().map_or(safe_point, |&at| at.min(safe_point));
        Some(Retention { oldest, snapshots, ..Retention::at(safe_point) })
    }

    /// The old transactions whose verdicts `primary` must keep, whatever the safe point.
    pub fn unresolved(&self, primary: GroupId) -> Vec<TxnId> {
        let txns = self.shards.values().flat_map(|(_, unresolved)| unresolved);
        txns.filter(|txn| txn.primary == primary).map(|txn| txn.id).collect()
    }
}
