//! Writes that no table holds yet.
//!
//! A write is a copy onto the end of a buffer. Each kind of read has an index, which is built only
//! when that kind of read comes. So a follower, which never reads, builds none, and a leader keeps
//! all its keys in order only if a scan crosses tags.

use super::part::{shared_prefix, tagged_prefix};
use hashbrown::{DefaultHashBuilder, HashMap, HashTable};
use leasehold_core::rows::Space;
use leasehold_proto::Timestamp;
use lsm_tree::Slice;
use std::cell::{Ref, RefCell};
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Bound;
use std::sync::Arc;

const CHUNK_BYTES: usize = 64 << 10;

/// What an entry costs beyond its key and value: its slot, and its place in an index.
const ENTRY_OVERHEAD: usize = 64;

#[derive(Clone, Copy)]
struct Span {
    chunk: u32,
    start: u32,
    end: u32,
}

#[derive(Default)]
struct Arena(Vec<Vec<u8>>);

impl Arena {
    /// Adds the memory that they take to `used`.
    fn push(&mut self, bytes: &[u8], used: &mut usize) -> Span {
        let room = self.0.last().map(|chunk| chunk.capacity() - chunk.len());
        if room.is_none_or(|room| room < bytes.len()) {
            *used += room.unwrap_or(0);
            self.0.push(Vec::with_capacity(bytes.len().max(CHUNK_BYTES)));
        }
        *used += bytes.len();
        let last = self.0.len() - 1;
        let start = self.0[last].len();
        self.0[last].extend_from_slice(bytes);
        Span { chunk: last as u32, start: start as u32, end: (start + bytes.len()) as u32 }
    }

    fn get(&self, span: Span) -> &[u8] {
        &self.0[span.chunk as usize][span.start as usize..span.end as usize]
    }
}

#[derive(Clone, Copy)]
struct Slot {
    key: Span,
    value: Span,
}

/// Writes in the order they were made. The keys are apart, so that sorting them stays in the processor's cache.
#[derive(Default)]
pub struct Writes {
    keys: Arena,
    values: Arena,
    slots: Vec<Slot>,
}

impl Writes {
    fn entry(&self, slot: Slot) -> (&[u8], &[u8]) {
        (self.keys.get(slot.key), self.values.get(slot.value))
    }

    /// In key order, and then newest first. Of two writes of one version it has the later.
    pub fn sorted(&self, space: Space) -> Vec<(&[u8], &[u8])> {
        let mut entries: Vec<_> = self.slots.iter().rev().map(|&slot| self.entry(slot)).collect();
        entries.sort_by_key(|&(key, _)| key);
        entries.dedup_by(|one, other| one.0 == other.0 && space.version(one.1) == space.version(other.1));
        entries
    }
}

/// An index of the writes that had been made when it was last used.
#[derive(Default)]
struct Lazy<T>(RefCell<(T, usize)>);

impl<T> Lazy<T> {
    fn updated(&self, slots: &[Slot], mut add: impl FnMut(&mut T, Slot)) -> Ref<'_, T> {
        // A read from inside a scan finds the scan's index complete, so it needs no mutable borrow.
        if self.0.borrow().1 < slots.len() {
            let (index, done) = &mut *self.0.borrow_mut();
            slots[std::mem::replace(done, slots.len())..].iter().for_each(|&slot| add(index, slot));
        }
        Ref::map(self.0.borrow(), |(index, _)| index)
    }
}

type Ordered = BTreeMap<Slice, Slot>;

/// Writes go by their places among the slots.
#[derive(Default)]
struct Hashed {
    /// Each key's hash, and its last write.
    last: HashTable<(u64, u32)>,
    /// For each write, the one before it to the same key.
    previous: Vec<Option<u32>>,
}

#[derive(Default)]
pub struct Memtable {
    writes: Arc<Writes>,
    hasher: DefaultHashBuilder,
    by_hash: Lazy<Hashed>,
    by_tag: Lazy<HashMap<Box<[u8]>, Ordered>>,
    by_key: Lazy<Ordered>,
}

impl Memtable {
    /// Returns the memory that the write takes. Panics once the memtable has been shared.
    pub fn put(&mut self, key: &[u8], value: &[u8]) -> usize {
        let Writes { keys, values, slots } = Arc::get_mut(&mut self.writes).expect("a shared memtable takes no writes");
        let mut used = ENTRY_OVERHEAD;
        slots.push(Slot { key: keys.push(key, &mut used), value: values.push(value, &mut used) });
        used
    }

    pub fn share(&self) -> Arc<Writes> {
        self.writes.clone()
    }

    /// The highest version that is not above `at`.
    pub fn get(&self, space: Space, key: &[u8], at: Timestamp) -> Option<&[u8]> {
        let entry = |place: u32| self.writes.entry(self.writes.slots[place as usize]);
        let is = |key, hash| move |&(other, place): &(u64, u32)| other == hash && entry(place).0 == key;
        let index = self.by_hash.updated(&self.writes.slots, |index, slot| {
            let (key, place) = (self.writes.entry(slot).0, index.previous.len() as u32);
            let hash = self.hasher.hash_one(key);
            let (_, last) =
                index.last.entry(hash, is(key, hash), |&(hash, _)| hash).or_insert((hash, place)).into_mut();
            index.previous.push(Some(std::mem::replace(last, place)).filter(|&previous| previous != place));
        });
        let hash = self.hasher.hash_one(key);
        let last = index.last.find(hash, is(key, hash)).map(|&(_, place)| place);
        let places = std::iter::successors(last, |&place| index.previous[place as usize]);
        places.map(|place| entry(place).1).find(|value| space.version(value) <= at)
    }

    /// Something that has all the keys of `start..end` in order, unless there are none.
    pub fn ordered(&self, start: &[u8], end: Option<&[u8]>) -> Option<OrderedWrites<'_>> {
        let writes = &*self.writes;
        let insert = |index: &mut Ordered, slot| {
            index.insert(Slice::new(writes.entry(slot).0), slot);
        };
        let index = match shared_prefix(start, end) {
            Some(prefix) => {
                let tags = self.by_tag.updated(&writes.slots, |tags, slot| {
                    if let Some(prefix) = tagged_prefix(writes.entry(slot).0) {
                        insert(tags.entry_ref(prefix).or_default(), slot);
                    }
                });
                Ref::filter_map(tags, |tags| tags.get(prefix)).ok()?
            }
            None => self.by_key.updated(&writes.slots, insert),
        };
        Some(OrderedWrites { writes, index })
    }
}

pub struct OrderedWrites<'a> {
    writes: &'a Writes,
    index: Ref<'a, Ordered>,
}

impl OrderedWrites<'_> {
    pub fn from(&self, start: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> + use<'_> {
        let slots = self.index.range::<[u8], _>((Bound::Included(start), Bound::Unbounded));
        slots.map(|(_, &slot)| self.writes.entry(slot))
    }
}
