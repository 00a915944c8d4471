//! Whether a follower is the last one that keeps up, so that every commit waits for it.
//!
//! It goes by its leader's heartbeats alone. A wrong guess changes only the order of its work.

use super::Consensus;

#[derive(Default)]
pub(super) struct Need {
    /// Of the last heartbeat.
    term: u64,
    committed: u64,
    is_last: bool,
}

impl Need {
    /// `everyone` has that much log, and this replica has it up to `own`.
    pub fn hear(&mut self, term: u64, everyone: u64, committed: u64, own: u64) {
        // Somebody lacks what was committed a whole heartbeat ago, and it is not this replica.
        let is_last = term == self.term && everyone < self.committed && committed <= own;
        *self = Need { term, committed, is_last };
    }
}

impl Consensus {
    pub fn is_last_follower(&self) -> bool {
        self.need.is_last && self.need.term == self.term() && self.leader().is_some()
    }
}
