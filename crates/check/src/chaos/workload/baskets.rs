//! Baskets that publish their seats and their id. All coordinators want the same few seats, which are new every second.

use std::collections::BTreeMap;

use anyhow::Result;
use leasehold::{Expect, HoldHandle, Transaction};

use super::Workload;
use crate::chaos::recorded::spell;
use crate::history::{BasketStep, Event, SECOND, now};

/// It follows a run's prefix, and sorts after the rows of its transactions.
pub const BASKETS: &str = "~baskets/";

struct Basket {
    name: String,
    id: String,
    rows: BTreeMap<String, String>,
}

impl Workload<'_> {
    /// After any failure it is left to lapse.
    pub async fn publish(&mut self) -> Result<()> {
        // Before `finalize` a found hold takes every row for read, and published rows are in no order.
        if self.session.db().map().has(9) && self.chance(0.3) {
            self.trial().await?;
        }
        let name = self.session.next_name();
        let mut basket = Basket { id: format!("{}{BASKETS}id/{name}", self.prefix), name, rows: BTreeMap::new() };
        let Ok(txn) = self.session.db().begin().await else { return Ok(()) };
        let mut handle = self.fill(&mut basket, Ok(txn)).await?;
        let mut keys = Vec::from_iter(basket.rows.keys().cloned());
        self.look_at(&keys).await?;
        while let Some(known) = handle.filter(|_| self.chance(0.3)) {
            handle = self.fill(&mut basket, Err(known)).await?;
            keys.extend(basket.rows.keys().cloned());
            self.look_at(&keys).await?;
        }
        // So it may buy one whose detach has had no answer.
        if self.chance(0.6)
            && let Some(found) = self.find(&basket.id).await?
        {
            self.end(&basket, found).await?;
        }
        for _ in 0..self.pick(&[1, 1, 1, 8]) {
            self.look_at(&keys).await?;
            let pause = self.millis(0..1_500);
            self.pause(pause).await;
        }
        Ok(())
    }

    /// Adds a seat in a new transaction, or in a resumer, which may also drop one.
    async fn fill(&mut self, basket: &mut Basket, from: Result<Transaction, HoldHandle>) -> Result<Option<HoldHandle>> {
        let number = self.pick(&[0, 1, 2]);
        let seat = format!("{}{BASKETS}seat/{}/{number}", self.prefix, now() / SECOND);
        let (ttl, wait, value) = (self.millis(100..3_000), self.millis(0..1_500), self.session.next_name());
        let dropped = basket.rows.keys().find(|key| ![&basket.id, &seat].contains(key)).cloned();
        let dropped = dropped.filter(|_| self.chance(0.5));
        let new = [(seat.clone(), value.clone()), (basket.id.clone(), value)];
        basket.rows.retain(|key, _| Some(key) != dropped.as_ref());
        basket.rows.extend(new.clone());
        self.step(basket, BasketStep::Publish { rows: basket.rows.clone(), ttl_ms: ttl.as_millis() as u32 })?;
        let detach = async {
            let mut txn = match from {
                Ok(txn) => txn,
                Err(handle) => self.session.db().resume(handle).await?,
            };
            txn.lock_if([(&seat, Expect::Absent)]).wait(wait).await?;
            txn.unlock(dropped.as_slice()).await?;
            txn.detach_publishing(ttl, new).await
        };
        let Ok(handle) = detach.await else { return Ok(None) };
        self.step(basket, BasketStep::Published).map(|()| Some(handle))
    }

    /// Buys its seats, or rolls it back. A change without an answer leaves open which seats those are.
    async fn end(&mut self, basket: &Basket, (value, handle): (String, HoldHandle)) -> Result<()> {
        let sale =
            Some(format!("sold to {}", basket.name)).filter(|_| value == basket.rows[&basket.id] && self.chance(0.7));
        self.step(basket, BasketStep::End { sale: sale.clone() })?;
        let Ok(mut txn) = self.session.db().resume(handle).await else { return Ok(()) };
        let has_ended = match sale {
            Some(sale) => {
                basket.rows.keys().filter(|key| **key != basket.id).for_each(|seat| txn.put(seat, &sale));
                txn.commit().await.is_ok()
            }
            None => txn.rollback().await.is_ok(),
        };
        if has_ended { self.step(basket, BasketStep::Ended) } else { Ok(()) }
    }

    async fn look_at(&self, keys: &[String]) -> Result<()> {
        for key in keys {
            let asked = now();
            if let Ok(value) = async { self.session.db().snapshot().await?.get(key).await }.await {
                let (key, value) = (key.clone(), value.as_ref().map(spell));
                self.session.record(&Event::Look { t: now(), asked, key, value, search: false })?;
            }
            self.find(key).await?;
        }
        Ok(())
    }

    async fn find(&self, key: &str) -> Result<Option<(String, HoldHandle)>> {
        let asked = now();
        let Ok(found) = self.session.db().find_hold(key).await else { return Ok(None) };
        let found = found.map(|found| (spell(&found.value), found.handle));
        let value = found.as_ref().map(|(value, _)| value.clone());
        self.session.record(&Event::Look { t: now(), asked, key: key.to_owned(), value, search: true }).map(|()| found)
    }

    fn step(&self, basket: &Basket, step: BasketStep) -> Result<()> {
        self.session.record(&Event::Basket { t: now(), basket: basket.name.clone(), step })
    }
}
