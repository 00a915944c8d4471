//! Applies committed entries, takes checkpoints and trims the log.
//!
//! Invariant: the durable checkpoint and the durable log after it always make up the whole state.
//!
//! A checkpoint is asked for only at an entry that is durable here, and the log is trimmed only up to
//! a checkpoint that is. A replica whose store fails keeps its log, so it still votes and
//! acknowledges. It deletes nothing before a peer's snapshot has arrived: the same full disk may have
//! stopped them all.

use super::Replica;
use super::state::{MAX_BACKLOG, State};
use crate::node::Event;
use crate::node::disk::{Change, Opened, StoreId};
use crate::node::io::{Io, MS};
use crate::node::record::{CheckpointHeader, LogEnd};
use crate::rows::StoreError;
use leasehold_proto::*;

/// A replica applies about this much in a round, so that replaying a long log holds nothing else up.
pub(super) const APPLY_BYTES: usize = 256 << 10;

/// For a follower that is catching up, a leader keeps this many times the usual log, and as much as its snapshot.
const CATCH_UP_FACTOR: u64 = 32;

/// A damaged replica that has had no leader to copy from for this long tries its own store again.
const REOPEN: u64 = 5_000 * MS;

impl Replica {
    pub fn applied_map(&self) -> Option<&ClusterMap> {
        self.state.as_ref().ok()?.machine.cluster_map()
    }

    /// A leader that can send a snapshot has been heard.
    pub(super) fn postpone_reopening(&mut self, io: &Io) {
        self.reopen_at = io.now + REOPEN;
    }

    pub(super) fn open_store(&mut self, io: &mut Io) {
        self.postpone_reopening(io);
        if let Some(id) = self.store_id()
            && let Err(error) = self.try_open_store(io, id)
        {
            self.give_up_store(io, error);
        }
    }

    fn give_up_store(&mut self, io: &mut Io, error: StoreError) {
        self.state = Err(format!("its store is damaged: {error}"));
        match error {
            StoreError::Damaged(error) => io.outputs.events.push(Event::Damaged { group: self.group, error }),
            StoreError::Fatal(why) => io.disk.stop(&why),
        }
    }

    fn try_open_store(&mut self, io: &mut Io, id: StoreId) -> Result<(), StoreError> {
        let Opened { store, checkpoint } = io.disk.open(id)?;
        let (state, at) = State::restore(io, self.group, store, checkpoint.as_deref())?;
        if self.log().at(at.index) != Some(at) {
            return Err(StoreError::Damaged(format!("its checkpoint, at entry {}, does not meet its log", at.index)));
        }
        self.raft.raft_log.commit_to(at.index);
        self.state = Ok(Box::new(state));
        Ok(())
    }

    /// The replica answers nothing more from its store. If that is damaged it asks for a snapshot, and otherwise the node stops.
    pub(super) fn fail(&mut self, io: &mut Io, error: StoreError) {
        if self.has_store() {
            self.give_up_store(io, error);
            self.postpone_reopening(io);
        }
        self.step_down(io, "its store is damaged");
    }

    /// For a store that reads well, but may hold what the group's log does not.
    pub(super) fn discard_store(&mut self, io: &mut Io) {
        self.fail(io, StoreError::Damaged("it may hold commits that the group has given up".into()));
        let old = self.store_id();
        (self.generation, self.unsaved) = (None, true);
        self.persist(io);
        self.retired.extend(old.map(|old| (self.last_write, old)));
    }

    /// Entries that a majority has are applied even before they are durable here. After a crash the
    /// store may then hold rows from beyond the log, which replaying the log again makes right.
    pub(super) fn apply(&mut self, io: &mut Io) {
        if let Err(error) = self.try_apply(io) {
            self.fail(io, error);
        }
        let applied = self.applied().unwrap_or(u64::MAX);
        let through = applied.min(self.raft.raft_log.persisted);
        self.raft.mut_store().evict(through, io.tuning.cached_bytes);
    }

