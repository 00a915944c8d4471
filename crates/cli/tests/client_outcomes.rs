//! No error is safe to retry unless the transaction is known not to have committed.

mod client_support;

use client_support::{Store, some};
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
        Err::<(), _>(Error::Overloaded)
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
