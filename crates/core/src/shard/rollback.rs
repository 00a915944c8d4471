//! Rolls a transaction back at its primary, unless it has a verdict.
//!
//! Invariant: a transaction gets one verdict, and keeps it.
//!
//! Verdicts are written only for a transaction that has none, in the primary's log. A rollback leaves
//! one even where there was no record, or a delayed request could open the transaction afterwards.
//! A verdict is collected only once the safe point has passed its timestamp, so a caller whose start
//! timestamp is below the safe point is told "too old" rather than given a guess.

use super::Result;
use super::check_txn_status::TxnStatus;
use super::leader::Leader;
use crate::machine::{Context, ReplyTo};
use leasehold_proto::*;

/// A verdict that was made up for want of a record, and may stand where a real one was collected.
pub fn is_stand_in(verdict: Verdict) -> bool {
    matches!(verdict, Verdict::RolledBack { reason: AbortReason::NeverOpened, .. })
}

impl Leader {
    pub fn rollback_verdict(&self, reason: AbortReason, start_ts: Timestamp) -> Verdict {
        Verdict::RolledBack { reason, floor: self.max_read_ts.max(start_ts) }
    }

    /// At an operator's word, which goes to every shard if the primary is not known. So it makes up no verdict.
    pub fn abort(&mut self, cx: &Context, from: ReplyTo, txn: TxnId) -> Result {
        let response = match self.check_txn_status(cx, txn)? {
            TxnStatus::Open { .. } | TxnStatus::Overdue => {
                Response::Decided(self.end_holder(cx, txn, AbortReason::Aborted)?)
            }
            TxnStatus::Decided(verdict) if !is_stand_in(verdict) => Response::Decided(verdict),
            TxnStatus::Decided(_) | TxnStatus::Unknown => Response::TooOld,
        };
        self.answer(from, response)
    }

    pub fn rollback(&mut self, cx: &Context, from: ReplyTo, txn: TxnId, start_ts: Timestamp) -> Result {
        let may_be_collected = start_ts != Timestamp::NONE && start_ts < self.state.header.retention.safe_point;
        let reason = match self.check_txn_status(cx, txn)? {
            TxnStatus::Decided(verdict) if !(is_stand_in(verdict) && may_be_collected) => {
                return self.answer(from, Response::Decided(verdict));
            }
            TxnStatus::Open { .. } | TxnStatus::Overdue => AbortReason::Requested,
            TxnStatus::Unknown if self.state.table.get(txn).is_some() => {
                return self.answer(from, Response::Invalid("only the primary takes a rollback".into()));
            }
            TxnStatus::Unknown if !may_be_collected => AbortReason::NeverOpened,
            TxnStatus::Unknown | TxnStatus::Decided(_) => return self.answer(from, Response::TooOld),
        };
        let verdict = self.rollback_verdict(reason, start_ts);
        self.decide(cx, txn, verdict)?;
        self.answer(from, Response::Decided(verdict))
    }
}
