//! One accepted connection: who is on it, and what they may say.
//!
//! Invariant: nothing reaches the node before a matching hello, a peer's message only under a node's certificate, and
//! a client's call only if its certificate allows it.

use super::PAUSE_BYTES;
use crate::frames::Limit;
use crate::intake::Intake;
use crate::link::Link;
use crate::mailbox::Letter;
use crate::mailed_calls::{MailedCall, Outstanding};
use crate::stopwatch::Stopwatch;
use leasehold_proto::{Call, NodeId, Notice, Reply, Response};
use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Stranger { since: u64 },
    Client,
    Peer(NodeId),
}

/// The order in which connections are served.
#[derive(Clone, Copy, PartialEq)]
pub enum Class {
    PeerPulse,
    ClientPulse,
    Peer,
    /// After what the peer sent before it died.
    Liveness,
    Client,
    Stranger,
}

pub struct Connection {
    pub link: Link,
    pub from: SocketAddr,
    pub kind: Kind,
    pub class: Class,
    /// When the oldest bytes in the socket came, as far as the loop has seen.
    pub readable_since: u64,
    /// The same for the bytes that were read last.
    pub arrived: u64,
    /// It is in `Callers::ready`.
    pub ready: bool,
    /// It is in `Callers::dirty`.
    pub dirty: bool,
    outstanding: Outstanding,
    /// It waits for its replies to drain, or for other reactors to serve its calls.
    pub paused: bool,
    /// It has sent something since the last sweep.
    pub heard: bool,
    /// Its share of `Callers::buffered`.
    pub counted: usize,
}

impl Connection {
    pub fn new(link: Link, from: SocketAddr, now: u64) -> Connection {
        let (kind, class) = (Kind::Stranger { since: now }, Class::Stranger);
        Connection {
            link,
            from,
            kind,
            class,
            readable_since: now,
            arrived: now,
            ready: false,
            dirty: false,
            outstanding: Outstanding::default(),
            paused: false,
            heard: false,
            counted: 0,
        }
    }

    /// Hands the node the next frame that has been read, if there is a whole one.
    pub fn deliver(
        &mut self,
        id: u64,
        now: u64,
        intake: &mut Intake,
        stopwatch: &mut Stopwatch,
        letters: &mut Vec<(usize, Letter)>,
    ) -> io::Result<bool> {
        match self.kind {
            Kind::Stranger { .. } => return Ok(false),
            Kind::Peer(_) => {
                let Some(message) = self.link.take(Limit::PEER)? else { return Ok(false) };
                intake.peer(now, message);
            }
            Kind::Client => {
                let unread = self.link.buffered();
                let Some(mut call) = self.link.take::<Call>(Limit::CALL)? else { return Ok(false) };
                if let Err(why) = self.link.access().admit(&mut call.request) {
                    self.forbid(&call, why);
                    return Ok(true);
                }
                call.request.sent_from(self.from);
                stopwatch.start(id, &call, now);
                match intake.node.other_reactor_for(&call) {
                    None => intake.call(now, id, call),
                    Some(reactor) => {
                        let _charge = self.outstanding.charge(unread - self.link.buffered());
                        let mailed = MailedCall { connection: id, call, arrived: self.arrived, _charge };
                        letters.push((reactor, Letter::Call(mailed)));
                    }
                }
            }
        }
        Ok(true)
    }

    fn forbid(&mut self, call: &Call, why: String) {
        let response = Response::Invalid(why);
        self.link.push(&Notice::Reply(Reply {
            id: call.id,
            group: call.group,
            term: 0,
            clock: 0,
            issued: Default::default(),
            response,
        }));
    }

    /// Whether it should not be read from.
    pub fn is_backed_up(&self) -> bool {
        self.link.unsent() > PAUSE_BYTES || self.outstanding.bytes() > PAUSE_BYTES
    }

    pub fn mark_ready(&mut self, id: u64, ready: &mut [VecDeque<u64>]) {
        if !std::mem::replace(&mut self.ready, true) {
            ready[self.class as usize].push_back(id);
        }
    }

    pub fn mark_dirty(&mut self, id: u64, dirty: &mut Vec<u64>) {
        if !std::mem::replace(&mut self.dirty, true) {
            dirty.push(id);
        }
    }

    pub fn recount(&mut self, total: &mut usize) {
        let now = self.link.buffered() + self.outstanding.bytes();
        *total = *total - std::mem::replace(&mut self.counted, now) + now;
    }
}
