//! Turns a stretch of one shard's rows into parts. This runs in a node, or in the command if the nodes cannot reach the store.
//!
//! Invariant: each row of the task's range is either in a part that it returns, or in a range that it returns as unread.

use anyhow::{Result, bail};
use leasehold::{Called, Client, Error, Key, Portion};
use leasehold_backup::{Journal, RowPart, Rows, Unread};
use leasehold_proto::{Order, Request, Response, Scan, Timestamp};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

/// A task ends after this, so that little is lost with it, and the next follows the shard's leader.
const TASK_TIME: Duration = Duration::from_secs(2);
/// A shard reads a page in slices, but encodes and sends it in one step, while other requests wait.
const PAGE_BYTES: usize = 256 << 10;
const FIRST_PAGE_ROWS: u32 = 64;
/// How far a task that has fallen behind its pace may catch up.
const CATCH_UP: Duration = Duration::from_millis(20);

#[derive(Serialize, Deserialize)]
pub struct Task {
    pub at: Timestamp,
    pub unread: Unread,
    /// Where skipped rows begin.
    pub end: Option<Key>,
    pub bytes_per_sec: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Done {
    /// In the order of their keys.
    pub parts: Vec<RowPart>,
    pub unread: Vec<Unread>,
}

pub async fn run(db: &Client, journal: &Journal, Task { at, unread, end, bytes_per_sec }: Task) -> Result<Done> {
    let (portion, began) = (Portion { shard: unread.shard, layout: unread.layout }, Instant::now());
    let rest = |Portion { shard, layout }, start| Unread { shard, layout, origin: unread.origin, start };
    let mut scan = Scan { at, start: unread.start.clone(), end, limit: FIRST_PAGE_ROWS, order: Order::Ascending };
    let (mut parts, mut due) = (Parts::new(journal, portion), began);
    let unread = loop {
        let (rows, resume) = match db.call_portion(portion, Request::Scan(scan.clone())).await? {
            Called::Divided(heirs) => break heirs.into_iter().map(|heir| rest(heir, scan.start.clone())).collect(),
            Called::Answered(response) => match *response {
                Response::Rows { rows, resume, .. } => (rows, resume),
                // What has been read is kept, and the next task meets the refusal.
                _ if scan.start != unread.start => break vec![rest(portion, scan.start)],
                refusal => bail!(Error::from(refusal)),
            },
        };
        rows.iter().for_each(|(key, value)| parts.open.push(key, value, None));
        let bytes: usize = rows.iter().map(|(key, value)| key.len() + value.len()).sum();
        if let Some(fitting) = (rows.len() * PAGE_BYTES).checked_div(bytes) {
            scan.limit = fitting.max(1) as u32;
        }
        if parts.open.body.len() >= Rows::FULL_BYTES {
            parts.end_one().await?;
        }
        due =
            (due + Duration::from_secs_f64(bytes as f64 / bytes_per_sec.max(1) as f64)).max(Instant::now() - CATCH_UP);
        if due > Instant::now() {
            sleep_until(due).await;
        }
        match resume {
            Some(next) if began.elapsed() < TASK_TIME => scan.start = next,
            _ => break Vec::from_iter(resume.or(scan.end).map(|next| rest(portion, next))),
        }
    };
    Ok(Done { parts: parts.finish().await?, unread })
}

/// Stores parts while the next is gathered.
struct Parts<'a> {
    journal: &'a Journal,
    portion: Portion,
    open: Rows,
    storing: JoinSet<Result<RowPart>>,
    stored: Vec<RowPart>,
}

impl Parts<'_> {
    fn new(journal: &Journal, portion: Portion) -> Parts<'_> {
        Parts { journal, portion, open: Rows::default(), storing: JoinSet::new(), stored: Vec::new() }
    }

    async fn end_one(&mut self) -> Result<()> {
        // One connection to S3 carries less than a shard can give.
        self.wait_until_at_most(if self.journal.archive.store.is_shared() { 3 } else { 0 }).await?;
        let (mut rows, journal, source) =
            (std::mem::take(&mut self.open), self.journal.clone(), (self.portion.shard, self.portion.layout));
        self.storing.spawn(async move {
            let frame = journal.archive.seal(std::mem::take(&mut rows.body)).await?;
            Ok(rows.stored(journal.put(vec![frame]).await?.remove(0), source))
        });
        Ok(())
    }

    async fn wait_until_at_most(&mut self, storing: usize) -> Result<()> {
        while self.storing.len() > storing {
            self.stored.push(self.storing.join_next().await.expect("it is not empty")??);
        }
        Ok(())
    }

    async fn finish(mut self) -> Result<Vec<RowPart>> {
        if !self.open.body.is_empty() {
            self.end_one().await?;
        }
        self.wait_until_at_most(0).await?;
        self.stored.sort_by(|a, b| a.keys.start().cmp(b.keys.start()));
        Ok(self.stored)
    }
}
