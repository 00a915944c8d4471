//! Prewrites all that does not travel in the commit request.
//!
//! Invariant: each chunk is waiting, on its way, or acknowledged, so a commit request is sent only
//! when every other write is durable under its lock.

use super::by_shard;
use crate::replan::Splits;
use crate::txn::Transaction;
use crate::world::World;
use crate::*;
use leasehold_proto::limits::{CHUNK_BYTES, MAX_CARRIED_BYTES};
use leasehold_proto::*;
use std::collections::{BTreeSet, VecDeque};

/// The most that one transaction has on its way, so that a large one does not crowd out the others.
const WINDOW_BYTES: usize = 8 * CHUNK_BYTES;

type Chunk = (GroupId, Vec<Mutation>);

#[derive(Default)]
pub(super) struct Prewrites {
    waiting: VecDeque<Chunk>,
    sent: Vec<(u64, usize, Chunk)>,
    /// Chunks that met a holder.
    blocked: Vec<Chunk>,
    /// The writes of the commit request.
    pub last: Vec<Mutation>,
    /// The writes that it carries for other shards, whose locks are implicit prepares.
    pub carried: Vec<Chunk>,
    pub min_commit: Timestamp,
    /// The shards that are written, but for the primary.
    pub others: Vec<GroupId>,
    /// Under which all these were sorted.
    pub layout: Layout,
}

/// The transaction's writes, by shard.
pub(super) fn writes(txn: &Transaction, world: &World) -> Vec<Chunk> {
    let mutation = |(key, value): (&Key, &Option<Value>)| Mutation {
        key: key.clone(),
        value: value.clone(),
        delta: None,
        held: false,
        ttl: txn.ttls.get(key).copied(),
    };
    let deltas = txn.deltas().map(|(key, delta)| Mutation {
        key: key.clone(),
        value: None,
        delta: Some(delta),
        held: false,
        ttl: None,
    });
    by_shard(world, txn.writes.iter().map(mutation).chain(deltas), |write| &write.key)
}

/// `writes` as they are sent, saying which keys have been granted by now.
pub(super) fn marked(txn: &Transaction, writes: &[Mutation]) -> Vec<Mutation> {
    writes.iter().map(|write| Mutation { held: is_held(txn, write), ..write.clone() }).collect()
}

pub(super) fn is_held(txn: &Transaction, write: &Mutation) -> bool {
    if write.delta.is_some() { txn.reserved(&write.key).is_some() } else { txn.held.contains_key(&write.key) }
}

impl Prewrites {
    pub fn new(txn: &mut Transaction, world: &World, mut shards: Vec<Chunk>) -> Prewrites {
        let (primary, mut min_commit, mut room) = (txn.identity().txn.primary, Timestamp::NONE, MAX_CARRIED_BYTES);
        let others = shards.iter().map(|&(shard, _)| shard).filter(|&shard| shard != primary).collect();
        let is_carried = |(shard, writes): &mut Chunk| {
            // A key that was granted and given back is not held.
            let floor = txn.identity().implicit_prepares.floor(*shard);
            let floor = floor.filter(|_| writes.iter().all(|write| write.delta.is_none() && is_held(txn, write)));
            let left = room.checked_sub(writes.iter().map(Mutation::bytes).sum());
            floor.zip(left).map(|(floor, left)| (min_commit, room) = (min_commit.max(floor), left)).is_some()
        };
        let carried = shards.extract_if(.., is_carried).collect();
        let (mut chunks, mut last) = (Vec::new(), Vec::new());
        for (shard, mut writes) in shards {
            if shard == primary {
                let rest = writes.split_off(chunk::first(&writes).len());
                last = std::mem::replace(&mut writes, rest);
            }
            chunks.extend(chunk::all(&writes).enumerate().map(|(turn, chunk)| (turn, (shard, chunk.to_vec()))));
        }
        // Shards take turns, so that the window is spread over them.
        chunks.sort_by_key(|&(turn, _)| turn);
        let waiting = chunks.into_iter().map(|(_, chunk)| chunk).collect();
        Prewrites {
            waiting,
            last,
            carried,
            min_commit,
            others,
            layout: world.router.map.layout,
            ..Prewrites::default()
        }
    }

