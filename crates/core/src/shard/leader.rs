//! A shard's leader: the state ahead of the log, and the dispatch of its inputs.
//!
//! The sibling modules each add one job to [`Leader`]. All of it is dropped when the term ends.

use super::Result;
use super::awaited::Awaited;
use super::budget::Charge;
use super::carried::Deliveries;
use super::ceiling::Ceiling;
use super::deadlock::Detector;
use super::early::EarlyGrants;
use super::effect::{Change, Effect, Record};
use super::feed::Consumers;
use super::history::Reports;
use super::lease::Leases;
use super::oracle_queue::OracleQueue;
use super::outbox::Outbox;
use super::overlay::{Overlay, View};
use super::push::Pushes;
use super::read::Readers;
use super::state::State;
use super::versions::Puts;
use super::wait_queue::WaitQueues;
use super::watch::Watches;
use super::{inspect, validate};
use crate::machine::*;
use leasehold_proto::shed::Priority;
use leasehold_proto::*;
use std::collections::VecDeque;

/// Past this many, deferred requests are dropped, to be sent again.
const MAX_DEFERRED: usize = 10_000;

pub struct Leader {
    pub id: GroupId,
    /// The speculative state: as it will be once all of this leader's effects are applied.
    pub state: State,
    pub charge: Charge,
    /// The highest timestamp that has been read at here, or seen in a verdict. Commits land above it.
    pub max_read_ts: Timestamp,
    pub ceiling: Ceiling,
    pub out: Outbox,
    pub early: EarlyGrants,
    pub queues: WaitQueues,
    pub deadlocks: Detector,
    pub leases: Leases,
    pub watches: Watches,
    pub awaited: Awaited,
    pub deliveries: Deliveries,
    pub pushes: Pushes,
    pub readers: Readers,
    pub consumers: Consumers,
    pub oracle: OracleQueue,
    pub reports: Reports,
    pub handoffs: inspect::Handoffs,
    pub listings: VecDeque<inspect::Listing>,
    pub counters: Counters,
    pub next_floor_push: LeaseTime,
    pub overlay: Overlay,
    puts: Puts,
    deferred: Vec<(ReplyTo, Request)>,
}

impl Leader {
    pub fn new(cx: &Context, id: GroupId, mut state: State, counters: Counters, charge: Charge) -> Leader {
        state.table.index_step();
        let mut leader = Leader {
            id,
            max_read_ts: state.header.high,
            ceiling: Ceiling::new(state.header.read_ceiling, state.header.high),
            out: Outbox::default(),
            early: EarlyGrants::default(),
            queues: WaitQueues::default(),
            deadlocks: Detector::default(),
            leases: Leases::new(cx.now),
            watches: Watches::default(),
            awaited: Awaited::default(),
            deliveries: Deliveries::default(),
            pushes: Pushes::default(),
            readers: Readers::default(),
            consumers: Consumers::default(),
            oracle: OracleQueue::new(),
            reports: Reports::new(cx.now),
            handoffs: inspect::Handoffs::default(),
            counters,
            next_floor_push: 0,
            overlay: Overlay::default(),
            puts: Puts::default(),
            deferred: Vec::new(),
            listings: VecDeque::new(),
            charge,
            state,
        };
        leader.advance_oracle();
        leader
    }

    pub fn view<'a>(&'a self, cx: &Context<'a>) -> View<'a> {
        self.overlay.over(cx.rows)
    }

    /// Logs an effect and applies it to the speculative state.
    pub fn emit(&mut self, effect: Effect) {
        self.out.log(None, &effect);
        self.state.apply(&effect, &mut self.puts);
    }

    /// The same, for a change to one transaction.
    pub fn change(&mut self, txn: TxnId, change: Change) {
        self.state.change(txn, &change, &mut self.puts);
        self.out.log(Some(txn), &Effect::Change(change));
        self.puts.drain().for_each(|put| self.overlay.put(put));
        self.out.wrote(self.overlay.count());
    }

    pub fn raise_max_read_ts(&mut self, to: Timestamp) {
        self.max_read_ts = self.max_read_ts.max(to);
    }

    /// Makes room for another primary's transaction, unless it is here already.
    pub fn enter(&mut self, txn @ Txn { id, primary, lease_ms }: Txn, since: LeaseTime) {
        if self.state.table.get(id).is_none() {
            self.watches.expect(txn, since);
            self.change(id, Change::Enter { primary, lease_ms, since, oldest: self.max_read_ts, record: None });
        }
    }

