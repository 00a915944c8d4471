//! Commits a transaction at its primary.
//!
//! Invariant: the primary's rows, the values [carried] for other shards and the verdict are one effect, so no prefix of
//! the log has one without the others.
//!
//! The rows are checked as a [prewrite](super::prewrite) checks them. A repeated commit finds the verdict.

use super::prewrite::check_writes;
use super::verdict::{self, TxnStatus};
use super::{Act, Effects, OVERLOADED, Outcome, Snapshot, holder, resolve};
use crate::table::effect::{Change, Values};
use crate::table::{Slot, carried};
use crate::waits::{Call, Until};
use leasehold_machine::timing::MS;
use leasehold_proto::*;
use smallvec::SmallVec;
use std::borrow::Cow;

pub fn commit<'a>(
    s: &Snapshot,
    call: &Call,
    commit: &'a Commit,
    waited: Option<Until>,
    slot: Option<&Slot>,
    fx: &mut Effects<'a>,
) -> Act {
    let (txn, start_ts) = (commit.txn.id, commit.start_ts);
    match verdict::status_since(s, txn, slot, || start_ts)? {
        TxnStatus::Open { .. } => {}
        TxnStatus::Overdue => return Err(Until::GraceEnds.into()),
        TxnStatus::Unknown if is_told_by_verdict(s, commit) => {
            if start_ts < s.state.header.retention.safe_point || s.state.unsafe_recoveries.outdate(start_ts) {
                // The verdict lets its coordinator be sure.
                verdict::roll_back(s, txn, AbortReason::Requested, start_ts, fx);
                return Ok(Response::TooOld.into());
            }
            if s.turns_away(txn) {
                return Err(OVERLOADED);
            }
        }
        TxnStatus::Unknown | TxnStatus::Decided(_) => return verdict::rollback(s, txn, start_ts, fx),
    }
    if !commit.carried.is_empty() && holder(slot).is_some_and(|holder| holder.demoted) {
        return Err(Response::Demoted.into());
    }
    let is_undated = await_date(s, call, commit.patience_ms, waited.as_ref())?;
    let at = s.timestamps.lowest_commit(start_ts).map(|lowest| lowest.max(commit.min_commit));
    let encode = |writes| carried::encode(writes, at);
    let carried: SmallVec<[(_, Cow<[u8]>); 1]> =
        commit.carried.iter().map(|(shard, writes)| (*shard, encode(writes).into())).collect();
    let memory = carried.iter().map(|(_, writes)| carried::memory(writes.len())).sum();
    if memory > 0 && !s.has_room(txn, 0, memory, false) {
        fx.change(txn, Change::Demote);
        return Err(Response::Demoted.into());
    }
    let at = at.ok_or(Until::Timestamp)?;
    fx.undated = is_undated.then_some(at);
    if let Some(packed) = &commit.packed {
        return super::packed::commit(s, commit, packed, at, fx);
    }
    let (reason, refusal) = match check_writes(s, txn, slot, start_ts, &commit.writes, fx) {
        Ok(values) => {
            let verdict = Verdict::Committed(at);
            resolve::decide(s, txn, verdict, Values { carried, others: commit.others[..].into(), ..values }, fx);
            return Ok(Response::Decided(verdict).into());
        }
        Err(Outcome::Answer(Response::Conflict { .. })) => (AbortReason::Conflict, None),
        Err(Outcome::Answer(Response::Blocked { .. })) if commit.one_shot => (AbortReason::Blocked, None),
        Err(blocked @ Outcome::Answer(Response::Blocked { .. })) => return Err(blocked),
        // Rolled back, so that a copy of this request cannot commit after the coordinator has heard no.
        Err(Outcome::Answer(refusal)) => (AbortReason::Requested, Some(refusal)),
        Err(failed) => return Err(failed),
    };
    let verdict = verdict::roll_back(s, txn, reason, start_ts, fx);
    Ok(refusal.unwrap_or(Response::Decided(verdict)).into())
}

/// Waits for a recent timestamp, which keeps commits in order. Returns whether the call has to go ahead without one.
pub(super) fn await_date(s: &Snapshot, call: &Call, patience_ms: u32, waited: Option<&Until>) -> Act<bool> {
    let has_given_up = matches!(waited, Some(&Until::RecentTimestamp { last_tick }) if last_tick <= s.oracle.ticks());
    let is_undated = patience_ms > 0 && !s.oracle.is_recent(call.arrived);
    if is_undated && !has_given_up {
        let patience = (u64::from(patience_ms) * MS).saturating_sub(s.cx.micros - call.arrived);
        return Err(Until::RecentTimestamp { last_tick: s.oracle.last_tick_for(patience) }.into());
    }
    Ok(is_undated)
}

/// Whether the commit would have left a verdict that is still kept, and nothing on another shard.
pub(super) fn is_told_by_verdict(s: &Snapshot, commit: &Commit) -> bool {
    commit.one_shot && commit.start_ts >= s.state.verdicts_since()
}
