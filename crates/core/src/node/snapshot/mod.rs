//! Snapshots: how a leader copies its state to a replica that its log cannot help.

mod receiver;
mod sender;
mod window;

pub(super) use receiver::{Receiver, Snapshot};
pub(super) use sender::{Needs, Sender};

use crate::timing::MS;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

/// The snapshots that a node sends at one time.
const MAX_SNAPSHOTS: usize = 2;

/// The throttle makes up for rounds that come this late.
const SLACK: u64 = 2 * MS;

/// Limits what a node sends to replicas that are catching up, as snapshots or as old entries.
/// Each reactor has a copy, and they share the counts.
#[derive(Clone)]
pub(super) struct Throttle {
    bytes_per_sec: u64,
    next_at: Arc<AtomicU64>,
    sending: Arc<AtomicUsize>,
    /// This reactor's part of `sending`.
    own: usize,
}

impl Throttle {
    pub fn new(bytes_per_sec: u64) -> Throttle {
        Throttle { bytes_per_sec, next_at: Arc::default(), sending: Arc::default(), own: 0 }
    }

    /// Counts bytes that have gone. Returns when more may go to that replica.
    pub fn charge(&mut self, now: u64, bytes: u64) -> u64 {
        let cost = bytes * 1_000_000 / self.bytes_per_sec;
        self.next_at.fetch_max(now.saturating_sub(SLACK), Relaxed);
        self.next_at.fetch_add(cost, Relaxed) + cost
    }

    /// At each tick: the snapshots that this reactor is sending.
    pub fn recount(&mut self, sending: usize) {
        if sending != self.own {
            self.sending.fetch_add(sending.wrapping_sub(std::mem::replace(&mut self.own, sending)), Relaxed);
        }
    }

    fn has_slot(&self) -> bool {
        self.sending.load(Relaxed) < MAX_SNAPSHOTS
    }

    fn take_slot(&mut self) {
        self.recount(self.own + 1);
    }
}
