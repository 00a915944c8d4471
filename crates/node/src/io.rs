//! What the replicas of one reactor share: the node's identity and disk, the links, and the output of this round.

use super::admission::Admission;
use super::exec::full_disks::consents::Consents;
use super::health::Health;
use super::inbound::Inbound;
use super::issued::KnownIssued;
use super::oracle_client::{Asker, OracleClient};
use super::reactors::Place;
use super::reservations::Reservations;
use super::shared_disk::SharedDisk;
use super::snapshot::Throttle;
use super::transport::message::{Leadership, Part, Work};
use super::transport::{Transport, encoded_size};
use super::wal::Wal;
use super::{Event, Outputs, Tuning};
use leasehold_machine::contract::{Caller, ReplyTo};
use leasehold_machine::timing::MS;
use leasehold_proto::*;
use rand::Rng;
use rand::rngs::SmallRng;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex};

/// What any message is taken to cost a link. One may be full of packets as well as of bytes.
const PACKET_BYTES: usize = 1_500;

pub(super) struct Io {
    /// Zero, with an empty map, while the node is in no cluster.
    pub id: NodeId,
    pub map: Arc<ClusterMap>,
    /// On the first reactor.
    pub founding: Option<Founding>,
    pub place: Place,
    /// Names this start of the node. Its high half is never zero.
    pub start: u64,
    pub tuning: Tuning,

    pub now: u64,
    pub health: Health,
    pub lead_zones: super::lead_zones::LeadZones,
    /// When the node may next transfer a group that can wait.
    pub next_transfer_at: u64,
    /// The node is shutting down.
    pub leaving: bool,
    pub answering: super::answering::Answering,
    pub admission: Admission,
    pub inbound: Inbound,

    pub rng: SmallRng,
    pub disk: SharedDisk,
    /// Of the disk, as of the last tick.
    pub room: FreeSpace,
    pub wal: Wal,
    pub budget: Arc<super::budget::Budget>,
    pub transport: Transport,
    pub throttle: Throttle,
    pub reservations: Reservations,
    pub oracle: OracleClient,
    pub issued: KnownIssued,
    pub restore_marker: super::restore_marker::RestoreMarker,
    /// The peers that have been silent for `dead_after_ms`. The first reactor keeps it for all.
    pub dead: Arc<Mutex<Vec<NodeId>>>,
    /// The groups that have an open store, on any of the node's reactors.
    pub stored: Arc<Mutex<BTreeSet<GroupId>>>,
    /// The shards here that may need their ancestors' logs to mend, and whether one of those waits to trim.
    pub unvetted_heirs: Arc<Mutex<BTreeMap<GroupId, bool>>>,
    pub stores: super::mend::Stores,
    pub consents: Arc<Mutex<Consents>>,

    /// Parts that the node has sent to itself.
    pub local: VecDeque<Part>,
    /// Work from one group for another's leader, which the node routes.
    pub unrouted: Vec<(GroupId, GroupId, Work)>,
    pub routing: super::routing::Routing,
    /// Replicas that have begun to serve, which the node announces.
    pub elected: Vec<Leadership>,
    /// The children of this round's splits, which the node gives to their reactors.
    pub newborns: Vec<super::split::Newborn>,
    /// Replicas that want a round at a time between two ticks.
    pub alarms: Vec<(u64, GroupId)>,
    pub outputs: Outputs,
    pub traffic: Traffic,
}

impl Io {
    fn start_tag(&self) -> u64 {
        self.start >> 32
    }

    /// Names this start too, so that a late reply cannot reach a later client with the same number.
    pub fn caller(&self, connection: u64) -> Caller {
        Caller { node: self.id, connection: self.start_tag() << 32 | connection }
    }

    /// For a new store.
    pub fn new_generation(&mut self) -> u64 {
        self.rng.random::<u64>() >> 16
    }

    pub fn send(&mut self, to: NodeId, part: Part) {
        self.send_with(Helpers::Nodes(&[]), to, part, false);
    }

    /// A link that loses only large packets is noticed when it loses work, which maps and mends are not. So this sends large work.
    pub fn test_link(&mut self, to: NodeId) {
        self.send(to, Part::Trial { reactor: self.place.number as u8, sent_at: 0, padding: vec![0; 9_000].into() });
    }

    /// If the link is down, the group's other replicas relay it.
    pub fn send_for(&mut self, group: GroupId, to: NodeId, part: Part) {
        self.send_with(Helpers::Replicas(group), to, part, false);
    }

