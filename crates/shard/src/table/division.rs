//! Divides the transactions and counters after a [split](super::lineage), a step at a time.
//!
//! Invariant: every effect and every checkpoint finds the state as if the split's entry had divided all of it.
//!
//! Each replica takes its steps when it likes. The parent goes on meanwhile, and divides a transaction out of turn before an
//! effect changes it. The child copies from the parent's table as that was at the split, and applies nothing until it has all.

use super::counters::Share;
use super::locks::Locks;
use super::state::State;
use super::{Blob, Kind, RowLock, TXN_BYTES, TxnState, Txns};
use leasehold_proto::*;
use std::sync::Arc;

/// The child's steps are so many times as long as the parent's, since all calls for its keys wait for them.
const CHILDS_HASTE: usize = 4;

/// What is left to do.
#[derive(Clone)]
pub struct Division {
    /// Those of this half.
    slots: Arc<Slots>,
    /// As in [`super::lineage::Split`].
    trims_holds: bool,
    /// In the child: the parent's.
    inherited: Option<Txns>,
    next_txn: u32,
    next_counter: Option<Blob>,
}

impl Division {
    pub fn new(slots: &Slots, trims_holds: bool, inherited: Option<Txns>) -> Division {
        let (slots, next_counter) = (Arc::new(slots.clone()), Some(Blob::from(&[][..])));
        Division { slots, trims_holds, inherited, next_txn: 0, next_counter }
    }

    /// A resumer's note of a key that it has unlocked goes with that key too.
    fn keeps(&self, lock: &RowLock) -> bool {
        !matches!(lock.kind, Kind::Released) && self.slots.has_key(&lock.key)
    }

    fn loses(&self, lock: &RowLock) -> bool {
        !matches!(lock.kind, Kind::Released) && !self.slots.has_key(&lock.key)
    }

    fn trims(&self, holder: &TxnState) -> bool {
        self.trims_holds && holder.prepared.is_some() && holder.verdict.is_none()
    }
}

impl State {
    pub fn is_dividing(&self) -> bool {
        self.division.is_some()
    }

    /// It is a child's, and lacks some of its transactions yet.
    pub fn is_inheriting(&self) -> bool {
        self.division.as_ref().is_some_and(|division| division.inherited.is_some())
    }

    /// Whether the transaction still has keys here that belong to the child.
    pub fn is_undivided(&self, txn: TxnId) -> bool {
        let Some(division) = &self.division else { return false };
        self.table.get(txn).is_some_and(|holder| {
            holder.locks.from(0).any(|(_, lock)| division.loses(lock))
                || holder.counters.iter().any(|key| !division.slots.has_key(key))
                || holder.published.keys().any(|key| !division.slots.has_key(key))
        })
    }

