//! The meta group as the witness of the receipts that a shard's replicas give while they run.
//!
//! Invariant: of a receipt's use and its cancellation, whichever is logged second learns of the first.
//!
//! A use after the cancellation is refused. A cancellation after the use comes from a folder that the replica has left, and
//! the answer fences that off, since it has the incarnations that were logged with the use.

use leasehold_machine::incarnation::Incarnation;
use leasehold_machine::receipts::{Answer, Outcome, Question, Wish};
use leasehold_proto::{GroupId, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Replica {
    /// Its bonds up to this [`BondId::rank`] are cancelled.
    cancelled: [u64; 3],
    incarnation: Incarnation,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Update {
    Replica(GroupId, NodeId, Replica),
    /// An unsafe recovery has ended with a map of this epoch. It may have lost the cancellation of any receipt from before.
    VoidBefore(u64),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Witness {
    replicas: BTreeMap<(GroupId, NodeId), Replica>,
    void_before: u64,
}

impl Witness {
    pub fn apply(&mut self, update: Update) {
        match update {
            Update::Replica(group, node, replica) => _ = self.replicas.insert((group, node), replica),
            Update::VoidBefore(epoch) => self.void_before = epoch,
        }
    }

    /// The answer may leave once the updates have committed.
    pub fn answer(&mut self, question: Question, is_in_unsafe_recovery: bool) -> (Answer, Vec<Update>) {
        let Question { group, giver, bond, epoch, wish } = question;
        let mut updates = Vec::new();
        let outcome = match wish {
            Wish::Cancel => {
                updates.extend(self.change(group, giver, |it| it.cancelled = it.cancelled.max(bond.rank())));
                Outcome::Cancelled
            }
            Wish::Use { nonce, incarnations } => {
                let is_cancelled = self.replicas.get(&(group, giver)).is_some_and(|it| it.cancelled >= bond.rank());
                let granted = (bond.is_start() || !is_cancelled) && !is_in_unsafe_recovery && epoch >= self.void_before;
                for (node, heard) in incarnations.into_iter().filter(|_| granted) {
                    updates.extend(self.change(group, node, |it| it.incarnation = it.incarnation.merge(heard)));
                }
                Outcome::Use { nonce, granted }
            }
        };
        let logged = self.replicas.range((group, NodeId::MIN)..=(group, NodeId::MAX));
        let incarnations = logged.map(|(&(_, node), it)| (node, it.incarnation)).collect();
        (Answer { group, bond, outcome, incarnations }, updates)
    }

    fn change(&mut self, group: GroupId, node: NodeId, change: impl FnOnce(&mut Replica)) -> Option<Update> {
        let replica = self.replicas.entry((group, node)).or_default();
        let before = *replica;
        change(replica);
        (*replica != before).then_some(Update::Replica(group, node, *replica))
    }
}
