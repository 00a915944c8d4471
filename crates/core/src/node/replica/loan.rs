//! Lets a follower apply its entries on another thread.
//!
//! Invariant: a state has one owner, the replica or a [`Job`], so nothing waits for a lock.
//!
//! Two thirds of what a node applies is for groups that it follows, and nobody is waiting for that.
//! At each tick a follower lends its state out with the entries that have committed, and takes it back
//! at a later one. A follower that loses its leader takes it back as soon as it can.

use super::Replica;
use super::election::STALL;
use super::state::{Absent, MAX_BACKLOG, State};
use crate::node::disk::Entry;
use crate::node::io::{Io, MS};
use crate::node::log;
use crate::rows::StoreError;
use leasehold_proto::*;
use std::fmt;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

/// A job applies about this much at most.
const JOB_BYTES: usize = 4 << 20;

/// Work that the driver must run, on any thread and in any order. The node notices when it is done.
pub struct Job {
    state: Box<State>,
    entries: Vec<Entry>,
    done: SyncSender<Result<Box<State>, StoreError>>,
}

impl Job {
    pub fn run(mut self) {
        let applied = self.state.apply(self.entries.iter(), usize::MAX);
        // The replica may have given this state up meanwhile.
        let _ = self.done.send(applied.map(|()| self.state));
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a job of {} entries", self.entries.len())
    }
}

/// What a replica knows of a state that a job has.
pub(super) struct Loan {
    done: Receiver<Result<Box<State>, StoreError>>,
    since: u64,
    /// It had stalled already.
    stalled: bool,
    pub applied: u64,
    pub checkpointed: u64,
    pub activity: Activity,
}

impl Loan {
    pub fn is_stalled(&self, now: u64) -> bool {
        self.stalled || now > self.since + STALL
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
        io.tuning.background_apply
            && self.group != META
            && self.leader().is_some_and(|leader| leader != io.id)
            && self.applied().is_some_and(|applied| applied + 1 >= self.log().first_cached())
    }

    pub(super) fn lend(&mut self, io: &mut Io) {
        // Until then the cache may hold entries that this round's input has replaced.
        self.persist(io);
        let (Ok(state), Some(id)) = (&self.state, self.store_id()) else { return };
        if !self.applies_in_background(io) || state.backlog > MAX_BACKLOG {
            return;
        }
        let mut bytes = 0;
        let committed = (state.applied + 1..=self.committed()).map_while(|index| self.log().cached(index));
        let fitting = committed.take_while(|entry| {
            let fits = bytes < JOB_BYTES;
            bytes += log::size(entry);
            fits
        });
        let entries: Vec<Entry> = fitting.cloned().collect();
        if entries.is_empty() {
            return;
        }
        io.lent.retain(|_, alive| alive.strong_count() > 0);
        io.lent.insert(id, Arc::downgrade(&state.alive));
        let (sender, done) = sync_channel(1);
        let loan = Loan {
            done,
            since: io.now,
            stalled: state.is_stalled(io.now),
            applied: state.applied,
            checkpointed: state.checkpointed,
            activity: state.machine.activity(self.clock.now(io.now)),
        };
        if let Ok(state) = std::mem::replace(&mut self.state, Err(Absent::Lent(loan))) {
            io.outputs.jobs.push(Job { state, entries, done: sender });
        }
    }

    pub(super) fn reclaim(&mut self, io: &mut Io) {
        let Err(Absent::Lent(loan)) = &self.state else { return };
        match loan.done.try_recv() {
            Ok(Ok(state)) => self.state = Ok(state),
            Ok(Err(error)) => self.fail(io, error),
            Err(_) if self.is_leader() => io.wake_at((io.now / MS + 1) * MS, self.group),
            Err(_) => {}
        }
    }
}
