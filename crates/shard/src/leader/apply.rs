//! Logs an action's effects, and tells the leader's other parts what each change means for them.
//!
//! Invariant: whoever hears of a change hears of it only after the entry that has it.

use super::Leader;
use crate::actions::{Effects, Given};
use crate::status::Publishing;
use crate::table::Blob;
use crate::table::counters::{Counter, Share};
use crate::table::effect::{Change, Effect, Number, Prepared, Record, Target, Values};
use crate::table::state::{bequeaths, committed};
use crate::waits::graph::Graph;
use crate::waits::parked::Event;
use leasehold_machine::contract::{Caller, Context, Output, ReplyTo};
use leasehold_proto::*;

/// For each delta that finds its counter unable to fold.
const FLOORS_AT_ONCE: usize = 64;
/// A counter changes with every commit, and its line may have thousands of takes behind the few locks at its head.
const COUNTERS_WAITERS_AT_ONCE: usize = 16;

impl Leader {
    /// `caller` sent the request.
    pub(super) fn apply(&mut self, cx: &Context, effects: &mut Effects, caller: Option<Caller>) {
        self.timestamps.raise(effects.read_at);
        if effects.holds_reads_back {
            self.confirm_before_reading();
        }
        effects.promised.into_iter().for_each(|(txn, at)| self.take_promise(cx, txn, at, false));
        if let Some(replay) = effects.replay {
            self.emit(Effect::Replay(format::New(replay)));
            if self.state.missing.superseded.is_replaying() && cx.map.has(9) {
                self.emit(Effect::StopTtls(format::New(())));
            }
        }
        effects.unknown_holder.into_iter().for_each(|below| self.emit(Effect::UnknownHolder(format::New(below))));
        if effects.withdraws_all {
            self.emit(Effect::WithdrawAll(format::New(())));
        }
        effects.restoring.into_iter().for_each(|loss| self.emit(Effect::Restoring(format::New(loss))));
        if let Some((ticket, at)) = effects.stamped {
            self.oracle_answered(cx, ticket, at, caller);
        }
        if let Some(at) = effects.undated {
            self.dating_ticket = self.oracle.ask();
            self.log_undated(self.state.header.undated.0.opened_at(at));
        }
        effects.leaves.and_then(|txn| self.queues.leave(txn));
        // A hold and its resumer share one verdict.
        let ended = effects.changes.iter().find_map(|(txn, change)| match *change {
            Change::Finish { verdict, store_verdict: true, .. } => Some((*txn, verdict)),
            _ => None,
        });
        let for_the_operator = ended.and_then(|(txn, verdict)| self.count_verdict(txn, verdict));
        effects.changes.iter().for_each(|(txn, change)| self.change(cx, *txn, change));
        self.apply_to_prelocks(cx, effects);
        self.note_debts(cx);
        for_the_operator.into_iter().for_each(|ended| self.out.send(ended));
        effects.certain.iter().for_each(|write| self.overlay.vouch_for(&write.key));
        if let Some((Given { txn, terms, yields }, caller)) = effects.given.zip(caller)
            && (yields || txn.primary != self.id)
            && let Some(holder) = self.state.table.get_mut(txn.id)
        {
            let awaited = holder.notices.given_to(caller, yields);
            self.notify(awaited, Notice::Awaited { group: self.id, txn: txn.id });
            if !terms.is_ordinary() {
                // Its primary may end it while its lease is being renewed.
                self.questions.may_end(cx.now, txn, None);
            }
        }
        if let Some((lock, caller)) = effects.listens.zip(caller) {
            lock.keys.iter().for_each(|(key, _)| self.expectations.add(key, caller, lock.txn.id));
        }
        effects.in_the_way.dedup();
        effects.in_the_way.iter().for_each(|&txn| self.suspect(txn, cx.now, caller));
        effects.short_of.into_iter().for_each(|key| self.questions.short_of(key, caller));
        // A coordinator that stops after its prewrite would otherwise hold the fold up for its whole lease.
        if let Some(counter) = effects.unfolded.and_then(|key| self.state.counters.get(key)) {
            let at = self.timestamps.max_read_ts();
            let lowest = counter.in_doubt(at).take(FLOORS_AT_ONCE).filter_map(|txn| self.state.table.get(txn));
            lowest.for_each(|holder| self.questions.need_promise(cx.now, holder, at));
        }
    }

