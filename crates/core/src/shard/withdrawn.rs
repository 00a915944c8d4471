//! The requests that transactions without a verdict here have lately taken back, or have been refused for good.
//!
//! Invariant: it only turns away what its coordinator no longer wants, or will ask for under a new identity. So forgetting
//! any of it is safe.
//!
//! A verdict passes a lock request that waits for the disk, or that took another way. It leaves nothing in the table, so
//! the request would then be granted, and the lock would stay until somebody wants it or its lease is nearly over. So would
//! a relay's copy of a first request, since no rollback follows its refusal. Such a copy goes to the same replica, which
//! therefore remembers all this from term to term.

use crate::timing::{MS, TICK};
use leasehold_proto::{Lock, Prewrite, Request, Response, TxnId};
use rustc_hash::FxHashMap;

/// A transaction is remembered for one to two generations. Each ends after so many ticks, or transactions.
const GENERATION_TICKS: u64 = 2_000 * MS / TICK;
const GENERATION_TXNS: usize = 28_000;

const ALL: u32 = u32::MAX;

#[derive(Default)]
pub struct Withdrawn {
    taken_back: Recent,
    /// Apart from those, which an overload's refusals would soon push out.
    refused: Recent,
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
        if let Request::Lock(Lock { txn, seq, open: Some(_), .. }) = request
            && response.refuses_opening()
        {
            self.refused.raise(txn.id, seq + 1);
        }
    }

    pub fn has_refused(&self, request: &Request) -> bool {
        matches!(request, Request::Lock(Lock { txn, seq, open: Some(_), .. }) if *seq < self.refused.lowest(txn.id))
    }

    pub fn tick(&mut self) {
        self.taken_back.tick();
        self.refused.tick();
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

    fn tick(&mut self) {
        self.ticks += 1;
        if self.ticks >= GENERATION_TICKS || self.generations[0].len() >= GENERATION_TXNS {
            (self.generations[1], self.ticks) = (std::mem::take(&mut self.generations[0]), 0);
        }
    }

    fn lowest(&self, txn: TxnId) -> u32 {
        self.generations.iter().find_map(|generation| generation.get(&txn)).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An open bug: journal/copy-of-a-refused-lock.md.
    #[test]
    #[should_panic(expected = "the first refusal is forgotten")]
    fn a_refusal_is_remembered_however_many_follow_it() {
        let (mut refused, txn) = (Recent::default(), |number| TxnId { coordinator: 1, number });
        for tick in 0..60 {
            (0..1_000).for_each(|number| refused.raise(txn(tick * 1_000 + number), 2));
            refused.tick();
        }
        assert_eq!(refused.lowest(txn(0)), 2, "the first refusal is forgotten");
    }
}
