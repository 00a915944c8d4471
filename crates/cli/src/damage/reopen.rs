//! `leasehold reopen`.
//!
//! Invariant: a shard is reopened only with `--yes`, and only if it has lost nothing more since the command began.

use crate::backup::restore::live::Live;
use crate::output;
use crate::target::Target;
use anyhow::{Result, ensure};
use leasehold::{Client, Portion};
use leasehold_backup::restore::{Losses, record, serve_as_it_is};
use leasehold_proto::GroupId;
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
        db.require_operator("reopen").await?;
        let shards = db.map().layout;
        ensure!(shard < shards, "--shard: the cluster's shards are 0 to {}", shards - 1);
        let portion = Portion { shard, layout: shards };
        let cluster = &Live::new(db);
        let losses = Losses::find(cluster, &[portion]).await?;
        let is_unfinished = !losses.closed.is_empty() || record(cluster).await?.unfinished().is_some();
        if losses.is_empty() && !is_unfinished {
            return Ok(output::line(format!("Shard {shard} is open: it waits for no restore."))?);
        }
        ensure!(
            yes || !is_unfinished,
            "a restore has not finished shard {shard}, so its rows would be missing or old: a sold seat would look free. \
             Run that restore again. If it cannot be finished, repeat this with --yes"
        );
        ensure!(
            yes,
            "every row that shard {shard} has given up and not got back would read as absent: a sold seat would look free. \
             `leasehold restore BACKUP --shard {shard}` brings them back, and reopens it. If no more will come back, repeat \
             this with --yes"
        );
        serve_as_it_is(cluster, portion, &losses).await?;
        Ok(output::line(format!("Shard {shard} is open. The rows that it lacks read as absent now."))?)
    })?;
    Ok(ExitCode::SUCCESS)
}

/// What becomes of rows that are given up, as a sentence.
pub fn until_restored(shard: GroupId) -> String {
    let restore = format!("`leasehold restore BACKUP --shard {shard}`");
    format!("Calls that need those rows fail until {restore} has ended, or you run `leasehold reopen --shard {shard}`.")
}
