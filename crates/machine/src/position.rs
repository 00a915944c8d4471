//! Places in a group's log.

use serde::{Deserialize, Serialize};

/// Terms, indexes and clocks from a peer are below this, so arithmetic on them cannot overflow.
pub const MAX_NUMBER: u64 = 1 << 62;

/// An entry, or the log that ends with it. The greater of two logs is the newer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogEnd {
    pub term: u64,
    pub index: u64,
}

impl LogEnd {
    /// A group is created as if from a snapshot here, so an empty log never matches.
    pub const FOUNDING: LogEnd = LogEnd { term: 1, index: 1 };

    pub fn in_range(self) -> bool {
        self.term < MAX_NUMBER && self.index < MAX_NUMBER
    }
}
