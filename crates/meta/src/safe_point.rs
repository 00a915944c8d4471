//! Works out how much history may go.
//!
//! Invariant: nothing goes that a lock, a record, a live snapshot or a [consumer](super::consumers) needs.
//!
//! A young snapshot has no pin, and only the history window keeps it. So the window is measured back from when everybody who may
//! have one was last heard from: each shard, and each coordinator with a lease that still runs. A new leader waits until
//! it has heard from all shards.
//!
//! A shard that has been away for longer than any lease lasts is silent. It may still be opening transactions, so the window
//! then moves on, but stays a lease behind. The shard also holds back verdicts, which its locks may need, and last deletions, which
//! its transactions' commits are checked against. An absence is logged, so an election does not begin it anew.

use super::named::Named;
use super::pins::{AllPinned, Coordinators, LET_GO, SILENT_MS, merge};
use super::timeline::Timeline;
use leasehold_machine::retention::Retention;
use leasehold_proto::*;
use std::collections::BTreeMap;

/// A report may be a late copy for this long after a newer one.
const LATE_COPY_MS: u64 = 15_000;

/// How far the window stays behind while a shard is silent: a little more than a lease lasts.
const BEHIND_MS: u64 = limits::MAX_LEASE_MS as u64 + 30_000;

/// The reports are gone through no more often than this, however many shards there are.
const SUMMARY_MS: u64 = 250;

/// The replicated part: the shards that are away, each with a time after which it has not been heard from.
pub type Absences = BTreeMap<GroupId, u64>;

pub struct SafePoint {
    leading_since: u64,
    /// When it first saw each shard in the map. A child has its parent's locks, so it is awaited from its plan on.
    listed_at: Vec<u64>,
    /// As its own log will leave them.
    absences: Absences,
    shards: BTreeMap<GroupId, Report>,
    pub coordinators: Coordinators,
    pub named: Named,
    /// The snapshots that have been pinned ever since the safe point passed them, in order.
    unbroken: Vec<Timestamp>,
    /// All that coordinators have pinned in the last round and in this one. In a round every shard reports.
    rounds: [Pins; 2],
    round_began: u64,
    summary: Summary,
    /// As of the last summary.
    pub oldest: Option<OldestSnapshot>,
}

struct Report {
    pins: Pins,
    /// The old transactions of other primaries that have locks there.
    unresolved: Vec<Txn>,
    came_at: u64,
    /// The longest that one of its leases had run without a renewal.
    unrenewed_ms: u64,
}

#[derive(Default)]
struct Summary {
    good_until: u64,
    retention: Option<Retention>,
    /// By primary.
    unresolved: BTreeMap<GroupId, Vec<TxnId>>,
}

impl Report {
    fn is_live(&self, now_ms: u64) -> bool {
        now_ms < self.came_at + SILENT_MS
    }
}

impl SafePoint {
    /// All times are the timeline's.
    pub fn new(pinned: AllPinned, absences: Absences, now_ms: u64) -> SafePoint {
        let ((shards, rounds, summary), coordinators) = (Default::default(), Coordinators::new(pinned));
        let late = coordinators.late();
        SafePoint {
            leading_since: now_ms,
            listed_at: Vec::new(),
            absences,
            shards,
            unbroken: merge(coordinators.heard(0)).snapshots.into_iter().filter(|at| !late.contains(at)).collect(),
            coordinators,
            named: Named::default(),
            rounds,
            round_began: now_ms,
            summary,
            oldest: None,
        }
    }

    /// To be logged, if they have changed.
    pub fn changed_absences(&mut self, map: &ClusterMap, now_ms: u64) -> Option<Absences> {
        self.note_children(map, now_ms);
        self.coordinators.set_absence(self.longest_absence(map, now_ms));
        let all = (0..map.shards.len() as GroupId).map(|shard| (shard, self.heard_at(shard)));
        let absences = Absences::from_iter(all.filter(|(_, heard_at)| now_ms >= heard_at + PIN_MS));
        (absences != self.absences).then_some(absences).inspect(|new| self.absences.clone_from(new))
    }

    fn note_children(&mut self, map: &ClusterMap, now_ms: u64) {
        let since = if self.listed_at.is_empty() { self.leading_since } else { now_ms };
        self.listed_at.resize(map.shards.len().max(self.listed_at.len()), since);
    }

    /// At the latest, by any leader.
    fn heard_at(&self, shard: GroupId) -> u64 {
        let logged = self.absences.get(&shard).copied();
        self.shards.get(&shard).map(|report| report.came_at).or(logged).unwrap_or(self.listed_at[shard as usize])
    }

    fn longest_absence(&self, map: &ClusterMap, now_ms: u64) -> u64 {
        (0..map.shards.len() as GroupId).map(|shard| now_ms.saturating_sub(self.heard_at(shard))).max().unwrap_or(0)
    }

    pub fn report(&mut self, shard: GroupId, pins: Pins, unresolved: Vec<Txn>, unrenewed_ms: u64, now_ms: u64) {
        let is_newer = |last: &Report| last.pins.sequence > pins.sequence && now_ms < last.came_at + LATE_COPY_MS;
        if self.shards.get(&shard).is_some_and(is_newer) {
            return;
        }
        // The window catches up at twice its pace, so that a holder who is back has time to pin.
        let left = self.shards.get(&shard).map_or(0, |last| last.unrenewed_ms.saturating_sub(now_ms - last.came_at));
        let unrenewed_ms = unrenewed_ms.max(left);
        let last = self.shards.insert(shard, Report { pins, unresolved, came_at: now_ms, unrenewed_ms });
        if last.is_none_or(|last| !last.is_live(now_ms)) {
            // It was made without this shard.
            self.summary.good_until = 0;
        }
    }

