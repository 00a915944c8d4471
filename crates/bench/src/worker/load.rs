//! Loads rows in transactions of one shard each, which commit in a single round. Past orders go through a loader.

use crate::messages::MAX_LOAD_ROWS;
use crate::retry::patiently;
use crate::rows::{OPENING_BALANCE, Table, padded};
use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use leasehold::{Client, Key, Value};
use rand::{SeedableRng, rngs::SmallRng, seq::SliceRandom};
use std::ops::Range;

const VALUE_BYTES: Range<usize> = size_of::<i64>()..4_096;
const SHARDS_AT_ONCE: usize = 4;

pub async fn load(db: &Client, table: Table, rows: Range<u64>, bytes: usize, seed: u64) -> Result<()> {
    ensure!(
        rows.end.saturating_sub(rows.start) <= MAX_LOAD_ROWS && VALUE_BYTES.contains(&bytes),
        "a load is out of bounds"
    );
    let (map, seed) = (db.map(), seed ^ (table as u64) << 56);
    if matches!(table, Table::PastOrders) {
        let mut loader = db.loader();
        for row in rows {
            loader.put(table.key(row), value(row, bytes, seed)).await?;
            tokio::task::consume_budget().await;
        }
        return Ok(loader.flush().await?);
    }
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
        txn.put(key, value(*row, bytes, seed));
    }
    txn.commit().await.map(drop)
}

fn value(row: u64, bytes: usize, seed: u64) -> Value {
    padded(OPENING_BALANCE, bytes, &mut SmallRng::seed_from_u64(seed ^ row))
}
