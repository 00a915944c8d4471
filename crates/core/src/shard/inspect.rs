//! Shows who holds what. Nothing here changes the shard.

use super::Result;
use super::leader::Leader;
use super::overlay::bounds;
use super::table::{Blob, Cursor, Held, Keys, START, Slot};
use crate::machine::{Context, ReplyTo};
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

#[derive(Default)]
pub struct Handoffs(VecDeque<(LeaseTime, Handoff)>);

/// A listing of locks that is under way.
pub struct Listing {
    to: ReplyTo,
    prefix: Key,
    limit: usize,
    next: Cursor,
    /// The lowest keys so far.
    keys: BTreeSet<Blob>,
}

impl Leader {
    pub fn list_locks(&mut self, to: ReplyTo, prefix: Key, limit: u32) -> Result {
        if self.listings.len() >= MAX_LISTINGS {
            return self.refuse_as_overloaded(to);
        }
        let limit = (limit as usize).min(MAX_FRAME_BYTES / LISTING_BYTES);
        self.listings.push_back(Listing { to, prefix, limit, next: START, keys: BTreeSet::new() });
        self.listing_step();
        Ok(())
    }

    pub fn listing_step(&mut self) {
        let Some(Listing { to, prefix, limit, next, mut keys }) = self.listings.pop_front() else { return };
        let next = self.state.table.txns().walk(next, |_, Slot { state, .. }, numbers| {
            for lock in state.locks.range(numbers).filter(|lock| state.holds(lock) && lock.key.starts_with(&prefix)) {
                keys.insert(lock.key.clone());
                if keys.len() > limit {
                    keys.pop_last();
                }
            }
        });
        if let Some(next) = next {
            return self.listings.push_front(Listing { to, prefix, limit, next, keys });
        }
        let counters = self.state.counters.range(bounds(&prefix, None)).take_while(|(key, _)| key.starts_with(&prefix));
        let shares = counters.flat_map(|(key, counter)| counter.shares().map(move |share| (key, share)));
        let shares = shares.filter_map(|(key, (&txn, share))| {
            let (holder, reserved) = (self.state.table.get(txn)?.txn, Some(share.reserved));
            Some(LockInfo { reserved, ..self.describe(key, holder, share.delta.is_some()) })
        });
        let mut locks: Vec<_> = keys.iter().filter_map(|key| self.lock_info(key)).chain(shares.take(limit)).collect();
        locks.sort_by(|one, other| one.key.cmp(&other.key));
        let mut bytes = 0;
        let fits = |lock: &LockInfo| {
            bytes += lock.key.len() + LISTING_BYTES;
            bytes < MAX_FRAME_BYTES
        };
        let locks = locks.into_iter().take(limit).take_while(fits).collect();
        self.out.reply(to, Response::Locks(locks));
    }

    pub fn list_held(&mut self, cx: &Context, to: ReplyTo, start: Key, end: Option<Key>, limit: u32) -> Result {
        if self.out.is_full() || cx.shed.refuses(Priority::of_read(to.id)) {
            return self.refuse_as_overloaded(to);
        }
        if !self.state.table.keep_in_order(Keys::All) {
            return self.defer(to, Request::Held { start, end, limit });
        }
        let mut held = self.state.table.held_from(&start).take_while(|key| end.as_deref().is_none_or(|end| *key < end));
        let (mut keys, mut bytes) = (Vec::new(), 0);
        while keys.len() < HELD_KEYS.min(limit as usize)
            && bytes < CHUNK_BYTES
            && let Some(key) = held.next()
        {
            bytes += key.len();
            keys.push(Key::copy_from_slice(key));
        }
        let resume = held.next().map(Key::copy_from_slice);
        drop(held);
        self.answer(to, Response::Held { keys, resume })
    }

    fn lock_info(&self, key: &[u8]) -> Option<LockInfo> {
        let Held { holder, lock, .. } = self.state.table.find(key)?;
        Some(self.describe(key, holder.txn, lock.has_intent()))
    }

    fn describe(&self, key: &[u8], holder: Txn, prewritten: bool) -> LockInfo {
        let queue = self.queues.queue(key);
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

    pub fn list_leases(&self, now: LeaseTime, txns: &[TxnId]) -> Vec<LeaseInfo> {
        let lease = |&txn: &TxnId| {
            let slot = self.state.table.slot(txn)?;
            let (lease, record) = (slot.lease?, slot.state.record.as_ref()?);
            Some(LeaseInfo {
                txn,
                name: record.name(),
                lease_ms: lease.ms,
                left_ms: lease.deadline.saturating_sub(now),
                age_ms: now.saturating_sub(slot.state.since),
                address: record.address,
                detached: slot.state.has_no_owner(),
            })
        };
        txns.iter().filter_map(lease).take(MAX_FRAME_BYTES / (limits::MAX_NAME_BYTES + LISTING_BYTES)).collect()
    }

    pub fn activity(&self, now: LeaseTime) -> Activity {
        let held = self.queues.queues().filter(|(key, _)| self.state.table.find(key).is_some());
        let mut queues: Vec<_> = held.map(|(key, queue)| (Reverse(queue.waiters().len()), key)).collect();
        queues.sort_unstable();
        let aged =
            |(at, handoff): &(LeaseTime, Handoff)| Handoff { ago_ms: now.saturating_sub(*at), ..handoff.clone() };
        Activity {
            oldest_snapshot: None,
            counters: self.counters,
            open: self.state.table.totals().open as u64,
            locks: self.state.table.totals().locks as u64,
            waiters: self.queues.waiting() as u64,
            hottest: queues.into_iter().take(ROWS_SHOWN).filter_map(|(_, key)| self.lock_info(key)).collect(),
            handoffs: self.handoffs.0.iter().map(aged).collect(),
        }
    }

    /// Remembers one of an expired holder's rows: one that somebody waited for, if there is any.
    pub fn note_handoff(&mut self, now: LeaseTime, txn: TxnId) {
        let Some(holder) = self.state.table.get(txn) else { return };
        let locks = holder.locks.from(self.state.table.last_step(holder)).filter(|(_, lock)| holder.holds(lock));
        let rows = locks.map(|(_, lock)| (&lock.key, self.queues.queue(&lock.key).and_then(|it| it.waiters().next())));
        let Some((key, to)) = rows.min_by_key(|(_, next)| next.is_none()) else { return };
        let handoff = Handoff { key: Key::copy_from_slice(key), from: txn, to, ago_ms: 0 };
        if self.handoffs.0.len() == ROWS_SHOWN {
            self.handoffs.0.pop_front();
        }
        self.handoffs.0.push_back((now, handoff));
    }
}
