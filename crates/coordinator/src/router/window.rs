//! Keeps a route's unanswered calls within the window that its leader grants, and the coordinator's [own](super::backlog).
//!
//! Invariant: calls that wait for the window leave in the order they were made, but first locks after all others, and one
//! call always fits.
//!
//! After a change of leader every waiter asks again, and the commit that they all wait for must not stand behind them.

use leasehold_proto::{CALL_BYTES, Overload};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Window {
    /// In bytes.
    pub granted: Option<u32>,
    /// What its leader is short of, if that is not its link.
    pub granted_for: Option<Overload>,
    /// In calls.
    pub own: Option<u32>,
    /// The calls that were sent under a window and have had no answer, each with its weight and whether it is a first lock.
    sent: BTreeMap<u64, (u32, bool)>,
    /// Of the others, and of first locks.
    sent_bytes: [u32; 2],
    sent_calls: [u32; 2],
    /// Their weights, by whether each is a first lock.
    waiting: BTreeMap<(bool, u64), u32>,
}

impl Window {
    /// Whether calls must pass through [`Window::join`] and [`Window::next`].
    pub fn applies(&self) -> bool {
        self.is_limited() || self.is_full()
    }

    fn is_limited(&self) -> bool {
        self.granted.is_some() || self.own.is_some()
    }

    /// Why calls wait for it.
    pub fn cause(&self) -> Overload {
        match self.own {
            Some(_) => Overload::ClientLink,
            None => self.granted_for.unwrap_or(Overload::LeaderLink),
        }
    }

    pub fn is_full(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn join(&mut self, call: u64, is_first_lock: bool, bytes: u32) {
        self.leave(call);
        self.waiting.insert((is_first_lock, call), bytes + CALL_BYTES);
    }

    /// The call has been answered or closed.
    pub fn leave(&mut self, call: u64) {
        if let Some((bytes, is_first_lock)) = self.sent.remove(&call) {
            self.sent_bytes[usize::from(is_first_lock)] -= bytes;
            self.sent_calls[usize::from(is_first_lock)] -= 1;
        }
        self.waiting.remove(&(false, call)).or_else(|| self.waiting.remove(&(true, call)));
    }

    /// The next call that may be sent.
    pub fn next(&mut self) -> Option<u64> {
        let (&(is_first_lock, call), &bytes) = self.waiting.first_key_value()?;
        // First locks may stand in the leader's line for seconds, and must not keep commits out meanwhile.
        let on_the_way = |sent: [u32; 2]| sent[0] + if is_first_lock { sent[1] } else { 0 };
        let (calls, all_bytes) = (on_the_way(self.sent_calls) + 1, on_the_way(self.sent_bytes) + bytes);
        if calls > 1 && (self.granted.is_some_and(|it| all_bytes > it) || self.own.is_some_and(|it| calls > it)) {
            return None;
        }
        self.waiting.pop_first();
        if self.is_limited() {
            self.sent.insert(call, (bytes, is_first_lock));
            self.sent_bytes[usize::from(is_first_lock)] += bytes;
            self.sent_calls[usize::from(is_first_lock)] += 1;
        }
        Some(call)
    }

    /// The leader has these calls, so they are no longer on the way.
    pub fn arrived_before(&mut self, call: u64) {
        while let Some((&first, _)) = self.sent.first_key_value().filter(|&(&first, _)| first < call) {
            self.leave(first);
        }
    }
}
