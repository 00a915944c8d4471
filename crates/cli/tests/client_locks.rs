//! Lock calls, through the library against real processes.

mod client_support;

use client_support::{SHARDS, Store, some};
use leasehold::Expect::{Absent, Any, Equals};
use leasehold::proto::Txn;
use leasehold::{Error, Holder, Key, Transaction, TxnOptions};
use std::time::Duration;
use tokio::task::JoinSet;

async fn holding(store: &Store, keys: &[&String]) -> Transaction {
    let mut txn = store.db.begin().await.unwrap();
    txn.lock(keys).await.unwrap();
    txn
}

#[tokio::test]
async fn a_waiter_gets_what_the_holder_wrote_unless_it_has_read_that_before() {
    let store = Store::small().await;
    let (seat, account) = (store.key("seat", 2), store.key("account", 1));
    let mut ann = holding(&store, &[&seat]).await;
    let (mut bob, mut picky, mut reader) =
        tokio::try_join!(store.db.begin(), store.db.begin(), store.db.begin()).unwrap();
    reader.get(&seat).await.unwrap();
    let sell = async {
        store.until(2, 3).await;
        ann.put(&seat, "ann");
        ann.commit().await.unwrap()
    };
    let (sold_at, waited, refused, conflicted) =
        tokio::join!(sell, bob.lock([&seat, &account]), picky.lock_if([(&seat, Absent)]), reader.lock([&seat]));

    assert_eq!(waited, Ok(vec![some("ann"), None]));
    assert!(bob.met_holder() && bob.start_ts() >= Some(sold_at));
    assert_eq!(refused, Err(Error::Unexpected { key: seat.clone().into() }));
    assert_eq!(conflicted, Err(Error::Conflict { keys: vec![seat.clone().into()] }));
    assert_eq!(bob.lock_if([(&seat, Equals("ann".into())), (&seat, Any)]).await, Ok(vec![some("ann"); 2]));
}

#[tokio::test]
async fn a_pinned_transaction_never_moves() {
    let store = Store::small().await;
    let mut pinned = store.db.begin_with(TxnOptions::default().pinned().start_now()).await.unwrap();
    let mut moving = store.db.begin_with(TxnOptions::default().start_now()).await.unwrap();
    store.put("row", "newer").await;
    assert_eq!(pinned.lock(["row"]).await.unwrap_err().kind(), "conflict");
    assert_eq!(moving.lock(["row"]).await, Ok(vec![some("newer")]));
}

#[tokio::test]
async fn a_call_that_fails_or_is_cancelled_keeps_nothing_and_loses_nothing() {
    let store = Store::small().await;
    let [mine, low, taken, high] = [0, 1, 2, 3].map(|shard| store.key("row", shard));
    let other = holding(&store, &[&taken]).await;
    let Txn { id, primary, .. } = other.identity().unwrap();
    let (key, holder) =
        (Key::from(taken.clone()), Some(Box::new(Holder { txn: id, primary, name: Some(String::new()) })));
    let brief = Duration::from_millis(50);
    for (mut txn, held) in
        [(store.db.begin().await.unwrap(), 1), (holding(&store, &[&mine]).await, 2)].into_iter().rev()
    {
        let keys = [&low, &taken, &high];
        assert_eq!(txn.lock(keys).no_wait().await, Err(Error::Locked { key: key.clone(), holder: holder.clone() }));
        store.until(held, 0).await;
        let mut named = 0;
        for _ in 0..20 {
            let began = std::time::Instant::now();
            match txn.lock(keys).wait(brief).await.unwrap_err() {
                // A shard has another 0.2 s to say who is in the way, which it may miss on a busy machine.
                Error::LockTimeout { key, holder: None } if began.elapsed() >= brief + Duration::from_millis(200) => {
                    assert!(key == low || key == taken)
                }
                error => {
                    assert_eq!(error, Error::LockTimeout { key: key.clone(), holder: holder.clone() });
                    named += 1;
                }
            }
            store.until(held, 0).await;
        }
        assert!(named > 0, "no timeout names the holder");
        assert!(tokio::time::timeout(brief, txn.lock(keys)).await.is_err());
        store.until(held, 0).await;
        txn.lock([&low, &high]).await.unwrap();
        txn.put(&high, "written");
        txn.commit().await.unwrap();
    }
}

