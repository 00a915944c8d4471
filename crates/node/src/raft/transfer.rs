//! Leader transfer: when a leader gives way to a follower, and how long it waits for that.
//!
//! Invariant: a transfer that fails costs less than an election timeout, unless commits are slow.
//!
//! A leader with many coordinators first warns them, so that they connect to the transferee while it still serves. It then
//! stops taking work, lets the answers on their way go out, and asks the transferee to stand. That may lag, have stalled
//! unnoticed or be unable to win, and nobody serves meanwhile. So it gets little time.
//!
//! A leader that works stays, unless its node leads more than its share. A transfer for that can wait. It goes only to a
//! replica that has kept up for a while, measured in time, since a few entries can hold seconds of work.
//!
//! Where commits are slow, a transfer takes as long as a failover, and a handoff has time for only one of those at a shard. So
//! one that is only to even the load or to move the replica keeps clear of handoffs, and of the leader's own election.

use crate::health::{Readiness, Reason, Term};
use crate::transport::message::HeartbeatAck;
use leasehold_machine::timing::{ELECTION_TIMEOUT, FREED_WITHIN, MS, STALL};
use leasehold_proto::NodeId;

/// A replica that is preferred, or quicker, gets the lead once it has been fit, and kept up, for this long.
const PROBATION: u64 = 1_500 * MS;

/// A follower that keeps up applies an entry within this time of its commit, plus the time of two commits.
const KEEPING_UP: u64 = 100 * MS;

/// The least time between two of a group's transfers that can wait.
const INTERVAL: u64 = 5_000 * MS;

/// The same after one that was only to even the load has failed.
const LONG_INTERVAL: u64 = 300_000 * MS;

/// Coordinators that are so many as to need a warning are not moved again this soon, just to even the load. The node that they
/// have left is still flushing what it replayed, and the next zone may be about to restart.
const RESPITE: u64 = 20_000 * MS;

/// The warning that a transfer gives for each coordinator, which then makes two TLS handshakes with the transferee.
const WARNING_EACH: u64 = 1_500;

/// A shorter warning is not worth giving, and a longer one would hold up a shutdown.
const WARNING: std::ops::RangeInclusive<u64> = 50 * MS..=750 * MS;

/// How long the leader waits for answers that are on their way.
const DRAIN: u64 = ELECTION_TIMEOUT / 3;

/// A transferee that has not stood after this long gives way to an election.
const TIMEOUT: u64 = ELECTION_TIMEOUT / 2;

/// If the transferee has stood, and has not won after this long, the old leader stands again.
const RECALL: u64 = ELECTION_TIMEOUT / 3;

/// Those two hold only where commits take no longer than this. A slower transferee would lose the lead again.
const QUICK_COMMIT: u64 = 25 * MS;

/// A transfer and the new leader's grace take five commits or so. After one as slow as this, they could make a handoff late.
const SLOW_COMMIT: u64 = 50 * MS;

/// A transfer keeps clear of handoffs for no longer than this. On some shards a lease is always ending.
const MAX_DEFERRAL: u64 = 10_000 * MS;

/// Since when a follower has been fit, and has kept up.
#[derive(Default)]
pub(super) struct Probation {
    since: Option<u64>,
    unfit_at: Option<u64>,
    /// An entry that it has yet to apply, and when that was seen committed.
    awaited: (u64, u64),
}

impl Probation {
    /// `prompt`: its node is not much slower than the leader's.
    pub fn observe(&mut self, now: u64, ack: HeartbeatAck, prompt: bool, committed: u64, usual_lag: u64) {
        let keeps_up = ack.applied >= self.awaited.0 || now <= self.awaited.1 + usual_lag;
        self.since = (ack.fit && prompt && keeps_up).then(|| self.since.unwrap_or(now));
        self.unfit_at = if ack.fit { self.unfit_at } else { Some(now) };
        if ack.applied >= self.awaited.0 {
            self.awaited = (committed, now);
        }
    }

    /// For a follower that is fit.
    pub fn readiness(&self, now: u64) -> Readiness {
        match (self.since, self.unfit_at) {
            (Some(since), _) if now >= since + PROBATION => Readiness::Proven,
            (_, Some(at)) if now < at + STALL => Readiness::Fit,
            _ => Readiness::Steady,
        }
    }
}

struct UnderWay {
    to: NodeId,
    why: Reason,
    since: u64,
    /// What it gets where commits are quick.
    timeout: u64,
    invited: bool,
}

#[derive(Default)]
pub(super) struct Transfer {
    under_way: Option<UnderWay>,
    /// No transfer that can wait begins before this.
    settled_until: u64,
    /// Nor one to even the load before this.
    wary_until: u64,
    /// When the last warning to coordinators ends.
    warned_until: Option<u64>,
    warned_of: NodeId,
    /// A lease may be about to end, or has just done so.
    pub is_near_handoff: bool,
    /// When a commit was last seen to be slow.
    slow_at: Option<u64>,
    /// Since when a transfer could have made a handoff late.
    risky_since: Option<u64>,
    /// The term that the last transferee stood in.
    transferees_term: u64,
    /// The last entry that was timed, and since when if it has not committed.
    timed: (u64, Option<u64>),
    /// How long the last few took to commit, to within a tick.
    commits: [Option<u64>; 3],
}

