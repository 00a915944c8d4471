//! Writes a base: holds its snapshot, hands out the shards' ranges, and notes in the journal what has been stored.
//!
//! Invariant: all its parts are read at one timestamp, also those from before an interruption.
//!
//! The snapshot is pinned under the base's own id, and let go only at the end. So it outlasts the command by 11 minutes.

use super::Progress;
use super::export::{Done, Task};
use super::jobs::{self, Job};
use super::pace::Pace;
use super::patience::{Outage, may_pass};
use crate::output;
use crate::spelling::spell;
use anyhow::{Context, Result};
use leasehold::{Client, Error, Key, Portion};
use leasehold_backup::*;
use leasehold_proto::{GroupId, META, NodeId, Order, Pins, Reply, Request, Response, Scan, Timestamp};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

const BETWEEN_ENTRIES: Duration = Duration::from_millis(500);
const BETWEEN_PINS: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Writer {
    pub db: Client,
    pub archive: Archive,
    pub generation: Generation,
    /// Where the generation's commits begin. An older snapshot would leave a gap.
    pub not_before: Timestamp,
    /// How soon a run must follow one that has stopped, to keep its snapshot. Any will do if the commits since are kept too.
    pub goes_on_within: Option<Duration>,
    /// Tells its pins from those of a copy of the backup, which has the same id.
    pub place: u64,
    pub skipped: Vec<Skipped>,
    pub bytes_per_sec: Option<u64>,
    pub outage: Outage,
}

/// A whole base.
pub struct Written {
    pub kept: Kept,
    /// Objects that it does not need.
    unused: Vec<String>,
}

impl Written {
    /// Only once no other run's base can become the backup's, since they may be that one's parts.
    pub async fn sweep(self, archive: &Archive) -> Kept {
        if let Err(error) = archive.sweep(self.unused).await {
            output::note(format_args!("Some unused parts are left behind: {}", output::message(&error)));
        }
        self.kept
    }
}

impl Writer {
    /// Goes on where the journal ends, if that is recent and the cluster still has its snapshot.
    pub async fn write(&self) -> Result<Written> {
        let (this, name) = (Arc::new(self.clone()), self.generation.base());
        let found = self.outage.repeat(|| Entries::after(&self.archive, &name, Position::default())).await?;
        let (mut end, begun) = (found.end, Begun::replay(found.read.into_iter().map(|(entry, _)| entry)));
        // Only a file can have half an entry.
        if let Some(why) = found.rest.filter(|_| self.archive.store.is_shared()) {
            return Err(why.context(format!("unless another backup is writing to it, delete its unfinished {name}")));
        }
        let is_alike = |it: &Begun| it.cluster == self.db.map().cluster && it.skipped == self.skipped;
        if let Some(begun) = begun.filter(|it| is_alike(it) && it.at >= self.not_before)
            && self.is_recent(&name, end).await?
            && self.has_parts(&name, &begun).await?
        {
            let Summary { timestamp, rows, .. } = begun.summary();
            output::note(format_args!("Going on with the snapshot at timestamp {timestamp}, after {rows} rows."));
            match this.finish(&Journal::open(&self.archive, &name, end)?, &mut end, begun).await {
                Err(error) if error.downcast_ref() == Some(&Error::TooOld) => {
                    output::note("The cluster no longer has that snapshot, so this begins anew.")
                }
                outcome => return outcome,
            }
        }
        if let Store::File(file) = &self.archive.store {
            Journal::cut(file, Position::default())?;
        }
        // A bucket's journal goes on, so that a writer which still runs finds out.
        self.write_after(if self.archive.store.is_shared() { end } else { Position::default() }).await
    }

    /// A consumer or a long history may keep a snapshot for days.
    async fn is_recent(&self, name: &str, end: Position) -> Result<bool> {
        let Some(limit) = self.goes_on_within else { return Ok(true) };
        let stopped = self.outage.repeat(|| Journal::modified(&self.archive.store, name, end)).await?;
        // A time that lies ahead shows a wrong clock.
        let is_recent = stopped.elapsed().unwrap_or_else(|ahead| ahead.duration()) <= limit;
        if !is_recent {
            let minutes = limit.as_secs() / 60;
            output::note(format_args!(
                "The last run did not stop within the last {minutes} minutes, so this begins anew."
            ));
        }
        Ok(is_recent)
    }

    /// A node may have written some to a folder that it had not mounted.
    async fn has_parts(&self, name: &str, begun: &Begun) -> Result<bool> {
        let take_stock = || self.archive.take_stock(name, begun.parts.iter().map(|it| &it.part).collect());
        match self.outage.repeat(take_stock).await {
            Err(error) if is_damage(&error) => {
                output::note(format_args!(
                    "The last run's copy lacks a part ({}), so this begins anew.",
                    output::message(&error)
                ));
                Ok(false)
            }
            outcome => outcome.map(|_| true),
        }
    }

