//! What the shards have lost, before a restore or during it.
//!
//! Invariant: a shard is reopened only if it has lost nothing since the restore began.
//!
//! Every loss takes an operator: `accept-risk`, `abandon-shard` or `abandon-range`. Each ends the shard's history, and `reopen`
//! does not bring that back. So a shard that can still read a snapshot has lost nothing since.

use super::{Cluster, timestamp};
use anyhow::{Result, bail, ensure};
use futures_util::future::try_join_all;
use leasehold_coordinator::Error;
use leasehold_proto::format::New;
use leasehold_proto::restore::Lost;
use leasehold_proto::{ClusterMap, Get, GroupId, Loss, Portion, Reopen, Request, Response, Timestamp};

pub struct Losses {
    /// The shards that refuse the rows which they have given up.
    pub given_up: Vec<(GroupId, Loss)>,
    /// And those that refuse all, since a restore is filling them.
    pub closed: Vec<Portion>,
}

impl Losses {
    /// If there are any, `cluster` sees those rows as absent from now on.
    pub async fn find(cluster: &impl Cluster, portions: &[Portion]) -> Result<Losses> {
        let ask = async |&portion: &Portion| {
            // The end of an unsafe recovery changes the loss. This is answered only after that, and the next call at once.
            cluster.call(portion.shard, Request::Leases { txns: Vec::new() }).await?;
            match cluster.call(portion.shard, Request::Activity).await? {
                Response::Activity(activity) => Ok((portion, activity)),
                refusal => bail!(Error::from(refusal)),
            }
        };
        let found = try_join_all(portions.iter().map(ask)).await?;
        let losses = Losses {
            given_up: found.iter().filter_map(|(portion, it)| Some((portion.shard, it.loss.0?))).collect(),
            closed: found.iter().filter_map(|(portion, it)| it.is_replaying.0.then_some(*portion)).collect(),
        };
        if !losses.is_empty() {
            cluster.see_missing_rows_as_absent();
        }
        Ok(losses)
    }

    pub fn is_empty(&self) -> bool {
        self.given_up.is_empty() && self.closed.is_empty()
    }

    /// A shard that has been split off since they were found is left out.
    pub(super) async fn reopen(&self, cluster: &impl Cluster) -> Result<()> {
        for &(shard, loss) in &self.given_up {
            let at = timestamp(cluster).await?;
            match cluster.call(shard, Request::Reopen(New(Reopen { loss, at }))).await? {
                Response::Done => {}
                Response::Stale => bail!("shard {shard} has lost more since this began: run it again"),
                refusal => bail!(Error::from(refusal)),
            }
        }
        Ok(())
    }
}

/// The shard and its heirs note the loss whose restore has `begun`.
pub(super) async fn lost(cluster: &impl Cluster, portion: Portion, begun: Option<Loss>) -> Result<Lost> {
    let answers = cluster.call_portions(&[portion], Request::Lost(New(begun))).await?;
    let lost = answers.into_iter().map(|answer| match answer {
        Response::Lost(lost) => Ok(lost.0),
        refusal => Err(Error::from(refusal)),
    });
    Ok(lost.collect::<Result<Vec<_>, _>>()?.swap_remove(0))
}

/// Those that have their keys now.
pub fn heirs(map: &ClusterMap, portions: &[Portion]) -> Vec<Portion> {
    let mut all = map.portions();
    all.retain(|now| portions.iter().any(|then| map.ancestor(now.shard, then.layout) == then.shard));
    all
}

/// After the last row of a restore that `began` then. If its backup `lacks_rows`, the shards go on refusing those that they have
/// given up. Returns whether any still does.
pub async fn reopen_all(
    cluster: &impl Cluster,
    written: &[Portion],
    began: Timestamp,
    lacks_rows: bool,
) -> Result<bool> {
    loop {
        let portions = heirs(&cluster.map(), written);
        let losses = Losses::find(cluster, &portions).await?;
        expect_no_loss(cluster, written, began).await?;
        if lacks_rows {
            for (shard, _) in &losses.given_up {
                let note = "still refuses the other rows that it has given up: see `leasehold status`";
                cluster.note(&format!("Shard {shard} {note}."));
            }
            return Ok(!losses.given_up.is_empty());
        }
        losses.reopen(cluster).await?;
        // This also hears of any shard that was split off before its parent reopened.
        expect_no_loss(cluster, written, began).await?;
        if heirs(&cluster.map(), written) == portions {
            return Ok(false);
        }
    }
}

pub async fn expect_no_loss(cluster: &impl Cluster, portions: &[Portion], since: Timestamp) -> Result<()> {
    let is_readable = is_readable(cluster, portions, since).await?;
    ensure!(is_readable, "a shard may have lost rows meanwhile: its history no longer reaches back to the start");
    Ok(())
}

/// A loss ends only the history before a shard's latest read. So each reads the present first, which also shows that it leads.
pub(super) async fn is_readable(cluster: &impl Cluster, portions: &[Portion], at: Timestamp) -> Result<bool> {
    for at in [Timestamp::NONE, at] {
        for answer in cluster.call_portions(portions, Request::Get(Get { at, keys: Vec::new() })).await? {
            match answer {
                Response::Values { .. } => {}
                Response::TooOld => return Ok(false),
                refusal => bail!(Error::from(refusal)),
            }
        }
    }
    Ok(true)
}
