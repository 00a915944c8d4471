//! The row that says that a cluster's restore is unfinished, and how far it has come.
//!
//! Invariant: it is there from before the first row until after the last, and no task has a deadline beyond its own.
//!
//! It is in the cluster, so that any machine can go on with it, and so that it cannot outlast the rows that it describes.
//! Each shard also has a copy of it as it began, since its own shard may be given up while the others stay half restored.

use super::source::Source;
use crate::backup::patience::Outage;
use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use leasehold::{Client, Error, Timestamp};
use leasehold_proto::SLOTS;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;

pub const KEY: &[u8] = b"\x00leasehold/unfinished-restore";
/// What 0.4.0 made of that row when it restored a backup that had it.
const SOURCES_KEY: &[u8] = b"\x00leasehold/unfinished-source";
/// A backup that has either lacks rows.
pub const KEYS: [&[u8]; 2] = [KEY, SOURCES_KEY];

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

    /// Stores a new one in an empty cluster, or takes over one that was found.
    pub async fn claim(self, db: &Client) -> Result<Marker> {
        let owner = Outage::Fail.repeat(|| async { Ok(db.timestamp().await?) }).await?;
        let claimed = if self.owner == Timestamp::NONE {
            let new = Marker { owner, ..self };
            new.save(db, true).await.map(|()| new)?
        } else {
            self.take_over(db, owner).await?
        };
        // Before the first row. Until the marker was there, nothing kept another restore out.
        if claimed.deadline == Timestamp::NONE {
            if crate::bulk::has_more_rows_than(db, 1).await? {
                claimed.remove(db).await?;
                bail!(Error::Invalid(super::HAS_ROWS.into()));
            }
            // A deadline tells a repeat that the rows are this restore's.
            let begun = serde_json::to_vec(&Marker { deadline: owner, ..claimed.clone() })?;
            claimed.replace(db, Some(&begun), false, &copies(db)).await?;
        }
        Ok(claimed)
    }

    /// Puts it back from a copy, if it has been lost. A shard that does not answer is passed over, since it may be lost too.
    pub async fn recover(db: &Client) -> Result<()> {
        let snapshot = &Outage::Fail.repeat(|| async { Ok(db.snapshot().await?) }).await?;
        let find = |key: Vec<u8>| async move { snapshot.get(&key).await.ok().flatten().map(|_| key) };
        let Some(copy) = join_all(copies(db).into_iter().map(find)).await.into_iter().flatten().next() else {
            return Ok(());
        };
        let put_back = || async {
            let mut txn = db.begin().await?;
            if let [None, Some(row)] = &txn.lock([KEY, &copy]).await?[..] {
                txn.put(KEY, serde_json::to_vec(&Marker { owner: db.timestamp().await?, ..Marker::parse(row)? })?);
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
        self.replace(db, None, true, &copies(db)).await
    }

    async fn replace(&self, db: &Client, row: Option<&[u8]>, may_be_absent: bool, copies: &[Vec<u8>]) -> Result<()> {
        let write = || async {
            let mut txn = db.begin().await?;
            let found = txn.lock([KEY]).await?.remove(0).map(|row| Marker::parse(&row)).transpose()?;
            let is_own = found.map_or(may_be_absent, |found| found.owner == self.owner);
            ensure!(is_own, "another restore into this cluster has taken over");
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
    async fn take_over(&self, db: &Client, owner: Timestamp) -> Result<Marker> {
        let take = || async {
            let mut txn = db.begin().await?;
            let found =
                Marker::parse(&txn.lock([KEY]).await?.remove(0).context("another command has just finished it")?)?;
            ensure!((found.backup, found.until) == (self.backup, self.until), "{found}");
            let taken = Marker { owner, ..found };
            txn.put(KEY, serde_json::to_vec(&taken)?);
            commit(txn).await.map(|()| taken)
        };
        Outage::Fail.repeat(take).await
    }
}

/// The key of each shard's copy: the first that is on that shard. So a split only adds keys.
fn copies(db: &Client) -> Vec<Vec<u8>> {
    let (map, mut first) = (db.map(), BTreeMap::new());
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
