//! Changes of role. [`Election`](super::Election) and [`Transfer`](super::Transfer) say when, and this carries them out.

use super::election::{Ballot, Turn, Voter};
use super::read_index::ReadIndex;
use super::{Action, Consensus, Outgoing};
use crate::Event;
use crate::health::Reason;
use crate::io::Io;
use crate::record::Members;
use crate::transport::message::Body;
use leasehold_machine::position::LogEnd;
use leasehold_machine::timing::{ELECTION_TIMEOUT, FAILOVER, STALL};
use leasehold_proto::{NodeId, Notice};
use raft::eraftpb::{Message, MessageType};
use raft::{CAMPAIGN_ELECTION, CAMPAIGN_PRE_ELECTION, StateRole};

/// A replica without a store stands after this long without a leader. Its log may be the only one new enough to win. It
/// then copies that log to the others, and transfers the group.
const LAST_RESORT: u64 = 2 * ELECTION_TIMEOUT;

/// A replica that has more entries than this to apply is unfit to lead.
const MAX_APPLY_LAG: u64 = 2_000;

impl Consensus {
    pub fn start_election_timer(&mut self, io: &Io) {
        let founder = self.log_end() == LogEnd::FOUNDING && io.map.replicas(self.group).first() == Some(&io.id);
        let at_once = founder || self.members().voters == [io.id];
        self.election.reset(io.now, if at_once { 0 } else { self.turn(io).timeout() });
    }

    pub(super) fn tick_election(&mut self, io: &Io) {
        if self.is_leader() {
            self.election.reset(io.now, ELECTION_TIMEOUT);
        } else if self.is_syncing_vote(io) {
            self.election.await_vote(io.now);
        }
    }

    fn is_syncing_vote(&self, io: &Io) -> bool {
        self.leader().is_none() && self.raft.vote != 0 && !io.wal.is_synced(self.stable.vote_write())
    }

    /// A candidate asks for votes while it syncs its own. The library gets them once that is durable, and they are enough.
    pub(super) fn count_votes(&mut self, io: &mut Io) {
        let has_voted = |&&id: &&NodeId| id == io.id || self.election.votes().any(|from| from == id);
        if !matches!(self.raft.state, StateRole::Candidate | StateRole::PreCandidate)
            || self.members().voters.iter().filter(has_voted).count() < self.members().majority()
            || !self.stable.has_vote(&io.wal, (self.term(), io.id))
        {
            return;
        }
        let (term, votes) = (self.term(), Vec::from_iter(self.election.votes()));
        self.election.end_candidacy();
        // Asking for pre-votes has changed only these.
        self.raft.state = StateRole::Candidate;
        self.raft.mut_prs().reset_votes();
        for from in [io.id].into_iter().chain(votes) {
            self.step(io, MessageType::MsgRequestVoteResponse, Message { from, term, ..Default::default() });
        }
    }

    /// Nothing that the peer has said in this election counts any more.
    pub(super) fn forget_vote(&mut self, io: &mut Io, id: NodeId) {
        let has_voted = self.raft.prs().votes().contains_key(&id) || self.election.votes().any(|from| from == id);
        if self.leader().is_none() && has_voted {
            self.become_follower(io, self.term(), 0);
        }
    }

    pub fn campaign_if_due(&mut self, io: &mut Io) {
        self.count_votes(io);
        let is_following = self.leader().is_some() && !self.election.is_invited();
        let may_have_missed_it = io.health.vitals.is_waking(io.now)
            || !self.election.is_due(io.now.saturating_sub(io.health.vitals.slack()));
        if !self.election.is_due(io.now) || is_following && may_have_missed_it || self.is_leader() {
            return;
        }
        if self.may_lead(io) && self.persisted() == self.log_end().index && io.wal.is_synced(self.stable.last_write()) {
            self.recover_if_reborn(io);
            let pre = self.election.campaign(io.now, &mut io.rng);
            self.raft.campaign(if pre { CAMPAIGN_PRE_ELECTION } else { CAMPAIGN_ELECTION });
            self.note_role(io);
        } else if self.leader().is_some() && self.election.silence(io.now) >= ELECTION_TIMEOUT {
            self.become_follower(io, self.term(), 0);
        }
    }

    pub(super) fn asked_for_vote(&mut self, io: &mut Io, ballot: Ballot) {
        let Ballot { from, term, pre, log } = ballot;
        if self.election.ignores(io.now, ballot, &self.voter(io)) || !self.recovery.allows(log) || !self.takes_part() {
            return;
        }
        if self.succession.stands_again && self.is_fit(io) && self.election.precedes(io.now, ballot, self.log_end()) {
            return;
        }
        let kind = if pre { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote };
        self.step(io, kind, Message { from, term, index: log.index, log_term: log.term, ..Default::default() });
        // It has more of a congested leader's log than the one that stands for that reason. Or both stand with as much, and
        // that leader's vote would come too late to decide.
        let is_tied = log == self.log_end() && self.raft.state == StateRole::Candidate;
        let is_ahead = log < self.log_end() || is_tied && io.id < from;
        if !pre && is_ahead && term == self.term() && self.complaints.are_recent(io.now) && self.is_fit(io) {
            return self.election.invite(io.now, true);
        }
        let withdraws = self.election.answered(io.now, ballot, &self.voter(io), self.forbearance(io));
        if withdraws && self.raft.state == StateRole::PreCandidate {
            self.become_follower(io, self.term(), 0);
        }
    }

