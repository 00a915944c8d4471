//! Keeps a transaction while no coordinator has it, and lends it to whoever knows its secret.
//!
//! Invariant: until its time is up a hold can commit, and only a verdict that somebody asked for ends it.
//!
//! Ann's web server detaches her checkout for 30 s. Each shard first keeps what the commit will need. The record then keeps
//! what that coordinator knew, and the lease ends in 30 s whatever heartbeats come. A webhook on another server resumes it,
//! which opens a transaction of its own, with a new snapshot, beside the [hold](crate::table::holds).
//! That server dies, and its transaction expires like
//! any other. The hold is untouched, and the webhook's retry commits both.
//!
//! A resumer that detaches prepares under its own name. Its verdict, if that is [`AbortReason::Detached`], gives all it has
//! to the hold. So a shard where it has prepared takes no rollback of it that a coordinator may have made up.

use super::verdict::{self, TxnStatus};
use super::{Act, Effects, NO_MEMORY, Outcome, Snapshot, counter, invalid, publish, resolve, validate};
use crate::lease::{counts_from, is_stale};
use crate::table::counters::SHARE_BYTES;
use crate::table::effect::{Change, Prepared, Record};
use crate::table::holds::Detached;
use crate::table::{LOCK_BYTES, Slot, TXN_BYTES, TxnState, published};
use crate::waits::{Call, Until};
use leasehold_proto::limits::MAX_DETACHED_BYTES;
use leasehold_proto::*;

pub fn prepare<'a>(
    s: &Snapshot,
    call: &Call,
    prepare: &'a Prepare,
    waited: Option<Until>,
    slot: Option<&Slot>,
    fx: &mut Effects<'a>,
) -> Act {
    let (&Prepare { txn, terms, ref rows, writes, write_bytes, ttl_ms, nets, .. }, table) = (prepare, &s.state.table);
    if txn.primary == s.shard {
        verdict::status_of(s, txn.id, slot)?.require_open()?;
    }
    if slot.is_none() {
        return Ok(if rows.is_empty() && writes == 0 { Response::Done } else { Response::LockLost }.into());
    } else if matches!(waited, Some(Until::Paid { has_prepared: true })) && publish::is_repeat(s, prepare) {
        return Ok(publish::done(s, prepare).into());
    }
    publish::await_order(s, call, prepare, waited.as_ref())?;
    let hold = Txn { id: terms.resumes.map_or(txn.id, |turn| turn.hold), ..txn };
    let deltas = counter::check_deltas(s, txn.id, rows, fx)?;
    let is_held = |key: &Key| table.held_by(txn.id, key).or_else(|| table.held_by(hold.id, key)).is_some();
    if rows.iter().any(|row| row.delta.is_none() && !is_held(&row.key)) {
        return Err(Response::LockLost.into());
    }
    let needed = TXN_BYTES + writes as usize * LOCK_BYTES.max(SHARE_BYTES) + write_bytes as usize;
    let reserved = |txn: Txn| table.get(txn.id).map_or(0, TxnState::reserved);
    let more = needed.saturating_sub(reserved(txn) + if hold == txn { 0 } else { reserved(hold) });
    if more > 0 && !s.has_room(hold.id, 0, more, true) {
        return Err(NO_MEMORY);
    }
    let publishes = publish::judge(s, prepare, hold.id, fx)?;
    let owes_rows = matches!(publishes, Some(Change::Publish(_)));
    if let (None, Some(turn)) = (table.get(hold.id), terms.resumes) {
        // Only the resumer has used this shard so far. From here on the two are kin.
        fx.enter(s, hold, s.cx.now);
        if txn.primary != s.shard && s.state.holds.kin(txn.id).is_none() {
            fx.change(txn.id, Change::Resumes { hold: hold.id, turn: turn.number, nonce: None });
        }
    }
    counter::keep(s, txn.id, &deltas, nets.0, fx);
    publishes.into_iter().for_each(|change| fx.change(txn.id, change));
    fx.change(txn.id, Change::Prepare(Prepared { bytes: reserved(txn) + more, ttl_ms }));
    if txn.primary != s.shard {
        // Its resumers prewrite, so readers need not ask about its implicit prepares.
        fx.change(txn.id, Change::Demote);
    }
    Ok(if owes_rows { Until::Paid { has_prepared: true }.into() } else { publish::done(s, prepare).into() })
}

