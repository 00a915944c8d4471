//! What all the replicas of a node share: its identity, its disk, and the output of this round.

use super::issued::KnownIssued;
use super::journal::Journal;
use super::message::{Part, PeerMessage, Work};
use super::oracle::{Asker, Oracle};
use super::{Disk, Event, Outputs, Tuning};
use crate::machine::{Caller, ReplyTo};
use leasehold_proto::shed::Shed;
use leasehold_proto::wire::Lane;
use leasehold_proto::*;
use rand::rngs::SmallRng;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

pub(super) const MS: u64 = 1_000;

/// A round's parts for one peer are split into messages of about this size.
const MESSAGE_BYTES: usize = 2 << 20;

/// Answers take the way that a call came by for this long. A waiter repeats its call every second.
const WAY_BACK: u64 = 3_000 * MS;

/// Longer than a round trip, and short beside a lease.
const CHALLENGE_LIFE: u64 = 200 * MS;

/// The throttle makes up for rounds that come this late.
const THROTTLE_SLACK: u64 = 2 * MS;

/// What a node knows of another.
#[derive(Clone, Copy, Default)]
pub(super) struct Peer {
    /// The seconds since it was heard, counted in ticks, which stand still while this node does.
    pub silent_secs: u64,
    pub heard: bool,
    pub challenge: u32,
    pub map_sent_at: Option<u64>,
    /// The node that last passed on a call of one of its clients, and when.
    pub came_via: Option<(NodeId, u64)>,
}

impl Peer {
    pub fn is_silent(&self) -> bool {
        !self.heard || self.silent_secs >= 2
    }
}

pub(super) struct Io {
    /// Zero, with an empty map, while the node is in no cluster.
    pub id: NodeId,
    pub map: Arc<ClusterMap>,
    pub founding: Option<Founding>,
    /// Names this start of the node. Its high half is never zero.
    pub start: u64,
    pub now: u64,
    /// The node has just been standing still, so before this it takes nobody's silence for a failure.
    pub waking_until: u64,
    pub tuning: Tuning,
    pub rng: SmallRng,
    pub disk: Box<dyn Disk>,
    pub journal: Journal,
    pub oracle: Oracle,
    pub issued: KnownIssued,
    pub peers: BTreeMap<NodeId, Peer>,
    pub outbox: BTreeMap<(NodeId, Lane), Vec<Part>>,
    /// Parts that the node has sent to itself.
    pub local: VecDeque<Part>,
    /// Work for other groups' leaders, which the node routes.
    pub unrouted: Vec<(GroupId, Work)>,
    pub outputs: Outputs,
    /// Replicas that want a round at a time between two ticks.
    pub alarms: Vec<(u64, GroupId)>,
    pub traffic: Traffic,
    /// The node is shutting down.
    pub leaving: bool,
    /// What to refuse because the driver has more input than it can keep up with.
    pub shed: Shed,
    /// When the throttle lets the next snapshot chunk or old entries go.
    pub next_chunk_at: u64,
    /// When the node may next hand a group over for the sake of balance.
    pub next_balance_at: u64,
    /// How many more snapshots the node may begin to send.
    pub snapshot_slots: usize,
}

impl Io {
    fn start_tag(&self) -> u32 {
        (self.start >> 32) as u32
    }

    /// Changes with each start, and every [`CHALLENGE_LIFE`].
    fn challenge(&self) -> u32 {
        self.start_tag().wrapping_add((self.now / CHALLENGE_LIFE) as u32)
    }

    /// Whether a message that echoes this challenge was sent within twice [`CHALLENGE_LIFE`].
    pub fn is_fresh(&self, echo: u32) -> bool {
        self.challenge().wrapping_sub(echo) <= 1
    }

    /// Names this start too, so that a late reply cannot reach a later client with the same number.
    pub fn caller(&self, connection: u64) -> Caller {
        Caller { node: self.id, connection: u64::from(self.start_tag()) << 32 | connection }
    }

    pub fn send(&mut self, to: NodeId, part: Part) {
        if to == self.id {
            self.local.push_back(part);
        } else if self.map.node(to).is_some() {
            self.outbox.entry((to, part.lane())).or_default().push(part);
        }
    }

    pub fn node_ids(&self) -> Vec<NodeId> {
        self.map.nodes.iter().map(|node| node.id).collect()
    }

