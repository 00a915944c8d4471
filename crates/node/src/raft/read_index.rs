//! ReadIndex: how a leader learns that it still led at some moment, without writing an entry.
//!
//! Invariant: a round is confirmed only by answers that were made after it began.
//!
//! The leader numbers its rounds, and a follower echoes the number if it has voted in no later term. Raft heartbeats
//! repeat the last number, so a lost request needs no timer of its own.

use leasehold_proto::NodeId;

/// Starts afresh in each term.
#[derive(Default)]
pub(super) struct ReadIndex {
    round: u64,
    /// The last round that each follower has confirmed.
    confirmed: Vec<(NodeId, u64)>,
}

impl ReadIndex {
    pub fn begin(&mut self) -> u64 {
        self.round += 1;
        self.round
    }

    pub fn round(&self) -> u64 {
        self.round
    }

    pub fn confirm(&mut self, by: NodeId, round: u64) {
        match self.confirmed.iter_mut().find(|(id, _)| *id == by) {
            _ if round > self.round => {}
            Some((_, last)) => *last = round.max(*last),
            None => self.confirmed.push((by, round)),
        }
    }

    pub fn forget(&mut self, follower: NodeId) {
        self.confirmed.retain(|(id, _)| *id != follower);
    }

    pub fn has_confirmed(&self, follower: NodeId, round: u64) -> bool {
        self.confirmed.iter().any(|&(id, last)| id == follower && last >= round)
    }
}
