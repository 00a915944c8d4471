//! One reactor's writes to the write-ahead log (WAL) that a node's replicas share. It numbers them by itself.
//!
//! Invariant: the synced-position marker is at least as far as anything that the node has acknowledged.
//!
//! All the changes of a round go in one write. Whatever depends on a write waits for
//! [`Wal::is_synced`], which becomes true only after the marker has been moved.

use super::shared_disk::SharedDisk;
use leasehold_machine::disk::Change;
use leasehold_proto::{GroupId, NodeId};
use std::collections::VecDeque;

struct Unsynced {
    number: u64,
    /// Its place among all reactors' writes.
    sequence: u64,
    since: u64,
    bytes: usize,
    groups: Vec<GroupId>,
}

pub(super) struct Wal {
    /// Of the write that is being gathered.
    next: u64,
    synced: u64,
    changes: Vec<Change>,
    /// It is written even if it has no changes.
    barrier: bool,
    groups: Vec<GroupId>,
    bytes: usize,
    unsynced: VecDeque<Unsynced>,
    unsynced_bytes: usize,
}

impl Wal {
    pub fn new() -> Wal {
        Wal {
            next: 1,
            synced: 0,
            barrier: false,
            changes: Vec::new(),
            groups: Vec::new(),
            bytes: 0,
            unsynced: VecDeque::new(),
            unsynced_bytes: 0,
        }
    }

    pub fn next_write(&self) -> u64 {
        self.next
    }

    /// Returns the number of the write that will hold it.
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
        self.next
    }

    /// Returns whether there was anything to write.
    pub fn write(&mut self, disk: &SharedDisk, now: u64) -> bool {
        if !std::mem::take(&mut self.barrier) && self.changes.is_empty() {
            return false;
        }
        let sequence = disk.write(std::mem::take(&mut self.changes));
        let (bytes, groups) = (std::mem::take(&mut self.bytes), std::mem::take(&mut self.groups));
        self.unsynced.push_back(Unsynced { number: self.next, sequence, since: now, bytes, groups });
        self.unsynced_bytes += bytes;
        self.next += 1;
        true
    }

    /// Adds the groups that were waiting to `woken`.
    pub fn sync(&mut self, disk: &SharedDisk, identity: (u64, NodeId), sequence: u64, woken: &mut Vec<GroupId>) {
        if self.awaited().is_none_or(|awaited| awaited > sequence) {
            return;
        }
        disk.mark_synced(identity, sequence);
        while let Some(write) = self.unsynced.pop_front_if(|write| write.sequence <= sequence) {
            self.synced = write.number;
            self.unsynced_bytes -= write.bytes;
            woken.extend(write.groups);
        }
    }

    /// The place of its oldest write that is not synced.
    pub fn awaited(&self) -> Option<u64> {
        Some(self.unsynced.front()?.sequence)
    }

    /// Returns a write that is synced only after all that any reactor has written.
    pub fn barrier(&mut self) -> u64 {
        self.barrier = true;
        self.next
    }

    pub fn is_synced(&self, number: u64) -> bool {
        number <= self.synced
    }

    /// How long the oldest write has waited for its sync.
    pub fn delay(&self, now: u64) -> u64 {
        self.unsynced.front().map_or(0, |write| now - write.since)
    }

    /// How long the newest write up to `sequence` has waited for its sync, if any still does.
    pub fn age_of(&self, now: u64, sequence: u64) -> Option<u64> {
        self.unsynced.iter().rfind(|write| write.sequence <= sequence).map(|write| now - write.since)
    }

    pub fn unsynced_bytes(&self) -> usize {
        self.unsynced_bytes
    }
}
