//! The birth of a child's replica, on each node that has one of its parent's.
//!
//! Invariant: a child's replica that has ever existed on this node is never replaced by a newborn one that is trusted.
//!
//! The parent's replica applies the split, forks its store, and mails the child's state to the reactor of the child. It may do so
//! again after a crash, or long after the child has voted, moved away and come back. So a replica that exists keeps its term,
//! its vote and its log, and a new one is trusted only if the disk would still have any earlier one.
//!
//! The child needs no election. Each replica is born in the term after the entry's, having voted for the leader that logged
//! it. That one takes office if it still leads the parent.

use super::exec::Fork;
use super::io::Helpers;
use super::reactors::Order;
use super::record::{RecoveryState, ReplicaRecord};
use super::replica::Replica;
use super::transport::message::{Body, Chunk, Part, Work};
use super::{Event, Node};
use leasehold_machine::disk::ClockSetting;
use leasehold_machine::position::LogEnd;
use leasehold_machine::timing::MS;
use leasehold_meta::split::Step;
use leasehold_proto::wire::reactor_of;
use leasehold_proto::*;
use std::collections::VecDeque;

/// A plan is at least this old at the split, so that busy coordinators have fetched it.
const NOTICE: u64 = 300 * MS;

/// The messages that are kept for a child that is about to be born.
const EARLY: usize = 64;

/// From the parent's replica to the child's reactor.
#[derive(Debug)]
pub(super) struct Newborn {
    pub child: GroupId,
    /// Its recovery is what the parent's replica knows of the disk, since the entry was written.
    pub record: ReplicaRecord,
    /// It has led the parent ever since it logged the entry.
    pub leads: bool,
    /// The parent's replica has since lost the leader that logged the entry, so the child does not wait for that one.
    pub is_orphan: bool,
    pub clock: Option<ClockSetting>,
    /// `None` if the parent's replica got a snapshot in place of the entry.
    pub fork: Option<Fork>,
}

impl Newborn {
    /// Of a parent that was abandoned. It is rebuilt if the child had been born elsewhere, and must otherwise be abandoned too.
    pub fn empty(child: GroupId) -> Newborn {
        let record = ReplicaRecord { recovery: RecoveryState::Unproven, ..ReplicaRecord::empty() };
        Newborn { child, record, leads: false, is_orphan: false, clock: None, fork: None }
    }
}

/// Whether it would give a replica a split that `map` does not list. Such a part is dropped, and is sent again after the map.
/// So a disk that has a split has its plan too, and a recovery can go on from that disk alone.
pub(super) fn outruns_map(part: &Part, map: &ClusterMap) -> bool {
    let shards = map.shards.len() as Layout;
    match part {
        Part::Replica { group, body: Body::Append { entries, .. }, .. } if *group != META => {
            entries.iter().any(|entry| !entry.members && leasehold_shard::child_in(&entry.data) >= Some(shards))
        }
        Part::Replica { body: Body::Chunk { chunk: Chunk::Begin { layout, .. }, .. }, .. } => *layout > shards,
        _ => false,
    }
}

/// Each with its sender.
pub(super) type Early = VecDeque<(NodeId, Part)>;

impl Node {
    /// Called with each Raft heartbeat.
    pub(super) fn tick_split(&mut self) {
        let reserves = self.replicas.iter().filter(|(_, it)| it.was_reserve).map(|(&group, _)| group);
        Vec::from_iter(reserves).into_iter().for_each(|group| self.depart_unless_needed(group));
        self.tick_departed();
        let (now, node) = (self.io.now, self.io.id);
        if let Some(child) = self.io.map.planned()
            && let Some((replica, _)) = self.wake(child)
            && replica.exec.state().is_some_and(|state| state.is_durable())
        {
            self.io.unrouted.push((child, META, Work::Split(Step::Born { child, node })));
        }
        let is_settled = self.io.map.planned().is_some() && now >= self.maps.changed_at + NOTICE;
        let is_known = is_settled && self.greetings.all_have(&self.io.map);
        let meta = self.wake(META).and_then(|(replica, _)| replica.exec.serving_meta());
        match meta.and_then(|meta| meta.next_step_of_split(is_known, now)) {
            Some((shard, Step::Ask)) => {
                self.io.send_to_replicas(Helpers::Replicas(shard), shard, Work::Split(Step::Ask), false)
            }
            Some((shard, step)) => self.io.unrouted.push((META, shard, Work::Split(step))),
            None => {}
        }
    }

