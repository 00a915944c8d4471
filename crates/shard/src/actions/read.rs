//! Snapshot reads.
//!
//! Invariant: what a read returns at a timestamp stays true.
//!
//! The read raises `max_read_ts`, so whatever is prewritten here later commits above it. A value that was
//! prewritten earlier, or an implicit prepare, may still commit below it. If this shard is its primary, the raised
//! `max_read_ts` settles that too. Otherwise the reader waits for the verdict or
//! for the primary's promise to commit above the read. No reader waits out a lease, and none aborts a writer.
//!
//! Under the [read ceiling](crate::timestamps) the answer needs no Raft round. It waits only for entries that
//! write the rows which it read.
//!
//! A long read fills its reply in slices. Each is a whole read of its own rows, at the one timestamp.
//!
//! A scan's page ends at a hole, unless that is at its start. So its reader gets every row before one that is lost.

use super::{Act, Effects, OVERLOADED, Outcome, Snapshot, Unfinished, absence};
use crate::Result;
use crate::mvcc::overlay::{LOOKUP_ROWS, bounds};
use crate::mvcc::versions::{Row, may_show};
use crate::table::Keys;
use crate::waits::{Call, Until};
use leasehold_machine::rows::{ROWS_PER_STEP, Space, StoreError};
use leasehold_proto::shed::Priority;
use leasehold_proto::*;
use std::ops::Bound;

/// A read of more rows than this is not served as it arrives, but takes its turn.
const AT_ONCE: usize = 16;

pub fn get(s: &Snapshot, call: &Call, get: &Get, waited: Option<Until>, fx: &mut Effects) -> Act {
    let at = begin(s, call, get.at, fx)?;
    if waited.is_none() && get.keys.len() > AT_ONCE {
        return Err(Until::FirstSlice.into());
    }
    let mut values = if let Ok(Unfinished::Get(values)) = Unfinished::of(waited) { values } else { Vec::new() };
    let (first, wanted) = (values.len(), get.keys.len().min(ROWS_PER_STEP));
    let mut bytes: usize = values.iter().flatten().map(Value::len).sum();
    while values.len() < wanted && bytes < s.cx.page_bytes && !s.is_slice_spent() {
        let key = &get.keys[values.len()];
        let value = s.rows.newest(key)?.map(|row| s.rows.value_at(key, &row, at)).transpose()?.flatten();
        bytes += value.as_ref().map_or(0, Value::len);
        values.push(value);
    }
    let keys = &get.keys[first..values.len()];
    let held = keys.iter().filter_map(|key| s.state.table.find(key)).filter(|held| held.is_in_doubt());
    let adders = keys.iter().filter_map(|key| s.state.counters.get(key)).flat_map(|counter| counter.in_doubt(at));
    let absent = keys.iter().zip(&values[first..]).filter(|(_, value)| value.is_none() && !call.restores);
    let awaited = await_writers(s, held.map(|held| held.holder.txn.id), adders, at);
    match awaited.and_then(|()| absence::of_keys(s, absent.map(|(key, _)| key), at)) {
        Ok(()) if values.len() < wanted && bytes < s.cx.page_bytes && s.parked.has_room_for_unfinished() => {
            return Err(Unfinished::Get(values).into());
        }
        // What the earlier slices have read need not wait.
        Err(_) if first > 0 => values.truncate(first),
        awaited => awaited?,
    }
    Ok(Outcome::Read(at, Response::Values { at, values }))
}

pub fn scan(s: &Snapshot, call: &Call, scan: &Scan, waited: Option<Until>, fx: &mut Effects) -> Act {
    let at = begin(s, call, scan.at, fx)?;
    let is_in_a_tag = s.cx.map.shard_of_range(&scan.start, scan.end.as_deref()).is_some();
    let in_doubt = if is_in_a_tag { Keys::TaggedIntents } else { Keys::InDoubt };
    if !s.state.table.is_in_order(in_doubt) {
        return Err(Until::Ordered(in_doubt).into());
    } else if scan.end.as_ref().is_some_and(|end| scan.start >= end) {
        return Ok(Outcome::Read(at, Response::Rows { at, rows: Vec::new(), ttls: Vec::new(), resume: None }));
    } else if scan.limit == 0 {
        await_range(s, in_doubt, bounds(&scan.start, scan.end.as_deref()), at)?;
        return Ok(Outcome::Read(at, Response::Rows { at, rows: Vec::new(), ttls: Vec::new(), resume: None }));
    } else if waited.is_none() && scan.limit as usize > AT_ONCE {
        return Err(Until::FirstSlice.into());
    }
    let mut page = match Unfinished::of(waited) {
        Ok(Unfinished::Scan(page)) => page,
        _ => ScanPage::default(),
    };
    let (first, edge, whole) = (page.rows.len(), page.next.take(), (&scan.start[..], scan.end.as_deref()));
    let rest = edge.as_deref().map_or(whole, |edge| scan.order.rest(whole, edge));
    let read = page.read_slice(s, rest, scan, at);
    if let Err(StoreError::Hole { .. }) = read
        && let Some(reached) = page.next.take().or(edge.clone()).filter(|it| scan.order.rest(whole, it) != whole)
    {
        (page.next, page.looked_at) = (Some(reached), ROWS_PER_STEP);
    } else {
        read?;
    }
    let (start, end) = scan.order.passed(rest, page.next.as_deref());
    if !call.restores {
        absence::of_range(s, (start, end), at)?;
    }
    let covered = bounds(start, end);
    match await_range(s, in_doubt, covered, at) {
        Ok(()) if page.next.is_some() && page.has_room(s, scan, 0, 0) && s.parked.has_room_for_unfinished() => {
            return Err(Unfinished::Scan(page).into());
        }
        Err(_) if edge.is_some() => {
            page.rows.truncate(first);
            page.ttls.retain(|&(row, _)| (row as usize) < first);
            page.next = edge;
        }
        awaited => awaited?,
    }
    Ok(Outcome::Read(at, Response::Rows { at, rows: page.rows, ttls: page.ttls, resume: page.next }))
}