    pub(super) fn log_undated(&mut self, stretch: Option<Undated>) {
        stretch.into_iter().for_each(|stretch| self.emit(Effect::Undated(format::New(stretch))));
    }

    /// Logs an effect on no transaction in particular.
    pub(super) fn emit(&mut self, effect: Effect) {
        self.out.entry().add(&effect);
        self.state.apply(&effect, &mut self.puts);
    }

    pub(super) fn change(&mut self, cx: &Context, txn: TxnId, change: &Change) {
        match *change {
            Change::Finish { .. } => return self.finish(cx, txn, change),
            Change::Enter { lease_ms, record: Some((ref record, deadline)), .. } => {
                self.leases.expect(record.lease(lease_ms, deadline).deadline);
                self.oracle.expect_commits(cx.micros);
            }
            Change::Enter { primary, lease_ms, .. } => {
                self.questions.enters(cx.now, Txn { id: txn, primary, lease_ms });
            }
            Change::Prepare(Prepared { ttl_ms, .. }) if let Some(holder) = self.state.table.get(txn) => {
                self.questions.prepared(cx.now, holder.txn, ttl_ms, Publishing::of(&self.state, holder));
            }
            Change::Grant { ref rows, .. } => {
                self.counters.grants += 1;
                rows.iter().for_each(|row| self.taken(row));
            }
            Change::Prewrite { ref writes, .. } => writes.iter().for_each(|write| self.taken(&write.row)),
            Change::Release { seq, ref numbers } if let Some(holder) = self.state.table.get(txn) => {
                if holder.txn.primary != self.id {
                    self.withdrawn.below(txn, seq);
                }
                let locks = numbers.iter().filter_map(|&number| holder.locks.get(number as usize));
                locks.for_each(|lock| self.queues.released(&lock.key));
            }
            Change::Load { at, rows } => {
                self.log(txn, change);
                return self.loaded(txn, at, rows);
            }
            Change::Share { key, .. } => {
                self.queues.keep(key);
                self.log(txn, change);
                return self.note_sharer(txn);
            }
            Change::Attempt(_) if !self.state.counters.is_empty() => {
                self.log(txn, change);
                return self.note_sharer(txn);
            }
            Change::Unshare { key } => self.queues.released(key),
            Change::Demote => {
                self.counters.demotions += u64::from(self.state.table.get(txn).is_some_and(|it| it.record.is_some()));
            }
            Change::Detach { .. } | Change::Extend(_) | Change::Restart(_) => {
                // Renewals that came before the change must not follow it in the log.
                self.leases.log_now(&mut self.out);
                self.log(txn, change);
                self.parked.wake(Event::News(txn));
                return self.expect_end(cx, txn);
            }
            _ => {}
        }
        self.log(txn, change);
    }

    fn note_sharer(&mut self, txn: TxnId) {
        self.state.table.get(txn).into_iter().for_each(|holder| self.sharers.note(holder));
    }

    fn expect_end(&mut self, cx: &Context, hold: TxnId) {
        if let Some(lease) = self.state.table.slot(hold).and_then(|slot| slot.lease) {
            self.leases.expect_end(cx.now, lease, hold);
        }
    }

    fn log(&mut self, txn: TxnId, change: &Change) {
        self.state.change(txn, change, &mut self.puts);
        self.out.entry().add_change(txn, change);
        for put in self.puts.batch.iter() {
            for (caller, txn) in self.expectations.written(put.key) {
                self.out.send_now([Output::Notice(caller, Notice::Written { group: self.id, txn })]);
            }
        }
        self.overlay.take(&mut self.puts.batch, self.out.entries());
    }

    fn taken(&mut self, row: &Target) {
        if let Target::Free(key, _) = row {
            self.queues.taken(key);
        }
    }

