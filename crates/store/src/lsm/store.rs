//! One replica's store, as its reactor sees it.
//!
//! Invariant: a write is visible as soon as it is made. It stays in a memtable until the runs that
//! include it are published, and reads look at memtables first, newest first.

use super::deletions::Deletions;
use super::early_lookups::Offered;
use super::flush_plan::FlushPlan;
use super::flusher::Sealed;
use super::fork::Birth;
use super::frozen::FrozenTables;
use super::memtable::Memtable;
use super::mend::Mend;
use super::part::Part;
use super::policy::{MAX_RUNS, SEEK_BYTES};
use super::ranges::just_after;
use super::scheduler::{Scheduler, Task};
use super::shared::Shared;
use super::table::Entry;
use super::values::ValueReader;
use super::version::{Stretch, Version};
use super::warming::Warming;
use super::{disk_waits, export, ingest, scrubber};
use crate::error::{Result, unless_damaged};
use bytes::Bytes;
use leasehold_machine::contract::Checkpoint;
use leasehold_machine::disk::{Store, StoreId};
use leasehold_machine::holes::{self, Batch, Batches, Holes, Scrub};
use leasehold_machine::position::LogEnd;
use leasehold_machine::range_set::RangeSet;
use leasehold_machine::read_ahead::Lookup;
use leasehold_machine::retention::Retention;
use leasehold_machine::rows::{EXPIRES, Hole, LookedUp, NEWEST, Put, REPLACES, Rows, Space, StoreError, header};
use leasehold_machine::write_batch::WriteBatch;
use leasehold_proto::{Order, Slots, Timestamp};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Weak};
use std::task::Poll;

/// What scans have earned is passed on in amounts of this size.
const EARNED_BYTES: u64 = 1 << 20;

/// After a point read, this many flushes go into the hash index.
const INDEXED_FLUSHES: u64 = 4;

/// Each run over [`MAX_RUNS`] counts as this much backlog.
const RUN_BYTES: usize = 1 << 20;

pub struct TableStore {
    scheduler: Arc<Scheduler>,
    /// For each part, newest first. The first takes the writes, and the others are being flushed.
    memtables: [RefCell<VecDeque<Memtable>>; 3],
    plan: FlushPlan,
    shared: Arc<Shared>,
    /// The sizes of the flushes whose memtables are still here, oldest first.
    sealed_bytes: RefCell<VecDeque<usize>>,
    flushes: u64,
    /// So many flushes hold every version up to that timestamp.
    frozen: (u64, Timestamp),
    /// The flushes below this number go into the hash index.
    indexed_until: Cell<u64>,
    visible: u64,
    logged: Option<LogEnd>,
    /// The flusher's tasks that wait for the log, each with the last entry that was written before it.
    held: VecDeque<(u64, Task)>,
    safe_point: Timestamp,
    /// The first write since the last flush that deleted or replaced a row.
    first_garbage: Timestamp,
    deletions: RefCell<Deletions>,
    /// For each part, the bytes of compaction that scans have earned.
    earned: Cell<[u64; 3]>,
    /// From a snapshot's first batch until the next flush. The backlog bounds what it holds.
    ingest: Option<Sender<Batch>>,
    /// The entry of each erasure since the store was opened.
    erasures: Vec<u64>,
    /// For a fork of a store that had an erasure to make: what is visible until the fork has its own files.
    visible_at_fork: Option<u64>,
    offered: Offered,
}

impl TableStore {
    pub fn new(scheduler: Arc<Scheduler>, shared: Arc<Shared>) -> TableStore {
        TableStore {
            scheduler,
            memtables: std::array::from_fn(|_| RefCell::new([Memtable::default()].into())),
            plan: FlushPlan::new(shared.gauges.clone()),
            shared,
            sealed_bytes: RefCell::default(),
            flushes: 0,
            frozen: (0, Timestamp::NONE),
            indexed_until: Cell::new(0),
            visible: 0,
            logged: None,
            held: VecDeque::new(),
            safe_point: Timestamp::NONE,
            first_garbage: NEWEST,
            deletions: RefCell::default(),
            earned: Cell::default(),
            ingest: None,
            erasures: Vec::new(),
            visible_at_fork: None,
            offered: Offered::default(),
        }
    }