#[tokio::test]
async fn dropping_or_rolling_back_frees_every_shard() {
    let store = Store::small().await;
    let keys: Vec<String> = (0..SHARDS).map(|shard| store.key("row", shard)).collect();
    let keys: Vec<&String> = keys.iter().collect();
    drop(holding(&store, &keys).await);
    store.until(0, 0).await;
    holding(&store, &keys).await.rollback().await.unwrap();
    store.until(0, 0).await;
}

#[tokio::test]
async fn calls_that_cross_in_every_way_never_deadlock() {
    let store = Store::small().await;
    let keys: Vec<String> = (0..SHARDS).map(|shard| store.key("count", shard)).collect();
    let mut tasks = JoinSet::new();
    for subset in 1..1 << SHARDS {
        let db = store.connect(leasehold::Client::builder()).await;
        let keys: Vec<String> =
            (0..keys.len()).filter(|bit| subset >> bit & 1 == 1).map(|bit| keys[bit].clone()).collect();
        tasks.spawn(async move {
            for _ in 0..10 {
                let mut txn = db.begin().await.unwrap();
                for (key, tally) in keys.iter().zip(txn.lock(&keys).await.unwrap()) {
                    txn.put(key, [&tally.unwrap_or_default()[..], b"|"].concat());
                }
                txn.commit().await.unwrap();
            }
            db.close().await;
        });
    }
    tasks.join_all().await;
    for key in &keys {
        assert_eq!(store.get(key).await.unwrap().len(), 80);
    }
    store.until(0, 0).await;
}

#[tokio::test]
async fn a_deadlock_fails_one_call_and_takes_no_lock() {
    let store = Store::small().await;
    let (left, right) = (store.key("left", 0), store.key("right", 3));
    let cross = async |mut txn: Transaction, own: &String, other: &String| {
        let result = txn.lock([other]).await;
        txn.put(own, "kept");
        txn.commit().await.unwrap();
        result.err()
    };
    let (ann, bob) = (holding(&store, &[&left]).await, holding(&store, &[&right]).await);
    let (ann, bob) = tokio::join!(cross(ann, &left, &right), cross(bob, &right, &left));
    assert_eq!(ann.xor(bob), Some(Error::Deadlock));
}

#[tokio::test]
async fn skip_locked_takes_the_first_free_keys_across_shards() {
    let store = Store::small().await;
    let jobs: Vec<String> =
        [3, 0, 0, 2, 1, 3, 2].iter().zip(0..).map(|(&shard, n)| store.key(&format!("job{n}"), shard)).collect();
    let _busy = holding(&store, &[&jobs[0], &jobs[2]]).await;
    store.put(&jobs[3], "done").await;
    let mut txn = store.db.begin().await.unwrap();
    let mut take = async |limit| txn.skip_locked(jobs.iter().map(|job| (job, Absent)), limit).await.unwrap();
    assert_eq!(take(3).await, [1, 4, 5].map(|n| (jobs[n].clone().into(), None)));
    assert_eq!(take(3).await, [(jobs[6].clone().into(), None)]);
    store.until(6, 0).await;
}

#[tokio::test]
async fn skip_locked_passes_thousands_of_sold_keys_in_a_few_rounds() {
    let store = Store::small().await;
    let seats: Vec<String> = (0..6_000).map(|n| format!("seat/{n}")).collect();
    let free = [4_000, 5_990, 5_991, 5_999];
    let mut txn = store.db.begin().await.unwrap();
    (0..seats.len()).filter(|n| !free.contains(n)).for_each(|n| txn.put(&seats[n], "sold"));
    txn.commit().await.unwrap();
    let (mut txn, before) = (store.db.begin().await.unwrap(), store.db.stats().messages);
    let taken = txn.skip_locked(seats.iter().map(|seat| (seat, Absent)), 3).await.unwrap();
    assert_eq!(taken, [4_000, 5_990, 5_991].map(|n| (seats[n].clone().into(), None)));
    assert!(store.db.stats().messages - before < 300);
    store.until(3, 0).await;
}

