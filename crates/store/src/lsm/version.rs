//! A store's tables at one moment, and the reads of them.

use super::gaps::{Gap, Gaps, just_after};
use super::manifest::Runs;
use super::part::Part;
use super::run::{self, Merge, Run};
use super::table::{Caches, Entry, Table};
use super::values::{self, Extent, ValueFile, ValueFiles};
use super::writer::Site;
use crate::error::{At, Result, damaged, unless_missing};
use bytes::Bytes;
use leasehold_core::node::disk::LogEnd;
use leasehold_core::rows::{NEWEST, Space, expired};
use leasehold_proto::Timestamp;
use std::collections::BTreeSet;
use std::sync::Arc;

/// Fewer deletions in a row than this are quicker to step over than to seek past.
pub const MIN_GAP_ROWS: u64 = 64;

/// One search for a gap ends after this many, since flushes wait for it.
const MAX_GAP_ROWS: u64 = 2_000_000;

#[derive(Clone)]
pub struct Version {
    pub runs: Runs,
    /// Those that the runs point to.
    pub values: Arc<ValueFiles>,
    /// Of [`Space::Rows`].
    pub gaps: Arc<Gaps>,
    /// No row is of a later entry.
    pub logged: Option<LogEnd>,
    caches: Arc<Caches>,
    /// For each part's keys in the hash index.
    seeds: [u64; 3],
}

impl Version {
    pub fn new(caches: Arc<Caches>) -> Version {
        Version {
            runs: Runs::default(),
            values: Arc::default(),
            gaps: Arc::default(),
            logged: None,
            caches,
            seeds: rand::random(),
        }
    }

    pub fn seed(&self, part: Part) -> u64 {
        self.seeds[part as usize]
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.runs.iter().flatten().flat_map(Run::tables)
    }

    /// Of the value files that its tables point to.
    pub fn value_numbers(&self) -> BTreeSet<u64> {
        self.tables().flat_map(|table| table.summary.values.keys().copied()).collect()
    }

    /// Adds those, whole, as they are in the store's folder.
    pub fn find_values(&mut self, site: &Site) -> Result<()> {
        for number in self.value_numbers() {
            let file = Arc::new(ValueFile::new(site, number));
            let found = unless_missing(file.path.metadata()).reading(&file.path)?;
            self.add_values(Extent { bytes: found.map_or(0, |it| it.len()), file });
        }
        Ok(())
    }

    /// Fails if a value file has been lost. The rows of the others can still be read.
    pub fn check_values(&self) -> Result<()> {
        let lost = self.values.values().find(|extent| extent.bytes == 0);
        lost.map_or(Ok(()), |extent| Err(damaged(&extent.file.path, "it is missing or empty")))
    }

    pub fn add_values(&mut self, extent: Extent) {
        Arc::make_mut(&mut self.values).insert(extent.file.number, extent);
    }

    /// Opens one table that no read has opened yet. Returns whether there was one.
    pub fn open_next_table(&self) -> Result<bool> {
        self.tables().find(|table| !table.is_open()).map_or(Ok(false), |table| table.open().map(|_| true))
    }

    pub fn get(&self, part: Part, key: &[u8], at: Timestamp) -> Result<Option<Bytes>> {
        let bound = self.caches.index.bound(self.seed(part), key);
        let runs = self.runs[part as usize].iter().filter(|run| run.stamp <= bound);
        run::get(runs, key, at)?.map(|entry| values::read(&self.values, &entry)).transpose()
    }

    /// The newest version of each key from `start`. It may run past `end`, and may leave out rows that were deleted by `at`.
    pub fn scan<'a>(&'a self, space: Space, start: &[u8], end: Option<&'a [u8]>, at: Timestamp) -> Result<Scan<'a>> {
        let gaps = Some(&*self.gaps).filter(|gaps| space == Space::Rows && !gaps.is_empty());
        let mut scan =
            Scan { version: self, parts: Part::of_range(space, start, end), end, at, gaps, merge: Merge::default() };
        scan.seek(gaps.map_or(start, |gaps| gaps.skip(start, at)))?;
        Ok(scan)
    }

    /// All that the tables have.
    pub fn stream(&self, space: Space) -> Result<Merge> {
        let runs = Part::of_range(space, &[], None).iter().flat_map(|&part| &self.runs[part as usize]);
        Merge::new(runs.flat_map(Run::stream))
    }

    /// Notes the deleted rows from `start` up to the next live one.
    pub fn find_gaps(&mut self, mut start: Bytes) -> Result<()> {
        loop {
            start = Bytes::copy_from_slice(self.gaps.skip(&start, NEWEST));
            let next = self.gaps.from(&start).first().map(|gap| gap.start.clone());
            let mut rows = self.scan(Space::Rows, &start, None, Timestamp::NONE)?;
            let (mut last, mut at, mut count) = (None, Timestamp::NONE, 0);
            let end = loop {
                let Some(row) = rows.advance()? else {
                    break next.clone().or(last.map(|row: Entry| just_after(row.key())));
                };
                if next.as_ref().is_some_and(|next| **next <= *row.key()) {
                    break next.clone();
                } else if !expired(&row.value, NEWEST) || count == MAX_GAP_ROWS {
                    break Some(Bytes::copy_from_slice(row.key()));
                }
                (at, count, last) = (at.max(row.version), count + 1, Some(row));
            };
            let Some(end) = end.filter(|end| count >= MIN_GAP_ROWS || Some(end) == next.as_ref()) else {
                return Ok(());
            };
            Arc::make_mut(&mut self.gaps).insert(Gap { start, end: end.clone(), at });
            if Some(&end) != next.as_ref() {
                return Ok(());
            }
            start = end;
        }
    }
}

pub struct Scan<'a> {
    version: &'a Version,
    parts: &'static [Part],
    end: Option<&'a [u8]>,
    at: Timestamp,
    gaps: Option<&'a Gaps>,
    merge: Merge,
}

impl Scan<'_> {
    pub fn key(&self) -> Option<&[u8]> {
        self.merge.key()
    }

    pub fn advance(&mut self) -> Result<Option<Entry>> {
        let entry = self.merge.advance_key()?;
        // Only a deleted row can be the first of a gap.
        if let (Some(gaps), Some(deleted)) = (self.gaps, entry.as_ref().filter(|entry| expired(&entry.value, NEWEST))) {
            let past = gaps.skip(deleted.key(), self.at);
            if self.key().is_some_and(|key| key < past) {
                self.seek(past)?;
            }
        }
        Ok(entry)
    }

    fn seek(&mut self, start: &[u8]) -> Result<()> {
        let runs = self.parts.iter().flat_map(|&part| &self.version.runs[part as usize]);
        self.merge = Merge::new(runs.map(|run| run.seek(start, self.end)))?;
        Ok(())
    }
}
