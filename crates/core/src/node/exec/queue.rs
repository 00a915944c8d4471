//! Work that stands in line for a leader's machine.

use crate::machine::Caller;
use crate::node::admission::excess;
use crate::node::transport::encoded_size;
use crate::node::transport::message::Work;
use std::collections::VecDeque;

const MAX_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(super) struct Queue {
    /// With the time at which each came, and its size.
    items: VecDeque<(u64, usize, Work)>,
    bytes: usize,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= MAX_BYTES
    }

    /// The share of new work that is refused so that it does not fill.
    pub fn excess(&self) -> Option<f64> {
        (self.bytes > MAX_BYTES / 2).then(|| excess(self.bytes, MAX_BYTES / 2))
    }

    /// For how long the first has waited.
    pub fn wait(&self, now: u64) -> u64 {
        self.items.front().map_or(0, |(since, ..)| now - since)
    }

    pub fn push(&mut self, now: u64, work: Work) {
        let bytes = size_of::<Work>() + encoded_size(&work);
        self.bytes += bytes;
        self.items.push_back((now, bytes, work));
    }

    pub fn pop(&mut self) -> Option<Work> {
        let (_, bytes, work) = self.items.pop_front()?;
        self.bytes -= bytes;
        Some(work)
    }

    /// Takes out those that are `chosen`, in order.
    pub fn extract(&mut self, chosen: impl Fn(&Work) -> bool) -> Vec<Work> {
        let taken: VecDeque<_>;
        (taken, self.items) = std::mem::take(&mut self.items).into_iter().partition(|(.., work)| chosen(work));
        self.bytes -= taken.iter().map(|(_, bytes, _)| bytes).sum::<usize>();
        taken.into_iter().map(|(.., work)| work).collect()
    }

    /// Puts the work in order of rank, and takes out that from the rank `first` on.
    pub fn sort_and_split<R: Ord>(&mut self, rank: impl Fn(&Work) -> R, first: R) -> Queue {
        self.items.make_contiguous().sort_by_cached_key(|(.., work)| rank(work));
        let items = self.items.split_off(self.items.partition_point(|(.., work)| rank(work) < first));
        let bytes = items.iter().map(|(_, bytes, _)| bytes).sum();
        self.bytes -= bytes;
        Queue { items, bytes }
    }

    pub fn forget(&mut self, caller: Caller) {
        self.extract(|work| matches!(work, Work::Call(from, ..) if from.caller == caller));
    }
}
