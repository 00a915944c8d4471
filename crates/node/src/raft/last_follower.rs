//! Whether a follower is the last one that keeps up, so that every commit waits for it.
//!
//! Such a follower [answers before it applies](crate::answering), and the meta group's is replaced if it is starved. A wrong
//! guess costs only time.

use super::Consensus;
use crate::GREETING;
use crate::io::Io;
use leasehold_meta::LastFollower;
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
    pub fn last_follower(&self, io: &Io) -> Option<LastFollower> {
        let answering = Vec::from_iter(self.voting_followers().filter(|it| it.is_answering(io.now)));
        let (&[last], 2) = (&answering[..], self.voting_followers().count()) else { return None };
        let (delay, nodes) = (|id| io.transport.delay_of(io.now, id), io.map.nodes.iter().map(|node| node.id));
        let is_quicker = |&id: &NodeId| delay(last.id).is_finite() && delay(last.id).is_far_above(delay(id));
        let is_there = |&id: &NodeId| io.transport.has_worked(io.now, id, io.now.saturating_sub(2 * GREETING));
        Some(LastFollower { id: last.id, quicker: nodes.filter(is_quicker).filter(is_there).collect() })
    }
}
