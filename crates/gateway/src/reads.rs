//! Reads by transactions and snapshots, in parts that fit in the gateway's [memory](crate::read_room).

use crate::answer::Answer;
use crate::api::response::Kind;
use crate::api::{self, Response, Rows};
use crate::outbox::Speaker;
use crate::read_room::{Fetch, ReadRoom};
use leasehold::limits::MAX_VALUE_BYTES;
use leasehold::{Client, Key, Page, Range, Result, Snapshot, Transaction, Value};

const PAGE_ROWS: u64 = 1_024;
const MAX_HELD_KEYS: u64 = 1_000_000;
/// A get is passed on in parts, since each key may bring a megabyte.
pub const GET_KEYS: usize = 128;
/// The size of a page, and that of a get's part if its rows are like the last part's.
const PART_BYTES: usize = 4 << 20;

pub enum Source<'a> {
    Transaction(&'a mut Transaction),
    Snapshot(&'a Snapshot),
}

/// For one call, whose last message it gives. Those before it go to the `speaker`.
pub struct Reader<'a> {
    source: Source<'a>,
    /// The one that its source's client has.
    room: &'a ReadRoom,
    has_read: bool,
    /// The size that its next row, or its next page, is expected to have.
    pub expected_bytes: usize,
}

impl<'a> Reader<'a> {
    pub fn new(source: Source<'a>, room: &'a ReadRoom) -> Reader<'a> {
        Reader { source, room, has_read: false, expected_bytes: 0 }
    }

    pub async fn get(mut self, call: api::Get, speaker: &Speaker) -> Result<Response> {
        let (mut rows, mut keys) = (Answer::new(speaker), &call.keys[..]);
        while !keys.is_empty() && !speaker.is_closed() {
            let (values, memory) = self.values(keys).await?;
            let read = keys.split_off(..values.len()).expect("each value has its key");
            let sending = rows.extend(read.iter().cloned().zip(values));
            memory.while_read(&speaker.outbox.window, sending).await.inspect_err(|_| self.cancel())?;
        }
        Ok(rows.finish())
    }

    pub async fn scan(mut self, call: api::Scan, speaker: &Speaker) -> Result<Response> {
        let (api::Scan { start, end, limit, one_page, reverse }, mut rows) = (call, Answer::new(speaker));
        let (mut rest, mut left) = (Some(Range { start, end }), limit.unwrap_or(u64::MAX));
        while let Some(range) = rest.filter(|_| left > 0 && !speaker.is_closed()) {
            let (page, memory) = self.page(range, reverse, left).await?;
            (rest, left) = (page.rest, left - page.rows.len() as u64);
            let sending = rows.extend(page.rows.into_iter().map(|(key, value)| (key, Some(value))));
            memory.while_read(&speaker.outbox.window, sending).await.inspect_err(|_| self.cancel())?;
            if one_page {
                let rest = rest.filter(|_| left > 0).and_then(|rest| if reverse { rest.end } else { Some(rest.start) });
                return Ok(Kind::Rows(Rows { rest, ..rows.last() }).into());
            }
        }
        Ok(rows.finish())
    }

    /// `db` is its source's.
    pub async fn held(mut self, db: &Client, call: api::Held, speaker: &Speaker) -> Result<Response> {
        let (range, limit) = (Range { start: call.start, end: call.end }, call.limit.unwrap_or(u64::MAX));
        loop {
            let fetch = self.room.reserve(self.expected_bytes).await?;
            let keys = db.held(range.clone(), limit.min(MAX_HELD_KEYS) as usize).await;
            if self.has_fitted(&fetch) {
                let mut rows = Answer::new(speaker);
                fetch.while_read(&speaker.outbox.window, rows.extend(keys?.into_iter().map(|key| (key, None)))).await?;
                return Ok(rows.finish());
            }
        }
    }

    /// Of the first keys, and at least one.
    pub async fn values(&mut self, keys: &[Key]) -> Result<(Vec<Option<Value>>, Fetch<'a>)> {
        loop {
            let keys = &keys[..keys.len().min(GET_KEYS).min(PART_BYTES / self.expected_bytes.max(1))];
            let fetch = self.begin_part(keys.len() * self.expected_bytes).await?;
            let values = match &mut self.source {
                Source::Transaction(txn) => txn.batch_get(keys).await,
                Source::Snapshot(snapshot) => snapshot.batch_get(keys).await,
            };
            if let Ok(bytes) = fetch.end() {
                self.expected_bytes = with_slack(bytes / keys.len()).min(MAX_VALUE_BYTES);
                return Ok((self.end_part(values)?, fetch));
            }
            self.expected_bytes = MAX_VALUE_BYTES;
        }
    }

    /// At most so many rows, and fewer if that is over a page.
    pub async fn page(&mut self, range: Range, reverse: bool, rows: u64) -> Result<(Page, Fetch<'a>)> {
        loop {
            let (range, most) = (range.clone(), rows.min(PAGE_ROWS) as usize);
            let fetch = self.begin_part(self.expected_bytes).await?;
            let page = match &mut self.source {
                Source::Transaction(txn) if reverse => txn.scan_page_reverse(range, most).await,
                Source::Transaction(txn) => txn.scan_page(range, most).await,
                Source::Snapshot(snapshot) if reverse => snapshot.scan_page_reverse(range, most).await,
                Source::Snapshot(snapshot) => snapshot.scan_page(range, most).await,
            };
            if self.has_fitted(&fetch) {
                return Ok((self.end_part(page)?, fetch));
            }
        }
    }

    /// For a fetch that cannot be made smaller. One that has not is given more room, and the shards send more than a page
    /// between them.
    fn has_fitted(&mut self, fetch: &Fetch) -> bool {
        let bytes = fetch.end();
        self.expected_bytes = bytes.map_or_else(|reached| 2 * reached.max(PART_BYTES), with_slack);
        bytes.is_ok()
    }

    async fn begin_part(&mut self, bytes: usize) -> Result<Fetch<'a>> {
        let fetch = self.room.reserve(bytes).await.inspect_err(|_| self.cancel())?;
        if let (Source::Transaction(txn), true) = (&mut self.source, self.has_read) {
            txn.continue_read();
        }
        Ok(fetch)
    }

    fn end_part<T>(&mut self, result: Result<T>) -> Result<T> {
        result.inspect(|_| self.has_read = true).inspect_err(|_| self.cancel())
    }

    /// Its parts so far count as unread. The application gets no row of a call that fails.
    pub fn cancel(&mut self) {
        if let (Source::Transaction(txn), true) = (&mut self.source, std::mem::take(&mut self.has_read)) {
            txn.cancel_read();
        }
    }
}

fn with_slack(bytes: usize) -> usize {
    bytes + bytes / 4
}
