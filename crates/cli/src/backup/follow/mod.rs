//! `leasehold backup --follow`.
//!
//! Invariant: the feed is acknowledged only as far as it is stored, and each base is read at or after the timestamp at which
//! its generation's commits begin. So no commit is in neither.
//!
//! This part reads the feed and cuts it into segments, several of which are compressed and stored at once. The
//! [keeper] then lists them in order.

mod checks;
mod clocks;
mod keeper;
mod lag;
mod place;
mod upgrade;

use super::patience::Outage;
use crate::data::Common;
use crate::target::{patiently, runtime};
use anyhow::Result;
use clocks::Dates;
use futures_util::{StreamExt, stream};
use keeper::{Cut, Keeper};
use lag::Lag;
use leasehold::{Client, Cursor, Error, Watch, WatchOptions};
use leasehold_backup::clock::Reading;
use leasehold_backup::{Journal, Location, Manifest, Secret, Segment};
use leasehold_flags::duration;
use leasehold_local::Interrupts;
use leasehold_proto::Undated;
use place::{Opened, Place};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{MissedTickBehavior, interval, timeout};
use xxhash_rust::xxh3::xxh3_64;

const BETWEEN_SYNCS: Duration = Duration::from_millis(400);
/// Each is four requests, and one more for every restore.
const BETWEEN_BUCKET_SYNCS: Duration = Duration::from_secs(1);
/// With so many waiting for the store, the feed is not read.
const SEGMENTS_AT_ONCE: usize = 8;
/// How long the last sync may take. What it would have stored, the cluster keeps.
const LAST_SYNC: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, clap::Args)]
pub struct Schedule {
    /// How long the cluster keeps history for a continuous backup that is away, up to 30 days [default: 24h]
    #[arg(long, requires = "follow", value_name = "TIME", value_parser = duration)]
    keep: Option<Duration>,
    /// Delete what is needed only to restore moments older than this [default: delete nothing]
    #[arg(long, requires = "follow", value_name = "TIME", value_parser = duration)]
    retain: Option<Duration>,
    /// Copy all rows again this long after the last copy [default: as --retain, up to 24h. Never without that]
    #[arg(long, requires = "follow", value_name = "TIME", value_parser = duration)]
    base_every: Option<Duration>,
}

pub struct Settings {
    pub location: Location,
    pub secret: Option<Secret>,
    /// For bases. Commits are stored as fast as they come.
    pub bytes_per_sec: Option<u64>,
    pub schedule: Schedule,
}

/// Until it is told to stop.
pub fn run(Common { target, json }: Common, settings: Settings) -> Result<()> {
    let threads = runtime(4)?;
    let outcome = threads.block_on(async {
        let mut interrupts = Interrupts::for_service()?;
        let (stop, stopped) = tokio::sync::watch::channel(());
        let mut following = pin!(async {
            let place = Place::take(&settings).await?;
            let db = target.connect_when_up(Client::builder().name(leasehold_service::audit::BACKUP_PROGRAM)).await?;
            super::save::expect_role(&db, &settings.location).await?;
            let opened = Outage::Wait.repeat(|| place.open(&db)).await?;
            let archive = opened.archive.clone();
            match follow(&db, &place, opened, &settings, json, &stop).await {
                Err(error)
                    if is_too_old(&error) && Manifest::read(&archive).await?.is_some_and(|it| it.bases.is_empty()) =>
                {
                    follow(&db, &place, place.begin(&db).await?, &settings, json, &stop).await
                }
                outcome => outcome,
            }
        });
        drop(stopped);
        tokio::select! {
            outcome = &mut following => return outcome,
            _ = interrupts.next() => {}
        }
        if stop.send(()).is_ok() { timeout(LAST_SYNC, following).await.unwrap_or(Ok(())) } else { Ok(()) }
    });
    threads.shutdown_background();
    outcome.map_err(|error| match is_too_old(&error) {
        true => error.context(
            "it is further behind than the cluster's history, or from before a repair: keep it for restores, and follow into a new folder",
        ),
        false => error,
    })
}

fn is_too_old(error: &anyhow::Error) -> bool {
    error.downcast_ref() == Some(&Error::TooOld)
}

