//! Scans a range by merging its shards and the transaction's own writes.
//!
//! Invariant: a row is passed on only once every shard has been read past its key.

use super::read::Reading;
use super::{Advance, Progress, pending};
use crate::replan::Splits;
use crate::router::Target;
use crate::txn::Transaction;
use crate::world::World;
use crate::*;
use leasehold_proto::limits::MAX_KEY_BYTES;
use leasehold_proto::*;
use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Bound;

type Range = (Key, Option<Key>);

struct Cursor {
    shard: GroupId,
    rows: Vec<(Key, Value)>,
    /// What is left to read, if anything.
    rest: Option<Range>,
    /// The open call.
    asking: Option<u64>,
}

pub(crate) struct Merge {
    reading: Reading,
    cursors: Vec<Cursor>,
    /// The transaction's own writes take the place of committed rows.
    own_writes: bool,
    start: Key,
    end: Option<Key>,
    order: Order,
    /// `rows` has all of the range but this.
    unmerged: Range,
    limit: usize,
    /// Bytes that `rows` may still grow by. The last row may take it past that.
    room: usize,
    rows: Vec<(Key, Value)>,
    /// The committed values of the rows to which the transaction's deltas have been added.
    under_deltas: BTreeMap<Key, Option<Value>>,
    /// Only for a page.
    pub ttls: Option<BTreeMap<Key, Ttl>>,
    /// It stopped at `limit`, or for lack of room.
    full: bool,
    /// The size of the rows that shards have sent.
    pub bytes: usize,
}

impl Merge {
    /// Scans what the transaction sees.
    pub fn new(world: &World, (start, end): Range, order: Order, limit: usize, room: usize) -> Result<Merge, Error> {
        // One byte more than a key, so that a page can start after the longest.
        [&start].into_iter().chain(&end).try_for_each(|key| within("a scan's bound", key.len(), MAX_KEY_BYTES + 1))?;
        Ok(Merge { own_writes: true, order, ..Merge::committed(world, start, end, limit, room, Timestamp::NONE) })
    }

    pub fn page(world: &World, range: Range, order: Order, limit: usize) -> Result<Merge, Error> {
        Ok(Merge { ttls: Some(BTreeMap::new()), ..Merge::new(world, range, order, limit, PAGE_BYTES)? })
    }

    pub fn committed(world: &World, start: Key, end: Option<Key>, limit: usize, room: usize, at: Timestamp) -> Merge {
        let map = &world.router.map;
        let shards = match map.shard_of_range(&start, end.as_deref()) {
            _ if limit == 0 || end.as_ref().is_some_and(|end| *end <= start) => 0..0,
            Some(shard) => shard..shard + 1,
            None => map.born(),
        };
        let unmerged = (start.clone(), end.clone());
        let cursors =
            shards.map(|shard| Cursor { shard, rows: Vec::new(), rest: Some(unmerged.clone()), asking: None });
        let (reading, cursors) = (Reading::new(world, at), cursors.collect());
        let (rows, under_deltas) = (Vec::new(), BTreeMap::new());
        Merge {
            reading,
            cursors,
            own_writes: false,
            start,
            end,
            order: Order::Ascending,
            unmerged,
            limit,
            room,
            rows,
            under_deltas,
            ttls: None,
            full: false,
            bytes: 0,
        }
    }

    /// An heir goes on from where its parent had got to, whose rows so far include the heir's.
    pub fn replan(&mut self, world: &World, splits: &Splits) {
        let (only, mut heirs) = (world.router.map.shard_of_range(&self.start, self.end.as_deref()), Vec::new());
        for cursor in self.cursors.iter_mut().filter(|cursor| splits.divide(cursor.shard)) {
            cursor.asking = None;
            let heir = |shard| Cursor { shard, rows: Vec::new(), rest: cursor.rest.clone(), asking: None };
            match only {
                Some(shard) => cursor.shard = shard,
                None => heirs.extend(splits.heirs_of(|parent| parent == cursor.shard).into_iter().map(heir)),
            }
        }
        self.cursors.append(&mut heirs);
    }

    pub fn awaits(&self, call: u64) -> bool {
        self.cursors.iter().any(|cursor| cursor.asking == Some(call))
    }

    pub fn is_full(&self) -> bool {
        self.full
    }

    /// Adds its result to the read set, in ascending order. A scan that stopped early has seen nothing past its last row.
    pub fn remember(&self, txn: &mut Transaction, world: &mut World, rows: &[(Key, Value)]) {
        let past_last = rows.last().filter(|_| self.full).map(|(last, _)| self.order.edge_after(last));
        let committed = |(key, seen): &(Key, Value)| {
            Some((key.clone(), self.under_deltas.get(key).map_or(Some(seen), Option::as_ref)?.clone()))
        };
        let rows: Cow<[_]> = match self.order {
            Order::Ascending if self.under_deltas.is_empty() => rows.into(),
            Order::Ascending => rows.iter().filter_map(committed).collect(),
            Order::Descending => rows.iter().rev().filter_map(committed).collect(),
        };
        if !self.cursors.is_empty() {
            let (start, end) = self.order.passed((self.start.clone(), self.end.clone()), past_last);
            txn.remember_range(world, start, end, &rows);
        }
    }

