//! Holds a replica to the last recovery of its group that the map [lists](leasehold_proto::Recoveries).
//!
//! Invariant: no log that lacks a listed unsafe recovery leads, or displaces one that has it, unless an operator says so afterwards.
//!
//! A log that ends below the recovery's term is [outdated](super::outdated). It may vote, and catches up as any other.
//!
//! A replica may also be above that term, by a recovery that was cut off before it was listed, and that a wrong clock put later.
//! Its log would win every election. So it is *foreign*, and neither sends nor hears anything. Only a replica that first learns of
//! the entry can be so. Every leap that it makes afterwards passes the entry, so it records that it has checked.

use super::Consensus;
use crate::Node;
use crate::io::Io;
use crate::record::Checked;
use leasehold_proto::{Recovered, RecoveryKind, is_leap};

#[derive(Clone, Copy, Default)]
pub(super) struct Listed {
    pub checked: Checked,
    /// Of the last recovery that gave up commits, or zero.
    pub unsafe_term: u64,
}

impl Node {
    /// After each change of the map.
    pub(crate) fn follow_recoveries(&mut self) {
        let map = self.io.map.clone();
        let earlier = std::mem::replace(&mut self.recoveries, map.recoveries.0.clone());
        // A recovery of the meta group may also have given up entries.
        for &Recovered { group, .. } in map.recoveries.0.since(&earlier).iter().chain(earlier.since(&map.recoveries.0))
        {
            self.leaders.forget(group);
            if let Some((replica, io)) = self.wake(group) {
                replica.raft.follow_recoveries(io);
                replica.react(io);
            }
        }
    }
}

impl Consensus {
    /// For a replica that has been opened, and after each change of the list.
    pub(super) fn follow_recoveries(&mut self, io: &mut Io) {
        let recoveries = &io.map.recoveries.0;
        let last_unsafe = recoveries.of(self.group).rfind(|it| it.kind != RecoveryKind::Intact);
        self.listed.unsafe_term = last_unsafe.map_or(0, |it| it.term);
        let term = recoveries.last_term(self.group);
        if term != self.listed.checked.term {
            // A second command may have leapt again before the entry came.
            let descends = term == 0 || self.log().terms().iter().any(|run| run.term == term);
            let is_foreign = !descends && (is_leap(term, self.term()) || self.risked() > term);
            (self.listed.checked, self.later_term, self.stable.changed) = (Checked { term, is_foreign }, 0, true);
        }
        if self.is_foreign() || self.lacks_listed_recovery() {
            self.resign(io, "a recovery has gone on from another disk");
        }
        if self.is_foreign() {
            self.become_follower(io, self.term(), 0);
        }
    }

    /// A replica can hear of a recovery from a peer that then dies. A leader below that one's term could never have it listed.
    /// This comes with each message, and so before a new leader has committed anything.
    pub(super) fn enter_risked_term(&mut self, io: &mut Io) {
        if self.term() < self.risked() && self.is_leader() {
            self.become_follower(io, self.risked(), 0);
        }
    }

    pub fn is_foreign(&self) -> bool {
        self.listed.checked.is_foreign
    }

    /// An operator's later word ends that, since its leap passes the entry.
    pub(super) fn lacks_listed_recovery(&self) -> bool {
        self.log_end().term < self.listed.unsafe_term && self.risked() <= self.listed.unsafe_term
    }

    /// What the next leap must pass.
    pub(super) fn last_recovery(&self) -> u64 {
        self.listed.checked.term.max(self.risked()).max(self.later_term)
    }
}
