//! Saves the rows that an old replica has only in its log, before a snapshot or a move takes that.
//!
//! Invariant: those entries may never have committed, so their rows go into a store that no replica reads or mends from.
//!
//! A restart takes a store back to its checkpoint, and a replica that no log reaches never hears which later entries have
//! committed. They may still have the last copy of a row. So a copy of its machine applies them all to an empty store, which is
//! [retired](super::retired) together with the replica's own.

use crate::exec::{OVERLOAD_BYTES, State};
use crate::io::Io;
use crate::raft::{Consensus, MESSAGE_BYTES, Reader};
use leasehold_machine::disk::StoreId;
use leasehold_machine::position::LogEnd;
use leasehold_machine::rows::{Put, Space, StoreError};
use leasehold_machine::write_batch::WriteBatch;

pub struct LogTail {
    id: StoreId,
    state: State,
    reader: Reader,
    /// The next entry to apply, until the last has been.
    next: Option<u64>,
    end: u64,
}

impl LogTail {
    pub fn begin(io: &mut Io, raft: &Consensus, old: &mut State) -> Result<LogTail, StoreError> {
        let ((at, checkpoint), end) = (old.checkpoint(io, raft), raft.log_end());
        let id = StoreId { group: raft.group, generation: io.new_generation() };
        let restored =
            io.disk.open(id).and_then(|it| State::restore(io, id.group, it.store, Some(&checkpoint.into_bytes())));
        let (mut state, _) = restored.inspect_err(|_| io.disk.destroy(id))?;
        state.store.set_logged(end);
        io.stores.note(id, old.layout());
        Ok(LogTail { id, state, reader: Reader::default(), next: Some(at.index + 1), end: end.index })
    }

    /// Returns whether it has more to do before its rows are durable.
    pub fn poll(&mut self, io: &mut Io, raft: &Consensus) -> Result<bool, StoreError> {
        let is_durable = self.state.store.checkpointed()? > 0;
        if let Some(next) = self.next.filter(|_| self.state.store.backlog() <= OVERLOAD_BYTES) {
            // What follows an entry that cannot be read is lost either way.
            self.next = self.apply(io, raft, next).unwrap_or(None);
            if self.next.is_none() {
                self.state.store.checkpoint(self.end, Vec::new().into());
            }
        }
        if !is_durable {
            io.poll_soon(raft.group);
        }
        Ok(!is_durable)
    }

    fn apply(&mut self, io: &mut Io, raft: &Consensus, next: u64) -> Result<Option<u64>, StoreError> {
        let log = raft.log();
        let entries = match next {
            _ if next > self.end || log.at(next).is_none() || next <= log.base().index => return Ok(None),
            _ if next >= log.first_cached() => Vec::from_iter(log.message_from(next).cloned()),
            _ => self.reader.poll(io, raft.group, log, next, MESSAGE_BYTES)?.unwrap_or_default(),
        };
        let (machine, mut puts) = (&mut self.state.machine, WriteBatch::default());
        for entry in entries.iter().filter(|it| !it.members && !it.data.is_empty() && it.index <= self.end) {
            machine.apply(&entry.data, &mut puts)?;
            let rows = puts.iter().filter(|put| put.space == Space::Rows).map(Put::from);
            self.state.store.write(entry.index, rows.collect());
            puts.clear();
            if let Some(shard) = machine.shard().filter(|shard| shard.has_just_split()) {
                shard.take_child(LogEnd { term: entry.term, index: entry.index });
            }
        }
        Ok(Some(next + entries.len() as u64))
    }

    /// Closes its store.
    pub fn into_id(self) -> StoreId {
        self.id
    }
}
