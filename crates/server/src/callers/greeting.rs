//! Answers a caller's hello.
//!
//! Invariant: nothing reaches the node before a matching hello, and a peer's message only under a node's certificate. A
//! connection that was meant for another node is refused, so that its caller looks the name up again.

use super::audit::Audit;
use super::connection::{Class, Connection, Kind};
use super::connections::Reader;
use crate::link::{Link, hello};
use crate::shared::Shared;
use leasehold_net::Role;
use leasehold_node::NodeInfo;
use leasehold_proto::NodeId;
use leasehold_proto::wire::{Hello, Lane, Purpose, Refusal, STALL};
use socket2::SockRef;
use std::io;

pub struct Greeter<'a> {
    pub shared: &'a Shared,
    pub node: &'a NodeInfo,
    /// The connections that have been accepted, each with the reactor that it has asked for.
    pub seated: Vec<(u64, usize)>,
}

impl Reader for Greeter<'_> {
    /// Takes only the hello, which gets an answer either way.
    fn take(&mut self, id: u64, connection: &mut Connection, _: u64) -> io::Result<bool> {
        let (settings, link) = (&self.shared.settings, &mut connection.link);
        if connection.class != Class::Stranger || self.waits_for_start(link) {
            return Ok(false);
        }
        let Some(theirs) = link.take_hello(settings.tls.as_ref()).transpose() else { return Ok(false) };
        let seat = theirs.and_then(|theirs| Ok((self.seat(id, &theirs, link.access().role)?, theirs)));
        let (refusal, spread) = (seat.as_ref().err().cloned(), self.shared.connections_for_a_client() as u8);
        link.push_hello(&Hello { refusal, reactor: spread, ..hello(self.node, Lane::Work) });
        let ((kind, class), theirs) = seat?;
        let reactor = usize::from(theirs.reactor) % settings.reactors;
        connection.offer = (reactor == usize::from(theirs.reactor)).then_some((theirs.lane, theirs.start));
        (connection.kind, connection.class) = (kind, class);
        connection.audit = Audit::of(link.credential(), connection.from, &theirs.name);
        connection.old_client = self.shared.old_clients.connected(connection.from.ip(), theirs);
        match kind {
            Kind::Peer(peer) => self.node.farewell(peer).iter().for_each(|farewell| link.push(farewell)),
            _ => SockRef::from(link.socket()).set_tcp_user_timeout(Some(STALL))?,
        }
        self.seated.push((id, reactor));
        Ok(false)
    }
}

impl Greeter<'_> {
    /// A node that is [starting](crate::start) takes only clients' heartbeats, and those only once it knows who it is.
    fn waits_for_start(&self, link: &Link) -> bool {
        let is_taken =
            |theirs: &Hello| theirs.node.is_none() && theirs.lane == Lane::Pulse && self.node.map().is_some();
        !self.node.has_started() && link.peek_hello().is_some_and(|theirs| !is_taken(&theirs))
    }

    fn seat(&self, id: u64, theirs: &Hello, role: Role) -> Result<(Kind, Class), Refusal> {
        theirs.check(&hello(self.node, Lane::Work))?;
        if theirs.callee.as_ref().is_some_and(|(callee, address)| !self.answers_to(*callee, address)) {
            return Err(Refusal::OtherNode(self.shared.settings.address.clone()));
        }
        if role < if theirs.node.is_some() { Role::Node } else { Role::Client } {
            return Err(Refusal::Role);
        }
        if let Some(peer) = theirs.node {
            self.shared.room().seat_peer(id);
            return Ok((Kind::Peer(peer), Class::of_peer(theirs.lane)));
        }
        let purpose = match theirs.purpose {
            Purpose::Operator if role < Role::Operator => Purpose::Application,
            purpose => purpose,
        };
        if !self.shared.room().seat_client(id, purpose, self.node.map().map_or(0, |map| map.nodes.len())) {
            return Err(Refusal::Full);
        }
        Ok((Kind::Client, if theirs.lane == Lane::Pulse { Class::ClientPulse } else { Class::Client }))
    }

    /// A node that is empty, or has been removed and added again, learns its number from those who dial its address.
    fn answers_to(&self, callee: NodeId, address: &str) -> bool {
        address == self.shared.settings.address && self.node.identity().is_none_or(|(_, own)| callee >= own)
    }
}