    /// Takes `leader` as the leader of `term`, unless this replica is that itself. One that is `in_doubt` puts off no election.
    pub(super) fn follow(&mut self, io: &mut Io, leader: NodeId, term: u64, in_doubt: bool) -> bool {
        if term == self.term() && self.is_leader() {
            return false;
        }
        if (term, leader) != (self.term(), self.raft.leader_id) {
            self.become_follower(io, term, leader);
        } else if !in_doubt && self.election.silence(io.now) >= FAILOVER {
            // It has waited for this replica, and may have missed the heartbeats that were forwarded meanwhile.
            self.actions.push_back(Action::NewLeader);
        }
        if !in_doubt {
            self.election.reset(io.now, self.turn(io).timeout());
        }
        true
    }

    /// Somebody who does not lead has a later term. A leader stands again at once: most likely that is
    /// a replica which has been away, and nobody else is standing. One that has invited a transferee knows better.
    pub(super) fn outdated(&mut self, io: &mut Io, term: u64) {
        let deposed = self.is_leader() && !self.transfer.explains(term);
        self.become_follower(io, term, 0);
        if deposed {
            self.election.stand_after(io.now, 0);
        }
    }

    /// Its leader has resigned, or its process has ended.
    pub fn leader_gone(&mut self, io: &mut Io) {
        let turn = self.turn(io);
        self.become_follower(io, self.term(), 0);
        if let Some(ballot) = self.election.leader_gone(io.now, turn, self.members.is_being_removed(io.id)) {
            self.asked_for_vote(io, ballot);
        }
    }

    /// Does nothing unless it leads.
    pub fn resign(&mut self, io: &mut Io, why: &'static str) {
        if self.is_leader() {
            self.others(io).into_iter().for_each(|to| self.send(to, Body::Resigned));
            self.raft.become_follower(self.term(), 0);
            self.note_role_because(io, Some(why));
        }
    }

    /// Resigns for want of its followers' answers. Beside a last follower that is no better, it stands again at once.
    pub(super) fn give_up(&mut self, io: &mut Io, why: &'static str) {
        if !self.succession.is_better_of_two {
            return self.resign(io, why);
        }
        // It has taken that follower's lateness for its own link's.
        self.complaints = Default::default();
        self.resign(io, why);
        self.succession.stands_again = true;
        self.election.stand_after(io.now, 0);
    }

    /// Asks the transferee to stand once it has the whole log. `drained`: no answer waits for a majority.
    pub fn continue_transfer(&mut self, io: &Io, drained: bool) {
        let (last, progress) = (self.log_end().index, self.raft.prs());
        let has_log = |id| progress.get(id).is_some_and(|progress| progress.matched == last);
        if let Some(to) = self.transfer.invite(io.now, self.raft.term + 1, drained, has_log) {
            self.send_heartbeats(io.now);
            self.send(to, Body::TimeoutNow);
        }
    }

    pub(super) fn become_follower(&mut self, io: &mut Io, term: u64, leader: NodeId) {
        self.raft.become_follower(term, leader);
        self.election.end_candidacy();
        self.note_role(io);
    }

    /// Called after everything that can change the term or the leader.
    pub(super) fn note_role(&mut self, io: &mut Io) {
        self.note_role_because(io, None);
    }

