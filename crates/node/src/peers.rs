//! Takes in other nodes' messages, and routes work to leaders.

use super::io::Helpers;
use super::oracle_client::Waiter;
use super::transport::Delivery;
use super::transport::message::{Leadership, Part, Work};
use super::{Mail, Node, PeerMessage};
use leasehold_machine::contract::Caller;
use leasehold_meta::split::Step;
use leasehold_proto::*;

/// A replica passes work on at most this often, so stale hints cannot send it round in circles.
const MAX_HOPS: u8 = 2;

impl Node {
    /// A message from another node, on any lane. One that is for another cluster or node is ignored, and so is a cluster
    /// whose format this build does not write.
    pub fn peer(&mut self, micros: u64, message: PeerMessage) {
        self.advance(micros);
        let owner = usize::from(message.reactor) % self.io.place.reactors;
        if owner != self.reactor() {
            return self.io.outputs.mail.push((owner, Mail::Peer(message)));
        }
        let PeerMessage { cluster, from, to, format, epoch, issued, .. } = message;
        if format < format::OLDEST || !self.knows(format) {
            return;
        }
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
        if message.recoveries != self.io.map.digest() {
            return self.meet_stranger(from, epoch, message.parts);
        }
        self.io.disk.raise_format(format);
        self.io.issued.hear(cluster, issued);
        if self.io.place.is_first() {
            self.heard_from(from, epoch);
        }
        if let Some(delivery) =
            self.io.transport.receive(self.io.now, &mut self.io.health.vitals, &self.io.map, message)
        {
            self.greetings.reached_by(delivery.from);
            self.deliver(delivery);
        }
    }

    /// The peer's map lists other [recoveries](Recoveries), so the two exchange nothing but maps. Every node's first reactor
    /// greets, and so leads here.
    fn meet_stranger(&mut self, from: NodeId, epoch: u64, parts: Vec<Part>) {
        if !self.io.place.is_first() {
            return;
        }
        for part in parts.into_iter().filter(|part| matches!(part, Part::Map { .. } | Part::MapDeltas(_))) {
            self.receive_part(from, None, part);
        }
        self.compare_maps(from, epoch);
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
        self.io.answering.has_input = true;
        let age = self.io.transport.accept(self.io.now, &delivery);
        delivery.parts.into_iter().for_each(|part| self.receive_part(delivery.from, age, part));
    }

    /// `age`: the longest that the part can have been on its way, if that is known.
    pub(super) fn receive_part(&mut self, from: NodeId, age: Option<u64>, part: Part) {
        match part {
            Part::Replica { group, term, gossip, body } => {
                if let Some((replica, io)) = self.wake(group) {
                    replica.receive(io, from, term, gossip, age, body);
                } else {
                    self.keep_for_birth(from, group, Part::Replica { group, term, gossip, body });
                }
            }
            Part::Leaders(leaders) => {
                for leadership in leaders {
                    // After a start, a fence may be applied later than a leader's first greeting.
                    self.note_fences(leadership.group);
                    self.hear_of(leadership);
                }
            }
            Part::Usage(report) => self.greetings.usage.hear(self.io.now, from, *report),
            Part::Referral { group, referral } if from == self.io.id => self.hear_referral(group, *referral),
            Part::Witnessed(answer) => {
                if let Some((replica, io)) = self.wake(answer.group) {
                    replica.raft.hear_witness(io, *answer);
                    replica.react(io);
                }
            }
            Part::Map { map, .. } => self.adopt_map(*map),
            Part::LeaderExceptions(exceptions) => {
                let news = self.leaders.hear_exceptions(self.io.now, exceptions);
                news.into_iter().for_each(|group| self.leader_changed(group));
            }
            Part::MapDeltas(deltas) => {
                for delta in deltas {
                    delta.apply(&self.io.map).into_iter().for_each(|map| self.adopt_map(map));
                }
            }
            Part::ForLeader { group, work: Work::Split(Step::Ask), .. } => self.say_whether_fit(group),
            Part::ForLeader { group, work: Work::Split(Step::Bear(birth)), .. } => self.bear_if_behind(group, &birth),
            Part::ForLeader { group, hops, work } => {
                if group != META {
                    self.greetings.contacted(self.io.now, from);
                }
                if let Work::Message(sender, _) = work {
                    self.hear_of(sender);
                }
                self.for_leader(group, group, hops.min(MAX_HOPS), work);
            }
            Part::AskTimestamp { reactor, id } => self.io.oracle.wait(Waiter::Reactor { node: from, reactor, id }),
            Part::Timestamp { id, at, .. } => self.io.oracle.confirmed(self.io.now, id, at),
            Part::Notice { connection, notice } => {
                self.io.notify(META, Caller { node: self.io.id, connection }, notice)
            }
            Part::AskTerm { id } => {
                if let Some(term) = self.replicas.get(&META).and_then(|replica| replica.raft.proven_term()) {
                    self.io.send(from, Part::Term { id, term });
                }
            }
            Part::Term { id, term } => self.io.oracle.witnessed(self.io.now, id, term),
            Part::Closed { connection } => self.disconnected(Caller { node: from, connection }),
            Part::Trial { reactor, sent_at, padding } => {
                self.io.send(from, Part::Tried { reactor, sent_at, bytes: padding.len() as u32 });
            }
            Part::Tried { sent_at, bytes, .. } => self.io.transport.tried(self.io.now, from, sent_at, bytes),
            Part::GiveWay { .. } => {}
            Part::Padding(_) | Part::Ping | Part::Piece { .. } | Part::PieceAck { .. } | Part::Referral { .. } => {}
        }
    }

    /// Delivers what the node's replicas have for each other, and routes what they have for other leaders.
    pub(super) fn route_local(&mut self) {
        std::mem::take(&mut self.io.elected).into_iter().for_each(|leadership| self.announce(leadership));
        self.route_between_shards();
        for (sender, group, work) in std::mem::take(&mut self.io.unrouted) {
            if self.leader_of(group).is_some() {
                self.for_leader(sender, group, MAX_HOPS, work);
            } else {
                self.io.send_to_replicas(Helpers::Nodes(&[]), group, work, false);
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
            None => self
                .leaders
                .of(self.io.now, &self.io.map, group)
                .filter(|&leader| leader != self.io.id || !self.io.place.owns(group)),
        }
    }

    fn hear_of(&mut self, leadership: Leadership) {
        let Leadership { group, term, leader } = leadership;
        if self.io.map.replicas(group).is_empty() {
            return;
        }
        if self.leaders.hear(self.io.now, leadership) {
            self.leader_changed(group);
            self.note_fences(group);
        }
        let highest = self.leaders.note_term(group, term);
        if leader != 0 && is_leap(term, highest) {
            self.io.send(leader, Part::Leaders(vec![Leadership { group, term: highest, leader: 0 }]));
        }
        if self.replicas.get(&group).is_some_and(|replica| is_leap(replica.raft.term(), highest))
            && let Some((replica, io)) = self.wake(group)
        {
            replica.raft.hear_of_term(io, highest);
            replica.react(io);
        }
    }

    /// Notes the term of that shard's last unsafe recovery, which every other shard has logged. So it outlives this node's restart.
    fn note_fences(&mut self, shard: GroupId) {
        let shards = self.replicas.values_mut().filter_map(|replica| replica.exec.state()?.machine.shard());
        if let Some(term @ 1..) = shards.map(|own| own.last_fence_for(shard)).max() {
            self.leaders.note_term(shard, term);
        }
    }

    fn leader_changed(&mut self, group: GroupId) {
        self.greetings.next_census = 0;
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
}
