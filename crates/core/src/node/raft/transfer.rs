//! Leader transfer: when a leader gives way to a follower, and how long it waits for that.
//!
//! Invariant: a transfer that fails costs less than an election timeout, unless commits are slow.
//!
//! The leader stops taking work, lets the answers on their way go out, and asks the transferee to stand. That may lag,
//! have stalled unnoticed or be unable to win, and nobody serves meanwhile. So it gets little time.
//!
//! A transfer for the sake of balance can wait. It goes only to a replica that has kept up for a while, measured in time,
//! since a few entries can hold seconds of work. A group tries less often after each that did not last.

use crate::node::transport::message::HeartbeatAck;
use crate::timing::{ELECTION_TIMEOUT, MS};
use leasehold_proto::NodeId;

/// A replica that is preferred, or quicker, gets the lead once it has been fit, and kept up, for this long.
const PROBATION: u64 = 1_500 * MS;

/// A follower that keeps up applies an entry within this time of its commit, plus the time of two commits.
const KEEPING_UP: u64 = 100 * MS;

/// The least time between two of a group's transfers that can wait.
const INTERVAL: u64 = 5_000 * MS;

/// For a preferred replica that doubles, this often at most, whenever the lead comes back within it.
const MAX_DOUBLINGS: u32 = 3;

/// A replica that is too slow to lead again within this time rests before it asks for the group back: for two
/// [`INTERVAL`]s, and twice as long at each further relapse.
const RELAPSE: u64 = 60_000 * MS;

/// How long the leader waits for answers that are on their way.
const DRAIN: u64 = ELECTION_TIMEOUT / 3;

/// A transferee that has not stood after this long gives way to an election.
const TIMEOUT: u64 = ELECTION_TIMEOUT / 2;

/// If the transferee has stood, and has not won after this long, the old leader stands again.
const RECALL: u64 = ELECTION_TIMEOUT / 3;

/// Those two hold only where commits take no longer than this. A slower transferee would lose the lead again.
const QUICK_COMMIT: u64 = 25 * MS;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Reason {
    Shutdown,
    Damaged,
    Stalled,
    Slow,
    Preferred,
    Moving,
}

impl Reason {
    pub fn is_urgent(self) -> bool {
        matches!(self, Reason::Shutdown | Reason::Damaged | Reason::Stalled)
    }

    fn in_words(self) -> &'static str {
        match self {
            Reason::Shutdown => "the node is shutting down",
            Reason::Damaged => "its store is damaged",
            Reason::Stalled => "its disk has stalled",
            Reason::Slow => "its node is slow",
            Reason::Preferred => "another replica is preferred",
            Reason::Moving => "the replica is moving",
        }
    }
}

/// Since when a follower has been fit, and has kept up.
#[derive(Default)]
pub(super) struct Probation {
    since: Option<u64>,
    /// An entry that it has yet to apply, and when that was seen committed.
    awaited: (u64, u64),
}

impl Probation {
    /// `prompt`: its node is not much slower than the leader's.
    pub fn observe(&mut self, now: u64, ack: HeartbeatAck, prompt: bool, committed: u64, usual_lag: u64) {
        let keeps_up = ack.applied >= self.awaited.0 || now <= self.awaited.1 + usual_lag;
        self.since = (ack.fit && !ack.resting && prompt && keeps_up).then(|| self.since.unwrap_or(now));
        if ack.applied >= self.awaited.0 {
            self.awaited = (committed, now);
        }
    }

    pub fn is_over(&self, now: u64) -> bool {
        self.since.is_some_and(|since| now >= since + PROBATION)
    }
}

struct UnderWay {
    to: NodeId,
    why: Reason,
    since: u64,
    invited: bool,
}

#[derive(Default)]
pub(super) struct Transfer {
    under_way: Option<UnderWay>,
    /// Only an urgent transfer begins before this.
    settled_until: u64,
    /// Nor one to a preferred replica before this.
    wary_until: u64,
    /// When its last transfer began, until it leads again.
    began_at: Option<u64>,
    /// How many in a row have not lasted.
    failures: u32,
    /// Its relapses in a row, and when its last rest ends.
    rest: Option<(u32, u64)>,
    /// The term that the last transferee stood in.
    transferees_term: u64,
    /// The last entry that was timed, and since when if it has not committed.
    timed: (u64, Option<u64>),
    /// How long the last few took to commit, to within a tick.
    commits: [Option<u64>; 3],
}

