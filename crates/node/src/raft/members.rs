//! Brings a group's members into line with the map.
//!
//! Invariant: two sets of voters that can both be in use differ by one voter, so their majorities meet.
//!
//! A leader proposes one change at a time, and only once the last has committed. A replica goes by a
//! change as soon as it knows that it has committed, and records that in the same WAL write as any
//! later entry. A new replica learns first, and the one that it replaces leaves after it can vote.

use super::Consensus;
use super::followers::Follower;
use crate::io::Io;
use crate::record::{self, Members};
use crate::transport::message::Work;
use crate::wal::Wal;
use leasehold_machine::disk::Entry;
use leasehold_machine::timing::MS;
use leasehold_proto::*;
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2};

pub(super) fn of_entry(entry: &Entry) -> Option<Members> {
    let (members, _): (Members, _) = record::decode(&entry.data).ok()?;
    ((members.index, members.term) == (entry.index, entry.term) && members.is_valid()).then_some(members)
}

#[derive(Clone)]
pub(super) struct Membership {
    /// The newest that are known to be committed.
    pub current: Members,
    /// Later ones in the log.
    pub proposed: Vec<Members>,
    /// The WAL write that records `current`.
    pub recorded_in: u64,
}

impl Membership {
    /// `entries` have just replaced the log from their first index on. Returns whether that changed anything.
    pub fn note_appended(&mut self, entries: &[Entry]) -> bool {
        let old = self.proposed.len();
        self.proposed.retain(|members| members.index < entries[0].index);
        let kept = self.proposed.len();
        let new = entries.iter().filter(|entry| entry.members && entry.index > self.current.index);
        self.proposed.extend(new.filter_map(of_entry));
        kept != old || kept != self.proposed.len()
    }

    /// The index of the members that it would go by after a loss of power too, or zero while that is in doubt.
    pub fn durable_index(&self, wal: &Wal) -> u64 {
        if wal.is_synced(self.recorded_in) { self.current.index } else { 0 }
    }

    /// Whether it is a member, or may become one by an entry in the log.
    pub fn names(&self, id: NodeId) -> bool {
        self.proposed.iter().chain([&self.current]).flat_map(Members::all).any(|member| member == id)
    }

    pub fn is_being_removed(&self, id: NodeId) -> bool {
        self.proposed.last().is_some_and(|members| !members.voters.contains(&id))
    }
}

impl Consensus {
    pub fn members(&self) -> &Members {
        &self.members.current
    }

    /// Whether the group has chosen it under a later map than the node's. The group may count on it, whatever that one says.
    pub fn is_member_after(&self, io: &Io) -> bool {
        self.members().epoch > io.map.epoch && self.members.names(io.id)
    }

    /// Whether it votes, unless its node is being drained and the voters that stay are a majority.
    pub fn is_counted_on(&self, io: &Io) -> bool {
        let stays = |id: &&NodeId| io.map.node(**id).is_some_and(|node| !node.draining);
        let voters = &self.members().voters;
        voters.contains(&io.id) && (stays(&&io.id) || voters.iter().filter(stays).count() < self.members().majority())
    }

    /// Whether the leader and this follower are a majority, with no change of members under way.
    pub fn is_majority_with(&self, follower: NodeId) -> bool {
        self.members.proposed.is_empty() && self.has_majority(|it| it.id == follower)
    }

    pub(super) fn adopt_committed_members(&mut self, io: &mut Io) {
        while self.members.proposed.first().is_some_and(|members| members.index <= self.committed()) {
            let new = self.members.proposed.remove(0);
            self.go_by(io, new);
        }
    }

