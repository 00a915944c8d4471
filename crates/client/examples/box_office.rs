//! Many buyers each lock a seat, read the price, pay, and then raise one counter. Nobody pays twice.
//!
//! `cargo run --example box_office -- 127.0.0.1:7400`

use leasehold::{Client, Error, Expect};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use tokio::task::JoinSet;

/// Gives the number of payments made, and of seats sold.
pub async fn sell(db: &Client, show: &str, buyers: u64, payment: Duration) -> Result<(u64, u64), Error> {
    let (payments, mut sales) = (Arc::new(AtomicU64::new(0)), JoinSet::new());
    for buyer in 0..buyers {
        let (db, show, payments) = (db.clone(), show.to_owned(), payments.clone());
        sales.spawn(async move {
            let (seat, counter) = (format!("seat/{{{show}}}/{buyer}"), format!("sold/{show}"));
            db.run(async |mut txn| {
                txn.lock_if([(&seat, Expect::Absent)]).await?;
                let _price = txn.get(format!("price/{show}")).await?;
                payments.fetch_add(1, Ordering::Relaxed);
                tokio::time::sleep(payment).await;
                // Others have raised the counter meanwhile. The price is the same, so this is no conflict.
                let sold = txn.lock([&counter]).await?.remove(0);
                let sold = 1 + sold.and_then(|sold| str::from_utf8(&sold).ok()?.parse::<u64>().ok()).unwrap_or(0);
                txn.put(&counter, sold.to_string());
                txn.put(&seat, format!("buyer {buyer}"));
                Ok::<_, Error>(sold)
            })
            .await
        });
    }
    let counts = sales.join_all().await.into_iter().collect::<Result<Vec<_>, _>>()?;
    Ok((payments.load(Ordering::Relaxed), counts.into_iter().max().unwrap_or(0)))
}

#[tokio::main]
async fn main() -> Result<(), Error> {
    let db = Client::connect([std::env::args().nth(1).unwrap_or("127.0.0.1:7400".into())]).await?;
    let (show, start) = (format!("show{}", db.timestamp().await?), Instant::now());
    let (payments, sold) = sell(&db, &show, 50, Duration::from_secs(1)).await?;
    println!("{payments} payments and {sold} seats sold, in {:.2?}", start.elapsed());
    db.close().await;
    Ok(())
}
