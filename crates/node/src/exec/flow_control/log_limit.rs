//! Limits the calls on their way while the followers cannot carry the log, although the leader's own link is clear.
//!
//! Invariant: there is no limit unless an answer has waited [`BEHIND`] longer for a majority than a round trip takes, and it grows whenever none has.
//!
//! Round trips do not show such a queue. Entries wait at the leader, where small messages pass them, and calls come in convoys, between
//! which the follower looks well. Nor does anything tell a convoy from a stall. So the limit begins beyond the usual stall, and a longer one only
//! moves the wait from the leader to the coordinators for a moment.

use super::PERIOD;
use leasehold_machine::timing::MS;
use leasehold_proto::CALL_BYTES;

const BEHIND: u64 = 1_000 * MS;

/// It has room for the calls of so long a time, and of two round trips.
const ROOM: u64 = 500 * MS;

/// With room for so long a time's it holds nobody back, even if coordinators count many times as much for a call's rows.
const LIFTED_AT: u64 = 16 * BEHIND;

/// The load is averaged over about so many periods, which span a convoy.
const REMEMBERED: u64 = 16;

#[derive(Default)]
pub struct LogLimit {
    /// The bytes of calls in so many periods.
    load: u64,
    /// For all coordinators together.
    bytes: Option<u64>,
}

impl LogLimit {
    /// Only whole calls fit.
    pub fn of_each(&self, coordinators: usize) -> Option<u32> {
        let each = (self.bytes? / coordinators.max(1) as u64).next_multiple_of(CALL_BYTES.into());
        Some(each.try_into().unwrap_or(u32::MAX))
    }

    /// Ends a period with so many bytes of calls. The first answer has `waited` for a majority, beyond the `round_trip`.
    pub fn adjust(&mut self, offered: u64, waited: u64, round_trip: u64, least: u64) {
        self.load = self.load - self.load / REMEMBERED + offered;
        let of = |time: u64| (self.load * time / (REMEMBERED * PERIOD)).max(least);
        self.bytes = match self.bytes {
            bytes if waited > BEHIND => Some(bytes.unwrap_or(u64::MAX).min(of(ROOM + 2 * round_trip))),
            bytes => bytes
                .map(|it| it + it / if waited > ROOM { 64 } else { 16 })
                .filter(|&it| it < of(LIFTED_AT).max(8 * least)),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_wait_sets_it_and_it_goes_even_if_calls_stay_slow() {
        let mut limit = LogLimit::default();
        let mut calls_after = |periods, waited_ms| {
            for _ in 0..periods {
                // A call takes a second.
                limit.adjust(limit.bytes.map_or(u64::MAX, |it| it / 10).min(1_024_000), waited_ms * MS, 0, 65_536);
            }
            limit.of_each(1).map(|bytes| bytes / CALL_BYTES)
        };
        assert_eq!(calls_after(100, 900), None);
        assert!(calls_after(1, 1_100).is_some_and(|calls| (4_900..=5_000).contains(&calls)));
        assert_eq!(calls_after(200, 1_100), Some(64));
        assert_eq!(calls_after(600, 900), None);
    }
}
