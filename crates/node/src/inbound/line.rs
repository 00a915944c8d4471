//! The work of one rank.
//!
//! Invariant: a connection's calls leave in the order in which they came.
//!
//! Connections take turns, so one client's backlog delays only that client.

use super::Queued;
use leasehold_machine::contract::Caller;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

#[derive(Default)]
struct Backlog {
    items: VecDeque<Queued>,
    bytes: usize,
}

#[derive(Default)]
pub(super) struct Line {
    /// One is kept while it is empty, until its connection closes or the line has been empty for a tick.
    backlogs: FxHashMap<Caller, Backlog>,
    /// Those whose backlogs are not empty.
    turns: VecDeque<Caller>,
    len: usize,
    bytes: usize,
}

impl Line {
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The connections that have more than this here.
    pub fn holders_of(&self, bytes: usize) -> impl Iterator<Item = Caller> {
        let turns = self.turns.iter().take(if self.bytes > bytes { usize::MAX } else { 0 });
        turns.copied().filter(move |caller| self.backlogs[caller].bytes > bytes)
    }

    /// For how long the first call of a connection has waited, on average. The next few turns stand for all.
    pub fn wait(&self, now: u64) -> u64 {
        let firsts = self.turns.iter().take(16).map(|caller| now - self.backlogs[caller].items[0].arrived);
        let count = firsts.len() as u64;
        firsts.sum::<u64>() / count.max(1)
    }

    pub fn push(&mut self, mut queued: Queued) {
        let (caller, bytes) = (queued.caller(), queued.measure());
        let backlog = self.backlogs.entry(caller).or_default();
        if backlog.items.is_empty() {
            self.turns.push_back(caller);
        }
        backlog.items.push_back(queued);
        (backlog.bytes, self.bytes, self.len) = (backlog.bytes + bytes, self.bytes + bytes, self.len + 1);
    }

    pub fn pop(&mut self) -> Option<Queued> {
        let caller = self.turns.pop_front()?;
        let backlog = self.backlogs.get_mut(&caller).expect("it has a turn");
        let queued = backlog.items.pop_front().expect("it has a turn");
        (backlog.bytes, self.bytes, self.len) = (backlog.bytes - queued.bytes, self.bytes - queued.bytes, self.len - 1);
        if !backlog.items.is_empty() {
            self.turns.push_back(caller);
        }
        Some(queued)
    }

    /// Takes out those that are `chosen`.
    pub fn extract(&mut self, chosen: impl Fn(&Queued) -> bool) -> Vec<Queued> {
        let mut taken = Vec::new();
        self.turns.retain(|caller| {
            let (backlog, from) = (self.backlogs.get_mut(caller).expect("it has a turn"), taken.len());
            for queued in std::mem::take(&mut backlog.items) {
                if chosen(&queued) { taken.push(queued) } else { backlog.items.push_back(queued) }
            }
            backlog.bytes -= bytes_of(&taken[from..]);
            !backlog.items.is_empty()
        });
        (self.len, self.bytes) = (self.len - taken.len(), self.bytes - bytes_of(&taken));
        taken
    }

    pub fn remove(&mut self, caller: Caller) -> VecDeque<Queued> {
        let Backlog { items, bytes } = self.backlogs.remove(&caller).unwrap_or_default();
        if !items.is_empty() {
            self.turns.retain(|&other| other != caller);
        }
        (self.len, self.bytes) = (self.len - items.len(), self.bytes - bytes);
        items
    }

    /// Gives back the memory of a backlog that has been worked off.
    pub fn tick(&mut self) {
        if self.is_empty() {
            self.backlogs.clear();
        }
    }
}

fn bytes_of(items: &[Queued]) -> usize {
    items.iter().map(|queued| queued.bytes).sum()
}

#[cfg(test)]
mod tests {
    use super::super::tests::{call, id};
    use super::*;

    #[test]
    fn connections_take_turns_and_their_calls_count_until_they_have_left() {
        let mut line = Line::default();
        for (connection, id) in [(1, 10), (1, 11), (1, 12), (1, 13), (2, 20), (3, 30), (4, 40), (2, 21)] {
            line.push(call(0, connection, id));
        }
        assert_eq!(Vec::from_iter(line.holders_of(3 * size_of::<Queued>()).map(|it| it.connection)), [1]);
        assert_eq!(line.remove(call(0, 3, 0).caller()).len(), 1);
        assert_eq!(line.extract(|queued| [13, 40].contains(&id(queued))).len(), 2);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| Some(id(&line.pop()?)))), [10, 20, 11, 21, 12]);
        assert_eq!((line.len, line.bytes()), (0, 0));
    }
}
