//! Tells how long ago a timestamp was issued.
//!
//! Invariant: [`Timeline::before`] never gives a timestamp that is younger than was asked for.
//!
//! Timestamps skip ahead at elections, restores and unsafe recoveries, so their difference is no measure of time. The meta group
//! therefore counts the time for which it has run, and logs where the oracle stood now and then. Old marks are thinned out.

use leasehold_proto::Timestamp;
use serde::{Deserialize, Serialize};

/// The least time between two marks.
const MARK_MS: u64 = 400;

/// A mark goes if its neighbours are closer together than their age divided by this.
const PRECISION: u64 = 32;

/// Of a longer time in which the leader did not run, only this counts. Nobody could be heard.
const LONGEST_STEP_MS: u64 = 1_000;

/// All up to `at` had been issued by the time `ms`, and nothing above it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Mark {
    ms: u64,
    at: Timestamp,
}

/// The replicated part, oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Marks(Vec<Mark>);

impl Marks {
    pub fn add(&mut self, new: Mark) {
        self.0.push(new);
        let is_spare = |three: &[Mark]| three[2].ms.abs_diff(three[0].ms) < new.ms.abs_diff(three[2].ms) / PRECISION;
        if let Some(index) = self.0.windows(3).position(is_spare) {
            self.0.remove(index + 1);
        }
    }
}

/// The leader's part.
pub struct Timeline {
    marks: Marks,
    now: Mark,
    /// The leader's monotonic time at `now`.
    own_ms: u64,
}

fn ms_between(earlier: Timestamp, later: Timestamp) -> u64 {
    later.tick().saturating_sub(earlier.tick()) / 1000
}

fn less(at: Timestamp, ms: u64) -> Timestamp {
    Timestamp::from_tick(at.tick().saturating_sub(ms.saturating_mul(1000)))
}

impl Timeline {
    pub fn new(marks: Marks, own_ms: u64) -> Timeline {
        Timeline { now: marks.0.last().copied().unwrap_or_default(), marks, own_ms }
    }

    pub fn advance(&mut self, own_ms: u64, latest: Timestamp) {
        let step = own_ms.saturating_sub(std::mem::replace(&mut self.own_ms, own_ms));
        self.now = Mark { ms: self.now.ms + step.min(LONGEST_STEP_MS), at: latest };
    }

    /// A mark to log, if one is due.
    pub fn mark(&mut self) -> Option<Mark> {
        let is_due = self.marks.0.last().is_none_or(|last| self.now.ms >= last.ms + MARK_MS);
        is_due.then_some(self.now).inspect(|&mark| self.marks.add(mark))
    }

    /// It goes on under the next leader.
    pub fn now_ms(&self) -> u64 {
        self.now.ms
    }

    pub fn latest(&self) -> Timestamp {
        self.now.at
    }

    pub fn age_ms(&self, at: Timestamp) -> u64 {
        let marks = &self.marks.0;
        let (earlier, later) = marks.split_at(marks.partition_point(|mark| mark.at < at));
        let next = later.first().unwrap_or(&self.now);
        let until_next = match earlier.last() {
            Some(last) => (next.ms - last.ms).saturating_sub(ms_between(last.at, at)),
            None => ms_between(at, next.at),
        };
        (self.now.ms - next.ms + until_next).min(ms_between(at, self.now.at))
    }

    /// A timestamp from at least `ms` before `at`. Its ticks are that far behind too, for those who have only them to go by.
    pub fn before(&self, at: Timestamp, ms: u64) -> Timestamp {
        let (marks, age) = (&self.marks.0, self.age_ms(at).saturating_add(ms));
        let old_enough = &marks[..marks.partition_point(|mark| self.now.ms - mark.ms >= age)];
        let mark = old_enough.last().or(marks.first()).unwrap_or(&self.now);
        less(mark.at, age.saturating_sub(self.now.ms - mark.ms)).min(less(at, ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: u64 = 60_000;
    const DAY: u64 = 24 * 60 * MINUTE;

    fn at(ms: u64) -> Timestamp {
        Timestamp::from_tick(ms * 1000)
    }

    /// Lets `ms` pass, in which timestamps keep pace.
    fn run(timeline: &mut Timeline, ms: u64) {
        for _ in 0..ms / 500 {
            timeline.advance(timeline.own_ms + 500, Timestamp::from_tick(timeline.latest().tick() + 500_000));
            timeline.mark();
        }
    }

    #[test]
    fn a_skip_takes_no_time_under_this_leader_or_the_next() {
        let mut timeline = Timeline::new(Marks::default(), 0);
        run(&mut timeline, 20 * MINUTE);
        timeline.advance(timeline.own_ms, at(DAY));
        run(&mut timeline, MINUTE);
        let mut next = Timeline::new(timeline.marks, 7);
        run(&mut next, MINUTE);
        assert_eq!(next.age_ms(at(15 * MINUTE)), 7 * MINUTE);
        assert!((at(11 * MINUTE + 40_000)..=at(12 * MINUTE)).contains(&next.before(next.latest(), 10 * MINUTE)));
        run(&mut next, 9 * MINUTE);
        assert!(next.before(next.latest(), 10 * MINUTE) > at(DAY));
    }

    #[test]
    fn ticks_tell_the_age_of_what_an_earlier_release_issued() {
        let mut timeline = Timeline::new(Marks::default(), 0);
        timeline.advance(0, at(DAY));
        timeline.mark();
        timeline.advance(0, at(9 * DAY));
        assert_eq!(timeline.age_ms(at(DAY - MINUTE)), MINUTE);
        assert_eq!(timeline.before(at(9 * DAY), MINUTE), at(DAY - MINUTE));
    }

    #[test]
    fn a_day_takes_few_marks() {
        let mut timeline = Timeline::new(Marks::default(), 0);
        run(&mut timeline, DAY);
        assert!(timeline.marks.0.len() < 600, "{}", timeline.marks.0.len());
        assert!((at(DAY / 2 - DAY / 64)..=at(DAY / 2)).contains(&timeline.before(at(DAY), DAY / 2)));
    }
}