    fn note_role_because(&mut self, io: &mut Io, why: Option<&'static str>) {
        let (group, term, leader) = (self.group, self.term(), self.raft.leader_id);
        let seen = self.election.seen();
        let Some((old_term, old_leader)) = self.election.observe(term, leader) else { return };
        // Telling hundreds of clients that nobody leads would take longer than the transfer itself.
        let is_handover = term > old_term && (self.transfer.is_under_way() || self.is_candidate());
        if old_leader == io.id {
            let why = why.or(self.end_transfer(io));
            let congested = self.complaints.withdraw(io.now, why.is_none()).then(|| {
                self.was_congested(io);
                Reason::Congested.in_words()
            });
            // Whoever has deposed it may be unable to stand, and the others still wait for its heartbeats.
            if why.is_none() && leader == 0 && !self.may_lead(io) {
                let resigned = |to| Outgoing { to, term: old_term, body: Body::Resigned };
                self.outbox.extend(self.others(io).into_iter().map(resigned));
            }
            let why = why.or(congested).unwrap_or("a later term has begun");
            io.outputs.events.push(Event::SteppedDown { group, term: old_term, why });
            self.election.stand_after(io.now, self.forbearance(io));
            (self.followers, self.read_index) = (Vec::new(), ReadIndex::default());
            self.actions.push_back(Action::LeftOffice);
        }
        if leader != 0 && self.election.seen() != seen {
            self.complaints.new_leader();
            self.leader_since = io.now;
            (self.succession.is_better_of_two, self.succession.stands_again) = (false, false);
        }
        if self.is_leader() {
            // Raft would otherwise send every commit index in a message of its own.
            self.raft.pending_conf_index = 0;
            // After an unsafe recovery, its log may never reach an earlier leader's.
            self.leaders_base = 0;
            self.track_members(io);
            self.begin_succession(io);
            self.send_heartbeats(io.now);
            self.actions.push_back(Action::TookOffice(self.log_end().index));
        } else if self.raft.state == StateRole::Candidate {
            self.election.became_candidate(io.now, self.log_end(), self.lost_in_election(io), &mut io.rng);
        }
        if leader != 0 {
            self.actions.push_back(Action::NewLeader);
        }
        if leader != 0 || old_leader != 0 && !is_handover {
            io.outputs.broadcasts.push(Notice::Leader { group, term, leader: self.leader() });
        }
    }

    fn voter(&self, io: &Io) -> Voter {
        let (vote, is_syncing_vote) = (self.raft.vote, self.is_syncing_vote(io));
        Voter {
            id: io.id,
            term: self.term(),
            vote,
            is_syncing_vote,
            leader: self.leader(),
            log: self.log_end(),
            distance: self.distance(io),
        }
    }

    fn turn(&self, io: &Io) -> Turn {
        let (listed, heir) = (io.map.replicas(self.group), self.succession.heir);
        let in_order = listed.iter().filter(|&&id| id == heir).chain(listed.iter().filter(|&&id| id != heir));
        let ahead = in_order.filter(|&&id| id != self.raft.leader_id).take_while(|&&id| id != io.id);
        Turn { ahead: ahead.count() as u64, fit: self.is_fit(io), distance: self.distance(io) }
    }

    /// To the farthest of the other voters.
    fn distance(&self, io: &Io) -> u64 {
        self.members().voters.iter().map(|&id| io.transport.distances.of(id)).max().unwrap_or(0)
    }

    fn lost_in_election(&self, io: &Io) -> u64 {
        io.health.vitals.lost_in_election() + self.distance(io)
    }

    /// How long it gives somebody else to win this term.
    fn forbearance(&self, io: &Io) -> u64 {
        let usual = self.transfer.recall_after(self.term()).unwrap_or_else(|| self.turn(io).timeout());
        usual + self.lost_in_election(io)
    }

    fn store_delay(&self, io: &Io) -> u64 {
        self.execution.applied.map_or(0, |_| io.now - self.execution.progress_at)
    }

    pub(super) fn is_stalled(&self, io: &Io) -> bool {
        // A leader that has yet to serve has nothing to lose, so it gets no more patience than a candidate.
        let store_limit = if self.execution.starting { STALL / 2 } else { STALL };
        // A write waits for the sync that is under way, and then for its own.
        let (log_limit, slack) = ((3 * io.health.vitals.sync()).clamp(STALL, 2 * STALL), io.health.vitals.slack());
        // Otherwise a successor would wait for this log too, and first for its vote.
        let is_spare = !self.is_leader()
            || self.voting_followers().filter(|it| it.is_answering(io.now)).count() >= self.members().majority();
        self.store_delay(io) > store_limit + slack || is_spare && io.wal.delay(io.now) > log_limit + slack
    }

    /// Whether it could serve at once, and well.
    pub(super) fn is_fit(&self, io: &Io) -> bool {
        self.may_lead(io)
            && !self.is_behind()
            && !self.execution.is_out_of_room
            && io.wal.delay(io.now).max(self.store_delay(io)) < STALL / 2
            && self.execution.applied.is_some_and(|applied| self.committed() <= applied + MAX_APPLY_LAG)
    }

    pub(super) fn may_lead(&self, io: &Io) -> bool {
        if self.is_outdated() || self.lacks_listed_recovery() || self.is_foreign() {
            return false;
        }
        let is_able = self.execution.applied.is_some() && !self.complaints.has_just_yielded(io.now);
        let needed = is_able || self.election.silence(io.now) >= LAST_RESORT && io.now >= self.aside_until;
        // In one a learner's log may be the best. It wins by the voters' votes alone, and then transfers the group.
        let Members { voters, learners, .. } = self.members();
        let is_eligible = voters.contains(&io.id) || learners.contains(&io.id) && self.is_before_unsafe_recovery();
        self.recovery.is_proven() && needed && !io.leaving && is_eligible
    }
}