    /// Sorts what has not been acknowledged by its keys' new shards. If `locks_first`, keys that are not held, and now take
    /// several requests, count as blocked, so that they are locked in order.
    ///
    /// An implicit prepare moves with its key, so what was carried still is. To prewrite it would be wrong while a copy
    /// of an earlier request can commit.
    pub fn replan(&mut self, txn: &mut Transaction, world: &World, splits: &Splits, locks_first: bool) {
        let divide = |(_, writes): Chunk| by_shard(world, writes.into_iter(), |write| &write.key);
        let primary = txn.identity().txn.primary;
        let unanswered = self.sent.extract_if(.., |(.., (shard, _))| splits.divide(*shard)).map(|(.., chunk)| chunk);
        let mut chunks = Vec::from_iter(unanswered.chain(self.waiting.drain(..)).flat_map(divide));
        for (shard, writes) in divide((primary, std::mem::take(&mut self.last))) {
            if shard == primary { self.last = writes } else { chunks.push((shard, writes)) }
        }
        self.blocked = self.blocked.drain(..).flat_map(divide).collect();
        self.carried = self.carried.drain(..).flat_map(divide).collect();
        // The primary takes them only in order, and a child's number is above every older shard's.
        self.carried.sort_unstable_by_key(|&(shard, _)| shard);
        let lacks_keys = |writes: &[Mutation]| writes.iter().any(|write| !is_held(txn, write));
        let lacking =
            chunks.iter().map(|(_, writes)| writes).chain([&self.last]).filter(|writes| lacks_keys(writes)).count();
        if locks_first && lacking > 1 {
            self.blocked.extend(chunks.extract_if(.., |(_, writes)| lacks_keys(writes)));
        }
        let written = BTreeSet::from_iter(txn.written().map(|key| world.shard_of(key)));
        self.others = written.into_iter().filter(|&shard| shard != primary).collect();
        (self.waiting, self.layout) = (chunks.into(), world.router.map.layout);
    }

    /// Only once the primary has refused the implicit prepares for good, so that no copy of a request that carries them can commit.
    pub fn demoted(&mut self) {
        self.waiting.extend(self.carried.drain(..));
    }

    /// Before anything has been sent: leaves no write for the commit request.
    pub fn include_all(&mut self, primary: GroupId) {
        self.demoted();
        self.waiting.extend(Some((primary, std::mem::take(&mut self.last))).filter(|(_, writes)| !writes.is_empty()));
    }

    pub fn is_busy(&self) -> bool {
        !self.waiting.is_empty() || !self.sent.is_empty()
    }

    pub fn send(&mut self, txn: &mut Transaction, world: &mut World) {
        let mut on_its_way: usize = self.sent.iter().map(|(_, weight, _)| weight).sum();
        let (id, opened) = (txn.identity().txn, txn.identity().opened);
        while on_its_way < WINDOW_BYTES {
            let ready = |(shard, _): &mut Chunk| !txn.is_releasing(*shard) && (opened || *shard != id.primary);
            let Some(chunk) = self.waiting.pop_front_if(ready) else { return };
            let prewrite =
                Prewrite { txn: id, terms: txn.terms(), start_ts: txn.start_ts, writes: marked(txn, &chunk.1) };
            let weight = chunk::weight(&chunk.1);
            on_its_way += weight;
            self.sent.push((txn.call_shard(world, chunk.0, Request::Prewrite(prewrite)), weight, chunk));
        }
    }

    fn answered(&mut self, call: u64) -> Option<Chunk> {
        let position = self.sent.iter().position(|&(id, ..)| id == call)?;
        Some(self.sent.swap_remove(position).2)
    }

    pub fn prewritten(&mut self, call: u64, min_commit: Timestamp) {
        self.answered(call);
        self.min_commit = self.min_commit.max(min_commit);
    }

    pub fn blocked(&mut self, call: u64) {
        let chunk = self.answered(call);
        self.blocked.extend(chunk);
    }

    /// Queues the blocked chunks again, and returns their writes, whose keys must be locked first.
    pub fn retry_blocked(&mut self) -> Vec<Mutation> {
        let writes = self.blocked.iter().flat_map(|(_, writes)| writes.iter().cloned()).collect();
        self.waiting.extend(self.blocked.drain(..));
        writes
    }
}
