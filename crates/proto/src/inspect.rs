//! What a shard's leader shows to operators.

use crate::{ConsumerInfo, GroupId, Key, OldestSnapshot, TxnId};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::net::SocketAddr;

/// A transaction that is in another's way: it holds the row, or the row is kept for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub txn: TxnId,
    pub primary: GroupId,
    /// Only its primary knows this.
    pub name: Option<String>,
}

impl fmt::Display for Holder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "transaction {}", self.txn)?;
        self.name.iter().filter(|name| !name.is_empty()).try_for_each(|name| write!(f, " of {name:?}"))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LockInfo {
    pub key: Key,
    pub holder: TxnId,
    pub primary: GroupId,
    pub prewritten: bool,
    /// `Some` for a share in a counter, of which a key may have many.
    pub reserved: Option<u64>,
    pub waiting: u32,
    /// The first few in line.
    pub waiters: Vec<TxnId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeaseInfo {
    pub txn: TxnId,
    pub name: String,
    pub lease_ms: u32,
    pub left_ms: u64,
    /// Since the transaction was opened.
    pub age_ms: u64,
    pub address: Option<SocketAddr>,
    pub detached: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Activity {
    /// A number that the shard keeps, and that only rises. Every entry raises it to one.
    #[cfg(feature = "next-format")]
    pub mark: crate::format::Since<{ crate::format::NEXT }, u64>,
    pub counters: Counters,
    pub load: Load,
    /// Transactions whose primary this shard is.
    pub open: u64,
    pub locks: u64,
    pub waiters: u64,
    /// The held rows with the longest queues.
    pub hottest: Vec<LockInfo>,
    /// A lock of each of the oldest holders, as of a few seconds ago.
    pub oldest: Vec<LockInfo>,
    /// Since the first of them came to this shard.
    pub oldest_hold_ms: u64,
    /// Newest last.
    pub handoffs: Vec<Handoff>,
    /// From the meta group.
    pub oldest_snapshot: Option<OldestSnapshot>,
    pub consumers: Vec<ConsumerInfo>,
    pub snapshots: Vec<crate::NamedSnapshot>,
    /// From a shard that refuses the rows which it has given up, until it is [reopened](crate::Reopen).
    pub loss: crate::format::Since<7, Option<crate::Loss>>,
    /// A [replay](crate::Replay) has not ended.
    pub is_replaying: crate::format::Since<7, bool>,
    /// In the last few seconds it has refused a call for lack of memory for locks.
    pub lacks_lock_memory: crate::format::Since<7, bool>,
    /// From the meta group: for how long its leader has known of the split that is under way.
    pub splitting_ms: crate::format::Since<7, u64>,
}

/// The calls that have read, locked or written a shard's rows, over a few seconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    pub calls_per_sec: u64,
    /// The hottest first, each with its part of those calls.
    pub tags: Vec<(Key, u64)>,
}

/// Totals of one replica since its node started, counted while it leads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counters {
    pub commits: u64,
    /// Rollback verdicts, expiries included.
    pub rollbacks: u64,
    pub expiries: u64,
    /// Detached holds that nobody ended in time.
    pub lapses: u64,
    pub grants: u64,
    pub lock_waits: u64,
    pub deadlocks: u64,
    /// Transactions whose implicit prepares became plain locks.
    pub demotions: u64,
    pub reads: u64,
    pub overloaded: u64,
    pub heartbeats: u64,
    /// Questions about transactions that this shard received from others.
    pub watch_messages: u64,
    pub entries: u64,
    /// Log entries that were written only for renewals.
    pub renewal_entries: u64,
}

/// A row that came free because its holder's lease ran out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Handoff {
    pub key: Key,
    pub from: TxnId,
    /// The first in line, if anyone waited.
    pub to: Option<TxnId>,
    pub ago_ms: u64,
}
