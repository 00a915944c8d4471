//! Lets a later attempt at some work end an earlier one that is in its way.
//!
//! Invariant: no request is refused, made to skip a row or put in line because of an earlier attempt of its own run. And no
//! transaction is ended but by a later attempt of its run, under the same prefixes.
//!
//! Ann takes the last ticket, and her gateway dies with the answer. She asks again through another, with the same run and a
//! higher attempt. The counter is short, but by her own reservation, so that is rolled back. Only its primary can do so. If
//! that is another shard, her new coordinator is told to ask it, and the request waits here for the verdict.
//!
//! A later attempt looks at those in its way, so only [sharers](crate::sharers) are indexed by run. It does not look again while it stands in line, so
//! an earlier one that comes for its rows meanwhile is refused.

use super::{Act, Effects, Outcome, Snapshot, counter, validate, verdict};
use crate::table::Slot;
use crate::table::effect::Change;
use crate::waits::Until;
use leasehold_machine::timing::MS;
use leasehold_proto::*;
use rustc_hash::FxHashSet;

/// A request that waits is served again this often. That repeats the notice, or finds that the request has been given up.
const LOOK_AGAIN: u64 = 500 * MS;

/// Logs the nonce of a transaction that these effects give something, unless the shard has it. A release brings none.
pub(super) fn name(s: &Snapshot, txn: TxnId, terms: Terms, fx: &mut Effects) {
    if let Some(attempt) = terms.attempt
        && let Some(first) = fx.changes.iter().position(|(id, _)| *id == txn)
    {
        let enters = matches!(fx.changes[first].1, Change::Enter { .. });
        if enters || s.state.table.get(txn).is_some_and(|holder| holder.attempt.is_none()) {
            fx.changes.insert(first + usize::from(enters), (txn, Change::Attempt(attempt)));
        }
    }
}

pub(super) fn end_earlier(s: &Snapshot, request: &Request, slot: Option<&Slot>, fx: &mut Effects) -> Act<()> {
    // A commit has no terms.
    let own = validate::terms_of(request).map_or(slot.and_then(|it| it.state.attempt), |(_, terms)| terms.attempt);
    let Some((own, txn)) = own.zip(validate::txn_of(request)) else { return Ok(()) };
    let is_same_scope = |other: Txn| txn.id.speaks_for(other.id) && other.id.speaks_for(txn.id);
    let is_earlier = |other: Txn, attempt: Option<Nonce>| {
        attempt.is_some_and(|it| it.random == own.random && it.attempt < own.attempt) && is_same_scope(other)
    };
    let (keys, writes) = validate::rows_of(request);
    let locks = keys.iter().map(|(key, expect)| (key, expect.share().is_some()));
    let rows = locks.chain(writes.iter().map(|write| (&write.key, write.delta.is_some())));
    let waiting = || s.queues.attempts_of(own.random).map(|waiter| &waiter.request);
    let common_row = |request: &Lock| {
        let keys = FxHashSet::from_iter(request.keys.iter().map(|(key, _)| key));
        rows.clone().map(|(key, _)| key).find(|key| keys.contains(key))
    };

    let is_later = |it: &&Lock| it.terms.attempt.is_some_and(|it| it.attempt > own.attempt) && is_same_scope(it.txn);
    // A commit's refusal would have to be a verdict.
    if let Request::Lock(_) = request
        && let Some((key, later)) = waiting().filter(is_later).find_map(|it| Some((common_row(it)?, it.txn.id)))
    {
        return Err(Outcome::Advice(s.blocked(key, later)));
    } else if own.attempt == 0 {
        return Ok(());
    }

    let blockers =
        rows.clone().flat_map(|(key, shares)| s.graph().blockers(txn.id, key, shares, s.state.table.find(key)));
    let holders =
        blockers.chain(counter::debtors(s, request, txn.id, own.random)).filter_map(|it| s.state.table.get(it));
    let holder = holders.filter(|it| it.verdict.is_none()).find(|it| is_earlier(it.txn, it.attempt)).map(|it| it.txn);
    let waiter =
        || waiting().find(|it| is_earlier(it.txn, it.terms.attempt) && common_row(it).is_some()).map(|it| it.txn);
    let Some(earlier) = holder.or_else(waiter) else { return Ok(()) };

    if earlier.primary == s.shard {
        verdict::roll_back(s, earlier.id, AbortReason::Requested, Timestamp::NONE, fx);
        return Err(Outcome::Again);
    }
    fx.in_the_way.push(earlier.id);
    Err(Until::EarlierAttempt { txn: earlier, until: s.cx.micros + LOOK_AGAIN }.into())
}
