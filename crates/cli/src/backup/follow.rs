//! `leasehold backup --follow`.
//!
//! Invariant: the base is read at the timestamp after which the feed starts, so no commit is in both or in neither.
//!
//! The feed is read while the base is written, since the cluster keeps it only for the history window.

use super::clock::Reading;
use super::folder::{Appender, BASE, Folder, Manifest, Record};
use super::format::Summary;
use super::{report, save};
use crate::output;
use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use leasehold::{Client, Error, Snapshot, Watch};
use std::convert::Infallible;
use std::fs::File;
use std::path::Path;
use std::pin::pin;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval, sleep};

const BETWEEN_SYNCS: Duration = Duration::from_millis(400);
const BETWEEN_READINGS: Duration = Duration::from_millis(200);

pub async fn run(db: &Client, path: &Path, json: bool) -> Result<Infallible> {
    let Err(error) = follow(db, path, json).await;
    Err(if matches!(error.downcast_ref(), Some(Error::TooOld)) {
        error.context(
            "it is further behind than the cluster's history: keep it for restores, and follow into a new folder",
        )
    } else {
        error
    })
}

async fn follow(db: &Client, path: &Path, json: bool) -> Result<Infallible> {
    let folder = Folder::lock(path)?;
    if let Some(manifest @ Manifest { base: Some(summary), .. }) = Manifest::read(path)? {
        let watch = db.watch(.., manifest.cursor).await?;
        return append(db, watch, folder.resume(manifest)?, async { Ok(summary) }, json).await;
    }
    let snapshot = db.snapshot().await?;
    let watch = db.watch(.., snapshot.timestamp()).await?;
    let appender = folder.start(watch.cursor())?;
    let base = write_base(db, snapshot, appender.folder.create(BASE)?);
    append(db, watch, appender, base, json).await
}

async fn write_base(db: &Client, snapshot: Snapshot, file: File) -> Result<Summary> {
    let summary = save::write(db, snapshot, &file).await?;
    tokio::task::spawn_blocking(move || file.sync_all()).await??;
    Ok(summary)
}

async fn append(
    db: &Client,
    watch: Watch,
    mut appender: Appender,
    base: impl Future<Output = Result<Summary>>,
    json: bool,
) -> Result<Infallible> {
    let (mut base, mut is_whole) = (pin!(base), false);
    // A stream, so that a slow call is not begun again each time that something else is due.
    let mut batches =
        pin!(stream::unfold(watch, async |mut watch| Some(((watch.next_batch().await, watch.cursor()), watch))));
    let (sender, mut readings) = mpsc::channel(64);
    tokio::spawn(read_clocks(db.clone(), sender));
    let mut syncs = interval(BETWEEN_SYNCS);
    syncs.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            Some((batch, cursor)) = batches.next() => {
                for committed in batch? {
                    appender.push(Record::Commit(committed.commit_ts))?;
                    committed.writes.into_iter().try_for_each(|(key, value)| appender.push(Record::Write(key, value)))?;
                }
                appender.manifest.cursor = cursor;
            }
            Some(reading) = readings.recv() => appender.push(Record::Clock(reading))?,
            _ = syncs.tick() => appender.sync()?,
            summary = &mut base, if !is_whole => {
                let summary = summary.context(BASE)?;
                (appender.manifest.base, is_whole) = (Some(summary), true);
                appender.sync()?;
                output::line(report("Following the commits after a copy of", summary, json))?;
            }
        }
    }
}

/// A task of its own, so that no write to the disk comes between the two halves of a reading.
async fn read_clocks(db: Client, readings: mpsc::Sender<Reading>) {
    while !readings.is_closed() {
        if let Ok(at) = db.timestamp().await {
            _ = readings.try_send(Reading { micros: jiff::Timestamp::now().as_microsecond(), at });
        }
        sleep(BETWEEN_READINGS).await;
    }
}
