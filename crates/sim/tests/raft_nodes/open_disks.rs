//! Known issues of disks that hang or run low. Each first shows that all is well without its trigger.

use crate::cluster::{Cluster, SHARD};
use leasehold_proto::*;

/// journal/bugs/memory-is-bounded-for-each-replica.md. All shards together get the same number of commits.
#[test]
#[should_panic(expected = "its memory grows with its shards")]
fn a_node_whose_disk_hangs_keeps_no_more_log_in_memory_for_having_more_shards() {
    let [one, six] = [1, 6].map(|shards| {
        let mut cluster = Cluster::unborn(1, 3, |tuning| tuning.max_cached_bytes = 20_000).founded(1, shards, 600_000);
        cluster.pass(1_000);
        let logged =
            |cluster: &Cluster, id| (0..shards).map(|it| cluster.replica(id, it).unwrap().last_index).sum::<u64>();
        cluster.host(3).log_stalled = true;
        cluster.pass(1_000);
        let before = logged(&cluster, 3);
        for row in 0..1_200 {
            let key = format!("row/{row}");
            let (shard, Request::Commit(mut commit)) =
                (cluster.node(1).map().unwrap().shard_of(key.as_bytes()), cluster.writing(&key))
            else {
                unreachable!()
            };
            commit.txn.primary = shard;
            cluster.send(1, shard, Request::Commit(commit));
            cluster.step();
        }
        assert!(logged(&cluster, 1) > before + 500, "{} {before}", logged(&cluster, 1));
        logged(&cluster, 3) - before
    });
    assert!((50..200).contains(&one), "{one}");
    assert!(six < 2 * one, "its memory grows with its shards: {six} entries for {one}");
}

/// journal/bugs/hung-disk-stops-rebuilds.md. Node 5 is healthy and empty.
#[test]
#[should_panic(expected = "the replicas stay missing")]
fn a_dead_nodes_replicas_are_rebuilt_although_another_nodes_disk_hangs() {
    let are_rebuilt = |hangs| {
        let mut cluster = Cluster::with_shards(1, 6);
        cluster.kill(3);
        cluster.pass(1_000);
        for _ in 4..=5 {
            let address = cluster.add_host();
            assert_eq!(cluster.command(1, Command::AddNode { address, zone: String::new() }), Some(Response::Done));
            cluster.pass(200);
            cluster.host(4).log_stalled = hangs;
        }
        (0..30).any(|_| {
            cluster.pass(1_000);
            let map = cluster.node(1).map().unwrap();
            map.groups().all(|group| !map.replicas(group).contains(&3))
        })
    };
    assert!(are_rebuilt(false));
    assert!(are_rebuilt(true), "the replicas stay missing");
}

/// journal/bugs/log-fills-a-low-disk.md
#[test]
#[should_panic(expected = "the log grows")]
fn a_low_disk_trims_the_log_of_a_dead_peer_although_its_scrub_is_slow() {
    let [quick, slow] = [false, true].map(|is_slow| {
        let mut cluster = Cluster::new(1);
        cluster.kill(3);
        cluster.pass(1_000);
        let leader = cluster.leader(SHARD).unwrap();
        cluster.host(leader).disk.medium().filled.push(FreeSpace::Low);
        cluster.host(leader).disk.medium().scrubs_stalled = is_slow;
        assert!((0..1_000).all(|row| cluster.put(leader, &format!("row/{row}"))));
        cluster.replica(leader, SHARD).map(|it| it.last_index - it.first_index).unwrap()
    });
    assert!(quick < 300, "{quick}");
    assert!(slow < 300, "the log grows, to {slow} entries");
}
