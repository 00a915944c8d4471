//! A follower must hold whatever its leader grants.

use crate::cluster::{Cluster, SHARD};
use leasehold_proto::*;
use leasehold_shard::LockBudget;

/// How many transactions of 200 KB the coordinator gets, up to 100.
fn fill(cluster: &mut Cluster, coordinator: u64) -> usize {
    let is_granted = |number| {
        let key = |n| Key::from(format!("{coordinator}/{number}/{n:04000}"));
        let lock = Lock {
            txn: Txn { id: TxnId { coordinator, number }, primary: SHARD, lease_ms: 60_000 },
            seq: 1,
            open: Some(Open { reading: cluster.reading, ..Open::default() }),
            start_ts: Timestamp::NONE,
            pinned: Pinned::No,
            keys: (0..50).map(|n| (key(n), Expect::Any)).collect(),
            wait: Wait::No,
            yielding: false,
            terms: Terms::default(),
        };
        match cluster.call(1, SHARD, Request::Lock(lock)) {
            Some(Response::Granted(_)) => true,
            Some(Response::LockMemoryFull) => false,
            other => panic!("{other:?}"),
        }
    };
    (1..=100).map(is_granted).take_while(|&granted| granted).count()
}

#[test]
fn a_leader_grants_no_more_than_its_followers_have_room_for() {
    let mut cluster = Cluster::new(1);
    (cluster.tuning.lock_table.budget, cluster.tuning.checkpoint_bytes) = (LockBudget::new(20 << 20), 1 << 30);
    cluster.kill(3);
    cluster.start(3);
    cluster.pass(1_000);
    cluster.has(1, "seat");
    let granted = fill(&mut cluster, 1);
    assert!((20..40).contains(&granted), "{granted}");

    cluster.kill(3);
    cluster.pass(2_100);
    cluster.has(1, "seat");
    assert_eq!(fill(&mut cluster, 2), 100, "a silent follower holds nobody back");
}

#[test]
fn a_large_table_is_checkpointed_after_more_log() {
    let mut cluster = Cluster::new(1);
    let restart = |cluster: &mut Cluster, node, checkpoint_bytes| {
        cluster.tuning.checkpoint_bytes = checkpoint_bytes;
        cluster.kill(node);
        cluster.start(node);
        cluster.pass(3_000);
    };
    let checkpoints = |cluster: &mut Cluster, name: char| {
        restart(cluster, 3, 4_000);
        let after_each = (0..120).map(|row| {
            assert!(cluster.put(cluster.leader(SHARD).unwrap(), &format!("{name}{row:0200}")));
            cluster.pass(20);
            cluster.replica(3, SHARD).unwrap().checkpointed
        });
        std::collections::BTreeSet::from_iter(after_each.skip(10)).len() - 1
    };
    let usual = checkpoints(&mut cluster, 'a');
    (1..=3).for_each(|node| restart(&mut cluster, node, 1 << 30));
    cluster.wait_for(60_000, |cluster| cluster.leader(SHARD) == Some(1));
    cluster.has(1, "seat");
    assert_eq!([77, 78].map(|coordinator| fill(&mut cluster, coordinator)), [100; 2]);
    let large = checkpoints(&mut cluster, 'b');
    assert!(large > 0 && 2 * large <= usual, "{large} against {usual}");
}
