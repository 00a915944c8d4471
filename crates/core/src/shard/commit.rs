//! Commits a transaction at its primary.
//!
//! Invariant: the primary's rows, the values [carried] for other shards and the verdict are one effect, so no prefix of
//! the log has one without the others.
//!
//! The rows are checked as a [prewrite](super::prewrite) checks them. A repeated commit finds the verdict.

use super::Result;
use super::carried;
use super::check_txn_status::TxnStatus;
use super::effect::Values;
use super::leader::Leader;
use crate::machine::{Context, ReplyTo};
use leasehold_proto::*;

impl Leader {
    pub fn commit(&mut self, cx: &Context, from: ReplyTo, commit: Commit) -> Result {
        let (txn, start_ts) = (commit.txn.id, commit.start_ts);
        let is_open = match self.check_txn_status(cx, txn)? {
            TxnStatus::Open { .. } => true,
            TxnStatus::Overdue => return self.defer(from, Request::Commit(commit)),
            TxnStatus::Unknown if commit.one_shot && start_ts >= self.state.header.retention.safe_point => false,
            TxnStatus::Unknown | TxnStatus::Decided(_) => return self.rollback(cx, from, txn, start_ts),
        };
        if !is_open && self.turns_away(cx, txn) {
            return self.refuse_as_overloaded(from);
        }
        let is_demoted = || self.state.table.get(txn).is_some_and(|holder| holder.demoted);
        if !commit.carried.is_empty() && is_demoted() {
            return self.answer(from, Response::Demoted);
        }
        if !commit.awaits.is_empty() {
            return self.await_prewrites(cx, from, commit);
        }
        let carried: Vec<_> = commit.carried.iter().map(|(shard, writes)| (*shard, carried::encode(writes))).collect();
        let memory = carried.iter().map(|(_, writes)| carried::memory(writes)).sum();
        if memory > 0 && !self.has_room(txn, 0, memory, false) {
            self.demote(txn);
            return self.answer(from, Response::Demoted);
        }
        let Some(lowest) = self.lowest_commit(start_ts) else {
            return self.wait_for_oracle(from, Request::Commit(commit));
        };
        let (reason, refusal) = match self.check_writes(cx, txn, start_ts, &commit.writes)? {
            Ok(values) => {
                let verdict = Verdict::Committed(lowest.max(commit.min_commit));
                self.decide_with(cx, txn, verdict, Values { carried, others: commit.others[..].into(), ..values })?;
                return self.answer(from, Response::Decided(verdict));
            }
            Err(Response::Conflict { .. }) => (AbortReason::Conflict, None),
            Err(Response::Blocked { .. }) if commit.one_shot => (AbortReason::Blocked, None),
            Err(blocked @ Response::Blocked { .. }) => return self.answer(from, blocked),
            // Rolled back, so that a copy of this request cannot commit after the coordinator has heard no.
            Err(refusal) => (AbortReason::Requested, Some(refusal)),
        };
        let verdict = self.rollback_verdict(reason, start_ts);
        self.decide(cx, txn, verdict)?;
        self.answer(from, refusal.unwrap_or(Response::Decided(verdict)))
    }
}