    fn flush(&mut self, checkpoint: Option<(u64, Checkpoint)>) {
        (self.ingest, self.first_garbage) = (None, NEWEST);
        let writes = self.memtables.each_mut().map(|memtables| {
            memtables.get_mut().push_front(Memtable::default());
            memtables.get_mut()[1].share()
        });
        let (bytes, filled_in) = self.plan.flushed(checkpoint.is_some());
        let pressures = self.shared.pacer.flushing(bytes, filled_in);
        self.sealed_bytes.get_mut().push_back(bytes);
        self.scheduler.fresh_bytes.store(0, SeqCst);
        self.scheduler.waiting_bytes.fetch_add(bytes, SeqCst);
        let sealed = Sealed { writes, bytes, is_read: self.flushes < self.indexed_until.get(), logged: None };
        self.flushes += 1;
        self.submit(Task::Flush(sealed, checkpoint, pressures));
    }

    /// In order, and once the log has every write so far.
    fn submit(&mut self, task: Task) {
        self.held.push_back((self.visible, task));
        self.release();
    }

    fn release(&mut self) {
        let logged = self.logged;
        while let Some((_, mut task)) =
            self.held.pop_front_if(|(written, _)| logged.is_none_or(|end| *written <= end.index))
        {
            if let Task::Flush(sealed, ..) = &mut task {
                sealed.logged = logged;
            }
            self.scheduler.submit(task);
        }
    }

    fn unfinished_flushes(&self) -> u64 {
        self.flushes - self.scheduler.flushed.load(SeqCst)
    }

    fn free_flushed(&self) {
        let mut sealed = self.sealed_bytes.borrow_mut();
        while sealed.len() as u64 > self.unfinished_flushes() {
            sealed.pop_front();
            let flushed = self.memtables.iter().filter_map(|memtables| memtables.borrow_mut().pop_back());
            let mut flushed = Vec::from_iter(flushed);
            self.scheduler.queues.frees.push(Box::new(move || {
                flushed.clear();
                false
            }));
        }
    }

    /// Starts the background work that makes scans quicker.
    fn serve_scans(&mut self) {
        if self.earned.get().iter().sum::<u64>() >= EARNED_BYTES {
            self.scheduler
                .earned
                .iter()
                .zip(self.earned.take())
                .for_each(|(sum, more)| _ = sum.fetch_add(more, SeqCst));
            self.scheduler.compact();
        }
        if self.unfinished_flushes() == 0
            && let Some(starts) = self.deletions.get_mut().take_due()
        {
            self.flush(None);
            self.submit(Task::FindGaps(starts));
        }
    }

    fn try_get(&self, space: Space, key: &[u8], at: Timestamp) -> Result<Option<Bytes>> {
        let part = Part::of(space, key);
        // The hash index's bucket comes from memory while the memtables are searched.
        let version = self.scheduler.tree.version();
        let place = version.place(part, key);
        if let Some(value) = self.in_memtables(space, key, at) {
            return Ok(Some(value));
        }
        version.get_below(place.bound(), part, key, at)
    }

    fn in_memtables(&self, space: Space, key: &[u8], at: Timestamp) -> Option<Bytes> {
        self.indexed_until.set(self.flushes + INDEXED_FLUSHES);
        let memtables = self.memtables[Part::of(space, key) as usize].borrow();
        memtables.iter().find_map(|it| it.get(space, key, at)).map(Bytes::copy_from_slice)
    }

