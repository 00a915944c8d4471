//! Reads all the stores' files from the disk once in a period, so that damage is found while the peers' copies are sound.
//!
//! Invariant: a pass ends only once every value and entry that the store had at its start has been checked, or is gone.
//!
//! A pass marks each table as due, and the manifest keeps the marks through a restart. A table is checked together with the
//! values that it points to. A compaction moves pointers and reads no value, so its output is due while any input is.
//! One thread serves the node. It takes a table whenever a pass falls behind its even pace, and reads that slowly.

use super::part::Part;
use super::purge::Purge;
use super::scheduler::Scheduler;
use super::version::Version;
use super::{Schedulers, examiner, verify};
use crate::error::{Result, unless_damaged};
use crate::os;
use leasehold_machine::holes::Scrub;
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle, Thread};
use std::time::{Duration, Instant, SystemTime};

/// A pass is to take this many sixths of the period.
const PASS_SIXTHS: u64 = 5;

/// While it reads a table. A node with much data adds twice the rate that its period needs.
const BYTES_PER_SEC: u64 = 8 << 20;
const HURRIED_BYTES_PER_SEC: u64 = 400 << 20;

const IDLE: Duration = Duration::from_secs(1);
/// While a store is being created or examined.
const SOON: Duration = Duration::from_millis(5);

/// When the last pass began, and when the last one ended, in milliseconds since 1970.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Passes {
    pub began_at: u64,
    pub ended_at: u64,
    pub is_under_way: bool,
    pub purge: Purge,
}

impl Passes {
    /// All that a new store has is freshly written.
    pub fn of_new_store() -> Passes {
        Passes { began_at: now(), purge: Purge::as_of(SystemTime::now()), ..Passes::default() }
    }
}

fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}

/// Of one store.
pub struct Scrubbing {
    /// How many hurried passes have been asked for, and how many of those calls the last pass to begin and to end had seen.
    asked: AtomicU64,
    begun: AtomicU64,
    ended: AtomicU64,
    pub found: AtomicU64,
    thread: Thread,
}

impl Scrubbing {
    pub fn new(thread: Thread) -> Scrubbing {
        let (asked, begun, ended, found) = Default::default();
        Scrubbing { asked, begun, ended, found, thread }
    }

    pub fn hurry(&self) {
        self.asked.fetch_add(1, SeqCst);
        self.thread.unpark();
    }

    fn is_hurried(&self) -> bool {
        self.ended.load(SeqCst) < self.asked.load(SeqCst)
    }
}

pub fn progress(scheduler: &Scheduler) -> Scrub {
    let scrubbing = &scheduler.scrubbing;
    let (is_hurried, has_begun) =
        (scrubbing.is_hurried(), scrubbing.begun.load(SeqCst) == scrubbing.asked.load(SeqCst));
    let version = scheduler.tree.version();
    let (mut done_bytes, mut total_bytes) = (0, 0);
    for table in version.runs.iter().flatten().flat_map(|run| run.tables()) {
        let bytes = table.summary.bytes_with_values();
        total_bytes += bytes;
        done_bytes += if has_begun && !table.is_due.load(SeqCst) { bytes } else { 0 };
    }
    let (ended_at, found) = (version.passes.ended_at / 1_000, scrubbing.found.load(SeqCst));
    Scrub { is_hurried, done_bytes, total_bytes, ended_at, found }
}

