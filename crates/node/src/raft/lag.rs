//! Whether a follower keeps up with its leader. That is measured in time, since a few entries can take long to copy.

use leasehold_machine::timing::MS;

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
        // An unsafe recovery may have given up the entry that it waits for.
        if self.awaited.is_none_or(|(index, _)| index <= applied || index > committed) {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_does_not_wait_for_an_entry_that_an_unsafe_recovery_has_given_up() {
        let mut lag = Lag::default();
        lag.hear(0, 100, 10);
        lag.hear(MS, 20, 10);
        assert!(!lag.is_small(MS, 19) && lag.is_small(MS, 20));
    }
}
