//! The deadlines of the leases that have been renewed, kept together for each coordinator.
//!
//! Invariant: an open record has its deadline here exactly if its own is [`MOVED`].
//!
//! Every replica goes through every long transaction once in each heartbeat interval. In the table of
//! transactions each of those visits would miss the processor's cache. Here all that one heartbeat lists
//! lies side by side, and a transaction's own entry is read only by its first renewal. A short
//! transaction never comes here.

use super::effect::Record;
use super::state::TxnState;
use leasehold_proto::*;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// In place of a record's deadline. No lease clock reads zero.
const MOVED: LeaseTime = 0;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Lease {
    pub deadline: LeaseTime,
    pub ms: u32,
}

impl Lease {
    /// Counts the lease from `from`, and says whether that moved its end.
    pub fn renew(&mut self, from: LeaseTime) -> bool {
        let before = self.deadline;
        self.deadline = before.max(from.saturating_add(self.ms.into()));
        self.deadline > before
    }
}

/// By coordinator, and then by the transaction's number.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Deadlines(FxHashMap<u64, BTreeMap<u64, Lease>>);

impl Deadlines {
    pub fn of(&self, txn: TxnId, record: &Record) -> LeaseTime {
        let moved = || Some(self.0.get(&txn.coordinator)?.get(&txn.number)?.deadline);
        if record.deadline == MOVED { moved().unwrap_or(MOVED) } else { record.deadline }
    }

    /// The deadline of every open record.
    pub fn all<'a>(&'a self, txns: &'a FxHashMap<TxnId, Box<TxnState>>) -> impl Iterator<Item = (TxnId, LeaseTime)> {
        let first = txns.iter().filter_map(|(&txn, holder)| Some((txn, holder.record.as_ref()?.deadline)));
        let renewed = self.0.iter().flat_map(|(&coordinator, leases)| {
            leases.iter().map(move |(&number, lease)| (TxnId { coordinator, number }, lease.deadline))
        });
        first.filter(|&(_, deadline)| deadline != MOVED).chain(renewed)
    }

    /// Visits the lease of each of a coordinator's transactions, or `None` for one without an open record.
    pub fn visit(
        &mut self,
        txns: &mut FxHashMap<TxnId, Box<TxnState>>,
        coordinator: u64,
        numbers: &[u64],
        mut visit: impl FnMut(u64, Option<&mut Lease>),
    ) {
        let leases = self.0.entry(coordinator).or_default();
        for &number in numbers {
            if let Some(lease) = leases.get_mut(&number) {
                visit(number, Some(lease));
            } else if let Some(TxnState { txn, record: Some(record), .. }) =
                txns.get_mut(&TxnId { coordinator, number }).map(Box::as_mut)
            {
                let lease = Lease { deadline: std::mem::replace(&mut record.deadline, MOVED), ms: txn.lease_ms };
                visit(number, Some(leases.entry(number).or_insert(lease)));
            } else {
                visit(number, None);
            }
        }
        if leases.is_empty() {
            self.0.remove(&coordinator);
        }
    }

    pub fn forget(&mut self, holder: &TxnState) {
        let TxnId { coordinator, number } = holder.txn.id;
        if holder.record.as_ref().is_some_and(|record| record.deadline == MOVED)
            && let Some(leases) = self.0.get_mut(&coordinator)
        {
            leases.remove(&number);
            if leases.is_empty() {
                self.0.remove(&coordinator);
            }
        }
    }
}
