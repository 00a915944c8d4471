//! Loads rows in transactions of one shard each, which commit in a single round.

use crate::retry::patiently;
use crate::rows::{OPENING_BALANCE, Table, padded};
use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use leasehold::{Client, Key};
use rand::{SeedableRng, rngs::SmallRng, seq::SliceRandom};
use std::ops::Range;

const MAX_ROWS: u64 = 1 << 20;
const VALUE_BYTES: Range<usize> = size_of::<i64>()..4_096;
const SHARDS_AT_ONCE: usize = 4;

pub async fn load(db: &Client, table: Table, rows: Range<u64>, bytes: usize, seed: u64) -> Result<()> {
    ensure!(rows.end.saturating_sub(rows.start) <= MAX_ROWS && VALUE_BYTES.contains(&bytes), "a load is out of bounds");
    let (map, seed) = (db.map(), seed ^ (table as u64) << 56);
    let mut batches = vec![Vec::new(); map.shards.len()];
    for row in rows.clone() {
        let key = table.key(row);
        batches[map.shard_of(&key) as usize].push((row, key));
    }
    batches.retain(|batch| !batch.is_empty());
    batches.shuffle(&mut SmallRng::seed_from_u64(rows.start));
    let write = |batch: Vec<(u64, Key)>| async move { patiently(|| write(db, &batch, bytes, seed)).await };
    Ok(stream::iter(batches).map(write).buffer_unordered(SHARDS_AT_ONCE).try_collect().await?)
}

async fn write(db: &Client, batch: &[(u64, Key)], bytes: usize, seed: u64) -> leasehold::Result<()> {
    let mut txn = db.begin().await?;
    for (row, key) in batch {
        txn.put(key, padded(OPENING_BALANCE, bytes, &mut SmallRng::seed_from_u64(seed ^ row)));
    }
    txn.commit().await.map(drop)
}
