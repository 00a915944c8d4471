//! When a replica stands for election, and whom it will vote for.
//!
//! Invariant: a leader that a majority hears is not disturbed, and any other is replaced within 0.7 s.
//!
//! Followers wait 0.3 s, then stand in the map's order, so that votes are rarely split. A pre-vote
//! is ignored by whoever has just heard a leader. A leader that hears no majority for 0.3 s resigns
//! and says so. If even that is lost, its followers time out 0.3 s later.

use super::Replica;
use super::serve::{Leading, Phase};
use crate::node::Event;
use crate::node::io::{Io, MS};
use crate::node::message::Body;
use crate::node::record::{LogEnd, Trust};
use leasehold_proto::*;
use raft::eraftpb::{Message, MessageType};
use raft::{CAMPAIGN_ELECTION, CAMPAIGN_PRE_ELECTION, StateRole};
use rand::Rng;

pub(super) const TIMEOUT: u64 = 300 * MS;

/// Pre-votes are ignored for this long after a leader was heard.
pub(super) const LOYALTY: u64 = 220 * MS;

/// Between the turns of two followers.
const STAGGER: u64 = 40 * MS;

/// After the turns of three other followers.
const LAST_TURN: u64 = 3 * STAGGER;

/// A pre-vote costs no write, so it is repeated soon.
const RETRY: u64 = 50 * MS;

/// A candidate's patience doubles this often, for voters with slow disks.
const MAX_DOUBLINGS: u32 = 5;

/// One that its leader has asked to stand begins with this many.
const INVITED_DOUBLINGS: u32 = 2;

/// A replica without a store stands after this long without a leader. Its log may be the only one new
/// enough to win. It then copies that log to the others, and hands over.
const LAST_RESORT: u64 = 600 * MS;

/// A disk or store that makes no progress for this long has stalled.
pub(super) const STALL: u64 = 300 * MS;

/// A replica is unfit to lead for this long after a stall.
const CONVALESCENCE: u64 = 2_000 * MS;

/// A replica that has more entries than this to apply is unfit to lead.
const MAX_APPLY_LAG: u64 = 2_000;

#[derive(Default)]
pub(super) struct Election {
    /// The term and leader that the replica has acted on.
    known: (u64, NodeId),
    /// Leaders that it has seen take office.
    pub seen: u64,
    last_seen_term: u64,
    pub leader_heard_at: u64,
    campaign_at: u64,
    /// That election is given a moment before the replica helps another to begin.
    voted_at: u64,
    /// The leader has asked it to stand, so it needs no pre-vote.
    invited: bool,
    /// The last pre-vote that it ignored out of loyalty, and when. The asker may just have been first to see the leader go.
    ignored: Option<(u64, NodeId, u64, LogEnd)>,
    /// Its leader has gone, and it waits only for its turn.
    in_line: bool,
    /// Terms that it has stood in since it last had a leader.
    attempts: u32,
    unfit_until: u64,
}

impl Replica {
    pub(super) fn start_election_timer(&mut self, io: &mut Io) {
        self.election.leader_heard_at = io.now;
        let founder = self.log_end() == LogEnd::FOUNDING && io.map.replicas(self.group).first() == Some(&io.id);
        let at_once = founder || self.members.voters == [io.id];
        self.election.campaign_at = io.now + if at_once { 0 } else { TIMEOUT + self.turn(io) };
    }

    /// How much longer than the first in line this replica waits.
    fn turn(&self, io: &mut Io) -> u64 {
        let others = io.map.replicas(self.group).iter().filter(|&&id| id != self.raft.leader_id);
        let ahead = others.take_while(|&&id| id != io.id).count() as u64;
        (ahead + if self.is_fit(io) { 0 } else { 2 }) * STAGGER
    }

    /// How long it gives somebody else to win this term.
    fn forbearance(&self, io: &mut Io) -> u64 {
        self.handover.recall_after(self.raft.term).unwrap_or_else(|| TIMEOUT + self.turn(io))
    }

