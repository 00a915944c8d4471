//! Small sales in which two features meet. Each has rows of its own, so the checker knows what every call must answer.

use std::time::Duration;

use anyhow::Result;

use super::{LEASE, Workload};
use crate::chaos::recorded::{Mode, Recorded, Start};

const PATIENT: Mode = Mode::Wait(LEASE);

impl<'a> Workload<'a> {
    pub(super) async fn show(&mut self) -> Result<()> {
        let Some(mut stock) = self.session.begin(LEASE, Start::Usual).await? else { return Ok(()) };
        let show = format!("{}show/{}/", self.prefix, stock.name());
        stock.add(&format!("{show}left"), 4)?;
        (0..3).try_for_each(|row| stock.write(&format!("{show}price/{row}"), Some(stock.name().to_owned())))?;
        stock.commit(true, None).await?;
        self.counted_tickets(&show).await?;
        self.changed_basket(&show).await
    }

    /// Serializable buyers each read the count, write a ticket and add one, at the same moment.
    async fn counted_tickets(&mut self, show: &str) -> Result<()> {
        let (sold, mut buyers) = (format!("{show}sold"), Vec::new());
        for number in 0..4 {
            let Some(mut buyer) = self.session.begin(LEASE, Start::Serializable).await? else { continue };
            match self.chance(0.3) {
                true => buyer.scan_either_way(&sold, &format!("{sold}~"), 1, self.chance(0.5)).await?,
                false => buyer.get(std::slice::from_ref(&sold)).await?,
            };
            buyer.write(&format!("{show}ticket/{number}"), Some(buyer.name().to_owned()))?;
            buyer.add(&sold, 1)?;
            buyers.push((buyer, self.millis(0..8)));
        }
        let commit = async |buyer: Option<(Recorded<'_>, Duration)>| {
            let Some((buyer, delay)) = buyer else { return Ok(()) };
            tokio::time::sleep(delay).await;
            buyer.commit(true, None).await.map(drop)
        };
        tokio::try_join!(commit(buyers.pop()), commit(buyers.pop()), commit(buyers.pop()), commit(buyers.pop()))
            .map(drop)
    }

    /// A resumer swaps a seat for a guard key, and the webhook gives tickets back. Only the primary may hear of either.
    async fn changed_basket(&mut self, show: &str) -> Result<()> {
        let [order, seat, guard] = ["order", "seat", "guard"].map(|name| [format!("{show}{name}")]);
        let (session, left) = (self.session, format!("{show}left"));
        let Some(mut basket) = session.begin(LEASE, Start::Usual).await? else { return Ok(()) };
        basket.lock(&order, PATIENT).await?;
        basket.lock(&seat, PATIENT).await?;
        basket.take(&left, 4, PATIENT).await?;
        let Some(mut resumer) = self.hand_on(basket).await? else { return Ok(()) };
        resumer.lock(&guard, PATIENT).await?;
        if !resumer.unlock(&seat).await? {
            return resumer.rollback(true).await;
        }
        resumer.loses_verdict = self.chance(0.7);
        let Some(mut webhook) = self.hand_on(resumer).await? else { return Ok(()) };
        if self.chance(0.5)
            && let Some(mut buyer) = session.begin(LEASE, Start::Usual).await?
        {
            buyer.lock(&seat, self.pick(&[Mode::SkipLocked(1), Mode::Wait(Duration::ZERO)])).await?;
            buyer.rollback(false).await?;
        }

        let Some(mut latecomer) = session.begin(LEASE, Start::Usual).await? else {
            return webhook.rollback(true).await;
        };
        let (from, to) = (format!("{show}price/"), format!("{show}price/~"));
        latecomer.scan_either_way(&from, &to, self.pick(&[2, 100]), self.chance(0.5)).await?;
        webhook.add(&left, 2)?;
        webhook.write(&order[0], Some(webhook.name().to_owned()))?;
        webhook.loses_verdict = self.chance(0.5);
        webhook.commit(true, None).await?;
        latecomer.lock(&guard, PATIENT).await?;
        latecomer.take(&left, 2, PATIENT).await?;
        self.finish(latecomer, Some(Vec::new())).await
    }

    async fn hand_on(&self, txn: Recorded<'_>) -> Result<Option<Recorded<'a>>> {
        let name = txn.name().to_owned();
        let Some(handle) = txn.detach(LEASE).await? else { return Ok(None) };
        self.session.resume(name, handle).await
    }
}
