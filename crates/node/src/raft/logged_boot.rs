//! Lets a holder that has booted end a [bond](super::bond) while the meta group is down.
//!
//! Invariant: a later boot of the holder ends a bond only by an answer of the meta group.
//!
//! Its own word is not enough, since it may run on a copy of its folder, while the old process still has the receipts. So it
//! has the meta group log its boot, and keeps the answer. A later use of those receipts learns of the boot, and drops them.
//! An earlier use is in the answer, which then fences off the giver.

use super::Consensus;
use super::incarnation::find;
use crate::io::Io;
use leasehold_machine::contract::is_leap;
use leasehold_machine::incarnation::{Incarnation, Known};
use leasehold_machine::receipts::BondId;
use leasehold_machine::receipts::Wish;
use leasehold_proto::{META, NodeId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LoggedBoot {
    /// Of the replica's map before it first asked. A later unsafe recovery of the meta group may have lost the boot.
    epoch: u64,
    /// The answer. Empty while it is awaited.
    pub(super) starts: Known,
}

impl LoggedBoot {
    /// Whether no receipt can be used that this start of the holder got under a map up to `epoch`.
    pub(super) fn voids(&self, (holder, then): (NodeId, Incarnation), epoch: u64) -> bool {
        find(&self.starts, holder).is_later_boot(then) && !is_leap(self.epoch, epoch)
    }
}

impl Consensus {
    pub(super) fn note_boot(&mut self, io: &Io) {
        if self.group == META {
            return;
        }
        let own = self.incarnations.of(io.id);
        let is_earlier = |it: &LoggedBoot| !it.starts.is_empty() && !find(&it.starts, io.id).is_same_boot(own);
        if self.recovery.may_have_held_receipts(self.log_end()) && self.logged_boot.as_ref().is_none_or(is_earlier) {
            self.logged_boot = Some(LoggedBoot { epoch: io.map.epoch, starts: Known::new() });
            self.stable.changed = true;
        }
    }

    /// With each heartbeat.
    pub(super) fn log_boot(&mut self, io: &mut Io) {
        self.note_boot(io);
        let is_awaited = self.logged_boot.as_ref().is_some_and(|it| it.starts.is_empty());
        if is_awaited && self.incarnations.is_durable(&io.wal) && !self.recovery.wants_start_logged() {
            let own = self.incarnations.of(io.id);
            let wish = Wish::Use { nonce: 0, incarnations: vec![(io.id, own)] };
            self.ask_witness(io, BondId::of_start(own), io.map.epoch, wish);
        }
    }

    /// The meta group has answered a question of this start.
    pub(super) fn note_logged_boot(&mut self, io: &Io, starts: &Known) {
        let is_logged = find(starts, io.id).is_same_boot(self.incarnations.of(io.id));
        if let Some(boot) = self.logged_boot.as_mut().filter(|it| is_logged && it.starts.is_empty()) {
            (boot.starts, self.stable.changed) = (starts.clone(), true);
        }
    }
}