impl Transfer {
    /// For a leader whose log ends at `last`. Returns whether a transfer under way has run out of time.
    pub fn tick(&mut self, now: u64, last: u64, committed: u64) -> bool {
        self.time_commits(now, last, committed);
        if let Some(under_way) = &self.under_way {
            return now >= under_way.since + self.allowance(TIMEOUT);
        }
        if let Some(began_at) = self.began_at.take() {
            (self.settled_until, self.wary_until) = (began_at + INTERVAL, began_at + (INTERVAL << self.failures));
            self.failures = if now < began_at + INTERVAL { MAX_DOUBLINGS.min(self.failures + 1) } else { 0 };
        }
        false
    }

    pub fn allows(&self, now: u64, why: Reason) -> bool {
        let not_before = if why == Reason::Preferred { self.wary_until } else { self.settled_until };
        // Where commits take that long, the transferee's answers would come too late, and nobody would lead.
        let hopeless = why == Reason::Slow && self.commits.into_iter().flatten().any(|took| took > TIMEOUT);
        self.under_way.is_none() && (why.is_urgent() || now >= not_before && !hopeless)
    }

    pub fn begin(&mut self, now: u64, to: NodeId, why: Reason) {
        if why == Reason::Slow {
            let relapses = self.rest.filter(|(_, until)| now < until + RELAPSE).map_or(0, |(count, _)| count + 1);
            let rest = if relapses == 0 { 0 } else { INTERVAL << relapses.min(MAX_DOUBLINGS + 1) };
            self.rest = Some((relapses, now + rest));
        }
        (self.under_way, self.began_at) = (Some(UnderWay { to, why, since: now, invited: false }), Some(now));
    }

    /// Whether it should get the group only in an emergency.
    pub fn is_resting(&self, now: u64) -> bool {
        self.rest.is_some_and(|(_, until)| now < until)
    }

    /// The transferee, once, when it is time to ask it to stand in `term`.
    pub fn invite(&mut self, now: u64, term: u64, drained: bool, has_log: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        let under_way = self.under_way.as_mut().filter(|it| !it.invited && has_log(it.to))?;
        under_way.invited = drained || now >= under_way.since + DRAIN;
        under_way.invited.then(|| {
            self.transferees_term = term;
            under_way.to
        })
    }

    /// The leader has heard of a later term. Returns whether that is its transferee's.
    pub fn explains(&mut self, term: u64) -> bool {
        let invited = self.under_way.as_ref().is_some_and(|under_way| under_way.invited);
        if invited {
            self.transferees_term = term;
        }
        invited
    }

    /// The leader has left office. Returns why, if that was a transfer.
    pub fn end(&mut self) -> Option<&'static str> {
        Some(self.under_way.take()?.why.in_words())
    }

    /// How long the transferee gets to win, if `term` is its.
    pub fn recall_after(&self, term: u64) -> Option<u64> {
        Some(self.allowance(RECALL)).filter(|&recall| term == self.transferees_term && recall < ELECTION_TIMEOUT)
    }

    pub fn usual_lag(&self) -> u64 {
        KEEPING_UP + 2 * self.commits.into_iter().flatten().max().unwrap_or(0)
    }

    fn time_commits(&mut self, now: u64, last: u64, committed: u64) {
        if self.timed.1.is_none() && last != self.timed.0 {
            self.timed = (last, Some(now));
        }
        if let Some(since) = self.timed.1.take_if(|_| committed >= self.timed.0.min(last)) {
            self.commits = [self.commits[1], self.commits[2], Some(now - since)];
            // The entries that have come meanwhile are under way, and would look quicker than they are.
            self.timed.0 = last;
        }
    }

    /// `quick`, or a whole timeout where disks or links are slow. One slow commit does not show that.
    fn allowance(&self, quick: u64) -> u64 {
        let slow = self.commits.into_iter().flatten().min().is_some_and(|took| took > QUICK_COMMIT);
        if slow { ELECTION_TIMEOUT } else { quick }
    }
}
