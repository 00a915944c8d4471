//! Has a last follower append, sync and answer before it applies.
//!
//! Invariant: applying is put off only in a round that has input, and only while the log in memory is far from its bound.
//!
//! With a zone away each commit waits for the one follower that is left, but needs only its log. Applying, and the flushes
//! and compactions that follow from that, are most of its work. So a starved one gives them only the time that is left over.
//! One that is well has a round without input a moment later, and loses nothing.
//!
//! A reactor that leads has input in every round, and its followers would never be fit to lead. So it puts nothing off.

use super::raft::Consensus;
use super::{Node, io::Io};
use leasehold_proto::META;

/// A replica applies about this much in a round, so that replaying a long log holds nothing else up.
const APPLY_BYTES: usize = 64 << 10;

/// And this much while the next append would wait for it.
const BETWEEN_ANSWERS: usize = 4 << 10;

/// A leader that has yet to serve applies so much more for each call that it has had to read, up to so many. That takes a few
/// times as long as the call, so callers that keep asking cannot put off the start that they wait for.
const FOR_AN_EARLY_CALL: usize = 1 << 10;
const MOST_EARLY_CALLS: usize = 1_000;

#[derive(Default)]
pub(super) struct Answering {
    /// As of the last tick.
    comes_first: bool,
    /// A peer's message or a sync has come in this round.
    pub has_input: bool,
}

impl Node {
    pub(super) fn review_answering(&mut self) {
        let mut replicas = self.replicas.values().map(|replica| &replica.raft);
        self.io.answering.comes_first =
            replicas.clone().any(Consensus::is_last_follower) && !replicas.any(Consensus::is_leader);
    }
}

impl Io {
    /// About how much of its log the replica applies in this round. The meta group's entries are few, and may have a map.
    pub fn apply_bytes(&self, raft: &Consensus, early_calls: usize) -> usize {
        let gives_way = self.answering.comes_first
            && raft.group != META
            && raft.leader().is_some_and(|leader| leader != self.id)
            && raft.holding.may_put_off_applying();
        match (gives_way, self.answering.has_input) {
            (false, _) => APPLY_BYTES + FOR_AN_EARLY_CALL * early_calls.min(MOST_EARLY_CALLS),
            (true, false) => BETWEEN_ANSWERS,
            (true, true) => 0,
        }
    }
}