    /// Returns a line for the operator's log, if the transaction did not ask for this.
    fn count_verdict(&mut self, txn: TxnId, verdict: Verdict) -> Option<Output> {
        let Verdict::RolledBack { reason, .. } = verdict else {
            self.counters.commits += u64::from(!txn.is_of_expiry(verdict.timestamp()));
            return None;
        };
        self.counters.rollbacks += 1;
        let is_expiry = matches!(reason, AbortReason::Expired | AbortReason::Rebooted(_));
        let is_unasked = is_expiry || matches!(reason, AbortReason::MaxHold | AbortReason::Aborted);
        let holder = self.state.table.get(txn).filter(|_| is_unasked)?;
        let is_hold = holder.detached().is_some();
        let counter = if is_hold { &mut self.counters.lapses } else { &mut self.counters.expiries };
        *counter += u64::from(is_expiry);
        let name = holder.record.as_ref().map(Record::name).unwrap_or_default();
        Some(Output::Ended { txn, name, lease_ms: (!is_hold).then_some(holder.txn.lease_ms), reason })
    }

    /// One step of carrying out a verdict. Another primary's is not logged if its transaction has nothing here.
    fn finish(&mut self, cx: &Context, txn: TxnId, change: &Change) {
        let &Change::Finish { verdict, store_verdict, ref values, keep } = change else { return };
        self.timestamps.raise(verdict.timestamp());
        let holder = self.state.table.get(txn).inspect(|holder| self.sharers.forget(holder));
        let (was_decided, hold) = (holder.map(|holder| holder.verdict.is_some()), self.state.holds.hold_of(txn));
        let mut answers = Vec::new();
        if was_decided != Some(true) {
            self.end_prelocks_at_verdict(cx, txn, verdict, values);
            if store_verdict {
                self.answers.decided(txn, verdict)
            } else {
                if let Verdict::RolledBack { .. } = verdict {
                    self.withdrawn.all(txn);
                }
                self.questions.forget(txn)
            }
            let answer = if store_verdict { Response::Decided(verdict) } else { Response::LockLost };
            answers.extend(self.queues.leave(txn).map(|waiter| (waiter.reply, answer)));
            if let Verdict::RolledBack { reason: AbortReason::Expired, .. } = verdict {
                self.handoffs.note(Graph { state: &self.state, queues: &self.queues }, cx.now, txn);
            }
            if let Some((hold, Prepared { ttl_ms, .. })) = self.state.heir_of(txn).filter(|_| bequeaths(verdict))
                && let Some(hold) = self.state.table.get(hold)
            {
                self.questions.prepared(cx.now, hold.txn, ttl_ms, Publishing::of(&self.state, hold));
            }
            // A hold outlives its time only while it is resumed.
            hold.into_iter().for_each(|hold| self.expect_end(cx, hold));
        }
        if store_verdict || was_decided.is_some() {
            let mut counters = Vec::new();
            if self.queues.waiting() > 0 {
                self.free_rows(txn, verdict, values, keep, &mut answers);
                counters = self.wanted_counters(txn);
            }
            self.log(txn, change);
            // It may have inherited shares.
            hold.into_iter().for_each(|hold| self.note_sharer(hold));
            counters.into_iter().for_each(|(key, version)| self.counter_changed(&key, version, &mut answers));
            self.parked.wake(Event::News(txn));
            let bytes = self.state.carried.memory().total();
            values.carried.iter().for_each(|&(to, _)| self.questions.carries(cx.now, to, bytes));
        }
        answers.into_iter().for_each(|(to, answer)| self.out.reply(to, answer));
        if keep > 0 || was_decided == Some(true) {
            self.out.hurry();
            if keep == 0 {
                self.parked.wake(Event::TableReady);
                self.queues.retry_deferred();
            }
        }
    }

