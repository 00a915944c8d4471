//! Carries out a verdict, on the primary's shard or any other.
//!
//! Invariant: no lock is cleared or rolled forward without the verdict, and no step is longer for a larger transaction.
//!
//! Most transactions go in the one effect that has their verdict. A large one stays in the table, decided, and
//! the leader clears a step's worth of it in each entry. Meanwhile only the intents of a commit still hold their
//! rows. Whoever needs one of those waits for it, so nobody sees that the commit is applied in parts.

use super::detach::detaching_resumer;
use super::verdict::{is_stand_in, stand_in};
use super::{Act, Effects, Snapshot, implicit_prepare, validate};
use crate::Result;
use crate::table::TxnState;
use crate::table::effect::{Change, List, Target, Values, Write};
use crate::waits::Until;
use leasehold_proto::*;
use rustc_hash::FxHashSet;

/// Gives its verdict to a transaction of this shard that has none.
pub(super) fn decide<'a>(s: &Snapshot, txn: TxnId, verdict: Verdict, values: Values<'a>, fx: &mut Effects<'a>) {
    fx.change(txn, finish(s, s.state.table.get(txn), verdict, true, values));
    if let Some(kin) = s.state.holds.decided_with(txn, verdict) {
        release_unlocked(s, txn, verdict, fx);
        fx.change(kin, finish(s, s.state.table.get(kin), verdict, true, Values::default()));
    }
}

/// Takes from a hold the keys that its resumer has unlocked before committing, or they would count as guard keys.
fn release_unlocked(s: &Snapshot, resumer: TxnId, verdict: Verdict, fx: &mut Effects) {
    let table = &s.state.table;
    let Some(hold) = s.state.holds.hold_of(resumer).and_then(|hold| table.get(hold)) else { return };
    let (Verdict::Committed(_), Some(resumer), None) = (verdict, table.get(resumer), hold.verdict) else { return };
    let unlocked: FxHashSet<&[u8]> = resumer.locks.unlocked().collect();
    if !unlocked.is_empty() {
        let locks = s.state.locks_once_divided(hold).filter(|(_, lock)| unlocked.contains(&*lock.key));
        fx.change(hold.txn.id, Change::Release { seq: 0, numbers: locks.map(|(number, _)| number as u32).collect() });
    }
}

/// From a coordinator. Without the values of the transaction's implicit prepares, the shard must ask the primary.
pub(super) fn request<'a>(
    s: &Snapshot,
    txn: TxnId,
    verdict: Verdict,
    carried: Option<&'a [Mutation]>,
    fx: &mut Effects<'a>,
) -> Act {
    let is_detached = matches!(verdict, Verdict::RolledBack { reason: AbortReason::Detached, .. });
    // A coordinator that gives up a detach makes up a rollback, although the primary may have accepted the detach.
    let may_be_wrong = !is_detached && !verdict.ends_hold() && s.state.heir_of(txn).is_some();
    match carried {
        _ if may_be_wrong || is_doubtful(s, txn, verdict) => fx.in_the_way.push(txn),
        None if may_lack_values(s.state.table.get(txn), verdict) => fx.in_the_way.push(txn),
        _ => resolve(s, txn, verdict, carried.unwrap_or_default(), fx),
    }
    Ok(Response::Done.into())
}

/// From a coordinator that has asked the primary for this shard.
pub fn brought<'a>(s: &Snapshot, txn: TxnId, fate: &'a Fate, fx: &mut Effects<'a>) {
    match *fate {
        Fate::Decided(verdict, _) if is_doubtful(s, txn, verdict) => fx.in_the_way.push(txn),
        Fate::NoneSince(since) if is_doubtful(s, txn, stand_in(since.0)) => fx.in_the_way.push(txn),
        Fate::Decided(verdict, ref values) => from_primary(s, txn, verdict, values, fx),
        Fate::CommitsAbove(at) => fx.promised = Some((txn, at)),
        Fate::NoneSince(since) => barred(s, txn, since.0, fx),
    }
}

/// Its primary says that it has no verdict from `since` on. A deposed leader may have asked, and known of a later arrival.
pub fn barred(s: &Snapshot, txn: TxnId, since: Timestamp, fx: &mut Effects) {
    if s.state.table.get(txn).is_some_and(|holder| holder.oldest >= since) {
        fx.unknown_holder = Some(since);
        from_primary(s, txn, stand_in(since), &[], fx);
    }
}

/// Whether this verdict is taken from the primary alone, and from no coordinator.
fn is_doubtful(s: &Snapshot, txn: TxnId, verdict: Verdict) -> bool {
    let Some(holder) = s.state.table.get(txn) else { return false };
    // The coordinator may have stood still while an unsafe recovery took the commit back.
    let may_be_lost = s.state.unsafe_recoveries.fences.contains_key(&holder.txn.primary)
        && matches!(verdict, Verdict::Committed(at) if s.state.unsafe_recoveries.outdate(at));
    // A limited certificate may speak for its hold, but not for a resumer that has none of its limits.
    let ended_with = s.state.holds.decided_with(txn, verdict).or_else(|| detaching_resumer(s, txn));
    let ends_stranger = ended_with.is_some_and(|kin| !txn.speaks_for(kin));
    may_be_lost || ends_stranger
}

