//! The old snapshots that a coordinator or a shard needs kept.

use crate::Timestamp;
use serde::{Deserialize, Serialize};

/// How many old snapshots are kept one by one. From the next on, all history is kept.
pub const MAX_PINS: usize = 1_024;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pins {
    /// Grows with each that one sender makes, so that a late copy cannot replace a newer one.
    pub sequence: u64,
    /// In order.
    pub snapshots: Vec<Timestamp>,
    /// All history from here on is needed too.
    pub from: Option<Timestamp>,
    /// Of the transaction that has the first snapshot.
    pub coordinator: u64,
    pub name: String,
    /// The node sets it from the limits in the caller's certificate. Zero without any.
    pub owner: u64,
}

impl Pins {
    /// Takes each snapshot with its transaction's coordinator and name.
    pub fn of<'a>(held: impl Iterator<Item = (Timestamp, u64, &'a str)>) -> Pins {
        let mut held: Vec<_> = held.collect();
        held.sort_unstable();
        held.dedup_by_key(|&mut (at, ..)| at);
        let (_, coordinator, name) = held.first().copied().unwrap_or_default();
        let mut snapshots = held.iter().map(|&(at, ..)| at);
        Pins {
            sequence: 0,
            snapshots: snapshots.by_ref().take(MAX_PINS).collect(),
            from: snapshots.next(),
            coordinator,
            name: name.into(),
            owner: 0,
        }
    }

    pub fn keep_from(&mut self, at: Timestamp) {
        self.from = Some(self.from.map_or(at, |from| from.min(at)));
    }
}

/// The transaction or snapshot that has been open longest, once it is old enough to be pinned.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OldestSnapshot {
    pub age_ms: u64,
    pub coordinator: u64,
    pub name: String,
}
