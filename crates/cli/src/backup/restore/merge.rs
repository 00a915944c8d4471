//! Adds a moment's rows to a cluster that may have others, from this process.
//!
//! Invariant: no key is written that the moment lacks. So the cluster's other rows stay, and a restore that was interrupted
//! leaves nothing that its repeat would not.

use super::source::Source;
use super::wanted::Wanted;
use crate::backup::Progress;
use anyhow::{Result, ensure};
use futures_util::TryStreamExt;
use leasehold::Client;
use std::collections::HashSet;
use xxhash_rust::xxh3::xxh3_128;

/// The hashes of this many deleted keys take 1 GiB. With more, the keys are restored in several passes.
const DELETES_PER_PASS: u64 = 50_000_000;
/// Rows that are read from the cluster at once.
const ROWS_PER_READ: usize = 256;

pub async fn restore(db: &Client, source: &Source, wanted: &Wanted, rate: Option<u64>) -> Result<()> {
    let (mut loader, mut read, mut progress) = (db.loader().rate_limit(rate), 0, Progress::start());
    for pass in Pass::all(source) {
        let (deleted, mut chunks) = (pass.deleted(source).await?, source.read_all()?);
        while let Some(chunk) = chunks.try_next().await? {
            for row in chunk.rows()? {
                let hash = xxh3_128(row.key);
                if row.value.is_some() && pass.has(hash) && !deleted.contains(&hash) && wanted.has(row.key) {
                    loader.write(row).await?;
                }
            }
            read += chunk.body.len();
            progress.note(|| format!("{} MB restored", read / 1_000_000));
        }
    }
    Ok(loader.flush().await?)
}

/// A continuous backup's end moves on. So this fails if the cluster has a row as the backup once had it, which is deleted by now.
pub async fn expect_no_leftovers(db: &Client, source: &Source) -> Result<()> {
    for pass in Pass::all(source).filter(|_| source.deletes() > 0) {
        let (deleted, mut chunks) = (pass.deleted(source).await?, source.read_all()?);
        while let Some(chunk) = chunks.try_next().await? {
            let mut rows = chunk.rows()?;
            rows.retain(|row| row.value.is_some() && deleted.contains(&xxh3_128(row.key)));
            for rows in rows.chunks(ROWS_PER_READ) {
                let found = db.snapshot().await?.batch_get(rows.iter().map(|row| row.key)).await?;
                for (row, found) in rows.iter().zip(found) {
                    ensure!(
                        found.as_deref() != row.value,
                        "nothing was written: the cluster has {:?} as the folder had it before it was deleted, as an \
                         earlier restore would leave it. To finish that restore, add the --until that it printed. \
                         To let such rows stay, add --until {}",
                        String::from_utf8_lossy(row.key),
                        source.until
                    );
                }
            }
        }
    }
    Ok(())
}

/// A share of the keys, by their hashes.
struct Pass {
    index: u64,
    of: u64,
}

impl Pass {
    fn all(source: &Source) -> impl Iterator<Item = Pass> {
        let of = source.deletes() / DELETES_PER_PASS + 1;
        (0..of).map(move |index| Pass { index, of })
    }

    fn has(&self, hash: u128) -> bool {
        hash as u64 % self.of == self.index
    }

    /// The hashes of its keys whose last write is a delete.
    async fn deleted(&self, source: &Source) -> Result<HashSet<u128>> {
        let (mut deleted, mut chunks, has_any) = (HashSet::new(), source.read_changes()?, source.deletes() > 0);
        while has_any && let Some(chunk) = chunks.try_next().await? {
            for row in chunk.rows()? {
                let hash = xxh3_128(row.key);
                match row.value {
                    Some(_) => _ = deleted.remove(&hash),
                    None => deleted.extend(Some(hash).filter(|&it| self.has(it))),
                }
            }
        }
        Ok(deleted)
    }
}
