//! Times large operations at two sizes, to show whether cost grows faster than the work.
//!
//! `cargo run --release --example sizes -- 127.0.0.1:7400`, on a cluster that may be filled with 1 GB.

use leasehold::{Client, Error, Range, Transaction};
use rand::RngCore;
use std::time::{Duration, Instant};
use tokio::task::JoinSet;

async fn timed<T>(what: &str, count: usize, work: impl IntoFuture<Output = Result<T, Error>>) -> Result<T, Error> {
    let began = Instant::now();
    let value = work.await?;
    let ms = began.elapsed().as_secs_f64() * 1e3;
    println!("{what:<36} {count:>8} {ms:>9.1} ms {:>9.2} us each", ms * 1e3 / count as f64);
    Ok(value)
}

fn noise(bytes: usize) -> Vec<u8> {
    let mut value = vec![0; bytes];
    rand::rng().fill_bytes(&mut value);
    value
}

fn keys(prefix: &str, numbers: std::ops::Range<usize>) -> Vec<String> {
    numbers.map(|number| format!("{prefix}{number:08}")).collect()
}

async fn load(db: &Client, prefix: &str, rows: usize) -> Result<(), Error> {
    write(db, prefix, rows, |txn, key| txn.put(key, noise(200))).await
}

/// A thousand rows to a transaction, from eight tasks.
async fn write(db: &Client, prefix: &str, rows: usize, change: fn(&mut Transaction, &str)) -> Result<(), Error> {
    let mut tasks = JoinSet::new();
    for task in 0..8 {
        let (db, prefix) = (db.clone(), prefix.to_owned());
        tasks.spawn(async move {
            for first in (task * 1000..rows).step_by(8000) {
                let mut txn = db.begin().await?;
                keys(&prefix, first..first + 1000).iter().for_each(|key| change(&mut txn, key));
                txn.commit().await?;
            }
            Ok(())
        });
    }
    tasks.join_all().await.into_iter().collect()
}

async fn many_rows(db: &Client, prefix: &str, rows: usize) -> Result<(), Error> {
    timed("load", rows, load(db, prefix, rows)).await?;
    let (snapshot, keys) = (db.snapshot().await?, keys(prefix, 0..rows));
    let one_by_one = async {
        for key in keys.iter().step_by(rows / 1000) {
            assert!(snapshot.get(key).await?.is_some());
        }
        Ok(())
    };
    timed("get, one at a time", 1000, one_by_one).await?;
    assert!(timed("batch_get", rows, snapshot.batch_get(&keys)).await?.iter().all(Option::is_some));
    assert_eq!(timed("scan of all shards", rows, snapshot.scan(Range::prefix(prefix), usize::MAX)).await?.len(), rows);
    let paged = async {
        let (mut pages, mut seen) = (snapshot.pages(Range::prefix(prefix), 1000), 0);
        while let Some(page) = pages.next().await? {
            seen += page.len();
        }
        Ok(seen)
    };
    assert_eq!(timed("scan in pages of 1,000", rows, paged).await?, rows);
    Ok(())
}

async fn one_transaction(db: &Client, what: &str, keys: &[String], bytes: usize) -> Result<(), Error> {
    let (mut txn, value) = (db.begin().await?, noise(bytes));
    timed(&format!("{what}: lock"), keys.len(), txn.lock(keys)).await?;
    keys.iter().for_each(|key| txn.put(key, &value));
    timed(&format!("{what}: commit"), keys.len(), txn.commit()).await?;
    let values = timed(&format!("{what}: read"), keys.len(), db.snapshot().await?.batch_get(keys)).await?;
    assert!(values.iter().all(|read| read.as_deref() == Some(&value)));
    Ok(())
}

/// Reads 1,000 rows whose old versions are all still kept.
async fn rewritten(db: &Client, prefix: &str, times: usize) -> Result<(), Error> {
    load(db, prefix, 1000).await?;
    let first = db.snapshot().await?;
    for _ in 1..times {
        load(db, prefix, 1000).await?;
    }
    for (age, snapshot) in [("newest", db.snapshot().await?), ("first", first)] {
        let what = |how| format!("{times} versions: {how} the {age}");
        for how in ["scan", "rescan"] {
            assert_eq!(timed(&what(how), 1000, snapshot.scan(Range::prefix(prefix), usize::MAX)).await?.len(), 1000);
        }
        let values = timed(&what("get"), 1000, snapshot.batch_get(keys(prefix, 0..1000))).await?;
        assert!(values.iter().all(Option::is_some));
    }
    Ok(())
}

/// Scans for the one row that is left, at once and then every 0.2 s.
async fn deleted(db: &Client, prefix: &str, rows: usize) -> Result<(), Error> {
    load(db, prefix, rows + 1000).await?;
    let first_row = async |what| {
        let snapshot = db.snapshot().await?;
        timed(what, 1, snapshot.scan(Range::prefix(prefix), 1)).await.map(|mut found| found.remove(0).0)
    };
    for _ in 0..3 {
        first_row("first row").await?;
    }
    timed("delete", rows, write(db, prefix, rows, |txn, key| txn.delete(key))).await?;
    for _ in 0..5 {
        assert_eq!(first_row("first row past the deletions").await?, keys(prefix, rows..rows + 1)[0]);
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Error> {
    let db = Client::connect([std::env::args().nth(1).unwrap_or("127.0.0.1:7400".into())]).await?;
    db.warm_up().await;
    for (rows, locks, megabytes) in [(100_000, 10_000, 6), (1_000_000, 100_000, 63)] {
        let run = format!("sizes/{:08x}", rand::random::<u32>());
        many_rows(&db, &format!("{run}/row/"), rows).await?;
        one_transaction(&db, "keys on all shards", &keys(&format!("{run}/spread/"), 0..locks), 20).await?;
        one_transaction(&db, "keys on one shard", &keys(&format!("{run}/{{tag}}/"), 0..locks), 20).await?;
        one_transaction(&db, "1 MiB values", &keys(&format!("{run}/large/"), 0..megabytes), 1 << 20).await?;
        rewritten(&db, &format!("{run}/{{busy}}/"), rows / 1000).await?;
        deleted(&db, &format!("{run}/gone/"), rows).await?;
        deleted(&db, &format!("{run}/{{queue}}/"), rows).await?;
        println!();
    }
    db.close().await;
    Ok(())
}
