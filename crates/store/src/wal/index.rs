//! What the WAL holds, and where.
//!
//! Invariant: applying the records of any run of segments that includes [`Index::oldest`] and
//! ends at the newest gives the same index. Segments go oldest first, so whatever undid an item
//! outlasts it, and every segment begins with all the node's and replicas' records.

use super::record::{Entries, Item};
use bytes::Bytes;
use leasehold_proto::GroupId;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use xxhash_rust::xxh3::xxh3_64;

/// About what a chunk takes in a record beyond its entries.
const CHUNK_OVERHEAD: u64 = 32;

const CHUNKS_AT_ONCE: usize = 256;

/// Where some consecutive entries are.
#[derive(Clone, Copy, PartialEq)]
pub struct Chunk {
    pub last: u64,
    pub segment: u64,
    pub offset: u32,
    pub bytes: u32,
    pub sum: u64,
}

#[derive(Default)]
pub struct Index {
    pub node: Option<Bytes>,
    /// Of the last record, if its format says.
    pub written: Option<super::overwritten::Written>,
    pub replicas: BTreeMap<GroupId, Bytes>,
    /// By each chunk's first index.
    chunks: BTreeMap<GroupId, BTreeMap<u64, Chunk>>,
    live: LiveBytes,
    /// Chunks that have been trimmed but still count as live. Going through them would delay a sync.
    trimmed: Vec<(GroupId, BTreeMap<u64, Chunk>)>,
}

/// For each segment and group that has any: about how many bytes, and the lowest index that was ever there.
#[derive(Default)]
struct LiveBytes(BTreeMap<(u64, GroupId), (u64, u64)>);

impl LiveBytes {
    fn add(&mut self, group: GroupId, first: u64, chunk: &Chunk) {
        let (bytes, lowest) = self.0.entry((chunk.segment, group)).or_insert((0, first));
        (*bytes, *lowest) = (*bytes + u64::from(chunk.bytes) + CHUNK_OVERHEAD, first.min(*lowest));
    }

    fn remove(&mut self, group: GroupId, chunk: &Chunk) {
        self.subtract((chunk.segment, group), u64::from(chunk.bytes) + CHUNK_OVERHEAD);
    }

    fn subtract(&mut self, place: (u64, GroupId), bytes: u64) {
        let (live, _) = self.0.get_mut(&place).expect("every chunk is counted");
        *live -= bytes;
        if *live == 0 {
            self.0.remove(&place);
        }
    }

    fn of(&self, segment: u64) -> impl Iterator<Item = (GroupId, u64, u64)> {
        let groups = self.0.range((segment, 0)..=(segment, GroupId::MAX));
        groups.map(|(&(_, group), &(bytes, lowest))| (group, bytes, lowest))
    }
}

/// Stops counting the trimmed chunks, without holding the lock for long.
pub fn release_trimmed(index: &Mutex<Index>) {
    let trimmed = std::mem::take(&mut index.lock().unwrap().trimmed);
    let mut released = LiveBytes::default();
    for (group, chunks) in trimmed {
        chunks.into_iter().for_each(|(first, chunk)| released.add(group, first, &chunk));
    }
    let mut index = index.lock().unwrap();
    released.0.into_iter().for_each(|(place, (bytes, _))| index.live.subtract(place, bytes));
}

/// The last entry that each group has in a segment below `number`, without holding the lock for long.
pub fn last_entries_before(index: &Mutex<Index>, number: u64) -> BTreeMap<GroupId, u64> {
    release_trimmed(index);
    let groups = BTreeSet::from_iter(index.lock().unwrap().live.0.range(..(number, 0)).map(|(place, _)| place.1));
    let last = |group| Some((group, each_chunk(index, group, 0).filter(|(_, it)| it.segment < number).last()?.1.last));
    groups.into_iter().filter_map(last).collect()
}

/// The group's chunks from entry `next` on, each with its first index. The index is locked for a few at a time.
pub fn each_chunk(index: &Mutex<Index>, group: GroupId, mut next: u64) -> impl Iterator<Item = (u64, Chunk)> {
    let batch = move || {
        let chunks = Vec::from_iter(index.lock().unwrap().chunks(group, next, u64::MAX).take(CHUNKS_AT_ONCE));
        next = chunks.last()?.1.last + 1;
        Some(chunks)
    };
    std::iter::from_fn(batch).flatten()
}

