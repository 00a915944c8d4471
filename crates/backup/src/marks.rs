//! How far the commits in S3 are known to go.
//!
//! Invariant: a mark names only an entry that is durable. So a journal that ends before one is damaged.
//!
//! In a folder the manifest says that after each sync. A bucket may keep every version of an object, and allow only so many. So
//! there the manifest is seldom replaced, and each sync that has commits adds an object under a new name.

use crate::{Archive, Followed, Position, Store};
use anyhow::Result;
use leasehold_proto::Timestamp;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Mark {
    pub entries: u64,
    pub through: Timestamp,
}

fn stem(journal: &str, entries: u64) -> String {
    format!("{journal}/ends/{entries:010}")
}

impl Archive {
    /// After a sync that had commits. It is needed only where the manifest [is not replaced](crate::Manifest::refresh).
    pub async fn mark(&self, Followed { generation, end, cursor }: Followed) -> Result<()> {
        let name = format!("{}-{}", stem(&generation.changes(), end.offset), cursor.complete_through().0);
        match &self.store {
            // An empty object would pass for a folder.
            Store::Bucket(bucket) if bucket.is_s3() => bucket.put(&name, vec!["\n".into()]).await,
            _ => Ok(()),
        }
    }

    /// Ask before the journal is read, since that may be growing.
    pub(crate) async fn last_mark(&self, journal: &str, from: Position) -> Result<Mark> {
        let Store::Bucket(bucket) = &self.store else { return Ok(Mark::default()) };
        let listed = bucket.list(&format!("{journal}/ends"), Some(&stem(journal, from.offset))).await?;
        let parse = |name: &String| {
            let (entries, through) = name.rsplit('/').next()?.split_once('-')?;
            Some(Mark { entries: entries.parse().ok()?, through: Timestamp(through.parse().ok()?) })
        };
        Ok(listed.keys().filter_map(parse).max().unwrap_or_default())
    }
}