    /// Takes `leader` as the leader of `term`, unless this replica is that itself.
    pub(super) fn follow(&mut self, io: &mut Io, leader: NodeId, term: u64) -> bool {
        if term == self.raft.term && self.is_leader() {
            return false;
        }
        if (term, leader) != (self.raft.term, self.raft.leader_id) {
            self.raft.become_follower(term, leader);
            self.notice_changes(io);
        }
        self.election.leader_heard_at = io.now;
        if !self.election.invited {
            self.election.campaign_at = io.now + TIMEOUT + self.turn(io);
        }
        true
    }

    /// Somebody who does not lead has a later term. A leader stands again at once: most likely that is
    /// a replica which has rejoined, and nobody else is standing. One that has invited a successor knows better.
    pub(super) fn outdated(&mut self, io: &mut Io, term: u64) {
        let invited = matches!(&self.leading, Some(Leading { phase: Phase::HandingOver { invited: true, .. }, .. }));
        let led = self.is_leader() && !invited;
        if invited {
            self.handover.successors_term = term;
        }
        self.raft.become_follower(term, 0);
        self.notice_changes(io);
        if led {
            self.election.campaign_at = io.now;
        }
    }

    pub(super) fn step_down(&mut self, io: &mut Io, why: &'static str) {
        if let Some(leading) = &mut self.leading {
            leading.ends_because = why;
            for to in self.others(io) {
                self.send(io, to, Body::Resigned);
            }
            self.raft.become_follower(self.raft.term, 0);
            self.notice_changes(io);
        }
    }

    pub fn leader_resigned(&mut self, io: &mut Io) {
        // A replica that is being removed would win only to step down, so it stands last.
        let removed = self.is_being_removed(io.id);
        self.election.campaign_at = io.now + if removed { LAST_TURN } else { self.turn(io) };
        self.raft.become_follower(self.raft.term, 0);
        self.notice_changes(io);
        self.election.in_line = !removed && self.is_fit(io);
        if let Some((_, from, term, log)) = self.election.ignored.take().filter(|&(at, ..)| io.now < at + RETRY) {
            self.asked_for_vote(io, from, term, true, log);
        }
    }

    pub(super) fn take_over(&mut self, io: &Io) {
        (self.election.invited, self.election.campaign_at) = (self.may_lead(io), io.now);
    }

    pub(super) fn asked_for_vote(&mut self, io: &mut Io, from: NodeId, term: u64, pre: bool, log: LogEnd) {
        let loyal = self.is_leader()
            || self.leader().is_some_and(|leader| leader != from) && io.now < self.election.leader_heard_at + LOYALTY;
        let voting = ![0, from].contains(&self.raft.vote) && io.now < self.election.voted_at + RETRY;
        if pre && loyal {
            self.election.ignored = Some((io.now, from, term, log));
        }
        if pre && (loyal || voting) || !self.proof.allows(log) {
            return;
        }
        let kind = if pre { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote };
        self.step(io, kind, Message { from, term, index: log.index, log_term: log.term, ..Default::default() });
        if !pre && (self.raft.term, self.raft.vote) == (term, from) {
            (self.election.voted_at, self.election.campaign_at) = (io.now, io.now + self.forbearance(io));
        } else if !pre && term == self.raft.term && self.leader().is_none() && log < self.log_end() {
            // The candidate may well lose, and this replica could win.
            self.election.campaign_at = self.election.campaign_at.min(io.now + 2 * RETRY);
        } else if pre && log < self.log_end() && std::mem::take(&mut self.election.in_line) {
            // The one before it in line cannot win.
            self.election.campaign_at = io.now;
        } else if pre && log >= self.log_end() && term > self.raft.term {
            // Two who grant each other's pre-votes would split the real ones.
            self.election.campaign_at = self.election.campaign_at.max(io.now + STAGGER);
            if self.raft.state == StateRole::PreCandidate && (log > self.log_end() || from < io.id) {
                self.raft.become_follower(self.raft.term, 0);
            }
        }
    }

    pub(super) fn is_stalled(&self, io: &Io) -> bool {
        // A leader that has yet to serve has nothing to lose, so it gets no more patience than a candidate.
        let store_limit = if self.is_starting() { STALL / 2 } else { STALL };
        self.store_delay(io) > store_limit || io.journal.delay(io.now) > STALL
    }

