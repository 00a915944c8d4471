//! A shard's leader. It owns the parts, and passes each input to the one whose job it is.
//!
//! A request goes to its [action](actions). The leader [applies](apply) the effects, and then sends the answer or makes
//! the request [wait](super::waits). All but its [`Legacy`] is dropped when the term ends.

mod apply;
mod damage;
mod debts;
mod errands;
mod expiry;
mod freeze;
mod intake;
mod lapses;
#[cfg(feature = "next-format")]
mod next_format;
mod packed;
mod prelocks;
mod round_trip;
mod split;
mod status;
mod unsafe_recovery;

use super::Result;
use super::actions::full_disk::Filled;
use super::actions::inspect::{self, Handoffs};
use super::actions::verdict::{self, TxnStatus};
use super::actions::{self, Effects, Outcome, Snapshot, lock, publish, resolve, validate};
use super::history::{self, Reports};
use super::inquiries::Inquiries;
use super::lease::Leases;
use super::mvcc::overlay::Overlay;
use super::mvcc::versions::Puts;
use super::oracle::Oracle;
use super::outbox::Outbox;
use super::sharers::Sharers;
use super::status::{Answers, Questions};
use super::table::budget::Charge;
use super::table::effect::Effect;
use super::table::state::State;
use super::timestamps::Timestamps;
use super::waits::deadlock::{Detector, Remedy};
use super::waits::expectations::Expectations;
use super::waits::graph::Graph;
use super::waits::listeners::Listeners;
use super::waits::parked::{Event, Parked};
use super::waits::queues::WaitQueues;
use super::waits::{Call, Line, Until};
use super::withdrawn::Withdrawn;
use leasehold_machine::contract::*;
use leasehold_machine::inquiry::Question;
use leasehold_machine::prefetch::BATCH;
use leasehold_machine::retention::Retention;
use leasehold_proto::format::New;
use leasehold_proto::*;
use rustc_hash::FxHashSet;
use std::collections::VecDeque;

/// What a replica keeps from one term that it leads to the next.
#[derive(Default)]
pub struct Legacy {
    pub counters: Counters,
    withdrawn: Withdrawn,
}

pub struct Leader {
    id: GroupId,
    /// The speculative state, and the rows: as they will be once all of this leader's effects are applied.
    state: State,
    overlay: Overlay,
    puts: Puts,
    charge: Charge,
    out: Outbox,
    timestamps: Timestamps,
    oracle: Oracle,
    /// It was asked for after the last [undated](super::undated) commit.
    dating_ticket: u64,
    filled: Filled,
    queues: WaitQueues,
    next_prelock_review: LeaseTime,
    /// Each with what was to be refused when it arrived.
    intake: Vec<(Call, shed::Shed)>,
    parked: Parked,
    withdrawn: Withdrawn,
    listeners: Listeners,
    expectations: Expectations,
    deadlocks: Detector,
    sharers: Sharers,
    leases: Leases,
    lapses: lapses::Lapses,
    inquiries: Inquiries,
    questions: Questions,
    answers: Answers,
    reports: Reports,
    expiry: expiry::Expiry,
    /// In the order in which their debts arose.
    creditors: VecDeque<debts::Creditor>,
    /// Those of them that a request has waited for since the last payment.
    awaited_creditors: FxHashSet<TxnId>,
    unsafe_recovery: Option<unsafe_recovery::UnsafeRecovery>,
    splitting: split::Splitting,
    handoffs: Handoffs,
    counters: Counters,
    /// The log index that the store showed at the last flush.
    visible: u64,
    /// What it has logged since reads last had their slices.
    logged_bytes: usize,
    /// The woken requests, other than reads, that it has served since then.
    served_woken: usize,
    pub damage: damage::Damage,
}

impl Leader {
    pub fn new(
        cx: &Context,
        id: GroupId,
        mut state: State,
        Legacy { counters, withdrawn }: Legacy,
        charge: Charge,
    ) -> Leader {
        state.table.index_step();
        let mut leader = Leader {
            id,
            timestamps: Timestamps::new(&state.header),
            leases: Leases::new(&state, cx),
            sharers: Sharers::new(&state),
            state,
            overlay: Overlay::default(),
            puts: Puts::default(),
            charge,
            out: Outbox::default(),
            oracle: Oracle::new(cx),
            dating_ticket: 0,
            filled: Filled::default(),
            queues: WaitQueues::new(cx.term, cx.now),
            next_prelock_review: 0,
            intake: Vec::new(),
            parked: Parked::default(),
            withdrawn,
            listeners: Listeners::default(),
            expectations: Expectations::default(),
            deadlocks: Detector::new(id),
            inquiries: Inquiries::default(),
            questions: Questions::new(cx, id),
            answers: Answers::default(),
            reports: Reports::default(),
            expiry: Default::default(),
            creditors: VecDeque::new(),
            awaited_creditors: FxHashSet::default(),
            lapses: Default::default(),
            unsafe_recovery: None,
            splitting: Default::default(),
            handoffs: Handoffs::default(),
            counters,
            visible: 0,
            logged_bytes: 0,
            served_woken: 0,
            damage: Default::default(),
        };
        leader.advance_oracle();
        leader.inherit_debts(cx);
        leader.tick_unsafe_recovery(cx);
        leader
    }

