//! Tells where the oracle stood at a time of day.
//!
//! Invariant: nothing but the choice of a snapshot rests on a wall clock.
//!
//! Timestamps keep pace with the leader's wall clock until an election, an outage or a step of that clock comes between
//! them. So the leader logs a reading of both only when the last one no longer predicts the oracle.
//!
//! Each reading begins a *stretch*, which lasts for the ticks up to the next. A time belongs to the stretch that has reached it, and
//! to no other: a clock that is an hour behind for two seconds speaks only for those two. When the oracle skips ticks, the leader
//! logs two readings of one time, so that the skip passes for no stretch. When its clock steps, it logs one reading twice, so
//! that the step passes for no outage.

use super::foreign::is_where_a_leap_lands;
use super::oracle::RESERVE_MICROS;
use leasehold_proto::Timestamp;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// Turns a node's monotonic time into microseconds since the Unix epoch.
pub type WallClock = fn(u64) -> u64;

const TOLERANCE_MICROS: u64 = 1_000;
/// As promised for a time of day.
const PRECISION_MICROS: u64 = 100_000;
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

/// Why a time has no timestamp.
#[derive(Debug, PartialEq)]
pub enum Unplaced {
    /// It is before every reading.
    Early,
    /// The clock has shown it twice.
    Twice(Timestamp, Timestamp),
    /// The clock has jumped over it, and either a leader saw that or it has also gone back. So that need not have been an outage.
    Skipped,
}

/// What the rest of the meta group knows of the oracle's past.
#[derive(Clone, Copy)]
pub struct History {
    /// None is left below this.
    pub floor: Timestamp,
    /// Where the last restore took the oracle. 0.5.0 logged only one reading for that.
    pub leap: Timestamp,
    pub latest: Timestamp,
}

/// The times from a reading's until `end`, whose ticks are at most `last`.
struct Stretch {
    first: Reading,
    end: u64,
    last: u64,
}

impl Stretch {
    fn between(first: Reading, next: Reading, leap: Timestamp) -> Stretch {
        let end = first.wall.saturating_add(next.at.tick().saturating_sub(first.at.tick()));
        // An earlier restore is known only by where it took the oracle.
        let has_leapt = first.at < leap && (leap <= next.at || is_where_a_leap_lands(next.at, next.wall));
        // A new leader's oracle has skipped what its predecessor had reserved.
        let meets_next = first.wall == next.wall
            || (has_leapt && next.wall < end)
            || (next.wall.saturating_sub(PRECISION_MICROS)..=next.wall.saturating_add(RESERVE_MICROS)).contains(&end);
        Stretch { first, end: if meets_next { next.wall } else { end }, last: next.at.tick() }
    }

    fn marks_a_step(&self) -> bool {
        self.end == self.first.wall && self.last == self.first.at.tick()
    }
}

/// Oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Calendar(VecDeque<Reading>);

impl Calendar {
    /// The readings to log, after this look at both clocks.
    pub fn news(&self, look: Reading, pace: Pace) -> Vec<Reading> {
        match self.0.back().map(|last| (last.wall, last.tick_at(look.wall))) {
            Some((_, due)) if due.abs_diff(look.at.tick()) <= TOLERANCE_MICROS => Vec::new(),
            Some((since, due)) if pace == Pace::Steady && since < look.wall && due < look.at.tick() => {
                vec![Reading { at: Timestamp::from_tick(due), ..look }, look]
            }
            _ if pace == Pace::Stepped => vec![look, look],
            _ => vec![look],
        }
    }

    /// No history is left below `floor`.
    pub fn add(&mut self, new: Reading, floor: Timestamp) {
        self.0.push_back(new);
        while self.0.len() > MAX_READINGS || self.0.get(1).is_some_and(|second| second.at < floor) {
            self.0.pop_front();
        }
    }

