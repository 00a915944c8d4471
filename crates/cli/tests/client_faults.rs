//! Leases and commits through the library, while nodes and links fail.

mod client_support;

use client_support::{LEASE, Store, some};
use leasehold::testing::Step;
use leasehold::{AbortReason, Client, Error, Lease, Outcome, TxnOptions};
use leasehold_local::Flow;
use std::task::{Context, Waker};
use std::time::{Duration, Instant};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::sleep;

const EXPIRED: Error = Error::RolledBack(AbortReason::Expired);

#[tokio::test]
async fn a_transaction_stopped_past_its_lease_commits_only_if_the_request_had_left() {
    let store = Store::small().await;
    let db = store.connect(Client::builder().lease(LEASE).without_lease_check()).await;
    let story = async |step: Step| {
        let keys = [0, 1].map(|shard| store.key(&format!("{step:?}"), shard));
        let mut txn = db.begin().await.unwrap();
        txn.token().await.unwrap();
        let control = txn.control();
        control.stop_at(step);
        let buy = async {
            txn.lock(&keys).await?;
            keys.iter().for_each(|key| txn.put(key, "zombie"));
            txn.commit().await
        };
        let pause = async {
            assert_eq!(control.stopped().await, step);
            sleep(LEASE + Duration::from_secs(1)).await;
            control.thaw();
        };
        let sent = matches!(step, Step::CommitSent | Step::BeforeResolve);
        assert_eq!(tokio::join!(buy, pause).0.err(), (!sent).then_some(EXPIRED), "{step:?}");
        for key in &keys {
            assert_eq!(store.get(key).await, some("zombie").filter(|_| sent), "{step:?}");
        }
    };
    futures_util::future::join_all(Step::ALL.map(story)).await;
    store.until(0, 0).await;
}

#[tokio::test]
async fn an_abandoned_lock_passes_on_while_its_neighbours_share_one_heartbeat() {
    let store = Store::small().await;
    let db = store.connect(Client::builder().lease(LEASE)).await;
    let mut txns = Vec::new();
    for seat in 0..50 {
        let mut txn = db.begin().await.unwrap();
        txn.lock([format!("seat/{{show}}/{seat}")]).await.unwrap();
        txns.push(txn);
    }
    let (since, before) = (Instant::now(), db.stats().heartbeats);
    txns.pop().unwrap().abandon();
    db.begin().await.unwrap().lock(["seat/{show}/49"]).await.unwrap();
    assert!(since.elapsed() < LEASE + Duration::from_secs(2));
    assert!(db.stats().heartbeats - before < 25);
    for txn in txns {
        assert_eq!(txn.lease(), Lease::Held);
        txn.commit().await.unwrap();
    }
}

#[tokio::test]
async fn a_cut_off_holder_is_warned_and_then_refused() {
    let store = Store::small().await;
    let (db, links) = store.connect_through_proxies(Client::builder().lease(LEASE)).await;
    let mut ann = db.begin().await.unwrap();
    ann.lock(["seat"]).await.unwrap();
    assert!(!ann.lease_lost());
    links.set(Flow::Hold, Flow::Hold);
    let mut bob = store.db.begin().await.unwrap();
    bob.lock(["seat"]).await.unwrap();
    assert_eq!(ann.lease(), Lease::InDoubt);
    ann.until_lease_lost().await;
    links.heal();
    assert_eq!(ann.commit().await, Err(EXPIRED));
}

#[tokio::test]
async fn the_signal_needs_no_timer_when_the_holder_gives_its_locks_up() {
    let store = Store::small().await;
    for is_dropped in [false, true] {
        let mut ann = store.db.begin_with(TxnOptions::default().lease(Duration::from_secs(600))).await.unwrap();
        ann.lock(["seat"]).await.unwrap();
        let (mut signal, mut context) = (std::pin::pin!(ann.until_lease_lost()), Context::from_waker(Waker::noop()));
        assert!(signal.as_mut().poll(&mut context).is_pending());
        if is_dropped {
            drop(ann);
        } else {
            _ = std::pin::pin!(ann.rollback()).poll(&mut context);
        }
        assert!(signal.poll(&mut context).is_ready());
    }
}

#[tokio::test]
async fn an_extension_does_not_count_the_time_that_its_answer_took() {
    let store = Store::small().await;
    let (db, links) = store.connect_through_proxies(Client::builder()).await;
    let mut ann = db.begin().await.unwrap();
    ann.lock(["seat"]).await.unwrap();
    let handle = ann.detach(Duration::from_secs(300)).await.unwrap();
    links.set(Flow::Pass, Flow::Hold);
    let hold_up = async {
        tokio::time::sleep(Duration::from_millis(600)).await;
        links.heal();
        Instant::now()
    };
    // A shorter ttl moves nothing, so the hold has one end throughout.
    let (told, healed_at) = tokio::join!(db.extend(handle, Duration::from_millis(1)), hold_up);
    let left = store.db.extend(handle, Duration::from_millis(1)).await.unwrap();
    assert!(told.unwrap() < left + healed_at.elapsed() + Duration::from_millis(300));
}

