//! What a transaction has read without a lock, kept so that it can be refreshed.
//!
//! Invariant: unless the transaction is pinned, this has every committed row, and every gap, that it has seen and
//! does not hold.
//!
//! It keeps the bytes themselves rather than digests, so a refresh cannot be fooled.

use super::Transaction;
use crate::world::World;
use leasehold_proto::limits::MAX_READ_SET_BYTES;
use leasehold_proto::{Key, Value};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// What remembering a row costs beyond its bytes.
const ROW_BYTES: usize = 256;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ReadSet {
    pub keys: FxHashMap<Key, Option<Value>>,
    pub ranges: Vec<RangeRead>,
    pub bytes: usize,
}

/// All the rows of `start..end`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RangeRead {
    pub start: Key,
    pub end: Option<Key>,
    /// The keys that the transaction had written itself, in order. It did not see their committed rows.
    pub written: Vec<Key>,
    count: usize,
    /// In one buffer, since sharing each key and value with the application would cost an allocation.
    rows: Vec<u8>,
}

impl RangeRead {
    /// A scan that finds this many rows has found a new one.
    pub fn limit(&self) -> usize {
        self.count + self.written.len() + 1
    }

    /// Those that had rows.
    pub fn keys(&self) -> impl Iterator<Item = &[u8]> {
        self.rows().map(|(key, _)| key)
    }

    fn rows(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut rest = &self.rows[..];
        let mut part = move || {
            let length = rest.split_off(..size_of::<u32>())?.try_into().ok()?;
            rest.split_off(..u32::from_le_bytes(length) as usize)
        };
        std::iter::from_fn(move || part().zip(part()))
    }

    pub fn matches(&self, rows: &[(Key, Value)]) -> bool {
        pack(rows, &self.written) == self.rows
    }
}

fn pack(rows: &[(Key, Value)], written: &[Key]) -> Vec<u8> {
    let mut packed = Vec::with_capacity(packed_bytes(rows));
    for (key, value) in rows.iter().filter(|(key, _)| written.binary_search(key).is_err()) {
        for part in [key, value] {
            packed.extend_from_slice(&(part.len() as u32).to_le_bytes());
            packed.extend_from_slice(part);
        }
    }
    packed
}

fn packed_bytes(rows: &[(Key, Value)]) -> usize {
    rows.iter().map(|(key, value)| key.len() + value.len() + 2 * size_of::<u32>()).sum()
}

impl ReadSet {
    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// What the key is known to have been read as. Only the latest ranges are looked at.
    pub fn value_of(&self, key: &Key) -> Option<Option<&[u8]>> {
        let within = |range: &RangeRead| range.start <= key && range.end.as_ref().is_none_or(|end| key < end);
        let saw = |range: &RangeRead| within(range) && range.written.binary_search(key).is_err();
        let scanned = || self.ranges.iter().rev().take(8).find(|range| saw(range));
        let in_scan = || Some(scanned()?.rows().find(|(other, _)| other == key).map(|(_, value)| value));
        self.keys.get(key).map(Option::as_deref).or_else(in_scan)
    }
}

impl Transaction {
    pub fn remember_key(&mut self, world: &mut World, key: &Key, value: &Option<Value>) {
        let bytes = key.len() + value.as_ref().map_or(0, Value::len) + ROW_BYTES;
        if !self.reads.keys.contains_key(key) && self.make_room_in_read_set(world, bytes) {
            self.reads.keys.insert(key.clone(), value.clone());
        }
        if self.needs_footprint() {
            self.edit_footprint(world, |footprint| footprint.add_key(key, value.is_some()));
        }
    }

    /// `rows` are all that the transaction sees in `start..end`, with its own writes.
    pub fn remember_range(&mut self, world: &mut World, start: Key, end: Option<Key>, rows: &[(Key, Value)]) {
        let after = self.writes.range(start.clone()..).map(|(key, _)| key);
        let written: Vec<Key> = after.take_while(|&key| end.as_ref().is_none_or(|end| key < end)).cloned().collect();
        let bounds = start.len() + end.as_ref().map_or(0, Key::len) + (1 + written.len()) * ROW_BYTES;
        let has_room = !self.pinned && self.make_room_in_read_set(world, bounds + packed_bytes(rows));
        if self.needs_footprint() {
            let present = rows.iter().map(|(key, _)| &key[..]);
            self.edit_footprint(world, |footprint| footprint.add_range((&start, &end), &written, present));
        }
        if has_room {
            self.reads.ranges.push(RangeRead { start, end, count: rows.len(), rows: pack(rows, &written), written });
        }
    }

    /// Any other gets its footprint from the read set, and only if it is pinned or detached.
    pub(super) fn needs_footprint(&self) -> bool {
        self.pinned || self.turn().is_some()
    }

    /// Pins the transaction if there is none.
    fn make_room_in_read_set(&mut self, world: &mut World, bytes: usize) -> bool {
        let over = self.reads.bytes + bytes > MAX_READ_SET_BYTES;
        if self.pinned || over || !world.config.memory.fits_read_values(self.reads.bytes, bytes) {
            self.pin(world);
            return false;
        }
        self.reads.bytes += bytes;
        world.config.memory.read_sets.add(bytes);
        true
    }

    /// From now on the start timestamp cannot move.
    pub fn pin(&mut self, world: &mut World) {
        let reads = std::mem::take(&mut self.reads);
        world.config.memory.read_sets.remove(reads.bytes);
        if !self.needs_footprint() && !reads.is_empty() {
            self.edit_footprint(world, |footprint| footprint.add_all(&reads));
        }
        self.pinned = true;
    }
}
