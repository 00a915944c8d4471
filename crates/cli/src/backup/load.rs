//! Writes rows to all of a cluster's shards side by side.
//!
//! Invariant: once [`Loader::finish`] returns, every row is written and no write can still land.
//!
//! Rows go in through ordinary transactions, so the shard count does not matter, and writing a batch twice is harmless.
//! Each batch is for one shard and fits one request, so it commits in one round, with no lock and no prewrite.

use anyhow::{Result, ensure};
use leasehold::{Client, Error};
use leasehold_proto::limits::{CHUNK_BYTES, ROW_BYTES};
use std::time::{Duration, Instant};
use tokio::task::JoinSet;

/// So that a shard has the next batch at hand while it replicates one.
const BATCHES_PER_SHARD: usize = 4;
const MAX_BATCHES: usize = 512;
/// How long the cluster may refuse a batch before the restore gives up.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Default)]
struct Batch {
    /// The keys and values, end to end, so that the one thread that reads the backup allocates nothing for a row.
    bytes: Vec<u8>,
    lengths: Vec<(usize, usize)>,
}

impl Batch {
    fn weight(&self) -> usize {
        self.bytes.len() + self.lengths.len() * ROW_BYTES
    }

    fn push(&mut self, key: &[u8], value: &[u8]) {
        self.bytes.reserve(CHUNK_BYTES.saturating_sub(self.bytes.len()));
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
        self.lengths.push((key.len(), value.len()));
    }

    fn rows(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut rest = &self.bytes[..];
        let mut take = move |length| rest.split_off(..length).expect("the lengths add up");
        self.lengths.iter().map(move |&(key, value)| (take(key), take(value)))
    }
}

pub struct Loader {
    db: Client,
    filling: Vec<Batch>,
    writing: JoinSet<Result<()>>,
}

impl Loader {
    pub fn new(db: &Client) -> Loader {
        Loader { db: db.clone(), filling: Vec::new(), writing: JoinSet::new() }
    }

    /// No key may come twice, since batches land in any order.
    pub async fn write(&mut self, rows: impl IntoIterator<Item = (&[u8], &[u8])>) -> Result<()> {
        let map = self.db.map();
        self.filling.resize(map.shards.len(), Batch::default());
        for (key, value) in rows {
            let (shard, weight) = (map.shard_of(key) as usize, key.len() + value.len() + ROW_BYTES);
            if self.filling[shard].weight() + weight > CHUNK_BYTES {
                self.send(shard).await?;
            }
            self.filling[shard].push(key, value);
        }
        Ok(())
    }

    pub async fn finish(mut self) -> Result<()> {
        for shard in 0..self.filling.len() {
            self.send(shard).await?;
        }
        self.wait_until_under(1).await
    }

    async fn send(&mut self, shard: usize) -> Result<()> {
        self.wait_until_under(MAX_BATCHES.min(BATCHES_PER_SHARD * self.filling.len())).await?;
        let batch = std::mem::take(&mut self.filling[shard]);
        if !batch.lengths.is_empty() {
            self.writing.spawn(commit(self.db.clone(), batch));
        }
        Ok(())
    }

    async fn wait_until_under(&mut self, batches: usize) -> Result<()> {
        while self.writing.len() >= batches
            && let Some(written) = self.writing.join_next().await
        {
            written??;
        }
        Ok(())
    }
}

async fn commit(db: Client, batch: Batch) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let mut txn = db.begin().await?;
        batch.rows().for_each(|(key, value)| txn.put(key, value));
        let Err(error) = txn.commit().await else { return Ok(()) };
        if let Error::Unknown { token } = error {
            // Left undecided, it could land after the restore has ended.
            db.settle(token).await?;
        }
        ensure!((error.is_transient() || matches!(error, Error::Unknown { .. })) && Instant::now() < deadline, error);
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
