//! Turns a stretch of one shard's rows into parts.
//!
//! Invariant: each row of the task's range is either in a part that it returns, or in a range that it returns as unread.
//!
//! In the node that leads the shard it reads the tables by itself, which costs the shard's thread nothing. Anywhere else, and where
//! tables are damaged, it asks the shard for pages.

use anyhow::{Result, bail};
use leasehold::{Called, Client, Error, Key, Portion};
use leasehold_backup::{Frame, Journal, RowPart, Rows, Seal, Unread};
use leasehold_proto::limits::{MAX_KEY_BYTES, MAX_VALUE_BYTES};
use leasehold_proto::{GroupId, Layout, Order, RESTORE_MARKER, Request, Response, Scan, Timestamp};
use leasehold_server::jobs::{Frozen, Home, Settled};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::task::{JoinSet, block_in_place, yield_now};
use tokio::time::{Instant, sleep_until};

/// A task ends after this, so that little is lost with it, and the next follows the shard's leader.
const TASK_TIME: Duration = Duration::from_secs(2);
/// A shard reads a page in slices, but encodes and sends it in one step, while other requests wait.
const PAGE_BYTES: usize = 256 << 10;
const FIRST_PAGE_ROWS: u32 = 64;
/// The same goes for a part that is sent to the caller.
const SENT_PART_BYTES: usize = 2 << 20;
/// One connection to S3 carries less than a shard can give.
const UPLOADS_AT_ONCE: usize = 4;
/// How far a task that has fallen behind its pace may catch up.
const CATCH_UP: Duration = Duration::from_millis(20);

#[derive(Serialize, Deserialize)]
pub struct Task {
    pub at: Timestamp,
    pub unread: Unread,
    /// Where skipped rows begin.
    pub end: Option<Key>,
    pub bytes_per_sec: u64,
    pub seal: Seal,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Done {
    /// In the order of their keys.
    pub parts: Vec<RowPart>,
    /// For the caller to store.
    pub sealed: Option<Sealed>,
    pub unread: Vec<Unread>,
}

#[derive(Serialize, Deserialize)]
pub struct Sealed {
    rows: Rows,
    frame: Frame,
    source: (GroupId, Layout),
}

impl Sealed {
    async fn of(mut rows: Rows, seal: Seal, Portion { shard, layout }: Portion) -> Result<Sealed> {
        Ok(Sealed { frame: rows.seal(seal).await?, rows, source: (shard, layout) })
    }

