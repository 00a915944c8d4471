//! Clients' calls that wait for their reactor.
//!
//! Invariant: a connection's calls stay in order.
//!
//! Connections take turns, as they do at the sockets, so one client's backlog delays only that client.

use leasehold_proto::{Call, Request};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

pub struct MailedCall {
    pub connection: u64,
    pub call: Call,
    pub bytes: usize,
}

impl MailedCall {
    /// A backlog of work must not delay these.
    pub fn is_urgent(&self) -> bool {
        matches!(self.call.request, Request::Heartbeat(_) | Request::Probe)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

#[derive(Default)]
pub struct MailedCalls {
    /// With about when each reached the node. A queue is kept while it is empty, until its connection closes.
    queues: FxHashMap<u64, VecDeque<(u64, MailedCall)>>,
    /// The connections whose queues are not empty.
    turns: VecDeque<u64>,
    bytes: usize,
}

impl MailedCalls {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, arrived: u64, call: MailedCall) {
        self.bytes += call.bytes();
        let queue = self.queues.entry(call.connection).or_default();
        if queue.is_empty() {
            self.turns.push_back(call.connection);
        }
        queue.push_back((arrived, call));
    }

    pub fn pop(&mut self) -> Option<(u64, MailedCall)> {
        let connection = self.turns.pop_front()?;
        let queue = self.queues.get_mut(&connection).expect("it has a turn");
        let call = queue.pop_front().inspect(|(_, call)| self.bytes -= call.bytes());
        if queue.is_empty() {
            queue.shrink_to(16);
        } else {
            self.turns.push_back(connection);
        }
        call
    }

    /// Returns what the connection sent before it closed, and is still here.
    pub fn close(&mut self, connection: u64) -> Vec<MailedCall> {
        self.turns.retain(|&other| other != connection);
        let calls = Vec::from_iter(self.queues.remove(&connection).into_iter().flatten().map(|(_, call)| call));
        self.bytes -= calls.iter().map(MailedCall::bytes).sum::<usize>();
        calls
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_take_turns_and_their_calls_count_until_they_are_served() {
        let mut calls = MailedCalls::default();
        for (connection, id) in [(1, 10), (1, 11), (1, 12), (2, 20), (3, 30), (2, 21)] {
            let call = Call::new(id, 0, Request::Activity);
            calls.push(0, MailedCall { connection, call, bytes: 100 });
        }
        assert_eq!(calls.bytes(), 600);
        assert_eq!(calls.close(3).len(), 1);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| Some(calls.pop()?.1.call.id))), [10, 20, 11, 21, 12]);
        assert_eq!((calls.is_empty(), calls.bytes()), (true, 0));
    }
}
