//! Gives a reactor's part of the node its input, by way of the read-ahead where rows may have to come from the disk.

use crate::clock::Clock;
use crate::mailed_calls::{MailedCall, MailedCalls};
use leasehold_machine::contract::ReplyTo;
use leasehold_node::{Arrival, Mail, Node, PeerMessage};
use leasehold_proto::Call;
use leasehold_store::{Held, ReadAhead, Ready};

/// How long calls may be served in one round.
const ROUND_MICROS: u64 = 2_000;

pub struct Intake {
    pub node: Node,
    pub ahead: ReadAhead,
    calls: MailedCalls,
    /// More calls may have come back from the read-ahead than the last round served.
    is_resuming: bool,
    /// For clients and for peers: how many of their messages this round has served, and the sum of their waits.
    waits: [(u64, u64); 2],
}

impl Intake {
    pub fn new(node: Node, ahead: ReadAhead) -> Intake {
        Intake { node, ahead, calls: MailedCalls::default(), is_resuming: false, waits: Default::default() }
    }

    pub fn call(&mut self, now: u64, Arrival { arrived, connection, call, bytes }: Arrival) {
        match (MailedCall { connection, call, bytes }) {
            urgent if urgent.is_urgent() => self.admit(now, connection, urgent.call),
            other => self.calls.push(arrived, other),
        }
    }

    /// Comes after the connection's last call.
    pub fn closed(&mut self, now: u64, connection: u64) {
        self.calls.close(connection).into_iter().for_each(|last| self.admit(now, connection, last.call));
        self.node.closed(now, connection);
    }

    pub fn peer(&mut self, now: u64, arrived: u64, mut message: PeerMessage) {
        self.waits[1] = (self.waits[1].0 + 1, self.waits[1].1 + now.saturating_sub(arrived));
        let held = self.ahead.admit_relayed(now, &mut message, |group| self.node.leads(group));
        held.into_iter().for_each(|(group, from)| self.node.expect_call(group, from));
        self.node.peer(now, message);
    }

    pub fn mail(&mut self, now: u64, mail: Mail) {
        match mail {
            Mail::Peer(message) => self.peer(now, now, message),
            mail => self.node.mail(now, mail),
        }
    }

    /// Takes the calls that have been read ahead. It comes before the round's input, which may close their connections.
    pub fn resume(&mut self, clock: Clock) {
        let deadline = clock.now() + ROUND_MICROS;
        self.is_resuming = false;
        while !self.is_resuming && self.resume_one(clock.now()) {
            self.is_resuming = clock.now() > deadline;
        }
    }

    /// Works the calls off for one round. Those that have been read ahead came first.
    pub fn serve(&mut self, clock: Clock) {
        let mut now = clock.now();
        let deadline = if self.is_resuming { 0 } else { now + ROUND_MICROS };
        while now <= deadline
            && let Some((arrived, next)) = self.calls.pop()
        {
            self.waits[0] = (self.waits[0].0 + 1, self.waits[0].1 + now.saturating_sub(arrived));
            self.admit(now, next.connection, next.call);
            now = clock.now();
        }
    }

    /// Whether another round is due without waiting for input.
    pub fn has_work(&self) -> bool {
        self.is_resuming || !self.calls.is_empty()
    }

    pub fn backlog_bytes(&self) -> usize {
        self.calls.bytes()
    }

    pub fn after_round(&mut self, now: u64) {
        let [calls, peers] = std::mem::take(&mut self.waits).map(|(count, total)| total / count.max(1));
        let wait = calls.max(peers).max(self.ahead.wait());
        self.node.waited(now, wait);
        self.ahead.set_shed(self.node.shed());
        self.ahead.set_page_bytes(self.node.page_bytes());
    }

    fn admit(&mut self, now: u64, connection: u64, call: Call) {
        let (caller, group, id) = (self.node.caller(connection), call.group, call.id);
        let due =
            if self.node.leads(call.group) { self.ahead.admit(now, caller, connection, call) } else { Some(call) };
        match due {
            Some(call) => self.node.call(now, connection, call),
            None => self.node.expect_call(group, ReplyTo { caller, id }),
        }
    }

    /// Takes the next call whose rows have been read, if there is one.
    fn resume_one(&mut self, now: u64) -> bool {
        let deliver = |node: &mut Node, held| match held {
            Held::Call(id, call) => node.call(now, id, call),
            Held::Relayed(message) => node.peer(now, message),
        };
        match self.ahead.next_ready() {
            Some(Ready::Read(held)) => deliver(&mut self.node, held),
            Some(Ready::GivenUp(held)) => self.node.refusing_new_work(|node| deliver(node, held)),
            None => return false,
        }
        true
    }
}
