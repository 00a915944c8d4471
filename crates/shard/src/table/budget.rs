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

/// A leader has locks, carried values and waiters.
const PARTS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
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
    /// As last reported, with the shares of each of the table's parts.
    bytes: usize,
    shares: [Vec<(Sharer, usize)>; PARTS],
}

impl Charge {
    /// For an applied state.
    pub fn new(budget: LockBudget) -> Charge {
        Charge { budget, is_leaders: false, bytes: 0, shares: Default::default() }
    }

    pub fn budget(&self) -> &LockBudget {
        &self.budget
    }

    /// For a leader's copy of it.
    pub fn for_leader(&self) -> Charge {
        Charge { budget: self.budget.clone(), is_leaders: true, bytes: 0, shares: Default::default() }
    }

    pub fn set(&mut self, parts: &[&Shares]) {
        let bytes = total(parts) / UNIT * UNIT;
        if bytes != self.bytes {
            self.budget.used.fetch_add(bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes)), Relaxed);
        }
        assert!(parts.len() <= PARTS);
        for (part, old) in self.shares.iter_mut().enumerate() {
            let new = parts.get(part).map_or(&[][..], |part| &part.reported);
            if new == old {
                continue;
            }
            // Mostly one share has changed, and the others have kept their places.
            let has_changed = |&at: &usize| old.get(at) != new.get(at);
            let added = (0..new.len()).filter(has_changed).map(|at| new[at]);
            let removed = (0..old.len()).filter(has_changed).map(|at| (old[at].0, old[at].1.wrapping_neg()));
            let mut node = self.budget.shares();
            for (sharer, change) in added.chain(removed) {
                let share = node.entry(sharer).or_default();
                share.all = share.all.wrapping_add(change);
                share.applied = share.applied.wrapping_add(if self.is_leaders { 0 } else { change });
                if share.all == 0 {
                    node.remove(&sharer);
                }
            }
            new.clone_into(old);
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
    /// The large ones, rounded up, and in order.
    reported: Vec<(Sharer, usize)>,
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
                self.report(Sharer::Coordinator(txn.coordinator), after, UNIT);
            }
            if from.max(to) >= LARGE_TXN_BYTES {
                self.report(Sharer::Txn(txn), to, LARGE_TXN_BYTES);
            }
            if after == 0 {
                self.coordinators.remove(&txn.coordinator);
            }
        }
    }

    #[cold]
    fn report(&mut self, sharer: Sharer, bytes: usize, least: usize) {
        let share = (sharer, bytes.next_multiple_of(UNIT));
        match (self.reported.binary_search_by_key(&sharer, |&(other, _)| other), bytes >= least) {
            (Ok(at), true) => self.reported[at] = share,
            (Ok(at), false) => _ = self.reported.remove(at),
            (Err(at), true) => self.reported.insert(at, share),
            (Err(_), false) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng};
    use std::collections::BTreeMap;

    #[test]
    fn the_node_knows_each_share_as_shares_come_change_and_go() {
        let (budget, mut rng) = (LockBudget::new(usize::MAX), SmallRng::seed_from_u64(1));
        let (mut charge, mut parts) = (Charge::new(budget.clone()), <[Shares; PARTS]>::default());
        let mut sizes = [[0; 6]; PARTS];
        for _ in 0..2_000 {
            for _ in 0..rng.random_range(1..4) {
                let (part, at) = (rng.random_range(0..PARTS), rng.random_range(0..6));
                let size = rng.random_range(0..12) * UNIT / 2;
                let txn = TxnId { coordinator: at as u64, number: 1 };
                parts[part].change(txn, std::mem::replace(&mut sizes[part][at], size), size);
            }
            charge.set(&parts.each_ref());
            let mut expected = BTreeMap::new();
            for (coordinator, &size) in sizes.iter().flat_map(|part| (0..).zip(part)) {
                let txn = Sharer::Txn(TxnId { coordinator, number: 1 });
                for (sharer, least) in [(Sharer::Coordinator(coordinator), UNIT), (txn, LARGE_TXN_BYTES)] {
                    if size >= least {
                        *expected.entry(sharer).or_default() += size.next_multiple_of(UNIT);
                    }
                }
            }
            assert_eq!(BTreeMap::from_iter(budget.shares().iter().map(|(&it, share)| (it, share.all))), expected);
        }
        drop(charge);
        assert!(budget.shares().is_empty());
    }
}
