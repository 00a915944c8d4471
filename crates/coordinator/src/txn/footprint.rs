//! Which rows a transaction's owners have read, and when. It guards a resumer's blind writes, and stands in for
//! the read set of a serializable transaction that has none.
//!
//! Invariant: a row that an earlier owner has read is guarded until the present owner has read or locked it.
//!
//! A basket reads `order/7` at 10 and is detached. Somebody cancels the order at 20. The webhook starts at 30, so its own
//! snapshot would let it write `order/7` unseen, from what the basket knew. Instead that write takes its lock with
//! [`Expect::Unchanged`] since 10, and fails.
//!
//! A row's newest version answers that, so a hold needs no history. A deletion may have been collected, so this also
//! keeps whether the row was there. Past its limits it takes every row for read, which errs only towards refusing:
//! an absent row must then be shown to have been absent at the time.
//!
//! Each owner has those limits to itself. If all owners' reads together exceed them at a detach, the oldest are forgotten.
//!
//! A hold may outlast the rows that it has read, whose keys must then leave the disks. So it saves their hashes.
//! A scan's bounds cannot be hashed, so it [seals](sealed) all of this under its handle. One that publishes can be resumed without
//! that handle. It saves only the [outlines](outline) of its scans, and no seal, so that every resumer has the same guards.

mod outline;
mod sealed;

use super::Transaction;
use super::read_set::ReadSet;
use crate::Error;
use crate::world::World;
use leasehold_proto::format::Since;
use leasehold_proto::limits::MAX_READ_SET_BYTES;
use leasehold_proto::{Bytes, Expect, Key, Ranges, Timestamp};
use outline::{Covered, Outline};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

/// Stands for the present owner's start timestamp, which may yet move.
const OWN: Timestamp = Timestamp(u64::MAX);

/// What remembering a key or a range costs beyond its bytes.
const ITEM_BYTES: usize = 64;

/// A blind write is compared with each.
const MAX_RANGES: usize = 1_024;

/// A resumer may read this much however short of memory its client is, or a paid hold could not commit.
const SPARE_BYTES: usize = 16 << 10;

/// A hold saves this, in a layout that [`leasehold_proto::Permissions::covers_saved`] knows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Footprint {
    /// Each with when it was last read, and whether it had a row.
    keys: FxHashMap<Key, (Timestamp, bool)>,
    /// In the order read.
    ranges: Vec<Range>,
    /// When the reads began that did not fit.
    forgotten: Option<Timestamp>,
    /// In a hold that seals: all that has been read is under these.
    prefixes: Since<8, Vec<Key>>,
    /// Only while it is saved: the footprint that this one stands for.
    sealed: Since<8, Bytes>,
    /// More of `keys`, by their hashes. Each costs [`ITEM_BYTES`].
    hashed: Since<7, BTreeMap<u128, (Timestamp, bool)>>,
    /// More of `ranges`.
    outlines: Since<9, Vec<Outline>>,
    /// The next [`Footprint::hand_on`] moves all keys there.
    #[serde(skip)]
    pub hashes_keys: bool,
    #[serde(skip)]
    pub bytes: usize,
    /// How much the earlier owners have left.
    #[serde(skip)]
    inherited_bytes: usize,
    #[serde(skip)]
    inherited_ranges: usize,
    /// It takes no more of the present owner's reads.
    #[serde(skip)]
    is_full: bool,
    /// And one of those has been left out.
    #[serde(skip)]
    is_incomplete: bool,
    /// What a resumer's last read has changed, in case the application never gets its rows.
    #[serde(skip)]
    unheard: Vec<Undo>,
    /// The next operation is another part of that read.
    #[serde(skip)]
    pub read_goes_on: bool,
}

#[derive(Clone)]
enum Undo {
    Key(Key, Option<(Timestamp, bool)>),
    RemovedRange(usize, Range),
    AddedRange,
}

#[derive(Clone, Serialize, Deserialize)]
struct Range {
    start: Key,
    end: Option<Key>,
    /// In order. The reader saw its own writes there.
    written: Vec<Key>,
    at: Timestamp,
    /// The hashes of the keys that had rows, in order.
    present: Vec<[u8; 8]>,
}

fn hash(key: &[u8]) -> [u8; 8] {
    xxh3_64(key).to_le_bytes()
}

