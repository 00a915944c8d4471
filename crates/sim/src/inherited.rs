//! What a resumer's record keeps of the hold's earlier owners.

use crate::history::{Read, Seen, TxnRecord};
use leasehold_proto::{Key, Timestamp};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default)]
pub struct Inherited {
    /// In order, each at its owner's last start timestamp.
    reads: Vec<Read>,
    /// How many of those are sealed under a secret that a later owner lacked, as one that has found the hold does
    /// before format 9.
    sealed: usize,
    /// How many have been through a detach that publishes, which rounds the bounds of scans.
    rounded: usize,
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
            _ if self.own.contains_key(key) => return None,
            seen => seen.shows(key)?.is_some(),
        };
        Some(Sighting { at: self.at, was_present: is_shown && !self.own_deltas.contains_key(key), is_forgotten: false })
    }

    /// Whether it is a scan that has a longer bound which begins as the key does, up to the first byte in which its bounds differ.
    /// A prefix is exact.
    fn is_rounded_at(&self, key: &Key) -> bool {
        let Seen::Range { start, end, limit, order, rows } = &self.seen else { return false };
        let edge = rows.last().filter(|_| rows.len() >= *limit).map(|(last, _)| order.edge_after(last));
        let (start, end) = order.passed((start.clone(), end.clone()), edge);
        let kept = 1 + start.iter().zip(end.iter().flatten()).take_while(|(one, other)| one == other).count();
        end != leasehold_proto::prefix_end(&start)
            && [&start].into_iter().chain(&end).any(|bound| bound.len() > kept && key.starts_with(&bound[..kept]))
    }
}

impl Inherited {
    pub fn round_scans(&mut self) {
        self.rounded = self.reads.len();
    }

    /// Since when a row counts as read, if the last read that may have had it is a rounded bound.
    fn rounded_since(&self, key: &Key) -> Option<Sighting> {
        let is_rounded = |place: usize| place < self.rounded && self.reads[place].is_rounded_at(key);
        let mut places = (0..self.reads.len()).filter(|&it| is_rounded(it) || self.reads[it].sighting(key).is_some());
        let earliest = self.reads[places.clone().next()?].at;
        is_rounded(places.next_back()?).then_some(Sighting { at: earliest, was_present: false, is_forgotten: false })
    }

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
        let guarded = self.inherited.sealed_since(key).or_else(|| self.inherited.rounded_since(key));
        let guarded = guarded.filter(|_| !is_known).or(sighting);
        self.inherited.blind_writes.extend(sighting.map(|it| (key.clone(), it)));
        self.inherited.own_blind_writes.extend(guarded.map(|it| (key.clone(), it)));
    }
}
