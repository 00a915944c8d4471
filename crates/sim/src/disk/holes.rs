//! Damage in a simulated store. What it hits is really gone, so only a right mend gives right answers again.
//!
//! It lies unnoticed until a read or a scrub touches it, and is listed a little later.

use super::store::{Files, Job, MemoryStore, Spaces, value_at};
use crate::time::Micros;
use leasehold_machine::holes::{Batch, Batches, Holes, Mend, Scrub};
use leasehold_machine::range_set::RangeSet;
use leasehold_machine::rows::{Hole, NEWEST, Part, Put, Rows, Space, StoreError, header};
use leasehold_proto::{Bytes, Timestamp};
use std::collections::{BTreeSet, VecDeque};
use std::task::Poll;

/// Damage that nothing has touched yet.
#[derive(Clone)]
pub struct Rot {
    pub range: Hole,
    /// So many of each key's newest versions lie in other files.
    pub spared: usize,
    /// When the scrubber gets there unasked.
    pub found_at: Micros,
}

#[derive(Clone, Default)]
pub(super) struct Damage {
    pub rot: Vec<Rot>,
    pub holes: RangeSet,
    /// What they have swallowed.
    pub hidden: Vec<Put>,
    /// Those that came with a snapshot.
    received: RangeSet,
}

/// What an open store is doing about it.
#[derive(Clone, Default)]
pub(super) struct Care {
    pub listed: RangeSet,
    is_examining: bool,
    scrub_ends_at: Option<Micros>,
    found: u64,
    mends: u64,
    pub mending: Option<Mending>,
}

#[derive(Clone, Default)]
pub(super) struct Mending {
    holes: RangeSet,
    /// The versions that have been written since it began.
    newer: BTreeSet<(Bytes, Timestamp)>,
    fetched: Batch,
    is_done: bool,
}

impl Spaces {
    /// Takes out the versions in `range` that are `chosen`, by key, version and how many are newer.
    fn cut(&mut self, range: &Hole, chosen: impl Fn(&Bytes, Timestamp, usize) -> bool) -> Vec<Put> {
        let (space, mut cut) = (range.part.space(), Vec::new());
        for (key, versions) in self.0[space as usize].range_mut(range.start.clone()..range.end.clone()) {
            let mut newer = versions.len();
            let gone = versions.extract_if(.., |&at, _| {
                newer -= 1;
                Part::of(space, key) == range.part && chosen(key, at, newer)
            });
            cut.extend(gone.map(|(_, value)| Put { space, key: key.clone(), value }));
        }
        cut
    }
}

fn part_of(put: &Put) -> Part {
    Part::of(put.space, &put.key)
}

impl Files {
    /// The damage that is `touched` becomes a hole.
    pub(super) fn touch(&mut self, touched: impl Fn(&Rot) -> bool) {
        for Rot { range, spared, .. } in Vec::from_iter(self.damage.rot.extract_if(.., |rot| touched(rot))) {
            let lost = self.open.rows.cut(&range, |_, _, newer| newer >= spared);
            let kept = self.open.rows.clone().cut(&range, |_, _, _| true);
            let kept = BTreeSet::from_iter(kept.iter().map(|put| (put.key.clone(), put.space.version(&put.value))));
            self.drop_versions(&range, &kept);
            self.damage.hidden.extend(lost);
            let range = RangeSet::of(range);
            self.damage.holes.add(&range);
            let care = &mut self.open.care;
            care.mending.iter_mut().for_each(|mending| mending.holes = mending.holes.without(&range));
            (care.is_examining, care.found) = (true, care.found + 1);
        }
    }

    fn drop_versions(&mut self, range: &Hole, kept: &BTreeSet<(Bytes, Timestamp)>) {
        let goes = |key: &Bytes, at| !kept.contains(&(key.clone(), at));
        for rows in [&mut self.open.rows, &mut self.durable] {
            rows.cut(range, |key, at, _| goes(key, at));
        }
        self.fragile.retain(|(_, put)| {
            !range.contains(part_of(put), &put.key) || !goes(&put.key, put.space.version(&put.value))
        });
    }

    /// The versions of rows that damage has taken, and that no mend has brought back.
    pub fn lost_versions(&self) -> impl Iterator<Item = &Put> {
        self.damage.hidden.iter().filter(|put| put.space == Space::Rows && self.lacks(put) && !self.has(put))
    }

    /// Whether that version reads, at least until any damage there is found.
    pub fn has(&self, put: &Put) -> bool {
        let versions = self.open.rows.0[put.space as usize].get(&put.key);
        versions.is_some_and(|it| it.get(&put.space.version(&put.value)) == Some(&put.value))
    }

    pub fn is_rotting(&self, put: &Put) -> bool {
        self.damage.rot.iter().any(|rot| rot.range.contains(part_of(put), &put.key))
    }

    /// Whether it has a hole there.
    pub fn lacks(&self, put: &Put) -> bool {
        self.damage.holes.find(part_of(put), &put.key).is_some()
    }

