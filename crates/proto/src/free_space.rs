//! How near a disk is to its end.

use serde::{Deserialize, Serialize};

/// Of a node's disk. A shard's is that of the best majority of its replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename = "Room", rename_all = "snake_case")]
pub enum FreeSpace {
    #[default]
    Ample,
    /// Log that is kept only for an absent peer is given up.
    Low,
    /// What is left is for deletions, and for transactions that have begun.
    Full,
    /// What is left is for transactions that have begun, and for compaction.
    Exhausted,
}
