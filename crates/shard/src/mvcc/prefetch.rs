//! Reads what a call of the change feed will need from a store's tables, on a thread that may wait for the disk.
//!
//! Invariant: a shard gives the same commits and writes with and without what is read here.
//!
//! Tables have only what has committed, and neither a change record nor a version of a row ever changes. So the shard
//! still decides everything, and merely skips the lookups whose results came with the call. It makes all others itself:
//! those in memory, and those that have met damage here.

use super::change_log::{ChangeLog, Item, Record, record_key, record_number};
use super::overlay::Overlay;
use crate::Result;
use leasehold_machine::rows::{self, Rows, Space};
use leasehold_proto::limits::CHUNK_BYTES;
use leasehold_proto::*;
use rustc_hash::FxHashSet;
use std::sync::Arc;

/// What looking at each of these takes from a page, beside the bytes that are sent.
pub const ITEM_COST: usize = 16;
pub const ROW_COST: usize = 64;
pub const RECORD_COST: usize = 128;

/// This many keys are looked up first, to learn how many fit in the page.
const SAMPLE_KEYS: usize = 32;

/// A store without its memtables.
pub trait Tables: Rows {
    /// Of [`Space::Verdicts`].
    fn last_verdict_key(&self) -> Option<&[u8]>;

    /// The stored values of these rows, each at or below its timestamp. It may leave out any, and stop once the first have `bytes`.
    fn get_many(&self, rows: &[(&[u8], Timestamp)], _bytes: usize) -> Result<Vec<Option<Bytes>>> {
        rows.iter().map(|&(key, at)| self.get(Space::Rows, key, at)).collect()
    }
}

/// The timestamp above which a call of the feed looks for commits.
pub fn feed_start(request: &Request) -> Option<Timestamp> {
    match request {
        Request::ListCommits(list) => Some(list.after),
        Request::ListWrites(list) if list.txns.len() <= MAX_LISTED => list.after(),
        _ => None,
    }
}

/// Adds what it finds to the request. The shard will end its answer at `page_bytes` of keys and values.
pub fn prefetch_feed(tables: &impl Tables, request: &mut Request, page_bytes: usize) {
    let mut found = Prefetched::default();
    // The shard meets any fault again, and deals with it.
    let (_, place) = match request {
        Request::ListCommits(list) => (for_commits(tables, list, &mut found), &mut list.prefetched),
        Request::ListWrites(list) => (for_writes(tables, list, page_bytes, &mut found), &mut list.prefetched),
        _ => return,
    };
    *place = Some(Arc::new(found));
}

fn for_commits(tables: &impl Tables, list: &ListCommits, found: &mut Prefetched) -> Result {
    let mut room = (list.page as usize).min(CHUNK_BYTES);
    read_records(tables, list.after, 0, found, |_, record| {
        room = room.saturating_sub(RECORD_COST + ITEM_COST * record.items().map_while(Result::ok).count());
        Ok(room > 0)
    })
}

fn for_writes(tables: &impl Tables, list: &ListWrites, page_bytes: usize, found: &mut Prefetched) -> Result {
    let (Some(after), from) = (list.after(), list.resume.unwrap_or_default()) else { return Ok(()) };
    let (page, mut wanted) = ((list.page as usize).min(CHUNK_BYTES), FxHashSet::from_iter(list.txns.iter().copied()));
    // Each with its place, and with what the page has cost before it, but for the values.
    let (mut keys, mut cost) = (Vec::new(), 0);
    read_records(tables, after, from.record, found, |number, record| {
        let (mut current, has_room) = (None, cost < page);
        for (place, item) in (0..).map(|item| LogPlace { record: number, item }).zip(record.items()) {
            match (item?, current) {
                (Item::Commit(at, txn), _) => current = wanted.take(&(at, txn)),
                (Item::Continued, Some(commit)) => _ = wanted.insert(commit),
                (Item::Key(key), Some((at, _))) if place >= from && list.ranges.contains(key) => {
                    keys.push((record.share(key), at, place, cost));
                    cost += ROW_COST + key.len();
                }
                _ => {}
            }
            cost += if place >= from { ITEM_COST } else { 0 };
        }
        cost += RECORD_COST;
        Ok(has_room && !wanted.is_empty())
    })?;
    let (mut done, mut bytes) = (0, 0);
    while let Some(&(.., cost)) = keys.get(done)
        && let Some(room) = page.checked_sub(cost + bytes).min(page_bytes.checked_sub(bytes))
    {
        let fitting = (room * done).checked_div(bytes).unwrap_or(done);
        let keys = &keys[done..keys.len().min(done + fitting + SAMPLE_KEYS)];
        done += keys.len();
        let values = tables.get_many(&Vec::from_iter(keys.iter().map(|(key, at, ..)| (&**key, *at))), room)?;
        for (&(_, at, place, _), stored) in keys.iter().zip(values).filter_map(|(key, stored)| Some((key, stored?))) {
            bytes += stored.len().saturating_sub(rows::HEADER_BYTES);
            // An older one means that the commit's own is not in a table yet.
            found.rows.extend((Space::Rows.version(&stored) == at).then_some((place, stored)));
        }
    }
    Ok(())
}

/// Shows `visit` the records from where [`seek`] will begin, until it returns `false`.
fn read_records(
    tables: &impl Tables,
    after: Timestamp,
    floor: u64,
    found: &mut Prefetched,
    mut visit: impl FnMut(u64, &Record) -> Result<bool>,
) -> Result {
    let Some(last) = tables.last_verdict_key().and_then(record_number) else { return Ok(()) };
    let log = ChangeLog { records: last + 1, ..ChangeLog::default() };
    // The one before shows that the search has ended in the right place.
    found.first_record = log.seek(&Overlay::default().over(tables), after)?.saturating_sub(1).max(floor);
    let (mut bytes, mut high) = (0, Timestamp::NONE);
    tables.scan(Space::Verdicts, &record_key(found.first_record), None, &mut |key, stored| {
        let number = found.first_record + found.records.len() as u64;
        let stored = Bytes::copy_from_slice(stored);
        let is_next = |record: &Record| record_number(key) == Some(number) && record.high >= high;
        let Some(record) = Record::parse(stored.clone()).ok().filter(is_next) else { return false };
        (bytes, high) = (bytes + stored.len(), record.high);
        found.records.push(stored);
        (high <= after || visit(number, &record).unwrap_or(false)) && bytes < 2 * CHUNK_BYTES
    })
}

/// As [`ChangeLog::seek`], but not below `floor`. `None` if the records do not show it.
pub fn seek(found: &Prefetched, after: Timestamp, floor: u64) -> Option<u64> {
    let is_below = |stored: &Bytes| rows::header(stored).is_some_and(|(_, high)| high <= after);
    let below = found.records.partition_point(is_below);
    (below < found.records.len() && (below > 0 || found.first_record <= floor))
        .then(|| floor.max(found.first_record + below as u64))
}
