//! Tells a coordinator that its verdict is awaited.
//!
//! Invariant: whoever has prewritten here under this leader is told, once, if its transaction is or
//! comes to be in somebody's way.
//!
//! Otherwise it may hold the verdict back for a moment, to share a packet with its next call. This is
//! only advice: if it is lost, the verdict comes that moment later.

use super::leader::Leader;
use crate::machine::{Caller, Output};
use leasehold_proto::{Notice, TxnId};

#[derive(Clone, Copy, Default)]
pub enum FlushHint {
    #[default]
    NoNeed,
    /// Nobody waits yet.
    Tell(Caller),
    Awaited,
}

impl Leader {
    /// Another primary's transaction has prewritten values at this caller's request.
    pub fn prewritten_by(&mut self, txn: TxnId, caller: Caller) {
        let Some(holder) = self.state.table.get_mut(txn) else { return };
        if let FlushHint::Awaited = std::mem::replace(&mut holder.flush_hint, FlushHint::Tell(caller)) {
            self.flush_hint(txn);
        }
    }

    /// The transaction is in somebody's way.
    pub fn flush_hint(&mut self, txn: TxnId) {
        let Some(holder) = self.state.table.get_mut(txn) else { return };
        if let FlushHint::Tell(caller) = std::mem::replace(&mut holder.flush_hint, FlushHint::Awaited) {
            self.out.immediate.push(Output::Notice(caller, Notice::Awaited { group: self.id, txn }));
        }
    }
}
