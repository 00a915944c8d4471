//! A client that has nothing to send.

mod client_support;

use client_support::Store;
use leasehold::Client;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

#[tokio::test]
async fn calls_that_failed_in_an_outage_leave_no_dials_behind() {
    let mut store = Store::small().await;
    let (listener, dials) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::new(AtomicU64::new(0)));
    let (node, way) = (store.cluster.endpoints()[0].clone(), listener.local_addr().unwrap().to_string());
    let (builder, counted) = (Client::builder().route(&node, way), dials.clone());
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            counted.fetch_add(1, Relaxed);
            if let Ok(mut far) = TcpStream::connect(&node).await {
                tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
            }
        }
    });
    let db = store.connect(builder).await;
    db.snapshot().await.unwrap();
    store.cluster.kill(0);
    assert!(!matches!(timeout(Duration::from_secs(4), db.snapshot()).await, Ok(Ok(_))));
    sleep(Duration::from_secs(1)).await;

    let (began, before) = (Instant::now(), dials.load(Relaxed));
    sleep(Duration::from_secs(4)).await;
    let (dials, seconds) = (dials.load(Relaxed) - before, began.elapsed().as_secs() + 1);
    // Each dial that fails also begins a search for the map.
    assert!(dials <= 3 * seconds, "{dials} dials in {seconds} s");
}
