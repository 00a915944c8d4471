//! Tells a coordinator that its verdict is awaited.
//!
//! Invariant: whoever has locked or prewritten here for another primary, under this leader, is told once if its
//! transaction is or comes to be in somebody's way.
//!
//! Otherwise it may hold the verdict back for a moment, to share a packet with its next call. This is
//! only advice: if it is lost, the verdict comes that moment later.

use super::leader::Leader;
use crate::machine::{Caller, Output};
use leasehold_proto::{Notice, Txn, TxnId};

#[derive(Clone, Copy, Default)]
pub enum FlushHint {
    #[default]
    NoNeed,
    /// Nobody waits yet.
    Tell(Caller),
    /// Its coordinator has not called this leader yet.
    Awaited,
    Told,
}

impl Leader {
    /// The transaction has been given something here at this caller's request.
    pub fn hint_to(&mut self, txn: Txn, caller: Caller) {
        if txn.primary != self.id
            && let Some(holder) = self.state.table.get_mut(txn.id)
            && !matches!(holder.flush_hint, FlushHint::Told)
            && let FlushHint::Awaited = std::mem::replace(&mut holder.flush_hint, FlushHint::Tell(caller))
        {
            self.flush_hint(txn.id);
        }
    }

    /// The transaction is in somebody's way.
    pub fn flush_hint(&mut self, txn: TxnId) {
        let Some(holder) = self.state.table.get_mut(txn) else { return };
        holder.flush_hint = match holder.flush_hint {
            FlushHint::NoNeed | FlushHint::Awaited => FlushHint::Awaited,
            FlushHint::Told => FlushHint::Told,
            FlushHint::Tell(caller) => {
                self.out.immediate.push(Output::Notice(caller, Notice::Awaited { group: self.id, txn }));
                FlushHint::Told
            }
        };
    }
}
