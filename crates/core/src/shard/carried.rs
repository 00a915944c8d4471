//! The values that commits have carried to their primary for other shards' [votes](super::vote).
//!
//! Invariant: they are kept until their shard has said that its log has the verdict, and go with the verdict until then.
//!
//! The coordinator usually delivers them itself, a moment after the commit. So they never reach the primary's state
//! store, and nothing acknowledges a single delivery: twice a second a primary asks each shard about all of them.

use super::Result;
use super::budget::Shares;
use super::effect::Effect;
use super::leader::Leader;
use super::table::{Blob, LOCK_BYTES};
use crate::format;
use crate::machine::{GroupMessage, Output, Route};
use leasehold_proto::*;
use std::collections::BTreeSet;

const ASK_MS: u64 = 500;
const TXNS_IN_QUESTION: usize = 4_096;

/// Encoded lists of [`Mutation`]s, by the shard that they are for.
#[derive(Clone, Default)]
pub struct Carried {
    values: imbl::OrdMap<(GroupId, TxnId), Blob>,
    memory: Shares,
}

pub fn encode(writes: &[Mutation]) -> Blob {
    let mut bytes = Vec::with_capacity(writes.iter().map(|write| write.bytes() + 8).sum());
    format::append(&writes, &mut bytes);
    bytes[..].into()
}

pub fn memory(writes: &[u8]) -> usize {
    LOCK_BYTES + writes.len()
}

impl Carried {
    pub fn memory(&self) -> &Shares {
        &self.memory
    }

    pub fn insert(&mut self, shard: GroupId, txn: TxnId, writes: Blob) {
        let added = memory(&writes);
        let replaced = self.values.insert((shard, txn), writes);
        self.memory.change(txn, replaced.as_deref().map_or(0, memory), added);
    }

    pub fn remove(&mut self, shard: GroupId, txn: TxnId) {
        if let Some(writes) = self.values.remove(&(shard, txn)) {
            self.memory.change(txn, memory(&writes), 0);
        }
    }

    pub fn get(&self, shard: GroupId, txn: TxnId) -> Result<Vec<Mutation>> {
        self.values.get(&(shard, txn)).map_or(Ok(Vec::new()), |writes| format::take(&mut &**writes))
    }

    pub fn into_values(self) -> impl Iterator<Item = ((GroupId, TxnId), Blob)> {
        self.values.into_iter()
    }

    fn from(&self, shard: GroupId) -> impl Iterator<Item = (GroupId, TxnId)> {
        self.values.range((shard, TxnId { coordinator: 0, number: 0 })..).map(|(&key, _)| key)
    }
}

#[derive(Default)]
pub struct Deliveries {
    next_question: LeaseTime,
    unanswered: BTreeSet<GroupId>,
}

impl Leader {
    pub fn ask_about_deliveries(&mut self, now: LeaseTime) {
        if now < self.deliveries.next_question {
            return;
        }
        self.deliveries.next_question = now + ASK_MS;
        let mut next = 0;
        while let Some((shard, _)) = { self.state.carried.from(next).next() } {
            self.ask_shard(shard);
            next = shard + 1;
        }
    }

    fn ask_shard(&mut self, shard: GroupId) {
        let route = if self.deliveries.unanswered.insert(shard) { Route::Leader } else { Route::AllReplicas };
        let txns = self.state.carried.from(shard).take_while(|&(to, _)| to == shard).take(TXNS_IN_QUESTION);
        let question = GroupMessage::AskResolved { from: self.id, txns: txns.map(|(_, txn)| txn).collect(), route };
        self.out.immediate.push(Output::Group(shard, route, question));
    }

    /// As a secondary. A vote is durable before its commit, so a transaction that is not here has had its verdict.
    pub fn asked_if_resolved(&mut self, now: LeaseTime, primary: GroupId, mut txns: Vec<TxnId>, route: Route) {
        txns.retain(|&txn| {
            let unresolved = self.state.table.get(txn).is_some_and(|holder| holder.awaits_verdict());
            if unresolved {
                self.watch_soon(txn, now);
            }
            !unresolved
        });
        self.out.send(Output::Group(primary, route, GroupMessage::Resolved { from: self.id, txns }));
    }

    pub fn heard_resolved(&mut self, shard: GroupId, mut txns: Vec<TxnId>) {
        self.deliveries.unanswered.remove(&shard);
        txns.retain(|&txn| self.state.carried.values.contains_key(&(shard, txn)));
        let may_be_more = txns.len() > TXNS_IN_QUESTION / 2;
        if !txns.is_empty() {
            self.emit(Effect::Delivered { shard, txns });
        }
        if may_be_more {
            self.ask_shard(shard);
        }
    }
}
