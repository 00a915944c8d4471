//! Reads by transactions and snapshots, and answers that have rows.

use crate::api::response::Kind;
use crate::api::{self, Response, Row, Rows};
use crate::link::Outbox;
use leasehold::{Key, Page, Range, Result, Snapshot, Transaction, Value};

/// One row can take a message past this. A ping waits behind a few of them.
const MESSAGE_BYTES: usize = 64 << 10;
const PAGE_ROWS: u64 = 1_024;
/// A get is passed on in parts, since each key may bring a megabyte.
pub const GET_KEYS: usize = 128;

/// Each call gives the last message of its answer. Those before it go to `outbox`.
pub enum Reader<'a> {
    Transaction(&'a mut Transaction),
    Snapshot(&'a Snapshot),
}

impl Reader<'_> {
    pub async fn get(mut self, call: api::Get, outbox: &Outbox) -> Result<Response> {
        let mut rows = Answer::new(outbox);
        for (part, keys) in call.keys.chunks(GET_KEYS).take_while(|_| !outbox.is_closed()).enumerate() {
            self.begin_part(part == 0);
            let values = match &mut self {
                Reader::Transaction(txn) => txn.batch_get(keys).await,
                Reader::Snapshot(snapshot) => snapshot.batch_get(keys).await,
            };
            rows.extend(keys.iter().cloned().zip(self.end_part(part == 0, values)?)).await;
        }
        Ok(rows.finish())
    }

    pub async fn scan(mut self, call: api::Scan, outbox: &Outbox) -> Result<Response> {
        let (api::Scan { start, end, limit, one_page, reverse }, mut rows) = (call, Answer::new(outbox));
        let (mut rest, mut left) = (Some(Range { start, end }), limit.unwrap_or(u64::MAX));
        let mut is_first = true;
        while let Some(range) = rest.filter(|_| left > 0 && !outbox.is_closed()) {
            self.begin_part(is_first);
            let page = self.page(range, reverse, left).await;
            let page = self.end_part(std::mem::take(&mut is_first), page)?;
            (rest, left) = (page.rest, left - page.rows.len() as u64);
            rows.extend(page.rows.into_iter().map(|(key, value)| (key, Some(value)))).await;
            if one_page {
                let rest = rest.filter(|_| left > 0).and_then(|rest| if reverse { rest.end } else { Some(rest.start) });
                return Ok(Kind::Rows(Rows { rows: rows.rows, rest, ..Rows::default() }).into());
            }
        }
        Ok(rows.finish())
    }

    /// At most so many rows, and fewer if that is over a page.
    pub async fn page(&mut self, range: Range, reverse: bool, rows: u64) -> Result<Page> {
        let most = rows.min(PAGE_ROWS) as usize;
        match self {
            Reader::Transaction(txn) if reverse => txn.scan_page_reverse(range, most).await,
            Reader::Transaction(txn) => txn.scan_page(range, most).await,
            Reader::Snapshot(snapshot) if reverse => snapshot.scan_page_reverse(range, most).await,
            Reader::Snapshot(snapshot) => snapshot.scan_page(range, most).await,
        }
    }

    fn begin_part(&mut self, is_first: bool) {
        if let (Reader::Transaction(txn), false) = (self, is_first) {
            txn.continue_read();
        }
    }

    /// The application gets no row of a call that fails.
    fn end_part<T>(&mut self, is_first: bool, result: Result<T>) -> Result<T> {
        if let (Reader::Transaction(txn), false, Err(_)) = (self, is_first, &result) {
            txn.cancel_read();
        }
        result
    }
}

/// Splits rows into messages that any gRPC library accepts by default.
pub struct Answer<'a> {
    outbox: &'a Outbox,
    rows: Vec<Row>,
    bytes: usize,
    pub group: Option<u32>,
}

impl Answer<'_> {
    pub fn new(outbox: &Outbox) -> Answer<'_> {
        Answer { outbox, rows: Vec::new(), bytes: 0, group: None }
    }

    pub async fn extend(&mut self, rows: impl IntoIterator<Item = (Key, Option<Value>)>) {
        for (key, value) in rows {
            if self.bytes >= MESSAGE_BYTES {
                self.bytes = 0;
                let rows = std::mem::take(&mut self.rows);
                self.outbox.send(Kind::Rows(Rows { rows, more: true, ..Rows::default() }).into()).await;
            }
            let row = Row { key, value };
            self.bytes += prost::encoding::message::encoded_len(1, &row);
            self.rows.push(row);
        }
    }

    pub fn finish(self) -> Response {
        Kind::Rows(self.last()).into()
    }

    pub fn last(self) -> Rows {
        Rows { rows: self.rows, group: self.group, ..Rows::default() }
    }
}
