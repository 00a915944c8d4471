//! Shares out a node's connections.
//!
//! Invariant: applications cannot take the room of gateways, nor those two the room of operators, and nobody keeps a
//! peer out.
//!
//! Who is calling shows only in the hello, so the last sixteenth is for connections that have not sent one yet. When
//! that is full too, the oldest of them makes way.

use super::connection::Kind;
use leasehold_proto::wire::Purpose;
use std::collections::BTreeSet;

/// The connections that one reactor dials to another node: one for each lane.
const LANES: usize = 4;

pub struct ConnectionLimits {
    limit: usize,
    per_peer: usize,
    clients: usize,
    peers: usize,
    strangers: BTreeSet<u64>,
}

impl ConnectionLimits {
    pub fn new(limit: usize, reactors: usize) -> ConnectionLimits {
        ConnectionLimits { limit, per_peer: LANES * reactors, clients: 0, peers: 0, strangers: BTreeSet::new() }
    }

    /// Counts a new connection. Returns the one that must close to make way for it.
    pub fn enter(&mut self, id: u64) -> Option<u64> {
        let full = self.clients + self.peers + self.strangers.len() >= self.limit;
        let oldest = self.strangers.first().copied().filter(|_| full);
        self.strangers.insert(id);
        oldest
    }

    pub fn seat_peer(&mut self, id: u64) {
        self.strangers.remove(&id);
        self.peers += 1;
    }

    /// Whether there was room for the client, in a cluster of so many nodes.
    pub fn seat_client(&mut self, id: u64, purpose: Purpose, nodes: usize) -> bool {
        let for_peers = self.peers.max((self.per_peer * nodes).min(self.limit / 2));
        let for_others = match purpose {
            Purpose::Application => self.limit / 4,
            Purpose::Gateway => self.limit / 8,
            Purpose::Operator => self.limit / 16,
        };
        let seated = self.clients + for_peers + for_others < self.limit;
        if seated {
            self.strangers.remove(&id);
            self.clients += 1;
        }
        seated
    }

    pub fn leave(&mut self, id: u64, kind: Kind) {
        match kind {
            Kind::Stranger { .. } => _ = self.strangers.remove(&id),
            Kind::Client => self.clients -= 1,
            Kind::Peer(_) => self.peers -= 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_has_room_that_the_kinds_before_it_cannot_fill() {
        let (mut room, mut ids) = (ConnectionLimits::new(128, 1), 0..);
        let mut fill = |room: &mut ConnectionLimits, purpose| {
            let seated = |&id: &u64| room.enter(id).is_none() && room.seat_client(id, purpose, 3);
            ids.by_ref().take_while(seated).count()
        };
        let seated = [Purpose::Application, Purpose::Gateway, Purpose::Operator].map(|kind| fill(&mut room, kind));
        assert_eq!(seated, [84, 16, 8]);
        room.leave(0, Kind::Client);
        assert_eq!([Purpose::Application, Purpose::Operator].map(|kind| fill(&mut room, kind)), [0, 1]);

        for id in 1_000..1_012 {
            assert_eq!(room.enter(id), None);
            room.seat_peer(id);
        }
        assert_eq!((2_000..).find_map(|id| room.enter(id)), Some(84), "the oldest that was never seated");
    }
}
