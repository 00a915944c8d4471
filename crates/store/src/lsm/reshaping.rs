//! Gives their turns to those who open and close a store's holes.
//!
//! Invariant: one of them works at a time, and no compaction of its part is under way when it changes the runs.
//!
//! Flushes only add runs on top, so they go on meanwhile.

use super::examiner;
use super::part::Part;
use super::quarantine::Holes;
use super::run::Run;
use super::scheduler::Scheduler;
use super::table::Table;
use super::values::ValueFiles;
use crate::error::Result;
use leasehold_machine::rows::StoreError;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// A store tries its holes again after a wait that doubles between these.
const HEALING_WAITS: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(30)];

/// One part, while its holes are being opened or closed.
pub struct Shape {
    pub runs: Vec<Run>,
    pub holes: Holes,
    /// New files, whether or not the change has a use for them.
    pub written: Vec<Arc<Table>>,
    pub values: ValueFiles,
}

pub struct Reshaping {
    /// Held by whoever opens or closes holes, and by the scrubber while it changes the folder.
    folder_turn: Mutex<()>,
    /// How many wait for the compactors to stand back.
    reshapers: AtomicU64,
    /// Mends that have begun, and may yet be installed.
    pub mends: AtomicU64,
    /// How often the examiner has been called for, and how many of those calls it has dealt with.
    alarms: AtomicU64,
    examined: AtomicU64,
    /// When it next tries to close its holes by itself, and how long it waited for that.
    healing: Mutex<(Instant, Duration)>,
}

impl Default for Reshaping {
    fn default() -> Reshaping {
        let (folder_turn, reshapers, mends, alarms, examined) = Default::default();
        Reshaping {
            folder_turn,
            reshapers,
            mends,
            alarms,
            examined,
            healing: Mutex::new((Instant::now(), HEALING_WAITS[0])),
        }
    }
}

impl Reshaping {
    pub fn awaits_compactors(&self) -> bool {
        self.reshapers.load(SeqCst) > 0
    }
}

impl Scheduler {
    /// Queues work for the node's mending thread.
    fn mend(self: &Arc<Self>, work: impl FnOnce(&Arc<Scheduler>) -> Result<()> + Send + 'static) {
        let mut task = Some((self.clone(), work));
        self.queues.mends.push(Box::new(move || {
            let (scheduler, work) = task.take().expect("the task runs once");
            // It may find a table damaged that it has only just written.
            let work = || scheduler.unless_damaged(scheduler.touching_folder(|| work(&scheduler)));
            scheduler.attempt(|| scheduler.holding_files(work));
            false
        }));
    }

    /// Has the examiner look at the tables and values that have failed a read.
    pub fn examine(self: &Arc<Self>) {
        let alarm = self.reshaping.alarms.fetch_add(1, SeqCst) + 1;
        self.mend(move |scheduler| {
            let alarms = scheduler.reshaping.alarms.load(SeqCst);
            if scheduler.reshaping.examined.load(SeqCst) < alarm && scheduler.tree.has_manifest() {
                scheduler.finding(|| examiner::examine(scheduler))?;
                scheduler.reshaping.examined.store(alarms, SeqCst);
            }
            Ok(())
        });
    }

    pub fn is_examining(&self) -> bool {
        self.reshaping.examined.load(SeqCst) < self.reshaping.alarms.load(SeqCst)
    }

    /// For work that may open holes. Those that need no peer are closed again.
    pub fn finding(self: &Arc<Self>, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let (serial, found) = (self.tree.site.caches.new_id(), self.scrubbing.found.load(SeqCst));
        work()?;
        if self.scrubbing.found.load(SeqCst) == found {
            return Ok(());
        }
        *self.reshaping.healing.lock().unwrap() = (Instant::now() + HEALING_WAITS[0], HEALING_WAITS[0]);
        examiner::heal(self, |_, hole| hole.serial > serial)
    }

    pub fn heal_if_due(self: &Arc<Self>) {
        let (due, wait) = &mut *self.reshaping.healing.lock().unwrap();
        if *due <= Instant::now() && self.tree.has_manifest() && self.tree.version().has_holes() {
            *wait = HEALING_WAITS[1].min(*wait * 2);
            *due = Instant::now() + *wait;
            self.mend(|scheduler| examiner::heal(scheduler, |_, _| true));
        }
    }

    /// Makes a change to a part's runs and holes durable. Compactions stand back meanwhile, and flushes go on.
    pub fn reshape(self: &Arc<Self>, part: Part, change: impl FnOnce(&mut Shape) -> Result<()>) -> Result<()> {
        self.reshaping.reshapers.fetch_add(1, SeqCst);
        let mut compactors = self.compactors.lock().unwrap();
        compactors[part as usize].abandon(&self.tree);
        let version = self.tree.version();
        let (runs, holes) = (version.runs[part as usize].clone(), version.holes[part as usize].clone());
        let (count, mut shape) = (runs.len(), Shape { runs, holes, written: Vec::new(), values: ValueFiles::new() });
        let changed = change(&mut shape).and_then(|()| {
            self.tree.adopt(shape.written.iter(), &shape.values);
            let logged = *self.logged.lock().unwrap();
            self.tree.commit(None, |version| {
                let runs = &mut version.runs[part as usize];
                runs.splice(runs.len() - count.., shape.runs.into_iter().filter(|run| run.bytes() > 0));
                shape.values.into_values().for_each(|extent| version.add_values(extent));
                (version.holes[part as usize], version.logged) = (shape.holes, version.logged.max(logged));
                (version.gaps, version.reshapes) = (Arc::default(), version.reshapes + 1);
            })
        });
        drop((compactors, version, shape.written));
        self.reshaping.reshapers.fetch_sub(1, SeqCst);
        self.compact();
        changed
    }

    /// Fails once the store has stopped.
    pub fn touching_folder(&self, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let _turn = self.reshaping.folder_turn.lock().unwrap();
        if self.is_open() { work() } else { Err(StoreError::Damaged("it has been closed".into())) }
    }
}
