//! A whole node, with no sockets, threads, clocks or randomness of its own. The server and the simulator drive the same code.
//!
//! A driver works in rounds: it gives the node all the input that has arrived, calls [`Node::poll`]
//! once, and sends the outputs. A round costs one WAL write and one message for each peer and lane,
//! however many groups took part, and it visits only those groups.
//!
//! | Part | Owns |
//! |---|---|
//! | [`raft`] | A replica's log, term and vote; elections, leader transfer, ReadIndex and recovery |
//! | [`exec`] | A replica's machine, store and lease clock; a leader's answers |
//! | [`budget`] | The memory for the log and the writes that wait for the disk |
//! | [`health`] | How well the node is, and who should lead next |
//! | [`inbound`] | The calls that wait for a leader: their order, and how long they wait |
//! | [`relay`] | Clients' calls on their way through a follower |
//! | [`reservations`] | When a large call or answer may be on its way |
//! | [`snapshot`] | Snapshots on their way out and in |
//! | [`mend`] | The holes in a replica's store, and their mending from its peers |
//! | [`abandon`] | An operator's command to start a shard empty |
//! | [`split`] | The birth of a shard that is split off another |
//! | [`transport`] | Messages, the table of whom the node can reach, and the way round a link that is down |
//! | [`reactors`] | Which of the node's threads has which group, and the mail between them |
//! | [`wal`] | The node's writes to the log that its replicas share |

mod abandon;
mod admission;
mod answering;
mod budget;
mod calls;
mod carried;
mod config;
mod exec;
mod greetings;
mod health;
mod identity;
mod inbound;
mod info;
mod invitation;
mod io;
mod issued;
mod lead_zones;
mod map_history;
mod mend;
mod oracle_client;
mod output;
mod peers;
mod raft;
mod reactors;
mod record;
mod relay;
mod replica;
mod reservations;
mod restore_marker;
mod routing;
mod shared_disk;
mod snapshot;
mod split;
mod transport;
mod upgrade;
mod usage;
mod wal;

pub use calls::Arrival;
pub use config::{Config, Tuning};
pub use exec::EarlyNotes;
pub use info::NodeInfo;
pub use invitation::Expected;
pub use leasehold_machine::disk::Disk;
pub use output::{Event, Outputs};
pub use reactors::{Mail, reactor_for};
pub use transport::Payload;
pub use transport::message::PeerMessage;
pub use upgrade::recorded_peers;

use io::Io;
use leasehold_machine::contract::ReplyTo;
use leasehold_machine::disk::StoreId;
use leasehold_machine::timing::{HEARTBEAT, MS, TICK};
use leasehold_proto::shed::Shed;
use leasehold_proto::*;
use replica::Replica;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use transport::Leaders;
use transport::message::{Part, Work};

/// How often a node tells its neighbours what it leads.
const GREETING: u64 = 1_000 * MS;

/// Work that a node sends to itself is followed this far in one round.
const MAX_PASSES: usize = 4;

/// The part of a node that one reactor runs.
///
/// Every `micros` is a reading of the machine's monotonic clock, taken after the input arrived. That clock must run on
/// from one start of the node to the next, until the machine boots.
pub struct Node {
    address: String,
    zone: String,
    started_at: u64,
    io: Io,
    replicas: BTreeMap<GroupId, Box<Replica>>,
    /// Those that have moved away, and may have the last copy of a row that a split has given to another shard.
    departed: BTreeMap<GroupId, Box<Replica>>,
    /// The replicas that have had input in this round, with repeats.
    woken: Vec<GroupId>,
    leaders: Leaders,
    greetings: greetings::Greetings,
    /// While it is in no cluster.
    invitation: invitation::Invitation,
    relay: relay::Relay,
    /// Commands that are done once a log write is.
    after_sync: VecDeque<(u64, ReplyTo)>,
    /// Stores that no record names, and the log write that said so.
    orphans: Vec<(u64, StoreId)>,
    /// On the first reactor.
    folder: leasehold_machine::disk::FolderId,
    maps: map_history::MapHistory,
    early: split::Early,
    /// The layout of the last map that it has made its replicas follow.
    followed: Option<Layout>,
    /// The recoveries of that map.
    recoveries: Recoveries,
    next_tick: u64,
    next_heartbeat: u64,
    next_greeting: u64,
}

impl Node {
    /// The cluster and this node's number in it, once it is in one.
    pub fn identity(&self) -> Option<(u64, NodeId)> {
        self.map().map(|map| (map.cluster, self.io.id))
    }

    pub fn map(&self) -> Option<&ClusterMap> {
        (self.io.id != 0).then_some(&*self.io.map)
    }