pub fn detach<'a>(s: &Snapshot, detach: &'a Detach, fx: &mut Effects<'a>) -> Act {
    let &Detach { txn, seq, reading, ttl_ms, start_ts, part, ref saved, secret, ref published } = detach;
    verdict::status(s, txn.id)?.require_open()?;
    let holder = s.state.table.get(txn.id).expect("it is open");
    if seq == holder.seq || secret.is_some() && holder.detached().is_some_and(|it| it.secret == secret) {
        return Ok(Response::Done.into());
    } else if seq < holder.seq {
        return Ok(Outcome::Ignore);
    }
    let earlier = holder.detached().filter(|_| part > 0).map_or(0, Detached::bytes);
    let in_turn = part == 0 || holder.detached().is_some_and(|it| it.saved.len() == part as usize);
    if holder.has_no_owner() || holder.min_commit != Timestamp::NONE || !in_turn {
        return Err(invalid("the transaction is detached or committing"));
    }
    validate::at_most("bytes detached", earlier + saved.len(), MAX_DETACHED_BYTES).map_err(invalid)?;
    let rows = published::rows(&published.0);
    if is_stale(txn.lease_ms, reading, s.cx.now) {
        return Err(Response::Stale.into());
    } else if !s.has_room(txn.id, 0, saved.len() + published::memory(&rows), true) {
        return Err(NO_MEMORY);
    }
    fx.change(txn.id, Change::Save { seq, part, saved });
    let Some(secret) = secret else { return Ok(Response::Done.into()) };
    if !rows.is_empty() {
        fx.change(txn.id, Change::SaveRows(format::New(rows)));
    }
    let deadline = counts_from(txn.lease_ms, reading, s.cx.now) + u64::from(ttl_ms);
    fx.change(txn.id, Change::Detach { secret, start_ts, deadline });
    if s.state.holds.hold_of(txn.id).is_none() {
        return Ok(Response::Done.into());
    }
    Ok(Response::Decided(verdict::roll_back(s, txn.id, AbortReason::Detached, start_ts, fx)).into())
}

/// The open hold that this is the handle of, if a caller with these prefixes may have it. A hold answers only to the
/// handle of its last detach. Any other is replaced, whether it is an earlier one or that of a detach which never happened.
fn by_handle<'s>(s: &Snapshot<'s>, hold: TxnId, secret: u128, prefixes: &[Key]) -> Act<(&'s TxnState, &'s Detached)> {
    let resumer = s.state.holds.resumer_of(hold);
    if let Some(TxnStatus::Overdue) = resumer.map(|resumer| verdict::status(s, resumer)).transpose()? {
        return Err(Until::GraceEnds.into());
    }
    match verdict::status(s, hold)? {
        // The detach that gave this handle may have been lost, and nobody can buy any of the hold's baskets.
        TxnStatus::Decided(verdict) if s.state.unsafe_recoveries.may_have_ended(verdict) => {
            TxnStatus::Decided(verdict).require_open()?
        }
        // The verdict is that of another basket.
        TxnStatus::Decided(_) if s.rows.last_secret(hold)?.is_some_and(|last| last != secret) => {
            return Err(Response::Replaced.into());
        }
        status => status.require_open()?,
    }
    let holder = s.state.table.get(hold).expect("it is open");
    let detached = holder.detached().filter(|it| it.secret == Some(secret)).ok_or(Response::Replaced)?;
    check_prefixes(detached, prefixes)?;
    Ok((holder, detached))
}

