//! A crowd wants four adjacent seats each, and everybody prefers the front. Times how long it takes until all have theirs.
//!
//! `cargo run --release --example adjacent_seats -- 127.0.0.1:7400 [BUYERS] [SEATS]`

use leasehold::Expect::Absent;
use leasehold::{Client, Error, Transaction};
use std::sync::Arc;
use std::time::Instant;
use tokio::task::JoinSet;

const PARTY: usize = 4;

/// Gives the first of the seats that the transaction then holds, unless no four are free together.
async fn choose(txn: &mut Transaction, seats: &[String]) -> Result<Option<usize>, Error> {
    txn.lock_first(seats.windows(PARTY).map(|block| block.iter().map(|seat| (seat, Absent)))).await
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let db = Client::connect([arguments.next().unwrap_or("127.0.0.1:7400".into())]).await?;
    let buyers: usize = arguments.next().map_or(Ok(200), |it| it.parse())?;
    let count: usize = arguments.next().map_or(Ok(1_000), |it| it.parse())?;
    db.warm_up().await;
    for _ in 0..5 {
        let show = db.timestamp().await?;
        let seats: Arc<[String]> = (0..count).map(|seat| format!("seat/{{{show}}}/{seat:05}")).collect();
        let (began, mut crowd) = (Instant::now(), JoinSet::new());
        for _ in 0..buyers {
            let (db, seats) = (db.clone(), seats.clone());
            crowd.spawn(async move {
                let mut txn = db.begin().await?;
                Ok::<_, Error>((choose(&mut txn, &seats).await?, txn))
            });
        }
        let baskets: Vec<_> = crowd.join_all().await.into_iter().collect::<Result<_, _>>()?;
        let (took, mut blocks) = (began.elapsed(), Vec::from_iter(baskets.iter().filter_map(|basket| basket.0)));
        blocks.sort_unstable();
        assert!(blocks.iter().copied().eq((0..buyers.min(count / PARTY)).map(|block| block * PARTY)));
        println!("{} of {buyers} buyers have seats after {took:.1?}", blocks.len());
    }
    db.close().await;
    Ok(())
}
