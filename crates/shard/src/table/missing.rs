//! Where a shard may lack rows, because an operator has given them up.
//!
//! Invariant: a key there is never called absent, until a restore has ended or the operator says that none will come.
//!
//! Ann's seat was sold, and its row is lost. Bob's read, lock or `take` of it fails, and so does a scan that would pass over
//! it. A row that is there is served, since it is a survivor, is restored, or has been written since. Once the shard is
//! *reopened*, only the snapshots from before that are still refused there: they would never see the restored rows.

use super::superseded::Superseded;
use leasehold_machine::range_set::RangeSet;
use leasehold_machine::rows::{Hole, Part};
use leasehold_proto::format::Since;
use leasehold_proto::limits::MAX_BOUND_BYTES;
use leasehold_proto::restore::{Lost, LostRange};
use leasehold_proto::{Key, Loss, Timestamp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Missing {
    ranges: RangeSet,
    /// How many have ever been added.
    added: u64,
    /// These were missing for the snapshots before `reopened_at`.
    reopened: RangeSet,
    reopened_at: Timestamp,
    /// Where a row may lack only its later versions.
    pub superseded: Superseded,
    /// The last loss of which a restore has begun.
    pub restoring: Since<8, Option<Loss>>,
    /// Only while the shard is closed.
    pub stops_ttls: Since<9, bool>,
    /// See [`Written`](super::published::Written).
    pub withdraws_all: Since<9, bool>,
}

impl Missing {
    pub fn everything() -> Missing {
        let all = |part| Hole { part, start: Key::new(), end: vec![u8::MAX; MAX_BOUND_BYTES].into() };
        Missing { ranges: RangeSet::from_iter([Part::Plain, Part::Tagged].map(all)), ..Missing::default() }
    }

    pub fn add(&mut self, range: &Hole) {
        self.ranges.add(&RangeSet::of(range.clone()));
        self.added += 1;
    }

    pub fn reopen(&mut self, at: Timestamp) {
        self.reopened.add(&std::mem::take(&mut self.ranges));
        self.reopened_at = self.reopened_at.max(at);
    }

    /// Once no snapshot before `oldest` can be read.
    pub fn forget_before(&mut self, oldest: Timestamp) {
        self.superseded.forget_before(oldest);
        if oldest >= self.reopened_at {
            self.reopened = RangeSet::default();
        }
    }

    /// `None` if no row is missing. `unsafe_recovery` is the shard's last.
    pub fn loss(&self, unsafe_recovery: u64) -> Option<Loss> {
        (!self.ranges.is_empty()).then_some(Loss { unsafe_recovery, ranges: self.added })
    }

    /// The same, for a restore.
    pub fn lost(&self, unsafe_recovery: u64) -> Lost {
        let range = |Hole { part, start, end }| LostRange { is_tagged: part == Part::Tagged, start, end };
        let loss = Loss { unsafe_recovery, ranges: self.added };
        // An unsafe recovery in between makes no new loss of ranges that are still missing.
        let is_same = |begun: Loss| begun == loss || begun.ranges == loss.ranges && !self.ranges.is_empty();
        Lost {
            loss,
            ranges: self.ranges.iter().cloned().map(range).collect(),
            has_begun: self.restoring.0.is_some_and(is_same),
        }
    }

    pub fn ranges(&self) -> &RangeSet {
        &self.ranges
    }

    /// The ranges that were reopened too late for this snapshot.
    pub fn reopened_after(&self, at: Timestamp) -> Option<&RangeSet> {
        (at < self.reopened_at).then_some(&self.reopened)
    }

    pub fn affects(&self, at: Timestamp) -> bool {
        !self.ranges.is_empty() || at < self.reopened_at || self.superseded.affects(at)
    }
}
