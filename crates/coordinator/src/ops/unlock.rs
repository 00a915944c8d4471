//! Gives up keys that the application has locked, with their writes.
//!
//! Invariant: a row that was locked stays part of the snapshot. It counts as read from then on, and its shard commits
//! nothing more to it at or below the start timestamp.
//!
//! The transaction forgets the keys before it tells their shards, so it never takes for held what they have let go. The
//! releases go on if the call is given up. A resumer's hold keeps its own keys until that resumer detaches or commits, so a
//! hold that is given back is whole.

use super::read::Read;
use super::{Advance, Progress, by_shard, ended, pending};
use crate::replan::Splits;
use crate::txn::Transaction;
use crate::world::World;
use crate::*;
use leasehold_proto::*;

pub(crate) struct Unlocking {
    /// Distinct, and none once they have been forgotten.
    keys: Vec<Key>,
    /// Those whose committed values the transaction may never have had.
    unread: Option<(Vec<Key>, Read)>,
    give_up_at: Micros,
}

impl Unlocking {
    pub fn new(txn: &Transaction, world: &World, mut keys: Vec<Key>) -> Result<Unlocking, Error> {
        keys.iter().try_for_each(check_key)?;
        if let Some(key) = keys.iter().find(|key| txn.reserved(key).is_some()) {
            let key = key.escape_ascii();
            return Err(Error::Invalid(format!("\"{key}\" has a reservation, which ends only with the transaction")));
        }
        keys.sort();
        keys.dedup();
        let unread = Vec::from_iter(keys.iter().filter(|key| txn.may_lack_value(key)).cloned());
        let read = Read::committed(world, unread.clone(), txn.start_ts);
        Ok(Unlocking { keys, unread: Some((unread, read)), give_up_at: world.give_up_at() })
    }

    pub fn reply(&mut self, txn: &mut Transaction, world: &mut World, reply: Reply) {
        self.unread.iter_mut().for_each(|(_, read)| read.reply(txn, world, reply.clone()));
    }

    pub fn replan(&mut self, world: &World, splits: &Splits) {
        self.unread.iter_mut().for_each(|(_, read)| read.replan(world, splits));
    }

    pub fn advance(&mut self, txn: &mut Transaction, world: &mut World) -> Advance<()> {
        txn.verdict().map(ended).map_or(Ok(()), Err)?;
        if let Some((unread, read)) = &mut self.unread {
            let values = match read.advance(txn, world)? {
                Progress::Until(at) => return Ok(Progress::Until(at)),
                Progress::Done(values) => values,
            };
            let read = |key: &Key| unread.binary_search(key).ok().and_then(|position| values[position].clone());
            let held = Vec::from_iter(self.keys.drain(..).filter(|key| txn.forget_key(world, key, read(key))));
            for (shard, keys) in by_shard(world, held.into_iter(), |key| key) {
                txn.unlock(world, shard, &keys);
            }
            (self.unread, self.give_up_at) = (None, world.give_up_at());
        }
        if txn.identity.as_ref().is_none_or(|identity| identity.releases.is_empty()) {
            return Ok(Progress::Done(()));
        }
        pending(world, self.give_up_at)
    }
}
