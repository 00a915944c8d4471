//! Nodes that share no group do not greet each other.

use crate::cluster::{Cluster, SHARD};
use leasehold_node::Event;
use leasehold_proto::*;

#[test]
fn an_idle_node_learns_the_leaders_with_a_few_messages_however_many_nodes_there_are() {
    let mut cluster = Cluster::new(11);
    (0..20).for_each(|_| cluster.add_node());
    cluster.pass(20_000);
    let map = cluster.node(3).map().unwrap().clone();
    let idle = (1..=23).find(|id| map.groups().all(|group| !map.replicas(group).contains(id))).unwrap();
    let leader = cluster.leader(SHARD).unwrap();
    assert!(!map.meta.contains(&leader));

    let before = cluster.node(idle).status().traffic.peer_messages_sent;
    cluster.pass(10_000);
    assert!(cluster.node(idle).status().traffic.peer_messages_sent - before <= 30);
    let hint = cluster.call(idle, SHARD, Request::Probe);
    assert_eq!(hint, Some(Response::Leader { leader: Some(leader), epoch: map.epoch }));
}

/// A move to node 7 is called off and made again. The node hears of neither until it has become a voter.
#[test]
fn a_late_map_from_between_two_moves_takes_no_voters_replica_away() {
    let mut cluster = Cluster::with_nodes(31, 6, 1);
    cluster.pass(2_000);
    cluster.add_node();
    assert_eq!(cluster.command(3, Command::Drain { node: 2 }), Some(Response::Done));
    cluster.wait_for(5_000, |cluster| cluster.replica(7, SHARD).is_some());

    let mut late = Vec::new();
    let mut without_maps = |cluster: &mut Cluster, done: fn(&mut Cluster) -> bool| {
        cluster.wait_for(20_000, |cluster| {
            late.extend(cluster.in_flight.extract_if(.., |it| it.to == 7 && format!("{it:?}").contains("Map")));
            done(cluster)
        })
    };
    cluster.cuts = (1..=6).flat_map(|node| [(node, 7), (7, node)]).collect();
    without_maps(&mut cluster, |cluster| cluster.node(1).map().unwrap().moves[0].from == 7);
    cluster.cuts.clear();
    without_maps(&mut cluster, |cluster| cluster.replica(1, SHARD).unwrap().voters == [1, 3, 7]);

    cluster.in_flight.extend(late);
    cluster.pass(1_000);
    let is_dropped = |(node, event): &(NodeId, Event)| *node == 7 && event.to_string().contains("has moved");
    assert!(!cluster.events.iter().any(is_dropped), "{:#?}", cluster.events);
    assert!(cluster.put(7, "row"));
}

#[test]
fn an_empty_node_rejoins_its_cluster_though_a_machine_of_an_earlier_one_dials_it() {
    for delay in (0..1_000).step_by(100) {
        let (mut old, mut new) = (Cluster::new(41), Cluster::new(42));
        [1, 2].into_iter().for_each(|id| old.kill(id));
        old.pass(5_000 + delay);
        new.pass(2_000);
        new.wipe(1);
        new.wait_for(5_000, |new| {
            old.step();
            new.in_flight.extend(old.in_flight.iter().filter(|message| message.to == 1).cloned());
            new.node(1).identity().is_some()
        });
        assert_eq!(new.node(1).identity(), Some((43, 1)));
    }
}
