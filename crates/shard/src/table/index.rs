//! Finds a lock by its key. Only a leader needs to.
//!
//! Invariant: it has every lock that is held and comes before the point that building has reached.
//!
//! It is worked out from the transactions, a step at a time, and is in no log or checkpoint.

use super::locks::RowLock;
use super::ordered::{Keys, Ordered};
use super::{Cursor, START, Slot, TxnState, Txns};
use crate::flat_table::{FlatTable, Hash};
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
        self.lock.has_intent() || self.lock.is_implicit_prepare() && !self.holder.demoted
    }
}

pub struct Index {
    places: Box<FlatTable<Place>>,
    /// While an entry is applied, the places to add or remove. They are prefetched meanwhile, and nobody looks for a key.
    postponed: Vec<(Hash, Place, bool)>,
    is_postponing: bool,
    unbuilt: Option<Cursor>,
    ordered: Vec<Ordered>,
}

impl Default for Index {
    fn default() -> Index {
        Index {
            places: Box::default(),
            postponed: Vec::new(),
            is_postponing: false,
            unbuilt: Some(START),
            ordered: Vec::new(),
        }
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

    #[inline]
    fn set(&mut self, hash: Hash, place: Place, is_held: bool) {
        if self.is_postponing {
            self.places.prefetch(hash);
            self.postponed.push((hash, place, is_held));
        } else if is_held {
            self.places.insert(hash, place);
        } else {
            self.places.remove(hash, place);
        }
    }

    pub fn postpone(&mut self) {
        self.is_postponing = true;
    }

    pub fn catch_up(&mut self) {
        self.is_postponing = false;
        let mut postponed = std::mem::take(&mut self.postponed);
        postponed.drain(..).for_each(|(hash, place, is_held)| self.set(hash, place, is_held));
        self.postponed = postponed;
    }

    pub fn insert(&mut self, slot: u32, number: usize, lock: &RowLock) {
        if self.unbuilt.is_none_or(|unbuilt| (slot, number) < unbuilt) {
            self.set(Hash::of(&*lock.key), Place { slot, number: number as u32 }, true);
        }
        self.update(slot, lock);
    }

    /// A lock has changed.
    pub fn update(&mut self, slot: u32, lock: &RowLock) {
        self.ordered.iter_mut().for_each(|ordered| ordered.add(slot, lock));
    }

    pub fn remove(&mut self, slot: u32, number: usize, lock: &RowLock) {
        self.set(Hash::of(&*lock.key), Place { slot, number: number as u32 }, false);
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
