//! Guards a resumer's blind writes of absent rows, where its hold has forgotten what it read.
//!
//! Invariant: it passes only if no row was there at the time of those reads.
//!
//! The lock has shown that the rows have no later version. But a deletion goes once the history window has passed it, and a
//! cancelled order then looks like one that never was. So the rows are read at that time, and if that is too old the write fails.

use super::read::Read;
use super::{Advance, Progress};
use crate::replan::Splits;
use crate::txn::Transaction;
use crate::world::World;
use crate::*;
use leasehold_proto::*;

pub(super) struct Recall {
    keys: Vec<Key>,
    read: Read,
}

impl Recall {
    /// For keys that have just been granted. `None` if nothing is in doubt.
    pub fn new<'k>(txn: &Transaction, world: &World, absent: impl Iterator<Item = &'k Key>) -> Option<Recall> {
        let since = txn.forgotten_since()?;
        let keys = Vec::from_iter(absent.filter(|key| txn.is_guarded_unknown(key)).cloned());
        (!keys.is_empty()).then(|| Recall { read: Read::committed(world, keys.clone(), since), keys })
    }

    pub fn reply(&mut self, txn: &mut Transaction, world: &mut World, reply: Reply) {
        self.read.reply(txn, world, reply);
    }

    pub fn replan(&mut self, world: &World, splits: &Splits) {
        self.read.replan(world, splits);
    }

    pub fn advance(&mut self, txn: &mut Transaction, world: &mut World) -> Advance<()> {
        let stale = match self.read.advance(txn, world) {
            Ok(Progress::Until(at)) => return Ok(Progress::Until(at)),
            Ok(Progress::Done(values)) => values.iter().position(Option::is_some),
            Err(Error::TooOld) => Some(0),
            Err(error) => return Err(error),
        };
        stale.map_or(Ok(Progress::Done(())), |index| Err(Error::StaleWrite { key: self.keys[index].clone() }))
    }
}
