//! Tells other nodes who leads what, and which map is the newest.
//!
//! Invariant: every hint heals, and only a node with a meta replica has more to do in a larger cluster.
//!
//! Two nodes are neighbours if they share a group, or if either has a meta replica. Each node greets its neighbours every
//! second with the groups that it leads, and sends its map to one that is silent or shows an older epoch. The meta
//! leader so hears of every leader. It passes on only those that are not the map's first choice, which are few. Without it
//! hints run out, and nodes send to all of a group's replicas.

use super::Node;
use super::io::Helpers;
use super::transport::message::{Leadership, Part};
use leasehold_machine::timing::MS;
use leasehold_meta::Health;
use leasehold_meta::split::cut_off_shard;
use leasehold_meta::usage::{Report, Usage};
use leasehold_proto::*;
use std::collections::{BTreeMap, BTreeSet};

/// A map is offered to a peer again no sooner than this.
const MAP_INTERVAL: u64 = 200 * MS;

/// So that a thousand neighbours do not hold the oracle up.
const GREETINGS_IN_TICK: usize = 32;

/// About this many nodes a second send their map to a silent node with a meta replica, or are sent its map. It may be
/// silent because it is swamped.
const MAPS_IN_SECOND: usize = 64;

/// A census is taken this often, and after each change of leader that the node hears of.
const CENSUS_INTERVAL: u64 = 500 * MS;

/// A new leader tells the nodes that have sent its own node work for a leader within this time.
pub(super) const CONTACT_LIFE: u64 = 10_000 * MS;

/// A disk hangs once a write has waited for so many seconds in which no other was synced.
const HANG_SECS: u64 = 5;

/// A move is stuck after `dead_after_ms` without progress, but no sooner than this. Its copy would begin anew.
const LEAST_STANDSTILL_MS: u64 = 30_000;

#[derive(Default)]
pub(super) struct Greetings {
    /// The neighbours, and any other node that has just been heard.
    peers: BTreeMap<NodeId, Peer>,
    neighbours: Vec<NodeId>,
    /// The place of the next neighbour to greet, and how many are still due a greeting.
    next: usize,
    due: usize,
    /// When each last sent work for a leader.
    contacts: BTreeMap<NodeId, u64>,
    /// On the meta leader: as of this second.
    exceptions: Vec<Leadership>,
    /// Its own, and on a node with a meta replica everybody's.
    pub usage: Usage,
    pub next_census: u64,
    /// As of the last second, and for how many it has been the same.
    syncing_after: Option<u64>,
    stalled_secs: u64,
}

#[derive(Default)]
struct Peer {
    /// The seconds since it was heard, counted in ticks, which stand still while this node does.
    silent_secs: u64,
    /// The same, if what another node has relayed counts too.
    unreachable_secs: u64,
    /// The seconds for which it has said that its disk hangs, and this node's has not.
    hung_secs: u64,
    heard: bool,
    /// Of the map that it had when it was last heard.
    shown_epoch: u64,
    /// Of the map that it probably has.
    epoch: u64,
    /// When it was last sent a map, and which.
    offered: Option<(u64, u64)>,
}

impl Peer {
    fn has_fallen_silent(&self) -> bool {
        self.silent_secs >= 2
    }
}

impl Greetings {
    /// A node that `old` has too is taken to have that map.
    pub fn follow_map(&mut self, own: NodeId, old: &ClusterMap, new: &ClusterMap) {
        let shared = new.shards.iter().filter(|replicas| replicas.contains(&own)).chain([&new.meta]).flatten().copied();
        let everyone = new.nodes.iter().map(|node| node.id).filter(|_| new.meta.contains(&own));
        self.neighbours = BTreeSet::from_iter(shared.chain(everyone).filter(|&id| id != own)).into_iter().collect();
        for &id in &self.neighbours {
            self.peers.entry(id).or_insert(Peer { epoch: old.node(id).map_or(0, |_| old.epoch), ..Peer::default() });
        }
    }

    pub fn is_neighbour(&self, id: NodeId) -> bool {
        self.neighbours.binary_search(&id).is_ok()
    }

    pub fn contacted(&mut self, now: u64, by: NodeId) {
        self.contacts.insert(by, now);
    }

    /// Whether each neighbour has that map, or has fallen silent and can be done without.
    pub fn all_have(&self, map: &ClusterMap) -> bool {
        let lacks_it = |id| self.peers.get(&id).is_some_and(|peer| peer.shown_epoch < map.epoch);
        self.peers.values().all(|peer| peer.epoch >= map.epoch || peer.has_fallen_silent())
            && cut_off_shard(map, lacks_it).is_none()
    }