    /// Each replica passes it to its leader.
    pub fn send_to_replicas(&mut self, group: GroupId, work: Work) {
        for to in self.map.replicas(group).to_vec() {
            self.send(to, Part::ForLeader { group, hops: 1, work: work.clone() });
        }
    }

    /// Also through the other replicas of `from`, for a leader that has its majority but no link to that of `group`.
    pub fn send_every_way(&mut self, from: GroupId, group: GroupId, work: Work) {
        let is_detour = |id: &NodeId| *id != self.id && !self.map.replicas(group).contains(id);
        let detours: Vec<_> = self.map.replicas(from).iter().copied().filter(is_detour).collect();
        for via in detours {
            self.send(via, Part::ForLeader { group, hops: 1, work: work.clone() });
        }
        self.send_to_replicas(group, work);
    }

    pub fn notify(&mut self, Caller { node, connection }: Caller, notice: Notice) {
        // A call that created the cluster came before the node had a number.
        if connection >> 32 == u64::from(self.start_tag()) && (node == self.id || node == 0) {
            self.outputs.notices.push((connection & u64::from(u32::MAX), notice));
        } else if node != self.id {
            if let Some((via, at)) = self.peers.get(&node).and_then(|peer| peer.came_via)
                && self.now < at + WAY_BACK
            {
                self.send(via, Part::NoticeFor { to: node, connection, notice: notice.clone() });
            }
            self.send(node, Part::Notice { connection, notice });
        } else if let Some(asker) = Asker::of(connection) {
            match notice {
                _ if asker.node != self.id => self.send(asker.node, Part::Notice { connection, notice }),
                Notice::Reply(Reply { id, term, response: Response::Timestamp(at), .. }) => {
                    if asker.witnessed {
                        self.oracle.issued(id, term, at)
                    } else {
                        self.oracle.confirmed(id, at)
                    }
                }
                _ => {}
            }
        }
    }

    pub fn reply(&mut self, to: ReplyTo, group: GroupId, (term, clock): (u64, LeaseTime), response: Response) {
        if to.id != 0 {
            self.notify(
                to.caller,
                Notice::Reply(Reply { id: to.id, group, term, clock, issued: self.issued.proof(), response }),
            );
        }
    }

    /// Counts bytes that have gone to a replica which is catching up. Returns when more may go to it.
    pub fn throttle(&mut self, bytes: u64) -> u64 {
        let cost = bytes * 1_000_000 / self.tuning.snapshot_bytes_per_sec;
        self.next_chunk_at = self.next_chunk_at.max(self.now.saturating_sub(THROTTLE_SLACK)) + cost;
        self.next_chunk_at
    }

    pub fn wake_at(&mut self, at: u64, group: GroupId) {
        if !self.alarms.iter().any(|&(set, other)| other == group && set == at) {
            self.alarms.push((at, group));
        }
    }

    pub fn tell(&mut self, group: GroupId, what: impl Into<String>) {
        self.outputs.events.push(Event::Replica { group, what: what.into() });
    }

    /// Hands the round's log write to the disk, and its output to the driver.
    pub fn finish_round(&mut self, outputs: &mut Outputs) {
        self.traffic.log_writes += u64::from(self.journal.write(&mut *self.disk, self.now));
        let (cluster, from, epoch, challenge) = (self.map.cluster, self.id, self.map.epoch, self.challenge());
        while let Some(((to, lane), mut parts)) = self.outbox.pop_first() {
            let echo = self.peers.get(&to).map_or(0, |peer| peer.challenge);
            while !parts.is_empty() {
                let rest = parts.split_off(fitting(&parts));
                outputs.peers.push((
                    lane,
                    PeerMessage { cluster, from, to, epoch, challenge, echo, issued: self.issued.proof(), parts },
                ));
                self.traffic.peer_messages_sent += 1;
                parts = rest;
            }
        }
        outputs.notices.append(&mut self.outputs.notices);
        outputs.broadcasts.append(&mut self.outputs.broadcasts);
        outputs.events.append(&mut self.outputs.events);
    }
}

/// How many of the first parts go in one message.
fn fitting(parts: &[Part]) -> usize {
    let mut bytes = 0;
    let over = parts.iter().position(|part| {
        bytes += encoded_size(part);
        bytes > MESSAGE_BYTES
    });
    over.map_or(parts.len(), |at| at.max(1))
}

pub(super) fn encoded_size(value: &impl serde::Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).expect("counting cannot fail")
}
