//! The change feed, through the library against real processes.

mod client_support;

use client_support::{SHARDS, Store, some};
use leasehold::{Committed, Cursor, Error, Key, Range, Since, Timestamp, Value, Watch, WatchMemory, WatchOptions};
use leasehold_local::Options;
use std::collections::BTreeMap;
use std::time::Duration;

async fn next(watch: &mut Watch) -> Committed {
    tokio::time::timeout(Duration::from_secs(60), watch.next()).await.expect("the feed is stuck").unwrap()
}

fn rows(committed: &Committed) -> Vec<(&str, Option<Value>)> {
    committed.writes.iter().map(|(key, value)| (str::from_utf8(key).unwrap(), value.clone())).collect()
}

#[tokio::test]
async fn a_snapshot_and_then_the_feed_miss_nothing_while_another_row_is_held() {
    let store = Store::small().await;
    let [a, b, count, held] = [("a", 0), ("b", 1), ("c", 2), ("held", 3)].map(|(name, shard)| store.key(name, shard));
    store.put(&a, "before").await;
    let snapshot = store.db.snapshot().await.unwrap();
    let mut holder = store.db.begin().await.unwrap();
    holder.lock([&store.key("first", 0), &held]).await.unwrap();

    let mut txn = store.db.begin().await.unwrap();
    txn.delete(&a);
    txn.put(&b, "paid");
    txn.add(&count, 5);
    let commit_ts = txn.commit().await.unwrap();
    store.put(&b, "refunded").await;

    let mut watch = store.db.watch(.., snapshot.timestamp()).await.unwrap();
    let first = next(&mut watch).await;
    assert_eq!(first.commit_ts, commit_ts);
    assert_eq!(rows(&first), [(&*a, None), (&*b, some("paid")), (&*count, some("5"))]);
    assert_eq!(watch.cursor(), first.cursor);

    let saved: Cursor = first.cursor.to_string().parse().unwrap();
    let mut resumed = store.db.watch(Range::prefix(&b), saved).await.unwrap();
    assert_eq!(rows(&next(&mut resumed).await), [(&*b, some("refunded"))]);

    let mut from_now = store.db.watch(.., Since::Now).await.unwrap();
    holder.put(&held, "sold");
    holder.commit().await.unwrap();
    assert_eq!(rows(&next(&mut from_now).await), [(&*held, some("sold"))]);
}

#[tokio::test]
async fn transactions_too_large_or_too_many_for_one_reply_come_whole_and_once_in_any_split() {
    let store = Store::small().await;
    let since = store.db.timestamp().await.unwrap();
    let mut expected = BTreeMap::new();
    let sizes = [(30_000, 10), (12, 1 << 20)].into_iter().chain(std::iter::repeat_n((2, 10), 5_000));
    let mut commits = tokio::task::JoinSet::new();
    for (number, (count, bytes)) in sizes.enumerate() {
        let write = |row| (Key::from(format!("{number}/{row:05}")), Some(Value::from(vec![row as u8; bytes])));
        let (writes, db): (Vec<_>, _) = ((0..count).map(write).collect(), store.db.clone());
        expected.insert(writes[0].0.clone(), writes.clone());
        commits.spawn(async move {
            let mut txn = db.begin().await.unwrap();
            writes.into_iter().for_each(|(key, value)| txn.put(key, value.unwrap()));
            txn.commit().await.unwrap();
        });
        if commits.len() >= 32 {
            commits.join_next().await.unwrap().unwrap();
        }
    }
    commits.join_all().await;

    let end = store.db.timestamp().await.unwrap();
    for parts in [1, 3] {
        let mut left = expected.clone();
        for part in 0..parts {
            let (mut watch, mut last) = (store.db.watch_part(.., since, part, parts).await.unwrap(), since);
            while watch.cursor().complete_through() < end {
                for Committed { commit_ts, writes, .. } in watch.next_batch().await.unwrap() {
                    assert!(commit_ts >= std::mem::replace(&mut last, commit_ts));
                    assert!(left.remove(&writes[0].0) == Some(writes));
                }
            }
        }
        assert_eq!(left.len(), 0);
    }
}

