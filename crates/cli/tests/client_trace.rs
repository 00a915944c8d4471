//! What the library tells of a slow transaction.

mod client_support;

use client_support::Store;
use leasehold::{Client, TxnOptions};
use std::time::{Duration, Instant};
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::fmt::format::FmtSpan;

#[tokio::test]
async fn a_wait_shows_in_the_answer_the_span_and_the_log() {
    let log = tempfile::NamedTempFile::new().unwrap();
    let subscriber = tracing_subscriber::fmt().with_writer(log.reopen().unwrap()).with_ansi(false);
    subscriber.with_max_level(LevelFilter::DEBUG).with_span_events(FmtSpan::CLOSE).init();
    let (store, held) = (Store::small().await, Duration::from_millis(300));
    let builder = Client::builder().name("bob").log_slow(held);
    let db = builder.connect(store.cluster.endpoints()).await.unwrap();
    let mut ann = store.db.begin_with(TxnOptions::default().name("ann")).await.unwrap();
    let seat = store.key("seat", 2);
    ann.lock([&seat]).await.unwrap();
    let (holder, mut bob, began) = (ann.identity().unwrap().id, db.begin().await.unwrap(), Instant::now());
    assert_eq!(ann.waited(), None);

    let sell = async {
        store.until(1, 1).await;
        tokio::time::sleep(held).await;
        ann.commit().await
    };
    tokio::try_join!(sell, bob.lock([&seat])).unwrap();
    let waited = bob.waited().unwrap();
    assert_eq!(
        (&waited.key[..], waited.holder.txn, waited.holder.name.as_deref()),
        (seat.as_bytes(), holder, Some("ann"))
    );
    assert!((held / 2..began.elapsed()).contains(&waited.time), "{waited:?}");
    let wait = format!("waited_ms={} key={seat} holder={}", waited.time.as_millis(), waited.holder);
    bob.lock(["free"]).await.unwrap();
    assert_eq!(bob.waited(), None);
    bob.commit().await.unwrap();

    let log = std::fs::read_to_string(log.path()).unwrap();
    let lines = |parts: &[&str]| log.lines().filter(|line| parts.iter().all(|part| line.contains(part))).count();
    assert_eq!(lines(&["transaction{name=\"bob\"}:lock{", &wait]), 1, "{log}");
    assert_eq!(lines(&["slow transaction name=\"bob\"", &wait, "last_call=\"commit\""]), 1, "{log}");
    assert_eq!(lines(&["slow transaction"]), 1, "{log}");
}
