//! Stops a leader whose history an unsafe recovery has given up, on the word of somebody outside its group.
//!
//! Invariant: a replica that knows of a later unsafe recovery does not lead until its own term has leapt too.
//!
//! Two disks that were given up are a majority, and cannot tell the unsafe recovery from a cut. The map [tells
//! them](super::listed), unless the unsafe recovery was made before format 8. Then other nodes remember its term, and
//! clients its timestamps. Each of the two hears that as soon as it leads, and then waits for the replica that has the
//! unsafe recovery.
//!
//! A later unsafe recovery looks the same if a wrong clock has given it the lower term. So an operator can end the
//! wait, with an unsafe recovery that leaps past the other. It must not leap by itself: it may be the earlier one, and
//! would then undo the later.

use super::{Consensus, recovery};
use crate::io::Io;
use leasehold_proto::is_leap;

impl Consensus {
    /// The group has had a leader in `term`.
    pub fn hear_of_term(&mut self, io: &mut Io, term: u64) {
        if is_leap(self.term(), term) && (self.is_leader() || self.is_outdated()) {
            self.later_term = self.later_term.max(term);
            self.resign(io, "a recovery has gone on from another disk");
        }
    }

    /// A replica without proof waits for its peers anyway.
    pub(super) fn is_outdated(&self) -> bool {
        let lacks_one =
            is_leap(self.term(), self.later_term) || self.lacks_listed_recovery() && self.leader().is_none();
        self.recovery.is_proven() && lacks_one
    }

    /// An operator has chosen this history after all.
    pub(super) fn overrule_later_unsafe_recovery(&mut self, io: &mut Io, unix_micros: u64) {
        io.tell(self.group, "an operator has given up the recovery that went on from another disk");
        let term = recovery::leap(self.term().max(self.last_recovery()), unix_micros, &mut io.rng);
        self.listed.checked.is_foreign = false;
        self.begin_anew(io, term);
        self.stable.changed = true;
    }
}
