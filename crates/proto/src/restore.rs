//! What the meta group keeps of restores, and what a restore asks a shard. The steps are in `leasehold_backup::restore`.
//!
//! Invariant: a restore's record and the name of its snapshot begin and end in the same log entry.

use crate::{Key, Loss, MAX_KEEP_MS, Portion, RESTORE_SNAPSHOT, Timestamp};
use serde::{Deserialize, Serialize};

/// Of all the records together, encoded. Nearly all of that is the bounds of lost ranges.
pub const MAX_RECORD_BYTES: usize = 2 << 20;

/// For so long after the record last changed, the cluster keeps the rows that applications replace.
const SHARD_KEEP_MS: u64 = 7 * 86_400_000;

/// It is replaced whole, and only by a caller who has seen it as it is. So a late or repeated call changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Restores {
    /// The meta group gives each change a new one.
    pub version: Timestamp,
    /// The last restore into this cluster when it was empty.
    pub cluster: Option<ClusterRestore>,
    /// The last restore of each shard's missing rows. No key is in two of them.
    pub shards: Vec<ShardRestore>,
}

/// A backup of another cluster.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ForeignBackup {
    /// The highest timestamp in it.
    pub last: Timestamp,
    /// All of it is restored, so any consumer here may be its cluster's.
    pub is_whole: bool,
}

/// The state of a backup that is restored.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Moment {
    /// Tells the backup and its parts from any others.
    pub backup: u128,
    /// These two are timestamps of the cluster that it came from.
    pub base: Timestamp,
    pub until: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterRestore {
    pub moment: Moment,
    /// A snapshot from before its first row. A shard that can read it has lost none of them.
    pub began: Timestamp,
    /// When the command that has it began. A later one takes it over.
    pub owner: Timestamp,
    pub phase: Phase,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Phase {
    /// No row has been written, and any that is there is an application's.
    Closing,
    /// It begins again. Any row that is there may be an application's or its own, even in a closed shard.
    Reclosing,
    Loading(Progress),
    /// The shards may have opened, so nothing may be written again.
    Loaded,
    Ended,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// No task has a later one.
    pub deadline: Timestamp,
    /// Into how many lanes the base is divided. Zero until the first task.
    pub base_lanes: usize,
    /// The earlier stages are done, and so many steps of each lane of this one.
    pub stage: usize,
    pub done: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardRestore {
    /// Also that of its snapshot, until it has ended.
    pub name: String,
    /// Its keys. After a split the heirs end one by one.
    pub portions: Vec<Portion>,
    /// The oldest moment of which it may have written rows.
    pub until: Timestamp,
    pub phase: ShardPhase,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ShardPhase {
    Unfinished {
        /// The snapshot of its first run. It writes no row that has changed since.
        began: Timestamp,
        /// Nor any outside these, which the shard forgets once it is reopened. With none, any row may be missing.
        ranges: Vec<LostRange>,
        /// It has ended with a backup that lacks rows, and the shard awaits another.
        is_incomplete: bool,
    },
    /// It has made good all that the shard had lost by then.
    Ended(Loss),
}

/// The keys `start..end` of one part of a store.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LostRange {
    /// See [`is_in_tagged_part`].
    pub is_tagged: bool,
    pub start: Key,
    pub end: Key,
}

/// What a shard has lost.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lost {
    pub loss: Loss,
    /// Those that it has given up since it was last reopened. They are in order, and none overlaps another.
    pub ranges: Vec<LostRange>,
    /// A restore may have written its rows. The shard knows that even if the meta group has lost the record.
    pub has_begun: bool,
}

/// A store keeps such rows apart from the others, so a range that it loses has only one kind.
#[inline]
pub fn is_in_tagged_part(key: &[u8]) -> bool {
    key.contains(&b'}')
}

impl Restores {
    /// The name, timestamp and lifetime in milliseconds of each snapshot that the unfinished ones need.
    pub fn snapshots(&self) -> impl Iterator<Item = (&str, Timestamp, u64)> {
        let shards = self.shards.iter().filter_map(|it| match it.phase {
            ShardPhase::Unfinished { began, .. } => Some((&*it.name, began, SHARD_KEEP_MS)),
            ShardPhase::Ended(_) => None,
        });
        self.unfinished().map(|it| (RESTORE_SNAPSHOT, it.began, MAX_KEEP_MS)).into_iter().chain(shards)
    }

    pub fn unfinished(&self) -> Option<&ClusterRestore> {
        self.cluster.as_ref().filter(|it| it.phase != Phase::Ended)
    }
}
