//! One shard's rows at one timestamp, which any thread can read without the shard.
//!
//! Invariant: it shows what a scan at that timestamp would.
//!
//! The caller first has the leader answer a [`Scan`] for no rows at that timestamp. After that no commit can land at or below it, and
//! the leader knows all that have. So once its store has those in tables, these hold the snapshot for good.

use crate::mvcc::overlay::Overlay;
use crate::mvcc::versions::{Row, may_show};
use bytes::BytesMut;
use leasehold_machine::rows::{Rows, StoreError};
use leasehold_proto::*;

/// What that scan had, and the term in its answer.
#[derive(Clone, Copy)]
pub struct Settled {
    pub shard: GroupId,
    pub layout: Layout,
    pub term: u64,
    pub at: Timestamp,
}

pub struct Frozen {
    pub(crate) tables: Box<dyn Rows + Send>,
    /// After a split the store has the other side's rows for a while.
    pub(crate) slots: Option<Slots>,
    pub(crate) at: Timestamp,
}

impl Frozen {
    /// Shows `visit` each key, value and ttl in order, until it returns `false`. Only the range of that scan may be read.
    pub fn scan(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        mut visit: impl FnMut(&[u8], &[u8], Option<Ttl>) -> bool,
    ) -> Result<(), StoreError> {
        let (nothing, mut buffer, mut outcome) = (Overlay::default(), BytesMut::new(), Ok(true));
        let view = nothing.over(&*self.tables);
        let mut show = |key: &[u8], stored: &[u8]| {
            buffer.extend_from_slice(stored);
            let row = view.row_at(key, Row::parse(buffer.split().freeze())?, self.at)?;
            Ok(row.is_none_or(|row| row.bytes().is_none_or(|value| visit(key, value, row.ttl()))))
        };
        self.tables.scan_at(start, end, self.at, &mut |key, stored| {
            if may_show(stored, self.at) && self.slots.as_ref().is_none_or(|slots| slots.has_key(key)) {
                outcome = show(key, stored);
            }
            outcome == Ok(true)
        })?;
        outcome.map(drop)
    }
}
