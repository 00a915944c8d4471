//! Values by transaction, for values that are dropped in about the order in which they came.
//!
//! Invariant: a removal leaves no chunk less than a quarter full, so a few stragglers cannot keep much memory alive.
//!
//! They lie end to end in chunks, which copies of the log share. So a value costs no allocation.

use crate::flat_table::{FlatTable, Hash};
use leasehold_machine::prefetch::{BATCH, prefetch};
use leasehold_proto::TxnId;
use triomphe::Arc;

/// Unless it has one larger value.
const CHUNK_BYTES: usize = 14 << 10;

#[derive(Clone, Default)]
pub struct ValueLog {
    chunks: Vec<Chunk>,
    /// The next chunk. Its values have no places yet.
    open: Contents,
    /// The chunks that are not in use.
    free: Vec<usize>,
    /// Each value's chunk, and its number there.
    places: FlatTable<(u32, u32), 1>,
    bytes: usize,
}

#[derive(Clone, Default)]
pub struct Chunk {
    contents: Option<Arc<Contents>>,
    kept_bytes: usize,
}

#[derive(Clone, Default)]
struct Contents {
    bytes: Vec<u8>,
    /// Where each value starts and ends. One that has been dropped is empty.
    values: Vec<(TxnId, u32, u32)>,
}

impl Contents {
    fn values(&self) -> impl Iterator<Item = (TxnId, &[u8])> {
        (0..self.values.len() as u32).map(|number| self.get(number)).filter(|(_, value)| !value.is_empty())
    }

    fn get(&self, number: u32) -> (TxnId, &[u8]) {
        let (txn, start, end) = self.values[number as usize];
        (txn, &self.bytes[start as usize..end as usize])
    }
}

impl Chunk {
    fn new(contents: Contents) -> Chunk {
        Chunk { kept_bytes: contents.bytes.len(), contents: Some(Arc::new(contents)) }
    }

    pub fn values(&self) -> impl Iterator<Item = (TxnId, &[u8])> {
        self.contents.iter().flat_map(|contents| contents.values())
    }
}

impl ValueLog {
    /// All the values as they are now.
    pub fn chunks(&self) -> impl Iterator<Item = Chunk> {
        self.chunks.iter().cloned().chain([Chunk::new(self.open.clone())]).filter(|chunk| chunk.kept_bytes > 0)
    }

    pub fn txns(&self) -> impl Iterator<Item = TxnId> {
        self.chunks.iter().flat_map(Chunk::values).chain(self.open.values()).map(|(txn, _)| txn)
    }

    fn find(&self, txn: TxnId) -> Option<((u32, u32), &[u8])> {
        self.places.get(Hash::of(txn)).find_map(|place @ (chunk, number)| {
            let (of, value) = self.chunks[chunk as usize].contents.as_ref()?.get(number);
            (of == txn).then_some((place, value))
        })
    }

    pub fn get(&self, txn: TxnId) -> Option<&[u8]> {
        let in_open = || self.open.values().find(|(of, _)| *of == txn);
        self.find(txn).map(|(_, value)| value).or_else(|| Some(in_open()?.1))
    }

    /// The transaction has none yet, and the value is not empty.
    pub fn push(&mut self, txn: TxnId, value: &[u8]) {
        if self.open.bytes.spare_capacity_mut().len() < value.len() {
            self.close();
            let capacity = self.bytes.min(CHUNK_BYTES).max(value.len());
            self.open =
                Contents { bytes: Vec::with_capacity(capacity), values: Vec::with_capacity(capacity / value.len()) };
        }
        let Contents { bytes, values } = &mut self.open;
        values.push((txn, bytes.len() as u32, (bytes.len() + value.len()) as u32));
        bytes.extend_from_slice(value);
        prefetch(bytes.spare_capacity_mut());
        self.bytes += value.len();
    }

