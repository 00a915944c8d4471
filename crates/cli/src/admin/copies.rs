//! Tells whether the replicas that are being copied are getting anywhere.

use leasehold_proto::{GroupId, NodeId, NodeStatus};
use std::collections::BTreeMap;

/// A copy may begin anew once, as after an election. Later attempts are no progress.
const ATTEMPTS: u32 = 2;

#[derive(Default)]
pub struct Copies(BTreeMap<(NodeId, GroupId), Progress>);

impl Copies {
    /// Since the last call. Any copy counts, since a node's replicas may wait behind it.
    pub fn have_advanced<'a>(&mut self, nodes: impl Iterator<Item = &'a NodeStatus>) -> bool {
        let mut have_advanced = false;
        for node in nodes {
            for replica in &node.replicas {
                let progress = self.0.entry((node.node, replica.group)).or_default();
                if replica.is_current {
                    *progress = Progress { was_current: true, ..Progress::default() };
                } else {
                    have_advanced |= progress.advance(replica.last_index, replica.snapshot.0);
                }
            }
        }
        have_advanced
    }
}

#[derive(Default)]
struct Progress {
    /// Its log then grows after each restart of its node, and no copy gets further by that.
    was_current: bool,
    last_index: u64,
    snapshot: Option<(u64, u64)>,
    attempts: u32,
}

impl Progress {
    fn advance(&mut self, last_index: u64, snapshot: Option<(u64, u64)>) -> bool {
        let has_more_log = !self.was_current && last_index > self.last_index;
        self.last_index = self.last_index.max(last_index);
        let Some((id, _)) = snapshot else { return has_more_log };
        let before = std::mem::replace(&mut self.snapshot, snapshot);
        self.attempts += u32::from(before.is_none_or(|(earlier, _)| earlier != id));
        has_more_log || before != snapshot && self.attempts <= ATTEMPTS
    }
}

#[test]
fn a_snapshot_advances_while_its_first_two_attempts_grow() {
    let mut progress = Progress::default();
    let seen = [Some((7, 1)), Some((7, 1)), Some((7, 9)), None, Some((8, 0)), Some((8, 1)), Some((9, 0)), Some((9, 1))];
    assert_eq!(seen.map(|it| progress.advance(0, it)), [true, false, true, false, true, true, false, false]);
    assert_eq!([5, 5, 0, 5, 6].map(|index| progress.advance(index, None)), [true, false, false, false, true]);
}

#[test]
fn a_replica_that_catches_up_after_a_restart_is_no_copy() {
    let mut progress = Progress { was_current: true, ..Progress::default() };
    assert_eq!([progress.advance(5, None), progress.advance(5, Some((7, 1)))], [false, true]);
}
