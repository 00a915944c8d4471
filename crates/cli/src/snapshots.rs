//! `leasehold snapshot`, `snapshots` and `drop-snapshot`, and the flags that choose a snapshot to read.

use crate::backup::restore::until::Until;
use crate::spelling::{self, spell};
use crate::{output, timestamps};
use anyhow::{Result, anyhow, ensure};
use leasehold::{At, Client, ClusterTimestamp, Error, NamedSnapshot, Snapshot};
use serde_json::json;
use std::io;
use std::str::FromStr;
use std::time::Duration;

/// The value of `--at`.
#[derive(Clone, Copy)]
pub enum When {
    OfCluster(ClusterTimestamp),
    Other(Until),
}

impl FromStr for When {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<When> {
        timestamps::with_cluster(text).map_or_else(|| text.parse().map(When::Other), |at| at.map(When::OfCluster))
    }
}

#[derive(clap::Args)]
pub struct AsOf {
    /// Read as of a timestamp, TIMESTAMP@CLUSTER, or a time such as 2027-01-06T00:00:00Z, "2027-01-06 00:00" or 00:00
    #[arg(long, value_name = "TIME")]
    at: Option<When>,
    /// Read the snapshot of this name
    #[arg(long, value_name = "NAME", value_parser = name, conflicts_with = "at")]
    snapshot: Option<String>,
}

pub fn name(text: &str) -> Result<String> {
    Ok(String::from_utf8(spelling::parse(text)?.into())?)
}

fn time(ms: u64) -> String {
    humantime::format_duration(Duration::from_secs(ms / 1000)).to_string()
}

impl AsOf {
    pub fn is_now(&self) -> bool {
        self.at.is_none() && self.snapshot.is_none()
    }

    pub async fn open(self, db: &Client) -> Result<Snapshot> {
        let Some(name) = self.snapshot else { return open_at(db, self.at).await };
        db.snapshot_at(At::Name(name)).await.map_err(|error| match error {
            Error::TooOld => anyhow!(error).context("that snapshot was given up, since a disk was nearly full"),
            error => error.into(),
        })
    }
}

async fn open_at(db: &Client, at: Option<When>) -> Result<Snapshot> {
    let (at, said) = match at {
        Some(When::OfCluster(at)) => (at.into(), at.to_string()),
        Some(When::Other(at)) => match at.dated()? {
            Until::Timestamp(at) => (At::Timestamp(at), at.to_string()),
            Until::Moment(moment) => (At::Time(moment.into()), moment.to_string()),
            Until::TimeOfDay(_) => unreachable!("it has been dated"),
        },
        None => return Ok(db.snapshot().await?),
    };
    let window = time(db.map().history_ms);
    db.snapshot_at(at.clone()).await.map_err(|error| match (&error, at) {
        (Error::TooOld, At::Timestamp(at)) if let Some(advice) = timestamps::advice(db, at) => advice,
        (Error::TooOld, _) => {
            anyhow!(error).context(format!("cannot read as of {said}, with a history window of {window}"))
        }
        _ => error.into(),
    })
}

pub async fn keep(db: &Client, name: &str, at: Option<When>, keep: Duration, json: bool) -> Result<()> {
    let snapshot = open_at(db, at).await?;
    snapshot.keep(name, Some(keep)).await?;
    let at = timestamps::spell(db, snapshot.timestamp());
    Ok(if json { output::json(&json!({ "ok": true, "at": at })) } else { output::line(at) }?)
}

pub async fn list(db: &Client, json: bool) -> Result<()> {
    let all = spelled(&db.snapshots().await?);
    Ok(if json { all.iter().try_for_each(output::json) } else { print(&all) }?)
}

pub async fn remove(db: &Client, name: &str, json: bool) -> Result<()> {
    ensure!(db.drop_snapshot(name).await?, Error::Invalid(format!("there is no snapshot named {name:?}")));
    Ok(if json { output::json(&json!({ "ok": true })) } else { Ok(()) }?)
}

pub fn spelled(all: &[NamedSnapshot]) -> Vec<NamedSnapshot> {
    all.iter().map(|it| NamedSnapshot { name: spell(&it.name), ..*it }).collect()
}

pub fn print(spelled: &[NamedSnapshot]) -> io::Result<()> {
    let row = |it: &NamedSnapshot| {
        [it.name.clone(), it.at.to_string(), time(it.age_ms), if it.lost { "lost".into() } else { time(it.left_ms) }]
    };
    output::table(["SNAPSHOT", "TIMESTAMP", "AGE", "LEFT"], spelled.iter().map(row))
}