    pub fn place(&self, wall: u64, History { floor, leap, latest }: History) -> Result<Timestamp, Unplaced> {
        let pairs = self.0.iter().zip(self.0.iter().skip(1)).skip_while(|(_, next)| next.at < floor);
        let ended = pairs.map(|(&first, &next)| Stretch::between(first, next, leap));
        let open = self.0.back().map(|&first| Stretch { first, end: u64::MAX, last: latest.tick() });
        let all = Vec::from_iter(ended.chain(open));
        let at = |it: &Stretch| Timestamp::from_tick(it.first.tick_at(wall).min(it.last).min(latest.tick()));
        let passings = Vec::from_iter(all.iter().filter(|it| (it.first.wall..it.end).contains(&wall)).map(at));
        if let (Some(&first), Some(&last)) = (passings.first(), passings.last()) {
            let agree = first.tick().abs_diff(last.tick()) <= PRECISION_MICROS;
            return if agree { Ok(last) } else { Err(Unplaced::Twice(first, last)) };
        }
        let index = all.iter().rposition(|it| it.first.wall <= wall).ok_or(Unplaced::Early)?;
        let (before, (earlier, later)) = (&all[index], all.split_at(index + 1));
        let is_outage = !later.first().is_some_and(Stretch::marks_a_step)
            && earlier.iter().all(|it| it.end.saturating_sub(before.end) <= PRECISION_MICROS)
            && later.iter().all(|it| later[0].first.wall.saturating_sub(it.first.wall) <= PRECISION_MICROS);
        if is_outage { Ok(at(before)) } else { Err(Unplaced::Skipped) }
    }
}

/// Of the leader's wall clock beside its monotonic one, since its last look.
#[derive(Clone, Copy, PartialEq)]
pub enum Pace {
    /// This is its first.
    Unknown,
    /// So if a reading is due, it is the oracle that has moved.
    Steady,
    Stepped,
}

/// Tells a step of the leader's wall clock from a move of its oracle.
#[derive(Default)]
pub struct Offset(Option<u64>);

