//! Shows who holds what. Nothing here changes the shard.

use super::{Act, OVERLOADED, Snapshot, Unfinished};
use crate::mvcc::overlay::bounds;
use crate::oldest::OldestHolders;
use crate::table::{Blob, Cursor, Held, Keys, START, Slot, TxnState};
use crate::waits::graph::Graph;
use crate::waits::{Call, PATIENCE, Until};
use leasehold_machine::rows::ROWS_PER_STEP;
use leasehold_machine::timing::MS;
use leasehold_proto::frames::Size;
use leasehold_proto::limits::{CHUNK_BYTES, MAX_FRAME_BYTES};
use leasehold_proto::shed::Priority;
use leasehold_proto::*;
use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};

const WAITERS_SHOWN: usize = 5;
const MAX_LISTINGS: usize = 16;
/// In one answer, since other requests wait meanwhile.
const HELD_KEYS: usize = 4_096;
const ROWS_SHOWN: usize = 10;
/// More than a listed lock takes beside its key.
const LISTING_BYTES: usize = 160;
/// A listing waits no longer for couriers, however many answers they bring.
const LONGEST_WAIT: u64 = 2_000 * MS;

#[derive(Default)]
pub struct Handoffs(VecDeque<(LeaseTime, Handoff)>);

/// A listing of locks that is under way.
pub struct Listing {
    next: Cursor,
    /// The lowest keys so far.
    keys: BTreeSet<Blob>,
}

pub(super) fn locks(s: &Snapshot, prefix: &[u8], limit: u32, waited: Option<Until>) -> Act {
    let Listing { next, mut keys } = match Unfinished::of(waited) {
        Ok(Unfinished::Locks(listing)) => listing,
        _ if s.parked.listings() >= MAX_LISTINGS => return Err(OVERLOADED),
        _ => Listing { next: START, keys: BTreeSet::new() },
    };
    let limit = (limit as usize).min(MAX_FRAME_BYTES / LISTING_BYTES);
    let next = s.state.table.txns().walk(next, |_, Slot { state, .. }, numbers| {
        for lock in state.locks.range(numbers).filter(|lock| state.holds(lock) && lock.key.starts_with(prefix)) {
            keys.insert(lock.key.clone());
            if keys.len() > limit {
                keys.pop_last();
            }
        }
    });
    if let Some(next) = next {
        s.rows.add_work(2 * ROWS_PER_STEP);
        return Err(Unfinished::Locks(Listing { next, keys }).into());
    }
    let counters = s.state.counters.range(bounds(prefix, None)).take_while(|(key, _)| key.starts_with(prefix));
    let shares = counters.flat_map(|(key, counter)| counter.shares().map(move |(&txn, _)| (key, txn)));
    let shares = shares.filter_map(|(key, txn)| describe_share(s.graph(), key, txn));
    let mut locks: Vec<_> = keys.iter().filter_map(|key| lock_info(s.graph(), key)).chain(shares.take(limit)).collect();
    let prelocks = s.queues.prelocks();
    let prelocked = prelocks.keys().filter(|key| key.starts_with(prefix));
    locks.extend(
        prelocked
            .filter_map(|key| Some(describe(s.graph(), key, s.state.table.get(prelocks.get(key)?.txn)?.txn, false))),
    );
    locks.sort_by(|one, other| one.key.cmp(&other.key));
    let mut reply = Size { bytes: LISTING_BYTES, structure: LISTING_BYTES };
    let fits = |lock: &LockInfo| {
        let bytes = Size::of(lock).bytes;
        reply = Size { bytes: reply.bytes + bytes, structure: reply.structure + bytes - lock.key.len() };
        reply.is_within(Size::NOTICE)
    };
    let locks = locks.into_iter().take(limit).take_while(fits).collect();
    Ok(Response::Locks(locks).into())
}

pub(super) fn held(
    s: &Snapshot,
    call: &Call,
    start: &[u8],
    end: Option<&[u8]>,
    limit: u32,
    waited: Option<Until>,
) -> Act {
    if s.out.is_full() || s.cx.shed.refuses(Priority::of_read(call.from.id)) {
        return Err(OVERLOADED);
    } else if !s.state.table.is_in_order(Keys::All) {
        return Err(Until::Ordered(Keys::All).into());
    }
    let mut held = s.state.table.held_from(start).take_while(|key| end.is_none_or(|end| *key < end));
    let (mut keys, mut bytes) = (Vec::new(), 0);
    while keys.len() < HELD_KEYS.min(limit as usize)
        && bytes < CHUNK_BYTES
        && let Some(key) = held.next()
    {
        bytes += key.len();
        keys.push(Key::copy_from_slice(key));
    }
    let resume = held.next().map(Key::copy_from_slice);
    s.rows.add_work(keys.len());
    let holders = keys.iter().filter_map(|key| Some(s.state.table.find(key)?.holder.txn.id));
    await_couriers(s, call, holders, !matches!(waited, Some(Until::Courier { .. })))?;
    Ok(Response::Held { keys, resume }.into())
}

/// Before it lists holders whose primaries do not answer. They may be long dead, and its caller the first that can ask.
/// It waits for a moment, and then for as long as couriers bring answers from those primaries.
fn await_couriers(s: &Snapshot, call: &Call, holders: impl Iterator<Item = TxnId>, is_first: bool) -> Act<()> {
    let (now, micros, errands) = (s.cx.now, s.cx.micros, &s.questions.errands);
    if errands.is_empty() || s.parked.is_crowded(true) {
        return Ok(());
    }
    let came_at = now.saturating_sub((micros - call.arrived) / MS);
    let waits = holders.filter_map(|txn| s.questions.may_have_ended(now, came_at, txn)).map(|holder| {
        let patience = PATIENCE + errands.answered_at(holder.primary).saturating_sub(came_at) * MS;
        (call.arrived + patience.min(LONGEST_WAIT), holder.id)
    });
    // A pass comes to the highest last.
    let wait = waits.max().filter(|&(until, _)| micros < until);
    wait.map_or(Ok(()), |(until, holder)| Err(Until::Courier { holder, until, is_first }.into()))
}

