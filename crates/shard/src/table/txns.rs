//! The transactions of a lock table, in numbered slots.
//!
//! Invariant: a transaction stays in its slot, so an index or a cursor can name it by that. No log or checkpoint does.
//!
//! Copies share their pages until one writes to them. With this `Arc`, finding that a page is not shared takes no locked
//! instruction, which would wait for every earlier write to reach the cache.

use super::locks::LOCK_BYTES;
use super::txn::Slot;
use crate::flat_table::{FlatTable, Hash};
use leasehold_machine::prefetch::prefetch;
use leasehold_proto::TxnId;
use std::ops::Range;
use triomphe::Arc;

const PAGE: usize = 32;

/// A walk prefetches so many slots ahead.
const AHEAD: u32 = 4;

/// A slot, and the number of one of its transaction's locks.
pub type Cursor = (u32, usize);

pub const START: Cursor = (0, 0);

#[derive(Clone)]
pub struct Txns {
    pages: Vec<Arc<[Option<Slot>; PAGE]>>,
    /// The work of one step, as a sum of [`super::RowLock::weight`].
    pub(super) step_bytes: usize,
}

impl Txns {
    pub fn new(step_bytes: usize) -> Txns {
        Txns { pages: Vec::new(), step_bytes }
    }

    /// Above every slot that is in use.
    pub fn end(&self) -> u32 {
        (self.pages.len() * PAGE) as u32
    }

    pub fn get(&self, slot: u32) -> Option<&Slot> {
        self.pages.get(slot as usize / PAGE)?[slot as usize % PAGE].as_ref()
    }

    /// Reads nothing of the slot itself.
    pub(super) fn place(&self, slot: u32) -> &Option<Slot> {
        &self.pages[slot as usize / PAGE][slot as usize % PAGE]
    }

    /// And the start of its page, which has the count of the page's copies.
    pub(super) fn prefetch(&self, slot: u32) {
        let page = &self.pages[slot as usize / PAGE];
        prefetch(&page[0]);
        prefetch(&page[slot as usize % PAGE]);
    }

    /// The slot is below [`Txns::end`], or the first after it.
    #[inline]
    pub(super) fn get_mut(&mut self, slot: u32) -> &mut Option<Slot> {
        let page = slot as usize / PAGE;
        if !self.pages.get(page).is_some_and(Arc::is_unique) {
            self.own(page);
        }
        &mut Arc::get_mut(&mut self.pages[page]).expect("it is not shared")[slot as usize % PAGE]
    }

    #[cold]
    fn own(&mut self, page: usize) {
        match self.pages.get_mut(page) {
            Some(page) => _ = Arc::make_mut(page),
            None => self.pages.push(Arc::default()),
        }
    }

    /// Visits a step's worth of transactions, each with the numbers of its locks that the step covers. Returns where to go on.
    pub fn walk(&self, from: Cursor, mut visit: impl FnMut(u32, &Slot, Range<usize>)) -> Option<Cursor> {
        let mut weight = 0;
        for (at, slot) in (from.0..self.end()).filter_map(|at| Some((at, self.get(at)?))) {
            self.get(at + 2 * AHEAD).into_iter().for_each(|later| prefetch(&*later.state));
            self.get(at + AHEAD).into_iter().for_each(|later| later.state.prefetch());
            let first = if at == from.0 { from.1 } else { 0 };
            if weight >= self.step_bytes {
                return Some((at, first));
            }
            let last = slot.state.locks.from(first).find(|(_, lock)| {
                weight += lock.weight();
                weight >= self.step_bytes
            });
            if let Some((last, _)) = last {
                visit(at, slot, first..last + 1);
                return Some((at, last + 1));
            }
            visit(at, slot, first..slot.state.locks.end());
            weight += LOCK_BYTES;
        }
        None
    }

    /// Has an item for each slot.
    pub(super) fn into_garbage(self) -> impl Iterator<Item = ()> {
        self.pages.into_iter().flat_map(|_page| [(); PAGE])
    }
}

/// Which transaction has which slot.
#[derive(Clone, Default)]
pub struct Directory {
    slots: FlatTable<u32>,
    /// The last to be freed is the first to be used again, while the processor still has it in its cache.
    free: Vec<u32>,
    used: u32,
}

impl Directory {
    pub fn prefetch(&self, txn: TxnId) {
        self.slots.prefetch(Hash::of(txn));
    }

    /// Its slot, or very rarely another's.
    pub fn guess(&self, txn: TxnId) -> Option<u32> {
        self.slots.get(Hash::of(txn)).next()
    }

    #[inline]
    pub fn get<'a>(&self, txns: &'a Txns, txn: TxnId) -> Option<(u32, &'a Slot)> {
        self.slots.get(Hash::of(txn)).find_map(|at| Some((at, txns.get(at).filter(|slot| slot.id == txn)?)))
    }

    pub fn len(&self) -> usize {
        self.used as usize - self.free.len()
    }

    /// The slots that the next transactions get, unless others come free first.
    pub fn next_free(&self) -> impl Iterator<Item = u32> {
        self.free.iter().rev().copied()
    }

    /// A free slot, for a transaction that has none.
    pub fn add(&mut self, txn: TxnId) -> u32 {
        let at = self.free.pop().unwrap_or(self.used);
        self.used = self.used.max(at + 1);
        self.slots.insert(Hash::of(txn), at);
        at
    }

    pub fn remove(&mut self, txn: TxnId, at: u32) {
        self.slots.remove(Hash::of(txn), at);
        self.free.push(at);
    }
}
