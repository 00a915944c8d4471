//! Snapshots: how a leader copies its state to a replica that its log cannot help.

mod receiver;
mod sender;
mod window;

pub(super) use receiver::{Receiver, Snapshot};
pub(super) use sender::{Needs, Sender};

use crate::timing::MS;

/// The snapshots that a node sends at one time.
const MAX_SNAPSHOTS: usize = 2;

/// The throttle makes up for rounds that come this late.
const SLACK: u64 = 2 * MS;

/// Limits what a node sends to replicas that are catching up, as snapshots or as old entries.
pub(super) struct Throttle {
    bytes_per_sec: u64,
    next_at: u64,
    sending: usize,
}

impl Throttle {
    pub fn new(bytes_per_sec: u64) -> Throttle {
        Throttle { bytes_per_sec, next_at: 0, sending: 0 }
    }

    /// Counts bytes that have gone. Returns when more may go to that replica.
    pub fn charge(&mut self, now: u64, bytes: u64) -> u64 {
        self.next_at = self.next_at.max(now.saturating_sub(SLACK)) + bytes * 1_000_000 / self.bytes_per_sec;
        self.next_at
    }

    /// At each tick: the snapshots that the node is sending.
    pub fn recount(&mut self, sending: usize) {
        self.sending = sending;
    }

    fn has_slot(&self) -> bool {
        self.sending < MAX_SNAPSHOTS
    }

    fn take_slot(&mut self) {
        self.sending += 1;
    }
}
