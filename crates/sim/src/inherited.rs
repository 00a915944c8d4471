//! What a resumer's record keeps of the hold's earlier owners.

use crate::history::{Read, Seen, TxnRecord};
use leasehold_proto::{Key, Timestamp};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default)]
pub struct Inherited {
    /// In order, each at its owner's last start timestamp.
    reads: Vec<Read>,
    /// The hold's rows, each with the start timestamp of the owner that locked it.
    pub locks: BTreeMap<Key, Timestamp>,
    /// The rows that a resumer, this one or an earlier, has written unseen after an earlier owner had read them.
    pub blind_writes: BTreeMap<Key, Sighting>,
    /// This owner's, also those that it has unlocked since.
    pub own_blind_writes: BTreeMap<Key, Sighting>,
}

#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    pub at: Timestamp,
    pub was_present: bool,
}

impl Read {
    fn sighting(&self, key: &Key) -> Option<Sighting> {
        let is_shown = match &self.seen {
            Seen::Unlocked(unlocked) if unlocked == key => false,
            seen => seen.shows(key)?.is_some(),
        };
        let was_present = is_shown && !self.own_deltas.contains_key(key);
        (!self.own.contains_key(key)).then_some(Sighting { at: self.at, was_present })
    }
}

impl TxnRecord {
    /// What its resumers inherit.
    pub fn bequest(&self) -> Inherited {
        let mut bequest = Inherited { own_blind_writes: BTreeMap::new(), ..self.inherited.clone() };
        let Some(at) = self.start_ts() else { return bequest };
        bequest.reads.extend(self.reads.iter().map(|read| Read { at, ..read.clone() }));
        self.locks.iter().for_each(|(key, _)| _ = bequest.locks.entry(key.clone()).or_insert(at));
        bequest
    }

    /// It is about to write this row.
    pub fn note_write(&mut self, key: &Key) {
        let is_known = self.writes.contains_key(key)
            || self.locks.iter().any(|(held, _)| held == key)
            || self.reads.iter().any(|read| read.sighting(key).is_some());
        if !is_known && let Some(sighting) = self.inherited.reads.iter().rev().find_map(|read| read.sighting(key)) {
            self.inherited.blind_writes.insert(key.clone(), sighting);
            self.inherited.own_blind_writes.insert(key.clone(), sighting);
        }
    }
}
