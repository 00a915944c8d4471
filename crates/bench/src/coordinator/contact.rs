//! Remembers for how long each shard has been silent, to say afterwards whether a holder kept reaching its primary.
//!
//! It looks only now and then, so a silence or a pause may come out shorter than it was, but never longer.

use crate::clock::{MILLISECOND, Micros, SECOND};
use leasehold_proto::GroupId;
use std::collections::VecDeque;
use std::ops::RangeInclusive;

pub const LOOK_EVERY: Micros = 250 * MILLISECOND;
/// Longer than a transaction waits, holds and commits.
const KEPT: Micros = 60 * SECOND;

/// When it looked, and each shard's silence then.
#[derive(Default)]
pub struct Contact(VecDeque<(Micros, Vec<u64>)>);

impl Contact {
    pub fn note(&mut self, now: Micros, silences: Vec<u64>) {
        self.0.push_back((now, silences));
        while self.0.get(1).is_some_and(|&(at, _)| at < now - KEPT) {
            self.0.pop_front();
        }
    }

    pub fn longest_silence(&self, shard: GroupId, span: RangeInclusive<Micros>) -> Micros {
        let looks = self.0.iter().filter(|(at, _)| span.contains(at));
        let within = looks.filter_map(|(at, all)| Some((*all.get(shard as usize)? as Micros).min(at - span.start())));
        within.max().unwrap_or(0)
    }

    /// For how long a look was overdue.
    pub fn longest_pause(&self, span: RangeInclusive<Micros>) -> Micros {
        let gaps = self.0.iter().zip(self.0.iter().skip(1));
        let overdue = gaps.map(|((last, _), (next, _))| next.min(span.end()) - (last + LOOK_EVERY).max(*span.start()));
        overdue.fold(0, Micros::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Shard 1 says nothing from second 2 to 6. The coordinator stands still from 10 to 13.
    #[test]
    fn only_what_falls_within_a_holders_life_counts_for_it() {
        let mut contact = Contact::default();
        for now in (0..=10 * SECOND).chain(13 * SECOND..20 * SECOND).filter(|now| now % LOOK_EVERY == 0) {
            let silence = if (2 * SECOND..=6 * SECOND).contains(&now) { now - 2 * SECOND } else { 0 };
            contact.note(now, vec![0, silence as u64]);
        }
        let secs = |from, to| from * SECOND..=to * SECOND;
        let silences = [(0, 0, 9), (1, 0, 9), (1, 5, 9), (1, 0, 3), (1, 7, 19), (2, 0, 9)];
        let silences = silences.map(|(shard, from, to)| contact.longest_silence(shard, secs(from, to)) / SECOND);
        assert_eq!(silences, [0, 4, 1, 1, 0, 0]);
        let pauses = [(0, 10), (9, 15), (12, 15), (13, 19)].map(|(from, to)| contact.longest_pause(secs(from, to)));
        assert_eq!(pauses, [0, 3 * SECOND - LOOK_EVERY, SECOND, 0]);
    }
}
