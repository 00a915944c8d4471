//! A run has two sequences of tables in key order: one with its newest version of each key, and one with the others,
//! newest first. So a scan never steps over old versions, and those can go without a compaction. A part is a list of runs,
//! newest first, and a read takes the first that has a version for it.

use super::hash_index::Stamp;
use super::table::{Entries, Entry, Lineage, Probe, Table};
use crate::error::{At, Result};
use leasehold_proto::Timestamp;
use std::cell::LazyCell;
use std::cmp::Reverse;
use std::sync::Arc;

#[derive(Clone, Default)]
pub struct Run {
    /// Lower keys have been merged into a newer run, and no longer count as part of this one.
    pub from: Vec<u8>,
    pub newest: Vec<Arc<Table>>,
    pub older: Vec<Arc<Table>>,
    /// For the [`super::hash_index`], and so not kept through a restart.
    pub stamp: Stamp,
}

/// The tables that have keys from `key` on.
fn tables_from<'a>(tables: &'a [Arc<Table>], key: &[u8]) -> &'a [Arc<Table>] {
    &tables[tables.partition_point(|table| table.last_key() < key)..]
}

/// The highest version that is not above `at`.
pub fn get<'a>(mut runs: impl Iterator<Item = &'a Run>, key: &[u8], at: Timestamp) -> Result<Option<Entry>> {
    let probe = LazyCell::new(|| Probe::new(key, at));
    runs.find_map(|run| run.get(key, &probe).transpose()).transpose()
}

impl Run {
    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.newest.iter().chain(&self.older)
    }

    pub fn bytes(&self) -> u64 {
        self.tables().map(|table| table.summary.bytes).sum()
    }

    pub fn rest_from(&self, key: &[u8]) -> Run {
        let [newest, older] = [&self.newest, &self.older].map(|tables| tables_from(tables, key).to_vec());
        Run { from: key.max(&self.from).to_vec(), newest, older, stamp: self.stamp }
    }

    fn get(&self, key: &[u8], probe: &Probe) -> Result<Option<Entry>> {
        let older = if probe.wants_newest() { &[][..] } else { &self.older };
        let holding = |tables| tables_from(tables, key).iter().take_while(|table| table.first_key() <= key);
        let mut tables = holding(&self.newest).chain(holding(older)).filter(|_| *self.from <= *key);
        tables.find_map(|table| table.get(probe).transpose()).transpose()
    }

    /// For reading all of it once.
    pub fn stream(&self) -> [Result<Cursor>; 2] {
        [&self.newest, &self.older].map(|tables| {
            let mut cursor = Cursor::before(tables, false);
            cursor.advance()?;
            while cursor.key().is_some_and(|key| *key < *self.from) {
                cursor.advance()?;
            }
            Ok(cursor)
        })
    }

    /// For a scan of the newest versions in `start..end`, which the cursor may run past.
    pub fn seek(&self, start: &[u8], end: Option<&[u8]>) -> Result<Cursor> {
        let start = start.max(&self.from);
        let tables = tables_from(&self.newest, start);
        let wanted = tables.partition_point(|table| end.is_none_or(|end| table.first_key() < end));
        let mut cursor = Cursor::before(&tables[..wanted], true);
        cursor.entries = cursor.tables.last().map(|table| table.seek(start)).transpose()?;
        cursor.advance()?;
        Ok(cursor)
    }
}

/// A position in a sequence of tables.
pub struct Cursor {
    /// The current table is the last. Reversed, so that a finished table is let go of at once.
    tables: Vec<Arc<Table>>,
    entries: Option<Entries>,
    head: Option<Entry>,
    cached: bool,
}

impl Cursor {
    fn before(tables: &[Arc<Table>], cached: bool) -> Cursor {
        Cursor { tables: tables.iter().rev().cloned().collect(), entries: None, head: None, cached }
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
            let entries = match &mut self.entries {
                Some(entries) => entries,
                none => none.insert(if self.cached { table.seek(&[])? } else { table.stream()? }),
            };
            if let Some(entry) = entries.next() {
                return Ok(self.head.replace(entry.reading(table.path())?.into()));
            }
            self.leave_table();
        }
        Ok(self.head.take())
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
#[derive(Default)]
pub struct Merge {
    /// Each with its age. Sorted by place and then age, and none is at its end.
    cursors: Vec<(usize, Box<Cursor>)>,
    lineage: Lineage,
}

impl Merge {
    /// Takes the newest run first.
    pub fn new(cursors: impl Iterator<Item = Result<Cursor>>) -> Result<Merge> {
        let mut merge = Merge::default();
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
        Ok(Some(self.lineage.follow(entry)))
    }

    /// Returns the next version, and moves on to the next key.
    pub fn advance_key(&mut self) -> Result<Option<Entry>> {
        let Some(entry) = self.advance_first()? else { return Ok(None) };
        while self.key() == Some(entry.key()) {
            self.advance_first()?;
        }
        Ok(Some(entry))
    }

    /// The table that the next entries come from, if they are all of it and each is the newest of its key.
    pub fn whole_table(&self) -> Option<&Arc<Table>> {
        let first = &self.cursors.first()?.1;
        let rival = self.cursors.get(1).and_then(|(_, cursor)| cursor.key());
        let is_new = first.key() != self.lineage.last().map(|(key, _)| key);
        let table = first.tables.last().filter(|table| is_new && first.key() == Some(table.first_key()));
        table.filter(|table| rival.is_none_or(|key| table.last_key() < key))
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
        let is_ahead = |(other_age, other): &(usize, Box<Cursor>)| (other.place(), other_age) < (Some(place), age);
        // Keys often come from one run for a while.
        let ahead =
            if self.cursors.get(1).is_some_and(is_ahead) { self.cursors[1..].partition_point(is_ahead) } else { 0 };
        self.cursors[..=ahead].rotate_left(1);
    }
}
