//! A way to the leader for a follower whose own link to it is cut.
//!
//! Invariant: a client that reaches any replica in touch with the majority reaches the leader.
//!
//! A follower that does not hear the leader asks the others, and one that does names it.
//! One that hears but is not heard is told so in the beats. It then relays its clients' calls through
//! the other follower, and the leader's node answers that way too. A wrong guess costs only a resend.

use super::Replica;
use super::election::{LOYALTY, TIMEOUT};
use crate::node::io::Io;
use crate::node::message::Body;
use leasehold_proto::NodeId;

#[derive(Clone, Copy)]
pub struct Detour {
    pub via: NodeId,
    pub leader: NodeId,
    /// The leader's. This replica's own may be another, since it hears nothing of that leader.
    pub term: u64,
    until: u64,
}

impl Replica {
    pub(super) fn learn_detour(&mut self, io: &Io, via: Option<NodeId>, leader: NodeId, term: u64) {
        let via = via.filter(|&via| via != io.id && leader != io.id);
        self.detour = via.map(|via| Detour { via, leader, term, until: io.now + TIMEOUT });
    }

    pub fn detour(&self, io: &Io) -> Option<Detour> {
        let current = |detour: &Detour| self.leader().is_none_or(|leader| leader == detour.leader);
        self.detour.filter(|detour| io.now < detour.until).filter(current)
    }

    /// Asks the map's replicas too, since the members may have changed without this one hearing of it.
    ///
    /// One that is not heard asks for the lease clock that comes with the answer. Its leader echoes no recent challenge,
    /// so it can take no first reading from the beats, and its clients can lock nothing without one.
    pub(super) fn ask_for_leader(&self, io: &mut Io) {
        if self.leader().is_none() || self.detour(io).is_some() {
            self.others(io).into_iter().for_each(|to| self.send(io, to, Body::AskLeader));
        }
    }

    /// Only a leader that it hears, and that hears it.
    pub(super) fn name_leader(&self, io: &mut Io, to: NodeId) {
        let in_touch = io.now < self.election.leader_heard_at + LOYALTY && self.detour(io).is_none();
        if let Some(leader) = self.leader().filter(|&leader| in_touch && leader != io.id) {
            self.send(io, to, Body::Led { leader });
        }
    }
}