    /// Before the reactor follows `map`. Whoever calls the parent here will soon need that.
    pub(super) fn announce_plan(&mut self, map: &ClusterMap) {
        let parent = map.planned().and_then(|child| map.parent(child));
        if parent.is_some_and(|parent| self.replicas.contains_key(&parent)) {
            self.io.outputs.broadcasts.push(Notice::SplitPlanned { epoch: map.epoch });
        }
    }

    /// Each replica speaks for itself.
    pub(super) fn say_whether_fit(&mut self, shard: GroupId) {
        let Some(Replica { raft, exec, .. }) = self.replicas.get(&shard).map(|replica| &**replica) else { return };
        let (node, leads, obstacle) = (self.io.id, exec.is_serving(), exec.obstacle_to_split(&self.io, raft));
        self.io.unrouted.push((shard, META, Work::Split(Step::Fit { shard, node, leads, obstacle })));
    }

    /// The parent's snapshot may take minutes, or wait for an operator, and the child may need this replica's word.
    pub(super) fn bear_if_behind(&mut self, parent: GroupId, birth: &leasehold_machine::birth::Birth) {
        if self.io.map.planned() == Some(birth.child)
            && let Some((Replica { raft, exec, .. }, io)) = self.wake(parent).filter(|(it, _)| it.raft.is_behind())
        {
            // Founders that cannot be read are like a message that was lost.
            _ = exec.pass_on_child(io, raft, birth, None);
        }
    }

    /// Gives each child that a replica has borne in this round to its reactor.
    pub(super) fn pass_on_newborns(&mut self) {
        for newborn in std::mem::take(&mut self.io.newborns) {
            match reactor_of(newborn.child, self.io.place.reactors) {
                own if own == self.reactor() => self.bear(newborn),
                other => self.io.order(other, Order::Bear(Box::new(newborn))),
            }
        }
    }

    pub(super) fn bear(&mut self, Newborn { child, mut record, leads, is_orphan, clock, fork }: Newborn) {
        let (io, disk) = (&mut self.io, record.recovery);
        // An older map than the plan lists nobody.
        let is_unlisted = !io.map.replicas(child).is_empty() && !io.map.replicas(child).contains(&io.id);
        let is_reserve = is_unlisted && fork.is_some() && record.members.index == LogEnd::FOUNDING.index;
        let is_omitted = is_unlisted && !is_reserve;
        if is_reserve {
            (record.members.voters, record.members.learners) = (io.map.replicas(child).to_vec(), vec![io.id]);
        }
        // No replica of the child moves until the split has ended, and from then on the map makes one wherever it lists any.
        let is_new = !is_omitted && !self.replicas.contains_key(&child);
        if is_new {
            clock.into_iter().for_each(|clock| io.disk.set_lease_clock((io.map.cluster, io.id), child, clock));
            let mut replica = Replica::open(io, child, record.clone(), None);
            replica.raft.pass_earlier_births(io);
            self.replicas.insert(child, Box::new(replica));
            io.outputs.events.push(Event::Born { group: child });
        }
        let Some((replica, io)) = self.wake(child) else {
            return fork.into_iter().for_each(|fork| fork.discard(&self.io));
        };
        replica.raft.trust_if_unborn(io, &record);
        fork.into_iter().for_each(|fork| replica.exec.inherit(io, &mut replica.raft, &record, fork));
        replica.react(io);
        if is_new && leads && disk == RecoveryState::Proven {
            replica.raft.lead_from_birth(io);
        } else if is_new {
            replica.raft.start_election_timer(io);
            if is_orphan {
                replica.raft.leader_gone(io);
            }
        }
        replica.react(io);
        for (from, part) in std::mem::take(&mut self.early) {
            self.receive_part(from, None, part);
        }
    }

    /// For a group that has no replica here. The child's leader does not wait for its followers to be born.
    pub(super) fn keep_for_birth(&mut self, from: NodeId, group: GroupId, part: Part) {
        if self.io.map.planned() == Some(group) {
            self.early.drain(..self.early.len().saturating_sub(EARLY - 1));
            self.early.push_back((from, part));
        }
    }
}
