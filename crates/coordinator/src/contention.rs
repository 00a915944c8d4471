//! Chooses a transaction's primary.
//!
//! A row on the primary's shard is handed on in the commit's own log entry, and a row elsewhere a round
//! later. So the primary should be the shard of the key that others are most likely to wait for. Any
//! choice is correct.
//!
//! It also knows which keys have a wait queue that has just refused a newcomer. The next asks there before it locks anything else.

use crate::{MS, Micros};
use leasehold_proto::{Key, has_tag};
use rustc_hash::FxHashMap;

/// When this many keys are known, every score is halved and the coldest are forgotten.
const KEYS: usize = 1024;

/// How long a wait queue counts as full after a refusal.
const FULL_FOR: Micros = 1_000 * MS;

/// How often this coordinator has lately seen each key contended.
#[derive(Default)]
pub(crate) struct Contention {
    scores: FxHashMap<Key, u32>,
    /// Until when each key's wait queue counts as full, and the latest of those times.
    full: FxHashMap<Key, Micros>,
    any_full_until: Micros,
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

    pub fn note_full(&mut self, now: Micros, key: &Key) {
        if now >= self.any_full_until || self.full.len() >= KEYS {
            self.full.clear();
        }
        self.any_full_until = now + FULL_FOR;
        self.full.insert(key.clone(), self.any_full_until);
    }

    pub fn is_any_full<'a>(&self, now: Micros, mut keys: impl Iterator<Item = &'a Key>) -> bool {
        now < self.any_full_until && keys.any(|key| self.full.get(key).is_some_and(|&until| now < until))
    }

    /// How strongly `keys` ask for their shard to be the primary: by the hottest, then by having a tag, since such
    /// a lock is no implicit prepare on another shard, and then by their number.
    /// Ties go by key rather than by shard, which spreads records evenly and makes rivals agree.
    pub fn rank<'a>(
        &self,
        keys: impl ExactSizeIterator<Item = &'a Key> + Clone,
    ) -> ((u32, bool), (usize, Option<&'a Key>)) {
        let heat = keys.clone().filter_map(|key| self.scores.get(key)).max().copied().unwrap_or(0);
        ((heat, keys.clone().any(|key| has_tag(key))), (keys.len(), keys.last()))
    }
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
}