    pub async fn store(self, journal: &Journal) -> Result<RowPart> {
        Ok(self.rows.stored(journal.put(vec![self.frame]).await?.remove(0), self.source))
    }
}

/// What follows a page.
enum Next {
    From(Key),
    End,
    Divided(Vec<Portion>),
}

impl Task {
    /// Without a `journal` it ends after one part, which it does not store.
    pub async fn run(self, db: &Client, home: Option<&Home>, journal: Option<&Journal>) -> Result<Done> {
        let Task { at, unread: Unread { shard, layout, origin, start }, end, bytes_per_sec, seal } = self;
        let (portion, mut due) = (Portion { shard, layout }, Instant::now());
        let rest = |Portion { shard, layout }, start| Unread { shard, layout, origin, start };
        let mut scan = Scan { at, start: start.clone(), end, limit: FIRST_PAGE_ROWS, order: Order::Ascending };
        let mut frozen = if let Some(home) = home { freeze(db, home, portion, &scan).await? } else { None };

        let part_bytes = if journal.is_some() { Rows::FULL_BYTES } else { SENT_PART_BYTES };
        let (mut rows, mut storing, mut done, began) =
            (Rows::default(), JoinSet::new(), Done::default(), Instant::now());
        loop {
            let before = rows.body.len();
            rows.body.reserve_exact(part_bytes + PAGE_BYTES + MAX_KEY_BYTES + MAX_VALUE_BYTES - before);
            let next = match frozen.is_some() {
                true => block_in_place(|| read_tables(&mut frozen, &scan, &mut rows)),
                false => ask_shard(db, portion, &mut scan, &mut rows).await?,
            };
            due += Duration::from_secs_f64((rows.body.len() - before) as f64 / bytes_per_sec.max(1) as f64);
            let unread = match next {
                Next::From(key)
                    if began.elapsed() < TASK_TIME && (journal.is_some() || rows.body.len() < part_bytes) =>
                {
                    scan.start = key;
                    None
                }
                Next::From(key) => Some(vec![rest(portion, key)]),
                Next::End => Some(Vec::from_iter(scan.end.take().map(|skipped| rest(portion, skipped)))),
                Next::Divided(heirs) => Some(heirs.into_iter().map(|heir| rest(heir, scan.start.clone())).collect()),
            };
            if rows.body.len() >= if unread.is_some() { 1 } else { part_bytes } {
                let sealing = Sealed::of(std::mem::take(&mut rows), seal, portion);
                match journal.cloned() {
                    Some(journal) => _ = storing.spawn(async move { sealing.await?.store(&journal).await }),
                    None => done.sealed = Some(sealing.await?),
                }
            }
            while storing.len() >= if unread.is_some() { 1 } else { UPLOADS_AT_ONCE } {
                done.parts.push(storing.join_next().await.expect("it is not empty")??);
            }
            due = due.max(Instant::now() - CATCH_UP);
            if due > Instant::now() {
                sleep_until(due).await
            } else {
                yield_now().await
            }
            if let Some(unread) = unread {
                done.parts.sort_by(|a, b| a.keys.start().cmp(b.keys.start()));
                return Ok(Done { unread, ..done });
            }
        }
    }
}

async fn freeze(db: &Client, home: &Home, Portion { shard, layout }: Portion, scan: &Scan) -> Result<Option<Frozen>> {
    let reply = db.call_planned(shard, layout, Request::Scan(Scan { limit: 0, ..scan.clone() })).await?;
    let Response::Rows { at, .. } = reply.response else { return Ok(None) };
    Ok(home.freeze(Settled { shard, layout, term: reply.term, at }).await)
}

/// Drops the tables if they fail. The rows before that are good.
fn read_tables(frozen: &mut Option<Frozen>, scan: &Scan, rows: &mut Rows) -> Next {
    let (full, mut rest) = (rows.body.len() + PAGE_BYTES, scan.start.to_vec());
    frozen.take_if(|tables| {
        let read = tables.scan(&scan.start, scan.end.as_deref(), |key, value, ttl| {
            rows.push(key, value, ttl);
            key.clone_into(&mut rest);
            rest.push(0);
            rows.body.len() < full
        });
        read.is_err()
    });
    if frozen.is_some() && rows.body.len() < full { Next::End } else { Next::From(rest.into()) }
}

/// A snapshot of a half-restored cluster is read as it is. It has the restore's marker, so its backup never passes for whole.
async fn read_page(db: &Client, portion: Portion, scan: &Scan) -> Result<Called> {
    let called = db.call_portion(portion, Request::Scan(scan.clone())).await?;
    let marker = async { db.snapshot_at(db.with_cluster(scan.at)).await?.get(RESTORE_MARKER).await };
    if matches!(&called, Called::Answered(it) if matches!(**it, Response::Damaged { .. } | Response::TooOld))
        && db.is_operator()
        && matches!(marker.await, Ok(Some(_)))
    {
        return Ok(db.call_portion(portion, Request::Scan(scan.clone()).for_a_restore()).await?);
    }
    Ok(called)
}

async fn ask_shard(db: &Client, portion: Portion, scan: &mut Scan, part: &mut Rows) -> Result<Next> {
    let response = match read_page(db, portion, scan).await? {
        Called::Divided(heirs) => return Ok(Next::Divided(heirs)),
        Called::Answered(response) => *response,
    };
    let Response::Rows { rows, ttls, resume, .. } = response else { bail!(Error::from(response)) };
    let before = part.body.len();
    let mut ttls = ttls.into_iter().peekable();
    for (row, (key, value)) in (0..).zip(&rows) {
        part.push(key, value, ttls.next_if(|&(of, _)| of == row).map(|(_, ttl)| ttl));
    }
    if let Some(fitting) = (rows.len() * PAGE_BYTES).checked_div(part.body.len() - before) {
        scan.limit = fitting.max(1) as u32;
    }
    Ok(resume.map_or(Next::End, Next::From))
}
