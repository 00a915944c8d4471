//! How a node starts, learns who it is, and follows the cluster map.
//!
//! Invariant: only a process that the operator named when creating the cluster starts with empty
//! replicas that are trusted.
//!
//! Any other empty node learns its number from the peers that dial it, if it [expects](super::Expected) their cluster. It cannot know
//! what it once acknowledged, so its replicas start as bad. A peer with an old map may give it the number of a node that was
//! removed from its address. So a removed node, too, takes a new number from those who dial it.

use super::invitation::Invitation;
use super::io::Io;
use super::oracle_client::OracleClient;
use super::raft::Consensus;
use super::reactors::{Place, Share, Stored};
use super::record::{self, NodeRecord, RecoveryState, ReplicaRecord};
use super::replica::Replica;
use super::shared_disk::{SharedDisk, VOID};
use super::snapshot::Throttle;
use super::transport::Transport;
use super::transport::message::Part;
use super::wal::Wal;
use super::{Config, Disk, Event, Node};
use leasehold_machine::disk::{Change, Position, StoreId};
use leasehold_machine::rows::StoreError;
use leasehold_proto::format::Since;
use leasehold_proto::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

impl Node {
    /// Returns a part for each reactor. Fails if the log cannot be read. A damaged store is rebuilt from peers instead.
    pub fn start(config: Config, mut disk: Box<dyn Disk>, micros: u64) -> Result<Vec<Node>, StoreError> {
        let mut rng = SmallRng::seed_from_u64(config.seed);
        let recovered = disk.recover()?;
        let NodeRecord { id, map, founding, folder } = match &recovered.node {
            Some(bytes) => NodeRecord::decode(bytes)?,
            None => NodeRecord { id: 0, map: ClusterMap::default(), founding: None, folder: Since(None) },
        };
        let marker = if id == 0 { None } else { disk.marker(map.cluster, id).filter(|marker| *marker != VOID) };
        let (recovery, position) = match (recovered.position, marker) {
            (Some(last), Some(marker)) if last.lineage == marker.lineage && last.sequence >= marker.sequence => {
                (RecoveryState::Proven, last)
            }
            // A new lineage, so that the disk which this one stands in for cannot pass as current later.
            (last, marker) => (
                if marker.is_some() { RecoveryState::Bad } else { RecoveryState::Unproven },
                Position { lineage: rng.random(), sequence: last.map_or(0, |last| last.sequence) },
            ),
        };
        let is_other = folder.0.is_some_and(|it| it.differs_from(recovered.folder) || recovered.is_overwritten);
        let is_copy = recovery != RecoveryState::Proven && is_other;
        let start = rng.random::<u64>() | 1 << 32;
        let mut orphans = recovered.stores;
        let mut replicas = Vec::new();
        for replica in recovered.replicas {
            let mut record = ReplicaRecord::decode(&replica.record)?;
            record.was_rejoining = record.recovery == RecoveryState::Unproven;
            record.recovery = record.recovery.max(recovery);
            record.is_copy.0 |= is_copy;
            orphans.retain(|store| (store.group, Some(store.generation)) != (replica.group, record.generation));
            replicas.push((replica.group, record, replica.last_index));
        }
        // Without a checkpoint it is a copy of nothing, such as a snapshot that was arriving. The next one needs its room.
        let is_partial = |store: &mut StoreId| disk.open(*store).is_ok_and(|opened| opened.checkpoint.is_none());
        Vec::from_iter(orphans.extract_if(.., is_partial)).into_iter().for_each(|store| disk.destroy(store));
        let (disk, throttle) = (SharedDisk::new(disk, position), Throttle::new(config.tuning.snapshot_bytes_per_sec));
        let empty = |number| {
            let (config, rng) = (config.clone(), SmallRng::seed_from_u64(rng.random()));
            Node::empty(config, number, start, micros, rng, disk.clone(), throttle.clone())
        };
        let mut reactors: Vec<_> = (0..config.reactors).map(empty).collect();
        let shared = (reactors[0].io.stored.clone(), reactors[0].io.consents.clone());
        reactors.iter_mut().for_each(|reactor| (reactor.io.stored, reactor.io.consents) = shared.clone());
        let budget = reactors[0].io.budget.clone();
        reactors.iter_mut().for_each(|reactor| reactor.io.budget = budget.clone());
        let heirs = reactors[0].io.unvetted_heirs.clone();
        reactors.iter_mut().for_each(|reactor| reactor.io.unvetted_heirs = heirs.clone());
        let stores = reactors[0].io.stores.clone();
        orphans.iter().for_each(|&store| stores.note(store, 0));
        reactors.iter_mut().for_each(|reactor| reactor.io.stores = stores.clone());
        let marker = reactors[0].io.restore_marker.clone();
        founding.iter().for_each(|founding| marker.hear_of_founding(&founding.map));
        reactors.iter_mut().for_each(|Node { io, .. }| io.restore_marker = marker.clone());
        let (dead, health) = (reactors[0].io.dead.clone(), reactors[0].io.health.sibling());
        reactors.iter_mut().for_each(|Node { io, .. }| (io.dead, io.health) = (dead.clone(), health.sibling()));
        let first = &mut reactors[0];
        (first.io.id, first.io.map, first.io.founding) = (id, map.into(), founding);
        first.folder = recovered.folder;
        first.greetings.follow_map(id, &first.io.map, &first.io.map);
        first.share_out(replicas, orphans);
        if id != 0 {
            first.save();
        }
        Ok(reactors)
    }

