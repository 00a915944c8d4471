//! Schedules one store's flushes and compactions, and publishes their tables to the event loop.
//!
//! Invariant: the event loop never waits for the disk here. The locks that it takes are held only
//! to move a pointer, and the tree has a lock of its own.

use super::export::Reader;
use super::ingest;
use super::manifest::Runs;
use super::memtable::{Memtable, Writes};
use super::part::Part;
use super::rate_limiter::RateLimiter;
use super::run::{self, Merge, Run};
use super::tree::Tree;
use super::workers::Queue;
use crate::error::Result;
use crate::report::Reporter;
use leasehold_core::machine::Checkpoint;
use leasehold_core::retention::Retention;
use leasehold_core::rows::{Put, Space, StoreError};
use leasehold_proto::Timestamp;
use lsm_tree::Slice;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::Receiver;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

pub enum Task {
    Create,
    /// With the checkpoint's log index and contents, if there is one.
    Flush([Arc<Writes>; 3], Option<(u64, Checkpoint)>),
    Ingest(Receiver<Vec<Put>>),
    Sweep(Part),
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
    runs: Mutex<Arc<Runs>>,
    queue: Arc<Queue>,
    pub reporter: Arc<Reporter>,
    /// How many flushes [`Scheduler::runs`] includes.
    pub flushed: AtomicU64,
    pub checkpointed: AtomicU64,
    pub retention: Mutex<Retention>,
    /// The bytes that wait to be ingested.
    pub ingesting: AtomicUsize,
    /// How many exports are holding on to tables.
    pub exports: AtomicU64,
    /// A compaction is waiting for the rate limiter.
    postponed: AtomicBool,
    limiter: Arc<RateLimiter>,
    pub closed: AtomicBool,
    pub fault: OnceLock<StoreError>,
}

impl Scheduler {
    pub fn new(tree: Tree, queue: Arc<Queue>, reporter: Arc<Reporter>) -> Scheduler {
        Scheduler {
            runs: Mutex::new(Arc::new(tree.runs().clone())),
            limiter: tree.limiter.clone(),
            postponed: AtomicBool::new(false),
            tree: Mutex::new(tree),
            tasks: Mutex::default(),
            queue,
            reporter,
            flushed: AtomicU64::new(0),
            checkpointed: AtomicU64::new(0),
            retention: Mutex::default(),
            ingesting: AtomicUsize::new(0),
            exports: AtomicU64::new(0),
            closed: AtomicBool::new(false),
            fault: OnceLock::new(),
        }
    }

    pub fn runs(&self) -> Arc<Runs> {
        self.runs.lock().unwrap().clone()
    }

    /// Reads the tables alone.
    pub fn get(&self, part: Part, key: &[u8], at: Timestamp) -> Result<Option<Slice>> {
        run::get(&self.runs()[part as usize], key, at)
    }

    /// Reads the tables alone, and may run past `end`.
    pub fn seek(&self, space: Space, start: &[u8], end: Option<&[u8]>) -> Result<Merge> {
        let runs = self.runs();
        let runs = Part::of_range(space, start, end).iter().flat_map(|&part| &runs[part as usize]);
        Merge::new(runs.map(|run| run.seek(start, end)))
    }

    /// All that the tables have.
    pub fn stream(&self, space: Space) -> Result<Merge> {
        let runs = self.runs();
        let runs = Part::of_range(space, &[], None).iter().flat_map(|&part| &runs[part as usize]);
        Merge::new(runs.flat_map(Run::stream))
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

    pub fn resume_compaction(self: &Arc<Self>) {
        if self.postponed.load(SeqCst) && self.limiter.is_left() {
            self.postponed.store(false, SeqCst);
            self.submit(Task::Compact);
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
            Some(Task::Flush(writes, checkpoint)) => {
                let (index, contents) = checkpoint.unzip();
                tree.flush(&writes, contents.map(Checkpoint::into_bytes))?;
                self.publish(tree);
                self.flushed.fetch_add(1, SeqCst);
                self.checkpointed.fetch_max(index.unwrap_or(0), SeqCst);
            }
            Some(Task::Ingest(batches)) => tree.begin_ingest(|site| ingest::start(site, self.clone(), batches))?,
            Some(Task::Sweep(part)) => tree.sweep(part)?,
            Some(Task::Export(reader)) => reader.start(self.clone())?,
            Some(Task::Free(_) | Task::Compact) => {}
            None => return self.compact(tree),
        }
        Ok(true)
    }

    fn compact(&self, tree: &mut Tree) -> Result<bool> {
        let retention = self.retention.lock().unwrap().clone();
        let changed = tree.compact(&retention)?;
        if changed {
            self.publish(tree);
        }
        self.postponed.store(!changed && tree.is_compacting(), SeqCst);
        let in_use = tree.remove_retired() && self.exports.load(SeqCst) == 0;
        if in_use && !changed {
            // Only a read in progress can be using them.
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(changed || in_use)
    }

    fn publish(&self, tree: &Tree) {
        let runs = Arc::new(tree.runs().clone());
        let _freed_after_unlocking = std::mem::replace(&mut *self.runs.lock().unwrap(), runs);
    }
}
