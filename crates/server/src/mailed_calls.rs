//! Clients' calls that one reactor has read for another.
//!
//! Invariant: a connection's calls stay in order.
//!
//! Connections take turns, as they do at the sockets, so one client's backlog delays only that client.

use crate::frames::{self, Limit};
use crate::parcel::FRAME_OVERHEAD;
use leasehold_proto::Call;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;

#[derive(Clone, Copy, Default)]
pub struct Label {
    pub connection: u64,
    /// The client's address, if the frame is just as that sent it.
    pub unchecked_from: Option<SocketAddr>,
    /// A backlog of work must not delay it.
    pub is_urgent: bool,
    pub read_at: u64,
}

impl Label {
    pub fn decode(&self, frame: &[u8]) -> io::Result<Call> {
        // Its checks may have added to a call.
        let limit = if self.unchecked_from.is_some() { Limit::CALL } else { Limit::PEER };
        let (mut call, _): (Call, _) = frames::decode(frame, limit)?.expect("only whole frames are mailed");
        self.unchecked_from.into_iter().for_each(|from| call.request.sent_from(from));
        Ok(call)
    }
}

pub struct MailedCall {
    pub label: Label,
    pub frame: Box<[u8]>,
    /// About when it reached the node.
    pub arrived: u64,
}

impl MailedCall {
    fn bytes(&self) -> usize {
        FRAME_OVERHEAD + self.frame.len()
    }
}

/// Those that have to wait.
#[derive(Default)]
pub struct MailedCalls {
    /// A queue is kept while it is empty, until its connection closes.
    queues: FxHashMap<u64, VecDeque<MailedCall>>,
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

    pub fn push(&mut self, call: MailedCall) {
        self.bytes += call.bytes();
        let queue = self.queues.entry(call.label.connection).or_default();
        if queue.is_empty() {
            self.turns.push_back(call.label.connection);
        }
        queue.push_back(call);
    }

    pub fn pop(&mut self) -> Option<MailedCall> {
        let connection = self.turns.pop_front()?;
        let queue = self.queues.get_mut(&connection).expect("it has a turn");
        let call = queue.pop_front().inspect(|call| self.bytes -= call.bytes());
        if queue.is_empty() {
            queue.shrink_to(16);
        } else {
            self.turns.push_back(connection);
        }
        call
    }

    /// Returns what the connection sent before it closed, and is still here.
    pub fn close(&mut self, connection: u64) -> VecDeque<MailedCall> {
        self.turns.retain(|&other| other != connection);
        let calls = self.queues.remove(&connection).unwrap_or_default();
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
            calls.push(MailedCall { label: Label { connection, ..Label::default() }, frame: [id].into(), arrived: 0 });
        }
        assert!(calls.bytes() > 6 * size_of::<MailedCall>());
        assert_eq!(calls.close(3).len(), 1);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| Some(calls.pop()?.frame[0]))), [10, 20, 11, 21, 12]);
        assert_eq!((calls.is_empty(), calls.bytes()), (true, 0));
    }
}
