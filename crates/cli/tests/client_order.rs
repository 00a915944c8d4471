//! One process's commits are in order.

mod client_support;

use client_support::{SHARDS, Store};
use leasehold::{Client, Timestamp};
use std::time::Duration;

/// A hold's timestamps are from before the commits that it must follow.
#[tokio::test]
async fn commits_are_in_order_although_the_process_has_no_client_between_them() {
    let Store { cluster, db, .. } = &mut Store::small().await;
    let mut holds = Vec::new();
    for number in 0..25 * SHARDS {
        let mut txn = db.begin().await.unwrap();
        txn.put(format!("seat/{number}"), "sold");
        holds.push(txn.detach(Duration::from_secs(600)).await.unwrap());
    }
    let elsewhere = Store::small().await;
    std::mem::replace(db, elsewhere.db.clone()).close().await;
    let mut last = Timestamp::NONE;
    for hold in holds {
        let db = Client::connect(cluster.endpoints()).await.unwrap();
        let at = db.resume(hold).await.unwrap().commit().await.unwrap();
        assert!(last < at, "{at} was committed after {last}");
        last = at;
        db.close().await;
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}
