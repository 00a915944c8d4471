//! Gives back locks before the verdict: those of a call that has failed, and those that the application unlocks.
//!
//! Invariant: a release clears only what requests with lower sequence numbers were granted, and no intent.
//!
//! A resumer takes nothing from its hold, which must be whole if it is given back. It notes the hold's keys that it unlocks,
//! and the hold loses them with the verdict that it has detached, unless it has locked them again.

use super::{Act, Effects, Outcome, Snapshot};
use crate::table::counters::Share;
use crate::table::effect::Change;
use crate::table::{Blob, LOCK_BYTES, Slot, TXN_BYTES};
use leasehold_proto::*;

pub fn release<'a>(s: &Snapshot, release: &'a Release, slot: Option<&Slot>, fx: &mut Effects<'a>) -> Act {
    let &Release { txn, seq, ref keys, ref shares, unlock } = release;
    fx.leaves = s.queues.waiter(txn.id).filter(|waiter| waiter.request.seq < seq).map(|_| txn.id);
    fx.releases = Some(release);
    let hold = s.state.holds.hold_of(txn.id).filter(|_| unlock.is_some());
    let of_hold = keys.iter().filter(|key| hold.is_some_and(|hold| s.state.table.held_by(hold, key).is_some()));
    let of_hold = Vec::from_iter(of_hold.map(|key| Blob::from(&key[..])));
    let noted = of_hold.iter().map(|key| LOCK_BYTES + key.len()).sum();
    match slot {
        _ if noted > 0 && !s.has_room(txn.id, 0, noted, false) => return Ok(Outcome::Ignore),
        None if txn.primary == s.shard => return Ok(Response::Done.into()),
        None if !s.has_room(txn.id, 0, TXN_BYTES, false) => return Ok(Outcome::Ignore),
        // Even with nothing to release, the number must be kept to turn a late lock request away.
        None => _ = fx.enter(s, txn, s.cx.now),
        Some(_) => {}
    }
    let held = keys.iter().filter_map(|key| s.state.table.held_by(txn.id, key));
    let numbers = held.filter(|own| own.lock.seq < seq && !own.lock.has_intent()).map(|own| own.number).collect();
    fx.change(txn.id, Change::Release { seq, numbers });
    if let Some(Unlock { start_ts, .. }) = unlock {
        fx.read_at = start_ts;
        fx.change(txn.id, Change::Unlock { start_ts, of_hold });
    }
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
