//! A store's tables at one moment, for a reader on another thread.
//!
//! Invariant: their files stay on the disk for as long as it lives.
//!
//! It reports no damage to the store. Its reader then turns to the shard, which meets the same.

use super::part::Part;
use super::scheduler::Scheduler;
use super::values::ValueReader;
use super::version::Version;
use crate::error::Result;
use bytes::Bytes;
use leasehold_core::rows::{Rows, Space};
use leasehold_proto::{Order, Timestamp};
use std::sync::Arc;

pub struct FrozenTables {
    version: Arc<Version>,
    /// Dropped after the version, so that its tables can go at once.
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
        let tables = FrozenTables { _files: HeldFiles(scheduler.clone()), version: scheduler.tree.version() };
        (!tables.version.has_holes()).then(|| Box::new(tables) as _)
    }
}

impl Rows for FrozenTables {
    fn get(&self, space: Space, key: &[u8], at: Timestamp) -> Result<Option<Bytes>> {
        self.version.get(Part::of(space, key), key, at)
    }

    fn scan(
        &self,
        space: Space,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<()> {
        let stretch = self.version.stretch(space, start, end, Order::Ascending);
        let (mut rows, mut values) =
            (self.version.scan(&stretch, Timestamp::NONE)?, ValueReader::new(self.version.values.clone()));
        while let Some(row) = rows.advance()?.filter(|row| end.is_none_or(|end| row.key() < end))
            && visit(row.key(), values.value(&row)?)
        {}
        Ok(())
    }

    fn visible(&self) -> u64 {
        0
    }
}
