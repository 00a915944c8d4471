//! Values by transaction, for values that are dropped in about the order in which they came.
//!
//! Invariant: a removal leaves no chunk less than a quarter full, so a few stragglers cannot keep much memory alive.
//!
//! They lie end to end in chunks, which copies of the log share. So a value costs no allocation.

use crate::shard::flat_table::{FlatTable, Hash};
use crate::shard::prefetch::BATCH;
use leasehold_proto::TxnId;
use std::sync::Arc;

/// Unless it has one larger value.
const CHUNK_BYTES: usize = 14 << 10;

#[derive(Clone, Default)]
pub struct ValueLog {
    chunks: Vec<Chunk>,
    /// The chunk that is being filled, and those that are not in use.
    open: Option<usize>,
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

#[derive(Clone)]
struct Contents {
    bytes: Vec<u8>,
    /// Where each value starts and ends. One that has been dropped is empty.
    values: Vec<(TxnId, u32, u32)>,
}

impl Chunk {
    pub fn values(&self) -> impl Iterator<Item = (TxnId, &[u8])> {
        let count = self.contents.as_ref().map_or(0, |it| it.values.len() as u32);
        (0..count).filter_map(|number| self.get(number)).filter(|(_, value)| !value.is_empty())
    }

    fn get(&self, number: u32) -> Option<(TxnId, &[u8])> {
        let Contents { bytes, values } = self.contents.as_deref()?;
        let (txn, start, end) = values[number as usize];
        Some((txn, &bytes[start as usize..end as usize]))
    }
}

impl ValueLog {
    pub fn chunks(&self) -> &[Chunk] {
        &self.chunks
    }

    fn find(&self, txn: TxnId) -> Option<((u32, u32), &[u8])> {
        self.places.get(Hash::of(txn)).find_map(|place @ (chunk, number)| {
            self.chunks[chunk as usize].get(number).filter(|(of, _)| *of == txn).map(|(_, value)| (place, value))
        })
    }

    pub fn get(&self, txn: TxnId) -> Option<&[u8]> {
        let in_open = || self.chunks[self.open?].values().find(|(of, _)| *of == txn);
        self.find(txn).map(|(_, value)| value).or_else(|| Some(in_open()?.1))
    }

    /// The transaction has none yet, and the value is not empty.
    pub fn push(&mut self, txn: TxnId, value: &[u8]) {
        let has_room = |it: &Arc<Contents>| it.bytes.capacity() - it.bytes.len() >= value.len();
        let open = self.open.filter(|&open| self.chunks[open].contents.as_ref().is_some_and(has_room));
        let open = open.unwrap_or_else(|| self.begin_chunk(value.len()));
        let Chunk { contents, kept_bytes } = &mut self.chunks[open];
        let Contents { bytes, values } = Arc::make_mut(contents.as_mut().expect("it is open"));
        values.push((txn, bytes.len() as u32, (bytes.len() + value.len()) as u32));
        bytes.extend_from_slice(value);
        *kept_bytes += value.len();
        self.bytes += value.len();
    }

    fn begin_chunk(&mut self, first_bytes: usize) -> usize {
        self.close();
        let capacity = self.bytes.min(CHUNK_BYTES).max(first_bytes);
        let (bytes, values) = (Vec::with_capacity(capacity), Vec::with_capacity(capacity / first_bytes));
        let open = self.free.pop().unwrap_or(self.chunks.len());
        self.chunks.resize_with(self.chunks.len().max(open + 1), Chunk::default);
        self.chunks[open].contents = Some(Arc::new(Contents { bytes, values }));
        *self.open.insert(open)
    }

    /// The open chunk's values get their places all at once, so that their cache misses overlap.
    fn close(&mut self) {
        let Some(open) = self.open.take() else { return };
        let hashes = || self.chunks[open].values().map(|(txn, _)| Hash::of(txn));
        hashes().for_each(|hash| self.places.prefetch(hash));
        (0..).zip(hashes()).for_each(|(number, hash)| self.places.insert(hash, (open as u32, number)));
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
            BTreeMap::from_iter(log.chunks.iter().flat_map(Chunk::values).map(|(txn, value)| (txn, value.to_vec())))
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
