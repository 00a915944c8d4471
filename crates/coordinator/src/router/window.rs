//! Keeps a route's unanswered calls within the window that its leader grants.
//!
//! Invariant: calls that wait for the window leave in the order they were made, and one call always fits.

use crate::{MS, Micros};
use leasehold_proto::CALL_BYTES;
use std::collections::BTreeMap;

/// New transactions are refused once a call has waited this long.
const LONGEST_WAIT: Micros = 200 * MS;
/// For this long after that, they are refused while any call waits: the commits of those admitted come a payment later.
const WARY: Micros = 1_500 * MS;

#[derive(Default)]
pub(super) struct Window {
    pub granted: Option<u32>,
    /// The calls that were sent under a window and have had no answer, with their weights.
    sent: BTreeMap<u64, u32>,
    sent_bytes: u32,
    /// Each with its weight, and since when it waits.
    waiting: BTreeMap<u64, (u32, Micros)>,
    wary_until: Micros,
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

    /// Returns whether it may be backed up until the next tick.
    pub fn tick(&mut self, now: Micros) -> bool {
        if self.waiting.first_key_value().is_some_and(|(_, &(_, since))| now - since > LONGEST_WAIT) {
            self.wary_until = now + WARY;
        }
        self.granted.is_some() && now < self.wary_until
    }

    pub fn is_backed_up(&self, now: Micros) -> bool {
        self.granted.is_some() && now < self.wary_until && !self.waiting.is_empty()
    }
}
