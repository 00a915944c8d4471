//! Keeps a route's unanswered calls within the window that its leader grants.
//!
//! Invariant: calls that wait for the window leave in the order they were made, and one call always fits.

use crate::Micros;
use leasehold_proto::CALL_BYTES;
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Window {
    pub granted: Option<u32>,
    /// The calls that were sent under a window and have had no answer, with their weights.
    sent: BTreeMap<u64, u32>,
    sent_bytes: u32,
    /// Each with its weight, and since when it waits.
    waiting: BTreeMap<u64, (u32, Micros)>,
}

impl Window {
    /// Whether calls must pass through [`Window::join`] and [`Window::next`].
    pub fn applies(&self) -> bool {
        self.granted.is_some() || !self.waiting.is_empty()
    }

    pub fn join(&mut self, now: Micros, call: u64, bytes: u32) {
        self.sent_bytes -= self.sent.remove(&call).unwrap_or(0);
        self.waiting.entry(call).or_insert((bytes + CALL_BYTES, now));
    }

    /// The call has been answered or closed.
    pub fn leave(&mut self, call: u64) {
        self.sent_bytes -= self.sent.remove(&call).unwrap_or(0);
        self.waiting.remove(&call);
    }

    /// The next call that may be sent.
    pub fn next(&mut self) -> Option<u64> {
        let (&call, &(bytes, _)) = self.waiting.first_key_value()?;
        if self.granted.is_some_and(|granted| self.sent_bytes > 0 && self.sent_bytes + bytes > granted) {
            return None;
        }
        self.waiting.remove(&call);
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

    /// The calls that wait, in order, each with since when.
    pub fn waiting(&self) -> impl Iterator<Item = (u64, Micros)> {
        self.waiting.iter().map(|(&call, &(_, since))| (call, since))
    }
}