    pub fn reply(&mut self, txn: &mut Transaction, world: &mut World, reply: Reply) {
        match (reply.response, self.cursors.iter_mut().find(|cursor| cursor.shard == reply.group)) {
            (Response::Rows { at, mut rows, resume, ttls }, Some(cursor)) => {
                self.reading.answered(txn, world, at);
                let ttls = ttls.into_iter().filter_map(|(row, ttl)| Some((rows.get(row as usize)?.0.clone(), ttl)));
                if let Some(all) = &mut self.ttls {
                    all.extend(ttls);
                }
                self.bytes += rows.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>();
                cursor.rows.append(&mut rows);
                cursor.rest = cursor.rest.take().zip(resume).map(|(asked, edge)| self.order.rest(asked, edge));
                cursor.asking = None;
            }
            (response, _) => self.reading.other(txn, world, response),
        }
    }

    pub fn advance(&mut self, txn: &mut Transaction, world: &mut World) -> Advance<Vec<(Key, Value)>> {
        if let Some(error) = self.reading.failure.take() {
            return Err(error);
        }
        if self.cursors.is_empty() {
            return Ok(Progress::Done(Vec::new()));
        }
        if self.cursors.iter().all(|cursor| cursor.asking.is_none()) {
            let rests = self.cursors.iter().filter_map(|cursor| cursor.rest.as_ref());
            let widest = rests.max_by_key(|(start, end)| (Reverse(start), end.is_none(), end)).cloned();
            let is_done = widest.is_none();
            match widest {
                Some(rest) if rest == self.unmerged => {}
                Some(rest) => {
                    self.merge_to(txn, if self.order == Order::Ascending { Some(&rest.0) } else { rest.1.as_ref() });
                    self.unmerged = rest;
                }
                None => self.merge_to(txn, None),
            }
            self.full = self.rows.len() >= self.limit || self.room == 0;
            if is_done || self.full {
                self.rows.truncate(self.limit);
                return Ok(Progress::Done(std::mem::take(&mut self.rows)));
            }
            self.ask(txn, world);
        }
        pending(world, self.reading.give_up_at)
    }

    /// With no edge, to the end.
    fn merge_to(&mut self, txn: &Transaction, edge: Option<&Key>) {
        let (merged, order, none) = (self.rows.len(), self.order, BTreeMap::new());
        let writes = if self.own_writes { &txn.writes } else { &none };
        let is_hidden = |key: &Key| writes.contains_key(key) || txn.withdrawn.contains(key);
        for cursor in &mut self.cursors {
            let ready = cursor.rows.partition_point(|(key, _)| edge.is_none_or(|edge| order.has_passed(key, edge)));
            self.rows.extend(cursor.rows.drain(..ready).filter(|(key, _)| !is_hidden(key)));
        }
        let (start, end) = order.passed((&self.unmerged.0, self.unmerged.1.as_ref()), edge);
        let span = (Bound::Included(start), end.map_or(Bound::Unbounded, |end| Bound::Excluded(end.max(start))));
        let own = writes.range::<Key, _>(span).filter_map(|(key, value)| Some((key.clone(), value.clone()?)));
        match order {
            Order::Ascending => self.rows.extend(own.take(self.limit)),
            Order::Descending => self.rows.extend(own.rev().take(self.limit)),
        }
        self.rows[merged..].sort_by(|a, b| order.compare(&a.0, &b.0));
        let counters = txn.counters.range::<Key, _>(span).filter(|(_, counter)| counter.delta.is_some());
        for (key, _) in counters.filter(|_| self.own_writes) {
            let at = self.rows.partition_point(|(other, _)| order.compare(other, key).is_lt());
            let committed = self.rows.get(at).is_some_and(|(other, _)| other == key).then(|| self.rows.remove(at).1);
            self.under_deltas.insert(key.clone(), committed.clone());
            self.rows.splice(at..at, txn.with_delta(key, committed).map(|value| (key.clone(), value)));
        }
        let fitting = self.rows[merged..].iter().take_while(|(key, value)| {
            let room = self.room;
            self.room = room.saturating_sub(key.len() + value.len());
            room > 0
        });
        let kept = merged + fitting.count();
        self.rows.truncate(kept);
    }

    /// Asks the shards that have run low for a little more than their share of the missing rows.
    fn ask(&mut self, txn: &mut Transaction, world: &mut World) {
        let Some(at) = self.reading.at(txn, world, self.cursors.len()) else { return };
        let missing = self.limit - self.rows.len();
        let share = missing / self.cursors.iter().filter(|cursor| cursor.rest.is_some()).count();
        // Rows that the transaction has deleted do not count, and would otherwise be fetched one by one.
        let limit = missing.min(share.saturating_add(share / 4 + 16)).saturating_add(txn.writes.len().min(64));
        for cursor in &mut self.cursors {
            let buffered: usize = cursor.rows.iter().map(|(key, value)| key.len() + value.len()).sum();
            let low = cursor.rows.len() <= limit / 2 && buffered < limits::CHUNK_BYTES / 2;
            if let (Some((start, end)), true) = (cursor.rest.clone(), low) {
                let scan = Scan { at, start, end, limit: limit.try_into().unwrap_or(u32::MAX), order: self.order };
                cursor.asking = Some(txn.call(world, Target::Leader(cursor.shard), Request::Scan(scan)));
            }
        }
    }
}
