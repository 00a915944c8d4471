//! Issues timestamps.
//!
//! Invariant: each timestamp is above every one that has left the oracle before, under any leader, and above
//! every commit that stepped up from those.
//!
//! A leader logs a bound ahead of what it issues, and its successor starts from that bound. Ticks
//! follow the leader's monotonic clock from there, so no wall clock can move them.

use leasehold_proto::Timestamp;

/// How far ahead a new bound is, and so the most that an election adds to the timestamps. It is raised when half is
/// left, so that no timestamp waits for the log.
pub const RESERVE_MICROS: u64 = 1_000_000;

/// A timestamp that shards' elections have pushed this far ahead of the clock no longer tells the time.
const STEADY_MICROS: u64 = 1_000_000;

pub struct Oracle {
    /// A tick, and the monotonic time at which the oracle's clock showed it.
    began: (u64, u64),
    /// The next timestamp is above this and all its steps.
    last: Timestamp,
    /// `last` has been issued in this round. Nobody has heard of it yet, so it serves the whole round.
    unsent: bool,
    bound: u64,
    /// Since this timestamp the clock has not been set, and none has been far ahead of it.
    steady_after: Timestamp,
}

impl Oracle {
    pub fn new(bound: u64, micros: u64) -> Oracle {
        let last = Timestamp::from_tick(bound.saturating_sub(1));
        Oracle { began: (bound, micros), last, unsent: false, bound, steady_after: last.last_step() }
    }

    pub fn steady_after(&self) -> Timestamp {
        self.steady_after
    }

    /// Timestamps go on above `past`, as close together as they can be until the clock has caught up.
    pub fn advance(&mut self, past: Timestamp) {
        if past >= self.last {
            (self.last, self.unsent) = (past, false);
        }
    }

    /// As [`Oracle::advance`], and the clock goes on from there too.
    pub fn set_forward(&mut self, past: Timestamp, micros: u64) {
        self.advance(past);
        (self.began, self.steady_after) = ((self.clock(micros).max(past.tick()), micros), self.last);
    }

    /// Where it stands: no later timestamp is below this, and no earlier one above.
    pub fn reading(&self, micros: u64) -> Timestamp {
        self.last.max(Timestamp::from_tick(self.clock(micros)))
    }

    fn clock(&self, micros: u64) -> u64 {
        self.began.0.saturating_add(micros.saturating_sub(self.began.1))
    }

    /// A timestamp, and perhaps a new bound. The timestamp may leave once a bound above it is committed.
    pub fn issue(&mut self, micros: u64) -> (Timestamp, Option<u64>) {
        if !std::mem::replace(&mut self.unsent, true) {
            let passed = self.last.max(Timestamp::from_tick(self.clock(micros))).last_step();
            self.last = Timestamp(passed.0.saturating_add(1));
        }
        if self.last.tick() > self.clock(micros).saturating_add(STEADY_MICROS) {
            self.steady_after = self.last;
        }
        (self.last, self.reserve(micros))
    }

    /// A new bound to log, if one is due.
    pub fn reserve(&mut self, micros: u64) -> Option<u64> {
        let tick = self.clock(micros).max(self.last.tick());
        (tick.saturating_add(RESERVE_MICROS / 2) >= self.bound).then(|| {
            self.bound = tick.saturating_add(RESERVE_MICROS);
            self.bound
        })
    }

    /// What has been issued is on its way out.
    pub fn end_round(&mut self) {
        self.unsent = false;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn issue(oracle: &mut Oracle, micros: u64) -> (Timestamp, Option<u64>) {
        oracle.end_round();
        oracle.issue(micros)
    }

    #[test]
    fn a_successor_with_an_earlier_clock_goes_on_above() {
        let mut oracle = Oracle::new(1, 9_000_000);
        let (first, bound) = issue(&mut oracle, 9_000_000);
        let (second, none) = issue(&mut oracle, 9_000_000);
        let (last, _) = issue(&mut oracle, 9_499_900);
        assert!(first.last_step() < second && second < last && none.is_none());
        assert!(Oracle::new(bound.unwrap(), 5).issue(5).0 > last.last_step());
    }

    #[test]
    fn it_is_steady_until_it_is_replaced_set_forward_or_pushed_far_ahead() {
        let mut oracle = Oracle::new(1, 0);
        let (first, bound) = issue(&mut oracle, 0);
        assert!(Oracle::new(bound.unwrap(), 0).steady_after() >= first);
        oracle.advance(Timestamp::from_tick(500_000));
        issue(&mut oracle, 0);
        assert!(oracle.steady_after() < first);
        oracle.advance(Timestamp::from_tick(1_500_000));
        issue(&mut oracle, 100_000);
        let (caught_up, _) = issue(&mut oracle, 9_000_000);
        assert!((first..caught_up).contains(&oracle.steady_after()));
        oracle.set_forward(Timestamp::from_tick(9_100_000), 9_000_000);
        assert!(oracle.steady_after() >= caught_up);
    }

    #[test]
    fn what_it_skips_for_a_shard_is_not_added_to_its_clock() {
        let mut oracle = Oracle::new(1, 0);
        oracle.issue(0);
        oracle.advance(Timestamp::from_tick(500_000));
        assert_eq!(oracle.issue(0).0.tick() / 1_000, 500);
        assert_eq!(issue(&mut oracle, 2_000_000).0.tick() / 1_000, 2_000);
    }
}