#[tokio::test]
async fn a_call_that_would_not_reach_the_head_of_its_line_is_told_at_once() {
    let store = Store::small().await;
    let mut line = tokio::task::JoinSet::new();
    for _ in 0..2_000 {
        let db = store.db.clone();
        line.spawn(async move {
            let mut txn = db.begin().await.unwrap();
            txn.lock(["merchant"]).wait(Duration::from_secs(600)).await.unwrap();
            tokio::time::sleep(Duration::from_millis(25)).await;
        });
    }
    for _ in 0..64 {
        line.join_next().await.unwrap().unwrap();
    }
    // Those who are left need 48 s at least.
    let mut txn = store.db.begin().await.unwrap();
    let call = async { txn.lock(["merchant"]).wait(Duration::from_secs(30)).await };
    let error = tokio::time::timeout(Duration::from_secs(20), call).await.unwrap().unwrap_err();
    assert!(matches!(error, Error::LockTimeout { holder: Some(_), .. }), "{error}");
}

#[tokio::test]
async fn a_commit_waits_for_keys_that_it_never_locked() {
    let store = Store::small().await;
    let [near, far, own] = [("near", 0), ("far", 2), ("own", 0)].map(|(name, shard)| store.key(name, shard));
    for (written, locks_first) in [(&near, true), (&far, true), (&near, false), (&far, false)] {
        let rival = holding(&store, &[written]).await;
        let mut txn = if locks_first { holding(&store, &[&own]).await } else { store.db.begin().await.unwrap() };
        txn.put(&own, "mine");
        txn.put(written, locks_first.to_string());
        let give_up = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            rival.rollback().await
        };
        tokio::try_join!(txn.commit(), give_up).unwrap();
        assert_eq!(store.get(written).await, some(&locks_first.to_string()));
        store.until(0, 0).await;
    }
}

#[tokio::test]
async fn a_call_larger_than_a_message_is_all_or_nothing() {
    let store = Store::small().await;
    let keys: Vec<String> = (0..10_000).map(|n| format!("row/{{one}}/{n:05}")).collect();
    let holder = holding(&store, &[&keys[9_999]]).await;
    let mut txn = store.db.begin().await.unwrap();
    txn.token().await.unwrap();
    assert_eq!(txn.lock(&keys).no_wait().await.unwrap_err().kind(), "locked");
    store.until(1, 0).await;
    drop(holder);
    txn.lock(&keys).await.unwrap();
    keys.iter().for_each(|key| txn.put(key, "x"));
    txn.commit().await.unwrap();
    assert_eq!(store.db.snapshot().await.unwrap().scan(.., usize::MAX).await.unwrap().len(), keys.len());
}

#[tokio::test]
async fn a_lock_call_that_is_dropped_with_its_answer_ready_keeps_only_the_earlier_keys() {
    let store = Store::small().await;
    let (earlier, near, far) = (store.key("earlier", 0), store.key("near", 0), store.key("far", 1));
    store.put(&far, "old").await;
    let mut ann = holding(&store, &[&earlier]).await;
    {
        let mut lock = ann.lock([&earlier, &near, &far]).into_future();
        assert!(futures_util::poll!(&mut lock).is_pending());
        store.until(3, 0).await;
        store.get("a round trip later").await;
    }
    store.until(1, 0).await;
    store.put(&far, "new").await;
    assert_eq!(ann.lock([&far]).await, Ok(vec![some("new")]));
    ann.put(&near, "ann");
    ann.commit().await.unwrap();
}
