//! Says where a transaction stands at its primary.
//!
//! Invariant: a transaction whose lease ran out in silence never commits.
//!
//! Every request to the primary asks this first, and an overdue transaction is rolled back by the asking. During
//! a [grace](super::lease) it is neither expired nor served.

use super::Result;
use super::effect::Record;
use super::leader::Leader;
use super::rollback::is_stand_in;
use super::table::Slot;
use crate::machine::{Context, Output, ReplyTo};
use leasehold_proto::*;

pub enum TxnStatus {
    Open {
        start_ts: Timestamp,
    },
    /// Past its deadline, during a grace.
    Overdue,
    Decided(Verdict),
    /// Never opened, or decided so long ago that the verdict is gone.
    Unknown,
}

impl Leader {
    pub fn check_txn_status(&mut self, cx: &Context, txn: TxnId) -> Result<TxnStatus> {
        let Some(Slot { lease, state: holder }) = self.state.table.slot(txn) else {
            return Ok(self.view(cx).verdict(txn)?.map_or(TxnStatus::Unknown, TxnStatus::Decided));
        };
        let Some(record) = &holder.record else { return Ok(TxnStatus::Unknown) };
        if let Some(verdict) = holder.verdict {
            return Ok(TxnStatus::Decided(verdict));
        }
        if lease.is_some_and(|lease| cx.now <= lease.deadline) {
            return Ok(TxnStatus::Open { start_ts: record.start_ts });
        }
        if self.leases.in_grace(cx.now) {
            return Ok(TxnStatus::Overdue);
        }
        let at_limit = lease.is_some_and(|lease| record.hold_until == Some(lease.deadline));
        self.counters.expiries += u64::from(!at_limit);
        self.end_holder(cx, txn, if at_limit { AbortReason::MaxHold } else { AbortReason::Expired })
            .map(TxnStatus::Decided)
    }

    /// Rolls back an open transaction that has not asked for it, and says so in the operator's log.
    pub fn end_holder(&mut self, cx: &Context, txn: TxnId, reason: AbortReason) -> Result<Verdict> {
        let holder = self.state.table.get(txn).expect("it is open");
        let (name, lease_ms) = (holder.record.as_ref().map(Record::name).unwrap_or_default(), holder.txn.lease_ms);
        let verdict = self.rollback_verdict(reason, Timestamp::NONE);
        self.decide(cx, txn, verdict)?;
        self.out.send(Output::Ended { txn, name, lease_ms, reason });
        Ok(verdict)
    }

    pub fn outcome(&mut self, cx: &Context, from: ReplyTo, txn: TxnId) -> Result {
        let response = match self.check_txn_status(cx, txn)? {
            TxnStatus::Open { .. } | TxnStatus::Overdue => Response::Undecided,
            TxnStatus::Decided(verdict) if !is_stand_in(verdict) => Response::Decided(verdict),
            TxnStatus::Decided(_) | TxnStatus::Unknown => Response::TooOld,
        };
        self.answer(from, response)
    }
}
