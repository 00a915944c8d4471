//! Which of a backup's rows `restore --shard` writes.

use super::task::may_be_published;
use crate::backup::patience::Outage;
use anyhow::Result;
use leasehold::{Called, Client, Error, Key, Portion};
use leasehold_backup::restore::shard::Missing;
use leasehold_proto::{ClusterMap, Order, Request, Response, Scan};
use std::collections::HashSet;
use xxhash_rust::xxh3::xxh3_128;

pub struct Wanted {
    map: ClusterMap,
    portion: Option<Portion>,
    missing: Option<Missing>,
    /// The hashes of the keys that it had at the start. None is written, even if an application deletes it meanwhile.
    /// A row that may be a published one is not among them, and is judged under its lock.
    kept: HashSet<u128>,
}

impl Wanted {
    /// Every row, without a `portion`. All of its rows, without `missing`.
    pub async fn find(db: &Client, portion: Option<Portion>, missing: Option<Missing>) -> Result<Wanted> {
        let (map, mut kept) = (ClusterMap::clone(&db.map()), HashSet::new());
        if let Some((portion, missing)) = portion.zip(missing.as_ref()) {
            let (snapshot, mut unread) = (db.snapshot().await?, vec![(portion, Key::new())]);
            while let Some((portion, start)) = unread.pop() {
                let scan = Scan { at: snapshot.timestamp(), start, end: None, limit: 2_000, order: Order::Ascending };
                let read = || async {
                    match db.call_portion(portion, Request::Scan(scan.clone())).await? {
                        Called::Divided(heirs) => {
                            Ok((Vec::new(), heirs.into_iter().map(|it| (it, scan.start.clone())).collect()))
                        }
                        Called::Answered(response) => match *response {
                            Response::Rows { mut rows, ttls, resume, .. } => {
                                for &(row, _) in ttls.iter().rev().filter(|&&(_, ttl)| may_be_published(Some(ttl))) {
                                    rows.swap_remove(row as usize);
                                }
                                Ok((rows, Vec::from_iter(resume.map(|it| (portion, it)))))
                            }
                            refusal => Err(Error::from(refusal).into()),
                        },
                    }
                };
                let (rows, rest) = Outage::Fail.repeat(read).await?;
                kept.extend(rows.iter().filter(|(key, _)| missing.may_have(key)).map(|(key, _)| xxh3_128(key)));
                unread.extend(rest);
            }
        }
        Ok(Wanted { map, portion, missing, kept })
    }

    pub fn has(&self, key: &[u8]) -> bool {
        self.portion.is_none_or(|it| self.map.owner(key, it.layout) == it.shard)
            && self.missing.as_ref().is_none_or(|it| it.may_have(key) && !self.kept.contains(&xxh3_128(key)))
    }
}
