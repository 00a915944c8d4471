//! Refuses an operation that its certificate does not allow, before anything is sent for it.
//!
//! Nodes judge each request for themselves. But a gateway's requests carry its own certificate, so this is what holds
//! its applications to theirs. The match lists every operation, so that a new one does not compile until it is judged.

use crate::Op;
use leasehold_proto::{Forbidden, Permissions};

pub(crate) fn check(op: &Op, permissions: &Permissions) -> Result<(), Forbidden> {
    match op {
        // Each write was judged as it was buffered.
        Op::StartTs | Op::StartAt(_) | Op::Commit { wait: _ } | Op::Rollback | Op::GiveBack => Ok(()),
        Op::Available(key) => permissions.read(key),
        Op::Get(keys) => keys.iter().try_for_each(|key| permissions.read(key)),
        Op::Scan { start, end, limit: _, order: _ } | Op::Page { start, end, limit: _, order: _ } => {
            permissions.read_range(start, end.as_deref())
        }
        Op::Lock { keys, wait: _ } | Op::SkipLocked { keys, limit: _ } => {
            permissions.write(keys.iter().map(|(key, _)| key))
        }
        Op::LockFirst(offers) => permissions.write(offers.keys()),
        Op::Unlock(keys) | Op::Prelock { keys, strength: _, wait: _ } => permissions.write(keys),
        Op::Take { key, amount: _, wait: _ } => permissions.write([key]),
        Op::Resume(handle) | Op::Extend { handle, ttl: _ } | Op::Restart(handle) => permissions.act(handle.txn, []),
        Op::Token => permissions.write([]),
        Op::Detach { publish, ttl: _, secret: _, wait: _ } => permissions.write(publish.keys()),
        // The hold is judged once it is known.
        Op::FindHold(key) => permissions.write([key]),
        Op::Outcome(token) => token.txns().try_for_each(|txn| permissions.observe(txn)),
        Op::Settle(token) => token.txns().try_for_each(|txn| permissions.act(txn, [])),
        Op::Raw { request, group: _, layout: _ } => permissions.check(request),
    }
}
