//! Puts a peer's rows in the place of a hole's remains.
//!
//! Invariant: a hole closes only if all its remains were written before the mend began, so the peer's rows cover them.
//!
//! The rows go to new tables as they arrive, and one write of the manifest installs those as a run. A crash before that
//! leaves litter, and the hole. The run goes below every other that has keys in the hole, since those have later writes.
//! It goes no lower, or a small run under a large one would have the whole part compacted.

use super::examiner;
use super::export::hole_in;
use super::ingest::{self, Filling};
use super::part::Part;
use super::ranges::{Range, Ranges};
use super::run::Run;
use super::scheduler::Scheduler;
use crate::error::Result;
use crate::os;
use bytes::Bytes;
use leasehold_machine::holes::{self, Batch};
use leasehold_machine::rows::{Hole, Put, StoreError};
use std::cmp::Reverse;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

const MILESTONE_BYTES: usize = 1 << 20;

/// Rows on their way into one part.
pub struct Fetched {
    part: Part,
    /// Holes with a lower serial number are older than the mend.
    serial: u64,
    filling: Filling,
    /// A key after every [`MILESTONE_BYTES`], and the bytes so far.
    milestones: Vec<Bytes>,
    bytes: usize,
}

impl Fetched {
    pub fn new(scheduler: &Scheduler, part: Part, serial: u64) -> Fetched {
        Fetched { part, serial, filling: Filling::new(&scheduler.tree.site), milestones: Vec::new(), bytes: 0 }
    }

    pub fn add(&mut self, mut batch: Batch) -> Result<()> {
        batch.puts.retain(|put| Part::of(put.space, &put.key) == self.part);
        self.bytes += ingest::bytes(&batch.puts);
        if self.bytes / MILESTONE_BYTES > self.milestones.len() {
            self.milestones.extend(batch.puts.last().map(|put| Bytes::copy_from_slice(&put.key)));
        }
        self.filling.add_batch(batch)
    }

    /// The rows must be those of all of `ranges`. Any others are left out. Returns where it has taken them.
    pub fn install(self, scheduler: &Arc<Scheduler>, ranges: &Ranges) -> Result<Ranges> {
        let Fetched { part, serial, filling, milestones, .. } = self;
        let mut mended = Ranges::default();
        let mut filled = filling.finish()?;
        let mut run = filled.runs[part as usize].pop().unwrap_or_default();
        scheduler.reshape(part, |shape| {
            shape.written.extend(run.tables().cloned());
            shape.values = filled.values;
            let older = shape.holes.0.iter().filter(|hole| hole.serial < serial);
            mended = Ranges::from_iter(older.flat_map(|hole| ranges.within(&hole.range).iter().collect::<Vec<_>>()));
            run.cut(&run.span().without(&mended));
            let mut place = shape.runs.len();
            while place > 0 && !shape.runs[place - 1].may_have_keys_in_any(&mended)? {
                place -= 1;
            }
            shape.runs.insert(place, run);
            let before = |key| milestones.partition_point(|milestone| milestone < &key);
            let is_large = |stretch: &Range| before(stretch.end.clone()) >= before(stretch.start.clone()) + 2;
            shape.holes.cover(&mended.without(&filled.holes[part as usize]), serial, is_large);
            Ok(())
        })?;
        Ok(mended)
    }

    fn discard(self, scheduler: &Arc<Scheduler>) -> Result<()> {
        let filled = self.filling.finish()?;
        scheduler.tree.adopt(filled.runs.iter().flatten().flat_map(Run::tables), &filled.values);
        Ok(())
    }
}

/// The reactor's end. A thread of its own does the work.
pub struct Mend {
    scheduler: Arc<Scheduler>,
    /// `None` is the commit. The backlog bounds what it holds.
    batches: Sender<Option<Batch>>,
    /// With what is still open where it has taken rows.
    outcome: Arc<OnceLock<Result<Vec<Hole>>>>,
}

