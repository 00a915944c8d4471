//! Tells a point read which runs it can skip, in one cache line.
//!
//! Invariant: a key's bound is never below the stamp of a flush that was noted with that key.
//!
//! Each flush draws a higher stamp, and a run has the lowest stamp of the flushes in it. So a run above a key's bound does
//! not have the key. A read of a recent row goes straight to its run, and a read of an absent one visits none.
//!
//! The node has one index, of a fixed size. A full bucket forgets its oldest key, and a key that is not in its bucket has
//! the lowest stamp there for its bound. Old runs thus fall back on their Bloom filters. Compactions change nothing here.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub type Stamp = u32;

/// Of a run whose keys were not noted. No bound is below it, so it is never skipped.
pub const UNINDEXED: Stamp = 0;

/// A slot is a stamp above 32 bits of a key's hash. It only ever rises.
type Bucket = [AtomicU64; 8];

/// Their buckets come from memory together.
const NOTED_AT_ONCE: usize = 32;

pub struct HashIndex {
    buckets: Box<[Bucket]>,
    last_stamp: AtomicU32,
}

fn stamp_in(slot: u64) -> Stamp {
    (slot >> 32) as Stamp
}

impl HashIndex {
    pub fn new(bytes: usize) -> HashIndex {
        // The system provides zeroed pages as they are first used.
        let buckets = bytemuck::zeroed_slice_box((bytes / size_of::<Bucket>()).max(1));
        HashIndex { buckets, last_stamp: UNINDEXED.into() }
    }

    /// If they ever run out, later runs are [`UNINDEXED`].
    pub fn new_stamp(&self) -> Stamp {
        self.last_stamp.fetch_update(SeqCst, SeqCst, |last| last.checked_add(1)).map_or(UNINDEXED, |last| last + 1)
    }

    /// `seed` tells the stores and their parts apart. The bucket is on its way from memory when this returns.
    pub fn find(&self, seed: u64, key: &[u8]) -> Place<'_> {
        let hash = xxh3_64_with_seed(key, seed);
        let bucket = &self.buckets[((u128::from(hash) * self.buckets.len() as u128) >> 64) as usize];
        leasehold_core::prefetch::prefetch(bucket);
        Place(bucket, hash as u32)
    }

    pub fn note<'a>(&self, seed: u64, keys: impl Iterator<Item = &'a [u8]>, stamp: Stamp) {
        let mut places = keys.map(|key| self.find(seed, key)).fuse();
        while let batch @ [Some(_), ..] = [(); NOTED_AT_ONCE].map(|()| places.next()) {
            batch.into_iter().flatten().for_each(|place| place.note(stamp));
        }
    }
}

/// A key's bucket, and what tells it from the others there.
#[derive(Clone, Copy)]
pub struct Place<'a>(&'a Bucket, u32);

impl Place<'_> {
    fn note(self, stamp: Stamp) {
        let Place(bucket, print) = self;
        loop {
            let slots = bucket.iter().map(|slot| (slot, slot.load(SeqCst)));
            let (slot, old) = slots.min_by_key(|&(_, old)| (old as u32 != print, old)).expect("a bucket has slots");
            let new = u64::from(stamp) << 32 | u64::from(print);
            if stamp_in(old) >= stamp || slot.compare_exchange(old, new, SeqCst, SeqCst).is_ok() {
                return;
            }
        }
    }

    pub fn bound(self) -> Stamp {
        let Place(bucket, print) = self;
        let load = || bucket.each_ref().map(|slot| slot.load(SeqCst));
        // Two equal readings show what the bucket held at one moment.
        let slots = std::iter::repeat_with(load).find(|&slots| slots == load()).expect("it repeats for ever");
        let noted = slots.into_iter().filter(|&slot| slot as u32 == print).max();
        stamp_in(noted.or(slots.into_iter().min()).expect("a bucket has slots"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recent_keys_have_exact_bounds_and_absent_ones_skip_all_but_the_oldest_runs() {
        let index = HashIndex::new(64 << 10);
        let keys = |stamp: Stamp| (0..100).map(move |n| (stamp * 100 + n).to_le_bytes());
        for _ in 0..1_000 {
            let stamp = index.new_stamp();
            keys(stamp).for_each(|key| index.find(1, &key).note(stamp));
            if stamp == 5 {
                assert!(keys(9).all(|key| index.find(1, &key).bound() == UNINDEXED));
            }
        }
        assert!((1..=1_000).all(|stamp| keys(stamp).all(|key| index.find(1, &key).bound() >= stamp)));
        assert!((995..=1_000).all(|stamp| keys(stamp).all(|key| index.find(1, &key).bound() == stamp)));
        assert!(keys(1_000).all(|key| index.find(2, &key).bound() < 990));
    }

    #[test]
    fn no_bound_is_too_low_while_other_threads_push_the_key_out() {
        let index = &HashIndex::new(0);
        std::thread::scope(|scope| {
            for seed in 0..4 {
                scope.spawn(move || {
                    for n in 0..50_000u32 {
                        let (key, stamp) = (n.to_le_bytes(), index.new_stamp());
                        index.find(seed, &key).note(stamp);
                        assert!((0..4).all(|_| index.find(seed, &key).bound() >= stamp));
                    }
                });
            }
        });
    }
}
