//! Judges that a node sends a peer no entry, chunk or carried value while a copy is on its way to that peer.
//!
//! A link is excused around the time at which it loses, repeats or reorders a message, or is gone round.

use super::World;
use super::links::{Message, Packet};
use crate::check::Promise;
use crate::net::Host;
use crate::time::{At, Micros, SECOND};
use crate::trouble::Trouble;
use leasehold_node::{Payload, PeerMessage};
use leasehold_proto::NodeId;
use rustc_hash::FxHashMap;

/// For news of a loss to come back.
const NEWS: Micros = SECOND;

#[derive(Default)]
pub(super) struct Repeats {
    /// When each was sent, by sender and receiver, until the receiver reads it.
    on_the_way: FxHashMap<(NodeId, NodeId, Payload), Micros>,
    /// By the lower and the higher of its ends.
    broken_at: FxHashMap<(NodeId, NodeId), Micros>,
    has_found_one: bool,
    /// Large carried values that have been sent directly, with all copies.
    pub values: u64,
}

impl Repeats {
    pub fn broken(&mut self, one: NodeId, other: NodeId, at: Micros) {
        let last = self.broken_at.entry((one.min(other), one.max(other))).or_default();
        *last = at.max(*last);
    }

    pub fn disturbed(&mut self, packet: &Packet, at: Micros) {
        if let (Host::Node(from), Host::Node(to)) = (packet.from, packet.to) {
            self.broken(from, to, at);
        }
    }

    pub fn read(&mut self, now: Micros, message: &PeerMessage) {
        match message.detour() {
            Some((from, to)) => self.broken(from, to, now),
            None => message
                .payloads()
                .into_iter()
                .for_each(|it| _ = self.on_the_way.remove(&(message.from, message.to, it))),
        }
    }
}

impl World {
    pub(super) fn judge_repeats(&mut self, packet: &Packet) {
        let (Message::Peer(message), now, repeats) = (&packet.message, self.now, &mut self.repeats) else { return };
        if let Some((from, to)) = message.detour() {
            return repeats.broken(from, to, now);
        }
        let (from, to) = (message.from, message.to);
        let broken_at = repeats.broken_at.get(&(from.min(to), from.max(to)));
        for payload in message.payloads() {
            repeats.values += u64::from(matches!(payload, Payload::Values { .. }));
            let Some(first) = repeats.on_the_way.insert((from, to, payload), now) else { continue };
            let has_trouble = |trouble: Trouble| !self.timeline.never(trouble, first, now);
            let is_excused = match payload {
                // A follower drops what it has no room for.
                Payload::Entry { .. } => has_trouble(Trouble::FullDisk(to)),
                Payload::Chunk { .. } => false,
                // Nobody can wait to find out whether a silent leader will be back.
                Payload::Values { .. } => has_trouble(Trouble::Node(from)) || has_trouble(Trouble::Node(to)),
            };
            if !is_excused
                && broken_at.is_none_or(|at| at + NEWS < first)
                && !std::mem::replace(&mut repeats.has_found_one, true)
            {
                let evidence = format!(
                    "n{from} sends n{to} {payload:?} at {}, while that of {} is on its way",
                    At(now),
                    At(first)
                );
                self.findings.broken(Promise::NothingTwice, evidence);
            }
        }
    }
}
