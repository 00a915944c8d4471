//! Read-only views, and ranges of keys.

use crate::session::{Session, ask, owned, owned_keys};
use crate::{Client, Key, Result, Timestamp, Value};
use leasehold_coordinator::{Op, Options};
use leasehold_proto::{Order, Ttl};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// The keys from `start` up to, but not including, `end`. Also made from `a..b`, `a..` and `..`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Range {
    pub start: Key,
    pub end: Option<Key>,
}

impl Range {
    /// Every key that begins with `prefix`.
    pub fn prefix(prefix: impl AsRef<[u8]>) -> Range {
        let start = owned(prefix);
        Range { end: leasehold_proto::prefix_end(&start), start }
    }

    /// What is left of this range after `key`: the next page of a scan.
    pub fn after(&self, key: &[u8]) -> Range {
        Range { start: [key, &[0]].concat().into(), end: self.end.clone() }
    }

    /// What is left of this range before `key`: the next page of a reverse scan.
    pub fn before(&self, key: &[u8]) -> Range {
        Range { start: self.start.clone(), end: Some(owned(key)) }
    }
}

impl<K: AsRef<[u8]>> From<std::ops::Range<K>> for Range {
    fn from(range: std::ops::Range<K>) -> Range {
        Range { start: owned(range.start), end: Some(owned(range.end)) }
    }
}

impl<K: AsRef<[u8]>> From<std::ops::RangeFrom<K>> for Range {
    fn from(range: std::ops::RangeFrom<K>) -> Range {
        Range { start: owned(range.start), end: None }
    }
}

impl From<std::ops::RangeFull> for Range {
    fn from(_: std::ops::RangeFull) -> Range {
        Range::default()
    }
}

/// The committed state at one timestamp, which stays readable while a clone of this lives.
#[derive(Clone)]
pub struct Snapshot {
    pin: Arc<Pin>,
}

struct Pin {
    session: Session,
    at: Timestamp,
}

impl Drop for Pin {
    fn drop(&mut self) {
        self.session.client.open_snapshots().inspect(|open| open.closed(self.at));
    }
}

impl Snapshot {
    pub(crate) async fn take(client: &Client, start: Op) -> Result<Snapshot> {
        let mut session = Session::begin(client, Options { pinned: true, ..Options::default() })?;
        let at = ask!(session, start, Timestamp)?;
        client.open_snapshots().inspect(|open| open.opened(at));
        Ok(Snapshot { pin: Arc::new(Pin { session, at }) })
    }

    pub(crate) fn client(&self) -> &Client {
        &self.pin.session.client
    }

    /// Its client takes this for a watch or a snapshot while this one lives. For later, save [`Client::with_cluster`] of it.
    pub fn timestamp(&self) -> Timestamp {
        self.pin.at
    }

    pub async fn get(&self, key: impl AsRef<[u8]>) -> Result<Option<Value>> {
        Ok(self.batch_get([key]).await?.swap_remove(0))
    }

    /// One value for each key, in the order asked.
    pub async fn batch_get(&self, keys: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Result<Vec<Option<Value>>> {
        self.reader()?.get(owned_keys(keys)).await
    }

    /// The first `limit` rows of the range, in key order.
    pub async fn scan(&self, range: impl Into<Range>, limit: usize) -> Result<Vec<(Key, Value)>> {
        self.reader()?.scan(range.into(), limit, Order::Ascending).await
    }

    /// Like [`Snapshot::scan`], but it also stops at about 4 MiB, and says where to go on.
    pub async fn scan_page(&self, range: impl Into<Range>, limit: usize) -> Result<Page> {
        self.reader()?.scan_page(range.into(), limit, Order::Ascending).await
    }

    /// The whole range, in pages of at most `rows` rows and about 4 MiB.
    pub fn pages(&self, range: impl Into<Range>, rows: usize) -> Pages {
        Pages {
            snapshot: self.clone(),
            rest: Some(range.into()),
            rows: rows.max(1),
            order: Order::Ascending,
            ttls: BTreeMap::new(),
        }
    }

    /// The last `limit` rows of the range, highest key first.
    pub async fn scan_reverse(&self, range: impl Into<Range>, limit: usize) -> Result<Vec<(Key, Value)>> {
        self.reader()?.scan(range.into(), limit, Order::Descending).await
    }

    /// Like [`Snapshot::scan_page`], highest key first.
    pub async fn scan_page_reverse(&self, range: impl Into<Range>, limit: usize) -> Result<Page> {
        self.reader()?.scan_page(range.into(), limit, Order::Descending).await
    }

    /// Like [`Snapshot::pages`], highest key first.
    pub fn pages_reverse(&self, range: impl Into<Range>, rows: usize) -> Pages {
        Pages { order: Order::Descending, ..self.pages(range, rows) }
    }

    fn reader(&self) -> Result<Session> {
        Session::begin(self.client(), Options { pinned: true, start_ts: self.pin.at, ..Options::default() })
    }
}

/// The first rows of a range.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    pub rows: Vec<(Key, Value)>,
    /// What is left of the range, if the page is full.
    pub rest: Option<Range>,
}

pub struct Pages {
    snapshot: Snapshot,
    rest: Option<Range>,
    rows: usize,
    order: Order,
    ttls: BTreeMap<Key, Ttl>,
}

impl Pages {
    /// The ttl with which a row of the last page was written.
    pub fn ttl(&self, key: &[u8]) -> Option<Duration> {
        self.ttls.get(key).map(|ttl| Duration::from_secs(ttl.get().into()))
    }

    /// The next rows, or `None` at the end. After an error it can be called again.
    pub async fn next(&mut self) -> Result<Option<Vec<(Key, Value)>>> {
        let Some(rest) = &self.rest else { return Ok(None) };
        let (page, ttls) = self.snapshot.reader()?.page_with_ttls(rest.clone(), self.rows, self.order).await?;
        (self.rest, self.ttls) = (page.rest, ttls);
        Ok(Some(page.rows).filter(|rows| !rows.is_empty()))
    }
}
