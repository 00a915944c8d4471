//! When a shard's follower applies what has committed.
//!
//! It learns of a commit with the next entry, for which its leader waits. Nobody waits for the applying. So that round only
//! hands the entry to the WAL, and another follows at once.

use crate::node::io::Io;
use crate::node::raft::{self, Consensus};
use crate::timing::MS;
use leasehold_proto::META;

/// Entries are cheaper to apply together. They gather until there is this much, or until the first round after this time.
const GATHERED_BYTES: usize = 16 << 10;
const GATHERING: u64 = 5 * MS;

#[derive(Default)]
pub(super) struct Turns {
    gathers_until: u64,
    is_put_off: bool,
}

impl Turns {
    /// Whether to apply the committed entries from `next` on in this round.
    pub fn take(&mut self, io: &mut Io, raft: &Consensus, next: u64) -> bool {
        if raft.group == META || raft.leader().is_none() || raft.is_leader() {
            return true;
        }
        let mut bytes = 0;
        let is_little = |index| {
            bytes += raft.log().cached(index).map_or(super::APPLY_BYTES, raft::size);
            bytes < super::APPLY_BYTES
        };
        let is_catching_up = !(next..=raft.committed()).all(is_little);
        if std::mem::take(&mut self.is_put_off) || is_catching_up {
            self.gathers_until = io.now + GATHERING;
            return true;
        }
        if bytes >= GATHERED_BYTES || io.now >= self.gathers_until {
            self.is_put_off = true;
            io.wake_at(io.now, raft.group);
        }
        false
    }
}
