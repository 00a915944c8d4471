//! A limit on the packets and bytes that a machine sends and receives.
//!
//! Both directions and all connections share one queue, so a heartbeat waits behind all that came before it. Nothing is
//! dropped, since TCP would send it again. Messages that a connection carries at one instant share a packet.

use super::World;
use super::links::{Message, Packet};
use crate::net::Host;
use crate::time::{Micros, SECOND};
use leasehold_proto::NodeId;
use leasehold_proto::frames::Size;
use leasehold_proto::wire::Lane;
use rustc_hash::FxHashMap;

/// For each second.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    pub packets: u64,
    pub bytes: u64,
}

pub(super) struct Interface {
    capacity: Capacity,
    busy_until: Micros,
    /// When each connection's last packet was made.
    made_at: FxHashMap<(Host, Host, Lane), Micros>,
    padded_at: FxHashMap<(Host, Host, Lane), Option<Micros>>,
    packets: u64,
}

impl World {
    pub fn limit(&mut self, host: Host, capacity: Capacity) {
        let new = || Interface {
            capacity,
            busy_until: 0,
            made_at: FxHashMap::default(),
            padded_at: FxHashMap::default(),
            packets: 0,
        };
        self.links.interfaces.entry(host).or_insert_with(new).capacity = capacity;
    }

    /// Round trips between the two take so much longer than usual.
    pub fn delay_link(&mut self, one: Host, other: Host, by: Micros) {
        self.net.detours.extend([((one, other), by / 2), ((other, one), by / 2)]);
    }

    pub fn delay_messages_to(&mut self, host: Host, least: Micros, most: Micros) {
        self.net.jitters.insert(host, (least, most));
    }

    pub fn dials(&self) -> usize {
        self.links.connections.len()
    }

    pub fn values_sent(&self) -> u64 {
        self.repeats.values
    }

    /// Only the node's admission control sees this wait.
    pub fn let_calls_wait(&mut self, node: NodeId, wait: Micros) {
        self.server(node).call_wait = wait;
    }

    /// The node reads other nodes' work so much later, and knows that. It reads heartbeats and calls at once.
    pub fn let_peers_wait(&mut self, node: NodeId, wait: Micros) {
        self.let_calls_wait(node, wait);
        self.delay_work(node, wait);
    }

    /// The same, without its knowing, as when work queues in its own connections.
    pub fn delay_work(&mut self, node: NodeId, wait: Micros) {
        self.server(node).peers_wait = wait;
    }

    /// Since it was first limited.
    pub fn packets_of(&self, node: NodeId) -> u64 {
        self.links.interfaces.get(&Host::Node(node)).map_or(0, |interface| interface.packets)
    }

    /// When a message that was sent at `sent_at`, and reaches the host's interface now, has passed it.
    pub(super) fn pass(&mut self, host: Host, packet: &Packet, sent_at: Micros) -> Micros {
        let Some(interface) = self.links.interfaces.get_mut(&host) else { return self.now };
        let connection = (packet.from, packet.to, packet.lane);
        let is_new = interface.made_at.insert(connection, sent_at) != Some(sent_at);
        // As the server does. The packet itself keeps its padding, since it may turn out to be a new connection's first.
        let lighter = match &packet.message {
            Message::Peer(it) => {
                it.without_needless_padding(sent_at, interface.padded_at.entry(connection).or_default())
            }
            _ => None,
        };
        let size = lighter.map_or_else(|| packet.message.size().0, |message| Size::of(&message));
        let Capacity { packets, bytes } = interface.capacity;
        let takes = u64::from(is_new) * SECOND / packets + size.bytes as u64 * SECOND / bytes;
        // Packets cost processor time, so a machine carries fewer for what its host takes.
        let takes = if let Host::Node(node) = host { takes * 100 / (100 - self.sick.steal(node)) } else { takes };
        interface.packets += u64::from(is_new);
        interface.busy_until = interface.busy_until.max(self.now) + takes;
        interface.busy_until
    }
}
