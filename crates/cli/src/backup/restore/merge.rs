//! Adds a moment's rows to a cluster that may have others, from this process.
//!
//! Invariant: a key is written once, with the value that it had at the moment, and not at all if the moment lacks it. So the
//! cluster's other rows stay, nobody sees an older version, and an interrupted restore leaves nothing that its repeat would not.
//!
//! It first counts each key's writes in the commits. Then it reads the base and the commits, and knows the last when it comes.

use super::source::Source;
use super::task::may_be_published;
use super::wanted::Wanted;
use crate::backup::Progress;
use anyhow::{Context, Result, bail};
use futures_util::TryStreamExt;
use leasehold::Client;
use leasehold_proto::{PackedRow, Timestamp};
use std::collections::HashMap;
use std::ops::RangeInclusive;
use xxhash_rust::xxh3::xxh3_128;

/// So many keys take 1.1 GB. If the commits write more, the keys are restored in several passes.
const KEYS_PER_PASS: usize = 29_000_000;
/// Rows that are read from the cluster at once.
const ROWS_PER_READ: usize = 256;

pub async fn restore(
    db: &Client,
    source: &Source,
    wanted: &Wanted,
    closed_by: Option<Timestamp>,
    rate: Option<u64>,
) -> Result<()> {
    let mut loader = db.loader().rate_limit(rate).closed_by(closed_by);
    each_row(source, wanted, async |row| Ok(loader.write(row).await?)).await?;
    Ok(loader.flush().await?)
}

/// Hands each wanted row of the moment to `write`, once.
pub async fn each_row(
    source: &Source,
    wanted: &Wanted,
    mut write: impl AsyncFnMut(PackedRow<'_>) -> Result<()>,
) -> Result<()> {
    let (mut rest, mut read, mut progress) = (Some(0), 0, Progress::start());
    while let Some(first) = rest {
        let (mut pass, mut chunks) = (Pass::count(source, wanted, first).await?, source.read_all()?);
        while let Some(chunk) = chunks.try_next().await? {
            for row in chunk.rows()? {
                if wanted.has(row.key)
                    && pass.is_last(row.key, chunk.is_base)
                    && row.value.is_some()
                    && !may_be_published(row.ttl)
                {
                    write(row).await?;
                }
            }
            read += chunk.body.len();
            progress.note(|| format!("{} MB restored", read / 1_000_000));
        }
        rest = pass.rest();
    }
    Ok(())
}

/// A continuous backup's end moves on. So this fails if the cluster has a row as the backup once had it, which is deleted by now.
pub async fn expect_no_leftovers(db: &Client, source: &Source, wanted: &Wanted) -> Result<()> {
    let advice = format!("To let such rows stay, add --until {}", source.until);
    let cannot = || format!("nothing was written: cannot look for rows that an earlier restore has left. {advice}");
    let Some(key) = find_leftover(db, source, wanted).await.with_context(cannot)? else { return Ok(()) };
    bail!(
        "nothing was written: the cluster has {key:?} as the folder had it before it was deleted, as an earlier restore \
         would leave it. To finish that restore, add the --until that it printed. {advice}"
    )
}

async fn find_leftover(db: &Client, source: &Source, wanted: &Wanted) -> Result<Option<String>> {
    let mut rest = (source.deletes() > 0).then_some(0);
    while let Some(first) = rest {
        let (pass, mut chunks) = (Pass::count(source, wanted, first).await?, source.read_all()?);
        while let Some(chunk) = chunks.try_next().await? {
            let mut rows = chunk.rows()?;
            rows.retain(|row| row.value.is_some() && !may_be_published(row.ttl) && pass.is_deleted(row.key));
            for rows in rows.chunks(ROWS_PER_READ) {
                let found = db.snapshot().await?.batch_get(rows.iter().map(|row| row.key)).await?;
                if let Some((row, _)) = rows.iter().zip(found).find(|(row, found)| found.as_deref() == row.value) {
                    return Ok(Some(String::from_utf8_lossy(row.key).into()));
                }
            }
        }
        rest = pass.rest();
    }
    Ok(None)
}

/// What the commits do to a share of the keys, which gets smaller whenever they would not fit.
struct Pass {
    /// Of the first halves of the keys' hashes.
    share: RangeInclusive<u64>,
    written: HashMap<[u64; 2], Writes>,
    most_keys: usize,
}

#[derive(Default)]
struct Writes {
    to_come: u64,
    last_deletes: bool,
}

fn hash(key: &[u8]) -> [u64; 2] {
    let hash = xxh3_128(key);
    [hash as u64, (hash >> 64) as u64]
}

impl Pass {
    fn new(first: u64, most_keys: usize) -> Pass {
        Pass { share: first..=u64::MAX, written: HashMap::new(), most_keys }
    }

    async fn count(source: &Source, wanted: &Wanted, first: u64) -> Result<Pass> {
        let (mut pass, mut chunks) = (Pass::new(first, KEYS_PER_PASS), source.read_changes()?);
        while let Some(chunk) = chunks.try_next().await? {
            chunk.rows()?.into_iter().filter(|row| wanted.has(row.key)).for_each(|row| pass.note(row));
        }
        Ok(pass)
    }

    fn note(&mut self, row: PackedRow) {
        let hash = hash(row.key);
        if self.share.contains(&hash[0]) {
            let writes = self.written.entry(hash).or_default();
            *writes =
                Writes { to_come: writes.to_come + 1, last_deletes: row.value.is_none() || may_be_published(row.ttl) };
        }
        while self.written.len() > self.most_keys {
            self.share = *self.share.start()..=self.share.start().midpoint(*self.share.end());
            // A new table, since one with so many gaps would double when it fills up again.
            self.written = self.written.drain().filter(|(hash, _)| self.share.contains(&hash[0])).collect();
        }
    }

    /// To be asked of each version in turn. None is the last if the key is for another pass.
    fn is_last(&mut self, key: &[u8], is_of_base: bool) -> bool {
        let hash = hash(key);
        let Some(writes) = self.written.get_mut(&hash) else { return self.share.contains(&hash[0]) };
        writes.to_come -= u64::from(!is_of_base);
        writes.to_come == 0
    }

    fn is_deleted(&self, key: &[u8]) -> bool {
        self.written.get(&hash(key)).is_some_and(|writes| writes.last_deletes)
    }

    /// Where the next pass begins.
    fn rest(&self) -> Option<u64> {
        self.share.end().checked_add(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng};
    use std::collections::BTreeMap;

    #[test]
    fn passes_that_follow_each_other_give_only_each_keys_last_version_in_bounded_memory() {
        let mut rng = SmallRng::seed_from_u64(1);
        let keys = (0..300).chain((0..2_000).map(|_| rng.random_range(100..400u32)));
        let versions = Vec::from_iter(keys.map(u32::to_be_bytes).zip(0..));
        let (mut rest, mut found, mut passes) = (Some(0), Vec::new(), 0);
        while let Some(first) = rest {
            let mut pass = Pass::new(first, 40);
            for (key, _) in &versions[300..] {
                pass.note(PackedRow::new(key, None));
                assert!(pass.written.len() <= 40);
            }
            found.extend(versions.iter().copied().filter(|(key, at)| pass.is_last(key, *at < 300)));
            (rest, passes) = (pass.rest(), passes + 1);
        }
        found.sort();
        assert!(passes > 5 && BTreeMap::from_iter(versions).into_iter().eq(found));
    }
}
