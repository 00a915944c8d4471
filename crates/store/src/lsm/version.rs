//! A store's tables at one moment, and the reads of them.

use super::cursor::Merge;
use super::gaps::{Gap, Gaps};
use super::hash_index::{Place, Stamp};
use super::manifest::Runs;
use super::part::{self, Part};
use super::quarantine::{Holes, Quarantine};
use super::ranges::just_after;
use super::run::{self, Run};
use super::scrubber::Passes;
use super::table::{Caches, Entry, Table};
use super::values::{self, Extent, ValueFile, ValueFiles};
use super::writer::Site;
use crate::error::{At, Result, unless_missing};
use bytes::Bytes;
use leasehold_machine::position::LogEnd;
use leasehold_machine::rows::{NEWEST, Space, StoreError, expired};
use leasehold_proto::{Order, Slots, Timestamp};
use std::collections::BTreeSet;
use std::sync::Arc;

/// Fewer deletions in a row than this are quicker to step over than to seek past.
pub const MIN_GAP_ROWS: u64 = 64;

/// One search for a gap ends after this many, since flushes wait for it.
const MAX_GAP_ROWS: u64 = 2_000_000;

#[derive(Clone)]
pub struct Version {
    /// No other that has been published has it, in any store. Zero before that, when there are no tables.
    pub serial: u64,
    pub runs: Runs,
    pub holes: [Holes; 3],
    /// Those that the tables point to.
    pub values: Arc<ValueFiles>,
    /// Of [`Space::Rows`].
    pub gaps: Arc<Gaps>,
    /// No row is of a later entry.
    pub logged: Option<LogEnd>,
    pub passes: Passes,
    /// If it is known, the rows of other slots are only in tables that are marked so.
    pub slots: Option<Arc<Slots>>,
    /// The rows of other slots may be dropped. The node says so anew after each start.
    pub owned: Option<Arc<Slots>>,
    /// How often holes have been opened or closed.
    pub reshapes: u64,
    caches: Arc<Caches>,
    /// For each part's keys in the hash index.
    seeds: [u64; 3],
}

impl Version {
    pub fn new(caches: Arc<Caches>) -> Version {
        Version {
            serial: 0,
            runs: Runs::default(),
            values: Arc::default(),
            gaps: Arc::default(),
            holes: Default::default(),
            logged: None,
            passes: Passes::default(),
            slots: None,
            owned: None,
            reshapes: 0,
            caches,
            seeds: rand::random(),
        }
    }

    pub fn seed(&self, part: Part) -> u64 {
        self.seeds[part as usize]
    }