async fn follow(
    db: &Client,
    place: &Place,
    opened: Opened,
    settings: &Settings,
    json: bool,
    stop: &tokio::sync::watch::Sender<()>,
) -> Result<()> {
    let name = Outage::Wait.repeat(|| place.consumer_name()).await?;
    let (place, options) = (xxh3_64(name.as_bytes()), WatchOptions::default().name(name).owner(""));
    let options = settings.schedule.keep.into_iter().fold(options, WatchOptions::keep);
    let options = options.since(opened.followed.cursor).manual_ack();
    let watch = patiently(async || db.watch_with(.., options.clone()).await).await?;

    let ((cuts, to_list), (rolls, next_journals)) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    let cutter = Cutter::new(opened.journal.clone(), opened.followed.cursor, cuts);
    let lag = Lag::new(opened.followed.cursor.complete_through());
    let mut keeper = Keeper::new(db, opened, watch.consumer(), place, settings, rolls);
    keeper.make_room().await?;
    let cutting = cutter.run(db, watch, next_journals, stop.subscribe(), &lag);
    tokio::select! {
        outcome = async { tokio::try_join!(cutting, keeper.run(to_list, json)) } => outcome.map(drop),
        never = lag.report() => match never {},
    }
}

struct Cutter {
    journal: Journal,
    segment: Segment,
    readings: Vec<Reading>,
    undated: Vec<Undated>,
    /// After the last commit in the segment.
    cursor: Cursor,
    room: Arc<Semaphore>,
    cuts: mpsc::UnboundedSender<Cut>,
}

impl Cutter {
    fn new(journal: Journal, cursor: Cursor, cuts: mpsc::UnboundedSender<Cut>) -> Cutter {
        let (segment, room) = (Segment::after(cursor.complete_through()), Semaphore::new(SEGMENTS_AT_ONCE).into());
        Cutter { journal, segment, readings: Vec::new(), undated: Vec::new(), cursor, room, cuts }
    }

    async fn run(
        mut self,
        db: &Client,
        watch: Watch,
        mut next_journals: mpsc::UnboundedReceiver<Journal>,
        mut stop: tokio::sync::watch::Receiver<()>,
        lag: &Lag,
    ) -> Result<()> {
        let (dates, mut readings) = Dates::start(db);
        // A stream, so that a slow call is not begun again each time that something else is due.
        let mut batches = pin!(stream::unfold((watch, dates), async |(mut watch, mut dates)| {
            Some(((dates.next_batch(&mut watch).await, watch.cursor()), (watch, dates)))
        }));
        let mut syncs =
            interval(if self.journal.archive.store.is_shared() { BETWEEN_BUCKET_SYNCS } else { BETWEEN_SYNCS });
        syncs.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some((batch, cursor)) = batches.next() => {
                    let (batch, undated) = batch?;
                    self.undated.extend(undated);
                    for committed in batch {
                        for (key, value) in &committed.writes {
                            self.segment.push(committed.commit_ts, key, value.as_ref(), committed.ttl(key));
                        }
                        self.cursor = committed.cursor;
                        lag.advance(self.cursor.complete_through(), 1);
                        if self.segment.is_full() {
                            self.cut(None).await;
                            syncs.reset();
                        }
                    }
                    self.cursor = cursor;
                    lag.advance(cursor.complete_through(), 0);
                }
                Some(reading) = readings.recv() => {
                    lag.hear_oracle(reading.at);
                    self.readings.push(reading);
                }
                Some(next) = next_journals.recv() => self.cut(Some(next)).await,
                _ = syncs.tick() => self.cut(None).await,
                _ = stop.changed() => break,
            }
        }
        self.cut(None).await;
        Ok(())
    }

    /// Later commits go to the `next` journal, if there is one.
    async fn cut(&mut self, next: Option<Journal>) {
        let room = self.room.clone().acquire_owned().await.expect("it is never closed");
        let mut segment = std::mem::replace(&mut self.segment, Segment::after(self.cursor.complete_through()));
        let (journal, mut parts) = (self.journal.clone(), tokio::task::JoinSet::new());
        parts.spawn(async move {
            let frames = segment.seal(&journal.archive).await?;
            Ok(segment.stored(Outage::Wait.repeat(|| journal.put(frames.clone())).await?))
        });
        self.journal = next.clone().unwrap_or_else(|| self.journal.clone());
        _ = self.cuts.send(Cut {
            parts,
            readings: std::mem::take(&mut self.readings),
            undated: std::mem::take(&mut self.undated),
            cursor: self.cursor,
            next,
            _room: room,
        });
    }
}
