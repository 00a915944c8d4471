//! Holds a transaction's first operation back, or refuses it, while its shards have no room.
//!
//! Invariant: only a transaction that has nothing in the store is refused here, and nothing is sent for it.

use crate::router::Turn;
use crate::txn::{Phase, Transaction};
use crate::world::World;
use crate::*;
use leasehold_proto::shed::Priority;
use leasehold_proto::*;

/// A call that waits for no longer than this is told soon enough that a hot row's queue is too long for it.
const SHORT_WAIT: Micros = 4_000 * MS;

pub(crate) fn holds_back(op: &mut Op, txn: &mut Transaction, world: &mut World) -> bool {
    let shards = shards_to_enter(op, txn, world);
    if shards.is_empty() || refusal(op, &shards, txn, world).is_some() {
        return false;
    }
    let (handle, now, give_up_at) = (txn.handle, world.now(), world.give_up_at());
    if world.router.holds_back(handle, &shards, give_up_at) {
        return true;
    }
    let Op::Lock { keys, wait: wait @ SHORT_WAIT.. } = op else { return false };
    let is_paced = world.router.paces(handle, keys, give_up_at);
    if let (false, Some(Turn::Begins(since))) = (is_paced, world.router.turn_of(handle)) {
        *wait = wait.saturating_sub(now - since).max(1);
    }
    is_paced
}

pub(super) fn check(op: &Op, txn: &mut Transaction, world: &mut World) -> Result<(), Error> {
    crate::permit::check(op, txn.options.permissions())?;
    if let Op::Raw { request, .. } = op {
        within("a range's bound", request.longest_bound(), limits::MAX_BOUND_BYTES)?;
    }
    let shards = shards_to_enter(op, txn, world);
    if shards.is_empty() {
        return Ok(());
    }
    let Some(refusal) = refusal(op, &shards, txn, world) else { return Ok(()) };
    // The next try draws another priority.
    (txn.admitted_as, _) = (None, world.router.next_id());
    if let Op::Commit { .. } = op {
        txn.phase = Phase::Ending;
    }
    Err(Error::overloaded(refusal))
}

/// Whether a first call that starts over would stand behind others, in its primary's window.
pub(super) fn is_crowded_out(txn: &Transaction, world: &World) -> bool {
    let primary = txn.identity.as_ref().filter(|it| !it.opened && txn.phase == Phase::Fresh).map(|it| it.txn.primary);
    primary.is_some_and(|primary| world.router.is_window_full(primary))
}

/// Such a call goes back to the gate, where it needs no lease.
pub(super) fn holds_back_again(txn: &Transaction, world: &mut World, primary: GroupId) -> Result<bool, Error> {
    match world.router.turn_of(txn.handle) {
        Some(Turn::IsRefused(refusal)) => Err(Error::overloaded(refusal)),
        _ => Ok(world.router.holds_back(txn.handle, &[primary], world.give_up_at())),
    }
}

fn refusal(op: &Op, shards: &[GroupId], txn: &mut Transaction, world: &mut World) -> Option<(GroupId, Overload)> {
    let priority = match op {
        Op::Get(_) | Op::Scan { .. } | Op::Page { .. } | Op::Available(_) => world.router.next_priority(),
        _ => Priority::of(*txn.admitted_as.get_or_insert_with(|| world.next_txn(&txn.options))),
    };
    match world.router.turn_of(txn.handle) {
        Some(Turn::IsRefused(refusal)) => Some(refusal),
        _ => shards.iter().find_map(|&shard| Some((shard, world.router.refuses(shard, priority)?))),
    }
}

/// None unless the transaction is new, and some shard is short of room.
fn shards_to_enter(op: &Op, txn: &Transaction, World { router, .. }: &World) -> Vec<GroupId> {
    if router.admits_all() || txn.phase != Phase::Fresh || txn.start_ts != Timestamp::NONE {
        return Vec::new();
    }
    let at = |key: &Key| router.map.shard_of(key);
    match op {
        Op::Get(keys) => keys.iter().filter(|key| txn.known(key).is_none()).map(at).collect(),
        Op::Scan { start, end, .. } | Op::Page { start, end, .. } => {
            router.map.shard_of_range(start, end.as_deref()).map_or_else(|| router.map.born().collect(), |it| vec![it])
        }
        Op::Lock { keys, .. } => keys.iter().map(|(key, _)| at(key)).collect(),
        Op::Prelock { keys, .. } => keys.iter().map(at).collect(),
        Op::SkipLocked { keys, limit } => keys.iter().take(*limit).map(|(key, _)| at(key)).collect(),
        Op::LockFirst(offers) => offers.group(0).map(|(key, _)| at(key)).collect(),
        Op::Take { key, .. } | Op::Available(key) => vec![at(key)],
        Op::Commit { .. } if let Some(rows) = &txn.packed => {
            Vec::from_iter(rows.keys().next().map(|key| router.map.shard_of(key)))
        }
        Op::Token | Op::Commit { .. } => txn.written().map(at).collect(),
        Op::StartTs
        | Op::StartAt(_)
        | Op::Unlock(_)
        | Op::Rollback
        | Op::GiveBack
        | Op::Detach { .. }
        | Op::Resume(_)
        | Op::FindHold(_)
        | Op::Extend { .. }
        | Op::Restart(_)
        | Op::Outcome(_)
        | Op::Settle(_)
        | Op::Raw { .. } => Vec::new(),
    }
}
