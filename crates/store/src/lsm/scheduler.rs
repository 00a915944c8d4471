//! Gives one store's flusher and compactors their turns on the node's threads.
//!
//! Invariant: the event loop never waits here, and a flush waits for a compaction only behind an erasure. Each has threads
//! of its own, and they share only the writing of the manifest.

use super::compactor::Compactor;
use super::disk_waits::DiskWaits;
use super::export::Reader;
use super::flusher::{Flusher, Sealed};
use super::fork::{self, Birth};
use super::ingest;
use super::mend;
use super::pacer::Pressures;
use super::part::Part;
use super::purge;
use super::reshaping::Reshaping;
use super::scrubber::Scrubbing;
use super::tree::Tree;
use super::workers::Queue;
use crate::error::{Result, unless_damaged};
use crate::purge::Schedule;
use crate::report::Reporter;
use bytes::Bytes;
use leasehold_machine::contract::Checkpoint;
use leasehold_machine::holes::Batch;
use leasehold_machine::position::LogEnd;
use leasehold_machine::retention::Retention;
use leasehold_machine::rows::{Hole, Put, StoreError};
use leasehold_proto::{Slots, Timestamp};
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::Receiver;
use std::sync::{Arc, Mutex, OnceLock};
use std::thread::Thread;
use std::time::{Duration, Instant};

/// How often the compactors look for work unasked, unless the disk is low.
const REMINDER: Duration = Duration::from_secs(1);

/// For the flusher, which does them in order.
pub enum Task {
    Create,
    /// With the checkpoint's log index and contents, if there is one.
    Flush(Sealed, Option<(u64, Checkpoint)>, Pressures),
    Ingest(Receiver<Batch>),
    /// Follows a flush.
    Erase(Hole, Vec<Put>),
    /// Follows a flush, and looks from each of these keys.
    FindGaps(Vec<Bytes>),
    /// Follows a flush, so the tables hold every write that came before it.
    Export(Reader),
    /// Follows a flush, in the parent.
    Fork(Birth),
    /// A fork's first.
    BeBorn(Birth),
    SetSlots(Slots),
    BeginPurge,
}

#[derive(Clone)]
pub struct Queues {
    pub flushes: Arc<Queue>,
    pub compactions: Arc<Queue>,
    /// One thread takes these, so they are done in order.
    pub mends: Arc<Queue>,
    pub long_reads: Arc<Queue>,
    /// Freeing a large memtable takes a while. This thread never waits for the disk.
    pub frees: Arc<Queue>,
    pub scrubber: Thread,
}

pub struct Scheduler {
    pub tree: Tree,
    flusher: Mutex<Flusher>,
    /// The tasks, and whether a turn is queued or running for them.
    tasks: Mutex<(VecDeque<Task>, bool)>,
    pub compactors: Mutex<[Compactor; 3]>,
    /// How often the compactors have been called for since they last found nothing to do. They have a turn unless it is zero.
    calls: AtomicU64,
    reminded_at: Mutex<Instant>,
    purges: Schedule,
    /// Its safe point and its deletions may be old.
    pub is_behind: AtomicBool,
    pub queues: Queues,
    pub reporter: Arc<Reporter>,
    /// How many flushes [`Tree::version`] includes.
    pub flushed: AtomicU64,
    pub checkpointed: AtomicU64,
    /// The size of the last checkpoint that it wrote.
    pub checkpoint_bytes: AtomicUsize,
    /// The runs of the part that has most.
    pub runs: AtomicUsize,
    pub retention: Mutex<Retention>,
    /// For each part, the bytes of compaction that scans have earned since its last turn.
    pub earned: [AtomicU64; 3],
    /// The bytes in the memtables that take writes as of the last tick, and in those whose flush has yet to begin.
    pub fresh_bytes: AtomicUsize,
    pub waiting_bytes: AtomicUsize,
    /// The bytes that wait to be ingested.
    pub ingesting: AtomicUsize,
    /// How many are at [`Scheduler::holding_files`].
    holders: AtomicU64,
    pub closed: Arc<AtomicBool>,
    pub fault: OnceLock<StoreError>,
    /// The last that the node has given.
    pub logged: Mutex<Option<LogEnd>>,
    pub erased: AtomicU64,
    /// From a fork until it is told its slots. A crash may have the fork made again, so it must keep all that the fork needs.
    pub is_tied: AtomicBool,
    pub scrubbing: Scrubbing,
    pub reshaping: Reshaping,
    pub disk_waits: DiskWaits,
}

