//! Which of a backup's rows `restore --shard` writes.

use crate::backup::patience::Outage;
use anyhow::Result;
use leasehold::{Called, Client, Error, Key, Portion};
use leasehold_proto::{ClusterMap, GroupId, Order, Request, Response, Scan};
use std::collections::HashSet;
use xxhash_rust::xxh3::xxh3_128;

pub struct Wanted {
    map: ClusterMap,
    shard: Option<GroupId>,
    /// The hashes of the keys that it had at the start. None is written, even if an application deletes it meanwhile.
    kept: HashSet<u128>,
}

impl Wanted {
    /// Every row, without a `shard`.
    pub async fn find(db: &Client, shard: Option<GroupId>, overwrite: bool) -> Result<Wanted> {
        let (map, mut kept) = (ClusterMap::clone(&db.map()), HashSet::new());
        if let Some(shard) = shard.filter(|_| !overwrite) {
            let (snapshot, mut unread) =
                (db.snapshot().await?, vec![(Portion { shard, layout: map.layout }, Key::new())]);
            while let Some((portion, start)) = unread.pop() {
                let scan = Scan { at: snapshot.timestamp(), start, end: None, limit: 2_000, order: Order::Ascending };
                let read = || async {
                    match db.call_portion(portion, Request::Scan(scan.clone())).await? {
                        Called::Divided(heirs) => {
                            Ok((Vec::new(), heirs.into_iter().map(|it| (it, scan.start.clone())).collect()))
                        }
                        Called::Answered(response) => match *response {
                            Response::Rows { rows, resume, .. } => {
                                Ok((rows, Vec::from_iter(resume.map(|it| (portion, it)))))
                            }
                            refusal => Err(Error::from(refusal).into()),
                        },
                    }
                };
                let (rows, rest) = Outage::Fail.repeat(read).await?;
                kept.extend(rows.iter().map(|(key, _)| xxh3_128(key)));
                unread.extend(rest);
            }
        }
        Ok(Wanted { map, shard, kept })
    }

    pub fn has(&self, key: &[u8]) -> bool {
        self.shard.is_none_or(|shard| self.map.shard_of(key) == shard && !self.kept.contains(&xxh3_128(key)))
    }
}
