//! Notices that a burst has ended, by how many new transactions want a node.
//!
//! Invariant: a share that is raised by [`Demand::slack`] admits no more transactions a second than it did during the burst.

use crate::{MS, Micros};
use std::collections::VecDeque;

/// A count lasts this long, and until the burst would have brought so many. Chance then never passes for a lull.
const PERIOD: Micros = 100 * MS;
const ENOUGH: f64 = 48.0;
/// In a lull, the burst's rate is at least this many times the present one.
const LULL: f64 = 3.0;
/// The burst's rate is the mean of so many counts. One that spans its end, or a stall's backlog, must not replace it.
const COUNTS: usize = 10;

#[derive(Default)]
pub(super) struct Demand {
    since: Micros,
    count: u32,
    /// Of the last counts that were no lull, in a microsecond.
    rates: VecDeque<f64>,
    burst_rate: f64,
    /// In the last count, if that was a lull.
    lull_rate: Option<f64>,
}

impl Demand {
    pub fn new(since: Micros) -> Demand {
        Demand { since, ..Demand::default() }
    }

    pub fn add(&mut self) {
        self.count = self.count.saturating_add(1);
    }

    pub fn tick(&mut self, now: Micros) {
        let (elapsed, count) = (now.saturating_sub(self.since), f64::from(self.count));
        let expected = self.burst_rate * elapsed.max(PERIOD) as f64;
        if count * LULL > expected.max(ENOUGH) {
            self.lull_rate = None;
        }
        if elapsed < PERIOD || count.max(expected) < ENOUGH {
            return;
        }
        let rate = count.max(1.0) / elapsed as f64;
        if count * LULL > expected {
            self.rates.push_front(rate);
            self.rates.truncate(COUNTS);
            self.burst_rate = self.rates.iter().sum::<f64>() / self.rates.len() as f64;
        } else {
            self.lull_rate = Some(rate);
        }
        (self.since, self.count) = (now, 0);
    }

    pub fn is_in_lull(&self) -> bool {
        self.lull_rate.is_some()
    }

    /// How many times as many came during the burst as now.
    pub fn slack(&self) -> f64 {
        self.lull_rate.map_or(1.0, |rate| self.burst_rate / rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn there_is_slack_only_from_a_bursts_end_until_its_return() {
        let (mut demand, mut now) = (Demand::new(0), 0);
        let mut slack_after = |ticks, each| {
            for _ in 0..ticks {
                (0..each).for_each(|_| demand.add());
                now += 20 * MS;
                demand.tick(now);
            }
            demand.slack().round()
        };
        let slacks = [(50, 100), (50, 60), (10, 3), (100, 3), (2, 60)].map(|(ticks, each)| slack_after(ticks, each));
        assert_eq!(slacks, [1.0, 1.0, 20.0, 20.0, 1.0]);
    }
}
