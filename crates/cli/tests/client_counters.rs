//! `add` and `take`, through the library against real processes.

mod client_support;
#[allow(dead_code)]
#[path = "../../client/examples/general_admission.rs"]
mod general_admission;

use client_support::{Store, some};
use leasehold::proto::{Request, Response};
use leasehold::{Error, Range, Transaction};
use tokio::task::JoinSet;

async fn begin(store: &Store) -> Transaction {
    store.db.begin().await.unwrap()
}

async fn add(store: &Store, key: &str, amount: i64) -> Result<(), Error> {
    let mut txn = begin(store).await;
    txn.add(key, amount);
    txn.commit().await.map(drop)
}

#[tokio::test]
async fn the_example_sells_each_ticket_once() {
    use general_admission::{LEFT, TAKINGS, buy};
    let store = Store::replicated().await;
    store.put(LEFT, "101").await;
    let mut buyers = JoinSet::new();
    for buyer in 0..200 {
        let db = store.db.clone();
        buyers.spawn(async move { buy(&db, &buyer.to_string(), 2).await.unwrap() });
    }
    assert_eq!(buyers.join_all().await.into_iter().filter(|&bought| bought).count(), 50);
    assert_eq!((store.get(LEFT).await, store.get(TAKINGS).await), (some("1"), some("4000")));
    store.until(0, 0).await;
}

#[tokio::test]
async fn a_serializable_run_prelocks_a_counter_that_it_has_read_and_taken_from() {
    let store = &Store::small().await;
    store.put("left", "10").await;
    let mut attempts = 0;
    let work = |mut txn: leasehold::Attempt| {
        attempts += 1;
        async move {
            let listing = Request::Locks { prefix: "left".into(), limit: 10 };
            let listed = store.db.call_portions(vec![store.db.portion_of(b"left")], listing).await?;
            let is_listed =
                matches!(&listed[0], Response::Locks(locks) if locks.iter().any(|it| it.reserved.is_none()));
            assert_eq!(is_listed, attempts == 2, "{listed:?}");
            txn.get("left").await?;
            txn.take("left", 1).await?;
            let mut rival = begin(store).await;
            rival.take("left", 1).await?;
            let began = std::time::Instant::now();
            rival.commit().await?;
            if attempts == 1 { Ok(()) } else { Err(Error::Invalid(began.elapsed().as_millis().to_string())) }
        }
    };
    let stopped = store.db.run_with(leasehold::TxnOptions::default().serializable(), work).await;
    let waited_ms: u64 = stopped.unwrap_err().to_string().parse().unwrap();
    assert!(waited_ms >= 200, "the rival's commit waited only {waited_ms} ms for the second attempt");
    assert_eq!(store.get("left").await, some("8"));
}

#[tokio::test]
async fn a_transaction_sees_its_own_deltas_and_mixes_them_with_locks_and_writes() {
    let store = Store::small().await;
    store.put("b", "10").await;
    let mut txn = begin(&store).await;
    txn.add("a", 1);
    txn.take("b", 4).await.unwrap();
    txn.put("c", "7");
    txn.add("c", -2);
    txn.add("d", 5);
    txn.put("d", "replaced");
    let seen = ["1", "6", "5", "replaced"].map(some);
    assert_eq!(txn.batch_get(["a", "b", "c", "d"]).await.unwrap(), seen);
    let rows = txn.scan(Range::default(), 10).await.unwrap();
    assert_eq!(rows.into_iter().map(|(_, value)| Some(value)).collect::<Vec<_>>(), seen);

    assert_eq!(txn.take("c", 6).await, Err(Error::Insufficient { key: "c".into() }));
    assert_eq!(txn.take("b", 7).await, Err(Error::Insufficient { key: "b".into() }));
    assert_eq!(txn.lock(["a", "b"]).await.unwrap(), seen[..2]);
    txn.take("b", 6).await.unwrap();
    txn.commit().await.unwrap();
    assert_eq!(
        begin(&store).await.batch_get(["a", "b", "c", "d"]).await.unwrap(),
        ["1", "0", "5", "replaced"].map(some)
    );
}

