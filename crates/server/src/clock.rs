//! The clock that all of a node's reactors read.

use leasehold_net::BootInstant;

/// Microseconds since the node started, including any time in which the machine was suspended.
#[derive(Clone, Copy)]
pub struct Clock(BootInstant);

impl Clock {
    pub fn start() -> Clock {
        Clock(BootInstant::now())
    }

    pub fn now(self) -> u64 {
        let elapsed = self.0.elapsed();
        elapsed.as_secs() * 1_000_000 + u64::from(elapsed.subsec_micros())
    }
}
