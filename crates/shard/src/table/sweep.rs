//! Goes through all of a shard's transactions, a step at a time.

use super::{Slot, TXN_BYTES, Txns};

#[derive(Default)]
pub struct Sweep {
    next: Option<u32>,
}

impl Sweep {
    pub fn begin(&mut self) {
        self.next = Some(0);
    }

    pub fn is_running(&self) -> bool {
        self.next.is_some()
    }

    /// A transaction that enters meanwhile may be missed.
    pub fn step(&mut self, txns: &Txns, mut visit: impl FnMut(&Slot)) {
        let Some(first) = self.next else { return };
        let mut rest = (first..txns.end()).filter_map(|at| Some((at, txns.get(at)?)));
        rest.by_ref().take(txns.step_bytes.div_ceil(TXN_BYTES)).for_each(|(_, slot)| visit(slot));
        self.next = rest.next().map(|(at, _)| at);
    }
}
