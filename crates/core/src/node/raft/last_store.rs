//! Keeps a group serving when only its leader has a store, and that is too damaged to give a snapshot of its rows.
//!
//! Invariant: such a follower's log begins at an entry that is committed, and durable at the leader.
//!
//! A replica needs no store to vote and to acknowledge entries, but it needs a log that meets the leader's. Usually a snapshot
//! gives it one. Here the leader just tells it where to begin, and later how far to trim. It answers no call until a
//! copy of the leader's files has arrived. If it wins an election, it passes on its log and transfers the group.

use super::followers::Follower;
use super::{Consensus, Outgoing};
use crate::node::io::Io;
use crate::node::record::{LogEnd, Members};
use crate::node::transport::message::Body;
use leasehold_proto::NodeId;

impl Consensus {
    /// Only while every voter answers, or has been given up. One that is away may have a sound store, which would fall behind
    /// the log for good, or be deleted once a damaged copy has replaced it.
    pub fn has_last_store(&self, io: &Io) -> bool {
        let given_up = self.given_up(io);
        self.voting_followers().all(|it| it.is_live(io.now) && self.needs_snapshot(it) || given_up.contains(&it.id))
    }

    /// The voters that are dead, and that an operator has drained. Either alone may just be restarting.
    pub fn given_up(&self, io: &Io) -> Vec<NodeId> {
        let is_drained = |id: &NodeId| io.map.node(*id).is_some_and(|node| node.draining);
        let drained = self.voting_followers().map(|it| it.id).filter(is_drained);
        drained.filter(|id| io.dead.lock().unwrap().contains(id)).collect()
    }

    /// The voter whose store is deleted once a learner has a copy, unless it has been given up.
    fn leaver(&self, io: &Io) -> Option<NodeId> {
        let from = self.current_move(io)?.from;
        (self.members().voters.contains(&from) && !self.given_up(io).contains(&from)).then_some(from)
    }

    /// That voter, while the learner waits for its copy.
    pub fn awaited_leaver(&self, io: &Io) -> Option<NodeId> {
        let waits = |it: &Follower| self.members().learners.contains(&it.id) && it.is_live(io.now);
        self.followers.iter().find(|it| waits(it) && self.needs_snapshot(it)).and_then(|_| self.leaver(io))
    }

    /// Whether the follower may get this leader's damaged files. A learner gets only those of the voter that it replaces, whose
    /// store may have the only sound copy of a row. An old map may not show who that is.
    pub fn may_have_files(&self, io: &Io, id: NodeId, is_last: bool) -> bool {
        if self.members().voters.contains(&id) {
            return is_last;
        }
        io.map.epoch >= self.members().epoch && self.leaver(io).map_or(is_last, |leaver| leaver == io.id)
    }

    pub fn send_log_start(&mut self, io: &Io) {
        let index = self.log().base().index.max(self.members().index);
        if let Some(at) = self.log().at(index).filter(|_| self.has_last_store(io) && index <= self.persisted()) {
            for to in Vec::from_iter(self.voting_followers().map(|follower| follower.id)) {
                self.send(to, Body::LogStart { at, members: self.members().clone() });
            }
        }
    }

    /// A replica keeps the log that goes with its store, however old or damaged that is.
    pub(super) fn hear_log_start(&mut self, io: &mut Io, leader: NodeId, at: LogEnd, members: Members) {
        if self.store_id().is_some() || !self.is_plausible_start(at, &members) || !self.may_start_at(at) {
            return;
        }
        let mut write = self.persist(io);
        if at != self.log().base() {
            write = self.start_at(io, at, members);
        }
        if at == self.log_end() {
            let answer = Outgoing { to: leader, term: self.term(), body: Body::Appended { index: at.index } };
            self.outbox.extend(self.stable.hold(&io.wal, write, answer));
        }
    }
}
