//! Gives a reactor's part of the node its input, by way of the read-ahead where rows may have to come from the disk.

use crate::jobs::Jobs;
use leasehold_machine::contract::ReplyTo;
use leasehold_node::{Mail, Node, PeerMessage};
use leasehold_proto::{Call, Command, Request};
use leasehold_store::{Held, ReadAhead, Ready};

pub struct Intake {
    pub node: Node,
    pub ahead: ReadAhead,
    pub jobs: Jobs,
}

impl Intake {
    pub fn call(&mut self, now: u64, connection: u64, call: Call) {
        if let Request::Command(command) = &call.request
            && let Command::Job(job) = &**command
        {
            return self.jobs.start(connection, call.id, job.clone());
        }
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
