//! Snapshots: how a leader copies its state to a replica that its log cannot help.

mod receiver;
mod sender;
mod window;

pub(super) use receiver::{Receiver, Snapshot};
pub(super) use sender::{Needs, Sender};

use leasehold_machine::timing::MS;
use leasehold_proto::NodeId;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

/// The snapshots that a node sends at one time, not counting those that are stuck. They go to different nodes, so that one
/// whose disk hangs holds up no other.
const MAX_SNAPSHOTS: usize = 2;

/// A snapshot under way.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Slot {
    to: NodeId,
    is_stuck: bool,
}

/// The throttle makes up for rounds that come this late.
const SLACK: u64 = 2 * MS;

/// Limits what a node sends to replicas that are catching up, as snapshots or as old entries.
/// Each reactor has a copy, and they share the counts.
#[derive(Clone)]
pub(super) struct Throttle {
    bytes_per_sec: u64,
    next_at: Arc<AtomicU64>,
    sending: Arc<Mutex<Vec<Slot>>>,
    /// This reactor's part of `sending`.
    own: Vec<Slot>,
}

impl Throttle {
    pub fn new(bytes_per_sec: u64) -> Throttle {
        Throttle { bytes_per_sec, next_at: Arc::default(), sending: Arc::default(), own: Vec::new() }
    }

    /// Counts bytes that have gone. Returns when more may go to that replica.
    pub fn charge(&mut self, now: u64, bytes: u64) -> u64 {
        let cost = bytes * 1_000_000 / self.bytes_per_sec;
        self.next_at.fetch_max(now.saturating_sub(SLACK), Relaxed);
        self.next_at.fetch_add(cost, Relaxed) + cost
    }

    /// At each tick: the snapshots that this reactor is sending.
    pub fn recount(&mut self, slots: Vec<Slot>) {
        if slots != self.own {
            let mut sending = self.sending.lock().unwrap();
            for slot in std::mem::replace(&mut self.own, slots) {
                let at = sending.iter().position(|&it| it == slot).expect("it has counted its own");
                sending.swap_remove(at);
            }
            sending.extend(&self.own);
        }
    }

    fn has_slot(&self, to: NodeId) -> bool {
        let sending = self.sending.lock().unwrap();
        sending.iter().filter(|slot| !slot.is_stuck).count() < MAX_SNAPSHOTS && sending.iter().all(|slot| slot.to != to)
    }

    fn take_slot(&mut self, to: NodeId) {
        self.recount([&self.own[..], &[Slot { to, is_stuck: false }]].concat());
    }
}
