//! Has the shards check what a serializable transaction has read, between its prewrites and its commit request.
//!
//! Invariant: it passes only if nothing that was read had changed at the moment when the last prewrite was acknowledged.
//!
//! That moment is the transaction's place in the serial order. Its intents stand from before then until its verdict, so no
//! transaction with a later place passes without having seen its writes.
//!
//! Two that meet each other's intents would both fail. So one of them gives up at once, and the other waits for that.

use super::{Advance, Progress};
use crate::router::Target;
use crate::txn::Transaction;
use crate::world::World;
use crate::*;
use leasehold_proto::*;
use std::collections::{BTreeMap, VecDeque};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const RANGES_IN_A_CALL: usize = 128;

/// The rival may be waiting for one of this transaction's locks, and no shard would see that cycle.
const PATIENCE: Micros = 1_000 * MS;

struct Part {
    shard: GroupId,
    /// What is left, in order.
    ranges: VecDeque<(Key, Option<Key>)>,
    /// The open call, and how many ranges it has.
    asking: Option<(u64, usize)>,
    ask_at: Micros,
}

pub(super) struct Verifying {
    parts: Vec<Part>,
    layout: Layout,
    /// The highest timestamp that a shard has checked up to.
    at: Timestamp,
    blocked_since: Option<Micros>,
    may_wait: bool,
}

impl Verifying {
    /// `None` if there is nothing to check.
    pub fn new(txn: &Transaction, world: &World, may_wait: bool) -> Result<Option<Box<Verifying>>, Error> {
        if !txn.options.serializable {
            return Ok(None);
        }
        let (map, mut shards) = (&world.router.map, BTreeMap::<GroupId, Vec<_>>::new());
        let (keys, ranges) = txn.own_reads()?;
        // Its locks and its prewrites see to the others.
        for key in keys.into_iter().filter(|&key| !txn.held.contains_key(key) && !txn.writes.contains_key(key)) {
            shards.entry(map.shard_of(key)).or_default().push((key.clone(), Some(Order::Ascending.edge_after(key))));
        }
        for (start, end) in ranges.0 {
            let owners = map.shard_of_range(&start, end.as_deref()).map_or(map.born(), |shard| shard..shard + 1);
            owners.for_each(|shard| shards.entry(shard).or_default().push((start.clone(), end.clone())));
        }
        let part = |(shard, ranges)| Part { shard, ranges: Ranges::union(ranges).0.into(), asking: None, ask_at: 0 };
        let (parts, layout) = (Vec::from_iter(shards.into_iter().map(part)), map.layout);
        Ok((!parts.is_empty())
            .then(|| Verifying { parts, layout, at: Timestamp::NONE, blocked_since: None, may_wait }.into()))
    }

    pub fn awaits(&self, call: u64) -> bool {
        self.parts.iter().any(|part| part.asking.is_some_and(|(asked, _)| asked == call))
    }

    /// Gives a refusal back. A conflict names its key only if the next attempt is to prelock that.
    pub fn reply(&mut self, txn: &Transaction, world: &World, reply: Reply) -> Result<Option<Reply>, Error> {
        let part = self.parts.iter_mut().find(|part| part.shard == reply.group);
        let Some(((_, asked), part)) = part.and_then(|part| Some((part.asking.take()?, part))) else { return Ok(None) };
        match reply.response {
            Response::Verified { at, resume: None } => {
                self.at = self.at.max(at);
                part.ranges.drain(..asked);
            }
            Response::Verified { at, resume: Some(resume) } => {
                self.at = self.at.max(at);
                while part.ranges.pop_front_if(|(_, end)| end.as_ref().is_some_and(|end| *end <= resume)).is_some() {}
                part.ranges.front_mut().into_iter().for_each(|(start, _)| start.clone_from(&resume));
            }
            Response::Conflict { key } => {
                // A key that is named twice is prelocked firmly, and the work has only read this one.
                let is_named = txn.identity.is_some() && !txn.prelocks.asked.contains(&key);
                return Err(Error::Conflict { keys: Vec::from_iter(is_named.then_some(key)) });
            }
            Response::Blocked { holder, .. } => {
                let waited = world.now() - *self.blocked_since.get_or_insert(world.now());
                let rank = |txn: TxnId| xxh3_64_with_seed(&txn.number.to_le_bytes(), txn.coordinator);
                let gives_way = txn
                    .written()
                    .next()
                    .and(txn.identity.as_ref())
                    .is_some_and(|own| rank(own.txn.id) < rank(holder.txn));
                if gives_way || !self.may_wait || waited >= PATIENCE {
                    return Err(Error::Conflict { keys: Vec::new() });
                }
                part.ask_at = world.now() + MS + waited / 4;
            }
            _ => return Ok(Some(reply)),
        }
        Ok(None)
    }

    /// Ends with a timestamp that the commit must land above. Its caller decides when to give up.
    pub fn advance(&mut self, txn: &mut Transaction, world: &mut World) -> Advance<Timestamp> {
        self.parts.retain(|part| !part.ranges.is_empty());
        if self.parts.is_empty() {
            return Ok(Progress::Done(self.at));
        }
        if self.layout < world.router.map.layout {
            self.parts.iter().filter_map(|part| part.asking).for_each(|(call, _)| txn.close_call(world, call));
            Verifying::new(txn, world, self.may_wait)?.into_iter().for_each(|anew| *self = *anew);
        }
        let mut wake = Micros::MAX;
        for part in self.parts.iter_mut().filter(|part| part.asking.is_none()) {
            if world.now() < part.ask_at {
                wake = wake.min(part.ask_at);
                continue;
            }
            let ranges = Ranges(part.ranges.iter().take(RANGES_IN_A_CALL).cloned().collect());
            let (count, id) = (ranges.0.len(), txn.identity.as_ref().map(|identity| identity.txn.id));
            let verify = Verify { txn: id, start_ts: txn.start_ts, at: self.at, ranges };
            part.asking = Some((txn.call(world, Target::Leader(part.shard), Request::Verify(verify.into())), count));
        }
        Ok(Progress::Until(wake))
    }
}
