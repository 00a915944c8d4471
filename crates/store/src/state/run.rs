//! A run is a sequence of tables whose entries are in key order, and then newest first. A key's versions may go on in
//! the next table. A part is a list of runs, newest first, and a read takes the first that has a version for it.

use super::table::{Entries, Entry, Probe, Table};
use crate::error::{At, Result};
use leasehold_proto::Timestamp;
use lsm_tree::Slice;
use std::cmp::Reverse;
use std::sync::Arc;

/// A scan steps over this many old versions of a key, and seeks past the rest.
const STEPS: usize = 16;

#[derive(Clone, Default)]
pub struct Run {
    /// Lower keys have been merged into a newer run, and no longer count as part of this one.
    pub from: Vec<u8>,
    pub tables: Vec<Arc<Table>>,
}

impl Run {
    pub fn bytes(&self) -> u64 {
        self.tables.iter().map(|table| table.summary.bytes).sum()
    }

    /// The tables that have keys from `key` on.
    pub fn tables_from(&self, key: &[u8]) -> &[Arc<Table>] {
        &self.tables[self.tables.partition_point(|table| table.last_key() < key)..]
    }

    pub fn get(&self, key: &[u8], probe: &Probe) -> Result<Option<Slice>> {
        let mut tables =
            self.tables_from(key).iter().take_while(|table| table.first_key() <= key && *self.from <= *key);
        tables.find_map(|table| table.get(probe).transpose()).transpose()
    }
}

/// A position in a run.
pub struct Cursor {
    /// The current table is the last. Reversed, so that a finished table is let go of at once.
    tables: Vec<Arc<Table>>,
    entries: Option<Entries>,
    head: Option<Entry>,
    /// The head is the first that was read from its table.
    fresh: bool,
    cached: bool,
}

impl Cursor {
    /// For a scan of `start..end`, which the cursor may run past.
    pub fn seek(run: &Run, start: &[u8], end: Option<&[u8]>) -> Result<Cursor> {
        let start = start.max(&run.from);
        let tables = run.tables_from(start);
        let wanted = tables.partition_point(|table| end.is_none_or(|end| table.first_key() < end));
        let mut cursor = Cursor::before(&tables[..wanted], true);
        cursor.entries = cursor.tables.last().map(|table| table.seek(start));
        cursor.advance()?;
        Ok(cursor)
    }

    /// For reading the whole run once.
    pub fn stream(run: &Run) -> Result<Cursor> {
        let mut cursor = Cursor::before(&run.tables, false);
        cursor.advance()?;
        while cursor.key().is_some_and(|key| *key < *run.from) {
            cursor.advance()?;
        }
        Ok(cursor)
    }

    fn before(tables: &[Arc<Table>], cached: bool) -> Cursor {
        Cursor { tables: tables.iter().rev().cloned().collect(), entries: None, head: None, fresh: false, cached }
    }

    pub fn key(&self) -> Option<&[u8]> {
        self.head.as_ref().map(Entry::key)
    }

    fn place(&self) -> Option<(&[u8], Reverse<Timestamp>)> {
        self.head.as_ref().map(|head| (head.key(), Reverse(head.version)))
    }

    /// Moves on, and returns the entry that was passed.
    pub fn advance(&mut self) -> Result<Option<Entry>> {
        while let Some(table) = self.tables.last() {
            self.fresh = self.entries.is_none();
            let entries = match &mut self.entries {
                Some(entries) => entries,
                none => none.insert(if self.cached { table.seek(&[]) } else { table.stream()? }),
            };
            if let Some(entry) = entries.next() {
                return Ok(self.head.replace(entry.reading(table.path())?.into()));
            }
            self.leave_table();
        }
        Ok(self.head.take())
    }

    /// Moves past the remaining versions of `key`.
    fn pass(&mut self, key: &[u8]) -> Result<()> {
        for _ in 0..STEPS {
            if self.key() != Some(key) {
                return Ok(());
            }
            self.advance()?;
        }
        while self.tables.pop_if(|table| table.last_key() <= key).is_some() {}
        self.entries = self.tables.last().map(|table| table.seek(&[key, &[0]].concat()));
        self.advance().map(drop)
    }

    fn skip_table(&mut self) -> Result<()> {
        self.leave_table();
        self.advance().map(drop)
    }

    fn leave_table(&mut self) {
        self.entries = None;
        self.tables.pop();
    }
}

/// The entries of several runs, in key order and then newest first.
pub struct Merge {
    /// Each with its age. Sorted by place and then age, and none is at its end.
    cursors: Vec<(usize, Box<Cursor>)>,
}

impl Merge {
    /// Takes the newest run first.
    pub fn new(cursors: impl Iterator<Item = Result<Cursor>>) -> Result<Merge> {
        let mut merge = Merge { cursors: Vec::new() };
        for (age, cursor) in cursors.enumerate() {
            merge.cursors.insert(0, (age, Box::new(cursor?)));
            merge.settle_first();
        }
        Ok(merge)
    }

    pub fn key(&self) -> Option<&[u8]> {
        self.cursors.first()?.1.key()
    }

    /// Returns the next version, and moves on.
    pub fn advance(&mut self) -> Result<Option<Entry>> {
        let Some(entry) = self.advance_first()? else { return Ok(None) };
        let place = Some((entry.key(), Reverse(entry.version)));
        while self.cursors.first().is_some_and(|(_, cursor)| cursor.place() == place) {
            self.advance_first()?;
        }
        Ok(Some(entry))
    }

    /// Returns the next version, and moves on to the next key.
    pub fn advance_key(&mut self) -> Result<Option<Entry>> {
        let Some(entry) = self.advance_first()? else { return Ok(None) };
        while self.key() == Some(entry.key()) {
            self.cursors[0].1.pass(entry.key())?;
            self.settle_first();
        }
        Ok(Some(entry))
    }

    /// The table that the next entries come from, if they are all of it. Only for cursors that stream.
    pub fn whole_table(&self) -> Option<&Arc<Table>> {
        let first = &self.cursors.first()?.1;
        let rival = self.cursors.get(1).and_then(|(_, cursor)| cursor.key());
        first.tables.last().filter(|table| first.fresh && rival.is_none_or(|key| table.last_key() < key))
    }

    /// Moves past [`Merge::whole_table`].
    pub fn skip_table(&mut self) -> Result<()> {
        self.cursors[0].1.skip_table()?;
        self.settle_first();
        Ok(())
    }

    fn advance_first(&mut self) -> Result<Option<Entry>> {
        let Some((_, cursor)) = self.cursors.first_mut() else { return Ok(None) };
        let entry = cursor.advance()?;
        self.settle_first();
        Ok(entry)
    }

    fn settle_first(&mut self) {
        let (age, cursor) = &self.cursors[0];
        let Some(place) = cursor.place() else {
            self.cursors.remove(0);
            return;
        };
        let ahead =
            self.cursors[1..].iter().take_while(|(other_age, other)| (other.place(), other_age) < (Some(place), age));
        let ahead = ahead.count();
        self.cursors[..=ahead].rotate_left(1);
    }
}
