//! One client under many threads.

mod client_support;

use client_support::{Store, some};
use leasehold::Error;
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::task::JoinSet;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn tasks_that_write_cancel_and_drop_each_get_their_own_answers() {
    let store = Store::small().await;
    let tasks = (0..64).map(|task| {
        let (db, key) = (store.db.clone(), format!("count/{task}"));
        async move {
            for round in 0..20 {
                let mut txn = db.begin().await?;
                _ = tokio::time::timeout(Duration::ZERO, txn.get("cancelled")).await;
                let last = (round > 0).then(|| format!("{task}.{}", round - 1).into());
                assert_eq!(txn.lock([&key]).await?, [last]);
                txn.put(&key, format!("{task}.{round}"));
                txn.commit().await?;
                db.begin().await?.lock([&key]).await?;
            }
            Ok::<_, Error>(())
        }
    });
    JoinSet::from_iter(tasks).join_all().await.into_iter().for_each(Result::unwrap);
    store.until(0, 0).await;
}

/// A `begin` sends nothing, so even a slow machine makes far more of them than one coordinator is meant for.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn only_a_very_busy_client_uses_a_second_coordinator() {
    let store = Store::small().await;
    let coordinators = async || {
        let mut seen = BTreeSet::new();
        for seat in ["a", "b", "c", "d"] {
            let mut txn = store.db.begin().await.unwrap();
            txn.lock([seat]).await.unwrap();
            seen.insert(txn.identity().unwrap().id.coordinator);
            txn.put(seat, "sold");
            txn.commit().await.unwrap();
            assert_eq!(store.get(seat).await, some("sold"));
            drop(store.db.begin().await);
            drop(store.db.begin().await);
        }
        seen.len()
    };
    assert_eq!(coordinators().await, 1);
    let mut tries = 0;
    while coordinators().await == 1 {
        tries += 1;
        assert!(tries < 100);
        for _ in 0..10_000 {
            drop(store.db.begin().await);
        }
    }
}