impl Scheduler {
    pub fn new(tree: Tree, purges: Schedule, queues: Queues, reporter: Arc<Reporter>) -> Scheduler {
        Scheduler {
            closed: tree.site.closed.clone(),
            tree,
            flusher: Mutex::default(),
            tasks: Mutex::default(),
            compactors: Mutex::new(Part::ALL.map(|part| Compactor::new(part, purges))),
            purges,
            calls: AtomicU64::new(0),
            reminded_at: Mutex::new(Instant::now()),
            scrubbing: Scrubbing::new(queues.scrubber.clone()),
            queues,
            reporter,
            flushed: AtomicU64::new(0),
            checkpointed: AtomicU64::new(0),
            checkpoint_bytes: AtomicUsize::new(0),
            runs: AtomicUsize::new(0),
            retention: Mutex::default(),
            earned: Default::default(),
            fresh_bytes: AtomicUsize::new(0),
            waiting_bytes: AtomicUsize::new(0),
            ingesting: AtomicUsize::new(0),
            holders: AtomicU64::new(0),
            fault: OnceLock::new(),
            logged: Mutex::default(),
            erased: AtomicU64::new(0),
            is_behind: false.into(),
            is_tied: AtomicBool::new(false),
            reshaping: Reshaping::default(),
            disk_waits: DiskWaits::default(),
        }
    }

    pub fn submit(self: &Arc<Self>, task: Task) {
        let mut tasks = self.tasks.lock().unwrap();
        tasks.0.push_back(task);
        let running = std::mem::replace(&mut tasks.1, true);
        drop(tasks);
        if !running {
            let scheduler = self.clone();
            self.queues.flushes.push(Box::new(move || scheduler.flush_turn()));
        }
    }

    /// The tasks wait for [`Scheduler::begin_with`].
    pub fn await_first_task(&self) {
        self.tasks.lock().unwrap().1 = true;
    }

    pub fn begin_with(self: Arc<Self>, task: Task) {
        self.tasks.lock().unwrap().0.push_front(task);
        self.queues.flushes.clone().push(Box::new(move || self.flush_turn()));
    }

    /// Has the compactors look for something to merge or drop.
    pub fn compact(self: &Arc<Self>) {
        if self.calls.fetch_add(1, SeqCst) == 0 {
            let scheduler = self.clone();
            self.queues.compactions.push(Box::new(move || scheduler.compaction_turn()));
        }
    }

    /// Called at every tick. Nothing else tells the compactors that the disk has become low, or has room for them again.
    pub fn remind_compactors(self: &Arc<Self>) {
        let mut reminded_at = self.reminded_at.lock().unwrap();
        if reminded_at.elapsed() >= if self.tree.site.space.is_low() { crate::space::RETRY } else { REMINDER } {
            *reminded_at = Instant::now();
            let is_due = self.tree.has_manifest() && self.tree.version().passes.purge.is_due(self.purges);
            if is_due && !self.is_behind.load(SeqCst) {
                self.submit(Task::BeginPurge);
            }
            self.compact();
        }
    }

    pub fn is_open(&self) -> bool {
        !self.closed.load(SeqCst) && self.fault.get().is_none() && !self.reporter.has_failed()
    }

    /// For work that keeps a version for long. The files that are replaced meanwhile go after it.
    pub fn holding_files<T>(self: &Arc<Self>, work: impl FnOnce() -> T) -> T {
        self.hold_files();
        let result = work();
        self.release_files();
        result
    }

    pub fn hold_files(&self) {
        self.holders.fetch_add(1, SeqCst);
    }

    pub fn release_files(self: &Arc<Self>) {
        self.holders.fetch_sub(1, SeqCst);
        self.compact();
    }

    /// Returns once a closed store has stopped touching its folder.
    pub fn wait_until_still(&self) {
        // A fault has been reported already.
        let _ = self.flusher.lock().unwrap().ingesting.take().map(|thread| thread.join());
        let _ = self.touching_folder(|| Ok(()));
        drop(self.compactors.lock());
    }

    pub fn fail(&self, fault: StoreError) {
        let _ = self.reporter.check::<()>(Err(self.fault.get_or_init(|| fault).clone()));
    }

    /// `None` if the store has stopped, or does so now.
    pub fn attempt<T>(&self, work: impl FnOnce() -> Result<T>) -> Option<T> {
        if !self.is_open() {
            return None;
        }
        work().map_err(|fault| self.fail(fault)).ok()
    }

