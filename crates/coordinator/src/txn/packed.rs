//! A transaction whose writes are [packed](PackedRows).
//!
//! Invariant: it has its rows in one form at a time.
//!
//! They go to their shard as they are, in one request. If they have no one shard, or one of them is locked, they
//! become ordinary writes. Those for a [closed](PackedWrites::closed_by) shard fail as blocked instead, since it checks only
//! packed rows.

use super::Transaction;
use crate::Error;
use crate::world::World;
use leasehold_proto::*;

impl Transaction {
    pub fn pack(&mut self, PackedWrites { rows, deadline, closed_by }: PackedWrites) -> Result<(), Error> {
        self.check_usable()?;
        if self.options.permissions().is_limited() {
            return Err(Error::Forbidden("this needs an operator's certificate".into()));
        }
        (self.packed, self.deadline, self.closed_by) = (Some(Box::new(rows)), deadline, closed_by.0);
        let is_blind = self.start_ts == Timestamp::NONE && self.identity.is_none() && self.written().next().is_none();
        if is_blind { Ok(()) } else { self.unpack() }
    }

    /// The one shard of its packed rows.
    pub fn packed_shard(&self, world: &World) -> Option<GroupId> {
        let mut shards = self.packed.as_ref()?.keys().map(|key| world.router.map.shard_of(key));
        shards.next().filter(|&first| shards.all(|shard| shard == first))
    }

    pub fn packed_writes(&self) -> Option<Box<PackedWrites>> {
        let rows = self.packed.as_deref()?.clone();
        Some(Box::new(PackedWrites { rows, deadline: self.deadline, closed_by: format::Since(self.closed_by) }))
    }

    /// An ordinary write replaces no version above its start timestamp.
    pub fn check_deadline(&self) -> Result<(), Error> {
        if self.deadline.is_some_and(|deadline| self.start_ts > deadline) { Err(Error::TooOld) } else { Ok(()) }
    }

    pub fn unpack(&mut self) -> Result<(), Error> {
        if self.closed_by.is_some() {
            return Err(Error::RolledBack(AbortReason::Blocked));
        }
        let Some(rows) = self.packed.take() else { return Ok(()) };
        let owned = |bytes| rows.0.slice_ref(bytes);
        rows.iter().try_for_each(|row| {
            let key = owned(row.key);
            self.set_ttl(key.clone(), row.ttl);
            self.add_write(key, row.value.map(owned))
        })
    }
}
