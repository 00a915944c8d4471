//! Times small transactions while a large one locks, commits and rolls back beside them.
//!
//! `cargo run --release --example neighbour -- 127.0.0.1:7400`

use leasehold::{Client, Error};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const ROWS: usize = 80_000;

/// Keeps in `worst` the longest that one of its transactions has taken, in microseconds.
async fn neighbour(db: Client, key: String, worst: Arc<AtomicU64>) -> Result<(), Error> {
    loop {
        let (began, mut txn) = (Instant::now(), db.begin().await?);
        txn.lock([&key]).await?;
        txn.put(&key, "mine");
        txn.commit().await?;
        worst.fetch_max(began.elapsed().as_micros() as u64, Relaxed);
    }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let endpoint = std::env::args().nth(1).ok_or("name a node, such as 127.0.0.1:7400")?;
    let (large, small) = (Client::connect([&endpoint]).await?, Client::connect([&endpoint]).await?);
    let (run, worst) = (format!("neighbour/{:08x}", rand::random::<u32>()), Arc::new(AtomicU64::new(0)));
    let beside = tokio::spawn(neighbour(small, format!("{run}/{{tag}}/small"), worst.clone()));
    sleep(Duration::from_secs(1)).await;
    worst.store(0, Relaxed);
    let report = async |what: &str, began: Instant| {
        let took = began.elapsed().as_millis();
        // What follows the answer counts too.
        sleep(Duration::from_millis(700)).await;
        println!("{what:<22} {took:>5} ms; worst neighbour {:>6.1} ms", worst.swap(0, Relaxed) as f64 / 1e3);
    };
    report("nothing", Instant::now()).await;
    for (place, prefix) in [("one shard", "{tag}"), ("all shards", "spread")] {
        let keys: Vec<String> = (0..ROWS).map(|row| format!("{run}/{prefix}/{row:08}")).collect();
        for commits in [true, false] {
            let (began, mut txn) = (Instant::now(), large.begin().await?);
            txn.lock(&keys).await?;
            report(&format!("{place}: lock"), began).await;
            keys.iter().for_each(|key| txn.put(key, [7; 100]));
            let began = Instant::now();
            if commits {
                txn.commit().await.map(drop)?
            } else {
                txn.rollback().await?
            }
            report(&format!("{place}: {}", if commits { "commit" } else { "rollback" }), began).await;
        }
    }
    if beside.is_finished() {
        beside.await??;
    }
    Ok(())
}