    /// The cluster's format. The node hears of a new one from its map or from any peer's message, and so before it is given
    /// anything in it. It never goes back.
    pub fn format(&self) -> Format {
        self.io.disk.format()
    }

    fn knows(&self, format: Format) -> bool {
        format <= self.io.tuning.newest_format
    }

    /// The log writes up to this [`disk::Position::sequence`] are durable.
    pub fn synced(&mut self, micros: u64, sequence: u64) {
        self.advance(micros);
        let io = &mut self.io;
        io.answering.has_input |= io.wal.awaited().is_some_and(|awaited| awaited <= sequence);
        io.wal.age_of(io.now, sequence).into_iter().for_each(|took| io.health.vitals.synced(took));
        io.wal.sync(&io.disk, (io.map.cluster, io.id), sequence, &mut self.woken);
        while let Some((_, to)) = self.after_sync.pop_front_if(|(write, _)| io.wal.is_synced(*write)) {
            io.reply(to, META, (0, 0), Response::Done);
        }
    }

    /// The sequence that [`Node::synced`] must reach before it has anything to do.
    pub fn awaited_sync(&self) -> Option<u64> {
        self.io.wal.awaited()
    }

    /// Ends a round. Returns when to call it again if no input arrives, which may be at once.
    pub fn poll(&mut self, micros: u64, outputs: &mut Outputs) -> u64 {
        self.advance(micros);
        let now = self.io.now;
        if now >= self.next_tick {
            self.tick();
        }
        self.woken.extend(self.io.alarms.extract_if(.., |(at, _)| *at <= now).map(|(_, group)| group));
        self.end_inbound_round();
        for _ in 0..MAX_PASSES {
            self.serve_timestamps();
            self.settle_woken();
            self.ask_oracle();
            self.route_local();
            if self.is_settled() {
                break;
            }
        }
        self.grant_reservations();
        let batch_due = self.relay.flush(&mut self.io);
        self.io.finish_round(outputs);
        self.io.answering.has_input = false;
        let next = self.io.alarms.iter().map(|(at, _)| *at).fold(self.next_tick.min(batch_due), u64::min);
        if self.is_settled() && !self.has_backlog() { next } else { now }
    }

    /// Of this reactor alone.
    pub fn status(&self) -> NodeStatus {
        let distances = self.io.transport.distances.measured();
        let misplaced = self.io.lead_zones.misplaced(self.io.now).filter(|&group| self.leads(group));
        NodeStatus {
            cluster: self.io.map.cluster,
            node: self.io.id,
            epoch: self.io.map.epoch,
            address: self.address.clone(),
            zone: self.zone.clone(),
            start: self.io.start,
            uptime_ms: (self.io.now - self.started_at) / MS,
            build: Build { format: self.io.tuning.newest_format, ..Build::own() },
            format: self.format(),
            old_clients: Vec::new(),
            commit_latency: Vec::new(),
            overloaded: self.replicas.values().any(|replica| replica.exec.shed(&self.io, &replica.raft) > Shed::NONE),
            free_bytes: self.io.disk.free_bytes(),
            room: self.io.room,
            last_split: self.maps.last_split(self.io.now),
            last_move: self.maps.last_move(self.io.now),
            traffic: self.io.traffic,
            replicas: self.replicas.values().map(|replica| replica.status(&self.io)).collect(),
            distances: format::Since(distances.collect()),
            misplaced: format::Since(misplaced.collect()),
            disk_hung_secs: format::Since(if self.io.map.has(9) { self.disk_hung_secs() } else { 0 }),
            expiring: format::Since::default(),
        }
    }

    /// The driver has been unable to run for so many microseconds, though it had work or a timer was due. In between it has
    /// `worked` for so many.
    pub fn held_up(&mut self, micros: u64, worked: u64) {
        self.io.health.vitals.held_up(micros, worked);
    }

    /// Called four times a second, with the microseconds that the host has taken from all the machine's cores, and that they `ran`.
    pub fn sample_steal(&mut self, stolen: u64, ran: u64) {
        self.io.health.vitals.stolen(stolen, ran);
    }

    /// The microseconds for which work waits and takes here, by which leaders are chosen.
    pub fn measure(&self) -> u64 {
        self.io.health.vitals.delay().micros()
    }

    /// Before a shutdown: transfers every group that it leads, and stands for no election.
    pub fn transfer_leaders(&mut self) {
        self.io.leaving = true;
    }

    /// Whether it leads no group that another replica could take over.
    pub fn leaders_transferred(&self) -> bool {
        self.replicas
            .values()
            .all(|replica| !replica.raft.voting_followers().any(|follower| follower.is_live(self.io.now)))
    }

