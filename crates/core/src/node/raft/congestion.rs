//! Replaces a leader whose link is congested, if a follower's would not be.
//!
//! Invariant: where the followers' links are no wider, the leader stays.
//!
//! Such a leader's heartbeats keep coming, only late, so no election begins while its commits take seconds. It cannot
//! transfer the group either, since that needs its log at the transferee. So its messages name a follower, and say how
//! much it sends. That follower tries several times as much on its link to the other, and stands at once if that passes.
//! Nothing more has to cross the congested link.

use super::Consensus;
use super::election::slack;
use super::followers::Follower;
use crate::node::io::Io;
use crate::node::reactors::{Order, Place};
use crate::node::transport::message::{Congestion, HeartbeatAck};
use crate::node::transport::{Demand, PROMPT};
use crate::timing::{ELECTION_TIMEOUT, HEARTBEAT, LINK_TIMEOUT, MS, STALL};
use leasehold_proto::NodeId;

/// A follower's link must be so many times as wide as the leader's load, and as quick as the leader's link.
const MARGIN: u64 = 4;

/// The leader must have said so for this long. One stall, here or there, is no congestion.
const LASTING: u64 = 2 * HEARTBEAT;

/// Less will do while the follower's own round trips with the leader are still late, which they are not after a stall.
const LASTING_IF_SEEN: u64 = HEARTBEAT / 2;

/// The follower that was not named waits this much longer. The other may not be hearing the leader at all.
const SECOND_TURN: u64 = 2 * HEARTBEAT;

/// An election this soon after a leader last said so is taken to be because of that.
const AFTERMATH: u64 = 2 * ELECTION_TIMEOUT;

/// If a successor is soon replaced too, the trouble may be the load's. The next stays this long however its link is, and
/// each further one far longer.
const STAY: std::ops::RangeInclusive<u64> = 2_000 * MS..=128_000 * MS;

/// How long a node that has lost a group so gets none from a leader that is only slow. Its link looks well once it is idle.
const SUSPICION: u64 = 60_000 * MS;

/// For a leader that loses its group so, or by hearing no majority: a queue that fills at a stroke looks like a cut.
pub(super) fn suspect_link(io: &mut Io) {
    io.congested_until = io.now + SUSPICION;
    let Place { number, reactors } = io.place;
    (0..reactors).filter(|&other| other != number).for_each(|other| io.order(other, Order::Congested(SUSPICION)));
}

#[derive(Default)]
pub(super) struct Complaints {
    own: Option<Congestion>,
    /// When it last made one. An election that a complaint has set off may begin in a lull.
    made_at: Option<u64>,
    /// Where its own log ended when a voter became unfit. One that is being rebuilt votes for no shorter log than that.
    bar: Option<u64>,
    /// When its leader's present run of them began, and when it made the last.
    run: Option<(u64, u64)>,
    stay: u64,
    stays_until: u64,
    /// Another such election before this is a relapse.
    watched_until: u64,
}

impl Complaints {
    /// Returns for how long they have gone on.
    fn note(&mut self, now: u64) -> u64 {
        let first = self.run.filter(|&(_, last)| now < last + ELECTION_TIMEOUT).map_or(now, |(first, _)| first);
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
        self.own.take().is_some() || deposed && is_recent
    }

    pub fn new_leader(&mut self, now: u64) {
        if self.are_recent(now) {
            self.stay = if now < self.watched_until { (4 * self.stay).clamp(*STAY.start(), *STAY.end()) } else { 0 };
            self.stays_until = now + self.stay;
            self.watched_until = now + self.stay.max(*STAY.start()) + AFTERMATH;
        }
        self.run = None;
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

    pub(super) fn tick_congestion(&mut self, io: &Io) {
        let has_unfit = self.voting_followers().any(|follower| !follower.last_ack.fit);
        self.complaints.bar = has_unfit.then_some(self.complaints.bar.unwrap_or(self.log_end().index));
        self.complaints.own = self.measure_congestion(io);
        self.complaints.made_at = self.complaints.own.map(|_| io.now).or(self.complaints.made_at);
    }

    /// True of every fit replica, and of one whose disk has just recovered. Never of one that is being rebuilt.
    pub(super) fn is_ready_to_vote(&self, io: &Io) -> bool {
        self.may_lead(io) && io.wal.delay(io.now) < STALL / 2
    }

    /// Whether the others would elect it. One that cannot win would only depose the leader, again and again.
    fn could_win(&self, follower: &Follower) -> bool {
        let is_past_bar = self.complaints.bar.is_none_or(|bar| self.matched(follower.id) >= bar);
        let would_vote = |it: &&Follower| it.last_ack.votes || it.last_ack != HeartbeatAck::default() && is_past_bar;
        follower.last_ack.fit && self.voting_followers().filter(would_vote).count() >= self.members().majority()
    }

    fn measure_congestion(&self, io: &Io) -> Option<Congestion> {
        let lag = self.lag(io);
        // Links that carry nothing are cut, and then there is a way round them or an election.
        let is_cut = || !self.voting_followers().any(|follower| io.transport.delay_of(io.now, follower.id).is_finite());
        if lag < LINK_TIMEOUT + slack(io) || io.now < io.waking_until.max(self.complaints.stays_until) || is_cut() {
            return None;
        }
        let fit = self.voting_followers().filter(|it| self.could_win(it) && !self.members.is_being_removed(it.id));
        let successor = fit.min_by_key(|follower| follower.last_ack.resting)?.id;
        let load = (io.transport.meter.rate(lag, PROMPT) + io.reservations.held_bytes() * PROMPT / lag)
            * io.place.reactors as u64;
        let [lag, load] = [lag, load].map(|number| number.try_into().unwrap_or(u32::MAX));
        Some(Congestion { successor, lag, load })
    }

    /// In a message of this term.
    pub fn hear_congestion(&mut self, io: &mut Io, from: NodeId, Congestion { successor, lag, load }: Congestion) {
        let other = self.members().voters.iter().copied().find(|id| ![io.id, from].contains(id));
        let Some(other) = other.filter(|_| self.leader() == Some(from)) else { return };
        let (lasted, turn) = (self.complaints.note(io.now), if successor == io.id { 0 } else { SECOND_TURN });
        let demand = Demand { bytes: load.saturating_mul(MARGIN as u32), round_trip: u64::from(lag) / MARGIN };
        let is_able = self.is_fit(io) && !self.members.is_being_removed(io.id);
        let lasting = if io.transport.lag_of(io.now, from) >= LINK_TIMEOUT { LASTING_IF_SEEN } else { LASTING };
        if is_able && lasted >= turn && io.transport.passes_trial(io.now, other, demand) && lasted >= turn + lasting {
            self.election.invite(io.now, true);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_that_is_deposed_in_a_lull_gives_way() {
        let gives_way = |at| Complaints { made_at: Some(0), ..Complaints::default() }.withdraw(at, true);
        assert_eq!([HEARTBEAT, AFTERMATH].map(gives_way), [true, false]);
    }

    #[test]
    fn only_a_successor_of_a_successor_has_to_stay() {
        let mut complaints = Complaints::default();
        let stays = [1, 2, 4, 12, 100].map(|second| {
            complaints.note(second * 1_000 * MS);
            complaints.new_leader(second * 1_000 * MS);
            complaints.stay / (1_000 * MS)
        });
        assert_eq!(stays, [0, 2, 8, 32, 0]);
    }
}