/// Dropping it ends the thread.
pub struct Scrubber {
    stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Scrubber {
    pub fn start(schedulers: Schedulers, period: Duration) -> Result<Scrubber> {
        let stop = Arc::<AtomicBool>::default();
        let rounds = Rounds { schedulers, period: (period.as_millis() as u64).max(1), stop: stop.clone() };
        Ok(Scrubber { stop, thread: Some(os::spawn_in_background("scrub", move || rounds.run())?) })
    }

    pub fn thread(&self) -> Thread {
        self.thread.as_ref().expect("it is taken only by the drop").thread().clone()
    }
}

impl Drop for Scrubber {
    fn drop(&mut self) {
        self.stop.store(true, SeqCst);
        self.thread().unpark();
        // A thread that panicked has said so already.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

struct Rounds {
    schedulers: Schedulers,
    period: u64,
    stop: Arc<AtomicBool>,
}

impl Rounds {
    fn stores(&self) -> Vec<Arc<Scheduler>> {
        let stores = self.schedulers.lock().unwrap();
        stores.values().filter_map(Weak::upgrade).filter(|store| store.is_open()).collect()
    }

    fn is_any_hurried(&self) -> bool {
        self.stores().iter().any(|store| store.scrubbing.is_hurried())
    }

    fn run(&self) {
        let mut rest = IDLE;
        loop {
            thread::park_timeout(rest.min(Duration::from_millis(self.period / 100)));
            if self.stop.load(SeqCst) {
                return;
            }
            let stores = self.stores();
            let bytes: u64 = stores.iter().map(|store| progress(store).total_bytes).sum();
            let rate = BYTES_PER_SEC + 2_000 * bytes / self.period;
            rest = IDLE;
            for store in stores {
                store.heal_if_due();
                if store.scrubbing.is_hurried() || !self.is_any_hurried() {
                    rest =
                        rest.min(store.attempt(|| unless_damaged(self.step(&store, rate))).flatten().unwrap_or(IDLE));
                }
            }
        }
    }

    /// Returns how long the store can be left alone.
    fn step(&self, store: &Arc<Scheduler>, rate: u64) -> Result<Duration> {
        if !store.tree.has_manifest() {
            return Ok(SOON);
        }
        let (scrubbing, passes) = (&store.scrubbing, store.tree.version().passes);
        // A clock that has gone back makes a pass early, and never late.
        let (asked, elapsed) = (scrubbing.asked.load(SeqCst), now().abs_diff(passes.began_at));
        if scrubbing.begun.load(SeqCst) < asked || !passes.is_under_way && elapsed >= self.period {
            store.tree.amend(|version| {
                version.tables().for_each(|table| table.is_due.store(true, SeqCst));
                version.passes = Passes { began_at: now(), is_under_way: true, ..version.passes };
            });
            scrubbing.begun.store(asked, SeqCst);
            return Ok(Duration::ZERO);
        }
        let Scrub { is_hurried, done_bytes, total_bytes, .. } = progress(store);
        let share = elapsed as f64 * 6.0 / (self.period * PASS_SIXTHS) as f64;
        if !passes.is_under_way
            || !is_hurried && done_bytes < total_bytes && done_bytes as f64 > share * total_bytes as f64
        {
            return Ok(IDLE);
        } else if store.is_examining() {
            return Ok(SOON);
        }
        store.holding_files(|| self.check_next(store, rate)).map(|()| Duration::ZERO)
    }

    fn check_next(&self, store: &Arc<Scheduler>, rate: u64) -> Result<()> {
        let version = store.tree.version();
        let runs =
            Part::ALL.into_iter().flat_map(|part| version.runs[part as usize].iter().map(move |run| (part, run)));
        let tables = runs.flat_map(|(part, run)| run.tables().map(move |table| (part, run, table)));
        // The oldest are the least likely to be compacted before their turn.
        let next =
            tables.filter(|(.., table)| table.is_due.load(SeqCst)).min_by_key(|(.., table)| table.summary.number);
        let Some((part, run, table)) = next else { return end_pass(store) };
        let (table, counted, values) = (table.clone(), run.counted(&run.span()), version.values.clone());
        drop(version);
        let mut turn = Instant::now();
        let mut pace = |bytes: usize| {
            let rate = if self.is_any_hurried() { HURRIED_BYTES_PER_SEC } else { rate };
            turn = Instant::now().max(turn + Duration::from_secs_f64(bytes as f64 / rate as f64));
            let pause = store.tree.site.pacer.as_ref().map_or(Duration::ZERO, |pacer| pacer.pause());
            thread::sleep(turn.saturating_duration_since(Instant::now()).max(pause));
            store.is_open() && !self.stop.load(SeqCst)
        };
        let Some(bad_values) = verify::table(&table, &counted, &values, &mut pace)? else {
            store.examine();
            return Ok(());
        };
        store.touching_folder(|| {
            store.finding(|| examiner::open_holes(store, part, &bad_values))?;
            table.is_due.store(false, SeqCst);
            if store.scrubbing.is_hurried() || store.tree.site.space.is_spent() {
                Ok(())
            } else {
                store.tree.commit(None, |_| ())
            }
        })
    }
}

fn end_pass(store: &Arc<Scheduler>) -> Result<()> {
    store.touching_folder(|| {
        // Its own next try may be half a minute away.
        examiner::heal(store, |_, _| true)?;
        let found = store.tree.check_small_files()?;
        store.scrubbing.found.fetch_add(found, SeqCst);
        let end = |version: &mut Version| (version.passes.ended_at, version.passes.is_under_way) = (now(), false);
        // Trimming the log, which makes room, may wait for this pass.
        if found == 0 && store.tree.site.space.is_spent() {
            store.tree.amend(end)
        } else {
            store.tree.commit(None, end)?
        }
        store.scrubbing.ended.store(store.scrubbing.begun.load(SeqCst), SeqCst);
        Ok(())
    })
}
