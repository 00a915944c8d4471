//! The writes that a leader has decided on and its store does not show yet.
//!
//! Invariant: the store under the overlay reads as it will once the leader's whole log is applied.
//!
//! A write is here for a few milliseconds, and is seldom read. So it is copied to the end of a segment and hashed. A scan goes
//! through all the writes, unless they are so many that it pays to keep their keys in order.

use crate::Result;
use crate::flat_table::{FlatTable, Hash};
use crate::table::Blob;
use bytes::Bytes;
use leasehold_machine::rows::{Hole, Part, Put, Rows, Space, StoreError};
use leasehold_machine::write_batch::{PutRef, WriteBatch};
use leasehold_proto::{Order, Timestamp};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::RangeBounds;

/// Finding a key costs about as much as scanning this many.
pub const LOOKUP_ROWS: usize = 8;
/// And so many bytes of a value as much as one more. A large one is a read of its own, from a value file.
const ROW_BYTES: usize = 128;
/// A microsecond of waiting for the disk takes as long as scanning so many.
const ROWS_IN_A_MICRO: usize = 2;

/// A segment takes no more writes once it has this much.
const SEGMENT_BYTES: usize = 12 << 10;
/// With more writes than this, scans use the ordered keys.
const FEW_WRITES: usize = 768;

#[derive(Default)]
pub struct Overlay {
    /// The number of each key's last write.
    last: FlatTable<u64, 1>,
    /// Oldest first. They are numbered, and the last has the number `count`.
    writes: VecDeque<Write>,
    count: u64,
    /// Their keys and values, and how many segments have come before those.
    segments: VecDeque<WriteBatch>,
    retired_segments: usize,
    spare: WriteBatch,
    /// The rows of the writes up to that number.
    ordered: RefCell<(BTreeSet<Blob>, u64)>,
    /// How many of the leader's entries the store shows, and the log index of each later one.
    shown: u64,
    logged: VecDeque<u64>,
}

struct Write {
    segment: usize,
    index: u32,
    hash: Hash,
    /// The number of the leader's entry that makes it.
    entry: u64,
    /// The entry that must commit for it to be true, or zero.
    needs: u64,
    /// The number of the write before it to the same key, or zero.
    previous: u64,
}

impl Overlay {
    /// The row's last write will be made by this leader or by its successor.
    pub fn vouch_for(&mut self, key: &[u8]) {
        if let Some(index) = self.last_write(Space::Rows, key, Hash::of(key)).and_then(|it| self.index(it)) {
            self.writes[index].needs = 0;
        }
    }

    pub fn prefetch(&self, key: &[u8]) {
        self.last.prefetch(Hash::of(key));
    }

    /// Empties the batch.
    pub fn take(&mut self, batch: &mut WriteBatch, entry: u64) {
        for PutRef { space, key, value } in batch.iter() {
            let hash = Hash::of(key);
            let previous = self.last_write(space, key, hash).inspect(|&it| self.last.remove(hash, it)).unwrap_or(0);
            if self.segments.back().is_none_or(|segment| segment.bytes() >= SEGMENT_BYTES) {
                self.segments.push_back(std::mem::take(&mut self.spare));
            }
            let segment = self.retired_segments + self.segments.len() - 1;
            let open = self.segments.back_mut().expect("there is one");
            self.writes.push_back(Write { segment, index: open.len() as u32, hash, entry, needs: entry, previous });
            open.push(space, key, &[], value);
            self.count += 1;
            self.last.insert(hash, self.count);
        }
        batch.clear();
    }

    fn index(&self, number: u64) -> Option<usize> {
        Some(number.checked_sub(self.retired() + 1)? as usize)
    }

    fn write(&self, number: u64) -> Option<&Write> {
        self.writes.get(self.index(number)?)
    }