fn lock_info(graph: Graph, key: &[u8]) -> Option<LockInfo> {
    let Held { holder, lock, .. } = graph.state.table.find(key)?;
    // A resumer may have ended, and whoever aborts the row's holder means the hold.
    let hold = graph.state.holds.hold_of(holder.txn.id).and_then(|hold| graph.state.table.held_by(hold, key));
    Some(describe(graph, key, hold.map_or(holder, |kept| kept.holder).txn, lock.has_intent()))
}

/// Or its first share in a counter.
fn first_lock(graph: Graph, holder: &TxnState) -> Option<LockInfo> {
    if let Some((_, lock)) = holder.locks.from(0).take(HELD_KEYS).find(|(_, lock)| holder.holds(lock)) {
        return Some(describe(graph, &lock.key, holder.txn, lock.has_intent()));
    }
    describe_share(graph, holder.counters.first()?, holder.txn.id)
}

fn describe_share(graph: Graph, key: &[u8], txn: TxnId) -> Option<LockInfo> {
    let (holder, share) = (graph.state.table.get(txn)?.txn, graph.share(txn, key)?);
    Some(LockInfo { reserved: Some(share.reserved), ..describe(graph, key, holder, share.delta.is_some()) })
}

fn describe(graph: Graph, key: &[u8], holder: Txn, prewritten: bool) -> LockInfo {
    let queue = graph.queues.queue(key);
    LockInfo {
        key: Key::copy_from_slice(key),
        holder: holder.id,
        primary: holder.primary,
        prewritten,
        reserved: None,
        waiting: queue.map_or(0, |queue| queue.waiters().len() as u32),
        waiters: queue.into_iter().flat_map(|queue| queue.waiters().take(WAITERS_SHOWN)).collect(),
    }
}

pub(super) fn leases(s: &Snapshot, txns: &[TxnId]) -> Vec<LeaseInfo> {
    let lease = |&txn: &TxnId| {
        let slot = s.state.table.slot(s.state.holds.resumer_of(txn).unwrap_or(txn))?;
        let since = s.state.table.get(s.state.holds.hold_of(txn).unwrap_or(txn))?.since;
        let (lease, record) = (slot.lease?, slot.state.record.as_ref()?);
        Some(LeaseInfo {
            txn,
            name: record.name(),
            lease_ms: lease.ms,
            left_ms: lease.deadline.saturating_sub(s.cx.now),
            age_ms: s.cx.now.saturating_sub(since),
            address: record.address,
            detached: slot.state.has_no_owner(),
        })
    };
    txns.iter().filter_map(lease).collect()
}

pub fn activity(
    graph: Graph,
    counters: Counters,
    handoffs: &Handoffs,
    oldest: &OldestHolders,
    now: LeaseTime,
) -> Activity {
    let held = graph.queues.queues().filter(|(key, _)| graph.state.table.find(key).is_some());
    let mut queues: Vec<_> = held.map(|(key, queue)| (Reverse(queue.waiters().len()), key)).collect();
    queues.sort_unstable();
    let aged = |(at, handoff): &(LeaseTime, Handoff)| Handoff { ago_ms: now.saturating_sub(*at), ..handoff.clone() };
    let oldest = || oldest.iter().filter_map(|txn| graph.state.table.get(txn)).filter(|it| it.verdict.is_none());
    Activity {
        #[cfg(feature = "next-format")]
        mark: graph.state.header.mark,
        oldest: oldest().filter_map(|holder| first_lock(graph, holder)).collect(),
        oldest_hold_ms: oldest().next().map_or(0, |holder| now.saturating_sub(holder.since)),
        counters,
        open: graph.state.table.totals().open as u64,
        locks: graph.state.table.totals().locks as u64,
        waiters: graph.queues.waiting() as u64,
        hottest: queues.into_iter().take(ROWS_SHOWN).filter_map(|(_, key)| lock_info(graph, key)).collect(),
        handoffs: handoffs.0.iter().map(aged).collect(),
        loss: leasehold_proto::format::Since(graph.state.missing.loss(graph.state.unsafe_recoveries.ended)),
        is_replaying: leasehold_proto::format::Since(graph.state.missing.superseded.is_replaying()),
        ..Activity::default()
    }
}

impl Handoffs {
    /// Remembers one of an expired holder's rows: one that somebody waited for, if there is any.
    pub fn note(&mut self, graph: Graph, now: LeaseTime, txn: TxnId) {
        let Some(holder) = graph.state.table.get(txn) else { return };
        let locks = holder.locks.from(graph.state.table.last_step(holder)).filter(|(_, lock)| holder.holds(lock));
        let rows = locks.map(|(_, lock)| (&lock.key, graph.queues.queue(&lock.key).and_then(|it| it.waiters().next())));
        let Some((key, to)) = rows.min_by_key(|(_, next)| next.is_none()) else { return };
        let handoff = Handoff { key: Key::copy_from_slice(key), from: txn, to, ago_ms: 0 };
        if self.0.len() == ROWS_SHOWN {
            self.0.pop_front();
        }
        self.0.push_back((now, handoff));
    }
}
