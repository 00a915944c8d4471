//! Notices that the calls to a node stand in a queue which the node cannot see, as in a saturated network.
//!
//! Invariant: calls that are slow but get no slower, and a stall however long, make it refuse nothing.
//!
//! A stall ends in one lump of late answers. A queue gives late answers tick after tick, and later each time. Only
//! then does it become strict, and refuse the share that keeps the queue short. If calls stay slow although few are
//! left, refusing does not help, and it puts up with that much delay.

use crate::{MS, Micros};
use leasehold_proto::shed::Shed;
use leasehold_proto::valve::{Aim, Valve};

pub(super) const SLOW: Micros = 150 * MS;
/// A queue has made answers this much slower than its first, over this many ticks at least.
const GROWTH: Micros = 200 * MS;
const SLOW_TICKS: u64 = 3;
/// Where calls have long been slow a stall looks like growth too. So each second of that asks for one more tick of
/// growth, up to this many.
const GROWN_TICKS: u64 = 5;
/// The pace is slow because most of a transaction's bytes follow its admission by as long as it holds its locks.
const AIM: Aim =
    Aim { busy: 120 * MS, swamped: 50 * MS, span: 300 * MS, pace: 1_500 * MS, calm: 3_000 * MS, start: 0.3 };
const HOPELESS: Micros = 10_000 * MS;
const LONGEST_LAG: Micros = 4_000 * MS;

/// What the coordinator's calls to all nodes say.
#[derive(Clone, Copy)]
pub(super) struct Traffic {
    /// Enough transactions wait for an answer to be part of a queue.
    pub crowded: bool,
    /// Some node's have been found to queue.
    pub congested: bool,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Times {
    total: Micros,
    count: u64,
}

impl Times {
    pub fn add(&mut self, time: Micros) {
        (self.total, self.count) = (self.total.saturating_add(time), self.count + 1);
    }
}

/// Ticks in a row whose answers were slow, not counting those without any.
struct Streak {
    since: Micros,
    ticks: u64,
    /// Answers that take this long show that the queue has grown.
    limit: Micros,
    /// The latest ticks in which they did.
    grown: u64,
}

#[derive(Default)]
pub(super) struct Delay {
    /// How long the calls took that have been answered since the last tick.
    pub answered: Times,
    /// How long the others have waited. Counted just before a tick.
    pub owed: Times,
    /// The mean of the last tick that had answers.
    took: Micros,
    streak: Option<Streak>,
    /// The mean of both kinds at the last tick.
    wait: Micros,
    ticked_at: Micros,
    valve: Valve,
}

impl Delay {
    /// Returns whether there is anything to remember.
    pub fn tick(&mut self, now: Micros, traffic: Traffic) -> bool {
        let (answered, owed) = (std::mem::take(&mut self.answered), std::mem::take(&mut self.owed));
        let elapsed = now - std::mem::replace(&mut self.ticked_at, now);
        let wait = answered.total.saturating_add(owed.total) / (answered.count + owed.count).max(1);
        if let Some(took) = answered.total.checked_div(answered.count) {
            (self.took, self.wait) = (took, wait);
            self.follow_streak(now, traffic);
        } else {
            // Where calls are few, most ticks have nothing to go by.
            self.wait = wait.max(self.wait.min(AIM.span).saturating_sub(elapsed / 2));
        }
        self.valve.adjust(&AIM, now, self.wait);
        self.is_strict() || self.streak.is_some() && owed.count > 0
    }

    fn follow_streak(&mut self, now: Micros, Traffic { crowded, congested }: Traffic) {
        if self.took < SLOW {
            return self.streak = None;
        }
        let streak = self.streak.get_or_insert(Streak { since: now, ticks: 0, limit: self.took + GROWTH, grown: 0 });
        (streak.ticks, streak.grown) = (streak.ticks + 1, if self.took >= streak.limit { streak.grown + 1 } else { 0 });
        let age = now - streak.since;
        let queues = streak.ticks >= SLOW_TICKS && streak.grown >= (1 + age / (1_000 * MS)).min(GROWN_TICKS);
        if self.valve.is_strict() {
            if !crowded && age > HOPELESS {
                (self.valve, streak.limit) = (Valve::default(), 3 * self.took + GROWTH);
            }
        } else if crowded && (queues || congested && streak.ticks <= SLOW_TICKS) {
            streak.since = now;
            self.valve.make_strict(&AIM, now);
        }
    }

    /// How much longer than usual an answer may take. Asked just before a tick.
    pub fn lag(&self) -> Micros {
        let queued = self.is_strict() || self.streak.as_ref().is_some_and(|streak| streak.ticks > 1);
        if queued && self.owed.count > 0 { 2 * self.took.max(self.wait).min(LONGEST_LAG / 2) } else { 0 }
    }

    pub fn is_strict(&self) -> bool {
        self.valve.is_strict()
    }

    pub fn shed(&self) -> Shed {
        self.valve.shed()
    }
}
