//! When each key was last held by a commit that did not write it.
//!
//! Invariant: for any key, its row's version or [`Unwritten::last_commit`] is at least the commit timestamp of each of its
//! earlier holders. A grant moves the start timestamp up to both.
//!
//! Ann locks `guard/7`, counts her tickets, writes a fourth and commits. The guard's row has not changed, but whoever is
//! granted it next must see that ticket. A checkout writes all that it locks, and leaves nothing here.
//!
//! The latest keys are kept, by their hashes, in two generations. One timestamp stands for all that have been dropped, so a
//! transaction that is older than it moves although nobody may have held its key.

use super::TxnState;
use super::effect::{Target, Write};
use imbl::OrdMap;
use leasehold_proto::Timestamp;
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};
use xxhash_rust::xxh3::xxh3_64;

/// A generation has a key for so many bytes of a step. By default that is 16,384 keys.
const STEP_BYTES_PER_KEY: usize = 64;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Unwritten {
    /// The newer first.
    generations: [Generation; 2],
    /// The highest of the keys that have been dropped.
    dropped: Timestamp,
    /// Of the last commit that was too large to note its keys at once. Its verdict has freed them all the same.
    clearing: Timestamp,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Generation {
    keys: OrdMap<u64, Timestamp>,
    highest: Timestamp,
}

impl Unwritten {
    /// `NONE` if the key is not among those that are kept.
    pub fn last_commit(&self, key: &[u8]) -> Timestamp {
        let kept = self.generations.iter().filter(|generation| !generation.keys.is_empty());
        kept.filter_map(|generation| generation.keys.get(&xxh3_64(key))).max().copied().unwrap_or_default()
    }

    /// The last commit that may have held any key. `is_clearing` says that a large commit is still in the table.
    pub fn of_any_key(&self, is_clearing: bool) -> Timestamp {
        if is_clearing { self.dropped.max(self.clearing) } else { self.dropped }
    }

    /// For one step of a commit, which clears the holder's locks from number `keep` on.
    pub fn note(&mut self, holder: &TxnState, writes: &[Write], keep: usize, at: Timestamp, step_bytes: usize) {
        let held = writes.iter().filter_map(|write| if let Target::Held(it) = write.row { Some(it) } else { None });
        let size = holder.locks.size();
        if size.held == size.intents + held.clone().count() {
            return;
        }
        if keep > 0 {
            self.clearing = self.clearing.max(at);
        }
        let mut is_written: SmallVec<[bool; 32]> = smallvec![false; holder.locks.end().saturating_sub(keep)];
        held.filter_map(|number| (number as usize).checked_sub(keep))
            .for_each(|index| is_written.get_mut(index).into_iter().for_each(|it| *it = true));
        for ((_, lock), is_written) in holder.locks.from(keep).zip(is_written) {
            if !is_written && !lock.is_released() && !lock.has_intent() {
                self.insert(&lock.key, at, step_bytes.div_ceil(STEP_BYTES_PER_KEY));
            }
        }
    }

    pub fn note_unknown(&mut self, below: Timestamp) {
        self.dropped = self.dropped.max(below);
    }

    fn insert(&mut self, key: &[u8], at: Timestamp, most: usize) {
        if self.generations[0].keys.len() >= most {
            self.age();
        }
        let Generation { keys, highest } = &mut self.generations[0];
        let last = keys.entry(xxh3_64(key)).or_default();
        (*last, *highest) = (at.max(*last), at.max(*highest));
    }

    fn age(&mut self) {
        self.generations.swap(0, 1);
        self.dropped = self.dropped.max(std::mem::take(&mut self.generations[0]).highest);
    }

    /// No transaction that began before `oldest` is granted anything.
    pub fn drop_before(&mut self, oldest: Timestamp) {
        if self.generations[1].highest <= oldest && self.generations.iter().any(|it| !it.keys.is_empty()) {
            self.age();
        }
    }
}
