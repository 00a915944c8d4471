//! Sells the best seats that are neither sold nor in somebody's basket, without waiting for anyone.
//!
//! `cargo run --example best_seats -- 127.0.0.1:7400`

use leasehold::Expect::Absent;
use leasehold::{Client, Error, Key};

/// Gives the seats bought, or none if fewer than `count` are free.
pub async fn buy_best(db: &Client, buyer: &str, count: usize) -> Result<Vec<Key>, Error> {
    let best_first = (1..=20).map(|seat| (format!("seat/{{show43}}/A-{seat:02}"), Absent));
    let mut txn = db.begin().await?;
    let seats: Vec<Key> = txn.skip_locked(best_first, count).await?.into_iter().map(|(seat, _)| seat).collect();
    if seats.len() < count {
        return Ok(Vec::new()); // dropping the transaction frees what it took
    }
    seats.iter().for_each(|seat| txn.put(seat, buyer));
    txn.commit().await?;
    Ok(seats)
}

#[tokio::main]
async fn main() -> Result<(), Error> {
    let db = Client::connect([std::env::args().nth(1).unwrap_or("127.0.0.1:7400".into())]).await?;
    let (ann, bob) = tokio::try_join!(buy_best(&db, "ann", 2), buy_best(&db, "bob", 3))?;
    println!("ann: {ann:?}\nbob: {bob:?}");
    db.close().await;
    Ok(())
}
