//! The connections with other nodes that one reactor reads: those that it was given, and those that [`crate::peers`] has
//! dialled, once they have answered.
//!
//! Invariant: the node hears that a peer's connection has closed only after what the peer sent before it died.

use super::connection::{Class, Connection, Kind};
use super::connections::{CLOSE_BYTES, Connections, Reader};
use crate::clock::Clock;
use crate::frames::Limit;
use crate::link::Link;
use crate::mailbox::Letter;
use crate::shared::Shared;
use leasehold_node::PeerMessage;
use leasehold_proto::wire::Lane;
use leasehold_proto::{Format, NodeId};
use mio::Registry;
use mio::event::Event;
use rustc_hash::FxHashMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;

pub struct PeerLinks {
    shared: Arc<Shared>,
    connections: Connections,
}

struct Messages<F>(F);

impl<F: FnMut(u64, u64, PeerMessage)> Reader for Messages<F> {
    fn take(&mut self, _: u64, connection: &mut Connection, now: u64) -> io::Result<bool> {
        let Some((message, _)) = connection.link.take(Limit::PEER)? else { return Ok(false) };
        self.0(now, connection.arrived, message);
        Ok(true)
    }
}

impl PeerLinks {
    pub fn new(shared: Arc<Shared>, registry: Registry) -> PeerLinks {
        let budget = (shared.settings.buffer_bytes / shared.settings.reactors).max(CLOSE_BYTES);
        PeerLinks { connections: Connections::new(registry, budget, (0, 1)), shared }
    }

    pub fn count(&self) -> usize {
        self.connections.count()
    }

    pub fn buffered(&self) -> usize {
        self.connections.buffered()
    }

    pub fn has_work(&self) -> bool {
        self.connections.has_work()
    }

    pub fn note(&mut self, event: &Event, now: u64) {
        self.connections.note(event, now);
    }

    /// Gives `receive` a round's messages, each after the time and when it reached the node.
    pub fn read(&mut self, receive: impl FnMut(u64, u64, PeerMessage)) {
        let mut messages = Messages(receive);
        for class in [Class::PeerPulse, Class::Peer, Class::Liveness] {
            self.connections.read(class, &mut messages);
        }
    }

    /// Also tells all reactors which peers have gone.
    pub fn flush(&mut self) {
        self.connections.flush();
        for (id, mut gone, _) in std::mem::take(&mut self.connections.closed) {
            if !gone.dialled {
                self.shared.room().leave(id, gone.kind);
            }
            if let (Kind::Peer(peer), Class::PeerPulse | Class::Liveness) = (gone.kind, gone.class) {
                if !self.connections.iter().any(|(_, other)| (other.kind, other.class) == (gone.kind, gone.class)) {
                    self.shared.tell_all(|| Letter::PeerClosed(peer));
                }
            } else {
                // Our hello, or a TLS alert, tells the other side what was wrong.
                let _ = gone.link.flush();
            }
        }
    }

    pub fn sweep(&mut self, now: u64, format: Format) {
        self.connections.sweep(now, format);
    }

    /// Takes over a connection that has said hello.
    pub fn adopt(&mut self, connection: Connection) -> u64 {
        self.connections.insert(connection)
    }

    /// Reads from now on a connection that this reactor has dialled.
    pub fn adopt_dialled(&mut self, link: Link, to: SocketAddr, peer: NodeId, lane: Lane) -> u64 {
        let mut connection = Connection::new(link, to, Clock.now());
        (connection.kind, connection.class, connection.dialled) = (Kind::Peer(peer), Class::of_peer(lane), true);
        self.adopt(connection)
    }

    /// `None` once it has closed.
    pub fn link(&mut self, id: u64) -> Option<&mut Link> {
        Some(&mut self.connections.get(id)?.link)
    }

    /// For each peer, lane and start, the newest connection that its reactor of this one's number has dialled.
    pub fn offers(&self) -> FxHashMap<(NodeId, Lane, u64), u64> {
        let mut offers = FxHashMap::default();
        for (id, connection) in self.connections.iter() {
            if let (Kind::Peer(peer), Some((lane, start))) = (connection.kind, connection.offer) {
                let newest = offers.entry((peer, lane, start)).or_insert(id);
                *newest = id.max(*newest);
            }
        }
        offers
    }

    /// Closes it if this node dialled it.
    pub fn let_go(&mut self, id: u64) {
        if self.connections.get(id).is_some_and(|connection| connection.dialled) {
            self.connections.close(id, &ErrorKind::NotConnected.into());
        }
    }
}
