//! What follows the commits during a run: two consumers and a continuous backup, all stopped and started again at random.
//!
//! The consumer that has no name may be left further behind than the history window. It then starts anew, and is recorded
//! as another. Any other `TooOld` is an incident.

use std::collections::BTreeMap;
use std::fs::File;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use leasehold::{Client, Cursor, Error, Key, Range, Timestamp, Watch, WatchOptions};
use leasehold_backup::{Contents, Store};
use leasehold_local::{Cluster, Options, Process};
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::Value;
use tokio::runtime::Runtime;
use tokio::time::{sleep, timeout};

use super::operator::Operator;
use super::recorded::spell;
use super::stage::Stage;
use super::workload::{baskets::BASKETS, prefix};
use super::{bases, load, restore};
use crate::history::{Event, Recorder, now};

/// How long each gets to reach the end.
const PATIENCE: Duration = Duration::from_secs(30);
const TICK: Duration = Duration::from_millis(100);

pub struct Followers<'a> {
    pub stage: &'a Stage,
    pub operator: &'a Operator,
    pub db: &'a Client,
    pub recorder: Recorder,
    pub seed: u64,
    pub history: Duration,
    /// For the backup, its log and the restored cluster.
    pub dir: PathBuf,
    /// The timestamp to reach, once the last commit is over.
    pub end: OnceLock<(Timestamp, Instant)>,
}

