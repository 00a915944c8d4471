//! Whether a follower is the last one that keeps up, so that every commit waits for it.
//!
//! Such a follower [answers before it applies](crate::answering), relays nothing if it is starved, and may then be replaced. A wrong
//! guess costs only time.

use super::Consensus;
use leasehold_proto::NodeId;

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

    /// For a leader that hears only one of its followers.
    pub fn last_follower(&self, now: u64) -> Option<NodeId> {
        let mut answering = self.voting_followers().filter(|it| it.is_answering(now));
        let only = answering.next().filter(|_| answering.next().is_none() && self.voting_followers().count() == 2);
        only.map(|follower| follower.id)
    }
}
