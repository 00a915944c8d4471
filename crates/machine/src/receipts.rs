//! What a replica asks the meta group, which is the witness of its receipts, and the answers.

use crate::incarnation::{Incarnation, Known};
use leasehold_proto::format::{self, New};
use leasehold_proto::{Errand, GroupId, META, NodeId, Request};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BondId {
    pub giver: Incarnation,
    pub count: u64,
}

impl BondId {
    /// Stands for a start, where the witness is only to log that. Bonds count from one.
    pub fn of_start(giver: Incarnation) -> BondId {
        BondId { giver, count: 0 }
    }

    pub fn is_start(self) -> bool {
        self.count == 0
    }

    /// A replica's later bonds rank higher.
    pub fn rank(self) -> [u64; 3] {
        let (recoveries, starts) = self.giver.counts();
        [recoveries, starts, self.count]
    }
}

/// From a replica, about its own receipts under one bond.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Question {
    pub group: GroupId,
    pub giver: NodeId,
    pub bond: BondId,
    /// Of the giver's map: when it gave the receipt that it would use, or now if it cancels.
    pub epoch: u64,
    pub wish: Wish,
}

impl Question {
    /// A cancellation, for a client to carry across a cut.
    pub fn errand(&self) -> Errand {
        Errand::new(self.group, META, Request::CancelBond(New(format::encode(self).into())))
    }

    pub fn carried(bytes: &[u8]) -> Option<Question> {
        format::decode(bytes).ok().filter(|it: &Question| it.wish == Wish::Cancel)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Wish {
    Cancel,
    Use { nonce: u64, incarnations: Known },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    pub group: GroupId,
    pub bond: BondId,
    pub outcome: Outcome,
    /// All that are logged for the group.
    pub incarnations: Known,
}

impl Answer {
    /// The way back of [`Question::errand`].
    pub fn errand(&self, giver: NodeId) -> Errand {
        Errand::new(META, self.group, Request::BondCancelled(New(format::encode(&(giver, self)).into())))
    }

    pub fn carried(bytes: &[u8]) -> Option<(NodeId, Answer)> {
        format::decode(bytes).ok().filter(|(_, it): &(NodeId, Answer)| it.outcome == Outcome::Cancelled)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Cancelled,
    Use { nonce: u64, granted: bool },
}
