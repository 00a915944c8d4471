//! A follower whose disk has no room left.

use crate::cluster::{Cluster, SHARD};
use leasehold_proto::Room;

#[test]
fn it_takes_no_entries_but_collects_its_history_and_later_catches_up() {
    let mut cluster = Cluster::with_history(1, 3, 1, 5_000);
    assert!((0..20).all(|row| cluster.put(1, &format!("row/{row}"))));
    cluster.host(3).disk.medium().filled.push(Room::Exhausted);
    cluster.pass(300);
    let last_index = |cluster: &Cluster, node| cluster.replica(node, SHARD).unwrap().last_index;
    let stopped_at = last_index(&cluster, 3);
    assert!(cluster.put(1, "late") && cluster.host(3).disk.medium().verdicts(SHARD) >= 20);

    cluster.wait_for(60_000, |cluster| cluster.host(3).disk.medium().verdicts(SHARD) == 0);
    assert_eq!(last_index(&cluster, 3), stopped_at);

    let end = last_index(&cluster, 1);
    cluster.host(3).disk.medium().filled.clear();
    cluster.wait_for(1_000, |cluster| last_index(cluster, 3) >= end);
}