    /// Names the place of a read that has met damage, and has that examined.
    fn in_hole(&self, part: Part, key: &[u8], error: StoreError) -> StoreError {
        let StoreError::Damaged(why) = error else { return error };
        super::bad_sectors::spare_this_thread();
        if self.scheduler.tree.version().holes[part as usize].holding(key).is_none() {
            self.scheduler.examine();
        }
        StoreError::Hole { part, key: Bytes::copy_from_slice(key), why }
    }

    fn try_scan(
        &self,
        space: Space,
        (start, end): (&[u8], Option<&[u8]>),
        order: Order,
        at: Timestamp,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<()> {
        let version = self.scheduler.tree.version();
        let mut range = (start, end);
        loop {
            let stretch = version.stretch(space, range.0, range.1, order);
            let wants_more = self.scan_stretch(&version, &stretch, at, visit)?;
            let edge = if order == Order::Ascending { stretch.end } else { Some(stretch.start) };
            match edge.filter(|_| wants_more && (stretch.start, stretch.end) != range) {
                Some(edge) => range = order.rest(range, edge),
                None => return Ok(()),
            }
        }
    }

    /// Notes where it steps over many deleted rows.
    fn scan_rows(
        &self,
        range: (&[u8], Option<&[u8]>),
        order: Order,
        at: Timestamp,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<()> {
        // The deleted rows that it has come to since the last live one.
        let (mut lowest, mut steps) = (Vec::new(), 0);
        let mut count = |key: &[u8], value: &[u8]| {
            if header(value).is_some_and(|(flags, deleted)| flags & EXPIRES != 0 && deleted <= at) {
                if steps == 0 || order == Order::Descending {
                    key.clone_into(&mut lowest);
                }
                steps += 1;
            } else if steps > 0 {
                self.deletions.borrow_mut().stepped_over(&lowest, std::mem::take(&mut steps));
            }
            visit(key, value)
        };
        let scanned = self.scheduler.disk_waits.timed(|| self.try_scan(Space::Rows, range, order, at, &mut count));
        self.deletions.borrow_mut().stepped_over(&lowest, steps);
        self.scheduler.reporter.check(scanned)
    }

    /// Returns whether `visit` wants more.
    fn scan_stretch(
        &self,
        version: &Version,
        stretch: &Stretch,
        at: Timestamp,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<bool> {
        let (parts, &Stretch { start, end, order, .. }) = (stretch.parts.iter(), stretch);
        let mut earned = self.earned.get();
        parts.clone().for_each(|&part| earned[part as usize] += version.runs[part as usize].len() as u64 * SEEK_BYTES);
        self.earned.set(earned);
        let memtables: Vec<_> = parts.map(|&part| self.memtables[part as usize].borrow()).collect();
        let ordered: Vec<_> =
            memtables.iter().flat_map(|it| it.iter()).filter_map(|memtable| memtable.ordered(start, end)).collect();
        let mut fresh: Vec<_> = ordered.iter().map(|writes| writes.walk(start, end, order).peekable()).collect();
        let mut values = ValueReader::new(version.values.clone());
        let is_past = |key: &[u8]| stretch.is_past(key);
        // The last rows visited.
        let (mut last_fresh, mut last_stored) = (None, None::<Entry>);
        let mut scan = || {
            let mut stored = version.scan(stretch, at)?;
            loop {
                // Of equal keys this takes the first, which is the newest.
                let newest = fresh
                    .iter_mut()
                    .filter_map(|entries| entries.peek().copied())
                    .min_by(|one, other| order.compare(one.0, other.0));
                let is_next = |key| stored.key().is_none_or(|other| order.compare(key, other).is_le());
                let wants_more = match newest.filter(|&(key, _)| is_next(key)) {
                    Some((key, _)) if is_past(key) => return Ok(true),
                    Some((key, value)) => {
                        for entries in &mut fresh {
                            entries.next_if(|&(other, _)| other == key);
                        }
                        if stored.key() == Some(key) {
                            stored.advance()?;
                        }
                        visit(last_fresh.insert(key), value)
                    }
                    None if stored.key().is_none_or(is_past) => return Ok(true),
                    None => {
                        let entry = stored.advance()?.expect("it has a key");
                        let value = match entry.is_pointer {
                            true => self.scheduler.disk_waits.timed(|| values.value(&entry))?,
                            false => &entry.value,
                        };
                        let wants_more = visit(entry.key(), value);
                        last_stored = Some(entry);
                        wants_more
                    }
                };
                if !wants_more {
                    return Ok(false);
                }
            }
        };
        scan().map_err(|error| {
            let last = last_fresh.max(last_stored.as_ref().map(Entry::key)).filter(|_| order == Order::Ascending);
            let part = stretch.holes.first().map_or(stretch.parts[0], |&(part, _)| part);
            self.in_hole(part, &last.map_or(Bytes::copy_from_slice(start), just_after), error)
        })
    }
}

impl Rows for TableStore {
    fn get(&self, space: Space, key: &[u8], at: Timestamp) -> Result<Option<Bytes>> {
        if let Some(stored) = self.offered.get(self.scheduler.tree.serial.load(SeqCst), space, key, at) {
            return Ok(self.in_memtables(space, key, at).or_else(|| stored.clone()));
        }
        let found = self.scheduler.disk_waits.timed(|| self.try_get(space, key, at));
        self.scheduler.reporter.check(found.map_err(|error| self.in_hole(Part::of(space, key), key, error)))
    }

    fn scan(
        &self,
        space: Space,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<()> {
        self.scheduler.reporter.check(
            self.scheduler
                .disk_waits
                .timed(|| self.try_scan(space, (start, end), Order::Ascending, Timestamp::NONE, visit)),
        )
    }

    fn scan_at(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        at: Timestamp,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<()> {
        self.scan_rows((start, end), Order::Ascending, at, visit)
    }

    fn scan_back(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        at: Timestamp,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<()> {
        self.scan_rows((start, end), Order::Descending, at, visit)
    }

    fn may_have_lost_verdict(&self, key: &[u8], since: Timestamp, received: Timestamp) -> bool {
        super::quarantine::may_have_lost_verdict(&self.scheduler.tree.version(), key, since, received)
    }

    fn waited(&self) -> u64 {
        disk_waits::waited_by_thread()
    }

    fn read_ahead(&self, keys: Vec<Bytes>) -> Weak<()> {
        let (reading, threads) = (Arc::new(()), &self.scheduler.queues.long_reads);
        let (weak, rows) = (Arc::downgrade(&reading), keys.into_iter().map(|key| Lookup::Row(key, NEWEST)));
        Warming::begin(threads, Arc::downgrade(&self.scheduler), rows.collect(), usize::MAX, || drop(reading));
        weak
    }

    fn visible(&self) -> u64 {
        if self.erasures.is_empty() && self.visible_at_fork.is_none() {
            return self.visible;
        }
        let inherited = self.visible_at_fork.filter(|_| self.scheduler.flushed.load(SeqCst) == 0);
        let pending = self.erasures.get(self.scheduler.erased.load(SeqCst) as usize);
        // The memtables from before an erasure have what it erased.
        self.free_flushed();
        inherited.or(pending.map(|index| index - 1)).unwrap_or(self.visible)
    }
}

impl Holes for TableStore {
    fn holes(&self) -> Vec<Hole> {
        let version = self.scheduler.tree.version();
        let of_part =
            |part| Vec::from_iter(version.holes[part as usize].ranges().iter().map(|it| export::hole_in(part, it)));
        Part::ALL.into_iter().flat_map(of_part).collect()
    }

    fn is_examining(&self) -> bool {
        self.scheduler.is_examining()
    }

    fn scan_readable(&self, range: &Hole, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<()> {
        let mut scan = || {
            let mut keys = BTreeSet::new();
            for memtable in self.memtables[range.part as usize].borrow().iter() {
                let writes = memtable.ordered(&range.start, Some(&range.end));
                let fresh = writes
                    .iter()
                    .flat_map(|writes| writes.walk(&range.start, None, Order::Ascending))
                    .map(|(key, _)| key);
                keys.extend(fresh.take_while(|key| **key < *range.end).map(Bytes::copy_from_slice));
            }
            let mut stored = export::Rows::new(&self.scheduler.tree.version(), Some(range), Retention::default())?;
            let mut done = None;
            loop {
                let batch = stored.batch(1)?.map(|batch| batch.puts);
                let known_until = batch.as_ref().map(|puts| puts.last().map(|put| put.key.clone()));
                keys.extend(batch.into_iter().flatten().map(|put| put.key).filter(|key| Some(key) > done.as_ref()));
                while keys.first().is_some_and(|key| known_until.as_ref().is_none_or(|last| Some(key) <= last.as_ref()))
                {
                    let key = done.insert(keys.pop_first().expect("it has a first"));
                    let value = unless_damaged(self.try_get(range.part.space(), key, NEWEST))?.flatten();
                    if value.is_some_and(|value| !visit(key, &value)) {
                        return Ok(());
                    }
                }
                if known_until.is_none() {
                    return Ok(());
                }
            }
        };
        self.scheduler.reporter.check(scan())
    }

    fn read_out(&mut self, ranges: Option<RangeSet>, batch_bytes: usize) -> Box<dyn Batches> {
        let (reader, batches) = export::pair(ranges, batch_bytes);
        self.flush(None);
        self.submit(Task::Export(reader));
        Box::new(batches)
    }

    fn fill(&mut self, batch: Batch) {
        let batches = self.ingest.get_or_insert_with(|| {
            let (batches, receiver) = channel();
            self.scheduler.submit(Task::Ingest(receiver));
            batches
        });
        self.scheduler.ingesting.fetch_add(ingest::bytes(&batch.puts), SeqCst);
        // The thread leaves early only after a fault.
        let _ = batches.send(batch);
    }

    fn begin_mend(&mut self, range: Hole) -> Box<dyn holes::Mend> {
        Box::new(Mend::begin(self.scheduler.clone(), range))
    }

    fn erase(&mut self, index: u64, range: Hole, puts: Vec<Put>) {
        let (inside, others) =
            puts.into_iter().partition(|put| range.contains(Part::of(put.space, &put.key), &put.key));
        self.write(index, others);
        self.erasures.push(index);
        self.flush(None);
        self.submit(Task::Erase(range, inside));
    }

    fn scrub_now(&mut self) {
        self.scheduler.scrubbing.hurry();
    }

    fn scrub(&self) -> Scrub {
        scrubber::progress(&self.scheduler)
    }
}

impl Store for TableStore {
    fn write_batch(&mut self, index: u64, puts: &WriteBatch) {
        self.free_flushed();
        self.visible = self.visible.max(index);
        for put in puts.iter() {
            let part = Part::of(put.space, put.key);
            // A freeze has settled only the range that was to be read.
            if put.space == Space::Rows && put.space.version(put.value) <= self.frozen.1 {
                self.frozen.1 = Timestamp::NONE;
            }
            if let Some((flags, at)) = header(put.value).filter(|(flags, _)| flags & REPLACES != 0) {
                self.first_garbage = self.first_garbage.min(at);
                if flags & EXPIRES != 0 {
                    self.deletions.get_mut().written(put.key);
                }
            }
            if self.plan.written(self.memtables[part as usize].get_mut()[0].put(put.key, put.value)) {
                self.flush(None);
            }
        }
    }

    fn offer(&mut self, rows: LookedUp) {
        self.offered.add(self.scheduler.tree.serial.load(SeqCst), rows);
    }

    fn set_logged(&mut self, end: LogEnd) {
        self.logged = Some(end);
        *self.scheduler.logged.lock().unwrap() = self.logged;
        self.release();
    }

    fn checkpoint(&mut self, index: u64, blob: Checkpoint) {
        self.flush(Some((index, blob)));
    }

    fn checkpointed(&self) -> Result<u64> {
        self.free_flushed();
        self.scheduler.fresh_bytes.store(self.plan.memtable_bytes, SeqCst);
        match self.scheduler.fault.get() {
            Some(fault) => Err(fault.clone()),
            None => Ok(self.scheduler.checkpointed.load(SeqCst)),
        }
    }

    fn wants_checkpoint(&self) -> bool {
        let spared_segments = self.shared.space.spared_segments(self.shared.options.segment_bytes);
        self.plan.wants_checkpoint(self.scheduler.checkpoint_bytes.load(SeqCst), spared_segments)
            || self.scheduler.tree.lacks_checkpoint.load(SeqCst)
    }

    fn set_behind(&mut self, is_behind: bool) {
        self.scheduler.is_behind.store(is_behind, SeqCst);
    }

    fn set_retention(&mut self, retention: &Retention) {
        self.free_flushed();
        self.serve_scans();
        if retention.safe_point <= self.safe_point {
            return self.scheduler.remind_compactors();
        }
        self.safe_point = retention.safe_point;
        self.scheduler.retention.lock().unwrap().clone_from(retention);
        // Only what is in a table can free another's space.
        if self.first_garbage < retention.safe_point {
            self.flush(None);
        }
        self.scheduler.compact();
    }

    fn fork(&mut self, id: StoreId) -> Result<Box<dyn Store>> {
        let visible = self.visible();
        self.flush(None);
        let tree = self.shared.empty_tree(id);
        tree.amend(|version| version.clone_from(&self.scheduler.tree.version()));
        let mut fork = TableStore::new(self.shared.add(id, tree), self.shared.clone());
        for (theirs, ours) in fork.memtables.iter_mut().zip(&mut self.memtables) {
            theirs.get_mut().extend(ours.get_mut().iter().skip(1).map(Memtable::twin));
        }
        // They count in the parent's backlog.
        fork.sealed_bytes.get_mut().resize(self.sealed_bytes.get_mut().len(), 0);
        fork.flushes = self.sealed_bytes.get_mut().len() as u64;
        (fork.visible, fork.visible_at_fork) = (self.visible, (visible < self.visible).then_some(visible));
        fork.logged = self.logged.map(|_| LogEnd::default());
        self.submit(Task::Fork(Birth::new(self.scheduler.clone(), fork.scheduler.clone(), fork.flushes)));
        Ok(Box::new(fork))
    }

    fn freeze(&mut self, at: Timestamp) -> Poll<Option<Box<dyn Rows + Send>>> {
        if at > self.frozen.1 {
            if self.plan.memtable_bytes > 0 {
                self.flush(None);
            }
            self.frozen = (self.flushes, at);
        }
        let is_flushed = self.scheduler.flushed.load(SeqCst) >= self.frozen.0;
        if is_flushed { Poll::Ready(FrozenTables::of(&self.scheduler)) } else { Poll::Pending }
    }

    fn set_slots(&mut self, slots: &Slots) {
        self.submit(Task::SetSlots(slots.clone()));
    }

    /// Reads see every write, so this counts what waits behind the flush that is running, and for compaction.
    fn backlog(&self) -> usize {
        let waiting = self.unfinished_flushes().saturating_sub(1);
        let sealed: usize = self.sealed_bytes.borrow().iter().rev().take(waiting as usize).sum();
        let crowding = self.scheduler.runs.load(SeqCst).saturating_sub(MAX_RUNS) * RUN_BYTES;
        sealed + crowding + self.scheduler.ingesting.load(SeqCst)
    }

    fn overflow(&self) -> usize {
        self.free_flushed();
        let sealed: usize = self.sealed_bytes.borrow().iter().sum();
        self.plan.overflow(sealed) + self.scheduler.ingesting.load(SeqCst)
    }
}

impl Drop for TableStore {
    fn drop(&mut self) {
        self.scheduler.closed.store(true, SeqCst);
    }
}