#[tokio::test]
async fn a_commit_without_an_answer_is_unknown_and_can_be_asked_about() {
    let store = Store::small().await;
    let (db, links) = store.connect_through_proxies(Client::builder().timeout(Duration::from_secs(1))).await;
    let (near, far) = (store.key("near", 0), store.key("far", 1));
    let mut txn = db.begin().await.unwrap();
    txn.lock([&near, &far]).await.unwrap();
    txn.put(&near, "sold");
    txn.put(&far, "sold");
    let control = txn.control();
    control.stop_at(Step::BeforeCommit);
    let lose_replies = async {
        control.stopped().await;
        links.set(Flow::Pass, Flow::Hold);
        control.thaw();
    };
    let (Err(Error::Unknown { token }), ()) = tokio::join!(txn.commit(), lose_replies) else { panic!("it knew") };
    assert!(matches!(store.db.outcome(token).await, Ok(Outcome::Committed(_))));
    assert_eq!((store.get(&near).await, store.get(&far).await), (some("sold"), some("sold")));
}

#[tokio::test]
async fn a_holder_that_reaches_only_a_follower_keeps_its_locks_and_commits() {
    let store = Store::replicated().await;
    let (db, links) = store.connect_through_proxies(Client::builder().lease(LEASE)).await;
    let (seat, order) = (store.key("seat", 0), store.key("order", 1));
    let mut txn = db.begin().await.unwrap();
    txn.lock([&seat]).await.unwrap();
    let follower = (store.cluster.leader(0).unwrap() + 1) % 3;
    for node in (0..3).filter(|&node| node != follower) {
        links.to(node).set_outbound(Flow::Hold);
        links.to(node).set_inbound(Flow::Hold);
    }
    sleep(2 * LEASE).await;
    assert_eq!(txn.lease(), Lease::Held);
    txn.put(&seat, "ann");
    txn.put(&order, "paid");
    txn.commit().await.unwrap();
    assert!(db.stats().relayed > 0);
    assert_eq!(store.get(&order).await, some("paid"));
}

#[tokio::test]
async fn waiters_keep_their_order_when_the_leader_is_paused() {
    let mut store = Store::replicated().await;
    let seat = store.key("seat", 0);
    let mut holder = store.db.begin().await.unwrap();
    holder.lock([&seat]).await.unwrap();
    let mut waiters = JoinSet::new();
    for place in 0..5u8 {
        let (db, seat) = (store.db.clone(), seat.clone());
        waiters.spawn(async move {
            let mut txn = db.begin().await.unwrap();
            let line = txn.lock([&seat]).await.unwrap().remove(0).unwrap_or_default();
            txn.put(&seat, [&line[..], &[b'0' + place]].concat());
            txn.commit().await.unwrap();
        });
        store.until(1, u64::from(place) + 1).await;
    }
    store.cluster.pause(store.cluster.leader(0).unwrap());
    holder.commit().await.unwrap();
    waiters.join_all().await;
    assert_eq!(store.get(&seat).await, some("01234"));
}

#[tokio::test]
async fn a_cancelled_commit_has_one_outcome_and_leaves_no_lock() {
    let store = Store::small().await;
    for (step, commits) in [(Step::BeforeCommit, false), (Step::CommitSent, true)] {
        let keys = [0, 1].map(|shard| store.key(&format!("{step:?}"), shard));
        let mut txn = store.db.begin().await.unwrap();
        txn.lock(&keys).await.unwrap();
        keys.iter().for_each(|key| txn.put(key, "sold"));
        let control = txn.control();
        control.stop_at(step);
        tokio::select! {
            early = txn.commit_in_place() => panic!("{early:?}"),
            _ = control.stopped() => {}
        }
        control.thaw();
        let late = txn.try_put("late", "").unwrap_err();
        let kinds = if commits { &["unknown", "committed"][..] } else { &["invalid"] };
        assert!(kinds.contains(&late.kind()) && late.is_retry_safe() != commits, "{late:?}");
        assert_eq!(txn.commit().await.is_ok(), commits);
        store.until(0, 0).await;
        for key in &keys {
            assert_eq!(store.get(key).await, some("sold").filter(|_| commits));
        }
    }
}

#[tokio::test]
async fn run_is_not_refused_by_what_its_earlier_attempt_took() {
    tokio::join!(buys_after_a_cut("take"), buys_after_a_cut("add"), buys_after_a_cut("add and commit"));
}

async fn buys_after_a_cut(way: &str) {
    let store = Store::small().await;
    let builder = Client::builder().lease(Duration::from_secs(600)).timeout(Duration::from_secs(2));
    let (db, links) = store.connect_through_proxies(builder).await;
    let left = store.key("left", 1);
    store.put(&left, "1").await;
    let (db, store, links, left, has_failed, mut attempts) = (&db, &store, &links, &left, &Notify::new(), 0);
    let bought = db.run(|mut txn| {
        attempts += 1;
        async move {
            txn.lock([store.key(&format!("order {attempts}"), 0)]).await?;
            if attempts > 1 {
                return match way {
                    "take" => txn.take(left, 1).await,
                    "add" => txn.try_add(left, -1),
                    _ => {
                        txn.add(left, -1);
                        txn.commit_in_place().await.map(drop)
                    }
                };
            }
            txn.take(left, 1).await?;
            links.set(Flow::Drop, Flow::Drop);
            let price = txn.get(store.key("price", 0)).await;
            has_failed.notify_one();
            price.map(drop)
        }
    });
    // By then the word of the rollback to the counter's shard is lost.
    let heal = async {
        has_failed.notified().await;
        tokio::time::sleep(Duration::from_millis(500)).await;
        links.heal();
    };
    tokio::join!(bought, heal).0.expect("the only buyer is refused");
    let sold_out = store.db.run(|mut txn| async move { txn.take(left, 1).await }).await;
    assert!(matches!(sold_out, Err(Error::Insufficient { .. })), "{sold_out:?}");
}
