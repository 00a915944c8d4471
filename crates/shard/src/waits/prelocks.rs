//! The rows that are kept for [weak requests](Expect::Weak), in the leader's memory.
//!
//! Invariant: a prelock only makes others wait. It is in no log and no answer rests on it, so a new leader knows of none.

use super::PATIENCE;
use crate::table::LOCK_BYTES;
use crate::table::budget::Shares;
use leasehold_proto::*;
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;

/// A prelock gets [`PATIENCE`] for each attempt that its run has lost, up to this many.
const MOST_PATIENCE: u32 = 4;

#[derive(Clone, Copy)]
pub struct Prelock {
    pub txn: TxnId,
    pub seq: u32,
    /// When it was granted, on the node's monotonic clock.
    pub since: u64,
    /// How long it may hold up a change to its counter.
    pub patience: u64,
    /// To calls that do not wait. If every attempt did, those could starve a run that only reads the row.
    pub gives_way: bool,
}

impl Prelock {
    pub fn new(request: &Lock, since: u64) -> Prelock {
        let lost = request.terms.attempt.map_or(0, |it| it.attempt).clamp(1, MOST_PATIENCE);
        Prelock {
            txn: request.txn.id,
            seq: request.seq,
            since,
            patience: PATIENCE * u64::from(lost),
            gives_way: lost == 1,
        }
    }
}

#[derive(Default)]
pub struct Prelocks {
    rows: FxHashMap<Key, Prelock>,
    by_holder: BTreeSet<(TxnId, Key)>,
}

impl Prelocks {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn get(&self, key: &[u8]) -> Option<Prelock> {
        self.rows.get(key).copied()
    }

    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.rows.keys()
    }

    pub fn of(&self, txn: TxnId) -> impl Iterator<Item = &Key> {
        self.by_holder.range((txn, Key::new())..).take_while(move |(holder, _)| *holder == txn).map(|(_, key)| key)
    }

    pub(super) fn insert(&mut self, key: &[u8], prelock: Prelock, memory: &mut Shares) {
        self.remove(key, memory);
        let key = Key::copy_from_slice(key);
        memory.change(prelock.txn, 0, LOCK_BYTES + key.len());
        self.by_holder.insert((prelock.txn, key.clone()));
        self.rows.insert(key, prelock);
    }

    pub(super) fn remove(&mut self, key: &[u8], memory: &mut Shares) -> Option<Prelock> {
        let (key, prelock) = self.rows.remove_entry(key)?;
        memory.change(prelock.txn, LOCK_BYTES + key.len(), 0);
        self.by_holder.remove(&(prelock.txn, key));
        Some(prelock)
    }
}
