//! The record of a run, which the checks judge once it is over.

use crate::time::{Micros, NEVER};
use leasehold_coordinator::Error;
use leasehold_proto::*;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

/// A transaction's writes. `None` deletes.
pub type Writes = BTreeMap<Key, Option<Value>>;

#[derive(Default)]
pub struct History {
    pub txns: Vec<TxnRecord>,
    /// Each verdict, and when a replica first applied it. It settles commits whose outcome nobody heard.
    pub verdicts: FxHashMap<TxnId, (Verdict, Micros)>,
    /// When a verdict on it first entered a log. A leader may act on one before it applies it.
    pub proposed: FxHashMap<TxnId, Micros>,
    /// When a verdict on it was first on two disks.
    pub durable: FxHashMap<TxnId, Micros>,
    pub asked: FxHashMap<(TxnId, GroupId), Asked>,
    /// When a commit request first reached a node.
    pub commit_arrived: FxHashMap<TxnId, Micros>,
    pub inspections: Vec<Inspection>,
}

/// A transaction's requests for one shard's locks.
#[derive(Default)]
pub struct Asked {
    /// When the last reached a node.
    pub last: Micros,
    /// Which nodes were asked to relay one, and when.
    pub relayed: Vec<(NodeId, Micros)>,
}

/// One transaction, or one snapshot, as its application saw it.
#[derive(Clone, Debug, Default)]
pub struct TxnRecord {
    pub app: usize,
    pub lease_ms: u32,
    pub began: Micros,
    /// It was given an old start timestamp.
    pub historic: bool,
    /// Its identities, each with its primary. Only the last can have held what the application saw.
    pub identities: Vec<(TxnId, GroupId)>,
    pub reads: Vec<Read>,
    /// The keys that it was told it holds, and since when.
    pub locks: Vec<(Key, Micros)>,
    pub refusals: Vec<Refusal>,
    pub errors: Vec<(Error, Micros)>,
    /// When each call began and ended, if it had no lock to wait for.
    pub prompt_calls: Vec<(Micros, Micros)>,
    pub writes: Writes,
    /// When the application asked to commit or roll back, or dropped it.
    pub let_go: Option<Micros>,
    /// When its coordinator stopped caring for it.
    pub ended: Option<Micros>,
    /// Everything that anybody was told of its outcome.
    pub told: Vec<(Told, Micros)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Told {
    Committed(Timestamp),
    RolledBack,
}

#[derive(Clone, Debug)]
pub struct Read {
    /// The transaction's start timestamp when the answer came.
    pub at: Timestamp,
    pub seen: Seen,
    /// What the transaction itself had written by then.
    pub own: Writes,
}

#[derive(Clone, Debug)]
pub enum Seen {
    Nothing,
    Value(Key, Option<Value>),
    Range { start: Key, end: Option<Key>, limit: usize, rows: Vec<(Key, Value)> },
}

/// A lock that was refused because the row was not as expected.
#[derive(Clone, Debug)]
pub struct Refusal {
    pub key: Key,
    pub expected: Expect,
    pub answered: Micros,
}

/// The locks of one shard, asked of all its replicas over links that no fault touches.
#[derive(Clone, Debug)]
pub struct Inspection {
    pub at: Micros,
    pub shard: GroupId,
    pub answered: Micros,
    /// `None` if no leader answered.
    pub locks: Option<Vec<LockInfo>>,
}

impl History {
    pub fn note_call(&mut self, now: Micros, node: NodeId, call: &Call) {
        match &call.request {
            Request::Lock(Lock { txn, .. }) | Request::Prewrite(Prewrite { txn, .. }) => {
                let asked = self.asked.entry((txn.id, call.group)).or_default();
                asked.last = now;
                asked.relayed.extend(call.relay.then_some((node, now)));
            }
            Request::Commit(commit) => _ = self.commit_arrived.entry(commit.txn.id).or_insert(now),
            _ => {}
        }
    }

    pub fn commit_arrived(&self, txn: &TxnRecord) -> Option<Micros> {
        self.commit_arrived.get(&txn.identities.last()?.0).copied()
    }

    /// The verdict on the transaction's last identity.
    pub fn verdict(&self, txn: &TxnRecord) -> Option<(Verdict, Micros)> {
        self.verdicts.get(&txn.identities.last()?.0).copied()
    }

    /// The earliest that anybody can have acted on its verdict.
    pub fn undecided_until(&self, txn: &TxnRecord) -> Micros {
        txn.identities.last().and_then(|(id, _)| self.proposed.get(id)).copied().unwrap_or(NEVER)
    }

    pub fn committed_at(&self, txn: &TxnRecord) -> Option<Timestamp> {
        match self.verdict(txn)?.0 {
            Verdict::Committed(at) => Some(at),
            Verdict::RolledBack { .. } => None,
        }
    }
}

impl TxnRecord {
    /// The timestamp that all its reads must hold at.
    pub fn start_ts(&self) -> Option<Timestamp> {
        self.reads.last().map(|read| read.at)
    }

    /// When somebody first heard that it committed.
    pub fn acknowledged(&self) -> Option<Micros> {
        self.told.iter().find(|(told, _)| matches!(told, Told::Committed(_))).map(|&(_, when)| when)
    }
}