    /// Leaders send coordinators away from a node that is about to stop, which takes them a moment.
    pub fn relays_calls(&self) -> bool {
        self.relay.is_in_use(self.io.now)
    }

    /// After [`Node::transfer_leaders`], if the marker will not outlast the stop. Its replicas stop, and leave receipts with their peers.
    pub fn give_receipts(&mut self) {
        self.io.leaving = true;
        for (&group, replica) in &mut self.replicas {
            replica.raft.stop(&mut self.io);
            replica.react(&mut self.io);
            self.woken.push(group);
        }
    }

    pub fn receipts_kept(&self) -> bool {
        !self.replicas.values().any(|replica| replica.raft.awaits_holder())
    }

    fn advance(&mut self, micros: u64) {
        self.io.now = self.io.now.max(micros);
    }

    fn is_settled(&self) -> bool {
        self.woken.is_empty()
            && self.io.local.is_empty()
            && self.io.unrouted.is_empty()
            && self.io.routing.between_leaders.is_empty()
            && !self.io.oracle.has_served()
    }

    /// The replica, which will be settled at the end of the round.
    fn wake(&mut self, group: GroupId) -> Option<(&mut Replica, &mut Io)> {
        let replica = self.replicas.get_mut(&group)?;
        if self.woken.last() != Some(&group) {
            self.woken.push(group);
        }
        Some((replica, &mut self.io))
    }

    fn tick(&mut self) {
        let now = self.io.now;
        let ping = self.io.health.vitals.tick(now, self.next_tick, self.io.admission.delay());
        let heartbeat = now >= self.next_heartbeat;
        self.next_tick = now + TICK;
        // All leaders send theirs on the same tick, so that they share a message.
        if heartbeat {
            self.next_heartbeat = now + HEARTBEAT - TICK / 2;
            self.take_census();
            self.review_lags();
        }
        self.io.reservations.tick(now);
        self.tick_inbound();
        self.review_answering();
        self.look_at_disk();
        let slots = self.replicas.values().flat_map(|replica| replica.sender.slots(self.io.now)).collect();
        self.io.throttle.recount(slots);
        self.io.transport.tick(now, self.io.health.vitals.advertised());
        self.review_combiners();
        if ping {
            self.io.health.vitals.fellows().to_vec().into_iter().for_each(|to| self.io.send(to, Part::Ping));
        }
        for (&group, replica) in &mut self.replicas {
            replica.tick(&mut self.io, heartbeat);
            self.woken.push(group);
        }
        if heartbeat {
            self.tick_split();
            self.io.read_restore_marker();
        }
        if now >= self.next_greeting {
            self.next_greeting = now + GREETING;
            let fellows = self.replicas.values().flat_map(|replica| replica.raft.others(&self.io));
            self.io.health.vitals.set_fellows(BTreeSet::from_iter(fellows).into_iter().collect());
            let leaders = self.replicas.iter().map(|(&group, replica)| (group, replica.raft.leader()));
            self.io.lead_zones.watch(now, &self.io.map, leaders);
            self.begin_greetings();
            self.destroy_orphans();
            if self.needs_room_for_history() && self.io.disk.is_nearly_full() {
                self.io.unrouted.push((META, META, Work::DiskNearlyFull));
            }
        }
        self.greet();
    }

    /// Whether some shard counts on a store here. Otherwise no consumer should lose its place for this disk.
    fn needs_room_for_history(&self) -> bool {
        let mut shards = self.replicas.iter().filter(|(group, _)| **group != META).map(|(_, replica)| replica);
        shards.any(|replica| replica.exec.lack_of_store().is_none() && replica.raft.is_counted_on(&self.io))
    }

    fn settle_woken(&mut self) {
        self.woken.sort_unstable();
        self.woken.dedup();
        let mut newer_map = None;
        for group in self.woken.drain(..) {
            let Some(replica) = self.replicas.get_mut(&group) else { continue };
            replica.settle(&mut self.io);
            if let Some(map) = replica.exec.applied_map().filter(|map| map.succeeds(&self.io.map)) {
                newer_map = Some(map.clone());
            }
        }
        self.pass_on_newborns();
        if let Some(map) = newer_map {
            if !self.knows(map.format) {
                return self
                    .io
                    .disk
                    .stop(&format!("the cluster has been finalized at format {}, so start a newer build", map.format));
            }
            self.adopt_map(map);
            if self.leader_of(META) == Some(self.io.id) {
                self.greet_everybody();
                self.greet();
            }
        }
    }
}
