//! Takes the first free keys of those offered, without waiting.
//!
//! Invariant: a key is asked for only if it would be among the first `limit`, so nothing is taken and
//! then given back. Each round asks for as many keys as are missing, or for a run of keys on one shard,
//! which can count for itself.

use super::acquire::StartTs;
use super::{Advance, Progress, pending};
use crate::txn::Transaction;
use crate::world::World;
use crate::*;
use leasehold_proto::*;
use rustc_hash::FxHashSet;
use std::collections::BTreeMap;

pub(super) struct Skip {
    offers: Vec<(Key, Expect)>,
    shards: Vec<GroupId>,
    limit: usize,
    /// The offers before this have been asked for.
    next: usize,
    /// The offers in each unanswered request.
    asking: BTreeMap<GroupId, Vec<usize>>,
    taken: BTreeMap<usize, Found>,
    /// The size of the values taken.
    pub bytes: usize,
}

impl Skip {
    /// Keys that the transaction holds already are skipped too, so each call takes new ones.
    pub fn new(txn: &Transaction, world: &World, keys: Vec<(Key, Expect)>, limit: usize) -> Skip {
        let mut seen = FxHashSet::default();
        let offers = keys.into_iter().filter(|(key, _)| !txn.held.contains_key(key) && seen.insert(key.clone()));
        let offers = offers.filter_map(|(key, expect)| match txn.writes.get(&key) {
            Some(own) => expect.allows(own.as_deref()).then_some((key, Expect::Any)),
            None => Some((key, expect)),
        });
        let offers: Vec<(Key, Expect)> = offers.collect();
        let shards = offers.iter().map(|(key, _)| world.shard_of(key)).collect();
        Skip { offers, shards, limit, next: 0, asking: BTreeMap::new(), taken: BTreeMap::new(), bytes: 0 }
    }

    pub fn primary(&self) -> Option<GroupId> {
        self.shards.first().copied().filter(|_| self.limit > 0)
    }

    pub fn rows(&self) -> impl Iterator<Item = (&Key, &Found)> {
        self.taken.iter().map(|(&offer, found)| (&self.offers[offer].0, found))
    }

    /// Returns whether a key was passed over.
    pub fn granted(&mut self, shard: GroupId, granted: Granted) -> bool {
        let offers = self.asking.remove(&shard).unwrap_or_default();
        let passed = granted.rows.last().is_none_or(|last| last.index as usize >= granted.rows.len());
        self.bytes += granted.value_bytes();
        self.taken
            .extend(granted.rows.into_iter().filter_map(|row| Some((*offers.get(row.index as usize)?, row.value))));
        passed
    }

    pub fn reset(&mut self) {
        (self.next, self.bytes) = (0, 0);
        self.asking.clear();
        self.taken.clear();
    }

    pub fn undo(&self, txn: &mut Transaction, world: &mut World) {
        let mut keys: BTreeMap<GroupId, Vec<(Key, Expect)>> = BTreeMap::new();
        for &offer in self.taken.keys().chain(self.asking.values().flatten()) {
            keys.entry(self.shards[offer]).or_default().push(self.offers[offer].clone());
        }
        keys.iter().for_each(|(&shard, keys)| txn.release(world, shard, keys));
    }

    pub fn advance(
        &mut self,
        txn: &mut Transaction,
        world: &mut World,
        start: &StartTs,
        give_up_at: Micros,
    ) -> Advance<()> {
        if !self.asking.is_empty() {
            return pending(world, give_up_at);
        }
        let missing = self.limit.saturating_sub(self.taken.len());
        let rest = &self.shards[self.next..];
        if missing == 0 || rest.is_empty() {
            return Ok(Progress::Done(()));
        }
        let run = rest.iter().take_while(|&&shard| shard == rest[0]).count();
        let end = self.offers.len().min(self.next + run.max(missing.min(rest.len())));
        let round = self.next..self.next + chunk::first(&self.offers[self.next..end]).len();
        if self.shards[round.clone()].iter().any(|&shard| txn.is_releasing(shard)) {
            return pending(world, give_up_at);
        }
        self.next = round.end;
        round.for_each(|offer| self.asking.entry(self.shards[offer]).or_default().push(offer));
        for (&shard, offers) in &self.asking {
            let keys = offers.iter().map(|&offer| self.offers[offer].clone()).collect();
            let wait = Wait::Skip { limit: missing.min(offers.len()) as u32 };
            let lock = Lock { keys, wait, ..start.request(txn, shard) };
            txn.call_shard(world, shard, Request::Lock(lock));
        }
        pending(world, give_up_at)
    }
}