    /// Creates the record of a transaction whose primary this is.
    pub fn open(&mut self, cx: &Context, Txn { id, primary, lease_ms }: Txn, record: Record, deadline: LeaseTime) {
        let early = self.ceiling.passed().filter(|_| record.start_ts == Timestamp::NONE);
        let oldest = early.unwrap_or(record.start_ts);
        self.leases.expect(record.lease(lease_ms, deadline).deadline);
        self.change(id, Change::Enter { primary, lease_ms, since: cx.now, oldest, record: Some((record, deadline)) });
    }

    /// For a transaction that is new here.
    pub fn turns_away(&self, cx: &Context, txn: TxnId) -> bool {
        cx.shed.refuses(Priority::of(txn)) || self.oracle.is_full()
    }

    pub fn refuse_as_overloaded(&mut self, from: ReplyTo) -> Result {
        self.refuse(from, Response::Overloaded)
    }

    /// For want of room.
    pub fn refuse(&mut self, from: ReplyTo, refusal: Response) -> Result {
        self.counters.overloaded += 1;
        self.out.reply_now(from, refusal);
        Ok(())
    }

    /// Keeps a request that a grace, the building of the index or the applying of a large commit is in the way of.
    pub fn defer(&mut self, from: ReplyTo, request: Request) -> Result {
        if self.deferred.len() < MAX_DEFERRED {
            self.deferred.push((from, request));
        }
        Ok(())
    }

    pub fn serve_deferred(&mut self, cx: &Context) -> Result {
        std::mem::take(&mut self.deferred)
            .into_iter()
            .try_for_each(|(from, request)| self.serve(cx, from, request, None))
    }

    pub fn answer(&mut self, from: ReplyTo, response: Response) -> Result {
        self.out.reply(from, response);
        Ok(())
    }

    pub fn request(&mut self, cx: &Context, from: ReplyTo, request: Request) -> Result {
        if let Err(problem) = validate::request(&request, self.id, cx.map) {
            self.out.reply_now(from, Response::Invalid(problem));
            return Ok(());
        }
        self.serve(cx, from, request, None)
    }

    /// `fresh` is a timestamp that the oracle issued after the request arrived, if it has waited for one.
    pub fn serve(&mut self, cx: &Context, from: ReplyTo, request: Request, fresh: Option<Timestamp>) -> Result {
        if let Some(txn) = validate::txn_of(&request)
            && let Some(holder) = self.state.table.get(txn.id)
        {
            if holder.txn != txn {
                return self.answer(from, Response::Invalid("a transaction cannot change its primary or lease".into()));
            }
            if let Some(verdict) = holder.verdict {
                let is_primary = txn.primary == self.id;
                return self.answer(from, if is_primary { Response::Decided(verdict) } else { Response::LockLost });
            }
            if holder.has_no_owner() && !matches!(request, Request::Detach(_)) {
                return self.answer(from, Response::Invalid("the transaction is detached".into()));
            }
        }
        let needs_keys = !matches!(request, Request::Heartbeat(_) | Request::Rollback { .. } | Request::Resolve { .. });
        if needs_keys && (!self.state.table.is_indexed() || self.meets_unapplied_commit(&request)) {
            return self.defer(from, request);
        }
        if !self.is_issued(cx, validate::highest_timestamp(&request)) {
            return match fresh {
                None => self.wait_for_oracle(from, request),
                Some(_) => self.answer(from, Response::Invalid("this cluster never issued that timestamp".into())),
            };
        }
        let Some(request) = self.await_credits(cx, from, request, fresh)? else { return Ok(()) };
        match request {
            Request::Lock(lock) => self.lock(cx, from, lock, fresh),
            Request::Release(release) => self.release(cx, from, release),
            Request::Prewrite(prewrite) => self.prewrite(cx, from, prewrite),
            Request::Commit(commit) => self.commit(cx, from, commit),
            Request::Rollback { txn, start_ts } => self.rollback(cx, from, txn, start_ts),
            Request::Resolve { txn, verdict, carried } => {
                if carried.is_none() && self.may_lack_values(txn, verdict) {
                    self.watch_soon(txn, cx.now);
                } else {
                    self.resolve(cx, txn, verdict, &carried.unwrap_or_default())?;
                }
                self.answer(from, Response::Done)
            }
            Request::Heartbeat(beat) => self.heartbeat(cx, from, beat, cx.now),
            Request::Outcome { txn } => self.outcome(cx, from, txn),
            Request::Abort { txn } => self.abort(cx, from, txn),
            Request::Detach(detach) => self.detach(cx, from, detach),
            Request::Resume(resume) => self.resume(cx, from, resume),
            Request::Held { start, end, limit } => self.list_held(cx, from, start, end, limit),
            Request::Get(_) | Request::Scan(_) => self.read(cx, from, request, fresh),
            Request::ListCommits(_) | Request::ListWrites(_) => self.feed(cx, from, request, fresh),
            Request::Locks { prefix, limit } => self.list_locks(from, prefix, limit),
            Request::Leases { txns } => self.answer(from, Response::Leases(self.list_leases(cx.now, &txns))),
            Request::Activity => self.answer(from, Response::Activity(Box::new(self.activity(cx.now)))),
            _ => self.answer(from, Response::Invalid("a shard does not take this request".into())),
        }
    }

