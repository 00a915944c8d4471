//! Tries a service out before a backup is written to it.
//!
//! Invariant: a backup begins only where a write's condition has been seen to hold and to fail.
//!
//! Conditions are all that keeps two writers apart, and some services ignore them without a word. The trial uses an object of
//! its own, so it can harm no backup, and two that start together do not meet.

use crate::bucket::Bucket;
use crate::{Refused, Store};
use anyhow::{Result, anyhow, ensure};

const PREFIX: &str = "leasehold-probe-";

/// A run that was killed, or may not delete, leaves its own behind.
pub(crate) fn is_probe(name: &str) -> bool {
    name.starts_with(PREFIX)
}

impl Store {
    /// Fails unless this process can write, read, list and rely on conditions. Only an outage is worth repeating it for.
    pub async fn probe(&self) -> Result<()> {
        match self {
            Store::Bucket(bucket) if bucket.is_s3() => {
                probe(bucket).await.map_err(|error| if error.is::<Refused>() { anyhow!("{error}") } else { error })
            }
            _ => Ok(()),
        }
    }
}

async fn probe(bucket: &Bucket) -> Result<()> {
    let name = format!("{PREFIX}{:016x}", rand::random::<u64>());
    bucket.create(&name, "first".into()).await?;
    let tried = try_out(bucket, &name).await;
    _ = bucket.delete(vec![name]).await;
    tried
}

async fn try_out(bucket: &Bucket, name: &str) -> Result<()> {
    // Listing takes a permission of its own.
    bucket.has_data_in(name).await?;
    let ignores = |header| format!("the service ignores the condition {header}, which keeps two backups apart");
    ensure!(!bucket.create(name, "second".into()).await?, ignores("If-None-Match"));
    let stale = format!("\"{:032x}\"", 1);
    ensure!(!bucket.put_if_match(name, Some(stale), "third".into()).await?, ignores("If-Match"));
    // A write whose answer was lost is repeated and refused, but then it has been made.
    let replace = || bucket.swap(name, |found| Ok(found != b"last"), "last".into());
    match replace().await {
        Err(error) if error.is::<Refused>() => replace().await,
        outcome => outcome,
    }
}