    /// Offers the rows that a step frees, and turns away the waiters who do not want them as it leaves them.
    fn free_rows(
        &mut self,
        txn: TxnId,
        verdict: Verdict,
        values: &Values,
        keep: u32,
        answers: &mut Vec<(ReplyTo, Response)>,
    ) {
        let (table, queues) = (&self.state.table, &mut self.queues);
        let holder = table.get(txn);
        if let Verdict::Committed(at) = verdict {
            // A published row stays locked, and counts as absent.
            let is_published = |value: &Option<_>| value.is_some() && txn.is_of_expiry(at);
            for (key, _, value, _) in committed(holder, &values.writes, keep).filter(|it| !is_published(&it.2)) {
                answers.extend(queues.turn_away(key, value, at, usize::MAX));
                queues.released(key);
            }
        }
        let Some(holder) = holder.filter(|holder| holder.verdict.is_none()) else { return };
        if keep > 0 {
            // Few of a large transaction's keys are wanted.
            let wanted = queues.queues().map(|(key, _)| key).filter(|key| table.held_by(txn, key).is_some());
            Vec::from_iter(wanted.cloned()).iter().for_each(|key| queues.released(key));
            if self.state.heir_of(txn).is_some() {
                holder.locks.unlocked().for_each(|key| queues.released(key));
            }
        } else {
            holder.locks.from(0).for_each(|(_, lock)| queues.released(&lock.key));
        }
        // The two other shares that may be left can be the waiter's and its hold's.
        let is_nearly_free = |key: &[u8]| self.state.counters.get(key).is_some_and(|it| it.shares().len() <= 3);
        holder.counters.iter().filter(|key| is_nearly_free(key)).for_each(|key| queues.released(key));
    }

    /// Those of the transaction's counters that somebody waits for, each with its version.
    fn wanted_counters(&self, txn: TxnId) -> Vec<(Blob, Timestamp)> {
        let keys = self.state.table.get(txn).into_iter().flat_map(|holder| holder.counters.iter());
        let wanted = keys.filter(|key| self.queues.queue(key).is_some());
        wanted.filter_map(|key| Some((key.clone(), self.state.counters.get(key)?.newest().version))).collect()
    }

    /// Turns away the waiters who do not want the counter's new value, unless a commit that is in doubt has replaced it.
    fn counter_changed(&mut self, key: &[u8], before: Timestamp, answers: &mut Vec<(ReplyTo, Response)>) {
        let settled = self.state.counters.get(key).filter(|it| it.in_doubt(Share::HIGHEST_FLOOR).next().is_none());
        if let Some(Number { value, version }) = settled.map(Counter::newest).filter(|it| it.version != before) {
            answers.extend(self.queues.turn_away(key, Some(&counter::spell(value)), version, COUNTERS_WAITERS_AT_ONCE));
        }
    }

    /// Logs a new ceiling if the oracle is near the last.
    pub(super) fn renew_ceiling(&mut self, cx: &Context) {
        if let Some(ceiling) = self.timestamps.next_ceiling(cx) {
            self.emit(Effect::ReadCeiling(ceiling));
            self.timestamps.logged(ceiling, self.out.entries());
        }
    }

    /// Its next flush is its last, so nothing waits for a later entry.
    pub fn wind_up(&mut self) {
        let highest = self.timestamps.max_read_ts();
        // An earlier leader may still read under its own ceiling, so this one must have passed that.
        if self.timestamps.passed().is_some() && highest < self.state.header.read_ceiling {
            self.emit(Effect::LowerCeiling(format::New(highest)));
        }
        self.out.hurry();
    }

    /// Holds all further reads back until this leader has shown that it still leads. A primary that has no record
    /// of a transaction may have collected its verdict, if this leader is deposed and a successor has applied it.
    pub(super) fn confirm_before_reading(&mut self) {
        self.emit(Effect::ReadCeiling(self.state.header.read_ceiling));
        self.timestamps.hold_reads_for(self.out.entries());
    }

    /// The transaction's verdict is wanted here.
    pub(super) fn tell_awaited(&mut self, txn: TxnId) {
        let caller = self.state.table.get_mut(txn).filter(|it| it.record.is_none()).and_then(|it| it.notices.awaited());
        self.notify(caller, Notice::Awaited { group: self.id, txn });
    }

    /// Somebody stands in line behind it.
    pub(super) fn ask_to_yield(&mut self, txn: TxnId) {
        let caller = self.state.table.get_mut(txn).and_then(|holder| holder.notices.wanted());
        self.notify(caller, Notice::Wanted { group: self.id, txn });
    }

    fn notify(&mut self, caller: Option<Caller>, notice: Notice) {
        self.out.send_now(caller.map(|caller| Output::Notice(caller, notice)));
    }
}
