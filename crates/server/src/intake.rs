//! Gives a reactor's part of the node its input, by way of the read-ahead where rows may have to come from the disk.

use crate::mailed_calls::Label;
use crate::parcel::Parcel;
use crate::stopwatch::Stopwatch;
use leasehold_core::machine::ReplyTo;
use leasehold_core::node::{Mail, Node, PeerMessage};
use leasehold_proto::heading::Heading;
use leasehold_proto::wire::reactor_of;
use leasehold_proto::{Call, Request};
use leasehold_store::{Held, ReadAhead, Ready};
use std::net::SocketAddr;

pub struct Intake {
    pub node: Node,
    pub ahead: ReadAhead,
    pub stopwatch: Stopwatch,
    /// This round's calls for each of the other reactors.
    pub onward: Vec<Parcel<Label>>,
}

impl Intake {
    /// For a client without limits. Returns the other reactor that will decode and serve the frame, if it can go as it is.
    pub fn pass_on(&mut self, read_at: u64, connection: u64, from: SocketAddr, frame: &[u8]) -> Option<usize> {
        let reactors = Some(self.onward.len()).filter(|&reactors| reactors > 1)?;
        let Heading { group, is_heartbeat: is_urgent } = Heading::of(frame)?;
        let owner = Some(reactor_of(group, reactors)).filter(|&owner| owner != self.node.reactor())?;
        self.onward[owner].push_frame(Label { connection, unchecked_from: Some(from), is_urgent, read_at }, frame);
        Some(owner)
    }

    pub fn call(&mut self, now: u64, read_at: u64, connection: u64, call: Call) {
        if let Some(owner) = self.node.other_reactor_for(&call) {
            let is_urgent = matches!(call.request, Request::Heartbeat(_) | Request::Probe);
            return self.onward[owner].push(Label { connection, unchecked_from: None, is_urgent, read_at }, &call);
        }
        self.stopwatch.start(connection, &call, read_at);
        let (caller, group, id) = (self.node.caller(connection), call.group, call.id);
        let due =
            if self.node.leads(call.group) { self.ahead.admit(now, caller, connection, call) } else { Some(call) };
        match due {
            Some(call) => self.node.call(now, connection, call),
            None => self.node.expect_call(group, ReplyTo { caller, id }),
        }
    }

    pub fn peer(&mut self, now: u64, mut message: PeerMessage) {
        let held = self.ahead.admit_relayed(now, &mut message, |group| self.node.leads(group));
        held.into_iter().for_each(|(group, from)| self.node.expect_call(group, from));
        self.node.peer(now, message);
    }

    pub fn mail(&mut self, now: u64, mail: Mail) {
        match mail {
            Mail::Peer(message) => self.peer(now, message),
            mail => self.node.mail(now, mail),
        }
    }

    /// Takes the next call whose rows have been read, if there is one.
    pub fn resume(&mut self, now: u64) -> bool {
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
