//! A run is a sequence of tables with ascending, disjoint keys. A key space is a list of runs,
//! newest first, and a key's value is the one in the first run that has it.

use super::table::{Entries, Probe, Table, plain_key};
use crate::error::{At, Result};
use lsm_tree::Slice;
use std::sync::Arc;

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
        match self.tables_from(key).first() {
            Some(table) if table.first_key() <= key && *self.from <= *key => table.get(probe),
            _ => Ok(None),
        }
    }
}

/// A position in a run.
pub struct Cursor {
    /// The current table is the last. Reversed, so that a finished table is let go of at once.
    tables: Vec<Arc<Table>>,
    entries: Option<Entries>,
    /// The stored key and the value at this position.
    head: Option<(Slice, Slice)>,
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
        Cursor { tables: tables.iter().rev().cloned().collect(), entries: None, head: None, cached }
    }

    pub fn key(&self) -> Option<&[u8]> {
        self.head.as_ref().map(|(key, _)| plain_key(key))
    }

    pub fn table(&self) -> Option<&Arc<Table>> {
        self.tables.last()
    }

    /// Moves on, and returns the entry that was passed.
    pub fn advance(&mut self) -> Result<Option<(Slice, Slice)>> {
        while let Some(table) = self.tables.last() {
            let entries = match &mut self.entries {
                Some(entries) => entries,
                none => none.insert(if self.cached { table.seek(&[]) } else { table.stream()? }),
            };
            if let Some(entry) = entries.next() {
                let entry = entry.reading(table.path())?;
                return Ok(self.head.replace((entry.key.user_key, entry.value)));
            }
            self.leave_table();
        }
        Ok(self.head.take())
    }

    pub fn skip_table(&mut self) -> Result<()> {
        self.leave_table();
        self.advance().map(drop)
    }

    fn leave_table(&mut self) {
        self.entries = None;
        self.tables.pop();
    }
}

/// The newest value of each key in several runs, in key order.
pub struct Merge {
    /// Each with its age. Sorted by key and then age, and none is at its end.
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

    /// Returns the stored key and the value at [`Merge::key`], and moves on.
    pub fn advance(&mut self) -> Result<Option<(Slice, Slice)>> {
        let Some(entry) = self.advance_first()? else { return Ok(None) };
        while self.key() == Some(plain_key(&entry.0)) {
            self.advance_first()?;
        }
        Ok(Some(entry))
    }

    /// The table that the next entries come from, if they are all of it.
    pub fn whole_table(&self) -> Option<&Arc<Table>> {
        let first = &self.cursors.first()?.1;
        let rival = self.cursors.get(1).and_then(|(_, cursor)| cursor.key());
        first
            .table()
            .filter(|table| first.key() == Some(table.first_key()) && rival.is_none_or(|key| table.last_key() < key))
    }

    /// Moves past [`Merge::whole_table`].
    pub fn skip_table(&mut self) -> Result<()> {
        self.cursors[0].1.skip_table()?;
        self.settle_first();
        Ok(())
    }

    fn advance_first(&mut self) -> Result<Option<(Slice, Slice)>> {
        let Some((_, cursor)) = self.cursors.first_mut() else { return Ok(None) };
        let entry = cursor.advance()?;
        self.settle_first();
        Ok(entry)
    }

    fn settle_first(&mut self) {
        let (age, cursor) = &self.cursors[0];
        let Some(key) = cursor.key() else {
            self.cursors.remove(0);
            return;
        };
        let ahead =
            self.cursors[1..].iter().take_while(|(other_age, other)| (other.key(), other_age) < (Some(key), age));
        let place = ahead.count();
        self.cursors[..=place].rotate_left(1);
    }
}
