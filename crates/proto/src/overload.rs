//! Which rule has refused new work.

use serde::{Deserialize, Serialize};
use std::fmt;

/// Why a call failed as `overloaded`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[non_exhaustive]
pub enum Overload {
    /// One of a node's fixed limits was reached, or the cluster's format is too old to say more.
    #[default]
    Limit,
    /// Calls wait at the leader for longer than any passing backlog may.
    LongQueue,
    /// The leader has been behind for so long that it keeps only a short queue.
    LastingQueue,
    /// Reads wait for too long at the leader. Transactions do not.
    ReadQueue,
    /// The calls that wait at the leader have filled their memory.
    FullQueue,
    /// The leader's disk is behind with the log.
    Log,
    /// The leader keeps much of its log in memory for replicas that have yet to take it.
    Replication,
    /// The leader's disk is behind with the store.
    Store,
    /// Too many of the leader's answers wait for a majority.
    Majority,
    /// The leader's network link is full.
    LeaderLink,
    /// This client's own link or processor is full.
    ClientLink,
    /// This client has more newcomers for one row than it can send.
    HotRow,
    /// This client or gateway is at a limit of its memory.
    ClientMemory,
}

impl Overload {
    /// A stable name for reports and scripts.
    pub fn name(self) -> &'static str {
        self.words().0
    }

    fn words(self) -> (&'static str, &'static str) {
        match self {
            Overload::Limit => ("limit", "a node has reached one of its limits"),
            Overload::LongQueue => ("long_queue", "calls wait for seconds at the leader"),
            Overload::LastingQueue => ("lasting_queue", "the leader keeps getting more than it can serve"),
            Overload::ReadQueue => ("read_queue", "reads wait for too long at the leader"),
            Overload::FullQueue => ("full_queue", "the leader has no memory for more waiting calls"),
            Overload::Log => ("log", "the leader's disk is behind with the log"),
            Overload::Replication => ("replication", "the replicas are behind with the leader's log"),
            Overload::Store => ("store", "the leader's disk is behind with the store"),
            Overload::Majority => ("majority", "too many answers wait for the leader's followers"),
            Overload::LeaderLink => ("leader_link", "the leader's network link is full"),
            Overload::ClientLink => ("client_link", "this client's network link or processor is full"),
            Overload::HotRow => ("hot_row", "this client cannot send one row's newcomers as fast as they come"),
            Overload::ClientMemory => ("client_memory", "this client or gateway has no memory for more"),
        }
    }
}

impl fmt::Display for Overload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, meaning) = self.words();
        write!(f, "{meaning} ({name})")
    }
}
