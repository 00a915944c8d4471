//! A node whose disk hangs still answers. It is replaced all the same, and holds up no other node's repair.

use crate::cluster::{Cluster, SHARD};
use leasehold_proto::*;

fn held(cluster: &mut Cluster, node: NodeId) -> usize {
    let map = cluster.node(1).map().unwrap();
    map.groups().filter(|&group| map.replicas(group).contains(&node)).count()
}

fn add_node_through_first(cluster: &mut Cluster) {
    let address = cluster.add_host();
    assert_eq!(cluster.command(1, Command::AddNode { address, zone: String::new() }), Some(Response::Done));
}

fn with_a_spare() -> Cluster {
    let mut cluster = Cluster::new(1);
    cluster.add_node();
    cluster.wait_for(20_000, |cluster| held(cluster, 4) > 0 && cluster.node(1).map().unwrap().moves.is_empty());
    cluster.pass(3_000);
    cluster
}

/// Node 3 is dead, so that its replicas are due on the next node that is added.
fn one_short(shards: u32) -> Cluster {
    let mut cluster = Cluster::with_shards(1, shards);
    cluster.kill(3);
    cluster.pass(1_000);
    cluster
}

#[test]
fn a_dead_nodes_replicas_are_rebuilt_although_another_nodes_disk_hangs() {
    let mut cluster = one_short(6);
    for _ in 4..=5 {
        add_node_through_first(&mut cluster);
        cluster.pass(200);
        cluster.host(4).log_stalled = true;
    }
    cluster.wait_for(30_000, |cluster| [3, 4, 5].map(|node| held(cluster, node)) == [0, 0, 7]);
}

#[test]
fn a_hung_disk_is_reported_and_replaced_like_a_dead_node_and_gets_replicas_again_once_it_works() {
    let mut cluster = with_a_spare();
    let hung = cluster.node(1).map().unwrap().replicas(SHARD).iter().copied().max().unwrap();
    let leader = cluster.leader(SHARD).unwrap();
    cluster.host(hung).log_stalled = true;
    assert!(cluster.put(leader, "seat"));
    cluster.pass(4_000);
    assert_eq!(cluster.node(hung).status().disk_hung_secs.0, 0);
    cluster.pass(3_000);
    assert!(cluster.node(hung).status().disk_hung_secs.0 >= 5 && held(&mut cluster, hung) > 0);
    cluster.wait_for(10_000, |cluster| held(cluster, hung) == 0);

    cluster.host(hung).log_stalled = false;
    cluster.wait_for(10_000, |cluster| held(cluster, hung) > 0);
    assert_eq!(cluster.node(hung).status().disk_hung_secs.0, 0);
}

#[test]
fn a_move_between_two_other_nodes_ends_although_a_members_disk_hangs() {
    let mut cluster = Cluster::new(1);
    cluster.host(2).log_stalled = true;
    (4..=5).for_each(|_| add_node_through_first(&mut cluster));
    assert_eq!(cluster.command(1, Command::Drain { node: 3 }), Some(Response::Done));
    cluster.wait_for(30_000, |cluster| held(cluster, 2) + held(cluster, 3) == 0);
}

#[test]
fn disks_that_hang_together_are_not_replaced() {
    let mut cluster = with_a_spare();
    let before = cluster.node(1).map().unwrap().clone();
    let (leader, write) = (cluster.leader(SHARD).unwrap(), cluster.writing("seat"));
    (1..=4).for_each(|id| cluster.host(id).log_stalled = true);
    cluster.send(leader, SHARD, write);
    cluster.pass(20_000);
    (1..=3).for_each(|id| cluster.host(id).log_stalled = false);
    cluster.pass(2_500);
    cluster.host(4).log_stalled = false;
    cluster.pass(5_000);
    assert_eq!(cluster.node(1).map(), Some(&before));
}

/// Node 4's log works, so it does not know that anything hangs.
#[test]
fn a_move_that_makes_no_progress_is_called_off_and_another_node_gets_the_replica() {
    let mut cluster = one_short(1);
    assert!((0..200).all(|row| cluster.put(1, &format!("row/{row}"))));
    add_node_through_first(&mut cluster);
    cluster.host(4).disk.medium().stores_stalled = true;
    let is_moving_to = |cluster: &mut Cluster, node| {
        cluster.node(1).map().unwrap().moves.iter().any(|it| (it.group, it.from, it.to) == (SHARD, 3, node))
    };
    cluster.wait_for(10_000, |cluster| is_moving_to(cluster, 4));
    add_node_through_first(&mut cluster);
    cluster.pass(20_000);
    assert!(is_moving_to(&mut cluster, 4));
    cluster.wait_for(20_000, |cluster| cluster.replica(1, SHARD).is_some_and(|it| it.voters.contains(&5)));
}
