//! Goes through all of a shard's transactions, a step at a time.

use super::table::{START, Slot, TXN_BYTES, Txns};
use leasehold_proto::TxnId;

#[derive(Default)]
pub struct Sweep {
    next: Option<TxnId>,
}

impl Sweep {
    pub fn begin(&mut self) {
        self.next = Some(START.0);
    }

    pub fn is_running(&self) -> bool {
        self.next.is_some()
    }

    /// A transaction that enters meanwhile may be missed.
    pub fn step(&mut self, txns: &Txns, mut visit: impl FnMut(TxnId, &Slot)) {
        let Some(first) = self.next else { return };
        let mut rest = txns.slots.range(first..);
        rest.by_ref().take(txns.step_bytes.div_ceil(TXN_BYTES)).for_each(|(&txn, slot)| visit(txn, slot));
        self.next = rest.next().map(|(&txn, _)| txn);
    }
}
