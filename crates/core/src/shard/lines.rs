//! Who waits for which row, in the leader's memory.
//!
//! Invariant: a waiter is blocked only by a holder or by an earlier waiter.
//!
//! A request stands in the line of each of its keys, and all lines are in order of arrival. A released
//! key is *kept* for the head of its line until that one can take all its keys. A key that has been
//! free since the line formed is not kept: otherwise buyers of overlapping seats would form one long
//! chain, each waiting for a neighbour who holds nothing.

use crate::machine::{Caller, ReplyTo};
use leasehold_proto::*;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, VecDeque};

pub struct Waiter {
    /// With its start timestamp filled in, at the primary.
    pub request: Lock,
    pub reply: ReplyTo,
    pub since: LeaseTime,
    place: u64,
}

#[derive(Default)]
pub struct Line {
    places: BTreeMap<u64, TxnId>,
    /// Those that a write to the row may turn away, each with the key's position in its request.
    picky: BTreeMap<u64, (TxnId, usize)>,
    kept: bool,
}

impl Line {
    pub fn waiters(&self) -> impl ExactSizeIterator<Item = TxnId> {
        self.places.values().copied()
    }

    pub fn picky(&self) -> impl Iterator<Item = (TxnId, usize)> {
        self.picky.values().copied()
    }
}

#[derive(Default)]
pub struct WaitQueues {
    waiters: FxHashMap<TxnId, Waiter>,
    lines: FxHashMap<Key, Line>,
    arrivals: u64,
    /// Kept keys whose head has not been tried since it became the head.
    offers: VecDeque<Key>,
}

impl WaitQueues {
    pub fn waiting(&self) -> usize {
        self.waiters.len()
    }

    pub fn waiters(&self) -> impl Iterator<Item = &Waiter> {
        self.waiters.values()
    }

    pub fn waiter(&self, txn: TxnId) -> Option<&Waiter> {
        self.waiters.get(&txn)
    }

    pub fn lines(&self) -> impl Iterator<Item = (&Key, &Line)> {
        self.lines.iter()
    }

    pub fn line(&self, key: &[u8]) -> Option<&Line> {
        self.lines.get(key)
    }

    pub fn kept_for(&self, key: &[u8]) -> Option<TxnId> {
        self.line(key).filter(|line| line.kept)?.waiters().next()
    }

    /// The transaction must not be waiting already.
    pub fn join(&mut self, request: Lock, reply: ReplyTo, since: LeaseTime) {
        self.arrivals += 1;
        let (place, txn) = (self.arrivals, request.txn.id);
        for (index, (key, expect)) in request.keys.iter().enumerate() {
            let line = self.lines.entry(key.clone()).or_default();
            line.places.insert(place, txn);
            if request.pinned || *expect != Expect::Any {
                line.picky.insert(place, (txn, index));
            }
        }
        self.waiters.insert(txn, Waiter { request, reply, since, place });
    }

    /// Swaps a waiting request for one with the same keys, which keeps its place.
    pub fn replace(&mut self, request: Lock, reply: ReplyTo) {
        if let Some(waiter) = self.waiters.get_mut(&request.txn.id) {
            (waiter.request, waiter.reply) = (request, reply);
        }
    }

    pub fn leave(&mut self, txn: TxnId) -> Option<Waiter> {
        let waiter = self.waiters.remove(&txn)?;
        for (key, _) in &waiter.request.keys {
            let Some(line) = self.lines.get_mut(key) else { continue };
            let was_head = line.waiters().next() == Some(txn);
            line.places.remove(&waiter.place);
            line.picky.remove(&waiter.place);
            if line.places.is_empty() {
                self.lines.remove(key);
            } else if line.kept && was_head {
                self.offers.push_back(key.clone());
            }
        }
        Some(waiter)
    }

    /// Nobody is left to hear of a grant. A live coordinator connects again and rejoins.
    pub fn leave_all(&mut self, caller: Caller) {
        let gone: Vec<_> = self.waiters().filter(|w| w.reply.caller == caller).map(|w| w.request.txn.id).collect();
        gone.into_iter().for_each(|txn| _ = self.leave(txn));
    }

    pub fn released(&mut self, key: &Key) {
        if let Some(line) = self.lines.get_mut(key) {
            line.kept = true;
            self.offers.push_back(key.clone());
        }
    }

    /// Returns whether anybody waits for the key.
    pub fn taken(&mut self, key: &[u8]) -> bool {
        self.lines.get_mut(key).map(|line| line.kept = false).is_some()
    }

    /// The next waiter that may be able to take its keys.
    pub fn next_candidate(&mut self) -> Option<TxnId> {
        while let Some(key) = self.offers.pop_front() {
            if let Some(head) = self.kept_for(&key) {
                return Some(head);
            }
        }
        None
    }
}
