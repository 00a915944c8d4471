//! `leasehold reopen`, and the same step at the end of a restore.
//!
//! Invariant: a shard is reopened only if it has lost nothing more since the command began.

use crate::backup::patience::Outage;
use crate::backup::restore::{marker::Marker, repeat::ShardRestore, replay};
use crate::output;
use crate::target::Target;
use anyhow::{Result, bail, ensure};
use futures_util::future::try_join_all;
use leasehold::{Client, Error, Portion};
use leasehold_proto::format::New;
use leasehold_proto::{Activity, GroupId, Loss, Reopen, Request, Response};
use std::process::ExitCode;

/// Let the rows that a shard has given up read as absent, if no restore will bring them back
#[derive(clap::Args)]
pub struct Args {
    /// As `leasehold status` names it
    #[arg(long)]
    shard: GroupId,
    /// Go ahead. Without this it only says what would happen
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { shard, yes, target }: Args) -> Result<ExitCode> {
    target.with_client(Client::builder().name("leasehold reopen"), async |db| {
        ensure!(db.is_operator(), leasehold::Error::Forbidden("this needs an operator's certificate".into()));
        let shards = db.map().layout;
        ensure!(shard < shards, "--shard: the cluster's shards are 0 to {}", shards - 1);
        let portion = Portion { shard, layout: shards };
        let losses = Losses::find(db, &[portion]).await?;
        if losses.is_empty() {
            return Ok(output::line(format!("Shard {shard} is open: it waits for no restore."))?);
        }
        ensure!(
            yes || losses.replaying.is_empty(),
            "a restore has not finished shard {shard}, so its rows would be missing or old: a sold seat would look free. \
             Run that restore again. If it cannot be finished, repeat this with --yes"
        );
        ensure!(
            yes,
            "every row that shard {shard} has given up and not got back would read as absent: a sold seat would look free. \
             `leasehold restore BACKUP --shard {shard}` brings them back, and reopens it. If no more will come back, repeat \
             this with --yes"
        );
        Marker::recover(db, db.timestamp().await?, |_| false).await?;
        replay::end(db, &losses.replaying, db.timestamp().await?).await?;
        losses.reopen(db).await?;
        ShardRestore::forget_ended(db, portion).await?;
        Ok(output::line(format!("Shard {shard} is open. The rows that it lacks read as absent now."))?)
    })?;
    Ok(ExitCode::SUCCESS)
}

/// The shards that refuse the rows which they have given up.
pub struct Losses {
    given_up: Vec<(GroupId, Loss)>,
    /// And those that refuse all, until a [`replay`] ends.
    pub replaying: Vec<Portion>,
}

impl Losses {
    /// If there are any, `db` sees those rows as absent from now on.
    pub async fn find(db: &Client, portions: &[Portion]) -> Result<Losses> {
        let ask = |it: Portion| async move { anyhow::Ok((it, Outage::Fail.repeat(|| activity(db, it.shard)).await?)) };
        let found = try_join_all(portions.iter().copied().map(ask)).await?;
        let losses = Losses {
            given_up: found.iter().filter_map(|(portion, it)| Some((portion.shard, it.loss.0?))).collect(),
            replaying: found.iter().filter_map(|(portion, it)| it.is_replaying.0.then_some(*portion)).collect(),
        };
        if !losses.is_empty() {
            db.see_missing_rows_as_absent();
        }
        Ok(losses)
    }

    pub fn is_empty(&self) -> bool {
        self.given_up.is_empty() && self.replaying.is_empty()
    }

    /// After a restore that may have brought back only some of their rows.
    pub fn remind(&self) {
        for (shard, _) in &self.given_up {
            output::note(format_args!(
                "Shard {shard} still refuses the other rows that it has given up: see `leasehold status`."
            ));
        }
    }

    /// A shard that has been split off since they were found stays closed.
    pub async fn reopen(&self, db: &Client) -> Result<()> {
        for &(shard, loss) in &self.given_up {
            let reopen = || async {
                let at = db.timestamp().await?;
                Ok(db.call_leader(shard, Request::Reopen(New(Reopen { loss, at }))).await?)
            };
            match Outage::Fail.repeat(reopen).await?.response {
                Response::Done => {}
                Response::Stale => bail!("shard {shard} has lost more since this began: run it again"),
                refusal => bail!(Error::from(refusal)),
            }
        }
        Ok(())
    }
}

pub async fn activity(db: &Client, shard: GroupId) -> Result<Box<Activity>> {
    // The end of a repair changes the loss. This is answered only after that, and the next call at once.
    db.call_leader(shard, Request::Leases { txns: Vec::new() }).await?;
    match db.call_leader(shard, Request::Activity).await?.response {
        Response::Activity(activity) => Ok(activity),
        refusal => bail!(Error::from(refusal)),
    }
}

/// What becomes of rows that are given up, as a sentence.
pub fn until_restored(shard: GroupId) -> String {
    let restore = format!("`leasehold restore BACKUP --shard {shard}`");
    format!("Calls that need those rows fail until {restore} has ended, or you run `leasehold reopen --shard {shard}`.")
}
