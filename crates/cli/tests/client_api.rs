//! Reads, writes, limits and the examples, through the library against real processes.

#[allow(dead_code)]
#[path = "../../client/examples/best_seats.rs"]
mod best_seats;
#[allow(dead_code)]
#[path = "../../client/examples/checkout.rs"]
mod checkout;
mod client_support;
#[allow(dead_code)]
#[path = "../../client/examples/unknown_commit.rs"]
mod unknown_commit;

use client_support::{Store, some};
use leasehold::limits::*;
use leasehold::{AbortReason, Client, Error, Key, Outcome, Range, TxnOptions, Value};
use leasehold_local::Options;
use std::collections::BTreeMap;
use std::time::Duration;

#[tokio::test]
async fn a_transaction_sees_its_own_writes_and_a_snapshot_sees_none() {
    let store = Store::small().await;
    let (a, b, c) = (store.key("a", 0), store.key("b", 1), store.key("c", 2));
    store.put(&a, "old").await;
    store.put(&c, "gone").await;
    let before = store.db.snapshot().await.unwrap();

    let mut txn = store.db.begin().await.unwrap();
    assert_eq!(txn.start_ts(), None);
    txn.put(&b, "new");
    txn.delete(&c);
    assert_eq!(txn.batch_get([&c, &a, &b, &a]).await.unwrap(), [None, some("old"), some("new"), some("old")]);
    let start = txn.start_ts().unwrap();
    assert!(txn.commit().await.unwrap() > start);

    assert_eq!(before.batch_get([&b, &c]).await.unwrap(), [None, some("gone")]);
    assert_eq!((store.get(&b).await, store.get(&c).await), (some("new"), None));
    store.until(0, 0).await;
}

#[tokio::test]
async fn scans_merge_shards_and_own_writes_in_pages_of_any_size() {
    let store = Store::small().await;
    let row = |n: u32, value: &str| (Key::from(format!("row/{n:04}")), Value::from(format!("{value}{n}")));
    let mut model: BTreeMap<Key, Value> = (0..900).step_by(3).map(|n| row(n, "stored")).collect();
    let mut load = store.db.begin().await.unwrap();
    model.iter().for_each(|(key, value)| load.put(key, value));
    load.put("rox", "outside");
    load.commit().await.unwrap();

    let (mut pages, mut paged) = (store.db.snapshot().await.unwrap().pages(Range::prefix("row/"), 7), Vec::new());
    while let Some(page) = pages.next().await.unwrap() {
        paged.extend(page);
    }
    assert_eq!(paged, Vec::from_iter(model.clone()));
    let mut pages = store.db.snapshot().await.unwrap().pages_reverse("row/".., 7);
    paged.push(("rox".into(), "outside".into()));
    while let Some(page) = pages.next().await.unwrap() {
        page.into_iter().for_each(|row| assert_eq!(Some(row), paged.pop()));
    }
    assert_eq!(paged, []);

    let mut txn = store.db.begin().await.unwrap();
    for (key, value) in (0..1000).step_by(7).map(|n| row(n, "own")) {
        txn.put(&key, &value);
        model.insert(key, value);
    }
    for (key, _) in (100..500).map(|n| row(n, "")) {
        txn.delete(&key);
        model.remove(&key);
    }
    for (from, to, limit) in [(0, 9999, usize::MAX), (0, 9999, 1), (95, 700, 10), (100, 500, 5), (7, 8, 3), (5, 5, 1)] {
        let (start, end) = (row(from, "").0, row(to, "").0);
        let expected: Vec<_> = model.range(start.clone()..end.clone()).map(|(k, v)| (k.clone(), v.clone())).collect();
        let backward = txn.scan_reverse(&start..&end, limit).await.unwrap();
        assert!(backward.iter().eq(expected.iter().rev().take(limit)), "{from}..{to}");
        assert_eq!(txn.scan(start..end, limit).await.unwrap(), expected[..limit.min(expected.len())]);
    }
}

