//! Measures the time for which a thread wanted to run and could not: it was preempted, throttled or stopped, or it waited
//! for the disk.

use rustix::time::{ClockId, clock_gettime};

/// Reading a thread's processor time takes a system call, so it is not done in every round.
const INTERVAL_MICROS: u64 = 10_000;

/// A wait's timeout is rounded up to this.
const TIMER_MICROS: u64 = 1_000;

/// Belongs to the thread that it measures.
pub struct HoldUps {
    since: u64,
    processor_then: u64,
    rested: u64,
}

fn processor_micros() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}

impl HoldUps {
    pub fn new(now: u64) -> HoldUps {
        HoldUps { since: now, processor_then: processor_micros(), rested: 0 }
    }

    /// The processor time that it has used since the last hold-up was measured.
    pub fn worked(&self) -> u64 {
        processor_micros() - self.processor_then
    }

    /// The thread has waited for input from `from` until `now`, and meant to for `timeout` at most. Returns the hold-up
    /// and the processor time since the last one, from time to time.
    pub fn after_wait(&mut self, from: u64, timeout: u64, now: u64) -> Option<(u64, u64)> {
        self.rested += (now - from).min(timeout.next_multiple_of(TIMER_MICROS));
        (now >= self.since + INTERVAL_MICROS).then(|| {
            let last = std::mem::replace(self, HoldUps::new(now));
            let worked = self.processor_then - last.processor_then;
            ((now - last.since).saturating_sub(last.rested + worked), worked)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_is_neither_rest_nor_work_counts() {
        let mut hold_ups = HoldUps::new(0);
        assert_eq!(hold_ups.after_wait(0, 9_000, 9_000), None);
        assert!(matches!(hold_ups.after_wait(9_000, 9_000, 18_000), Some((0, _))));
        assert!(hold_ups.after_wait(18_000, 10_000, 528_000).is_some_and(|(micros, _)| micros > 450_000));

        let began = processor_micros();
        while processor_micros() < began + 20_000 {}
        assert!(matches!(hold_ups.after_wait(548_000, 0, 548_000), Some((0, 20_000..))));
    }
}
