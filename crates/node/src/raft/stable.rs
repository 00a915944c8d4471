//! What a replica has given to the WAL, and the messages that wait for that to be durable.

use super::Outgoing;
use crate::transport::message::Body;
use crate::wal::Wal;
use leasehold_machine::position::LogEnd;
use leasehold_proto::NodeId;
use std::collections::VecDeque;

/// The messages that may wait for the disk. Raft sends again what is dropped.
const MAX_HELD: usize = 1024;

#[derive(Default)]
pub(super) struct Stable {
    /// Of the replica's store, if it has one.
    pub generation: Option<u64>,
    /// Something in the record has changed, besides the term and the vote.
    pub changed: bool,
    /// The term and the vote in the last record.
    saved: (u64, NodeId),
    last_write: u64,
    vote_write: u64,
    /// Where the log will end once each write is synced.
    unsynced: VecDeque<(u64, LogEnd)>,
    held: VecDeque<(u64, Outgoing)>,
}

impl Stable {
    /// The first write has the record, since a disk that is in doubt must say so before anything else.
    pub fn new(saved: (u64, NodeId), generation: Option<u64>) -> Stable {
        Stable { generation, changed: true, saved, ..Stable::default() }
    }

    /// The last write with anything of this replica's.
    pub fn last_write(&self) -> u64 {
        self.last_write
    }

    /// The last write that changed its term or its vote.
    pub fn vote_write(&self) -> u64 {
        self.vote_write
    }

    /// Whether that is what the disk has.
    pub fn has_vote(&self, wal: &Wal, term_and_vote: (u64, NodeId)) -> bool {
        self.saved == term_and_vote && wal.is_synced(self.vote_write)
    }

    pub fn is_outdated(&self, term_and_vote: (u64, NodeId)) -> bool {
        self.changed || self.saved != term_and_vote
    }

    pub fn recorded(&mut self, write: u64, term_and_vote: (u64, NodeId)) {
        if std::mem::replace(&mut self.saved, term_and_vote) != term_and_vote {
            self.vote_write = write;
        }
        (self.last_write, self.changed) = (write, false);
    }

    pub fn appended(&mut self, write: u64, end: LogEnd) {
        self.last_write = write;
        self.unsynced.push_back((write, end));
    }

    /// A snapshot has replaced the log.
    pub fn forget_entries(&mut self) {
        self.unsynced.clear();
        self.changed = true;
    }

    pub fn drop_held(&mut self) {
        self.held.clear();
    }

    pub fn next_synced(&mut self, wal: &Wal) -> Option<LogEnd> {
        Some(self.unsynced.pop_front_if(|(write, _)| wal.is_synced(*write))?.1)
    }

    /// Keeps the message until `write` is durable, or returns it if that is now.
    pub fn hold(&mut self, wal: &Wal, write: u64, message: Outgoing) -> Option<Outgoing> {
        if wal.is_synced(write) {
            return Some(message);
        }
        if self.held.len() < MAX_HELD {
            self.held.push_back((write, message));
        }
        None
    }

    /// The next message whose write is durable. Of the acknowledgements that one sync frees, only the highest goes.
    pub fn release(&mut self, wal: &Wal) -> Option<Outgoing> {
        let (_, mut message) = self.held.pop_front_if(|(write, _)| wal.is_synced(*write))?;
        while let Some((write, next)) = self.held.front()
            && (wal.is_synced(*write) && (next.to, next.term) == (message.to, message.term))
            && let (Body::Appended { index }, Body::Appended { index: later }) = (&mut message.body, &next.body)
        {
            *index = (*index).max(*later);
            self.held.pop_front();
        }
        Some(message)
    }
}
