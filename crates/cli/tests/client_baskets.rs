//! Guard keys, `lock_first` and `unlock`, through the library against real processes.

mod client_support;

use client_support::{Store, some};
use leasehold::Expect::{Absent, Any};
use leasehold::{Error, Range};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::task::JoinSet;

#[tokio::test]
async fn a_key_that_nobody_writes_keeps_a_limit_on_tickets() {
    let (store, mut tabs) = (Store::small().await, JoinSet::new());
    for tab in 0..12 {
        let db = store.db.clone();
        tabs.spawn(async move {
            db.run(async |mut txn| {
                txn.lock(["guard/ann"]).await?;
                if txn.scan(Range::prefix("ticket/ann/"), 100).await?.len() < 4 {
                    txn.put(format!("ticket/ann/{tab}"), "paid");
                }
                Ok::<_, Error>(())
            })
            .await
        });
    }
    tabs.join_all().await.into_iter().for_each(Result::unwrap);
    let snapshot = store.db.snapshot().await.unwrap();
    assert_eq!(snapshot.scan(Range::prefix("ticket/ann/"), 100).await.unwrap().len(), 4);
}

#[tokio::test]
async fn buyers_of_adjacent_seats_fill_the_row_with_one_call_each() {
    let (store, mut buyers) = (Store::small().await, JoinSet::new());
    for _ in 0..50 {
        let db = store.db.clone();
        buyers.spawn(async move {
            let seats = Vec::from_iter((0..162).map(|seat| format!("seat/{{show}}/{seat}")));
            let mut txn = db.begin().await.unwrap();
            let blocks = seats.windows(4).map(|block| block.iter().map(|seat| (seat, Absent)));
            (txn.lock_first(blocks).await.unwrap(), txn)
        });
    }
    let buyers = buyers.join_all().await;
    let blocks = Vec::from_iter(buyers.iter().filter_map(|(block, _)| *block));
    assert_eq!((blocks.len(), BTreeSet::from_iter(blocks)), (40, BTreeSet::from_iter((0..160).step_by(4))));
}

#[tokio::test]
async fn lock_first_passes_thousands_of_sold_groups_in_a_few_rounds() {
    let store = Store::small().await;
    for show in ["{show}", "untagged"] {
        let seats = Vec::from_iter((0..10_000).map(|seat| format!("seat/{show}/{seat}")));
        let mut txn = store.db.begin().await.unwrap();
        seats[..9_000].iter().step_by(3).for_each(|seat| txn.put(seat, "sold"));
        txn.commit().await.unwrap();
        let (mut txn, before) = (store.db.begin().await.unwrap(), store.db.stats().messages);
        let blocks = seats.windows(3).map(|block| block.iter().map(|seat| (seat, Absent)));
        assert_eq!(txn.lock_first(blocks).await.unwrap(), Some(8_998));
        assert!(store.db.stats().messages - before < 150);
        store.until(3, 0).await;
        let huge = [seats.iter().map(|seat| (seat, Any))];
        assert!(txn.lock_first(huge).await.unwrap_err().to_string().contains("group 0 has 10000 keys"));
        assert_eq!(txn.lock_first(Vec::<[(&str, _); 1]>::new()).await.unwrap(), None);
        txn.rollback().await.unwrap();
    }
}

#[tokio::test]
async fn a_seat_that_is_taken_out_of_a_basket_can_be_bought() {
    let store = Store::small().await;
    let seats = [0, 1, 2].map(|shard| store.key("seat", shard));
    let mut basket = store.db.begin().await.unwrap();
    basket.lock(&seats).await.unwrap();
    seats.iter().for_each(|seat| basket.put(seat, "ann"));
    basket.unlock([&seats[0]]).await.unwrap();
    let handle = basket.detach(Duration::from_secs(60)).await.unwrap();
    let mut basket = store.db.resume(handle).await.unwrap();
    basket.unlock([&seats[1]]).await.unwrap();
    let handle = basket.detach(Duration::from_secs(60)).await.unwrap();

    let mut rival = store.db.begin().await.unwrap();
    assert_eq!(rival.lock(&seats[..2]).await.unwrap(), [None, None]);
    assert_eq!(rival.lock(&seats[2..]).no_wait().await.unwrap_err().kind(), "locked");
    rival.put(&seats[1], "bob");
    rival.commit().await.unwrap();
    store.db.resume(handle).await.unwrap().commit().await.unwrap();
    let rows = store.db.snapshot().await.unwrap().batch_get(&seats).await.unwrap();
    assert_eq!(rows, [None, some("bob"), some("ann")]);
}