#[tokio::test]
async fn values_of_the_largest_size_are_written_locked_read_and_paged() {
    let store = Store::small().await;
    let rows: Vec<(String, Vec<u8>)> = (0..9).map(|n| (format!("big/{{x}}/{n}"), vec![n; MAX_VALUE_BYTES])).collect();
    let keys = || rows.iter().map(|(key, _)| key);
    let values: Vec<Option<Value>> = rows.iter().map(|(_, value)| Some(value.clone().into())).collect();
    let mut txn = store.db.begin().await.unwrap();
    rows.iter().for_each(|(key, value)| txn.put(key, value));
    txn.commit().await.unwrap();

    let snapshot = store.db.snapshot().await.unwrap();
    assert!(snapshot.batch_get(keys()).await.unwrap() == values);
    assert!(store.db.begin().await.unwrap().lock(keys()).await.unwrap() == values);
    let page = snapshot.scan_page(Range::prefix("big/"), 100).await.unwrap();
    assert_eq!(page.rows.len(), 4);
    assert_eq!(snapshot.scan(page.rest.unwrap(), 100).await.unwrap().len(), 5);
}

#[tokio::test]
async fn the_first_committer_wins_and_run_tries_again_with_the_key_locked() {
    let store = Store::small().await;
    let (counter, log) = (store.key("counter", 3), store.key("log", 0));
    let mut late = store.db.begin().await.unwrap();
    late.get(&counter).await.unwrap();
    store.put(&counter, "0").await;
    late.put(&counter, "lost update");
    assert_eq!(late.commit().await, Err(Error::Conflict { keys: vec![counter.clone().into()] }));

    let tasks = (0..8).map(|_| {
        let (db, counter, log) = (store.db.clone(), counter.clone(), log.clone());
        tokio::spawn(async move {
            db.run(async |mut txn| {
                let count: u32 = str::from_utf8(&txn.get(&counter).await?.unwrap()).unwrap().parse().unwrap();
                txn.put(&counter, (count + 1).to_string());
                txn.put(format!("{log}/{count}"), "");
                Ok::<_, Error>(())
            })
            .await
        })
    });
    for task in tasks.collect::<Vec<_>>() {
        task.await.unwrap().unwrap();
    }
    assert_eq!(store.get(&counter).await, some("8"));
    store.until(0, 0).await;
}

#[tokio::test]
async fn any_client_can_ask_for_an_outcome() {
    let store = Store::small().await;
    let other = store.connect(Client::builder()).await;
    let mut txn = store.db.begin().await.unwrap();
    let token = txn.token().await.unwrap();
    txn.put("a", "1");
    txn.put("b", "2");
    assert_eq!(other.outcome(token).await, Ok(Outcome::Undecided));
    let at = txn.commit().await.unwrap();
    assert_eq!(other.settle(token.to_string().parse().unwrap()).await, Ok(Outcome::Committed(at)));

    let mut txn = store.db.begin().await.unwrap();
    txn.lock(["a"]).await.unwrap();
    let token = txn.token().await.unwrap();
    assert_eq!(other.settle(token).await, Ok(Outcome::RolledBack(AbortReason::Requested)));
    assert_eq!(txn.commit().await, Err(Error::RolledBack(AbortReason::Requested)));
}

#[tokio::test]
async fn a_live_snapshot_outlasts_the_history_window() {
    let store = Store::start(|options| Options { nodes: 1, history: Some(Duration::from_secs(2)), ..options }).await;
    store.put("row", "old").await;
    let snapshot = store.db.snapshot().await.unwrap();
    store.put("row", "new").await;
    tokio::time::sleep(Duration::from_secs(6)).await;
    assert_eq!(snapshot.get("row").await, Ok(some("old")));
}

#[tokio::test]
async fn bad_input_is_refused_before_anything_is_sent() {
    let store = Store::small().await;
    let invalid = |error: Option<Error>| assert!(matches!(error, Some(Error::Invalid(_))), "{error:?}");
    let (long_key, long_value) = (vec![b'k'; MAX_KEY_BYTES + 1], vec![0; MAX_VALUE_BYTES + 1]);
    let sent = store.db.stats().messages;

    invalid(store.db.begin_with(TxnOptions::default().lease(Duration::from_secs(1))).await.err());
    invalid(store.db.begin_with(TxnOptions::default().name("n".repeat(MAX_NAME_BYTES + 1))).await.err());
    invalid("not a token".parse::<leasehold::Token>().err());
    let mut txn = store.db.begin().await.unwrap();
    invalid(txn.get("").await.err());
    invalid(txn.lock([&long_key]).await.err());
    invalid(txn.lock((0..=MAX_LOCKS).map(|n| n.to_string())).await.err());
    invalid(txn.try_put("key", &long_value).err());
    let mut large = store.db.begin().await.unwrap();
    invalid((0..64).try_for_each(|n| large.try_put([n], &long_value[1..])).err());
    let mut spoiled = store.db.begin().await.unwrap();
    spoiled.put(&long_key, "too long");
    spoiled.put("fine", "must not be written alone");
    invalid(spoiled.commit().await.err());
    assert_eq!(store.db.stats().messages, sent);

    txn.put(&long_key[1..], "the longest key");
    txn.commit().await.unwrap();
    assert_eq!(store.db.snapshot().await.unwrap().scan(.., 10).await.unwrap().len(), 1);
}

