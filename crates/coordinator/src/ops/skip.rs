//! Takes the first free keys of those offered, without waiting.
//!
//! Invariant: a key is asked for only if it would be among the first `limit`, so nothing is taken and
//! then given back. Each round asks for as many keys as are missing, or for a run of keys on one shard,
//! which can count for itself.
//!
//! That would take a round for each few keys that are sold. So once some have been passed over, all shards are asked
//! which of the next are free, several times as many as so far, and only those are tried.

use super::acquire::StartTs;
use super::{Advance, Progress, pending};
use crate::txn::Transaction;
use crate::world::World;
use crate::*;
use leasehold_proto::limits::CHUNK_BYTES;
use leasehold_proto::*;
use rustc_hash::FxHashSet;
use std::collections::{BTreeMap, VecDeque};

const PEEK_AFTER: usize = 2;
const PEEK_GROWTH: usize = 4;
/// The most that a round asks of all shards together.
const ROUND_BYTES: usize = 16 * CHUNK_BYTES;

pub(super) struct Skip {
    offers: Vec<(Key, Expect)>,
    shards: Vec<GroupId>,
    limit: usize,
    /// The offers that are still to be tried, and those of them that the last peek did not find free.
    rest: VecDeque<usize>,
    ruled_out: FxHashSet<usize>,
    /// The offers before this have been peeked at.
    peeked: usize,
    is_peeking: bool,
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
        let offers = offers.filter_map(|(key, expect)| txn.expect_committed(&key, expect).map(|expect| (key, expect)));
        let offers: Vec<(Key, Expect)> = offers.collect();
        let shards = offers.iter().map(|(key, _)| world.shard_of(key)).collect();
        let (rest, ruled_out, asking, taken) =
            ((0..offers.len()).collect(), FxHashSet::default(), BTreeMap::new(), BTreeMap::new());
        Skip { offers, shards, limit, rest, ruled_out, peeked: 0, is_peeking: false, asking, taken, bytes: 0 }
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

    /// `free` is in order.
    pub fn peeked(&mut self, shard: GroupId, free: &[u32]) {
        let offers = (0..).zip(self.asking.remove(&shard).unwrap_or_default());
        self.ruled_out.extend(offers.filter(|(index, _)| free.binary_search(index).is_err()).map(|(_, offer)| offer));
    }

    pub fn replan(&mut self, world: &World) {
        self.shards = self.offers.iter().map(|(key, _)| world.shard_of(key)).collect();
    }

    pub fn reset(&mut self) {
        (self.rest, self.peeked, self.bytes) = ((0..self.offers.len()).collect(), 0, 0);
        self.ruled_out.clear();
        self.asking.clear();
        self.taken.clear();
    }

    pub fn undo(&self, txn: &mut Transaction, world: &mut World) {
        let mut keys: BTreeMap<GroupId, Vec<(Key, Expect)>> = BTreeMap::new();
        for &offer in self.taken.keys().chain(self.asking.values().flatten().filter(|_| !self.is_peeking)) {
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
        if !self.ruled_out.is_empty() {
            let ruled_out = std::mem::take(&mut self.ruled_out);
            self.rest.retain(|offer| *offer >= self.peeked || !ruled_out.contains(offer));
        }
        let missing = self.limit.saturating_sub(self.taken.len());
        let Some(&first) = self.rest.front().filter(|_| missing > 0) else { return Ok(Progress::Done(())) };
        let run = self.rest.iter().take_while(|&&offer| self.shards[offer] == self.shards[first]);
        let (mut count, passed) = (self.fitting(run.count().max(missing)), first - self.taken.len());
        let ahead = if first >= self.peeked && passed >= PEEK_AFTER { self.fitting(passed * PEEK_GROWTH) } else { 0 };
        self.is_peeking = ahead > 2 * count;
        if self.is_peeking {
            (count, self.peeked) = (ahead, self.rest[ahead - 1] + 1);
        } else if self.rest.range(..count).any(|&offer| txn.is_releasing(self.shards[offer])) {
            return pending(world, give_up_at);
        }
        self.rest.range(..count).for_each(|&offer| self.asking.entry(self.shards[offer]).or_default().push(offer));
        self.rest.drain(..if self.is_peeking { 0 } else { count });
        for (&shard, offers) in &self.asking {
            let keys = offers.iter().map(|&offer| self.offers[offer].clone()).collect();
            let wait =
                if self.is_peeking { Wait::Peek } else { Wait::Skip { limit: missing.min(offers.len()) as u32 } };
            let lock = Lock { keys, wait, ..start.request(txn, shard) };
            txn.call_shard(world, shard, Request::Lock(lock));
        }
        pending(world, give_up_at)
    }

    /// How many of the next `most` offers fit in one request to each shard: at least one.
    fn fitting(&self, most: usize) -> usize {
        let (mut all, mut each) = (0, BTreeMap::<GroupId, usize>::new());
        let fits = |&&offer: &&usize| {
            let (weight, own) =
                (chunk::weight(&self.offers[offer..=offer]), each.entry(self.shards[offer]).or_default());
            (all, *own) = (all + weight, *own + weight);
            all <= ROUND_BYTES && *own <= CHUNK_BYTES
        };
        self.rest.iter().take(most).take_while(fits).count().max(1)
    }
}
