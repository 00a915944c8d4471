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

/// After so many flushes in a row of stores that are not read, the node is taken to lead no shard.
const UNREAD_FLUSHES: u32 = 16;

pub struct HashIndex {
    buckets: Box<[Bucket]>,
    last_stamp: AtomicU32,
    /// How many more flushes of stores that are not read stay out of the index.
    kept_for_readers: AtomicU32,
}

fn stamp_in(slot: u64) -> Stamp {
    (slot >> 32) as Stamp
}

impl HashIndex {
    pub fn new(bytes: usize) -> HashIndex {
        // The system provides zeroed pages as they are first used.
        let buckets = bytemuck::zeroed_slice_box((bytes / size_of::<Bucket>()).max(1));
        HashIndex { buckets, last_stamp: UNINDEXED.into(), kept_for_readers: 0.into() }
    }

    /// A follower's keys would push a leader's out, so they are noted only on a node that leads nothing. That node then takes
    /// office with an index that is filled, and whose pages the system has already provided.
    pub fn stamp_of_flush(&self, is_read: bool) -> Stamp {
        if is_read {
            self.kept_for_readers.store(UNREAD_FLUSHES, SeqCst);
        } else if self.kept_for_readers.fetch_update(SeqCst, SeqCst, |left| left.checked_sub(1)).is_ok() {
            return UNINDEXED;
        }
        self.new_stamp()
    }

    /// If they ever run out, later runs are [`UNINDEXED`].
    fn new_stamp(&self) -> Stamp {
        self.last_stamp.fetch_update(SeqCst, SeqCst, |last| last.checked_add(1)).map_or(UNINDEXED, |last| last + 1)
    }

    /// `seed` tells the stores and their parts apart. The bucket is on its way from memory when this returns.
    pub fn find(&self, seed: u64, key: &[u8]) -> Place<'_> {
        let hash = xxh3_64_with_seed(key, seed);
        let bucket = &self.buckets[((u128::from(hash) * self.buckets.len() as u128) >> 64) as usize];
        leasehold_machine::prefetch::prefetch(bucket);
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
    fn a_followers_keys_are_noted_only_while_the_node_leads_nothing() {
        let index = HashIndex::new(0);
        let is_noted = |is_read| index.stamp_of_flush(is_read) != UNINDEXED;
        assert!(is_noted(false));
        assert!((0..100).all(|_| is_noted(true) && !is_noted(false) && !is_noted(false)));
        assert_eq!((2..100).find(|_| is_noted(false)), Some(UNREAD_FLUSHES));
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
