//! Names one start of a replica, so that a copy of its disk from before that start can be told from the disk itself.

use leasehold_proto::NodeId;
use rand::Rng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

/// Three bytes on the wire.
pub const NONCES: u32 = 1 << 21;

/// Two copies of a disk that reach the same count differ in the nonce.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Serial {
    pub count: u64,
    pub nonce: u32,
}

impl Serial {
    pub fn next(self, least: u64, rng: &mut SmallRng) -> Serial {
        Serial { count: self.count.saturating_add(1).max(least), nonce: rng.random_range(0..NONCES) }
    }

    /// Of two with one count, the first that was heard stays.
    pub fn merge(self, other: Serial) -> Serial {
        if other.count > self.count { other } else { self }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Incarnation {
    /// Of the last start without proof. No number of starts with proof makes up for one of these.
    pub recovery: Serial,
    pub start: Serial,
}

impl Incarnation {
    /// Of its starts without proof, and of all.
    pub fn counts(self) -> (u64, u64) {
        (self.recovery.count, self.start.count)
    }

    /// Whether every start between the two had proof. They have then run from one folder, one after the other.
    pub fn is_same_boot(self, other: Incarnation) -> bool {
        self.recovery == other.recovery
    }

    /// Whether `other` gives way to it, whichever is heard of first.
    pub fn is_later_boot(self, other: Incarnation) -> bool {
        self.recovery.count > other.recovery.count
    }

    pub fn merge(self, other: Incarnation) -> Incarnation {
        Incarnation { recovery: self.recovery.merge(other.recovery), start: self.start.merge(other.start) }
    }

    /// Whether `other` is neither this one, nor can have followed from it.
    pub fn supersedes(self, other: Incarnation) -> bool {
        self.merge(other) != other
    }
}

/// The latest that are known of some replicas.
pub type Known = Vec<(NodeId, Incarnation)>;
