//! Requests that wait for a timestamp from the oracle.

use super::Result;
use super::leader::Leader;
use crate::machine::{Caller, Context, ReplyTo};
use leasehold_proto::*;
use std::collections::VecDeque;

/// New work is refused past this many. Past twice as many, requests are dropped, to be sent again.
const MAX_PARKED: usize = 20_000;

pub struct OracleQueue {
    parked: VecDeque<(u64, ReplyTo, Request)>,
    /// The ticket that has not been asked for yet.
    ticket: u64,
    wanted: bool,
}

impl OracleQueue {
    pub fn new() -> OracleQueue {
        OracleQueue { parked: VecDeque::new(), ticket: 1, wanted: false }
    }

    pub fn is_full(&self) -> bool {
        self.parked.len() >= MAX_PARKED
    }

    pub fn forget(&mut self, caller: Caller) {
        self.parked.retain(|(_, from, _)| from.caller != caller);
    }

    /// Returns the ticket that the timestamp will come with.
    pub fn ask(&mut self) -> u64 {
        self.wanted = true;
        self.ticket
    }

    pub fn take_request(&mut self) -> Option<u64> {
        std::mem::take(&mut self.wanted).then(|| {
            self.ticket += 1;
            self.ticket - 1
        })
    }
}

impl Leader {
    pub fn wait_for_oracle(&mut self, from: ReplyTo, request: Request) -> Result {
        let ticket = self.oracle.ask();
        if self.oracle.parked.len() < 2 * MAX_PARKED {
            self.oracle.parked.push_back((ticket, from, request));
        }
        Ok(())
    }

    pub fn oracle_answered(&mut self, cx: &Context, ticket: u64, at: Timestamp) -> Result {
        self.raise_max_read_ts(at);
        self.pass_ceiling(cx, at);
        let ticket = ticket.min(self.oracle.ticket - 1);
        self.answer_early_grants(cx, ticket, at)?;
        while let Some((_, from, request)) = self.oracle.parked.pop_front_if(|(parked, ..)| *parked <= ticket) {
            self.serve(cx, from, request, Some(at))?;
        }
        Ok(())
    }

    /// Whether the oracle's next timestamp is known to be above `at`. Only then may a caller raise `max_read_ts` to it.
    pub fn is_issued(&self, cx: &Context, at: Timestamp) -> bool {
        at <= self.max_read_ts.max(cx.issued).last_step()
    }
}
