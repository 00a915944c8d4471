//! Detached transactions and lists of held keys, through the library against real processes.

mod client_support;
#[allow(dead_code)]
#[path = "../../client/examples/webhook_checkout.rs"]
mod webhook_checkout;

use client_support::Store;
use leasehold::{Error, Range, TxnOptions};
use std::sync::Arc;
use std::task::{Context, Poll, Wake};
use std::time::Duration;

const MINUTE: Duration = Duration::from_secs(60);

#[tokio::test]
async fn the_webhook_example_sells_the_seat_once() {
    let store = Store::small().await;
    let handle = webhook_checkout::start_checkout(&store.db, "seat", "ann").await.unwrap().to_string();
    assert_eq!(webhook_checkout::payment_confirmed(&store.db, &handle).await, Ok("bought"));
    assert_eq!(webhook_checkout::payment_confirmed(&store.db, &handle).await, Ok("handled by another request"));
    assert_eq!(store.db.snapshot().await.unwrap().get("seat").await.unwrap().unwrap(), "ann");
}

#[tokio::test]
async fn a_paid_hold_outlives_its_resumers_and_nobody_gets_in_the_way_of_its_commit() {
    let store = Store::small().await;
    let mut ann = store.db.begin_with(TxnOptions::default().lease(Duration::from_secs(2))).await.unwrap();
    ann.lock(["seat"]).await.unwrap();
    ["seat", "last-seen"].iter().for_each(|key| ann.put(key, "ann"));
    ann.add("merchant", 50);
    let handle = ann.detach(MINUTE).await.unwrap();
    for key in ["last-seen", "merchant"] {
        assert!(matches!(store.db.begin().await.unwrap().lock([key]).no_wait().await, Err(Error::Locked { .. })));
    }

    let resume = async || loop {
        match store.db.resume(handle).await {
            Err(error) if error.is_transient() => tokio::time::sleep(Duration::from_millis(50)).await,
            resumed => return resumed.unwrap(),
        }
    };
    drop(resume().await);
    let mut paused = resume().await;
    paused.put("seat", "paused");
    paused.freeze();
    let next = resume().await;
    paused.thaw();
    assert!(matches!(paused.commit().await, Err(Error::Unavailable(_))), "the card must not be refunded");
    next.commit().await.unwrap();
    let rows = store.db.snapshot().await.unwrap().batch_get(["seat", "last-seen", "merchant"]).await.unwrap();
    assert_eq!(rows, ["ann", "ann", "50"].map(|value| Some(value.into())));
}

#[tokio::test]
async fn a_large_transaction_is_handed_on_twice_with_its_reads_and_its_old_owners_can_do_nothing() {
    let store = Store::small().await;
    let rows: Vec<_> = (0..6u8).map(|row| (format!("row/{row}"), vec![row; 900 << 10])).collect();
    let mut first = store.db.begin().await.unwrap();
    first.get("price").await.unwrap();
    rows.iter().for_each(|(key, value)| first.put(key, value));
    assert!(matches!(first.detach(25 * 60 * MINUTE).await, Err(Error::Invalid(_))));
    let old = first.detach(MINUTE).await.unwrap();
    assert_eq!((first.lock(["seat"]).await, first.try_put("a", "b")), (Err(Error::Detached), Err(Error::Detached)));

    let mut second = store.db.resume(old).await.unwrap();
    second.lock(["seat"]).await.unwrap();
    let new = second.next_handle().unwrap();
    assert_eq!(second.detach(MINUTE).await, Ok(new));
    assert_eq!((first.commit().await, second.rollback().await), (Err(Error::Detached), Err(Error::Detached)));
    assert_eq!(store.db.resume(old).await.err(), Some(Error::HandleReplaced));

    store.put("price", "dearer").await;
    store.put("counter", "1").await;
    let mut third = store.db.resume(new).await.unwrap();
    third.put("price", "as quoted");
    assert_eq!(third.commit().await, Err(Error::StaleWrite { key: "price".into() }), "it has read the old price");
    let mut third = store.db.resume(new).await.unwrap();
    assert_eq!(third.lock(["counter"]).await, Ok(vec![Some("1".into())]));
    assert_eq!(third.get("price").await, Ok(Some("dearer".into())));
    let at = third.commit().await.unwrap();
    assert_eq!(store.db.resume(old).await.err(), Some(Error::HandleReplaced));
    assert!(!Error::HandleReplaced.is_retry_safe(), "the hold has committed");
    assert_eq!(store.db.resume(new).await.err(), Some(Error::Committed { at }));
    let stored = store.db.snapshot().await.unwrap().scan(Range::prefix("row/"), 10).await.unwrap();
    assert!(stored.iter().map(|(_, value)| value).eq(rows.iter().map(|(_, value)| value)));
}