impl Mend {
    pub fn begin(scheduler: Arc<Scheduler>, Hole { part, start, end }: Hole) -> Mend {
        let ((batches, receiver), serial) = (channel(), scheduler.tree.site.caches.new_id());
        let mend = Mend { scheduler: scheduler.clone(), batches, outcome: Arc::default() };
        let outcome = mend.outcome.clone();
        scheduler.reshaping.mends.fetch_add(1, SeqCst);
        let started = os::spawn_in_background("fetch", move || {
            let mut batches = receiver.iter().inspect(|batch: &Option<Batch>| {
                scheduler.ingesting.fetch_sub(batch.as_ref().map_or(0, |it| ingest::bytes(&it.puts)), SeqCst);
            });
            let fetched = Fetched::new(&scheduler, part, serial);
            let _ = outcome.set(scheduler.reporter.check(run(&scheduler, fetched, start..end, &mut batches)));
            scheduler.reshaping.mends.fetch_sub(1, SeqCst);
            scheduler.compact();
            batches.for_each(drop);
        });
        if let Err(fault) = started {
            mend.scheduler.fail(fault);
        }
        mend
    }
}

/// Rows that make no sense end the mend, and not the store.
fn run(
    scheduler: &Arc<Scheduler>,
    mut fetched: Fetched,
    range: Range,
    batches: &mut impl Iterator<Item = Option<Batch>>,
) -> Result<Vec<Hole>> {
    let wait_while = |is_early: &dyn Fn() -> bool| {
        while is_early() && scheduler.is_open() {
            std::thread::sleep(Duration::from_millis(5));
        }
    };
    wait_while(&|| !scheduler.tree.has_manifest());
    let error = loop {
        let added = match batches.next() {
            Some(Some(batch)) => scheduler.touching_folder(|| fetched.add(batch)),
            None => Err(StoreError::Damaged("it was abandoned".into())),
            Some(None) => {
                // The peer may have dropped the rows that are a fork's.
                wait_while(&|| scheduler.is_tied.load(SeqCst));
                // With the peer's rows on top, what is left of the hole may have nothing more to hide.
                let (part, ranges) = (fetched.part, Ranges::from(range));
                let mut taken = Ranges::default();
                let install = || {
                    taken = fetched.install(scheduler, &ranges)?;
                    examiner::heal(scheduler, |of, hole| of == part && ranges.overlaps(&hole.range))?;
                    let open = scheduler.tree.version().holes[part as usize].ranges();
                    taken = taken.without(&taken.without(&open));
                    Ok(())
                };
                scheduler.holding_files(|| scheduler.touching_folder(install))?;
                return Ok(taken.iter().map(|range| hole_in(part, range)).collect());
            }
        };
        if let Err(error) = added {
            break error;
        }
    };
    if let StoreError::Damaged(_) = error {
        scheduler.touching_folder(|| fetched.discard(scheduler))?;
    }
    Err(error)
}

impl holes::Mend for Mend {
    fn add(&mut self, batch: Batch) {
        self.scheduler.ingesting.fetch_add(ingest::bytes(&batch.puts), SeqCst);
        // The thread is missing only after a fault.
        let _ = self.batches.send(Some(batch));
    }

    fn commit(&mut self) {
        let _ = self.batches.send(None);
    }

    fn poll(&mut self) -> Poll<Result<()>> {
        let fault = self.scheduler.fault.get().cloned().map(Err);
        fault.or_else(|| self.outcome.get().cloned()).map_or(Poll::Pending, |outcome| Poll::Ready(outcome.map(drop)))
    }

    fn kept_open(&self) -> Vec<Hole> {
        self.outcome.get().into_iter().flatten().flatten().cloned().collect()
    }
}

/// Removes all that the runs and holes have in a range, and puts these rows of it there in the same write of the manifest.
pub fn erase(scheduler: &Arc<Scheduler>, Hole { part, start, end }: Hole, mut puts: Vec<Put>) -> Result<()> {
    let place = |put: &Put| (put.key.clone(), Reverse(put.space.version(&put.value)));
    puts.reverse();
    puts.sort_by_key(place);
    puts.dedup_by_key(|put| place(put));
    let (mut filling, range) = (Filling::new(&scheduler.tree.site), Ranges::from(start..end));
    filling.add_batch(Batch { puts, holes: Vec::new() })?;
    let mut filled = filling.finish()?;
    scheduler.reshape(part, |shape| {
        shape.runs.iter_mut().for_each(|run| run.cut(&range));
        shape.holes.close(&range);
        let run = filled.runs[part as usize].pop().unwrap_or_default();
        (shape.written, shape.values) = (run.tables().cloned().collect(), filled.values);
        shape.runs.insert(0, run);
        Ok(())
    })
}
