//! A lock on a newer row moves the start timestamp, if all that was read is unchanged.

#[allow(dead_code, reason = "its main is not run")]
#[path = "../../client/examples/box_office.rs"]
mod box_office;
mod client_support;

use client_support::{Store, some};
use leasehold::limits::{MAX_READ_SET_BYTES, MAX_VALUE_BYTES};
use leasehold::{Error, Expect, Range, Transaction};
use std::time::Duration;

/// Whether `txn` can lock a row that changed after its reads.
async fn moves(store: &Store, mut txn: Transaction) -> bool {
    let before = txn.start_ts();
    store.put("counter", "new").await;
    let locked = txn.lock(["counter"]).await;
    if locked != Ok(vec![some("new")]) {
        assert_eq!((locked, txn.start_ts()), (Err(Error::Conflict { keys: vec!["counter".into()] }), before));
        store.until(0, 0).await;
    }
    txn.start_ts() > before
}

#[tokio::test]
async fn fifty_buyers_pay_once_each() {
    let store = Store::small().await;
    assert_eq!(box_office::sell(&store.db, "gala", 50, Duration::from_millis(100)).await, Ok((50, 50)));
}

#[tokio::test]
async fn a_scan_is_refreshed_as_far_as_it_read() {
    let store = Store::small().await;
    for key in ["row/2", "row/4", "row/6"] {
        store.put(key, "old").await;
    }
    let changes = [("row/7", true), ("row/5", true), ("row/35", true), ("row/4", false), ("row/1", false)];
    for (changed, harmless) in changes {
        let mut txn = store.db.begin().await.unwrap();
        txn.put("row/3", "own");
        txn.delete("row/35");
        assert_eq!(txn.scan(Range::prefix("row/"), 3).await.unwrap()[2].0, "row/4");
        store.put(changed, "new").await;
        assert_eq!(moves(&store, txn).await, harmless, "{changed}");
    }
}

#[tokio::test]
async fn each_of_many_ranges_is_refreshed() {
    let store = Store::small().await;
    for (changed, harmless) in [("elsewhere", true), ("show/39/seat", false)] {
        let mut txn = store.db.begin().await.unwrap();
        for show in 0..40 {
            txn.scan(Range::prefix(format!("show/{show}/")), 10).await.unwrap();
        }
        store.put(changed, "new").await;
        assert_eq!(moves(&store, txn).await, harmless, "{changed}");
    }
}

#[tokio::test]
async fn reading_more_than_is_remembered_pins_the_transaction() {
    let store = Store::small().await;
    let keys: Vec<_> = (0..MAX_READ_SET_BYTES / MAX_VALUE_BYTES).map(|n| format!("large/{n}")).collect();
    for key in &keys {
        store.put(key, &"x".repeat(MAX_VALUE_BYTES)).await;
    }
    for skipped in [1, 0] {
        let mut txn = store.db.begin().await.unwrap();
        for _ in 0..2 {
            txn.batch_get(&keys[skipped..]).await.unwrap();
        }
        assert_eq!(moves(&store, txn).await, skipped == 1);
    }
}

#[tokio::test]
async fn skip_locked_passes_over_newer_rows_only_if_a_read_has_changed() {
    let store = Store::small().await;
    for (changed, taken) in [("other", "job/1"), ("price", "job/2")] {
        let mut txn = store.db.begin().await.unwrap();
        txn.get("price").await.unwrap();
        store.put(changed, "new").await;
        store.put("job/1", "new").await;
        let rows = txn.skip_locked([("job/1", Expect::Any), ("job/2", Expect::Any)], 1).await.unwrap();
        assert_eq!(rows[0].0, taken);
        store.until(1, 0).await;
        txn.rollback().await.unwrap();
    }
}
