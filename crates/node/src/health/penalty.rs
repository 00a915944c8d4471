//! Remembers that a node has failed as a leader, since a sick machine looks well once it is idle.
//!
//! A penalty is a number of seconds, and runs down with the clock. One outage is [`FORGIVEN`], so a zone that returns gets
//! its groups back. Above that a node is *suspect*: it gets no group just to even the load. Each further outage doubles
//! the time for which it is.

use super::Delay;
use leasehold_machine::timing::{FAILOVER, MS};
use serde::{Deserialize, Serialize};
use std::ops::Range;

const SECOND: u64 = 1_000 * MS;

const FORGIVEN: u16 = 300;

/// A queue that fills at a stroke looks like a cut. So for this long after an outage, a node ranks behind its equals.
const DOUBT: u16 = 60;

/// A second outage makes a node suspect for this long.
const FIRST_REST: u16 = 45;

/// A node that was slow is suspect for five minutes.
const SLOW: u16 = 2 * FORGIVEN;

/// A congested link stops a group, where a slow node only delays it. So it counts as worse for this long.
const CONGESTION: u16 = 60;

const MOST: u16 = 3 * FORGIVEN;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Failure {
    /// It was cut off or stopped, or its disk was. As a follower it shows whether that is over.
    Outage,
    Slow,
    /// Calls waited, and its delay does not show why.
    Outrun,
    Congested,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Penalty(u16);

impl Penalty {
    pub fn is_suspect(self) -> bool {
        self.0 > FORGIVEN
    }

    /// What followers are ranked by.
    pub(super) fn doubt(self) -> u16 {
        self.0.saturating_sub(FORGIVEN - DOUBT)
    }

    /// It is suspect, or has just had an outage.
    pub(super) fn is_in_doubt(self) -> bool {
        self.doubt() > 0
    }

    /// For how long a new leader's congestion does not make the node stand. If it has been congested itself again and again, the
    /// load may fill any link.
    pub fn reluctance(self) -> u64 {
        u64::from(self.0.saturating_sub(SLOW + CONGESTION)) * SECOND / 10
    }

    pub(super) fn after(self, failure: Failure) -> Penalty {
        Penalty(match failure {
            Failure::Outage => (self.0 + FORGIVEN).min(SLOW).max(self.0),
            Failure::Slow | Failure::Outrun => self.0.max(SLOW),
            Failure::Congested => (self.0.max(SLOW) + CONGESTION).min(MOST),
        })
    }
}

#[derive(Default)]
pub(super) struct Penalties {
    clear_at: u64,
    /// When it last lost a group, and the worst cause among those that it lost together.
    last: Option<(u64, Failure)>,
    /// The longest that another outage makes it suspect.
    next_rest: u16,
    /// Until then it is in doubt for a failure that its delay does not tell of.
    unexplained_until: u64,
    /// While its penalty may keep groups in a zone of a worse rank, where every call takes longer.
    exile: Range<u64>,
}

impl Penalties {
    pub fn at(&self, now: u64) -> Penalty {
        Penalty(self.clear_at.saturating_sub(now).div_ceil(SECOND).min(MOST.into()) as u16)
    }

    /// Whatever doubt there is, it is for slowness, which its delay tells of.
    pub fn is_explained(&self, now: u64) -> bool {
        now >= self.unexplained_until
    }

    /// For a failure `since` then.
    pub fn is_exiled(&self, now: u64, since: u64) -> bool {
        self.exile.start >= since && now < self.exile.end
    }

    /// Groups that are lost together count once.
    pub fn add(&mut self, now: u64, failure: Failure) {
        let counted = self.last.filter(|&(at, _)| now < at + FAILOVER).map(|(_, worst)| worst);
        if counted < Some(failure) {
            let before = self.at(now);
            let most = if failure == Failure::Outage { before.0.max(FORGIVEN + self.next_rest) } else { MOST };
            let seconds = before.after(failure).0.min(most);
            self.next_rest = FIRST_REST.max(2 * (seconds - FORGIVEN));
            self.clear_at = now + u64::from(seconds) * SECOND;
            if failure != Failure::Slow {
                self.unexplained_until = self.clear_at - u64::from(FORGIVEN - DOUBT) * SECOND;
            }
            let last = if before.0 > 0 { self.exile.end - self.exile.start } else { 0 };
            let next = (if counted.is_none() { 2 * last } else { last }).max(u64::from(FIRST_REST) * SECOND);
            self.exile = now..now + next.min(u64::from(seconds - FORGIVEN) * SECOND);
        }
        self.last = Some((now, counted.map_or(failure, |worst| worst.max(failure))));
    }
}

/// A group has left this replica because calls waited there. Each time, it stays away for twice as long.
#[derive(Default)]
pub struct Rest {
    until: u64,
    length: u64,
    queue: u64,
}

impl Rest {
    const FIRST: u64 = 60 * SECOND;
    const LONGEST: u64 = 3_600 * SECOND;

    pub fn begin(&mut self, now: u64, queue: u64) {
        let is_relapse = self.length > 0 && now < self.until + Rest::LONGEST;
        self.length = if is_relapse { Rest::LONGEST.min(2 * self.length) } else { Rest::FIRST };
        (self.until, self.queue) = (now + self.length, queue);
    }

    pub fn is_over(&self, now: u64) -> bool {
        now >= self.until
    }

    pub fn has_begun_since(&self, since: u64) -> bool {
        self.until - self.length >= since
    }

    /// The least delay that the replica tells its leader. Some of that queue may have been passing.
    pub fn delay(&self, now: u64) -> Delay {
        Delay::of(if self.is_over(now) { 0 } else { self.queue / 2 })
    }

    /// What the replica tells its leader, on a node that has this `penalty`.
    pub fn added_to(&self, now: u64, penalty: Penalty) -> Penalty {
        if self.is_over(now) { penalty } else { penalty.max(Penalty(FORGIVEN + 1)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(failures: &[(u64, Failure)]) -> Penalties {
        let mut penalties = Penalties::default();
        failures.iter().for_each(|&(ms, failure)| penalties.add(ms * MS, failure));
        penalties
    }

    #[test]
    fn one_outage_is_forgiven_however_many_groups_it_costs_and_a_second_is_not() {
        let once = [0, 10, 400, 900].map(|ms| (ms, Failure::Outage));
        assert!(!after(&once).at(SECOND).is_suspect());
        let twice = after(&[(0, Failure::Outage), (10_000, Failure::Outage)]);
        assert_eq!([10, 54, 55].map(|second| twice.at(second * SECOND).is_suspect()), [true, true, false]);
    }

    #[test]
    fn a_node_that_fails_whenever_it_leads_again_rests_twice_as_long_each_time() {
        let (mut penalties, mut now) = (Penalties::default(), 0);
        let rests = [(); 6].map(|()| {
            penalties.add(now * SECOND, Failure::Outage);
            let rest = (now..).take_while(|second| penalties.at(second * SECOND).is_suspect()).count() as u64;
            now += rest + 5;
            rest
        });
        assert_eq!(rests, [0, 45, 90, 180, 295, 295]);
    }

    #[test]
    fn a_group_stays_away_twice_as_long_each_time_until_it_has_long_done_well() {
        let (mut rest, mut now) = (Rest::default(), 0);
        let seconds = [0, 10, 10, 4_000].map(|well| {
            now += well * SECOND;
            rest.begin(now, 0);
            let length =
                (0..).take_while(|it| rest.added_to(now + it * SECOND, Penalty(0)).is_suspect()).count() as u64;
            now += length * SECOND;
            length
        });
        assert_eq!(seconds, [60, 120, 240, 60]);
    }

    #[test]
    fn only_repeated_congestion_makes_a_node_slow_to_take_over() {
        let failures = [0, 3_000, 6_000].map(|ms| (ms, Failure::Congested));
        let seconds = [1, 2, 3].map(|count| after(&failures[..count]).at(6 * SECOND).reluctance() / SECOND);
        assert_eq!(seconds, [0, 5, 11]);
    }
}