impl Range {
    fn covers(&self, key: &Key) -> bool {
        self.start <= key && self.end.as_ref().is_none_or(|end| key < end) && self.written.binary_search(key).is_err()
    }

    fn bytes(&self) -> usize {
        let keys = self.written.iter().chain(&self.end).chain([&self.start]);
        keys.map(|key| key.len() + ITEM_BYTES).sum::<usize>() + size_of_val(&self.present[..])
    }
}

impl Footprint {
    /// For a transaction that is not expected to be detached.
    pub fn unkept() -> Footprint {
        Footprint { forgotten: Some(OWN), is_full: true, is_incomplete: true, ..Footprint::default() }
    }

    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.keys.keys().chain(&self.prefixes.0)
    }

    pub fn ranges(&self) -> impl Iterator<Item = (&Key, Option<&[u8]>)> {
        self.ranges.iter().map(|range| (&range.start, range.end.as_deref()))
    }

    fn has_room(&mut self, bytes: usize, ranges: usize) -> bool {
        self.is_full |= self.bytes + bytes > self.inherited_bytes + MAX_READ_SET_BYTES
            || self.ranges.len() + ranges > self.inherited_ranges + MAX_RANGES;
        if self.is_full {
            self.is_incomplete = true;
            self.forgotten.get_or_insert(OWN);
        } else {
            self.bytes += bytes;
        }
        !self.is_full
    }

    pub fn add_key(&mut self, key: &Key, is_present: bool) {
        if self.keys.contains_key(key) || self.has_room(key.len() + ITEM_BYTES, 0) {
            let before = self.keys.insert(key.clone(), (OWN, is_present));
            self.note(|| Undo::Key(key.clone(), before));
        }
    }

    /// A first owner's reads lift no guard.
    fn note(&mut self, undo: impl FnOnce() -> Undo) {
        if self.inherited_bytes > 0 || self.forgotten.is_some_and(|at| at != OWN) {
            self.unheard.push(undo());
        }
    }

    /// Before each operation.
    pub fn keep_last_read(&mut self) {
        if !std::mem::take(&mut self.read_goes_on) {
            self.unheard = Vec::new();
        }
    }

    pub(super) fn undo_last_read(&mut self) {
        while let Some(undo) = self.unheard.pop() {
            match undo {
                Undo::Key(key, Some(before)) => _ = self.keys.insert(key, before),
                Undo::Key(key, None) => self.bytes -= self.keys.remove(&key).map_or(0, |_| key.len() + ITEM_BYTES),
                Undo::AddedRange => self.bytes -= self.ranges.pop().map_or(0, |range| range.bytes()),
                Undo::RemovedRange(index, range) => {
                    self.bytes += range.bytes();
                    self.ranges.insert(index, range);
                }
            }
        }
    }

    pub fn add_range<'a>(
        &mut self,
        (start, end): (&Key, &Option<Key>),
        written: &[Key],
        present: impl Iterator<Item = &'a [u8]>,
    ) {
        if !self.has_room(0, 0) {
            return;
        }
        let mut present = Vec::from_iter(present.map(hash));
        present.sort_unstable();
        let range = Range { start: start.clone(), end: end.clone(), written: written.into(), at: OWN, present };
        // A basket that is resumed again and again reads the same seat map each time.
        let is_same = |it: &Range| (&it.start, &it.end) == (start, end) && written.iter().all(|key| !it.covers(key));
        if let Some(same) = self.ranges.iter().position(is_same) {
            let removed = self.ranges.remove(same);
            self.bytes -= removed.bytes();
            self.note(|| Undo::RemovedRange(same, removed));
        }
        if self.has_room(range.bytes(), 1) {
            self.ranges.push(range);
            self.note(|| Undo::AddedRange);
        }
    }

    pub fn add_all(&mut self, reads: &ReadSet) {
        reads.keys.iter().for_each(|(key, value)| self.add_key(key, value.is_some()));
        reads.ranges.iter().for_each(|it| self.add_range((&it.start, &it.end), &it.written, it.keys()));
    }

    /// Drops the bounds of its scans.
    pub fn outline_ranges(&mut self) {
        for outline in outline::join_pages(std::mem::take(&mut self.ranges)).map(Outline::from) {
            self.outlines.0.retain(|earlier| !outline.repeats(earlier));
            self.outlines.0.push(outline);
        }
    }

    /// Makes the present owner, who has read at this timestamp, an earlier one.
    pub fn hand_on(&mut self, start_ts: Timestamp) {
        let keys = self.keys.values_mut().map(|(at, _)| at);
        let ranges = self.ranges.iter_mut().map(|it| &mut it.at).chain(self.outlines.0.iter_mut().map(|it| &mut it.at));
        let all = keys.chain(ranges).chain(&mut self.forgotten);
        all.filter(|at| **at == OWN).for_each(|at| *at = start_ts);
        if self.hashes_keys {
            self.hashed.0.extend(self.keys.drain().map(|(key, read)| (xxh3_128(&key), read)));
        }
        self.keep_latest();
        (self.inherited_bytes, self.inherited_ranges) = (self.bytes, self.ranges.len());
        (self.is_full, self.is_incomplete) = (false, false);
    }

    /// Keeps the reads of as many of the latest owners as the limits allow.
    fn keep_latest(&mut self) {
        let mut sizes = BTreeMap::<Timestamp, (usize, usize)>::new();
        self.keys.iter().for_each(|(key, &(at, _))| sizes.entry(at).or_default().0 += key.len() + ITEM_BYTES);
        self.hashed.0.values().for_each(|&(at, _)| sizes.entry(at).or_default().0 += ITEM_BYTES);
        let outlines = self.outlines.0.iter().map(|it| (it.at, it.bytes()));
        for (at, bytes) in self.ranges.iter().map(|it| (it.at, it.bytes())).chain(outlines) {
            let size = sizes.entry(at).or_default();
            *size = (size.0 + bytes, size.1 + 1);
        }
        let mut ranges = self.ranges.len() + self.outlines.0.len();
        self.bytes = sizes.values().map(|size| size.0).sum();
        while (self.bytes > MAX_READ_SET_BYTES || ranges > MAX_RANGES)
            && let Some((at, size)) = sizes.pop_first()
        {
            (self.bytes, ranges) = (self.bytes - size.0, ranges - size.1);
            self.forgotten = Some(self.forgotten.map_or(at, |since| since.min(at)));
        }
        self.keys.retain(|_, (at, _)| sizes.contains_key(at));
        self.hashed.0.retain(|_, (at, _)| sizes.contains_key(at));
        self.ranges.retain(|range| sizes.contains_key(&range.at));
        self.outlines.0.retain(|outline| sizes.contains_key(&outline.at));
    }

    /// When the row was last known to be read, and whether it was there.
    fn last_read(&self, key: &Key) -> Option<(Timestamp, bool)> {
        let range = self.ranges.iter().rfind(|range| range.covers(key));
        let in_range = range.map(|range| (range.at, range.present.binary_search(&hash(key)).is_ok()));
        let by_key = self.keys.get(key).or_else(|| self.hashed.0.get(&xxh3_128(key)));
        let outlined = self.outlines.0.iter().rev().find_map(|it| match it.covers(key) {
            Covered::Yes { was_present } => Some((it.at, was_present)),
            Covered::Perhaps | Covered::No => None,
        });
        by_key.copied().max(in_range).max(outlined)
    }

    /// The earliest that it may have been read otherwise. Such a read lifts no guard.
    fn possible_read(&self, key: &Key) -> Option<Timestamp> {
        let outlined = self.outlines.0.iter().find(|it| it.covers(key) == Covered::Perhaps);
        outlined.map(|it| it.at).into_iter().chain(self.forgotten).min()
    }

    /// What a row must be like to be written unseen.
    fn guard(&self, key: &Key) -> Expect {
        match self.last_read(key).or_else(|| Some((self.possible_read(key)?, false))) {
            Some((since, was_present)) if since != OWN => Expect::Unchanged { since, was_present },
            _ => Expect::Any,
        }
    }
}

