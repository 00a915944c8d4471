//! A node's I/O thread, which has some of its clients' sockets, stalls in the middle of a round.
//!
//! As in the server, its connections keep their order and lose nothing, and the reactors run on only until it is overdue.

use super::World;
use super::links::{Message, Packet};
use crate::net::Host;
use crate::time::Micros;
use leasehold_machine::timing::SOCKETS_OVERDUE;
use leasehold_proto::{NodeId, Notice};

#[derive(Default)]
pub(super) struct IoThread {
    /// How many stalls are in force, and since when one has been.
    stalls: u32,
    since: Micros,
    unread: Vec<Packet>,
    unsent: Vec<(usize, Notice)>,
}

impl IoThread {
    pub fn stops_reactors(&self, now: Micros) -> bool {
        self.stalls > 0 && now > self.since + SOCKETS_OVERDUE
    }

    /// Another thread has every eighth connection, and the simulator's own.
    fn holds(&self, connection: usize) -> bool {
        self.stalls > 0 && connection % 8 != 7
    }

    /// Takes out what is for its sockets.
    pub fn leave_unread(&mut self, inbox: &mut Vec<Packet>) {
        let is_held =
            |it: &mut Packet| matches!(it.message, Message::Call(on, _) | Message::Closed(on) if self.holds(on));
        let held = Vec::from_iter(inbox.extract_if(.., is_held));
        self.unread.extend(held);
    }

    /// Gives the notice back if it leaves now.
    pub fn send(&mut self, connection: usize, notice: Notice) -> Option<Notice> {
        if !self.holds(connection) {
            return Some(notice);
        }
        self.unsent.push((connection, notice));
        None
    }

    pub fn crash(&mut self) {
        (self.unread, self.unsent) = Default::default();
    }
}

impl World {
    pub(super) fn stall_io_thread(&mut self, node: NodeId) {
        let now = self.now;
        let thread = &mut self.server(node).io_thread;
        (thread.since, thread.stalls) = (if thread.stalls == 0 { now } else { thread.since }, thread.stalls + 1);
    }

    pub(super) fn resume_io_thread(&mut self, node: NodeId) {
        let server = self.server(node);
        server.io_thread.stalls -= 1;
        if server.io_thread.stalls == 0 {
            let IoThread { unread, unsent, .. } = std::mem::take(&mut server.io_thread);
            server.process.inbox.splice(..0, unread);
            unsent.into_iter().for_each(|(connection, notice)| self.notify(node, connection, notice));
            self.wake_soon(Host::Node(node));
        }
    }
}
