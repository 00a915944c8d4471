//! Writes that no table holds yet.
//!
//! A write is one copy onto the end of a buffer. Nothing is sorted until somebody reads, so a
//! follower, which never reads, leaves all the sorting to the background flush.

use lsm_tree::Slice;
use std::collections::BTreeMap;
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

/// [`Writes`], and an index of those that had been made by the last read.
#[derive(Default)]
pub struct Memtable {
    writes: Arc<Writes>,
    index: BTreeMap<Slice, Slot>,
    indexed: usize,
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

    pub fn is_indexed(&self) -> bool {
        self.indexed == self.writes.slots.len()
    }

    /// Must come before [`Memtable::get`] and [`Memtable::range`].
    pub fn update_index(&mut self) {
        for &slot in &self.writes.slots[self.indexed..] {
            self.index.insert(Slice::new(self.writes.entry(slot).0), slot);
        }
        self.indexed = self.writes.slots.len();
    }

    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        self.index.get(key).map(|&slot| self.writes.entry(slot).1)
    }

    pub fn range(&self, start: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> + use<'_> {
        self.index
            .range::<[u8], _>((Bound::Included(start), Bound::Unbounded))
            .map(|(_, &slot)| self.writes.entry(slot))
    }
}
