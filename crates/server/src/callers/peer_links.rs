//! What [`crate::peers`] needs of the connections that it writes to.

use super::Callers;
use super::connection::{Class, Connection, Kind};
use crate::link::Link;
use leasehold_proto::NodeId;
use leasehold_proto::wire::Lane;
use std::io::ErrorKind;
use std::net::SocketAddr;

impl Callers {
    /// Reads from now on a connection that this reactor has dialled.
    pub fn adopt_dialled(&mut self, link: Link, to: SocketAddr, peer: NodeId, lane: Lane) -> u64 {
        let mut connection = Connection::new(link, to, self.clock.now());
        (connection.kind, connection.class, connection.dialled) = (Kind::Peer(peer), Class::of_peer(lane), true);
        self.adopt(connection)
    }

    /// `None` once it has closed.
    pub fn link(&mut self, id: u64) -> Option<&mut Link> {
        Some(&mut self.connections.get_mut(&id)?.link)
    }

    /// For each peer, lane and start, the newest connection that its reactor of this one's number has dialled.
    pub fn offers(&self) -> rustc_hash::FxHashMap<(NodeId, Lane, u64), u64> {
        let mut offers = rustc_hash::FxHashMap::default();
        for (&id, connection) in &self.connections {
            if let (Kind::Peer(peer), Some((lane, start))) = (connection.kind, connection.offer) {
                let newest = offers.entry((peer, lane, start)).or_insert(id);
                *newest = id.max(*newest);
            }
        }
        offers
    }

    /// Closes it if this node dialled it.
    pub fn let_go(&mut self, id: u64) {
        if self.connections.get(&id).is_some_and(|connection| connection.dialled) {
            self.close(id, &ErrorKind::NotConnected.into());
        }
    }
}
