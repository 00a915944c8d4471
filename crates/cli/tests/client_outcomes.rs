//! No error is safe to retry unless the transaction is known not to have committed.

mod client_support;

use client_support::{Store, some};
use leasehold::proto::{Request, Txn};
use leasehold::testing::Step;
use leasehold::{AbortReason, Client, Error, Outcome, Token, Transaction};
use leasehold_local::Flow;
use std::time::Duration;

/// Writes `key`, and drops the commit once its request has left, as a timeout would.
async fn commit_and_stop_listening(db: &Client, key: &str) -> Transaction {
    let mut txn = db.begin().await.unwrap();
    txn.lock([key]).await.unwrap();
    txn.put(key, "sold");
    let control = txn.control();
    control.stop_at(Step::CommitSent);
    tokio::select! {
        early = txn.commit_in_place() => panic!("{early:?}"),
        _ = control.stopped() => {}
    }
    control.thaw();
    txn
}

#[tokio::test]
async fn every_call_after_a_dropped_commit_says_that_it_may_have_committed() {
    let store = Store::small().await;
    let mut txn = commit_and_stop_listening(&store.db, "seat").await;
    let errors = [
        txn.try_put("late", "").unwrap_err(),
        txn.get("other").await.unwrap_err(),
        txn.scan(.., 1).await.unwrap_err(),
        txn.lock(["other"]).await.unwrap_err(),
        txn.token().await.unwrap_err(),
    ];
    assert!(errors.iter().all(|error| matches!(error, Error::Unknown { .. })), "{errors:?}");
    let error = txn.rollback().await.unwrap_err();
    assert!(matches!(error, Error::Committed { .. }) && !error.is_retry_safe(), "{error:?}");
    assert_eq!(store.get("seat").await, some("sold"));

    let mut txn = commit_and_stop_listening(&store.db, "seat").await;
    txn.control().abandon();
    assert!(matches!(txn.commit_in_place().await, Err(Error::Unknown { .. })));
}

#[tokio::test]
async fn a_committed_transaction_says_so_whether_or_not_it_wrote() {
    let store = Store::small().await;
    for writes in [true, false] {
        let mut txn = store.db.begin().await.unwrap();
        txn.get("seat").await.unwrap();
        if writes {
            txn.put("seat", "sold");
        }
        let at = txn.commit_in_place().await.unwrap();
        assert_eq!(txn.get("seat").await, Err(Error::Committed { at }));
        assert_eq!(txn.try_delete("seat"), Err(Error::Committed { at }));
        assert_eq!(txn.commit_in_place().await, Ok(at));
        assert_eq!(txn.rollback().await, Err(Error::Committed { at }));
    }
}

#[tokio::test]
async fn run_reports_a_commit_that_its_closure_made_and_prevents_a_later_one() {
    let store = Store::small().await;
    let failed_later = store.db.run(async |mut txn| {
        txn.put("paid", "once");
        txn.commit_in_place().await?;
        Err::<(), _>(Error::from(leasehold_proto::Overload::Limit))
    });
    assert!(matches!(failed_later.await, Err(Error::Committed { .. })));

    let kept = std::sync::Mutex::new(None);
    let keeps = store.db.run(async |mut txn| {
        txn.lock(["kept"]).await?;
        txn.put("kept", "never");
        *kept.lock().unwrap() = Some(txn);
        Ok::<_, Error>(())
    });
    assert!(keeps.await.unwrap_err().is_retry_safe());
    assert!(kept.into_inner().unwrap().unwrap().commit_in_place().await.is_err());
    store.until(0, 0).await;
    assert_eq!(store.get("kept").await, None);
}

/// Commits a payment, and gives its token.
async fn pay(db: &Client) -> Token {
    let mut txn = db.begin().await.unwrap();
    txn.lock(["paid"]).await.unwrap();
    txn.put("paid", "yes");
    let token = txn.token().await.unwrap();
    txn.commit().await.unwrap();
    token.to_string().parse().unwrap()
}

#[tokio::test]
async fn a_question_without_an_answer_leaves_the_outcome_unknown() {
    let store = Store::small().await;
    let token = pay(&store.db).await;
    let (db, links) = store.connect_through_proxies(Client::builder().timeout(Duration::from_secs(1))).await;
    links.set(Flow::Hold, Flow::Hold);
    let unknown = Err(Error::Unknown { token });
    assert_eq!(tokio::join!(db.outcome(token), db.settle(token)), (unknown.clone(), unknown));
}

#[tokio::test]
async fn another_cluster_never_calls_a_token_rolled_back() {
    let (home, other) = (Store::small().await, Store::small().await);
    let token = pay(&home.db).await;
    let foreign = Err(Error::ForeignToken { token });
    assert_eq!((other.db.outcome(token).await, other.db.settle(token).await), (foreign.clone(), foreign));

    // As older builds wrote them, with a timestamp that both clusters have issued.
    let start_ts = token.start_ts.min(other.db.timestamp().await.unwrap());
    for opened in [true, false] {
        let old: Token = Token { cluster: None, opened, start_ts, ..token }.to_string().parse().unwrap();
        assert!(matches!(home.db.settle(old).await, Ok(Outcome::Committed(_))));
        for answer in [other.db.outcome(old).await, other.db.settle(old).await] {
            assert!(!answer.unwrap_err().is_retry_safe());
        }
    }
    let mut open = home.db.begin().await.unwrap();
    let old = Token { cluster: None, ..open.token().await.unwrap() };
    assert_eq!(home.db.settle(old).await, Ok(Outcome::RolledBack(AbortReason::Requested)));
    assert!(matches!(home.db.outcome("1-1-99-1-r".parse().unwrap()).await, Err(Error::ForeignToken { .. })));
}

