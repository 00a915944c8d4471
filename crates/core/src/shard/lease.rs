//! Renews and expires the leases of the transactions whose primary this shard is.
//!
//! Invariant: a lease ends only if no replica received a heartbeat for it in time.
//!
//! The coordinator of a lease that looks overdue may not have been silent: its heartbeats may lie with followers, or
//! in the sockets of a leader that was stalled. So a new or stalled leader allows a short grace, during which overdue
//! transactions are neither expired nor served. A heartbeat counts only if some replica received it before the deadline.

use super::Result;
use super::check_txn_status::TxnStatus;
use super::effect::Effect;
use super::leader::Leader;
use super::sweep::Sweep;
use crate::machine::{Context, ReplyTo};
use crate::timing::{GRACE, MS};
use leasehold_proto::limits::heartbeat_interval_ms;
use leasehold_proto::*;
use std::collections::BTreeMap;

const GRACE_MS: u64 = GRACE / MS;
/// A leader that has not ticked for this long was stalled.
const STALL_MS: u64 = 150;
/// Renewals are logged once in each period of this length.
const RENEWAL_ENTRY_MS: u64 = 100;
/// Deadlines are swept no more often than this.
const SWEEP_MS: u64 = 20;

pub struct Leases {
    last_tick: LeaseTime,
    grace_until: LeaseTime,
    /// No lease ends before this.
    next_sweep: LeaseTime,
    last_sweep: LeaseTime,
    sweep: Sweep,
    renewals: Vec<Effect<'static>>,
    answers: Vec<(ReplyTo, Response)>,
    last_turn: Option<u64>,
}

impl Leases {
    pub fn new(now: LeaseTime) -> Leases {
        Leases {
            last_tick: now,
            grace_until: now + GRACE_MS,
            next_sweep: now,
            last_sweep: now,
            sweep: Sweep::default(),
            renewals: Vec::new(),
            answers: Vec::new(),
            last_turn: None,
        }
    }

    pub fn expect(&mut self, deadline: LeaseTime) {
        self.next_sweep = self.next_sweep.min(deadline);
    }

    pub fn is_sweeping(&self, now: LeaseTime) -> bool {
        self.sweep.is_running() && !self.in_grace(now)
    }

    pub fn in_grace(&self, now: LeaseTime) -> bool {
        now < self.grace_until || now > self.last_tick + STALL_MS
    }
}

/// When a lease starts for a message that echoed `reading`. Being delayed buys it no time.
pub fn counts_from(lease_ms: u32, reading: LeaseTime, arrived: LeaseTime) -> LeaseTime {
    arrived.min(reading.saturating_add(heartbeat_interval_ms(lease_ms)))
}

/// Whether a request that would start a lease from `reading` is too late for that.
pub fn is_stale(lease_ms: u32, reading: LeaseTime, arrived: LeaseTime) -> bool {
    arrived.saturating_sub(reading) > 2 * heartbeat_interval_ms(lease_ms)
}

impl Leader {
    pub fn heartbeat(&mut self, cx: &Context, from: ReplyTo, beat: Heartbeat, arrived: LeaseTime) -> Result {
        let arrived = arrived.min(cx.now);
        self.counters.heartbeats += 1;
        let (mut renewed, mut others) = (BTreeMap::<(u64, LeaseTime), Vec<u64>>::new(), Vec::new());
        for (cap, txn) in beat.listed() {
            let Some(lease) = self.state.table.lease_mut(txn).filter(|lease| arrived <= lease.deadline) else {
                others.push(txn);
                continue;
            };
            let from = counts_from(lease.ms, beat.reading, arrived).min(cap);
            // Followers pass on copies. A copy's answer follows the entry of the first.
            if lease.renew(from) {
                renewed.entry((txn.coordinator, from)).or_default().push(txn.number);
            }
        }
        let effects =
            renewed.into_iter().map(|((coordinator, from), numbers)| Effect::Renew { coordinator, numbers, from });
        self.leases.renewals.extend(effects);
        let (mut ended, mut in_doubt) = (Vec::new(), false);
        for txn in others {
            match self.check_txn_status(cx, txn)? {
                TxnStatus::Decided(verdict) => ended.push((txn, verdict)),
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
            self.log_renewals_now();
        }
        self.leases.answers.drain(..).for_each(|(to, answer)| self.out.reply(to, answer));
    }

    /// The speculative state has had them since they arrived.
    pub fn log_renewals_now(&mut self) {
        self.leases.renewals.drain(..).for_each(|effect| self.out.log(None, &effect));
    }

    pub fn tick_leases(&mut self, cx: &Context) -> Result {
        let leases = &mut self.leases;
        // A leader that keeps stalling gets one grace, not one after another.
        if cx.now > leases.last_tick + STALL_MS && leases.last_tick >= leases.grace_until {
            leases.grace_until = cx.now + GRACE_MS;
        }
        leases.last_tick = cx.now;
        if leases.in_grace(cx.now) {
            return Ok(());
        }
        if cx.now > leases.next_sweep.max(leases.last_sweep + SWEEP_MS) && !leases.sweep.is_running() {
            (leases.last_sweep, leases.next_sweep) = (cx.now, LeaseTime::MAX);
            leases.sweep.begin();
        }
        self.serve_deferred(cx)
    }

    pub fn expiry_step(&mut self, cx: &Context) -> Result {
        if !self.leases.is_sweeping(cx.now) {
            return Ok(());
        }
        let (Leases { sweep, next_sweep, .. }, mut overdue) = (&mut self.leases, Vec::new());
        sweep.step(self.state.table.txns(), |slot| match slot.lease {
            Some(lease) if cx.now > lease.deadline => overdue.push(slot.state.txn.id),
            Some(lease) => *next_sweep = lease.deadline.min(*next_sweep),
            None => {}
        });
        overdue.into_iter().try_for_each(|txn| self.check_txn_status(cx, txn).map(drop))
    }
}
