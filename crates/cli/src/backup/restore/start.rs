//! The snapshot by which a restore knows that the cluster still has all that it wrote.
//!
//! Invariant: while a shard can read it, that shard has lost nothing since it was taken.
//!
//! Every loss takes an operator: `accept-risk`, `abandon-shard` or `abandon-range`. Each ends the shard's history, in every
//! format, and `reopen` does not bring that back. Between two runs the cluster keeps the snapshot under a name.

use crate::backup::patience::Outage;
use anyhow::{Result, bail, ensure};
use leasehold::{Client, Error, Portion, Snapshot, Timestamp};
use leasehold_proto::{Get, Request, Response};
use std::cell::RefCell;
use std::time::Duration;

/// Of a restore into an empty cluster. Those of `--shard` begin with it.
pub const NAME: &str = leasehold_proto::RESTORE_SNAPSHOT;

/// What has become of an earlier run's snapshot.
#[derive(PartialEq)]
pub enum Earlier {
    Unnamed,
    Readable,
    /// The cluster has given it up, or a shard has lost rows since.
    Unreadable,
}

pub struct Start<'a> {
    db: &'a Client,
    /// Those that the restore writes to.
    portions: Vec<Portion>,
    snapshot: RefCell<Snapshot>,
    /// Where it was at first.
    pub of_this_run: Timestamp,
}

impl<'a> Start<'a> {
    pub async fn now(db: &'a Client, portions: Vec<Portion>) -> Result<Start<'a>> {
        let first = snapshot(db, Outage::Fail).await?;
        let start = Start { db, portions, of_this_run: first.timestamp(), snapshot: first.into() };
        start.expect_no_loss().await.map(|()| start)
    }

    pub fn at(&self) -> Timestamp {
        self.snapshot.borrow().timestamp()
    }

    /// Those that have its keys now, as far as any call has heard.
    pub fn portions(&self) -> Vec<Portion> {
        let (mut all, map) = (self.db.portions(), self.db.map());
        all.retain(|now| self.portions.iter().any(|then| map.ancestor(now.shard, then.layout) == then.shard));
        all
    }

    /// Takes over an earlier run's, if that is readable.
    pub async fn go_back_to(&self, name: &str) -> Result<Earlier> {
        let open = || async {
            match self.db.snapshot_at(leasehold::At::Name(name.into())).await {
                Err(gone @ (Error::TooOld | Error::Invalid(_))) => Ok(Err(gone)),
                kept => Ok(Ok(kept?)),
            }
        };
        let kept = match Outage::Fail.repeat(open).await? {
            Ok(kept) => kept,
            Err(Error::TooOld) => return Ok(Earlier::Unreadable),
            Err(_) => return Ok(Earlier::Unnamed),
        };
        if !self.is_readable(kept.timestamp(), Outage::Fail).await? {
            return Ok(Earlier::Unreadable);
        } else if kept.timestamp() < self.at() {
            self.snapshot.replace(kept);
        }
        Ok(Earlier::Readable)
    }

    /// For the next run, in place of any other of that name.
    pub async fn keep(&self, name: &str, time: Duration) -> Result<()> {
        let snapshot = &self.snapshot.borrow().clone();
        let keep = || async {
            let Err(refusal) = snapshot.keep(name, Some(time)).await else { return Ok(()) };
            ensure!(matches!(refusal, Error::Invalid(_)) && self.db.drop_snapshot(name).await?, refusal);
            bail!(Error::Unavailable(format!("another restore keeps taking the snapshot name {name}")))
        };
        Outage::Fail.repeat(keep).await
    }

    pub async fn expect_no_loss(&self) -> Result<()> {
        self.expect_readable(Outage::Fail).await
    }

    /// Follows the present, so that the cluster need not keep every row that a long restore replaces.
    pub async fn moving_during<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let every = Duration::from_millis(self.db.map().history_ms);
        let keep_moving = async {
            loop {
                tokio::time::sleep(every).await;
                let next = snapshot(self.db, Outage::Wait).await?;
                self.expect_readable(Outage::Wait).await?;
                self.snapshot.replace(next);
            }
        };
        tokio::select! {
            done = work => done,
            loss = keep_moving => loss,
        }
    }

    async fn expect_readable(&self, outage: Outage) -> Result<()> {
        let is_readable = self.is_readable(self.at(), outage).await?;
        ensure!(is_readable, "a shard may have lost rows meanwhile: its history no longer reaches back to the start");
        Ok(())
    }

    /// A loss ends only the history before a shard's latest read. So each reads the present first, which also shows that it leads.
    async fn is_readable(&self, at: Timestamp, outage: Outage) -> Result<bool> {
        let read = |at| async move {
            for answer in self.db.call_portions(self.portions.clone(), Request::Get(Get { at, keys: vec![] })).await? {
                match answer {
                    Response::Values { .. } => {}
                    Response::TooOld => return Ok(false),
                    refusal => bail!(Error::from(refusal)),
                }
            }
            Ok(true)
        };
        Ok(outage.repeat(|| read(Timestamp::NONE)).await? && outage.repeat(|| read(at)).await?)
    }
}

async fn snapshot(db: &Client, outage: Outage) -> Result<Snapshot> {
    outage.repeat(|| async { Ok(db.snapshot().await?) }).await
}
