//! Execution: the only owner of a group's machine and store.
//!
//! Invariant: the durable checkpoint and the durable log after it always make up the whole state.
//!
//! Every replica applies what has committed, takes checkpoints and trims its log. A leader also [serves](serve). A replica
//! whose store fails as a whole keeps its log, so it still votes and acknowledges. It deletes nothing before a peer's snapshot has
//! arrived: the same full disk may have stopped them all.

mod answers;
mod clock;
mod collected;
mod courier;
mod early_notes;
mod flow_control;
mod forwarded;
pub(super) mod full_disks;
mod lock_memory;
mod notes;
mod serve;
mod split;
mod state;

pub use early_notes::EarlyNotes;
pub use serve::Stage;

pub(super) use clock::Reading;
pub(super) use serve::OVERLOAD_BYTES;
pub(super) use split::Fork;
pub(super) use state::State;

use super::Event;
use super::io::Io;
use super::raft::{Consensus, Execution, Reader};
use super::snapshot::{Needs, Snapshot};
use clock::LeaseClock;
use forwarded::Forwarded;
use leasehold_machine::disk::{Opened, StoreId};
use leasehold_machine::rows::StoreError;
use leasehold_proto::*;
use serve::Leader;

/// For a follower that is catching up, a leader keeps this many times the usual log, and as much as its snapshot.
const CATCH_UP_FACTOR: u64 = 32;

/// A low disk keeps the log for absent peers while that is this fraction of what is free. A snapshot would take more room.
const LOG_SHARE: u64 = 16;
/// And while that of all its shards is this fraction.
const ALL_LOGS_SHARE: u64 = 4;

fn stored_shards(io: &Io) -> u64 {
    io.stored.lock().unwrap().iter().filter(|&&group| group != META).count().max(1) as u64
}

/// The most log that a replica keeps for an absent peer on a low disk.
pub(super) fn log_on_low_disk(io: &Io) -> u64 {
    io.disk.free_bytes() / LOG_SHARE.max(ALL_LOGS_SHARE * stored_shards(io))
}

/// The checkpoint from which any replica keeps log for a peer that lacks it. A follower may be the leader by the time that one is back.
///
/// A node's shards share the bounds, since a restart reads all of its log, and each entry takes memory in the WAL's index.
fn kept_for_absent(io: &Io, state: &State) -> u64 {
    let least = io.tuning.retained_bytes;
    match io.room {
        FreeSpace::Ample => {
            let shards = stored_shards(io);
            let worth = state.store.scrub().total_bytes.saturating_mul(io.tuning.log_for_store);
            let room = least.saturating_mul(CATCH_UP_FACTOR).min(2 * (io.disk.free_bytes() / LOG_SHARE)) / shards;
            let indexed = state.checkpoint_before(state.applied().saturating_sub(io.tuning.retained_entries / shards));
            state.behind_by(worth.min(room)).max(indexed).min(state.behind_by(least))
        }
        FreeSpace::Low if least <= log_on_low_disk(io) => state.behind_by(least),
        _ => state.checkpointed(),
    }
}

pub(super) struct Executor {
    /// The machine and its rows, or why there are none, in words for the operator.
    state: Result<State, String>,
    replay: Reader,
    /// Replaced stores, and the WAL writes after which they may go.
    retired: Vec<(u64, StoreId)>,
    clock: LeaseClock,
    forwarded: Forwarded,
    pub flow_control: flow_control::FlowControl,
    pub room: lock_memory::PeersLockMemory,
    disks: full_disks::FullDisks,
    /// Present while Raft leads.
    leader: Option<Leader>,
}

impl Executor {
    pub fn open(io: &mut Io, raft: &mut Consensus) -> Executor {
        let mut exec = Executor {
            state: Err("it has no copy of the data yet".into()),
            replay: Reader::default(),
            retired: Vec::new(),
            clock: LeaseClock::resume(io.disk.lease_clock((io.map.cluster, io.id), raft.group)),
            forwarded: Forwarded::default(),
            flow_control: Default::default(),
            room: Default::default(),
            disks: Default::default(),
            leader: None,
        };
        exec.open_store(io, raft);
        exec
    }

    pub fn state(&mut self) -> Option<&mut State> {
        self.state.as_mut().ok()
    }

    pub fn opened(&self) -> Option<&State> {
        self.state.as_ref().ok()
    }

    pub fn lack_of_store(&self) -> Option<&str> {
        self.state.as_ref().err().map(String::as_str)
    }

    pub fn execution(&self) -> Execution {
        let (applied, progress_at) = self.state.as_ref().map_or((None, 0), |it| (Some(it.applied()), it.progress_at()));
        let has_only_committed_rows = self.state.as_ref().is_ok_and(|it| !it.may_be_ahead);
        Execution {
            applied,
            has_only_committed_rows,
            progress_at,
            is_backlogged: self.state.as_ref().is_ok_and(|it| it.backlog() > OVERLOAD_BYTES),
            starting: self.is_starting(),
            is_out_of_room: self.disks.is_excused,
            ..Execution::default()
        }
    }

