//! What a node needs from its disk: one log for all its replicas, and a store for each.
//!
//! Invariant: a [`LogWrite`] survives whole or not at all, and only if all earlier ones do.
//!
//! No method may wait for a sync. The records and checkpoints are the node's own bytes, which carry
//! their format. The disk checks that it returns what it was given.

use super::holes::{Holes, LogScrub};
use crate::contract::Checkpoint;
use crate::position::LogEnd;
use crate::retention::Retention;
use crate::rows::{Put, Rows, StoreError};
use crate::write_batch::WriteBatch;
use leasehold_proto::{Bytes, Format, FreeSpace, GroupId, LeaseTime, NodeId};
use serde::{Deserialize, Serialize};
use std::sync::mpsc::Receiver;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub index: u64,
    pub term: u64,
    /// It changes the group's members, and is not for its machine.
    pub members: bool,
    pub data: Bytes,
}

/// How far a log has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// Drawn anew whenever the node starts on a disk that it cannot prove current.
    pub lineage: u64,
    /// Grows by one with each write.
    pub sequence: u64,
}

/// What a replica's lease clock was last set to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClockSetting {
    /// Zero if it has no reading.
    pub ms: LeaseTime,
    /// Of the last leader known to have served by this clock.
    pub term: u64,
    /// When, on the machine's clock.
    pub at_micros: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub struct LogWrite {
    /// Stored with the changes.
    pub position: Position,
    /// To be made in order. May be empty.
    pub changes: Vec<Change>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Change {
    /// Replaces the node's record: who it is, and its copy of the map.
    Node(Bytes),
    /// Replaces a replica's record: its term, its vote and a little more.
    Replica(GroupId, Bytes),
    /// Consecutive entries, at least one. They replace every entry from the first one's index on. They
    /// leave no gap, but may start anywhere if the group has no entries.
    Append(GroupId, Vec<Entry>),
    /// The entries below this index are no longer needed.
    Trim(GroupId, u64),
    /// Drops the group's entries and its record.
    Remove(GroupId),
}

/// What the log holds when the node starts. All of it is durable.
#[derive(Clone, Debug, Default)]
pub struct Recovered {
    /// Of the last write, if there was one.
    pub position: Option<Position>,
    pub node: Option<Bytes>,
    pub replicas: Vec<RecoveredReplica>,
    /// Every store that exists, even in part.
    pub stores: Vec<StoreId>,
    pub folder: FolderId,
    /// Something else has changed the log's files since its last write, as putting a copy back over them does. Every start says
    /// so until a write has been made.
    pub is_overwritten: bool,
}

/// What tells a folder from a copy of its files. Renaming it keeps this, and so does a snapshot of the whole disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FolderId {
    /// Of one file that is never replaced. The device's number may change at a boot, so that does not count.
    pub inode: u64,
    /// When that file was made, in nanoseconds since 1970, if the file system says.
    pub born: Option<u64>,
}

impl FolderId {
    pub fn differs_from(self, other: FolderId) -> bool {
        self.inode != other.inode || self.born.zip(other.born).is_some_and(|(one, other)| one != other)
    }
}

#[derive(Clone, Debug)]
pub struct RecoveredReplica {
    pub group: GroupId,
    pub record: Bytes,
    /// The index of its last entry, if it has any.
    pub last_index: Option<u64>,
}

/// A snapshot is received into a new store, beside the one that it replaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StoreId {
    pub group: GroupId,
    pub generation: u64,
}

pub struct Opened {
    pub store: Box<dyn Store>,
    /// The last durable checkpoint.
    pub checkpoint: Option<Bytes>,
    /// An entry given to [`Store::set_logged`], after which it has no rows, or zero if it is empty. An earlier release
    /// recorded none.
    pub logged: Option<LogEnd>,
}

pub trait Disk: Send {
    /// Called once, first.
    fn recover(&mut self) -> Result<Recovered, StoreError>;

    /// The newest format that it may hold.
    fn format(&self) -> Format;

    /// Before anything that is queued later is written, the disk makes builds that do not know `format` refuse it.
    fn raise_format(&mut self, format: Format);

    /// Queues a write. Queued writes share a sync, after which the driver passes the last one's
    /// sequence to [`super::Node::synced`]. If a write or sync fails, the driver stops the node.
    fn write(&mut self, write: LogWrite);

    /// The synced entries `low..high`, or as many of the first as fit in `max_bytes`, but at least one.
    /// Only for entries that have left the node's cache: at a restart, or for a follower far behind.
    fn entries(&self, group: GroupId, low: u64, high: u64, max_bytes: usize) -> Result<Vec<Entry>, StoreError>;

    /// Does [`Disk::entries`] on another thread, whatever is written meanwhile. Nothing is sent if that fails.
    fn entries_later(&self, group: GroupId, low: u64, high: u64, max_bytes: usize) -> Receiver<Vec<Entry>>;