    /// Called every second.
    fn survey(&mut self, dead_after_ms: u64, syncing_after: Option<u64>) -> Health {
        let before = std::mem::replace(&mut self.syncing_after, syncing_after);
        self.stalled_secs = if before.is_some() && before == syncing_after { self.stalled_secs + 1 } else { 0 };
        let stuck = self.usage.stuck(dead_after_ms.max(LEAST_STANDSTILL_MS) * MS).collect();
        let mut health = Health { stuck, ..Health::default() };
        self.peers.retain(|id, _| self.neighbours.binary_search(id).is_ok());
        for (&id, peer) in &mut self.peers {
            // Disks that hang together, as on shared storage, have not died one by one.
            let hangs_alone = self.usage.has_hung_disk(id) && self.stalled_secs < HANG_SECS;
            peer.hung_secs = if hangs_alone { peer.hung_secs + 1 } else { 0 };
            if !peer.heard || peer.has_fallen_silent() || peer.hung_secs > 0 {
                health.silent.push(id);
                health.dead.extend((peer.silent_secs.max(peer.hung_secs) * 1_000 >= dead_after_ms).then_some(id));
            }
            peer.silent_secs += 1;
            peer.unreachable_secs += 1;
        }
        health
    }

    /// For each message of that node's, however it has come.
    pub fn reached_by(&mut self, id: NodeId) {
        self.peers.entry(id).and_modify(|peer| peer.unreachable_secs = 0);
    }
}

/// Nodes with the same one are taken to share a machine.
pub(super) fn host_of(map: &ClusterMap, node: NodeId) -> Option<&str> {
    Some(map.node(node)?.address.rsplit_once(':')?.0)
}

impl Node {
    /// For how long the disk has hung, or zero. Only the first reactor knows.
    pub fn disk_hung_secs(&self) -> u64 {
        Some(self.greetings.stalled_secs).filter(|&secs| secs >= HANG_SECS).unwrap_or(0)
    }

    /// On the first reactor, for each message from a node of the map.
    pub(super) fn heard_from(&mut self, from: NodeId, epoch: u64) {
        let peer = self.greetings.peers.entry(from).or_default();
        (peer.silent_secs, peer.heard, peer.epoch, peer.shown_epoch) = (0, true, epoch, epoch);
        peer.unreachable_secs = 0;
        // A new map is still on its way from the meta leader, and need not come from every other node too.
        if epoch < self.io.map.epoch && self.io.now >= self.maps.changed_at + MAP_INTERVAL {
            self.offer_map(from);
        }
    }

    /// The same for a node whose map lists other recoveries. It counts as silent, since it does no work here.
    pub(super) fn compare_maps(&mut self, with: NodeId, epoch: u64) {
        self.greetings.peers.entry(with).or_default().epoch = epoch;
        if epoch < self.io.map.epoch {
            self.offer_map(with);
        } else if epoch > self.io.map.epoch {
            // So that it offers its own.
            self.io.send(with, Part::Ping);
        }
    }

    /// Called with every heartbeat.
    pub(super) fn take_census(&mut self) {
        let (now, leads) = (self.io.now, self.replicas.values().filter(|it| it.raft.is_leader()).count());
        self.io.health.vitals.set_leads(leads);
        let is_catching_up = |raft: &super::raft::Consensus| raft.leader().is_some() && !raft.is_current(now);
        self.io.health.is_catching_up = self.replicas.values().any(|it| is_catching_up(&it.raft));
        if leads > 0 && now >= self.greetings.next_census {
            self.greetings.next_census = now + CENSUS_INTERVAL;
            let mut census = std::mem::take(&mut self.io.health.census);
            let delay = |id| self.io.transport.delay_of(now, id);
            census.take(now, &self.io.map, self.io.id, |group| self.leader_of(group), delay);
            let serving = self.replicas.iter_mut().filter(|(_, replica)| replica.exec.is_serving());
            census.weigh(
                serving
                    .filter_map(|(&shard, it)| Some((shard, it.exec.state()?.machine.shard()?.load()?.calls_per_sec))),
            );
            self.io.health.census = census;
        }
    }

    /// Called every second. If this node leads the meta group, that plans moves by what the node has heard.
    pub(super) fn begin_greetings(&mut self) {
        let (now, own) = (self.io.now, self.io.id);
        self.greetings.contacts.retain(|_, at| now < *at + CONTACT_LIFE);
        self.io.send(own, Part::Leaders(self.led_here()));
        self.measure_usage();
        if !self.io.place.is_first() {
            return;
        }
        let health = self.greetings.survey(self.io.tuning.dead_after_ms, self.io.disk.syncing_after());
        let is_gone = |id: &NodeId| self.greetings.peers[id].unreachable_secs * 1_000 > self.io.tuning.dead_after_ms;
        *self.io.dead.lock().unwrap() = health.dead.iter().copied().filter(is_gone).collect();
        self.run_planner(&health);
        self.greet_everybody();
    }

    /// Begins a round of greetings now, or adds one to that under way.
    pub(super) fn greet_everybody(&mut self) {
        self.greetings.due = self.greetings.neighbours.len();
        if self.leads(META) {
            self.greetings.exceptions = self.leaders.exceptions(self.io.now, &self.io.map);
        }
    }

