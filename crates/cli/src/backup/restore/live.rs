//! Carries a restore's [steps](leasehold_backup::restore) to a real cluster.
//!
//! Invariant: a call is repeated until it is answered, or an outage has lasted too long.

use super::marker;
use crate::backup::patience::Outage;
use anyhow::{Result, bail};
use leasehold::{Client, Error, Portion, Transaction};
use leasehold_backup::restore::Cluster;
use leasehold_proto::restore::Moment;
use leasehold_proto::{ClusterMap, GroupId, Request, Response};
use std::sync::Arc;

#[derive(Clone, Copy)]
pub struct Live<'a> {
    pub db: &'a Client,
    pub outage: Outage,
}

impl Live<'_> {
    pub fn new(db: &Client) -> Live<'_> {
        Live { db, outage: Outage::Fail }
    }
}

impl Cluster for Live<'_> {
    fn map(&self) -> Arc<ClusterMap> {
        self.db.map()
    }

    async fn call(&self, group: GroupId, request: Request) -> Result<Response> {
        self.outage.repeat(|| async { unless_shed(self.db.call_leader(group, request.clone()).await?.response) }).await
    }

    async fn call_portions(&self, portions: &[Portion], request: Request) -> Result<Vec<Response>> {
        let call = || async {
            self.db.call_portions(portions.into(), request.clone()).await?.into_iter().map(unless_shed).collect()
        };
        self.outage.repeat(call).await
    }

    async fn marker(&self) -> Result<Option<Moment>> {
        let read = || async {
            match self.db.snapshot().await?.get(marker::KEY).await {
                // Then only the record can tell.
                Err(Error::Damaged { .. }) => Ok(None),
                row => row?.map(|row| marker::parse(&row)).transpose(),
            }
        };
        self.outage.repeat(read).await
    }

    async fn set_marker(&self, moment: Option<Moment>, is_allowed: impl AsyncFn() -> Result<()>) -> Result<()> {
        let write = || async {
            let mut txn = self.db.begin().await?;
            txn.lock([marker::KEY]).await?;
            is_allowed().await?;
            match &moment {
                Some(moment) => txn.put(marker::KEY, serde_json::to_vec(moment)?),
                None => txn.delete(marker::KEY),
            }
            commit(txn).await
        };
        self.outage.repeat(write).await
    }

    fn see_missing_rows_as_absent(&self) {
        self.db.see_missing_rows_as_absent();
    }

    fn note(&self, note: &str) {
        crate::output::note(note);
    }
}

fn unless_shed(response: Response) -> Result<Response> {
    if response == Response::Overloaded { bail!(Error::from(leasehold_proto::Overload::Limit)) } else { Ok(response) }
}

/// For a transaction that locks what it writes. A repeat waits for those locks, and so for this one's outcome.
pub async fn commit(txn: Transaction) -> Result<()> {
    match txn.commit().await {
        Err(Error::Unknown { .. }) => Err(Error::Unavailable("a commit got no answer".into()).into()),
        committed => Ok(committed.map(drop)?),
    }
}