    /// An unsafe recovery's best log may be so old that most of its voters have left the group. No change could ever commit, so the
    /// replicas of the map take their place. The first leader after an unsafe recovery logs its members again, so that
    /// all agree on them.
    pub(super) fn replace_departed_voters(&mut self, io: &mut Io) {
        let (old, listed) = (self.members(), io.map.replicas(self.group));
        let remaining = old.voters.iter().filter(|id| listed.contains(id)).count();
        if old.is_valid() && old.epoch < io.map.epoch && listed.contains(&io.id) && remaining < old.majority() {
            let new = Members { epoch: io.map.epoch, voters: listed.to_vec(), learners: Vec::new(), ..old.clone() };
            self.members.proposed.clear();
            self.go_by(io, new);
        }
    }

    fn go_by(&mut self, io: &mut Io, new: Members) {
        if !new.voters.contains(&io.id) {
            self.resign(io, "it is no longer a voter");
            self.raft.become_follower(self.raft.term, self.raft.leader_id);
        }
        let voters = new.voters.iter().map(|&id| (ConfChangeType::AddNode, id));
        let learners = new.learners.iter().map(|&id| (ConfChangeType::AddLearnerNode, id));
        let gone = self.members.current.all().filter(|&id| new.all().all(|kept| kept != id));
        for (change_type, node_id) in voters.chain(learners).chain(gone.map(|id| (ConfChangeType::RemoveNode, id))) {
            let changes = vec![ConfChangeSingle { change_type, node_id, ..Default::default() }].into();
            let change = ConfChangeV2 { changes, ..Default::default() };
            self.raft.apply_conf_change(&change).expect("one member changes, and a voter remains");
        }
        io.tell(self.group, format!("the voters are {:?} and the learners {:?}", new.voters, new.learners));
        self.receipts.members_changed(&self.members.current, &new);
        (self.members.current, self.stable.changed) = (new, true);
        self.members.recorded_in = io.wal.next_write();
        self.incarnations.retain(|id| self.members.names(id) || io.map.replicas(self.group).contains(&id));
        self.track_members(io);
    }

    /// The move that the map has under way for the group. One that was called off stands after all if the
    /// old replica is out already and the newcomer is alive, or the group would be left with a voter too few.
    pub fn current_move(&self, io: &Io) -> Option<Move> {
        let under_way = *io.map.moves.iter().find(|under_way| under_way.group == self.group)?;
        let (Move { from, to, .. }, members) = (under_way, self.members());
        let stands = from == to && self.is_alive(io, to) && members.voters.contains(&to);
        let out = io.map.replicas(self.group).iter().find(|&&id| stands && !members.voters.contains(&id));
        Some(out.map_or(under_way, |&from| Move { from, ..under_way }))
    }

    /// Whether the next step is to remove this replica, or to promote it. A leader does neither to itself.
    pub(super) fn is_due_to_change(&self, io: &Io) -> bool {
        let voters = &self.members().voters;
        !voters.contains(&io.id) || self.current_move(io).is_some_and(|it| it.from == io.id && voters.contains(&it.to))
    }

    /// A member that the map does not list. An unsafe recovery can give up the entry that removed it, or the map that added it.
    fn unlisted(&self, io: &Io) -> Option<NodeId> {
        self.members().all().find(|id| !io.map.replicas(self.group).contains(id))
    }

    fn is_alive(&self, io: &Io, member: NodeId) -> bool {
        member == io.id || self.followers.iter().any(|it| it.id == member && it.is_live(io.now))
    }

    /// A replica that the map lists, and that should become a voter. If a move is called off, the old replica comes back
    /// before the newcomer leaves, unless it does not answer either: the move must end so that another can begin.
    fn missing_voter(&self, io: &Io, under_way: Option<Move>) -> Option<NodeId> {
        let is_dead = |id| self.members().learners.contains(&id) && !self.is_alive(io, id);
        let wanted = |&id: &NodeId| under_way.is_none_or(|it| it.from != id && !(it.from == it.to && is_dead(id)));
        io.map.replicas(self.group).iter().copied().filter(wanted).find(|id| !self.members().voters.contains(id))
    }

