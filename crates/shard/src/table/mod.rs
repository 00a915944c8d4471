//! A shard's replicated [state]. Most of it is the lock table: the transactions that have something there, and their locks.
//!
//! Invariant: no operation takes time in proportion to the table, or to more of a transaction than it names.
//!
//! Transactions lie in pages that copies share, so a copy costs next to nothing: a new leader takes one to run ahead of its log,
//! and a checkpoint is written from one on another thread. Each transaction has its locks in a flat list. That is all
//! that a follower keeps, unless the table is so large that a new leader would need long to [`Index`] it.

mod blob;
pub mod budget;
pub mod carried;
pub mod checkpoint;
mod codec;
pub mod counters;
pub mod division;
pub mod effect;
pub mod holds;
mod index;
pub mod lineage;
mod locks;
pub mod missing;
mod ordered;
pub mod published;
pub mod state;
pub mod superseded;
pub mod sweep;
mod txn;
mod txns;
pub mod unwritten;
mod value_log;

pub use blob::Blob;
pub use index::Held;
pub use locks::{Kind, LOCK_BYTES, RowLock};
pub use ordered::Keys;
pub use txn::{Lease, Slot, TXN_BYTES, TxnState};
pub use txns::{Cursor, START, Txns};

use budget::Shares;
use index::Index;
use leasehold_machine::prefetch::{BATCH, prefetch};
use leasehold_proto::*;
use std::collections::VecDeque;
use std::ops::Bound;
use triomphe::Arc;
use txns::Directory;

/// A follower keeps an index once the locks' memory is this many steps, about 50,000 locks, and until half is left.
const INDEXED_STEPS: usize = 8;

/// The memory of so many transactions is kept for the next ones.
const SPARE_TXNS: usize = 256;

#[derive(Clone, Default)]
pub struct Totals {
    /// The undecided transactions whose primary this shard is.
    pub open: usize,
    pub locks: usize,
    /// Those that list published rows.
    pub publishers: usize,
    pub memory: Shares,
}

impl Totals {
    /// What a transaction counts for.
    #[inline]
    fn of(slot: &Slot) -> [usize; 4] {
        let Slot { lease, state, .. } = slot;
        let locks = state.locks.size().held + state.counters.len();
        [lease.is_some().into(), locks, state.memory(), (!state.published.is_empty()).into()]
    }

    #[inline]
    fn change(&mut self, txn: TxnId, from: [usize; 4], to: [usize; 4]) {
        self.open = self.open + to[0] - from[0];
        self.locks = self.locks + to[1] - from[1];
        self.memory.change(txn, from[2], to[2]);
        self.publishers = self.publishers + to[3] - from[3];
    }
}

pub struct LockTable {
    txns: Txns,
    directory: Directory,
    totals: Totals,
    /// Those that have a verdict, in the order in which to clear them: commits first, since they still hold rows.
    clearing: VecDeque<TxnId>,
    index: Option<Index>,
    /// Of transactions that have left, without their locks.
    spare: Vec<Arc<TxnState>>,
}

impl LockTable {
    pub fn new(step_bytes: usize) -> LockTable {
        let (txns, directory) = (Txns::new(step_bytes), Directory::default());
        LockTable {
            txns,
            directory,
            totals: Totals::default(),
            clearing: VecDeque::new(),
            index: None,
            spare: Vec::new(),
        }
    }

    pub fn txns(&self) -> &Txns {
        &self.txns
    }

    pub fn step_bytes(&self) -> usize {
        self.txns.step_bytes
    }

    pub fn totals(&self) -> &Totals {
        &self.totals
    }

    /// For a [batch](leasehold_machine::prefetch) whose leases are about to be looked at. `found` hears their slots.
    pub fn prefetch_slots(&self, txns: impl Iterator<Item = TxnId> + Clone, mut found: impl FnMut(u32)) {
        txns.clone().for_each(|txn| self.directory.prefetch(txn));
        for at in txns.filter_map(|txn| self.directory.guess(txn)) {
            self.txns.prefetch(at);
            found(at);
        }
    }

