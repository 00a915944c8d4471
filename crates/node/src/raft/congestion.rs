//! Replaces a leader whose link is congested, if a follower's would not be.
//!
//! Invariant: where the followers' links are no wider, the leader stays.
//!
//! Such a leader's heartbeats keep coming, only late, so no election begins while its commits take seconds. It cannot
//! transfer the group either, since that needs its log at the transferee. So its messages name a follower, and say how
//! much it sends. That follower tries several times as much on its link to the other, and stands at once if that passes.
//! Nothing more has to cross the congested link.

use super::Consensus;
use super::followers::Follower;
use crate::io::Io;
use crate::transport::message::{Congestion, HeartbeatAck};
use crate::transport::{Demand, PROMPT};
use leasehold_machine::timing::{ELECTION_TIMEOUT, HEARTBEAT, LINK_TIMEOUT, STALL};
use leasehold_proto::NodeId;

/// A follower's link must be so many times as wide as the leader's load, and as quick as the leader's link.
const MARGIN: u64 = 4;

/// A follower that has often been congested itself must carry this much, and the leader's load be at most a sixteenth of it.
/// That load is then not what fills the links, and no shaper's burst is so large.
const WIDE_TRIAL: u32 = 4 << 20;

/// The leader must have said so for this long. One stall, here or there, is no congestion.
const LASTING: u64 = 2 * HEARTBEAT;

/// Less will do while the follower's own round trips with the leader are still late, which they are not after a stall.
/// Or while not even the leader's first entry has arrived.
const LASTING_IF_SEEN: u64 = HEARTBEAT / 2;

/// The follower that was not named waits this much longer. The other may not be hearing the leader at all.
const SECOND_TURN: u64 = 2 * HEARTBEAT;

/// An election this soon after a leader last said so is taken to be because of that. And a further complaint continues the run.
const AFTERMATH: u64 = 2 * ELECTION_TIMEOUT;

#[derive(Default)]
pub(super) struct Complaints {
    own: Option<Congestion>,
    /// When it last made one. An election that a complaint has set off may begin in a lull.
    made_at: Option<u64>,
    /// Where its own log ended when a voter became unfit. One that is being rebuilt votes for no shorter log than that.
    bar: Option<u64>,
    /// When its leader's present run of them began, and when it made the last.
    run: Option<(u64, u64)>,
    /// That last one.
    heard: Option<Congestion>,
    /// Until then it does not stand. Its log is the longest, so it would win again before the others have chosen.
    yields_until: u64,
}

impl Complaints {
    /// Returns for how long they have gone on.
    fn note(&mut self, now: u64) -> u64 {
        let first = self.run.filter(|&(_, last)| now < last + AFTERMATH).map_or(now, |(first, _)| first);
        self.run = Some((first, now));
        now - first
    }

    pub fn are_recent(&self, now: u64) -> bool {
        self.run.is_some_and(|(_, last)| now < last + AFTERMATH)
    }

    /// For a leader that leaves office: whether it was making one, or is `deposed` just after one.
    pub fn withdraw(&mut self, now: u64, deposed: bool) -> bool {
        self.bar = None;
        let is_recent = self.made_at.take().is_some_and(|at| now < at + AFTERMATH);
        let yields = self.own.take().is_some() || deposed && is_recent;
        self.yields_until = if yields { now + AFTERMATH } else { 0 };
        yields
    }

    pub fn has_just_yielded(&self, now: u64) -> bool {
        now < self.yields_until
    }

    pub fn new_leader(&mut self) {
        (self.run, self.heard) = (None, None);
    }
}

impl Consensus {
    /// For a leader's messages.
    pub fn congestion(&self) -> Option<Congestion> {
        self.complaints.own
    }

    /// How long a leader's messages are now taking to reach a majority and be echoed.
    pub fn lag(&self, io: &Io) -> u64 {
        let lag_of = |follower: &Follower| io.transport.lag_of(io.now, follower.id);
        let lags = self.voting_followers().map(lag_of);
        lags.filter(|&lag| self.has_majority(|follower| lag_of(follower) <= lag)).min().unwrap_or(0)
    }

    pub(super) fn note_unfit_voters(&mut self) {
        let has_unfit = self.voting_followers().any(|follower| !follower.last_ack.fit);
        self.complaints.bar = has_unfit.then_some(self.complaints.bar.unwrap_or(self.log_end().index));
    }

    /// True of every fit replica, of one whose disk has just recovered, and of one that has yet to hear that it is a voter.
    /// Never of one that is being rebuilt.
    pub(super) fn is_ready_to_vote(&self, io: &Io) -> bool {
        self.recovery.is_proven() && !self.is_outdated() && !io.leaving && io.wal.delay(io.now) < STALL / 2
    }

