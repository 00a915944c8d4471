//! The run's clock, which every process of a run reads alike.
//!
//! It is the machine's monotonic clock less an origin. Processes of one machine share both. For
//! another machine the leader works out the origin from a round trip, so wall clocks play no part.

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A moment on the run's clock, or a span of it.
pub type Micros = i64;

pub const MILLISECOND: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Clock {
    pub origin: Micros,
}

impl Clock {
    pub fn starting_now() -> Clock {
        Clock { origin: monotonic() }
    }

    pub fn now(self) -> Micros {
        monotonic() - self.origin
    }

    /// The origin as a Unix time, for comparing with other programs' records.
    pub fn unix_origin(self) -> Micros {
        read(ClockId::Realtime) - self.now()
    }

    pub async fn sleep_until(self, moment: Micros) {
        sleep(moment - self.now()).await;
    }
}

pub fn monotonic() -> Micros {
    read(ClockId::Monotonic)
}

fn read(clock: ClockId) -> Micros {
    let now = clock_gettime(clock);
    now.tv_sec * SECOND + now.tv_nsec / 1_000
}

/// A loop that is late still yields now and then, so that other tasks and the client's I/O get their turns.
pub async fn sleep(span: Micros) {
    if span > 0 {
        tokio::time::sleep(duration(span)).await;
    } else {
        tokio::task::coop::consume_budget().await;
    }
}

pub fn duration(span: Micros) -> Duration {
    Duration::from_micros(span.max(0) as u64)
}

pub fn from_secs(seconds: f64) -> Micros {
    (seconds * SECOND as f64) as Micros
}

pub fn in_secs(span: Micros) -> f64 {
    span as f64 / SECOND as f64
}

pub fn in_ms(span: Micros) -> f64 {
    span as f64 / MILLISECOND as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_loop_that_is_late_lets_other_tasks_run() {
        let (clock, other) = (Clock::starting_now(), tokio::spawn(async {}));
        for _ in 0..1_000 {
            clock.sleep_until(0).await;
        }
        assert!(other.is_finished());
    }
}
