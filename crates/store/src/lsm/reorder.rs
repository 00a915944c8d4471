//! Puts things that finish in any order back into the order of their line.

use std::collections::{HashMap, VecDeque};
use std::hash::Hash;

#[derive(Clone, Copy)]
pub struct Ticket<L> {
    line: L,
    number: usize,
}

struct Line<T> {
    /// The number of its first place.
    first: usize,
    /// What has finished.
    places: VecDeque<Option<T>>,
    is_abandoned: bool,
}

pub struct Reorder<L, T> {
    /// Only those that somebody stands in.
    lines: HashMap<L, Line<T>>,
    due: VecDeque<(L, T)>,
}

impl<L, T> Default for Reorder<L, T> {
    fn default() -> Self {
        Reorder { lines: HashMap::new(), due: VecDeque::new() }
    }
}

impl<L: Copy + Eq + Hash, T> Reorder<L, T> {
    pub fn join(&mut self, line: L) -> Ticket<L> {
        let new = Line { first: 0, places: VecDeque::new(), is_abandoned: false };
        let Line { first, places, .. } = self.lines.entry(line).or_insert(new);
        places.push_back(None);
        Ticket { line, number: *first + places.len() - 1 }
    }

    /// Nothing more of this line becomes due, and `discard` gets what already is.
    pub fn abandon(&mut self, line: L, mut discard: impl FnMut(&T)) {
        self.due.iter().filter(|(of, _)| *of == line).for_each(|(_, item)| discard(item));
        self.due.retain(|(of, _)| *of != line);
        self.lines.entry(line).and_modify(|line| line.is_abandoned = true);
    }

    /// `discard` gets the items of an abandoned line.
    pub fn finish(&mut self, Ticket { line, number }: Ticket<L>, item: T, mut discard: impl FnMut(T)) {
        let Line { first, places, is_abandoned } = self.lines.get_mut(&line).expect("the ticket keeps its line");
        places[number - *first] = Some(item);
        while let Some(item) = places.pop_front_if(|place| place.is_some()).flatten() {
            if *is_abandoned {
                discard(item)
            } else {
                self.due.push_back((line, item))
            }
            *first += 1;
        }
        if places.is_empty() {
            self.lines.remove(&line);
        }
    }

    pub fn next_due(&mut self) -> Option<T> {
        self.due.pop_front().map(|(_, item)| item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_waits_for_those_before_it_in_its_own_line() {
        let mut lines = Reorder::default();
        let [ann, bob, cy] = [1, 1, 2].map(|line| lines.join(line));
        lines.finish(bob, "bob", drop);
        lines.finish(cy, "cy", drop);
        lines.finish(ann, "ann", drop);
        assert!(std::iter::from_fn(|| lines.next_due()).eq(["cy", "ann", "bob"]));
        assert!(lines.lines.is_empty());
    }
}
