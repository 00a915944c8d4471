//! The writes that a leader has decided on and its store does not show yet.
//!
//! Invariant: the store under the overlay reads as it will once the leader's whole log is applied.

use super::Result;
use crate::rows::{Put, Rows, Space};
use bytes::Bytes;
use leasehold_proto::Timestamp;
use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{self, Excluded, Included, Unbounded};

#[derive(Default)]
pub struct Overlay {
    spaces: [BTreeMap<Bytes, Last>; Space::ALL.len()],
    /// Oldest first, each with the number of the one before it to the same key. The last has the number `count`.
    writes: VecDeque<(Put, Option<u64>)>,
    count: u64,
    /// A log index, and the count of the writes that entries up to it make.
    logged: VecDeque<(u64, u64)>,
}

/// A key's last write.
#[derive(Clone, Copy)]
struct Last {
    number: u64,
    /// It is true even if its entry never commits.
    certain: bool,
}

impl Overlay {
    /// The row's last write will be made by this leader or by its successor.
    pub fn vouch_for(&mut self, key: &[u8]) {
        self.spaces[Space::Rows as usize].get_mut(key).into_iter().for_each(|last| last.certain = true);
    }

    pub fn put(&mut self, put: Put) {
        self.count += 1;
        let previous =
            self.spaces[put.space as usize].insert(put.key.clone(), Last { number: self.count, certain: false });
        self.writes.push_back((put, previous.map(|last| last.number)));
    }

    /// The values of this write and of the earlier ones to its key, newest first.
    fn back_from(&self, number: Option<u64>) -> impl Iterator<Item = &Bytes> {
        let write = |number: Option<u64>| self.writes.get(number?.checked_sub(self.retired() + 1)? as usize);
        std::iter::successors(write(number), move |(_, previous)| write(*previous)).map(|(put, _)| &put.value)
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn logged(&mut self, index: u64, count: u64) {
        if count > self.logged.back().map_or(self.retired(), |&(_, before)| before) {
            self.logged.push_back((index, count));
        }
    }

    fn retired(&self) -> u64 {
        self.count - self.writes.len() as u64
    }

    /// Forgets what the store now shows.
    pub fn retire(&mut self, rows: &dyn Rows) {
        while let Some((_, count)) = self.logged.pop_front_if(|(index, _)| *index <= rows.visible()) {
            for (Put { space, key, .. }, _) in self.writes.drain(..(count - self.retired()) as usize) {
                if let std::collections::btree_map::Entry::Occupied(entry) = self.spaces[space as usize].entry(key)
                    && entry.get().number <= count
                {
                    entry.remove();
                }
            }
        }
    }

    pub fn over<'a>(&'a self, rows: &'a dyn Rows) -> View<'a> {
        View { overlay: self, rows, last_write: Cell::new(0) }
    }
}

pub struct View<'a> {
    overlay: &'a Overlay,
    rows: &'a dyn Rows,
    last_write: Cell<u64>,
}

/// `start..end` for a `BTreeMap`. The caller has checked that `start` is not after `end`.
pub fn bounds<'a>(start: &'a [u8], end: Option<&'a [u8]>) -> (Bound<&'a [u8]>, Bound<&'a [u8]>) {
    (Included(start), end.map_or(Unbounded, Excluded))
}

impl View<'_> {
    /// The number of the overlay's last uncertain write to any key that has been looked at, or zero.
    pub fn last_write(&self) -> u64 {
        self.last_write.get()
    }

    fn looked_at(&self, last: Last) -> u64 {
        if !last.certain {
            self.last_write.set(self.last_write.get().max(last.number));
        }
        last.number
    }

    /// As [`Rows::get`].
    pub fn get(&self, space: Space, key: &[u8], at: Timestamp) -> Result<Option<Bytes>> {
        let last = self.overlay.spaces[space as usize].get(key).map(|&last| self.looked_at(last));
        match self.overlay.back_from(last).find(|value| space.version(value) <= at) {
            Some(value) => Ok(Some(value.clone())),
            None => self.rows.get(space, key, at),
        }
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
        self.rows.scan_at(start, end, at, &mut |key, stored| {
            while let Some((newer_key, value)) = newer.next_if(|(newer_key, _)| &newer_key[..] <= key) {
                going = visit(newer_key, value);
                if !going || newer_key == key {
                    return going;
                }
            }
            going = visit(key, stored);
            going
        })?;
        if going {
            newer.all(|(key, value)| visit(key, value));
        }
        Ok(())
    }
}
