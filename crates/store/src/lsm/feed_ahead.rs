//! Reads the tables for consumers of the change feed that are behind, so that no reactor has to.
//!
//! Invariant: other calls never wait for these, and what these read does not count as a sign that rows are cold.
//!
//! Unlike the others in [`super::read_ahead`], such a call takes what was read along to its shard. A page has thousands of
//! rows, and looking them up a second time would cost the reactor as much as the transactions did.

use super::Schedulers;
use super::feed_share::FeedShare;
use super::lookups;
use super::part::Part;
use super::read_ahead::Finish;
use super::run::Run;
use super::values::{Pointer, ValueReader};
use super::version::Version;
use super::workers::{Priority, Workers};
use crate::error::Result;
use bytes::Bytes;
use leasehold_machine::read_ahead::Read;
use leasehold_machine::rows::{Rows, Space};
use leasehold_proto::{GroupId, Order, Request, Timestamp};
use leasehold_shard::{Tables, feed_start, prefetch_feed};
use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Instant;

const THREADS: usize = 8;

/// Each comes back with a page. Past this many, the reactor reads for itself.
const MAX_HELD: usize = 128;

/// Belongs to one reactor.
pub(super) struct FeedAhead {
    schedulers: Schedulers,
    pub workers: Arc<Workers>,
    held: usize,
    pub share: FeedShare,
}

impl FeedAhead {
    pub fn start_workers() -> std::io::Result<Arc<Workers>> {
        Ok(Workers::start("feed", THREADS, Priority::Low)?.into())
    }

    pub fn new(workers: Arc<Workers>, schedulers: Schedulers) -> FeedAhead {
        FeedAhead { schedulers, workers, held: 0, share: FeedShare::new(Instant::now()) }
    }

    /// Whether it is a call of the feed that begins in the tables.
    pub fn wants(&self, group: GroupId, request: &Request) -> bool {
        let Some(after) = feed_start(request).filter(|_| self.held < MAX_HELD) else { return false };
        let is_above = |run: &Run| run.newest.last().is_some_and(|table| table.summary.last_expiry > after);
        tables_of(&self.schedulers, group).is_some_and(|it| it.0.runs[Part::Verdicts as usize].iter().any(is_above))
    }

    /// The shards now cut their pages to `page_bytes`.
    pub fn begin(&mut self, call: Read, page_bytes: usize, finish: Finish) {
        self.held += 1;
        let after = feed_start(&call.request).unwrap_or_default();
        let (schedulers, mut call, mut bill) =
            (self.schedulers.clone(), Some(call), self.share.bill(Instant::now(), after));
        self.workers.queue.push(Box::new(move || {
            let mut call = call.take().expect("the task runs once");
            let mut read = || {
                if let Some(tables) = tables_of(&schedulers, call.group) {
                    prefetch_feed(&tables, &mut call.request, page_bytes);
                }
            };
            match bill.take() {
                Some(bill) => bill.pay_for(read),
                None => read(),
            }
            finish(call);
            false
        }));
    }

    pub fn note_return(&mut self) {
        self.held -= 1;
    }
}

/// `None` also while the group has two stores, around a snapshot's arrival.
fn tables_of(schedulers: &Schedulers, group: GroupId) -> Option<Flushed> {
    let stores = schedulers.lock().unwrap();
    let open = Vec::from_iter(stores.iter().filter(|(id, _)| id.group == group).filter_map(|(_, it)| it.upgrade()));
    drop(stores);
    if let [only] = &open[..] { Some(Flushed(only.tree.version())) } else { None }
}

pub(super) struct Flushed(pub Arc<Version>);

impl Rows for Flushed {
    fn get(&self, space: Space, key: &[u8], at: Timestamp) -> Result<Option<Bytes>> {
        self.0.get(Part::of(space, key), key, at)
    }

    /// It also ends where a hole begins or ends.
    fn scan(
        &self,
        space: Space,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<()> {
        let stretch = self.0.stretch(space, start, end, Order::Ascending);
        let (mut rows, mut values) = (self.0.scan(&stretch, Timestamp::NONE)?, ValueReader::new(self.0.values.clone()));
        while let Some(row) = rows.advance()?.filter(|row| stretch.end.is_none_or(|end| row.key() < end))
            && visit(row.key(), values.value(&row)?)
        {}
        Ok(())
    }

    fn visible(&self) -> u64 {
        0
    }
}

impl Tables for Flushed {
    fn last_verdict_key(&self) -> Option<&[u8]> {
        self.0.runs[Part::Verdicts as usize].iter().filter_map(|run| Some(run.newest.last()?.last_key())).max()
    }

    /// Keys are looked up in their own order, and values read in that of their files, so neighbours share a read.
    fn get_many(&self, rows: &[(&[u8], Timestamp)], bytes: usize) -> Result<Vec<Option<Bytes>>> {
        let latest = rows.iter().map(|&(_, at)| at).max().unwrap_or_default();
        let is_old_enough = |run: &&Run| run.tables().any(|table| table.summary.first_version <= latest);
        let mut entries = vec![None; rows.len()];
        for part in [Part::Plain, Part::Tagged] {
            let all = rows.iter().enumerate().map(|(index, &(key, at))| (key, Reverse(at), index));
            let mut wanted = Vec::from_iter(all.filter(|(key, ..)| Part::of(Space::Rows, key) == part));
            wanted.sort_unstable();
            let mut runs = self.0.runs[part as usize].iter().filter(is_old_enough);
            runs.try_for_each(|run| lookups::find_in(run, &mut wanted, &mut entries))?;
        }

        let (mut fitting, mut total) = (Vec::with_capacity(rows.len()), 0);
        for (index, entry) in entries.iter().enumerate().filter_map(|(index, entry)| Some((index, entry.as_ref()?))) {
            let pointer = Pointer::of(entry)?;
            fitting.push((pointer.map(|pointer| (pointer.file, pointer.offset)), index, entry));
            total += pointer.map_or(entry.value.len(), |pointer| pointer.bytes + 1);
            if total > bytes {
                break;
            }
        }

        fitting.sort_unstable_by_key(|&(place, ..)| place);
        let (mut values, mut all) = (ValueReader::new(self.0.values.clone()), Vec::with_capacity(total));
        let mut spans = vec![None; rows.len()];
        for (_, index, entry) in fitting {
            let start = all.len();
            all.extend_from_slice(values.value(entry)?);
            spans[index] = Some(start..all.len());
        }
        let all = Bytes::from(all);
        Ok(spans.into_iter().map(|span| span.map(|span| all.slice(span))).collect())
    }
}