    /// For the first batch of these, whose locks are.
    pub fn prefetch(&self, txns: impl Iterator<Item = TxnId> + Clone) {
        let (mut slots, mut count) = ([None; BATCH], 0);
        self.prefetch_slots(txns.clone().take(BATCH), |at| {
            (slots[count], count) = (Some(self.txns.place(at)), count + 1)
        });
        let new = txns.take(BATCH).count() - count;
        self.directory.next_free().take(new).for_each(|at| self.txns.prefetch(at));
        self.spare.iter().rev().take(new).for_each(|state| prefetch(&**state));
        let holders = slots[..count].iter().filter_map(|&slot| Some(&*slot?.as_ref()?.state));
        holders.clone().for_each(prefetch);
        holders.for_each(|holder| holder.locks.prefetch());
    }

    pub fn prefetch_key(&self, key: &[u8]) {
        self.index.iter().for_each(|index| index.prefetch(key));
    }

    pub fn slot(&self, txn: TxnId) -> Option<&Slot> {
        Some(self.directory.get(&self.txns, txn)?.1)
    }

    fn slot_mut(&mut self, txn: TxnId) -> Option<&mut Slot> {
        self.txns.get_mut(self.directory.get(&self.txns, txn)?.0).as_mut()
    }

    pub fn get(&self, txn: TxnId) -> Option<&TxnState> {
        self.slot(txn).map(|slot| &*slot.state)
    }

    /// Not for changing its locks, its published rows or its verdict, or for detaching it.
    pub fn get_mut(&mut self, txn: TxnId) -> Option<&mut TxnState> {
        self.slot_mut(txn).map(|slot| Arc::make_mut(&mut slot.state))
    }

    pub fn lease_mut(&mut self, txn: TxnId) -> Option<&mut Lease> {
        self.slot_mut(txn)?.lease.as_mut()
    }

    /// This and the next go through the whole table at once. Only an unsafe recovery needs them.
    pub fn revoke_leases(&mut self) {
        for at in 0..self.txns.end() {
            self.txns.get_mut(at).iter_mut().flat_map(|slot| &mut slot.lease).for_each(Lease::revoke);
        }
    }

    pub fn has_revoked_lease(&self) -> bool {
        (0..self.txns.end()).filter_map(|at| self.txns.get(at)?.lease).any(|lease| lease.is_revoked())
    }

    /// The number of the first lock that the next step would clear.
    pub fn last_step(&self, holder: &TxnState) -> usize {
        holder.locks.last_step(self.txns.step_bytes)
    }

    /// The next transaction to clear.
    pub fn decided(&self) -> Option<&TxnState> {
        self.get(*self.clearing.front()?)
    }

    /// The transaction must be new here, and have no locks yet.
    #[inline]
    pub fn insert(&mut self, state: TxnState, lease: Option<Lease>) {
        let Some(mut spare) = self.spare.pop() else { return self.place(Arc::new(state), lease) };
        let old = Arc::make_mut(&mut spare);
        *old = TxnState { locks: std::mem::take(&mut old.locks), ..state };
        self.place(spare, lease);
    }

    fn place(&mut self, state: Arc<TxnState>, lease: Option<Lease>) {
        let (txn, verdict) = (state.txn.id, state.verdict);
        let at = self.directory.get(&self.txns, txn).map(|(at, _)| at).unwrap_or_else(|| self.directory.add(txn));
        let slot = Slot { id: txn, lease, is_handed_on: state.is_handed_on(), state };
        self.totals.change(txn, [0; 4], Totals::of(&slot));
        *self.txns.get_mut(at) = Some(slot);
        if let Some(verdict) = verdict {
            self.plan_clearing(txn, verdict);
        }
    }

    fn plan_clearing(&mut self, txn: TxnId, verdict: Verdict) {
        let commits = |txn: &TxnId| matches!(self.get(*txn).and_then(|it| it.verdict), Some(Verdict::Committed(_)));
        let at = match verdict {
            Verdict::Committed(_) => self.clearing.partition_point(commits),
            Verdict::RolledBack { .. } => self.clearing.len(),
        };
        self.clearing.insert(at, txn);
    }

