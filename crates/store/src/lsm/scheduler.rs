//! Schedules one store's flushes and compactions, and publishes their tables to the event loop.
//!
//! Invariant: the event loop never waits for the disk here. The locks that it takes are held only
//! to move a pointer, and the tree has a lock of its own.

use super::export::Reader;
use super::ingest;
use super::memtable::{Memtable, Writes};
use super::pacer::Pressures;
use super::tree::Tree;
use super::version::Version;
use super::workers::Queue;
use crate::error::Result;
use crate::report::Reporter;
use bytes::Bytes;
use leasehold_core::machine::Checkpoint;
use leasehold_core::retention::Retention;
use leasehold_core::rows::{Put, StoreError};
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::Receiver;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

pub enum Task {
    Create,
    /// With the checkpoint's log index and contents, if there is one.
    Flush([Arc<Writes>; 3], Option<(u64, Checkpoint)>, Pressures),
    Ingest(Receiver<Vec<Put>>),
    /// Follows a flush, and looks from each of these keys.
    FindGaps(Vec<Bytes>),
    /// The bytes of compaction that scans have earned for each part.
    Earned([u64; 3]),
    /// Follows a flush, so the tables hold every write that came before it.
    Export(Reader),
    /// Freeing a large index takes a while.
    Free(#[expect(dead_code, reason = "it is here to be dropped")] Vec<Memtable>),
    /// Look for something to compact or drop.
    Compact,
}

pub struct Scheduler {
    tree: Mutex<Tree>,
    /// The tasks, and whether a turn is queued or running for them.
    tasks: Mutex<(VecDeque<Task>, bool)>,
    version: Mutex<Arc<Version>>,
    queue: Arc<Queue>,
    pub reporter: Arc<Reporter>,
    /// How many flushes [`Scheduler::version`] includes.
    pub flushed: AtomicU64,
    pub checkpointed: AtomicU64,
    /// The size of the last checkpoint that it wrote.
    pub checkpoint_bytes: AtomicUsize,
    pub retention: Mutex<Retention>,
    /// The bytes that wait to be ingested.
    pub ingesting: AtomicUsize,
    /// How many exports are holding on to tables.
    pub exports: AtomicU64,
    pub closed: AtomicBool,
    pub fault: OnceLock<StoreError>,
}

impl Scheduler {
    pub fn new(tree: Tree, queue: Arc<Queue>, reporter: Arc<Reporter>) -> Scheduler {
        Scheduler {
            version: Mutex::new(Arc::new(tree.version().clone())),
            tree: Mutex::new(tree),
            tasks: Mutex::default(),
            queue,
            reporter,
            flushed: AtomicU64::new(0),
            checkpointed: AtomicU64::new(0),
            checkpoint_bytes: AtomicUsize::new(0),
            retention: Mutex::default(),
            ingesting: AtomicUsize::new(0),
            exports: AtomicU64::new(0),
            closed: AtomicBool::new(false),
            fault: OnceLock::new(),
        }
    }

    pub fn version(&self) -> Arc<Version> {
        self.version.lock().unwrap().clone()
    }

    pub fn submit(self: &Arc<Self>, task: Task) {
        let mut tasks = self.tasks.lock().unwrap();
        tasks.0.push_back(task);
        let running = std::mem::replace(&mut tasks.1, true);
        drop(tasks);
        if !running {
            let scheduler = self.clone();
            self.queue.push(Box::new(move || scheduler.take_turn()));
        }
    }

    /// Returns once a closed store has stopped touching its folder.
    pub fn wait_until_still(&self) {
        // A fault has been reported already.
        let _ = self.tree.lock().unwrap().end_ingest();
    }

    pub fn fail(&self, fault: StoreError) {
        let _ = self.reporter.check::<()>(Err(self.fault.get_or_init(|| fault).clone()));
    }

    fn take_turn(self: &Arc<Self>) -> bool {
        let mut tree = self.tree.lock().unwrap();
        let stopped = self.closed.load(SeqCst) || self.fault.get().is_some() || self.reporter.has_failed();
        let more = !stopped
            && self.work(&mut tree).unwrap_or_else(|fault| {
                self.fail(fault);
                false
            });
        let mut tasks = self.tasks.lock().unwrap();
        if stopped {
            tasks.0.clear();
        }
        tasks.1 = more || !tasks.0.is_empty();
        tasks.1
    }

    fn work(self: &Arc<Self>, tree: &mut Tree) -> Result<bool> {
        let task = if tree.crowded() { None } else { self.tasks.lock().unwrap().0.pop_front() };
        match task {
            Some(Task::Create) => tree.create()?,
            Some(Task::Flush(writes, checkpoint, pressures)) => {
                drop(pressures.until_begun);
                let (index, contents) = checkpoint.unzip();
                let contents = contents.map(Checkpoint::into_bytes);
                contents.iter().for_each(|bytes| self.checkpoint_bytes.store(bytes.len(), SeqCst));
                tree.flush(&writes, contents)?;
                self.publish(tree);
                self.flushed.fetch_add(1, SeqCst);
                self.checkpointed.fetch_max(index.unwrap_or(0), SeqCst);
            }
            Some(Task::Ingest(batches)) => tree.begin_ingest(|site| ingest::start(site, self.clone(), batches))?,
            Some(Task::FindGaps(starts)) => {
                tree.find_gaps(starts)?;
                self.publish(tree);
            }
            Some(Task::Earned(bytes)) => tree.earned.iter_mut().zip(bytes).for_each(|(earned, more)| *earned += more),
            Some(Task::Export(reader)) => reader.start(self.clone())?,
            Some(Task::Free(_) | Task::Compact) => {}
            None => return Ok(tree.open_next_table()? || self.compact(tree)?),
        }
        Ok(true)
    }

    fn compact(&self, tree: &mut Tree) -> Result<bool> {
        let retention = self.retention.lock().unwrap().clone();
        let changed = tree.compact(&retention)?;
        if changed {
            self.publish(tree);
        }
        let in_use = tree.remove_retired()? && self.exports.load(SeqCst) == 0;
        if in_use && !changed {
            // Only a read in progress can be using them.
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(changed || in_use)
    }

    fn publish(&self, tree: &Tree) {
        let version = Arc::new(tree.version().clone());
        let _freed_after_unlocking = std::mem::replace(&mut *self.version.lock().unwrap(), version);
    }
}
