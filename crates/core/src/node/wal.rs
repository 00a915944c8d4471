//! The node's writes to the write-ahead log (WAL) that its replicas share.
//!
//! Invariant: the synced-position marker is at least as far as anything that the node has acknowledged.
//!
//! All the changes of a round go in one write. Whatever depends on a write waits for
//! [`Wal::is_synced`], which becomes true only after the marker has been moved.

use super::disk::{Change, Disk, LogWrite, Position};
use leasehold_proto::{GroupId, NodeId};
use std::collections::VecDeque;

struct Unsynced {
    sequence: u64,
    since: u64,
    bytes: usize,
    groups: Vec<GroupId>,
}

pub(super) struct Wal {
    /// Of the write that is being gathered.
    next: Position,
    synced: u64,
    changes: Vec<Change>,
    groups: Vec<GroupId>,
    bytes: usize,
    unsynced: VecDeque<Unsynced>,
    unsynced_bytes: usize,
    written_at: u64,
}

impl Wal {
    pub fn new(last: Position) -> Wal {
        Wal {
            next: Position { sequence: last.sequence + 1, ..last },
            synced: last.sequence,
            changes: Vec::new(),
            groups: Vec::new(),
            bytes: 0,
            unsynced: VecDeque::new(),
            unsynced_bytes: 0,
            written_at: 0,
        }
    }

    pub fn next_write(&self) -> u64 {
        self.next.sequence
    }

    /// Returns the sequence of the write that will hold it.
    pub fn add(&mut self, change: Change) -> u64 {
        if let Change::Append(group, _) | Change::Replica(group, _) = &change
            && self.groups.last() != Some(group)
        {
            self.groups.push(*group);
        }
        if let Change::Append(_, entries) = &change {
            self.bytes += entries.iter().map(super::raft::size).sum::<usize>();
        }
        self.changes.push(change);
        self.next.sequence
    }

    /// Returns whether there was anything to write.
    pub fn write(&mut self, disk: &mut dyn Disk, now: u64) -> bool {
        if self.changes.is_empty() {
            return false;
        }
        disk.write(LogWrite { position: self.next, changes: std::mem::take(&mut self.changes) });
        let (bytes, groups) = (std::mem::take(&mut self.bytes), std::mem::take(&mut self.groups));
        self.unsynced.push_back(Unsynced { sequence: self.next.sequence, since: now, bytes, groups });
        self.unsynced_bytes += bytes;
        self.next.sequence += 1;
        self.written_at = now;
        true
    }

    /// Adds the groups that were waiting to `woken`.
    pub fn sync(&mut self, disk: &mut dyn Disk, identity: (u64, NodeId), sequence: u64, woken: &mut Vec<GroupId>) {
        assert!(sequence < self.next.sequence, "a write was synced before it was made");
        if sequence <= self.synced {
            return;
        }
        disk.set_mark(identity.0, identity.1, Position { sequence, ..self.next });
        self.synced = sequence;
        while let Some(write) = self.unsynced.pop_front_if(|write| write.sequence <= sequence) {
            self.unsynced_bytes -= write.bytes;
            woken.extend(write.groups);
        }
    }

    pub fn is_synced(&self, sequence: u64) -> bool {
        sequence <= self.synced
    }

    /// How long the oldest write has waited for its sync.
    pub fn delay(&self, now: u64) -> u64 {
        self.unsynced.front().map_or(0, |write| now - write.since)
    }

    /// How long ago the last write was made, or zero while one is under way.
    pub fn idle_for(&self, now: u64) -> u64 {
        if self.changes.is_empty() && self.unsynced.is_empty() { now - self.written_at } else { 0 }
    }

    pub fn unsynced_bytes(&self) -> usize {
        self.unsynced_bytes
    }
}
