//! Notices that the calls to a node stand in a queue which the node cannot see, as in a saturated network.
//!
//! Invariant: nothing is refused unless unanswered calls keep piling up while the node answers, and either its answers
//! have become a second slower or the pile is seconds of work at the best pace seen lately.
//!
//! So three things cost only time: a stall, whose backlog shrinks once answers come; a slow node or link that keeps up;
//! and a fixed number of tasks, however many, which cannot have more calls open than there are of them.

use crate::{MS, Micros};
use leasehold_proto::admission::{Aim, Controller};
use leasehold_proto::shed::Shed;

/// A node that answers quicker than this is not watched.
pub(super) const SLOW: Micros = 150 * MS;
const GROWTH: Micros = 1_000 * MS;
/// The backlog is growing if it reached a new high in this many of the last 32 ticks that brought answers.
const NEW_HIGHS: u32 = 6;
/// The pace is slow because most of a transaction's bytes follow its admission by as long as it holds its locks.
const AIM: Aim =
    Aim { busy: 120 * MS, swamped: 50 * MS, span: 300 * MS, pace: 1_500 * MS, calm: 3_000 * MS, start: 0.3 };
/// If answers stay slow for this long although few calls are left, refusing does not help.
const HOPELESS: Micros = 10_000 * MS;

/// The coordinator's unanswered calls to all nodes.
#[derive(Clone, Copy)]
pub(super) struct Unanswered {
    pub calls: usize,
    /// They belong to enough transactions to be part of a queue.
    pub crowded: bool,
    /// They are more than could soon be answered, even at the best pace seen lately.
    pub swamped: bool,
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
    /// What growth is measured from: at first, how long its first answers took.
    usual: Micros,
    most_calls: usize,
    /// A bit for each of its latest ticks, set if that raised `most_calls`.
    new_highs: u32,
}

#[derive(Default)]
pub(super) struct Backlog {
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
    controller: Controller,
}

impl Backlog {
    /// Returns whether there is anything to remember.
    pub fn tick(&mut self, now: Micros, unanswered: Unanswered) -> bool {
        let (answered, owed) = (std::mem::take(&mut self.answered), std::mem::take(&mut self.owed));
        let elapsed = now - std::mem::replace(&mut self.ticked_at, now);
        let wait = answered.total.saturating_add(owed.total) / (answered.count + owed.count).max(1);
        if let Some(took) = answered.total.checked_div(answered.count) {
            (self.took, self.wait) = (took, wait);
            self.follow_streak(now, unanswered);
        } else {
            // Where calls are few, most ticks have nothing to go by.
            self.wait = wait.max(self.wait.min(AIM.span).saturating_sub(elapsed / 2));
        }
        self.controller.adjust(&AIM, now, self.wait);
        self.is_throttling() || self.streak.is_some() && owed.count > 0
    }

    fn follow_streak(&mut self, now: Micros, Unanswered { calls, crowded, swamped }: Unanswered) {
        if self.took < SLOW {
            return self.streak = None;
        }
        let took = self.took;
        let streak = self.streak.get_or_insert(Streak { since: now, usual: took, most_calls: 0, new_highs: 0 });
        streak.new_highs = streak.new_highs << 1 | u32::from(calls > streak.most_calls);
        streak.most_calls = streak.most_calls.max(calls);
        let growing = streak.new_highs & 1 == 1 && streak.new_highs.count_ones() >= NEW_HIGHS;
        if self.controller.is_strict() {
            if !crowded && now - streak.since > HOPELESS {
                (self.controller, streak.usual) = (Controller::default(), 2 * took);
            }
        } else if crowded && growing && took >= streak.usual + if swamped { SLOW } else { GROWTH } {
            streak.since = now;
            self.controller.make_strict(&AIM, now);
        }
    }

    pub fn is_throttling(&self) -> bool {
        self.controller.is_strict()
    }

    pub fn shed(&self) -> Shed {
        self.controller.shed()
    }
}
