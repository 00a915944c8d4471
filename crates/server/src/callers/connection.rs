//! One connection: who is on it, and what they may say.
//!
//! Invariant: nothing reaches the node before a matching hello, a peer's message only under a node's certificate, and
//! a client's call only if its certificate allows it.

use super::PAUSE_BYTES;
use super::pairs::Pairs;
use super::sealed_messages::{Opened, Opener};
use crate::frames::Limit;
use crate::intake::Intake;
use crate::link::Link;
use crate::mailbox::Mailbox;
use crate::stopwatch::Stopwatch;
use leasehold_proto::format::New;
use leasehold_proto::wire::Lane;
use leasehold_proto::{Call, Issued, NodeId, Notice, OldClient, Reply, Request, Response};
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

impl Class {
    pub fn of_peer(lane: Lane) -> Class {
        match lane {
            Lane::Pulse => Class::PeerPulse,
            Lane::Liveness => Class::Liveness,
            Lane::Work | Lane::Bulk => Class::Peer,
        }
    }
}

pub struct Connection {
    pub link: Link,
    pub from: SocketAddr,
    pub kind: Kind,
    pub class: Class,
    /// This node dialled it, so it has no seat in the room.
    pub dialled: bool,
    /// The lane and the start in its hello, if that came from a reactor with this one's number.
    pub offer: Option<(Lane, u64)>,
    /// When the oldest bytes in the socket came, as far as the loop has seen.
    pub readable_since: u64,
    /// The same for the bytes that were read last.
    pub arrived: u64,
    /// It is in `Callers::ready`.
    pub ready: bool,
    /// It is in `Callers::dirty`.
    pub dirty: bool,
    /// The reactor to which one of its calls was last mailed.
    mailed_to: Option<usize>,
    /// It waits for its replies to drain, or for another reactor to take its calls.
    pub paused: bool,
    /// It has sent something since the last sweep.
    pub heard: bool,
    /// Its share of `Callers::buffered`.
    pub counted: usize,
    /// The highest in its replies.
    pub issued: Issued,
    /// As it counts in [`super::OldClients`].
    pub old_client: Option<Box<OldClient>>,
}

impl Connection {
    pub fn new(link: Link, from: SocketAddr, now: u64) -> Connection {
        let (kind, class) = (Kind::Stranger { since: now }, Class::Stranger);
        Connection {
            link,
            from,
            kind,
            class,
            dialled: false,
            offer: None,
            readable_since: now,
            arrived: now,
            ready: false,
            dirty: false,
            mailed_to: None,
            paused: false,
            heard: false,
            counted: 0,
            issued: Issued::default(),
            old_client: None,
        }
    }

    /// Hands the node the next frame that has been read, if there is a whole one.
    pub fn deliver(
        &mut self,
        id: u64,
        now: u64,
        intake: &mut Intake,
        stopwatch: &mut Stopwatch,
        pairs: &mut Pairs,
    ) -> io::Result<bool> {
        match self.kind {
            Kind::Stranger { .. } => return Ok(false),
            Kind::Peer(_) => {
                let Some(message) = self.link.take(Limit::PEER)? else { return Ok(false) };
                intake.peer(now, message);
            }
            Kind::Client => {
                let Some(mut call) = self.link.take::<Call>(Limit::CALL)? else { return Ok(false) };
                if call.issued != self.link.sealed(call.issued) {
                    // It may be made up. The node asks the oracle instead.
                    call.issued = Default::default();
                }
                let refusal = match self.open_sealed(id, &call, now, intake, pairs) {
                    Some(Opened::Request(request, issued)) => {
                        (call.request, call.issued) = (*request, issued.max(call.issued));
                        None
                    }
                    Some(Opened::Onward(sealed_message)) => Some(Response::Errand(sealed_message.errand(call.group))),
                    None => self.link.access().admit(&mut call.request).err().map(|why| Response::Forbidden(New(why))),
                };
                if let Some(response) = refusal {
                    self.answer(&call, response);
                    return Ok(true);
                }
                call.request.sent_from(self.from);
                stopwatch.start(id, &call, now);
                self.mailed_to = intake.node.other_reactor_for(&call).or(self.mailed_to);
                intake.call(now, id, call);
            }
        }
        Ok(true)
    }

    fn open_sealed(&self, caller: u64, call: &Call, now: u64, intake: &Intake, pairs: &mut Pairs) -> Option<Opened> {
        let Request::Sealed(bytes) = &call.request else { return None };
        let (tls, cluster) = (self.link.sealer()?, intake.node.map().map_or(0, |map| map.cluster));
        Opener { tls, pairs, caller, cluster, issued: self.issued, now }.open(call.group, bytes)
    }

    fn answer(&mut self, call: &Call, response: Response) {
        self.link.push(&Notice::Reply(Reply {
            id: call.id,
            group: call.group,
            term: 0,
            clock: 0,
            issued: Default::default(),
            recoveries: call.recoveries,
            ways: None,
            response,
        }));
    }

    /// Whether it should not be read from.
    pub fn is_backed_up(&mut self, mailboxes: &[Mailbox]) -> bool {
        self.mailed_to.take_if(|reactor| !mailboxes[*reactor].is_crowded());
        self.unsent() > PAUSE_BYTES || self.mailed_to.is_some() && self.class == Class::Client
    }

    /// What waits for a peer has a bound of its own. Two that stopped reading because of it would wait for each other.
    fn unsent(&self) -> usize {
        if let Kind::Peer(_) = self.kind { 0 } else { self.link.unsent() }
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
        let now = self.link.buffered() - self.link.unsent() + self.unsent();
        *total = *total - std::mem::replace(&mut self.counted, now) + now;
    }
}
