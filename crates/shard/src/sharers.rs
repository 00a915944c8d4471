//! Finds a run's [attempts](crate::actions) among those who have shares in counters. A sold-out counter has too many to go through.

use super::table::TxnState;
use super::table::state::State;
use leasehold_proto::TxnId;
use std::collections::BTreeSet;

/// Each with its run. After a split some have left the table.
pub struct Sharers(BTreeSet<(u64, TxnId)>);

fn entry(holder: &TxnState) -> Option<(u64, TxnId)> {
    Some((holder.attempt.filter(|_| !holder.counters.is_empty())?.random, holder.txn.id))
}

impl Sharers {
    pub fn new(State { table, counters, .. }: &State) -> Sharers {
        let slots = (0..table.txns().end()).take_while(|_| !counters.is_empty()).filter_map(|at| table.txns().get(at));
        Sharers(slots.filter_map(|slot| entry(&slot.state)).collect())
    }

    /// It may have got a share, or its nonce.
    pub fn note(&mut self, holder: &TxnState) {
        self.0.extend(entry(holder));
    }

    pub fn forget(&mut self, holder: &TxnState) {
        holder.attempt.into_iter().for_each(|attempt| _ = self.0.remove(&(attempt.random, holder.txn.id)));
    }

    pub fn of(&self, run: u64) -> impl Iterator<Item = TxnId> {
        let rest = self.0.range((run, TxnId { coordinator: 0, number: 0 })..);
        rest.take_while(move |(of, _)| *of == run).map(|&(_, txn)| txn)
    }
}
