//! Finds out whether the way to the followers can carry more log than it is given.
//!
//! Invariant: it counts only what has been sent and committed within the time that it is counted for.
//!
//! A follower that stands still looks like one behind a full link: answers come in bursts, between long waits. But each stall
//! is followed by a burst of commits, which the first takes as quickly as any other entry, and the second cannot.

use super::PERIOD;
use std::collections::VecDeque;

/// The load is the greater mean of two stretches of so many periods. It has just risen or fallen if they differ much.
const STRETCH: usize = 16;

/// Not every stall's burst shows it, since the next stall may be in its way.
const HOLDS_FOR: u64 = 50 * PERIOD;

#[derive(Default)]
pub struct Headroom {
    /// The periods whose entries have yet to commit: when each began and ended, and their bytes.
    owed: VecDeque<(u64, u64, u64)>,
    ended_at: u64,
    /// The bytes of the latest periods, the newest first.
    logged: [u64; 2 * STRETCH],
    shown_until: u64,
}

impl Headroom {
    pub fn end_period(&mut self, now: u64, logged: u64) {
        self.logged.rotate_right(1);
        self.logged[0] = logged;
        self.owed.truncate(STRETCH);
        self.owed.push_back((std::mem::replace(&mut self.ended_at, now), now, logged));
    }

    /// The first answer that is not yet certain has `waited` so long.
    pub fn observe(&mut self, now: u64, waited: u64) {
        while let Some((began, _, logged)) = self.owed.pop_front_if(|(_, ended, _)| *ended + waited < now) {
            let stretches = self.logged.chunks(STRETCH).map(|it| it.iter().sum::<u64>() / STRETCH as u64);
            let (least, load) = stretches.fold((u64::MAX, 0), |(least, most), it| (least.min(it), most.max(it)));
            if load < 3 * least && 2 * logged * PERIOD / (now - began) > 3 * load {
                self.shown_until = now + HOLDS_FOR;
            }
        }
    }

    /// Whether it has lately carried half as much again as its load.
    pub fn is_shown(&self, now: u64) -> bool {
        now < self.shown_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Periods with these bytes, each of which takes so many periods to commit.
    fn is_shown(periods: impl Iterator<Item = u64>, takes: u64) -> bool {
        let (mut headroom, mut now) = (Headroom::default(), 0);
        for logged in periods {
            now += PERIOD;
            headroom.end_period(now, logged);
            headroom.observe(now + 1, takes * PERIOD);
        }
        headroom.is_shown(now)
    }

    #[test]
    fn only_a_burst_that_commits_quickly_shows_it() {
        let bursts = || (0..40).map(|at| if at % 8 == 0 { 8_000 } else { 0 });
        assert_eq!([1, 7].map(|takes| is_shown(bursts(), takes)), [true, false]);
        assert!(!is_shown((0..40).map(|_| 1_000), 0));
        assert!(!is_shown((0..80).map(|at| if at < 60 { 10 } else { 1_000 }), 0), "a load that has risen");
    }
}
