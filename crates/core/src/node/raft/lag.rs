//! Whether a follower keeps up with its leader. That is measured in time, since a few entries can take long to copy.

use crate::timing::MS;

/// A follower is current while it has applied all that its leader had committed this long ago.
const MAX_LAG: u64 = 3_000 * MS;

#[derive(Default)]
pub(super) struct Lag {
    /// A commit index of the leader's, and when it was heard.
    awaited: Option<(u64, u64)>,
    /// When the last one that has been applied was heard.
    reached: Option<u64>,
}

impl Lag {
    pub fn hear(&mut self, now: u64, committed: u64, applied: u64) {
        self.reached = self.current_at(applied);
        if self.awaited.is_none_or(|(index, _)| index <= applied) {
            self.awaited = Some((committed, now));
        }
    }

    pub fn is_small(&self, now: u64, applied: u64) -> bool {
        self.current_at(applied).is_some_and(|at| now < at + MAX_LAG)
    }

    fn current_at(&self, applied: u64) -> Option<u64> {
        self.awaited.filter(|&(index, _)| index <= applied).map(|(_, at)| at).or(self.reached)
    }
}
