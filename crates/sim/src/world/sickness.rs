//! Nodes that go on working, but badly.

use super::World;
use super::links::{Message, Packet};
use crate::net::Host;
use crate::time::{MS, Micros, SECOND};
use crate::trouble::{Spell, Trouble};
use leasehold_proto::NodeId;
use leasehold_proto::wire::{self, Lane};
use rustc_hash::{FxHashMap, FxHashSet};

/// What a slow disk adds to a sync, and a slow network to all that a node sends.
const DELAY: Micros = 30 * MS;

/// A node with a slow processor runs for this long, and then stands still for as long.
const SLICE: Micros = 50 * MS;

/// A connection delivers nothing behind a packet that is lost for good. After this long its sender replaces it.
const JAM: Micros = SECOND;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sickness {
    SlowProcessor,
    SlowDisk,
    SlowNetwork,
    /// Its links to other nodes lose the messages of more than so many bytes.
    LosesPacketsOver(usize),
}

#[derive(Default)]
pub(super) struct Sick {
    nodes: Vec<(NodeId, Sickness)>,
    jammed_until: FxHashMap<(Host, Host, Lane), Micros>,
    /// By sender, receiver and reactor.
    lost_work: FxHashSet<(Host, Host, u8)>,
}

impl Sick {
    /// The first moment from `at` on at which the host runs.
    pub fn next_runnable(&self, host: Host, at: Micros) -> Micros {
        let slow = matches!(host, Host::Node(node) if self.nodes.contains(&(node, Sickness::SlowProcessor)));
        if slow && at / SLICE % 2 == 1 { (at / SLICE + 1) * SLICE } else { at }
    }

    /// What the node's driver measures.
    pub fn hold_up(&self, node: NodeId) -> Micros {
        if self.nodes.contains(&(node, Sickness::SlowProcessor)) { SLICE } else { 0 }
    }

    pub fn sync_delay(&self, node: NodeId) -> Micros {
        if self.nodes.contains(&(node, Sickness::SlowDisk)) { DELAY } else { 0 }
    }
}

impl World {
    pub(super) fn sicken(&mut self, node: NodeId, sickness: Sickness) {
        self.sick.nodes.push((node, sickness));
        if sickness == Sickness::SlowNetwork {
            *self.net.delays.entry(Host::Node(node)).or_default() += DELAY;
        }
    }

    pub(super) fn cure(&mut self, node: NodeId, sickness: Sickness) {
        let at = self.sick.nodes.iter().position(|it| *it == (node, sickness)).expect("it is sick");
        self.sick.nodes.remove(at);
        match sickness {
            Sickness::SlowNetwork => *self.net.delays.entry(Host::Node(node)).or_default() -= DELAY,
            Sickness::LosesPacketsOver(_) => {
                self.sick.jammed_until.retain(|(from, to, _), _| ![*from, *to].contains(&Host::Node(node)));
                self.sick.lost_work.retain(|(from, to, _)| ![*from, *to].contains(&Host::Node(node)));
            }
            Sickness::SlowProcessor | Sickness::SlowDisk => {}
        }
    }

    /// Whether the packet is too large for its link, or behind one that was.
    pub(super) fn is_jammed(&mut self, packet: &Packet) -> bool {
        let Message::Peer(message) = &packet.message else { return false };
        let limit = |&(node, sickness): &(NodeId, Sickness)| match sickness {
            Sickness::LosesPacketsOver(bytes) if [message.from, message.to].contains(&node) => Some((bytes, node)),
            _ => None,
        };
        let Some((bytes, node)) = self.sick.nodes.iter().filter_map(limit).min() else { return false };
        let (now, connection) = (self.now, (packet.from, packet.to, packet.lane));
        if self.sick.jammed_until.get(&connection).is_none_or(|&until| now >= until) {
            let mut frame = Vec::new();
            wire::encode(message, &mut frame);
            if frame.len() <= bytes {
                return false;
            }
            self.sick.jammed_until.insert(connection, now + JAM);
        }
        // Nothing has failed before a reactor's link first loses work, so the time for a failover counts from then.
        if packet.lane == Lane::Work && self.sick.lost_work.insert((packet.from, packet.to, message.reactor)) {
            self.timeline.add(Trouble::Node(node), Spell { from: now, until: now });
        }
        true
    }
}