    /// The disk reads again what it could not.
    pub(super) fn heal(&mut self) {
        let Damage { holes, mut hidden, .. } = std::mem::take(&mut self.damage);
        hidden.retain(|put| holes.find(part_of(put), &put.key).is_some());
        self.durable.extend(hidden.clone());
        self.open.rows.extend(hidden);
        self.open.care.is_examining = true;
    }

    pub(super) fn get(&mut self, space: Space, key: &[u8], at: Timestamp) -> Result<Option<Bytes>, StoreError> {
        let part = Part::of(space, key);
        self.touch(|rot| rot.range.contains(part, key));
        match self.open.rows.0[space as usize].get(key).and_then(|versions| value_at(versions, at)) {
            None if self.damage.holes.find(part, key).is_some() => Err(met(part, key)),
            found => Ok(found),
        }
    }

    /// It knows more than a real store, so that a wrong bound shows as a second verdict.
    pub(super) fn may_have_lost_verdict(&self, key: &[u8], since: Timestamp, received: Timestamp) -> bool {
        let lost = self.damage.hidden.iter().filter(|put| put.space == Space::Verdicts && put.key == key);
        let unknown = self.damage.received.find(Part::Verdicts, key).map_or(Timestamp::NONE, |_| received);
        lost.filter_map(|put| header(&put.value)).map(|(_, at)| at).fold(unknown, Timestamp::max) >= since
    }

    /// Fails if a scan from `from` meets a hole before `end`.
    pub(super) fn scan_step(&mut self, space: Space, from: &[u8], end: Option<&[u8]>) -> Result<(), StoreError> {
        let is_met = |range: &Hole| {
            range.part.space() == space && *from < *range.end && end.is_none_or(|end| *range.start < *end && from < end)
        };
        self.touch(|rot| is_met(&rot.range));
        let rows = &self.open.rows.0[space as usize];
        let is_one_known_key = |hole: &Hole| {
            *hole == Hole::of_key(space, &hole.start) && rows.get(&hole.start).is_some_and(|it| !it.is_empty())
        };
        let holes = self.damage.holes.iter().filter(|hole| is_met(hole) && !is_one_known_key(hole));
        holes.min_by_key(|hole| &hole.start).map_or(Ok(()), |hole| Err(met(hole.part, from.max(&hole.start))))
    }

    /// The work that needs no turn among the writes.
    pub(super) fn take_care(&mut self, now: Micros) {
        let is_scrubbed = self.open.care.scrub_ends_at.take_if(|at| *at <= now).is_some();
        self.touch(|rot| is_scrubbed || rot.found_at <= now);
        if std::mem::take(&mut self.open.care.is_examining) {
            self.open.care.listed = self.damage.holes.clone();
        }
    }

    pub(super) fn note_written(&mut self, puts: &[Put]) {
        let Some(Mending { holes, newer, .. }) = &mut self.open.care.mending else { return };
        let puts = puts.iter().filter(|put| holes.find(part_of(put), &put.key).is_some());
        newer.extend(puts.map(|put| (put.key.clone(), put.space.version(&put.value))));
    }

    pub(super) fn erase(&mut self, range: Hole, puts: Vec<Put>) {
        self.damage.rot.retain(|rot| !rot.range.overlaps(&range));
        self.open.care.mending = None;
        self.replace(&RangeSet::of(range), &BTreeSet::new(), puts);
    }

    pub(super) fn commit_mend(&mut self, number: u64) {
        let Some(mut mending) = self.open.care.mending.take_if(|_| self.open.care.mends == number) else { return };
        let Batch { mut puts, holes } = std::mem::take(&mut mending.fetched);
        puts.retain(|put| mending.holes.find(part_of(put), &put.key).is_some());
        self.replace(&mending.holes.without(&holes.into_iter().collect()), &mending.newer, puts);
        self.open.care.mending = Some(Mending { is_done: true, ..Mending::default() });
    }

    fn replace(&mut self, ranges: &RangeSet, kept: &BTreeSet<(Bytes, Timestamp)>, puts: Vec<Put>) {
        ranges.iter().for_each(|range| self.drop_versions(range, kept));
        self.durable.extend(puts.clone());
        self.open.rows.extend(puts);
        self.logged = self.logged.max(self.open.logged);
        self.damage.holes = self.damage.holes.without(ranges);
        self.open.care.listed = self.open.care.listed.without(ranges);
    }
}

fn met(part: Part, key: &[u8]) -> StoreError {
    StoreError::Hole { part, key: Bytes::copy_from_slice(key), why: "a block fails its checksum".into() }
}

impl Holes for MemoryStore {
    fn holes(&self) -> Vec<Hole> {
        self.with(|files, _| files.open.care.listed.to_vec())
    }

    fn is_examining(&self) -> bool {
        self.with(|files, _| files.open.care.is_examining)
    }

    fn scan_readable(&self, range: &Hole, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), StoreError> {
        let space = range.part.space();
        let rows = self.with(|files, _| files.sound().map(|()| files.open.rows.0[space as usize].clone()))?;
        let mut rows = rows.iter().filter(|(key, _)| range.contains(Part::of(space, key), key));
        rows.all(|(key, versions)| value_at(versions, NEWEST).is_none_or(|value| visit(key, &value)));
        Ok(())
    }

