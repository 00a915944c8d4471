//! When a leader gives way to a follower.
//!
//! Invariant: a handover that fails costs less than an election timeout, unless commits are slow.
//!
//! A leader hands over when its node is shutting down, when its disk or store has stalled, or when
//! the map prefers another replica. It stops taking work, lets the answers on their way go out, and
//! asks the successor to stand. The successor may lag, have stalled unnoticed or be unable to win, and
//! nobody serves meanwhile. So it gets little time.
//!
//! A handover for the sake of balance can wait. It goes only to a replica that has kept up for a while, measured in time,
//! since a few entries can hold seconds of work. A node begins one at a time, and a group tries less often after each that
//! did not last.

use super::Replica;
use super::election::TIMEOUT;
use super::followers::Follower;
use super::serve::Phase;
use crate::node::io::{Io, MS};
use crate::node::message::{BeatAck, Body};
use leasehold_proto::NodeId;

/// A preferred replica gets the lead once it has been fit, and kept up, for this long.
const PROBATION: u64 = 1_500 * MS;

/// A follower that keeps up applies an entry within this time of its commit, plus the time of two commits.
const KEEPING_UP: u64 = 100 * MS;

/// The least time between two handovers that are only for the sake of balance.
const BALANCE_INTERVAL: u64 = 5_000 * MS;

/// For a preferred replica that doubles, this often at most, whenever the lead comes back within it.
const MAX_DOUBLINGS: u32 = 3;

/// The least time between two such handovers of a node's groups.
const BALANCE_GAP: u64 = 100 * MS;

/// How long a leader that is handing over waits for answers that are on their way.
const DRAIN: u64 = 100 * MS;

/// A successor that has not stood after this long gives way to an election.
const HANDOVER: u64 = 150 * MS;

/// A leader whose successor has stood, and has not won after this long, stands again.
const RECALL: u64 = 100 * MS;

/// Those two hold only where commits take no longer than this. A slower successor would lose the lead again.
const QUICK_COMMIT: u64 = 25 * MS;

/// A follower that has not answered for this long is no successor.
const RECENT: u64 = 150 * MS;

/// Since when a follower has been fit, and has kept up.
#[derive(Default)]
pub(super) struct Probation {
    since: Option<u64>,
    /// An entry that it has yet to apply, and when that was seen committed.
    awaited: (u64, u64),
}

impl Probation {
    pub fn observe(&mut self, now: u64, ack: BeatAck, committed: u64, usual_lag: u64) {
        let keeps_up = ack.applied >= self.awaited.0 || now <= self.awaited.1 + usual_lag;
        self.since = (ack.fit && keeps_up).then(|| self.since.unwrap_or(now));
        if ack.applied >= self.awaited.0 {
            self.awaited = (committed, now);
        }
    }

    fn is_over(&self, now: u64) -> bool {
        self.since.is_some_and(|since| now >= since + PROBATION)
    }
}

#[derive(Default)]
pub(super) struct Handover {
    /// It hands over only out of need before this.
    settled_until: u64,
    /// Nor to a preferred replica before this.
    wary_until: u64,
    /// When its last handover began, until it leads again.
    began_at: Option<u64>,
    /// How many in a row have not lasted.
    failures: u32,
    /// The term that it last asked a successor to stand in.
    pub successors_term: u64,
    /// The last entry that was timed, and since when if it has not committed.
    timed: (u64, Option<u64>),
    /// How long the last few took to commit, to within a tick.
    commits: [Option<u64>; 3],
}

impl Handover {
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
        if self.commits.into_iter().flatten().min().is_some_and(|took| took > QUICK_COMMIT) { TIMEOUT } else { quick }
    }

    pub fn usual_lag(&self) -> u64 {
        KEEPING_UP + 2 * self.commits.into_iter().flatten().max().unwrap_or(0)
    }

    /// For a replica that leads, and is not handing over.
    fn judge_last(&mut self, now: u64) {
        let Some(began_at) = self.began_at.take() else { return };
        (self.settled_until, self.wary_until) =
            (began_at + BALANCE_INTERVAL, began_at + (BALANCE_INTERVAL << self.failures));
        self.failures = if now < began_at + BALANCE_INTERVAL { MAX_DOUBLINGS.min(self.failures + 1) } else { 0 };
    }

    /// How long the successor gets to win, if `term` is its.
    pub fn recall_after(&self, term: u64) -> Option<u64> {
        Some(self.allowance(RECALL)).filter(|&recall| term == self.successors_term && recall < TIMEOUT)
    }
}

impl Replica {
    pub(super) fn tick_handover(&mut self, io: &mut Io) {
        let Some(leading) = &self.leading else { return };
        self.handover.time_commits(io.now, self.log_end().index, self.committed());
        if let Phase::HandingOver { since, .. } = leading.phase {
            if io.now >= since + self.handover.allowance(HANDOVER) {
                self.step_down(io, "its successor did not take over");
            }
            return;
        }
        self.handover.judge_last(io.now);
        if let Some((to, why)) = self.successor(io) {
            (self.handover.began_at, io.next_balance_at) = (Some(io.now), io.now + BALANCE_GAP);
            self.begin_handover(io, to, why);
        }
    }

    /// The voters that could take over, the map's favourite first. Not one whose removal has been proposed.
    fn heirs<'a>(&'a self, io: &'a Io) -> impl Iterator<Item = &'a Follower> {
        let listed = io.map.replicas(self.group).iter().filter(|&&id| !self.is_being_removed(id));
        listed.filter_map(|&id| self.voting_followers().find(|follower| follower.id == id)).filter(|follower| {
            follower.last_ack.fit && io.now < follower.heard_at + RECENT && self.is_close_behind(follower.id)
        })
    }

    fn successor(&self, io: &Io) -> Option<(NodeId, &'static str)> {
        let heir = self.heirs(io).next()?;
        let preferred = io.map.replicas(self.group).first() == Some(&heir.id) && heir.probation.is_over(io.now);
        let why = match () {
            _ if io.leaving => "the node is shutting down",
            _ if !self.has_store() => "its store is damaged",
            _ if self.is_stalled(io) => "its disk has stalled",
            // A successor would have to send a snapshot from its beginning.
            _ if io.now < self.handover.settled_until || self.snapshots_sending() > 0 => return None,
            _ if preferred && io.now >= io.next_balance_at.max(self.handover.wary_until) => {
                "another replica is preferred"
            }
            _ if self.is_due_to_leave(io) => "the replica is moving",
            _ => return None,
        };
        Some((heir.id, why))
    }

    pub fn handed_over(&self, io: &Io) -> bool {
        !self.voting_followers().any(|follower| follower.is_live(io.now))
    }

    /// Asks the successor to stand once it has the whole log.
    pub(super) fn continue_handover(&mut self, io: &mut Io) {
        let Some(leading) = &self.leading else { return };
        if let Phase::HandingOver { to, since, invited: false } = leading.phase
            && self.matched(to) == self.log_end().index
            && (leading.is_drained() || io.now >= since + DRAIN)
        {
            self.beat(io);
            self.send(io, to, Body::TakeOver);
            self.handover.successors_term = self.raft.term + 1;
            self.leading.as_mut().expect("it leads").phase = Phase::HandingOver { to, since, invited: true };
        }
    }
}
