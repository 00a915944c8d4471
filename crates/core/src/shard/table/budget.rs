//! Bounds the memory that a node's locks take, so that no client can use up what the others need.
//!
//! Invariant: a request is granted only while its coordinator has less on the shard than the node has left.
//!
//! This is the dynamic threshold of shared-buffer switches. One coordinator gets half of the memory at most, the next
//! half of the rest, and so on, so whoever holds little always finds room. The asking transaction counts twice, which
//! leaves room for the small ones beside a large one behind the same gateway.

use leasehold_proto::TxnId;
use rustc_hash::FxHashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Enough for the largest transaction that the limits allow, on a node that has nothing else.
const MIN_LOCK_BYTES: usize = 640 << 20;

/// Shards report their memory in these units, so that they seldom write to the counter that they share.
const UNIT: usize = 64 << 10;

/// What all the replicas of a node may take for locks, intents, carried values and waiters.
#[derive(Clone, Debug)]
pub struct LockBudget {
    limit: usize,
    used: Arc<AtomicUsize>,
}

impl LockBudget {
    /// Half of a node's memory, if that is more than the least.
    pub fn of(memory_bytes: usize) -> LockBudget {
        LockBudget { limit: MIN_LOCK_BYTES.max(memory_bytes / 2), used: Arc::default() }
    }
}

/// One table's part of a budget.
pub struct Charge {
    budget: LockBudget,
    bytes: usize,
}

impl Charge {
    pub fn new(budget: LockBudget) -> Charge {
        Charge { budget, bytes: 0 }
    }

    /// For another table on the same node.
    pub fn sibling(&self) -> Charge {
        Charge::new(self.budget.clone())
    }

    pub fn set(&mut self, bytes: usize) {
        let bytes = bytes.next_multiple_of(UNIT);
        if bytes != self.bytes {
            self.budget.used.fetch_add(bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes)), Relaxed);
        }
    }

    /// What the node has left if this table takes `bytes`.
    pub fn free(&self, bytes: usize) -> usize {
        self.budget.limit.saturating_sub(self.budget.used.load(Relaxed) - self.bytes + bytes.next_multiple_of(UNIT))
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

/// Bytes, by coordinator.
#[derive(Clone, Default)]
pub struct Shares {
    total: usize,
    coordinators: FxHashMap<u64, usize>,
}

impl Shares {
    pub fn total(&self) -> usize {
        self.total
    }

    pub fn of(&self, txn: TxnId) -> usize {
        self.coordinators.get(&txn.coordinator).copied().unwrap_or(0)
    }

    pub fn change(&mut self, txn: TxnId, from: usize, to: usize) {
        if from != to {
            self.total = self.total + to - from;
            let share = self.coordinators.entry(txn.coordinator).or_default();
            *share = *share + to - from;
            if *share == 0 {
                self.coordinators.remove(&txn.coordinator);
            }
        }
    }
}
