//! Tells where the oracle stood at a time of day.
//!
//! Invariant: nothing but the choice of a snapshot rests on a wall clock.
//!
//! Timestamps keep pace with the leader's wall clock until an election, an outage or a step of that clock comes between
//! them. So the leader logs a reading of both only when the last one no longer predicts the oracle.

use leasehold_proto::Timestamp;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// Turns a node's monotonic time into microseconds since the Unix epoch.
pub type WallClock = fn(u64) -> u64;

const TOLERANCE_MICROS: u64 = 1_000;
const MAX_READINGS: usize = 16_384;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reading {
    pub wall: u64,
    pub at: Timestamp,
}

impl Reading {
    fn tick_at(&self, wall: u64) -> u64 {
        self.at.tick().saturating_add(wall).saturating_sub(self.wall)
    }
}

/// Oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Calendar(VecDeque<Reading>);

impl Calendar {
    pub fn predicts(&self, new: Reading) -> bool {
        self.0.back().is_some_and(|last| last.tick_at(new.wall).abs_diff(new.at.tick()) <= TOLERANCE_MICROS)
    }

    /// No history is left below `floor`.
    pub fn add(&mut self, new: Reading, floor: Timestamp) {
        self.0.push_back(new);
        while self.0.len() > MAX_READINGS || self.0.get(1).is_some_and(|second| second.at < floor) {
            self.0.pop_front();
        }
    }

    /// `None` before the first reading. A time that a clock has shown twice means its last passing.
    pub fn place(&self, wall: u64, latest: Timestamp) -> Option<Timestamp> {
        let index = self.0.iter().rposition(|reading| reading.wall <= wall)?;
        let (before, next) = (self.0[index], self.0.get(index + 1).map_or(latest, |next| next.at.min(latest)));
        Some(Timestamp::from_tick(before.tick_at(wall).min(next.tick())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;

    /// From a look at both clocks each second, in seconds.
    fn calendar(looks: impl IntoIterator<Item = (u64, u64)>) -> Calendar {
        let mut calendar = Calendar::default();
        for (wall, oracle) in looks {
            let reading = Reading { wall: wall * SECOND, at: Timestamp::from_tick(oracle * SECOND) };
            if !calendar.predicts(reading) {
                calendar.add(reading, Timestamp::NONE);
            }
        }
        calendar
    }

    fn place(calendar: &Calendar, wall: u64) -> Option<u64> {
        calendar.place(wall * SECOND, Timestamp::from_tick(9_000 * SECOND)).map(|at| at.tick() / SECOND)
    }

    #[test]
    fn outages_and_skips_shift_no_other_time() {
        let run = |wall: u64, oracle: u64| (0..=100).map(move |second| (wall + second, oracle + second));
        let calendar = calendar(run(1_000, 1).chain(run(2_000, 102)).chain(run(2_101, 5_000)));
        assert_eq!(calendar.0.len(), 3);
        assert_eq!(place(&calendar, 999), None);
        let placed = [1_050, 1_500, 2_050, 2_151, 1 << 40].map(|wall| place(&calendar, wall).unwrap());
        assert_eq!(placed, [51, 102, 152, 5_050, 9_000]);
    }

    #[test]
    fn a_time_that_came_twice_is_the_later_one() {
        let calendar = calendar([(1_000, 1), (1_060, 101)]);
        assert_eq!([1_050, 1_070].map(|wall| place(&calendar, wall)), [Some(51), Some(111)]);
    }
}
