//! Execution's part in a [split](crate::split): the parent's fork, and the child's first state.
//!
//! Invariant: until the child's store and the record that names it are durable, the parent can fork again after a crash.
//!
//! So until then nothing of the parent from after the split reaches the disk but its log: no row, no checkpoint and no later
//! retention. Either store drops the other's rows only once its own checkpoint is past the split.

use super::{Executor, State};
use crate::io::{Helpers, Io};
use crate::raft::Consensus;
use crate::record::{self, CheckpointHeader, ReplicaRecord};
use crate::split::Newborn;
use crate::transport::message::Work;
use leasehold_machine::birth::Birth;
use leasehold_machine::birth::Founders;
use leasehold_machine::contract::Checkpoint;
use leasehold_machine::disk::{Store, StoreId};
use leasehold_machine::format;
use leasehold_machine::position::LogEnd;
use leasehold_machine::rows::StoreError;
use leasehold_meta::split::Step;
use leasehold_proto::*;
use leasehold_shard::Shard;
use std::sync::{Arc, Weak};

/// A child's rows and state, at its birth.
pub struct Fork {
    id: StoreId,
    store: Box<dyn Store>,
    shard: Box<Shard>,
    /// The parent's last entry that wrote to the store.
    written: u64,
    need: Arc<()>,
}

impl std::fmt::Debug for Fork {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.id.fmt(f)
    }
}

impl Fork {
    pub fn discard(self, io: &Io) {
        drop(self.store);
        io.disk.destroy(self.id);
    }
}

/// A replica's ties to its parent and its children.
#[derive(Default)]
pub struct Ties {
    /// The entry of each split whose child may need another fork. It does until it drops its end of this.
    children: Vec<(u64, Weak<()>)>,
    /// That end, and the WAL write that names the store.
    parent: Option<(Arc<()>, u64)>,
    /// The last child that has been passed on, with a fork or without.
    offered: Option<GroupId>,
    /// The store has been told the slots that it has had since the entry `split`.
    knows_slots: bool,
    split: u64,
}

impl Ties {
    /// The entry after which nothing of the store may become durable yet.
    pub fn barrier(&self) -> Option<u64> {
        self.children.first().map(|&(index, _)| index)
    }
}

impl State {
    /// Whether it is whole, and would survive a crash.
    pub fn is_durable(&self) -> bool {
        self.ties.parent.is_none()
    }

    /// Whether a child would need that after a crash.
    pub fn may_fork_again(&self) -> bool {
        self.ties.children.iter().any(|(_, need)| need.strong_count() > 0)
    }

    pub(super) fn tick_ties(&mut self, io: &Io) {
        let is_whole = self.machine.shard().is_none_or(|shard| !shard.is_inheriting());
        let (checkpointed, ties) = (self.checkpointed(), &mut self.ties);
        ties.children.retain(|(_, need)| need.strong_count() > 0);
        ties.parent.take_if(|(_, write)| is_whole && checkpointed > 0 && io.wal.is_synced(*write));
        if checkpointed >= ties.split.max(1) && !std::mem::replace(&mut ties.knows_slots, true) {
            self.machine.shard().and_then(|shard| shard.slots()).into_iter().for_each(|it| self.store.set_slots(it));
        }
    }

    /// After an entry that has split the shard, and its writes.
    fn fork(&mut self, io: &mut Io, at: LogEnd) -> Result<Option<Fork>, StoreError> {
        (self.ties.split, self.ties.knows_slots) = (at.index, false);
        self.hasten_checkpoint();
        let Some(shard) = self.machine.shard() else { return Ok(None) };
        let Some((group, child)) = shard.take_child(at) else { return Ok(None) };
        let (id, need) = (StoreId { group, generation: io.new_generation() }, Arc::new(()));
        self.ties.children.push((at.index, Arc::downgrade(&need)));
        Ok(Some(Fork { id, store: self.store.fork(id)?, shard: Box::new(child), written: self.written, need }))
    }
}

impl Executor {
    /// The entry that was applied last has split the shard.
    pub(super) fn bear(&mut self, io: &mut Io, raft: &mut Consensus) -> Result<(), StoreError> {
        let Ok(state) = &mut self.state else { return Ok(()) };
        let at = raft.log().at(state.applied()).expect("the log is trimmed only behind what is applied");
        let Some(fork) = state.fork(io, at)? else { return Ok(()) };
        if raft.is_leader() {
            // The child has a majority only once the followers know that the entry has committed.
            raft.send_heartbeats(io.now);
        }
        self.offer_child(io, raft, Some(fork))
    }

