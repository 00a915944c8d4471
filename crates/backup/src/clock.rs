//! Turns a time of day into a timestamp, from readings of both clocks that a follower took together.
//!
//! Invariant: the timestamp for a time is one that the oracle showed within 2 s of it, and is not [`Undated`].
//!
//! A timestamp counts the oracle's running time, which stands still while there is no oracle and jumps when a new one starts.
//! The two can cancel out. So between two readings that are far apart it is counted only if the oracle vouches that it ran
//! steadily all the while. If not, only a time close to one of the two readings has a timestamp: that reading's.

use anyhow::{Result, bail, ensure};
use leasehold_proto::{Timestamp, Undated};
use serde::{Deserialize, Serialize};

/// In microseconds, like the rest. A reading is dated to the middle of its call, so it is off by half of this at most.
pub const MAX_ROUND_TRIP: i64 = 1_000_000;
/// How far from a reading a time may be, and still take its timestamp. A commit's own may be 50 ms old.
const REACH: i64 = 2_000_000 - MAX_ROUND_TRIP / 2 - 50_000;
/// The clocks went equally far if they differ by less than this, plus their drift.
const JITTER: u64 = 100_000;
const MAX_DRIFT: u64 = 400_000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reading {
    /// Since the Unix epoch.
    pub micros: i64,
    pub at: Timestamp,
    /// The oracle's timestamps above this have been within a second of a clock that never stopped.
    pub steady_after: Timestamp,
}

impl Reading {
    fn keeps_pace_with(&self, later: &Reading) -> bool {
        let ticks = later.at.tick().saturating_sub(self.at.tick());
        u64::try_from(later.micros - self.micros)
            .is_ok_and(|micros| micros.abs_diff(ticks) <= JITTER + MAX_DRIFT.min(micros / 10_000))
    }

    /// Whether the straight line between the two places every time that it spans.
    fn joins(&self, later: &Reading) -> bool {
        let is_steady = later.steady_after < self.at && self.keeps_pace_with(later);
        self.micros < later.micros
            && self.at.tick() < later.at.tick()
            && (later.micros - self.micros <= REACH || is_steady)
    }

    /// Whether the follower's clock must have jumped over that time, since too little passed between the two for it to get there.
    fn skips(&self, later: &Reading, micros: i64) -> bool {
        let passed = later.at.tick().saturating_sub(self.at.tick()) + 2 * REACH as u64;
        later.steady_after < self.at && micros.abs_diff(self.micros).min(micros.abs_diff(later.micros)) > passed
    }

    /// In microseconds on the wall, and in ticks.
    fn distance_to(&self, later: &Reading) -> (u128, u128) {
        (later.micros.abs_diff(self.micros).into(), (later.at.tick() - self.at.tick()).into())
    }
}

fn time(micros: i64) -> jiff::Timestamp {
    jiff::Timestamp::from_microsecond(micros).expect("a clock has shown it")
}

/// In the order taken, and the stretches that they cannot date.
#[derive(Default)]
pub struct Readings(Vec<Reading>, Vec<Undated>);

impl Readings {
    /// Leaves out a reading that neither neighbour bears out, as when the follower was paused in the middle of it.
    pub fn new(all: Vec<Reading>) -> Readings {
        let borne_out = |index: usize| {
            all[index.saturating_sub(1)..all.len().min(index + 2)].array_windows().any(|[a, b]| a.keeps_pace_with(b))
        };
        Readings((0..all.len()).filter(|&index| borne_out(index)).map(|index| all[index]).collect(), Vec::new())
    }

    pub fn except(self, undated: Vec<Undated>) -> Readings {
        Readings(self.0, undated)
    }

    /// When the oracle showed the timestamp, or else the time of the last reading before that.
    pub fn time_of(&self, at: Timestamp) -> Option<jiff::Timestamp> {
        let index = self.0.iter().rposition(|reading| reading.at <= at)?;
        let before = self.0[index];
        let line = self.0.get(index + 1).filter(|after| before.joins(after)).map(|after| before.distance_to(after));
        let since = line.map_or(0, |(wall, ticks)| (u128::from(at.tick() - before.at.tick()) * wall).div_ceil(ticks));
        Some(time(before.micros + since as i64))
    }