#[tokio::test]
async fn a_start_that_cannot_be_honoured_is_refused() {
    let store = Store::start(|options| Options { nodes: 1, history: Some(Duration::from_secs(1)), ..options }).await;
    let (db, old) = (&store.db, store.db.timestamp().await.unwrap());
    let first_batch = async |since: Since| db.watch(.., since).await?.next_batch().await;
    let future = Timestamp::from_tick(old.tick() + 3_600_000_000);
    assert!(matches!(first_batch(future.into()).await, Err(Error::Invalid(_))));
    let foreign = Cursor::after(db.map().cluster ^ 1, old);
    assert!(matches!(first_batch(foreign.into()).await, Err(Error::Invalid(why)) if why.contains("another cluster")));
    assert!(matches!(db.watch_part(.., old, 0, SHARDS as usize + 1).await, Err(Error::Invalid(_))));

    store.put("row", "written").await;
    while let Ok(batch) = first_batch(old.into()).await {
        assert_eq!(batch.len(), 1);
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    assert_eq!(first_batch(old.into()).await, Err(Error::TooOld));
}

/// Reads its prefix's `count` commits, whose values count up, and rests after every seventh.
async fn consume(mut watch: Watch, prefix: String, count: usize, rest: Duration) {
    for number in 0..count {
        let writes = next(&mut watch).await.writes;
        let expected = |(key, value): &(Key, Option<Value>)| {
            key.starts_with(prefix.as_bytes()) && value.as_ref().unwrap().starts_with(&number.to_be_bytes())
        };
        assert!(writes.len() == 2 && writes.iter().all(expected), "{prefix} at {number}");
        tokio::time::sleep(if number % 7 == 6 { rest } else { Duration::ZERO }).await;
    }
}

#[tokio::test]
async fn watches_that_share_a_reader_and_little_memory_each_get_their_own_commits_once() {
    const COMMITS: usize = 30;
    let store = Store::small().await;
    let (since, memory) = (store.db.timestamp().await.unwrap(), WatchMemory::new(400 << 10));
    let prefix = |range: usize| if range.is_multiple_of(2) { format!("s/{{{range}}}/") } else { format!("o/{range}/") };
    let mut consumers = tokio::task::JoinSet::new();
    for number in 0..COMMITS {
        // Newcomers catch up and join, and those that rest are let go.
        let options = WatchOptions::default().since(since).page([2_000, 50_000][number % 2]);
        let options = if number % 3 == 0 { options } else { options.memory(memory.clone()) };
        let watch = store.db.watch_with(Range::prefix(prefix(number % 5)), options).await.unwrap();
        consumers.spawn(consume(watch, prefix(number % 5), COMMITS, Duration::from_millis(50 * (number as u64 % 4))));
        let mut txn = store.db.begin().await.unwrap();
        let value = [&number.to_be_bytes()[..], &vec![0; if number == 20 { 300_000 } else { 3_000 }]].concat();
        (0..10).for_each(|row| txn.put(format!("{}{row}", prefix(row / 2)), &value));
        txn.commit().await.unwrap();
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    consumers.join_all().await;
    assert!(!memory.is_scarce());
}

#[tokio::test]
async fn many_idle_watches_make_no_more_calls_than_one() {
    let store = Store::small().await;
    let mut watches = Vec::new();
    for number in 0..100 {
        watches.push(store.db.watch(Range::prefix(format!("{number}/")), Since::Now).await.unwrap());
    }
    let mut calls_for_a_turn_of_each = async || {
        let before = store.db.stats().messages;
        futures_util::future::try_join_all(watches.iter_mut().map(Watch::next_batch)).await.unwrap();
        store.db.stats().messages - before
    };
    let mut least = u64::MAX;
    for _ in 0..6 {
        least = least.min(calls_for_a_turn_of_each().await + calls_for_a_turn_of_each().await);
    }
    assert!(least <= 5 * u64::from(SHARDS), "{least} calls");
}

#[tokio::test]
async fn a_bound_or_a_name_that_no_frame_holds_is_refused_before_it_is_sent() {
    let (store, long) = (Store::small().await, "k".repeat(16 << 20));
    let (at, range) = (store.db.timestamp().await.unwrap(), || Range::prefix(long.clone()));
    assert!(matches!(store.db.watch(range(), at).await, Err(Error::Invalid(_))));
    assert!(matches!(store.db.held(range(), 1).await, Err(Error::Invalid(_))));
    assert!(matches!(store.db.watch_with(.., WatchOptions::default().name(&long)).await, Err(Error::Invalid(_))));
}

#[tokio::test]
async fn a_part_that_starts_late_has_the_commits_that_followed_the_first_parts_opening() {
    let store = Store::replicated().await;
    let feed = store.connect(leasehold::Client::builder()).await;
    for round in 0..20 {
        let (prefix, mut orders) = (format!("{round}/"), Vec::new());
        for order in 0..6 {
            let (key, mut txn) = (format!("{prefix}{order}"), store.db.begin().await.unwrap());
            txn.lock([key.clone()]).await.unwrap();
            txn.put(key, "paid");
            orders.push(txn);
        }
        let part = async |index| {
            let options = WatchOptions::default().name(&prefix).part(index, 2);
            feed.watch_with(Range::prefix(prefix.clone()), options).await.unwrap()
        };
        let first = part(0).await;
        let commits = tokio::task::JoinSet::from_iter(orders.into_iter().map(|txn| txn.commit()));
        let last = commits.join_all().await.into_iter().map(Result::unwrap).max().unwrap();
        let mut given = 0;
        for mut watch in [first, part(1).await] {
            while watch.cursor().complete_through() < last {
                given += watch.next_batch().await.unwrap().len();
            }
        }
        assert_eq!(given, 6);
    }
}

/// A gateway hears its holders' signs of life on the runtime that its watches use.
#[tokio::test]
async fn opening_many_watches_does_not_bury_the_runtimes_other_work() {
    const WATCHES: usize = 128;
    const WIDTH: u32 = 128;
    let store = Store::start(|options| Options { nodes: 1, shards: WIDTH, ..options }).await;
    let db = store.connect(leasehold::Client::builder().timeout(Duration::from_secs(60))).await;
    let open = |db: leasehold::Client| async move { db.watch(.., Since::Now).await.unwrap() };
    let opening = tokio::spawn(tokio::task::JoinSet::from_iter(vec![db; WATCHES].into_iter().map(open)).join_all());
    let began = std::time::Instant::now();
    while !opening.is_finished() {
        // Slow calls are joined by 256 more every 50 ms.
        let tasks = tokio::runtime::Handle::current().metrics().num_alive_tasks();
        assert!(tasks < 1_024 + 6 * began.elapsed().as_millis() as usize, "{tasks} tasks stand in line");
        tokio::task::yield_now().await;
    }
    assert_eq!(opening.await.unwrap().len(), WATCHES);
}

#[tokio::test]
async fn watches_that_open_together_share_their_rounds_and_each_begins_where_it_asked() {
    const WATCHES: u64 = 64;
    const WIDTH: u32 = 64;
    let store = Store::start(|options| Options { nodes: 1, shards: WIDTH, ..options }).await;
    let db = store.connect(leasehold::Client::builder().timeout(Duration::from_secs(60))).await;
    let earlier = db.timestamp().await.unwrap();
    store.put("row", "before").await;
    let open = async |number: u64| {
        let mut watch = db.watch(.., [Since::Now, earlier.into()][number as usize % 2]).await.unwrap();
        if number % 2 == 1 {
            assert_eq!(rows(&next(&mut watch).await), [("row", some("before"))]);
        }
        watch
    };
    let watches = futures_util::future::join_all((0..WATCHES).map(open)).await;
    let calls = db.stats().messages;
    assert!(calls < WATCHES * u64::from(WIDTH) / 2, "{calls} calls");
    store.put("row", "after").await;
    for mut watch in watches {
        assert_eq!(rows(&next(&mut watch).await), [("row", some("after"))]);
    }
}

#[tokio::test]
async fn a_start_that_cannot_be_honoured_is_refused_beside_others_that_can() {
    let store = Store::small().await;
    let now = store.db.timestamp().await.unwrap();
    let future = Timestamp::from_tick(now.tick() + 3_600_000_000);
    let first_batch = async |since: Timestamp| store.db.watch(.., since).await?.next_batch().await;
    let batches = futures_util::future::join_all([now, now, future, now].map(first_batch));
    let batches = tokio::time::timeout(Duration::from_secs(60), batches).await.unwrap();
    assert!(matches!(batches[..], [Ok(_), Ok(_), Err(Error::Invalid(_)), Ok(_)]), "{batches:?}");
}

#[tokio::test]
async fn idle_watches_wait_together_for_slow_shards_and_each_tells_of_that() {
    const WATCHES: u64 = 100;
    let store = Store::small().await;
    let (db, links) = store.connect_through_proxies(leasehold::Client::builder()).await;
    let mut watches = Vec::new();
    for _ in 0..WATCHES {
        watches.push(db.watch(.., Since::Now).await.unwrap());
    }
    for _ in 0..3 {
        futures_util::future::try_join_all(watches.iter_mut().map(Watch::next_batch)).await.unwrap();
    }
    let before = db.stats().messages;
    links.to(0).set_inbound(leasehold_local::Flow::Hold);
    while !watches.iter().all(|watch| watch.stall().is_some_and(|stall| stall.waited >= Duration::from_secs(2))) {
        let waits = futures_util::future::join_all(watches.iter_mut().map(Watch::next));
        assert!(tokio::time::timeout(Duration::from_millis(100), waits).await.is_err());
    }
    assert!(!watches[0].stall().unwrap().shards.is_empty());
    links.heal();
    store.put("row", "after").await;
    for watch in &mut watches {
        assert_eq!(rows(&next(watch).await), [("row", some("after"))]);
    }
    let calls = db.stats().messages - before;
    assert!(calls < WATCHES * u64::from(SHARDS), "{calls} calls");
}

#[tokio::test]
async fn a_watch_that_may_not_read_its_range_is_refused_beside_others_that_may() {
    let store = Store::small().await;
    let since = store.db.timestamp().await.unwrap();
    store.put("account/1", "secret").await;
    let seats = store.db.limited_to(&leasehold::proto::Permissions::new(true, vec!["seat/".into()]).into());
    let first_batch =
        async |db: &leasehold::Client| db.watch(Range::prefix("account/"), since).await?.next_batch().await;
    let batches = futures_util::future::join_all([&store.db, &store.db, &seats].map(first_batch)).await;
    assert!(matches!(batches[..], [Ok(_), Ok(_), Err(Error::Forbidden(_))]), "{batches:?}");
}
