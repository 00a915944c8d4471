//! Compares each base of a continuous backup with the one before it and the commits between them.
//!
//! A base is read from the shards' tables and the commits from the feed, so the two share no code.

use super::recorded::spell;
use anyhow::{Result, bail};
use leasehold_backup::{Archive, Contents, Plan, rows, writes};
use std::collections::BTreeMap;
use std::num::NonZeroU32;

/// Two ways to the rows of each base but the first: by replay, and from that base.
pub fn pairs(contents: &Contents) -> Vec<[Plan<'_>; 2]> {
    let pair = |base: Plan| {
        let mut plans = Vec::from_iter(contents.plans(base.base.summary.timestamp));
        let read = plans.pop()?;
        Some([plans.pop()?, read])
    };
    contents.plans(contents.through()).filter_map(pair).collect()
}

/// Returns how many bases it has compared.
pub async fn compare(contents: &Contents) -> Result<usize> {
    let pairs = pairs(contents);
    for [replayed, read] in &pairs {
        let at = read.until;
        let (replayed, read) = (all_rows(&contents.archive, replayed).await?, all_rows(&contents.archive, read).await?);
        if let Some(key) = replayed.keys().chain(read.keys()).find(|&key| replayed.get(key) != read.get(key)) {
            bail!("the backup's base at {at} differs from its commits, at the key {}", spell(key));
        }
    }
    Ok(pairs.len())
}

pub async fn all_rows(archive: &Archive, plan: &Plan<'_>) -> Result<BTreeMap<Vec<u8>, (Vec<u8>, Option<NonZeroU32>)>> {
    let mut all = BTreeMap::new();
    for part in &plan.base.parts {
        for row in rows(&archive.read(&part.part).await?) {
            let (key, value, ttl) = row?;
            all.insert(key.to_vec(), (value.to_vec(), ttl));
        }
    }
    for part in &plan.changes {
        for write in writes(&archive.read(&part.part).await?) {
            match write? {
                (at, ..) if at <= plan.base.summary.timestamp || at > plan.until => None,
                (_, key, Some(value), ttl) => all.insert(key.to_vec(), (value.to_vec(), ttl)),
                (_, key, None, _) => all.remove(key),
            };
        }
    }
    Ok(all)
}
