//! Undoes an operation whose answer was on the way to an application that has cancelled it.
//!
//! Invariant: the transaction then has the locks, reservations and writes that it had before, and no row has lost its guard.
//! After a detach it is rolled back.

use super::counters::Counter;
use super::footprint::Footprint;
use super::identity::Identity;
use super::{Phase, Transaction};
use crate::world::World;
use leasehold_proto::*;
use std::collections::BTreeMap;

/// What the last operation changed. The next one shows that the application has heard of it.
#[derive(Default)]
pub(crate) struct Unheard {
    rows: Vec<Before>,
    /// An identity that was detached under a secret which only the answer has.
    pub detached: Option<Box<Identity>>,
}

struct Before {
    key: Key,
    was_held: bool,
    write: Option<Option<Value>>,
    counter: Option<Counter>,
}

impl Transaction {
    /// The operation is about to end by locking this row, or by taking from it.
    pub fn note_before(&mut self, key: &Key) {
        let (write, counter) = (self.writes.get(key).cloned(), self.counters.get(key).copied());
        self.unheard.rows.push(Before { key: key.clone(), was_held: self.held.contains_key(key), write, counter });
    }

    pub fn undo_unheard(&mut self, world: &mut World) {
        self.edit_footprint(world, Footprint::undo_last_read);
        let Unheard { rows, detached } = std::mem::take(&mut self.unheard);
        if let Some(identity) = detached {
            (self.identity, self.phase) = (Some(*identity), Phase::Established);
            self.abort(world);
        }
        let mut by_shard = BTreeMap::<GroupId, Vec<_>>::new();
        for before in rows {
            let key = before.key.clone();
            if let Some(granted) = self.put_back(world, before) {
                by_shard.entry(world.shard_of(&key)).or_default().push((key, granted));
            }
        }
        if self.verdict().is_none() {
            by_shard.iter().for_each(|(&shard, keys)| self.release(world, shard, keys));
        }
    }

    /// Returns the kind of grant that the row's shard must take back.
    fn put_back(&mut self, world: &mut World, Before { key, was_held, write, counter }: Before) -> Option<Expect> {
        let reserved = self.reserved(&key);
        match counter {
            Some(counter) => self.counters.insert(key.clone(), counter),
            None => self.counters.remove(&key),
        };
        self.set_write(key.clone(), None);
        let locked = if was_held { None } else { self.held.remove(&key) };
        self.set_write(key.clone(), write);
        let Some(value) = locked else { return (self.reserved(&key) != reserved).then_some(Expect::Share(0)) };
        self.set_locked_bytes(world, self.locked_bytes - value.map_or(0, |value| value.len()));
        Some(Expect::Any)
    }
}
