//! Decides when the store alone holds a snapshot.

use crate::Shard;
use crate::frozen::{Frozen, Settled};
use leasehold_machine::rows::Rows;
use std::task::Poll;

impl Shard {
    /// `None` if the rows must be scanned in the usual way. The caller has checked the term.
    pub fn freeze(
        &self,
        Settled { layout, at, .. }: Settled,
        tables: impl FnOnce() -> Poll<Option<Box<dyn Rows + Send>>>,
    ) -> Poll<Option<Frozen>> {
        let Some(leader) = &self.leader else { return Poll::Ready(None) };
        let state = &leader.state;
        if state.lineage.layout > layout || !state.header.retention.is_readable(at) || state.missing.affects(at) {
            return Poll::Ready(None);
        } else if leader.overlay.has_row_by(at) {
            return Poll::Pending;
        }
        tables().map(|tables| Some(Frozen { tables: tables?, slots: leader.state.lineage.slots.clone(), at }))
    }
}
