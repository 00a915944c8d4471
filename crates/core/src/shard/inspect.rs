//! Shows operators who holds what. Nothing here changes the shard.

use super::leader::Leader;
use super::state::TxnState;
use leasehold_proto::limits::MAX_FRAME_BYTES;
use leasehold_proto::*;
use std::cmp::Reverse;
use std::collections::VecDeque;

const WAITERS_SHOWN: usize = 5;
const ROWS_SHOWN: usize = 10;
/// More than a listed lock takes beside its key.
const LISTING_BYTES: usize = 160;

#[derive(Default)]
pub struct Handoffs(VecDeque<(LeaseTime, Handoff)>);

impl Leader {
    pub fn list_locks(&self, prefix: &[u8], limit: u32) -> Vec<LockInfo> {
        let mut keys: Vec<_> = self.tip.locks.keys().filter(|key| key.starts_with(prefix)).collect();
        if keys.len() > limit as usize {
            keys.select_nth_unstable(limit as usize);
            keys.truncate(limit as usize);
        }
        keys.sort_unstable();
        let mut bytes = 0;
        let fits = |key: &&Key| {
            bytes += key.len() + LISTING_BYTES;
            bytes < MAX_FRAME_BYTES
        };
        keys.into_iter().take_while(fits).filter_map(|key| self.lock_info(key)).collect()
    }

    fn lock_info(&self, key: &Key) -> Option<LockInfo> {
        let lock = self.tip.locks.get(key)?;
        let line = self.lines.line(key);
        Some(LockInfo {
            key: key.clone(),
            holder: lock.holder,
            primary: self.tip.txns.get(&lock.holder)?.txn.primary,
            prewritten: lock.has_intent(),
            waiting: line.map_or(0, |line| line.waiters().len() as u32),
            waiters: line.into_iter().flat_map(|line| line.waiters().take(WAITERS_SHOWN)).collect(),
        })
    }

    pub fn list_leases(&self, now: LeaseTime, txns: &[TxnId]) -> Vec<LeaseInfo> {
        let lease = |&txn: &TxnId| {
            let holder = self.tip.txns.get(&txn)?;
            let record = holder.record.as_ref()?;
            let left_ms = self.tip.deadlines.of(txn, record).saturating_sub(now);
            Some(LeaseInfo { txn, name: record.name.clone(), lease_ms: holder.txn.lease_ms, left_ms })
        };
        txns.iter().filter_map(lease).take(MAX_FRAME_BYTES / (limits::MAX_NAME_BYTES + LISTING_BYTES)).collect()
    }

    pub fn activity(&self, now: LeaseTime) -> Activity {
        let held = self.lines.lines().filter(|(key, _)| self.tip.locks.contains_key(*key));
        let mut lines: Vec<_> = held.map(|(key, line)| (Reverse(line.waiters().len()), key)).collect();
        lines.sort_unstable();
        let aged =
            |(at, handoff): &(LeaseTime, Handoff)| Handoff { ago_ms: now.saturating_sub(*at), ..handoff.clone() };
        Activity {
            counters: self.counters,
            open: self.tip.txns.values().filter(|holder| holder.record.is_some()).count() as u64,
            locks: self.tip.locks.len() as u64,
            waiters: self.lines.waiting() as u64,
            hottest: lines.into_iter().take(ROWS_SHOWN).filter_map(|(_, key)| self.lock_info(key)).collect(),
            handoffs: self.handoffs.0.iter().map(aged).collect(),
        }
    }

    /// Remembers one of an expired holder's rows: one that somebody waited for, if there is any.
    pub fn note_handoff(&mut self, now: LeaseTime, holder: &TxnState) {
        let next = |key: &Key| self.lines.line(key)?.waiters().next();
        let Some(key) = holder.keys.iter().find(|key| next(key).is_some()).or(holder.keys.first()) else { return };
        let handoff = Handoff { key: key.clone(), from: holder.txn.id, to: next(key), ago_ms: 0 };
        if self.handoffs.0.len() == ROWS_SHOWN {
            self.handoffs.0.pop_front();
        }
        self.handoffs.0.push_back((now, handoff));
    }
}
