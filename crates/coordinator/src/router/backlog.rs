//! Notices that the calls to a node stand in a queue which the node cannot see, as in a saturated network.
//!
//! Invariant: nothing is refused unless unanswered calls keep piling up while the node answers, and either its answers
//! have become a second slower or the pile is seconds of work at the best pace seen lately.
//!
//! So three things cost only time: a stall, whose backlog shrinks once answers come; a slow node or link that keeps up;
//! and a fixed number of tasks, however many, which cannot have more calls open than there are of them.
//!
//! Nobody can refuse at the head of such a queue, and most of a transaction's bytes follow its admission by as long as it
//! holds its locks. So the admitted share changes slowly, and in proportion to itself. It rises at once only when the [`Demand`] falls.

use super::demand::Demand;
use crate::{MS, Micros};
use leasehold_proto::shed::Shed;

/// A node that answers quicker than this is not watched.
pub(super) const SLOW: Micros = 150 * MS;
const GROWTH: Micros = 1_000 * MS;
/// The backlog is growing if it reached a new high in this many of the last 32 ticks that brought answers.
const NEW_HIGHS: u32 = 6;
/// The wait to aim at, from while half or less is admitted to while all is. At [`SPAN`] more, all is refused.
const AIM: std::ops::Range<Micros> = 50 * MS..120 * MS;
const SPAN: Micros = 300 * MS;
/// The time in which the admitted share grows by a factor of e, while nothing waits.
const PACE: Micros = 1_500 * MS;
/// The same after a burst. Its share may have been tiny only because the link was busy with what had been admitted before.
const LULL_PACE: Micros = 300 * MS;
const FIRST_ADMITTED: f64 = 0.3;
const LEAST_ADMITTED: f64 = 0.02;
/// Throttling ends once it has refused nothing for this long.
const CALM: Micros = 3_000 * MS;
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
    throttled: Option<Throttled>,
}

struct Throttled {
    /// The share that is admitted while the wait is no longer than the aim.
    admits: f64,
    demand: Demand,
    shed: Shed,
    refused_at: Micros,
}

impl Throttled {
    fn adjust(&mut self, now: Micros, elapsed: Micros, wait: Micros, crowded: bool) {
        let aim = AIM.start as f64 + (AIM.end - AIM.start) as f64 * (2.0 * self.admits - 1.0).max(0.0);
        // A busy cluster's usual answers take as long as that, and refusing a few calls makes them no quicker.
        let aim = if crowded { aim } else { SPAN as f64 };
        let room = (1.0 - (wait as f64 - aim) / SPAN as f64).clamp(0.0, 1.0);
        // A cut that lasts becomes part of the share. But with no room at all, the queue is of the past.
        let error = (aim - wait as f64) / (aim + wait as f64) - 2.0 * (1.0 - room);
        let is_over = self.demand.is_in_lull() && wait < AIM.start && self.admits * self.demand.slack() < 1.0;
        let pace = if is_over { LULL_PACE } else { PACE };
        let step = room * error * (elapsed as f64 / pace as f64).min(0.5);
        self.admits = (self.admits * (1.0 + step)).clamp(LEAST_ADMITTED, 1.0);
        self.demand.tick(now);
        let slack = if room < 1.0 { 1.0 } else { self.demand.slack() };
        self.shed = Shed::of(1.0 - (self.admits * slack).min(1.0) * room);
        if self.shed != Shed::NONE {
            self.refused_at = now;
        }
    }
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
            self.wait = wait.max(self.wait.min(SPAN).saturating_sub(elapsed / 2));
        }
        self.throttled.iter_mut().for_each(|it| it.adjust(now, elapsed, self.wait, unanswered.crowded));
        self.throttled.take_if(|it| now - it.refused_at > CALM);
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
        if self.throttled.is_some() {
            if !crowded && now - streak.since > HOPELESS {
                (self.throttled, streak.usual) = (None, 2 * took);
            }
        } else if crowded && growing && took >= streak.usual + if swamped { SLOW } else { GROWTH } {
            streak.since = now;
            self.throttled =
                Some(Throttled { admits: FIRST_ADMITTED, demand: Demand::new(now), shed: Shed::NONE, refused_at: now });
        }
    }

    /// A new transaction wants the node, whether or not it is admitted.
    pub fn wanted(&mut self) {
        self.throttled.iter_mut().for_each(|it| it.demand.add());
    }

    pub fn is_throttling(&self) -> bool {
        self.throttled.is_some()
    }

    pub fn shed(&self) -> Shed {
        self.throttled.as_ref().map_or(Shed::NONE, |it| it.shed)
    }
}
