//! A store's tables at one moment, for a reader on another thread.
//!
//! Invariant: their files stay on the disk for as long as it lives.
//!
//! It reports no damage to the store. Its reader then turns to the shard, which meets the same.

use super::feed_ahead::Flushed;
use super::scheduler::Scheduler;
use crate::error::Result;
use bytes::Bytes;
use leasehold_machine::rows::{Rows, Space};
use leasehold_proto::Timestamp;
use std::sync::Arc;

pub struct FrozenTables {
    tables: Flushed,
    /// Dropped after the tables, so that they can go at once.
    _files: HeldFiles,
}

struct HeldFiles(Arc<Scheduler>);

impl Drop for HeldFiles {
    fn drop(&mut self) {
        self.0.release_files();
    }
}

impl FrozenTables {
    /// `None` if they have holes.
    pub fn of(scheduler: &Arc<Scheduler>) -> Option<Box<dyn Rows + Send>> {
        scheduler.hold_files();
        let frozen = FrozenTables { _files: HeldFiles(scheduler.clone()), tables: Flushed(scheduler.tree.version()) };
        (!frozen.tables.0.has_holes()).then(|| Box::new(frozen) as _)
    }
}

impl Rows for FrozenTables {
    fn get(&self, space: Space, key: &[u8], at: Timestamp) -> Result<Option<Bytes>> {
        self.tables.get(space, key, at)
    }

    fn scan(
        &self,
        space: Space,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<()> {
        self.tables.scan(space, start, end, visit)
    }

    fn visible(&self) -> u64 {
        0
    }
}