fn await_range(s: &Snapshot, in_doubt: Keys, covered: (Bound<&[u8]>, Bound<&[u8]>), at: Timestamp) -> Act<()> {
    let adders = s.state.counters.range(covered).flat_map(|(_, counter)| counter.in_doubt(at));
    await_writers(s, s.state.table.holders(in_doubt, covered), adders, at)
}

/// The timestamp to read at.
fn begin(s: &Snapshot, call: &Call, asked: Timestamp, fx: &mut Effects) -> Act<Timestamp> {
    let at = match Some(asked).filter(|&at| at != Timestamp::NONE).or(call.fresh) {
        _ if s.out.is_full() => return Err(OVERLOADED),
        Some(at) => at,
        None if s.cx.shed.refuses(Priority::of_read(call.from.id)) || s.parked.is_crowded(true) => {
            return Err(OVERLOADED);
        }
        None => return Err(Until::Timestamp.into()),
    };
    if !s.state.header.retention.is_readable(at) {
        return Err(Response::TooOld.into());
    }
    fx.read_at = at;
    Ok(at)
}

/// Waits for those of these holders that may commit at or below `at`, and for the adders, which all may.
pub fn await_writers(
    s: &Snapshot,
    holders: impl Iterator<Item = TxnId>,
    adders: impl Iterator<Item = TxnId>,
    at: Timestamp,
) -> Act<()> {
    let holders = holders.filter_map(|txn| s.state.table.get(txn));
    let writers = holders.filter(|holder| holder.may_commit_by(at));
    let writers = writers.chain(adders.filter_map(|txn| s.state.table.get(txn)));
    let mut writers: Vec<_> = writers.map(|holder| holder.txn).collect();
    writers.sort_unstable_by_key(|txn| txn.id);
    writers.dedup();
    if writers.is_empty() { Ok(()) } else { Err(Until::Resolved { at, writers }.into()) }
}

#[derive(Default)]
pub struct ScanPage {
    rows: Vec<(Key, Value)>,
    ttls: Vec<(u32, Ttl)>,
    /// The [edge](Order) to go on from.
    next: Option<Key>,
    /// Rows, also those that the snapshot does not show.
    looked_at: usize,
    bytes: usize,
}

impl ScanPage {
    /// With so many more.
    fn has_room(&self, s: &Snapshot, scan: &Scan, rows: usize, bytes: usize) -> bool {
        self.rows.len() + rows < scan.limit as usize
            && self.looked_at < ROWS_PER_STEP
            && self.bytes + bytes < s.cx.page_bytes
    }

    /// After a hole it has every row as far as `next`, if it has come anywhere.
    fn read_slice(&mut self, s: &Snapshot, range: (&[u8], Option<&[u8]>), scan: &Scan, at: Timestamp) -> Result {
        // One buffer for the whole slice, cut up afterwards.
        let (mut buffer, mut lengths, mut live, before) = (Vec::new(), Vec::new(), 0, self.looked_at);
        let scanned = s.rows.scan(scan.order, range, at, &mut |key, stored| {
            if !self.has_room(s, scan, live, buffer.len()) || s.is_slice_spent() && self.looked_at > before {
                self.next = Some(scan.order.edge_before(key));
                return false;
            }
            self.looked_at += 1;
            // After a split the store has the other side's rows for a while.
            if !s.state.lineage.owns(key) {
                return true;
            }
            // An older version will have to be looked up.
            s.rows.add_work(if Space::Rows.version(stored) > at { LOOKUP_ROWS } else { 0 });
            live += usize::from(may_show(stored, at));
            buffer.extend_from_slice(key);
            buffer.extend_from_slice(stored);
            lengths.push((key.len(), stored.len()));
            true
        });
        if let Err(StoreError::Hole { key, .. }) = &scanned {
            // No row may come twice, even if the store cannot yet tell where the hole begins.
            let last = lengths.last().map(|(key, stored)| &buffer[buffer.len() - stored - key..][..*key]);
            let hole = (scan.order == Order::Ascending).then(|| key.clone());
            self.next = hole.max(last.map(|last| scan.order.edge_after(last)));
        }
        let mut buffer = Bytes::from(buffer);
        self.rows.reserve(live);
        for (key_length, stored_length) in lengths {
            let key = buffer.split_to(key_length);
            // Replaced values can be far larger than the rows that were counted above.
            if self.bytes >= s.cx.page_bytes {
                self.next = Some(scan.order.edge_before(&key));
                return Ok(());
            }
            let row = s.rows.row_at(&key, Row::parse(buffer.split_to(stored_length))?, at);
            if let Some(row) = row.inspect_err(|_| self.next = Some(scan.order.edge_before(&key)))?
                && let Some(value) = row.value()
            {
                self.ttls.extend(row.ttl().map(|ttl| (self.rows.len() as u32, ttl)));
                self.bytes += key.len() + value.len();
                self.rows.push((key, value));
            }
        }
        scanned
    }
}