    fn flush_turn(self: &Arc<Self>) -> bool {
        let mut flusher = self.flusher.lock().unwrap();
        let task = self.tasks.lock().unwrap().0.pop_front().expect("a turn is queued for a task");
        self.attempt(|| self.run(&mut flusher, task));
        let mut tasks = self.tasks.lock().unwrap();
        tasks.1 = !tasks.0.is_empty();
        tasks.1
    }

    fn run(self: &Arc<Self>, flusher: &mut Flusher, task: Task) -> Result<()> {
        match task {
            Task::Create => self.tree.create()?,
            Task::Flush(sealed, checkpoint, pressures) => {
                drop(pressures.until_begun);
                let _claim = self.tree.site.space.wait_to_flush(sealed.bytes as u64, &self.closed)?;
                self.waiting_bytes.fetch_sub(sealed.bytes, SeqCst);
                let (index, contents) = checkpoint.unzip();
                let contents = contents.map(Checkpoint::into_bytes);
                contents.iter().for_each(|bytes| self.checkpoint_bytes.store(bytes.len(), SeqCst));
                self.holding_files(|| flusher.flush(&self.tree, &sealed, contents).map(|()| self.count_runs()))?;
                self.flushed.fetch_add(1, SeqCst);
                self.checkpointed.fetch_max(index.unwrap_or(0), SeqCst);
            }
            Task::Ingest(batches) => flusher.ingesting = Some(ingest::start(self.clone(), batches)?),
            Task::Erase(range, puts) => {
                self.touching_folder(|| mend::erase(self, range, puts))?;
                self.erased.fetch_add(1, SeqCst);
            }
            Task::FindGaps(starts) => {
                _ = self.unless_damaged(self.holding_files(|| flusher.find_gaps(&self.tree, starts)))?
            }
            Task::Export(reader) => reader.start(self.clone())?,
            Task::Fork(birth) => birth.hand_on(),
            Task::BeBorn(birth) => birth.finish(self)?,
            Task::SetSlots(slots) => {
                fork::set_slots(&self.tree, slots)?;
                self.is_tied.store(false, SeqCst);
                self.compact();
            }
            Task::BeginPurge => {
                let safe_point = self.retention.lock().unwrap().safe_point;
                purge::begin(&self.tree, self.purges, safe_point)?;
                self.compact();
            }
        }
        Ok(())
    }

    fn compaction_turn(self: &Arc<Self>) -> bool {
        let calls = self.calls.load(SeqCst);
        // Whoever keeps them waiting calls for them afterwards.
        let may_work = !self.reshaping.awaits_compactors() && !self.is_examining() && self.tree.has_manifest();
        let mut compactors = may_work.then(|| self.compactors.lock().unwrap());
        let work = compactors.as_mut().and_then(|compactors| self.attempt(|| self.compact_once(compactors)));
        work == Some(true) || self.calls.fetch_sub(calls, SeqCst) > calls
    }

    /// Returns whether there may be more to do.
    fn compact_once(self: &Arc<Self>, compactors: &mut [Compactor; 3]) -> Result<bool> {
        if self.unless_damaged(self.tree.version().open_next_table())? != Some(false) {
            return Ok(true);
        }
        let may_go_on = || !self.closed.load(SeqCst) && !self.reshaping.awaits_compactors();
        let (mut retention, mut changed) = (self.retention.lock().unwrap().clone(), false);
        if self.reshaping.mends.load(SeqCst) > 0 {
            // A peer's earlier put of the same key may be on its way.
            retention.verdicts = Timestamp::NONE;
        }
        let runs = self.runs.load(SeqCst);
        let _pressure = self.tree.site.pacer.as_ref().map(|pacer| pacer.compacting(runs));
        for (compactor, earned) in compactors.iter_mut().zip(&self.earned) {
            compactor.earned += earned.swap(0, SeqCst);
            match self.unless_damaged(compactor.work(&self.tree, &retention, &may_go_on))? {
                Some(worked) => changed |= worked,
                None => compactor.abandon(&self.tree),
            }
        }
        if self.tree.version().has_unexamined_damage() {
            self.examine();
        }
        self.count_runs();
        let in_use = self.tree.remove_unused()? && self.holders.load(SeqCst) == 0;
        if in_use && !changed {
            // Only a read in progress can be using them.
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(changed || in_use)
    }

    pub fn unless_damaged<T>(self: &Arc<Self>, result: Result<T>) -> Result<Option<T>> {
        unless_damaged(result).inspect(|read| _ = read.is_none().then(|| self.examine()))
    }

    fn count_runs(&self) {
        self.runs.store(self.tree.version().runs.iter().map(Vec::len).max().unwrap_or(0), SeqCst);
    }
}
