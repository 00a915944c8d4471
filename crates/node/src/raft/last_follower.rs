//! Whether a follower is the last one that keeps up, so that every commit waits for it.
//!
//! Such a follower [answers before it applies](crate::answering), relays nothing if it is starved, and may then be replaced. A wrong
//! guess costs only time.
//!
//! Its leader is patient with it. Nobody could succeed that leader, and an election needs the same follower for several round
//! trips, while every coordinator asks it who leads. To its leases the wait is a stall, so none ends meanwhile.

use super::Consensus;
use crate::io::Io;
use leasehold_machine::timing::{DOUBT, ELECTION_TIMEOUT, MS};
use leasehold_proto::NodeId;

/// How much longer than usual a last follower may be silent.
const PATIENCE: u64 = 2_000 * MS;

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

    /// Whether one of a leader's two followers had been silent for an election timeout when the other last spoke.
    fn has_one_left(&self, now: u64) -> bool {
        let latest = self.voting_followers().map(|it| it.heard_at).max().unwrap_or(0);
        let is_gone = |id| self.bonds.silence(now, id) >= ELECTION_TIMEOUT + now.saturating_sub(latest);
        self.voting_followers().count() == 2 && self.voting_followers().any(|it| is_gone(it.id))
    }

    /// How much longer than usual a leader goes on without a majority's answers.
    pub(super) fn patience(&self, io: &Io) -> u64 {
        io.health.vitals.slack() + if self.has_one_left(io.now) { PATIENCE } else { 0 }
    }

    /// Heartbeats of leases may then lie with that follower.
    pub fn awaits_last_follower(&self, io: &Io) -> bool {
        self.has_one_left(io.now) && !self.has_majority(|it| io.now < it.heard_at + DOUBT + io.health.vitals.slack())
    }

    /// For a leader that hears only one of its followers.
    pub fn last_follower(&self, now: u64) -> Option<NodeId> {
        let mut answering = self.voting_followers().filter(|it| it.is_answering(now));
        let only = answering.next().filter(|_| answering.next().is_none() && self.voting_followers().count() == 2);
        only.map(|follower| follower.id)
    }
}
