//! Carries out a verdict, on the primary's shard or any other.
//!
//! Invariant: no lock is cleared or rolled forward without the verdict, and no step is longer for a larger transaction.
//!
//! Most transactions go in the one effect that has their verdict. A large one stays in the table, decided, and
//! the leader clears a step's worth of it in each entry. Meanwhile only the intents of a commit still hold their
//! rows. Whoever needs one of those waits for it, so nobody sees that the commit is applied in parts.

use super::Result;
use super::effect::{Change, Values};
use super::leader::Leader;
use super::rollback::is_stand_in;
use super::state::committed;
use super::validate;
use crate::machine::Context;
use leasehold_proto::*;

impl Leader {
    /// Gives its verdict to a transaction of this shard that has none.
    pub fn decide(&mut self, cx: &Context, txn: TxnId, verdict: Verdict) -> Result {
        self.decide_with(cx, txn, verdict, Values::default())
    }

    pub fn decide_with(&mut self, cx: &Context, txn: TxnId, verdict: Verdict, values: Values) -> Result {
        match verdict {
            Verdict::Committed(_) => self.counters.commits += 1,
            Verdict::RolledBack { .. } => self.counters.rollbacks += 1,
        }
        self.watches.decided(txn, verdict);
        self.end_requests(cx, txn, verdict, Response::Decided(verdict));
        self.finish(txn, verdict, true, values);
        self.wake_readers(cx, txn)
    }

    /// From a primary. If this leader is deposed and its successor has resolved the transaction, the primary may have
    /// dropped the values or the verdict itself.
    pub fn heard_verdicts(&mut self, cx: &Context, verdicts: Vec<(TxnId, Verdict, Vec<Mutation>)>) -> Result {
        for (txn, verdict, carried) in verdicts {
            let is_here = self.state.table.get(txn).is_some_and(|holder| holder.awaits_verdict());
            if is_here && is_stand_in(verdict) || carried.is_empty() && self.may_lack_values(txn, verdict) {
                self.confirm_before_reading();
            }
            self.resolve(cx, txn, verdict, &carried)?;
        }
        Ok(())
    }

    /// Carries out another primary's verdict.
    pub fn resolve(&mut self, cx: &Context, txn: TxnId, verdict: Verdict, carried: &[Mutation]) -> Result {
        let holder = self.state.table.get(txn);
        if holder.is_some_and(|holder| !holder.awaits_verdict()) {
            return Ok(());
        }
        let values = holder.map(|holder| Values { writes: holder.voted(verdict, carried), ..Values::default() });
        self.watches.forget(txn);
        self.end_requests(cx, txn, verdict, Response::LockLost);
        let Some(values) = values else { return Ok(()) };
        let all_voted = values.writes.len() == carried.len();
        self.finish(txn, verdict, false, values);
        // The vote and the verdict are durable, so a reader need not wait for this entry.
        carried.iter().filter(|_| all_voted).for_each(|write| self.overlay.vouch_for(&write.key));
        self.wake_readers(cx, txn)
    }

    /// One more step for a transaction that was too large to go with its verdict.
    pub fn clear_step(&mut self, cx: &Context) -> Result {
        let Some((txn, Some(verdict))) = self.state.table.decided().map(|it| (it.txn.id, it.verdict)) else {
            return Ok(());
        };
        self.finish(txn, verdict, false, Values::default());
        self.wake_readers(cx, txn)?;
        if self.state.table.get(txn).is_none() { self.serve_deferred(cx) } else { Ok(()) }
    }

    /// Whether the request would find a row held by a commit that is being applied, and would not wait in line for it.
    pub fn meets_unapplied_commit(&self, request: &Request) -> bool {
        let is_unapplied = |key: &Key| self.state.table.find(key).is_some_and(|held| held.holder.verdict.is_some());
        let waits = matches!(request, Request::Lock(Lock { wait: Wait::InLine(_), .. }));
        self.state.table.decided().is_some() && !waits && validate::keys_to_lock(request).any(is_unapplied)
    }

    /// Answers what the transaction itself still waits for.
    fn end_requests(&mut self, cx: &Context, txn: TxnId, verdict: Verdict, answer: Response) {
        self.raise_max_read_ts(verdict.timestamp());
        self.refuse_early_grant(txn, &answer);
        if let Some(waiter) = self.queues.leave(txn) {
            self.out.reply(waiter.reply, answer);
        }
        if let Verdict::RolledBack { reason: AbortReason::Expired, .. } = verdict {
            self.note_handoff(cx.now, txn);
        }
    }

    fn finish(&mut self, txn: TxnId, verdict: Verdict, store_verdict: bool, values: Values) {
        let holder = self.state.table.get(txn);
        let keep = holder.map_or(0, |holder| self.state.table.last_step(holder)) as u32;
        if self.queues.waiting() > 0 {
            if let Verdict::Committed(at) = verdict {
                for (key, _, value) in committed(holder, &values.writes, keep) {
                    for (to, refusal) in self.queues.turn_away(key, value, at) {
                        self.out.reply(to, refusal);
                    }
                    self.queues.released(key);
                }
            }
            match holder.filter(|holder| holder.verdict.is_none()) {
                // Few of a large transaction's keys are wanted.
                Some(_) if keep > 0 => {
                    let is_held = |key: &&Key| self.held_by(txn, key).is_some();
                    let keys: Vec<Key> = self.queues.queues().map(|(key, _)| key).filter(is_held).cloned().collect();
                    keys.iter().for_each(|key| self.queues.released(key));
                }
                Some(holder) => holder.locks.from(0).for_each(|(_, lock)| self.queues.released(&lock.key)),
                None => {}
            }
        }
        let is_step = keep > 0 || holder.is_some_and(|holder| holder.verdict.is_some());
        self.offer_counters(txn);
        self.change(txn, Change::Finish { verdict, store_verdict, values, keep });
        if is_step {
            self.out.hurry();
        }
    }
}