    /// Takes a new snapshot, and reads nothing of the store, which may be a pipe.
    pub async fn write_after(&self, mut end: Position) -> Result<Written> {
        let journal = Journal::open(&self.archive, &self.generation.base(), end)?;
        let whole = |Portion { shard, layout }| Unread { shard, layout, origin: shard, start: Key::new() };
        let begun = Begun {
            at: self.outage.repeat(|| async { Ok(self.db.timestamp().await?) }).await?,
            cluster: self.db.map().cluster,
            skipped: self.skipped.clone(),
            parts: Vec::new(),
            unread: self.db.portions().into_iter().map(whole).collect(),
            slots: None,
        };
        self.append(&journal, &mut end, BaseEntry::Begin(begun.clone())).await?;
        Arc::new(self.clone()).finish(&journal, &mut end, begun).await
    }

    async fn finish(self: &Arc<Self>, journal: &Journal, end: &mut Position, mut begun: Begun) -> Result<Written> {
        // With nothing left to read, yesterday's snapshot would pass for today's backup.
        if begun.unread.is_empty() && self.outage == Outage::Fail {
            let nothing =
                Scan { at: begun.at, start: Key::new(), end: Some(Key::new()), limit: 0, order: Order::Ascending };
            let ask = || async { Ok(self.db.call_portions(self.db.portions(), Request::Scan(nothing.clone())).await?) };
            anyhow::ensure!(!self.outage.repeat(ask).await?.contains(&Response::TooOld), Error::TooOld);
        }
        let (at, mut pinning, this) = (begun.at, JoinSet::new(), self.clone());
        pinning.spawn(async move {
            loop {
                this.pin(at, vec![at]).await;
                sleep(BETWEEN_PINS).await;
            }
        });
        let read = self.read_all(journal, end, &mut begun).await;
        pinning.shutdown().await;
        if !read.as_ref().is_err_and(may_pass) {
            _ = timeout(BETWEEN_PINS, self.pin(at, Vec::new())).await;
        }
        read?;

        let take_stock = || self.archive.take_stock(&journal.name, begun.parts.iter().map(|it| &it.part).collect());
        let unused = self.outage.repeat(take_stock).await.context("a part that was stored is not there")?;
        if begun.slots.is_none() {
            let map = self.map_with(begun.parts.iter().map(|it| it.source.1).max().unwrap_or(0)).await?;
            let sources = BTreeSet::from_iter(begun.parts.iter().map(|it| it.source));
            let slots = sources.into_iter().map(|source| (source, map.slots_of(source.0, source.1))).collect();
            self.append(journal, end, BaseEntry::End { slots }).await?;
        }
        if self.archive.store.is_shared() {
            let read_back = || Entries::<BaseEntry>::after(&self.archive, &journal.name, Position::default());
            let mut entries = self.outage.repeat(read_back).await?;
            entries.stop_at(*end);
            if entries.end != *end {
                let why = entries.rest.unwrap_or_else(|| anyhow::anyhow!("its journal ends elsewhere"));
                return Err(why.context("another program has changed it"));
            }
        }
        let micros = jiff::Timestamp::now().as_microsecond();
        Ok(Written { kept: Kept { generation: self.generation, summary: begun.summary(), end: *end, micros }, unused })
    }

    /// A node may have heard of a split before this client has.
    async fn map_with(&self, layout: u32) -> Result<Arc<leasehold_proto::ClusterMap>> {
        let ask = || async {
            let map = self.db.map();
            if map.layout >= layout {
                return Ok(map);
            }
            self.db.learn_of(layout - 1).await?;
            Err(Error::Unavailable("no node has told of the last split".into()).into())
        };
        self.outage.repeat(ask).await
    }

    async fn pin(&self, base: Timestamp, snapshots: Vec<Timestamp>) {
        let sequence = jiff::Timestamp::now().as_microsecond() as u64;
        let coordinator = self.archive.id() as u64 ^ self.place ^ base.0;
        let pins = Pins { sequence, snapshots, coordinator, name: "leasehold backup".into(), ..Pins::default() };
        // A snapshot that has been lost shows when it is read.
        _ = self.db.call_leader(META, Request::Pin(pins)).await;
    }

    async fn append(&self, journal: &Journal, end: &mut Position, entry: BaseEntry) -> Result<()> {
        let (before, entry) = (*end, journal.entry(*end, &entry)?);
        *end = self.outage.repeat(|| journal.append(before, entry.clone())).await?;
        Ok(())
    }

