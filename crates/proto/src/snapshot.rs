//! Snapshots of the past, and those that the meta group keeps under a name.

use crate::Timestamp;
use crate::format::New;
use serde::{Deserialize, Serialize};

/// Limited certificates get half of these, and those with the same limits a quarter.
pub const MAX_NAMED_SNAPSHOTS: usize = 256;

/// A restore's names begin with this. It asks which rows have been deleted since, so they keep deletions as a transaction does.
pub const RESTORE_SNAPSHOT: &str = "leasehold-restore";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Past {
    Timestamp(Timestamp),
    /// Microseconds since the Unix epoch.
    Time(u64),
    Name(String),
}

/// Timestamps that stand for no time of day. A primary has committed without the oracle, so a snapshot at one of them
/// shows commits that were made long after it was issued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Undated {
    /// The first such commit.
    pub from: Timestamp,
    /// Issued after the last of them, and not one of the stretch.
    pub until: Timestamp,
}

impl Undated {
    /// The stretch that has `at`, joined with all that overlap it. So both ends have a time of day.
    pub fn around(all: &[Undated], at: Timestamp) -> Option<Undated> {
        let mut sorted = all.to_vec();
        sorted.sort_unstable_by_key(|stretch| stretch.from);
        sorted.dedup_by(|next, joined| {
            let overlaps = next.from <= joined.until;
            joined.until = if overlaps { joined.until.max(next.until) } else { joined.until };
            overlaps
        });
        sorted.into_iter().find(|stretch| (stretch.from..stretch.until).contains(&at))
    }
}

/// Why a time in it is refused.
impl std::fmt::Display for Undated {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "some commits were made while the meta group was out of reach, and may be later than that time. \
             Give the timestamp {} for the state before them, or {} for the state after them",
            self.from.0 - 1,
            self.until
        )
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SnapshotCall {
    /// [`crate::Response::Readable`] if that can still be read, or else [`crate::Response::TooOld`]. For a time of day, also
    /// [`crate::Response::MayBeUndated`].
    Find(Past),
    /// Keeps it for at least so long from now. [`crate::Response::Done`] or [`crate::Response::TooOld`].
    Keep { name: String, at: Timestamp, keep_ms: u64 },
    /// [`crate::Response::Done`]. It has the timestamp, so that a late copy spares the next snapshot of that name.
    Drop { name: String, at: Timestamp },
    /// [`crate::Response::Snapshots`].
    List,
    /// `Keep` or `Drop`, of which a late copy undoes no later call.
    Change(New<7, NameChange>),
    /// For a bare timestamp that an application has brought: `TooOld` in a cluster that has restored another's backup. Otherwise
    /// [`crate::Response::Done`], or `Invalid` for the future.
    Vouch(New<8, Timestamp>),
}

/// A drop spares a name that has been kept since `heard`. A keep is answered with a newer [`crate::Response::Timestamp`] if the
/// name may have been dropped since, so only a caller who still waits can have it carried out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NameChange {
    pub name: String,
    pub at: Timestamp,
    /// `None` drops it.
    pub keep_ms: Option<u64>,
    /// Issued after the application made its call.
    pub heard: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedSnapshot {
    pub name: String,
    pub at: Timestamp,
    pub age_ms: u64,
    /// Until it is let go.
    pub left_ms: u64,
    /// It has been given up, since a disk was nearly full. Or only some shard has, after it lost data.
    pub lost: bool,
}

#[test]
fn undated_stretches_that_overlap_are_one() {
    let stretch = |(from, until)| Undated { from: Timestamp(from), until: Timestamp(until) };
    let all = [(30, 40), (10, 20), (12, 15), (20, 25)].map(stretch);
    let found = [9, 10, 24, 25, 30].map(|at| Undated::around(&all, Timestamp(at)));
    assert_eq!(found, [None, Some((10, 25)), Some((10, 25)), None, Some((30, 40))].map(|it| it.map(stretch)));
}