impl Offset {
    pub fn pace(&mut self, wall: u64, micros: u64) -> Pace {
        let new = wall.wrapping_sub(micros);
        match self.0.replace(new).map(|old| (new.wrapping_sub(old) as i64).unsigned_abs()) {
            None => Pace::Unknown,
            Some(..=PRECISION_MICROS) => Pace::Steady,
            Some(_) => Pace::Stepped,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;

    /// So many seconds of a look at both clocks each second, from these readings on.
    fn run(wall: u64, oracle: u64, seconds: u64) -> impl Iterator<Item = (u64, u64)> {
        (0..seconds).map(move |second| (wall + second, oracle + second))
    }

    /// Of one leader. Its monotonic clock goes on by a second between two looks.
    fn lead(calendar: &mut Calendar, looks: impl Iterator<Item = (u64, u64)>) {
        let mut offset = Offset::default();
        for (own, (wall, oracle)) in (0..).zip(looks) {
            let look = Reading { wall: wall * SECOND, at: Timestamp::from_tick(oracle * SECOND) };
            let news = calendar.news(look, offset.pace(look.wall, own * SECOND));
            news.into_iter().for_each(|reading| calendar.add(reading, Timestamp::NONE));
        }
    }

    /// With one leader for all the runs, and with one for each.
    fn calendars(runs: &[(u64, u64, u64)]) -> [Calendar; 2] {
        let [mut one, mut many] = Default::default();
        let looks = runs.iter().map(|&(wall, oracle, seconds)| run(wall, oracle, seconds));
        lead(&mut one, looks.clone().flatten());
        looks.for_each(|looks| lead(&mut many, looks));
        [one, many]
    }

    fn place(calendar: &Calendar, wall: u64) -> Result<u64, Unplaced> {
        place_with(calendar, wall, 0, 0)
    }

    fn place_with(calendar: &Calendar, wall: u64, floor: u64, leap: u64) -> Result<u64, Unplaced> {
        let [floor, leap, latest] = [floor, leap, 9_000].map(|seconds| Timestamp::from_tick(seconds * SECOND));
        calendar.place(wall * SECOND, History { floor, leap, latest }).map(|at| at.tick() / SECOND)
    }

    fn twice(first: u64, last: u64) -> Result<u64, Unplaced> {
        Err(Unplaced::Twice(Timestamp::from_tick(first * SECOND), Timestamp::from_tick(last * SECOND)))
    }

    #[test]
    fn outages_skips_and_elections_shift_no_other_time() {
        let mut calendar = Calendar::default();
        lead(&mut calendar, run(1_000, 1, 101));
        lead(&mut calendar, run(2_000, 102, 101).chain(run(2_101, 5_000, 100)));
        lead(&mut calendar, run(2_201, 5_101, 100));
        assert_eq!(calendar.0.len(), 5);
        assert_eq!(place(&calendar, 999), Err(Unplaced::Early));
        let placed = [1_050, 1_500, 2_050, 2_151, 2_201, 1 << 40].map(|wall| place(&calendar, wall).unwrap());
        assert_eq!(placed, [51, 102, 152, 5_050, 5_101, 9_000]);
    }

    #[test]
    fn a_time_that_a_leaders_clock_has_jumped_over_is_refused() {
        let [calendar, _] = calendars(&[(1_000, 1, 100), (1_160, 101, 100)]);
        assert_eq!([1_050, 1_130, 1_170].map(|wall| place(&calendar, wall)), [Ok(51), Err(Unplaced::Skipped), Ok(111)]);
    }

    /// An open bug. The first leader's clock is a minute behind, so it was at tick 71 that the right one showed that time.
    #[test]
    #[should_panic(expected = "it passes for an outage")]
    fn so_is_one_between_the_clocks_of_two_leaders() {
        let [_, calendar] = calendars(&[(1_000, 1, 100), (1_160, 101, 100)]);
        assert!(matches!(place(&calendar, 1_130), Ok(71) | Err(_)), "it passes for an outage");
    }

    /// It logged one reading for a skip, as a new leader does. Only a restore's leap is in the map.
    #[test]
    fn a_leap_that_0_5_0_has_made_refuses_no_time_for_longer_than_its_history() {
        let [_, calendar] = calendars(&[(1_000, 1, 100), (1_100, 5_000, 100)]);
        assert_eq!([1_050, 1_150].map(|wall| place_with(&calendar, wall, 0, 5_000)), [Ok(51), Ok(5_050)]);
        assert_eq!(place_with(&calendar, 1_150, 5_001, 0), Ok(5_050));
    }

    #[test]
    fn nor_do_its_earlier_leaps_though_a_clock_that_went_back_among_them_does() {
        const NOW: u64 = 1_800_000_000;
        let line = 2 * leasehold_proto::calendar_term(NOW * SECOND) / SECOND;
        let leaps = [(NOW - 100, 1, 100), (NOW, line, 100), (NOW + 100, line + 200, 100)];
        let back_and_last = [(NOW + 180, line + 300, 120), (NOW + 300, line + 600, 100)];
        let [_, calendar] = calendars(&[&leaps[..], &back_and_last].concat());
        let [floor, leap, latest] = [0, line + 600, line + 700].map(|seconds| Timestamp::from_tick(seconds * SECOND));
        let place = |wall| calendar.place(wall * SECOND, History { floor, leap, latest }).map(|at| at.tick() / SECOND);
        let placed = [NOW - 50, NOW + 50, NOW + 150, NOW + 190, NOW + 350].map(place);
        assert_eq!(placed, [Ok(51), Ok(line + 50), Ok(line + 250), twice(line + 290, line + 310), Ok(line + 650)]);
    }

    #[test]
    fn a_time_that_came_twice_is_refused() {
        for calendar in calendars(&[(1_000, 1, 100), (1_060, 101, 100)]) {
            assert_eq!([1_050, 1_070, 1_100].map(|wall| place(&calendar, wall)), [Ok(51), twice(71, 111), Ok(141)]);
        }
    }

    #[test]
    fn a_clock_that_is_wrong_for_a_while_moves_no_other_time() {
        for wrong in [1_500, 8_700] {
            for calendar in calendars(&[(5_000, 1, 100), (wrong, 101, 20), (5_120, 121, 100)]) {
                let placed = [5_000, 5_099, 5_110, 5_150].map(|wall| place(&calendar, wall));
                assert_eq!(placed, [Ok(1), Ok(100), Err(Unplaced::Skipped), Ok(151)], "{wrong}");
            }
        }
    }
}
