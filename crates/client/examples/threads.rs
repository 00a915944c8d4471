//! Times many tasks on many threads, through one client or several.
//!
//! `cargo run --release --example threads -- 127.0.0.1:7400 read|snapshot|pay CLIENTS [TASKS [THREADS [SECS]]]`

use leasehold::{Client, Error, Snapshot};
use std::time::{Duration, Instant};
use tokio::task::JoinSet;

const ROWS: u32 = 100_000;

fn row(number: u32) -> String {
    format!("threads/{number:0100}")
}

async fn load(db: &Client) -> Result<(), Error> {
    for first in (0..ROWS).step_by(10_000) {
        let mut txn = db.begin().await?;
        (first..first + 10_000).for_each(|number| txn.put(&row(number)[90..], row(number)));
        txn.commit().await?;
    }
    Ok(())
}

async fn once(db: &Client, snapshot: &Snapshot, work: &str) -> Result<(), Error> {
    let rows = [(); 2].map(|()| row(rand::random_range(0..ROWS)));
    let keys = rows.each_ref().map(|row| &row[90..]);
    let value = match work {
        "read" => db.begin().await?.get(keys[0]).await?,
        "snapshot" => snapshot.get(keys[0]).await?,
        _ => {
            let mut txn = db.begin().await?;
            let value = txn.lock(keys).await?.swap_remove(0);
            keys.iter().zip(&rows).for_each(|(key, row)| txn.put(key, row));
            txn.commit().await?;
            value
        }
    };
    assert_eq!(value.as_deref(), Some(rows[0].as_bytes()));
    Ok(())
}

fn main() -> Result<(), Error> {
    let argument = |index| std::env::args().nth(index);
    let number = |index, default| argument(index).map_or(default, |text| text.parse().expect("a number"));
    let (endpoint, work) = (argument(1).expect("an endpoint"), argument(2).expect("read, snapshot or pay"));
    let (clients, tasks, threads, secs) = (number(3, 1), number(4, 512), number(5, 8), number(6, 5));
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build();
    runtime.expect("threads can start").block_on(async {
        load(&Client::connect([&endpoint]).await?).await?;
        let mut dbs = Vec::new();
        for _ in 0..clients {
            let db = Client::connect([&endpoint]).await?;
            dbs.push((db.snapshot().await?, db));
        }
        let (end, mut running) = (Instant::now() + Duration::from_secs(secs as u64), JoinSet::new());
        for task in 0..tasks {
            let ((snapshot, db), work) = (dbs[task % clients].clone(), work.clone());
            running.spawn(async move {
                let (mut done, mut failed) = (0, 0);
                while Instant::now() < end {
                    if once(&db, &snapshot, &work).await.is_ok() { done += 1 } else { failed += 1 }
                }
                (done, failed)
            });
        }
        let (done, failed): (Vec<usize>, Vec<usize>) = running.join_all().await.into_iter().unzip();
        let (rate, failed) = (done.iter().sum::<usize>() / secs, failed.iter().sum::<usize>());
        println!("{work}, {clients} clients: {rate} a second, {failed} failed");
        Ok(())
    })
}
