//! A large cluster with one replica on each node, whose messages are counted through the events that concern all nodes at once.
//!
//! The first message between two nodes takes long, as on a network that sets its tunnels up on demand.
//! `NODES=603` and `SHARDS=200` set the size, and `--nocapture` shows the counts.

use super::cluster::Cluster;
use leasehold_node::PeerMessage;
use leasehold_proto::*;
use rand::Rng;
use std::collections::{BTreeMap, HashMap};

const FIRST_CONTACT_MS: u64 = 1_000;

#[derive(Default)]
struct Census {
    /// The messages and bytes that the meta group's nodes sent and were sent, by kind.
    meta: BTreeMap<&'static str, (usize, usize)>,
    /// The same messages, in each tenth of a second.
    tenths: BTreeMap<u64, usize>,
    new_pairs: usize,
    /// The longest that a node waited for a timestamp.
    longest_ms: u64,
}

impl Census {
    fn peak_rate(&self) -> usize {
        10 * self.tenths.values().max().unwrap_or(&0)
    }

    fn of(&self, kind: &str) -> usize {
        self.meta.get(kind).map_or(0, |&(messages, _)| messages)
    }
}

struct Fleet {
    cluster: Cluster,
    map: ClusterMap,
    /// From when each pair of nodes can talk.
    pairs: HashMap<(NodeId, NodeId), u64>,
    held: BTreeMap<u64, Vec<PeerMessage>>,
    /// The nodes that always want a timestamp, each with its call and when that was made.
    askers: BTreeMap<NodeId, Option<(u64, u64)>>,
    census: Census,
}

impl Fleet {
    fn new() -> Fleet {
        let nodes = std::env::var("NODES").map_or(123, |nodes| nodes.parse().expect("a number of nodes"));
        let cluster = Cluster::unborn(7, nodes, |tuning| {
            tuning.dead_after_ms = 300_000;
            tuning.oracle_askers = tuning.oracle_askers.min(nodes as usize / 9);
        });
        let addresses = (1..=nodes).map(|id| (format!("n{id}:1"), format!("zone{}", id % 3))).collect();
        let shards = std::env::var("SHARDS").map_or(nodes as u32 / 3 - 1, |it| it.parse().expect("a number of shards"));
        let map = ClusterMap::new(1, addresses, shards, 3, 600_000).unwrap();
        // A server keeps connections to all who share a group with it.
        let fellows =
            map.groups().map(|group| map.replicas(group)).flat_map(|it| [0, 1, 2].map(|at| (it[at], it[(at + 1) % 3])));
        let pairs = fellows.map(|(a, b)| ((a.min(b), a.max(b)), FIRST_CONTACT_MS)).collect();
        let (held, askers, census) = Default::default();
        Fleet { cluster, map, pairs, held, askers, census }
    }

    fn serving() -> Fleet {
        let mut fleet = Fleet::new();
        let starts = fleet.ids().map(|id| fleet.cluster.node(id).info().start).collect();
        let init = Request::Command(Command::Init(Founding { map: fleet.map.clone(), starts }).into());
        fleet.ids().for_each(|id| _ = fleet.cluster.send(id, META, init.clone()));
        fleet.count("its start", |fleet| fleet.pass(4_000));
        fleet
    }

    fn loaded() -> Fleet {
        let mut fleet = Fleet::serving();
        fleet.askers = fleet.map.born().map(|shard| (fleet.leader(shard).unwrap(), None)).collect();
        fleet.pass(100);
        fleet.count("under load", |fleet| fleet.pass(200));
        fleet
    }

