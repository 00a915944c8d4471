//! A host that other tenants keep busy. What it takes wanders, and comes in bursts.
//!
//! The figures are those of real fleets, in journal/steal-time.md. If the usual share is 18%, a quarter of the hosts take 30% or
//! more at any time, and one in twenty takes half. About half of those still do a minute later.

use crate::time::{MS, Micros, SECOND};
use rand::{Rng, SeedableRng, rngs::SmallRng};

/// Each begins with a stall.
pub const PERIOD: Micros = 50 * MS;

/// How long a mood lasts, and how far it moves the logarithm of the odds that the host takes a moment.
const MOODS: [(Micros, f64); 2] = [(60 * SECOND, 1.0), (3 * SECOND, 0.5)];

/// A node's thread runs on the first, and its steal time is the mean of all.
const CORES: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BusyHost {
    pub seed: u64,
    /// The percent that it takes in the median second.
    pub usual: u64,
}

impl BusyHost {
    fn dice(self, kind: u64, at: u64) -> SmallRng {
        SmallRng::seed_from_u64(self.seed << 32 ^ kind << 28 ^ at)
    }

    /// From 0 to 1.
    pub fn share(self, at: Micros) -> f64 {
        let moods = (CORES..).zip(MOODS).map(|(kind, (length, weight))| {
            let at = at + self.dice(kind, 0).random_range(length..2 * length);
            let [from, to] = [0, 1].map(|next| {
                let mut dice = self.dice(kind, at / length + next);
                (0..3).map(|_| dice.random_range(-1.0..1.0)).sum::<f64>()
            });
            weight * (from + (to - from) * (at % length) as f64 / length as f64)
        });
        let odds = moods.sum::<f64>().exp() * self.usual as f64 / (100 - self.usual) as f64;
        odds / (1.0 + odds)
    }

    /// In the period that contains `at`. Most are short, and a few take nearly all of it.
    pub fn stall(self, core: u64, at: Micros) -> Micros {
        let share = self.dice(core, at / PERIOD).random::<f64>().powf(1.0 / self.share(at - at % PERIOD) - 1.0);
        (share * (PERIOD - 1) as f64) as Micros
    }

    /// In percent, of the quarter of a second before `now`.
    pub fn steal(self, now: Micros) -> u64 {
        let periods = (0..SECOND / 4 / PERIOD).map(|ago| now.saturating_sub(ago * PERIOD));
        let stolen: Micros = periods.flat_map(|at| (0..CORES).map(move |core| self.stall(core, at))).sum();
        400 * stolen / (CORES * SECOND)
    }
}
