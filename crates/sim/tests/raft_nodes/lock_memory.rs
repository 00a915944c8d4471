//! A follower must hold whatever its leader grants.

use crate::cluster::{Cluster, SHARD};
use leasehold_core::shard::LockBudget;
use leasehold_proto::*;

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
