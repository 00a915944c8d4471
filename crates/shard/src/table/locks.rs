//! One transaction's locks on a shard, numbered in the order in which it took them.
//!
//! Invariant: a lock keeps its number while it is held, so the log names it by that and a follower never looks a key up.
//!
//! They lie in pages that copies of the table share, so a change to a large transaction copies one page at most.

use super::blob::Blob;
use leasehold_machine::prefetch::prefetch;
use leasehold_proto::{Timestamp, Ttl};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::ops::Range;
use std::sync::Arc;

const PAGE: usize = 256;

/// What a lock takes in memory beside its key and value, with its place in the index.
pub const LOCK_BYTES: usize = 128;

#[derive(Clone, Serialize, Deserialize)]
pub struct RowLock {
    pub key: Blob,
    /// Of the last request that was granted it.
    pub seq: u32,
    /// The row's commit timestamp, or `NONE` if nothing is stored.
    pub version: Timestamp,
    /// Unless this is `NONE` the lock is an implicit prepare, which a commit at or above it may use.
    pub floor: Timestamp,
    pub kind: Kind,
    /// Of its intent.
    #[serde(skip)]
    pub ttl: Option<Ttl>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Kind {
    /// Keeps the numbers of the locks after it.
    Released,
    Locked,
    /// Prewritten with this value. `None` deletes.
    Intent(Option<Blob>),
    /// No lock. A resumer has unlocked this key of its hold's.
    Unlocked,
}

impl RowLock {
    pub fn new(key: &[u8], version: Timestamp, kind: Kind) -> RowLock {
        RowLock { key: key.into(), seq: 0, version, floor: Timestamp::NONE, kind, ttl: None }
    }

    pub fn released() -> RowLock {
        RowLock::new(&[], Timestamp::NONE, Kind::Released)
    }

    pub fn is_released(&self) -> bool {
        matches!(self.kind, Kind::Released | Kind::Unlocked)
    }

    pub fn intent(&self) -> Option<Option<&[u8]>> {
        if let Kind::Intent(value) = &self.kind { Some(value.as_deref()) } else { None }
    }

    pub fn has_intent(&self) -> bool {
        self.intent().is_some()
    }

    pub fn is_implicit_prepare(&self) -> bool {
        self.floor != Timestamp::NONE
    }

    /// Its holder can commit a new value without this shard hearing first.
    pub fn is_in_doubt(&self) -> bool {
        self.has_intent() || self.is_implicit_prepare()
    }

    #[inline]
    fn size(&self) -> Size {
        let value_bytes = self.intent().flatten().map_or(0, <[u8]>::len);
        Size {
            held: usize::from(!self.is_released()),
            intents: usize::from(self.has_intent()),
            key_bytes: self.key.len(),
            write_bytes: if self.has_intent() { self.key.len() + value_bytes } else { 0 },
            memory: LOCK_BYTES + self.key.len() + value_bytes,
        }
    }

    /// About how much work it is to copy, index or clear, in bytes.
    pub fn weight(&self) -> usize {
        self.size().memory + if self.has_intent() { 7 * LOCK_BYTES } else { LOCK_BYTES }
    }
}

#[derive(Clone, Copy, Default)]
pub struct Size {
    pub held: usize,
    pub intents: usize,
    pub key_bytes: usize,
    /// The keys and values of the intents.
    pub write_bytes: usize,
    pub memory: usize,
}

impl Size {
    fn change(&mut self, from: Size, to: Size) {
        self.held = self.held + to.held - from.held;
        self.intents = self.intents + to.intents - from.intents;
        self.key_bytes = self.key_bytes + to.key_bytes - from.key_bytes;
        self.write_bytes = self.write_bytes + to.write_bytes - from.write_bytes;
        self.memory = self.memory + to.memory - from.memory;
    }
}

#[derive(Clone, Default)]
pub struct Locks {
    /// Most transactions have one lock on a shard, which then needs no allocation.
    first_page: SmallVec<[RowLock; 1]>,
    pages: Vec<Arc<Vec<RowLock>>>,
    size: Size,
}

impl Locks {
    pub fn size(&self) -> Size {
        self.size
    }

    pub fn prefetch(&self) {
        if self.first_page.spilled() {
            prefetch(&self.first_page[..]);
        } else if let Some(value) = self.first_page.first().and_then(RowLock::intent).flatten() {
            prefetch(value);
        }
    }

    /// The number that the next lock gets.
    pub fn end(&self) -> usize {
        self.pages.last().map_or(self.first_page.len(), |last| self.pages.len() * PAGE + last.len())
    }

    pub fn get(&self, number: usize) -> Option<&RowLock> {
        match (number / PAGE).checked_sub(1) {
            None => self.first_page.get(number),
            Some(page) => self.pages.get(page)?.get(number % PAGE),
        }
    }

    /// Those from this number on, each with its number.
    pub fn from(&self, first: usize) -> impl DoubleEndedIterator<Item = (usize, &RowLock)> {
        (first..self.end()).filter_map(|number| Some((number, self.get(number)?)))
    }

    /// The keys of its hold's that a resumer has unlocked. It may have locked them again.
    pub fn unlocked(&self) -> impl Iterator<Item = &[u8]> {
        self.from(0).filter(|(_, lock)| matches!(lock.kind, Kind::Unlocked)).map(|(_, lock)| &*lock.key)
    }

    pub fn range(&self, numbers: Range<usize>) -> impl Iterator<Item = &RowLock> {
        numbers.filter_map(|number| self.get(number))
    }

    /// The number from which the last step's worth of them begins.
    pub fn last_step(&self, step_bytes: usize) -> usize {
        let mut weight = 0;
        let fits = self.from(0).rev().take_while(|(_, lock)| {
            let before = weight;
            weight += lock.weight();
            before < step_bytes
        });
        self.end() - fits.count()
    }

    pub fn reserve(&mut self, more: usize) {
        self.first_page.reserve(more.min(PAGE - self.first_page.len()));
    }

    #[inline]
    pub fn push(&mut self, lock: RowLock) {
        self.size.change(Size::default(), lock.size());
        match self.pages.last_mut().filter(|last| last.len() < PAGE) {
            Some(last) => Arc::make_mut(last).push(lock),
            None if self.first_page.len() < PAGE => self.first_page.push(lock),
            None => self.pages.push(Arc::new(vec![lock])),
        }
    }

    pub fn update<T>(&mut self, number: usize, update: impl FnOnce(&mut RowLock) -> T) -> Option<T> {
        let lock = match (number / PAGE).checked_sub(1) {
            None => self.first_page.get_mut(number)?,
            Some(page) => Arc::make_mut(self.pages.get_mut(page)?).get_mut(number % PAGE)?,
        };
        let before = lock.size();
        let result = update(lock);
        self.size.change(before, lock.size());
        Some(result)
    }

    /// It has never had room for many.
    pub fn are_few(&self) -> bool {
        self.first_page.capacity() <= 4
    }

    /// Keeps the first page's memory.
    pub fn clear(&mut self) {
        self.first_page.clear();
        self.pages.clear();
        self.size = Size::default();
    }

    /// Drops those from this number on.
    pub fn truncate(&mut self, end: usize) {
        let mut size = self.size;
        self.from(end).for_each(|(_, lock)| size.change(lock.size(), Size::default()));
        self.size = size;
        self.first_page.truncate(end);
        self.pages.truncate(end.saturating_sub(1) / PAGE);
        let on_last_page = end - self.pages.len() * PAGE;
        if let Some(last) = self.pages.last_mut().filter(|last| last.len() > on_last_page) {
            Arc::make_mut(last).truncate(on_last_page);
        }
    }
}
