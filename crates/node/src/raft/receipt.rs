//! Lets a replica come back from a reboot with the help of one peer, where it would otherwise need both.
//!
//! Invariant: a receipt is shown only to its giver's next start, and only by the start of the holder that it names.
//!
//! A boot takes the marker, which proves a disk current. So before its machine shuts down, a replica stops taking part for good,
//! and leaves its term and the end of its log with one peer. If its disk has just that after the boot, it has lost nothing.
//!
//! The node first voids its marker. So its next start lacks proof, and takes part only after the holder has heard of it. The
//! holder shows the receipt to that one start, and drops it at the next. A second holder could miss a start, so there is none.
//! The holder keeps it in memory, where an old disk cannot bring it back.
//!
//! A power cut gives no such warning. For that, replicas also give receipts while they run, under a [bond](super::bond).

use super::Consensus;
use crate::io::Io;
use crate::record::Members;
use crate::transport::message::Body;
use leasehold_machine::contract::is_leap;
use leasehold_machine::incarnation::Incarnation;
use leasehold_machine::position::LogEnd;
use leasehold_machine::receipts::BondId;
use leasehold_machine::timing::MS;
use leasehold_proto::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// How long only the leader is asked to hold a receipt. Its log is the newest, so it helps most after the boot.
const LEADER_FIRST: u64 = 100 * MS;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub(super) term: u64,
    pub(super) log: LogEnd,
    /// The index of the giver's members. Under other voters, it might have rejoined without the holder.
    pub(super) members: u64,
    /// As the giver has recorded it.
    holder: Incarnation,
    /// `None` if the giver has stopped for good.
    pub(super) bond: Option<BondId>,
    /// Of the giver's map.
    pub(super) epoch: u64,
}

struct Held {
    receipt: Receipt,
    /// How many starts of the giver it has heard of since.
    starts: u64,
}

struct Given {
    /// The holder and what it gets, once a peer has answered.
    to: Option<(NodeId, Receipt)>,
    /// The WAL write with the replica's last term and entry.
    write: u64,
    /// The leader that it followed, and until when nobody else is asked.
    first: Option<(NodeId, u64)>,
    is_kept: bool,
}

#[derive(Default)]
pub(super) struct Receipts {
    held: BTreeMap<NodeId, Held>,
    /// The rank of each giver's last cancelled bond. Its receipts may still be on their way.
    cancelled: BTreeMap<NodeId, [u64; 3]>,
    given: Option<Given>,
    /// The indexes of the first and the last members in a run of changes that have left the voters alone.
    same_voters: (u64, u64),
}

impl Receipts {
    pub fn has_given(&self) -> bool {
        self.given.is_some()
    }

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

    /// Its machine is shutting down. If it can give a receipt, it takes no further part.
    pub fn give_receipt(&mut self, io: &mut Io) {
        if self.receipts.has_given() || !self.is_settled_with(io.id) {
            return;
        }
        let first = self.leader().filter(|&leader| leader != io.id).map(|leader| (leader, io.now + LEADER_FIRST));
        io.disk.void_marker((io.map.cluster, io.id));
        self.resign(io, "its machine is shutting down");
        self.become_follower(io, self.term(), 0);
        self.receipts.given = Some(Given { to: None, write: self.persist(io), first, is_kept: false });
        self.tick_receipt(io);
    }

    /// The holder is the first proven peer that answers. The last known leader may have just died.
    pub(super) fn offer_receipt(&mut self, io: &Io, peer: NodeId) {
        let receipt = self.receipt(io, peer, None);
        let is_settled = self.is_settled_with(peer);
        if let Some(given) = self.receipts.given.as_mut().filter(|given| is_settled && given.to.is_none()) {
            given.to = Some((peer, receipt));
            self.tick_receipt(io);
        }
    }

    pub fn awaits_holder(&self) -> bool {
        self.receipts.given.as_ref().is_some_and(|given| !given.is_kept)
    }

    pub(super) fn tick_receipt(&mut self, io: &Io) {
        let Some(Given { to, write, first, is_kept: false }) = self.receipts.given else { return };
        match to {
            _ if !self.recovery.is_proven() => {}
            None => {
                let is_asked =
                    |&id: &NodeId| id != io.id && first.is_none_or(|(leader, until)| id == leader || io.now >= until);
                for peer in self.members().voters.clone().into_iter().filter(is_asked) {
                    self.send(peer, Body::AskReport { nonce: 0 });
                }
            }
            Some((to, receipt)) if io.wal.is_synced(write) => self.send(to, Body::Receipt(Box::new(receipt))),
            Some(_) => {}
        }
    }

    /// It answers even if it has no use for the receipt, so that the giver need not wait.
    pub(super) fn hear_receipt(&mut self, io: &mut Io, giver: NodeId, receipt: Receipt) {
        let order = |it: &Receipt| (it.bond.is_none(), it.bond.map(BondId::rank), it.term, it.log);
        let is_late = |held: &Held| held.starts == 0 && order(&held.receipt) > order(&receipt);
        if self.recovery.is_proven() && !self.receipts.held.get(&giver).is_some_and(is_late) {
            self.receipts.held.insert(giver, Held { receipt, starts: 0 });
        }
        if receipt.bond.is_none() {
            self.send(giver, Body::ReceiptKept);
        } else if self.leader() == Some(giver) {
            self.give_running_receipt(io, giver);
        }
    }

    pub(super) fn hear_receipt_kept(&mut self) {
        self.receipts.given.iter_mut().for_each(|given| given.is_kept = true);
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