    fn put(&self, write: &Write) -> PutRef<'_> {
        self.segments[write.segment - self.retired_segments].get(write.index as usize)
    }

    #[inline]
    fn last_write(&self, space: Space, key: &[u8], hash: Hash) -> Option<u64> {
        let put = |number| self.write(number).map(|write| self.put(write));
        self.last.get(hash).find(|&number| put(number).is_some_and(|put| (put.space, put.key) == (space, key)))
    }

    /// The values of this write and of the earlier ones to its key, newest first.
    fn back_from<'a>(&'a self, write: Option<&'a Write>) -> impl Iterator<Item = &'a [u8]> {
        std::iter::successors(write, |later| self.write(later.previous)).map(|write| self.put(write).value)
    }

    /// Its writes to `range`, oldest first.
    pub fn writes_in(&self, range: &Hole) -> impl Iterator<Item = Put> {
        let puts = self.writes.iter().map(|write| self.put(write));
        puts.filter(|put| range.contains(Part::of(put.space, put.key), put.key)).map(Put::from)
    }

    /// Whether it has a row that was committed at or below `at`.
    pub fn has_row_by(&self, at: Timestamp) -> bool {
        let mut puts = self.writes.iter().map(|write| self.put(write));
        puts.any(|put| put.space == Space::Rows && put.space.version(put.value) <= at)
    }

    /// The keys of the rows that the writes after this number are to.
    fn rows_after(&self, number: u64) -> impl Iterator<Item = &[u8]> {
        let puts = self.writes.range(self.index(number + 1).unwrap_or(0)..).map(|write| self.put(write));
        puts.filter(|put| put.space == Space::Rows).map(|put| put.key)
    }

    /// Lends `read` the keys of its rows in `start..end`, in order.
    fn with_rows<T>(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        read: impl FnOnce(&mut dyn DoubleEndedIterator<Item = &[u8]>) -> T,
    ) -> T {
        if self.writes.len() <= FEW_WRITES {
            // All the keys of a range begin alike. The last of those bytes rule out nearly every other key.
            let shared = end.map_or(0, |end| start.iter().zip(end).take_while(|(one, other)| one == other).count());
            let mark = |key: &[u8]| key.get(..shared).map(|shared| shared.last_chunk::<8>().copied());
            let (wanted, range) = (mark(start), bounds(start, end));
            let is_inside = |key: &&[u8]| mark(key) == wanted && RangeBounds::<[u8]>::contains(&range, *key);
            let mut keys = Vec::new();
            self.rows_after(0).filter(is_inside).for_each(|key| keys.push(key));
            keys.sort_unstable();
            keys.dedup();
            return read(&mut keys.into_iter());
        }
        let (keys, up_to) = &mut *self.ordered.borrow_mut();
        keys.extend(self.rows_after(std::mem::replace(up_to, self.count)).map(Blob::from));
        read(&mut keys.range::<[u8], _>(bounds(start, end)).map(|key| &**key))
    }

    /// The leader's next entry has this index.
    pub fn logged(&mut self, index: u64) {
        self.logged.push_back(index);
    }

    /// How many of the leader's entries the store shows.
    pub fn shown(&self) -> u64 {
        self.shown
    }

    fn retired(&self) -> u64 {
        self.count - self.writes.len() as u64
    }

    /// Forgets what the store now shows.
    pub fn retire(&mut self, rows: &dyn Rows) {
        while self.logged.pop_front_if(|index| *index <= rows.visible()).is_some() {
            self.shown += 1;
        }
        while let Some(write) = self.writes.pop_front_if(|write| write.entry <= self.shown) {
            self.last.remove(write.hash, self.retired());
            if !self.ordered.get_mut().0.is_empty()
                && let key = self.put(&write).key
                && self.last_write(Space::Rows, key, write.hash).is_none()
            {
                self.ordered.borrow_mut().0.remove(key);
            }
        }
        while self.segments.len() > 1 && self.writes.front().is_none_or(|first| first.segment > self.retired_segments) {
            self.spare = self.segments.pop_front().expect("there is one");
            self.spare.clear();
            self.retired_segments += 1;
        }
        if self.writes.is_empty() {
            self.segments.iter_mut().for_each(WriteBatch::clear);
        }
    }

    pub fn over<'a>(&'a self, rows: &'a dyn Rows) -> View<'a> {
        View { overlay: self, rows, needs: Cell::new(0), work: Cell::new(0), waited: rows.waited() }
    }
}

pub struct View<'a> {
    overlay: &'a Overlay,
    rows: &'a dyn Rows,
    needs: Cell<u64>,
    work: Cell<usize>,
    /// [`Rows::waited`], when it was made.
    waited: u64,
}

/// `start..end` for a `BTreeMap`. The caller has checked that `start` is not after `end`.
pub fn bounds<'a>(start: &'a [u8], end: Option<&'a [u8]>) -> (Bound<&'a [u8]>, Bound<&'a [u8]>) {
    (Included(start), end.map_or(Unbounded, Excluded))
}

impl<'a> View<'a> {
    /// The number of the entry that must commit for all that has been looked at to be true, or zero.
    pub fn needed_entry(&self) -> u64 {
        self.needs.get()
    }

    /// What has been read through it, in rows of a scan. Waits for the disk count, so a bound on this is one on time.
    pub fn work(&self) -> usize {
        self.work.get() + self.waited() as usize * ROWS_IN_A_MICRO
    }

    /// For the disk, in microseconds.
    pub fn waited(&self) -> u64 {
        self.rows.waited() - self.waited
    }

    pub fn add_work(&self, rows: usize) {
        self.work.set(self.work.get() + rows);
    }

    /// For one row of this size.
    pub fn add_bytes(&self, bytes: usize) {
        self.add_work(1 + bytes / ROW_BYTES);
    }

