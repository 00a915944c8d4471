//! The sale's rows, and the audit of them.

use crate::data::PAGE_ROWS;
use anyhow::{Context, Result, ensure};
use leasehold::{Client, Range, Snapshot, Value};
use std::collections::HashMap;

pub const PRICE: u64 = 40;
const OPENING_BALANCE: u64 = 1_000_000;

pub fn account(buyer: &str) -> String {
    format!("account/{buyer}")
}

pub fn seat(show: &str, number: u32) -> String {
    format!("seat/{{{show}}}/{}-{}", char::from(b'A' + (number / 20) as u8), number % 20 + 1)
}

/// What a checkout writes once it holds the seat and the account. The seat names its order, and the order its seat.
pub fn purchase(buyer: &str, order: u64, seat: &str, balance: Option<&[u8]>) -> Result<[(String, String); 3]> {
    let balance = dollars(balance.context("an account is missing")?)?;
    let left = balance.checked_sub(PRICE).context("an account is empty")?;
    let order = format!("order/{buyer}/{order}");
    Ok([(account(buyer), left.to_string()), (seat.into(), order.clone()), (order, seat.into())])
}

pub async fn open_accounts(db: &Client, buyers: &[String]) -> Result<()> {
    let mut txn = db.begin().await?;
    buyers.iter().for_each(|buyer| txn.put(account(buyer), OPENING_BALANCE.to_string()));
    txn.commit().await?;
    Ok(())
}

pub struct Books {
    pub seats_sold: u64,
    pub paid: u64,
}

/// Fails unless each seat has one order and each order its seat, and each buyer paid for exactly their own orders.
pub async fn audit(db: &Client, acknowledged: u64) -> Result<Books> {
    let snapshot = db.snapshot().await?;
    let (seats, orders) = (rows(&snapshot, "seat/").await?, rows(&snapshot, "order/").await?);
    ensure!(
        orders.len() as u64 == acknowledged,
        "{acknowledged} orders were confirmed, but there are {}",
        orders.len()
    );
    ensure!(seats.len() == orders.len(), "{} seats are sold, but there are {} orders", seats.len(), orders.len());
    let mut owed: HashMap<String, u64> = HashMap::new();
    for (order, seat) in &orders {
        let seat = std::str::from_utf8(seat)?;
        ensure!(seats.get(seat).is_some_and(|owner| owner == order), "{seat} was sold twice");
        *owed.entry(account(order.split('/').nth(1).context("an order has no buyer")?)).or_default() += PRICE;
    }
    let mut paid = 0;
    for (account, balance) in rows(&snapshot, "account/").await? {
        let owes = owed.remove(&account).unwrap_or(0);
        ensure!(dollars(&balance)? + owes == OPENING_BALANCE, "{account} did not pay for exactly its orders");
        paid += owes;
    }
    ensure!(owed.is_empty(), "an account is missing");
    Ok(Books { seats_sold: seats.len() as u64, paid })
}

async fn rows(snapshot: &Snapshot, prefix: &str) -> Result<HashMap<String, Value>> {
    let (mut rows, mut pages) = (HashMap::new(), snapshot.pages(Range::prefix(prefix), PAGE_ROWS));
    while let Some(page) = pages.next().await? {
        for (key, value) in page {
            rows.insert(String::from_utf8(key.into())?, value);
        }
    }
    Ok(rows)
}

fn dollars(value: &[u8]) -> Result<u64> {
    Ok(std::str::from_utf8(value)?.parse()?)
}
