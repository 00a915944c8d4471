//! Decides a transaction's outcome at its primary, and carries it out on any shard.
//!
//! Invariant: a transaction gets one verdict, and no lock is cleared or rolled forward without it.
//!
//! Verdicts are written only for a transaction that has none, in the primary's log. A rollback leaves
//! one even where there was no record, or a delayed request could open the transaction afterwards.
//! A verdict is collected only once the safe point has passed its timestamp, so a caller whose start
//! timestamp is below the safe point is told "too old" rather than given a guess.

use super::Result;
use super::effect::Effect;
use super::leader::Leader;
use super::lease::TxnStatus;
use super::lock::objection;
use super::state::TxnState;
use crate::machine::{Context, ReplyTo};
use leasehold_proto::*;

/// A verdict that was made up for want of a record, and may stand where a real one was collected.
fn is_stand_in(verdict: Verdict) -> bool {
    matches!(verdict, Verdict::RolledBack { reason: AbortReason::NeverOpened, .. })
}

impl Leader {
    pub fn rollback_verdict(&self, reason: AbortReason, start_ts: Timestamp) -> Verdict {
        Verdict::RolledBack { reason, floor: self.max_read_ts.max(start_ts) }
    }

    pub fn rollback(&mut self, cx: &Context, from: ReplyTo, txn: TxnId, start_ts: Timestamp) -> Result {
        let may_be_collected = start_ts != Timestamp::NONE && start_ts < self.tip.safe_point;
        let reason = match self.check_txn_status(cx, txn)? {
            TxnStatus::Decided(verdict) if !(is_stand_in(verdict) && may_be_collected) => {
                return self.answer(from, Response::Decided(verdict));
            }
            TxnStatus::Open { .. } | TxnStatus::Overdue => AbortReason::Requested,
            TxnStatus::Unknown if self.tip.txns.contains_key(&txn) => {
                return self.answer(from, Response::Invalid("only the primary takes a rollback".into()));
            }
            TxnStatus::Unknown if !may_be_collected => AbortReason::NeverOpened,
            TxnStatus::Unknown | TxnStatus::Decided(_) => return self.answer(from, Response::TooOld),
        };
        let verdict = self.rollback_verdict(reason, start_ts);
        self.decide(cx, txn, verdict)?;
        self.answer(from, Response::Decided(verdict))
    }

    pub fn outcome(&mut self, cx: &Context, from: ReplyTo, txn: TxnId) -> Result {
        let response = match self.check_txn_status(cx, txn)? {
            TxnStatus::Open { .. } | TxnStatus::Overdue => Response::Undecided,
            TxnStatus::Decided(verdict) if !is_stand_in(verdict) => Response::Decided(verdict),
            TxnStatus::Decided(_) | TxnStatus::Unknown => Response::TooOld,
        };
        self.answer(from, response)
    }

    /// Gives its verdict to a transaction of this shard that has none.
    pub fn decide(&mut self, cx: &Context, txn: TxnId, verdict: Verdict) -> Result {
        match verdict {
            Verdict::Committed(_) => self.counters.commits += 1,
            Verdict::RolledBack { .. } => self.counters.rollbacks += 1,
        }
        let holder = self.emit(Effect::Finish { txn, verdict, primary: true });
        self.watches.decided(txn, verdict);
        self.clear_up(cx, txn, verdict, holder, Response::Decided(verdict))
    }

    /// Carries out another primary's verdict.
    pub fn resolve(&mut self, cx: &Context, txn: TxnId, verdict: Verdict) -> Result {
        let holder = match self.tip.txns.get(&txn) {
            Some(holder) if holder.record.is_some() => return Ok(()),
            Some(_) => self.emit(Effect::Finish { txn, verdict, primary: false }),
            None => None,
        };
        self.watches.forget(txn);
        self.clear_up(cx, txn, verdict, holder, Response::LockLost)
    }

    fn clear_up(
        &mut self,
        cx: &Context,
        txn: TxnId,
        verdict: Verdict,
        holder: Option<Box<TxnState>>,
        to_waiter: Response,
    ) -> Result {
        self.raise_max_read_ts(verdict.timestamp());
        self.refuse_early_grant(txn, &to_waiter);
        if let Some(waiter) = self.lines.leave(txn) {
            self.out.reply(waiter.reply, to_waiter);
        }
        let Some(holder) = holder else { return Ok(()) };
        match verdict {
            Verdict::Committed(at) => {
                holder.intent.iter().for_each(|write| self.turn_away(&write.key, write.value.as_deref(), at));
            }
            Verdict::RolledBack { reason: AbortReason::Expired, .. } => self.note_handoff(cx.now, &holder),
            Verdict::RolledBack { .. } => {}
        }
        holder.keys.iter().for_each(|key| self.lines.released(key));
        if holder.record.is_none() && !holder.intent.is_empty() {
            self.readers.cleared(&holder.intent);
            self.wake_readers(cx, txn)?;
        }
        Ok(())
    }

    /// Tells every waiter that does not want the row as it now is.
    fn turn_away(&mut self, key: &[u8], value: Option<&[u8]>, version: Timestamp) {
        let Some(line) = self.lines.line(key) else { return };
        let refuse = |(txn, index)| Some((txn, objection(&self.lines.waiter(txn)?.request, index, value, version)?));
        for (txn, refusal) in line.picky().filter_map(refuse).collect::<Vec<_>>() {
            if let Some(waiter) = self.lines.leave(txn) {
                self.out.reply(waiter.reply, refusal);
            }
        }
    }
}
