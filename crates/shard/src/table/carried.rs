//! The values that commits have carried to their primary for other shards' implicit prepares.
//!
//! Invariant: they are kept until their shard has said that its log has the verdict, and go with the verdict until then.
//!
//! The coordinator usually delivers them itself, a moment after the commit. So they never reach the primary's state
//! store, and nothing acknowledges a single delivery: a few seconds later the primary asks the shard about all of them.

use super::LOCK_BYTES;
use super::budget::Shares;
use super::value_log::{Chunk, ValueLog};
use crate::Result;
use leasehold_machine::format;
use leasehold_proto::*;
use std::collections::BTreeMap;

/// Encoded lists of [`Mutation`]s, by the shard that they are for. The commit's timestamp follows each, unless an earlier
/// release wrote it.
#[derive(Clone, Default)]
pub struct Carried {
    values: BTreeMap<GroupId, ValueLog>,
    memory: Shares,
}

pub fn encode(writes: &[Mutation], at: Option<Timestamp>) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(writes.iter().map(|write| write.bytes() + 8).sum::<usize>() + 10);
    format::append(&writes, &mut bytes);
    at.into_iter().for_each(|at| _ = format::append(&at, &mut bytes));
    bytes
}

pub fn memory(bytes: usize) -> usize {
    LOCK_BYTES + bytes
}

impl Carried {
    pub fn memory(&self) -> &Shares {
        &self.memory
    }

    /// It has none for the shard yet.
    pub fn insert(&mut self, shard: GroupId, txn: TxnId, writes: &[u8]) {
        self.memory.change(txn, 0, memory(writes.len()));
        self.values.entry(shard).or_default().push(txn, writes);
    }

    pub fn remove(&mut self, shard: GroupId, txns: &[TxnId]) {
        if let Some(values) = self.values.get_mut(&shard) {
            values.remove(txns, |txn, bytes| self.memory.change(txn, memory(bytes), 0));
        }
    }

    fn encoded(&self, shard: GroupId, txn: TxnId) -> Option<&[u8]> {
        self.values.get(&shard)?.get(txn)
    }

    pub fn get(&self, shard: GroupId, txn: TxnId) -> Result<Vec<Mutation>> {
        self.encoded(shard, txn).map_or(Ok(Vec::new()), |mut writes| format::take(&mut writes))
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
        let (_, at): (Vec<Mutation>, _) = format::take(&mut self.encoded(shard, txn)?).ok()?;
        Some(at)
    }

    /// All the values as they are now, by shard.
    pub fn chunks(&self) -> Vec<(GroupId, Chunk)> {
        let logs = self.values.iter();
        logs.flat_map(|(&shard, values)| values.chunks().map(move |chunk| (shard, chunk))).collect()
    }

    pub fn has(&self, shard: GroupId, txn: TxnId) -> bool {
        self.encoded(shard, txn).is_some()
    }

    /// Those that have values for the shard.
    pub fn txns(&self, shard: GroupId) -> impl Iterator<Item = TxnId> {
        self.values.get(&shard).into_iter().flat_map(ValueLog::txns)
    }
}
