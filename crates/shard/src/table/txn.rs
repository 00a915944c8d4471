//! All that one transaction has on a shard.

use super::counters::CounterKeys;
use super::effect::{Prepared, Record};
use super::holds::Detached;
use super::locks::{Locks, RowLock};
use super::published::Published;
use leasehold_machine::contract::Caller;
use leasehold_machine::prefetch::prefetch;
use leasehold_proto::*;
use serde::{Deserialize, Serialize};
use triomphe::Arc;

/// What a transaction takes in memory beside its locks.
pub const TXN_BYTES: usize = 512;

const DEMOTE_AFTER_MS: u64 = 100;

/// A transaction's entry in the table. Heartbeats and sweeps go through many of these, and look no further.
#[derive(Clone)]
pub struct Slot {
    pub id: TxnId,
    /// `Some` while the transaction is undecided, if this shard is its primary.
    pub lease: Option<Lease>,
    /// [`TxnState::is_handed_on`], where a sweep finds it without a cache miss.
    pub is_handed_on: bool,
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
    /// For good, by an unsafe recovery's fence.
    pub fn revoke(&mut self) {
        (self.deadline, self.limit) = (0, 0);
    }

    pub fn is_revoked(&self) -> bool {
        self.limit == 0
    }

    /// No heartbeat can move its end, as for a hold, or a lease that has reached its `max_hold`.
    pub fn is_fixed(&self) -> bool {
        self.deadline == self.limit && !self.is_revoked()
    }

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
    /// The floor of its first implicit prepare, or `NONE`.
    #[serde(rename = "lowest_vote")]
    pub lowest_implicit_prepare: Timestamp,
    /// It cannot commit with carried values. The primary logs this, and another shard's leader only remembers it.
    pub demoted: bool,
    /// Only a transaction that takes several steps to clear is still here with its verdict.
    pub verdict: Option<Verdict>,
    /// The keys of the counters that it has a share in.
    pub counters: CounterKeys,
    /// A checkpoint has them one by one, after the rest.
    #[serde(skip)]
    pub locks: Locks,
    /// A checkpoint has it after the rest.
    #[serde(skip)]
    pub prepared: Option<Prepared>,
    /// Which attempt at its work it is. A checkpoint has it after the rest.
    #[serde(skip)]
    pub attempt: Option<Nonce>,
    /// How many of a hold's keys splits have given to other shards. A checkpoint has it after the rest.
    #[serde(skip)]
    pub keys_elsewhere: u32,
    /// A checkpoint has it after the rest.
    #[serde(skip)]
    pub published: Published,
    /// In a leader's copy: the primary has promised to commit above this.
    #[serde(skip)]
    pub commits_above: Timestamp,
    #[serde(skip)]
    pub notices: Notices,
}

/// In a leader's copy: what the transaction's coordinator is still to be told. Each notice is sent once, and is only advice.
#[derive(Clone, Copy, Default)]
pub struct Notices {
    /// The last to be given something. A new leader has none.
    caller: Option<Caller>,
    /// It would give that back to whoever stands in line.
    yields: bool,
    /// It may hold a verdict back for a moment, to share a packet with its next call, unless it hears that this is awaited.
    is_awaited: bool,
    knows_it_is_awaited: bool,
}

impl Notices {
    /// Returns whom to tell that the verdict is awaited.
    pub fn given_to(&mut self, caller: Caller, yields: bool) -> Option<Caller> {
        (self.caller, self.yields) = (Some(caller), yields);
        if self.is_awaited { self.awaited() } else { None }
    }

    /// Whom to tell that somebody stands in line behind it.
    pub fn wanted(&mut self) -> Option<Caller> {
        self.caller.filter(|_| std::mem::take(&mut self.yields))
    }

    /// Whom to tell that its verdict is awaited.
    pub fn awaited(&mut self) -> Option<Caller> {
        self.is_awaited = true;
        self.caller.filter(|_| !std::mem::replace(&mut self.knows_it_is_awaited, true))
    }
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
            lowest_implicit_prepare: Timestamp::NONE,
            demoted: false,
            verdict: None,
            counters: CounterKeys::default(),
            locks: Locks::default(),
            prepared: None,
            attempt: None,
            keys_elsewhere: 0,
            published: Published::default(),
            commits_above: Timestamp::NONE,
            notices: Notices::default(),
        }
    }

    /// What it points to.
    pub fn prefetch(&self) {
        self.locks.prefetch();
        self.detached().into_iter().for_each(prefetch);
    }

    pub fn memory(&self) -> usize {
        let kept = self.reserved_here() + self.detached().map_or(0, Detached::bytes) + self.published.memory();
        TXN_BYTES + self.locks.size().memory + self.counters.memory() + kept
    }

    /// Its locks and shares.
    pub fn keys(&self) -> u32 {
        (self.locks.size().held + self.counters.len()) as u32
    }

    /// The memory that is kept for a hold's commit.
    pub fn reserved(&self) -> usize {
        self.prepared.map_or(0, |prepared| prepared.bytes)
    }

    /// A hold has a lock or a share in every row that it writes. After a split each half is charged for its part of those.
    /// A resumer that has never asked for one writes its hold's rows.
    fn reserved_here(&self) -> usize {
        let has_lost_its_rows = self.seq > 0 && self.locks.end() == 0 && self.counters.is_empty();
        let resumers_record = if self.record.is_some() { TXN_BYTES } else { 0 };
        let for_rows = self.reserved().saturating_sub(TXN_BYTES);
        match self.keys_elsewhere as usize {
            _ if has_lost_its_rows => self.reserved().min(resumers_record),
            0 => self.reserved(),
            elsewhere => self.reserved() - for_rows * elsewhere / (elsewhere + self.keys() as usize),
        }
    }

    /// A demotion costs the commit two more rounds, and saves each later reader one. Short transactions are spared it.
    pub fn deserves_demotion(&self, now: LeaseTime) -> bool {
        self.has_implicit_prepares() && self.commits_above != Timestamp::NONE && now >= self.since + DEMOTE_AFTER_MS
    }

    pub fn detached(&self) -> Option<&Detached> {
        self.record.as_ref()?.detached.as_deref()
    }

    pub fn has_no_owner(&self) -> bool {
        self.detached().is_some_and(Detached::has_no_owner)
    }

    /// It is a hold, or a resumer that is detaching. Another shard than the primary does not hear of a detach, but what has
    /// prepared for one never commits by itself.
    pub fn is_handed_on(&self) -> bool {
        self.has_no_owner() || self.record.is_none() && self.prepared.is_some()
    }

    /// A verdict frees at once every lock but those whose values are still to be written.
    pub fn holds(&self, lock: &RowLock) -> bool {
        match self.verdict {
            None => !lock.is_released(),
            Some(Verdict::Committed(_)) => lock.has_intent(),
            Some(Verdict::RolledBack { .. }) => false,
        }
    }

    /// On a shard other than its primary.
    pub fn has_implicit_prepares(&self) -> bool {
        self.lowest_implicit_prepare != Timestamp::NONE && !self.demoted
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
                let by_implicit_prepare = self.has_implicit_prepares() && self.lowest_implicit_prepare <= at;
                self.awaits_verdict() && (by_prewrite || by_implicit_prepare) && self.commits_above < at
            }
        }
    }
}
