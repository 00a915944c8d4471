//! Divides a shard's state at a split.
//!
//! Invariant: every lock, counter and debt goes to the one shard that owns its key, and no record moves.
//!
//! Ann's record is here, and she holds two seats, one of which moves. The child is a copy of this state, in which Ann is
//! another primary's transaction with that one seat. Here that lock is released. Both know her sequence number and her hold,
//! and both get her verdict. The table is [divided in steps](super::division).

use super::LockTable;
use super::codec::{self, Reader};
use super::division::Division;
use super::effect::{self, Effect};
use super::state::State;
use crate::mvcc::versions::Puts;
use leasehold_machine::birth::Birth;
use leasehold_machine::format::{self, Stored};
use leasehold_proto::format::Since;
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
    /// Each half keeps of a hold only its own keys, and their part of the reserved memory. With none, only a record stays.
    pub trims_holds: Since<7, bool>,
}

/// The child of the entry that has just been applied.
pub struct Child {
    pub id: GroupId,
    pub founders: Bytes,
    pub state: State,
}

/// The child that a shard's log entry splits off. It reads the whole entry.
pub fn child_in(entry: &[u8]) -> Option<GroupId> {
    let Ok(Stored::Current(body)) = format::stored(entry) else { return None };
    let mut reader = Reader::new(effect::split_txns(body.rest).ok()?.0.get(size_of::<LeaseTime>()..)?);
    while let [first, rest @ ..] = reader.rest {
        if *first == codec::NEXT_TXN {
            reader.rest = rest;
        } else if codec::take(&mut reader).is_some() {
            reader.check().ok()?;
        } else if let Effect::Split(split) = format::take(&mut reader.rest).ok()? {
            return Some(split.child);
        }
    }
    None
}

impl State {
    pub(super) fn split(&mut self, split: &Split, puts: &mut Puts) {
        // A leader waits for this, but a replica that catches up may not have had the time.
        self.finish_division();
        self.header.change_log.end_record(puts);
        if self.logs_changes {
            self.expiry_queue.add_records(puts);
        }
        self.upkeep.iter_mut().for_each(|upkeep| upkeep.owed.has_split = true);
        if let Some(founders) = split.founders.clone().filter(|_| self.logs_changes) {
            self.child = Some(Box::new(Child { id: split.child, founders, state: self.heir(split) }));
        }
        (self.lineage.layout, self.lineage.slots) = (split.child + 1, Some(split.kept.clone()));
        self.debts.keep_only(&split.kept);
        self.division = Some(Division::new(&split.kept, split.trims_holds.0, None));
        self.divide_step();
    }

    fn heir(&self, Split { child, given, trims_holds, .. }: &Split) -> State {
        let mut heir = self.with_table(LockTable::new(self.table.step_bytes()));
        let first_record = self.header.change_log.records;
        heir.lineage = Lineage { layout: child + 1, slots: Some(given.clone()), first_record, ..Lineage::default() };
        heir.carried = Default::default();
        heir.debts.keep_only(given);
        // Its leader is to serve as soon as the table is whole.
        heir.table.index_step();
        heir.division = Some(Division::new(given, trims_holds.0, Some(self.table.txns().clone())));
        heir.divide_step();
        heir
    }
}
