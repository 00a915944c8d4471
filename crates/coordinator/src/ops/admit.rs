//! Refuses a transaction's first operation at the gate.
//!
//! Invariant: only a transaction that has nothing in the store is refused here, and nothing is sent for it.

use crate::txn::{Phase, Transaction};
use crate::world::World;
use crate::*;
use leasehold_proto::shed::{Priority, Shed};
use leasehold_proto::*;

pub(super) fn check(op: &Op, txn: &mut Transaction, world: &mut World) -> Result<(), Error> {
    crate::permit::check(op, txn.options.permissions())?;
    if let Op::Raw { request, .. } = op {
        within("a range's bound", request.longest_bound(), limits::MAX_BOUND_BYTES)?;
    }
    let (router, map) = (&world.router, &world.router.map);
    if router.admits_all() || txn.phase != Phase::Fresh || txn.start_ts != Timestamp::NONE {
        return Ok(());
    }
    let at = |key: &Key| router.shed(map.shard_of(key));
    let shed = match op {
        Op::Get(keys) => keys.iter().filter(|key| txn.known(key).is_none()).map(at).reduce(Shed::max),
        Op::Scan { start, end, .. } | Op::Page { start, end, .. } => match map.shard_of_range(start, end.as_deref()) {
            Some(shard) => Some(router.shed(shard)),
            None => map.born().map(|shard| router.shed(shard)).reduce(Shed::max),
        },
        Op::Lock { keys, .. } => keys.iter().map(|(key, _)| at(key)).reduce(Shed::max),
        Op::SkipLocked { keys, limit } => keys.iter().take(*limit).map(|(key, _)| at(key)).reduce(Shed::max),
        Op::LockFirst(offers) => offers.group(0).map(|(key, _)| at(key)).reduce(Shed::max),
        Op::Take { key, .. } => Some(at(key)),
        Op::Token | Op::Commit { .. } => txn.written().map(at).reduce(Shed::max),
        Op::StartTs
        | Op::Unlock(_)
        | Op::Rollback
        | Op::GiveBack
        | Op::Detach { .. }
        | Op::Resume(_)
        | Op::Extend { .. }
        | Op::Outcome(_)
        | Op::Settle(_)
        | Op::Raw { .. } => None,
    };
    let Some(shed) = shed else { return Ok(()) };
    let priority = match op {
        Op::Get(_) | Op::Scan { .. } | Op::Page { .. } => world.router.next_priority(),
        _ => Priority::of(*txn.admitted_as.insert(world.next_txn(&txn.options))),
    };
    if !shed.refuses(priority) {
        return Ok(());
    }
    // The next try draws another priority.
    (txn.admitted_as, _) = (None, world.router.next_id());
    if let Op::Commit { .. } = op {
        txn.phase = Phase::Ending;
    }
    Err(Error::Overloaded)
}
