//! Writes that no table holds yet.
//!
//! A write is one copy onto the end of a buffer. Each kind of read has an index, which is built only
//! when that kind of read comes. So a follower, which never reads, builds none, and a leader keeps
//! all its keys in order only if a scan crosses tags.

use hashbrown::{DefaultHashBuilder, HashMap, HashTable};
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
struct Slot {
    chunk: u32,
    start: u32,
    key_bytes: u32,
    value_bytes: u32,
}

/// Writes in the order they were made.
#[derive(Default)]
pub struct Writes {
    chunks: Vec<Vec<u8>>,
    slots: Vec<Slot>,
}

impl Writes {
    fn entry(&self, slot: Slot) -> (&[u8], &[u8]) {
        let (key, rest) = self.chunks[slot.chunk as usize][slot.start as usize..].split_at(slot.key_bytes as usize);
        (key, &rest[..slot.value_bytes as usize])
    }

    /// The last value of each key, in key order.
    pub fn sorted(&self) -> Vec<(&[u8], &[u8])> {
        let mut entries: Vec<_> = self.slots.iter().rev().map(|&slot| self.entry(slot)).collect();
        entries.sort_by_key(|&(key, _)| key);
        entries.dedup_by_key(|&mut (key, _)| key);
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

#[derive(Default)]
pub struct Memtable {
    writes: Arc<Writes>,
    hasher: DefaultHashBuilder,
    by_hash: Lazy<HashTable<(u64, Slot)>>,
    by_tag: Lazy<HashMap<Box<[u8]>, Ordered>>,
    by_key: Lazy<Ordered>,
}

/// The key up to the end of its `{tag}`.
fn tagged_prefix(key: &[u8]) -> Option<&[u8]> {
    Some(&key[..=memchr::memchr(b'}', key)?])
}

impl Memtable {
    /// Returns the memory that the write takes. Panics once the memtable has been shared.
    pub fn put(&mut self, key: &[u8], value: &[u8]) -> usize {
        let Writes { chunks, slots } = Arc::get_mut(&mut self.writes).expect("a shared memtable takes no writes");
        let bytes = key.len() + value.len();
        let mut wasted = 0;
        match chunks.last().map(|chunk| chunk.capacity() - chunk.len()) {
            Some(room) if room >= bytes => {}
            room => {
                wasted = room.unwrap_or(0);
                chunks.push(Vec::with_capacity(bytes.max(CHUNK_BYTES)));
            }
        }
        let last = chunks.len() - 1;
        let chunk = &mut chunks[last];
        slots.push(Slot {
            chunk: last as u32,
            start: chunk.len() as u32,
            key_bytes: key.len() as u32,
            value_bytes: value.len() as u32,
        });
        chunk.extend_from_slice(key);
        chunk.extend_from_slice(value);
        bytes + wasted + ENTRY_OVERHEAD
    }

    pub fn share(&self) -> Arc<Writes> {
        self.writes.clone()
    }

    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let is = |key, hash| move |&(other, slot): &(u64, Slot)| other == hash && self.writes.entry(slot).0 == key;
        let index = self.by_hash.updated(&self.writes.slots, |index, slot| {
            let key = self.writes.entry(slot).0;
            let hash = self.hasher.hash_one(key);
            index.entry(hash, is(key, hash), |&(hash, _)| hash).insert((hash, slot));
        });
        let hash = self.hasher.hash_one(key);
        index.find(hash, is(key, hash)).map(|&(_, slot)| self.writes.entry(slot).1)
    }

    /// Something that has all the keys of `start..end` in order, unless there are none.
    pub fn ordered(&self, start: &[u8], end: Option<&[u8]>) -> Option<OrderedWrites<'_>> {
        let writes = &*self.writes;
        let insert = |index: &mut Ordered, slot| {
            index.insert(Slice::new(writes.entry(slot).0), slot);
        };
        let index = match tagged_prefix(start).filter(|prefix| end.is_some_and(|end| end.starts_with(prefix))) {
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
