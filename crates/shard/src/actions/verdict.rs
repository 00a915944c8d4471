//! Says where a transaction stands at its primary, and rolls it back unless it has a verdict.
//!
//! Invariant: a transaction gets one verdict, and keeps it. One whose lease ran out in silence never commits.
//!
//! Verdicts are written only for a transaction that has none, in the primary's log. A rollback leaves
//! one even where there was no record, or a delayed request could open the transaction afterwards.
//! A verdict is collected only once `Retention::verdicts` has passed its timestamp, so a caller whose start
//! timestamp is below that is told "too old" rather than given a guess. Likewise a hole in the store hides
//! nothing of a transaction that is newer than all that was lost. Another shard knows only when the transaction came to
//! it, so at its question the transaction is merely *barred*: it counts as rolled back wherever it would have had no verdict.

use super::resolve::decide;
use super::{Act, Effects, OVERLOADED, Outcome, Snapshot, invalid};
use crate::Result;
use crate::history::RECENT_MS;
use crate::lease::is_stale;
use crate::table::Slot;
use crate::table::effect::{Change, Record, Values};
use crate::waits::Until;
use leasehold_machine::rows::{StoreError, verdict_key};
use leasehold_proto::*;

pub enum TxnStatus {
    Open {
        start_ts: Timestamp,
    },
    /// Past its deadline, during a [grace](crate::lease). It is neither expired nor served.
    Overdue,
    Decided(Verdict),
    /// Never opened, or decided so long ago that the verdict is gone.
    Unknown,
}

pub fn stand_in(floor: Timestamp) -> Verdict {
    Verdict::RolledBack { reason: AbortReason::NeverOpened, floor }
}

/// A verdict that was made up for want of a record, and may stand where a real one was collected.
pub fn is_stand_in(verdict: Verdict) -> bool {
    matches!(verdict, Verdict::RolledBack { reason: AbortReason::NeverOpened, .. })
}

pub fn status(s: &Snapshot, txn: TxnId) -> Result<TxnStatus> {
    status_of(s, txn, s.state.table.slot(txn))
}

pub(super) fn status_of(s: &Snapshot, txn: TxnId, slot: Option<&Slot>) -> Result<TxnStatus> {
    let Some(Slot { lease, state: holder, .. }) = slot else {
        return Ok(s.rows.verdict(txn)?.map_or_else(|| without_verdict(s, txn), TxnStatus::Decided));
    };
    let Some(record) = &holder.record else { return Ok(TxnStatus::Unknown) };
    match (holder.verdict, lease) {
        (Some(verdict), _) => Ok(TxnStatus::Decided(verdict)),
        (_, Some(lease)) if s.cx.now <= lease.deadline => Ok(TxnStatus::Open { start_ts: record.start_ts }),
        _ => s.state.holds.resumer_of(txn).map_or(Ok(TxnStatus::Overdue), |resumer| status(s, resumer)),
    }
}

/// For a transaction that has no verdict below `since`, or none that matters to its caller.
pub(super) fn status_since(
    s: &Snapshot,
    txn: TxnId,
    slot: Option<&Slot>,
    since: impl Fn() -> Timestamp,
) -> Result<TxnStatus> {
    match status_of(s, txn, slot) {
        Err(StoreError::Hole { .. }) if slot.is_none() && !may_be_lost(s, txn, since()) => Ok(without_verdict(s, txn)),
        status => status,
    }
}

/// After a read of its verdict has met a hole: whether that can have been one of `since` or later.
pub fn may_be_lost(s: &Snapshot, txn: TxnId, since: Timestamp) -> bool {
    s.cx.rows.may_have_lost_verdict(&verdict_key(txn), since, s.timestamps.inherited())
}

fn without_verdict(s: &Snapshot, txn: TxnId) -> TxnStatus {
    s.state.barred.get(&txn).map_or(TxnStatus::Unknown, |&floor| TxnStatus::Decided(stand_in(floor)))
}

impl TxnStatus {
    /// Ends the action unless the transaction is open.
    pub(super) fn require_open(self) -> Act<()> {
        match self {
            TxnStatus::Open { .. } => Ok(()),
            TxnStatus::Overdue => Err(Until::GraceEnds.into()),
            ended => Err(ended.as_told().into()),
        }
    }

    fn as_told(&self) -> Response {
        match *self {
            TxnStatus::Open { .. } | TxnStatus::Overdue => Response::Undecided,
            TxnStatus::Decided(verdict) if !is_stand_in(verdict) => Response::Decided(verdict),
            TxnStatus::Decided(_) | TxnStatus::Unknown => Response::TooOld,
        }
    }
}

/// Whether a request that echoes `reading` may no longer open a record: it is stale, or its transaction may have had a
/// verdict that is gone.
pub(super) fn is_too_late_to_open(s: &Snapshot, lease_ms: u32, reading: LeaseTime) -> bool {
    is_stale(lease_ms, reading, s.cx.now) || may_have_collected_since(s, reading)
}