impl Transaction {
    /// Changes the footprint, within the client's memory for what has been read.
    pub(super) fn edit_footprint(&mut self, world: &World, edit: impl FnOnce(&mut Footprint)) {
        let (memory, before) = (&world.config.memory.read_sets, self.footprint.bytes);
        edit(&mut self.footprint);
        // All of a client's threads share the count.
        if self.footprint.bytes != before {
            memory.add(self.footprint.bytes);
            memory.remove(before);
            let assured = self.turn().map_or(0, |_| self.footprint.inherited_bytes + SPARE_BYTES);
            if !world.config.memory.fits_read_keys(self.footprint.bytes) && self.footprint.bytes > before.max(assured) {
                self.footprint.is_full = true;
            }
        }
    }

    /// The keys and the ranges that its present owner has read without a lock.
    pub fn own_reads(&self) -> Result<(Vec<&Key>, Ranges), Error> {
        let Footprint { keys, ranges, is_incomplete, .. } = &self.footprint;
        if !self.needs_footprint() {
            let ranges = self.reads.ranges.iter().map(|it| (it.start.clone(), it.end.clone()));
            return Ok((self.reads.keys.keys().collect(), Ranges::union(ranges)));
        } else if *is_incomplete {
            return Err(Error::Invalid(format!(
                "a serializable transaction has read too much to check: the limits are {MAX_RANGES} scans and {MAX_READ_SET_BYTES} bytes of keys"
            )));
        }
        let ranges = ranges.iter().filter(|it| it.at == OWN).map(|it| (it.start.clone(), it.end.clone()));
        Ok((keys.iter().filter(|(_, (at, _))| *at == OWN).map(|(key, _)| key).collect(), Ranges::union(ranges)))
    }

