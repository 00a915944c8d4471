//! Work that stands in line for a leader's machine.

use crate::admission::excess;
use crate::transport::encoded_size;
use crate::transport::message::Work;
use leasehold_machine::contract::Caller;
use leasehold_machine::timing::MS;
use std::collections::VecDeque;

const MAX_BYTES: usize = 16 << 20;
const PACE_SPAN: u64 = 2_000 * MS;

#[derive(Default)]
pub(super) struct Queue {
    /// With the time at which each came, and its size.
    items: VecDeque<(u64, usize, Work)>,
    bytes: usize,
    /// Since when it has been served without running empty, and how many have left. Both are halved as they age.
    pace: Option<(u64, u64)>,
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

    /// The same, or more if the last will wait over twice as long at the line's pace. So a flood need not stand for seconds
    /// to be known for one.
    pub fn outlook(&mut self, now: u64) -> u64 {
        let wait = self.wait(now);
        if self.is_empty() {
            self.pace = None;
            return 0;
        }
        let (since, left) = self.pace.get_or_insert((now, 0));
        if now > *since + PACE_SPAN {
            (*since, *left) = ((*since + now) / 2, *left / 2);
        }
        let took = now - *since;
        wait.max((self.items.len() as u64 * took / (2 * *left).max(1)).min(3 * wait.min(took)))
    }

    pub fn push(&mut self, now: u64, work: Work) {
        let bytes = size_of::<Work>() + encoded_size(&work);
        self.bytes += bytes;
        self.items.push_back((now, bytes, work));
    }

    pub fn pop(&mut self) -> Option<Work> {
        let (_, bytes, work) = self.items.pop_front()?;
        self.bytes -= bytes;
        self.pace.iter_mut().for_each(|(_, left)| *left += 1);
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
        Queue { items, bytes, pace: None }
    }

    pub fn forget(&mut self, caller: Caller) {
        self.extract(|work| matches!(work, Work::Call(from, ..) if from.caller == caller));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After 0.9 s in which one left each millisecond.
    fn outlook_ms(at_first: u64, each_ms: u64) -> u64 {
        let mut queue = Queue::default();
        for ms in 0..900 {
            (0..each_ms + if ms == 0 { at_first } else { 0 }).for_each(|_| queue.push(ms * MS, Work::DiskNearlyFull));
            (_, _) = (queue.outlook(ms * MS), queue.pop());
        }
        queue.outlook(900 * MS) / MS
    }

    #[test]
    fn a_flood_shows_before_anybody_has_waited_long_and_a_backlog_is_none() {
        assert_eq!([outlook_ms(0, 6), outlook_ms(1_700, 1)], [2_250, 900]);
    }
}