    /// The history window is measured back from `window_end` at the latest.
    pub fn retention(&mut self, map: &ClusterMap, time: &Timeline, window_end: Timestamp) -> Option<Retention> {
        if time.now_ms() >= self.summary.good_until {
            let mut unresolved = BTreeMap::<GroupId, Vec<TxnId>>::new();
            for txn in self.shards.values().flat_map(|report| &report.unresolved) {
                unresolved.entry(txn.primary).or_default().push(txn.id);
            }
            let retention = self.summarize(map, time, window_end);
            self.summary = Summary { good_until: time.now_ms() + SUMMARY_MS, retention, unresolved };
        }
        self.summary.retention.clone()
    }

    fn summarize(&mut self, map: &ClusterMap, time: &Timeline, window_end: Timestamp) -> Option<Retention> {
        let now_ms = time.now_ms();
        self.note_children(map, now_ms);
        self.coordinators.forget_lapsed(now_ms);
        let of_shards = || self.shards.values().map(|report| &report.pins);
        let open = self.coordinators.heard(now_ms.saturating_sub(PIN_MS)).filter(|pins| pins.owner != LET_GO);
        let open = of_shards().chain(open);
        let oldest = open.filter_map(|pins| Some((*pins.snapshots.first()?, pins))).min_by_key(|&(at, _)| at);
        self.oldest = oldest.map(|(at, pins)| OldestSnapshot {
            age_ms: time.age_ms(at),
            coordinator: pins.coordinator,
            name: pins.name.clone(),
        });
        let all_reported = self.shards.len() == map.shards.len();
        let is_awaited = |shard| !self.shards.contains_key(&shard) && now_ms < self.heard_at(shard) + SILENT_MS;
        if now_ms < self.leading_since + PIN_MS || (0..map.shards.len() as GroupId).any(is_awaited) {
            return None;
        }
        let live = || self.shards.values().filter(|report| report.is_live(now_ms));
        if live().all(|report| report.came_at > self.round_began) {
            (self.rounds, self.round_began) = ([std::mem::take(&mut self.rounds[1]), Pins::default()], now_ms);
        }
        self.rounds[1] = merge(self.coordinators.heard(0).chain([&self.rounds[1]]));
        let away_ms = self.longest_absence(map, now_ms).min(BEHIND_MS);
        let unheard_ms = live().map(|report| now_ms - report.came_at + report.unrenewed_ms).fold(away_ms, Ord::max);
        let window = time
            .before(window_end, map.history_ms)
            .min(time.before(time.latest(), map.history_ms.saturating_add(unheard_ms)));
        let all = || of_shards().chain(&self.rounds);
        let pinned = all().flat_map(|pins| &pins.snapshots).copied().chain(self.named.timestamps());
        let Pins { snapshots, from, .. } = Pins::of(pinned.map(|at| (at, 0, "")));
        let live = live().map(|report| &report.pins).chain(&self.rounds);
        let safe_point = live.filter_map(|pins| pins.from).chain(from).fold(window, Ord::min);
        let unreported = (!all_reported).then_some(Timestamp::NONE);
        let verdicts = all().filter_map(|pins| pins.from).chain(unreported).fold(safe_point, Ord::min);
        let named = self.named.timestamps_of(|name| name.starts_with(RESTORE_SNAPSHOT));
        let oldest = all().flat_map(|pins| &pins.snapshots).copied().chain(named).fold(verdicts, Ord::min);
        Some(Retention { safe_point, snapshots, oldest, verdicts })
    }

    /// Keeps a snapshot that is being opened for a round, in which its coordinator pins it. Returns false if it cannot.
    ///
    /// Below `floor` it is renewed only while somebody keeps it, or asking again and again would keep it for ever.
    pub fn await_pin(&mut self, at: Timestamp, floor: Timestamp) -> bool {
        let pins = self.shards.values().map(|report| &report.pins).chain(self.coordinators.heard(0));
        let kept = pins.flat_map(|pins| &pins.snapshots).copied().chain(self.named.timestamps());
        let is_kept = at >= floor || { kept }.any(|kept| kept == at);
        if is_kept {
            self.rounds[1] = merge([&self.rounds[1], &Pins { snapshots: vec![at], ..Pins::default() }].into_iter());
        }
        is_kept || self.rounds[1].snapshots.contains(&at)
    }

    /// Whether it stays readable when the safe point has passed it.
    pub fn is_pinned(&self, at: Timestamp) -> bool {
        self.unbroken.binary_search(&at).is_ok() || self.named.timestamps().any(|named| named == at)
    }

    /// A shard is to be given this. History below `floor` may have gone before, and no pin brings that back.
    pub fn note_sent(&mut self, retention: &Retention, floor: Timestamp) {
        self.unbroken = retention.snapshots.iter().copied().filter(|&at| at >= floor || self.is_pinned(at)).collect();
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
        let (mut safe_point, mut time) =
            (SafePoint::new(AllPinned::default(), Absences::new(), 0), Timeline::new(Default::default(), 0));
        for sequence in [2, 1] {
            safe_point.coordinators.pin(pins(sequence, sequence), Vec::new(), PIN_MS);
            safe_point.report(0, pins(sequence, 10 + sequence), Vec::new(), 0, PIN_MS);
        }
        (1..=PIN_MS).for_each(|ms| time.advance(ms, Timestamp::from_tick(ms * 1000)));
        let retention = safe_point.retention(&map, &time, time.latest()).unwrap();
        assert_eq!(retention.snapshots, [2, 12].map(Timestamp));
    }
}