    /// One that is in the remains of holes may come several times.
    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        let remains = self.holes.iter().flat_map(|holes| &holes.0).flat_map(|hole| &hole.remains);
        self.runs.iter().flatten().chain(remains).flat_map(Run::tables)
    }

    /// Whether some read has failed, whose reader could do without it.
    pub fn has_unexamined_damage(&self) -> bool {
        self.runs.iter().flatten().flat_map(Run::tables).any(|table| table.is_suspect())
            || self.values.values().any(|extent| extent.file.has_failed_keys())
    }

    pub fn has_holes(&self) -> bool {
        self.holes.iter().any(|holes| !holes.0.is_empty())
    }

    /// They were found in a version with this many reshapes. A mend since then may have filled any of them.
    pub fn set_gaps(&mut self, gaps: Arc<Gaps>, reshapes: u64) {
        self.gaps = if reshapes == self.reshapes { gaps } else { Arc::default() };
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

    pub fn add_values(&mut self, extent: Extent) {
        Arc::make_mut(&mut self.values).insert(extent.file.number, extent);
    }

    /// Opens one table that no read has opened yet. Returns whether there was one.
    pub fn open_next_table(&self) -> Result<bool> {
        let mut tables = self.runs.iter().flatten().flat_map(Run::tables);
        tables
            .find(|table| !table.is_open() && !table.is_suspect())
            .map_or(Ok(false), |table| table.open().map(|_| true))
    }

    pub fn get(&self, part: Part, key: &[u8], at: Timestamp) -> Result<Option<Bytes>> {
        self.get_below(self.place(part, key).bound(), part, key, at)
    }

    pub fn place(&self, part: Part, key: &[u8]) -> Place<'_> {
        self.caches.index.find(self.seed(part), key)
    }

    /// With the bound of the key's [`Version::place`].
    pub fn get_below(&self, bound: Stamp, part: Part, key: &[u8], at: Timestamp) -> Result<Option<Bytes>> {
        let runs = self.runs[part as usize].iter().filter(|run| run.stamp <= bound);
        let mut entry = run::get(runs, key, at)?;
        if entry.is_none()
            && let Some(hole) = self.holes[part as usize].holding(key)
        {
            entry = run::get(hole.remains.iter(), key, at)?;
            if entry.is_none() && hole.is_bottomless {
                return Err(not_received());
            }
        }
        entry.map(|entry| values::read(&self.values, &entry)).transpose()
    }

    /// The first part of `start..end` in this order, as far as where a hole begins or ends.
    pub fn stretch<'a>(&'a self, space: Space, start: &'a [u8], end: Option<&'a [u8]>, order: Order) -> Stretch<'a> {
        let mut stretch = Stretch { parts: part::of_range(space, start, end), start, end, order, holes: Vec::new() };
        for &part in stretch.parts {
            let holes = self.holes[part as usize].from(start);
            let holes = &holes[..holes.partition_point(|hole| end.is_none_or(|end| *hole.range.start < *end))];
            let Some(hole) = (if order == Order::Ascending { holes.first() } else { holes.last() }) else { continue };
            let (low, high) = (&*hole.range.start, &*hole.range.end);
            let is_inside = if order == Order::Ascending { low <= start } else { end.is_some_and(|end| end <= high) };
            if order == Order::Ascending {
                let edge = if is_inside { high } else { low };
                stretch.end = Some(stretch.end.map_or(edge, |end| end.min(edge)));
            } else {
                stretch.start = stretch.start.max(if is_inside { low } else { high });
            }
            stretch.holes.extend(is_inside.then_some((part, &**hole)));
        }
        stretch
    }

    /// The newest version of each key. It may run past the stretch, and may leave out rows that were deleted by `at`.
    pub fn scan<'a>(&'a self, stretch: &'a Stretch<'a>, at: Timestamp) -> Result<Scan<'a>> {
        if stretch.holes.iter().any(|(_, hole)| hole.is_bottomless) {
            return Err(not_received());
        }
        let has_gaps = stretch.parts != [Part::Verdicts] && stretch.holes.is_empty() && !self.gaps.is_empty();
        let gaps = has_gaps.then_some(&*self.gaps);
        let mut scan = Scan { version: self, stretch, at, gaps, merge: Merge::default() };
        // Only the bound that it begins at may move. The other merely chooses tables, and cursors run past it.
        let first_gaps = gaps.filter(|_| stretch.order == Order::Ascending);
        scan.seek(first_gaps.map_or(stretch.start, |gaps| gaps.skip(stretch.start, at)), stretch.end)?;
        Ok(scan)
    }

    /// Notes the deleted rows from `start` up to the next live one.
    pub fn find_gaps(&mut self, mut start: Bytes) -> Result<()> {
        loop {
            start = Bytes::copy_from_slice(self.gaps.skip(&start, NEWEST));
            let next = self.gaps.from(&start).first().map(|gap| gap.start.clone());
            // Gaps are of the runs alone, and no scan uses them in a hole.
            let (parts, order) = (&[Part::Plain, Part::Tagged], Order::Ascending);
            let runs = Stretch { parts, start: &start, end: None, order, holes: Vec::new() };
            let mut rows = self.scan(&runs, Timestamp::NONE)?;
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

fn not_received() -> StoreError {
    StoreError::Damaged("the replica that this one was copied from had lost rows here".into())
}

/// Keys that all lie in the same holes, or in none.
pub struct Stretch<'a> {
    pub parts: &'static [Part],
    pub start: &'a [u8],
    pub end: Option<&'a [u8]>,
    pub order: Order,
    pub holes: Vec<(Part, &'a Quarantine)>,
}

impl Stretch<'_> {
    /// Whether a scan that comes to this key has left it.
    pub fn is_past(&self, key: &[u8]) -> bool {
        if self.order == Order::Ascending { self.end.is_some_and(|end| key >= end) } else { key < self.start }
    }
}

pub struct Scan<'a> {
    version: &'a Version,
    stretch: &'a Stretch<'a>,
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
            let &Stretch { start, end, order, .. } = self.stretch;
            let skip = if order == Order::Ascending { Gaps::skip } else { Gaps::skip_back };
            let edge = skip(gaps, deleted.key(), self.at);
            if self.key().is_some_and(|key| order.has_passed(key, edge)) {
                let (start, end) = order.rest((start, end), edge);
                self.seek(start, end)?;
            }
        }
        Ok(entry)
    }

    fn seek(&mut self, start: &[u8], end: Option<&[u8]>) -> Result<()> {
        let Stretch { parts, order, holes, .. } = self.stretch;
        let runs = parts.iter().flat_map(|&part| &self.version.runs[part as usize]);
        let remains = holes.iter().flat_map(|(_, hole)| &hole.remains);
        let seek = if *order == Order::Ascending { Run::seek } else { Run::seek_back };
        self.merge = Merge::in_order(*order, runs.chain(remains).map(|run| seek(run, start, end)))?;
        Ok(())
    }
}
