//! One replica's store, as its event loop sees it.
//!
//! Invariant: a write is visible as soon as it is made. It stays in a memtable until the runs that
//! include it are published, and reads look at memtables first, newest first.

use super::memtable::Memtable;
use super::part::Part;
use super::scheduler::{Scheduler, Task};
use super::{disk_waits, export, ingest};
use crate::error::Result;
use bytes::Bytes;
use leasehold_core::machine::Checkpoint;
use leasehold_core::node::disk::{Export, Store};
use leasehold_core::retention::Retention;
use leasehold_core::rows::{NEWEST, Put, REPLACES, Rows, Space, StoreError, expired, header};
use leasehold_proto::Timestamp;
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::mpsc::{Sender, channel};

/// Scans step over at least this many expired entries before they ask for a sweep.
const MIN_WASTE: u64 = 10_000;

/// How large a memtable may grow. It shrinks as a node takes on more stores.
pub type MemtableLimit = Arc<AtomicUsize>;

pub struct TableStore {
    scheduler: Arc<Scheduler>,
    /// For each part, newest first. The first takes the writes, and the others are being flushed.
    memtables: [RefCell<VecDeque<Memtable>>; 3],
    limit: MemtableLimit,
    active_bytes: usize,
    /// The sizes of the flushes whose memtables are still here, oldest first.
    sealed_bytes: RefCell<VecDeque<usize>>,
    flushes: u64,
    visible: u64,
    retention: Retention,
    /// The first write since the last flush that deleted or replaced a row.
    first_garbage: Timestamp,
    /// The expired rows that scans have stepped over since each part's last sweep.
    waste: [Cell<u64>; 3],
    /// From a snapshot's first batch until the next flush. The backlog bounds what it holds.
    ingest: Option<Sender<Vec<Put>>>,
}

impl TableStore {
    pub fn new(scheduler: Arc<Scheduler>, limit: MemtableLimit) -> TableStore {
        TableStore {
            scheduler,
            memtables: std::array::from_fn(|_| RefCell::new([Memtable::default()].into())),
            limit,
            active_bytes: 0,
            sealed_bytes: RefCell::default(),
            flushes: 0,
            visible: 0,
            retention: Retention::default(),
            first_garbage: NEWEST,
            waste: Default::default(),
            ingest: None,
        }
    }

    fn flush(&mut self, checkpoint: Option<(u64, Checkpoint)>) {
        (self.ingest, self.first_garbage) = (None, NEWEST);
        let writes = self.memtables.each_mut().map(|memtables| {
            memtables.get_mut().push_front(Memtable::default());
            memtables.get_mut()[1].share()
        });
        self.sealed_bytes.get_mut().push_back(std::mem::take(&mut self.active_bytes));
        self.flushes += 1;
        self.scheduler.submit(Task::Flush(writes, checkpoint));
    }

    fn free_flushed(&self) {
        let mut sealed = self.sealed_bytes.borrow_mut();
        while sealed.len() as u64 > self.flushes - self.scheduler.flushed.load(SeqCst) {
            sealed.pop_front();
            let flushed = self.memtables.iter().filter_map(|memtables| memtables.borrow_mut().pop_back());
            self.scheduler.submit(Task::Free(flushed.collect()));
        }
    }

    /// Sweeps once scans have wasted about as much work as the sweep would take.
    fn sweep_if_wasteful(&mut self, part: Part) {
        let waste = &self.waste[part as usize];
        if waste.get() < MIN_WASTE {
            return;
        }
        let runs = self.scheduler.runs();
        let tables = runs[part as usize].iter().flat_map(|run| &run.newest);
        if waste.get() * 4 > tables.map(|table| table.summary.entries).sum() {
            waste.set(0);
            self.flush(None);
            self.scheduler.submit(Task::Sweep(part));
        }
    }

    fn try_get(&self, space: Space, key: &[u8], at: Timestamp) -> Result<Option<Bytes>> {
        let part = Part::of(space, key);
        if let Some(value) = self.memtables[part as usize].borrow().iter().find_map(|it| it.get(space, key, at)) {
            return Ok(Some(Bytes::copy_from_slice(value)));
        }
        // A copy, so that a value that is kept does not keep its whole block.
        Ok(self.scheduler.get(part, key, at)?.map(|value| Bytes::copy_from_slice(&value)))
    }