/// journal/bugs/lone-hold-within-limits-refused.md.
#[tokio::test]
#[should_panic(expected = "it is refused")]
async fn a_lone_hold_of_long_keys_fits_a_node_of_the_least_size() {
    let node_args = vec!["--memory-mib=1024".to_owned()];
    let store = Store::start(|options| leasehold_local::Options { nodes: 1, node_args, ..options }).await;
    let mut basket = store.db.begin().await.unwrap();
    (0..15_000).for_each(|row| basket.put(format!("{{basket}}{row:04088}"), ""));
    basket.detach(MINUTE).await.expect("it is refused");
}

#[tokio::test]
async fn an_extended_hold_keeps_its_handle_for_up_to_a_day() {
    let (store, day) = (Store::small().await, 24 * 60 * MINUTE);
    let mut basket = store.db.begin().await.unwrap();
    basket.put("seat", "ann");
    let handle = basket.detach(15 * MINUTE).await.unwrap();
    for ttl in [Duration::ZERO, day + MINUTE, Duration::MAX] {
        assert!(matches!(store.db.extend(handle, ttl).await, Err(Error::Invalid(_))));
    }
    assert!(matches!(store.db.extend(handle.with_secret(0), day).await, Err(Error::HandleReplaced)));
    assert!((10 * MINUTE..=15 * MINUTE).contains(&store.db.extend(handle, MINUTE).await.unwrap()));
    assert!((day - MINUTE..=day).contains(&store.db.extend(handle, day).await.unwrap()));
    let at = store.db.resume(handle).await.unwrap().commit().await.unwrap();
    assert_eq!(store.db.extend(handle, day).await, Err(Error::Committed { at }));
}

/// As a busy runtime runs it: `delay` passes between each wake-up and the next poll.
async fn polled_late<T>(call: impl Future<Output = T>, delay: Duration) -> T {
    struct Woken(tokio::sync::Notify);
    impl Wake for Woken {
        fn wake(self: Arc<Self>) {
            self.0.notify_one();
        }
    }
    let (mut call, woken) = (std::pin::pin!(call), Arc::new(Woken(Default::default())));
    loop {
        if let Poll::Ready(answer) = call.as_mut().poll(&mut Context::from_waker(&woken.clone().into())) {
            return answer;
        }
        woken.0.notified().await;
        tokio::time::sleep(delay).await;
    }
}

#[tokio::test]
async fn no_answer_that_is_read_late_vouches_for_a_hold_that_has_run_out() {
    let (Store { db, .. }, ttl) = (&Store::small().await, Duration::from_secs(2));
    let delay = ttl + ttl / 10;
    let basket = async |seat: &str| {
        let mut basket = db.begin().await.unwrap();
        basket.lock([seat]).await.unwrap();
        basket.put(seat, "ann");
        basket
    };
    let publish = async |seat| basket(seat).await.detach_publishing(ttl, [(seat, "held")]).await;
    let (detached, published, extended, found) = tokio::join!(
        async { polled_late(basket("a").await.detach(ttl), delay).await },
        async { polled_late(basket("b").await.detach_publishing(ttl, [("b", "held")]), delay).await },
        async { polled_late(db.extend(publish("c").await?, ttl), delay).await },
        async {
            _ = publish("d").await;
            polled_late(db.find_hold("d"), delay).await.unwrap()
        },
    );
    assert!(matches!(detached, Err(Error::Unavailable(_))), "{detached:?}");
    assert!(matches!(published, Err(Error::Unknown { .. })), "{published:?}");
    assert!(extended.is_err(), "{extended:?}");
    assert_eq!(found.map_or(Duration::ZERO, |it| it.left), Duration::ZERO);
}

#[tokio::test]
async fn run_leaves_a_detached_transaction_alone_and_does_not_repeat_one_that_was_held_too_long() {
    let store = Store::small().await;
    let detach = store.db.run(async |mut txn| {
        txn.put("seat", "ann");
        txn.detach(MINUTE).await
    });
    store.db.resume(detach.await.unwrap()).await.unwrap().commit().await.unwrap();

    let (brief, attempts) = (TxnOptions::default().max_hold(Duration::from_millis(1)), std::cell::Cell::new(0));
    let slow = store.db.run_with(brief, async |mut txn| {
        attempts.set(attempts.get() + 1);
        txn.lock(["seat"]).await?;
        tokio::time::sleep(Duration::from_millis(50)).await;
        Ok::<_, Error>(())
    });
    assert_eq!((slow.await, attempts.get()), (Err(Error::RolledBack(leasehold::AbortReason::MaxHold)), 1));
}