    pub fn message(&mut self, cx: &Context, message: GroupMessage) -> Result {
        match message {
            GroupMessage::Watch { from, txns, route } => self.watched(cx, from, txns, route),
            GroupMessage::Verdicts(verdicts) => self.heard_verdicts(cx, verdicts),
            GroupMessage::Prewritten { from, txn, min_commit } => self.heard_prewritten(cx, from, txn, min_commit),
            GroupMessage::AskResolved { from, txns, route } => {
                self.asked_if_resolved(cx.now, from, txns, route);
                Ok(())
            }
            GroupMessage::Resolved { from, txns } => {
                self.heard_resolved(from, txns);
                Ok(())
            }
            GroupMessage::PushMinCommit { from, txns, at, route } => self.pushed(cx, from, txns, at, route),
            GroupMessage::CommitsAbove { txns, at } => self.commits_above(cx, txns, at),
            GroupMessage::Retain(wanted, unresolved) => self.retain(cx, wanted, unresolved),
            GroupMessage::Probes(probes) => {
                probes.into_iter().for_each(|probe| self.probed(probe));
                Ok(())
            }
            GroupMessage::AskHighest { repair } => {
                let at = self.max_read_ts.max(self.state.header.read_ceiling).max(cx.issued);
                self.out.send(Output::Group(META, Route::Leader, GroupMessage::Highest { from: self.id, repair, at }));
                Ok(())
            }
            GroupMessage::Highest { .. } | GroupMessage::Pins { .. } | GroupMessage::AdvanceOracle(_) => Ok(()),
        }
    }

    pub fn tick(&mut self, cx: &Context) -> Result {
        self.tick_leases(cx)?;
        self.watch(cx.now);
        self.push_min_commit(cx.now);
        self.ask_about_deliveries(cx.now);
        self.give_up_awaiting(cx.now);
        self.repeat_probes(cx.now);
        self.tick_ceiling(cx);
        self.report(cx.now);
        self.out.hurry();
        Ok(())
    }

    /// Does one step of each job that is too long to do at once.
    pub fn background_step(&mut self, cx: &Context) -> Result {
        if !self.state.table.is_indexed() || self.state.table.is_ordering() {
            self.state.table.index_step();
            self.serve_deferred(cx)?;
        }
        self.expiry_step(cx)?;
        self.serve_woken(cx)?;
        self.watch_step(cx.now);
        self.report_step(cx);
        self.listing_step();
        self.feed_step(cx)?;
        if self.out.is_behind() { Ok(()) } else { self.clear_step(cx) }
    }

    fn has_background_work(&self, now: LeaseTime) -> bool {
        let table = &self.state.table;
        let sweeps = self.leases.is_sweeping(now) || self.watches.sweep.is_running() || self.reports.sweep.is_running();
        sweeps
            || !table.is_indexed()
            || table.is_ordering()
            || table.decided().is_some()
            || !self.listings.is_empty()
            || self.readers.has_woken()
            || self.consumers.has_more()
    }

    pub fn flush(&mut self, cx: &Context) -> Batch {
        self.overlay.retire(cx.rows);
        self.log_renewals(cx);
        self.update_charge();
        let draft = self.out.take();
        let entry = draft.entry.map(|entry| {
            self.overlay.logged(cx.next_index, draft.writes);
            self.counters.entries += 1;
            entry.finish(cx.now)
        });
        let more = self.out.wants_flush() || self.has_background_work(cx.now);
        Batch { entry, after_commit: draft.after_commit, more, ..self.flush_immediate() }
    }

    pub fn flush_immediate(&mut self) -> Batch {
        self.send_probes();
        self.send_pushes();
        let immediate = std::mem::take(&mut self.out.immediate);
        Batch { immediate, oracle_ticket: self.oracle.take_request(), more: self.out.wants_flush(), ..Batch::default() }
    }
}
