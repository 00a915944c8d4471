//! Answers other shards' [questions](crate::status), and acts on their answers.
//!
//! Invariant: a primary promises only what its `max_read_ts` and its log hold it to. A verdict that it cannot read is never
//! taken for absent.

use super::Leader;
use crate::Result;
use crate::actions::resolve;
use crate::actions::verdict::{self, TxnStatus};
use crate::table::effect::{Change, Effect};
use crate::waits::parked::Event;
use leasehold_machine::contract::{Caller, Context};
use leasehold_machine::inquiry::{Need, Question, Status};
use leasehold_machine::prefetch::BATCH;
use leasehold_machine::rows::StoreError;
use leasehold_proto::format::New;
use leasehold_proto::*;

impl crate::Shard {
    /// Whether it leads, and a lease may be about to end or has just done so.
    pub fn is_near_handoff(&self, now: LeaseTime) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.leases.is_near_handoff(now))
    }
}

impl Leader {
    /// The transaction is in somebody's way.
    pub(super) fn suspect(&mut self, txn: TxnId, now: LeaseTime, by: Option<Caller>) {
        self.tell_awaited(txn);
        let holder = self.state.table.get(txn).filter(|holder| holder.verdict.is_none()).map(|holder| holder.txn);
        let waiter = || Some(self.queues.waiter(txn)?.request.txn);
        holder.or_else(waiter).into_iter().for_each(|txn| self.questions.wanted(now, txn, by));
    }

    pub(super) fn asked(&mut self, cx: &Context, Question { from, route, asked_at, txns }: Question) -> Result {
        self.counters.watch_messages += 1;
        for (index, &(txn, need)) in txns.iter().enumerate() {
            if index % BATCH == 0 {
                self.state.table.prefetch(txns[index..].iter().map(|&(txn, _)| txn));
            }
            let status = match need {
                Need::Delivery if self.is_in_unsafe_recovery(cx) => continue,
                // An implicit prepare is durable before its commit, so a transaction that is not here has had its verdict.
                Need::Delivery if self.state.table.get(txn).is_some_and(|holder| holder.awaits_verdict()) => {
                    self.suspect(txn, cx.now, None);
                    continue;
                }
                Need::Delivery => Ok(Some(Status::Delivered(self.state.lineage.layout))),
                Need::Promise { above, demote } => self.promise(cx, txn, above, demote).map(Some),
                Need::Verdict if let Some(ms) = self.lapse_or_put_off(cx, txn) => {
                    Ok(Some(Status::OpenUntil(asked_at.saturating_add(ms))))
                }
                Need::Verdict => self.verdict_for_shard(cx, txn, asked_at),
                Need::VerdictSince(since) => match self.verdict_for_shard(cx, txn, asked_at) {
                    Err(StoreError::Hole { .. }) if self.bar(cx, txn, since.0) => Ok(Some(Status::NoneSince(since))),
                    status => status,
                },
            };
            let status = self.unless_damaged(status)?.unwrap_or_else(|| self.carried_verdict(cx, from, txn));
            status.into_iter().for_each(|status| self.answers.tell(from, route, txn, status));
        }
        Ok(())
    }

    /// For a verdict that cannot be read. Values that wait for that shard have their commit's timestamp.
    pub(super) fn carried_verdict(&self, cx: &Context, shard: GroupId, txn: TxnId) -> Option<Status> {
        let at = cx.map.lineage(shard).find_map(|ancestor| self.state.carried.committed_at(ancestor, txn))?;
        Some(Status::Decided(Verdict::Committed(at), Vec::new()))
    }

    /// `None` if this is not its primary.
    fn verdict_for_shard(&mut self, cx: &Context, txn: TxnId, asked_at: LeaseTime) -> Result<Option<Status>> {
        self.expire(cx, txn);
        Ok(Some(match self.act(cx, |s, fx| verdict::for_shard(s, txn, fx))? {
            TxnStatus::Decided(verdict) => Status::Decided(verdict, Vec::new()),
            TxnStatus::Open { .. } | TxnStatus::Overdue => {
                let leases = self.state.holds.resumer_of(txn).into_iter().chain([txn]);
                let end = leases.filter_map(|txn| Some(self.state.table.slot(txn)?.lease?.deadline)).max();
                Status::OpenUntil(asked_at.saturating_add(end.unwrap_or(0).saturating_sub(cx.now)))
            }
            TxnStatus::Unknown => return Ok(None),
        }))
    }

