//! The row that says that a cluster's restore is unfinished, and how far it has come.
//!
//! Invariant: it is there from before the first row until after the last, and no task has a deadline beyond its own.
//!
//! It is in the cluster, so that any machine can go on with it, and so that it cannot outlast the rows that it describes.
//! Each shard also has a copy of it as it began, since its own shard may lose it while the others stay half restored.

use super::replay;
use super::source::Source;
use super::start::{NAME, Start};
use crate::backup::patience::Outage;
use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use leasehold::{Client, Error, Key, Timestamp};
use leasehold_proto::{ClusterMap, MAX_KEEP_MS, Order, Request, Response, SLOTS, Scan};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

pub const KEY: &[u8] = leasehold_proto::RESTORE_MARKER;
/// What 0.4.0 made of that row when it restored a backup that had it.
const SOURCES_KEY: &[u8] = b"\x00leasehold/unfinished-source";
/// A backup that has either lacks rows.
pub const KEYS: [&[u8]; 2] = [KEY, SOURCES_KEY];
/// The stage after the last row. The shards may have opened, so nothing may be written again.
const LOADED: usize = u32::MAX as usize;

#[derive(Clone, Serialize, Deserialize)]
pub struct Marker {
    /// Its [identity](Source::identity).
    pub backup: u128,
    pub base: Timestamp,
    pub until: Timestamp,
    /// When the command that has it began. A later one takes it over.
    pub owner: Timestamp,
    pub deadline: Timestamp,
    pub base_lanes: usize,
    /// The earlier stages are done, and so many steps of each lane of this one.
    pub stage: usize,
    pub done: Vec<usize>,
}

impl Marker {
    pub fn new(db: &Client, source: &Source) -> Marker {
        let (base, until, (owner, deadline, stage, done)) =
            (source.summary().timestamp, source.until, Default::default());
        let base_lanes = db.map().shards.len().max(2 * db.map().nodes.len());
        Marker { backup: source.identity(), base, until, owner, deadline, base_lanes, stage, done }
    }

    /// Stores a new one in an empty cluster, or takes over one that was found. Unless all is loaded, it closes the shards.
    pub async fn claim(self, db: &Client, start: &Start<'_>, writes_once: bool) -> Result<Marker> {
        let owner = start.of_this_run;
        // A rival may have closed them already.
        if db.map().format >= 7 {
            db.see_missing_rows_as_absent();
        }
        let claimed = if self.owner == Timestamp::NONE {
            let new = Marker { owner, ..self };
            new.save(db, true).await.map(|()| new)?
        } else {
            self.take_over(db, start).await?
        };
        // Before the first row. Until the marker was there, nothing kept another restore out.
        if claimed.deadline == Timestamp::NONE {
            if let Some(refusal) = close_if_unused(db, owner, writes_once).await? {
                replay::take_back(db, owner).await?;
                claimed.remove(db).await?;
                bail!(Error::Invalid(refusal));
            }
            claimed.write_everywhere(db, false).await?;
        } else if !claimed.is_loaded() {
            replay::begin(db, owner, writes_once).await?;
        }
        start.keep(NAME, Duration::from_millis(MAX_KEEP_MS)).await.map(|()| claimed)
    }

    pub fn is_loaded(&self) -> bool {
        self.stage == LOADED
    }

    /// Before the shards open.
    pub async fn save_as_loaded(&self, db: &Client) -> Result<()> {
        let deadline = self.deadline.max(self.owner);
        Marker { deadline, stage: LOADED, done: Vec::new(), ..*self }.save(db, false).await
    }

    /// With its copies, and no progress.
    pub async fn write_everywhere(&self, db: &Client, may_be_absent: bool) -> Result<()> {
        // A deadline tells a repeat that the rows are this restore's.
        let begun = serde_json::to_vec(&Marker { deadline: self.owner, stage: 0, done: Vec::new(), ..*self })?;
        self.replace(db, Some(&begun), may_be_absent, &copies(&db.map())).await
    }

    /// Whether the cluster has all that it counts. Its owner has made sure of what it took over, and `start` covers the rest.
    pub fn is_covered_by(&self, start: &Start) -> bool {
        start.at() <= self.owner || self.deadline == Timestamp::NONE
    }

