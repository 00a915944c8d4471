//! An orderly stop, after which the replica can rejoin beside a dead peer, with or without its marker.
//!
//! Invariant: a start that goes by the marker does nothing with the third voter while the holder may still show the receipt.
//!
//! A node cannot know whether its marker will outlast the stop. So the replica takes no further part, and leaves a last
//! [receipt](super::receipt) under a [bond](super::bond). A start without the marker uses the receipt, and one with it cancels the bond.
//!
//! Only the holder can cancel a bond of the meta group, so if that dies, the giver and the third voter do not serve. A replica of
//! the meta group therefore gives no receipt while both its peers answer.

use super::Consensus;
use crate::io::Io;
use crate::record::RecoveryState;
use crate::transport::message::Body;
use leasehold_machine::receipts::BondId;
use leasehold_machine::timing::{ELECTION_TIMEOUT, MS};
use leasehold_proto::{META, NodeId};
use std::collections::BTreeSet;

/// How long only a shard's leader is asked to hold a receipt. Its log is the newest, so it helps most after a boot.
const LEADER_FIRST: u64 = 100 * MS;

/// The nonces of its questions: the one that looks for a holder, and the one that travels with the receipt.
const SEARCH: u64 = 0;
const CONFIRM: u64 = 1;

pub(super) struct Stop {
    since: u64,
    /// The leader that it followed.
    leader: Option<NodeId>,
    /// The peers that have reported a current disk.
    answered: BTreeSet<NodeId>,
    given: Option<Given>,
    is_done: bool,
}

#[derive(Clone, Copy)]
struct Given {
    holder: NodeId,
    bond: Option<BondId>,
    /// The WAL write with the bond, and the replica's last term and entry.
    write: u64,
}

impl Consensus {
    /// Its node is about to exit. If it can give a receipt, it takes no further part.
    pub fn stop(&mut self, io: &mut Io) {
        if self.is_stopping() || !self.is_settled_with(io.id) {
            return;
        }
        let leader = self.leader().filter(|&leader| leader != io.id && self.group != META);
        self.resign(io, "the node is shutting down");
        self.become_follower(io, self.term(), 0);
        self.stop = Some(Stop { since: io.now, leader, answered: BTreeSet::new(), given: None, is_done: false });
        self.tick_stop(io);
    }

    pub(super) fn is_stopping(&self) -> bool {
        self.stop.is_some()
    }

    /// Its bond must then outlast the process.
    pub(super) fn has_given_last_receipt(&self) -> bool {
        self.stop.as_ref().is_some_and(|stop| stop.given.is_some())
    }

    pub fn awaits_holder(&self) -> bool {
        self.stop.as_ref().is_some_and(|stop| !stop.is_done)
    }

    pub(super) fn tick_stop(&mut self, io: &Io) {
        let Some(Stop { since, leader, given, is_done: false, .. }) = self.stop else { return };
        match given {
            _ if !self.recovery.is_proven() => {}
            None => {
                let first = leader.filter(|_| io.now < since + LEADER_FIRST);
                let is_asked = |&id: &NodeId| id != io.id && first.is_none_or(|leader| id == leader);
                for peer in self.members().voters.clone().into_iter().filter(is_asked) {
                    self.send(peer, Body::AskReport { nonce: SEARCH });
                }
            }
            Some(Given { holder, bond, write }) if io.wal.is_synced(write) => {
                self.send(holder, Body::Receipt(Box::new(self.receipt(io, holder, bond))));
                self.send(holder, Body::AskReport { nonce: CONFIRM });
            }
            Some(_) => {}
        }
    }

    /// The holder is the first peer that reports a current disk. The last known leader may have just died.
    pub(super) fn hear_report_while_stopping(&mut self, io: &mut Io, peer: NodeId, nonce: u64, disk: RecoveryState) {
        let may_hold = disk == RecoveryState::Proven && self.is_settled_with(peer);
        let is_third_silent = self.third(peer).is_some_and(|id| self.bonds.silence(io.now, id) >= ELECTION_TIMEOUT);
        let Some(stop) = self.stop.as_mut().filter(|stop| may_hold && !stop.is_done) else { return };
        if stop.given.is_some() {
            return stop.is_done = nonce == CONFIRM;
        }
        stop.answered.insert(peer);
        if self.group == META {
            stop.is_done = stop.answered.len() == 2;
            let has_waited = is_third_silent || io.now >= stop.since + ELECTION_TIMEOUT;
            if stop.is_done || !has_waited || !io.map.meta.contains(&peer) {
                return;
            }
        }
        self.give_last_receipt(io, peer);
    }

    fn give_last_receipt(&mut self, io: &mut Io, holder: NodeId) {
        let bond = if self.group == META && !io.map.has(8) {
            // A build of format 7 may take the folder back, and would end such a bond without its holder.
            io.disk.void_marker((io.map.cluster, io.id));
            None
        } else {
            // An earlier bond may have to end first.
            let Some(bond) = self.bond_with(io, holder, true) else { return };
            Some(bond)
        };
        let given = Given { holder, bond, write: self.persist(io) };
        self.stop.iter_mut().for_each(|stop| stop.given = Some(given));
        self.tick_stop(io);
    }
}
