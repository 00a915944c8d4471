//! Ends the connections of machines that have died, once their watches' places are needed.
//!
//! Invariant: it ends no connection that a lease could still come back to.

use crate::service::MAX_WATCHES;
use prometheus::IntGauge;
use std::io;
use std::task::Context;
use std::time::Duration;
use tokio::time::{Interval, MissedTickBehavior, interval};

/// A connection that has been silent for this long gets an HTTP/2 ping. One with a transaction never is, since nginx ends
/// a stream after 1,000 of those.
pub const BETWEEN_PROBES: Duration = Duration::from_secs(20);
const PATIENCE_SECONDS: u32 = 30;

pub struct Silence {
    watches: IntGauge,
    /// So a pause of this process is not blamed on the application.
    ticks: Interval,
    seconds: u32,
}

impl Silence {
    pub fn new(watches: IntGauge) -> Silence {
        let mut ticks = interval(Duration::from_secs(1));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Silence { watches, ticks, seconds: 0 }
    }

    pub fn end(&mut self) {
        self.seconds = 0;
    }

    /// Wakes the task when it is next due. `lease_ms` is the longest that the connection has carried.
    pub fn check(&mut self, cx: &mut Context<'_>, lease_ms: u32) -> io::Result<()> {
        while self.ticks.poll_tick(cx).is_ready() {
            self.seconds += 1;
            // Other connections can keep a lease for as long again.
            if self.seconds > PATIENCE_SECONDS + 2 * (lease_ms / 1_000) && self.watches.get() >= MAX_WATCHES {
                return Err(io::ErrorKind::TimedOut.into());
            }
        }
        Ok(())
    }
}
