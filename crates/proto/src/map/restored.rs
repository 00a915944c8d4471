//! What a cluster remembers of a restore from another. It is in the map, which outlives the meta group's disks.

use crate::Timestamp;
use serde::{Deserialize, Serialize};

/// The last restore of another cluster's backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restored {
    /// When it began, or none. An earlier timestamp may be that cluster's.
    pub at: Timestamp,
    /// So may a later one, since no operator has said that the applications have none of those left.
    pub is_in_doubt: bool,
}
