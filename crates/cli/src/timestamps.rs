//! Timestamps as commands take and print them.

use anyhow::{Result, anyhow};
use leasehold::{Client, ClusterTimestamp, Error, Timestamp};

pub const AFTER_A_RESTORE: &str = "From now on, a watch or a snapshot takes a timestamp only together with its cluster, as in \
                                   TIMESTAMP@CLUSTER. Cursors have that already.";

/// `None` if the text is not meant as `TIMESTAMP@CLUSTER`.
pub fn with_cluster(text: &str) -> Option<Result<ClusterTimestamp>> {
    // Either part, or the whole, may have the quotes that `jq` prints.
    text.contains('@').then(|| Ok(text.replace('"', "").parse()?))
}

fn is_restored(db: &Client) -> bool {
    db.map().restored.0.at != Timestamp::NONE
}

/// One of this cluster's, as `--at` and `--from` take it.
pub fn spell(db: &Client, at: Timestamp) -> String {
    if is_restored(db) { db.with_cluster(at).to_string() } else { at.to_string() }
}

/// Says what to pass instead, if a restore is why this bare timestamp is too old.
pub fn advice(db: &Client, at: Timestamp) -> Option<anyhow::Error> {
    is_restored(db).then(|| {
        anyhow!(Error::TooOld).context(format!(
            "this cluster was restored from another, and {at} may be a timestamp of either. Only if this one has issued it, \
             pass {}",
            db.with_cluster(at)
        ))
    })
}
