//! Stands in for the store's read-ahead: calls that look up rows wait for the disk in order, and all others pass them.

use crate::time::{Micros, NEVER};
use leasehold_proto::{Call, Request};
use std::collections::VecDeque;

/// Each with when its rows have been read, and its connection.
#[derive(Default)]
pub(super) struct ColdRows(VecDeque<(Micros, usize, Call)>);

impl ColdRows {
    pub fn holds(call: &Call) -> bool {
        matches!(call.request, Request::Lock(_) | Request::Get(_) | Request::Prewrite(_))
    }

    pub fn hold(&mut self, until: Micros, connection: usize, call: Call) {
        self.0.push_back((until, connection, call));
    }

    pub fn forget(&mut self, closed: usize) {
        self.0.retain(|&(_, connection, _)| connection != closed);
    }

    pub fn next_due(&self) -> Micros {
        self.0.front().map_or(NEVER, |&(until, ..)| until)
    }

    pub fn pop(&mut self, now: Micros) -> Option<(usize, Call)> {
        self.0.pop_front_if(|(until, ..)| *until <= now).map(|(_, connection, call)| (connection, call))
    }
}