    fn look_at(&self, space: Space, key: &[u8]) -> Option<&'a Write> {
        let last = self.overlay.write(self.overlay.last_write(space, key, Hash::of(key))?)?;
        self.needs.update(|entry| entry.max(last.needs));
        Some(last)
    }

    /// As [`Rows::get`].
    pub fn get(&self, space: Space, key: &[u8], at: Timestamp) -> Result<Option<Bytes>> {
        self.add_work(LOOKUP_ROWS);
        let value = match self.overlay.back_from(self.look_at(space, key)).find(|value| space.version(value) <= at) {
            Some(value) => Some(Bytes::copy_from_slice(value)),
            None => self.rows.get(space, key, at)?,
        };
        self.add_work(value.as_ref().map_or(0, Bytes::len) / ROW_BYTES);
        Ok(value)
    }

    /// As [`Rows::scan_at`] or [`Rows::scan_back`].
    pub fn scan(
        &self,
        order: Order,
        (start, end): (&[u8], Option<&[u8]>),
        at: Timestamp,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result {
        self.overlay.with_rows(start, end, |keys| {
            let keys = std::iter::from_fn(|| if order == Order::Ascending { keys.next() } else { keys.next_back() });
            let newer = keys.filter_map(|key| Some((key, self.overlay.put(self.look_at(Space::Rows, key)?).value)));
            self.scan_under(newer, order, (start, end), at, visit)
        })
    }

    fn scan_under<'k>(
        &self,
        newer: impl Iterator<Item = (&'k [u8], &'a [u8])>,
        order: Order,
        (start, end): (&[u8], Option<&[u8]>),
        at: Timestamp,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result {
        let mut newer = newer.peekable();
        let mut going = true;
        self.add_work(LOOKUP_ROWS);
        let scan = if order == Order::Ascending { Rows::scan_at } else { Rows::scan_back };
        let scanned = scan(self.rows, start, end, at, &mut |key, stored| {
            self.add_bytes(stored.len());
            while let Some((newer_key, value)) = newer.next_if(|(newer_key, _)| order.compare(newer_key, key).is_le()) {
                going = visit(newer_key, value);
                if !going || newer_key == key {
                    return going;
                }
            }
            going = visit(key, stored);
            going
        });
        let is_reached = |(next, _): &(&[u8], _)| match &scanned {
            Err(StoreError::Hole { key, .. }) => order == Order::Ascending && **next < **key,
            scanned => scanned.is_ok(),
        };
        if going && newer.take_while(is_reached).all(|(key, value)| visit(key, value)) { scanned } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    /// Shows this many entries, and no rows.
    struct Empty(u64);

    impl Rows for Empty {
        fn get(&self, _: Space, _: &[u8], _: Timestamp) -> Result<Option<Bytes>> {
            Ok(None)
        }

        fn scan(&self, _: Space, _: &[u8], _: Option<&[u8]>, _: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result {
            Ok(())
        }

        fn visible(&self) -> u64 {
            self.0
        }
    }

    #[test]
    fn a_scan_shows_each_last_write_while_the_store_falls_behind_and_catches_up() {
        let (mut overlay, mut batch, mut store) = (Overlay::default(), WriteBatch::default(), Empty(0));
        let (mut rng, mut last) = (SmallRng::seed_from_u64(1), std::collections::BTreeMap::new());
        let key = |rng: &mut SmallRng| format!("show/{{{}}}/{}", rng.random_range(0..3), rng.random_range(0..500));
        for entry in 1..400u64 {
            for _ in 0..20 {
                let key = key(&mut rng);
                batch.push(Space::Rows, key.as_bytes(), &[0], &entry.to_be_bytes());
                batch.push(Space::Verdicts, key.as_bytes(), &[], &[]);
                last.insert(key, entry);
            }
            overlay.take(&mut batch, entry);
            overlay.logged(entry);
            store.0 = entry.min(store.0 + if entry % 100 < 40 { 0 } else { 2 });
            overlay.retire(&store);
            let (mut range, mut seen) = ([key(&mut rng), key(&mut rng)], Vec::new());
            range.sort();
            let mut visit = |key: &[u8], value: &[u8]| {
                seen.push((String::from_utf8_lossy(key).into_owned(), Space::Rows.version(value).0));
                true
            };
            let [start, end] = range;
            let (order, bounds) = (Order::reversed_if(entry % 2 == 0), (start.as_bytes(), Some(end.as_bytes())));
            overlay.over(&store).scan(order, bounds, Timestamp(entry), &mut visit).unwrap();
            if order == Order::Descending {
                seen.reverse();
            }
            let unshown = last.range(start..end).filter(|(_, entry)| **entry > store.0);
            assert_eq!(seen, Vec::from_iter(unshown.map(|(key, &entry)| (key.clone(), entry))));
        }
        let (keys, up_to) = overlay.ordered.into_inner();
        assert!(keys.is_empty() && up_to > 0 && overlay.segments.len() == 1);
    }
}