    fn ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        1..=self.map.last_node
    }

    fn leader(&self, group: GroupId) -> Option<NodeId> {
        let leads = |&id: &NodeId| self.cluster.replica(id, group).is_some_and(|it| it.role == Role::Leader);
        self.map.replicas(group).iter().copied().find(leads)
    }

    fn kill(&mut self, id: NodeId) {
        self.askers.remove(&id);
        self.cluster.kill(id);
    }

    fn pass(&mut self, ms: u64) {
        for _ in 0..ms {
            self.ask_for_timestamps();
            self.cluster.step();
            self.carry();
        }
    }

    fn ask_for_timestamps(&mut self) {
        let now = self.cluster.now_ms;
        for (&id, asked) in &mut self.askers {
            asked.take_if(|(call, _)| self.cluster.replies.remove(call).is_some());
            let (_, since) = asked.get_or_insert_with(|| (self.cluster.send(id, META, Request::Timestamp), now));
            self.census.longest_ms = self.census.longest_ms.max(now - *since);
        }
    }

    fn carry(&mut self) {
        let (now, mut frame) = (self.cluster.now_ms, Vec::new());
        for message in std::mem::take(&mut self.cluster.in_flight) {
            let (from, to) = (message.from, message.to);
            if self.map.meta.contains(&from) != self.map.meta.contains(&to) {
                frame.clear();
                wire::encode(&message, &mut frame);
                let (messages, bytes) = self.census.meta.entry(message.kind()).or_default();
                (*messages, *bytes) = (*messages + 1, *bytes + frame.len());
                *self.census.tenths.entry(now / 100).or_default() += 1;
            }
            let open_at = self.pairs.entry((from.min(to), from.max(to))).or_insert_with(|| {
                self.census.new_pairs += 1;
                now + FIRST_CONTACT_MS
            });
            self.held.entry(now.max(*open_at)).or_default().push(message);
        }
        self.cluster.in_flight = self.held.remove(&now).unwrap_or_default();
    }

    fn count(&mut self, scene: &str, play: impl FnOnce(&mut Fleet)) -> Census {
        let began = self.cluster.now_ms;
        self.census = Census::default();
        play(self);
        let census = std::mem::take(&mut self.census);
        println!(
            "{} nodes, {scene}, {} ms: {} new pairs, longest wait {} ms; meta group {}/s at the peak, {:?}",
            self.map.last_node,
            self.cluster.now_ms - began,
            census.new_pairs,
            census.longest_ms,
            census.peak_rate(),
            census.meta,
        );
        census
    }
}

#[test]
fn the_loss_of_the_meta_leader_makes_no_strangers_talk() {
    let mut fleet = Fleet::loaded();
    fleet.kill(fleet.leader(META).unwrap());
    let away = fleet.count("no meta leader", |fleet| fleet.pass(250));
    let back = fleet.count("a new meta leader", |fleet| fleet.pass(1_250));
    let shards = fleet.map.shards.len();
    assert!(away.of("timestamp") < 10 * shards);
    assert_eq!(away.new_pairs + back.new_pairs, 0);
    assert!(back.longest_ms < 370);
}

#[test]
fn the_loss_of_a_zone_delays_timestamps_no_longer_than_an_election() {
    let mut fleet = Fleet::loaded();
    let zone = fleet.leader(META).unwrap() % 3;
    fleet.ids().filter(|id| id % 3 == zone).for_each(|id| fleet.kill(id));
    let census = fleet.count("a zone lost", |fleet| fleet.pass(1_500));
    assert!(census.new_pairs < fleet.map.shards.len() && census.longest_ms < 370);
}

/// One zone's machines boot, and the other nodes only restart. Those that went late have receipts to cancel at the meta group,
/// which is the last to return.
#[test]
fn a_restart_of_every_node_does_not_swamp_the_meta_group() {
    let mut fleet = Fleet::serving();
    fleet.count("at rest", |fleet| fleet.pass(1_000));
    let one_by_one = |fleet: &mut Fleet, act: fn(&mut Fleet, NodeId)| {
        let others = fleet.ids().filter(|id| !fleet.map.meta.contains(id));
        let moments = Vec::from_iter(others.map(|id| (fleet.cluster.rng.random_range(0..30), id)));
        for tenth in 0..30 {
            moments.iter().filter(|(at, _)| *at == tenth).for_each(|&(_, id)| act(fleet, id));
            fleet.pass(100);
        }
    };
    let boot = |fleet: &mut Fleet, id| {
        if id % 3 == 0 {
            fleet.cluster.host(id).disk.medium().tmpfs = Default::default();
        }
        fleet.cluster.start(id);
    };
    let census = fleet.count("all restart", |fleet| {
        fleet.map.meta.clone().into_iter().for_each(|id| fleet.kill(id));
        one_by_one(fleet, Fleet::kill);
        one_by_one(fleet, boot);
        fleet.pass(2_000);
        fleet.map.meta.clone().into_iter().for_each(|id| boot(fleet, id));
        fleet.pass(1_500);
    });
    assert!(fleet.map.groups().all(|group| fleet.leader(group).is_some()));
    let nodes = fleet.map.nodes.len();
    assert!(census.of("receipt") < 30 * nodes && census.new_pairs < 2 * nodes);
}
