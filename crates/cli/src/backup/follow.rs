//! `leasehold backup --follow`.
//!
//! Invariant: the base is read at the timestamp after which the feed starts, so no commit is in both or in neither.
//!
//! The follower is a named consumer, and acknowledges only what is on its disk. It reads the feed while the base is
//! written, and while the folder is checked: at a restart, and then again and again. It ends as soon as it finds that
//! `restore` would refuse its folder.

use super::clock::{MAX_ROUND_TRIP, Reading};
use super::contents::Contents;
use super::folder::{Appender, BASE, Folder, Manifest, Record};
use super::format::Summary;
use super::write_behind::WriteBehind;
use super::{report, save};
use crate::data::Common;
use crate::output;
use crate::target::{patiently, runtime};
use anyhow::{Context, Result};
use futures_util::future::LocalBoxFuture;
use futures_util::{FutureExt, StreamExt, stream};
use leasehold::{Client, Cursor, Error, Snapshot, Watch, WatchOptions};
use leasehold_local::Interrupts;
use leasehold_proto::{META, Reply, Request, Response};
use std::convert::Infallible;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::{Duration, Instant};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

const BETWEEN_SYNCS: Duration = Duration::from_millis(400);
const BETWEEN_READINGS: Duration = Duration::from_millis(200);
/// After a restart, nothing is added until the folder has been checked, unless that takes longer than this.
const FIRST_CHECK: Duration = Duration::from_secs(2);
const BETWEEN_CHECKS: Duration = Duration::from_secs(2);
/// A large folder is left alone for this many times as long as its check took.
const REST_PER_CHECK: u32 = 50;

const BROKEN: &str = "it is damaged, so follow into a new folder";

/// Until it is told to stop.
pub fn run(Common { target, json }: Common, path: &Path, keep: Option<Duration>) -> Result<()> {
    let outcome = runtime(2)?.block_on(async {
        let (mut interrupts, folder) = (Interrupts::for_service()?, Folder::lock(path)?);
        let opening = async {
            let db = target.connect_when_up(Client::builder().name("leasehold backup")).await?;
            open(&db, folder, keep).await.map(|follower| (db, follower))
        };
        tokio::select! {
            opened = opening => {
                let (db, follower) = opened?;
                follower.run(&db, &mut interrupts, json).await
            }
            _ = interrupts.next() => Ok(()),
        }
    });
    outcome.map_err(|error| match error.downcast_ref() {
        Some(Error::TooOld) => error.context(
            "it is further behind than the cluster's history, or from before a repair: keep it for restores, and follow into a new folder",
        ),
        _ => error,
    })
}

struct Follower {
    watch: Watch,
    appender: Appender,
    /// Ready once the base is known to be whole, and on disk.
    base: LocalBoxFuture<'static, Result<Summary>>,
}

async fn open(db: &Client, folder: Folder, keep: Option<Duration>) -> Result<Follower> {
    let watch = async |folder: &Folder, cursor: Cursor| {
        let options = WatchOptions::default().name(folder.consumer_name()?).since(cursor).manual_ack();
        let options = keep.into_iter().fold(options, WatchOptions::keep);
        anyhow::Ok(patiently(async || db.watch_with(.., options.clone()).await).await?)
    };
    if let Some(mut manifest @ Manifest { base: Some(_), .. }) = Manifest::read(&folder.path).context(BROKEN)? {
        let mut base = adopt_base(folder.path.clone()).boxed_local();
        if let Ok(summary) = timeout(FIRST_CHECK, &mut base).await {
            base = std::future::ready(Ok(summary?)).boxed_local();
        }
        manifest.catch_up(&folder.path).context(BROKEN)?;
        let watch = watch(&folder, manifest.cursor).await?;
        return Ok(Follower { watch, appender: folder.resume(manifest)?, base });
    }
    let snapshot = patiently(async || db.snapshot().await).await?;
    let appender = folder.start(Cursor::after(db.map().cluster, snapshot.timestamp()))?;
    let watch = watch(&appender.folder, appender.manifest.cursor).await?;
    let base = write_base(db.clone(), snapshot, appender.folder.create(BASE)?).boxed_local();
    Ok(Follower { watch, appender, base })
}

async fn write_base(db: Client, snapshot: Snapshot, file: File) -> Result<Summary> {
    let summary = save::write(&db, snapshot, &[], save::Outage::Wait, WriteBehind::new(&file)).await.context(BASE)?;
    sync_base(file).await.map(|()| summary)
}

/// The folder may be a copy that nobody has synced.
async fn adopt_base(path: PathBuf) -> Result<Summary> {
    let summary = check(path.clone()).await?;
    sync_base(File::open(path.join(BASE)).context(BASE)?).await.map(|()| summary)
}

async fn sync_base(file: File) -> Result<()> {
    tokio::task::spawn_blocking(move || file.sync_all()).await?.context(BASE)
}

/// As `restore --check` does. On a thread of its own, since the runtime would wait for it before the process ends.
async fn check(path: PathBuf) -> Result<Summary> {
    let (sender, outcome) = oneshot::channel();
    let read =
        move || Contents::read(&path, drop).and_then(|contents| contents.expect_whole().map(|()| contents.summary));
    std::thread::spawn(move || sender.send(read()));
    outcome.await?.context(BROKEN)
}

async fn keep_checking(path: PathBuf) -> Result<Infallible> {
    let mut took = Duration::ZERO;
    loop {
        sleep(BETWEEN_CHECKS.max(took * REST_PER_CHECK)).await;
        let began = Instant::now();
        check(path.clone()).await?;
        took = began.elapsed();
    }
}

impl Follower {
    async fn run(self, db: &Client, interrupts: &mut Interrupts, json: bool) -> Result<()> {
        let Follower { watch, mut appender, mut base } = self;
        let (consumer, mut is_whole) = (watch.consumer(), false);
        let mut checks = pin!(keep_checking(appender.folder.path.clone()));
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
                _ = syncs.tick() => {
                    appender.sync()?;
                    consumer.acknowledge_later(appender.manifest.cursor)?;
                }
                _ = interrupts.next() => return appender.sync(),
                Err(damage) = &mut checks, if is_whole => return Err(damage),
                summary = &mut base, if !is_whole => {
                    let summary = summary?;
                    (appender.manifest.base, is_whole) = (Some(summary), true);
                    appender.sync()?;
                    output::line(report("Following the commits after a copy of", summary, json))?;
                }
            }
        }
    }
}

/// A task of its own, so that no write to the disk comes between the two halves of a reading.
async fn read_clocks(db: Client, readings: mpsc::Sender<Reading>) {
    while !readings.is_closed() {
        let now = || jiff::Timestamp::now().as_microsecond();
        let (asked, answer, answered) = (now(), db.call_leader(META, Request::OracleClock).await, now());
        if let Ok(Reply { response: Response::OracleClock { at, steady_after }, .. }) = answer
            && (0..=MAX_ROUND_TRIP).contains(&(answered - asked))
        {
            _ = readings.try_send(Reading { micros: asked.midpoint(answered), at, steady_after });
        }
        sleep(BETWEEN_READINGS).await;
    }
}
