//! Known issues of disks that hang or run low. Each first shows that all is well without its trigger.

use crate::cluster::Cluster;
use leasehold_proto::*;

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