    fn read_out(&mut self, ranges: Option<RangeSet>, batch_bytes: usize) -> Box<dyn Batches> {
        let mut copy = self.with(|files, _| {
            files.touch(|rot| ranges.as_ref().is_none_or(|it| it.overlapping(&rot.range).next().is_some()));
            files.clone()
        });
        let written = copy.open.jobs.iter().filter_map(|(_, index, job)| job.is_write().then_some(*index)).max();
        copy.open.logged = None;
        copy.run_jobs(Micros::MAX);
        let holes = ranges.as_ref().map_or(copy.damage.holes.clone(), |it| copy.damage.holes.within(it));
        let mut left = VecDeque::new();
        for (space, rows) in Space::ALL.into_iter().zip(copy.open.rows.0) {
            for (key, versions) in rows {
                left.extend(versions.into_values().rev().map(|value| Put { space, key: key.clone(), value }));
            }
        }
        left.retain(|put| ranges.as_ref().is_none_or(|it| it.find(part_of(put), &put.key).is_some()));
        let (store, written) = (self.clone(), written.unwrap_or(0));
        Box::new(MemoryBatches { store, written, batch_bytes, left, holes: holes.to_vec() })
    }

    fn fill(&mut self, Batch { puts, holes }: Batch) {
        self.with(|files, _| {
            files.damage.holes.add(&holes.into_iter().collect());
            files.open.care.listed = files.damage.holes.clone();
            files.damage.received = files.damage.holes.clone();
        });
        self.queue(0, Job::Write(puts), 1);
    }

    fn begin_mend(&mut self, range: Hole) -> Box<dyn Mend> {
        let number = self.with(|files, _| {
            let care = &mut files.open.care;
            care.mending = Some(Mending { holes: care.listed.within(&RangeSet::of(range)), ..Mending::default() });
            care.mends += 1;
            care.mends
        });
        Box::new(MemoryMend { store: self.clone(), number })
    }

    fn erase(&mut self, index: u64, range: Hole, puts: Vec<Put>) {
        self.queue(index, Job::Erase(range, puts), 1);
    }

    fn scrub_now(&mut self) {
        let is_stalled = self.disk.medium().scrubs_stalled;
        let ends_at = if is_stalled { Micros::MAX } else { self.later(4) };
        self.with(|files, _| files.open.care.scrub_ends_at = Some(ends_at));
    }

    fn scrub(&self) -> Scrub {
        self.with(|Files { open, .. }, _| Scrub {
            is_hurried: open.care.scrub_ends_at.is_some(),
            found: open.care.found,
            total_bytes: open.rows.0.iter().flatten().map(|(key, _)| key.len() as u64).sum(),
            ..Scrub::default()
        })
    }
}

struct MemoryMend {
    store: MemoryStore,
    number: u64,
}

impl MemoryMend {
    fn with<T>(&self, work: impl FnOnce(&mut Mending) -> T) -> Option<T> {
        self.store.with(|files, _| {
            let care = &mut files.open.care;
            care.mending.as_mut().filter(|_| care.mends == self.number).map(work)
        })
    }
}

impl Mend for MemoryMend {
    fn add(&mut self, batch: Batch) {
        self.with(|Mending { fetched, .. }| {
            fetched.puts.extend(batch.puts);
            fetched.holes.extend(batch.holes);
        });
    }

    fn commit(&mut self) {
        self.store.queue(0, Job::Mend(self.number), 4);
    }

    fn poll(&mut self) -> Poll<Result<(), StoreError>> {
        match self.with(|mending| mending.is_done) {
            Some(false) => Poll::Pending,
            done => Poll::Ready(done.map(drop).ok_or(StoreError::Damaged("the mend has been overtaken".into()))),
        }
    }
}

struct MemoryBatches {
    store: MemoryStore,
    /// The store must show this entry's writes before the first batch.
    written: u64,
    batch_bytes: usize,
    left: VecDeque<Put>,
    holes: Vec<Hole>,
}

impl Batches for MemoryBatches {
    fn next_batch(&mut self) -> Poll<Result<Option<Batch>, StoreError>> {
        if self.store.visible() < self.written || !self.store.with(|files, _| files.open.is_logged(self.written)) {
            return Poll::Pending;
        }
        self.store.with(|files, _| files.sound())?;
        let mut bytes = 0;
        let has_room = |put: &&Put| {
            let before = bytes;
            bytes += put.key.len() + put.value.len();
            before < self.batch_bytes
        };
        let count = self.left.iter().take_while(has_room).count();
        let puts = Vec::from_iter(self.left.drain(..count));
        let next = self.left.front().map(|put| (put.space, &put.key));
        let is_reached = |hole: &mut Hole| next.is_none_or(|next| (hole.part.space(), &hole.start) <= next);
        let holes = Vec::from_iter(self.holes.extract_if(.., is_reached));
        Poll::Ready(Ok((count + holes.len() > 0).then_some(Batch { puts, holes })))
    }
}
