//! What the record of a run says about published rows.

use crate::history::{Detach, History, TxnRecord, Writes};
use crate::time::{Micros, NEVER};
use leasehold_coordinator::{FoundHold, HoldHandle};
use leasehold_proto::{Key, Value};
use std::collections::BTreeMap;

pub type Rows = BTreeMap<Key, Value>;

/// An answer of `find_hold`.
pub struct Search {
    pub key: Key,
    pub asked: Micros,
    pub answered: Micros,
    pub found: Option<FoundHold>,
}

impl TxnRecord {
    /// What its hold publishes under the key, if its detach takes effect.
    pub fn basket(&self, key: &Key) -> Option<&Value> {
        self.detach.as_ref()?.publish.get(key).or_else(|| self.published.get(key))
    }

    /// Whether its detach gives that handle, however that is spelled.
    pub fn gives(&self, handle: HoldHandle) -> bool {
        // A hold from before format 8 is known by the secret itself.
        let is_its_secret = |it: &Detach| [it.secret, handle.with_secret(it.secret).proof()].contains(&handle.proof());
        self.family() == Some(handle.txn) && self.detach.as_ref().is_some_and(is_its_secret)
    }

    /// What it sees in place of committed rows: its writes, and nothing where it has withdrawn a row.
    pub fn own_rows(&self) -> Writes {
        let hidden = |key: &Key| (key.clone(), self.deltas.get(key).map(|delta| delta.to_string().into()));
        self.withdrawn.iter().map(hidden).chain(self.writes.clone()).collect()
    }

    /// It has been granted a key that it had withdrawn, which then counts as deleted.
    pub fn lock_withdrawn(&mut self, key: &Key) {
        if self.withdrawn.contains(key) && !self.writes.contains_key(key) {
            self.writes.insert(key.clone(), self.deltas.remove(key).map(|delta| delta.to_string().into()));
        }
    }
}

impl History {
    /// The last that had asked by then to publish this row. Values are not used twice at once.
    pub fn publisher(&self, key: &Key, value: &Value, by: Micros) -> Option<&TxnRecord> {
        let asked = |txn: &TxnRecord| {
            txn.detach.as_ref().filter(|it| it.asked <= by && it.publish.get(key) == Some(value)).map(|it| it.asked)
        };
        self.txns.iter().filter(|txn| asked(txn).is_some()).max_by_key(|txn| asked(txn))
    }

    /// Whether a first detach that publishes the key may have been under way meanwhile. A search waits for that.
    pub fn was_detaching(&self, key: &Key, from: Micros) -> bool {
        self.txns.iter().filter(|txn| txn.hold.is_none() && txn.basket(key).is_some()).any(|txn| {
            let answered = txn.detach.as_ref().and_then(|detach| detach.answered);
            answered.or(self.verdict(txn).map(|(_, when)| when)).unwrap_or(NEVER) >= from
        })
    }
}
