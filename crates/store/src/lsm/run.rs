//! A run has two sequences of tables in key order: one with its newest version of each key, and one with the others,
//! newest first. So a scan never steps over old versions, and those can go without a compaction. A part is a list of runs,
//! newest first, and a read takes the first that has a version for it.

use super::bad_sectors::{self, Read};
use super::cursor::{Cursor, Mode};
use super::hash_index::Stamp;
use super::part::Part;
use super::ranges::{self, Range, Ranges};
use super::table::{Entry, Probe, Table};
use crate::error::{Result, unless_damaged};
use bytes::Bytes;
use leasehold_proto::Timestamp;
use std::cell::LazyCell;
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
pub fn tables_from<'a>(tables: &'a [Arc<Table>], key: &[u8]) -> &'a [Arc<Table>] {
    &tables[tables.partition_point(|table| table.last_key() < key)..]
}

fn tables_in<'a>(tables: &'a [Arc<Table>], start: &[u8], end: Option<&[u8]>) -> &'a [Arc<Table>] {
    let tables = tables_from(tables, start);
    &tables[..tables.partition_point(|table| end.is_none_or(|end| table.first_key() < end))]
}

/// The highest version that is not above `at`.
pub fn get<'a>(mut runs: impl Iterator<Item = &'a Run>, key: &[u8], at: Timestamp) -> Result<Option<Entry>> {
    let probe = LazyCell::new(|| Probe::new(key, at));
    runs.find_map(|run| run.get(key, at, &probe).transpose()).transpose()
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

    /// Whether this key counts as part of it.
    pub fn counts(&self, key: &[u8]) -> bool {
        // With AVX-512, `memcmp` takes 100 ns for a slice that is empty and so points nowhere.
        (self.from.is_empty() || *self.from <= *key) && self.cuts.holding(key).is_none()
    }

    fn get(&self, key: &[u8], at: Timestamp, probe: &Probe) -> Result<Option<Entry>> {
        let older = if probe.wants_newest() { &[][..] } else { &self.older };
        let holding = |tables| tables_from(tables, key).iter().take_while(|table| table.first_key() <= key);
        let mut tables = holding(&self.newest).chain(holding(older)).filter(|_| self.counts(key));
        let name = || Read::Get(key.into(), at.0);
        tables
            .find_map(|table| {
                bad_sectors::guard(table.path(), table.is_suspect(), name, || table.get(probe)).transpose()
            })
            .transpose()
    }

    /// For reading all of it once.
    pub fn stream(&self) -> [Result<Cursor>; 2] {
        [&self.newest, &self.older].map(|tables| self.cursor(tables, Mode::Streamed, &[], None))
    }

    /// For a scan of the newest versions in `start..end`, which the cursor may run past.
    pub fn seek(&self, start: &[u8], end: Option<&[u8]>) -> Result<Cursor> {
        let seek = || self.cursor(&self.newest, Mode::Cached, start, end);
        let Some(first) = tables_in(&self.newest, start, end).first().filter(|table| table.is_suspect()) else {
            return seek();
        };
        bad_sectors::guard(first.path(), true, || Read::Seek(start.into()), seek)
    }

    /// The same from `end` downwards.
    pub fn seek_back(&self, start: &[u8], end: Option<&[u8]>) -> Result<Cursor> {
        let tables = tables_in(&self.newest, start.max(&self.from), end);
        let seek = || Cursor::backward(tables, end, self.cuts.with(&(Bytes::new()..self.from.clone().into()).into()));
        let Some(last) = tables.last().filter(|table| table.is_suspect()) else { return seek() };
        bad_sectors::guard(last.path(), true, || Read::SeekBack(end.map(Vec::from)), seek)
    }

    /// For reading all that is left of it, or of one range. Damage is a [`super::cursor::Loss`], and no error.
    pub fn salvage(&self, part: Part, range: Option<&Range>) -> [Result<Cursor>; 2] {
        let (start, end) = range.map_or((&[][..], None), |range| (&range.start, Some(&*range.end)));
        [(&self.newest, true), (&self.older, false)].map(|(tables, has_each_key_once)| {
            self.cursor(tables, Mode::salvaging(part, has_each_key_once, range.cloned()), start, end)
        })
    }

    fn cursor(&self, tables: &[Arc<Table>], mode: Mode, start: &[u8], end: Option<&[u8]>) -> Result<Cursor> {
        let start = start.max(&self.from);
        Cursor::new(tables_in(tables, start, end), start, &self.cuts, mode)
    }
}
