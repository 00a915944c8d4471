//! A run has two sequences of tables in key order: one with its newest version of each key, and one with the others,
//! newest first. So a scan never steps over old versions, and those can go without a compaction. A part is a list of runs,
//! newest first, and a read takes the first that has a version for it.

use super::hash_index::Stamp;
use super::part::Part;
use super::ranges::{self, Range, Ranges};
use super::salvage::{Found, Salvage};
use super::table::{Entries, Entry, Lineage, Probe, Table};
use crate::error::{Result, unless_damaged};
use bytes::Bytes;
use leasehold_proto::Timestamp;
use std::cell::LazyCell;
use std::cmp::Reverse;
use std::sync::Arc;

#[derive(Clone, Default)]
pub struct Run {
    /// Lower keys have been merged into a newer run, and no longer count as part of this one.
    pub from: Vec<u8>,
    /// Nor do these, which have gone to a [`super::quarantine`] or have been erased.
    pub cuts: Ranges,
    pub newest: Vec<Arc<Table>>,
    pub older: Vec<Arc<Table>>,
    /// For the [`super::hash_index`], and so not kept through a restart.
    pub stamp: Stamp,
}

/// The tables that have keys from `key` on.
fn tables_from<'a>(tables: &'a [Arc<Table>], key: &[u8]) -> &'a [Arc<Table>] {
    &tables[tables.partition_point(|table| table.last_key() < key)..]
}

