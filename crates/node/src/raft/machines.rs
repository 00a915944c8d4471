//! Tells whether the disks that an unsafe recovery of the meta group gives up could ever serve again.
//!
//! Invariant: a node counts as accounted for only if it runs on the machine whose marker its last current disk would need.
//!
//! A disk proves that it is current by its machine's marker, which any other folder that runs there as that node overwrites. Without
//! that proof it waits for all its peers. So if fewer than a majority of the nodes are unaccounted for, the lost disks elect nobody,
//! and the cluster needs no new [name](leasehold_proto::ClusterName).
//!
//! A marker alone would not show that: an earlier replacement leaves one too. So a current replica notes beside it that it is current.

use super::Consensus;
use crate::io::Io;
use leasehold_proto::{GroupId, META, NodeId};
use std::collections::{BTreeMap, BTreeSet};

pub(super) struct Machines {
    /// The term of the meta group's last listed recovery when this machine last had a current replica of it.
    noted: Option<u64>,
    /// The peers that are accounted for, each with the recovery in which it said so.
    accounted: BTreeMap<NodeId, u64>,
}

impl Machines {
    pub fn new(io: &Io, group: GroupId) -> Machines {
        let noted = if group == META { io.disk.meta_note((io.map.cluster, io.id)) } else { None };
        Machines { noted, accounted: BTreeMap::new() }
    }
}

impl Consensus {
    fn awaits_listing(&self) -> bool {
        self.group == META && self.risked() > self.listed.checked.term
    }

    /// Before each write of the replica's.
    pub(super) fn note_machine(&mut self, io: &Io) {
        let is_current = || self.recovery.is_proven() && !self.is_foreign() && !self.lacks_listed_recovery();
        if self.group == META && io.map.has(8) && is_current() && !self.awaits_listing() {
            self.set_note(io, Some(self.listed.checked.term));
        }
    }

    pub(super) fn set_note(&mut self, io: &Io, note: Option<u64>) {
        if std::mem::replace(&mut self.machines.noted, note) != note {
            io.disk.set_meta_note((io.map.cluster, io.id), note);
        }
    }

    /// False, except during such a recovery.
    pub fn is_accounted_for(&self) -> bool {
        self.awaits_listing() && self.machines.noted == Some(self.listed.checked.term)
    }

    pub fn hear_accounted_for(&mut self, peer: NodeId, risked: u64) {
        self.machines.accounted.insert(peer, risked);
    }

    /// False, except during such a recovery.
    pub fn may_have_rivals(&self, io: &Io) -> bool {
        let is_accounted_for = |id: &NodeId| match *id == io.id {
            true => self.is_accounted_for(),
            false => self.machines.accounted.get(id) == Some(&self.risked()),
        };
        let nodes = || BTreeSet::from_iter(self.members().all().chain(io.map.meta.iter().copied()));
        self.awaits_listing() && nodes().iter().filter(|id| !is_accounted_for(id)).count() >= self.members().majority()
    }
}