    /// What to expect when locking a row that is written, and not held.
    pub fn guard(&self, key: &Key) -> Expect {
        let is_blind = self.turn().is_some() && self.writes.contains_key(key) && !self.held.contains_key(key);
        if is_blind { self.footprint.guard(key) } else { Expect::Any }
    }

    /// When the reads began that its hold has forgotten.
    pub fn forgotten_since(&self) -> Option<Timestamp> {
        self.footprint.forgotten.filter(|&at| at != OWN)
    }

    /// Whether the row is guarded, and nothing says whether it was there at that time.
    pub fn is_guarded_unknown(&self, key: &Key) -> bool {
        self.guard(key) != Expect::Any && self.footprint.last_read(key).map(|(at, _)| at) < self.forgotten_since()
    }

    /// The shard is asked to expect nothing else of a row that is written.
    pub fn of_guard(&self, error: Error) -> Error {
        match error {
            Error::Unexpected { key } if self.guard(&key) != Expect::Any => Error::StaleWrite { key },
            error => error,
        }
    }

    pub fn has_guarded_writes(&self) -> bool {
        self.turn().is_some() && self.writes.keys().any(|key| self.guard(key) != Expect::Any)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn unchanged(since: u64, was_present: bool) -> Expect {
        Expect::Unchanged { since: Timestamp(since), was_present }
    }

    #[test]
    fn the_latest_read_of_a_row_counts() {
        let (mut footprint, [a, b, c, d]) = (Footprint::default(), ["a", "b", "c", "d"].map(Key::from));
        footprint.add_range((&a, &Some(d.clone())), std::slice::from_ref(&c), [&a[..]].into_iter());
        footprint.hand_on(Timestamp(10));
        let guards = |footprint: &Footprint| [&a, &b, &c, &d].map(|key| footprint.guard(key));
        assert_eq!(guards(&footprint), [unchanged(10, true), unchanged(10, false), Expect::Any, Expect::Any]);
        footprint.add_key(&a, false);
        assert_eq!(guards(&footprint)[..2], [Expect::Any, unchanged(10, false)]);
        footprint.hand_on(Timestamp(20));
        assert_eq!(guards(&footprint)[..2], [unchanged(20, false), unchanged(10, false)]);
    }

    #[test]
    fn what_an_outline_has_only_perhaps_read_is_guarded_and_lifts_no_guard() {
        let keys = ["seat/A1", "seat/B1", "seat/B8", "seat/B9", "seat/C1"].map(Key::from);
        let mut footprint = Footprint::default();
        footprint.add_key(&keys[3], true);
        footprint.hand_on(Timestamp(10));
        for at in [20, 30] {
            footprint.add_range((&"seat/".into(), &Some("seat/B1\0".into())), &[], [&keys[1][..]].into_iter());
            footprint.outline_ranges();
            footprint.hand_on(Timestamp(at));
            let guards =
                [unchanged(at, false), unchanged(at, true), unchanged(at, false), unchanged(10, true), Expect::Any];
            assert_eq!(keys.each_ref().map(|key| footprint.guard(key)), guards);
        }
    }

    #[test]
    fn a_prefix_that_is_read_in_pages_is_outlined_exactly() {
        let (mut footprint, refunded, own) = (Footprint::default(), Key::from("seat/25"), Key::from("seat/31"));
        let forwards = [("seat/", "seat/10\0"), ("seat/10\0", "seat/20\0"), ("seat/20\0", "seat0")];
        let backwards = [("seat/21", "seat0"), ("seat/11", "seat/21"), ("seat/", "seat/11")];
        for (at, pages, is_sold) in [(10, forwards, true), (20, backwards, false), (30, forwards, false)] {
            for (start, end) in pages {
                let is_last = end == "seat0";
                let present = (is_last && is_sold).then_some(&refunded[..]);
                let written = Vec::from_iter(is_last.then(|| own.clone()));
                footprint.add_range((&start.into(), &Some(end.into())), &written, present.into_iter());
            }
            footprint.outline_ranges();
            footprint.hand_on(Timestamp(at));
            let guards = [&refunded, &own, &"seat".into()].map(|key| footprint.guard(key));
            assert_eq!(guards, [unchanged(at, is_sold), Expect::Any, Expect::Any]);
        }
    }

    #[test]
    fn a_hashed_key_is_guarded_as_a_whole_one_is() {
        let (mut footprint, keys) = (Footprint::default(), ["a", "b", "c"].map(Key::from));
        footprint.add_key(&keys[1], false);
        for (at, hashes_keys) in [(10, true), (20, false), (30, true)] {
            footprint.add_key(&keys[0], hashes_keys);
            assert_eq!(footprint.guard(&keys[0]), Expect::Any);
            footprint.hashes_keys = hashes_keys;
            footprint.hand_on(Timestamp(at));
            let guards = keys.each_ref().map(|key| footprint.guard(key));
            assert_eq!(guards, [unchanged(at, hashes_keys), unchanged(10, false), Expect::Any]);
            assert_eq!(footprint.keys.is_empty(), hashes_keys);
        }
    }

    #[test]
    fn a_resumers_read_counts_however_much_its_basket_has_read() {
        let (order, seat) = (Key::from("order/2027-01-09/7"), |number| Key::from(format!("seat/{number}")));
        let by_key = |footprint: &mut Footprint| (0..60_000).for_each(|number| footprint.add_key(&seat(number), false));
        let by_scan = |footprint: &mut Footprint| {
            (0..=MAX_RANGES).for_each(|number| footprint.add_range((&seat(number), &None), &[], [].into_iter()));
        };
        for read_seats in [&by_key as &dyn Fn(&mut Footprint), &by_scan] {
            let mut footprint = Footprint::default();
            read_seats(&mut footprint);
            footprint.hand_on(Timestamp(10));
            assert_eq!(footprint.guard(&order), unchanged(10, false));
            footprint.add_range((&order, &leasehold_proto::prefix_end(&order)), &[], [&order[..]].into_iter());
            assert_eq!((footprint.guard(&order), footprint.is_incomplete), (Expect::Any, false));
            footprint.hand_on(Timestamp(20));
            assert!(footprint.bytes <= MAX_READ_SET_BYTES && footprint.ranges.len() <= MAX_RANGES);
            assert_eq!([&order, &seat(1)].map(|key| footprint.guard(key)), [unchanged(20, true), unchanged(10, false)]);
        }
    }

    #[test]
    fn the_same_scan_takes_room_once_and_too_many_others_guard_every_row() {
        let (mut footprint, unread) = (Footprint::default(), Key::from("~"));
        let scan = |footprint: &mut Footprint, number: usize| {
            let start = Key::from(format!("{number}/"));
            footprint.add_range((&start, &leasehold_proto::prefix_end(&start)), &[], [].into_iter());
            footprint.hand_on(Timestamp(10));
        };
        (0..=MAX_RANGES).for_each(|_| scan(&mut footprint, 0));
        assert_eq!(footprint.guard(&unread), Expect::Any);
        (0..=MAX_RANGES).for_each(|number| scan(&mut footprint, number));
        assert_eq!(footprint.guard(&unread), unchanged(10, false));
    }
}