impl Followers<'_> {
    fn is_done(&self, who: &str, reached: impl FnOnce() -> Timestamp) -> bool {
        let Some(&(end, since)) = self.end.get() else { return self.stage.is_aborted() };
        let late = since.elapsed() > PATIENCE;
        if late {
            self.stage.incident(format!("the {who} has not caught up {} s after the audit", PATIENCE.as_secs()));
        }
        late || reached() >= end
    }

    /// Returns the timestamps of the commits.
    pub async fn consume(&self) -> Result<Vec<Timestamp>> {
        let named = self.consume_as("outbox", WatchOptions::default().name("outbox"), Duration::MAX);
        Ok(tokio::try_join!(named, self.consume_as("consumer", WatchOptions::default(), self.history))?.0)
    }

    /// A cursor must be good for as long as `kept`.
    async fn consume_as(&self, who: &str, options: WatchOptions, kept: Duration) -> Result<Vec<Timestamp>> {
        let (mut rng, mut seen, mut consumers) = (load::rng(self.seed, who), Vec::new(), 0);
        let (from, to) = self.range();
        let mut saved: Option<Cursor> = None;
        while !self.is_done(who, || saved.map_or(Timestamp(0), |saved| saved.complete_through())) {
            let stop = Instant::now() + Duration::from_millis(rng.random_range(100..3_000));
            // Pages stay large towards the end, where it must catch up.
            let page = [2_000, 20_000, usize::MAX][rng.random_range(0..3)];
            let options = options.clone().page(if self.end.get().is_none() { page } else { usize::MAX });
            let session = async {
                let mut watch = self
                    .db
                    .watch_with(Range::prefix(&from), saved.into_iter().fold(options, WatchOptions::since))
                    .await?;
                consumers += u32::from(saved.is_none());
                let consumer = format!("{who}{consumers}");
                if saved.replace(watch.cursor()).is_none() {
                    let (consumer, from, to) = (consumer.clone(), from.clone(), to.clone());
                    self.recorder.record(&Event::Watch {
                        consumer,
                        from,
                        to,
                        after: watch.cursor().complete_through().0,
                    })?;
                }
                while Instant::now() < stop {
                    let Ok(committed) = timeout(5 * TICK, watch.next()).await else {
                        saved = Some(watch.cursor());
                        continue;
                    };
                    let committed = committed?;
                    let writes: Vec<_> = committed
                        .writes
                        .into_iter()
                        .map(|(key, value)| (spell(&key), value.as_ref().map(spell)))
                        .collect();
                    let (consumer, commit_ts) = (consumer.clone(), committed.commit_ts.0);
                    let is_shown = !writes.is_empty() && writes.iter().all(|(key, _)| self.is_published(key));
                    self.recorder.record(&match is_shown {
                        true => Event::Shown { t: now(), consumer, commit_ts, writes },
                        false => Event::Fed { t: now(), consumer, commit_ts, writes },
                    })?;
                    seen.push(committed.commit_ts);
                    saved = Some(committed.cursor);
                }
                anyhow::Ok(())
            };
            let result = timeout(PATIENCE, session).await.unwrap_or(Ok(()));
            if let Some(saved) = saved {
                let consumer = format!("{who}{consumers}");
                self.recorder.record(&Event::FedThrough { consumer, through: saved.complete_through().0 })?;
            }
            match result.map_err(anyhow::Error::downcast::<Error>) {
                Ok(()) => {}
                Err(Ok(Error::TooOld)) => {
                    let at = saved.take().map(Cursor::complete_through).context("a watch from now is too old")?;
                    let now = loop {
                        match self.db.timestamp().await {
                            Err(_) if !self.is_done(who, || at) => sleep(TICK).await,
                            now => break now?,
                        }
                    };
                    let age = Duration::from_micros(now.tick() - at.tick());
                    match age < kept {
                        true => self.stage.incident(format!("the {who}'s cursor was too old after {age:?}")),
                        false => self.stage.say("the consumer is behind the history, and starts anew"),
                    }
                }
                Err(Ok(error)) if error.is_transient() => sleep(TICK).await,
                Err(Ok(error)) => return Err(error).context("the consumer"),
                Err(Err(error)) => return Err(error),
            }
        }
        Ok(seen)
    }

    pub fn back_up(&self, runtime: &Runtime) -> Result<()> {
        let (mut rng, log) = (load::rng(self.seed, "backup"), self.dir.join("backup.log"));
        let has_pair = || runtime.block_on(self.contents()).is_ok_and(|it| !bases::pairs(&it).is_empty());
        let reached = || self.reached().ok().filter(|_| !self.takes_bases() || has_pair()).unwrap_or(Timestamp(0));
        loop {
            let mut command = self.operator.command(&["backup", "--follow", &self.folder()]);
            if self.takes_bases() {
                command.args(["--base-every", "2s"]);
            }
            let file = File::options().create(true).append(true).open(&log)?;
            command.stdout(file.try_clone()?).stderr(file);
            let mut process = Process::spawn(command)?;
            let kill_at = Instant::now() + Duration::from_millis(rng.random_range(300..6_000));
            while Instant::now() < kill_at && process.exit_status().is_none() {
                std::thread::sleep(TICK);
                if self.is_done("backup", reached) {
                    return Ok(());
                }
            }
            if process.exit_status().is_some() && std::fs::read_to_string(&log)?.contains("further behind") {
                self.stage.incident("the backup has lost its history".into());
                return Ok(());
            }
            process.kill();
        }
    }

    /// Restores to one of the commits, or to just before it, and records the rows.
    pub async fn restore(&self, mut commits: Vec<Timestamp>) -> Result<()> {
        let mut rng = load::rng(self.seed, "restore");
        let last = self.reached().context("the backup is not whole")?;
        let contents = self.contents().await?;
        let compared = bases::compare(&contents).await?;
        ensure!(compared > 0 || !self.takes_bases(), "no base of the backup could be compared with its commits");
        self.stage.say(&format!("bases that match the commits before them: {compared}"));
        let first = contents.first();
        commits.retain(|&at| first < at && at <= last);
        let at = commits.choose(&mut rng).map_or(last.0, |at| at.0 - rng.random_range(0..2));
        self.stage.say(&format!("restoring to timestamp {at}"));
        let cluster =
            Cluster::start(Options { nodes: 1, replicas: 1, shards: 5, ..Options::new(self.dir.join("restored")) })?;
        let operator = Operator { binary: self.operator.binary.clone(), endpoints: cluster.endpoints() };
        let (db, began) = (Client::connect(cluster.endpoints()).await?, Instant::now());
        let watch = db.watch_with(.., WatchOptions::default().name("restore")).await?;
        let backed_up = bases::all_rows(&contents.archive, &contents.plan(Timestamp(at))?).await?;
        let lasting =
            backed_up.iter().find(|(_, (_, ttl))| ttl.is_none()).map(|(key, (value, _))| (&key[..], &value[..]));
        restore::twice(&operator, &db, &["restore", &self.folder(), "--until", &at.to_string()], lasting).await?;
        let (from, to) = self.range();
        let mut rows = BTreeMap::from_iter(db.snapshot().await?.scan(.., usize::MAX).await?);
        // A ttl starts anew there, so the scan may have come too late for a row that the restore did write.
        let took = began.elapsed();
        for (key, (value, ttl)) in last_puts(watch, db.timestamp().await?).await? {
            if ttl.is_some_and(|ttl| took >= Duration::from_secs(ttl.get().into()))
                && backed_up.get(&key[..]) == Some(&(value.to_vec(), ttl))
            {
                rows.entry(key).or_insert(value);
            }
        }
        let rows = rows.into_iter().map(|(key, value)| (spell(&key), spell(&value)));
        let (published, rows): (Vec<_>, _) = rows.partition(|(key, _)| self.is_published(key));
        self.recorder.record(&Event::Restored {
            t: now(),
            at,
            from,
            to,
            rows,
            published: Some(BTreeMap::from_iter(published)),
        })
    }

    fn reached(&self) -> Result<Timestamp> {
        let output = self.operator.command(&["restore", "--check", "--json", &self.folder()]).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let report: Value = serde_json::from_slice(&output.stdout)?;
        Ok(serde_json::from_value(report["timestamp"].clone())?)
    }

    async fn contents(&self) -> Result<Contents> {
        let store = if self.is_shared() { Store::bucket(&self.folder())? } else { Store::Folder(self.folder().into()) };
        Contents::read(store, None).await
    }

    /// In the other seeds a restore replays the whole run.
    fn takes_bases(&self) -> bool {
        self.seed % 4 >= 2
    }

    /// Whether the nodes write the bases themselves.
    fn is_shared(&self) -> bool {
        self.seed % 2 == 1
    }

    fn folder(&self) -> String {
        let path = std::path::absolute(self.dir.join("backup")).expect("the run's folder exists");
        format!("{}{}", if self.is_shared() { "file://" } else { "" }, path.display())
    }

    fn is_published(&self, key: &str) -> bool {
        key.strip_prefix(&prefix(self.seed)).is_some_and(|rest| rest.starts_with(BASKETS))
    }

    fn range(&self) -> (String, String) {
        (prefix(self.seed), format!("{}~", prefix(self.seed)))
    }
}

/// What each row was last given, up to `end`.
async fn last_puts(mut watch: Watch, end: Timestamp) -> Result<BTreeMap<Key, (leasehold::Value, Option<NonZeroU32>)>> {
    let mut puts = BTreeMap::new();
    while watch.cursor().complete_through() < end {
        for committed in watch.next_batch().await? {
            let put = |(key, value): &(Key, Option<_>)| Some((key.clone(), (value.clone()?, committed.ttl(key))));
            puts.extend(committed.writes.iter().filter_map(put));
        }
    }
    Ok(puts)
}
