//! Shares a node's groups out among its reactors, which the server runs on a thread each.
//!
//! Invariant: only one reactor has a group's replica, and any other passes that group's messages on to it.
//!
//! The first reactor also has the meta group. It decides who the node is, adopts maps, greets other nodes and asks the
//! oracle. The others start with nothing and learn the rest from its [`Mail`]. So what must be durable for the whole node
//! at once, such as the doubt about an old disk, is in one WAL write of the first.

use super::Node;
use super::io::Io;
use super::oracle_client::Asker;
use super::record::ReplicaRecord;
use super::transport::Delivery;
use super::transport::message::{Part, PeerMessage};
use leasehold_machine::contract::ReplyTo;
use leasehold_machine::disk::{Change, StoreId};
use leasehold_proto::wire::reactor_of;
use leasehold_proto::*;
use std::sync::Arc;

/// From one reactor to another of the same node. It must arrive in order.
#[derive(Debug)]
pub enum Mail {
    /// It may be lost.
    Peer(PeerMessage),
    Sibling(Sibling),
}

#[derive(Debug)]
pub struct Sibling(Issued, Order);

impl Sibling {
    /// The size of what came from the network, if that is all it has. Such mail may be lost.
    pub fn droppable_bytes(&self) -> Option<usize> {
        let Order::Deliver(delivery) = &self.1 else { return None };
        Some(super::transport::encoded_size(&delivery.parts))
    }
}

#[derive(Debug)]
pub(super) enum Order {
    Follow(Box<Share>),
    Deliver(Delivery),
    Bear(Box<super::split::Newborn>),
    /// This and the next pass through all reactors in turn, and the last one answers.
    Status(ReplyTo, Box<NodeStatus>),
    AcceptRisk {
        from: ReplyTo,
        risk: Risk,
        found: bool,
    },
}

/// A replica's record, and the index of its last entry if it has any.
pub(super) type Stored = (GroupId, ReplicaRecord, Option<u64>);

/// Who the node is, and what of its disk is new to the receiver.
#[derive(Debug)]
pub(super) struct Share {
    pub id: NodeId,
    pub map: Arc<ClusterMap>,
    pub replicas: Vec<Stored>,
    pub orphans: Vec<StoreId>,
}

/// One reactor's place among its node's.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub number: usize,
    pub reactors: usize,
}

impl Place {
    pub fn is_first(self) -> bool {
        self.number == 0
    }

    pub fn owns(self, group: GroupId) -> bool {
        reactor_of(group, self.reactors) == self.number
    }

    fn next(self) -> Option<usize> {
        Some(self.number + 1).filter(|&next| next < self.reactors)
    }

    /// `None` if it is for all.
    fn of_part(self, part: &Part) -> Option<usize> {
        match part {
            Part::Replica { group, .. } | Part::ForLeader { group, .. } => Some(reactor_of(*group, self.reactors)),
            Part::Notice { connection, .. } if Asker::of(*connection).is_some() => Some(0),
            Part::Map { .. } | Part::MapDeltas(_) | Part::AskTerm { .. } | Part::Term { .. } => Some(0),
            Part::AskTimestamp { .. } | Part::Usage(_) => Some(0),
            Part::Witnessed(answer) => Some(reactor_of(answer.group, self.reactors)),
            Part::GiveWay { group } | Part::Referral { group, .. } => Some(reactor_of(*group, self.reactors)),
            Part::Timestamp { reactor, .. } | Part::Tried { reactor, .. } => {
                Some(usize::from(*reactor) % self.reactors)
            }
            Part::Notice { .. } | Part::Padding(_) | Part::Ping | Part::Trial { .. } => Some(self.number),
            Part::Piece { .. } | Part::PieceAck { .. } => Some(self.number),
            Part::Leaders(_) | Part::LeaderExceptions(_) | Part::Closed { .. } => None,
        }
    }
}

/// Which of so many reactors serves the call.
pub fn reactor_for(call: &Call, reactors: usize) -> usize {
    match call.request {
        Request::Command(ref command) if command.is_for_a_replica() => reactor_of(call.group, reactors),
        Request::Map | Request::Timestamp | Request::Status | Request::Command(_) => 0,
        _ => reactor_of(call.group, reactors),
    }
}

