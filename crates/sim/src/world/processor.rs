//! What a node's work costs. Without a [`Setup::scale`](super::Setup::scale) it costs nothing.
//!
//! Invariant: a node's one thread does one round at a time, and nothing that a round concludes leaves before its end.
//!
//! The costs are a real node's, for a sale night. A run stands for one with `scale` times as many transactions, so
//! whatever grows with their number costs that much more. Heartbeats do not, and cost what they really do.
//!
//! A run may also stand for a cluster with [`crowd`](super::Setup::crowd) times the shards and coordinators. A node of that has so many
//! times the messages from other shards, and the heartbeats and checks, and they all come from different machines.

use super::World;
use super::links::{Message, Packet};
use crate::disk::Work;
use crate::net::Host;
use crate::time::{MS, Micros};
use leasehold_node::{Outputs, PeerMessage};
use leasehold_proto::wire::Lane;
use leasehold_proto::{NodeId, Request};
use rustc_hash::FxHashSet;
use std::collections::VecDeque;

/// In nanoseconds. A packet is all that one connection carries in one round, and costs this at each end.
const PACKET: u64 = 400;
/// Its share of the socket, TLS and the codec, both ways.
const CALL: u64 = 3_500;
/// A lookup or a scan, with the shard's logic around it.
const READ: u64 = 6_000;
const LOG_BYTE: u64 = 8;
const ROW: u64 = 1_300;
/// Each round, and each message on the lane of heartbeats. These do not grow with the scale.
const ROUND: u64 = 5_000;
const PULSE: u64 = 5_000;
/// In a crowd: a packet between two shards at each end, as measured on virtual machines, and a coordinator's heartbeat, check or errand.
const LONE_PACKET: u64 = 12_000;
const UPKEEP: u64 = 3_000;

/// In a crowd, a round spends so many nanoseconds on other nodes' work, and the rest stays in their sockets. With so small a
/// share a restart goes as it did on a fleet, whose nodes have since been given more.
const PEERS_READ: u64 = 1_000_000;

/// A round reads so many of a real node's calls, and the rest stay in their sockets. It serves so many as they come.
const CALLS_READ: u64 = 2_000;
pub(super) const CALLS_IN_ORDER: u64 = 240;

/// How often a driver measures its thread's hold-ups.
const MEASURED_EVERY: Micros = 10 * MS;

/// A node's thread.
#[derive(Default)]
pub(super) struct Processor {
    /// When its last round ends.
    pub busy_until: Micros,
    /// Since when it has wanted to begin the next.
    wanted_at: Option<Micros>,
    /// When the first packet came that no round has seen.
    heard_at: Option<Micros>,
    /// Clients' calls, and the closes behind them, with when each came.
    unread: VecDeque<(Micros, Packet)>,
    unread_of_peers: VecDeque<(Micros, Packet)>,
    /// Of this round so far, in nanoseconds.
    cost: u64,
    /// How long this round's calls have waited.
    pub wait: Micros,
    pub peers_wait: Micros,
    /// Since `measured_at`.
    held_up: Micros,
    worked: Micros,
    measured_at: Micros,
    /// Since the node started.
    busy: Micros,
}

impl Processor {
    /// Returns when a round can begin that is due `at`.
    pub fn wants_round(&mut self, at: Micros) -> Micros {
        let at = at.max(self.busy_until);
        self.wanted_at = Some(self.wanted_at.map_or(at, |earlier| earlier.min(at)));
        at
    }

    pub fn hears(&mut self, now: Micros) {
        self.heard_at.get_or_insert(now);
    }

