//! One basket's life on rows of its own, so that each of its answers has one right value.

use std::time::Duration;

use anyhow::Result;
use leasehold::{Client, Error, Expect, Range};

use super::Workload;
use super::baskets::BASKETS;
use crate::history::{Event, Trial, now};

const TTL: Duration = Duration::from_secs(3);

struct Plan {
    prefix: String,
    /// Changes after the basket's reads, and is then written unseen.
    row: &'static str,
    is_found: bool,
    buys: bool,
    expect: Expect,
}

impl Workload<'_> {
    pub async fn trial(&mut self) -> Result<()> {
        let plan = Plan {
            prefix: format!("{}{BASKETS}trial/{}/", self.prefix, self.session.next_name()),
            row: self.pick(&["read", "scanned/1", "unread", "unread"]),
            is_found: self.chance(0.7),
            buys: self.chance(0.5),
            expect: if self.chance(0.5) { Expect::Absent } else { Expect::Any },
        };
        let (asked, mut told) = (now(), Vec::new());
        // After any failure it is left to lapse.
        _ = run(self.session.db(), plan, &mut told).await;
        told.into_iter().try_for_each(|told| self.session.record(&Event::Trial { t: now(), asked, told }))
    }
}

/// Other errors prove nothing.
fn conflicts<T>(result: leasehold::Result<T>) -> leasehold::Result<bool> {
    match result {
        Err(Error::Conflict { .. } | Error::StaleWrite { .. }) => Ok(true),
        result => result.map(|_| false),
    }
}

async fn run(db: &Client, plan: Plan, told: &mut Vec<Trial>) -> leasehold::Result<()> {
    let key = |name: &str| format!("{}{name}", plan.prefix);
    let (seat, row) = (key("seat"), key(plan.row));
    let put = async |key: &str| {
        let mut txn = db.begin().await?;
        txn.put(key, "changed");
        txn.commit().await
    };
    let (mut buyer, mut basket) = (db.begin().await?, db.begin().await?);
    buyer.get(&seat).await?;
    basket.get(key("read")).await?;
    basket.scan(Range::prefix(key("scanned/")), 9).await?;
    basket.lock([&seat]).await?;
    let before = put(&row).await?;
    let handle = basket.detach_publishing(TTL, [(&seat, "held")]).await?;
    let after = put(&key("later")).await?;

    let shows = async |at| Ok::<_, Error>(db.snapshot_at(at).await?.get(&seat).await?.is_some());
    let (shows_before, shows_after) = (shows(before).await?, shows(after).await?);
    // A row that has lapsed by now may be missing for that reason.
    let Some(found) = db.find_hold(&seat).await? else { return Ok(()) };
    told.push(Trial::Order { shows_before, shows_after });

    let mut webhook = db.resume(if plan.is_found { found.handle } else { handle }).await?;
    let unused = webhook.next_handle().expect("it has resumed a hold");
    webhook.put(&row, "paid");
    told.push(Trial::BlindWrite { was_read: plan.row != "unread", conflicts: conflicts(webhook.lock([&row]).await)? });
    webhook.unlock([&row]).await?;
    if plan.buys { webhook.commit().await.map(drop) } else { webhook.rollback().await }?;

    let answer = db.resume(unused).await.map_or_else(|error| error.kind(), |_| "resumed");
    told.push(Trial::UnusedHandle { answer: answer.into() });
    told.push(Trial::FreeAgain { conflicts: conflicts(buyer.lock_if([(&seat, plan.expect)]).await)? });
    Ok(())
}