impl Transfer {
    /// For a leader whose log ends at `last`. Returns whether a transfer under way has run out of time.
    pub fn tick(&mut self, now: u64, last: u64, committed: u64, slack: u64) -> bool {
        self.time_commits(now, last, committed);
        let Some(under_way) = self.under_way.as_ref().filter(|it| now >= it.since + self.allowance(it.timeout) + slack)
        else {
            return false;
        };
        if under_way.why == Reason::Outranked(Term::Share) {
            self.wary_until = now + LONG_INTERVAL;
        }
        true
    }

    pub fn is_under_way(&self) -> bool {
        self.under_way.is_some()
    }

    pub fn is_settled(&self, now: u64) -> bool {
        now >= self.settled_until
    }

    /// In each of a leader's ticks.
    pub fn watch_handoffs(&mut self, now: u64, took_office_at: u64) {
        let is_slow = self.slow_at.is_some_and(|at| now < at + INTERVAL);
        let is_risky = is_slow && (self.is_near_handoff || now < took_office_at + FREED_WITHIN);
        self.risky_since = is_risky.then(|| self.risky_since.unwrap_or(now).max(took_office_at));
    }

    /// Once coordinators have been warned, it goes ahead.
    pub fn waits_for_handoffs(&self, now: u64) -> bool {
        self.risky_since.is_some_and(|since| now < since + MAX_DEFERRAL) && self.announced(now).is_none()
    }

    pub fn may_even_load(&self, now: u64, took_office_at: u64, coordinators: usize) -> bool {
        let has_crowd = coordinators as u64 * WARNING_EACH >= *WARNING.start();
        now >= self.wary_until && (!has_crowd || now >= took_office_at + RESPITE)
    }

    /// Where commits take this long, the transferee's answers would come too late, and nobody would lead.
    pub fn is_hopeless(&self) -> bool {
        self.commits.into_iter().flatten().any(|took| took > TIMEOUT)
    }

    /// A transferee needs one round trip for the last entries, and one to stand.
    pub fn has_time_for(&self, round_trip: u64, slack: u64) -> bool {
        2 * round_trip < self.allowance(TIMEOUT) + slack
    }

    /// For a transfer that can wait a moment. Returns the length of the warning to give now, if it has had none.
    pub fn warn(&mut self, now: u64, to: NodeId, coordinators: usize) -> Option<u64> {
        let warning = (coordinators as u64 * WARNING_EACH).min(*WARNING.end());
        (WARNING.contains(&warning) && self.warned_until.is_none_or(|until| now >= until + INTERVAL)).then(|| {
            (self.warned_until, self.warned_of) = (Some(now + warning), to);
            warning
        })
    }

    pub fn is_warning(&self, now: u64) -> bool {
        self.warned_until.is_some_and(|until| now < until)
    }

    /// Of whom coordinators have just been warned.
    pub fn announced(&self, now: u64) -> Option<NodeId> {
        self.warned_until.filter(|until| now < until + DRAIN).and(Some(self.warned_of))
    }

    pub fn begin(&mut self, now: u64, to: NodeId, why: Reason, distance: u64) {
        let timeout = ELECTION_TIMEOUT.min(TIMEOUT + 2 * distance);
        self.under_way = Some(UnderWay { to, why, since: now, timeout, invited: false });
        self.settled_until = now + INTERVAL;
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

    /// The leader has left office. Returns for whom and why, if that was a transfer.
    pub fn end(&mut self) -> Option<(NodeId, Reason)> {
        self.warned_until = None;
        self.under_way.take().map(|under_way| (under_way.to, under_way.why))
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
        if self.timed.1.is_some_and(|since| now > since + SLOW_COMMIT) {
            self.slow_at = Some(now);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_transfer_waits_for_handoffs_only_where_commits_are_slow_and_not_for_ever() {
        let waited_secs = |commit_ms: u64| {
            let mut transfer = Transfer { is_near_handoff: true, ..Transfer::default() };
            let waits = (0..60_000).step_by(10).filter(|ms| {
                transfer.tick(ms * MS, ms + commit_ms, *ms, 0);
                transfer.watch_handoffs(ms * MS, 0);
                transfer.waits_for_handoffs(ms * MS)
            });
            waits.count() / 100
        };
        assert_eq!([40, 100].map(waited_secs), [0, 10]);
    }

    #[test]
    fn only_a_crowd_is_spared_a_second_change_of_leader() {
        let transfer = Transfer::default();
        let evens = |(second, coordinators): (u64, _)| transfer.may_even_load(second * 1_000 * MS, 0, coordinators);
        assert_eq!([(3, 8), (3, 400), (20, 400)].map(evens), [true, false, true]);
    }
}
