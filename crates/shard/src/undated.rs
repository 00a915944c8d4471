//! Remembers which commits this primary has made without the oracle.
//!
//! Invariant: a commit that had no recent timestamp is in a stretch, which is logged no later than its verdict, and ends at
//! a timestamp that was issued after it.
//!
//! The meta group stops at noon, and Ann commits at five past, one step above a timestamp of noon. Whoever asks for the rows
//! as of one past would see her commit. So a time of day is refused if its timestamp is in any primary's stretch.

use leasehold_machine::retention::Retention;
use leasehold_proto::{Timestamp, Undated};
use serde::{Deserialize, Serialize};

/// The end of a stretch that the oracle has not answered since.
const OPEN: Timestamp = Timestamp(u64::MAX);

/// Past this the oldest two become one.
const MOST: usize = 64;

/// Oldest first.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Stretches(Vec<Undated>);

impl Stretches {
    pub fn all(&self) -> &[Undated] {
        &self.0
    }

    fn open(&self) -> Option<Undated> {
        self.0.last().copied().filter(|last| last.until == OPEN)
    }

    /// What to log for such a commit.
    pub fn opened_at(&self, from: Timestamp) -> Option<Undated> {
        self.open().is_none().then_some(Undated { from, until: OPEN })
    }

    /// What to log for a timestamp that was asked for after the last of them.
    pub fn closed_at(&self, until: Timestamp) -> Option<Undated> {
        self.open().map(|open| Undated { until, ..open })
    }

    pub fn apply(&mut self, stretch: Undated) {
        self.0.pop_if(|last| last.until == OPEN);
        self.0.push(stretch);
        if self.0.len() > MOST {
            self.0[0].from = self.0.remove(0).from;
        }
    }

    pub fn retain(&mut self, retention: &Retention) {
        self.0.retain(|stretch| retention.needs(stretch.from, stretch.until));
    }

    /// No timestamp from here on is in one.
    pub fn end(&self) -> Timestamp {
        self.0.last().map_or(Timestamp::NONE, |last| last.until)
    }

    /// Those that begin by `at`, once they have ended.
    pub fn through(&self, at: Timestamp) -> Option<Vec<Undated>> {
        let begun = &self.0[..self.0.partition_point(|stretch| stretch.from <= at)];
        begun.last().is_none_or(|last| last.until != OPEN).then(|| begun.into())
    }
}

#[test]
fn no_readable_timestamp_leaves_its_stretch() {
    let mut stretches = Stretches::default();
    for from in (10..=10 * (MOST as u64 + 1)).step_by(10) {
        stretches.apply(stretches.opened_at(Timestamp(from)).unwrap());
        assert_eq!((stretches.opened_at(Timestamp(from + 1)), stretches.through(Timestamp(from))), (None, None));
        stretches.apply(stretches.closed_at(Timestamp(from + 5)).unwrap());
    }
    stretches.retain(&Retention { snapshots: vec![Timestamp(12), Timestamp(37)], ..Retention::at(Timestamp(50)) });
    let kept = stretches.through(Timestamp(50)).unwrap();
    assert_eq!(Vec::from_iter(kept.iter().map(|it| (it.from.0, it.until.0))), [(10, 25), (50, 55)]);
}
