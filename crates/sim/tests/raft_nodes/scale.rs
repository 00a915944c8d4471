//! What a node does in the background, and what the oracle is asked, do not grow with the cluster.
//!
//! `NODES=1000` sets the size of the larger cluster, and `--nocapture` shows the figures.

use super::cluster::Cluster;
use leasehold_node::Event;
use leasehold_proto::*;
use std::collections::BTreeSet;

const SMALL: NodeId = 20;

fn large() -> NodeId {
    std::env::var("NODES").map_or(200, |nodes| nodes.parse().expect("a number of nodes"))
}

/// With a shard for each node, as far as that goes.
fn settled(nodes: NodeId) -> Cluster {
    settle(Cluster::with_nodes(7, nodes, MAX_SHARDS.min(nodes as u32 - 1)))
}

fn settle(mut cluster: Cluster) -> Cluster {
    cluster.pass(3_000);
    // The nodes were founded one by one, so a group may have elected a leader before its first replica was there.
    let shards = cluster.node(1).map().unwrap().shards.clone();
    while (0..).zip(&shards).any(|(shard, replicas)| !cluster.node(replicas[0]).leads(shard)) {
        assert!(cluster.now_ms < 20_000, "the leaders have not returned to their places");
        cluster.pass(500);
    }
    cluster
}

/// For each node: the bytes that it was sent, and the nodes that sent them.
fn listen(cluster: &mut Cluster, nodes: NodeId, ms: u64) -> Vec<(usize, BTreeSet<NodeId>)> {
    let (mut heard, mut frame) = (vec![(0, BTreeSet::new()); nodes as usize], Vec::new());
    for _ in 0..ms {
        cluster.step();
        for message in &cluster.in_flight {
            frame.clear();
            wire::encode(message, &mut frame);
            let (bytes, senders) = &mut heard[message.to as usize - 1];
            *bytes += frame.len();
            senders.insert(message.from);
        }
    }
    heard
}

/// The median of the bytes, and of the number of senders.
fn usual(heard: &[(usize, BTreeSet<NodeId>)]) -> (usize, usize) {
    let (mut bytes, mut senders): (Vec<_>, Vec<_>) = heard.iter().map(|(bytes, from)| (*bytes, from.len())).unzip();
    let middle = heard.len() / 2;
    (*bytes.select_nth_unstable(middle).1, *senders.select_nth_unstable(middle).1)
}

fn terms(cluster: &mut Cluster, nodes: NodeId) -> BTreeSet<(GroupId, u64)> {
    (1..=nodes).flat_map(|node| cluster.node(node).status().replicas).map(|it| (it.group, it.term)).collect()
}

#[test]
fn a_node_hears_as_little_in_a_large_cluster_as_in_a_small_one() {
    let [small, large] = [SMALL, large()].map(|nodes| {
        let mut cluster = settled(nodes);
        let before = terms(&mut cluster, nodes);
        let idle = usual(&listen(&mut cluster, nodes, 3_000));
        assert_eq!(terms(&mut cluster, nodes), before, "there was an election");

        // Its shard elects a leader, and its replicas are rebuilt elsewhere, which takes several maps.
        cluster.kill(1);
        let unsafe_recovery = usual(&listen(&mut cluster, nodes, 9_000));
        let map = cluster.node(2).map().unwrap().clone();
        assert!(map.groups().all(|group| !map.replicas(group).contains(&1)));
        assert!((3..=nodes).all(|node| cluster.node(node).map().unwrap().epoch + 1 >= map.epoch));
        println!("{nodes} nodes, bytes and senders: {idle:?} in 3 s at rest, {unsafe_recovery:?} in 9 s of a repair");
        [idle, unsafe_recovery]
    });
    // Two others for each of its three groups, the meta group, a node that it asks for timestamps, and a move.
    for ((small_bytes, _), (large_bytes, large_senders)) in small.into_iter().zip(large) {
        assert!(large_bytes < small_bytes * 5 / 4 && large_senders <= 3 * 2 + 3 + 2, "{small:?} against {large:?}");
    }
}

/// How long it takes until every group has a leader that serves.
fn await_leaders(cluster: &mut Cluster, groups: impl Iterator<Item = GroupId>) -> u64 {
    let mut leaderless = BTreeSet::from_iter(groups);
    cluster.events.clear();
    cluster.wait_for(5_000, |cluster| {
        for (_, event) in cluster.events.drain(..) {
            if let Event::Leading { group, .. } = event {
                leaderless.remove(&group);
            }
        }
        leaderless.is_empty()
    })
}

