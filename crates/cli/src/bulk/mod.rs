//! `import` and `delete --prefix`, and what they share with `restore`.

mod backslashes;
pub mod delete;
pub mod import;

use crate::backup::patience::Outage;
use anyhow::Result;
use leasehold::{Client, Error, Key, Pages, Range, Value};
use std::time::Duration;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

/// Beside applications. Each byte reaches three nodes.
const LIVE_BYTES_PER_SEC_AND_NODE: u64 = 4 << 20;
const PAGE_ROWS: usize = 4_000;

pub async fn is_empty(db: &Client) -> Result<bool> {
    Ok(!has_more_rows_than(db, 0).await?)
}

pub async fn has_more_rows_than(db: &Client, count: usize) -> Result<bool> {
    let look = || async {
        match db.snapshot().await?.scan(.., count + 1).await {
            // Any number of rows may have been lost there.
            Err(leasehold::Error::Damaged { .. }) => Ok(true),
            rows => Ok(rows?.len() > count),
        }
    };
    Outage::Fail.repeat(look).await
}

/// In bytes a second. A cluster that has rows may have users, whose latency comes first.
pub fn rate(db: &Client, asked_mib: Option<u64>, is_empty: bool) -> Option<u64> {
    let gentle = LIVE_BYTES_PER_SEC_AND_NODE * db.map().nodes.len() as u64;
    asked_mib.map(|mib| mib << 20).or((!is_empty).then_some(gentle))
}

/// Says how to go on, unless the cluster would refuse that too.
pub fn incomplete(error: anyhow::Error, work: &str, again: &str) -> anyhow::Error {
    let is_refused = matches!(error.downcast_ref(), Some(Error::Invalid(_) | Error::Forbidden(_)));
    error.context(if is_refused {
        format!("the {work} is refused")
    } else {
        format!("the {work} is incomplete: {again}")
    })
}

/// Reads a range in order from one snapshot, and waits out an outage.
pub struct Scanner<'a> {
    db: &'a Client,
    range: Range,
    pages: Option<Pages>,
    bytes_per_sec: Option<u64>,
    due: Instant,
}

impl Scanner<'_> {
    pub fn new(db: &Client, range: Range, bytes_per_sec: Option<u64>) -> Scanner<'_> {
        Scanner { db, range, pages: None, bytes_per_sec, due: Instant::now() }
    }

    /// Of a row of the last page.
    pub fn ttl(&self, key: &[u8]) -> Option<leasehold::proto::Ttl> {
        leasehold::proto::Ttl::new(self.pages.as_ref()?.ttl(key)?.as_secs() as u32)
    }

    pub async fn next(&mut self) -> Result<Option<Vec<(Key, Value)>>> {
        sleep_until(self.due).await;
        self.due = Instant::now();
        let pages = match &mut self.pages {
            Some(pages) => pages,
            none => {
                let snapshot = Outage::Fail.repeat(|| async { Ok(self.db.snapshot().await?) }).await?;
                none.insert(snapshot.pages(self.range.clone(), PAGE_ROWS))
            }
        };
        let pages = Mutex::new(pages);
        let rows = Outage::Fail.repeat(|| async { Ok(pages.lock().await.next().await?) }).await?;
        let bytes: usize = rows.iter().flatten().map(|(key, value)| key.len() + value.len()).sum();
        self.due += Duration::from_secs_f64(self.bytes_per_sec.map_or(0.0, |rate| bytes as f64 / rate as f64));
        Ok(rows)
    }
}