    /// Puts it back from a copy, if it has been lost. Where the restore [may have ended](Copies::may_have_ended), that is only
    /// for a command that `repeats` it anyway. `owner` is when this command began.
    pub async fn recover(db: &Client, owner: Timestamp, repeats: impl Fn(&Marker) -> bool) -> Result<()> {
        let Copies { any, may_have_ended } = Copies::find(db).await?;
        let Some((copy, _)) = any.filter(|(_, marker)| !may_have_ended || repeats(marker)) else { return Ok(()) };
        let put_back = || async {
            let mut txn = db.begin().await?;
            if let [None, Some(row)] = &txn.lock([KEY, &copy]).await?[..] {
                txn.put(KEY, serde_json::to_vec(&Marker { owner, ..Marker::parse(row)? })?);
            }
            commit(txn).await
        };
        Outage::Fail.repeat(put_back).await
    }

    pub async fn read(db: &Client) -> Result<Option<Marker>> {
        let read = || async {
            match db.snapshot().await?.get(KEY).await {
                // Only a cluster that has long been in use has lost a range.
                Err(Error::Damaged { .. }) => Ok(None),
                row => row?.map(|row| Marker::parse(&row)).transpose(),
            }
        };
        Outage::Fail.repeat(read).await
    }

    pub fn parse(row: &[u8]) -> Result<Marker> {
        serde_json::from_slice(row)
            .with_context(|| format!("the row {} is not a restore's", crate::spelling::spell(KEY)))
    }

    /// Fails if another command has taken over, or has finished.
    pub async fn save(&self, db: &Client, is_first: bool) -> Result<()> {
        self.replace(db, Some(&serde_json::to_vec(self)?), is_first, &[]).await
    }

    pub async fn remove(&self, db: &Client) -> Result<()> {
        self.replace(db, None, true, &copies(&db.map())).await
    }

    async fn replace(&self, db: &Client, row: Option<&[u8]>, may_be_absent: bool, copies: &[Vec<u8>]) -> Result<()> {
        let write = || async {
            let mut txn = db.begin().await?;
            let found = txn.lock([KEY]).await?.remove(0).map(|row| Marker::parse(&row)).transpose()?;
            let is_own = found.map_or(may_be_absent, |found| found.owner == self.owner);
            ensure!(is_own, "another restore into this cluster has taken over, or its marker has been lost");
            for key in copies.iter().map(Vec::as_slice).chain([KEY]) {
                match row {
                    Some(row) => txn.put(key, row),
                    None => txn.delete(key),
                }
            }
            commit(txn).await
        };
        Outage::Fail.repeat(write).await
    }

    /// Gives the marker as it is now, since its owner may still have been running.
    async fn take_over(&self, db: &Client, start: &Start<'_>) -> Result<Marker> {
        let take = || async {
            let mut txn = db.begin().await?;
            let found =
                Marker::parse(&txn.lock([KEY]).await?.remove(0).context("another command has just finished it")?)?;
            ensure!((found.backup, found.until) == (self.backup, self.until), "{found}");
            // The shards obey the latest owner, so this one could not end their replay.
            ensure!(found.owner <= start.of_this_run, "a later restore into this cluster has taken over");
            let (stage, done) = if found.is_covered_by(start) { (found.stage, found.done) } else { Default::default() };
            let taken = Marker { owner: start.of_this_run, stage, done, ..found };
            txn.put(KEY, serde_json::to_vec(&taken)?);
            commit(txn).await.map(|()| taken)
        };
        Outage::Fail.repeat(take).await
    }
}

/// Or else says what is in the way. Whoever has locked a row as absent could still commit, and the restore would replace that.
/// Closed shards grant no more locks, so one that is not found here has ended, and its rows are found next.
async fn close_if_unused(db: &Client, owner: Timestamp, writes_once: bool) -> Result<Option<String>> {
    if let found @ Some(_) = in_the_way(db).await? {
        return Ok(found);
    }
    replay::begin(db, owner, writes_once).await?;
    in_the_way(db).await
}

async fn in_the_way(db: &Client) -> Result<Option<String>> {
    Ok(match Outage::Fail.repeat(|| applications_lock(db)).await? {
        Some(key) => Some(format!(
            "an application has locked \"{}\" in this cluster, and may yet commit: see `leasehold locks`",
            crate::spelling::spell(&key)
        )),
        None => crate::bulk::has_more_rows_than(db, 1).await?.then(|| super::HAS_ROWS.to_owned()),
    })
}

