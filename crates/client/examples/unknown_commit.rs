//! Finds out whether a commit happened when no answer came, or when the process that sent it is gone.
//!
//! `cargo run --example unknown_commit -- 127.0.0.1:7400`

use leasehold::{Client, Error, Outcome, Token};

/// Books the order, and says whether that committed. `save` must store the token where it outlives this process.
pub async fn book(db: &Client, order: &str, save: impl FnOnce(String)) -> Result<bool, Error> {
    let mut txn = db.begin().await?;
    txn.lock([order]).await?;
    txn.put(order, "paid");
    save(txn.token().await?.to_string());
    match txn.commit().await {
        Ok(_) => Ok(true),
        Err(Error::Unknown { token }) => committed(db, token).await,
        Err(_) => Ok(false),
    }
}

/// Asks until the primary answers. Settling rolls back a commit that has not arrived, so the answer is final.
pub async fn committed(db: &Client, token: Token) -> Result<bool, Error> {
    loop {
        match db.settle(token).await {
            Err(Error::Unknown { .. }) => eprintln!("Still asking about {token}"),
            outcome => return Ok(matches!(outcome?, Outcome::Committed(_))),
        }
    }
}

#[tokio::main]
async fn main() -> Result<(), Error> {
    let endpoints = [std::env::args().nth(1).unwrap_or("127.0.0.1:7400".into())];
    let db = Client::connect(&endpoints).await?;
    let mut saved = String::new();
    println!("Committed: {}", book(&db, "order/9000", |token| saved = token).await?);
    db.close().await;

    let successor = Client::connect(&endpoints).await?;
    println!("A new client asks about {saved}: committed: {}", committed(&successor, saved.parse()?).await?);
    Ok(())
}
