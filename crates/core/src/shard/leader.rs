//! A shard's leader: the state ahead of the log, and the dispatch of its inputs.
//!
//! The sibling modules each add one job to [`Leader`]. All of it is dropped when the term ends.

use super::Result;
use super::ceiling::Ceiling;
use super::early::EarlyGrants;
use super::effect::{self, Effect, Record};
use super::lease::Leases;
use super::lines::WaitQueues;
use super::outbox::Outbox;
use super::overlay::{Overlay, View};
use super::read::Readers;
use super::report::Reports;
use super::stamp::Stamps;
use super::state::{State, TxnState};
use super::watch::Watches;
use super::{inspect, validate};
use crate::machine::*;
use crate::rows::Put;
use leasehold_proto::shed::Priority;
use leasehold_proto::*;

/// Past any of these a shard opens no more transactions.
const MAX_TXNS: usize = 500_000;
const MAX_HELD_LOCKS: usize = 4_000_000;
const MAX_WAITERS: usize = 100_000;
const MAX_STAGED_TOTAL: usize = 512 << 20;

pub struct Leader {
    pub id: GroupId,
    /// The state once all of this leader's effects are applied.
    pub tip: State,
    /// The highest timestamp that has been read at here, or seen in a verdict. Commits land above it.
    pub max_read_ts: Timestamp,
    pub ceiling: Ceiling,
    pub out: Outbox,
    pub early: EarlyGrants,
    pub lines: WaitQueues,
    pub leases: Leases,
    pub watches: Watches,
    pub readers: Readers,
    pub stamps: Stamps,
    pub reports: Reports,
    pub handoffs: inspect::Handoffs,
    pub counters: Counters,
    overlay: Overlay,
    puts: Vec<Put>,
}

impl Leader {
    pub fn new(cx: &Context, id: GroupId, tip: State, counters: Counters) -> Leader {
        let mut leader = Leader {
            id,
            max_read_ts: tip.high,
            ceiling: Ceiling::new(tip.high.max(tip.read_ceiling)),
            out: Outbox::default(),
            early: EarlyGrants::default(),
            lines: WaitQueues::default(),
            leases: Leases::new(cx.now),
            watches: Watches::default(),
            readers: Readers::new(&tip),
            stamps: Stamps::new(),
            reports: Reports::new(cx.now),
            handoffs: inspect::Handoffs::default(),
            counters,
            overlay: Overlay::default(),
            puts: Vec::new(),
            tip,
        };
        leader.advance_oracle();
        leader
    }

    pub fn view<'a>(&'a self, cx: &Context<'a>) -> View<'a> {
        self.overlay.over(cx.rows)
    }

    /// Logs an effect and applies it to the tip.
    pub fn emit(&mut self, effect: Effect) -> Option<Box<TxnState>> {
        self.out.log(&effect);
        let cleared = self.tip.apply(effect, &mut self.puts);
        self.puts.drain(..).for_each(|put| self.overlay.put(put));
        self.out.wrote(self.overlay.count());
        cleared
    }

    pub fn raise_max_read_ts(&mut self, to: Timestamp) {
        self.max_read_ts = self.max_read_ts.max(to);
    }

    /// Makes room for another primary's transaction, unless it is here already.
    pub fn enter(&mut self, txn: Txn, since: LeaseTime) {
        if !self.tip.txns.contains_key(&txn.id) {
            self.watches.expect(txn, since);
            self.emit(Effect::Enter { txn, since, oldest: self.max_read_ts, record: None });
        }
    }

    /// Creates the record of a transaction whose primary this is.
    pub fn open(&mut self, cx: &Context, txn: Txn, record: Record) {
        let early = self.ceiling.passed().filter(|_| record.start_ts == Timestamp::NONE);
        let oldest = early.unwrap_or(record.start_ts);
        self.leases.expect(record.deadline);
        self.emit(Effect::Enter { txn, since: cx.now, oldest, record: Some(record) });
    }

    /// For a transaction that is new here.
    pub fn turns_away(&self, cx: &Context, txn: TxnId) -> bool {
        cx.shed.refuses(Priority::of(txn)) || self.is_full()
    }

    pub fn is_full(&self) -> bool {
        self.stamps.is_full()
            || self.tip.txns.len() >= MAX_TXNS
            || self.tip.locks.len() >= MAX_HELD_LOCKS
            || self.lines.waiting() >= MAX_WAITERS
            || self.tip.intent_bytes >= MAX_STAGED_TOTAL
    }