    fn try_apply(&mut self, io: &mut Io) -> Result<(), StoreError> {
        let (first_cached, Ok(state)) = (self.log().first_cached(), &self.state) else { return Ok(()) };
        let (next, committed) = (state.applied + 1, self.committed());
        if next > committed || state.backlog > MAX_BACKLOG {
            return Ok(());
        }
        let old = if next < first_cached {
            let Some(old) = self.replay.poll(io, self.group, self.raft.store(), next, APPLY_BYTES)? else {
                io.wake_at((io.now / MS + 1) * MS, self.group);
                return Ok(());
            };
            old
        } else {
            Vec::new()
        };
        let (log, Ok(state)) = (self.raft.store(), &mut self.state) else { return Ok(()) };
        let entries = old.iter().chain((next..).map_while(|index| log.cached(index)));
        state.apply(entries.take_while(|entry| entry.index <= committed), APPLY_BYTES)?;
        if state.applied < committed {
            io.wake_at(io.now, self.group);
        }
        Ok(())
    }

    /// For a checkpoint of all that has been applied.
    pub(super) fn checkpoint_header(&self, io: &Io, state: &State) -> CheckpointHeader {
        let at = self.log().at(state.applied).expect("the log is trimmed only behind what is applied");
        CheckpointHeader { cluster: io.map.cluster, group: self.group, at }
    }

    pub(super) fn tick_store(&mut self, io: &mut Io) {
        self.tick_receiving(io);
        let Ok(state) = &mut self.state else {
            if self.store_id().is_some() && io.now >= self.reopen_at && self.receiving.is_none() {
                self.open_store(io);
            }
            return;
        };
        match state.store.checkpointed() {
            Ok(index) => state.checkpointed = state.checkpointed.max(index),
            Err(error) => return self.fail(io, error),
        }
        let visible = state.store.visible();
        state.backlog = state.store.backlog();
        if state.backlog <= MAX_BACKLOG && (visible >= state.written || visible > state.progress.0) {
            state.progress = (visible, io.now);
        }
        state.store.set_retention(&crate::retention::Retention::at(state.machine.safe_point()));
        self.checkpoint_if_due(io);
        self.trim(io);
    }

    fn checkpoint_if_due(&mut self, io: &mut Io) {
        let Ok(state) = &self.state else { return };
        let idle = state.checkpoints.back().is_none_or(|(index, _)| *index <= state.checkpointed);
        let due = || state.bytes >= state.due.0 || io.now >= state.due.1 || state.store.wants_checkpoint();
        let header = (idle && state.applied > state.checkpointed && due()).then(|| self.checkpoint_header(io, state));
        let Ok(state) = &mut self.state else { return };
        if let Some(header) = header {
            state.checkpoints.push_back((header.at.index, state.bytes));
            state.unwritten = Some((header.at.index, state.checkpoint(&header)));
            state.plan_checkpoint(io);
        }
        if let Some((index, blob)) = state.unwritten.take_if(|(index, _)| *index <= self.raft.raft_log.persisted) {
            state.store.checkpoint(index, blob);
        }
    }

    fn trim(&mut self, io: &mut Io) {
        let (base, Ok(state)) = (self.log().base().index, &self.state) else { return };
        if state.checkpointed <= base {
            return;
        }
        let live = self.followers().iter().filter(|follower| follower.is_live(io.now));
        let needed = live.map(|follower| self.matched(follower.id).max(base)).min().unwrap_or(u64::MAX);
        let (copied, sending) = self.log_for_snapshots(io);
        let retained = io.tuning.retained_bytes;
        // Only whole checkpoints, or every beat would bring a write.
        let everyone = state.checkpoints.iter().rev().map(|(index, _)| *index).find(|&index| index <= self.everyone);
        let wanted = state.behind_by(retained).min(needed).max(everyone.unwrap_or(0)).min(sending.unwrap_or(u64::MAX));
        let most = retained.saturating_mul(CATCH_UP_FACTOR).saturating_add(copied);
        let index = wanted.max(state.behind_by(most)).min(state.checkpointed);
        if let Some(base) = self.log().at(index).filter(|_| index > base) {
            self.trim_to(io, base);
            let Ok(state) = &mut self.state else { return };
            state.checkpoints.retain(|(checkpoint, _)| *checkpoint > index);
        }
    }

    pub(super) fn trim_to(&mut self, io: &mut Io, base: LogEnd) {
        self.raft.mut_store().trim(base);
        io.journal.add(Change::Trim(self.group, base.index + 1));
        self.unsaved = true;
    }
}
