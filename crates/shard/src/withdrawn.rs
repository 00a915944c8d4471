//! The requests that transactions without a verdict here have lately taken back, or have been refused for good.
//!
//! Invariant: it only turns away what its coordinator no longer wants, or will ask for under a new identity. So forgetting
//! any of it is safe.
//!
//! A verdict passes a lock request that waits for the disk, or that took another way. It leaves nothing in the table, so
//! the request would then be granted, and the lock would stay until somebody wants it or its lease is nearly over. So would
//! a relay's copy of a first request, since no rollback follows its refusal. Such a copy goes to the same replica, which
//! therefore remembers all this from term to term.
//!
//! Refusals come too fast to remember each until its copies are stale. Of those that it forgets, it keeps each coordinator's
//! highest reading, and takes all up to that for stale. A new request has a later one, or gets one by being refused.

use leasehold_machine::timing::{MS, TICK};
use leasehold_proto::{LeaseTime, Lock, Prewrite, Request, Response, TxnId, Wait};
use rustc_hash::FxHashMap;

/// A transaction is remembered for one to two generations. Each ends after so many ticks, or transactions.
const GENERATION_TICKS: u64 = 2_000 * MS / TICK;
const GENERATION_TXNS: usize = 28_000;
/// With more coordinators than this, one reading stands for them all.
const MAX_COORDINATORS: usize = 7_000;

const ALL: u32 = u32::MAX;

#[derive(Default)]
pub struct Withdrawn {
    taken_back: Recent,
    /// Apart from those, which an overload's refusals would soon push out.
    refused: Recent,
    /// By coordinator, the highest reading in each generation of `refused`, and then in all earlier ones.
    readings: [FxHashMap<u64, LeaseTime>; 3],
    /// The highest that has been dropped from those.
    floor: LeaseTime,
}

fn raise_reading(readings: &mut FxHashMap<u64, LeaseTime>, coordinator: u64, reading: LeaseTime) {
    let highest = readings.entry(coordinator).or_default();
    *highest = reading.max(*highest);
}

impl Withdrawn {
    /// A release has overtaken the lock requests before this one.
    pub fn below(&mut self, txn: TxnId, seq: u32) {
        self.taken_back.raise(txn, seq);
    }

    /// The transaction has been rolled back.
    pub fn all(&mut self, txn: TxnId) {
        self.below(txn, ALL);
    }

    /// For a transaction that has nothing here.
    pub fn covers(&self, request: &Request) -> bool {
        match request {
            Request::Lock(Lock { txn, seq, .. }) => *seq < self.taken_back.lowest(txn.id),
            Request::Prewrite(Prewrite { txn, .. }) => self.taken_back.lowest(txn.id) == ALL,
            _ => false,
        }
    }

    pub fn note_answer(&mut self, request: &Request, response: &Response) {
        if let Request::Lock(Lock { txn, seq, open: Some(open), wait, .. }) = request
            && response.refuses_opening(matches!(wait, Wait::InLine { .. }))
        {
            self.refused.raise(txn.id, seq + 1);
            raise_reading(&mut self.readings[0], txn.id.coordinator, open.reading);
        }
    }

    pub fn has_refused(&self, request: &Request) -> bool {
        matches!(request, Request::Lock(Lock { txn, seq, open: Some(_), .. }) if *seq < self.refused.lowest(txn.id))
    }

    /// Whether an opening with this reading may be the copy of one whose refusal has been forgotten. A reading that is ahead of
    /// the clock turns nobody away.
    pub fn may_have_refused(&self, txn: TxnId, reading: LeaseTime, now: LeaseTime) -> bool {
        let own = self.readings[2].get(&txn.coordinator);
        own.into_iter().chain([&self.floor]).any(|highest| (reading..now).contains(highest))
    }

    pub fn tick(&mut self) {
        self.taken_back.tick();
        if self.refused.tick() {
            let [newer, older, forgotten] = &mut self.readings;
            for (coordinator, reading) in std::mem::replace(older, std::mem::take(newer)) {
                raise_reading(forgotten, coordinator, reading);
            }
            if forgotten.len() > MAX_COORDINATORS {
                self.floor = std::mem::take(forgotten).into_values().fold(self.floor, Ord::max);
            }
        }
    }
}

#[derive(Default)]
struct Recent {
    /// The newer first. Each transaction has the lowest sequence number that may still be served.
    generations: [FxHashMap<TxnId, u32>; 2],
    ticks: u64,
}

impl Recent {
    fn raise(&mut self, txn: TxnId, seq: u32) {
        let seq = seq.max(self.lowest(txn));
        self.generations[0].insert(txn, seq);
    }

    /// Returns whether it has forgotten a generation.
    fn tick(&mut self) -> bool {
        self.ticks += 1;
        let has_ended = self.ticks >= GENERATION_TICKS || self.generations[0].len() >= GENERATION_TXNS;
        if has_ended {
            (self.generations[1], self.ticks) = (std::mem::take(&mut self.generations[0]), 0);
        }
        has_ended
    }

    fn lowest(&self, txn: TxnId) -> u32 {
        self.generations.iter().find_map(|generation| generation.get(&txn)).copied().unwrap_or(0)
    }
}