    /// The last durable checkpoint, and what the machine is doing.
    pub fn activity(&self, micros: u64) -> (u64, Activity) {
        let of = |state: &State| (state.checkpointed(), state.machine.activity(self.clock.now(micros)));
        self.state.as_ref().map(of).unwrap_or_default()
    }

    pub fn waiting(&self) -> Option<String> {
        self.state.as_ref().ok()?.machine.waiting()
    }

    pub fn applied_map(&self) -> Option<&ClusterMap> {
        self.state.as_ref().ok()?.machine.cluster_map()
    }

    pub fn reading(&self, micros: u64) -> Reading {
        self.clock.reading(micros)
    }

    /// `age`: the longest that the reading can have been on its way.
    pub fn hear_clock(&mut self, micros: u64, reading: Reading, age: Option<u64>) {
        self.forwarded.hear_peer(micros, age);
        self.clock.hear(micros, reading, age.filter(|_| !self.is_serving()));
    }

    pub fn save_clock(&mut self, io: &Io, group: GroupId) {
        if let Some(setting) = self.clock.unsaved() {
            io.disk.set_lease_clock((io.map.cluster, io.id), group, setting);
        }
    }

    fn open_store(&mut self, io: &mut Io, raft: &mut Consensus) {
        let Some(id) = raft.store_id() else { return };
        let opened = io.disk.open(id);
        if opened.as_ref().is_ok_and(|it| it.checkpoint.is_none()) && (io.map.founders()..META).contains(&id.group) {
            // A crash came before its fork was durable, and its parent will fork again.
            return;
        }
        let opened = opened.and_then(|Opened { store, checkpoint, logged }| {
            let (mut state, at) = State::restore(io, id.group, store, checkpoint.as_deref())?;
            if raft.log().at(at.index) != Some(at) {
                return Err(StoreError::Damaged(format!(
                    "its checkpoint, at entry {}, does not meet its log",
                    at.index
                )));
            }
            // Those entries were committed, so it can replay them without a majority.
            match logged.filter(|&end| end.index <= at.index || raft.log().at(end.index) == Some(end)) {
                Some(end) => state.flushed = at.index.max(end.index),
                None => state.may_be_ahead = true,
            }
            raft.commit_to(state.flushed);
            Ok(state)
        });
        match opened {
            Ok(state) => self.state = Ok(state),
            Err(error) => self.give_up_store(io, id.group, error),
        }
    }

    /// The replica answers nothing more from its store. If that is damaged it asks for a snapshot, and otherwise the node stops.
    pub fn fail(&mut self, io: &mut Io, raft: &mut Consensus, error: StoreError) {
        if self.state.is_ok() {
            self.give_up_store(io, raft.group, error);
        }
        raft.resign(io, "its store is damaged");
    }

    /// An old entry that a follower needs cannot be read. The store has what it did, so the log goes, up to a checkpoint
    /// past it, and the follower gets a snapshot.
    pub fn give_up_old_entries(&mut self, io: &mut Io, raft: &mut Consensus, error: StoreError) {
        let (StoreError::Damaged(why), Ok(state)) = (&error, &mut self.state) else {
            return self.fail(io, raft, error);
        };
        let index = state.checkpointed();
        match raft.log().at(index).filter(|_| index > raft.log().base().index) {
            Some(base) => {
                io.tell(raft.group, format!("dropped its log up to entry {index}, since {why}"));
                raft.trim(io, base);
                state.forget_checkpoints(index);
            }
            None => state.hasten_checkpoint(),
        }
    }

    /// Lets go of the entries in a part of the WAL that is damaged or being purged, once a checkpoint has what they did.
    pub fn trim_damaged_log(&mut self, io: &mut Io, raft: &mut Consensus, through: Option<u64>) {
        let damaged = through.filter(|&index| index > raft.log().base().index);
        let (Some(base), Ok(state)) = (damaged.and_then(|index| raft.log().at(index)), &mut self.state) else { return };
        if state.checkpointed() < base.index {
            return state.hasten_checkpoint();
        }
        raft.trim(io, base);
        state.forget_checkpoints(base.index);
    }

    fn give_up_store(&mut self, io: &mut Io, group: GroupId, error: StoreError) {
        self.state = Err(format!("its store is damaged: {error}"));
        match error {
            StoreError::Damaged(error) | StoreError::Hole { why: error, .. } => {
                io.outputs.events.push(Event::Damaged { group, error })
            }
            StoreError::Fatal(why) => io.disk.stop(&why),
        }
    }

    /// The store goes once `write` is durable, and it [is released](Self::releases_old_store).
    pub fn retire(&mut self, write: u64, store: Option<StoreId>) {
        self.retired.extend(store.map(|store| (write, store)));
    }

    /// For a store that it [releases](Self::releases_old_store).
    pub fn let_go(&self, io: &Io, store: StoreId) {
        if self.state.is_ok() { io.stores.retire(io, store) } else { io.stores.retire_for_room(io, store) }
    }

