//! The heartbeats that have passed their transactions' first locks, as they do while those wait in a node's queue.
//!
//! Invariant: a lease that begins from one of these is no longer than if its first lock had been served at once, and then renewed.
//! Without one the lock is stale, so forgetting any is safe.
//!
//! A lock that is stale starts over, which wastes what its other shards have done. A backlog of such locks grows by itself.

use crate::lease::{counts_from, is_stale};
use leasehold_proto::{LeaseTime, Txn, TxnId};
use rustc_hash::FxHashMap;

/// A heartbeat is remembered for one to two generations. Each ends after so long, or so many transactions.
const GENERATION_MS: u64 = 2_000;
const GENERATION_TXNS: usize = 56_000;

#[derive(Default)]
pub struct EarlyRenewals {
    /// The newer first. Each has the reading that was echoed, and the latest that the lease may count from.
    generations: [FxHashMap<TxnId, (LeaseTime, LeaseTime)>; 2],
    began: LeaseTime,
}

impl EarlyRenewals {
    pub fn note(&mut self, txn: TxnId, reading: LeaseTime, latest: LeaseTime) {
        if self.generations[0].len() >= GENERATION_TXNS {
            self.turn();
        }
        let kept = self.generations[0].entry(txn).or_default();
        *kept = (reading, latest).max(*kept);
    }

    pub fn tick(&mut self, now: LeaseTime) {
        if now.abs_diff(self.began) >= GENERATION_MS {
            self.began = now;
            self.turn();
        }
    }

    fn turn(&mut self) {
        self.generations[1] = std::mem::take(&mut self.generations[0]);
    }

    /// From when the lease counts that a first lock with this `reading` opens now. `None` if that is stale.
    pub fn start_of(&self, txn: Txn, reading: LeaseTime, now: LeaseTime) -> Option<LeaseTime> {
        if !is_stale(txn.lease_ms, reading, now) {
            return Some(counts_from(txn.lease_ms, reading, now));
        }
        // Its coordinator may have been silent for all of this time but the end.
        let would_live = now.checked_sub(reading)? < txn.lease_ms.into();
        let &(echoed, latest) = self.generations.iter().find_map(|generation| generation.get(&txn.id))?;
        Some(counts_from(txn.lease_ms, echoed, latest)).filter(|&from| would_live && !is_stale(txn.lease_ms, from, now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_recent_heartbeat_saves_a_late_lock_and_only_within_its_lease() {
        let txn = |number| Txn { id: TxnId { coordinator: 1, number }, primary: 0, lease_ms: 5_000 };
        let mut early = EarlyRenewals::default();
        early.note(txn(1).id, 12_400, 12_500);
        early.note(txn(2).id, 10_000, 12_500);
        early.note(txn(3).id, 14_900, 14_950);
        let start = |number, now| early.start_of(txn(number), 10_000, now);
        assert_eq!([start(0, 12_000), start(0, 12_001)], [Some(11_000), None]);
        assert_eq!([start(1, 14_500), start(1, 14_501)], [Some(12_500), None]);
        assert_eq!([start(2, 13_000), start(2, 13_001)], [Some(11_000), None], "a delayed heartbeat buys no time");
        assert_eq!([start(3, 14_999), start(3, 15_000)], [Some(14_950), None]);
        assert_eq!(start(1, 8_000), None, "the clock has missed time");
    }
}
