//! Finds a lock by its key. Only a leader needs to.
//!
//! Invariant: it has every lock that is held and comes before the point that building has reached.
//!
//! It is worked out from the transactions, a step at a time, and is in no log or checkpoint.

use super::locks::RowLock;
use super::ordered::{Keys, Ordered};
use super::{Cursor, START, Slot, TxnState, Txns};
use crate::shard::flat_table::{FlatTable, Hash};
use std::ops::Bound;

#[derive(Clone, Copy, Default, PartialEq)]
struct Place {
    slot: u32,
    number: u32,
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
    places: Box<FlatTable<Place>>,
    unbuilt: Option<Cursor>,
    ordered: Vec<Ordered>,
}

impl Default for Index {
    fn default() -> Index {
        Index { places: Box::default(), unbuilt: Some(START), ordered: Vec::new() }
    }
}

impl Index {
    pub fn is_built(&self) -> bool {
        self.unbuilt.is_none()
    }

    pub fn build_step(&mut self, txns: &Txns) {
        self.ordered.iter_mut().for_each(|ordered| ordered.build_step(txns));
        let Some(from) = self.unbuilt.take() else { return };
        self.unbuilt = txns.walk(from, |at, Slot { state, .. }, numbers| {
            let locks = numbers.clone().zip(state.locks.range(numbers));
            locks.filter(|(_, lock)| state.holds(lock)).for_each(|(number, lock)| self.insert(at, number, lock));
        });
    }

    pub fn insert(&mut self, slot: u32, number: usize, lock: &RowLock) {
        if self.unbuilt.is_none_or(|unbuilt| (slot, number) < unbuilt) {
            self.places.insert(Hash::of(&*lock.key), Place { slot, number: number as u32 });
        }
        self.update(slot, lock);
    }

    /// A lock has changed.
    pub fn update(&mut self, slot: u32, lock: &RowLock) {
        self.ordered.iter_mut().for_each(|ordered| ordered.add(slot, lock));
    }

    pub fn remove(&mut self, slot: u32, number: usize, lock: &RowLock) {
        self.places.remove(Hash::of(&*lock.key), Place { slot, number: number as u32 });
        self.ordered.iter_mut().for_each(|ordered| ordered.remove(slot, lock));
    }

    pub fn prefetch(&self, key: &[u8]) {
        self.places.prefetch(Hash::of(key));
    }

    /// A hold and its resumer may both have the key.
    pub fn find<'a>(&'a self, txns: &'a Txns, key: &[u8]) -> impl Iterator<Item = Held<'a>> {
        self.places.get(Hash::of(key)).filter_map(move |place| {
            let holder = &*txns.get(place.slot)?.state;
            let lock = holder.locks.get(place.number as usize)?;
            (*lock.key == *key && holder.holds(lock)).then_some(Held { holder, number: place.number, lock })
        })
    }

    fn ordered(&self, keys: Keys) -> Option<&Ordered> {
        self.ordered.iter().find(|ordered| ordered.which == keys)
    }

    pub fn keep_in_order(&mut self, txns: &Txns, keys: Keys) {
        if self.ordered(keys).is_none() {
            self.ordered.push_mut(Ordered::new(keys)).build_step(txns);
        }
    }

    pub fn is_in_order(&self, keys: Keys) -> bool {
        self.ordered(keys).is_some_and(Ordered::is_built)
    }

    pub fn is_ordering(&self) -> bool {
        !self.ordered.iter().all(Ordered::is_built)
    }

    pub fn range(
        &self,
        keys: Keys,
        range: (Bound<&[u8]>, Bound<&[u8]>),
    ) -> impl Iterator<Item = (&[u8], u32)> + use<'_> {
        self.ordered(keys).filter(|ordered| ordered.is_built()).expect("they are kept in order").range(range)
    }

    /// Frees one key for each item.
    pub fn into_garbage(self) -> impl Iterator<Item = ()> {
        self.ordered.into_iter().flat_map(Ordered::into_garbage)
    }
}
