//! When a replica stands for election, and which requests for its vote it ignores.
//!
//! Invariant: a leader that a majority hears is not disturbed.
//!
//! Followers wait an [`ELECTION_TIMEOUT`], and then stand in turn. A candidate first asks for pre-votes, which change no
//! term. Whoever has just heard a leader ignores those, so a replica that is cut off deposes nobody.
//!
//! A leader that has given up on its [last follower](super::last_follower) stands again, and ignores that one's pre-votes too.
//! They have been on their way for as long as it was silent, and would elect the starved replica of the two.
//!
//! No timer has to guess how long a sync takes. A replica also ignores pre-votes while its vote is on its way to the disk, and
//! a candidate that asks for them again still counts the votes of its term. So no new term throws away a vote that is coming.

use leasehold_machine::position::LogEnd;
use leasehold_machine::timing::{ELECTION_TIMEOUT, HEARTBEAT, STAGGER};
use leasehold_proto::NodeId;
use rand::Rng;
use rand::rngs::SmallRng;
use std::collections::{BTreeMap, BTreeSet};

/// Pre-votes are ignored for this long after a leader was heard. The asker may have missed its last heartbeat.
const LOYALTY: u64 = ELECTION_TIMEOUT - 2 * STAGGER;

/// After the turns of three other followers.
const LAST_TURN: u64 = 3 * STAGGER;

/// A pre-vote costs no write, so it is repeated soon.
const RETRY: u64 = HEARTBEAT;

/// A candidate's patience doubles this often, for voters that are slow to hear it.
const MAX_DOUBLINGS: u32 = 5;

/// And up to this many times more, once for each vote that comes after it has given up.
const MAX_LATE_DOUBLINGS: u32 = 4;

/// A transferee begins with this many. It has no rival, and asking again would throw away the votes that are being synced.
const INVITED_DOUBLINGS: u32 = 2;

/// A replica gives way for this long to one that asks for pre-votes. One that still asks then does not hear the answers.
const COURTESY: u64 = ELECTION_TIMEOUT;

/// A leader that stands again ignores a rival's pre-votes for this long, which outlasts the stalls of a starved voter. But no
/// longer, since the rival may be the only one that can win.
const PRECEDENCE: u64 = 8 * ELECTION_TIMEOUT;

/// A request for a vote.
#[derive(Clone, Copy)]
pub(super) struct Ballot {
    pub from: NodeId,
    pub term: u64,
    pub pre: bool,
    pub log: LogEnd,
}

/// The replica that is asked.
pub(super) struct Voter {
    pub id: NodeId,
    pub term: u64,
    pub vote: NodeId,
    pub is_syncing_vote: bool,
    pub leader: Option<NodeId>,
    pub log: LogEnd,
    pub distance: u64,
}

/// A replica's place among those who could stand.
#[derive(Clone, Copy)]
pub(super) struct Turn {
    /// The followers before it: the leader's heir, and then those in the map's order.
    pub ahead: u64,
    pub fit: bool,
    /// To the farthest of the other voters.
    pub distance: u64,
}

impl Turn {
    fn delay(self) -> u64 {
        self.ahead * (STAGGER + self.distance) + if self.fit { 0 } else { 2 * STAGGER }
    }

    pub fn timeout(self) -> u64 {
        ELECTION_TIMEOUT + self.delay()
    }
}

#[derive(Default)]
pub(super) struct Election {
    /// The term and the leader that the replica has acted on.
    known: (u64, NodeId),
    /// How many leaders it has seen take office, and the last one's term.
    seen: (u64, u64),
    leader_heard_at: u64,
    campaign_at: u64,
    /// That election is given a moment before the replica helps another to begin.
    voted_at: u64,
    /// That vote was for a candidate whose log had no leader's entry.
    voted_for_founder: bool,
    /// The leader has asked it to stand, so it needs no pre-vote.
    invited: bool,
    /// The last pre-vote that it ignored out of loyalty, and when. The asker may just have been first to see the leader go.
    ignored: Option<(u64, Ballot)>,
    /// Since when each rival has asked for pre-votes, while it has had this term and leader.
    rivals_since: BTreeMap<NodeId, u64>,
    /// Its leader has gone, and it waits only for its turn.
    in_line: bool,
    /// Terms that it has stood in since it last had a leader.
    attempts: u32,
    /// Votes that it has got for those terms when it no longer stood in them.
    late_votes: u32,
    /// Who has voted for it, while it can still win this term.
    votes: Option<BTreeSet<NodeId>>,
}

impl Election {
    pub fn seen(&self) -> u64 {
        self.seen.0
    }

    pub fn voted_at(&self) -> u64 {
        if self.voted_for_founder { 0 } else { self.voted_at }
    }

    /// For how long it has neither led nor heard a leader.
    pub fn silence(&self, now: u64) -> u64 {
        now - self.leader_heard_at
    }

    /// It has started, leads, or has heard its leader. Without another such sign it stands after `wait`.
    pub fn reset(&mut self, now: u64, wait: u64) {
        self.leader_heard_at = now;
        if !self.invited {
            self.stand_after(now, wait);
        }
    }

    pub fn stand_after(&mut self, now: u64, wait: u64) {
        self.campaign_at = now + wait;
    }

