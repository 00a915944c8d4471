//! Times a node's rounds, and small transactions, while many clients scan a large range.
//!
//! `cargo run --release --example many_scans -- 127.0.0.1:7400 SCANS SECONDS`
//!
//! A probe is answered in the round after the one that it arrives in, so its time bounds that round's.

use leasehold::proto::Request;
use leasehold::{Client, Error, Range};
use std::time::{Duration, Instant};
use tokio::task::JoinSet;

const ROWS: usize = 400_000;
const BATCH: usize = 2_000;

async fn load(db: Client, batches: impl Iterator<Item = usize>) -> Result<(), Error> {
    for batch in batches {
        let mut txn = db.begin().await?;
        (batch * BATCH..(batch + 1) * BATCH).for_each(|row| txn.put(format!("scanned/{row:08}"), [row as u8; 200]));
        txn.commit().await?;
    }
    Ok(())
}

/// Returns how many rows it has read.
async fn scan(db: Client, until: Instant) -> Result<usize, Error> {
    let mut read = 0;
    while Instant::now() < until {
        let first = rand::random_range(0..ROWS / 2);
        let range = Range { start: format!("scanned/{first:08}").into(), ..Range::prefix("scanned/") };
        let rows = db.snapshot().await?.scan(range, 20_000).await?;
        assert!(rows.len() == 20_000 && (first..).zip(&rows).all(|(row, (_, value))| value[0] == row as u8));
        read += rows.len();
    }
    Ok(read)
}

async fn time(what: &str, until: Instant, call: impl AsyncFn() -> Result<(), Error>) -> Result<String, Error> {
    let mut times = Vec::new();
    while Instant::now() < until {
        let began = Instant::now();
        call().await?;
        times.push(began.elapsed());
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    times.sort();
    let [p50, p99, most] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    Ok(format!("{what} p50 {p50:.1?}, p99 {p99:.1?}, longest {most:.1?}"))
}

/// On a runtime of its own, so that it does not wait for the scanning clients.
#[tokio::main(flavor = "current_thread")]
async fn bystander(endpoint: String, until: Instant) -> Result<String, Error> {
    let db = Client::connect([endpoint]).await?;
    db.warm_up().await;
    let probe = async || db.call_leader(0, Request::Probe).await.map(drop);
    let write = async || {
        let mut txn = db.begin().await?;
        txn.lock(["bystander"]).await?;
        txn.put("bystander", "mine");
        txn.commit().await.map(drop)
    };
    let (probes, writes) = tokio::try_join!(time("probes", until, probe), time("transactions", until, write))?;
    Ok(format!("{probes}; {writes}"))
}

#[tokio::main(worker_threads = 12)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, endpoint, scans, secs] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give an endpoint, a number of scans and seconds".into());
    };
    let db = Client::connect([endpoint]).await?;
    let loads = JoinSet::from_iter((0..4).map(|first| load(db.clone(), (first..ROWS / BATCH).step_by(4))));
    loads.join_all().await.into_iter().try_for_each(|loaded| loaded)?;
    let (began, mut scanning) = (Instant::now(), JoinSet::new());
    let until = began + Duration::from_secs(secs.parse()?);
    let timing = std::thread::spawn({
        let endpoint = endpoint.clone();
        move || bystander(endpoint, until)
    });
    for _ in 0..scans.parse()? {
        scanning.spawn(scan(Client::connect([endpoint]).await?, until));
    }
    let rows = scanning.join_all().await.into_iter().sum::<Result<usize, _>>()?;
    let rate = rows as f64 / began.elapsed().as_secs_f64();
    println!("{rate:.0} rows a second; {}", timing.join().expect("it does not panic")?);
    Ok(())
}
