//! Scrubs a store before its replica trims the log that a peer lacks.
//!
//! Invariant: damage that is older than a peer's absence is found while the log still reaches that peer.
//!
//! Two replicas may have lost the same row without knowing it. Once no log reaches the third, its store can give only what has
//! not changed since. So trimming past a peer waits for a scrub, as a move does. Any hole that it finds then
//! [keeps the log](super::kept_log). A low disk waits only for as long as it has room.
//!
//! A peer that has missed a split reaches the child only through the parent's log. So that waits for the child's replica too,
//! and so does the peer's removal from the parent.

use crate::exec::{State, log_on_low_disk};
use crate::io::Io;
use crate::raft::Consensus;
use leasehold_proto::{FreeSpace, GroupId, META, NodeId};

#[derive(Default)]
pub struct Vetting {
    /// The last entry that every member is known to have had. A new leader does not know what an absent one has.
    shared: u64,
    /// What was applied when the last scrub began. That counts until every member has this entry.
    began_at: u64,
    is_scrubbing: bool,
    holds_ancestors: bool,
}

impl Vetting {
    /// Whether the log may be trimmed up to `index`.
    pub fn allows(&mut self, io: &Io, raft: &Consensus, state: &mut State, index: u64) -> bool {
        let shared = self.shared.max(raft.everyone());
        if index <= shared.max(raft.log().base().index) {
            return true;
        }
        self.scrub_once(state, shared);
        let lacks_room =
            || io.room != FreeSpace::Ample && state.behind_by(log_on_low_disk(io)) > raft.log().base().index;
        !(awaits_heirs(io, raft.group) || self.is_scrubbing) || lacks_room()
    }

    /// For a leader: whether this member may leave, after which no log reaches it.
    pub fn lets_go(&self, io: &Io, raft: &Consensus, state: &mut State, id: NodeId) -> bool {
        let reached = self.shared.max(raft.matched(id));
        let birth = state.machine.shard().and_then(|shard| shard.last_birth());
        let Some(missed) = birth.filter(|birth| birth.at.index >= reached) else { return true };
        // An heir that is on other nodes needs that store until it has replaced it.
        let may_need = |heir| io.map.replicas(heir).contains(&id) && !io.stored.lock().unwrap().contains(&heir);
        !(awaits_heirs(io, raft.group) || missed.at.index > raft.log().base().index && may_need(missed.child))
    }

    fn scrub_once(&mut self, state: &mut State, shared: u64) {
        if self.began_at <= shared {
            state.store.scrub_now();
            (self.began_at, self.is_scrubbing) = (state.applied(), true);
        }
    }

    /// At each tick. `keeps_log`: its own log is kept for some hole.
    pub fn hold_ancestors(&mut self, io: &Io, raft: &Consensus, state: &mut State, keeps_log: bool) {
        let may_be_unborn = self.shared == 0 && (io.map.founders()..META).contains(&raft.group);
        let is_vetted = self.began_at > 0 && !self.is_scrubbing && !keeps_log;
        if !may_be_unborn || is_vetted {
            return self.release_ancestors(io, raft.group);
        }
        self.holds_ancestors = true;
        if *io.unvetted_heirs.lock().unwrap().entry(raft.group).or_default() {
            self.scrub_once(state, 0);
        }
    }

    pub fn release_ancestors(&mut self, io: &Io, group: GroupId) {
        if std::mem::take(&mut self.holds_ancestors) {
            io.unvetted_heirs.lock().unwrap().remove(&group);
        }
    }

    /// Call it just before acting on the store's holes.
    pub fn note_progress(&mut self, raft: &Consensus, state: &State) {
        self.shared = self.shared.max(raft.everyone());
        self.is_scrubbing = self.is_scrubbing && state.store.scrub().is_hurried;
    }
}

/// Whether an heir on this node may need the log of `group`. Each is asked to find out.
fn awaits_heirs(io: &Io, group: GroupId) -> bool {
    let mut is_held = false;
    for (&heir, is_awaited) in io.unvetted_heirs.lock().unwrap().iter_mut() {
        if io.map.lineage(heir).skip(1).any(|ancestor| ancestor == group) {
            (*is_awaited, is_held) = (true, true);
        }
    }
    is_held
}
