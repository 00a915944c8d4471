//! What a shard tells the meta group: the oldest history that it needs.

use super::leader::Leader;
use super::sweep::Sweep;
use crate::machine::{GroupMessage, Output, Route};
use leasehold_proto::*;

/// Longer than any request that opens a record stays fresh.
const OLDEST_MS: u64 = 2_500;

pub struct Reports {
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
        Reports { next_oldest: now, earlier_read_ts: Timestamp::NONE, sweep: Sweep::default(), oldest: Timestamp::NONE }
    }
}

impl Leader {
    pub fn report(&mut self, now: LeaseTime) {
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
}