#[tokio::test]
async fn held_lists_the_locked_keys_of_a_range_as_they_come_and_go() {
    let store = Store::small().await;
    for show in ["seat/{show}/", "seat/untagged/"] {
        let seats: Vec<_> = (0..20_000).map(|seat| format!("{show}{seat:05}")).collect();
        let (mut ann, mut bob) = (store.db.begin().await.unwrap(), store.db.begin().await.unwrap());
        ann.lock(&seats[10..]).await.unwrap();
        assert!(store.db.held(Range::prefix(show), usize::MAX).await.unwrap() == seats[10..]);
        bob.lock([&seats[3]]).await.unwrap();
        assert_eq!(store.db.held(&seats[3]..&seats[11], 9).await.unwrap(), [&seats[3], &seats[10]].map(String::as_str));
        assert_eq!(store.db.held(Range::prefix(show), 1).await.unwrap(), [&*seats[3]]);
        ann.rollback().await.unwrap();
        store.until(1, 0).await;
        assert_eq!(store.db.held(.., 9).await.unwrap(), [&*seats[3]]);
        bob.rollback().await.unwrap();
    }
}

#[tokio::test]
async fn a_shells_scan_that_shows_no_row_is_no_read_of_its_resumer() {
    let store = Store::small().await;
    let mut setup = store.db.begin().await.unwrap();
    (0..3_000).for_each(|number| setup.put(format!("order/{number:04}"), "open"));
    setup.commit().await.unwrap();
    let mut basket = store.db.begin().await.unwrap();
    basket.get("order/0000").await.unwrap();
    basket.lock(["seat"]).await.unwrap();
    let handle = basket.detach(10 * MINUTE).await.unwrap();
    let mut support = store.db.begin().await.unwrap();
    support.put("order/0000", "cancelled");
    support.commit().await.unwrap();

    let mut webhook = store.db.resume(handle).await.unwrap();
    let scan = webhook.scan_whole(Range::prefix("order/"), leasehold::proto::Order::Ascending, 20_000);
    assert_eq!(scan.await, Ok(None));
    webhook.put("order/0000", "paid");
    assert!(matches!(webhook.commit().await, Err(Error::StaleWrite { .. })));
}

/// Its client has no memory for resumes while the returned transaction lives. The second hold has `ttl` left.
async fn crowded_out(
    store: &Store,
    ttl: Duration,
) -> (leasehold::Client, leasehold::Transaction, leasehold::HoldHandle) {
    let basket = async |seat, ttl| {
        let mut txn = store.db.begin().await.unwrap();
        txn.put(seat, [7; 100_000]);
        txn.detach(ttl).await.unwrap()
    };
    let full = store.connect(leasehold::Client::builder().gateway_memory(1).timeout(Duration::from_secs(5))).await;
    let other = full.resume(basket("another seat", MINUTE).await).await.unwrap();
    (full, other, basket("seat", ttl).await)
}

#[tokio::test]
async fn a_resume_that_waits_for_memory_lets_its_repeat_commit_elsewhere() {
    let store = Store::small().await;
    let (full, _other, handle) = crowded_out(&store, MINUTE).await;
    let repeat = async {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            match store.db.resume(handle).await {
                Err(error) if error.is_transient() => {}
                resumed => return resumed.unwrap().commit().await.unwrap(),
            }
        }
    };
    let (first, _) = tokio::join!(full.resume(handle), repeat);
    assert!(matches!(first.map(drop).unwrap_err().kind(), "committed" | "already_resumed"));
}

#[tokio::test]
async fn a_resume_that_waits_for_memory_keeps_a_hold_whose_time_runs_out() {
    // With the longer ttl it first stands aside.
    for ttl in [7, 12] {
        let store = Store::small().await;
        let (full, other, handle) = crowded_out(&store, Duration::from_secs(ttl)).await;
        let leave = async {
            tokio::time::sleep(Duration::from_secs(ttl + 4)).await;
            drop(other);
        };
        tokio::join!(full.resume(handle), leave).0.unwrap().commit().await.unwrap();
    }
}