/// Each published key is among the saved writes.
pub(super) fn check_prefixes(detached: &Detached, prefixes: &[Key]) -> Act<()> {
    let parts = detached.saved.iter().map(|part| &**part);
    if !prefixes.is_empty() && !Permissions::new(false, prefixes.into()).covers_saved(parts) {
        return Err(Response::BeyondPrefixes.into());
    }
    Ok(())
}

/// Other shards need not hear of it. They ask again before the end that they were last told.
pub fn extend(s: &Snapshot, extend: &ExtendHold, fx: &mut Effects) -> Act {
    let &ExtendHold { hold, secret, reading, ttl_ms, ref prefixes, restarts } = extend;
    let (holder, detached) = by_handle(s, hold, secret, prefixes)?;
    let (record, lease_ms) = (holder.record.as_ref().expect("it is open"), holder.txn.lease_ms);
    if is_stale(lease_ms, reading, s.cx.now) {
        return Err(Response::Stale.into());
    }
    let ttl_ms = holder.prepared.filter(|_| restarts.0).map_or(ttl_ms, |prepared| prepared.ttl_ms);
    let asked = record.lease(lease_ms, counts_from(lease_ms, reading, s.cx.now) + u64::from(ttl_ms)).deadline;
    let end = s.state.table.slot(hold).and_then(|slot| slot.lease).expect("it is open").deadline;
    if restarts.0 {
        fx.change(hold, Change::Restart(format::New(asked.max(end))));
    } else if asked > detached.extended_until {
        fx.change(hold, Change::Extend(asked));
    }
    Ok(Response::Extended { left_ms: asked.max(end).saturating_sub(s.cx.now) }.into())
}

pub fn resume(s: &Snapshot, call: &Call, resume: &Resume, fx: &mut Effects) -> Act {
    let &Resume { hold, secret, txn, nonce, reading, part, address, ref prefixes } = resume;
    let (state, resumer) = (s.state.holds.get(hold), s.state.holds.resumer_of(hold));
    let (holder, detached) = by_handle(s, hold, secret, prefixes)?;
    let saved = detached.saved.get(part as usize).ok_or_else(|| invalid("there is no such part"))?;
    let (lease_ms, is_last) = (holder.txn.lease_ms, part as usize + 1 == detached.saved.len());
    let mut number = s.state.holds.turn(hold);
    let opened = s.state.table.get(txn).and_then(|resumer| resumer.record.as_ref());
    let start_ts = opened.map(|record| record.start_ts).or(call.fresh).unwrap_or_default();
    if resumer != Some(txn) {
        let of_last_run = nonce.zip(state.and_then(|state| state.nonce)).filter(|(new, old)| new.random == old.random);
        // A late copy gets no turn even once its repeat has ended, since that may yet roll the hold back.
        let may_have_turn = of_last_run.map_or(resumer.is_none(), |(new, old)| new.attempt >= old.attempt);
        // A resumer asks for later parts with later readings.
        let since = || if part == 0 { s.timestamps.lowest_verdict_since(reading) } else { Timestamp::NONE };
        if !detached.has_no_owner() || !may_have_turn {
            return Err(Response::NotDetached.into());
        } else if s.state.table.get(txn).is_some()
            || matches!(verdict::status_since(s, txn, None, since)?, TxnStatus::Decided(_))
        {
            return Err(Response::LockLost.into());
        } else if verdict::is_too_late_to_open(s, lease_ms, reading) {
            return Err(Response::Stale.into());
        }
        await_snapshot(s, call)?;
        if let Some(earlier) = resumer {
            verdict::roll_back(s, earlier, AbortReason::Requested, Timestamp::NONE, fx);
            return Ok(Outcome::Again);
        }
        let kept = holder.record.as_ref().expect("it is open");
        let record = Record { address, hold_until: kept.hold_until, ..Record::new(&kept.name, start_ts) };
        let deadline = counts_from(lease_ms, reading, s.cx.now) + u64::from(lease_ms);
        verdict::open(s, Txn { id: txn, primary: s.shard, lease_ms }, record, deadline, fx);
        number += 1;
        fx.change(txn, Change::Resumes { hold, turn: number, nonce });
    }
    let turn = Turn { hold, number, floor: s.timestamps.max_read_ts() };
    let hold_until = holder.record.as_ref().and_then(|record| record.hold_until);
    let max_hold_ms = hold_until.map(|until| until.saturating_sub(s.cx.now));
    let saved = Bytes::copy_from_slice(saved);
    let rows = detached.published.0.iter().filter(|_| is_last);
    let published = format::Since(rows.map(|(key, value)| (key.to_vec().into(), value.to_vec().into())).collect());
    Ok(Response::Resumed(Resumed { lease_ms, max_hold_ms, turn, start_ts, saved, is_last, published }).into())
}

