//! Bounds the memory that a node's locks take, so that no client can use up what the others need.
//!
//! Invariant: a request is granted only while its coordinator has less on the node than each of the shard's nodes has left, or
//! holds little and fits the reserve.
//!
//! This is the dynamic threshold of shared-buffer switches. One coordinator gets half of the memory at most, the next
//! half of the rest, and so on. The asking transaction counts twice, which leaves room for the small ones beside a large
//! one behind the same gateway. What it holds on other shards is left out, or the largest would not fit even alone.
//!
//! A node can still fill up: a leader sees only its own node's shares, and an election doubles what a shard takes. Those who
//! hold little then share a reserve, by the same rule.

use leasehold_proto::TxnId;
use rustc_hash::FxHashMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// Enough for the largest transaction that the limits allow, on a node that has nothing else.
const MIN_LOCK_BYTES: usize = 640 << 20;

/// A coordinator with no more than this on a node holds little. That is enough for a value of any size.
const LITTLE_BYTES: usize = 8 << 20;

/// The reserve is the limit divided by this.
const RESERVE_PART: usize = 8;

/// Shards report their memory in these units, and no share below one, so that they seldom write to what they have in common.
const UNIT: usize = 64 << 10;

/// A transaction is reported by itself too, if it has this much on a shard.
const LARGE_TXN_BYTES: usize = 4 * UNIT;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Sharer {
    Coordinator(u64),
    Txn(TxnId),
}

/// What all the replicas of a node may take for locks, intents, carried values and waiters.
#[derive(Clone, Debug)]
pub struct LockBudget {
    limit: usize,
    used: Arc<AtomicUsize>,
    shares: Arc<Mutex<FxHashMap<Sharer, NodeShare>>>,
}

#[derive(Clone, Copy, Debug, Default)]
struct NodeShare {
    /// In the replicas' applied states.
    applied: usize,
    /// With the leaders' copies of those, and their waiters.
    all: usize,
}

impl LockBudget {
    /// Half of a node's memory, if that is more than the least.
    pub fn of(memory_bytes: usize) -> LockBudget {
        LockBudget::new(MIN_LOCK_BYTES.max(memory_bytes / 2))
    }

    pub fn new(limit: usize) -> LockBudget {
        LockBudget { limit, used: Arc::default(), shares: Arc::default() }
    }

    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    pub fn free(&self) -> usize {
        self.limit.saturating_sub(self.used())
    }

    fn shares(&self) -> MutexGuard<'_, FxHashMap<Sharer, NodeShare>> {
        self.shares.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// One table's part of a budget.
pub struct Charge {
    budget: LockBudget,
    is_leaders: bool,
    /// As last reported.
    bytes: usize,
    shares: Vec<(Sharer, usize)>,
}

impl Charge {
    /// For an applied state.
    pub fn new(budget: LockBudget) -> Charge {
        Charge { budget, is_leaders: false, bytes: 0, shares: Vec::new() }
    }

    pub fn budget(&self) -> &LockBudget {
        &self.budget
    }

    /// For a leader's copy of it.
    pub fn for_leader(&self) -> Charge {
        Charge { budget: self.budget.clone(), is_leaders: true, bytes: 0, shares: Vec::new() }
    }

    pub fn set(&mut self, parts: &[&Shares]) {
        let bytes = total(parts) / UNIT * UNIT;
        if bytes != self.bytes {
            self.budget.used.fetch_add(bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes)), Relaxed);
        }
        let shares = parts.iter().flat_map(|part| &part.reported).map(|(&sharer, &bytes)| (sharer, bytes));
        if !shares.clone().eq(self.shares.iter().copied()) {
            let old = std::mem::replace(&mut self.shares, shares.collect());
            let removals = old.into_iter().map(|(sharer, bytes)| (sharer, bytes.wrapping_neg()));
            let mut node = self.budget.shares();
            for (sharer, change) in self.shares.iter().copied().chain(removals) {
                let share = node.entry(sharer).or_default();
                share.all = share.all.wrapping_add(change);
                share.applied = share.applied.wrapping_add(if self.is_leaders { 0 } else { change });
                if share.all == 0 {
                    node.remove(&sharer);
                }
            }
        }
    }

    /// Whether a table that has `parts` may grant a request, given what that `needs` for each share of its coordinator.
    pub fn admits(&self, parts: &[&Shares], followers_free: usize, txn: TxnId, needs: impl Fn(usize) -> usize) -> bool {
        let used = self.budget.used.load(Relaxed) - self.bytes + total(parts);
        let free = self.budget.limit.saturating_sub(used).min(followers_free);
        if needs(used) <= free {
            return true;
        }
        let (node, here) = (self.budget.shares(), parts.iter().map(|part| part.of(txn)).sum());
        let [share, own] = [Sharer::Coordinator(txn.coordinator), Sharer::Txn(txn)]
            .map(|it| node.get(&it).copied().unwrap_or_default());
        let reserve = || {
            let coordinators = node.iter().filter(|(sharer, _)| matches!(sharer, Sharer::Coordinator(_)));
            let large: usize = coordinators.map(|(_, share)| share.all).filter(|&all| all > LITTLE_BYTES).sum();
            (self.budget.limit / RESERVE_PART).saturating_sub(used.saturating_sub(large))
        };
        needs(share.applied.saturating_sub(own.applied).max(here)) <= free
            || needs(share.all.max(here)) <= LITTLE_BYTES.min(reserve())
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(&[]);
    }
}

fn total(parts: &[&Shares]) -> usize {
    parts.iter().map(|part| part.total).sum()
}

/// Bytes, by coordinator.
#[derive(Clone, Default)]
pub struct Shares {
    total: usize,
    coordinators: FxHashMap<u64, usize>,
    /// The large ones, rounded up.
    reported: FxHashMap<Sharer, usize>,
}

impl Shares {
    pub fn total(&self) -> usize {
        self.total
    }

    fn of(&self, txn: TxnId) -> usize {
        self.coordinators.get(&txn.coordinator).copied().unwrap_or(0)
    }

    pub fn change(&mut self, txn: TxnId, from: usize, to: usize) {
        if from != to {
            self.total = self.total + to - from;
            let share = match self.coordinators.get_mut(&txn.coordinator) {
                Some(share) => share,
                None => self.coordinators.entry(txn.coordinator).or_default(),
            };
            let (before, after) = (*share, *share + to - from);
            *share = after;
            if before.div_ceil(UNIT) != after.div_ceil(UNIT) || (before < UNIT) != (after < UNIT) {
                self.report(Sharer::Coordinator(txn.coordinator), before, after, UNIT);
            }
            if from.max(to) >= LARGE_TXN_BYTES {
                self.report(Sharer::Txn(txn), from, to, LARGE_TXN_BYTES);
            }
            if after == 0 {
                self.coordinators.remove(&txn.coordinator);
            }
        }
    }

    #[cold]
    fn report(&mut self, sharer: Sharer, from: usize, to: usize, least: usize) {
        if to >= least {
            self.reported.insert(sharer, to.next_multiple_of(UNIT));
        } else if from >= least {
            self.reported.remove(&sharer);
        }
    }
}