impl Index {
    /// Applies the item that ends at offset `end` of `segment`.
    pub fn apply(&mut self, item: &Item, segment: u64, end: usize) {
        match *item {
            Item::Node(record) => self.node = Some(Bytes::copy_from_slice(record)),
            Item::Replica(group, record) => drop(self.replicas.insert(group, Bytes::copy_from_slice(record))),
            Item::Append(entries) => {
                self.truncate(entries.group, entries.first);
                self.insert(entries, segment, end);
            }
            Item::Moved(entries) => self.insert(entries, segment, end),
            Item::Trim(group, below) => self.trim(group, below),
            Item::Remove(group) => {
                self.replicas.remove(&group);
                self.trimmed.extend(self.chunks.remove_entry(&group));
            }
            Item::Written(written) => self.written = Some(written.0),
        }
    }

    fn insert(&mut self, entries: Entries, segment: u64, end: usize) {
        let bytes = entries.encoded.len();
        let (offset, sum) = ((end - bytes) as u32, xxh3_64(entries.encoded));
        let chunk = Chunk { last: entries.last, segment, offset, bytes: bytes as u32, sum };
        self.live.add(entries.group, entries.first, &chunk);
        if let Some(replaced) = self.chunks.entry(entries.group).or_default().insert(entries.first, chunk) {
            self.live.remove(entries.group, &replaced);
        }
    }

    fn truncate(&mut self, group: GroupId, from: u64) {
        let chunks = self.chunks.entry(group).or_default();
        while let Some(mut newest) = chunks.last_entry().filter(|newest| newest.get().last >= from) {
            if *newest.key() < from {
                newest.get_mut().last = from - 1;
            } else {
                self.live.remove(group, &newest.remove());
            }
        }
    }

    fn trim(&mut self, group: GroupId, below: u64) {
        let chunks = self.chunks.entry(group).or_default();
        let kept = chunks.split_off(&below);
        let mut trimmed = std::mem::replace(chunks, kept);
        if let Some(straddling) = trimmed.last_entry().filter(|chunk| chunk.get().last >= below) {
            chunks.insert(below, straddling.remove());
        }
        self.trimmed.push((group, trimmed));
    }

    /// The chunks that hold the entries `low..high`, each with its first index.
    pub fn chunks(&self, group: GroupId, low: u64, high: u64) -> impl Iterator<Item = (u64, Chunk)> {
        let from_low = self.chunks.get(&group).into_iter().flat_map(move |chunks| {
            let start = chunks.range(..=low).next_back().filter(|(_, chunk)| chunk.last >= low);
            chunks.range(start.map_or(low, |(&first, _)| first)..)
        });
        from_low.map(|(&first, &chunk)| (first, chunk)).take_while(move |&(first, _)| first < high)
    }

    /// What is still needed of the entries that end at offset `end` of `segment`.
    pub fn live_part<'a>(&self, entries: Entries<'a>, segment: u64, end: usize) -> Option<Entries<'a>> {
        let here = |chunk: &Chunk| chunk.segment == segment && (chunk.offset + chunk.bytes) as usize == end;
        let (first, chunk) =
            self.chunks(entries.group, entries.first, entries.last + 1).find(|(_, chunk)| here(chunk))?;
        Some(Entries { first, last: chunk.last, ..entries })
    }

    pub fn last_index(&self, group: GroupId) -> Option<u64> {
        Some(self.chunks.get(&group)?.last_key_value()?.1.last)
    }

    pub fn last_indexes(&self) -> BTreeMap<GroupId, u64> {
        self.chunks.keys().filter_map(|&group| Some((group, self.last_index(group)?))).collect()
    }

    /// The oldest segment with entries that are needed, and about how many bytes of them.
    pub fn oldest(&self) -> Option<(u64, u64)> {
        let (&(segment, _), _) = self.live.0.first_key_value()?;
        Some((segment, self.live.of(segment).map(|(_, bytes, _)| bytes).sum()))
    }

    /// The groups that need a segment. None has an entry there below the index that comes with it.
    pub fn groups_in(&self, segment: u64) -> Vec<(GroupId, u64)> {
        self.live.of(segment).map(|(group, _, lowest)| (group, lowest)).collect()
    }

    pub fn live_bytes(&self) -> u64 {
        self.live.0.values().map(|(bytes, _)| bytes).sum()
    }
}
