//! Two baskets grow and shrink on a stock of their own, while a page asks what is left.

use std::time::Duration;

use anyhow::Result;
use leasehold::HoldHandle;
use rand::Rng;
use tokio::time::sleep;

use super::Workload;
use super::baskets::BASKETS;
use crate::history::{Event, StockStep, now};

/// Of one basket. The stock has enough for both.
const MOST: u64 = 8;
/// Long enough for the checker to demand that a lapsed basket's share is back.
const LAPSE: Duration = Duration::from_secs(5);

struct Plan {
    /// A lock that comes first, so that the primary is often another shard than the stock's.
    locks_first: bool,
    /// How many it has at most, and at each detach, with the ttl and the pause after that.
    changes: Vec<(u64, u64, Duration, Duration)>,
    sale: Option<bool>,
}

impl Workload<'_> {
    pub async fn stock(&mut self) -> Result<()> {
        let (key, amount) = (format!("{}{BASKETS}stock/{}", self.prefix, self.session.next_name()), 2 * MOST + 1);
        self.note(&key, StockStep::Fill { amount })?;
        let Ok(mut txn) = self.session.db().begin().await else { return Ok(()) };
        txn.put(&key, amount.to_string());
        if txn.commit().await.is_err() {
            return Ok(());
        }
        let plans = [self.plan(), self.plan()];
        let poll = async {
            loop {
                self.ask_what_is_left(&key).await?;
                sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::select! {
            done = async { tokio::try_join!(self.shop(&key, 0, &plans[0]), self.shop(&key, 1, &plans[1])) } => done?,
            failed = poll => return failed,
        };
        if self.chance(0.2) {
            self.pause(LAPSE).await;
        }
        self.ask_what_is_left(&key).await
    }

    fn plan(&mut self) -> Plan {
        let (mut changes, mut net) = (Vec::new(), 1);
        for _ in 0..self.pick(&[1, 2, 4]) {
            let most = self.rng.random_range(net..=MOST);
            net = self.rng.random_range(1..=most);
            changes.push((most, net, self.millis(700..2_000), self.millis(0..200)));
        }
        Plan { locks_first: self.chance(0.7), changes, sale: self.pick(&[None, Some(false), Some(true)]) }
    }

    /// After any failure it is left to lapse.
    async fn shop(&self, key: &str, basket: u32, plan: &Plan) -> Result<()> {
        let (db, mut held) = (self.session.db(), None::<(HoldHandle, u64)>);
        for &(most, net, ttl, pause) in &plan.changes {
            self.note(key, StockStep::Reserve { basket, most, net, ttl_ms: ttl.as_millis() as u32 })?;
            let detach = async {
                let (mut txn, had) = match held {
                    Some((handle, had)) => (db.resume(handle).await?, had),
                    None => (db.begin().await?, 0),
                };
                if plan.locks_first && had == 0 {
                    txn.lock([format!("{key}/{basket}")]).await?;
                }
                if most > had {
                    txn.take(key, most - had).await?;
                }
                if most > net {
                    txn.add(key, (most - net) as i64);
                }
                txn.detach(ttl).await
            };
            let Ok(handle) = detach.await else { return Ok(()) };
            held = Some((handle, net));
            self.note(key, StockStep::Reserved { basket })?;
            self.ask_what_is_left(key).await?;
            sleep(pause).await;
        }
        let Some((sale, (handle, _))) = plan.sale.zip(held) else { return Ok(()) };
        self.note(key, StockStep::End { basket, sale })?;
        let Ok(txn) = db.resume(handle).await else { return Ok(()) };
        let has_ended = if sale { txn.commit().await.is_ok() } else { txn.rollback().await.is_ok() };
        if has_ended { self.note(key, StockStep::Ended { basket }) } else { Ok(()) }
    }

    async fn ask_what_is_left(&self, key: &str) -> Result<()> {
        let asked = now();
        let Ok(left) = self.session.db().available(key).await else { return Ok(()) };
        self.note(key, StockStep::Available { asked, left })
    }

    fn note(&self, key: &str, step: StockStep) -> Result<()> {
        self.session.record(&Event::Stock { t: now(), key: key.to_owned(), step })
    }
}
