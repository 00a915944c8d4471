//! The writes that a leader has decided on and its store does not show yet.
//!
//! Invariant: the store under the overlay reads as it will once the leader's whole log is applied.

use crate::rows::{Hole, Part, Put, Rows, Space, StoreError};
use crate::shard::Result;
use bytes::Bytes;
use leasehold_proto::Timestamp;
use std::cell::Cell;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{self, Excluded, Included, Unbounded};

/// Finding a key costs about as much as scanning this many.
pub const LOOKUP_ROWS: usize = 8;
/// And so many bytes of a value as much as one more. A large one is a read of its own, from a value file.
const ROW_BYTES: usize = 128;

#[derive(Default)]
pub struct Overlay {
    spaces: [BTreeMap<Bytes, Last>; Space::ALL.len()],
    /// Oldest first. They are numbered, and the last has the number `count`.
    writes: VecDeque<Write>,
    count: u64,
    /// How many of the leader's entries the store shows, and the log index of each later one.
    shown: u64,
    logged: VecDeque<u64>,
}

struct Write {
    put: Put,
    /// The number of the leader's entry that makes it.
    entry: u64,
    /// The number of the write before it to the same key.
    previous: Option<u64>,
}

/// A key's last write.
#[derive(Clone, Copy)]
struct Last {
    number: u64,
    /// The entry that must commit for it to be true, or zero.
    needs: u64,
}

impl Overlay {
    /// The row's last write will be made by this leader or by its successor.
    pub fn vouch_for(&mut self, key: &[u8]) {
        self.spaces[Space::Rows as usize].get_mut(key).into_iter().for_each(|last| last.needs = 0);
    }

    pub fn put(&mut self, put: Put, entry: u64) {
        self.count += 1;
        let last = self.spaces[put.space as usize].insert(put.key.clone(), Last { number: self.count, needs: entry });
        self.writes.push_back(Write { put, entry, previous: last.map(|last| last.number) });
    }

    /// The values of this write and of the earlier ones to its key, newest first.
    fn back_from(&self, number: Option<u64>) -> impl Iterator<Item = &Bytes> {
        let write = |number: Option<u64>| self.writes.get(number?.checked_sub(self.retired() + 1)? as usize);
        std::iter::successors(write(number), move |later| write(later.previous)).map(|write| &write.put.value)
    }

    /// Its writes to `range`, oldest first.
    pub fn writes_in<'a>(&'a self, range: &'a Hole) -> impl Iterator<Item = &'a Put> {
        let puts = self.writes.iter().map(|write| &write.put);
        puts.filter(|put| range.contains(Part::of(put.space, &put.key), &put.key))
    }

    /// The leader's next entry has this index.
    pub fn logged(&mut self, index: u64) {
        self.logged.push_back(index);
    }

    fn retired(&self) -> u64 {
        self.count - self.writes.len() as u64
    }

    /// Forgets what the store now shows.
    pub fn retire(&mut self, rows: &dyn Rows) {
        while self.logged.pop_front_if(|index| *index <= rows.visible()).is_some() {
            self.shown += 1;
        }
        while let Some(Write { put, .. }) = self.writes.pop_front_if(|write| write.entry <= self.shown) {
            let number = self.retired();
            if let Entry::Occupied(last) = self.spaces[put.space as usize].entry(put.key)
                && last.get().number == number
            {
                last.remove();
            }
        }
    }

    pub fn over<'a>(&'a self, rows: &'a dyn Rows) -> View<'a> {
        View { overlay: self, rows, needs: Cell::new(0), work: Cell::new(0) }
    }
}

pub struct View<'a> {
    overlay: &'a Overlay,
    rows: &'a dyn Rows,
    needs: Cell<u64>,
    work: Cell<usize>,
}

/// `start..end` for a `BTreeMap`. The caller has checked that `start` is not after `end`.
pub fn bounds<'a>(start: &'a [u8], end: Option<&'a [u8]>) -> (Bound<&'a [u8]>, Bound<&'a [u8]>) {
    (Included(start), end.map_or(Unbounded, Excluded))
}

impl View<'_> {
    /// The number of the entry that must commit for all that has been looked at to be true, or zero.
    pub fn needed_entry(&self) -> u64 {
        self.needs.get()
    }

    /// What has been read through it, in rows of a scan.
    pub fn work(&self) -> usize {
        self.work.get()
    }

    pub fn add_work(&self, rows: usize) {
        self.work.set(self.work.get() + rows);
    }

    fn looked_at(&self, last: Last) -> u64 {
        self.needs.update(|entry| entry.max(last.needs));
        last.number
    }

    /// As [`Rows::get`].
    pub fn get(&self, space: Space, key: &[u8], at: Timestamp) -> Result<Option<Bytes>> {
        self.add_work(LOOKUP_ROWS);
        let last = self.overlay.spaces[space as usize].get(key).map(|&last| self.looked_at(last));
        let value = match self.overlay.back_from(last).find(|value| space.version(value) <= at) {
            Some(value) => Some(value.clone()),
            None => self.rows.get(space, key, at)?,
        };
        self.add_work(value.as_ref().map_or(0, Bytes::len) / ROW_BYTES);
        Ok(value)
    }

    /// As [`Rows::scan_at`].
    pub fn scan(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        at: Timestamp,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result {
        let newer = self.overlay.spaces[Space::Rows as usize].range::<[u8], _>(bounds(start, end));
        let mut newer = newer
            .filter_map(|(key, &last)| Some((key, self.overlay.back_from(Some(self.looked_at(last))).next()?)))
            .peekable();
        let mut going = true;
        self.add_work(LOOKUP_ROWS);
        let scanned = self.rows.scan_at(start, end, at, &mut |key, stored| {
            self.add_work(1 + stored.len() / ROW_BYTES);
            while let Some((newer_key, value)) = newer.next_if(|(newer_key, _)| &newer_key[..] <= key) {
                going = visit(newer_key, value);
                if !going || newer_key == key {
                    return going;
                }
            }
            going = visit(key, stored);
            going
        });
        let is_reached = |(next, _): &(&Bytes, _)| match &scanned {
            Err(StoreError::Hole { key, .. }) => *next < key,
            scanned => scanned.is_ok(),
        };
        if going && newer.take_while(is_reached).all(|(key, value)| visit(key, value)) { scanned } else { Ok(()) }
    }
}
