//! A hash table of small values, in which a lookup reads one cache line that can be prefetched.
//!
//! Invariant: no empty bucket lies between a value and the bucket that its hash names.
//!
//! It keeps no keys. A value says where its key lies, and the caller compares that. The standard table reads two lines, one
//! after the other, and does not say where they are.

use leasehold_machine::prefetch::prefetch;
use rustc_hash::FxBuildHasher;
use std::hash::BuildHasher;

/// A part with more shrinks once it is nearly empty, or one burst would spread its few values over many cache lines for good.
const KEPT_BUCKETS: usize = 2_048;

/// The default marks an empty bucket.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Hash(u32);

impl Hash {
    pub fn of(key: impl std::hash::Hash) -> Hash {
        Hash((FxBuildHasher.hash_one(key) as u32).max(1))
    }
}

/// A table grows by moving all that it holds, so one that may be large has many parts.
#[derive(Clone)]
pub struct FlatTable<T, const PARTS: usize = 16>([Part<T>; PARTS]);

#[derive(Clone, Default)]
struct Part<T> {
    /// None, or a power of two of them. At most half are used.
    buckets: Box<[(Hash, T)]>,
    used: usize,
}

impl<T: Default, const PARTS: usize> Default for FlatTable<T, PARTS> {
    fn default() -> Self {
        FlatTable(std::array::from_fn(|_| Part::default()))
    }
}

impl<T: Copy + Default + PartialEq, const PARTS: usize> FlatTable<T, PARTS> {
    fn part(hash: Hash) -> usize {
        (hash.0 >> 28) as usize % PARTS
    }

    pub fn prefetch(&self, hash: Hash) {
        let part = &self.0[Self::part(hash)];
        part.buckets.get(part.wrap(hash.0 as usize)).into_iter().for_each(|(hash, _)| prefetch(hash));
    }

    /// The values with this hash.
    #[inline]
    pub fn get(&self, hash: Hash) -> impl Iterator<Item = T> {
        self.0[Self::part(hash)].matches(hash).map(|(_, value)| value)
    }

    pub fn insert(&mut self, hash: Hash, value: T) {
        let part = &mut self.0[Self::part(hash)];
        part.used += 1;
        if 2 * part.used > part.buckets.len() {
            part.resize((2 * part.buckets.len()).max(8));
        }
        part.place(hash, value);
    }

    pub fn remove(&mut self, hash: Hash, value: T) {
        let part = &mut self.0[Self::part(hash)];
        let Some((mut gap, _)) = part.matches(hash).find(|(_, other)| *other == value) else { return };
        let mut at = part.wrap(gap + 1);
        while let later @ (Hash(home @ 1..), _) = part.buckets[at] {
            if part.wrap(at.wrapping_sub(home as usize)) >= part.wrap(at.wrapping_sub(gap)) {
                (part.buckets[gap], gap) = (later, at);
            }
            at = part.wrap(at + 1);
        }
        (part.buckets[gap], part.used) = (Default::default(), part.used - 1);
        if part.buckets.len() > KEPT_BUCKETS.max(32 * part.used) {
            part.resize(KEPT_BUCKETS.max(part.buckets.len() / 8));
        }
    }
}

impl<T: Copy + Default> Part<T> {
    fn wrap(&self, at: usize) -> usize {
        at & self.buckets.len().wrapping_sub(1)
    }

    /// Each with its bucket.
    #[inline]
    fn matches(&self, hash: Hash) -> impl Iterator<Item = (usize, T)> {
        let mut next = hash.0 as usize;
        std::iter::from_fn(move || {
            loop {
                let at = self.wrap(next);
                let &(other, value) = self.buckets.get(at).filter(|(other, _)| other.0 != 0)?;
                next = at + 1;
                if other == hash {
                    return Some((at, value));
                }
            }
        })
    }

    fn place(&mut self, hash: Hash, value: T) {
        let mut at = self.wrap(hash.0 as usize);
        while self.buckets[at].0 != Hash::default() {
            at = self.wrap(at + 1);
        }
        self.buckets[at] = (hash, value);
    }

    #[cold]
    fn resize(&mut self, buckets: usize) {
        let old = std::mem::replace(&mut self.buckets, vec![Default::default(); buckets].into());
        old.iter().filter(|(hash, _)| hash.0 != 0).for_each(|&(hash, value)| self.place(hash, value));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng};
    use std::collections::BTreeSet;

    #[test]
    fn it_agrees_with_a_set_where_hashes_collide_and_runs_wrap_around() {
        let (mut table, mut set) = (FlatTable::<u32>::default(), BTreeSet::new());
        let (mut rng, hash) = (SmallRng::seed_from_u64(1), |value: u32| Hash((1 << 20) + value / 3 * 2 - 20));
        for _ in 0..5_000 {
            let value = rng.random_range(0..60);
            table.remove(hash(value), value);
            if !set.remove(&value) {
                table.insert(hash(value), value);
                set.insert(value);
            }
            let mut found = Vec::from_iter((0..60).step_by(3).flat_map(|value| table.get(hash(value))));
            found.sort_unstable();
            assert_eq!(found, Vec::from_iter(set.clone()));
        }
    }
}
