//! Lets a replica come back from a reboot with the help of one peer, where it would otherwise need both.
//!
//! Invariant: a receipt is shown only to its giver's next start, and only by the start of the holder that it names.
//!
//! A boot or a new container takes the marker, which proves a disk current. A *receipt* stands in for it: the replica's term and
//! the end of its log, which one peer holds. A start without proof takes part only after the holder
//! has heard of it. The holder shows the receipt to that one start, and drops it at the next. A second holder could miss a
//! start, so there is none. The holder keeps it in memory, where an old disk cannot bring it back.
//!
//! A replica gives one at a [stop](super::stop) that will take the marker. A power cut gives no such warning, so it also gives them
//! under a [bond](super::bond), all the while that its third voter is silent.

use super::Consensus;
use crate::io::Io;
use crate::record::Members;
use crate::transport::message::Body;
use leasehold_machine::contract::is_leap;
use leasehold_machine::incarnation::Incarnation;
use leasehold_machine::position::LogEnd;
use leasehold_machine::receipts::BondId;
use leasehold_proto::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub(super) term: u64,
    pub(super) log: LogEnd,
    /// The index of the giver's members. Under other voters, it might have rejoined without the holder.
    pub(super) members: u64,
    /// As the giver has recorded it.
    holder: Incarnation,
    /// `None` if the giver has stopped for good, and voided its marker.
    pub(super) bond: Option<BondId>,
    /// Of the giver's map.
    pub(super) epoch: u64,
}

struct Held {
    receipt: Receipt,
    /// How many starts of the giver it has heard of since.
    starts: u64,
}

#[derive(Default)]
pub(super) struct Receipts {
    held: BTreeMap<NodeId, Held>,
    /// The rank of each giver's last cancelled bond. Its receipts may still be on their way.
    cancelled: BTreeMap<NodeId, [u64; 3]>,
    /// The indexes of the first and the last members in a run of changes that have left the voters alone.
    same_voters: (u64, u64),
}

impl Receipts {
    pub fn restarted(&mut self, giver: NodeId) {
        self.held.entry(giver).and_modify(|held| held.starts += 1);
    }

    pub fn cancel(&mut self, giver: NodeId, bond: BondId) {
        let rank = self.cancelled.entry(giver).or_default();
        *rank = bond.rank().max(*rank);
    }

    pub fn members_changed(&mut self, old: &Members, new: &Members) {
        self.same_voters = (if old.voters == new.voters { self.voters_since(old) } else { new.index }, new.index);
    }

    /// A snapshot changes the members unseen.
    fn voters_since(&self, members: &Members) -> u64 {
        if self.same_voters.1 == members.index { self.same_voters.0 } else { members.index }
    }

    fn is_cancelled(&self, giver: NodeId, bond: BondId) -> bool {
        self.cancelled.get(&giver).is_some_and(|&rank| rank >= bond.rank())
    }
}

impl Consensus {
    /// Whether it [has fixed voters](Self::has_fixed_voters), and no change of learners is under way either.
    pub(super) fn is_settled_with(&self, peer: NodeId) -> bool {
        self.has_fixed_voters(peer) && self.members.proposed.is_empty()
    }

    /// Whether it has proof, and the same two other voters for as far as its log goes.
    fn has_fixed_voters(&self, peer: NodeId) -> bool {
        let voters = &self.members().voters;
        let are_voters = voters.len() == 3 && voters.contains(&self.raft.id) && voters.contains(&peer);
        self.recovery.is_proven() && are_voters && self.members.proposed.iter().all(|it| it.voters == *voters)
    }

    pub(super) fn receipt(&self, io: &Io, holder: NodeId, bond: Option<BondId>) -> Receipt {
        let (members, holder) = (self.members().index, self.incarnations.of(holder));
        Receipt { term: self.term(), log: self.log_end(), members, holder, bond, epoch: io.map.epoch }
    }

    pub(super) fn hear_receipt(&mut self, io: &mut Io, giver: NodeId, receipt: Receipt) {
        let order = |it: &Receipt| (it.bond.is_none(), it.bond.map(BondId::rank), it.term, it.log);
        let is_late = |held: &Held| held.starts == 0 && order(&held.receipt) > order(&receipt);
        if self.recovery.is_proven() && !self.receipts.held.get(&giver).is_some_and(is_late) {
            self.receipts.held.insert(giver, Held { receipt, starts: 0 });
        }
        if receipt.bond.is_none() {
            // Even if the receipt is of no use, so that the giver need not wait.
            self.send(giver, Body::ReceiptKept);
        } else if self.leader() == Some(giver) {
            self.give_running_receipt(io, giver);
        }
    }

    /// For a report to `giver`. It outlasts changes of learners, who can commit nothing with the giver.
    pub(super) fn receipt_for(&self, giver: NodeId) -> Option<Receipt> {
        let Held { receipt, .. } = self.receipts.held.get(&giver).filter(|held| held.starts == 1)?;
        let same_voters = self.receipts.voters_since(self.members())..=self.members().index;
        let is_unchanged =
            same_voters.contains(&receipt.members) && receipt.holder == self.incarnations.of(self.raft.id);
        let is_given_up = receipt.log.term < self.risked() || is_leap(receipt.term, self.term());
        let is_void = receipt.bond.is_some_and(|bond| is_given_up || self.receipts.is_cancelled(giver, bond));
        let members = self.members.proposed.last().unwrap_or(self.members()).index;
        (is_unchanged && !is_void && self.has_fixed_voters(giver)).then_some(Receipt { members, ..*receipt })
    }
}

#[test]
fn a_receipt_outlasts_changes_of_learners_but_no_change_of_voters_that_is_undone() {
    let members = |index, voters: &[NodeId]| Members { index, voters: voters.into(), ..Members::default() };
    let (three, four) = (&[1, 2, 3][..], &[1, 2, 3, 4][..]);
    let history = [(1, three), (5, three), (6, three), (7, four), (8, three)].map(|(at, voters)| members(at, voters));
    let mut receipts = Receipts::default();
    let since = history.windows(2).map(|change| {
        receipts.members_changed(&change[0], &change[1]);
        receipts.voters_since(&change[1])
    });
    assert_eq!(Vec::from_iter(since), [1, 1, 7, 8]);
    assert_eq!(receipts.voters_since(&members(20, three)), 20, "a snapshot has brought these");
}
