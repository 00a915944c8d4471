//! Tells whether answers are so many and so slow that they are better read in batches.
//!
//! Waking a thread for an answer costs several times as much as dealing with it. Reading each millisecond saves most of those
//! wake-ups, and adds half a millisecond to a round trip. So it is done only while that is a small part of most.

use crate::{MS, Micros};
use std::ops::Range;

const PERIOD: Micros = 50 * MS;
/// From two for each millisecond. With more than these a coordinator is so busy that they gather by themselves.
const MANY: Range<u64> = 2 * PERIOD / MS..25 * PERIOD / MS;
/// Between two whole milliseconds, to which the batches themselves round an answer's time up.
const SLOW: Micros = 3_500;

#[derive(Default)]
pub(crate) struct Tempo {
    since: Micros,
    answers: u64,
    slow: u64,
    batch_until: Micros,
}

impl Tempo {
    pub fn answered(&mut self, now: Micros, took: Micros) {
        if now >= self.since + PERIOD {
            let batches = MANY.contains(&self.answers) && 2 * self.slow > self.answers;
            *self = Tempo {
                since: now,
                batch_until: if batches { self.since + 3 * PERIOD } else { 0 },
                ..Tempo::default()
            };
        }
        self.answers += 1;
        self.slow += u64::from(took > SLOW);
    }

    pub fn batches(&self, now: Micros) -> bool {
        now < self.batch_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_slow_answers_are_batched_and_only_while_they_last() {
        let (mut tempo, mut now) = (Tempo::default(), 0);
        let mut batches = |gap, took| {
            for _ in 0..4 * PERIOD / gap {
                now += gap;
                tempo.answered(now, took);
            }
            (tempo.batches(now), tempo.batches(now + 2 * PERIOD))
        };
        let (yes, no) = ((true, false), (false, false));
        assert_eq!(batches(20, 9 * MS), no, "a flood");
        assert_eq!(
            [batches(100, 5 * MS), batches(100, 3 * MS), batches(400, 9 * MS), batches(MS, 9 * MS)],
            [yes, no, yes, no]
        );
    }
}