    pub fn end(self) -> (State, Legacy) {
        (self.state, Legacy { counters: self.counters, withdrawn: self.withdrawn })
    }

    #[cfg(test)]
    pub fn state(&self) -> &State {
        &self.state
    }

    fn snapshot<'a>(&'a self, cx: &'a Context) -> Snapshot<'a> {
        let Leader { id, state, overlay, queues, parked, timestamps, oracle, withdrawn, out, charge, .. } = self;
        Snapshot {
            shard: *id,
            cx,
            state,
            rows: overlay.over(cx.rows),
            queues,
            parked,
            timestamps,
            questions: &self.questions,
            sharers: &self.sharers,
            oracle,
            filled: &self.filled,
            withdrawn,
            early_renewals: &self.leases.early,
            out,
            charge,
            split_entry: self.splitting.entry,
            owes_since: self.owes_since(),
        }
    }

    fn graph(&self) -> Graph<'_> {
        Graph { state: &self.state, queues: &self.queues }
    }

    pub fn activity(&self, now: LeaseTime) -> Activity {
        inspect::activity(self.graph(), self.counters, &self.handoffs, self.reports.oldest_holders(), now)
    }

    pub fn is_part_of_handoff(&self, lock: &Lock) -> bool {
        let table = &self.state.table;
        lock.open.is_some() && table.get(lock.txn.id).is_some()
            || table.is_indexed() && self.graph().would_be_next(self.id, lock)
    }

    fn receive(&mut self, cx: &Context, call: &mut Call) -> Result {
        let Call { from, layout, .. } = *call;
        self.questions.errands.called(from.caller);
        match call.request {
            _ if let Err(problem) = validate::request(&call.request, self.id, cx.map, layout) => {
                let behind = (layout as usize > cx.map.shards.len()).then(|| actions::layout::behind(cx));
                self.out.reply_now(from, behind.unwrap_or(Response::Invalid(problem)));
            }
            Request::Heartbeat(ref mut beat) => self.heartbeat(cx, from, std::mem::take(beat), cx.now)?,
            Request::Activity => self.out.reply(from, Response::Activity(Box::new(self.activity(cx.now)))),
            // An operator may need to know whose locks it has.
            _ if self.is_in_unsafe_recovery(cx) && !matches!(call.request, Request::Locks { .. }) => {
                self.out.send_now([Output::Dropped(from)])
            }
            _ if actions::replay::awaits_marker(cx, &call.request) => self.out.send_now([Output::Dropped(from)]),
            Request::Reopen(reopen) => self.reopen(cx, call, reopen.0)?,
            #[cfg(feature = "next-format")]
            Request::Mark(mark) => self.mark_for(from, mark.0),
            _ => _ = self.serve(cx, call)?,
        }
        Ok(())
    }

    /// Returns how much it has read.
    fn serve(&mut self, cx: &Context, call: &mut Call) -> Result<usize> {
        match call.request {
            Request::Commit(_) => {
                self.oracle.expect_commits(cx.micros);
                self.note_commit_layout(cx, call.layout);
            }
            Request::Prepare(ref prepare) if prepare.order().is_some() => self.oracle.expect_commits(cx.micros),
            Request::Resume(Resume { hold, .. }) => {
                self.state.holds.resumer_of(hold).into_iter().for_each(|it| self.expire(cx, it))
            }
            _ => {}
        }
        validate::subject(&call.request).into_iter().for_each(|txn| self.expire(cx, txn));
        self.clear_prelocks_for(&call.request);
        let (outcome, needs, work) = {
            let (waited, snapshot) = (call.waited.take(), self.snapshot(cx));
            let mut effects = Effects::default();
            let (Ok(mut outcome) | Err(mut outcome)) = actions::run(&snapshot, call, waited, &mut effects);
            let (needs, work) = (snapshot.rows.needed_entry().max(call.needs), snapshot.rows.work());
            if self.expire_out_of_turn(cx, &effects.in_the_way) {
                (outcome, effects) = (Until::Again.into(), Effects::default());
            }
            self.apply_unless_failed(cx, &outcome, &mut effects, call.from);
            if let Outcome::Wait(Until::FirstInLine { .. }) = outcome {
                effects.in_the_way.iter().for_each(|&txn| self.ask_to_yield(txn));
            }
            (outcome, needs, work)
        };
        // It leaves no verdict, and may have overtaken the request that opens the record.
        if let (&Request::Rollback { txn, .. }, Outcome::Answer(Response::TooOld)) = (&call.request, &outcome) {
            self.withdrawn.all(txn);
        }
        if let Outcome::Answer(response) | Outcome::Advice(response) = &outcome {
            self.withdrawn.note_answer(&call.request, response);
        }
        let slices = std::mem::take(&mut call.slices);
        match outcome {
            Outcome::Wait(until @ Until::NextSlice(_)) => {
                (call.slices, call.needs) = (slices + 1, needs);
                self.wait(cx, call, until)
            }
            Outcome::Wait(until) => self.wait(cx, call, until),
            Outcome::Failed(error) if self.damage.awaits(&error) => self.wait(cx, call, Until::Mended),
            Outcome::Failed(error) if let Some(reading) = damage::opening(&call.request, &error) => {
                self.open_later(cx, call, reading)
            }
            Outcome::Batch => {
                let outcome = self.serve_batch(cx, call)?;
                self.answer(cx, call.from, outcome, needs)?
            }
            Outcome::Again => {
                self.hand_off(cx)?;
                return self.serve(cx, call);
            }
            outcome => self.answer(cx, call.from, outcome, needs)?,
        }
        Ok(work)
    }

    /// An action that could not read the store has stopped halfway.
    fn apply_unless_failed(&mut self, cx: &Context, outcome: &Outcome, effects: &mut Effects, from: ReplyTo) {
        if !matches!(outcome, Outcome::Failed(_)) {
            self.apply(cx, effects, Some(from.caller));
        }
    }

    /// What the action looked at is true once the entry of the number `needs` has committed.
    fn answer(&mut self, cx: &Context, to: ReplyTo, outcome: Outcome, needs: u64) -> Result {
        match outcome {
            Outcome::Answer(response) => self.out.reply(to, response),
            Outcome::AnswerAfter(entry, response) => self.out.reply_after(entry, to, response),
            Outcome::Advice(response) => {
                self.counters.overloaded +=
                    u64::from(matches!(response, Response::Overloaded | Response::LockMemoryFull));
                self.out.reply_now(to, response);
            }
            Outcome::Read(at, response) => {
                self.counters.reads += u64::from(matches!(response, Response::Values { .. } | Response::Rows { .. }));
                if matches!(&response, Response::Commits(Commits { commits, more: false, .. }) if commits.is_empty()) {
                    // A ReadIndex round is cheaper than the log entries that keep an idle shard's ceiling ahead.
                    self.listeners.add(to.caller, at);
                } else {
                    self.timestamps.keep_ahead(cx);
                    self.renew_ceiling(cx);
                }
                match self.timestamps.entry_covering(at) {
                    Some(entry) => self.out.reply_after(entry.max(needs), to, response),
                    None => self.out.reply(to, response),
                }
            }
            Outcome::Failed(error) => self.fail(to, error)?,
            Outcome::Wait(_) | Outcome::Again | Outcome::Batch | Outcome::Ignore => {}
        }
        Ok(())
    }

    /// Sets off whatever the request waits for, and parks it until that has happened.
    fn wait(&mut self, cx: &Context, call: &mut Call, mut until: Until) {
        let event = match &mut until {
            &mut Until::FirstInLine { start_ts } => {
                let Call { from, request: Request::Lock(lock), restores, .. } = call.take() else {
                    unreachable!("only locks stand in line")
                };
                return self.stand_in_line(cx, from, Lock { start_ts, ..lock }, restores);
            }
            Until::Timestamp => Some(Event::Ticket(self.oracle.ask())),
            Until::StartTimestamp { granted, entry, .. } => {
                self.renew_ceiling(cx);
                self.out.count_granted(granted);
                *entry = self.out.entries();
                Some(Event::Ticket(self.oracle.ask()))
            }
            Until::RecentTimestamp { last_tick } => Some(Event::AnswerOrTick(*last_tick)),
            Until::Resolved { at, writers } => self.ask_for_promises(cx, writers, *at),
            Until::WordOf(holders) => match call.fresh {
                Some(fresh) => self.ask_for_promises(cx, holders, fresh),
                None => Some(Event::Ticket(self.oracle.ask())),
            },
            &mut Until::Courier { holder, is_first, .. } => {
                if is_first {
                    self.questions.send_courier(cx.now, call.from.caller, holder);
                }
                Some(Event::News(holder))
            }
            &mut (Until::Verdict(txn) | Until::Detached(txn)) => Some(Event::News(txn)),
            Until::Paid { .. } => {
                let debts = &self.state.debts;
                self.awaited_creditors.extend(publish::keys_of(&call.request).filter_map(|key| debts.hold_of(key)));
                Some(Event::Paid)
            }
            &mut Until::EarlierAttempt { txn, .. } => {
                self.out.send_now([Output::Notice(call.from.caller, Notice::Superseded(txn))]);
                Some(Event::News(txn.id))
            }
            Until::Turn { after, .. } => after.map(Event::News),
            Until::GraceEnds => Some(Event::GraceEnds),
            Until::Indexed | Until::Cleared => Some(Event::TableReady),
            Until::Ordered(keys) => {
                self.state.table.keep_in_order(*keys);
                Some(Event::TableReady).filter(|_| !self.state.table.is_in_order(*keys))
            }
            Until::Applied(entry) => {
                self.out.hurry();
                Some(Event::Applied(*entry)).filter(|_| *entry > self.out.applied())
            }
            Until::Shown(_) => Some(Event::StoreAdvances),
            Until::Mended => Some(Event::Mended),
            Until::Again | Until::FirstSlice | Until::NextSlice(_) => None,
        };
        call.waited = Some(until);
        self.parked.park(event, Box::new(call.take()));
    }

    /// Returns the event to wait for first.
    fn ask_for_promises(&mut self, cx: &Context, writers: &[Txn], above: Timestamp) -> Option<Event> {
        for writer in writers {
            self.tell_awaited(writer.id);
            let holder = self.state.table.get(writer.id);
            holder.into_iter().for_each(|holder| self.questions.need_promise(cx.now, holder, above));
        }
        writers.last().map(|writer| Event::News(writer.id))
    }

    fn stand_in_line(&mut self, cx: &Context, from: ReplyTo, lock: Lock, restores: bool) {
        let blocker = |wanted| self.graph().blockers_at(lock.txn.id, wanted).next().map(|it| self.graph().describe(it));
        let (behind, holder) =
            (0..).zip(&lock.keys).find_map(|(index, wanted)| Some((index, blocker(wanted)?))).unzip();
        let place = self.queues.place_of(&lock);
        let queued = Response::Queued { start_ts: lock.start_ts, behind: behind.unwrap_or(0), holder, place };
        // The holder's commit is probably on its way, and can bring the waiter's record along.
        if lock.txn.primary == self.id {
            self.out.reply_soon(from, queued)
        } else {
            self.out.reply_now(from, queued)
        }
        if let Some(waiter) = self.queues.waiter(lock.txn.id) {
            // This may be a late copy, by a way that its coordinator has left.
            self.out.send_now((waiter.reply != from).then_some(Output::Dropped(waiter.reply)));
            return self.queues.replace(lock, from);
        }
        self.counters.lock_waits += 1;
        self.timestamps.raise(lock.start_ts);
        self.questions.may_end(cx.now, lock.txn, Some(cx.now + u64::from(lock.txn.lease_ms)));
        let keys = lock.keys.iter().map(|(key, _)| key);
        let counters: Vec<_> = keys.filter(|key| self.state.counters.get(key).is_some()).cloned().collect();
        let txn = lock.txn.id;
        self.queues.join(lock, from, restores, cx.now);
        counters.iter().for_each(|key| self.queues.keep(key));
        if behind.is_none() {
            self.queues.try_in_turn(txn);
        }
    }

    /// How many requests, expiries or lookups of verdicts make one step. By default that takes a millisecond or two.
    fn step_size(&self) -> usize {
        (actions::slice_rows(&self.state) / 4).max(8)
    }

    /// After each input: hands on the rows that it freed, serves the requests that it woke, and breaks the cycles that it closed.
    pub fn settle(&mut self, cx: &Context) -> Result {
        loop {
            self.hand_off(cx)?;
            if self.served_woken < self.step_size()
                && let Some(mut call) = self.parked.next_woken(Line::Others)
            {
                if self.served_woken.is_multiple_of(BATCH) {
                    self.prefetch_woken();
                }
                self.served_woken += 1;
                self.serve_woken(cx, &mut call)?;
            } else if let Some(txn) = self.queues.next_changed(cx.now) {
                let remedy = self.deadlocks.probe(Graph { state: &self.state, queues: &self.queues }, txn);
                self.break_cycle(remedy);
            } else {
                return Ok(());
            }
        }
    }

    /// Rows are read again only once, when the last of their writers is out of the way.
    fn serve_woken(&mut self, cx: &Context, call: &mut Call) -> Result<usize> {
        if let Some(Until::Resolved { at, writers }) = &mut call.waited {
            let in_the_way = |txn: &Txn| self.state.table.get(txn.id).is_some_and(|holder| holder.may_commit_by(*at));
            while writers.pop_if(|txn| !in_the_way(txn)).is_some() {}
            if let Some(next) = writers.last() {
                self.parked.park(Some(Event::News(next.id)), Box::new(call.take()));
                return Ok(1);
            }
        }
        self.serve(cx, call)
    }

    /// Offers each row that has come free to the head of its queue.
    fn hand_off(&mut self, cx: &Context) -> Result {
        while let Some(txn) = self.queues.next_candidate(cx.now) {
            if self.turn_away_if_barred(txn) {
                continue;
            } else if self.graph().is_blocked(txn) {
                self.give_way(txn);
                continue;
            }
            // A dead waiter is skipped. One that a noted heartbeat may yet save keeps its turn.
            self.expire(cx, txn);
            if let Some(Lock { pinned, start_ts, keys, .. }) = self.queues.waiter(txn).map(|it| &it.request)
                && (lock::awaits_holders(&self.snapshot(cx), *pinned, *start_ts)
                    || keys.iter().any(|(key, _)| self.state.debts.has(key)))
            {
                self.awaited_creditors.extend(keys.iter().filter_map(|(key, _)| self.state.debts.hold_of(key)));
                self.queues.defer(txn);
                continue;
            }
            let (Some(waiter), mut effects) = (&self.queues.leave(txn), Effects::default()) else { continue };
            let (Ok(outcome) | Err(outcome)) = lock::hand_over(&self.snapshot(cx), waiter, &mut effects);
            self.apply_unless_failed(cx, &outcome, &mut effects, waiter.reply);
            if let Outcome::Wait(until) = outcome {
                let request = Request::Lock(waiter.request.clone());
                let call = Call::new(waiter.reply, request, self.state.lineage.layout, cx.micros);
                self.wait(cx, &mut Call { restores: waiter.restores, ..call }, until);
            } else {
                self.answer(cx, waiter.reply, outcome, 0)?;
            }
        }
        Ok(())
    }

    /// Lets those who can have all their rows pass a waiter who cannot.
    fn give_way(&mut self, txn: TxnId) {
        for other in self.queues.give_way(txn, |key| self.state.counters.get(key).is_none()) {
            if !self.graph().is_blocked(other) {
                self.queues.try_in_turn(other);
            }
        }
    }

    fn break_cycle(&mut self, remedy: Option<Remedy>) {
        match remedy {
            Some(Remedy::Fail(txn)) if let Some(waiter) = self.queues.leave(txn) => {
                self.counters.deadlocks += 1;
                self.out.reply_now(waiter.reply, Response::Deadlock);
            }
            Some(Remedy::SendToBack(txn)) => self.queues.send_to_back(txn),
            Some(Remedy::EndPrelocks(txn)) => self.end_prelocks_of(txn),
            _ => {}
        }
    }

    /// Runs an action that answers no request.
    fn act<'a, T>(&mut self, cx: &Context, action: impl FnOnce(&Snapshot, &mut Effects<'a>) -> T) -> T {
        let mut effects = Effects::default();
        let result = action(&self.snapshot(cx), &mut effects);
        self.apply(cx, &mut effects, None);
        result
    }

    /// Rolls the transaction back if its lease has run out. Whatever is said of it comes after this.
    fn expire(&mut self, cx: &Context, txn: TxnId) {
        while let Some((txn, reason)) = self.leases.expired(&self.state, txn, cx) {
            self.act(cx, |s, effects| verdict::roll_back(s, txn, reason, Timestamp::NONE, effects));
        }
    }

    fn check_txn_status(&mut self, cx: &Context, txn: TxnId) -> Result<TxnStatus> {
        self.expire(cx, txn);
        verdict::status(&self.snapshot(cx), txn)
    }

    pub fn heartbeat(&mut self, cx: &Context, from: ReplyTo, beat: Heartbeat, arrived: LeaseTime) -> Result {
        if self.is_in_unsafe_recovery(cx) {
            return Ok(());
        }
        self.counters.heartbeats += 1;
        let arrived = self.leases.copies.arrival(cx.now, from.id, &beat, arrived.min(cx.now));
        let unrenewed = self.leases.renew(&mut self.state.table, &mut self.questions, &beat, arrived);
        let (present, absent): (Vec<_>, _) = unrenewed.into_iter().partition(|&it| self.state.table.get(it).is_some());
        let mut ended = Vec::new();
        match self.find_ended(cx, present, &mut ended)? {
            false => self.out.reply_now(from, Response::Noted),
            true if absent.is_empty() => self.leases.answer(from, ended),
            true => self.inquiries.add(beat.coordinator, from, absent, ended),
        }
        Ok(())
    }

    /// Returns false if a fate is open, or cannot be read. No `Renewed` would then be true, but the coordinator needs a
    /// reading for its other leases.
    fn find_ended(&mut self, cx: &Context, txns: Vec<TxnId>, ended: &mut Vec<(TxnId, Verdict)>) -> Result<bool> {
        for txn in txns {
            let status = self.check_txn_status(cx, txn);
            let Some(status) = self.unless_damaged(status)? else { return Ok(false) };
            match status {
                TxnStatus::Decided(verdict) => ended.push((txn, verdict)),
                TxnStatus::Overdue => return Ok(false),
                // Its verdict has been collected, or its first call has yet to come. The coordinator knows which.
                TxnStatus::Unknown => {
                    let floor = self.timestamps.max_read_ts();
                    ended.push((txn, Verdict::RolledBack { reason: AbortReason::NeverOpened, floor }));
                }
                TxnStatus::Open { .. } => {}
            }
        }
        Ok(true)
    }

    fn inquire_step(&mut self, cx: &Context) -> Result {
        let mut left = self.step_size();
        while left > 0
            && let Some(mut inquiry) = self.inquiries.next()
        {
            let txns = inquiry.absent.split_off(inquiry.absent.len().saturating_sub(left));
            left -= txns.len();
            let is_certain = self.find_ended(cx, txns, &mut inquiry.ended)?;
            if !is_certain {
                inquiry.to.iter().for_each(|&to| self.out.reply_now(to, Response::Noted));
            } else if inquiry.absent.is_empty() {
                inquiry.to.iter().for_each(|&to| self.leases.answer(to, inquiry.ended.clone()));
            }
            self.inquiries.end_turn(Some(inquiry).filter(|it| is_certain && !it.absent.is_empty()));
        }
        Ok(())
    }

    pub fn message(&mut self, cx: &Context, message: GroupMessage) -> Result {
        match message {
            // It asks again, and by then this node's map may say what it has inherited.
            GroupMessage::Question(Question { from, .. }) if cx.map.replicas(from).is_empty() => {}
            GroupMessage::Question(question) => self.asked(cx, question)?,
            GroupMessage::Answer { from, txns } => self.answered(cx, from, txns)?,
            GroupMessage::Retain(wanted, unresolved) => {
                let oldest = history::oldest_verdict(&self.overlay.over(cx.rows), wanted.verdicts, &unresolved);
                // One that cannot be read may be of any age.
                let verdicts = self.unless_damaged(oldest)?.unwrap_or(Timestamp::NONE);
                let (retention, superseded) = (&self.state.header.retention, &self.state.missing.superseded);
                let is_unkept = |&at: &Timestamp| !retention.is_readable(at) || superseded.affects(at);
                let unkept = Vec::from_iter(wanted.snapshots.iter().copied().filter(is_unkept));
                if !unkept.is_empty() {
                    self.out.send(Output::Group(META, Route::Leader, GroupMessage::Unkept(New(unkept))));
                }
                let kept = self.state.header.retention.advanced_to(Retention { verdicts, ..wanted });
                let max_read_ts = self.timestamps.max_read_ts();
                kept.into_iter().for_each(|retention| self.emit(Effect::Retain { retention, max_read_ts }));
            }
            GroupMessage::Probes(probes) => {
                for probe in probes {
                    let remedy = self.deadlocks.probed(Graph { state: &self.state, queues: &self.queues }, probe);
                    self.break_cycle(remedy);
                }
            }
            GroupMessage::AskHighest { unsafe_recovery } => {
                let at = self.timestamps.max_read_ts().max(self.state.header.read_ceiling).max(cx.issued);
                let highest = GroupMessage::Highest {
                    from: self.id,
                    unsafe_recovery,
                    at,
                    epoch: cx.map.epoch,
                    layout: self.state.lineage.layout,
                };
                self.out.send(Output::Group(META, Route::Leader, highest));
            }
            GroupMessage::Fence { from, unsafe_recovery, at } => self.fence(cx, from, unsafe_recovery, at)?,
            GroupMessage::Fenced { from, unsafe_recovery, layout } => self.fenced(from, unsafe_recovery, layout),
            GroupMessage::Highest { .. }
            | GroupMessage::Pins { .. }
            | GroupMessage::AdvanceOracle(_)
            | GroupMessage::Recovered(_)
            | GroupMessage::Unkept(_) => {}
        }
        Ok(())
    }

    /// `courier` has brought the answer, unless the node has got it itself.
    pub fn oracle_answered(&mut self, cx: &Context, ticket: u64, at: Timestamp, courier: Option<Caller>) {
        if !self.timestamps.pass(cx, at) {
            self.advance_oracle();
        } else if ticket >= self.dating_ticket {
            self.log_undated(self.state.header.undated.0.closed_at(at));
        }
        self.unsafe_recovery.iter_mut().for_each(|unsafe_recovery| unsafe_recovery.oracle_answered(ticket, at));
        self.filled.oracle_answered(ticket, at);
        self.questions.errands.oracle_answered(cx.now, courier);
        self.parked.wake_all(Event::Ticket(0)..=Event::Ticket(self.oracle.answer(ticket, courier.is_some())), Some(at));
        self.parked.wake_all(Event::AnswerOrTick(0)..=Event::AnswerOrTick(u64::MAX), None);
    }

    /// Asks for a timestamp above the inherited ceiling, without waiting for the oracle's clock to get there.
    fn advance_oracle(&mut self) {
        let advance = GroupMessage::AdvanceOracle(self.timestamps.inherited());
        self.out.send_now([Output::Group(META, Route::Leader, advance)]);
        self.oracle.ask();
    }

    /// The first of this leader's unapplied entries has committed, and left this state.
    pub fn entry_applied(&mut self, applied: &State) {
        self.out.entry_applied();
        self.state.header.change_log = applied.header.change_log;
        self.follow_expiry_queue(applied.expiry_queue);
        self.parked.wake(Event::Applied(self.out.applied()));
    }

    /// A new leader of that group knows of no questions and no waits.
    pub fn leader_changed(&mut self, group: GroupId) {
        self.questions.leader_changed(group);
        self.queues.note_all_of(group);
    }

    /// Nobody is left to hear of a grant, so none of the caller's requests may join a line later.
    pub fn disconnected(&mut self, caller: Caller) {
        self.queues.leave_all(caller);
        self.parked.forget(caller);
        self.listeners.forget(caller);
        self.questions.errands.disconnected(caller);
    }

    pub fn tick(&mut self, cx: &Context) {
        self.leases.tick(cx.now, cx.collected);
        self.leases.await_notes(cx.first_unread);
        if cx.has_unread_notes {
            self.leases.renew_grace(cx.now);
        }
        if self.leases.may_have_settled_some(cx.now) {
            self.parked.wake(Event::GraceEnds);
        }
        self.tick_unsafe_recovery(cx);
        self.questions.follow_map(cx);
        self.withdrawn.tick();
        self.leases.early.tick(cx.now);
        self.review_prelocks(cx);
        self.expectations.tick();
        self.parked.tick(cx.micros);
        self.oracle.tick(cx.micros);
        self.filled.tick(cx, &mut self.oracle);
        let debtors = self.questions.want_debtors(cx.now, &self.state);
        self.expire_out_of_turn(cx, &debtors);
        self.expire_for_waiters(cx);
        self.parked.wake(Event::AnswerOrTick(self.oracle.ticks()));
        self.deadlocks.tick(Graph { state: &self.state, queues: &self.queues }, cx.now);
        for txn in self.queues.review(cx.now) {
            let remedy = self.deadlocks.repeat(Graph { state: &self.state, queues: &self.queues }, txn);
            self.break_cycle(remedy);
        }
        if self.timestamps.keeps_ahead(cx) {
            self.renew_ceiling(cx);
        }
        self.timestamps.sample(cx.now);
        self.retry_damaged_if_due();
        if self.reports.tick(cx.now, self.timestamps.max_read_ts()) || self.needs_timestamp_to_pay() {
            self.oracle.ask();
        }
        self.out.hurry();
    }

    /// Does one step of each job that is too long to do at once.
    fn background_step(&mut self, cx: &Context) -> Result {
        if self.state.table.is_indexing() {
            self.state.table.index_step();
            self.parked.wake(Event::TableReady);
        }
        self.lease_step(cx)?;
        self.expiry_step(cx)?;
        self.pay_step(cx);
        if let Some(report) = self.reports.step(cx, self.id, &self.state, &self.timestamps) {
            self.out.send(Output::Group(META, Route::Leader, report));
        }
        if !self.out.is_behind() && self.state.table.decided().is_some() {
            self.act(cx, resolve::clear_step);
        }
        self.settle(cx)
    }

    /// Leases wait for these jobs, so they get a step in every round, however seldom entries leave.
    fn lease_step(&mut self, cx: &Context) -> Result {
        let overdue = self.leases.sweep_step(&self.state.table, cx.now, self.step_size());
        overdue.into_iter().for_each(|txn| self.expire(cx, txn));
        self.lapse_step(cx);
        self.inquire_step(cx)
    }

    fn has_lease_work(&self, cx @ &Context { now, .. }: &Context) -> bool {
        self.leases.is_sweeping(now) || self.can_lapse(cx) || !self.inquiries.is_empty() || self.questions.has_work(now)
    }

    fn has_background_work(&self, cx: &Context) -> bool {
        let table = &self.state.table;
        self.expiry.has_more
            || self.has_lease_work(cx)
            || self.reports.is_sweeping()
            || table.is_indexing()
            || table.decided().is_some()
    }

    /// Gives reads a few slices.
    fn read_slice(&mut self, cx: &Context) -> Result {
        if std::mem::replace(&mut self.visible, cx.rows.visible()) != self.visible {
            self.parked.wake(Event::StoreAdvances);
        }
        let earned = actions::earned_by_log(&self.state, std::mem::take(&mut self.logged_bytes));
        self.serve_reads(cx, Line::Reads, 0)?;
        self.serve_reads(cx, Line::Feed, earned)
    }

    /// Those that have had no slice come first, but cannot starve the long ones.
    fn serve_reads(&mut self, cx: &Context, line: Line, earned: usize) -> Result {
        let mut work = 0;
        while work < 2 * actions::slice_rows(&self.state) + earned / 2
            && !self.out.is_full()
            && let Some(mut call) = self.parked.next_woken(line)
        {
            work += 1 + self.serve_woken(cx, &mut call)?;
        }
        while !self.out.is_full()
            && let Some(mut call) = self.parked.next_unfinished(line)
        {
            work += 1 + self.serve(cx, &mut call)?;
            if work > earned {
                break;
            }
        }
        Ok(())
    }

    pub fn flush(&mut self, cx: &Context) -> Result<Batch> {
        self.serve_intake(cx)?;
        self.background_step(cx)?;
        self.read_slice(cx)?;
        self.answers.take(self.id, cx.map, &self.state.carried, |answer| self.out.send(answer))?;
        self.overlay.retire(cx.rows);
        // Only the applied state queues them.
        self.puts.expiring.clear();
        self.counters.renewal_entries += u64::from(self.leases.log_in_turn(cx, &mut self.out));
        let [table, carried] = self.state.memory();
        self.charge.set(&[table, carried, self.queues.memory()]);
        let draft = self.out.take();
        #[cfg(feature = "next-format")]
        let draft = self.marked(cx, draft);
        let entry = draft.entry.map(|entry| {
            self.overlay.logged(cx.next_index);
            self.counters.entries += 1;
            self.logged_bytes += entry.size();
            entry.finish(cx.now)
        });
        self.follow_log(cx, entry.is_some());
        Ok(Batch { entry, after_commit: draft.after_commit, ..self.advice(cx) })
    }

    pub fn flush_immediate(&mut self, cx: &Context) -> Result<Batch> {
        self.serve_intake(cx)?;
        self.lease_step(cx)?;
        self.settle(cx)?;
        self.read_slice(cx)?;
        self.follow_log(cx, false);
        Ok(self.advice(cx))
    }

    fn advice(&mut self, cx: &Context) -> Batch {
        self.served_woken = 0;
        self.deadlocks.flush(&mut self.out);
        self.out.send_now(self.questions.ask(cx, Graph { state: &self.state, queues: &self.queues }, &self.parked));
        self.out.send_now(self.listeners.tell(self.state.header.change_log.high));
        let oracle_ticket = self.oracle.take_ticket(cx.micros);
        self.oracle.ask_through_callers(cx, &self.parked, &self.queues, &mut self.questions.errands);
        if !self.questions.errands.is_empty() {
            self.out.send_now(self.questions.give_errands(cx, &self.state.table, self.oracle.latest_ticket(self.id)));
        }
        Batch {
            immediate: self.out.take_immediate(),
            oracle_ticket,
            more: self.out.wants_flush()
                || self.parked.has_woken()
                || self.has_background_work(cx)
                || self.can_pay(cx).is_some(),
            more_now: self.parked.has_woken() && !self.out.is_full() || self.has_lease_work(cx),
            ..Batch::default()
        }
    }
}
