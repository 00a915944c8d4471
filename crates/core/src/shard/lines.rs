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
use std::collections::{BTreeMap, BTreeSet};

/// An experiment: a released key is kept for the head of its line only once she has been overtaken there
/// this often. Until then it goes to the first who can use it.
static OVERTAKES: std::sync::LazyLock<usize> =
    std::sync::LazyLock::new(|| std::env::var("LEASEHOLD_OVERTAKES").map_or(0, |text| text.parse().unwrap()));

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
    released: bool,
    /// The places of those that have taken the key ahead of somebody who still waits.
    takers: Vec<u64>,
}

impl Line {
    fn is_kept(&self) -> bool {
        let head = self.places.keys().next();
        self.released && self.takers.iter().filter(|taker| Some(*taker) > head).count() >= *OVERTAKES
    }

    fn offer(&self, key: &Key, from: u64) -> Option<(u64, Key)> {
        self.places.range(from..).next().map(|(&place, _)| (place, key.clone()))
    }

    pub fn waiters(&self) -> impl ExactSizeIterator<Item = TxnId> {
        self.places.values().copied()
    }

    pub fn picky(&self) -> impl Iterator<Item = (TxnId, usize)> {
        self.picky.values().copied()
    }
}

#[derive(Default)]
pub struct Lines {
    waiters: FxHashMap<TxnId, Waiter>,
    lines: FxHashMap<Key, Line>,
    arrivals: u64,
    /// Released keys, each with the first place that has not been tried.
    offers: BTreeSet<(u64, Key)>,
    /// The last waiter to leave.
    left: Option<(TxnId, u64)>,
}

impl Lines {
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
        self.line(key).filter(|line| line.is_kept())?.waiters().next()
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
        self.left = Some((txn, waiter.place));
        for (key, _) in &waiter.request.keys {
            let Some(line) = self.lines.get_mut(key) else { continue };
            let was_head = line.waiters().next() == Some(txn);
            line.places.remove(&waiter.place);
            line.picky.remove(&waiter.place);
            if line.places.is_empty() {
                self.lines.remove(key);
            } else if line.released && was_head {
                self.offers.extend(line.offer(key, 0));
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
            line.released = true;
            self.offers.extend(line.offer(key, 0));
        }
    }

    /// Returns whether anybody waits for the key.
    pub fn taken(&mut self, key: &[u8], by: TxnId) -> bool {
        let Some(line) = self.lines.get_mut(key) else { return false };
        line.takers.push(self.left.filter(|(txn, _)| *txn == by).map_or(self.arrivals + 1, |(_, place)| place));
        line.takers.retain(|taker| Some(taker) > line.places.keys().next());
        line.released = false;
        true
    }

    /// The next waiter that may be able to take its keys, in order of arrival.
    pub fn next_candidate(&mut self) -> Option<TxnId> {
        while let Some((place, key)) = self.offers.pop_first() {
            let Some(line) = self.lines.get(&key).filter(|line| line.released) else { continue };
            if line.is_kept() {
                return line.waiters().next();
            }
            self.offers.extend(line.offer(&key, place + 1));
            if let Some(&txn) = line.places.get(&place) {
                return Some(txn);
            }
        }
        None
    }
}