fn tables_in<'a>(tables: &'a [Arc<Table>], start: &[u8], end: Option<&[u8]>) -> &'a [Arc<Table>] {
    let tables = tables_from(tables, start);
    &tables[..tables.partition_point(|table| end.is_none_or(|end| table.first_key() < end))]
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
        Run { from: key.max(&self.from).to_vec(), cuts: self.cuts.clone(), newest, older, stamp: self.stamp }
    }

    /// With only the tables that can have keys of `range`.
    pub fn slice(&self, range: &Range) -> Run {
        let [newest, older] =
            [&self.newest, &self.older].map(|tables| tables_in(tables, &range.start, Some(&range.end)).to_vec());
        Run { from: self.from.clone(), cuts: self.cuts.within(range), newest, older, stamp: self.stamp }
    }

    /// All that its tables can have.
    pub fn span(&self) -> Ranges {
        self.tables().map(|table| ranges::spanning(table.first_key(), table.last_key())).collect()
    }

    /// What of `ranges` counts as part of it.
    pub fn counted(&self, ranges: &Ranges) -> Ranges {
        ranges.without(&self.cuts).without(&(Bytes::new()..self.from.clone().into()).into())
    }

    pub fn cut(&mut self, ranges: &Ranges) {
        let cuts = self.cuts.with(ranges);
        let is_cut = |table: &Table| cuts.holding(table.first_key()).is_some_and(|cut| *table.last_key() < *cut.end);
        [&mut self.newest, &mut self.older].into_iter().for_each(|tables| tables.retain(|table| !is_cut(table)));
        let span = self.span();
        self.cuts = cuts.iter().filter(|cut| span.overlaps(cut)).collect();
    }

    pub fn has(&self, table: &Arc<Table>) -> bool {
        self.tables().any(|other| Arc::ptr_eq(other, table))
    }

    pub fn replace(&mut self, table: &Arc<Table>, by: Option<&Arc<Table>>) {
        for tables in [&mut self.newest, &mut self.older] {
            if let Some(place) = tables.iter().position(|other| Arc::ptr_eq(other, table)) {
                tables.splice(place..=place, by.cloned());
            }
        }
    }

    /// It may, if damage keeps it from telling.
    pub fn may_have_keys_in(&self, range: &Range) -> Result<bool> {
        for tables in [&self.newest, &self.older] {
            let cursor = unless_damaged(self.cursor(tables, Mode::Cached, &range.start, Some(&range.end)))?;
            if cursor.is_none_or(|cursor| cursor.key().is_some_and(|key| *key < *range.end)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn may_have_keys_in_any(&self, ranges: &Ranges) -> Result<bool> {
        ranges.iter().try_fold(false, |may, range| Ok(may || self.may_have_keys_in(&range)?))
    }

    fn get(&self, key: &[u8], probe: &Probe) -> Result<Option<Entry>> {
        let older = if probe.wants_newest() { &[][..] } else { &self.older };
        let holding = |tables| tables_from(tables, key).iter().take_while(|table| table.first_key() <= key);
        let mut tables = holding(&self.newest)
            .chain(holding(older))
            .filter(|_| *self.from <= *key && self.cuts.holding(key).is_none());
        tables.find_map(|table| table.get(probe).transpose()).transpose()
    }

    /// For reading all of it once.
    pub fn stream(&self) -> [Result<Cursor>; 2] {
        [&self.newest, &self.older].map(|tables| self.cursor(tables, Mode::Streamed, &[], None))
    }

    /// For a scan of the newest versions in `start..end`, which the cursor may run past.
    pub fn seek(&self, start: &[u8], end: Option<&[u8]>) -> Result<Cursor> {
        self.cursor(&self.newest, Mode::Cached, start, end)
    }

    /// For reading all that is left of it, or of one range. Damage is a [`Loss`], and no error.
    pub fn salvage(&self, part: Part, range: Option<&Range>) -> [Result<Cursor>; 2] {
        let (start, end) = range.map_or((&[][..], None), |range| (&range.start, Some(&*range.end)));
        [(&self.newest, true), (&self.older, false)].map(|(tables, has_each_key_once)| {
            let (range, table, losses) = (range.cloned(), None, Vec::new());
            let salvaging = Salvaging { part, has_each_key_once, range, table, losses };
            self.cursor(tables, Mode::Salvaging(Box::new(salvaging)), start, end)
        })
    }

    fn cursor(&self, tables: &[Arc<Table>], mode: Mode, start: &[u8], end: Option<&[u8]>) -> Result<Cursor> {
        let start = start.max(&self.from);
        let tables = tables_in(tables, start, end).iter().rev().cloned().collect();
        let mut cursor = Cursor { tables, entries: None, head: None, cuts: self.cuts.clone(), mode };
        match cursor.mode {
            Mode::Cached => cursor.jump(start)?,
            // These read from a table's beginning.
            _ => cursor.cuts = cursor.cuts.with(&(Bytes::new()..Bytes::copy_from_slice(start)).into()),
        }
        cursor.advance()?;
        Ok(cursor)
    }
}

/// A range in which a table's entries cannot be read.
pub struct Loss {
    pub part: Part,
    pub range: Range,
    pub table: Arc<Table>,
    /// Of its cursor in the [`Merge`].
    pub age: usize,
}

enum Mode {
    Cached,
    Streamed,
    Salvaging(Box<Salvaging>),
}

struct Salvaging {
    part: Part,
    has_each_key_once: bool,
    range: Option<Range>,
    table: Option<Salvage>,
    losses: Vec<Loss>,
}

impl Salvaging {
    /// The next entry of this table, which must be the same as last time unless that gave `None`.
    fn next(&mut self, table: &Arc<Table>, cuts: &Ranges) -> Result<Option<Entry>> {
        let start = self.range.as_ref().map(|range| &*range.start);
        let mut salvage = match self.table.take() {
            Some(salvage) => salvage,
            None => Salvage::new(table.clone(), self.has_each_key_once, start)?,
        };
        loop {
            match salvage.next()? {
                Some(Found::Lost(lost)) => {
                    let lost = Ranges::from(self.range.as_ref().map_or(lost.clone(), |it| ranges::overlap(it, &lost)));
                    let loss = |range| Loss { part: self.part, range, table: table.clone(), age: 0 };
                    self.losses.extend(lost.without(cuts).iter().map(loss));
                }
                Some(Found::Entry(entry)) if self.range.as_ref().is_none_or(|range| *entry.key() < *range.end) => {
                    self.table = Some(salvage);
                    return Ok(Some(entry));
                }
                _ => return Ok(None),
            }
        }
    }
}

/// A position in a sequence of tables.
pub struct Cursor {
    /// The current table is the last. Reversed, so that a finished table is let go of at once.
    tables: Vec<Arc<Table>>,
    entries: Option<Entries>,
    head: Option<Entry>,
    cuts: Ranges,
    mode: Mode,
}

impl Cursor {
    pub fn key(&self) -> Option<&[u8]> {
        self.head.as_ref().map(Entry::key)
    }

    fn place(&self) -> Option<(&[u8], Reverse<Timestamp>)> {
        self.head.as_ref().map(|head| (head.key(), Reverse(head.version)))
    }

    /// Moves on, and returns the entry that was passed.
    pub fn advance(&mut self) -> Result<Option<Entry>> {
        while let Some(table) = self.tables.last() {
            let entry = match (&mut self.mode, &mut self.entries) {
                (Mode::Salvaging(salvaging), _) => salvaging.next(table, &self.cuts)?,
                (_, Some(entries)) => entries.next().map(|read| table.check(read)).transpose()?.map(Entry::from),
                (mode, none) => {
                    *none = Some(if matches!(mode, Mode::Cached) { table.seek(&[])? } else { table.stream()? });
                    continue;
                }
            };
            let Some(entry) = entry else {
                self.leave_table();
                continue;
            };
            match self.cuts.holding(entry.key()) {
                None => return Ok(self.head.replace(entry)),
                Some(cut) if matches!(self.mode, Mode::Cached) => self.jump(&cut.end.clone())?,
                Some(_) => {}
            }
        }
        Ok(self.head.take())
    }

    fn jump(&mut self, key: &[u8]) -> Result<()> {
        while self.tables.pop_if(|table| table.last_key() < key).is_some() {}
        self.entries = self.tables.last().map(|table| table.seek(key)).transpose()?;
        Ok(())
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
    /// Each is here by the time that the first entry which it may hide is returned.
    pub losses: Vec<Loss>,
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

    /// Of the cursor that has the next version.
    pub fn age(&self) -> usize {
        self.cursors.first().map_or(0, |(age, _)| *age)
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
        let table = table.filter(|table| !first.cuts.meets(table.first_key(), table.last_key()));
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
        if let (age, Mode::Salvaging(salvaging)) = (self.cursors[0].0, &mut self.cursors[0].1.mode) {
            self.losses.extend(salvaging.losses.drain(..).map(|loss| Loss { age, ..loss }));
        }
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
