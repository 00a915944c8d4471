//! Chooses a transaction's primary.
//!
//! A row on the primary's shard is handed on in the commit's own log entry, and a row elsewhere a round
//! later. So the primary should be the shard of the key that others are most likely to wait for. Any
//! choice is correct.

use leasehold_proto::{GroupId, Key};
use rustc_hash::FxHashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

/// When this many keys are known, every score is halved and the coldest are forgotten.
const KEYS: usize = 1024;

/// How often this coordinator has lately seen each key contended.
#[derive(Default)]
pub(crate) struct Contention {
    scores: FxHashMap<Key, u32>,
}

impl Contention {
    pub fn note(&mut self, key: &Key) {
        if self.scores.len() >= KEYS {
            self.scores.retain(|_, score| {
                *score /= 2;
                *score > 0
            });
        }
        let score = self.scores.entry(key.clone()).or_default();
        *score = score.saturating_add(1);
    }

    /// How strongly `keys` ask for their shard to be the primary: by the hottest, then by their number.
    pub fn rank<'a>(&self, keys: impl ExactSizeIterator<Item = &'a Key>) -> (u32, usize) {
        let count = keys.len();
        (keys.filter_map(|key| self.scores.get(key)).max().copied().unwrap_or(0), count)
    }
}

/// The shard with the highest rank. Ties go by `turn`, so that no shard gets more than its share of records.
pub(crate) fn primary<R: Ord>(shards: impl Iterator<Item = (GroupId, R)>, turn: u64) -> Option<GroupId> {
    let lot = |shard: GroupId| BuildHasherDefault::<DefaultHasher>::default().hash_one((turn, shard));
    shards.map(|(shard, rank)| (rank, lot(shard), shard)).max().map(|(.., shard)| shard)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hot_key_outranks_many_cold_ones_and_outlives_passing_ones() {
        let (mut contention, hot) = (Contention::default(), [Key::from("hot")]);
        for n in 0..10 * KEYS {
            contention.note(&Key::from(n.to_string()));
            contention.note(&hot[0]);
        }
        assert!(contention.scores.len() <= KEYS);
        assert!(contention.rank(hot.iter()) > contention.rank([Key::from("a"), Key::from("b")].iter()));
    }

    #[test]
    fn ties_are_spread_evenly() {
        for other in 1..60 {
            let lower = (0..1000).filter(|&turn| primary([(0, ()), (other, ())].into_iter(), turn) == Some(0)).count();
            assert!((400..600).contains(&lower), "{lower} against shard {other}");
        }
    }
}
