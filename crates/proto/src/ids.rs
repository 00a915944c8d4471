//! Names for the things in a cluster, and its two kinds of time.

use serde::{Deserialize, Serialize};
use std::fmt;

pub type Key = bytes::Bytes;
pub type Value = bytes::Bytes;

/// A node's number. Never zero, and never reused within a cluster.
pub type NodeId = u64;

/// A Raft group: a shard, numbered from zero, or [`META`].
pub type GroupId = u32;

/// The group that issues timestamps and keeps the cluster map.
pub const META: GroupId = GroupId::MAX;

/// A reading of one shard's lease clock, in milliseconds. Zero is "no reading".
pub type LeaseTime = u64;

/// A point in the order of commits.
///
/// The oracle issues whole ticks, each a microsecond of its own running time. A commit takes a
/// step above something already issued and never reaches the next tick, so the next timestamp that
/// the oracle issues sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// Below every real timestamp. In a request it means "not chosen yet".
    pub const NONE: Timestamp = Timestamp(0);
    const STEP_BITS: u32 = 12;

    pub const fn from_tick(micros: u64) -> Timestamp {
        Timestamp(micros << Self::STEP_BITS)
    }

    pub const fn tick(self) -> u64 {
        self.0 >> Self::STEP_BITS
    }

    /// The next timestamp within the same tick, if there is one.
    pub fn step(self) -> Option<Timestamp> {
        self.0.checked_add(1).map(Timestamp).filter(|next| next.tick() == self.tick())
    }
}

impl fmt::Display for Timestamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// One identity of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TxnId {
    /// Drawn at random each time a coordinator starts.
    pub coordinator: u64,
    pub number: u64,
}

impl fmt::Display for TxnId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}-{}", self.coordinator, self.number)
    }
}