/// If this leader is deposed and its successor has resolved a transaction, the primary may have dropped the values or
/// the verdict itself. So an answer that lacks either holds reads back.
pub fn from_primary<'a>(s: &Snapshot, txn: TxnId, verdict: Verdict, carried: &'a [Mutation], fx: &mut Effects<'a>) {
    let holder = s.state.table.get(txn);
    fx.holds_reads_back = holder.is_some_and(TxnState::awaits_verdict) && is_stand_in(verdict)
        || !carried.iter().any(|value| s.state.lineage.owns(&value.key)) && may_lack_values(holder, verdict);
    resolve(s, txn, verdict, carried, fx);
}

/// Whether the verdict alone may not say what becomes of the transaction's rows here.
fn may_lack_values(holder: Option<&TxnState>, verdict: Verdict) -> bool {
    matches!(verdict, Verdict::Committed(_)) && holder.is_some_and(TxnState::has_implicit_prepares)
}

/// Carries out another primary's verdict.
pub fn resolve<'a>(s: &Snapshot, txn: TxnId, verdict: Verdict, carried: &'a [Mutation], fx: &mut Effects<'a>) {
    let (table, holds) = (&s.state.table, &s.state.holds);
    let holder = table.get(txn);
    if holder.is_some_and(|holder| !holder.awaits_verdict()) {
        return;
    }
    // A later resumer has committed, so this one has ended. If it detached, its keys were held by this commit, and their next
    // holders must see that. A stand-in verdict leaves the hold all the keys that it can have had.
    if let Verdict::Committed(floor) = verdict
        && let Some(unheard) = detaching_resumer(s, txn)
    {
        let stand_in = Verdict::RolledBack { reason: AbortReason::NeverOpened, floor };
        fx.change(unheard, finish(s, table.get(unheard), stand_in, false, Values::default()));
    }
    let writes =
        holder.map(|holder| implicit_prepare::prepared_writes(s, holder, verdict, carried)).unwrap_or_default();
    // The implicit prepare and the verdict are durable, so a reader need not wait for this entry.
    fx.certain = if writes.len() == carried.len() { carried } else { &[] };
    fx.change(txn, finish(s, holder, verdict, false, Values { writes, ..Values::default() }));
    release_unlocked(s, txn, verdict, fx);
    match holds.decided_with(txn, verdict).and_then(|kin| table.get(kin)).filter(|kin| kin.awaits_verdict()) {
        Some(kin) => fx.change(kin.txn.id, finish(s, Some(kin), verdict, false, Values::default())),
        // Whoever waited for this one now waits for the other.
        None => fx.in_the_way.extend(holds.kin(txn)),
    }
}

/// In an unsafe recovery, writes those of a commit's carried values that the rows have not seen. Returns false if earlier locks are
/// in the way. Their transactions are decided, or about to be, and their writes come first.
pub fn without_implicit_prepares<'a>(
    s: &Snapshot,
    primary: GroupId,
    txn: TxnId,
    at: Timestamp,
    carried: &'a [Mutation],
    fx: &mut Effects<'a>,
) -> Result<bool> {
    if !s.state.table.is_indexed() || s.state.table.get(txn).is_some() {
        return Ok(false);
    }
    let mut writes = List::new();
    for Mutation { key, value, ttl, .. } in carried {
        let newest = s.rows.newest(key)?.map(|row| row.version);
        // A row that is absent may have been deleted since, if that is long enough ago.
        if newest.unwrap_or(s.state.header.retention.oldest) < at {
            let sharers = s.state.counters.get(key).into_iter().flat_map(|counter| counter.shares());
            fx.in_the_way.extend(s.state.table.find(key).map(|held| held.holder.txn.id));
            fx.in_the_way.extend(sharers.map(|(&sharer, _)| sharer));
            writes.push(Write {
                row: Target::Free(key, newest.unwrap_or_default()),
                value: value.as_deref(),
                ttl: *ttl,
            });
        }
    }
    if fx.in_the_way.is_empty() && !writes.is_empty() {
        fx.enter(s, Txn { id: txn, primary, lease_ms: limits::MIN_LEASE_MS }, s.cx.now);
        fx.change(txn, finish(s, None, Verdict::Committed(at), false, Values { writes, ..Values::default() }));
    }
    Ok(fx.in_the_way.is_empty())
}

/// One more step for a transaction that was too large to go with its verdict.
pub fn clear_step(s: &Snapshot, fx: &mut Effects) {
    if let Some(holder @ &TxnState { verdict: Some(verdict), .. }) = s.state.table.decided() {
        fx.change(holder.txn.id, finish(s, Some(holder), verdict, false, Values::default()));
    }
}

/// Holds back a request that would find a row held by a commit that is being applied, and would not wait in line for it.
pub(super) fn await_large_commit(s: &Snapshot, request: &Request) -> Act<()> {
    let is_unapplied = |key: &Key| s.state.table.find(key).is_some_and(|held| held.holder.verdict.is_some());
    let waits = matches!(request, Request::Lock(Lock { wait: Wait::InLine { .. }, .. }));
    let (locks, writes) = validate::rows_of(request);
    let mut keys = locks.iter().map(|(key, _)| key).chain(writes.iter().map(|write| &write.key));
    if s.state.table.decided().is_some() && !waits && keys.any(is_unapplied) {
        return Err(Until::Cleared.into());
    }
    Ok(())
}

fn finish<'a>(
    s: &Snapshot,
    holder: Option<&TxnState>,
    verdict: Verdict,
    store_verdict: bool,
    values: Values<'a>,
) -> Change<'a> {
    let keep = holder.map_or(0, |holder| s.state.table.last_step(holder)) as u32;
    Change::Finish { verdict, store_verdict, values, keep }
}
