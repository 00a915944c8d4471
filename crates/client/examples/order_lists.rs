//! Times checkouts that each write an idempotency key, how late those keys expire, and scans of the orders in both directions.
//!
//! `cargo run --release --example order_lists -- 127.0.0.1:7400 SECONDS`

use leasehold::{Client, Error, Range};
use std::time::{Duration, Instant};
use tokio::task::JoinSet;

const BUYERS: usize = 128;
const TTL: Duration = Duration::from_secs(5);

/// Returns how many checkouts it has made. A key begins with its time, so the first is the oldest.
async fn buy(db: Client, buyer: usize, began: Instant, time: Duration) -> Result<usize, Error> {
    let mut orders = 0;
    while began.elapsed() < time {
        let mut txn = db.begin().await?;
        txn.lock([format!("buyer/{buyer}")]).await?;
        txn.put(format!("order/{{{buyer}}}/{orders:08}"), [0; 100]);
        txn.put_with_ttl(format!("request/{:012}/{{{buyer}}}", began.elapsed().as_micros()), "done", TTL);
        txn.commit().await?;
        orders += 1;
    }
    Ok(orders)
}

/// The longest that a key has outlived its ttl. It returns once all have gone.
async fn lateness(db: &Client, began: Instant) -> Result<Duration, Error> {
    let mut latest = Duration::ZERO;
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let asked = began.elapsed();
        let Some((key, _)) = db.snapshot().await?.scan(Range::prefix("request/"), 1).await?.pop() else {
            return Ok(latest);
        };
        let written = Duration::from_micros(String::from_utf8_lossy(&key[8..20]).parse().expect("it is a time"));
        latest = latest.max(asked.saturating_sub(written + TTL));
    }
}

/// The median times, forward and in reverse.
async fn scans(db: &Client, prefix: impl Fn(usize) -> String, limit: usize) -> Result<[Duration; 2], Error> {
    let (snapshot, mut times) = (db.snapshot().await?, [Vec::new(), Vec::new()]);
    for buyer in 0..BUYERS {
        let began = Instant::now();
        snapshot.scan(Range::prefix(prefix(buyer)), limit).await?;
        times[0].push(began.elapsed());
        let began = Instant::now();
        snapshot.scan_reverse(Range::prefix(prefix(buyer)), limit).await?;
        times[1].push(began.elapsed());
    }
    Ok(times.map(|mut times| *times.select_nth_unstable(BUYERS / 2).1))
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, endpoint, secs] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give an endpoint and seconds".into());
    };
    let (db, began, time) = (Client::connect([endpoint]).await?, Instant::now(), Duration::from_secs(secs.parse()?));
    let buyers = JoinSet::from_iter((0..BUYERS).map(|buyer| buy(db.clone(), buyer, began, time)));
    let late = lateness(&db, began).await?;
    let rate = buyers.join_all().await.into_iter().sum::<Result<usize, _>>()? as f64 / time.as_secs_f64();
    println!("{rate:.0} checkouts a second; a key went at most {late:.1?} late");
    println!("a buyer's 20 orders: {:.1?}", scans(&db, |buyer| format!("order/{{{buyer}}}/"), 20).await?);
    println!("20 of all orders: {:.1?}", scans(&db, |_| "order/".into(), 20).await?);
    println!("20,000 of all orders: {:.1?}", scans(&db, |_| "order/".into(), 20_000).await?);
    Ok(())
}
