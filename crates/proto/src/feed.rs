//! The two requests of the change feed. Neither leaves anything behind on a shard.

use crate::{GroupId, Key, Timestamp, TxnId, Value};
use serde::{Deserialize, Serialize};

/// The most transactions in one [`ListWrites`].
pub const MAX_LISTED: usize = 4_096;

/// To a primary: the transactions that it has committed above `after`, and that may have written in `start..end`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListCommits {
    pub after: Timestamp,
    pub start: Key,
    pub end: Option<Key>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Commits {
    /// In order, each with the shards that may have its writes.
    pub commits: Vec<(Timestamp, TxnId, Vec<GroupId>)>,
    /// The shard has no others up to this, and never will.
    pub through: Timestamp,
    /// `through` is in the past because the reply was full.
    pub more: bool,
}

/// What these committed transactions wrote to `start..end` on one shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListWrites {
    pub txns: Vec<(Timestamp, TxnId)>,
    pub start: Key,
    pub end: Option<Key>,
    /// From the last reply, to go on.
    pub resume: Option<LogPlace>,
}

/// A place in a shard's change log, which is the same on every replica.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogPlace {
    pub record: u64,
    pub item: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Writes {
    /// Each with its transaction's position in the request. `None` is a deletion.
    pub writes: Vec<(u32, Key, Option<Value>)>,
    /// The positions of the transactions that have no further writes, in order.
    pub whole: Vec<u32>,
    /// `None` once all have been listed.
    pub resume: Option<LogPlace>,
}