    /// A follower that a [bond](super::bond) makes it ignore can still elect the other. The bond ends only across the congested link.
    pub(super) fn note_voter(&mut self, now: u64, id: NodeId, ack: HeartbeatAck) {
        for it in self.followers.iter_mut().filter(|it| it.id == id) {
            it.last_ack.votes = ack.votes;
            it.answered_at = Some(now);
        }
    }

    /// Whether the others would elect it. One that cannot win would only depose the leader, again and again.
    pub(super) fn could_win(&self, follower: &Follower) -> bool {
        let is_past_bar = self.complaints.bar.is_none_or(|bar| self.matched(follower.id) >= bar);
        let would_vote = |it: &&Follower| it.last_ack.votes || it.last_ack != HeartbeatAck::default() && is_past_bar;
        self.voting_followers().filter(would_vote).count() >= self.members().majority()
    }

    pub(super) fn is_congested(&self, io: &Io) -> bool {
        // Links that carry nothing are cut, and then there is a way round them or an election.
        let is_cut = || !self.voting_followers().any(|follower| io.transport.delay_of(io.now, follower.id).is_finite());
        self.lag(io) >= LINK_TIMEOUT + io.health.vitals.slack() && !io.health.vitals.is_waking(io.now) && !is_cut()
    }

    /// Has its messages name this successor, or none.
    pub(super) fn complain(&mut self, io: &Io, successor: Option<NodeId>) {
        if successor.is_some() && self.complaints.made_at.is_none_or(|at| io.now >= at + AFTERMATH) {
            self.send_heartbeats(io.now);
        }
        self.complaints.own = successor.map(|successor| {
            let lag = self.lag(io);
            let load = (io.transport.meter.rate(lag, PROMPT) + io.reservations.held_bytes() * PROMPT / lag)
                * io.place.reactors as u64;
            let [lag, load] = [lag, load].map(|number| number.try_into().unwrap_or(u32::MAX));
            Congestion { successor, lag, load }
        });
        self.complaints.made_at = successor.map(|_| io.now).or(self.complaints.made_at);
    }

    /// In a message of this term.
    pub fn hear_congestion(&mut self, io: &mut Io, from: NodeId, complaint: Congestion) {
        if self.leader() == Some(from) {
            self.complaints.heard = Some(complaint);
            let lasted = self.complaints.note(io.now);
            self.weigh_complaint(io, from, complaint, lasted);
        }
    }

    /// A queue that grows spreads the complaints out. So one stands while the follower's own round trips stay late.
    pub(super) fn tick_complaint(&mut self, io: &mut Io) {
        if let (Some(leader), Some(complaint), Some((first, last))) =
            (self.leader(), self.complaints.heard, self.complaints.run)
            && io.now < last + LINK_TIMEOUT
            && io.transport.lag_of(io.now, leader) >= LINK_TIMEOUT
        {
            self.weigh_complaint(io, leader, complaint, io.now - first);
        }
    }

    fn weigh_complaint(&mut self, io: &mut Io, from: NodeId, complaint: Congestion, lasted: u64) {
        let Congestion { successor, lag, load } = complaint;
        let Some(other) = self.members().voters.iter().copied().find(|id| ![io.id, from].contains(id)) else { return };
        let turn = if successor == io.id { 0 } else { SECOND_TURN };
        let has_served = self.log_end().term == self.term();
        let is_reluctant = has_served && io.now < self.leader_since + io.health.penalty(io.now).reluctance();
        if is_reluctant && load > WIDE_TRIAL / 16 {
            return;
        }
        let bytes = if is_reluctant { WIDE_TRIAL } else { load.saturating_mul(MARGIN as u32) };
        let demand = Demand { bytes, round_trip: u64::from(lag) / MARGIN, distance: io.transport.distances.of(other) };
        let is_able = self.is_fit(io) && !self.members.is_being_removed(io.id);
        let is_seen = io.transport.lag_of(io.now, from) >= LINK_TIMEOUT || !has_served;
        let lasting = if is_seen { LASTING_IF_SEEN } else { LASTING };
        if is_able && lasted >= turn && io.transport.passes_trial(io.now, other, demand) && lasted >= turn + lasting {
            self.election.invite(io.now, true);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_that_drains_for_a_moment_is_one_congestion() {
        let mut complaints = Complaints::default();
        assert_eq!([0, 10, 30].map(|beats| complaints.note(beats * HEARTBEAT) / HEARTBEAT), [0, 10, 0]);
    }

    #[test]
    fn a_leader_that_is_deposed_in_a_lull_gives_way() {
        let gives_way = |at| Complaints { made_at: Some(0), ..Complaints::default() }.withdraw(at, true);
        assert_eq!([HEARTBEAT, AFTERMATH].map(gives_way), [true, false]);
    }
}
