//! Sells standing tickets from one counter into one merchant's balance, and no buyer waits for another.
//!
//! `cargo run --example general_admission -- 127.0.0.1:7400`

use leasehold::{Client, Error};
use std::time::Duration;

pub const LEFT: &str = "tickets/show44/left";
pub const TAKINGS: &str = "merchant/7/balance";
const PRICE: i64 = 40;

/// Says whether there were enough tickets.
pub async fn buy(db: &Client, buyer: &str, tickets: u8) -> Result<bool, Error> {
    let mut txn = db.begin().await?;
    match txn.take(LEFT, tickets.into()).await {
        Err(Error::Insufficient { .. }) => return Ok(false),
        taken => taken?,
    }
    tokio::time::sleep(Duration::from_millis(200)).await; // the payment; if this process dies, the tickets go back
    txn.add(TAKINGS, PRICE * i64::from(tickets));
    txn.put(format!("order/show44/{buyer}"), tickets.to_string());
    txn.commit().await?;
    Ok(true)
}

#[tokio::main]
async fn main() -> Result<(), Error> {
    let db = Client::connect([std::env::args().nth(1).unwrap_or("127.0.0.1:7400".into())]).await?;
    let mut txn = db.begin().await?;
    txn.put(LEFT, "5");
    txn.commit().await?;
    let bought = tokio::try_join!(buy(&db, "ann", 2), buy(&db, "bob", 2), buy(&db, "cy", 2))?;
    println!("ann, bob and cy got tickets: {bought:?}");
    db.close().await;
    Ok(())
}
