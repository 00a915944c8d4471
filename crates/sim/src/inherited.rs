//! What a resumer's record keeps of the hold's earlier owners.

use crate::history::{Read, Seen, TxnRecord};
use leasehold_proto::{Key, Timestamp};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default)]
pub struct Inherited {
    /// In order, each at its owner's last start timestamp.
    reads: Vec<Read>,
    /// How many of those are sealed under a secret that a later owner lacked, as one that has found the hold does.
    sealed: usize,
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
    /// The resumer knows only its time, and takes every row for read.
    pub is_forgotten: bool,
}

impl Read {
    fn sighting(&self, key: &Key) -> Option<Sighting> {
        let is_shown = match &self.seen {
            Seen::Unlocked(unlocked) if unlocked == key => false,
            seen => seen.shows(key)?.is_some(),
        };
        let was_present = is_shown && !self.own_deltas.contains_key(key);
        (!self.own.contains_key(key)).then_some(Sighting { at: self.at, was_present, is_forgotten: false })
    }
}

impl Inherited {
    pub fn seal_reads(&mut self) {
        self.sealed = self.reads.len();
    }

    fn sighting(&self, key: &Key) -> Option<Sighting> {
        self.reads.iter().rev().find_map(|read| read.sighting(key))
    }

    /// Since when a row counts as read, if no open read has it.
    fn sealed_since(&self, key: &Key) -> Option<Sighting> {
        let (sealed, open) = self.reads.split_at(self.sealed);
        let earliest = sealed.first().filter(|_| open.iter().all(|read| read.sighting(key).is_none()))?;
        Some(Sighting { at: earliest.at, was_present: false, is_forgotten: true })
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
        let sighting = self.inherited.sighting(key).filter(|_| !is_known);
        let guarded = self.inherited.sealed_since(key).filter(|_| !is_known).or(sighting);
        self.inherited.blind_writes.extend(sighting.map(|it| (key.clone(), it)));
        self.inherited.own_blind_writes.extend(guarded.map(|it| (key.clone(), it)));
    }
}
