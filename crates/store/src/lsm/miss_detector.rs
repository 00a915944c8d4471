//! Whether rows are coming from the disk.
//!
//! Invariant: rows count as cold until calls that were read ahead have found them in memory.
//!
//! Time without reads proves nothing. Calls pile up unread while a leader starts or the oracle is away, and are then served
//! all at once.

const PERIOD_MICROS: u64 = 100_000;

/// Waiting this long for the disk in one period is cold. Where calls are few, so is this long for each.
const COLD_MICROS: u64 = 2_000;
const COLD_MICROS_EACH: u64 = 30;

/// How many periods must show that rows are in memory: at the start, and after a cold one.
const FIRST_PROOFS: u32 = 3;
const PROOFS: u32 = 10;

pub struct MissDetector {
    next_period: u64,
    waited: u64,
    /// The calls that have been read ahead in this period.
    returned: u64,
    proofs_owed: u32,
}

impl Default for MissDetector {
    fn default() -> MissDetector {
        MissDetector { next_period: 0, waited: 0, returned: 0, proofs_owed: FIRST_PROOFS }
    }
}

impl MissDetector {
    pub fn note_return(&mut self) {
        self.returned += 1;
    }

    /// `waited` is the total of all waits for the disk.
    pub fn is_cold(&mut self, now: u64, waited: u64) -> bool {
        if now >= self.next_period {
            let (waited, returned) =
                (waited - std::mem::replace(&mut self.waited, waited), std::mem::take(&mut self.returned));
            if waited >= COLD_MICROS || returned > 0 && waited >= returned * COLD_MICROS_EACH {
                self.proofs_owed = PROOFS;
            } else if returned > 0 {
                self.proofs_owed = self.proofs_owed.saturating_sub(1);
            }
            self.next_period = now + PERIOD_MICROS;
        }
        self.proofs_owed > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_calls_that_need_no_disk_end_the_cold() {
        let (mut misses, mut now, mut total) = (MissDetector::default(), 0, 0);
        let mut cold_periods = |returned: u64, waited: u64| {
            let is_cold = |_: &u32| {
                (now, total) = (now + PERIOD_MICROS, total + waited);
                (0..returned).for_each(|_| misses.note_return());
                misses.is_cold(now, total)
            };
            (0..100).filter(is_cold).count() as u32
        };
        assert_eq!(cold_periods(0, 0), 100, "no calls");
        assert_eq!(cold_periods(1, 0), FIRST_PROOFS - 1);
        assert_eq!(cold_periods(0, COLD_MICROS - 1), 0, "the loop misses now and then");
        assert_eq!(cold_periods(0, COLD_MICROS), 100);
        assert_eq!(cold_periods(0, 0), 100, "the disk has stopped");
        assert_eq!(cold_periods(2, 100), 100, "few calls, which miss");
        assert_eq!(cold_periods(500, 100), PROOFS - 1);
    }
}
