//! Puts things that finish in any order back into the order of their line.

use std::collections::{HashMap, VecDeque};

#[derive(Clone, Copy)]
pub struct Ticket {
    line: u64,
    number: usize,
}

pub struct Reorder<T> {
    /// Only those that somebody stands in: the number of the first, and what has finished.
    lines: HashMap<u64, (usize, VecDeque<Option<T>>)>,
    due: VecDeque<T>,
}

impl<T> Default for Reorder<T> {
    fn default() -> Self {
        Reorder { lines: HashMap::new(), due: VecDeque::new() }
    }
}

impl<T> Reorder<T> {
    pub fn join(&mut self, line: u64) -> Ticket {
        let (first, places) = self.lines.entry(line).or_default();
        places.push_back(None);
        Ticket { line, number: *first + places.len() - 1 }
    }

    pub fn finish(&mut self, Ticket { line, number }: Ticket, item: T) {
        let (first, places) = self.lines.get_mut(&line).expect("the ticket keeps its line");
        places[number - *first] = Some(item);
        while let Some(item) = places.pop_front_if(|place| place.is_some()) {
            self.due.extend(item);
            *first += 1;
        }
        if places.is_empty() {
            self.lines.remove(&line);
        }
    }

    pub fn next_due(&mut self) -> Option<T> {
        self.due.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_waits_for_those_before_it_in_its_own_line() {
        let mut lines = Reorder::default();
        let [ann, bob, cy] = [1, 1, 2].map(|line| lines.join(line));
        lines.finish(bob, "bob");
        lines.finish(cy, "cy");
        lines.finish(ann, "ann");
        assert!(std::iter::from_fn(|| lines.next_due()).eq(["cy", "ann", "bob"]));
        assert!(lines.lines.is_empty());
    }
}