    pub fn retired(&self) -> impl Iterator<Item = StoreId> {
        self.retired.iter().map(|(_, store)| *store)
    }

    /// One WAL write names the new store and moves the log's start, so a crash leaves the old pair or the new.
    pub fn install(&mut self, io: &mut Io, raft: &mut Consensus, Snapshot { state, store, at, members }: Snapshot) {
        let old = raft.store_id();
        self.state = Ok(state);
        self.retire(raft.install(io, store, at, members), old);
        io.traffic.snapshots_installed += 1;
        io.tell(raft.group, format!("installed a snapshot at entry {}", at.index));
        io.wake_at(io.now, raft.group);
    }

    /// Entries that a majority has are applied even before they are durable here. The store keeps their rows in memory
    /// until they are: after a crash, an unsafe recovery may give up whatever this log lacks.
    pub fn apply(&mut self, io: &mut Io, raft: &mut Consensus) {
        if let Err(error) = self.try_apply(io, raft) {
            self.fail(io, raft, error);
        }
        raft.evict(io, self.state.as_ref().map_or(u64::MAX, State::applied));
    }

    fn try_apply(&mut self, io: &mut Io, raft: &mut Consensus) -> Result<(), StoreError> {
        let (log, committed, Ok(state)) = (raft.log(), raft.committed(), &mut self.state) else { return Ok(()) };
        if let Some(shard) = state.machine.shard()
            && shard.divide_step()
        {
            io.wake_at(io.now, raft.group);
            if shard.is_inheriting() {
                return Ok(());
            }
        }
        let next = state.applied() + 1;
        if next > committed || state.is_full(raft) {
            return Ok(());
        }
        let early_calls = self.leader.as_mut().map_or(0, |leader| std::mem::take(&mut leader.early_calls));
        let limit = io.apply_bytes(raft, early_calls);
        if limit == 0 {
            io.wake_at(io.now, raft.group);
            return Ok(());
        }
        let mut old = Vec::new();
        if next < log.first_cached() {
            let Some(entries) = self.replay.poll(io, raft.group, log, next, limit)? else { return Ok(()) };
            old = entries;
        }
        let entries = old.iter().chain((next..).map_while(|index| log.cached(index)));
        let before = state.bytes;
        let has_split = state.apply(entries.take_while(|entry| entry.index <= committed), limit)?;
        if self.leader.is_some() {
            io.reservations.note_committed(state.bytes - before);
        }
        if state.applied() < committed {
            io.wake_at(io.now, raft.group);
        }
        if has_split { self.bear(io, raft) } else { Ok(()) }
    }

    pub fn tick(&mut self, io: &mut Io, raft: &mut Consensus) {
        self.tick_notes(io, raft);
        self.leader.iter_mut().filter(|_| !raft.awaits_last_follower(io)).for_each(Leader::tick);
        if let Err(error) = self.offer_child(io, raft, None) {
            self.fail(io, raft, error);
        }
        if let Ok(state) = &mut self.state {
            self.disks.leftovers = full_disks::Leftovers::None;
            if let Err(error) = state.tick(io, raft) {
                self.fail(io, raft, error);
            }
        }
        if !self.retired.is_empty() && self.releases_old_store() {
            for (_, store) in Vec::from_iter(self.retired.extract_if(.., |(write, _)| io.wal.is_synced(*write))) {
                self.let_go(io, store);
            }
        }
    }

    /// How far the log may be trimmed: up to a durable checkpoint, less what followers that are away or being rebuilt will need.
    pub fn spare_log(&self, io: &Io, raft: &Consensus, snapshots: &Needs) -> u64 {
        let base = raft.log().base().index;
        let Some(state) = self.opened().filter(|state| state.checkpointed() > base) else { return base };
        let live = raft.followers().iter().filter(|follower| follower.is_live(io.now));
        let live = live.filter(|follower| io.room == FreeSpace::Ample || self.disks.takes_entries(raft, follower));
        let needed = live.map(|follower| raft.matched(follower.id).max(base)).min().unwrap_or(u64::MAX);
        let retained = io.tuning.retained_bytes;
        // Only whole checkpoints, or every heartbeat would bring a write.
        let everyone = state.checkpoint_before(raft.everyone());
        let kept = if everyone < state.checkpointed() { kept_for_absent(io, state) } else { everyone };
        let wanted = kept.min(needed).max(everyone).min(snapshots.from);
        let most = retained.saturating_mul(CATCH_UP_FACTOR).saturating_add(snapshots.bytes);
        wanted.max(state.behind_by(most)).min(state.checkpointed())
    }

    pub fn trim_log(&mut self, io: &mut Io, raft: &mut Consensus, index: u64) {
        if let Some((base, state)) = raft.log().at(index).filter(|_| index > raft.log().base().index).zip(self.state())
        {
            raft.trim(io, base);
            state.forget_checkpoints(index);
        }
    }
}
