//! What a leader knows of its followers.

use super::Replica;
use super::election::TIMEOUT;
use super::handover::Probation;
use super::old_entries::CatchUp;
use super::snapshot_out::Sending;
use crate::node::io::{Io, MS};
use crate::node::message::{Beat, BeatAck, Body};
use leasehold_proto::NodeId;
use raft::eraftpb::{Message, MessageType};

/// How long the log may be idle while a follower is missing.
const LOG_PROBE: u64 = 100 * MS;

/// A follower that lacks more entries than this is not close behind.
const MAX_LAG: u64 = 256;

#[derive(Default)]
pub(super) struct Follower {
    pub id: NodeId,
    pub heard_at: u64,
    /// The last round in which it confirmed this leader.
    pub round: u64,
    pub last_ack: BeatAck,
    pub probation: Probation,
    /// How much log it had acknowledged at its last answer to a beat.
    matched_at_beat: u64,
    pub catch_up: CatchUp,
    pub sending: Option<Sending>,
    /// The size of its snapshot so far, until it has caught up with the log.
    pub copied: u64,
    pub no_snapshot_before: u64,
}

impl Follower {
    pub fn is_live(&self, now: u64) -> bool {
        now < self.heard_at + TIMEOUT
    }
}

impl Replica {
    /// Keeps a [`Follower`] for each other member.
    pub(super) fn track_members(&mut self, io: &Io) {
        let Some(leading) = &mut self.leading else { return };
        leading.followers.retain(|follower| self.members.all().any(|id| id == follower.id));
        for id in self.members.all().filter(|&id| id != io.id) {
            if leading.followers.iter().all(|follower| follower.id != id) {
                leading.followers.push(Follower { id, heard_at: io.now, ..Follower::default() });
            }
        }
    }

    pub(super) fn followers(&self) -> &[Follower] {
        self.leading.as_ref().map_or(&[], |leading| &leading.followers)
    }

    pub(super) fn follower(&mut self, id: NodeId) -> Option<&mut Follower> {
        self.leading.as_mut()?.followers.iter_mut().find(|follower| follower.id == id)
    }

    pub(super) fn voting_followers(&self) -> impl Iterator<Item = &Follower> {
        self.followers().iter().filter(|follower| self.members.voters.contains(&follower.id))
    }

    /// Whether the leader and the followers that `agree` are a majority.
    pub(super) fn has_majority(&self, agree: impl Fn(&Follower) -> bool) -> bool {
        1 + self.voting_followers().filter(|follower| agree(follower)).count() >= self.members.majority()
    }

    pub(super) fn matched(&self, id: NodeId) -> u64 {
        self.raft.prs().get(id).map_or(0, |progress| progress.matched)
    }

    pub(super) fn is_close_behind(&self, id: NodeId) -> bool {
        self.matched(id) > 0 && self.matched(id) + MAX_LAG >= self.log_end().index
    }

    pub(super) fn hear_follower(&mut self, io: &mut Io, from: NodeId, body: Body) {
        let (term, last) = (self.raft.term, self.log_end().index);
        let Some(asked) = self.leading.as_ref().map(|leading| leading.round) else { return };
        let (matched, first_cached) = (self.matched(from), self.log().first_cached());
        let (committed, usual_lag) = (self.committed(), self.handover.usual_lag());
        let Some(follower) = self.follower(from) else { return };
        let was_live = follower.is_live(io.now);
        follower.heard_at = io.now;
        let message = Message { from, term, ..Default::default() };
        match body {
            Body::Appended { index } if index <= last => {
                self.step(io, MessageType::MsgAppendResponse, Message { index, ..message });
            }
            Body::Rejected { index, hint } if index <= last && hint.index <= last => {
                let message = Message { index, reject: true, reject_hint: hint.index, log_term: hint.term, ..message };
                self.step(io, MessageType::MsgAppendResponse, message);
            }
            Body::Confirmed { round } if round <= asked => follower.round = follower.round.max(round),
            Body::BeatAck(ack) if ack.round <= asked => {
                (follower.round, follower.last_ack) = (follower.round.max(ack.round), ack);
                if !was_live {
                    follower.probation = Probation::default();
                }
                follower.probation.observe(io.now, ack, committed, usual_lag);
                let stuck = std::mem::replace(&mut follower.matched_at_beat, matched) == matched;
                let progress = self.raft.mut_prs().get_mut(from).expect("it is a member");
                if ack.lost {
                    progress.become_probe();
                    (progress.matched, progress.next_idx) = (0, last + 1);
                } else if stuck && progress.ins.count() > 0 && progress.next_idx < first_cached {
                    // Raft finds a loss by sending the next entry, which it cannot do once that has left the cache.
                    progress.become_probe();
                }
                // Raft sends again what may have been lost.
                self.step(io, MessageType::MsgHeartbeatResponse, message);
            }
            Body::ChunkAck { transfer, number, ack } => self.hear_chunk_ack(io, from, transfer, number, ack),
            _ => {}
        }
    }

    pub(super) fn beat(&mut self, io: &mut Io) {
        let Some(leading) = &self.leading else { return };
        self.everyone = self.members.all().map(|id| self.matched(id)).min().unwrap_or(0);
        let heard = self.voting_followers().find(|follower| follower.is_live(io.now)).map(|follower| follower.id);
        for follower in &leading.followers {
            let matched = self.matched(follower.id);
            let commit = self.log().at(matched.min(self.committed())).unwrap_or_default();
            let (everyone, has_store, round) = (self.everyone, self.has_store(), leading.round);
            let (base, via) = (self.log().base().index, heard.filter(|_| !follower.is_live(io.now)));
            self.send(io, follower.id, Body::Beat(Beat { commit, matched, everyone, has_store, base, via, round }));
        }
    }

    pub(super) fn tick_followers(&mut self, io: &mut Io, beat: bool) {
        if !self.is_leader() {
            return;
        }
        if io.now >= io.waking_until && !self.has_majority(|follower| follower.is_live(io.now)) {
            return self.step_down(io, "it hears no majority");
        }
        self.tick_handover(io);
        if beat {
            self.beat(io);
            self.change_members(io);
            self.probe_log(io);
        }
    }

    /// A log that has nothing to write shows no stall. That matters once a follower is missing, since the
    /// next entry then needs this disk, and would have to wait for the stall to be noticed.
    fn probe_log(&mut self, io: &mut Io) {
        if io.journal.idle_for(io.now) >= LOG_PROBE && self.voting_followers().any(|follower| !follower.is_live(io.now))
        {
            self.unsaved = true;
            self.persist(io);
        }
    }
}
