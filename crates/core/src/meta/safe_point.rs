//! Works out how much history may go.
//!
//! Invariant: nothing goes that a lock, a record, a live snapshot or a [consumer](super::consumers) needs.
//!
//! The safe point moves only once every shard has reported to this leader or is taken for silent, and once this
//! leader has led for as long as a pin lasts, so that it has heard from every live coordinator that has one.
//!
//! A silent shard holds back only verdicts, which its locks may need, and last deletions, which its transactions'
//! commits are checked against. Replaced versions go on being collected: live coordinators pin their own snapshots.

use crate::retention::Retention;
use leasehold_proto::*;
use std::collections::BTreeMap;

const MAX_COORDINATORS: usize = 10_000;

/// A shard that has not reported for this long is silent.
const SILENT_MS: u64 = 15_000;

/// The reports are gone through no more often than this, however many shards there are.
const SUMMARY_MS: u64 = 250;

pub struct SafePoint {
    leading_since: u64,
    shards: BTreeMap<GroupId, Report>,
    /// Each coordinator's pins, and when they lapse.
    coordinators: BTreeMap<u64, (Pins, u64)>,
    summary: Summary,
    /// As of the last summary.
    pub oldest: Option<OldestSnapshot>,
}

struct Report {
    pins: Pins,
    /// The old transactions of other primaries that have locks there.
    unresolved: Vec<Txn>,
    silent_at: u64,
}

#[derive(Default)]
struct Summary {
    good_until: u64,
    retention: Option<Retention>,
    /// By primary.
    unresolved: BTreeMap<GroupId, Vec<TxnId>>,
}

impl SafePoint {
    pub fn new(now_ms: u64) -> SafePoint {
        let (shards, coordinators, summary) = Default::default();
        SafePoint { leading_since: now_ms, shards, coordinators, summary, oldest: None }
    }

    pub fn report(&mut self, shard: GroupId, pins: Pins, unresolved: Vec<Txn>, now_ms: u64) {
        if self.shards.get(&shard).is_some_and(|last| last.pins.sequence > pins.sequence && now_ms < last.silent_at) {
            return;
        }
        let last = self.shards.insert(shard, Report { pins, unresolved, silent_at: now_ms + SILENT_MS });
        if last.is_none_or(|last| now_ms >= last.silent_at) {
            // It was made without this shard.
            self.summary.good_until = 0;
        }
    }

    pub fn pin(&mut self, pins: Pins, now_ms: u64) -> Response {
        if pins.snapshots.len() > MAX_PINS || !pins.snapshots.is_sorted() || pins.name.len() > limits::MAX_NAME_BYTES {
            Response::Invalid("the pins are too many or out of order, or their name is too long".into())
        } else if self.coordinators.get(&pins.coordinator).is_some_and(|(last, _)| last.sequence > pins.sequence) {
            Response::Done
        } else if self.coordinators.len() < MAX_COORDINATORS || self.coordinators.contains_key(&pins.coordinator) {
            self.coordinators.insert(pins.coordinator, (pins, now_ms + PIN_MS));
            Response::Done
        } else {
            Response::Overloaded
        }
    }

    /// The history window is measured back from `window_end`.
    pub fn retention(
        &mut self,
        map: &ClusterMap,
        latest: Timestamp,
        window_end: Timestamp,
        now_ms: u64,
    ) -> Option<Retention> {
        if now_ms >= self.summary.good_until {
            let mut unresolved = BTreeMap::<GroupId, Vec<TxnId>>::new();
            for txn in self.shards.values().flat_map(|report| &report.unresolved) {
                unresolved.entry(txn.primary).or_default().push(txn.id);
            }
            let retention = self.summarize(map, latest, window_end, now_ms);
            self.summary = Summary { good_until: now_ms + SUMMARY_MS, retention, unresolved };
        }
        self.summary.retention.clone()
    }

    fn summarize(
        &mut self,
        map: &ClusterMap,
        latest: Timestamp,
        window_end: Timestamp,
        now_ms: u64,
    ) -> Option<Retention> {
        self.coordinators.retain(|_, (_, lapses)| *lapses > now_ms);
        let of_coordinators = || self.coordinators.values().map(|(pins, _)| pins);
        let all = || self.shards.values().map(|report| &report.pins).chain(of_coordinators());
        let oldest = all().filter_map(|pins| Some((*pins.snapshots.first()?, pins))).min_by_key(|&(at, _)| at);
        self.oldest = oldest.map(|(at, pins)| OldestSnapshot {
            age_ms: latest.tick().saturating_sub(at.tick()) / 1000,
            coordinator: pins.coordinator,
            name: pins.name.clone(),
        });
        let all_reported = self.shards.len() == map.shards.len();
        if now_ms < self.leading_since + if all_reported { PIN_MS } else { SILENT_MS } {
            return None;
        }
        let window = Timestamp::from_tick(window_end.tick().checked_sub(map.history_ms.saturating_mul(1000))?);
        let Pins { snapshots, from, .. } = Pins::of(all().flat_map(|pins| &pins.snapshots).map(|&at| (at, 0, "")));
        let live = self.shards.values().filter(|report| now_ms < report.silent_at).map(|report| &report.pins);
        let safe_point = live.chain(of_coordinators()).filter_map(|pins| pins.from).chain(from).fold(window, Ord::min);
        let unreported = (!all_reported).then_some(Timestamp::NONE);
        let verdicts = all().filter_map(|pins| pins.from).chain(unreported).fold(safe_point, Ord::min);
        let oldest = snapshots.first().map_or(verdicts, |&at| at.min(verdicts));
        Some(Retention { safe_point, snapshots, oldest, verdicts })
    }

    /// The old transactions whose verdicts `primary` must keep, whatever the last [`SafePoint::retention`] says.
    pub fn unresolved(&self, primary: GroupId) -> Vec<TxnId> {
        self.summary.unresolved.get(&primary).cloned().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_copy_of_older_pins_unpins_nothing() {
        let map = ClusterMap::new(1, vec![("n:1".into(), String::new())], 1, 1, 1_000).unwrap();
        let pins = |sequence, at| Pins { sequence, snapshots: vec![Timestamp(at)], ..Pins::default() };
        let mut safe_point = SafePoint::new(0);
        for sequence in [2, 1] {
            safe_point.pin(pins(sequence, sequence), PIN_MS);
            safe_point.report(0, pins(sequence, 10 + sequence), Vec::new(), PIN_MS);
        }
        let latest = Timestamp::from_tick(9_000_000);
        let retention = safe_point.retention(&map, latest, latest, PIN_MS).unwrap();
        assert_eq!(retention.snapshots, [2, 12].map(Timestamp));
    }
}
