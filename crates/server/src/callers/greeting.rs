//! Answers a caller's hello.
//!
//! Invariant: a connection that was meant for another node is refused, so that its caller looks the name up again.

use super::connection::{Class, Kind};
use crate::link::{Link, hello};
use crate::shared::Shared;
use leasehold_net::Role;
use leasehold_node::Node;
use leasehold_proto::NodeId;
use leasehold_proto::wire::{Hello, Lane, Purpose, REACTORS_WITH_FRONT, Refusal};

/// Up to this many clients' connections, replies from all shards share packets often enough to pay for the way through the
/// front reactor. Later clients connect to each shard's own.
const FRONT_CONNECTIONS: usize = 128;

pub struct Seat {
    pub kind: Kind,
    pub class: Class,
    pub reactor: usize,
    pub offer: Option<(Lane, u64)>,
    pub hello: Hello,
}

pub struct Greeter<'a>(pub &'a Shared);

impl Greeter<'_> {
    /// Who is calling, once their hello has been read. They get an answer either way.
    pub fn greet(&self, id: u64, link: &mut Link, node: &Node) -> Result<Option<Seat>, Refusal> {
        let settings = &self.0.settings;
        let Some(theirs) = link.take_hello(settings.tls.as_ref()).transpose() else { return Ok(None) };
        let seat = theirs.and_then(|theirs| {
            let (kind, class) = self.seat(id, &theirs, link.access().role, node)?;
            let reactor = usize::from(theirs.reactor) % settings.reactors;
            let offer = (reactor == usize::from(theirs.reactor)).then_some((theirs.lane, theirs.start));
            Ok(Seat { kind, class, reactor, offer, hello: theirs })
        });
        link.push_hello(&Hello {
            refusal: seat.as_ref().err().cloned(),
            reactor: self.reactors_for_clients(),
            ..hello(node, Lane::Work)
        });
        if let Ok(Seat { kind: Kind::Peer(peer), .. }) = seat
            && let Some(farewell) = node.farewell(peer)
        {
            link.push(&farewell);
        }
        seat.map(Some)
    }

    fn seat(&self, id: u64, theirs: &Hello, role: Role, node: &Node) -> Result<(Kind, Class), Refusal> {
        theirs.check(&hello(node, Lane::Work))?;
        if theirs.callee.as_ref().is_some_and(|(callee, address)| !self.answers_to(*callee, address, node)) {
            return Err(Refusal::OtherNode(self.0.settings.address.clone()));
        }
        if role < if theirs.node.is_some() { Role::Node } else { Role::Client } {
            return Err(Refusal::Role);
        }
        if let Some(peer) = theirs.node {
            self.0.room().seat_peer(id);
            return Ok((Kind::Peer(peer), Class::of_peer(theirs.lane)));
        }
        let purpose = match theirs.purpose {
            Purpose::Operator if role < Role::Operator => Purpose::Application,
            purpose => purpose,
        };
        if !self.0.room().seat_client(id, purpose, node.map().map_or(0, |map| map.nodes.len())) {
            return Err(Refusal::Full);
        }
        Ok((Kind::Client, if theirs.lane == Lane::Pulse { Class::ClientPulse } else { Class::Client }))
    }

    fn reactors_for_clients(&self) -> u8 {
        let reactors = self.0.settings.reactors;
        if reactors >= REACTORS_WITH_FRONT && self.0.room().clients() <= FRONT_CONNECTIONS { 1 } else { reactors as u8 }
    }

    /// A node that is empty, or has been removed and added again, learns its number from those who dial its address.
    fn answers_to(&self, callee: NodeId, address: &str, node: &Node) -> bool {
        address == self.0.settings.address && node.identity().is_none_or(|(_, own)| callee >= own)
    }
}