    /// For a transaction whose verdict cannot be read. Returns false if it may have one of `since` or later.
    pub(super) fn bar(&mut self, cx: &Context, txn: TxnId, since: Timestamp) -> bool {
        let has_none = self.state.table.get(txn).is_none() && !self.act(cx, |s, _| verdict::may_be_lost(s, txn, since));
        if has_none && !self.state.barred.contains_key(&txn) {
            self.emit(Effect::Bar(New((txn, self.timestamps.max_read_ts()))));
        }
        has_none
    }

    /// One that has no record commits above `max_read_ts`, if ever. Its implicit prepares cannot be demoted, since its
    /// opening request may be on its way.
    fn promise(&mut self, cx: &Context, txn: TxnId, at: Timestamp, demote: bool) -> Result<Status> {
        self.timestamps.raise(at);
        Ok(match self.check_txn_status(cx, txn)? {
            TxnStatus::Decided(verdict) => Status::Decided(verdict, Vec::new()),
            TxnStatus::Unknown => Status::CommitsAbove { at, demoted: false, has_record: false },
            TxnStatus::Open { .. } | TxnStatus::Overdue => {
                let was_demoted = self.state.table.get(txn).is_some_and(|holder| holder.demoted);
                if demote && !was_demoted {
                    self.change(cx, txn, &Change::Demote);
                }
                Status::CommitsAbove { at, demoted: demote || was_demoted, has_record: true }
            }
        })
    }

    pub(super) fn take_promise(&mut self, cx: &Context, txn: TxnId, at: Timestamp, demoted: bool) {
        let Some(holder) = self.state.table.get_mut(txn).filter(|holder| holder.awaits_verdict()) else { return };
        (holder.commits_above, holder.demoted) = (holder.commits_above.max(at), holder.demoted || demoted);
        if !holder.counters.is_empty() {
            self.change(cx, txn, &Change::RaiseFloors(at));
        }
        self.parked.wake(Event::News(txn));
    }

    pub(super) fn answered(&mut self, cx: &Context, from: GroupId, txns: Vec<(TxnId, Status)>) -> Result {
        let mut delivered = Vec::new();
        for (txn, status) in txns {
            match status {
                Status::Decided(verdict @ Verdict::RolledBack { reason, .. }, _)
                    if matches!(reason, AbortReason::Expired | AbortReason::MaxHold | AbortReason::Rebooted(_))
                        && self.questions.is_unwanted_hold(txn) =>
                {
                    self.lapse_in_turn(cx, txn, verdict)
                }
                Status::Decided(verdict, carried) => {
                    self.act(cx, |s, effects| resolve::from_primary(s, txn, verdict, &carried, effects));
                    if let Verdict::Committed(at) = verdict
                        && self.is_in_unsafe_recovery(cx)
                    {
                        self.salvage(cx, from, txn, at, &carried)?;
                    }
                }
                Status::NoneSince(since) => self.act(cx, |s, effects| resolve::barred(s, txn, since.0, effects)),
                Status::OpenUntil(end) => self.questions.open_until(cx.now, txn, end),
                Status::CommitsAbove { at, demoted, has_record } => {
                    if !has_record && self.state.table.get(txn).is_some() {
                        self.confirm_before_reading();
                    }
                    self.take_promise(cx, txn, at, demoted);
                }
                Status::Delivered(layout)
                    if layout as usize <= cx.map.shards.len() && self.state.carried.has(from, txn) =>
                {
                    self.keep_for_heirs(cx, from, layout, txn)?;
                    delivered.push(txn);
                }
                Status::Delivered(_) => {}
            }
        }
        self.questions.delivered(from, delivered.len());
        if !delivered.is_empty() {
            self.emit(Effect::Delivered { shard: from, txns: delivered });
        }
        Ok(())
    }
}
