//! The rows that a transaction's hold publishes.
//!
//! Invariant: each published key is held and written. Unless the application has put a value there, that write deletes.
//!
//! So a resumer reads the hold's write or nothing, and the sale takes the rows away at its own timestamp.

use super::Transaction;
use crate::*;
use leasehold_proto::limits::*;
use leasehold_proto::*;
use std::collections::BTreeMap;

pub(crate) type Rows = BTreeMap<Key, Value>;

impl Transaction {
    /// Judges all that can be known of new and changed rows before their keys are locked.
    pub fn check_published(&self, rows: &Rows) -> Result<(), Error> {
        if rows.is_empty() {
            return Ok(());
        }
        for key in rows.keys() {
            check_key(key)?;
            if self.delta(key).is_some() || self.reserved(key).is_some() {
                return Err(Error::Invalid(counter::published(key)));
            }
        }
        let all = rows.iter().chain(self.published.iter().filter(|(key, _)| !rows.contains_key(*key)));
        let count = all.clone().count();
        if count > MAX_PUBLISHED_ROWS {
            return Err(Error::Invalid(format!("{count} published rows is over the limit of {MAX_PUBLISHED_ROWS}")));
        }
        within("a set of published rows", all.map(|(key, value)| key.len() + value.len()).sum(), MAX_PUBLISHED_BYTES)?;
        let unwritten = rows.keys().filter(|key| !self.writes.contains_key(*key));
        self.has_room_for(unwritten.clone().filter(|key| !self.held.contains_key(*key)).count())?;
        within("a transaction", self.write_bytes + unwritten.map(Key::len).sum::<usize>(), MAX_WRITE_BYTES)?;
        let committed = rows.keys().find(|key| self.held.get(*key).is_some_and(Option::is_some));
        committed.map_or(Ok(()), |key| Err(Error::Unexpected { key: key.clone() }))
    }

    /// It has unlocked the key. Others see the row until it detaches or commits. To itself the key stays absent, since the
    /// hold has the lock until then.
    pub(super) fn withdraw(&mut self, key: &Key) {
        self.withdrawn.extend(self.published.remove_entry(key).map(|(key, _)| key));
    }

    /// It has locked such a key again. The next resumer must not see the row either, which its shard may delete later.
    pub(super) fn delete_withdrawn(&mut self, key: Key) {
        if !self.writes.contains_key(&key) {
            self.set_write(key, Some(None));
        }
    }

    /// Once their keys are held.
    pub fn publish(&mut self, rows: &Rows) {
        for (key, value) in rows {
            if !self.writes.contains_key(key) {
                self.set_write(key.clone(), Some(None));
            }
            self.published.insert(key.clone(), value.clone());
        }
    }
}
