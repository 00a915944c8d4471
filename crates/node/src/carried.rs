//! Sends another shard the values that commits have carried for it.
//!
//! Invariant: while the link to that shard's leader answers, they go to that leader alone, and not again while they are on their way.
//!
//! A question that has had no answer is repeated to every replica, and each copy is answered to every replica. That is cheap for a
//! verdict, but values would fill the link that made them late.

use super::Node;
use super::routing::Letter;
use super::transport::Transport;
use super::transport::message::Work;
use leasehold_machine::contract::{GroupMessage, Route};
use leasehold_machine::inquiry::Status;
use leasehold_machine::timing::ELECTION_TIMEOUT;
use leasehold_proto::{GroupId, NodeId, TxnId};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(super) struct Carried {
    pub unsent: Vec<Letter>,
    /// To which leader of each shard a transaction's values have gone, and when.
    sent: FxHashMap<(GroupId, TxnId, NodeId), u64>,
}

impl Carried {
    pub fn forget_arrived(&mut self, now: u64, transport: &Transport) {
        self.sent.retain(|&(.., leader), &mut at| transport.is_on_its_way(now, leader, at));
    }
}

pub(super) fn has_values(status: &Status) -> bool {
    matches!(status, Status::Decided(_, values) if !values.is_empty())
}

impl Node {
    pub(super) fn send_carried(&mut self) {
        for mut letter in std::mem::take(&mut self.io.routing.carried.unsent) {
            let (leader, io) = (self.leader_of(letter.to), &mut self.io);
            if leader == Some(io.id) {
                letter.route = Route::Leader;
            } else if let Some(leader) = leader
                && let Work::Message(_, GroupMessage::Answer { txns, .. }) = &mut letter.work
            {
                let (now, transport, sent) = (io.now, &io.transport, &mut io.routing.carried.sent);
                // An answer that is left empty still goes. Its echo shows that the first is no longer on its way.
                txns.retain(|(txn, status)| {
                    let key = (letter.to, *txn, leader);
                    let is_repeat = sent.get(&key).is_some_and(|&at| transport.is_on_its_way(now, leader, at));
                    if has_values(status) && !is_repeat {
                        sent.insert(key, now);
                    }
                    !is_repeat
                });
                if transport.has_worked(now, leader, now.saturating_sub(ELECTION_TIMEOUT)) {
                    letter.route = Route::Leader;
                }
            }
            io.post(letter);
        }
    }
}