/// Whether a verdict that was reached after this `reading` may be gone.
pub(super) fn may_have_collected_since(s: &Snapshot, reading: LeaseTime) -> bool {
    s.cx.now.saturating_sub(reading) > RECENT_MS
        && s.timestamps.lowest_verdict_since(reading) < s.state.verdicts_since()
}

/// Creates the record of a transaction whose primary this is. Returns what history it holds back.
pub(super) fn open(s: &Snapshot, txn: Txn, record: Record, deadline: LeaseTime, fx: &mut Effects) -> Timestamp {
    let oldest = s.timestamps.passed().filter(|_| record.start_ts == Timestamp::NONE).unwrap_or(record.start_ts);
    let (Txn { id, primary, lease_ms }, since) = (txn, s.cx.now);
    fx.change(id, Change::Enter { primary, lease_ms, since, oldest, record: Some((record, deadline)) });
    oldest
}

/// For a transaction that has no verdict.
pub fn roll_back(s: &Snapshot, txn: TxnId, reason: AbortReason, start_ts: Timestamp, fx: &mut Effects) -> Verdict {
    let verdict = Verdict::RolledBack { reason, floor: s.timestamps.max_read_ts().max(start_ts) };
    decide(s, txn, verdict, Values::default(), fx);
    verdict
}

/// For a shard that needs the verdict, so one that has no record is rolled back. `Unknown` if this is not its primary.
pub fn for_shard(s: &Snapshot, txn: TxnId, fx: &mut Effects) -> Result<TxnStatus> {
    Ok(match status(s, txn)? {
        TxnStatus::Unknown if s.state.table.get(txn).is_none() => {
            TxnStatus::Decided(roll_back(s, txn, AbortReason::NeverOpened, Timestamp::NONE, fx))
        }
        status => status,
    })
}

/// A coordinator asks for a shard that gets no answer itself.
pub(super) fn admit_question(s: &Snapshot, shard: GroupId, txns: &[TxnId]) -> Act {
    // One whose coordinator has named two primaries must not cost the others their answers.
    if txns.iter().all(|&txn| s.state.table.get(txn).is_some_and(|holder| holder.txn.primary != s.shard)) {
        return Err(invalid("only the primary takes a question"));
    }
    if s.out.is_full() && txns.iter().any(|&txn| s.state.carried.has(shard, txn)) {
        return Err(OVERLOADED);
    }
    Ok(Outcome::Batch)
}

/// What that shard is told. `None` if this is not its primary.
pub fn fate(s: &Snapshot, txn: TxnId, shard: GroupId, fx: &mut Effects) -> Result<Option<Fate>> {
    Ok(Some(match for_shard(s, txn, fx)? {
        TxnStatus::Decided(verdict) => Fate::Decided(verdict, s.state.carried.needed_by(s.cx.map, shard, txn)?),
        // The coordinator has brought word of that shard's reads, which this one may not have from the oracle.
        TxnStatus::Open { .. } | TxnStatus::Overdue => {
            fx.read_at = s.timestamps.max_read_ts().max(s.cx.issued);
            Fate::CommitsAbove(fx.read_at)
        }
        TxnStatus::Unknown => return Ok(None),
    }))
}

pub(super) fn outcome(s: &Snapshot, txn: TxnId, unopened: Option<Timestamp>) -> Act {
    let is_recent = unopened.is_some_and(|start_ts| start_ts >= s.state.verdicts_since());
    let response = match status_since(s, txn, s.state.table.slot(txn), || unopened.unwrap_or(Timestamp::NONE))? {
        TxnStatus::Decided(verdict) if is_recent => Response::Decided(verdict),
        // Its commit may be on its way.
        TxnStatus::Unknown if is_recent => Response::Undecided,
        status => status.as_told(),
    };
    Ok(response.into())
}

/// At an operator's word, which goes to every shard if the primary is not known. So it makes up no verdict.
pub(super) fn abort(s: &Snapshot, txn: TxnId, fx: &mut Effects) -> Act {
    Ok(match status(s, txn)?.as_told() {
        Response::Undecided => Response::Decided(roll_back(s, txn, AbortReason::Aborted, Timestamp::NONE, fx)).into(),
        ended => ended.into(),
    })
}

pub(super) fn rollback(s: &Snapshot, txn: TxnId, start_ts: Timestamp, fx: &mut Effects) -> Act {
    let may_be_collected = start_ts != Timestamp::NONE && start_ts < s.state.verdicts_since();
    let slot = s.state.table.slot(txn);
    let verdict = match status_since(s, txn, slot, || start_ts)? {
        TxnStatus::Decided(verdict) if !(is_stand_in(verdict) && may_be_collected) => verdict,
        TxnStatus::Open { .. } | TxnStatus::Overdue => roll_back(s, txn, AbortReason::Requested, start_ts, fx),
        TxnStatus::Unknown if slot.is_some() => return Err(invalid("only the primary takes a rollback")),
        TxnStatus::Unknown if !may_be_collected => roll_back(s, txn, AbortReason::NeverOpened, start_ts, fx),
        TxnStatus::Unknown | TxnStatus::Decided(_) => return Err(Response::TooOld.into()),
    };
    Ok(Response::Decided(verdict).into())
}
