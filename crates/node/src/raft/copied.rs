//! Doubts a replica whose folder is a copy of its files.
//!
//! Invariant: a replica on a copy rejoins only by every other voter's report, and no two do so beside an original.
//!
//! A node records the [identity](leasehold_machine::disk::FolderId) of its folder, which no copy of files keeps, and its disk
//! says whether the log has been [overwritten](leasehold_machine::disk::Recovered::is_overwritten). If either shows a copy
//! and no marker proves the folder current, it may be old, and the original may yet run again. So it uses no
//! [receipt](super::receipt): only the holder would know of that start, and its disk may go back too. Two copies are a majority
//! that may have forgotten a commit, so they wait for an operator. If all voters are copies, the whole group has been moved or
//! restored, and there is nothing better to wait for.
//!
//! A replica counts as a copy until its group has committed with it. Otherwise the first of three to rejoin would pass for an
//! original, and the other two would wait.

use super::Consensus;
use crate::io::Io;
use leasehold_proto::NodeId;

/// A voter that has reported.
pub(super) struct Folder {
    pub of: NodeId,
    pub is_copy: bool,
    pub lacks_proof: bool,
}

/// The voters on copies, if they must wait for an operator.
pub(super) fn in_doubt(folders: &[Folder]) -> Option<Vec<NodeId>> {
    let copies = Vec::from_iter(folders.iter().filter(|it| it.is_copy && it.lacks_proof).map(|it| it.of));
    (copies.len() >= 2 && folders.iter().any(|it| !it.is_copy)).then_some(copies)
}

impl Consensus {
    /// A copy from before format 8 has neither sign. So `finalize` ends only once all its peers have recorded a later start, and
    /// would know such a copy to be old.
    pub fn recorded_starts(&self, io: &Io) -> Vec<(NodeId, u64)> {
        if !self.incarnations.are_all_durable(&io.wal) {
            return Vec::new();
        }
        self.incarnations.record().into_iter().map(|(id, it)| (id, it.start.count)).collect()
    }

    pub(super) fn check_copy_is_current(&mut self) {
        let has_committed = || self.log().at(self.committed()).is_some_and(|entry| entry.term == self.term());
        if self.recovery.is_copy && self.recovery.is_proven() && self.leader().is_some() && has_committed() {
            (self.recovery.is_copy, self.stable.changed) = (false, true);
        }
    }
}