    /// Begins to check the log at once. It does that about once a day unasked.
    fn scrub_log(&mut self) {}

    fn log_scrub(&self, _group: GroupId) -> LogScrub {
        LogScrub::default()
    }

    /// What [`Disk::set_marker`] was last given for this node, unless the machine has booted since.
    fn marker(&mut self, cluster: u64, node: NodeId) -> Option<Position>;

    /// Keeps `position` apart from the data folder, in memory that outlives the process but not the
    /// boot. Called after every sync, before anything is acknowledged. If it cannot be kept, no older
    /// marker may remain.
    fn set_marker(&mut self, cluster: u64, node: NodeId, position: Position);

    /// What [`Disk::set_lease_clock`] was last given for this replica, unless the machine has booted since.
    fn lease_clock(&mut self, cluster: u64, node: NodeId, group: GroupId) -> Option<ClockSetting>;

    /// Keeps `setting` beside the marker.
    fn set_lease_clock(&mut self, cluster: u64, node: NodeId, group: GroupId, setting: ClockSetting);

    /// Opens the store, or creates an empty one. Its rows hold every write made before its checkpoint,
    /// and any of the later ones.
    fn open(&mut self, id: StoreId) -> Result<Opened, StoreError>;

    /// Deletes a store that is not open, in the background. The node never uses its id again.
    fn destroy(&mut self, id: StoreId);

    fn free_bytes(&self) -> u64;

    /// What can be written before the disk is nearly full, and history must be given up to keep the node running.
    fn spare_bytes(&self) -> u64;

    /// Called at every tick. While the disk has no room, writes wait for some.
    fn room(&mut self) -> FreeSpace;

    /// Whether a deletion could still be flushed, without which it frees nothing.
    fn can_store_deletions(&self) -> bool;

    /// For a [`StoreError::Fatal`]: no file changes any more, no sync is reported, and the driver stops the node before it
    /// sends the outputs of this round.
    fn stop(&mut self, why: &str);
}

/// One replica's rows and checkpoint. Writes and checkpoints take effect in the order given. The node
/// polls for their progress. Dropping it closes it, and may lose all since the last checkpoint.
pub trait Store: Rows + Holes + Send {
    /// Queues the writes of the entries up to `index`. Of two puts of one version the later wins.
    fn write_batch(&mut self, index: u64, batch: &WriteBatch);

    /// The same, for writes that are in no batch yet.
    fn write(&mut self, index: u64, puts: Vec<Put>) {
        self.write_batch(index, &WriteBatch::from_iter(puts));
    }

    /// The next few reads may use this. They give the same either way.
    fn offer(&mut self, _rows: crate::rows::LookedUp) {}

    /// The log is durable and committed up to this entry. No write of a later one survives a crash, so a checkpoint or a reading out may wait for
    /// the next call. Before the first, nothing waits.
    fn set_logged(&mut self, end: LogEnd);

    /// Queues a checkpoint: make all earlier writes durable, then replace the stored blob atomically.
    /// `index` is above zero, and the node asks for one checkpoint at a time.
    fn checkpoint(&mut self, index: u64, blob: Checkpoint);

    /// The index of the last checkpoint that has become durable since the store was opened, or zero.
    /// An error once any write or checkpoint has failed.
    fn checkpointed(&self) -> Result<u64, StoreError>;

    /// Asks for a checkpoint sooner than the node would take one.
    fn wants_checkpoint(&self) -> bool {
        false
    }

    /// Called at every tick. The store may drop what this does not keep.
    fn set_retention(&mut self, retention: &Retention);

    /// Called at every tick. A purge vouches for the moment at which it begins, so none begins while the replica is behind.
    fn set_behind(&mut self, _is_behind: bool) {}

    /// A new store with every write queued so far and no later one, which shows them when this one does. It takes no longer for a
    /// larger store. Nothing of it need be durable before its first checkpoint. Either may be destroyed at any time.
    fn fork(&mut self, _id: StoreId) -> Result<Box<dyn Store>, StoreError> {
        Err(StoreError::Fatal("this store cannot be forked".into()))
    }

    /// Tables that another thread can read, with every version up to `at`. The caller has written all of those. `Pending` while
    /// they are being flushed, and `None` if some are damaged.
    fn freeze(&mut self, _at: leasehold_proto::Timestamp) -> std::task::Poll<Option<Box<dyn Rows + Send>>> {
        std::task::Poll::Ready(None)
    }

    /// The store may drop the rows of all other slots. It is told each time that it is opened. A reading that has begun keeps them.
    fn set_slots(&mut self, _slots: &leasehold_proto::Slots) {}

    /// The bytes of writes that wait for the disk beyond the usual. The node begins to refuse new work at
    /// 32 MiB, and stops applying above 128 MiB.
    fn backlog(&self) -> usize;

    /// The memory that its unflushed writes take beyond one full memtable. It shrinks to nothing if no more are made.
    fn overflow(&self) -> usize;
}
