//! Writes that no table holds yet.
//!
//! A write is a copy onto the end of a buffer. Each kind of read has an index, which is built only
//! when that kind of read comes. So a follower, which never reads, builds none, and a leader keeps
//! all its keys in order only if a scan crosses tags.

use super::part::{shared_prefix, tagged_prefix};
use super::sort;
use hashbrown::{DefaultHashBuilder, HashMap, HashTable};
use leasehold_machine::rows::Space;
use leasehold_proto::{Order, Timestamp};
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
        let order = sort::by_key(self.slots.len(), |place| self.keys.get(self.slots[place as usize].key));
        let mut entries = Vec::from_iter(order.map(|place| self.entry(self.slots[place as usize])));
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
    keys: HashTable<HashedKey>,
    /// For the keys that have had several writes, all but the last. Their versions rise.
    histories: Vec<Vec<u32>>,
    indexed: u32,
}

struct HashedKey {
    hash: u32,
    last: u32,
    history: Option<u32>,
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

    /// Of a sealed one, with indexes of its own.
    pub fn twin(&self) -> Memtable {
        Memtable { writes: self.share(), ..Memtable::default() }
    }

    pub fn share(&self) -> Arc<Writes> {
        self.writes.clone()
    }

    /// The highest version that is not above `at`.
    pub fn get(&self, space: Space, key: &[u8], at: Timestamp) -> Option<&[u8]> {
        let entry = |place: u32| self.writes.entry(self.writes.slots[place as usize]);
        let is = |key, hash| move |found: &HashedKey| found.hash == hash as u32 && entry(found.last).0 == key;
        // The table takes its buckets from the low bits of a hash, and its tags from the high ones.
        let spread = |hash: u32| u64::from(hash) << 32 | u64::from(hash);
        let hash = |key: &[u8]| spread(self.hasher.hash_one(key) as u32);
        let index = self.by_hash.updated(&self.writes.slots, |Hashed { keys, histories, indexed }, slot| {
            let (key, place) = (self.writes.entry(slot).0, std::mem::replace(indexed, *indexed + 1));
            let hash = hash(key);
            let first = HashedKey { hash: hash as u32, last: place, history: None };
            let found = keys.entry(hash, is(key, hash), |found| spread(found.hash)).or_insert(first).into_mut();
            if found.last != place {
                let history = *found.history.get_or_insert(histories.len() as u32) as usize;
                histories.resize_with(histories.len().max(history + 1), Vec::new);
                histories[history].push(std::mem::replace(&mut found.last, place));
            }
        });
        let found = index.keys.find(hash(key), is(key, hash(key)))?;
        let is_visible = |place: &u32| space.version(entry(*place).1) <= at;
        if is_visible(&found.last) {
            return Some(entry(found.last).1);
        }
        let history = &index.histories[found.history? as usize];
        history[..history.partition_point(is_visible)].last().map(|&place| entry(place).1)
    }

    /// Something that has all the keys of `start..end` in order, unless there are none.
    pub fn ordered(&self, start: &[u8], end: Option<&[u8]>) -> Option<OrderedWrites<'_>> {
        let writes = &*self.writes;
        let insert = |index: &mut Ordered, slot, skipped| {
            index.insert(Slice::new(&writes.entry(slot).0[skipped..]), slot);
        };
        let shared = shared_prefix(start, end);
        let index = match shared {
            Some(prefix) => {
                let tags = self.by_tag.updated(&writes.slots, |tags, slot| {
                    if let Some(prefix) = tagged_prefix(writes.entry(slot).0) {
                        insert(tags.entry_ref(prefix).or_default(), slot, prefix.len());
                    }
                });
                Ref::filter_map(tags, |tags| tags.get(prefix)).ok()?
            }
            None => self.by_key.updated(&writes.slots, |index, slot| insert(index, slot, 0)),
        };
        Some(OrderedWrites { writes, index, skipped: shared.map_or(0, <[u8]>::len) })
    }
}

pub struct OrderedWrites<'a> {
    writes: &'a Writes,
    index: Ref<'a, Ordered>,
    /// The index leaves out the prefix that its keys share. The rest is mostly short enough to need no allocation.
    skipped: usize,
}

impl OrderedWrites<'_> {
    /// The bounds must lie in the range that was asked for. It may run past the far one.
    pub fn walk(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        order: Order,
    ) -> impl Iterator<Item = (&[u8], &[u8])> + use<'_> {
        let mut slots = self.index.range::<[u8], _>(match order {
            Order::Ascending => (Bound::Included(&start[self.skipped..]), Bound::Unbounded),
            Order::Descending => {
                (Bound::Unbounded, end.map_or(Bound::Unbounded, |end| Bound::Excluded(&end[self.skipped..])))
            }
        });
        let slots =
            std::iter::from_fn(move || if order == Order::Ascending { slots.next() } else { slots.next_back() });
        slots.map(|(_, &slot)| self.writes.entry(slot))
    }
}
