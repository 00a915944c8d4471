//! Stages a transaction's values, and commits it at its primary.
//!
//! Invariant: a row's versions rise, and none lands at or below a timestamp that it was read at.
//!
//! A value is prewritten only under its lock, and only if the row is no newer than the start timestamp.
//! The commit lands above that timestamp and above `max_read_ts` of every shard written. A repeated prewrite
//! stages nothing new. One that comes after the commit finds the transaction's own version, and
//! conflicts. A repeated commit finds the verdict.

use super::Result;
use super::effect::{Effect, Intent, Record};
use super::leader::Leader;
use super::lease::TxnStatus;
use super::validate;
use crate::machine::{Context, ReplyTo};
use leasehold_proto::limits::{MAX_LOCKS, MAX_WRITE_BYTES};
use leasehold_proto::*;

impl Leader {
    pub fn prewrite(&mut self, cx: &Context, from: ReplyTo, prewrite: Prewrite) -> Result {
        let txn = prewrite.txn;
        if txn.primary == self.id {
            match self.check_txn_status(cx, txn.id)? {
                TxnStatus::Open { .. } => {}
                TxnStatus::Overdue => return self.wait_for_grace(from, Request::Prewrite(prewrite)),
                TxnStatus::Decided(verdict) => return self.answer(from, Response::Decided(verdict)),
                TxnStatus::Unknown => return self.answer(from, Response::TooOld),
            }
        }
        if prewrite.start_ts < self.tip.safe_point {
            return self.answer(from, Response::TooOld);
        }
        let Some(min_commit) = self.lowest_commit(prewrite.start_ts) else {
            return self.wait_for_stamp(from, Request::Prewrite(prewrite));
        };
        let writes = match self.check_writes(cx, txn.id, prewrite.start_ts, prewrite.writes)? {
            Ok(writes) => writes,
            Err(refusal) => return self.answer(from, refusal),
        };
        self.enter(txn, cx.now);
        if txn.primary != self.id {
            self.readers.intent(&writes);
            self.intent_by(txn.id, from.caller);
        }
        self.stage(txn.id, min_commit, writes);
        self.answer(from, Response::Prewritten { min_commit })
    }

    pub fn commit(&mut self, cx: &Context, from: ReplyTo, commit: Commit) -> Result {
        let (txn, start_ts) = (commit.txn, commit.start_ts);
        let is_open = match self.check_txn_status(cx, txn.id)? {
            TxnStatus::Open { .. } => true,
            TxnStatus::Overdue => return self.wait_for_grace(from, Request::Commit(commit)),
            TxnStatus::Unknown if commit.one_shot && start_ts >= self.tip.safe_point => false,
            TxnStatus::Unknown | TxnStatus::Decided(_) => return self.rollback(cx, from, txn.id, start_ts),
        };
        if !is_open && self.turns_away(cx, txn.id) {
            return self.refuse_as_overloaded(from);
        }
        let Some(lowest) = self.lowest_commit(start_ts) else {
            return self.wait_for_stamp(from, Request::Commit(commit));
        };
        let verdict = match self.check_writes(cx, txn.id, start_ts, commit.writes)? {
            Ok(writes) => {
                if !is_open {
                    // The log may end between the staging and the verdict, and then this lease ends it.
                    let deadline = cx.now + u64::from(txn.lease_ms);
                    self.open(cx, txn, Record { deadline, name: String::new(), start_ts, ceiling: Timestamp::NONE });
                }
                self.stage(txn.id, lowest, writes);
                Verdict::Committed(lowest.max(commit.min_commit))
            }
            Err(Response::Conflict { .. }) => self.rollback_verdict(AbortReason::Conflict, start_ts),
            Err(Response::Blocked { .. }) if commit.one_shot => self.rollback_verdict(AbortReason::Blocked, start_ts),
            Err(blocked @ Response::Blocked { .. }) => return self.answer(from, blocked),
            Err(refusal) => {
                // So that a copy of this request cannot commit after the coordinator has heard no.
                self.decide(cx, txn.id, self.rollback_verdict(AbortReason::Requested, start_ts))?;
                return self.answer(from, refusal);
            }
        };
        self.decide(cx, txn.id, verdict)?;
        self.answer(from, Response::Decided(verdict))
    }

    /// The writes that are not prewritten yet, or the reason why none of them can be.
    fn check_writes(
        &mut self,
        cx: &Context,
        txn: TxnId,
        start_ts: Timestamp,
        mutations: Vec<Mutation>,
    ) -> Result<std::result::Result<Vec<Intent>, Response>> {
        let holder = self.tip.txns.get(&txn);
        let (mut locks, mut bytes) = holder.map_or((0, 0), |holder| (holder.keys.len(), holder.intent_bytes));
        let mut writes = Vec::with_capacity(mutations.len());
        for Mutation { key, value, held } in mutations {
            let version = match self.tip.locks.get(&key).filter(|lock| lock.holder == txn) {
                Some(lock) if lock.has_intent() => continue,
                Some(lock) => lock.version,
                None if held => return Ok(Err(Response::LockLost)),
                None => {
                    if let Some(blocker) = self.blocker(&key, txn) {
                        self.suspect(blocker, cx.now);
                        return Ok(Err(Response::Blocked { key }));
                    }
                    locks += 1;
                    self.row(cx, &key)?.map_or(Timestamp::NONE, |row| row.version)
                }
            };
            if version > start_ts {
                return Ok(Err(Response::Conflict { key }));
            }
            // It may have been deleted since the start timestamp, and the deletion collected.
            if version == Timestamp::NONE && !held && start_ts < self.tip.safe_point {
                return Ok(Err(Response::TooOld));
            }
            let write = Intent { key, value, replaces: (version != Timestamp::NONE).then(Bytes::new) };
            bytes += write.bytes();
            let within = validate::at_most("locks", locks, MAX_LOCKS)
                .and_then(|()| validate::at_most("bytes written", bytes, MAX_WRITE_BYTES));
            if let Err(problem) = within {
                return Ok(Err(Response::Invalid(problem)));
            }
            writes.push(write);
        }
        Ok(Ok(writes))
    }

    fn stage(&mut self, txn: TxnId, min_commit: Timestamp, writes: Vec<Intent>) {
        if !writes.is_empty() {
            writes.iter().for_each(|write| _ = self.lines.taken(&write.key));
            self.emit(Effect::Prewrite { txn, min_commit, writes });
        }
    }
}