    /// Whether all that is left of the move is to put the newcomer in the old replica's place.
    fn is_last_step(&self, io: &Io, under_way: Move) -> bool {
        let next = self.missing_voter(io, Some(under_way));
        self.members().voters.contains(&under_way.from)
            && next.map_or(self.unlisted(io).is_none(), |id| id == under_way.to)
    }

    fn has_members_from_before_unsafe_recovery(&self) -> bool {
        self.members().term < self.risked().min(self.term())
    }

    pub fn differs_from_map(&self, io: &Io) -> bool {
        let differs = self.missing_voter(io, None).or(self.unlisted(io)).is_some();
        differs || self.current_move(io).is_some() || self.has_members_from_before_unsafe_recovery()
    }

    /// Takes the next step towards the map. A node's map may be old, so the members carry the epoch
    /// that they were chosen under, and an older map changes nothing.
    pub fn change_members(&mut self, io: &mut Io) {
        let (under_way, old) = (self.current_move(io), self.members());
        if !self.members.proposed.is_empty() || io.map.epoch < old.epoch {
            return;
        }
        let mut new =
            Members { index: self.log_end().index + 1, term: self.term(), epoch: io.map.epoch, ..old.clone() };
        let informed = |follower: &Follower| follower.last_ack.members == old.index;
        let live = || self.followers.iter().filter(|follower| follower.is_live(io.now));
        let is_given_up = |follower: &Follower| {
            io.map.node(follower.id).is_some_and(|node| node.draining)
                || io.now >= follower.told_at + io.tuning.dead_after_ms * MS
        };
        let moves_out = under_way.filter(|it| old.all().any(|id| id == it.from) || old.epoch < it.epoch);
        match (self.missing_voter(io, under_way), under_way) {
            (Some(id), _) if !old.learners.contains(&id) => new.learners.push(id),
            (_, Some(it)) if self.execution.keeps_leaver && self.is_last_step(io, it) => return,
            (Some(id), _) => {
                let ready = |follower: &Follower| informed(follower) && !follower.last_ack.needs_snapshot;
                if !live().any(|follower| follower.id == id && ready(follower)) || !self.is_close_behind(id) {
                    return;
                }
                new.learners.retain(|&learner| learner != id);
                new.voters.push(id);
            }
            // As a learner it catches up if it comes back, and can then give all that it has.
            (None, Some(held)) if self.execution.keeps_leavers_store && self.unlisted(io).is_none() => {
                if old.voters.contains(&held.from) {
                    new.voters.retain(|&id| id != held.from);
                    new.learners.push(held.from);
                } else if !self.has_members_from_before_unsafe_recovery() {
                    let arrived = (self.group, META, Work::Arrived(format::New(held)));
                    return io.unrouted.push(arrived);
                }
            }
            (None, _) if let Some(from) = self.unlisted(io).or(moves_out.map(|it| it.from)) => {
                new.voters.retain(|&id| id != from);
                new.learners.retain(|&id| id != from);
            }
            // The old replica is deleted once the map drops it, so those who stay must never count on it again, as
            // a voter or as the helper through which the leader reaches its majority. One whose disk hangs never
            // records the members, and can leave only by the next move.
            (None, Some(done))
                if live().all(|follower| informed(follower) || is_given_up(follower))
                    && self.has_majority(informed)
                    && self.members.durable_index(&io.wal) == old.index
                    && self.has_majority(|follower| io.transport.is_steady(io.now, follower.id)) =>
            {
                return io.unrouted.push((self.group, META, Work::Moved(done)));
            }
            (None, _) if self.has_members_from_before_unsafe_recovery() => {}
            (None, _) => return,
        }
        // A leader transfers the group rather than remove itself, and makes no change that would cost it its majority.
        // A new leader takes every follower for live, so only those count that have acknowledged something.
        let heard = 1 + live().filter(|it| new.voters.contains(&it.id) && self.matched(it.id) > 0).count();
        if new.is_valid() && new.voters.contains(&io.id) && heard >= new.majority() {
            self.append_own(true, record::encode(&new));
        }
    }
}
