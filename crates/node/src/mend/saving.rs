//! Gets an old replica's rows onto its disk before its store is closed and its log is dropped.
//!
//! Invariant: where its shard or an heir has holes, a store is retired only with all the rows that its replica has had.
//!
//! A checkpoint saves those that it has applied, and a [log tail](super::log_tail) the rest. A full disk cannot wait for either.

use super::log_tail::LogTail;
use crate::exec::State;
use crate::io::Io;
use crate::raft::Consensus;
use leasehold_machine::disk::StoreId;
use leasehold_proto::FreeSpace;

#[derive(Default)]
pub struct Saving {
    /// The entry that the checkpoint must have, once it has begun.
    applied: Option<u64>,
    tail: Option<LogTail>,
}

impl Saving {
    /// Whether `old` must stay for now. `has_holes`: the store that is to replace it has.
    pub fn holds_up(&mut self, io: &mut Io, raft: &Consensus, old: &mut State, has_holes: bool) -> bool {
        let is_needed = has_holes || raft.store_id().is_some_and(|id| io.stores.has_damaged_heir(io, id));
        if !is_needed || io.room >= FreeSpace::Full {
            return false;
        }
        let mut begun = Ok(());
        if self.applied.is_none() && old.applied() < raft.log_end().index {
            begun = LogTail::begin(io, raft, old).map(|tail| self.tail = Some(tail));
        }
        let applied = *self.applied.get_or_insert(old.applied());
        if old.checkpointed() < applied {
            old.hasten_checkpoint();
        }
        let is_applying = begun
            .and_then(|()| self.tail.as_mut().map_or(Ok(false), |tail| tail.poll(io, raft)))
            .unwrap_or_else(|error| {
                io.tell(raft.group, format!("the rows in the end of its old log could not be saved: {error}"));
                self.finish().into_iter().for_each(|id| io.stores.discard(io, id));
                false
            });
        is_applying || old.checkpointed() < applied
    }

    /// Returns the store to retire beside the old one.
    pub fn finish(&mut self) -> Option<StoreId> {
        self.tail.take().map(LogTail::into_id)
    }

    /// The old store stays in use.
    pub fn cancel(&mut self, io: &Io) {
        self.applied = None;
        self.finish().into_iter().for_each(|id| io.stores.discard(io, id));
    }
}
