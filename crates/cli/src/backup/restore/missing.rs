//! `restore --shard` without `--overwrite`.
//!
//! Invariant: a row is written only under a lock that found it absent. So it replaces nothing, however late it lands.

use super::marker::commit;
use super::merge;
use super::source::Source;
use super::wanted::Wanted;
use crate::backup::patience::{Outage, PATIENCE};
use anyhow::Result;
use leasehold::{Client, Expect, Loader, Transaction};
use leasehold_proto::PackedRow;
use std::collections::HashSet;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

/// An application may wait for a batch's locks.
const BATCH_BYTES: usize = 128 << 10;
const BATCHES_AT_ONCE: usize = 8;

pub async fn restore(db: &Client, source: &Source, wanted: &Wanted, bytes_per_sec: Option<u64>) -> Result<()> {
    let (rows, count, writing) = Default::default();
    let mut batches = Batches { db, bytes_per_sec, due: Instant::now(), rows, count, writing };
    merge::each_row(source, wanted, async |row| batches.add(row).await).await?;
    batches.send(0).await
}

struct Batches<'a> {
    db: &'a Client,
    bytes_per_sec: Option<u64>,
    /// When the next may go.
    due: Instant,
    /// Of the next, packed.
    rows: Vec<u8>,
    count: usize,
    writing: JoinSet<Result<()>>,
}

impl Batches<'_> {
    async fn add(&mut self, row: PackedRow<'_>) -> Result<()> {
        row.append_to(&mut self.rows);
        self.count += 1;
        if self.paced_bytes() >= BATCH_BYTES { self.send(BATCHES_AT_ONCE - 1).await } else { Ok(()) }
    }

    fn paced_bytes(&self) -> usize {
        Loader::paced_bytes(self.count, self.rows.len())
    }

    /// Returns once no more than `most_left` are on their way.
    async fn send(&mut self, most_left: usize) -> Result<()> {
        let secs = self.bytes_per_sec.map_or(0.0, |rate| self.paced_bytes() as f64 / rate as f64);
        let turn = self.due.max(Instant::now());
        sleep_until(turn).await;
        (self.due, self.count) = (turn + Duration::from_secs_f64(secs), 0);
        let (db, rows) = (self.db.clone(), std::mem::take(&mut self.rows));
        if !rows.is_empty() {
            self.writing.spawn(async move { write(&db, &Vec::from_iter(PackedRow::all_in(&rows))).await });
        }
        while self.writing.len() > most_left {
            self.writing.join_next().await.expect("it is not empty")??;
        }
        Ok(())
    }
}

/// A row that is absent and locked waits by itself, so that the others' locks are not kept meanwhile.
async fn write(db: &Client, rows: &[PackedRow<'_>]) -> Result<()> {
    let left = Outage::Fail.repeat(|| write_free(db, rows)).await?;
    if left.is_empty() {
        return Ok(());
    }
    let keys = Vec::from_iter(left.iter().map(|row| row.key.to_vec()));
    let found = Outage::Fail.repeat(|| async { Ok(db.snapshot().await?.batch_get(keys.clone()).await?) }).await?;
    for (row, found) in left.into_iter().zip(found) {
        if found.is_none() {
            Outage::Fail.repeat(|| write_held(db, row)).await?;
        }
    }
    Ok(())
}

/// Returns the rows that are there already, or that somebody holds.
async fn write_free<'a>(db: &Client, rows: &[PackedRow<'a>]) -> Result<Vec<PackedRow<'a>>> {
    let (mut txn, absent) =
        (db.begin().await?, Vec::from_iter(rows.iter().map(|row| (row.key.to_vec(), Expect::Absent))));
    let taken: HashSet<_> = txn.skip_locked(absent, rows.len()).await?.into_iter().map(|(key, _)| key).collect();
    let (free, left): (Vec<_>, _) = rows.iter().partition(|row| taken.contains(row.key));
    free.into_iter().for_each(|row| put(&mut txn, row));
    commit(txn).await.map(|()| left)
}

async fn write_held(db: &Client, row: PackedRow<'_>) -> Result<()> {
    let mut txn = db.begin().await?;
    if txn.lock([row.key]).wait(PATIENCE).await?[0].is_none() {
        put(&mut txn, row);
    }
    commit(txn).await
}

fn put(txn: &mut Transaction, PackedRow { key, value, ttl }: PackedRow) {
    let value = value.expect("a moment's rows have values");
    match ttl {
        Some(ttl) => txn.put_with_ttl(key, value, Duration::from_secs(ttl.get().into())),
        None => txn.put(key, value),
    }
}
