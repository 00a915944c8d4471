//! The writes that a leader has decided on and its store does not show yet.
//!
//! Invariant: the store under the overlay reads as it will once the leader's whole log is applied.

use super::Result;
use crate::rows::{Put, Rows, Space};
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{self, Excluded, Included, Unbounded};

#[derive(Default)]
pub struct Overlay {
    /// Each value with the number of the write that made it.
    spaces: [BTreeMap<Bytes, (u64, Bytes)>; Space::ALL.len()],
    /// Oldest first. The last has the number `count`.
    writes: VecDeque<(Space, Bytes)>,
    count: u64,
    /// A log index, and the count of the writes that entries up to it make.
    logged: VecDeque<(u64, u64)>,
}

impl Overlay {
    pub fn put(&mut self, put: Put) {
        self.count += 1;
        self.writes.push_back((put.space, put.key.clone()));
        self.spaces[put.space as usize].insert(put.key, (self.count, put.value));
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
            for (space, key) in self.writes.drain(..(count - self.retired()) as usize) {
                if let std::collections::btree_map::Entry::Occupied(entry) = self.spaces[space as usize].entry(key)
                    && entry.get().0 <= count
                {
                    entry.remove();
                }
            }
        }
    }

    pub fn over<'a>(&'a self, rows: &'a dyn Rows) -> View<'a> {
        View { overlay: self, rows }
    }
}

pub struct View<'a> {
    overlay: &'a Overlay,
    rows: &'a dyn Rows,
}

/// `start..end` for a `BTreeMap`. The caller has checked that `start` is not after `end`.
pub fn bounds<'a>(start: &'a [u8], end: Option<&'a [u8]>) -> (Bound<&'a [u8]>, Bound<&'a [u8]>) {
    (Included(start), end.map_or(Unbounded, Excluded))
}

impl View<'_> {
    pub fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
        match self.overlay.spaces[space as usize].get(key) {
            Some((_, value)) => Ok(Some(value.clone())),
            None => self.rows.get(space, key),
        }
    }

    /// As [`Rows::scan`].
    pub fn scan(
        &self,
        space: Space,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result {
        let mut newer = self.overlay.spaces[space as usize].range::<[u8], _>(bounds(start, end)).peekable();
        let mut going = true;
        self.rows.scan(space, start, end, &mut |key, stored| {
            while let Some((newer_key, (_, value))) = newer.next_if(|(newer_key, _)| &newer_key[..] <= key) {
                going = visit(newer_key, value);
                if !going || newer_key == key {
                    return going;
                }
            }
            going = visit(key, stored);
            going
        })?;
        if going {
            newer.all(|(key, (_, value))| visit(key, value));
        }
        Ok(())
    }
}
