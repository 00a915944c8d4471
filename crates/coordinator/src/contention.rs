//! Chooses a transaction's primary.
//!
//! A row on the primary's shard is handed on in the commit's own log entry, and a row elsewhere a round
//! later. So the primary should be the shard of the key that others are most likely to wait for. Any
//! choice is correct.

use leasehold_proto::{GroupId, Key};
use rustc_hash::FxHashMap;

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

    /// The shard of the hottest key, or else the one with most keys.
    pub fn primary<'a, K>(&self, shards: impl Iterator<Item = (GroupId, K)>) -> Option<GroupId>
    where
        K: ExactSizeIterator<Item = &'a Key>,
    {
        let rank = |keys: K| {
            let count = keys.len();
            (keys.filter_map(|key| self.scores.get(key)).max().copied(), count)
        };
        shards
            .map(|(shard, keys)| (rank(keys), shard))
            .reduce(|best, next| if next.0 > best.0 { next } else { best })
            .map(|best| best.1)
    }
}