    /// To each replica of `group`, which passes it to its leader. `urgent` work is relayed without waiting for a link
    /// to fail, which makes up to four times the messages.
    pub fn send_to_replicas(&mut self, helpers: Helpers, group: GroupId, work: Work, urgent: bool) {
        for to in self.map.replicas(group).to_vec() {
            self.send_with(helpers, to, Part::ForLeader { group, hops: 1, work: work.clone() }, urgent);
        }
    }

    pub fn send_with(&mut self, helpers: Helpers, to: NodeId, part: Part, urgent: bool) {
        let helpers = match helpers {
            Helpers::Replicas(group) => self.map.replicas(group),
            Helpers::Nodes(nodes) => nodes,
        };
        if to == self.id {
            self.local.push_back(part);
        } else if self.map.node(to).is_some() {
            self.transport.send(self.now, to, part, urgent, helpers.iter().copied().filter(|&id| id != self.id));
        }
    }

    /// From this node's replica of `group` to a client, which may be another node's.
    pub fn notify(&mut self, group: GroupId, Caller { node, connection }: Caller, notice: Notice) {
        // A call that created the cluster came before the node had a number.
        if node != self.id && node != 0 {
            self.send_for(group, node, Part::Notice { connection, notice });
        } else if connection >> 32 == self.start_tag() {
            self.outputs.notices.push((connection & u64::from(u32::MAX), notice));
        } else if let Some(asker) = Asker::of(connection)
            && let Notice::Reply(Reply { id, term, response, .. }) = notice
        {
            match response {
                Response::Timestamp(at) if asker.witnessed => self.oracle.issued(self.now, id, term, at),
                Response::Timestamp(at) => self.oracle.confirmed(self.now, id, at),
                response => self.restore_marker.hear(&response),
            }
        }
    }

    pub fn reply(&mut self, to: ReplyTo, group: GroupId, term_and_clock: (u64, LeaseTime), response: Response) {
        self.reply_with(to, group, term_and_clock, None, response);
    }

    /// `ways` are for a leader to give.
    pub fn reply_with(
        &mut self,
        to: ReplyTo,
        group: GroupId,
        (term, clock): (u64, LeaseTime),
        ways: Option<Ways>,
        response: Response,
    ) {
        if to.id != 0 {
            let (issued, recoveries) = (self.issued.proof(), self.map.digest());
            let reply = Reply { id: to.id, group, term, clock, issued, recoveries, ways, response };
            self.notify(group, to.caller, Notice::Reply(reply));
        }
    }

    pub fn wake_at(&mut self, at: u64, group: GroupId) {
        if !self.alarms.contains(&(at, group)) {
            self.alarms.push((at, group));
        }
    }

    /// For a replica that waits for another thread.
    pub fn poll_soon(&mut self, group: GroupId) {
        self.wake_at((self.now / MS + 1) * MS, group);
    }

    pub fn tell(&mut self, group: GroupId, what: impl Into<String>) {
        self.outputs.events.push(Event::Replica { group, what: what.into() });
    }

    /// Hands the round's WAL write to the disk, and its output to the driver.
    pub fn finish_round(&mut self, outputs: &mut Outputs) {
        self.traffic.log_writes += u64::from(self.wal.write(&self.disk, self.now));
        let before = outputs.peers.len();
        self.transport.flush(self.now, self.id, &self.map, self.issued.proof(), &mut outputs.peers);
        // The node may have heard of it before its map has.
        let format = self.disk.format();
        outputs.peers[before..].iter_mut().for_each(|(_, message)| message.format = format);
        self.traffic.peer_messages_sent += (outputs.peers.len() - before) as u64;
        let to_peers = outputs.peers[before..].iter().map(|(_, message)| encoded_size(&message.parts));
        let to_clients = self.outputs.notices.iter().map(|(_, notice)| match notice {
            Notice::Reply(reply) => reply.response.large_read().unwrap_or(0) as usize,
            _ => 0,
        });
        self.transport.meter.add(self.now, to_peers.chain(to_clients).map(|bytes| bytes + PACKET_BYTES).sum());
        outputs.notices.append(&mut self.outputs.notices);
        outputs.broadcasts.append(&mut self.outputs.broadcasts);
        outputs.mail.append(&mut self.outputs.mail);
        outputs.events.append(&mut self.outputs.events);
    }
}

/// Who relays a message if its link is down.
#[derive(Clone, Copy)]
pub(super) enum Helpers<'a> {
    Replicas(GroupId),
    Nodes(&'a [NodeId]),
}
