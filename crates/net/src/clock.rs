//! The clock that measures leases and silences.

use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;

#[cfg(target_os = "linux")]
const CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const CLOCK: ClockId = ClockId::Monotonic;

/// Like [`std::time::Instant`], but it also counts the time for which the machine was suspended.
///
/// Timers do not count that time. So whoever sleeps until a deadline must read this clock again before it acts.
#[derive(Clone, Copy, Debug)]
pub struct BootInstant(Duration);

impl BootInstant {
    pub fn now() -> BootInstant {
        BootInstant(clock_gettime(CLOCK).try_into().expect("the clock starts at zero"))
    }

    pub fn since_boot(self) -> Duration {
        self.0
    }

    pub fn elapsed(self) -> Duration {
        BootInstant::now().0.saturating_sub(self.0)
    }
}
