//! Scrubs a store before its replica trims the log that a peer lacks.
//!
//! Invariant: damage that is older than a peer's absence is found while the log still reaches that peer.
//!
//! Two replicas may have lost the same row without knowing it. Once no log reaches the third, its store can give only what has
//! not changed since. So trimming past a peer waits for a scrub, as a move does. Any hole that it finds then
//! [keeps the log](super::kept_log).

use crate::node::exec::State;
use crate::node::raft::Consensus;

#[derive(Default)]
pub struct Vetting {
    /// The last entry that every member is known to have had. A new leader does not know what an absent one has.
    shared: u64,
    /// What was applied when the last scrub began. That counts until every member has this entry.
    began_at: u64,
    is_scrubbing: bool,
}

impl Vetting {
    /// Whether the log may be trimmed up to `index`.
    pub fn allows(&mut self, raft: &Consensus, state: &mut State, index: u64) -> bool {
        let shared = self.shared.max(raft.everyone());
        if index <= shared.max(raft.log().base().index) {
            return true;
        }
        if self.began_at <= shared {
            state.store.scrub_now();
            (self.began_at, self.is_scrubbing) = (state.applied(), true);
        }
        !self.is_scrubbing
    }

    /// Call it just before acting on the store's holes.
    pub fn note_progress(&mut self, raft: &Consensus, state: &State) {
        self.shared = self.shared.max(raft.everyone());
        self.is_scrubbing = self.is_scrubbing && state.store.scrub().is_hurried;
    }
}