#[tokio::test]
async fn what_cannot_be_added_fails_the_whole_commit() {
    let store = Store::small().await;
    let (other, largest) = (store.key("other", 0), i64::MAX.to_string());
    for (shard, value, cause) in
        [(0, "ann", "decimal"), (1, "1.5", "decimal"), (0, &*largest, "overflow"), (1, &*largest, "overflow")]
    {
        let key = store.key("counter", shard);
        store.put(&key, value).await;
        let mut txn = begin(&store).await;
        txn.lock([&other]).await.unwrap();
        txn.put(&other, "written");
        txn.add(&key, 1);
        let refusal = txn.commit().await.unwrap_err();
        assert!(matches!(&refusal, Error::Invalid(why) if why.contains(cause)), "{refusal}");
        assert_eq!((store.get(&key).await, store.get(&other).await), (some(value), None));
    }
    assert!(matches!(begin(&store).await.take("k", u64::MAX).await, Err(Error::Invalid(_))));
}

#[tokio::test]
async fn a_negative_add_may_go_below_zero_but_not_into_a_reservation() {
    let store = Store::small().await;
    add(&store, "left", 5).await.unwrap();
    let mut ann = begin(&store).await;
    ann.take("left", 3).await.unwrap();
    assert_eq!(add(&store, "left", -3).await, Err(Error::Insufficient { key: "left".into() }));
    add(&store, "left", -2).await.unwrap();
    ann.commit().await.unwrap();
    add(&store, "left", -3).await.unwrap();
    assert_eq!(store.get("left").await, some("-3"));
}

#[tokio::test]
async fn a_transaction_may_have_thousands_of_counters() {
    let store = Store::small().await;
    let keys: Vec<_> = (0..leasehold::limits::MAX_COUNTERS).map(|n| format!("{{one}}{n}")).collect();
    let mut txn = begin(&store).await;
    keys.iter().for_each(|key| txn.add(key, 2));
    assert!(matches!(txn.try_add("one more", 1), Err(Error::Invalid(_))));
    txn.commit().await.unwrap();
    assert_eq!(begin(&store).await.batch_get(&keys).await.unwrap(), vec![some("2"); keys.len()]);
}

#[tokio::test]
async fn a_take_that_is_dropped_with_its_answer_ready_is_not_paid_for() {
    let store = Store::small().await;
    store.put("left", "5").await;
    let mut ann = begin(&store).await;
    {
        let mut take = std::pin::pin!(ann.take("left", 5));
        assert!(futures_util::poll!(&mut take).is_pending());
        store.until(1, 0).await;
    }
    store.until(0, 0).await;
    ann.commit().await.unwrap();
    assert_eq!(store.get("left").await, some("5"));
}

/// The manual's recipe for a limit of four tickets a buyer.
async fn fill_basket(db: &leasehold::Client, tickets: u64) -> Result<leasehold::HoldHandle, Error> {
    let mut first = db.begin().await?;
    match first.lock_if([("quota/ann", leasehold::Expect::Absent)]).no_wait().await {
        Ok(_) => {
            first.put("quota/ann", "4");
            first.commit().await?;
        }
        Err(Error::Locked { .. } | Error::Unexpected { .. }) => drop(first),
        Err(error) => return Err(error),
    }
    let mut txn = db.begin().await?;
    txn.take("quota/ann", tickets).await?;
    txn.take("left", tickets).await?;
    txn.detach(std::time::Duration::from_secs(300)).await
}

#[tokio::test]
async fn a_buyers_baskets_share_her_limit_also_when_they_are_her_first() {
    let store = Store::replicated().await;
    let db = &store.db;
    store.put("left", "100").await;
    let racing = std::iter::repeat_n(db.clone(), 12).map(|db| async move { fill_basket(&db, 1).await });
    let (mut baskets, refused): (Vec<_>, Vec<_>) =
        JoinSet::from_iter(racing).join_all().await.into_iter().partition(Result::is_ok);
    assert_eq!(refused, vec![Err(Error::Insufficient { key: "quota/ann".into() }); 8]);
    assert_eq!(db.available("left").await, Ok(96));

    db.resume(baskets.pop().unwrap().unwrap()).await.unwrap().commit().await.unwrap();
    assert!(fill_basket(db, 1).await.is_err());
    db.resume(baskets.pop().unwrap().unwrap()).await.unwrap().rollback().await.unwrap();
    while db.available("quota/ann").await.unwrap() == 0 {}
    assert!(fill_basket(db, 2).await.is_err() && fill_basket(db, 1).await.is_ok());
}
