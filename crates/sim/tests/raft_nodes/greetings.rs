//! Nodes that share no group do not greet each other.

use crate::cluster::{Cluster, SHARD};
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
