//! Raft's part when an operator [abandons](crate::abandon) a shard: a new log, which owes nothing to the old ones.
//!
//! Invariant: the new log is newer than any that a replica has, or that a disk which comes back can have.
//!
//! Its first entry is on one disk only, so an old log can still win an election before another replica has it. That is as if
//! the entry had not committed, and the command then fails. So the old logs stand aside for a moment.

use super::{Consensus, recovery};
use crate::io::Io;
use crate::record::Members;
use leasehold_machine::position::LogEnd;
use leasehold_machine::timing::MS;

const ASIDE: u64 = 1_000 * MS;

impl Consensus {
    /// For a replica without a store. It goes on voting.
    pub fn stand_aside(&mut self, io: &mut Io) {
        self.aside_until = io.now + ASIDE;
        self.resign(io, "an operator is abandoning the shard");
        if self.leader().is_none() {
            self.become_follower(io, self.term(), 0);
        }
    }

    /// Where the new log begins, past the `highest` term and index of the replicas, and its members.
    pub fn new_beginning(&self, io: &mut Io, highest: LogEnd, unix_micros: u64) -> (LogEnd, Members) {
        let term = recovery::leap(highest.term.max(self.last_recovery()), unix_micros, &mut io.rng);
        let (index, voters) = (highest.index.max(LogEnd::FOUNDING.index) + 1, io.map.replicas(self.group).to_vec());
        (LogEnd { term, index }, Members { index, term, epoch: io.map.epoch, voters, learners: Vec::new() })
    }

    /// Begins the unsafe recovery of this term. The new log must be installed in the same round.
    pub fn begin_anew(&mut self, io: &mut Io, term: u64) {
        self.recovery.raise_risked(term);
        self.incarnations.pass(term, &io.wal, &mut io.rng);
        self.become_follower(io, term, 0);
        self.election.stand_after(io.now, 0);
    }
}
