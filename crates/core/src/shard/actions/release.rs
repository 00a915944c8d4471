//! Gives back locks whose rows the application never saw.
//!
//! Invariant: a release clears only what requests with lower sequence numbers were granted, and no intent.

use super::{Act, Effects, Outcome, Snapshot};
use crate::shard::table::counters::Share;
use crate::shard::table::effect::Change;
use crate::shard::table::{Slot, TXN_BYTES};
use leasehold_proto::*;

pub fn release<'a>(s: &Snapshot, release: &'a Release, slot: Option<&Slot>, fx: &mut Effects<'a>) -> Act {
    let &Release { txn, seq, ref keys, ref shares } = release;
    fx.leaves = s.queues.waiter(txn.id).filter(|waiter| waiter.request.seq < seq).map(|_| txn.id);
    match slot {
        None if txn.primary == s.shard => return Ok(Response::Done.into()),
        None if !s.has_room(txn.id, 0, TXN_BYTES, false) => return Ok(Outcome::Ignore),
        // Even with nothing to release, the number must be kept to turn a late lock request away.
        None => _ = fx.enter(s, txn, s.cx.now),
        Some(_) => {}
    }
    let held = keys.iter().filter_map(|key| s.state.table.held_by(txn.id, key));
    let numbers = held.filter(|own| own.lock.seq < seq && !own.lock.has_intent()).map(|own| own.number).collect();
    fx.change(txn.id, Change::Release { seq, numbers });
    for (key, keep) in shares {
        let Some(share) = s.graph().share(txn.id, key).filter(|it| it.seq < seq && it.delta.is_none()) else {
            continue;
        };
        let lower =
            |keep| Change::Share { key, stored: None, share: Share { reserved: share.reserved.min(keep), ..share } };
        fx.change(txn.id, keep.map_or(Change::Unshare { key }, lower));
    }
    Ok(Response::Done.into())
}