    /// Its leader has resigned or died. Returns a pre-vote that deserves an answer after all.
    ///
    /// A replica that is being removed would win only to step down, so it stands last.
    pub fn leader_gone(&mut self, now: u64, turn: Turn, leaving: bool) -> Option<Ballot> {
        self.stand_after(now, if leaving { LAST_TURN } else { turn.delay() });
        self.in_line = !leaving && turn.fit;
        self.ignored.take().filter(|(at, _)| now < at + RETRY).map(|(_, ballot)| ballot)
    }

    /// Its leader transfers the group to it.
    pub fn invite(&mut self, now: u64, may_lead: bool) {
        (self.invited, self.campaign_at) = (may_lead, now);
    }

    pub fn is_invited(&self) -> bool {
        self.invited
    }

    pub fn ignores(&mut self, now: u64, ballot: Ballot, voter: &Voter) -> bool {
        let loyal = |leader| leader == voter.id || leader != ballot.from && self.silence(now) < LOYALTY;
        if ballot.pre && voter.leader.is_some_and(loyal) {
            self.ignored = Some((now, ballot));
            return true;
        }
        ballot.pre && (voter.is_syncing_vote || ![0, ballot.from].contains(&voter.vote) && now < self.voted_at + RETRY)
    }

    /// It has answered `ballot`, and would give a candidate `forbearance` to win. Returns whether it should give up
    /// asking for pre-votes of its own.
    pub fn answered(&mut self, now: u64, ballot: Ballot, voter: &Voter, forbearance: u64) -> bool {
        let Ballot { from, term, pre, log } = ballot;
        if !pre && (voter.term, voter.vote) == (term, from) {
            (self.voted_at, self.campaign_at) = (now, now + forbearance);
            self.voted_for_founder = log == LogEnd::FOUNDING;
        } else if !pre && term == voter.term && voter.leader.is_none() && log < voter.log {
            // The candidate may well lose, and this replica could win.
            self.campaign_at = self.campaign_at.min(now + 2 * RETRY);
        } else if pre && log < voter.log && std::mem::take(&mut self.in_line) {
            // The one before it in line cannot win.
            self.campaign_at = now;
        } else if pre && log >= voter.log && term > voter.term && self.rivalry(now, from) < COURTESY {
            // Two who grant each other's pre-votes would split the real ones.
            self.campaign_at = self.campaign_at.max(now + STAGGER + voter.distance);
            return log > voter.log || from < voter.id;
        }
        false
    }

    /// For a leader that stands again. The rival grants its pre-vote, so it wins as soon as that one would have.
    pub fn precedes(&mut self, now: u64, ballot: Ballot, own: LogEnd) -> bool {
        ballot.pre && ballot.log <= own && self.rivalry(now, ballot.from) < PRECEDENCE
    }

    fn rivalry(&mut self, now: u64, with: NodeId) -> u64 {
        now - *self.rivals_since.entry(with).or_insert(now)
    }

    /// An election has not had its chance while this replica's vote is on its way to the disk, unless it is known to be lost.
    pub fn await_vote(&mut self, now: u64) {
        if !self.invited {
            self.campaign_at = self.campaign_at.max(now + self.patience());
        }
    }

    pub fn hear_vote(&mut self, from: NodeId) {
        self.votes.iter_mut().for_each(|votes| _ = votes.insert(from));
    }

    pub fn votes(&self) -> impl Iterator<Item = NodeId> {
        self.votes.iter().flatten().copied()
    }

    /// No vote of this term counts any more.
    pub fn end_candidacy(&mut self) {
        self.votes = None;
    }

    pub fn vote_came_late(&mut self) {
        self.late_votes = (self.late_votes + 1).min(MAX_LATE_DOUBLINGS);
    }

    pub fn is_due(&self, now: u64) -> bool {
        now >= self.campaign_at
    }

    /// It stands now. Returns whether it begins with a pre-vote.
    pub fn campaign(&mut self, now: u64, rng: &mut SmallRng) -> bool {
        self.stand_after(now, RETRY + rng.random_range(0..RETRY));
        if self.invited {
            self.attempts = self.attempts.max(INVITED_DOUBLINGS);
        }
        !std::mem::take(&mut self.invited)
    }

    /// `lost`: what its node's hold-ups and its voters' distance add to an election.
    pub fn became_candidate(&mut self, now: u64, log: LogEnd, lost: u64, rng: &mut SmallRng) {
        self.voted_for_founder = log == LogEnd::FOUNDING;
        (self.attempts, self.voted_at, self.votes) = (self.attempts + 1, now, Some(BTreeSet::new()));
        self.stand_after(now, self.patience() + lost + rng.random_range(0..2 * RETRY));
    }

    /// Returns the old term and leader, if either has changed. No leader is zero.
    pub fn observe(&mut self, term: u64, leader: NodeId) -> Option<(u64, NodeId)> {
        let old = Some(std::mem::replace(&mut self.known, (term, leader))).filter(|&old| old != (term, leader))?;
        (self.invited, self.in_line, self.votes) = (false, false, None);
        self.rivals_since.clear();
        if leader != 0 {
            self.seen = (self.seen.0 + u64::from(self.seen.1 != term), term);
            (self.attempts, self.late_votes) = (0, 0);
        }
        Some(old)
    }

    fn patience(&self) -> u64 {
        RETRY << self.attempts.clamp(1, MAX_DOUBLINGS + self.late_votes)
    }
}
