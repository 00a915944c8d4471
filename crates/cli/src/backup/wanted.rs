//! Which of a backup's rows `restore --shard` writes.

use super::save::{Outage, each_page};
use anyhow::{Result, ensure};
use leasehold::{Client, Portion};
use leasehold_proto::{ClusterMap, GroupId};
use std::collections::HashSet;
use xxhash_rust::xxh3::xxh3_128;

pub struct Wanted {
    map: ClusterMap,
    shard: Option<GroupId>,
    /// The hashes of the keys that it has already. Those rows are newer than the backup's.
    kept: HashSet<u128>,
}

impl Wanted {
    /// Every row, without a `shard`.
    pub async fn find(db: &Client, shard: Option<GroupId>, overwrite: bool) -> Result<Wanted> {
        let (map, mut kept) = (ClusterMap::clone(&db.map()), HashSet::new());
        ensure!(shard.is_none_or(|it| it < map.layout), "--shard: the cluster's shards are 0 to {}", map.layout - 1);
        if let Some(shard) = shard.filter(|_| !overwrite) {
            let (snapshot, portion) = (db.snapshot().await?, Portion { shard, layout: map.layout });
            each_page(db, vec![portion], snapshot.timestamp(), &[], Outage::Fail, |rows| {
                kept.extend(rows.iter().map(|(key, _)| xxh3_128(key)));
                Ok(())
            })
            .await?;
        }
        Ok(Wanted { map, shard, kept })
    }

    pub fn has(&self, key: &[u8]) -> bool {
        self.shard.is_none_or(|shard| self.map.shard_of(key) == shard && !self.kept.contains(&xxh3_128(key)))
    }
}
