//! Spaces the WAL's syncs out under load.
//!
//! A sync costs the disk and the processor about the same whatever it carries. So a busy node is quicker with a sync each
//! millisecond than with as many as the disk will take. A quiet node, or one row's line of waiters, waits for nothing.

use std::time::{Duration, Instant};

const LONGEST_GAP: Duration = Duration::from_millis(1);

/// The gap grows from nothing to the longest between these rates.
const QUIET_BYTES_PER_SEC: f64 = 48e6;
const BUSY_BYTES_PER_SEC: f64 = 80e6;

/// About how far back the rate looks.
const MEMORY_SECS: f64 = 0.1;

#[derive(Default)]
pub struct Spacing {
    bytes_per_sec: f64,
    last_sync: Option<Instant>,
}

impl Spacing {
    /// How long after the start of this sync the next may start.
    pub fn after(&mut self, began: Instant, bytes: usize) -> Duration {
        let secs = self.last_sync.replace(began).map_or(0.0, |last| (began - last).as_secs_f64());
        self.bytes_per_sec = self.bytes_per_sec * (-secs / MEMORY_SECS).exp() + bytes as f64 / MEMORY_SECS;
        let load = (self.bytes_per_sec - QUIET_BYTES_PER_SEC) / (BUSY_BYTES_PER_SEC - QUIET_BYTES_PER_SEC);
        LONGEST_GAP.mul_f64(load.clamp(0.0, 1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_log_waits_between_syncs() {
        let (mut spacing, mut now) = (Spacing::default(), Instant::now());
        let mut gap_at = |bytes_a_sync| {
            let sync = |_| {
                now += Duration::from_micros(200);
                spacing.after(now, bytes_a_sync)
            };
            (0..2_000).map(sync).fold(Duration::MAX, |_, gap| gap)
        };
        assert_eq!([9_000, 20_000, 1_000].map(&mut gap_at), [Duration::ZERO, LONGEST_GAP, Duration::ZERO]);
    }
}
