//! When the WAL and the stores are purged of the rows that no read needs.
//!
//! Invariant: a pass removes all that was unreadable when it began. The next begins two fifths of the period later. So while
//! a pass takes under half the period, nothing stays for a whole one.

use std::time::{Duration, SystemTime};

#[derive(Clone, Copy)]
pub struct Schedule {
    pub period: Duration,
}

impl Schedule {
    pub fn is_due(self, last_began: SystemTime) -> bool {
        age(last_began) >= self.period / 5 * 2
    }

    /// Whether a store's pass can still wait for the load to end.
    pub fn may_wait(self, began: SystemTime) -> bool {
        age(began) < self.period / 5
    }

    /// For so long, entries are still kept for followers and snapshots that need them.
    pub fn grace(self) -> Duration {
        (self.period / 10).min(Duration::from_secs(3_600))
    }
}

/// A clock that is set back far delays nothing.
pub fn age(time: SystemTime) -> Duration {
    time.elapsed().unwrap_or_else(|ahead| ahead.duration())
}
