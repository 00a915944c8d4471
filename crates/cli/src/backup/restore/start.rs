//! The snapshot by which a restore knows that the cluster still has all that it wrote.
//!
//! Invariant: while a shard can read it, that shard has lost nothing since it was taken.

use super::live::Live;
use crate::backup::patience::Outage;
use anyhow::Result;
use leasehold::{Client, Portion, Snapshot, Timestamp};
use leasehold_backup::restore::expect_no_loss;
use std::cell::RefCell;
use std::time::Duration;

pub struct Start<'a> {
    db: &'a Client,
    /// Those that the restore writes to.
    pub portions: Vec<Portion>,
    snapshot: RefCell<Snapshot>,
}

impl<'a> Start<'a> {
    pub async fn now(db: &'a Client, portions: Vec<Portion>) -> Result<Start<'a>> {
        let start = Start { db, portions, snapshot: snapshot(db, Outage::Fail).await?.into() };
        start.expect_no_loss(Outage::Fail).await.map(|()| start)
    }

    pub fn at(&self) -> Timestamp {
        self.snapshot.borrow().timestamp()
    }

    /// Keeps an earlier run's instead, which a nearly full disk then cannot cost.
    pub async fn go_back_to(&self, at: Timestamp) -> Result<()> {
        if at < self.at() {
            self.snapshot.replace(
                Outage::Fail.repeat(|| async { Ok(self.db.snapshot_at(self.db.with_cluster(at)).await?) }).await?,
            );
        }
        Ok(())
    }

    pub async fn expect_no_loss(&self, outage: Outage) -> Result<()> {
        expect_no_loss(&Live { db: self.db, outage }, &self.portions, self.at()).await
    }

    /// Follows the present, so that the cluster need not keep every row that a long restore replaces.
    pub async fn moving_during<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let every = Duration::from_millis(self.db.map().history_ms);
        let keep_moving = async {
            loop {
                tokio::time::sleep(every).await;
                let next = snapshot(self.db, Outage::Wait).await?;
                self.expect_no_loss(Outage::Wait).await?;
                self.snapshot.replace(next);
            }
        };
        tokio::select! {
            done = work => done,
            loss = keep_moving => loss,
        }
    }
}

async fn snapshot(db: &Client, outage: Outage) -> Result<Snapshot> {
    outage.repeat(|| async { Ok(db.snapshot().await?) }).await
}
