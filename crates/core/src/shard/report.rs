//! What a shard tells the meta group: its long waits, and the oldest history that it needs.

use super::leader::Leader;
use super::sweep::Sweep;
use super::wait_queue::Waiter;
use crate::machine::{GroupMessage, Output, Route, WaitEdge};
use leasehold_proto::*;

/// A wait is reported once it is this old, and again this often.
const WAITS_MS: u64 = 100;

/// A peer refuses a frame that holds too many items. A cycle among the waits that are left out is found
/// once there is room, or ends in a timeout.
const MAX_TXNS_IN_REPORT: usize = 100_000;

/// Longer than any request that opens a record stays fresh.
const OLDEST_MS: u64 = 2_500;

pub struct Reports {
    next_waits: LeaseTime,
    had_waits: bool,
    next_oldest: LeaseTime,
    /// `max_read_ts` one period ago. Holding the safe point under it keeps each new verdict until a delayed
    /// request could no longer open its transaction.
    earlier_read_ts: Timestamp,
    pub sweep: Sweep,
    /// Of the transactions that the sweep has seen so far.
    oldest: Timestamp,
}

impl Reports {
    pub fn new(now: LeaseTime) -> Reports {
        Reports {
            next_waits: now,
            had_waits: false,
            next_oldest: now,
            earlier_read_ts: Timestamp::NONE,
            sweep: Sweep::default(),
            oldest: Timestamp::NONE,
        }
    }
}

impl Leader {
    pub fn report(&mut self, now: LeaseTime) {
        if now >= self.reports.next_waits {
            self.reports.next_waits = now + WAITS_MS;
            let long = self.queues.waiters().filter(|waiter| now >= waiter.since + WAITS_MS);
            let mut named = 0;
            let fits = |edge: &WaitEdge| {
                named += 1 + edge.blockers.len();
                named <= MAX_TXNS_IN_REPORT
            };
            let waits: Vec<_> = long.filter_map(|waiter| self.edge(waiter)).take_while(fits).collect();
            if std::mem::replace(&mut self.reports.had_waits, !waits.is_empty()) || !waits.is_empty() {
                self.out.immediate.push(Output::Group(
                    META,
                    Route::Leader,
                    GroupMessage::Waits { from: self.id, waits },
                ));
            }
        }
        if now >= self.reports.next_oldest && !self.reports.sweep.is_running() {
            self.reports.next_oldest = now + OLDEST_MS;
            self.reports.oldest = std::mem::replace(&mut self.reports.earlier_read_ts, self.max_read_ts);
            self.reports.sweep.begin();
            self.stamps.ask();
        }
    }

    pub fn report_step(&mut self) {
        let Reports { sweep, oldest, .. } = &mut self.reports;
        if !sweep.is_running() {
            return;
        }
        sweep.step(self.state.table.txns(), |_, slot| *oldest = slot.state.oldest.min(*oldest));
        if !sweep.is_running() && *oldest != Timestamp::NONE {
            self.out.send(Output::Group(META, Route::Leader, GroupMessage::Oldest { from: self.id, oldest: *oldest }));
        }
    }

    /// `None` for a waiter that cannot be part of a lasting cycle.
    fn edge(&self, waiter: &Waiter) -> Option<WaitEdge> {
        let Lock { txn, seq, keys, wait, .. } = &waiter.request;
        let in_the_way = match wait {
            Wait::InLine(Holding::InOrder | Holding::Earlier) => true,
            Wait::InLine(Holding::Nothing) => keys.iter().any(|(key, _)| self.queues.kept_for(key) == Some(txn.id)),
            _ => false,
        };
        in_the_way.then(|| {
            let mut blockers: Vec<_> = keys.iter().filter_map(|(key, _)| self.blocker(key, txn.id)).collect();
            blockers.sort_unstable();
            blockers.dedup();
            WaitEdge { txn: txn.id, seq: *seq, may_fail: *wait == Wait::InLine(Holding::Earlier), blockers }
        })
    }

    pub fn deadlocked(&mut self, txn: TxnId, seq: u32) {
        if self.queues.waiter(txn).is_some_and(|waiter| waiter.request.seq == seq)
            && let Some(waiter) = self.queues.leave(txn)
        {
            self.counters.deadlocks += 1;
            self.out.reply(waiter.reply, Response::Deadlock);
        }
    }
}
