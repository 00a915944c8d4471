//! Says where a transaction stands at its primary.
//!
//! Invariant: a transaction whose lease ran out in silence never commits.
//!
//! Every request to the primary asks this first, and an overdue transaction is rolled back by the asking. During
//! a [grace](super::lease) it is neither expired nor served.

use super::Result;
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
        let Some(Slot { lease, state: holder }) = self.state.table.txns().slots.get(&txn) else {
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
        let event = Output::Expired { txn, name: record.name(), lease_ms: holder.txn.lease_ms };
        let verdict = self.rollback_verdict(AbortReason::Expired, Timestamp::NONE);
        self.counters.expiries += 1;
        self.decide(cx, txn, verdict)?;
        self.out.send(event);
        Ok(TxnStatus::Decided(verdict))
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
