//! The values that commits have carried to their primary for other shards' votes.
//!
//! Invariant: they are kept until their shard has said that its log has the verdict, and go with the verdict until then.
//!
//! The coordinator usually delivers them itself, a moment after the commit. So they never reach the primary's state
//! store, and nothing acknowledges a single delivery: a few seconds later the primary asks the shard about all of them.

use super::budget::Shares;
use super::{Blob, LOCK_BYTES};
use crate::format;
use crate::shard::Result;
use leasehold_proto::*;

/// Encoded lists of [`Mutation`]s, by the shard that they are for. The commit's timestamp follows each, unless an earlier
/// release wrote it.
#[derive(Clone, Default)]
pub struct Carried {
    values: imbl::OrdMap<(GroupId, TxnId), Blob>,
    memory: Shares,
}

pub fn encode(writes: &[Mutation], at: Option<Timestamp>) -> Blob {
    let mut bytes = Vec::with_capacity(writes.iter().map(|write| write.bytes() + 8).sum::<usize>() + 10);
    format::append(&writes, &mut bytes);
    at.into_iter().for_each(|at| format::append(&at, &mut bytes));
    bytes[..].into()
}

pub fn memory(writes: &[u8]) -> usize {
    LOCK_BYTES + writes.len()
}

impl Carried {
    pub fn memory(&self) -> &Shares {
        &self.memory
    }

    pub fn insert(&mut self, shard: GroupId, txn: TxnId, writes: Blob) {
        let added = memory(&writes);
        let replaced = self.values.insert((shard, txn), writes);
        self.memory.change(txn, replaced.as_deref().map_or(0, memory), added);
    }

    pub fn remove(&mut self, shard: GroupId, txn: TxnId) {
        if let Some(writes) = self.values.remove(&(shard, txn)) {
            self.memory.change(txn, memory(&writes), 0);
        }
    }

    pub fn get(&self, shard: GroupId, txn: TxnId) -> Result<Vec<Mutation>> {
        self.values.get(&(shard, txn)).map_or(Ok(Vec::new()), |writes| format::take(&mut &**writes))
    }

    /// All that `shard` may need. They are kept for its ancestor, if the commit was planned before its birth.
    /// It may have passed some of the keys on since.
    pub fn needed_by(&self, map: &ClusterMap, shard: GroupId, txn: TxnId) -> Result<Vec<Mutation>> {
        for ancestor in map.lineage(shard) {
            let mut values = self.get(ancestor, txn)?;
            values.retain(|value| ancestor == shard || map.owner(&value.key, shard + 1) == shard);
            if !values.is_empty() {
                return Ok(values);
            }
        }
        Ok(Vec::new())
    }

    pub fn committed_at(&self, shard: GroupId, txn: TxnId) -> Option<Timestamp> {
        let (_, at): (Vec<Mutation>, _) = format::take(&mut &**self.values.get(&(shard, txn))?).ok()?;
        Some(at)
    }

    pub fn into_values(self) -> impl Iterator<Item = ((GroupId, TxnId), Blob)> {
        self.values.into_iter()
    }

    pub fn has(&self, shard: GroupId, txn: TxnId) -> bool {
        self.values.contains_key(&(shard, txn))
    }

    /// Those that have values for the shard.
    pub fn txns(&self, shard: GroupId) -> impl Iterator<Item = TxnId> {
        let all = self.values.range((shard, TxnId { coordinator: 0, number: 0 })..);
        all.map_while(move |(&(to, txn), _)| (to == shard).then_some(txn))
    }
}
