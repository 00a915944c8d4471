//! Which history a shard keeps.
//!
//! Invariant: a timestamp that has ceased to be readable never becomes readable again.
//!
//! All history is kept from the GC safe point on. Below it, an open snapshot keeps only the versions that it sees. With
//! versions at 10, 20, 30 and 40, a snapshot at 25 and the safe point at 50, those at 20 and 40 stay.

use crate::rows::Space;
use leasehold_proto::Timestamp;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Retention {
    pub safe_point: Timestamp,
    /// The timestamps that stay readable once it has passed them, in order.
    pub snapshots: Vec<Timestamp>,
    /// No open transaction began before this. A row's last deletion is kept from here on, so that one which writes the
    /// row still conflicts. A named snapshot may be older.
    pub oldest: Timestamp,
    /// Verdicts are kept from here on. It is under the safe point while another shard has yet to hear an old one.
    pub verdicts: Timestamp,
}

impl Retention {
    /// Keeps nothing under `safe_point`.
    pub fn at(safe_point: Timestamp) -> Retention {
        Retention { safe_point, snapshots: Vec::new(), oldest: safe_point, verdicts: safe_point }
    }

    pub fn is_readable(&self, at: Timestamp) -> bool {
        at >= self.safe_point || self.snapshots.binary_search(&at).is_ok()
    }

    /// Whether a read can still find a version that was committed at `from` and replaced at `until`.
    pub fn needs(&self, from: Timestamp, until: Timestamp) -> bool {
        let first_to_see = self.snapshots.get(self.snapshots.partition_point(|&at| at < from));
        until >= self.safe_point || first_to_see.is_some_and(|&at| at < until)
    }

    /// Deletions, or verdicts, may go below this.
    pub fn expiry(&self, space: Space) -> Timestamp {
        match space {
            Space::Rows => self.snapshots.first().map_or(self.oldest, |&first| first.min(self.oldest)),
            Space::Verdicts => self.verdicts,
        }
    }

    /// And below this if no older version of their key is left, which they would have to hide.
    pub fn lone_expiry(&self, space: Space) -> Timestamp {
        if space == Space::Rows { self.oldest } else { self.verdicts }
    }

    /// What remains of `wanted` once it follows this, unless it is out of date. Nothing that has gone can come back.
    pub fn advanced_to(&self, mut wanted: Retention) -> Option<Retention> {
        wanted.snapshots.retain(|&at| self.is_readable(at));
        (wanted.oldest, wanted.verdicts) = (wanted.oldest.max(self.oldest), wanted.verdicts.max(self.verdicts));
        (wanted.safe_point > self.safe_point).then_some(wanted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keeping(safe_point: u64, snapshots: &[u64]) -> Retention {
        Retention {
            snapshots: snapshots.iter().copied().map(Timestamp).collect(),
            ..Retention::at(Timestamp(safe_point))
        }
    }

    #[test]
    fn a_snapshot_keeps_only_the_version_that_it_sees() {
        for (snapshot, kept) in [(19, [true, false, false]), (20, [false, true, false]), (40, [false; 3])] {
            let needs = |from| keeping(50, &[snapshot]).needs(Timestamp(from), Timestamp(from + 10));
            assert_eq!([10, 20, 30].map(needs), kept);
            assert!(needs(40));
        }
    }

    #[test]
    fn a_pin_that_has_lapsed_cannot_be_renewed() {
        assert_eq!(keeping(50, &[10]).advanced_to(keeping(60, &[10, 20, 55])), Some(keeping(60, &[10, 55])));
        assert_eq!(keeping(50, &[10]).advanced_to(keeping(40, &[])), None);
    }
}