impl Io {
    pub fn order(&mut self, reactor: usize, order: Order) {
        self.outputs.mail.push((reactor, Mail::Sibling(Sibling(self.issued.proof(), order))));
    }
}

impl Node {
    /// Its number among its node's reactors.
    pub fn reactor(&self) -> usize {
        self.io.place.number
    }

    pub fn mail(&mut self, micros: u64, mail: Mail) {
        let Sibling(issued, order) = match mail {
            Mail::Peer(message) => return self.peer(micros, message),
            Mail::Sibling(sibling) => sibling,
        };
        self.advance(micros);
        self.io.issued.hear(self.io.map.cluster, issued);
        match order {
            Order::Follow(share) => self.follow(*share),
            Order::Deliver(delivery) => self.receive(delivery),
            Order::Bear(newborn) => self.bear(*newborn),
            Order::Status(to, mut status) => {
                status.merge(self.status());
                self.pass_status(to, status);
            }
            Order::AcceptRisk { from, risk, found } => self.accept_risk(from, risk, found),
        }
    }

    /// On the first reactor: has all reactors follow its map, and gives each its own of these. Their records go in this
    /// reactor's write, before any other reactor hears of them.
    pub(super) fn share_out(&mut self, mut replicas: Vec<Stored>, mut orphans: Vec<StoreId>) {
        self.io.disk.raise_format(self.io.map.format);
        for number in 0..self.io.place.reactors {
            let place = Place { number, ..self.io.place };
            let replicas: Vec<_> = replicas.extract_if(.., |(group, ..)| place.owns(*group)).collect();
            let orphans = orphans.extract_if(.., |store| place.owns(store.group)).collect();
            let share = Share { id: self.io.id, map: self.io.map.clone(), replicas, orphans };
            if place.is_first() {
                self.follow(share);
                continue;
            }
            for (group, record, _) in &share.replicas {
                self.io.wal.add(Change::Replica(*group, record.encode()));
            }
            self.io.order(number, Order::Follow(share.into()));
        }
    }

    /// Receives the parts that are for this reactor, and mails the others.
    pub(super) fn deliver(&mut self, mut delivery: Delivery) {
        let place = self.io.place;
        if place.reactors > 1 && delivery.parts.iter().any(|part| place.of_part(part) != Some(place.number)) {
            let mut shares = vec![Vec::new(); place.reactors];
            for part in delivery.parts.drain(..) {
                match place.of_part(&part) {
                    Some(reactor) => shares[reactor].push(part),
                    None => shares.iter_mut().for_each(|share| share.push(part.clone())),
                }
            }
            delivery.parts = std::mem::take(&mut shares[place.number]);
            for (reactor, parts) in shares.into_iter().enumerate().filter(|(_, parts)| !parts.is_empty()) {
                self.io.order(reactor, Order::Deliver(delivery.with_parts(parts)));
            }
        }
        self.receive(delivery);
    }

    pub(super) fn pass_status(&mut self, to: ReplyTo, mut status: Box<NodeStatus>) {
        status.fit_in_reply();
        match self.io.place.next() {
            Some(next) => self.io.order(next, Order::Status(to, status)),
            None => self.io.reply(to, META, (0, 0), Response::Status(status)),
        }
    }

    pub(super) fn accept_risk(&mut self, from: ReplyTo, risk: Risk, mut found: bool) {
        for (&own, replica) in self.replicas.iter_mut().filter(|(own, _)| risk.group.is_none_or(|group| group == **own))
        {
            let is_led = self.leaders.of(self.io.now, &self.io.map, own).is_some_and(|leader| leader != self.io.id);
            found |= !(is_led && replica.raft.is_foreign()) && replica.raft.accept_risk(&mut self.io, risk);
        }
        match self.io.place.next() {
            Some(next) => self.io.order(next, Order::AcceptRisk { from, risk, found }),
            None if found => self.after_sync.push_back((self.io.wal.barrier(), from)),
            None => {
                let why = "no such replica of this node is waiting for proof".into();
                self.io.reply(from, META, (0, 0), Response::Invalid(why));
            }
        }
    }
}
