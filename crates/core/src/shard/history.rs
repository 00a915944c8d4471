//! The history that a shard needs, and what it then keeps.
//!
//! Invariant: an open transaction can read at its start timestamp, and a verdict outlasts its transaction's locks.
//!
//! A young transaction simply holds the safe point back. An old one is reported by itself, so that it keeps only its
//! snapshot and its verdict.

use super::Result;
use super::effect::Effect;
use super::leader::Leader;
use super::sweep::Sweep;
use crate::machine::{Context, GroupMessage, Output, Route};
use crate::retention::Retention;
use leasehold_proto::*;

/// Longer than any request that opens a record stays fresh.
const REPORT_MS: u64 = 2_500;

pub struct Reports {
    next: LeaseTime,
    /// `max_read_ts` one period ago. Holding the safe point under it keeps each new verdict until a delayed
    /// request could no longer open its transaction.
    earlier_read_ts: Timestamp,
    pub sweep: Sweep,
    /// Of the transactions that the sweep has seen so far: the old ones, and where the others begin.
    old: Vec<TxnId>,
    young_from: Timestamp,
}

impl Reports {
    pub fn new(now: LeaseTime) -> Reports {
        let (earlier_read_ts, young_from) = (Timestamp::NONE, Timestamp::NONE);
        Reports { next: now, earlier_read_ts, sweep: Sweep::default(), old: Vec::new(), young_from }
    }
}

impl Leader {
    pub fn report(&mut self, now: LeaseTime) {
        if now >= self.reports.next && !self.reports.sweep.is_running() {
            self.reports.next = now + REPORT_MS;
            self.reports.young_from = std::mem::replace(&mut self.reports.earlier_read_ts, self.max_read_ts);
            self.reports.sweep.begin();
            self.oracle.ask();
        }
    }

    pub fn report_step(&mut self, cx: &Context) {
        let aging = self.aging(cx);
        let Reports { sweep, old, young_from, .. } = &mut self.reports;
        if !sweep.is_running() {
            return;
        }
        sweep.step(self.state.table.txns(), |slot| match slot.state.oldest {
            oldest if oldest < aging && old.len() < MAX_PINS => old.push(slot.state.txn.id),
            oldest => *young_from = oldest.min(*young_from),
        });
        if sweep.is_running() {
            return;
        }
        let (mut snapshots, mut unresolved) = (Vec::new(), Vec::new());
        for state in old.drain(..).filter_map(|txn| self.state.table.get(txn)) {
            let Some(record) = &state.record else {
                unresolved.push(state.txn);
                continue;
            };
            let name = std::str::from_utf8(&record.name).unwrap_or_default();
            let start_ts = state.detached().map_or(record.start_ts, |detached| detached.start_ts).max(state.oldest);
            snapshots.extend([state.oldest, start_ts].map(|at| (at, state.txn.id.coordinator, name)));
        }
        let mut pins = Pins::of(snapshots.into_iter());
        pins.keep_from(*young_from);
        pins.sequence = self.max_read_ts.0;
        if *young_from != Timestamp::NONE {
            self.out.send(Output::Group(META, Route::Leader, GroupMessage::Pins { from: self.id, pins, unresolved }));
        }
    }

    /// Another shard still has locks of the `unresolved` transactions.
    pub fn retain(&mut self, cx: &Context, mut wanted: Retention, unresolved: Vec<TxnId>) -> Result {
        for txn in unresolved {
            wanted.verdicts =
                self.view(cx).verdict(txn)?.map_or(wanted.verdicts, |it| it.timestamp().min(wanted.verdicts));
        }
        if let Some(retention) = self.state.header.retention.advanced_to(wanted) {
            self.emit(Effect::Retain { retention, max_read_ts: self.max_read_ts });
        }
        Ok(())
    }

    /// Where a lock's start timestamp goes if its rows have brought it to `at`. One that the safe point may pass before the
    /// coordinator can pin it moves on to the present.
    pub fn lasting_start(&self, cx: &Context, lock: &Lock, at: Timestamp) -> Timestamp {
        let is_safe = at >= self.aging(cx) || self.state.header.retention.snapshots.binary_search(&at).is_ok();
        if is_safe || lock.pinned || lock.start_ts == Timestamp::NONE { at } else { self.max_read_ts }
    }

    /// The middle of the history window.
    fn aging(&self, cx: &Context) -> Timestamp {
        Timestamp::from_tick(self.max_read_ts.tick().saturating_sub(cx.map.history_ms.saturating_mul(500)))
    }
}