    async fn read_all(self: &Arc<Self>, journal: &Journal, end: &mut Position, begun: &mut Begun) -> Result<()> {
        let pace = Arc::new(Pace::new(self.bytes_per_sec, self.archive.store.is_shared()));
        let (mut tasks, mut unread, mut progress) = (JoinSet::new(), BTreeMap::new(), Progress::start());
        let (at, mut listed, mut next_entry) = (begun.at, begun.parts.len(), Instant::now() + BETWEEN_ENTRIES);
        let mut new = std::mem::take(&mut begun.unread);
        while !(new.is_empty() && tasks.is_empty()) {
            for range in new.drain(..) {
                unread.insert(range.shard, range.clone());
                let (this, journal, pace) = (self.clone(), journal.clone(), pace.clone());
                tasks.spawn(async move { (range.shard, this.read_some(&journal, &pace, at, range).await) });
            }
            if let Ok(Some(ended)) = timeout_at(next_entry, tasks.join_next()).await {
                let (shard, done) = ended?;
                let done = done?;
                unread.remove(&shard);
                begun.parts.extend(done.parts);
                new = done.unread;
            }
            if new.is_empty() && tasks.is_empty() || Instant::now() >= next_entry {
                let parts = begun.parts[std::mem::replace(&mut listed, begun.parts.len())..].to_vec();
                let unread = Vec::from_iter(unread.values().chain(&new).cloned());
                let (Summary { rows, bytes, .. }, left) = (begun.summary(), output::count(unread.len(), "shard"));
                if !parts.is_empty() || unread.is_empty() {
                    self.append(journal, end, BaseEntry::Saved { parts, unread }).await?;
                }
                progress.note(|| format!("{rows} rows ({} MB) so far, {left} to finish", bytes / 1_000_000));
                next_entry = Instant::now() + BETWEEN_ENTRIES;
            }
        }
        Ok(())
    }

    /// One task, on the shard's leader. If that fails, every other attempt is on any replica's node, or for a file in this process.
    async fn read_some(&self, journal: &Journal, pace: &Pace, at: Timestamp, unread: Unread) -> Result<Done> {
        let (start, end) = next_stretch(unread.origin, unread.start, &self.skipped);
        let (unread, end, mut attempts) = (&Unread { start, ..unread }, &end, 0);
        let attempt = |is_for_leader| async move {
            let (mut node, mut turn) = (self.choose(unread.shard, is_for_leader).await, None);
            while turn.is_none() {
                let (awaited, granted) = (node, pace.turn(node).await);
                node = if is_for_leader { self.leader(unread.shard).await.unwrap_or(node) } else { node };
                turn = (node == awaited).then_some(granted);
            }
            let turn = turn.expect("it has just been granted");
            let (bytes_per_sec, seal) = (turn.bytes_per_sec(), self.archive.seal);
            let task = Task { at, unread: unread.clone(), end: end.clone(), bytes_per_sec, seal };
            let mut done: Done = if self.archive.store.is_shared() {
                let to = Some((self.archive.grant().await?, journal.name.clone()));
                let done = jobs::run_on(&self.db, node, &Job::Save { to, task }).await;
                // A node that has never reached the storage cannot tell whether it is down for everyone.
                if done.as_ref().is_err_and(|error| error.is::<Refused>()) {
                    self.archive.store.get(MANIFEST, None).await?;
                }
                done?
            } else if is_for_leader && self.db.is_operator() {
                jobs::run_on(&self.db, node, &Job::Save { to: None, task }).await?
            } else {
                task.run(&self.db, None, None).await?
            };
            if let Some(sealed) = done.sealed.take() {
                done.parts.push(sealed.store(journal).await.context("cannot write its rows")?);
            }
            turn.end(done.parts.iter().map(|it| it.bytes).sum());
            Ok(done)
        };
        let next_attempt = || {
            attempts += 1;
            attempt(attempts % 2 == 1)
        };
        self.map_with(unread.layout).await?;
        let done = self.outage.repeat(next_attempt).await;
        done.with_context(|| format!("shard {}, from the key \"{}\" on", unread.shard, spell(&unread.start)))
    }

    async fn choose(&self, shard: GroupId, is_for_leader: bool) -> NodeId {
        if is_for_leader && let Some(leader) = self.leader(shard).await {
            return leader;
        }
        let map = self.db.map();
        map.replicas(shard)[rand::random_range(0..map.replicas(shard).len())]
    }

    async fn leader(&self, shard: GroupId) -> Option<NodeId> {
        match self.db.call_leader(shard, Request::Probe).await {
            Ok(Reply { response: Response::Leader { leader, .. }, .. }) => leader,
            _ => None,
        }
    }
}

/// The first stretch of the shard's keys from `start` on that has none of the `skipped`.
fn next_stretch(shard: GroupId, mut start: Key, skipped: &[Skipped]) -> (Key, Option<Key>) {
    let ranges = || skipped.iter().filter(|it| it.shard == shard).map(|it| &it.keys);
    while let Some(keys) = ranges().find(|keys| keys.contains(&start)) {
        start = [&keys.end()[..], &[0]].concat().into();
    }
    let end = ranges().map(|keys| keys.start()).filter(|&first| *first > start).min().cloned();
    (start, end)
}
