//! Finds out whether the long round trips that a [window](super::window) answers are a queue that it can shorten.
//!
//! Invariant: a round trip is taken for lateness only if it has stayed while the traffic with the followers fell by two fifths.
//!
//! In a *dip* the window is as small as it can be, until the round trip has stopped falling. On a full link that costs little: the
//! queue goes, and the link stays busy. A follower that is merely late is as late as before, on a link that has emptied.
//! The other groups' entries count as traffic too, or each leader would take its neighbours' queue for lateness.
//!
//! To take a queue for lateness can bring a shard down, and the opposite mistake lasts only until the next dip.

use super::PERIOD;
use super::window::{FULL, LONGEST};

/// Round trips and loads vary, so they are judged over so many periods.
const STRETCH: usize = 4;

/// The periods from one dip to the next.
const BETWEEN_DIPS: usize = 12;

/// Repeated calls and heartbeats fill a narrow link for so many periods, although they log nothing.
const AFTER_AN_ELECTION: usize = 40;

#[derive(Clone, Copy, Default)]
pub struct Period {
    /// Of its quickest round trip.
    pub on_link: u64,
    /// In bytes, as a window weighs them.
    pub calls: u64,
    /// The bytes of all groups' entries between this node and the followers.
    pub logged: u64,
}

impl Period {
    /// A call counts too, if only a little, since reads log nothing.
    fn traffic(&self) -> u64 {
        self.logged + self.calls / 16
    }
}

fn longest(periods: &[Period]) -> u64 {
    periods.iter().map(|it| it.on_link).max().unwrap_or(0)
}

fn mean(periods: &[Period], of: fn(&Period) -> u64) -> u64 {
    periods.iter().map(of).sum::<u64>() / periods.len() as u64
}

/// What a dip has found to be no queue.
pub struct Lateness {
    pub round_trip: u64,
    /// The most that came in a period.
    pub calls: u64,
}

#[derive(Default)]
pub struct Dips {
    /// The newest first.
    recent: [Period; 4 * STRETCH],
    /// For how many periods the present one has lasted.
    lasted: Option<u64>,
    periods_to_next: usize,
    /// Of a period, from just before the window was set.
    most_traffic: u64,
    most_calls: u64,
}

impl Dips {
    pub fn of_a_successor() -> Dips {
        Dips { periods_to_next: AFTER_AN_ELECTION, ..Dips::default() }
    }

    pub fn note(&mut self, period: Period) {
        self.recent.rotate_right(1);
        self.recent[0] = period;
    }

    pub fn last_round_trip(&self) -> Option<u64> {
        Some(self.recent[0].on_link).filter(|&it| it > 0)
    }

    pub fn longest_round_trip(&self) -> u64 {
        longest(&self.recent)
    }

    pub fn is_dipping(&self) -> bool {
        self.lasted.is_some()
    }

    /// The cause has become known.
    pub fn give_up(&mut self) {
        self.lasted = None;
    }

    /// A window has been set, when a period had about so many `calls`.
    pub fn watch(&mut self, calls: u64) {
        self.most_traffic = self.recent.chunks(STRETCH).map(|it| mean(it, Period::traffic)).max().unwrap_or(0);
        (self.most_calls, self.periods_to_next) = (calls, STRETCH);
    }

    /// Ends a period with a window and without a dip.
    pub fn begin_if_due(&mut self, may_be_queue: bool, usual_calls: u64) {
        let calls = mean(&self.recent[..2 * STRETCH], |it| it.calls);
        self.most_calls = self.most_calls.max(calls);
        self.most_traffic = self.most_traffic.max(mean(&self.recent[..STRETCH], Period::traffic));
        self.periods_to_next = self.periods_to_next.saturating_sub(1);
        // While as many calls come as usual, the window is holding nobody back.
        let matters = calls.abs_diff(usual_calls) > usual_calls / 8;
        self.lasted = (self.periods_to_next == 0 && may_be_queue && matters).then_some(0);
    }

    /// Ends a period of a dip. `quickest` is the round trip without any queue or lateness.
    pub fn end_if_drained(&mut self, quickest: u64, is_link_clear: bool) -> Option<Lateness> {
        let [left, before] = [0, STRETCH].map(|at| longest(&self.recent[at..][..STRETCH]).saturating_sub(quickest));
        // Coordinators hear of it after one round trip, and their earlier calls have left the link after another.
        let drains_in = (2 * left.min(LONGEST)).max(if is_link_clear { left } else { 0 });
        let has_lasted = *self.lasted.insert(self.lasted? + 1) >= STRETCH as u64 + drains_in.div_ceil(PERIOD);
        // A late follower's may swing. Otherwise one that has just halved is a queue that has just gone.
        let has_halved = 2 * self.recent[0].on_link.saturating_sub(quickest) < left;
        let is_falling = 4 * left < 3 * before || has_halved && !is_link_clear;
        if left > FULL / 2 && (!has_lasted || is_falling) {
            return None;
        }
        (self.lasted, self.periods_to_next) = (None, BETWEEN_DIPS);
        let has_emptied = 5 * mean(&self.recent[..STRETCH], Period::traffic) < 3 * self.most_traffic;
        (has_emptied && left >= FULL / 2 && (left < LONGEST || is_link_clear)).then(|| {
            self.most_traffic = 0;
            Lateness { round_trip: quickest + left, calls: self.most_calls }
        })
    }
}
