//! A stop that will take the node's marker, after which the replica can still rejoin beside a dead peer.
//!
//! Invariant: a node voids its marker before such a receipt leaves it, so no later start takes part unheard by the holder.
//!
//! The replica takes no further part, and leaves its term and the end of its log with one peer, as a [receipt](super::receipt).
//! If its disk has just that at the next start, it has lost nothing.
//!
//! A node that keeps its marker gives no such receipt, and goes on with either peer. No stop can be ready for both: see
//! journal/orderly-stops.md.

use super::Consensus;
use super::receipt::Receipt;
use crate::io::Io;
use crate::transport::message::Body;
use leasehold_machine::timing::MS;
use leasehold_proto::NodeId;

/// How long only the leader is asked to hold a receipt. Its log is the newest, so it helps most after the boot.
const LEADER_FIRST: u64 = 100 * MS;

#[derive(Clone, Copy)]
pub(super) struct Stop {
    since: u64,
    /// The leader that it followed.
    leader: Option<NodeId>,
    /// The WAL write with the replica's last term and entry.
    write: u64,
    /// The holder and what it gets, once a peer has answered.
    given: Option<(NodeId, Receipt)>,
    is_kept: bool,
}

impl Consensus {
    /// Its node is about to exit. If it can give a receipt, it takes no further part.
    pub fn stop(&mut self, io: &mut Io) {
        if self.is_stopping() || !self.is_settled_with(io.id) {
            return;
        }
        let leader = self.leader().filter(|&leader| leader != io.id);
        self.resign(io, "the node is shutting down");
        self.become_follower(io, self.term(), 0);
        self.stop = Some(Stop { since: io.now, leader, write: self.persist(io), given: None, is_kept: false });
        self.tick_stop(io);
    }

    pub(super) fn is_stopping(&self) -> bool {
        self.stop.is_some()
    }

    pub fn awaits_holder(&self) -> bool {
        self.stop.is_some_and(|stop| !stop.is_kept)
    }

    pub(super) fn tick_stop(&mut self, io: &Io) {
        let Some(Stop { since, leader, write, given, is_kept: false }) = self.stop else { return };
        match given {
            _ if !self.recovery.is_proven() => {}
            None => {
                let first = leader.filter(|_| io.now < since + LEADER_FIRST);
                let is_asked = |&id: &NodeId| id != io.id && first.is_none_or(|leader| id == leader);
                for peer in self.members().voters.clone().into_iter().filter(is_asked) {
                    self.send(peer, Body::AskReport { nonce: 0 });
                }
            }
            Some((holder, receipt)) if io.wal.is_synced(write) => {
                io.disk.void_marker((io.map.cluster, io.id));
                self.send(holder, Body::Receipt(Box::new(receipt)));
            }
            Some(_) => {}
        }
    }

    /// The holder is the first peer that reports a current disk. The last known leader may have just died.
    pub(super) fn choose_holder(&mut self, io: &Io, peer: NodeId) {
        let (is_settled, receipt) = (self.is_settled_with(peer), self.receipt(io, peer, None));
        if let Some(stop) = self.stop.as_mut().filter(|stop| is_settled && stop.given.is_none()) {
            stop.given = Some((peer, receipt));
            self.tick_stop(io);
        }
    }

    pub(super) fn hear_receipt_kept(&mut self) {
        self.stop.iter_mut().for_each(|stop| stop.is_kept = true);
    }
}
