//! Finds a shard's oldest holders for operators, during a sweep that runs anyway.

use super::table::{LockTable, TxnState};
use leasehold_proto::{LeaseTime, TxnId};
use std::collections::BTreeSet;

const KEPT: usize = 10;

#[derive(Default)]
pub struct OldestHolders {
    so_far: BTreeSet<(LeaseTime, TxnId)>,
    found: BTreeSet<(LeaseTime, TxnId)>,
}

impl OldestHolders {
    pub fn visit(&mut self, holder: &TxnState) {
        let age = (holder.since, holder.txn.id);
        let is_among = self.so_far.len() < KEPT || self.so_far.last().is_some_and(|&youngest| age < youngest);
        if is_among && holder.verdict.is_none() && holder.locks.size().held + holder.counters.len() > 0 {
            self.so_far.insert(age);
            if self.so_far.len() > KEPT {
                self.so_far.pop_last();
            }
        }
    }

    /// Those of the last sweep stay if they are still the oldest, although this one may have skipped them.
    pub fn end_sweep(&mut self, table: &LockTable) {
        let earlier = std::mem::take(&mut self.found);
        earlier.into_iter().filter_map(|(_, txn)| table.get(txn)).for_each(|holder| self.visit(holder));
        self.found = std::mem::take(&mut self.so_far);
    }

    /// Oldest first. Some may have ended since.
    pub fn iter(&self) -> impl Iterator<Item = TxnId> {
        self.found.iter().map(|&(_, txn)| txn)
    }
}