    fn try_scan(
        &self,
        space: Space,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<()> {
        let parts = Part::of_range(space, start, end).iter();
        let memtables: Vec<_> = parts.map(|&part| self.memtables[part as usize].borrow()).collect();
        let ordered: Vec<_> =
            memtables.iter().flat_map(|it| it.iter()).filter_map(|memtable| memtable.ordered(start, end)).collect();
        let mut fresh: Vec<_> = ordered.iter().map(|writes| writes.from(start).peekable()).collect();
        let mut stored = self.scheduler.seek(space, start, end)?;
        loop {
            // Of equal keys this takes the first, which is the newest.
            let newest = fresh.iter_mut().filter_map(|entries| entries.peek().copied()).min_by_key(|&(key, _)| key);
            let from_table;
            let (key, value) = match newest.filter(|&(key, _)| stored.key().is_none_or(|other| key <= other)) {
                Some((key, value)) => {
                    for entries in &mut fresh {
                        entries.next_if(|&(other, _)| other == key);
                    }
                    if stored.key() == Some(key) {
                        stored.advance_key()?;
                    }
                    (key, value)
                }
                None => {
                    let Some(entry) = stored.advance_key()? else { return Ok(()) };
                    from_table = entry;
                    (from_table.key(), &*from_table.value)
                }
            };
            if end.is_some_and(|end| key >= end) || !visit(key, value) {
                return Ok(());
            }
            if space == Space::Rows && expired(value, self.retention.oldest) {
                self.waste[Part::of(space, key) as usize].update(|waste| waste + 1);
            }
        }
    }
}

impl Rows for TableStore {
    fn get(&self, space: Space, key: &[u8], at: Timestamp) -> std::result::Result<Option<Bytes>, StoreError> {
        self.scheduler.reporter.check(disk_waits::timed(|| self.try_get(space, key, at)))
    }

    fn scan(
        &self,
        space: Space,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> std::result::Result<(), StoreError> {
        self.scheduler.reporter.check(disk_waits::timed(|| self.try_scan(space, start, end, visit)))
    }

    fn visible(&self) -> u64 {
        self.visible
    }
}

impl Store for TableStore {
    fn write(&mut self, index: u64, puts: Vec<Put>) {
        self.free_flushed();
        let limit = self.limit.load(Relaxed);
        for put in &puts {
            let part = Part::of(put.space, &put.key);
            self.active_bytes += self.memtables[part as usize].get_mut()[0].put(&put.key, &put.value);
            if let Some((_, at)) = header(&put.value).filter(|(flags, _)| flags & REPLACES != 0) {
                self.first_garbage = self.first_garbage.min(at);
            }
            if self.active_bytes >= limit {
                self.flush(None);
            }
        }
        self.visible = self.visible.max(index);
    }

    fn ingest(&mut self, puts: Vec<Put>) {
        let batches = self.ingest.get_or_insert_with(|| {
            let (batches, receiver) = channel();
            self.scheduler.submit(Task::Ingest(receiver));
            batches
        });
        self.scheduler.ingesting.fetch_add(ingest::bytes(&puts), SeqCst);
        // The thread leaves early only after a fault.
        let _ = batches.send(puts);
    }

    fn export(&mut self, batch_bytes: usize) -> Box<dyn Export> {
        let (reader, batches) = export::pair(batch_bytes);
        self.flush(None);
        self.scheduler.submit(Task::Export(reader));
        Box::new(batches)
    }

    fn checkpoint(&mut self, index: u64, blob: Checkpoint) {
        self.flush(Some((index, blob)));
    }

    fn checkpointed(&self) -> std::result::Result<u64, StoreError> {
        self.free_flushed();
        match self.scheduler.fault.get() {
            Some(fault) => Err(fault.clone()),
            None => Ok(self.scheduler.checkpointed.load(SeqCst)),
        }
    }

    fn set_retention(&mut self, retention: &Retention) {
        self.free_flushed();
        Part::ALL.into_iter().for_each(|part| self.sweep_if_wasteful(part));
        self.scheduler.resume_compaction();
        if retention.safe_point <= self.retention.safe_point {
            return;
        }
        self.retention.clone_from(retention);
        self.scheduler.retention.lock().unwrap().clone_from(retention);
        // Only what is in a table can free another's space.
        if self.first_garbage < retention.safe_point {
            self.flush(None);
        }
        self.scheduler.submit(Task::Compact);
    }

    /// Reads see every write, so this counts what waits behind the flush that is running.
    fn backlog(&self) -> usize {
        let waiting = (self.flushes - self.scheduler.flushed.load(SeqCst)).saturating_sub(1);
        let sealed: usize = self.sealed_bytes.borrow().iter().rev().take(waiting as usize).sum();
        sealed + self.scheduler.ingesting.load(SeqCst)
    }
}

impl Drop for TableStore {
    fn drop(&mut self) {
        self.scheduler.closed.store(true, SeqCst);
    }
}
