//! Renews and expires the leases of the transactions whose primary this shard is.
//!
//! Invariant: a transaction whose lease ran out in silence never commits.
//!
//! Every request asks [`Leader::standing`] first, which rolls an overdue transaction back. The one
//! doubt is whether it really was silent: its heartbeats may lie with followers, or in the sockets of
//! a leader that was stalled. So a new or stalled leader allows a short grace, during which overdue
//! transactions are neither expired nor served. A heartbeat counts only if some replica received it
//! before the deadline.

use super::Result;
use super::effect::Effect;
use super::leader::Leader;
use crate::machine::{Context, Output, ReplyTo};
use leasehold_proto::limits::heartbeat_interval_ms;
use leasehold_proto::*;
use std::collections::BTreeMap;

const GRACE_MS: u64 = 200;
/// A leader that has not ticked for this long was stalled.
const STALL_MS: u64 = 150;
/// Renewals are logged once in each period of this length.
const RENEWAL_ENTRY_MS: u64 = 100;
/// Deadlines are swept no more often than this.
const SWEEP_MS: u64 = 20;
/// Past this many, overdue requests are dropped, to be sent again.
const MAX_HELD_REQUESTS: usize = 10_000;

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

pub struct Leases {
    last_tick: LeaseTime,
    grace_until: LeaseTime,
    /// No lease ends before this.
    next_sweep: LeaseTime,
    held: Vec<(ReplyTo, Request)>,
    renewals: Vec<Effect>,
    answers: Vec<(ReplyTo, Response)>,
    last_turn: Option<u64>,
}

impl Leases {
    pub fn new(now: LeaseTime) -> Leases {
        Leases {
            last_tick: now,
            grace_until: now + GRACE_MS,
            next_sweep: now,
            held: Vec::new(),
            renewals: Vec::new(),
            answers: Vec::new(),
            last_turn: None,
        }
    }

    pub fn expect(&mut self, deadline: LeaseTime) {
        self.next_sweep = self.next_sweep.min(deadline);
    }

    fn in_grace(&self, now: LeaseTime) -> bool {
        now < self.grace_until || now > self.last_tick + STALL_MS
    }
}

/// When a lease starts for a message that echoed `reading`. Being delayed buys it no time.
pub fn counts_from(lease_ms: u32, reading: LeaseTime, arrived: LeaseTime) -> LeaseTime {
    arrived.min(reading.saturating_add(heartbeat_interval_ms(lease_ms)))
}

impl Leader {
    /// Where a transaction stands at this shard as its primary, once it has been expired if it is due.
    pub fn check_txn_status(&mut self, cx: &Context, txn: TxnId) -> Result<TxnStatus> {
        let Some(holder) = self.tip.txns.get(&txn) else {
            return Ok(self.view(cx).verdict(txn)?.map_or(TxnStatus::Unknown, TxnStatus::Decided));
        };
        let Some(record) = &holder.record else { return Ok(TxnStatus::Unknown) };
        if cx.now <= self.tip.deadlines.of(txn, record) {
            return Ok(TxnStatus::Open { start_ts: record.start_ts });
        }
        if self.leases.in_grace(cx.now) {
            return Ok(TxnStatus::Overdue);
        }
        let event = Output::Expired { txn, name: record.name.clone(), lease_ms: holder.txn.lease_ms };
        let verdict = self.rollback_verdict(AbortReason::Expired, Timestamp::NONE);
        self.counters.expiries += 1;
        self.decide(cx, txn, verdict)?;
        self.out.send(event);
        Ok(TxnStatus::Decided(verdict))
    }

    pub fn wait_for_grace(&mut self, from: ReplyTo, request: Request) -> Result {
        if self.leases.held.len() < MAX_HELD_REQUESTS {
            self.leases.held.push((from, request));
        }
        Ok(())
    }

    pub fn heartbeat(&mut self, cx: &Context, from: ReplyTo, beat: Heartbeat, arrived: LeaseTime) -> Result {
        let Heartbeat { coordinator, reading, numbers, capped } = beat;
        let arrived = arrived.min(cx.now);
        self.counters.heartbeats += 1;
        let (mut renewed, mut others) = (BTreeMap::<LeaseTime, Vec<u64>>::new(), Vec::new());
        for (cap, numbers) in std::iter::once((LeaseTime::MAX, numbers)).chain(capped) {
            self.tip.deadlines.visit(&mut self.tip.txns, coordinator, &numbers, |number, lease| {
                let Some(lease) = lease.filter(|lease| arrived <= lease.deadline) else { return others.push(number) };
                let from = counts_from(lease.ms, reading, arrived).min(cap);
                // Followers pass on copies. A copy's answer follows the entry of the first.
                if lease.renew(from) {
                    renewed.entry(from).or_insert_with(|| Vec::with_capacity(numbers.len().min(16))).push(number);
                }
            });
        }
        let effects = renewed.into_iter().map(|(from, numbers)| Effect::Renew { coordinator, numbers, from });
        self.leases.renewals.extend(effects);
        let (mut ended, mut in_doubt) = (Vec::new(), false);
        for number in others {
            match self.check_txn_status(cx, TxnId { coordinator, number })? {
                TxnStatus::Decided(verdict) => ended.push((number, verdict)),
                TxnStatus::Overdue => in_doubt = true,
                TxnStatus::Open { .. } | TxnStatus::Unknown => {}
            }
        }
        // While a fate is open no answer would be true. The coordinator sends another heartbeat.
        if !in_doubt {
            self.leases.answers.push((from, Response::Renewed { ended }));
        }
        Ok(())
    }

    /// Renewals wait for their turn, which comes for all of a node's shards at once. So the answers to
    /// one coordinator share a packet.
    pub fn log_renewals(&mut self, cx: &Context) {
        if !self.leases.renewals.is_empty() {
            let turn = Some(cx.micros / (RENEWAL_ENTRY_MS * 1_000));
            if turn == self.leases.last_turn {
                return;
            }
            self.leases.last_turn = turn;
            self.counters.renewal_entries += u64::from(!self.out.has_entry());
            // The tip has had them since they arrived.
            self.leases.renewals.drain(..).for_each(|effect| self.out.log(&effect));
        }
        self.leases.answers.drain(..).for_each(|(to, answer)| self.out.reply(to, answer));
    }

    pub fn expire(&mut self, cx: &Context) -> Result {
        let leases = &mut self.leases;
        // A leader that keeps stalling gets one grace, not one after another.
        if cx.now > leases.last_tick + STALL_MS && leases.last_tick >= leases.grace_until {
            leases.grace_until = cx.now + GRACE_MS;
        }
        leases.last_tick = cx.now;
        if leases.in_grace(cx.now) {
            return Ok(());
        }
        if cx.now > leases.next_sweep {
            let (mut overdue, mut next) = (Vec::new(), LeaseTime::MAX);
            for (txn, deadline) in self.tip.deadlines.all(&self.tip.txns) {
                if cx.now > deadline { overdue.push(txn) } else { next = next.min(deadline) }
            }
            self.leases.next_sweep = next.max(cx.now + SWEEP_MS);
            for txn in overdue {
                self.check_txn_status(cx, txn)?;
            }
        }
        std::mem::take(&mut self.leases.held)
            .into_iter()
            .try_for_each(|(from, request)| self.serve(cx, from, request, None))
    }
}