#[tokio::test]
async fn connecting_to_nothing_or_to_a_stranger_says_so() {
    let stranger = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = stranger.local_addr().unwrap().to_string();
    let answer = async {
        let (mut socket, _) = stranger.accept().await.unwrap();
        tokio::io::AsyncWriteExt::write_all(&mut socket, b"HTTP/1.1 400 Bad Request\r\n\r\n").await.unwrap();
        socket
    };
    let (connected, _socket) = tokio::join!(Client::connect([&address]), answer);
    assert!(connected.unwrap_err().to_string().contains("not a Leasehold node"));
    assert_eq!(Client::connect(["no port"]).await.unwrap_err().kind(), "invalid");
    assert_eq!(Client::connect([""; 0]).await.unwrap_err().kind(), "invalid");
}

#[tokio::test]
async fn the_examples_do_what_they_say() {
    use checkout::{Sale, checkout};
    let Store { db, .. } = &Store::small().await;
    let spawned = db.clone();
    assert_eq!(
        tokio::spawn(async move { checkout(&spawned, "1", "A-17", "ann").await }).await.unwrap(),
        Ok(Sale::Sold)
    );
    assert_eq!(checkout(db, "1", "A-17", "ann").await, Ok(Sale::AlreadyDone));
    assert_eq!(checkout(db, "2", "A-17", "bob").await, Ok(Sale::SeatTaken));
    // His order has been refunded.
    let mut returned = db.begin().await.unwrap();
    returned.delete("seat/{show42}/A-17");
    returned.commit().await.unwrap();
    assert_eq!(checkout(db, "2", "A-17", "bob").await, Ok(Sale::SeatTaken));

    let mut basket = db.begin().await.unwrap();
    basket.lock(["seat/{show43}/A-02"]).await.unwrap();
    assert_eq!(best_seats::buy_best(db, "ann", 2).await.unwrap(), ["seat/{show43}/A-01", "seat/{show43}/A-03"]);
    assert_eq!(best_seats::buy_best(db, "bob", 18).await, Ok(vec![]));

    let mut saved = String::new();
    assert_eq!(unknown_commit::book(db, "order/3", |token| saved = token).await, Ok(true));
    assert_eq!(unknown_commit::committed(db, saved.parse().unwrap()).await, Ok(true));
}

#[tokio::test]
async fn run_does_not_repeat_work_whose_commit_was_cut_short() {
    let store = Store::small().await;
    let attempts = std::cell::Cell::new(0);
    let result = store.db.run(async |mut txn| {
        attempts.set(attempts.get() + 1);
        let changed = format!("b{}", attempts.get());
        txn.get(&changed).await?;
        store.put(&changed, "new").await;
        assert!(matches!(txn.lock([changed]).await, Err(Error::Conflict { .. })));
        txn.put("a", "1");
        tokio::select! {
            biased;
            _ = txn.commit_in_place() => unreachable!("a commit takes a round trip"),
            () = std::future::ready(()) => Err::<(), _>(Error::Deadlock),
        }
    });
    let result = result.await;
    assert!(matches!((&result, attempts.get()), (Err(Error::Unknown { .. }), 1)), "{result:?}");
}

#[tokio::test]
async fn serializable_buyers_keep_a_ticket_limit_with_no_guard() {
    let store = Store::small().await;
    let mut buyers = tokio::task::JoinSet::new();
    for (buyer, db) in std::iter::repeat_n(store.db.clone(), 12).enumerate() {
        buyers.spawn(async move {
            loop {
                let mut txn = db.begin_with(TxnOptions::default().serializable()).await.unwrap();
                if txn.scan(Range::prefix("ticket/"), 100).await.unwrap().len() < 4 {
                    txn.put(format!("ticket/{buyer}"), "ann");
                }
                match txn.commit().await {
                    Err(Error::Conflict { .. }) => {}
                    result => break result.unwrap(),
                }
            }
        });
    }
    buyers.join_all().await;
    assert_eq!(store.db.snapshot().await.unwrap().scan(.., 100).await.unwrap().len(), 4);
}