    /// Changes a transaction, if it is here.
    pub fn edit(&mut self, txn: TxnId, edit: impl FnOnce(&mut Edit)) {
        let Some((at, _)) = self.directory.get(&self.txns, txn) else { return };
        let Some(slot) = self.txns.get_mut(at) else { return };
        let before = Totals::of(slot);
        edit(&mut Edit { at, txn: Arc::make_mut(&mut slot.state), index: self.index.as_mut() });
        slot.is_handed_on = slot.state.is_handed_on();
        self.totals.change(txn, before, Totals::of(slot));
    }

    /// Gives a transaction its verdict, and clears its locks from number `keep` on, once `last_look` has seen them.
    /// With the last of them it leaves the table.
    pub fn clear(&mut self, txn: TxnId, verdict: Verdict, keep: usize, last_look: impl FnOnce(Option<&TxnState>)) {
        let Some((at, _)) = self.directory.get(&self.txns, txn) else { return last_look(None) };
        let mut slot = self.txns.get_mut(at).take().expect("the directory has it");
        let (before, was_decided) = (Totals::of(&slot), slot.state.verdict.is_some());
        last_look(Some(&slot.state));
        if let Some(index) = &mut self.index {
            slot.state.locks.from(keep).for_each(|(number, lock)| index.remove(at, number, lock));
        }
        if keep == 0 {
            self.directory.remove(txn, at);
            self.totals.change(txn, before, [0; 4]);
            if let Some(state) = Arc::get_mut(&mut slot.state).filter(|_| self.spare.len() < SPARE_TXNS)
                && state.locks.are_few()
                && state.counters.is_empty()
                && state.detached().is_none()
            {
                state.locks.clear();
                self.spare.push(slot.state);
            }
            return self.clearing.retain(|&other| other != txn);
        }
        let state = Arc::make_mut(&mut slot.state);
        state.locks.truncate(keep);
        state.counters = Default::default();
        (state.verdict, slot.lease) = (Some(verdict), None);
        self.totals.change(txn, before, Totals::of(&slot));
        *self.txns.get_mut(at) = Some(slot);
        if !was_decided {
            self.plan_clearing(txn, verdict);
        }
    }

    /// A copy, which takes the index with it.
    pub fn fork(&mut self) -> LockTable {
        LockTable { index: self.index.take(), ..self.without_index() }
    }

    fn without_index(&self) -> LockTable {
        let (txns, totals, clearing) = (self.txns.clone(), self.totals.clone(), self.clearing.clone());
        LockTable { txns, directory: self.directory.clone(), totals, clearing, index: None, spare: Vec::new() }
    }

    /// Frees a transaction or a key for each item.
    pub fn into_garbage(self) -> impl Iterator<Item = ()> {
        self.txns.into_garbage().chain(self.index.into_iter().flat_map(Index::into_garbage))
    }

    pub fn is_indexed(&self) -> bool {
        self.index.as_ref().is_some_and(Index::is_built)
    }

    pub fn index_step(&mut self) {
        self.index.get_or_insert_default().build_step(&self.txns);
    }

    /// Before an entry is applied. No key may be looked up until [`LockTable::catch_up_index`].
    pub fn postpone_indexing(&mut self) {
        self.index.iter_mut().for_each(Index::postpone);
    }

    pub fn catch_up_index(&mut self) {
        self.index.iter_mut().for_each(Index::catch_up);
    }

    /// On a follower, after each entry.
    pub fn index_if_large(&mut self) {
        match (self.totals.memory.total() - self.directory.len() * TXN_BYTES) / self.txns.step_bytes {
            INDEXED_STEPS.. => self.index_step(),
            steps if steps < INDEXED_STEPS / 2 => self.index = None,
            _ => {}
        }
    }

    fn index(&self) -> &Index {
        self.index.as_ref().filter(|index| index.is_built()).expect("keys are looked up only once they are indexed")
    }