/// A resumer starts at a new timestamp. A commit needs none, so it waits only for a moment, unless this leader could not
/// commit either.
fn await_snapshot(s: &Snapshot, call: &Call) -> Act<()> {
    match call.fresh {
        None if s.timestamps.passed().is_none() => Err(Until::Timestamp.into()),
        None if s.oracle.is_prompt(s.cx.micros) && s.cx.micros < call.patient_until() => {
            Err(Until::WordOf(Vec::new()).into())
        }
        _ => Ok(()),
    }
}

/// A resumer's explicit rollback, which counts until another has had its turn.
pub fn end_hold(s: &Snapshot, turn: Turn, fx: &mut Effects) -> Act {
    verdict::status(s, turn.hold)?.require_open()?;
    if s.state.holds.get(turn.hold).is_none_or(|hold| hold.turn != turn.number) {
        return Ok(Response::Undecided.into());
    }
    verdict::rollback(s, turn.hold, Timestamp::NONE, fx)
}

/// On another shard than the primary, makes a resumer its hold's kin, unless its turn is over.
pub fn follow_turn(s: &Snapshot, txn: Txn, Turn { hold, number, floor }: Turn, fx: &mut Effects) -> Act<()> {
    let is_here = s.state.table.get(hold).is_some_and(|it| it.awaits_verdict() && it.txn.primary == txn.primary);
    if !is_here || s.state.holds.kin(txn.id).is_some() {
        return Ok(());
    } else if number <= s.state.holds.turn(hold) {
        return Err(Response::LockLost.into());
    }
    if let Some(earlier) = detaching_resumer(s, hold) {
        fx.in_the_way.push(earlier);
        return Err(Until::Verdict(earlier).into());
    } else if let Some(earlier) = s.state.holds.resumer_of(hold) {
        resolve::resolve(s, earlier, Verdict::RolledBack { reason: AbortReason::Requested, floor }, &[], fx);
        fx.read_at = floor;
    }
    if s.state.table.get(txn.id).is_none() {
        fx.enter(s, txn, s.cx.now);
    }
    fx.change(txn.id, Change::Resumes { hold, turn: number, nonce: None });
    Err(Outcome::Again)
}

/// The hold's resumer, if that has prepared to detach. Only its verdict tells which keys the hold has.
pub fn detaching_resumer(s: &Snapshot, hold: TxnId) -> Option<TxnId> {
    s.state.holds.resumer_of(hold).filter(|&resumer| s.state.heir_of(resumer).is_some())
}

/// Whether the transaction's hold has reserved this much memory for it.
pub fn is_reserved(s: &Snapshot, txn: TxnId, bytes: usize) -> bool {
    let hold = s.state.holds.hold_of(txn).and_then(|hold| s.state.table.get(hold));
    hold.is_some_and(|hold| bytes <= hold.reserved())
}
