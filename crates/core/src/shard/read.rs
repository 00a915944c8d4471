//! Snapshot reads.
//!
//! Invariant: what a read returns at a timestamp stays true.
//!
//! The read raises `max_read_ts`, so whatever is prewritten here later commits above it. A value that was
//! prewritten earlier, or a vote, may still commit below it. If this shard is its primary, the raised `max_read_ts` settles
//! that too. Otherwise the reader waits for the verdict or
//! for the primary's [promise](super::push) to commit above the read. No reader waits out a lease, and none aborts a writer.
//!
//! Under the [read ceiling](super::ceiling) the answer needs no Raft round. It waits only for entries that
//! write the rows which it read.

use super::Result;
use super::leader::Leader;
use super::overlay::{View, bounds};
use super::table::Keys;
use super::versions::Row;
use crate::machine::{Context, ReplyTo, Route};
use crate::rows::ROWS_PER_STEP;
use leasehold_proto::limits::CHUNK_BYTES;
use leasehold_proto::shed::Priority;
use leasehold_proto::*;
use std::collections::BTreeMap;

/// How long a reader waits for the verdict before it asks.
const PATIENCE_MS: u64 = 10;
const ASK_AGAIN_MS: u64 = 100;
/// Past this many, blocked reads are dropped, to be sent again.
const MAX_BLOCKED: usize = 10_000;

#[derive(Default)]
pub struct Readers {
    /// By the first transaction that each waits for.
    blocked: BTreeMap<TxnId, Vec<Blocked>>,
    count: usize,
    /// Requests that write. They are not served in the middle of the verdict that woke them.
    woken: Vec<Blocked>,
}

impl Readers {
    pub fn has_woken(&self) -> bool {
        !self.woken.is_empty()
    }
}

struct Blocked {
    from: ReplyTo,
    request: Request,
    at: Timestamp,
    writers: Vec<Txn>,
    ask_at: LeaseTime,
    route: Route,
}

impl Leader {
    /// Serves a [`Request::Get`] or a [`Request::Scan`].
    pub fn read(&mut self, cx: &Context, from: ReplyTo, mut request: Request, fresh: Option<Timestamp>) -> Result {
        let (Request::Get(Get { at, .. }) | Request::Scan(Scan { at, .. })) = &mut request else { return Ok(()) };
        if self.out.is_full() {
            return self.refuse_as_overloaded(from);
        }
        if *at == Timestamp::NONE {
            match fresh {
                Some(fresh) => *at = fresh,
                None if cx.shed.refuses(Priority::of_read(from.id)) || self.oracle.is_full() => {
                    return self.refuse_as_overloaded(from);
                }
                None => return self.wait_for_oracle(from, request),
            }
        }
        let at = *at;
        if !self.state.header.retention.is_readable(at) {
            return self.answer(from, Response::TooOld);
        }
        self.raise_max_read_ts(at);
        let in_doubt = match &request {
            Request::Scan(scan) if cx.map.shard_of_range(&scan.start, scan.end.as_deref()).is_some() => {
                Keys::TaggedIntents
            }
            _ => Keys::InDoubt,
        };
        if matches!(request, Request::Scan(_)) && !self.state.table.keep_in_order(in_doubt) {
            return self.defer(from, request);
        }
        let (table, view) = (&self.state.table, self.view(cx));
        let (response, writers) = match &request {
            Request::Get(get) => {
                let values = values(&view, &get.keys, at)?;
                let held = get.keys[..values.len()].iter().filter_map(|key| table.find(key));
                let holders = held.filter(|held| held.is_in_doubt()).map(|held| held.holder.txn.id);
                let counters = get.keys[..values.len()].iter().filter_map(|key| self.state.counters.get(key));
                let writers = self.writers(holders, counters.flat_map(|counter| counter.in_doubt(at)), at);
                (Response::Values { at, values }, writers)
            }
            Request::Scan(scan) if scan.end.as_ref().is_none_or(|end| scan.start < end) => {
                let (rows, resume) = rows(&view, scan)?;
                let covered = bounds(&scan.start, resume.as_deref().or(scan.end.as_deref()));
                let adders = self.state.counters.range(covered).flat_map(|(_, counter)| counter.in_doubt(at));
                let writers = self.writers(table.holders(in_doubt, covered), adders, at);
                (Response::Rows { at, rows, resume }, writers)
            }
            _ => (Response::Rows { at, rows: Vec::new(), resume: None }, Vec::new()),
        };
        if writers.is_empty() {
            self.answer_read(cx, from, at, view.last_write(), response);
            self.counters.reads += 1;
        } else {
            self.wait_for_writers(cx, from, request, at, writers);
        }
        Ok(())
    }

