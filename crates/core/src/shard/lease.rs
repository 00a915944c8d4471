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

pub enum Standing {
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
pub fn counts_from(txn: Txn, reading: LeaseTime, arrived: LeaseTime) -> LeaseTime {
    arrived.min(reading.saturating_add(heartbeat_interval_ms(txn.lease_ms)))
}

impl Leader {
    /// Where a transaction stands at this shard as its primary, once it has been expired if it is due.
    pub fn standing(&mut self, cx: &Context, txn: TxnId) -> Result<Standing> {
        let Some(holder) = self.tip.txns.get(&txn) else {
            return Ok(self.view(cx).verdict(txn)?.map_or(Standing::Unknown, Standing::Decided));
        };
        let Some(record) = &holder.record else { return Ok(Standing::Unknown) };
        if cx.now <= record.deadline {
            return Ok(Standing::Open { start_ts: record.start_ts });
        }
        if self.leases.in_grace(cx.now) {
            return Ok(Standing::Overdue);
        }
        let event = Output::Expired { txn, name: record.name.clone(), lease_ms: holder.txn.lease_ms };
        let verdict = self.rollback_verdict(AbortReason::Expired, record.ceiling);
        self.counters.expiries += 1;
        self.decide(cx, txn, verdict)?;
        self.out.send(event);
        Ok(Standing::Decided(verdict))
    }

    pub fn wait_for_grace(&mut self, from: ReplyTo, request: Request) -> Result {
        if self.leases.held.len() < MAX_HELD_REQUESTS {
            self.leases.held.push((from, request));
        }
        Ok(())
    }

    pub fn heartbeat(&mut self, cx: &Context, from: ReplyTo, beat: Heartbeat, arrived: LeaseTime) -> Result {
        let Heartbeat { coordinator, reading, numbers } = beat;
        let arrived = arrived.min(cx.now);
        self.counters.heartbeats += 1;
        let mut renewed = BTreeMap::<LeaseTime, Vec<u64>>::new();
        let (mut ended, mut in_doubt) = (Vec::new(), false);
        for number in numbers {
            let id = TxnId { coordinator, number };
            if let Some(holder) = self.tip.txns.get_mut(&id)
                && let Some(record) = holder.record.as_mut().filter(|record| arrived <= record.deadline)
            {
                let from = counts_from(holder.txn, reading, arrived);
                let deadline = from + u64::from(holder.txn.lease_ms);
                // Followers pass on copies. A copy's answer follows the entry of the first.
                if deadline > record.deadline {
                    record.deadline = deadline;
                    renewed.entry(from).or_default().push(number);
                }
                continue;
            }
            match self.standing(cx, id)? {
                Standing::Decided(verdict) => ended.push((number, verdict)),
                Standing::Overdue => in_doubt = true,
                Standing::Open { .. } | Standing::Unknown => {}
            }
        }
        let effects = renewed.into_iter().map(|(from, numbers)| Effect::Renew { coordinator, numbers, from });
        self.leases.renewals.extend(effects);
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
            std::mem::take(&mut self.leases.renewals).into_iter().for_each(|effect| _ = self.emit(effect));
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
            for holder in self.tip.txns.values() {
                match &holder.record {
                    Some(record) if cx.now > record.deadline => overdue.push(holder.txn.id),
                    Some(record) => next = next.min(record.deadline),
                    None => {}
                }
            }
            self.leases.next_sweep = next.max(cx.now + SWEEP_MS);
            for txn in overdue {
                self.standing(cx, txn)?;
            }
        }
        std::mem::take(&mut self.leases.held)
            .into_iter()
            .try_for_each(|(from, request)| self.serve(cx, from, request, None))
    }
}