    /// Without a fork it does so only once, and only while the map makes no replica of the child by itself.
    pub(super) fn offer_child(&mut self, io: &mut Io, raft: &Consensus, fork: Option<Fork>) -> Result<(), StoreError> {
        let Ok(State { machine, ties, .. }) = &mut self.state else { return Ok(()) };
        let Some(shard) = machine.shard().filter(|shard| shard.layout() > raft.group + 1) else { return Ok(()) };
        let child = shard.layout() - 1;
        if fork.is_some() || io.map.planned() == Some(child) && ties.offered != Some(child) {
            ties.offered = Some(child);
            match shard.last_birth().filter(|birth| birth.child == child).cloned() {
                Some(birth) => self.pass_on_child(io, raft, &birth, fork)?,
                None => io.newborns.push(Newborn::empty(child)),
            }
        }
        Ok(())
    }

    pub fn pass_on_child(
        &self,
        io: &mut Io,
        raft: &Consensus,
        birth: &Birth,
        fork: Option<Fork>,
    ) -> Result<(), StoreError> {
        let (&Birth { child, at, .. }, (founders, _)) = (birth, record::decode::<Founders>(&birth.founders)?);
        // A later term of the parent's would count for more than the child's own.
        let clock = self.clock.setting().filter(|_| raft.term() == at.term);
        let (disk, leads) = (raft.disk_since(&founders), fork.is_some() && raft.is_leader() && raft.term() == at.term);
        let is_orphan = raft.term() != at.term || raft.leader().is_none();
        io.newborns.push(Newborn {
            child,
            record: ReplicaRecord::of_birth(founders, at, disk),
            leads,
            is_orphan,
            clock,
            fork,
        });
        Ok(())
    }

    /// A child's replica takes the fork if it has no store, and its log begins there or is empty. That is so if the split has
    /// ended without this node.
    pub fn inherit(&mut self, io: &mut Io, raft: &mut Consensus, birth: &ReplicaRecord, fork: Fork) {
        let (at, is_empty) = (birth.terms[0], raft.log_end() == LogEnd::default());
        let has_holes = self.opened().is_some_and(|own| !own.store.holes().is_empty());
        if !has_holes && (self.state.is_ok() || raft.log().base() != at && !is_empty) {
            return fork.discard(io);
        }
        let Fork { id, mut store, shard, written, need } = fork;
        if has_holes {
            // The parent is about to drop these rows.
            store.set_logged(at);
            return io.stores.retire_unsaved(id, (store, need));
        }
        let mut state = State::new(io, shard, store, at, 0);
        let header = record::encode(&CheckpointHeader { cluster: io.map.cluster, group: id.group, at });
        let pieces = std::iter::once(header).chain(state.machine.checkpoint().0);
        state.store.checkpoint(at.index, Checkpoint(Box::new(pieces)));
        let old = raft.store_id();
        if is_empty {
            raft.enter_term_of_birth(io, birth);
        }
        let write = raft.install(io, id, at, birth.members.clone());
        (state.checkpointed, state.written, state.ties.parent) = (0, written, Some((need, write)));
        self.state = Ok(state);
        self.retire(write, old);
    }

    pub(super) fn take_step_of_split(&mut self, io: &mut Io, raft: &mut Consensus, step: Step) {
        if let Some(meta) = self.serving_meta() {
            return meta.hear_of_split(io.now, step);
        }
        let Step::Go { child } = step else { return };
        let birth = self.state().and_then(|state| state.machine.shard()?.last_birth());
        if let Some(birth) = birth.filter(|birth| birth.child == child) {
            let bear = Work::Split(Step::Bear(birth.clone()));
            io.send_to_replicas(Helpers::Replicas(raft.group), raft.group, bear, false);
        } else if let Some(founders) = raft.founders(io) {
            self.with_shard(io, raft, |shard, cx| shard.split(cx, child, format::encode(&founders).into()));
        }
    }

    /// Why this replica's shard had better not split, in words for the operator.
    pub fn obstacle_to_split(&self, io: &Io, raft: &Consensus) -> Option<String> {
        let node = io.id;
        let Some(state) = self.opened().filter(|_| raft.could_found(io)) else {
            return Some(format!("its replica on node {node} is not current"));
        };
        // Each half is written anew before the files that they share can go.
        let (needed, free) = (state.store.scrub().total_bytes, io.disk.spare_bytes());
        if free == 0 {
            Some(format!("the disk of node {node} is nearly full"))
        } else if free < needed {
            Some(format!("node {node} has {} MiB of disk left, and needs {}", free >> 20, needed.div_ceil(1 << 20)))
        } else if !state.store.holes().is_empty() {
            Some(format!("its replica on node {node} is damaged"))
        } else if raft.is_leader() && raft.founders(io).is_none() {
            Some("its members are changing".into())
        } else {
            self.waiting()
        }
    }
}
