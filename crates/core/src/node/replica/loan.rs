//! Lends a replica's state to another thread.
//!
//! Invariant: a state has one owner, the replica or a [`Job`].
//!
//! Two thirds of what a node applies is for groups that it follows, and nobody is waiting for that.
//! At each tick a follower lends its state out with the entries that have committed, and takes it back
//! at a later one. A follower that loses its leader takes it back as soon as it can. A busy leader lends
//! its state for a [`Shift`], and only that is ever waited for.

use super::Replica;
use super::election::STALL;
use super::shift::{LONGEST_SHIFT, Shift};
use super::state::{Absent, MAX_BACKLOG, State};
use crate::machine::Batch;
use crate::node::disk::Entry;
use crate::node::io::{Io, MS};
use crate::node::log;
use crate::rows::StoreError;
use leasehold_proto::*;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};

/// A job applies about this much at most.
const JOB_BYTES: usize = 4 << 20;

/// The same for entries that must first be read from the disk.
const REPLAY_BYTES: usize = 1 << 20;

struct Task {
    /// Until the replica takes it back.
    state: Option<Box<State>>,
    entries: Vec<Entry>,
    shift: Option<Shift>,
    outcome: Option<Result<Option<Batch>, StoreError>>,
}

impl Task {
    fn run(&mut self) {
        if let (Some(state), None) = (&mut self.state, &self.outcome) {
            let applied = state.apply(std::mem::take(&mut self.entries).iter(), usize::MAX);
            self.outcome = Some(applied.and_then(|()| self.shift.take().map(|shift| shift.work(state)).transpose()));
        }
    }
}

fn lock(task: &Mutex<Task>) -> MutexGuard<'_, Task> {
    task.lock().expect("a job that panics ends the node")
}

/// Work that the driver must run, on any thread and in any order.
pub struct Job {
    task: Arc<Mutex<Task>>,
    /// Clients wait for a leader's job, so the driver runs it at once, and polls the node when it is done.
    pub for_shift: bool,
}

impl Job {
    pub fn run(self) {
        lock(&self.task).run();
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Job").field("for_shift", &self.for_shift).finish_non_exhaustive()
    }
}

/// What a replica knows of a state that a job has.
pub(super) struct Loan {
    task: Arc<Mutex<Task>>,
    for_shift: bool,
    since: u64,
    /// It had stalled already.
    stalled: bool,
    pub applied: u64,
    pub checkpointed: u64,
}

impl Loan {
    pub fn is_stalled(&self, now: u64) -> bool {
        self.stalled || now > self.since + STALL
    }

    /// Waits while the job is running.
    pub fn activity(&self, now: LeaseTime) -> Activity {
        lock(&self.task).state.as_ref().map(|state| state.machine.activity(now)).unwrap_or_default()
    }
}

impl Replica {
    /// `None` if it has no usable store.
    pub(super) fn applied(&self) -> Option<u64> {
        match &self.state {
            Ok(state) => Some(state.applied),
            Err(Absent::Lent(loan)) => Some(loan.applied),
            Err(Absent::Unusable(_)) => None,
        }
    }

    /// The node itself follows the meta group's map, so that state stays at hand.
    pub(super) fn applies_in_background(&self, io: &Io) -> bool {
        io.tuning.background_apply && self.group != META && self.leader().is_some_and(|leader| leader != io.id)
    }

    /// Whether all that it has yet to apply is in memory.
    pub(super) fn has_cached_backlog(&self) -> bool {
        self.applied().is_some_and(|applied| applied + 1 >= self.log().first_cached())
    }

    /// Whether its state is at hand, behind the commit index, and ready for more.
    pub(super) fn can_apply(&self) -> bool {
        self.state.as_ref().is_ok_and(|state| state.applied < self.committed() && state.backlog <= MAX_BACKLOG)
    }

    pub(super) fn is_on_shift(&self) -> bool {
        matches!(self.state, Err(Absent::Lent(Loan { for_shift: true, .. })))
    }

    /// Whether its state has been lent, and the job is done.
    pub(super) fn is_back(&self) -> bool {
        matches!(&self.state, Err(Absent::Lent(loan)) if loan.task.try_lock().is_ok_and(|task| task.outcome.is_some()))
    }

    pub(super) fn lend_to_apply(&mut self, io: &mut Io) {
        // Until then the cache may hold entries that this round's input has replaced.
        self.persist(io);
        let Some(applied) = self.applied().filter(|_| self.applies_in_background(io) && self.can_apply()) else {
            return;
        };
        if self.has_cached_backlog() {
            return self.lend(io, None);
        }
        match self.replay.poll(io, self.group, self.raft.store(), applied + 1, REPLAY_BYTES) {
            Ok(Some(mut entries)) => {
                entries.retain(|entry| entry.index <= self.committed());
                self.lend_with(io, entries, None);
            }
            Ok(None) => {}
            Err(error) => self.fail(io, error),
        }
    }

    pub(super) fn lend(&mut self, io: &mut Io, shift: Option<Shift>) {
        let Ok(state) = &self.state else { return };
        let (mut bytes, can_apply) = (0, self.can_apply());
        let committed = (state.applied + 1..=self.committed()).map_while(|index| self.log().cached(index));
        let fitting = committed.take_while(|entry| {
            let fits = can_apply && bytes < JOB_BYTES;
            bytes += log::size(entry);
            fits
        });
        self.lend_with(io, fitting.cloned().collect(), shift);
    }

    fn lend_with(&mut self, io: &mut Io, entries: Vec<Entry>, shift: Option<Shift>) {
        let (Ok(state), Some(id), for_shift) = (&self.state, self.store_id(), shift.is_some()) else { return };
        if !io.is_lent(id) {
            io.lent.retain(|_, alive| alive.strong_count() > 0);
            io.lent.insert(id, Arc::downgrade(&state.alive));
        }
        let task = Arc::new(Mutex::new(Task { state: None, entries, shift, outcome: None }));
        let (stalled, applied, checkpointed) = (state.is_stalled(io.now), state.applied, state.checkpointed);
        let loan = Loan { task: task.clone(), for_shift, since: io.now, stalled, applied, checkpointed };
        lock(&task).state = std::mem::replace(&mut self.state, Err(Absent::Lent(loan))).ok();
        io.outputs.jobs.push(Job { task, for_shift });
    }

    /// Takes the state back if its job is done, or if its shift has lasted too long.
    pub(super) fn reclaim(&mut self, io: &mut Io) {
        let Err(Absent::Lent(loan)) = &self.state else { return };
        if self.is_back() || loan.for_shift && io.now >= loan.since + LONGEST_SHIFT {
            self.take_back(io);
        } else if self.is_leader() && !loan.for_shift {
            io.wake_at((io.now / MS + 1) * MS, self.group);
        }
    }

    /// Ends a shift now: waits for it, or works it here if it has not begun.
    pub(super) fn recall(&mut self, io: &mut Io) {
        if self.is_on_shift() {
            self.take_back(io);
        }
    }

    fn take_back(&mut self, io: &mut Io) {
        let Err(Absent::Lent(loan)) = &self.state else { return };
        let mut task = lock(&loan.task);
        task.run();
        let (state, outcome) = task.state.take().zip(task.outcome.take()).expect("it has just run");
        drop(task);
        self.state = Ok(state);
        match outcome {
            // A leader that has ended meanwhile drops what it concluded.
            Ok(Some(batch)) if self.is_serving() => self.send_batch(io, batch),
            Ok(_) => {}
            Err(error) => self.fail(io, error),
        }
    }
}