    pub fn refuse_as_overloaded(&mut self, from: ReplyTo) -> Result {
        self.counters.overloaded += 1;
        self.out.reply_now(from, Response::Overloaded);
        Ok(())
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
            && self.tip.txns.get(&txn.id).is_some_and(|holder| holder.txn != txn)
        {
            return self.answer(from, Response::Invalid("a transaction cannot change its primary or lease".into()));
        }
        if !self.is_issued(cx, validate::highest_timestamp(&request)) {
            return match fresh {
                None => self.wait_for_stamp(from, request),
                Some(_) => self.answer(from, Response::Invalid("this cluster never issued that timestamp".into())),
            };
        }
        match request {
            Request::Lock(lock) => self.lock(cx, from, lock, fresh),
            Request::Release(release) => self.release(cx, from, release),
            Request::Prewrite(prewrite) => self.prewrite(cx, from, prewrite),
            Request::Commit(commit) => self.commit(cx, from, commit),
            Request::Rollback { txn, start_ts } => self.rollback(cx, from, txn, start_ts),
            Request::Resolve { txn, verdict } => {
                self.resolve(cx, txn, verdict)?;
                self.answer(from, Response::Done)
            }
            Request::Heartbeat(beat) => self.heartbeat(cx, from, beat, cx.now),
            Request::Outcome { txn } => self.outcome(cx, from, txn),
            Request::Get(_) | Request::Scan(_) => self.read(cx, from, request, fresh),
            Request::Locks { prefix, limit } => self.answer(from, Response::Locks(self.list_locks(&prefix, limit))),
            Request::Leases { txns } => self.answer(from, Response::Leases(self.list_leases(cx.now, &txns))),
            Request::Activity => self.answer(from, Response::Activity(Box::new(self.activity(cx.now)))),
            _ => self.answer(from, Response::Invalid("a shard does not take this request".into())),
        }
    }

    pub fn message(&mut self, cx: &Context, message: GroupMessage) -> Result {
        match message {
            GroupMessage::Watch { from, txns, route } => self.watched(cx, from, txns, route),
            GroupMessage::Verdicts(verdicts) => {
                verdicts.into_iter().try_for_each(|(txn, verdict)| self.resolve(cx, txn, verdict))
            }
            GroupMessage::PushMinCommit { from, txns, at, route } => self.pushed(cx, from, txns, at, route),
            GroupMessage::CommitsAbove { txns, at } => self.commits_above(cx, txns, at),
            GroupMessage::SafePoint(safe_point) => {
                if safe_point > self.tip.safe_point {
                    self.emit(Effect::SafePoint { safe_point, max_read_ts: self.max_read_ts });
                }
                Ok(())
            }
            GroupMessage::Deadlocked { txn, seq } => {
                self.deadlocked(txn, seq);
                Ok(())
            }
            GroupMessage::AskHighest { repair } => {
                let at = self.max_read_ts.max(self.tip.read_ceiling).max(cx.issued);
                self.out.send(Output::Group(META, Route::Leader, GroupMessage::Highest { from: self.id, repair, at }));
                Ok(())
            }
            GroupMessage::Highest { .. }
            | GroupMessage::Oldest { .. }
            | GroupMessage::Waits { .. }
            | GroupMessage::AdvanceOracle(_) => Ok(()),
        }
    }

    pub fn tick(&mut self, cx: &Context) -> Result {
        self.expire(cx)?;
        self.watch(cx.now);
        self.push_min_commit(cx.now);
        self.report(cx.now);
        Ok(())
    }

    pub fn flush(&mut self, cx: &Context) -> Batch {
        self.overlay.retire(cx.rows);
        self.log_renewals(cx);
        self.send_verdicts();
        let (mut draft, more) = self.out.take();
        if let Some(entry) = &mut draft.entry {
            effect::set_clock(entry, cx.now);
            self.overlay.logged(cx.next_index, draft.writes);
            self.counters.entries += 1;
        }
        Batch { entry: draft.entry, after_commit: draft.after_commit, more, ..self.flush_immediate() }
    }

    pub fn flush_immediate(&mut self) -> Batch {
        self.send_early_grants();
        let immediate = std::mem::take(&mut self.out.immediate);
        Batch { immediate, stamp: self.stamps.take_request(), more: !self.out.is_empty(), ..Batch::default() }
    }
}