    /// Called every tick.
    pub(super) fn greet(&mut self) {
        let count = self.greetings.due.min(GREETINGS_IN_TICK).min(self.greetings.neighbours.len());
        if count == 0 {
            return;
        }
        let (own, place, leads_meta) = (self.io.id, self.io.place, self.leads(META));
        let mut led = self.led_here();
        led.extend(self.leaders.recent(self.io.now).filter(|hint| hint.leader == own && !place.owns(hint.group)));
        for _ in 0..count {
            let Greetings { peers, neighbours, next, due, .. } = &mut self.greetings;
            let to = neighbours[*next % neighbours.len()];
            (*next, *due) = (*next % neighbours.len() + 1, *due - 1);
            let is_behind = |peer: &Peer| peer.epoch < self.io.map.epoch && (leads_meta || peer.epoch == 0);
            let ClusterMap { nodes, meta, .. } = &*self.io.map;
            let turns =
                if meta.contains(&own) == meta.contains(&to) { 1 } else { nodes.len().div_ceil(MAPS_IN_SECOND) };
            let has_turn = |peer: &Peer| (own + to + peer.silent_secs).is_multiple_of(turns as u64);
            if peers
                .get(&to)
                .is_some_and(|peer| if peer.has_fallen_silent() { has_turn(peer) } else { is_behind(peer) })
            {
                self.offer_map(to);
            }
            self.io.send(to, Part::Leaders(led.clone()));
            self.seek_if_silent(to);
            if self.io.map.meta.contains(&to) {
                let Report { space, shards } = self.greetings.usage.report_of(self.io.now, own);
                let space = space.filter(|_| self.disk_hung_secs() == 0);
                self.io.send(to, Part::Usage(Box::new(Report { space, shards })));
            }
            // Meta replicas hear everything first-hand.
            if leads_meta && !self.io.map.meta.contains(&to) {
                self.io.send(to, Part::LeaderExceptions(self.greetings.exceptions.clone()));
            }
        }
    }

    /// A dead node's stores may be given up. So well before it counts as that, it is asked for an answer through the nodes
    /// that share a shard with both.
    fn seek_if_silent(&mut self, to: NodeId) {
        let io = &mut self.io;
        let is_overdue = |peer: &Peer| peer.has_fallen_silent() && peer.silent_secs * 2_000 >= io.tuning.dead_after_ms;
        if self.greetings.peers.get(&to).is_some_and(is_overdue) {
            let shared = io.map.shards.iter().filter(|replicas| replicas.contains(&io.id) && replicas.contains(&to));
            let helpers = Vec::from_iter(BTreeSet::from_iter(shared.flatten().copied()));
            if !helpers.is_empty() {
                let ask = Part::Trial { reactor: io.place.number as u8, sent_at: 0, padding: Bytes::new() };
                io.send_with(Helpers::Nodes(&helpers), to, ask, true);
            }
        }
    }

    fn led_here(&self) -> Vec<Leadership> {
        let serving = self.replicas.iter().filter(|(_, replica)| replica.exec.is_serving());
        serving.map(|(&group, it)| Leadership { group, term: it.raft.term(), leader: self.io.id }).collect()
    }

    /// Tells of a new leader here those who may be waiting for one.
    pub(super) fn announce(&mut self, leadership: Leadership) {
        let (map, group) = (&self.io.map, leadership.group);
        let everyone = map.nodes.iter().map(|node| &node.id).filter(|_| group == META);
        let concerned = self.greetings.contacts.keys().chain(map.replicas(group)).chain(&map.meta).chain(everyone);
        for to in BTreeSet::from_iter(concerned.copied()) {
            self.io.send(to, Part::Leaders(vec![leadership]));
        }
    }

    /// Sends the deltas that a peer lacks. If those have been tried, or it may have no map at all, sends the whole map.
    fn offer_map(&mut self, to: NodeId) {
        let (io, peer) = (&mut self.io, self.greetings.peers.entry(to).or_default());
        let tried_at = peer.offered.filter(|&(_, epoch)| epoch == io.map.epoch).map(|(at, _)| at);
        if tried_at.is_some_and(|at| io.now < at + MAP_INTERVAL) {
            return;
        }
        peer.offered = Some((io.now, io.map.epoch));
        if let Some(deltas) = self.maps.since(peer.epoch).filter(|_| tried_at.is_none() && !peer.has_fallen_silent()) {
            peer.epoch = io.map.epoch;
            return io.send(to, Part::MapDeltas(deltas));
        }
        let first = io.founding.as_ref().filter(|founding| founding.map.epoch == io.map.epoch);
        let starts = first.map_or_else(Vec::new, |founding| founding.starts.clone());
        io.send(to, Part::Map { map: Box::new((*io.map).clone()), starts });
    }
}
