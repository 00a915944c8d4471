//! Takes in other nodes' messages, and keeps track of who leads what and which map they have.
//!
//! Invariant: every hint heals. Each node greets its neighbours every second with the groups that it
//! leads, and sends its map to one that is silent or shows an older epoch.
//!
//! Two nodes are neighbours if they share a group, or if either has a meta replica. So the meta leader
//! hears of every leader, and its greetings pass that on to the rest. Without it their hints run out, and
//! they send to all of a group's replicas.

use super::io::Helpers;
use super::transport::Delivery;
use super::transport::message::{Leadership, Part};
use super::{Mail, Node, PeerMessage};
use crate::machine::Caller;
use crate::meta::Health;
use crate::timing::MS;
use leasehold_proto::*;
use std::collections::BTreeSet;

const MAP_INTERVAL: u64 = 200 * MS;

/// A replica passes work on at most this often, so stale hints cannot send it round in circles.
const MAX_HOPS: u8 = 2;

/// What a node knows of another.
#[derive(Default)]
pub(super) struct Peer {
    /// The seconds since it was heard, counted in ticks, which stand still while this node does.
    silent_secs: u64,
    heard: bool,
    map_sent_at: Option<u64>,
}

impl Peer {
    fn is_silent(&self) -> bool {
        !self.heard || self.silent_secs >= 2
    }
}

impl Node {
    /// A message from another node, on any lane. One that is for another cluster or node is ignored.
    pub fn peer(&mut self, micros: u64, message: PeerMessage) {
        self.advance(micros);
        let owner = usize::from(message.reactor) % self.io.place.reactors;
        if owner != self.reactor() {
            return self.io.outputs.mail.push((owner, Mail::Peer(message)));
        }
        let PeerMessage { cluster, from, to, epoch, issued, .. } = message;
        if self.io.id != 0 && to > self.io.id {
            return self.rejoin(to, message.parts);
        }
        if self.io.id != 0 && ((cluster, to) != (self.io.map.cluster, self.io.id) || from == to || from == 0) {
            return;
        }
        if self.io.map.node(from).is_none() {
            // All that it takes from a node that it does not know is a map.
            match message.parts.into_iter().find(|part| matches!(part, Part::Map { .. })) {
                Some(Part::Map { map, starts }) if self.io.id == 0 => self.join(to, *map, starts),
                Some(Part::Map { map, .. }) => self.adopt_map(*map),
                _ => {}
            }
            return;
        }
        self.io.issued.hear(cluster, issued);
        let peer = self.peers.entry(from).or_default();
        (peer.silent_secs, peer.heard) = (0, true);
        // A new map is still on its way from the meta leader, and need not come from every other node too.
        if self.io.place.is_first() && epoch < self.io.map.epoch && self.io.now >= self.map_adopted_at + MAP_INTERVAL {
            self.offer_map(from);
        }
        if let Some(delivery) = self.io.transport.receive(self.io.now, &self.io.map, message) {
            self.deliver(delivery);
        }
    }

    /// For a peer that has connected although it has been removed. Nobody dials it, so this must go back on its own
    /// connection.
    pub fn farewell(&self, to: NodeId) -> Option<PeerMessage> {
        let map = self.map().filter(|map| to <= map.last_node && map.node(to).is_none())?;
        Some(PeerMessage::with_map(self.io.id, to, map))
    }

    /// A peer's connection has closed, so its process has probably ended. The groups that it led stand for
    /// election at once. If it is still there, the other follower ignores that, and its next heartbeat ends it.
    pub fn peer_closed(&mut self, micros: u64, peer: NodeId) {
        self.advance(micros);
        for (&group, replica) in &mut self.replicas {
            if peer != self.io.id && replica.raft.leader() == Some(peer) {
                replica.raft.leader_gone(&mut self.io);
                self.woken.push(group);
            }
        }
    }

    pub(super) fn receive(&mut self, delivery: Delivery) {
        let fresh = self.io.transport.accept(self.io.now, &delivery);
        delivery.parts.into_iter().for_each(|part| self.receive_part(delivery.from, fresh, part));
    }

    /// `fresh`: the part is known to have been sent a moment ago.
    fn receive_part(&mut self, from: NodeId, fresh: bool, part: Part) {
        match part {
            Part::Replica { group, term, gossip, body } => {
                if let Some((replica, io)) = self.wake(group) {
                    replica.receive(io, from, term, gossip, fresh, body);
                }
            }
            Part::Leaders(leaders) => leaders.into_iter().for_each(|leadership| self.hear_of(leadership)),
            Part::Map { map, .. } => self.adopt_map(*map),
            Part::ForLeader { group, hops, work } => self.for_leader(group, group, hops.min(MAX_HOPS), work),
            Part::Notice { connection, notice } => {
                self.io.notify(META, Caller { node: self.io.id, connection }, notice)
            }
            Part::AskTerm { id } => {
                if let Some(term) = self.replicas.get(&META).and_then(|replica| replica.raft.proven_term()) {
                    self.io.send(from, Part::Term { id, term });
                }
            }
            Part::Term { id, term } => self.io.oracle.witnessed(id, term),
            Part::Closed { connection } => self.disconnected(Caller { node: from, connection }),
            Part::Padding(_) => {}
        }
    }

