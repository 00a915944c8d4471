//! Has the shards refuse applications while a restore fills them.

use crate::backup::patience::Outage;
use crate::damage::reopen::Losses;
use anyhow::{Result, bail, ensure};
use leasehold::{Client, Error, Portion, Timestamp};
use leasehold_proto::format::New;
use leasehold_proto::{Replay, Request, Response};

/// `owner` is when this command began.
pub async fn begin(db: &Client, owner: Timestamp, writes_once: bool) -> Result<()> {
    if db.map().format >= 7 {
        db.see_missing_rows_as_absent();
        Outage::Fail.repeat(|| tell(db, db.portions(), Replay { owner, ended_at: None, writes_once })).await?;
        // A shard ignores an earlier command than the last that it has heard.
        let portions = db.portions();
        let are_closed = Losses::find(db, &portions).await?.replaying == portions;
        ensure!(are_closed, "a later restore has opened the cluster since this one began");
    }
    Ok(())
}

/// Unless a later command has taken over.
pub async fn end(db: &Client, portions: &[Portion], owner: Timestamp) -> Result<()> {
    let end = || async {
        tell(db, portions.into(), Replay { owner, ended_at: Some(db.timestamp().await?), writes_once: true }).await
    };
    if db.map().format >= 7 { Outage::Fail.repeat(end).await } else { Ok(()) }
}

/// For a restore that has written no row. It ends when it began, so every snapshot stays readable.
pub async fn take_back(db: &Client, owner: Timestamp) -> Result<()> {
    let end = || tell(db, db.portions(), Replay { owner, ended_at: Some(owner), writes_once: true });
    if db.map().format >= 7 { Outage::Fail.repeat(end).await } else { Ok(()) }
}

async fn tell(db: &Client, portions: Vec<Portion>, replay: Replay) -> Result<()> {
    match db.call_portions(portions, Request::Replay(New(replay))).await?.into_iter().find(|it| *it != Response::Done) {
        Some(refusal) => bail!(Error::from(refusal)),
        None => Ok(()),
    }
}
