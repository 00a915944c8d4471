//! The messages by which shards search for deadlocks together.

use leasehold_proto::{GroupId, TxnId};
use serde::{Deserialize, Serialize};

/// A lock request that stands in line.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WaitId {
    pub txn: TxnId,
    pub seq: u32,
    pub shard: GroupId,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Search {
    /// With the origin's shard, it names the search.
    pub number: u64,
    pub origin: WaitId,
    pub hops: u32,
    /// The shard on which the next transaction is in the way, and the sequence number of the oldest lock by which it is.
    pub met_at: GroupId,
    pub met_seq: u32,
    pub follows_all_sharers: bool,
    /// The best to fail of those passed, and what it would lose.
    pub victim: Option<(u32, WaitId)>,
    /// One of those passed that was in the way only because a key is kept for it.
    pub kept_for: Option<TxnId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Probe {
    /// To the transaction's primary, which remembers it and answers with [`Probe::Start`].
    Waits(WaitId),
    Start(WaitId),
    /// To the primary of a transaction that is in the way.
    Find(Search, TxnId),
    /// To the shard at which it waits.
    Visit(Search, TxnId),
    Fail(WaitId),
}
