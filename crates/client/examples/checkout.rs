//! A checkout that is safe to repeat: however often an order is submitted, it is paid and booked once, or refunded.
//!
//! `cargo run --example checkout -- 127.0.0.1:7400`

use leasehold::Expect::Absent;
use leasehold::{Client, Error};

#[derive(Debug, PartialEq)]
pub enum Sale {
    Sold,
    AlreadyDone,
    SeatTaken,
}

const NO_SEAT: &str = "no seat";

/// After an error the card may have been charged, so submit the same order again.
pub async fn checkout(db: &Client, order: &str, seat: &str, buyer: &str) -> Result<Sale, Error> {
    let (order_key, seat_key) = (format!("order/{order}"), format!("seat/{{show42}}/{seat}"));
    let sale = db.run(async |mut txn| {
        if let Some(result) = txn.lock([&order_key]).await?.remove(0) {
            return Ok(if result == NO_SEAT { Sale::SeatTaken } else { Sale::AlreadyDone });
        }
        match txn.lock_if([(&seat_key, Absent)]).await {
            Err(Error::Unexpected { .. }) => {
                // An order that is refunded must never get a seat, even if this one comes free.
                txn.put(&order_key, NO_SEAT);
                return Ok(Sale::SeatTaken);
            }
            locked => locked?,
        };
        // `run` may repeat this closure, so the payment carries the order as its idempotency key.
        authorise_payment(buyer, order).await;
        txn.put(&seat_key, buyer);
        txn.put(&order_key, seat);
        Ok::<_, Error>(Sale::Sold)
    });
    let sale = sale.await?;
    if sale == Sale::SeatTaken {
        // An earlier attempt may have charged the card, and then lost its lease.
        void_payment(order).await;
    }
    Ok(sale)
}

async fn authorise_payment(buyer: &str, idempotency_key: &str) {
    println!("Charging {buyer} under the key {idempotency_key}.");
}

async fn void_payment(idempotency_key: &str) {
    println!("Refunding any charge under the key {idempotency_key}.");
}

#[tokio::main]
async fn main() -> Result<(), Error> {
    let db = Client::connect([std::env::args().nth(1).unwrap_or("127.0.0.1:7400".into())]).await?;
    for (order, buyer) in [("8841", "ann"), ("8841", "ann"), ("8842", "bob")] {
        println!("Order {order}: {:?}", checkout(&db, order, "A-17", buyer).await?);
    }
    db.close().await;
    Ok(())
}
