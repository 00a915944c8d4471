//! Locked keys in order, for the requests that name a range.
//!
//! Order makes each lock dearer, so a leader keeps it only for the keys that it has been asked about.

use super::blob::Blob;
use super::locks::RowLock;
use super::{Cursor, START, Txns};
use leasehold_proto::has_tag;
use std::collections::BTreeSet;
use std::ops::Bound;

#[derive(Clone, Copy, PartialEq)]
pub enum Keys {
    /// For scans within one tag, whose keys are no implicit prepares.
    TaggedIntents,
    /// For other scans: those whose holder may commit a value that the store does not show yet.
    InDoubt,
    All,
}

impl Keys {
    fn include(self, lock: &RowLock) -> bool {
        match self {
            Keys::TaggedIntents => lock.has_intent() && has_tag(&lock.key),
            Keys::InDoubt => lock.is_in_doubt(),
            Keys::All => true,
        }
    }
}

pub struct Ordered {
    pub(super) which: Keys,
    /// Each with its holder's slot. A key may have two, such as a hold and its resumer.
    keys: BTreeSet<(Blob, u32)>,
    unbuilt: Option<Cursor>,
}

impl Ordered {
    pub fn new(which: Keys) -> Ordered {
        Ordered { which, keys: BTreeSet::new(), unbuilt: Some(START) }
    }

    pub fn is_built(&self) -> bool {
        self.unbuilt.is_none()
    }

    pub fn build_step(&mut self, txns: &Txns) {
        let Some(from) = self.unbuilt else { return };
        self.unbuilt = txns.walk(from, |at, slot, numbers| {
            slot.state.locks.range(numbers).filter(|lock| slot.state.holds(lock)).for_each(|lock| self.add(at, lock));
        });
    }

    pub fn add(&mut self, slot: u32, lock: &RowLock) {
        if self.which.include(lock) {
            self.keys.insert((lock.key.clone(), slot));
        }
    }

    pub fn remove(&mut self, slot: u32, lock: &RowLock) {
        if self.which.include(lock) {
            self.keys.remove(&(lock.key.clone(), slot));
        }
    }

    pub fn range(&self, (start, end): (Bound<&[u8]>, Bound<&[u8]>)) -> impl Iterator<Item = (&[u8], u32)> + use<'_> {
        let edge = |bound, included, excluded| match bound {
            Bound::Included(key) => Bound::Included((Blob::from(key), included)),
            Bound::Excluded(key) => Bound::Excluded((Blob::from(key), excluded)),
            Bound::Unbounded => Bound::Unbounded,
        };
        self.keys.range((edge(start, 0, u32::MAX), edge(end, u32::MAX, 0))).map(|(key, slot)| (&**key, *slot))
    }

    /// Frees one key for each item.
    pub fn into_garbage(self) -> impl Iterator<Item = ()> {
        self.keys.into_iter().map(drop)
    }
}