    fn store_delay(&self, io: &Io) -> u64 {
        self.state.as_ref().map_or(0, |state| state.delay(io.now))
    }

    /// Whether it could serve at once, and well.
    pub(super) fn is_fit(&self, io: &Io) -> bool {
        self.may_lead(io)
            && !self.is_behind()
            && io.now >= self.election.unfit_until
            && io.journal.delay(io.now).max(self.store_delay(io)) < STALL / 2
            && self.applied().is_some_and(|applied| self.committed() <= applied + MAX_APPLY_LAG)
    }

    fn may_lead(&self, io: &Io) -> bool {
        let needed = self.has_store() || io.now >= self.election.leader_heard_at + LAST_RESORT;
        self.trust == Trust::Proven && needed && !io.leaving && self.members.voters.contains(&io.id)
    }

    pub(super) fn tick_election(&mut self, io: &mut Io) {
        if self.is_stalled(io) {
            self.election.unfit_until = io.now + CONVALESCENCE;
        }
        if self.is_leader() {
            self.election.leader_heard_at = io.now;
        } else if self.leader().is_none() && !io.journal.is_synced(self.vote_write) && self.raft.vote != 0 {
            // The election has not had its chance while the vote is on its way to the disk.
            self.election.campaign_at = self.election.campaign_at.max(io.now + self.patience());
        }
    }

    fn patience(&self) -> u64 {
        RETRY << self.election.attempts.clamp(1, MAX_DOUBLINGS)
    }

    pub(super) fn campaign_if_due(&mut self, io: &mut Io) {
        let waking = io.now < io.waking_until && self.leader().is_some() && !self.election.invited;
        if io.now < self.election.campaign_at || waking || self.is_leader() {
            return;
        }
        let synced = self.raft.raft_log.persisted == self.log_end().index && io.journal.is_synced(self.last_write);
        if self.may_lead(io) && synced {
            self.election.campaign_at = io.now + RETRY + io.rng.random_range(0..RETRY);
            self.raft.campaign(if self.election.invited { CAMPAIGN_ELECTION } else { CAMPAIGN_PRE_ELECTION });
            if std::mem::take(&mut self.election.invited) {
                // It has no rival, and asking again would throw away the votes that slow disks are still syncing.
                self.election.attempts = self.election.attempts.max(INVITED_DOUBLINGS);
            }
        } else if self.leader().is_some() && io.now >= self.election.leader_heard_at + TIMEOUT {
            self.raft.become_follower(self.raft.term, 0);
        }
        self.notice_changes(io);
    }

    /// Acts on a change of term or leader. Called after everything that can cause one.
    pub(super) fn notice_changes(&mut self, io: &mut Io) {
        let (group, term, leader) = (self.group, self.raft.term, self.raft.leader_id);
        let (old_term, old_leader) = std::mem::replace(&mut self.election.known, (term, leader));
        if (old_term, old_leader) == (term, leader) {
            return;
        }
        (self.election.invited, self.election.in_line) = (false, false);
        if let Some(leading) = self.leading.take() {
            io.outputs.events.push(Event::SteppedDown { group, term: old_term, why: leading.ends_because });
            self.election.campaign_at = io.now + self.forbearance(io);
            self.stop_leading(io, leading);
        }
        match self.raft.state {
            StateRole::Leader => {
                // Raft would otherwise send every commit index in a message of its own.
                self.raft.pending_conf_index = 0;
                self.leading = Some(Leading::new(self.log_end().index));
                self.track_members(io);
                self.abandon_snapshot(io);
                self.beat(io);
            }
            StateRole::Candidate => {
                (self.election.attempts, self.election.voted_at) = (self.election.attempts + 1, io.now);
                self.election.campaign_at = io.now + self.patience() + io.rng.random_range(0..2 * RETRY);
            }
            StateRole::Follower | StateRole::PreCandidate => {}
        }
        if leader != 0 {
            self.election.seen += u64::from(self.election.last_seen_term != term);
            (self.election.last_seen_term, self.election.attempts) = (term, 0);
            self.notes.send_again();
        }
        if leader != 0 || old_leader != 0 {
            io.outputs.broadcasts.push(Notice::Leader { group, term, leader: self.leader() });
        }
    }
}
