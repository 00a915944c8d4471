//! What a cluster remembers of a restore from another. It is in the map, which outlives the meta group's disks.

use crate::Timestamp;
use serde::{Deserialize, Serialize};

/// The last restore of another cluster's backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restored {
    /// When it began, or none. From then on any bare timestamp may be that cluster's.
    pub at: Timestamp,
    /// Only 0.5.0 reads it. Without it, that release takes every timestamp since the restore for its own.
    pub is_in_doubt: bool,
}
