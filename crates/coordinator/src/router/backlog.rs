//! Gives the calls to a node a window of the coordinator's own, while they stand in a queue that the node cannot see, as on
//! the coordinator's link. The queue then forms at the gates, and only those refuse.
//!
//! Invariant: there is no such window unless unanswered calls keep piling up while the node answers, and either its answers
//! have become a second slower or the pile is seconds of work at the best pace seen lately.
//!
//! So three things cost only time: a stall, whose backlog shrinks once answers come; a slow node or link that keeps up;
//! and a fixed number of tasks, however many, which cannot have more calls open than there are of them.

use crate::{MS, Micros};

/// A node that answers quicker than this is not watched.
pub(super) const SLOW: Micros = 150 * MS;
const GROWTH: Micros = 1_000 * MS;
/// A longer pile gets a window at once: if it grew for longer, calls would time out.
const SWAMPED: Micros = 3_000 * MS;
/// The backlog is growing if it reached a new high in this many of the last 32 ticks that brought answers.
const NEW_HIGHS: u32 = 6;
/// The window is lifted once it has held nothing back for this long, or no answer has shown a queue or its absence.
const CALM: Micros = 3_000 * MS;
/// If shrinking it for this long has not halved the delay, that is no queue.
const HOPELESS: Micros = 6_000 * MS;

/// The coordinator's unanswered calls to all nodes.
#[derive(Clone, Copy)]
pub(super) struct Unanswered {
    pub calls: usize,
    /// They belong to enough transactions to be part of a queue.
    pub crowded: bool,
    /// How long they would take at the best pace seen lately.
    pub pile: Micros,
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
    /// How long the others have been on their way. This and the next are set just before a tick.
    pub owed: Times,
    /// Calls wait for the window.
    pub is_held_back: bool,
    streak: Option<Streak>,
    limit: Option<Limit>,
}

struct Limit {
    /// For all the node's shards together.
    calls: f64,
    /// How long calls should take.
    aim: Micros,
    /// How long the queue was when the window was set.
    found: Micros,
    /// A change shows only after a round trip.
    changes_at: Micros,
    held_back_at: Micros,
    /// Since when it has only shrunk, and how long calls took then.
    shrinks_since: Option<(Micros, Micros)>,
}

impl Limit {
    /// By Little's law the delay is in proportion to the window, once the link is full.
    fn adjust(&mut self, now: Micros, took: Micros, owed: u64) {
        let ratio = self.aim as f64 / took.max(1) as f64;
        if took > self.aim {
            self.shrinks_since = self.shrinks_since.filter(|&(_, then)| took > then / 2).or(Some((now, took)));
            self.calls = (self.calls * ratio.max(0.5)).max(1.0);
        } else {
            self.shrinks_since = None;
            // Only what was in use has been shown to fit.
            self.calls = self.calls.max(self.calls.min(owed as f64) * ratio.sqrt().min(2.0) + 1.0);
        }
        self.changes_at = now + took;
    }
}

impl Backlog {
    /// Returns whether there is anything to remember.
    pub fn tick(&mut self, now: Micros, unanswered: Unanswered) -> bool {
        let (answered, owed) = (std::mem::take(&mut self.answered), std::mem::take(&mut self.owed));
        let took = answered.total.checked_div(answered.count);
        match (&mut self.limit, took) {
            (None, None) => {}
            (None, Some(took)) => self.follow_streak(now, took, owed.count, unanswered),
            (Some(limit), _) => {
                limit.held_back_at = if self.is_held_back { now } else { limit.held_back_at };
                // Some calls pass a queue, so those that are still in it count too.
                let took = took.map(|took| took.max(owed.total / owed.count.max(1)));
                took.filter(|&took| now >= limit.changes_at || took < limit.aim / 4)
                    .into_iter()
                    .for_each(|took| limit.adjust(now, took, owed.count));
                if let Some((_, then)) = limit.shrinks_since.filter(|&(since, _)| now > since + HOPELESS) {
                    (self.limit, self.streak) = (None, Some(Streak { usual: 2 * then, most_calls: 0, new_highs: 0 }));
                }
                // Answers that the node has explained do not adjust it, so it would stay as small for as long as they come.
                self.limit.take_if(|limit| now > limit.held_back_at.min(limit.changes_at) + CALM);
            }
        }
        self.is_held_back = false;
        self.limit.is_some() || self.streak.is_some() && owed.count > 0
    }

    fn follow_streak(&mut self, now: Micros, took: Micros, owed: u64, Unanswered { calls, crowded, pile }: Unanswered) {
        if took < SLOW {
            return self.streak = None;
        }
        let streak = self.streak.get_or_insert(Streak { usual: took, most_calls: 0, new_highs: 0 });
        streak.new_highs = streak.new_highs << 1 | u32::from(calls > streak.most_calls);
        streak.most_calls = streak.most_calls.max(calls);
        let growing = streak.new_highs & 1 == 1 && streak.new_highs.count_ones() >= NEW_HIGHS;
        if crowded && growing && took >= streak.usual + if pile > SWAMPED { SLOW } else { GROWTH } {
            let (aim, found) = (streak.usual + streak.usual / 4, took.max(pile));
            let calls = (owed as f64 * aim as f64 / found as f64 / 2.0).max(1.0);
            self.limit =
                Some(Limit { calls, aim, found, changes_at: now + took, held_back_at: now, shrinks_since: None });
            self.streak = None;
        }
    }

    pub fn found(&self) -> Micros {
        self.limit.as_ref().map_or(0, |limit| limit.found)
    }

    /// How many calls may be on their way to the node.
    pub fn window(&self) -> Option<f64> {
        self.limit.as_ref().map(|limit| limit.calls)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_that_no_answer_adjusts_is_lifted_although_calls_wait_for_it() {
        let limit = Limit { calls: 1.0, aim: SLOW, found: GROWTH, changes_at: 0, held_back_at: 0, shrinks_since: None };
        let mut backlog = Backlog { limit: Some(limit), ..Backlog::default() };
        let windows = [CALM, CALM + MS].map(|now| {
            backlog.is_held_back = true;
            backlog.tick(now, Unanswered { calls: 0, crowded: false, pile: 0 });
            backlog.window()
        });
        assert_eq!(windows, [Some(1.0), None]);
    }
}