    fn empty(
        config: Config,
        number: usize,
        start: u64,
        micros: u64,
        mut rng: SmallRng,
        disk: SharedDisk,
        throttle: Throttle,
    ) -> Node {
        let io = Io {
            id: 0,
            map: Default::default(),
            founding: None,
            place: Place { number, reactors: config.reactors },
            start,
            now: micros,
            health: Default::default(),
            lead_zones: Default::default(),
            throttle,
            reservations: super::reservations::Reservations::new(),
            budget: super::budget::Budget::new(config.tuning.budget_bytes),
            tuning: config.tuning,
            disk,
            wal: Wal::new(),
            oracle: OracleClient::new(rng.random::<u64>() >> 8),
            issued: Default::default(),
            dead: Default::default(),
            restore_marker: Default::default(),
            answering: Default::default(),
            stored: Default::default(),
            unvetted_heirs: Default::default(),
            stores: Default::default(),
            consents: Default::default(),
            rng,
            transport: Transport::new(start, number),
            local: Default::default(),
            unrouted: Vec::new(),
            routing: Default::default(),
            elected: Vec::new(),
            newborns: Vec::new(),
            outputs: Default::default(),
            alarms: Vec::new(),
            traffic: Traffic::default(),
            leaving: false,
            admission: Default::default(),
            inbound: Default::default(),
            room: FreeSpace::Ample,
            next_transfer_at: 0,
        };
        Node {
            address: config.address,
            zone: config.zone,
            started_at: micros,
            io,
            replicas: Default::default(),
            departed: Default::default(),
            woken: Vec::new(),
            leaders: Default::default(),
            greetings: Default::default(),
            invitation: Invitation::new(config.cluster),
            relay: Default::default(),
            after_sync: Default::default(),
            orphans: Vec::new(),
            folder: Default::default(),
            maps: Default::default(),
            early: Default::default(),
            followed: None,
            recoveries: Default::default(),
            next_tick: micros,
            next_heartbeat: micros,
            next_greeting: micros,
        }
    }

