//! The clock that all of a node's reactors read.

use leasehold_net::BootInstant;

/// Microseconds since the machine booted, including any time in which it was suspended. Lease clocks run on by it while
/// the node is down.
#[derive(Clone, Copy)]
pub struct Clock;

impl Clock {
    pub fn now(self) -> u64 {
        let elapsed = BootInstant::now().since_boot();
        elapsed.as_secs() * 1_000_000 + u64::from(elapsed.subsec_micros())
    }
}
