//! The locks that a later attempt takes before its work runs, so that it does not conflict on the same rows again.
//!
//! Invariant: a prelock is never among the transaction's held rows, so no answer rests on one, and it may be lost at any time.
//!
//! The work reads, locks and writes such a row as a first attempt would. The row's shard finds nobody else in the way, and
//! once it has granted the row to one of the work's calls, that is an ordinary lock. The others are released before the
//! transaction commits or detaches, so they are in no hold and count as no guard.

use super::Transaction;
use crate::Strength;
use crate::ops::by_shard;
use crate::world::World;
use leasehold_proto::{Expect, Key};
use std::collections::BTreeSet;

#[derive(Default)]
pub(crate) struct Prelocks {
    /// Granted or not.
    pub asked: BTreeSet<Key>,
    pub weak: BTreeSet<Key>,
    pub firm: BTreeSet<Key>,
}

impl Prelocks {
    pub fn insert(&mut self, key: Key, strength: Strength) {
        self.remove(&key);
        match strength {
            Strength::Weak => self.weak.insert(key),
            Strength::Firm => self.firm.insert(key),
        };
    }

    pub fn remove(&mut self, key: &Key) {
        self.weak.remove(key);
        self.firm.remove(key);
    }
}

impl Transaction {
    /// Whether it has prelocks that go before it waits for another row. A row that the work only reads never gets a firm one,
    /// so from a serializable run's third attempt on the weak ones stay too.
    pub fn must_release_before_waiting(&self) -> bool {
        let keeps = self.options.serializable && self.options.nonce.is_some_and(|nonce| nonce.attempt > 1);
        !self.prelocks.weak.is_empty() && !keeps
    }

    pub fn waits_with_prelocks(&self) -> bool {
        !self.prelocks.firm.is_empty() || !self.prelocks.weak.is_empty() && !self.must_release_before_waiting()
    }

    pub fn release_prelocks(&mut self, world: &mut World, which: impl Fn(&Transaction, &Key) -> bool) {
        let keys = self.prelocks.weak.union(&self.prelocks.firm).filter(|key| which(self, key));
        let keys = Vec::from_iter(keys.map(|key| (key.clone(), Expect::Any)));
        keys.iter().for_each(|(key, _)| self.prelocks.remove(key));
        if self.verdict().is_none() {
            for (shard, keys) in by_shard(world, keys.into_iter(), |(key, _)| key) {
                self.release(world, shard, &keys);
            }
        }
    }
}