    /// Serves the request again once none of these can commit at or below `at` unseen.
    pub fn wait_for_writers(
        &mut self,
        cx: &Context,
        from: ReplyTo,
        request: Request,
        at: Timestamp,
        writers: Vec<Txn>,
    ) {
        for &writer in &writers {
            self.flush_hint(writer.id);
            // An intent's verdict is about to come. A vote's may be a whole payment away.
            if self.state.table.get(writer.id).is_some_and(|holder| holder.min_commit == Timestamp::NONE) {
                self.pushes.add(&self.state.table, writer, at, Route::Leader, cx.now);
            }
        }
        if let Some(first) = writers.first().map(|txn| txn.id).filter(|_| self.readers.count < MAX_BLOCKED) {
            self.readers.count += 1;
            let blocked = Blocked { from, request, at, writers, ask_at: cx.now + PATIENCE_MS, route: Route::Leader };
            self.readers.blocked.entry(first).or_default().push(blocked);
        }
    }

    /// Those of these holders that may commit at or below `at`, and the adders, which all may.
    fn writers(
        &self,
        holders: impl Iterator<Item = TxnId>,
        adders: impl Iterator<Item = TxnId>,
        at: Timestamp,
    ) -> Vec<Txn> {
        let holders = holders.filter_map(|txn| self.state.table.get(txn));
        let writers = holders.filter(|holder| holder.may_commit_by(at));
        let writers = writers.chain(adders.filter_map(|txn| self.state.table.get(txn)));
        let mut writers: Vec<_> = writers.map(|holder| holder.txn).collect();
        writers.sort_unstable_by_key(|txn| txn.id);
        writers.dedup();
        writers
    }

    pub fn wake_readers(&mut self, cx: &Context, txn: TxnId) -> Result {
        for mut blocked in self.readers.blocked.remove(&txn).unwrap_or_default() {
            // The rows are read again only once, when the last of its writers is out of the way.
            let in_the_way =
                |txn: &Txn| self.state.table.get(txn.id).is_some_and(|holder| holder.may_commit_by(blocked.at));
            while blocked.writers.pop_if(|txn| !in_the_way(txn)).is_some() {}
            if let Some(next) = blocked.writers.last() {
                self.readers.blocked.entry(next.id).or_default().push(blocked);
            } else {
                self.readers.count -= 1;
                match blocked.request {
                    Request::Get(_) | Request::Scan(_) => self.read(cx, blocked.from, blocked.request, None)?,
                    _ => self.readers.woken.push(blocked),
                }
            }
        }
        Ok(())
    }

    pub fn serve_woken(&mut self, cx: &Context) -> Result {
        let woken = std::mem::take(&mut self.readers.woken);
        woken.into_iter().try_for_each(|blocked| self.serve(cx, blocked.from, blocked.request, Some(blocked.at)))
    }

    /// Asks the primaries about the writers that readers have waited for long enough.
    pub fn push_min_commit(&mut self, now: LeaseTime) {
        for blocked in self.readers.blocked.values_mut().flatten().filter(|blocked| blocked.ask_at <= now) {
            for &writer in &blocked.writers {
                self.pushes.add(&self.state.table, writer, blocked.at, blocked.route, now);
            }
            (blocked.ask_at, blocked.route) = (now + ASK_AGAIN_MS, Route::EveryWay);
        }
    }
}

fn values(view: &View, keys: &[Key], at: Timestamp) -> Result<Vec<Option<Value>>> {
    let (mut values, mut bytes) = (Vec::new(), 0);
    for key in keys.iter().take(ROWS_PER_STEP) {
        let value = view.newest(key)?.map(|row| view.value_at(key, &row, at)).transpose()?.flatten();
        bytes += value.as_ref().map_or(0, Value::len);
        values.push(value);
        if bytes >= CHUNK_BYTES {
            break;
        }
    }
    Ok(values)
}

/// Some rows of the range, and the key to go on from.
type Page = (Vec<(Key, Value)>, Option<Key>);

fn rows(view: &View, scan: &Scan) -> Result<Page> {
    // One buffer for the whole page, cut up afterwards.
    let (mut buffer, mut lengths, mut live, mut resume) = (Vec::new(), Vec::new(), 0, None);
    view.scan(&scan.start, scan.end.as_deref(), scan.at, &mut |key, stored| {
        if live >= scan.limit || lengths.len() >= ROWS_PER_STEP || buffer.len() >= CHUNK_BYTES {
            resume = Some(Key::copy_from_slice(key));
            return false;
        }
        live += u32::from(super::versions::may_show(stored, scan.at));
        buffer.extend_from_slice(key);
        buffer.extend_from_slice(stored);
        lengths.push((key.len(), stored.len()));
        true
    })?;
    let mut buffer = Bytes::from(buffer);
    let (mut rows, mut bytes) = (Vec::with_capacity(live as usize), 0);
    for (key_length, stored_length) in lengths {
        let key = buffer.split_to(key_length);
        // Replaced values can be far larger than the rows that were counted above.
        if bytes >= CHUNK_BYTES {
            return Ok((rows, Some(key)));
        }
        if let Some(value) = view.value_at(&key, &Row::parse(buffer.split_to(stored_length))?, scan.at)? {
            bytes += key.len() + value.len();
            rows.push((key, value));
        }
    }
    Ok((rows, resume))
}
