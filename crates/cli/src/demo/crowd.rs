//! The buyers in the background, who race each other for the front rows.

use super::sale::{self, account, seat};
use anyhow::Result;
use leasehold::{Client, Error, Expect, Outcome, TxnOptions};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::sleep;

pub const SIZE: usize = 200;
const SEATS: u32 = 400;
/// A new show goes on sale after this many sales.
const SALES_PER_SHOW: u64 = 250;

#[derive(Default)]
pub struct Tally {
    /// Acknowledged orders.
    pub sold: AtomicU64,
    next_order: AtomicU64,
    closed: AtomicBool,
}

impl Tally {
    pub fn order_number(&self) -> u64 {
        self.next_order.fetch_add(1, Relaxed) + 1
    }
}

pub struct Crowd {
    buyers: JoinSet<Result<()>>,
    tally: Arc<Tally>,
}

pub fn names() -> impl Iterator<Item = String> {
    (1..=SIZE).map(|number| format!("buyer-{number}"))
}

impl Crowd {
    pub fn start(db: &Client, tally: &Arc<Tally>) -> Crowd {
        tally.closed.store(false, Relaxed);
        Crowd { buyers: names().map(|name| shop(db.clone(), name, tally.clone())).collect(), tally: tally.clone() }
    }

    /// Lets the checkouts that are under way finish.
    pub async fn stop(self) -> Result<()> {
        self.tally.closed.store(true, Relaxed);
        self.buyers.join_all().await.into_iter().collect()
    }
}

async fn shop(db: Client, name: String, tally: Arc<Tally>) -> Result<()> {
    while !tally.closed.load(Relaxed) {
        sleep(Duration::from_millis(rand::random_range(0..600))).await;
        if let Err(error) = checkout(&db, &name, &tally).await {
            match error.downcast_ref() {
                Some(Error::Unexpected { .. } | Error::LockTimeout { .. }) => {}
                Some(cause) if Error::is_transient(cause) => {}
                _ => return Err(error),
            }
        }
    }
    Ok(())
}

async fn checkout(db: &Client, name: &str, tally: &Tally) -> Result<()> {
    let show = format!("show{}", 1 + tally.sold.load(Relaxed) / SALES_PER_SHOW);
    let seat = seat(&show, (rand::random::<f64>().powi(3) * f64::from(SEATS)) as u32);
    let mut txn = db.begin_with(TxnOptions::default().name(name).lock_wait(Duration::from_secs(3))).await?;
    let values = txn.lock_if([(seat.clone(), Expect::Absent), (account(name), Expect::Any)]).await?;

    sleep(Duration::from_millis(rand::random_range(300..1_500))).await;
    let declined = rand::random_ratio(1, 10);
    if declined {
        return Ok(txn.rollback().await?);
    }
    for (key, value) in sale::purchase(name, tally.order_number(), &seat, values[1].as_deref())? {
        txn.put(key, value);
    }
    let committed = match txn.commit().await {
        Err(Error::Unknown { token }) => matches!(db.settle(token).await?, Outcome::Committed(_)),
        result => result.map(|_| true)?,
    };
    tally.sold.fetch_add(committed.into(), Relaxed);
    Ok(())
}