    /// Returns the log write that makes it durable.
    pub(super) fn init(&mut self, founding: Founding) -> Result<u64, String> {
        self.check_free_for(founding.map.cluster)?;
        if self.io.id != 0 {
            return Ok(self.save());
        } else if !founding.map.is_valid() || !founding.map.moves.is_empty() || !founding.map.parents.is_empty() {
            return Err("the cluster map is not valid".into());
        } else if !self.knows(founding.map.format) {
            return Err(format!("this node's build does not know format {}", founding.map.format));
        }
        let own = founding.map.nodes.iter().zip(&founding.starts).find(|(_, start)| **start == self.io.start);
        let (own, _) = own.ok_or("this node is not one of the founders, or has restarted since it was asked")?;
        let (id, map) = (own.id, founding.map.clone());
        self.io.restore_marker.hear_of_founding(&map);
        (self.io.id, self.io.map, self.io.founding) = (id, map.clone().into(), Some(founding));
        let mut replicas = Vec::new();
        for group in map.groups().filter(|&group| map.replicas(group).contains(&id)) {
            let generation = Some(self.io.new_generation());
            replicas.push((group, ReplicaRecord { generation, ..ReplicaRecord::founding(map.replicas(group)) }, None));
        }
        Ok(self.joined(replicas))
    }

    /// A peer has dialled this empty node as `id`.
    pub(super) fn join(&mut self, id: NodeId, map: ClusterMap, starts: Vec<u64>) {
        let founding = Founding { map, starts };
        if self.init(founding.clone()).is_err()
            && self.is_invited_by(&founding.map)
            && founding.map.is_valid()
            && self.knows(founding.map.format)
            && founding.map.node(id).is_some()
        {
            self.join_as(id, founding.map);
        }
    }

    /// A peer has dialled this node under a higher number. If its map has that at this address, the node has been removed
    /// and added again. It drops its replicas first, and takes the number from a later offer of the map.
    pub(super) fn rejoin(&mut self, id: NodeId, parts: Vec<Part>) {
        for part in parts {
            let Part::Map { map, .. } = part else { continue };
            let own = &self.io.map;
            let listed = map.node(id).is_some_and(|node| node.address == self.address);
            if !listed
                || map.cluster != own.cluster
                || map.epoch < own.epoch
                || !map.is_valid()
                || !self.knows(map.format)
            {
                return;
            } else if own.node(self.io.id).is_some() {
                return self.adopt_map(*map);
            } else if self.orphans.is_empty() {
                return self.join_as(id, *map);
            }
        }
    }

    fn join_as(&mut self, id: NodeId, map: ClusterMap) {
        (self.io.id, self.io.map) = (id, map.into());
        self.joined(Vec::new());
    }

    fn joined(&mut self, replicas: Vec<Stored>) -> u64 {
        self.io.outputs.events.push(Event::Joined { cluster: self.io.map.cluster, node: self.io.id });
        (self.next_tick, self.next_greeting) = (self.io.now, self.io.now);
        (self.greetings, self.maps) = Default::default();
        self.greetings.follow_map(self.io.id, &self.io.map, &self.io.map);
        self.share_out(replicas, Vec::new());
        self.save()
    }

    pub(super) fn adopt_map(&mut self, map: ClusterMap) {
        if map.succeeds(&self.io.map) && map.is_valid() && self.knows(map.format) {
            self.io.outputs.events.push(Event::Map { epoch: map.epoch });
            if map.node(self.io.id).is_none() {
                self.io.outputs.events.push(Event::Removed);
            }
            self.maps.record(self.io.now, &self.io.map, &map);
            self.greetings.follow_map(self.io.id, &self.io.map, &map);
            self.io.map = map.into();
            self.share_out(Vec::new(), Vec::new());
            self.save();
            // A split waits to see this epoch, which the next greeting would show only in a second.
            if let Some(leader) = self.io.map.planned().and_then(|_| self.leader_of(META)) {
                self.io.send(leader, super::transport::message::Part::Ping);
            }
        }
    }

