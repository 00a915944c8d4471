//! What a data folder tells the node's metrics.

use crate::folder::FormatFile;
use crate::{lsm, wal};
use std::sync::Arc;
use std::time::SystemTime;

#[derive(Debug)]
pub struct Readings {
    /// Of the part that has most.
    pub runs: u64,
    /// Of the tables that are being merged, or are due to be.
    pub backlog_bytes: u64,
    /// Of the memtables whose flush has yet to begin.
    pub memtable_bytes: u64,
    pub cache_bytes: u64,
    /// What no read needed by then has left the files.
    pub purged_at: SystemTime,
}

/// For any thread.
pub struct Meter {
    pub(crate) stores: lsm::StoresMeter,
    pub(crate) stamp: Arc<FormatFile>,
}

impl Meter {
    pub fn read(&self) -> Readings {
        self.stores.read(wal::purged_at(&self.stamp))
    }
}
