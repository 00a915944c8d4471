//! The steps of a restore, apart from reading the backup and writing its rows.
//!
//! Invariant: all that one run tells the next is in the meta group's [record](Restores). So a run may stop after any call.
//!
//! | Into | Steps |
//! |---|---|
//! | An [`empty`] cluster | Claim the record, close the shards, load, open them, end |
//! | A [`shard`] that has lost rows | Record the lost ranges, write the rows that are missing there, reopen it, end |
//!
//! The command runs them against real nodes, and the tests against simulated ones.

pub mod empty;
mod losses;
pub mod shard;

pub use losses::{Losses, expect_no_loss, heirs, reopen_all};

use anyhow::{Result, bail};
use leasehold_coordinator::Error;
use leasehold_proto::format::New;
use leasehold_proto::restore::{Moment, Restores};
use leasehold_proto::{ClusterMap, GroupId, META, Past, Portion, Request, Response, SnapshotCall, Timestamp};
use std::sync::Arc;

const NOT_FINALIZED: &str = "the cluster's upgrade is not finalized, and this restore needs the new format. Run \
    `leasehold finalize` first, or restore into a new cluster of this release";

/// Each call waits out a short outage, and so may be carried out more than once.
#[expect(async_fn_in_trait, reason = "a restore's steps stay on one thread")]
pub trait Cluster {
    /// As far as any call has heard.
    fn map(&self) -> Arc<ClusterMap>;

    async fn call(&self, group: GroupId, request: Request) -> Result<Response>;

    /// An answer from each shard that has keys of these portions.
    async fn call_portions(&self, portions: &[Portion], request: Request) -> Result<Vec<Response>>;

    /// The row [`leasehold_proto::RESTORE_MARKER`], by which a backup of a half-restored cluster is known.
    async fn marker(&self) -> Result<Option<Moment>>;

    /// Only if `is_allowed` passes while the row is locked.
    async fn set_marker(&self, marker: Option<Moment>, is_allowed: impl AsyncFn() -> Result<()>) -> Result<()>;

    /// From now on the rows that a shard lacks read as absent, and a closed shard grants this caller's locks.
    fn see_missing_rows_as_absent(&self);

    /// For the operator.
    fn note(&self, note: &str);
}

/// Until then ttls would run in a closed shard, and a basket's end would pass for a refund.
pub fn expect_finalized(cluster: &impl Cluster) -> Result<()> {
    if cluster.map().has(9) { Ok(()) } else { bail!(Error::Invalid(NOT_FINALIZED.into())) }
}

pub async fn record(cluster: &impl Cluster) -> Result<Restores> {
    match cluster.call(META, Request::Restores(New(None))).await? {
        Response::Restores(record) => Ok(*record.0),
        refusal => bail!(Error::from(refusal)),
    }
}

/// `change` runs again if the record has changed meanwhile, which may be by its own first outcome.
async fn update<T>(cluster: &impl Cluster, mut change: impl FnMut(&mut Restores) -> Result<T>) -> Result<T> {
    let (mut record, mut is_repeat) = (record(cluster).await?, false);
    loop {
        let found = record.clone();
        let outcome = change(&mut record)?;
        // The first is sent even so, since it keeps the snapshots for longer.
        if std::mem::replace(&mut is_repeat, true) && record == found {
            return Ok(outcome);
        }
        match cluster.call(META, Request::Restores(New(Some(record.into())))).await? {
            Response::Done => return Ok(outcome),
            Response::Restores(newer) => record = *newer.0,
            refusal => bail!(Error::from(refusal)),
        }
    }
}

/// What has become of an earlier run's snapshot.
#[derive(PartialEq)]
enum Snapshot {
    /// An operator has dropped its name.
    Dropped,
    Readable,
    /// The cluster has given it up, or a shard has lost rows since.
    Unreadable,
}

async fn snapshot(cluster: &impl Cluster, name: &str, at: Timestamp, portions: &[Portion]) -> Result<Snapshot> {
    let find = Request::Snapshot(0, SnapshotCall::Find(Past::Name(name.into())).into());
    Ok(match cluster.call(META, find).await? {
        Response::Readable(kept) if kept != at => Snapshot::Dropped,
        Response::Invalid(_) => Snapshot::Dropped,
        Response::Readable(_) if losses::is_readable(cluster, portions, at).await? => Snapshot::Readable,
        Response::Readable(_) | Response::TooOld => Snapshot::Unreadable,
        refusal => bail!(Error::from(refusal)),
    })
}

async fn timestamp(cluster: &impl Cluster) -> Result<Timestamp> {
    match cluster.call(META, Request::Timestamp).await? {
        Response::Timestamp(at) => Ok(at),
        refusal => bail!(Error::from(refusal)),
    }
}

/// For `leasehold reopen`: serves the shard as it is.
pub async fn serve_as_it_is(cluster: &impl Cluster, portion: Portion, losses: &Losses) -> Result<()> {
    let unfinished = record(cluster).await?.unfinished().cloned();
    if let Some(restore) = &unfinished {
        empty::mark_if_half_loaded(cluster, restore).await?;
    }
    empty::open(cluster, &losses.closed, timestamp(cluster).await?).await?;
    losses.reopen(cluster).await?;
    if let Some(restore) = &unfinished {
        empty::give_up_if_open(cluster, restore).await?;
    }
    shard::forget_incomplete(cluster, portion).await
}