    /// Delivers what the node's replicas have for each other, and routes what they have for other leaders.
    pub(super) fn route_local(&mut self) {
        for (sender, group, work) in std::mem::take(&mut self.io.unrouted) {
            if self.leader_of(group).is_some() {
                self.for_leader(sender, group, MAX_HOPS, work);
            } else {
                self.io.send_to_replicas(Helpers::Nodes(&[]), group, work);
            }
        }
        while !self.io.local.is_empty() {
            let parts = self.io.local.drain(..).collect();
            self.deliver(Delivery::local(self.io.id, parts));
        }
    }

    /// A replica here knows best, even when what it knows is that it hears from no leader.
    pub(super) fn leader_of(&self, group: GroupId) -> Option<NodeId> {
        match self.replicas.get(&group).filter(|replica| replica.raft.takes_part()) {
            Some(replica) => replica.raft.leader(),
            None => {
                self.leaders.of(self.io.now, group).filter(|&leader| leader != self.io.id || !self.io.place.owns(group))
            }
        }
    }

    fn hear_of(&mut self, leadership: Leadership) {
        let group = leadership.group;
        if self.io.map.replicas(group).is_empty() || !self.leaders.hear(self.io.now, leadership) {
            return;
        }
        if group == META {
            self.io.oracle.leader_changed();
        }
        for (&own, replica) in
            self.replicas.iter_mut().filter(|(own, replica)| **own != group && replica.raft.is_leader())
        {
            replica.exec.leader_changed(group);
            self.woken.push(own);
        }
    }

    fn neighbours(&self) -> BTreeSet<NodeId> {
        let (map, own) = (&self.io.map, self.io.id);
        if map.meta.contains(&own) {
            return self.io.node_ids().into_iter().collect();
        }
        let shared = map.shards.iter().filter(|replicas| replicas.contains(&own));
        shared.chain([&map.meta]).flatten().copied().collect()
    }

    pub(super) fn greet(&mut self) {
        let serving = self.replicas.iter().filter(|(_, replica)| replica.exec.is_serving());
        let mut led: Vec<_> =
            serving.map(|(&group, it)| Leadership { group, term: it.raft.term(), leader: self.io.id }).collect();
        if !self.io.place.is_first() {
            return self.io.send(self.io.id, Part::Leaders(led));
        }
        let (own, place) = (self.io.id, self.io.place);
        let siblings = self.leaders.recent(self.io.now).filter(|hint| hint.leader == own && !place.owns(hint.group));
        let own_led = led.clone();
        led.extend(siblings);
        let mut known = led.clone();
        if self.leader_of(META) == Some(self.io.id) {
            known.extend(self.leaders.recent(self.io.now).filter(|hint| hint.leader != self.io.id));
        }
        for to in self.neighbours() {
            if to != self.io.id && self.peers.get(&to).is_none_or(Peer::is_silent) {
                self.offer_map(to);
            }
            // Meta replicas hear only first-hand, or they could keep an old hint alive between them.
            let leaders = if to == own {
                &own_led
            } else if self.io.map.meta.contains(&to) {
                &led
            } else {
                &known
            };
            self.io.send(to, Part::Leaders(leaders.clone()));
        }
    }

    /// Called every second. If this node leads the meta group, that plans moves by what the node has heard.
    pub(super) fn survey(&mut self) {
        let (neighbours, io) = (self.neighbours(), &mut self.io);
        self.peers.retain(|id, _| io.map.node(*id).is_some());
        let mut health = Health::default();
        for id in io.node_ids().into_iter().filter(|&id| id != io.id) {
            let peer = self.peers.entry(id).or_default();
            if peer.is_silent() {
                health.silent.push(id);
                health.dead.extend((peer.silent_secs * 1_000 >= io.tuning.dead_after_ms).then_some(id));
            }
            // Only neighbours owe it a greeting, and it may become a meta replica.
            peer.silent_secs = if neighbours.contains(&id) { peer.silent_secs + 1 } else { 0 };
        }
        if let Some(meta) = self.wake(META).and_then(|(replica, _)| replica.exec.serving_meta()) {
            meta.plan(&health);
        }
    }

    fn offer_map(&mut self, to: NodeId) {
        let sent_at = &mut self.peers.entry(to).or_default().map_sent_at;
        if sent_at.is_none_or(|at| self.io.now >= at + MAP_INTERVAL) {
            *sent_at = Some(self.io.now);
            self.send_map(to);
        }
    }

    pub(super) fn send_map(&mut self, to: NodeId) {
        let io = &mut self.io;
        let first = io.founding.as_ref().filter(|founding| founding.map.epoch == io.map.epoch);
        let starts = first.map_or_else(Vec::new, |founding| founding.starts.clone());
        io.send(to, Part::Map { map: Box::new((*io.map).clone()), starts });
    }
}