/// Before the first row, a rival restore locks only the marker and its copies.
async fn applications_lock(db: &Client) -> Result<Option<Key>> {
    const LISTED: u32 = 1_000;
    for answer in db.call_portions(db.portions(), Request::Locks { prefix: Key::new(), limit: LISTED }).await? {
        let Response::Locks(locks) = answer else { bail!(Error::from(answer)) };
        for lock in &locks {
            let answer = db.call_leader(lock.primary, Request::Leases { txns: vec![lock.holder] }).await?.response;
            let Response::Leases(open) = answer else { bail!(Error::from(answer)) };
            if locks.len() == LISTED as usize || !(open.is_empty() || lock.key.starts_with(KEY)) {
                return Ok(Some(lock.key.clone()));
            }
        }
    }
    Ok(None)
}

/// What the shards that answer show. One that does not may be lost too.
#[derive(Default)]
pub struct Copies {
    any: Option<(Vec<u8>, Marker)>,
    /// A shard has rows and no copy, although it awaits no restore. So the restore may have ended, applications may have written
    /// since, and the other copies may be on disks that an unsafe recovery has gone back to.
    pub may_have_ended: bool,
}

impl Copies {
    /// Those that are left without their marker, once another backup has been written over every shard.
    pub async fn remove_stale(db: &Client) -> Result<()> {
        match Copies::find(db).await?.any {
            Some((_, stale)) => Marker { owner: Timestamp::NONE, ..stale }.remove(db).await,
            None => Ok(()),
        }
    }

    pub async fn find(db: &Client) -> Result<Copies> {
        let snapshot = &Outage::Fail.repeat(|| async { Ok(db.snapshot().await?) }).await?;
        let look = |key: Vec<u8>| async move {
            if let Some(row) = snapshot.get(&key).await? {
                return Ok(Copies { any: Some((key, Marker::parse(&row)?)), may_have_ended: false });
            }
            let may_have_ended = serves_rows(db, &key, snapshot.timestamp()).await.unwrap_or(true);
            anyhow::Ok(Copies { any: None, may_have_ended })
        };
        let found = join_all(copies(&db.map()).into_iter().map(look)).await.into_iter().flatten();
        Ok(found.fold(Copies::default(), |all, one| Copies {
            any: all.any.or(one.any),
            may_have_ended: all.may_have_ended || one.may_have_ended,
        }))
    }
}

/// Of the shard that has this key.
async fn serves_rows(db: &Client, key: &[u8], at: Timestamp) -> Result<bool> {
    let (portion, scan) =
        (db.portion_of(key), Scan { at, start: Key::new(), end: None, limit: 2, order: Order::Ascending });
    if crate::damage::reopen::activity(db, portion.shard).await?.loss.0.is_some() {
        return Ok(false);
    }
    let is_empty =
        |page| matches!(page, Response::Rows { rows, resume: None, .. } if rows.iter().all(|row| row.0 == KEY));
    Ok(!db.call_portions(vec![portion], Request::Scan(scan)).await?.into_iter().all(is_empty))
}

/// The key of each shard's copy: the first that is on that shard. So a split only adds keys.
pub fn copies(map: &ClusterMap) -> Vec<Vec<u8>> {
    let mut first = BTreeMap::new();
    for number in 0..16 * SLOTS {
        let key = [KEY, format!("/{number}").as_bytes()].concat();
        first.entry(map.shard_of(&key)).or_insert(key);
    }
    first.into_values().collect()
}

/// A repeat waits for the row's lock, and so for this one's outcome.
pub async fn commit(txn: leasehold::Transaction) -> Result<()> {
    match txn.commit().await {
        Err(Error::Unknown { .. }) => Err(Error::Unavailable("a commit got no answer".into()).into()),
        committed => Ok(committed.map(drop)?),
    }
}

impl fmt::Display for Marker {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the cluster has an unfinished restore, up to timestamp {}", self.until)
    }
}

#[test]
fn the_format_samples_hold() {
    leasehold_samples::check("restore-marker", |samples| {
        let keys = samples.add_bytes("its key", KEY).add_bytes("its key in a backup", SOURCES_KEY);
        keys.add_with(|marker: &Marker| serde_json::to_vec(marker).unwrap())
    });
}
