//! Issues timestamps.
//!
//! Invariant: each tick is above every tick issued before, by any leader.
//!
//! A leader logs a bound ahead of what it issues, and its successor starts from that bound. Ticks
//! follow the leader's monotonic clock from there, so no wall clock can move them, or the safe point.

use leasehold_proto::Timestamp;

/// How far ahead the logged bound is, and so the most that an election adds to the timestamps.
const RESERVE_MICROS: u64 = 500_000;

pub struct Oracle {
    /// The tick and the monotonic time at which this leader began.
    began: (u64, u64),
    next: u64,
    bound: u64,
}

impl Oracle {
    pub fn new(bound: u64, micros: u64) -> Oracle {
        Oracle { began: (bound, micros), next: bound, bound }
    }

    /// Ticks go on above `past`, one for each timestamp, until the clock has caught up.
    pub fn advance(&mut self, past: Timestamp) {
        self.next = self.next.max(past.tick() + 1);
    }

    /// A timestamp, and perhaps a new bound that must be in the log before the timestamp leaves.
    pub fn issue(&mut self, micros: u64) -> (Timestamp, Option<u64>) {
        let tick = self.next.max(self.began.0 + micros.saturating_sub(self.began.1));
        self.next = tick + 1;
        let raised = (tick >= self.bound).then_some(tick + RESERVE_MICROS);
        self.bound = raised.unwrap_or(self.bound);
        (Timestamp::from_tick(tick), raised)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_successor_with_an_earlier_clock_goes_on_above() {
        let mut oracle = Oracle::new(1, 9_000_000);
        let (first, bound) = oracle.issue(9_000_000);
        let (second, none) = oracle.issue(9_000_000);
        let (last, _) = oracle.issue(9_499_999);
        assert!(first < second && second < last && none.is_none());
        assert!(Oracle::new(bound.unwrap(), 5).issue(5).0 > last);
    }
}
