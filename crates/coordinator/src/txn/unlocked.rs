//! What [unlocking](crate::ops) does to a transaction's rows.

use super::Transaction;
use crate::chunk;
use crate::router::{Owner, Target};
use crate::world::World;
use leasehold_proto::*;

impl Transaction {
    /// A detach locks written keys without their values, and saves none of those. A published key has none.
    pub fn may_lack_value(&self, key: &Key) -> bool {
        let is_bare = self.held.get(key).is_some_and(Option::is_none) && self.writes.contains_key(key);
        is_bare && !self.published.contains_key(key) && (self.has_bare_locks || self.turn().is_some())
    }

    /// Drops the key's write and its lock, and returns whether it had one. `read` is for a value that it may lack.
    pub fn forget_key(&mut self, world: &mut World, key: &Key, read: Option<Value>) -> bool {
        self.counters.remove(key);
        self.ttls.remove(key);
        self.withdraw(key);
        self.set_write(key.clone(), None);
        let Some(value) = self.held.remove(key) else { return false };
        self.set_locked_bytes(world, self.locked_bytes - value.as_ref().map_or(0, Value::len));
        self.remember_key(world, key, &value.or(read));
        true
    }

    /// Like [`Transaction::release`], for keys whose rows the application has seen.
    pub fn unlock(&mut self, world: &mut World, shard: GroupId, keys: &[Key]) {
        let (owner, unlock) = (Owner::Txn(self.handle), Unlock { start_ts: self.start_ts, terms: self.terms() });
        self.visit(world, shard);
        let identity = self.identity();
        identity.resumes.iter_mut().for_each(|hold| hold.has_unlocked = true);
        let (txn, seq) = (identity.txn, identity.next_seq());
        for keys in chunk::all(keys) {
            let release = Release { txn, seq, keys: keys.to_vec(), shares: Vec::new(), unlock: Some(unlock) };
            identity.releases.push((world.router.open(owner, Target::Leader(shard), Request::Release(release)), shard));
        }
    }
}
