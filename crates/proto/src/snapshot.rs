//! Snapshots of the past, and those that the meta group keeps under a name.

use crate::Timestamp;
use crate::format::New;
use serde::{Deserialize, Serialize};

/// Limited certificates get half of these, and those with the same limits a quarter.
pub const MAX_NAMED_SNAPSHOTS: usize = 256;

/// A restore's names begin with this. It asks which rows have been deleted since, so they keep deletions as a transaction does.
pub const RESTORE_SNAPSHOT: &str = "leasehold-restore";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Past {
    Timestamp(Timestamp),
    /// Microseconds since the Unix epoch.
    Time(u64),
    Name(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SnapshotCall {
    /// [`crate::Response::Readable`] if that can still be read, or else [`crate::Response::TooOld`].
    Find(Past),
    /// Keeps it for at least so long from now. [`crate::Response::Done`] or [`crate::Response::TooOld`].
    Keep { name: String, at: Timestamp, keep_ms: u64 },
    /// [`crate::Response::Done`]. It has the timestamp, so that a late copy spares the next snapshot of that name.
    Drop { name: String, at: Timestamp },
    /// [`crate::Response::Snapshots`].
    List,
    /// `Keep` or `Drop`, of which a late copy undoes no later call.
    Change(New<7, NameChange>),
}

/// A drop spares a name that has been kept since `heard`. A keep is answered with a newer [`crate::Response::Timestamp`] if the
/// name may have been dropped since, so only a caller who still waits can have it carried out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NameChange {
    pub name: String,
    pub at: Timestamp,
    /// `None` drops it.
    pub keep_ms: Option<u64>,
    /// Issued after the application made its call.
    pub heard: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedSnapshot {
    pub name: String,
    pub at: Timestamp,
    pub age_ms: u64,
    /// Until it is let go.
    pub left_ms: u64,
    /// It has been given up, since a disk was nearly full. Or only some shard has, after it lost data.
    pub lost: bool,
}