    /// The map lists a replica before its group counts on it, and until its group no longer does.
    pub(super) fn follow(&mut self, Share { id, map, replicas, orphans }: Share) {
        let unborn =
            std::mem::replace(&mut self.followed, (id != 0).then_some(map.layout)).unwrap_or(map.layout)..map.layout;
        self.announce_plan(&map);
        (self.io.id, self.io.map) = (id, map);
        self.follow_recoveries();
        self.orphans.extend(orphans.into_iter().map(|store| (0, store)));
        replicas.into_iter().for_each(|(group, record, last_index)| self.add_replica(group, record, last_index));
        self.io.transport.follow_map(&self.io.map);
        self.io.lead_zones.follow_map(self.io.now, &self.io.map);
        self.io.oracle.follow_map(id, self.io.place, &self.io.map, self.io.tuning.oracle_askers);
        let place = self.io.place;
        // An unsafe recovery of the meta group may have forgotten a split.
        let forgotten = Vec::from_iter(self.replicas.keys().copied().filter(|&it| self.io.map.replicas(it).is_empty()));
        for group in self.io.map.groups().chain(forgotten).filter(|&group| id != 0 && place.owns(group)) {
            let listed = self.io.map.replicas(group).contains(&self.io.id);
            if listed {
                self.replicas.extend(self.departed.remove_entry(&group));
            }
            // A planned child comes from its parent.
            if listed && !self.replicas.contains_key(&group) && self.io.map.planned() != Some(group) {
                // Its split has ended without this node, which has then lost nothing. Its peers say so if it has.
                let recovery = if unborn.contains(&group) { RecoveryState::Unproven } else { RecoveryState::Bad };
                self.add_replica(group, ReplicaRecord { recovery, ..ReplicaRecord::empty() }, None);
            }
            self.depart_unless_needed(group);
        }
    }

    /// A child's reserve may have its last rows, until the child serves without it.
    pub(super) fn depart_unless_needed(&mut self, group: GroupId) {
        let (io, listed) = (&self.io, self.io.map.replicas(group));
        let is_served = || self.leaders.of(io.now, &io.map, group).is_some_and(|leader| leader != io.id);
        let is_needed =
            |raft: &Consensus| raft.is_member_after(io) || raft.is_reserve() && !listed.is_empty() && !is_served();
        if !listed.contains(&io.id) && self.replicas.get(&group).is_some_and(|replica| !is_needed(&replica.raft)) {
            self.departed.extend(self.replicas.remove_entry(&group));
            self.tick_departed();
        }
    }

    pub(super) fn delete_replica(&mut self, replica: Replica) {
        let group = replica.raft.group;
        let write = self.io.wal.add(Change::Remove(group));
        self.orphans.extend(replica.close(&mut self.io).into_iter().map(|store| (write, store)));
        // Nothing corrects its lease clock now. If it came back ahead, it would take the group's with it.
        self.io.disk.set_lease_clock((self.io.map.cluster, self.io.id), group, Default::default());
        self.io.tell(group, "the replica has moved to another node");
    }

    fn add_replica(&mut self, group: GroupId, record: ReplicaRecord, last_index: Option<u64>) {
        self.replicas.insert(group, Box::new(Replica::open(&mut self.io, group, record, last_index)));
        self.woken.push(group);
    }

    fn save(&mut self) -> u64 {
        let folder = Since(Some(self.folder));
        let record =
            NodeRecord { id: self.io.id, map: (*self.io.map).clone(), founding: self.io.founding.clone(), folder };
        self.io.wal.add(Change::Node(record::encode(&record).into()))
    }

    /// A store whose log was lost may be the last copy, so it stays until the replica has been rebuilt.
    pub(super) fn destroy_orphans(&mut self) {
        let Node { io, replicas, orphans, .. } = self;
        orphans.retain(|&(write, store)| {
            let mut replica = replicas.get_mut(&store.group);
            let is_needless = replica.as_mut().is_none_or(|replica| replica.exec.releases_old_store());
            let goes = io.id != 0 && io.wal.is_synced(write) && is_needless;
            match replica.map(|it| &mut **it) {
                _ if !goes => {}
                Some(Replica { exec, mender, .. }) => {
                    if !exec.opened().is_some_and(|own| mender.adopts(io, own, store)) {
                        exec.let_go(io, store);
                    }
                }
                None => io.stores.retire(io, store),
            }
            !goes
        });
        io.stores.sweep(io);
    }
}
