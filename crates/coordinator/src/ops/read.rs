//! Reads keys at one timestamp.
//!
//! Invariant: every shard is asked at the same timestamp. A first read of one shard lets that shard
//! take it, and a first read of several takes it beforehand.

use super::{Advance, Progress, by_shard, pending, refusal};
use crate::replan::Splits;
use crate::router::Target;
use crate::txn::Transaction;
use crate::world::World;
use crate::*;
use leasehold_proto::*;

/// The timestamp of a read, and what has gone wrong with it.
pub(super) struct Reading {
    /// `NONE` stands for the transaction's start timestamp.
    at: Timestamp,
    asking: bool,
    pub failure: Option<Error>,
    pub give_up_at: Micros,
}

impl Reading {
    pub fn new(world: &World, at: Timestamp) -> Reading {
        Reading { at, asking: false, failure: None, give_up_at: world.give_up_at() }
    }

    /// The timestamp to send to `shards` shards, or `None` while it is being fetched.
    pub fn at(&mut self, txn: &mut Transaction, world: &mut World, shards: usize) -> Option<Timestamp> {
        let at = if self.at == Timestamp::NONE { txn.start_ts } else { self.at };
        if at != Timestamp::NONE || shards <= 1 {
            return Some(at);
        }
        if !std::mem::replace(&mut self.asking, true) {
            txn.call(world, Target::AnyNode, Request::Timestamp);
        }
        None
    }

    /// Notes a reply that was given at `at`.
    pub fn answered(&mut self, txn: &mut Transaction, world: &World, at: Timestamp) {
        self.give_up_at = world.give_up_at();
        if self.at == Timestamp::NONE {
            txn.set_start_ts(world, at);
        }
    }

    /// Takes any reply that has no rows.
    pub fn other(&mut self, txn: &mut Transaction, world: &World, response: Response) {
        match response {
            Response::Timestamp(at) => self.answered(txn, world, at),
            response => self.failure = Some(refusal(response)),
        }
    }
}

struct Part {
    shard: GroupId,
    keys: Vec<Key>,
    /// Where each key's value goes.
    places: Vec<usize>,
    done: usize,
    /// The most keys to ask for next. It shrinks when values are so large that few fit in a reply.
    batch: usize,
    asking: bool,
}

pub(crate) struct Read {
    reading: Reading,
    parts: Vec<Part>,
    values: Vec<Option<Value>>,
    /// The size of the values that shards have sent.
    pub bytes: usize,
}

impl Read {
    /// Reads what the transaction sees.
    pub fn new(txn: &Transaction, world: &World, keys: Vec<Key>) -> Result<Read, Error> {
        keys.iter().try_for_each(check_key)?;
        let values = keys.iter().map(|key| txn.known(key).flatten()).collect();
        let unknown = keys.into_iter().enumerate().filter(|(_, key)| txn.known(key).is_none());
        Ok(Read::of(world, unknown, values, Timestamp::NONE))
    }

    /// Reads committed values.
    pub fn committed(world: &World, keys: Vec<Key>, at: Timestamp) -> Read {
        let values = vec![None; keys.len()];
        Read::of(world, keys.into_iter().enumerate(), values, at)
    }

    fn of(world: &World, keys: impl Iterator<Item = (usize, Key)>, values: Vec<Option<Value>>, at: Timestamp) -> Read {
        let parts = by_shard(world, keys, |(_, key)| key).into_iter().map(|(shard, keys)| {
            let (places, keys) = keys.into_iter().unzip();
            Part { shard, keys, places, done: 0, batch: usize::MAX, asking: false }
        });
        Read { reading: Reading::new(world, at), parts: parts.collect(), values, bytes: 0 }
    }

    pub fn replan(&mut self, world: &World, splits: &Splits) {
        for old in Vec::from_iter(self.parts.extract_if(.., |part| splits.divide(part.shard))) {
            for (shard, indices) in by_shard(world, old.keys.iter().enumerate(), |(_, key)| key) {
                let done = indices.partition_point(|&(index, _)| index < old.done);
                let (places, keys) = indices.into_iter().map(|(index, key)| (old.places[index], key.clone())).unzip();
                self.parts.push(Part { shard, keys, places, done, batch: old.batch, asking: false });
            }
        }
    }

    /// Adds what the shards gave to the read set.
    pub fn remember(&self, txn: &mut Transaction, world: &mut World, values: &[Option<Value>]) {
        for (key, &place) in self.parts.iter().flat_map(|part| part.keys.iter().zip(&part.places)) {
            txn.remember_key(world, key, &values[place]);
        }
    }

    /// Adds the transaction's own deltas to what the shards gave.
    pub fn with_deltas(&self, txn: &Transaction, mut values: Vec<Option<Value>>) -> Vec<Option<Value>> {
        for (key, &place) in self.parts.iter().flat_map(|part| part.keys.iter().zip(&part.places)) {
            values[place] = txn.with_delta(key, values[place].take());
        }
        values
    }

    pub fn reply(&mut self, txn: &mut Transaction, world: &mut World, reply: Reply) {
        match (reply.response, self.parts.iter_mut().find(|part| part.shard == reply.group)) {
            (Response::Values { at, values }, Some(part)) => {
                self.reading.answered(txn, world, at);
                (part.asking, part.batch) = (false, values.len() * 2 + 1);
                for (&place, value) in part.places[part.done..].iter().zip(values) {
                    self.bytes += value.as_ref().map_or(0, Value::len);
                    self.values[place] = value;
                    part.done += 1;
                }
            }
            (response, _) => self.reading.other(txn, world, response),
        }
    }

    pub fn advance(&mut self, txn: &mut Transaction, world: &mut World) -> Advance<Vec<Option<Value>>> {
        if let Some(error) = self.reading.failure.take() {
            return Err(error);
        }
        if self.parts.iter().all(|part| part.done == part.keys.len()) {
            return Ok(Progress::Done(std::mem::take(&mut self.values)));
        }
        if let Some(at) = self.reading.at(txn, world, self.parts.len()) {
            for part in self.parts.iter_mut().filter(|part| !part.asking && part.done < part.keys.len()) {
                let rest = &part.keys[part.done..];
                let keys = chunk::first(&rest[..rest.len().min(part.batch)]).to_vec();
                txn.call(world, Target::Leader(part.shard), Request::Get(Get { at, keys }));
                part.asking = true;
            }
        }
        pending(world, self.reading.give_up_at)
    }
}