#[tokio::test]
async fn run_fails_if_a_write_came_too_late_to_be_saved() {
    let store = Store::small().await;
    for detaches in [false, true] {
        let result = store.db.run(async |mut txn| {
            txn.put(format!("order/{detaches}"), "paid");
            if detaches {
                txn.detach(Duration::from_secs(60)).await?;
            } else {
                txn.commit_in_place().await?;
            }
            txn.put("receipt", "sent");
            Ok::<_, Error>(())
        });
        assert_eq!(result.await.unwrap_err().kind(), if detaches { "detached" } else { "committed" });
    }
}

/// How many attempts `run` makes if the first meets a conflict, and then fails with what `fail` makes of that.
async fn attempts<E: From<Error> + std::fmt::Debug>(store: &Store, fail: impl Fn(Error) -> E) -> u32 {
    let attempts = std::cell::Cell::new(0);
    let result = store.db.run(async |mut txn| {
        if attempts.replace(attempts.get() + 1) > 0 {
            return Ok(());
        }
        let upgrade = format!("upgrade/{}", txn.take_start_ts().await?.0);
        txn.get(&upgrade).await?;
        store.put(&upgrade, "bob").await;
        Err(fail(txn.lock([upgrade]).await.unwrap_err()))
    });
    assert_eq!(result.await.is_ok(), attempts.get() > 1);
    attempts.get()
}

#[tokio::test]
async fn run_repeats_the_stores_errors_however_they_are_wrapped_and_never_the_applications() {
    #[derive(Debug)]
    enum Failure {
        Busy,
        CardDeclined,
    }
    impl From<Error> for Failure {
        fn from(_: Error) -> Failure {
            Failure::Busy
        }
    }
    let store = Store::small().await;
    assert_eq!(attempts(&store, Failure::from).await, 2);
    assert_eq!(attempts(&store, Box::<dyn std::error::Error>::from).await, 2);
    assert_eq!(attempts(&store, |error| anyhow::Error::from(error).context("no upgrade")).await, 2);
    assert_eq!(attempts(&store, |_| Failure::CardDeclined).await, 1);
    assert_eq!(attempts(&store, |_| anyhow::anyhow!("the card was declined")).await, 1);
    assert_eq!(attempts(&store, |error| anyhow::Error::from(Box::new(error)).context("a").context("b")).await, 2);
}

#[tokio::test]
async fn run_repeats_an_error_that_its_closure_passes_on_after_another_call() {
    let store = Store::small().await;
    let attempts = std::cell::Cell::new(0);
    let result = store.db.run(async |mut txn| {
        txn.get("seat").await?;
        if attempts.replace(attempts.get() + 1) == 0 {
            store.put("seat", "bob").await;
        }
        let (seat, price) = (txn.lock(["seat"]).await, txn.get("price").await);
        Ok::<_, Error>((seat?, price?))
    });
    assert_eq!((result.await, attempts.get()), (Ok((vec![some("bob")], None)), 2));
}

#[tokio::test]
async fn run_does_not_repeat_an_aborted_attempt_that_failed_for_another_reason() {
    let store = Store::small().await;
    let (seat, price) = (store.key("seat", 0), store.key("price", 1));
    let result = store.db.run(async |mut txn| {
        txn.lock([&seat]).await?;
        txn.get(&price).await?;
        store.put(&price, "dearer").await;
        let conflict = txn.lock([&price]).await;
        let Txn { id, primary, .. } = txn.identity().unwrap();
        store.db.call_leader(primary, Request::Abort { txn: id }).await?;
        assert!(matches!(conflict, Err(Error::Conflict { .. })), "this is a second attempt");
        conflict
    });
    assert_eq!(result.await, Err(Error::RolledBack(AbortReason::Aborted)));
}

#[tokio::test(flavor = "multi_thread")]
async fn run_does_not_repeat_an_attempt_until_it_has_heard_that_nobody_aborted_it() {
    let store = Store::small().await;
    let (db, links) = store.connect_through_proxies(Client::builder().timeout(Duration::from_secs(1))).await;
    let attempts = std::cell::Cell::new(0);
    let run = db.run(async |mut txn| {
        assert_eq!(attempts.replace(1), 0, "this is a second attempt");
        txn.lock(["seat"]).await?;
        links.set(Flow::Hold, Flow::Hold);
        let Txn { id, primary, .. } = txn.identity().unwrap();
        store.db.call_leader(primary, Request::Abort { txn: id }).await?;
        txn.get("price").await
    });
    let heal = async {
        tokio::time::sleep(Duration::from_secs(4)).await;
        links.set(Flow::Pass, Flow::Pass);
    };
    assert_eq!(tokio::join!(run, heal).0, Err(Error::RolledBack(AbortReason::Aborted)));
}