    /// The first and the last time of a backup that ends at `last`.
    pub fn span(&self, last: Timestamp) -> Result<(jiff::Timestamp, jiff::Timestamp)> {
        let Some(end) = self.time_of(last) else { bail!("it has no time of day yet: give a timestamp") };
        Ok((time(self.0[0].micros), end))
    }

    /// The timestamp for a time, in a backup that ends at `last`.
    pub fn place(&self, moment: jiff::Timestamp, last: Timestamp) -> Result<Timestamp> {
        let at = self.shown_at(moment, last)?;
        match Undated::around(&self.1, at) {
            Some(stretch) => {
                bail!("{moment} cannot be placed: {}", Undated { until: stretch.until.min(last), ..stretch })
            }
            None => Ok(at),
        }
    }

    fn shown_at(&self, moment: jiff::Timestamp, last: Timestamp) -> Result<Timestamp> {
        let ((first, end), micros) = (self.span(last)?, moment.as_microsecond());
        let mut around = (self.0.array_windows())
            .filter(|[before, after]| before.at <= last && (before.micros..after.micros).contains(&micros));
        let mut passings = around.clone().filter(|[before, after]| !before.skips(after, micros));
        let (once, again) = (passings.next().or_else(|| around.next()), passings.next_back());
        if let Some(([once, _], [again, _])) = once.zip(again) {
            bail!(
                "the follower's clock was set back over {moment}: give a timestamp, about {} for its first passing or {} for its last",
                once.at,
                again.at
            );
        }
        if let Some(exact) = self.0.iter().find(|reading| reading.micros == micros && reading.at <= last) {
            return Ok(exact.at);
        }
        let outside = || format!("it covers {first} to {end}, and not {moment}");
        let Some([before, after]) = once else { bail!(outside()) };
        ensure!(after.at <= last || moment <= end, outside());
        let at = if before.joins(after) {
            let (wall, ticks) = before.distance_to(after);
            let since = u128::from(micros.abs_diff(before.micros)) * ticks / wall;
            Timestamp::from_tick(before.at.tick() + since as u64).clamp(before.at, after.at)
        } else if micros - before.micros <= REACH {
            before.at
        } else if after.micros - micros <= REACH {
            after.at
        } else {
            bail!(
                "{moment} cannot be placed, since the cluster or the follower was away and the cluster's clock may have stood still or jumped. \
                 The nearest times that can are {} and {}. Or give a timestamp from {} to {}",
                time(before.micros + REACH),
                time(after.micros - REACH),
                before.at,
                after.at
            )
        };
        Ok(at.min(last))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    /// Pairs of milliseconds: on the wall, and of the oracle. A new leader starts above each of the `elections`.
    fn readings(pairs: &[(i64, u64)], elections: &[u64]) -> Readings {
        let at = |ms| Timestamp::from_tick(ms * 1_000);
        let reading = |&(wall, oracle): &(i64, u64)| {
            let elected = elections.iter().rfind(|&&elected| elected < oracle);
            Reading { micros: wall * 1_000, at: at(oracle), steady_after: at(*elected.unwrap_or(&0)) }
        };
        Readings::new(pairs.iter().map(reading).collect())
    }

    fn place(pairs: &[(i64, u64)], elections: &[u64], ms: i64) -> Result<u64, String> {
        let placed = readings(pairs, elections).place(time(ms * 1_000), Timestamp(u64::MAX));
        placed.map(|at| at.tick() / 1_000).map_err(|error| error.to_string())
    }

    #[test]
    fn a_time_is_counted_while_the_clocks_keep_pace() {
        let away = [(100_000, 5_000), (160_000, 65_000)];
        assert_eq!(place(&away, &[], 130_000), Ok(35_000));
        assert!(place(&away, &[9_000], 130_000).unwrap_err().contains("cannot be placed"));
        assert!([99_000, 161_000].iter().all(|&outside| place(&away, &[], outside).unwrap_err().contains("it covers")));
        let set_back = [(100_000, 5_000), (110_000, 15_000), (104_000, 16_000), (120_000, 32_000)];
        assert!(place(&set_back, &[], 105_000).unwrap_err().contains("set back"));
    }

    #[test]
    fn a_time_that_the_followers_clock_jumped_over_has_passed_only_once() {
        let ahead = [(10_000, 10_000), (10_200, 10_200), (900_400, 10_400), (900_600, 10_600)];
        let pairs = [&ahead[..], &[(10_800, 10_800), (60_000, 60_000)]].concat();
        assert_eq!(place(&pairs, &[], 30_000), Ok(30_000));
        // A new oracle cannot say how long the follower was away.
        assert!(place(&pairs, &[10_300], 30_000).unwrap_err().contains("set back"));
        assert!(place(&ahead, &[], 30_000).unwrap_err().contains("cannot be placed"));
    }

    #[test]
    fn a_time_in_an_outage_is_refused_with_the_nearest_that_are_not() {
        let outage = [(0, 0), (200, 200), (12_000, 1_400), (12_200, 1_600)];
        let refusal = place(&outage, &[900], 8_000).unwrap_err();
        assert!(refusal.contains("00:00:01.65Z and 1970-01-01T00:00:10.55Z"), "{refusal}");
        assert_eq!([1_650, 10_550].map(|ms| place(&outage, &[900], ms)), [Ok(200), Ok(1_400)]);
    }

    #[test]
    fn a_reading_that_a_pause_made_late_places_nothing() {
        let paused = [(0, 0), (200, 200), (30_000, 400), (30_200, 30_200), (30_400, 30_400)];
        assert_eq!(place(&paused, &[], 30_000), Ok(30_000));
    }

    #[test]
    fn the_ends_that_are_printed_are_accepted() {
        let readings = readings(&[(0, 0), (200, 200), (400, 400), (9_000, 900), (9_200, 1_100)], &[800]);
        for (last, at_end) in [(200, 200), (250, 250), (400, 400), (700, 400), (1_100, 1_100), (9_000, 1_100)] {
            let [last, at_end] = [last, at_end].map(|ms| Timestamp::from_tick(ms * 1_000));
            let (first, end) = readings.span(last).unwrap();
            assert_eq!([first, end].map(|moment| readings.place(moment, last).unwrap()), [Timestamp(0), at_end]);
            assert!(readings.place(time(end.as_microsecond() + 1), last).is_err());
        }
    }

    /// `shown` is the oracle's time at each step of 200 ms.
    fn first_misplaced(shown: &[u64], pairs: &[(i64, u64)], elections: &[u64]) -> Option<usize> {
        (0..shown.len()).find(|&step| {
            let near = shown[step.saturating_sub(10)]..=shown[(step + 10).min(shown.len() - 1)];
            place(pairs, elections, step as i64 * 200).is_ok_and(|at| !near.contains(&at))
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        /// Each step lasts 200 ms. Some are in outages, and elections make up for the time that those have lost.
        #[test]
        fn jumps_that_make_up_for_an_outage_hide_nothing(still in 5..40usize, between in 1..20usize) {
            let (mut shown, mut elections) = (vec![0, 200], Vec::new());
            shown.extend((0..still).map(|_| 200));
            for _ in 0..still / 5 {
                let jumped = shown[shown.len() - 1] + 1_000;
                elections.push(jumped);
                shown.extend((1..=between as u64).map(|step| jumped + 200 * step));
            }
            shown.push(shown[shown.len() - 1] + 200);
            let pairs = [0, 1, shown.len() - 2, shown.len() - 1].map(|step| (step as i64 * 200, shown[step]));
            prop_assert_eq!(first_misplaced(&shown, &pairs, &elections), None);
        }

        /// Each stretch: steps of running, whether the follower saw them, steps of standstill, and the new oracle's jump.
        #[test]
        fn a_placed_time_is_within_two_seconds(
            stretches in prop::collection::vec((1..40, any::<bool>(), 0..60, 500..1_000u64), 1..4),
        ) {
            let (mut shown, mut pairs, mut elections, mut oracle) = (Vec::new(), Vec::new(), Vec::new(), 0);
            for (running, is_seen, still, jump) in stretches {
                for _ in 0..running {
                    oracle += 200;
                    pairs.extend(is_seen.then_some((shown.len() as i64 * 200, oracle)));
                    shown.push(oracle);
                }
                shown.extend((0..still).map(|_| oracle));
                oracle += jump;
                elections.push(oracle);
            }
            prop_assert_eq!(first_misplaced(&shown, &pairs, &elections), None);
        }
    }
}