#[test]
fn a_large_cluster_has_all_its_leaders_on_time_after_a_lost_zone_and_a_restart() {
    let nodes = std::env::var("NODES").map_or(72, |_| large());
    let (zone, shards) = (|id| format!("z{}", id % 3), default_shards(nodes as usize));
    let mut cluster = settle(Cluster::unborn(7, nodes, |_| {}).founded_in(zone, 7, shards, 600_000));
    let map = cluster.node(1).map().unwrap().clone();
    let is_lost = |id: &NodeId| zone(*id) == zone(map.meta[0]);
    let orphans = Vec::from_iter(map.groups().filter(|&group| is_lost(&map.replicas(group)[0])));
    (1..=nodes).filter(is_lost).for_each(|id| cluster.kill(id));
    let failover = await_leaders(&mut cluster, orphans.iter().copied());

    (1..=nodes).for_each(|id| cluster.kill(id));
    (1..=nodes).for_each(|id| cluster.start(id));
    let restart = await_leaders(&mut cluster, map.groups());
    println!("{nodes} nodes: {} elections in {failover} ms, and a restart in {restart} ms", orphans.len());
    assert!(failover.max(restart) < 700);
}

#[test]
fn the_oracle_is_asked_by_a_bounded_number_of_nodes() {
    for (nodes, most_hops) in [(183, 2), (large().max(270), 4)] {
        let mut cluster = settled(nodes);
        let asked = |cluster: &mut Cluster| {
            Vec::from_iter((1..=nodes).map(|it| cluster.node(it).status().traffic.oracle_requests))
        };
        let hops = (1..=nodes).step_by(7).map(|node| {
            cluster.pass(5);
            let call = cluster.send(node, META, Request::Timestamp);
            cluster.wait_for(100, |cluster| cluster.replies.contains_key(&call)) - 1
        });
        // One that meets a shard's own request waits for that to come back.
        let mut hops = Vec::from_iter(hops);
        hops.sort_unstable();
        assert_eq!(hops[hops.len() * 3 / 4], most_hops, "{hops:?}");

        // A node that has not asked for long has yet to try the link to its combiner.
        (1..=nodes).for_each(|node| _ = cluster.send(node, META, Request::Timestamp));
        cluster.pass(50);
        let before = asked(&mut cluster);
        for _ in 0..200 {
            (1..=nodes).for_each(|node| _ = cluster.send(node, META, Request::Timestamp));
            cluster.step();
        }
        let requests = Vec::from_iter(asked(&mut cluster).iter().zip(before).map(|(now, before)| now - before));
        println!("{nodes} nodes: {} requests to the oracle in 200 ms", requests.iter().sum::<u64>());
        assert!(requests.iter().filter(|&&requests| requests > 0).count() <= if most_hops == 2 { 183 } else { 64 + 3 });
    }
}

#[test]
fn a_node_gets_its_timestamp_although_its_combiner_is_dead() {
    let mut cluster = Cluster::unborn(7, 100, |tuning| tuning.oracle_askers = 64).founded(7, 99, 600_000);
    cluster.pass(3_000);
    let asker = (65..=100).rfind(|&node| cluster.replica(node, META).is_none()).unwrap();
    let meta = cluster.node(asker).map().unwrap().meta.clone();
    cluster.cuts = (1..=100).filter(|node| !meta.contains(node)).map(|node| (asker, node)).collect();
    let call = cluster.send(asker, META, Request::Timestamp);
    cluster.wait_for(300, |cluster| matches!(cluster.replies.get(&call), Some(Response::Timestamp(_))));
}

#[test]
fn the_moves_of_a_large_cluster_share_a_map_each_second() {
    let mut cluster = Cluster::with_nodes(7, 8, 40);
    cluster.tuning.mesh_nodes = 0;
    for node in 1..=8 {
        cluster.kill(node);
        cluster.start(node);
        // So that their timers are out of step.
        cluster.pass(37);
    }
    cluster.pass(1_000);
    cluster.events.clear();
    assert_eq!(cluster.command(3, Command::Drain { node: 1 }), Some(Response::Done));
    let took = cluster.wait_for(20_000, |it| it.node(8).map().unwrap().shards.iter().all(|shard| !shard.contains(&1)));
    let maps = cluster.events.iter().filter(|it| matches!(it, (8, Event::Map { .. }))).count() as u64;
    println!("{maps} maps in {took} ms");
    assert!(maps <= 2 + took / 1_000);
}
