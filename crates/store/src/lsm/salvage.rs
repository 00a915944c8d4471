//! Reads what is left of a table that may be damaged.
//!
//! Invariant: each of the table's entries is either returned, or lies in a range that has been returned as lost before any
//! later entry.
//!
//! Blocks are read one after another, which needs no index, filter or footer. From the first bad one on they are found by
//! the index, so a bad block costs only its own keys.

use super::ranges::{Range, just_after};
use super::table::{Entries, Entry, Table};
use crate::error::{Result, unless_damaged};
use bytes::Bytes;
use std::cmp::Reverse;
use std::sync::Arc;

pub enum Found {
    Entry(Entry),
    Lost(Range),
}

pub struct Salvage {
    table: Arc<Table>,
    /// Whether the table has one version of each key. Otherwise the keys on both sides of a loss may have lost some.
    has_each_key_once: bool,
    start: Bytes,
    entries: Option<Entries>,
    uses_index: bool,
    last: Option<Entry>,
    /// Something after `last` could not be read.
    is_losing: bool,
    /// It follows the loss that has just been returned.
    next: Option<Entry>,
}

impl Salvage {
    /// From `start` on, or all of the table and then past the block cache.
    pub fn new(table: Arc<Table>, has_each_key_once: bool, start: Option<&[u8]>) -> Result<Salvage> {
        let entries = if start.is_none() { unless_damaged(table.stream_unopened())? } else { None };
        let start = Bytes::copy_from_slice(start.unwrap_or_default().max(table.first_key()));
        let (uses_index, last, is_losing, next) = Default::default();
        let mut salvage = Salvage { table, has_each_key_once, start, entries, uses_index, last, is_losing, next };
        if salvage.entries.is_none() {
            salvage.turn_to_index()?;
        }
        Ok(salvage)
    }

    pub fn next(&mut self) -> Result<Option<Found>> {
        if let Some(entry) = self.next.take() {
            return Ok(Some(Found::Entry(entry)));
        }
        // After an error the library's indexed reader goes on with the next block.
        while let Some(read) = self.entries.as_mut().and_then(Iterator::next) {
            let Some(entry) = unless_damaged(self.table.check(read))?.map(Entry::from) else {
                if self.uses_index {
                    self.is_losing = true;
                } else {
                    self.turn_to_index()?;
                }
                continue;
            };
            let is_past = |last: &Entry| (entry.key(), Reverse(entry.version)) > (last.key(), Reverse(last.version));
            if self.uses_index && !self.last.as_ref().is_none_or(is_past) {
                // What failed before this entry had been read already.
                self.is_losing = false;
                continue;
            }
            let end = |key| if self.has_each_key_once { Bytes::copy_from_slice(key) } else { just_after(key) };
            let lost = self.is_losing.then(|| self.lost_until(end(entry.key())));
            (self.last, self.is_losing) = (Some(entry.clone()), false);
            let Some(lost) = lost else { return Ok(Some(Found::Entry(entry))) };
            self.next = Some(entry);
            return Ok(Some(lost));
        }
        self.entries = None;
        Ok(std::mem::take(&mut self.is_losing).then(|| self.lost_until(just_after(self.table.last_key()))))
    }

    fn lost_until(&self, end: Bytes) -> Found {
        Found::Lost(match &self.last {
            Some(last) if self.has_each_key_once => just_after(last.key())..end,
            Some(last) => Bytes::copy_from_slice(last.key())..end,
            None => self.start.clone()..end,
        })
    }

    fn turn_to_index(&mut self) -> Result<()> {
        self.entries = unless_damaged(self.table.seek(self.last.as_ref().map_or(&self.start, Entry::key)))?;
        (self.uses_index, self.is_losing) = (true, self.entries.is_none());
        Ok(())
    }
}
