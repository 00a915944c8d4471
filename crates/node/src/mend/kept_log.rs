//! Keeps a replica's log while another replica may need it to mend a hole.
//!
//! Invariant: no message lets a replica trim more of its log without also saying whether that is wanted.
//!
//! The only log that reaches an old store may be on a replica that has not found its own damage yet. So a replica that waits
//! for a store says so in every message, and its leader passes that on. After a start the log is kept until it is known not
//! to be wanted.

use crate::raft::Consensus;
use leasehold_machine::timing::MS;
use leasehold_proto::NodeId;

/// A wish stands for this long, and a message that may be older releases nothing. So their order does not matter.
const STANDS: u64 = 1_000 * MS;

#[derive(Default)]
pub struct KeptLog {
    wanted_until: u64,
    is_released: bool,
}

impl KeptLog {
    /// `age`: the longest that the message can have been on its way, if that is known.
    pub fn hear(&mut self, now: u64, raft: &Consensus, from: NodeId, wants_log: bool, age: Option<u64>) {
        if wants_log {
            *self = KeptLog { wanted_until: now + STANDS, is_released: false };
        } else if !self.is_released && now >= self.wanted_until && age.is_some_and(|age| age < STANDS) {
            self.is_released = raft.is_leader() || raft.leader() == Some(from);
        }
    }

    pub fn is_kept(&self, raft: &Consensus) -> bool {
        !self.is_released && raft.members().all().nth(1).is_some()
    }

    /// Only a leader does, or two replicas would keep each other's wish alive.
    pub fn passes_on(&self, now: u64, raft: &Consensus) -> bool {
        now < self.wanted_until && raft.is_leader()
    }
}
