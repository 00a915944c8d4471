//! One process's commits are in order.

mod client_support;

use client_support::Store;
use leasehold::{Client, Timestamp};
use leasehold_local::Options;
use std::time::Duration;

/// Without the oracle nothing else orders them, however far apart they are.
#[tokio::test]
async fn commits_are_in_order_although_the_process_has_no_client_between_them() {
    let store = Store::start(|options| Options { nodes: 5, shards: 2, replicas: 1, ..options }).await;
    let mut holds = Vec::new();
    for (number, shard) in [0, 0, 1, 1, 0].into_iter().enumerate() {
        let mut txn = store.db.begin().await.unwrap();
        txn.put(store.key(&format!("seat/{number}"), shard), "sold");
        holds.push(txn.detach(Duration::from_secs(600)).await.unwrap());
    }
    let (map, Store { mut cluster, db, _dir }) = (store.db.map(), store);
    db.close().await;
    map.meta.iter().for_each(|&node| cluster.kill(node as usize - 1));

    let mut last = Timestamp::NONE;
    for hold in holds {
        // A closed client lingers for a moment, and would remember.
        tokio::time::sleep(Duration::from_millis(100)).await;
        let db = Client::connect(cluster.endpoints()).await.unwrap();
        let at = db.resume(hold).await.unwrap().commit().await.unwrap();
        assert!(last < at, "{at} was committed after {last}");
        last = at;
        db.close().await;
    }
}
