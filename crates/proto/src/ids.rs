//! Names for the things in a cluster, and its two kinds of time.

use serde::{Deserialize, Serialize};
use std::fmt;

pub type Key = bytes::Bytes;
pub type Value = bytes::Bytes;

/// For how many seconds a version of a row lasts, unless it is replaced.
pub type Ttl = std::num::NonZeroU32;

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
/// A tick is a microsecond of the oracle's running time. The oracle issues only every 16th, and leaves the
/// 65,535 timestamps in between to commits. A commit takes a step above something already issued, so the next
/// timestamp that the oracle issues sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// Below every real timestamp. In a request it means "not chosen yet".
    pub const NONE: Timestamp = Timestamp(0);
    const TICK_SHIFT: u32 = 12;
    const STEPS: u64 = (1 << 16) - 1;

    pub const fn from_tick(micros: u64) -> Timestamp {
        Timestamp(micros << Self::TICK_SHIFT)
    }

    pub const fn tick(self) -> u64 {
        self.0 >> Self::TICK_SHIFT
    }

    /// The lowest timestamp from which steps can reach this one.
    pub const fn first_step(self) -> Timestamp {
        Timestamp(self.0 & !Self::STEPS)
    }

    /// The highest timestamp that steps from this one can reach.
    pub const fn last_step(self) -> Timestamp {
        Timestamp(self.0 | Self::STEPS)
    }

    /// The next timestamp, unless that is the oracle's to issue.
    pub fn step(self) -> Option<Timestamp> {
        (self < self.last_step()).then(|| Timestamp(self.0 + 1))
    }
}

impl fmt::Display for Timestamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// In JSON it is a string, since a double cannot hold it once the cluster is 26 days old.
impl Serialize for Timestamp {
    #[inline]
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() { serializer.collect_str(self) } else { serializer.serialize_u64(self.0) }
    }
}

impl<'de> Deserialize<'de> for Timestamp {
    #[inline]
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Timestamp, D::Error> {
        if deserializer.is_human_readable() {
            String::deserialize(deserializer)?.parse().map(Timestamp).map_err(serde::de::Error::custom)
        } else {
            u64::deserialize(deserializer).map(Timestamp)
        }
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

impl TxnId {
    /// Of a shard's own commit, which deletes the rows whose ttl is up, or writes and deletes published ones.
    pub fn of_expiry(shard: GroupId, at: Timestamp) -> TxnId {
        TxnId { coordinator: 0xeeee_eeee << 32 | u64::from(shard), number: at.0 }
    }

    /// Whether it is that of a shard's own commit at `at`.
    pub fn is_of_expiry(self, at: Timestamp) -> bool {
        self == TxnId::of_expiry(self.coordinator as GroupId, at)
    }

    /// Reads what it prints as.
    pub fn parse(text: &str) -> Option<TxnId> {
        let (coordinator, number) = text.split_once('-').filter(|(coordinator, _)| coordinator.len() == 16)?;
        Some(TxnId { coordinator: u64::from_str_radix(coordinator, 16).ok()?, number: number.parse().ok()? })
    }
}

/// More elections than the missing disks can have held. An unsafe recovery skips once to twice as many terms.
pub const LEAP: u64 = 1 << 20;

/// The microseconds since 2026 began, for 17 years. An unsafe recovery's term is at least this, at the time of the operator's
/// command. Nothing else orders two unsafe recoveries that went on from different disks.
pub fn calendar_term(unix_micros: u64) -> u64 {
    const EPOCH: u64 = 1_767_225_600_000_000;
    unix_micros.saturating_sub(EPOCH).min(1 << 49)
}

/// Whether an unsafe recovery lies between two terms.
pub fn is_leap(from: u64, to: u64) -> bool {
    to.saturating_sub(from) >= LEAP / 2
}
