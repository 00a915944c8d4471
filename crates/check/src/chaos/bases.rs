//! Compares each base of a continuous backup with the one before it and the commits between them.
//!
//! A base is read from the shards' tables and the commits from the feed, so the two share no code.

use anyhow::Result;
use leasehold::Timestamp;
use leasehold_backup::{Archive, Contents, Plan, rows, writes};
use std::collections::BTreeMap;
use std::num::NonZeroU32;

/// The timestamp of each base that differs, and a key at which it does.
pub async fn differences(contents: &Contents) -> Result<Vec<(Timestamp, Vec<u8>)>> {
    let mut found = Vec::new();
    for at in contents.plans(contents.through()).map(|plan| plan.base.summary.timestamp) {
        let [.., replayed, read] = &Vec::from_iter(contents.plans(at))[..] else { continue };
        let (replayed, read) = (all_rows(&contents.archive, replayed).await?, all_rows(&contents.archive, read).await?);
        let key = replayed.keys().chain(read.keys()).find(|&key| replayed.get(key) != read.get(key));
        found.extend(key.map(|key| (at, key.clone())));
    }
    Ok(found)
}

async fn all_rows(archive: &Archive, plan: &Plan<'_>) -> Result<BTreeMap<Vec<u8>, (Vec<u8>, Option<NonZeroU32>)>> {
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
