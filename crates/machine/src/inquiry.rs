//! What one shard asks another's leader about a transaction, and the answers.

use crate::contract::Route;
use leasehold_proto::format::New;
use leasehold_proto::*;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Question {
    pub from: GroupId,
    /// The answer goes back the same way.
    pub route: Route,
    /// On the asker's lease clock.
    pub asked_at: LeaseTime,
    pub txns: Vec<(TxnId, Need)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Need {
    /// Now, or once there is one. A transaction that has no record is rolled back.
    Verdict,
    /// The verdict, or a promise to commit above this. A reader aborts nobody.
    Promise { above: Timestamp, demote: bool },
    /// From its primary, which keeps values for it: has the verdict been carried out?
    Delivery,
    /// As `Verdict`, which has gone unanswered or is about a hold that somebody wants. No commit below this timestamp can write what the asker has of it.
    VerdictSince(New<7, Timestamp>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Status {
    /// With the values that its commit carried for the asker.
    Decided(Verdict, Vec<Mutation>),
    /// The verdict will follow, and no lease ends before this time on the asker's clock.
    OpenUntil(LeaseTime),
    CommitsAbove {
        at: Timestamp,
        demoted: bool,
        has_record: bool,
    },
    /// For the keys that it has under this layout, which is zero if it has had no part in a split.
    Delivered(Layout),
    /// It has no verdict from this timestamp on, and will not commit. An earlier verdict may be lost.
    NoneSince(New<7, Timestamp>),
}