    /// Of a hold and its resumer, the one that may write the row.
    pub fn find(&self, key: &[u8]) -> Option<Held<'_>> {
        self.index().find(&self.txns, key).max_by_key(Held::is_in_doubt)
    }

    pub fn held_by(&self, txn: TxnId, key: &[u8]) -> Option<Held<'_>> {
        self.index().find(&self.txns, key).find(|held| held.holder.txn.id == txn)
    }

    /// From now on the index keeps these keys in order. A large table needs [`LockTable::index_step`] first.
    pub fn keep_in_order(&mut self, keys: Keys) {
        self.index.get_or_insert_default().keep_in_order(&self.txns, keys);
    }

    pub fn is_in_order(&self, keys: Keys) -> bool {
        self.index().is_in_order(keys)
    }

    /// Whether [`LockTable::index_step`] has something to do.
    pub fn is_indexing(&self) -> bool {
        self.index.as_ref().is_none_or(|index| !index.is_built() || index.is_ordering())
    }

    /// The held keys from `start` on, if they are kept in order.
    pub fn held_from(&self, start: &[u8]) -> impl Iterator<Item = &[u8]> {
        let keys = self.index().range(Keys::All, (Bound::Included(start), Bound::Unbounded));
        // Among them are the keys of a rollback that has not been cleared yet.
        let mut last = None;
        keys.map(|(key, _)| key).filter(move |&key| last.replace(key) != Some(key) && self.find(key).is_some())
    }

    /// These keys in the range, each with its holder, if they are kept in order.
    pub fn locks(&self, keys: Keys, range: (Bound<&[u8]>, Bound<&[u8]>)) -> impl Iterator<Item = (&[u8], TxnId)> {
        self.index().range(keys, range).filter_map(|(key, at)| Some((key, self.txns.get(at)?.id)))
    }

    /// Only the holders. One may come more than once.
    pub fn holders(&self, keys: Keys, range: (Bound<&[u8]>, Bound<&[u8]>)) -> impl Iterator<Item = TxnId> {
        let mut last = None;
        self.locks(keys, range).map(|(_, txn)| txn).filter(move |&txn| last.replace(txn) != Some(txn))
    }
}

/// Changes one transaction's locks, and the index with them.
pub struct Edit<'a> {
    at: u32,
    pub txn: &'a mut TxnState,
    index: Option<&'a mut Index>,
}

impl Edit<'_> {
    pub fn push(&mut self, lock: RowLock) {
        if let Some(index) = self.index.as_mut().filter(|_| self.txn.holds(&lock)) {
            index.insert(self.at, self.txn.locks.end(), &lock);
        }
        self.txn.locks.push(lock);
    }

    /// The key stays as it is.
    pub fn update(&mut self, number: u32, update: impl FnOnce(&mut RowLock)) {
        let (at, number) = (self.at, number as usize);
        self.txn.locks.update(number, |lock| {
            update(lock);
            self.index.iter_mut().for_each(|index| index.update(at, lock));
        });
    }

    /// Keeps only these locks, and closes the gaps between them.
    fn renumber(&mut self, keep: impl Fn(&RowLock) -> bool) {
        let locks = std::mem::take(&mut self.txn.locks);
        if let Some(index) = &mut self.index {
            locks.from(0).for_each(|(number, lock)| index.remove(self.at, number, lock));
        }
        locks.from(0).filter(|(_, lock)| keep(lock)).for_each(|(_, lock)| self.push(lock.clone()));
    }

    pub fn release(&mut self, numbers: &[u32]) {
        let (at, locks) = (self.at, &mut self.txn.locks);
        for &number in numbers {
            let released = locks.update(number as usize, |lock| std::mem::replace(lock, RowLock::released()));
            if let (Some(lock), Some(index)) = (released, &mut self.index) {
                index.remove(at, number as usize, &lock);
            }
        }
        let last = locks.from(0).rfind(|(_, lock)| !matches!(lock.kind, Kind::Released)).map(|(number, _)| number);
        locks.truncate(last.map_or(0, |last| last + 1));
    }
}