    /// The open chunk's values get their places all at once, so that their cache misses overlap.
    fn close(&mut self) {
        if self.open.values.is_empty() {
            return;
        }
        let at = self.free.pop().unwrap_or(self.chunks.len());
        let hashes = self.open.values.iter().map(|(txn, ..)| Hash::of(txn));
        hashes.clone().for_each(|hash| self.places.prefetch(hash));
        (0..).zip(hashes).for_each(|(number, hash)| self.places.insert(hash, (at as u32, number)));
        self.chunks.resize_with(self.chunks.len().max(at + 1), Chunk::default);
        self.chunks[at] = Chunk::new(std::mem::take(&mut self.open));
    }

    /// `dropped` hears the size of each value that was there.
    pub fn remove(&mut self, txns: &[TxnId], mut dropped: impl FnMut(TxnId, usize)) {
        self.close();
        let mut changed = Vec::new();
        for batch in txns.chunks(BATCH) {
            batch.iter().for_each(|txn| self.places.prefetch(Hash::of(txn)));
            for &txn in batch {
                let Some((chunk, bytes)) = self.drop_value(txn) else { continue };
                changed.extend(Some(chunk).filter(|chunk| changed.last() != Some(chunk)));
                dropped(txn, bytes);
            }
        }
        changed.sort_unstable();
        changed.dedup();
        for at in changed {
            let chunk = &self.chunks[at];
            if chunk.contents.as_ref().is_some_and(|it| 4 * chunk.kept_bytes < it.bytes.capacity()) {
                let old = chunk.clone();
                for (txn, value) in old.values() {
                    self.drop_value(txn);
                    self.push(txn, value);
                }
                self.chunks[at] = Chunk::default();
                self.free.push(at);
            }
        }
    }

    /// Returns its chunk and its size.
    fn drop_value(&mut self, txn: TxnId) -> Option<(usize, usize)> {
        let (place @ (chunk, number), bytes) = self.find(txn).map(|(place, value)| (place, value.len()))?;
        self.places.remove(Hash::of(txn), place);
        let Chunk { contents, kept_bytes } = &mut self.chunks[chunk as usize];
        Arc::make_mut(contents.as_mut()?).values[number as usize] = (txn, 0, 0);
        *kept_bytes -= bytes;
        self.bytes -= bytes;
        Some((chunk as usize, bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng};
    use std::collections::BTreeMap;

    #[test]
    fn it_agrees_with_a_map_and_stragglers_keep_no_chunks_alive() {
        let (mut log, mut map, mut rng) = (ValueLog::default(), BTreeMap::new(), SmallRng::seed_from_u64(1));
        let all = |log: &ValueLog| {
            BTreeMap::from_iter(
                Vec::from_iter(log.chunks()).iter().flat_map(Chunk::values).map(|(txn, value)| (txn, value.to_vec())),
            )
        };
        for round in 0..50 {
            for number in 0..200 {
                let (txn, value) = (TxnId { coordinator: round, number }, vec![rng.random(); rng.random_range(1..900)]);
                log.push(txn, &value);
                map.insert(txn, value);
            }
            let (copy, before) = (log.clone(), map.clone());
            let gone = Vec::from_iter(map.keys().copied().filter(|txn| txn.number % 50 != 7));
            log.remove(&gone.repeat(2), |txn, bytes| assert_eq!(map.remove(&txn).unwrap().len(), bytes));
            for (txn, value) in &before {
                assert_eq!((log.get(*txn), copy.get(*txn)), (map.get(txn).map(Vec::as_slice), Some(&value[..])));
            }
            assert_eq!((map.len() as u64, all(&log), all(&copy)), (4 * (round + 1), map.clone(), before));
        }
        let taken: usize = log.chunks.iter().flat_map(|it| &it.contents).map(|it| it.bytes.capacity()).sum();
        assert!(taken <= 4 * log.bytes + CHUNK_BYTES, "{taken} bytes for {}", log.bytes);
    }
}
