//! Keeps a route's unanswered calls within the window that its leader grants.
//!
//! Invariant: calls that wait for the window leave in the order they were made, but first locks after all others, and one
//! call always fits.
//!
//! After a change of leader every waiter asks again, and the commit that they all wait for must not stand behind them.

use leasehold_proto::CALL_BYTES;
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Window {
    pub granted: Option<u32>,
    /// The calls that were sent under a window and have had no answer, with their weights.
    sent: BTreeMap<u64, u32>,
    sent_bytes: u32,
    /// Their weights, by whether each is a first lock.
    waiting: BTreeMap<(bool, u64), u32>,
}

impl Window {
    /// Whether calls must pass through [`Window::join`] and [`Window::next`].
    pub fn applies(&self) -> bool {
        self.granted.is_some() || !self.waiting.is_empty()
    }

    pub fn join(&mut self, call: u64, is_first_lock: bool, bytes: u32) {
        self.sent_bytes -= self.sent.remove(&call).unwrap_or(0);
        self.waiting.insert((is_first_lock, call), bytes + CALL_BYTES);
    }

    /// The call has been answered or closed.
    pub fn leave(&mut self, call: u64) {
        self.sent_bytes -= self.sent.remove(&call).unwrap_or(0);
        self.waiting.remove(&(false, call)).or_else(|| self.waiting.remove(&(true, call)));
    }

    /// The next call that may be sent.
    pub fn next(&mut self) -> Option<u64> {
        let (&(_, call), &bytes) = self.waiting.first_key_value()?;
        if self.granted.is_some_and(|granted| self.sent_bytes > 0 && self.sent_bytes + bytes > granted) {
            return None;
        }
        self.waiting.pop_first();
        if self.granted.is_some() {
            self.sent.insert(call, bytes);
            self.sent_bytes += bytes;
        }
        Some(call)
    }

    /// The leader has these calls, so they are no longer on the way.
    pub fn arrived_before(&mut self, call: u64) {
        self.sent = self.sent.split_off(&call);
        self.sent_bytes = self.sent.values().sum();
    }

    pub fn is_full(&self) -> bool {
        !self.waiting.is_empty()
    }
}
