//! Finds a lock by its key. Only a leader needs to.
//!
//! Invariant: it has every lock that is held and comes before the point that building has reached.
//!
//! It is worked out from the transactions, a step at a time, and is in no log or checkpoint.

use super::blob::Blob;
use super::locks::RowLock;
use super::{Cursor, START, TxnState, Txns};
use hashbrown::HashTable;
use leasehold_proto::TxnId;
use rustc_hash::FxBuildHasher;
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Bound;

/// A hash table grows by moving all that it holds, so there are many, each with a small part.
const TABLES: usize = 64;

#[derive(Clone, Copy, PartialEq)]
struct Place {
    txn: TxnId,
    number: u32,
    hash: u32,
}

fn hash(key: &[u8]) -> (usize, u32) {
    let hash = FxBuildHasher.hash_one(key);
    ((hash >> 32) as usize % TABLES, hash as u32)
}

/// The table takes a hash's lowest bits and its highest.
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

/// A lock that is held.
#[derive(Clone, Copy)]
pub struct Held<'a> {
    pub holder: &'a TxnState,
    pub number: u32,
    pub lock: &'a RowLock,
}

impl Held<'_> {
    pub fn is_in_doubt(&self) -> bool {
        self.lock.has_intent() || self.lock.is_vote() && !self.holder.demoted
    }
}

pub struct Index {
    tables: Box<[HashTable<Place>; TABLES]>,
    /// In order, for scans: the keys whose holder may commit a value that the store does not show yet.
    in_doubt: BTreeMap<Blob, TxnId>,
    unbuilt: Option<Cursor>,
    /// Order makes each lock dearer, so it is kept only once somebody has asked which keys of a range are held.
    ordered: Option<Ordered>,
}

struct Ordered {
    keys: BTreeMap<Blob, TxnId>,
    unbuilt: Option<Cursor>,
}

impl Ordered {
    fn build_step(&mut self, txns: &Txns) {
        let Some(from) = self.unbuilt else { return };
        let next = txns.walk(from, |slot, numbers| {
            let held = slot.state.locks.range(numbers).filter(|lock| slot.state.holds(lock));
            self.keys.extend(held.map(|lock| (lock.key.clone(), slot.state.txn.id)));
        });
        self.unbuilt = next;
    }
}

/// The key of a transaction that is rolled back may be another's by the time that it is cleared.
fn remove_own(keys: &mut BTreeMap<Blob, TxnId>, key: &Blob, txn: TxnId) {
    if let Some((key, other)) = keys.remove_entry(key)
        && other != txn
    {
        keys.insert(key, other);
    }
}

impl Default for Index {
    fn default() -> Index {
        let tables = Box::new(std::array::from_fn(|_| HashTable::new()));
        Index { tables, in_doubt: BTreeMap::new(), unbuilt: Some(START), ordered: None }
    }
}

impl Index {
    pub fn is_built(&self) -> bool {
        self.unbuilt.is_none()
    }

    pub fn build_step(&mut self, txns: &Txns) {
        self.ordered.iter_mut().for_each(|ordered| ordered.build_step(txns));
        let Some(from) = self.unbuilt.take() else { return };
        self.unbuilt = txns.walk(from, |slot, numbers| {
            let holder = &slot.state;
            for (number, lock) in numbers.clone().zip(holder.locks.range(numbers)) {
                if holder.holds(lock) {
                    self.insert(holder.txn.id, number, lock);
                }
            }
        });
    }

    fn has_reached(&self, txn: TxnId, number: usize) -> bool {
        self.unbuilt.is_none_or(|unbuilt| (txn, number) < unbuilt)
    }

    pub fn insert(&mut self, txn: TxnId, number: usize, lock: &RowLock) {
        if self.has_reached(txn, number) {
            let (table, hash) = hash(&lock.key);
            let place = Place { txn, number: number as u32, hash };
            self.tables[table].insert_unique(widen(hash), place, |place| widen(place.hash));
            self.update(txn, number, lock);
            self.ordered.iter_mut().for_each(|ordered| _ = ordered.keys.insert(lock.key.clone(), txn));
        }
    }

    /// A lock that is here has changed.
    pub fn update(&mut self, txn: TxnId, number: usize, lock: &RowLock) {
        if lock.is_in_doubt() && self.has_reached(txn, number) {
            self.in_doubt.insert(lock.key.clone(), txn);
        }
    }

    pub fn remove(&mut self, txn: TxnId, number: usize, lock: &RowLock) {
        let (table, hash) = hash(&lock.key);
        let place = Place { txn, number: number as u32, hash };
        if let Ok(entry) = self.tables[table].find_entry(widen(hash), |other| *other == place) {
            entry.remove();
        }
        if lock.is_in_doubt() {
            remove_own(&mut self.in_doubt, &lock.key, txn);
        }
        self.ordered.iter_mut().for_each(|ordered| remove_own(&mut ordered.keys, &lock.key, txn));
    }

    pub fn keep_in_order(&mut self, txns: &Txns) {
        self.ordered.get_or_insert_with(|| Ordered { keys: BTreeMap::new(), unbuilt: Some(START) }).build_step(txns);
    }

    pub fn is_ordering(&self) -> bool {
        self.ordered.as_ref().is_some_and(|ordered| ordered.unbuilt.is_some())
    }

    /// Among them are the keys of a rollback that has not been cleared yet.
    pub fn ordered_from(&self, start: &[u8]) -> impl Iterator<Item = &[u8]> {
        let range = (Bound::Included(start), Bound::Unbounded);
        self.ordered.iter().flat_map(move |ordered| ordered.keys.range::<[u8], _>(range)).map(|(key, _)| &**key)
    }

    pub fn find<'a>(&self, txns: &'a Txns, key: &[u8]) -> Option<Held<'a>> {
        let (table, hash) = hash(key);
        self.tables[table].iter_hash(widen(hash)).filter(|place| place.hash == hash).find_map(|place| {
            let holder = &*txns.slots.get(&place.txn)?.state;
            let lock = holder.locks.get(place.number as usize)?;
            (*lock.key == *key && holder.holds(lock)).then_some(Held { holder, number: place.number, lock })
        })
    }

    pub fn in_doubt(&self, range: (Bound<&[u8]>, Bound<&[u8]>)) -> impl Iterator<Item = TxnId> {
        self.in_doubt.range::<[u8], _>(range).map(|(_, &txn)| txn)
    }

    /// Frees one key for each item.
    pub fn into_garbage(self) -> impl Iterator<Item = ()> {
        self.in_doubt.into_iter().chain(self.ordered.into_iter().flat_map(|ordered| ordered.keys)).map(drop)
    }
}
