//! One connection: who is on it, and how far it has been served.

use super::audit::Audit;
use crate::link::Link;
use leasehold_proto::wire::Lane;
use leasehold_proto::{Issued, NodeId, OldClient};
use std::collections::VecDeque;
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
    /// It is in `Connections::ready`.
    pub ready: bool,
    /// It is in `Connections::dirty`.
    pub dirty: bool,
    /// It counts in [`crate::outbox::Outbox::working`].
    pub is_working: bool,
    /// It waits for its replies to drain, or for a reactor to take its calls.
    pub paused: bool,
    /// It has sent something since the last sweep.
    pub heard: bool,
    /// Its share of `Connections::buffered`.
    pub counted: usize,
    /// The highest in its replies.
    pub issued: Issued,
    /// As it counts in [`super::OldClients`].
    pub old_client: Option<Box<OldClient>>,
    pub audit: Audit,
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
            is_working: false,
            paused: false,
            heard: false,
            counted: 0,
            issued: Issued::default(),
            old_client: None,
            audit: Audit::Off,
        }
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
