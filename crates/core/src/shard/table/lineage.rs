//! Divides a shard's state at a split.
//!
//! Invariant: every lock and counter goes to the one shard that owns its key, and no record moves.
//!
//! Ann's record is here, and she holds two seats, one of which moves. The child is a copy of this state, in which Ann is
//! another primary's transaction with that one seat. Here that lock is released. Both know her sequence number and her hold,
//! and both get her verdict.

use super::counters::Share;
use super::locks::Locks;
use super::state::State;
use super::{Kind, LockTable, RowLock, TxnState};
use crate::node::disk::LogEnd;
use crate::shard::mvcc::versions::Puts;
use leasehold_proto::*;
use serde::{Deserialize, Serialize};

/// What splits have made of a shard. One that has had no part in any has the default.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    /// The layout that its last split, or its birth, led to.
    pub layout: Layout,
    /// What that left it. Its store may still have rows of other slots.
    pub slots: Option<Slots>,
    /// The change records before this one are its parent's.
    pub first_record: u64,
    /// The layout that its latest commit was planned under, or zero if that was before any split.
    pub commit_layout: Layout,
    /// For a replica that gets a snapshot in place of the split.
    pub last_birth: Option<Birth>,
}

impl Lineage {
    /// For a key that it or its parent has had.
    pub fn owns(&self, key: &[u8]) -> bool {
        self.slots.as_ref().is_none_or(|slots| slots.has_key(key))
    }
}

/// The last effect of its entry.
#[derive(Serialize, Deserialize)]
pub struct Split {
    pub child: GroupId,
    pub kept: Slots,
    pub given: Slots,
    /// What the node needs to know of the child's first replicas. `None` if the child lives already.
    pub founders: Option<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Birth {
    pub child: GroupId,
    pub founders: Bytes,
    /// The entry of the split, at which the child's log begins.
    pub at: LogEnd,
}

/// The child of the entry that has just been applied.
pub struct Child {
    pub id: GroupId,
    pub founders: Bytes,
    pub state: State,
}

impl State {
    /// It takes time in proportion to the table.
    pub(super) fn split(&mut self, Split { child, kept, given, founders }: &Split, puts: &mut Puts) {
        self.header.change_log.end_record(puts);
        if self.logs_changes {
            self.expiry_queue.add_records(puts);
        }
        if let Some(founders) = founders.clone().filter(|_| self.logs_changes) {
            self.child = Some(Box::new(Child { id: *child, founders, state: self.heir(*child, given) }));
        }
        self.counters.retain(|key| kept.has_key(key));
        for txn in Vec::from_iter(holders(&self.table).map(|holder| holder.txn.id)) {
            self.table.edit(txn, |edit| {
                let lost = edit.txn.locks.from(0).filter(|(_, lock)| is_among(lock, given));
                edit.release(&Vec::from_iter(lost.map(|(number, _)| number as u32)));
                edit.txn.counters.retain(|key| kept.has_key(key));
            });
        }
        (self.lineage.layout, self.lineage.slots) = (child + 1, Some(kept.clone()));
    }

    fn heir(&mut self, id: GroupId, slots: &Slots) -> State {
        let mut heir = self.fork();
        let first_record = self.header.change_log.records;
        heir.lineage = Lineage { layout: id + 1, slots: Some(slots.clone()), first_record, ..Lineage::default() };
        (heir.table, heir.carried) = (LockTable::new(self.table.step_bytes()), Default::default());
        heir.counters.retain(|key| slots.has_key(key));
        for holder in holders(&self.table) {
            let (txn, mut guest) =
                (holder.txn.id, TxnState { record: None, locks: Locks::default(), ..holder.clone() });
            guest.counters.retain(|key| slots.has_key(key));
            // Its primary needed no floor for a delta, since it chooses the timestamp.
            for key in guest.counters.iter() {
                let share = heir.counters.get(key).and_then(|counter| counter.share(txn)).copied();
                if let Some(share @ Share { delta: Some(_), floor: Timestamp::NONE, .. }) = share {
                    heir.counters.share(txn, key, None, Share { floor: holder.min_commit, ..share });
                }
            }
            heir.table.insert(guest, None);
            let moved = holder.locks.from(0).filter(|(_, lock)| is_among(lock, slots));
            heir.table.edit(txn, |edit| moved.for_each(|(_, lock)| edit.push(lock.clone())));
        }
        heir
    }
}

/// A resumer's note of a key that it has unlocked goes with that key too.
fn is_among(lock: &RowLock, slots: &Slots) -> bool {
    !matches!(lock.kind, Kind::Released) && slots.has_key(&lock.key)
}

fn holders(table: &LockTable) -> impl Iterator<Item = &TxnState> {
    (0..table.txns().end()).filter_map(|at| Some(&*table.txns().get(at)?.state))
}