    /// Leaves in the inbox what this round takes. Returns the hold-up and the work to report, from time to time.
    pub fn begin_round(
        &mut self,
        now: Micros,
        (scale, crowd): (u64, u64),
        inbox: &mut Vec<Packet>,
    ) -> Option<(Micros, Micros)> {
        let heard_at = self.heard_at.take().unwrap_or(now);
        let is_clients_work = |it: &mut Packet| it.lane != Lane::Pulse && matches!(it.from, Host::App(_));
        self.unread.extend(inbox.extract_if(.., is_clients_work).map(|packet| (heard_at, packet)));
        self.wait = self.unread.front().map_or(0, |&(since, _)| now - since);
        let read = self.unread.len().min(CALLS_READ.div_ceil(scale) as usize);
        inbox.extend(self.unread.drain(..read).map(|(_, packet)| packet));
        let is_peers_work =
            |it: &mut Packet| crowd > 0 && it.lane == Lane::Work && matches!(it.message, Message::Peer(_));
        self.unread_of_peers.extend(inbox.extract_if(.., is_peers_work).map(|packet| (heard_at, packet)));
        self.peers_wait = self.unread_of_peers.front().map_or(0, |&(since, _)| now - since);
        let mut spent = 0;
        while let Some((_, packet)) = self.unread_of_peers.pop_front_if(|_| spent < PEERS_READ) {
            spent += crowd * cost_in_crowd(&packet.message);
            inbox.push(packet);
        }

        let work = || inbox.iter().filter(|it| it.lane != Lane::Pulse);
        let packets = FxHashSet::from_iter(work().map(|it| it.from)).len() as u64;
        let is_scaled =
            |it: &&Packet| matches!(it.message, Message::Call(..)) && crowd * cost_in_crowd(&it.message) == 0;
        let calls = work().filter(is_scaled).count() as u64;
        self.cost = ROUND + (inbox.len() - work().count()) as u64 * PULSE + scale * (packets * PACKET + calls * CALL);
        self.cost += crowd * inbox.iter().map(|it| cost_in_crowd(&it.message)).sum::<u64>();

        self.held_up += now.saturating_sub(self.wanted_at.take().unwrap_or(now));
        (now >= self.measured_at + MEASURED_EVERY).then(|| {
            self.measured_at = now;
            (std::mem::take(&mut self.held_up), std::mem::take(&mut self.worked))
        })
    }

    pub fn has_work(&self) -> bool {
        !self.unread.is_empty() || !self.unread_of_peers.is_empty()
    }
}

fn cost_in_crowd(message: &Message) -> u64 {
    match message {
        Message::Peer(message) => peer_cost_in_crowd(message),
        Message::Call(_, call)
            if matches!(
                call.request,
                Request::Heartbeat(_) | Request::Check { .. } | Request::Question { .. } | Request::Answer(_)
            ) =>
        {
            UPKEEP
        }
        _ => 0,
    }
}

fn peer_cost_in_crowd(message: &PeerMessage) -> u64 {
    let (between_shards, heartbeats) = message.shard_messages_and_heartbeats();
    between_shards as u64 * LONE_PACKET + heartbeats as u64 * UPKEEP
}

impl World {
    /// Keeps the node's thread busy for what its round has done.
    pub(super) fn end_round(&mut self, node: NodeId, scale: u64, outputs: &Outputs) {
        let Work { reads, log_bytes, rows } = std::mem::take(&mut self.medium(node).work);
        let pulses = outputs.peers.iter().filter(|(lane, _)| *lane == Lane::Pulse).count();
        let clients = FxHashSet::from_iter(outputs.notices.iter().map(|(connection, _)| connection)).len();
        let packets = (outputs.peers.len() - pulses + clients) as u64;
        let scaled = packets * PACKET + reads * READ + log_bytes * LOG_BYTE + rows * ROW;
        let crowded = self.setup.crowd * outputs.peers.iter().map(|(_, it)| peer_cost_in_crowd(it)).sum::<u64>();
        let cost = self.server(node).processor.cost + pulses as u64 * PULSE + scale * scaled + crowded;
        let (now, work) = (self.now, cost / 10 / self.sick.speed(node));
        let ends = self.sick.finishes(node, now, work);
        let processor = &mut self.server(node).processor;
        processor.busy_until = ends;
        processor.busy += work;
        processor.worked += work;
        processor.held_up += ends - now - work;
    }

    /// The processor time that the node has used since it started.
    pub fn busy_time(&self, node: NodeId) -> Micros {
        self.servers[node as usize - 1].processor.busy
    }

    /// When what the host sends or writes now leaves its process.
    pub(super) fn round_ends(&self, host: Host) -> Micros {
        match host {
            Host::Node(node) => self.now.max(self.servers[node as usize - 1].processor.busy_until),
            Host::App(_) => self.now,
        }
    }
}
