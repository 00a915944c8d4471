//! A checkout whose payment is confirmed by a later request, which may reach any process.
//!
//! The first process holds the seat, detaches, and is killed. The webhook arrives twice, as webhooks do.

use leasehold::{Client, Error, Expect, HoldHandle, Range};
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;

/// Gives the handle, which goes to the payment provider as the payment's reference.
pub async fn start_checkout(db: &Client, seat: &str, buyer: &str) -> Result<HoldHandle, Error> {
    let mut txn = db.begin().await?;
    txn.lock_if([(seat, Expect::Absent)]).await?;
    txn.put(seat, buyer);
    txn.detach(Duration::from_secs(300)).await
}

/// After an error the hold may still be there. Answer with a failure, so that the provider sends the webhook again.
pub async fn payment_confirmed(db: &Client, reference: &str) -> Result<&'static str, Error> {
    let handle: HoldHandle = reference.parse()?;
    let receipt = format!("receipt/{}", handle.txn);
    let buy = async {
        let mut txn = db.resume(handle).await?;
        txn.put(&receipt, "");
        txn.commit().await
    };
    match buy.await {
        Ok(_) => Ok("bought"),
        Err(Error::Committed { .. }) => Ok("handled by another request"),
        // The hold ended longer ago than the store remembers, so only a row can say how.
        Err(Error::TooOld) if db.snapshot().await?.get(&receipt).await?.is_some() => Ok("handled by another request"),
        Err(Error::RolledBack(_) | Error::TooOld) => Ok("too late, so refund the card"),
        Err(error) => Err(error),
    }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let endpoints = std::env::var("LEASEHOLD_ENDPOINTS").unwrap_or("127.0.0.1:7400".into());
    let db = Client::builder().name("webhook example").connect(endpoints.split(',')).await?;
    if let Some(seat) = std::env::args().nth(1) {
        println!("{}", start_checkout(&db, &seat, "ann").await?);
        tokio::time::sleep(Duration::from_secs(60)).await;
        return Ok(());
    }

    let show = format!("seat/{{show-{}}}/", db.timestamp().await?);
    let seat = format!("{show}A-17");
    let mut server = Command::new(std::env::current_exe()?).arg(&seat).stdout(Stdio::piped()).spawn()?;
    let mut reference = String::new();
    BufReader::new(server.stdout.take().ok_or("no output")?).read_line(&mut reference)?;
    server.kill()?;
    server.wait()?;

    println!("Held, with the first process gone: {} seat", db.held(Range::prefix(&show), 1_000).await?.len());
    println!("Webhook: {}", payment_confirmed(&db, &reference).await?);
    println!("Webhook again: {}", payment_confirmed(&db, &reference).await?);
    println!("A-17: {}", db.snapshot().await?.get(&seat).await?.unwrap_or("free".into()).escape_ascii());
    db.close().await;
    Ok(())
}
