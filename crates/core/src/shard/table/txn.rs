//! All that one transaction has on a shard.

use super::locks::{Locks, RowLock};
use crate::machine::Caller;
use crate::shard::counter::CounterKeys;
use crate::shard::detach::Detached;
use crate::shard::effect::Record;
use crate::shard::flush_hint::FlushHint;
use leasehold_proto::*;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// What a transaction takes in memory beside its locks.
pub const TXN_BYTES: usize = 512;

/// A transaction's entry in the table. Heartbeats and sweeps go through many of these, and look no further.
#[derive(Clone)]
pub struct Slot {
    /// `Some` while the transaction is undecided, if this shard is its primary.
    pub lease: Option<Lease>,
    pub state: Arc<TxnState>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Lease {
    pub deadline: LeaseTime,
    /// No renewal takes it past this.
    pub limit: LeaseTime,
    pub ms: u32,
}

impl Lease {
    /// Counts the lease from `from`, and says whether that moved its end.
    pub fn renew(&mut self, from: LeaseTime) -> bool {
        let before = self.deadline;
        self.deadline = before.max(from.saturating_add(self.ms.into()).min(self.limit));
        self.deadline > before
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct TxnState {
    pub txn: Txn,
    /// `Some` exactly when this shard is the primary.
    pub record: Option<Record>,
    /// When its first request arrived.
    pub since: LeaseTime,
    /// The safe point may not pass this. At the primary it is no higher than the start timestamp; elsewhere
    /// it is below any timestamp that the transaction can commit at.
    pub oldest: Timestamp,
    /// The highest sequence number granted or released.
    pub seq: u32,
    /// From its first prewrite: a floor that the coordinator is sure to have heard of.
    pub min_commit: Timestamp,
    /// The floor of its first vote, or `NONE`.
    pub lowest_vote: Timestamp,
    /// It cannot commit with carried values. The primary logs this, and another shard's leader only remembers it.
    pub demoted: bool,
    /// Only a transaction that takes several steps to clear is still here with its verdict.
    pub verdict: Option<Verdict>,
    /// The keys of the counters that it has a share in.
    pub counters: CounterKeys,
    /// A checkpoint has them one by one, after the rest.
    #[serde(skip)]
    pub locks: Locks,
    /// In a leader's copy: the primary has promised to commit above this.
    #[serde(skip)]
    pub commits_above: Timestamp,
    /// In a leader's copy: who wants to hear that somebody waits for these locks.
    #[serde(skip)]
    pub yields_to: Option<Caller>,
    #[serde(skip)]
    pub flush_hint: FlushHint,
}

impl TxnState {
    pub fn new(txn: Txn, since: LeaseTime, oldest: Timestamp, record: Option<Record>) -> TxnState {
        TxnState {
            txn,
            record,
            since,
            oldest,
            seq: 0,
            min_commit: Timestamp::NONE,
            lowest_vote: Timestamp::NONE,
            demoted: false,
            verdict: None,
            counters: CounterKeys::default(),
            locks: Locks::default(),
            commits_above: Timestamp::NONE,
            yields_to: None,
            flush_hint: FlushHint::default(),
        }
    }

    pub fn memory(&self) -> usize {
        TXN_BYTES + self.locks.size().memory + self.counters.memory() + self.detached().map_or(0, Detached::bytes)
    }

    pub fn detached(&self) -> Option<&Detached> {
        self.record.as_ref()?.detached.as_deref()
    }

    pub fn has_no_owner(&self) -> bool {
        self.detached().is_some_and(Detached::has_no_owner)
    }

    /// A verdict frees at once every lock but those whose values are still to be written.
    pub fn holds(&self, lock: &RowLock) -> bool {
        match self.verdict {
            None => !lock.is_released(),
            Some(Verdict::Committed(_)) => lock.has_intent(),
            Some(Verdict::RolledBack { .. }) => false,
        }
    }

    /// It is undecided, and another shard is its primary.
    pub fn awaits_verdict(&self) -> bool {
        self.record.is_none() && self.verdict.is_none()
    }

    /// Whether a read at `at` may have to show what it writes. At its primary the read itself pushes it above `at`.
    pub fn may_commit_by(&self, at: Timestamp) -> bool {
        match self.verdict {
            Some(Verdict::Committed(committed)) => committed <= at,
            _ => {
                let by_prewrite = self.min_commit != Timestamp::NONE && self.min_commit <= at;
                let by_vote = self.has_votes() && self.lowest_vote <= at;
                self.awaits_verdict() && (by_prewrite || by_vote) && self.commits_above < at
            }
        }
    }
}