    /// The locks that the next effect on a transaction finds here, each with the number by which that effect must name it.
    pub fn locks_once_divided<'a>(&'a self, holder: &'a TxnState) -> impl Iterator<Item = (usize, &'a RowLock)> {
        let division = self.division.as_ref().filter(|_| self.is_undivided(holder.txn.id));
        let renumbers = division.is_some_and(|it| it.trims(holder));
        let kept = holder.locks.from(0).filter(move |(_, lock)| division.is_none_or(|it| it.keeps(lock)));
        kept.enumerate().map(move |(new, (old, lock))| (if renumbers { new } else { old }, lock))
    }

    /// Whether it is another primary's hold that has neither a key nor a resumer here. A resumer needs no such entry.
    fn is_keyless_hold(&self, holder: &TxnState) -> bool {
        let has_nothing = holder.locks.end() == 0 && holder.counters.is_empty();
        has_nothing && holder.awaits_verdict() && holder.prepared.is_some() && self.holds.kin(holder.txn.id).is_none()
    }

    /// A step takes at least one whole transaction.
    pub fn divide_step(&mut self) {
        let (mut work, step_bytes) = (0, self.table.step_bytes());
        let most_work = step_bytes * if self.is_inheriting() { CHILDS_HASTE } else { 1 };
        while work < most_work
            && let Some(division) = &mut self.division
        {
            let (at, txns) = (division.next_txn, division.inherited.as_ref().unwrap_or(self.table.txns()));
            if at >= txns.end() {
                let (from, most) = (division.next_counter.take(), step_bytes.div_ceil(TXN_BYTES));
                let keeps = |key: &[u8]| division.slots.has_key(key);
                division.next_counter = from.and_then(|from| self.counters.retain_from(&from, most, keeps));
                self.division.take_if(|division| division.next_counter.is_none());
                return;
            }
            division.next_txn += 1;
            let Some(slot) = txns.get(at) else { continue };
            let txn = slot.id;
            work += TXN_BYTES + slot.state.locks.size().memory + slot.state.counters.memory();
            self.table.postpone_indexing();
            match division.inherited.as_mut().and_then(|txns| txns.get_mut(at).take()) {
                Some(slot) => self.inherit(&slot.state),
                None => self.divide(txn),
            }
            self.table.catch_up_index();
        }
    }

    /// All that is left, at once.
    pub(super) fn finish_division(&mut self) {
        while self.is_dividing() {
            self.divide_step();
        }
    }

    /// In the parent. A repeat does nothing.
    pub(super) fn divide(&mut self, txn: TxnId) {
        let Some(division) = self.division.as_ref().filter(|_| self.is_undivided(txn)) else { return };
        self.table.edit(txn, |edit| {
            let keys = edit.txn.keys();
            edit.txn.counters.retain(|key| division.slots.has_key(key));
            edit.txn.published.remove(|key| !division.slots.has_key(key));
            if division.trims(edit.txn) {
                // A leader takes the numbers of a hold's locks from `locks_once_divided`.
                edit.renumber(|lock| division.keeps(lock));
                edit.txn.keys_elsewhere += keys - edit.txn.keys();
            } else {
                let lost = edit.txn.locks.from(0).filter(|(_, lock)| division.loses(lock));
                edit.release(&Vec::from_iter(lost.map(|(number, _)| number as u32)));
            }
        });
        self.drop_if_keyless(txn);
    }

    /// In the child.
    fn inherit(&mut self, holder: &TxnState) {
        let Some(division) = &self.division else { return };
        let (txn, mut guest) = (holder.txn.id, TxnState { record: None, locks: Locks::default(), ..holder.clone() });
        guest.counters.retain(|key| division.slots.has_key(key));
        guest.published.remove(|key| !division.slots.has_key(key));
        // Its primary needed no floor for a delta, since it chooses the timestamp.
        for key in guest.counters.iter() {
            let share = self.counters.get(key).and_then(|counter| counter.share(txn)).copied();
            if let Some(share @ Share { delta: Some(_), floor: Timestamp::NONE, .. }) = share {
                self.counters.share(txn, key, None, Share { floor: holder.min_commit, ..share });
            }
        }
        self.table.insert(guest, None);
        self.table.edit(txn, |edit| {
            holder.locks.from(0).filter(|(_, lock)| division.keeps(lock)).for_each(|(_, lock)| edit.push(lock.clone()));
            if division.trims(holder) {
                edit.txn.keys_elsewhere += holder.keys() - edit.txn.keys();
            }
        });
        self.drop_if_keyless(txn);
    }

    /// A hold asks for no more locks, and its earlier requests were planned before the split. So no late one is served, and
    /// its sequence number need not be kept.
    fn drop_if_keyless(&mut self, txn: TxnId) {
        let trims_holds = self.division.as_ref().is_some_and(|division| division.trims_holds);
        if trims_holds && self.table.get(txn).is_some_and(|holder| self.is_keyless_hold(holder)) {
            self.holds.remove(txn);
            self.table.clear(txn, DISMISSED, 0, |_| {});
        }
    }
}

/// Takes a hold without keys out of a table. Nobody hears of it.
const DISMISSED: Verdict = Verdict::RolledBack { reason: AbortReason::Requested, floor: Timestamp::NONE };
