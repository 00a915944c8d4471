//! Shares out, among a shard's callers, the [questions](super::status) that it cannot get answered itself.
//!
//! Invariant: however many those are, a round tells a few coordinators about a few transactions each.
//!
//! Nobody asks for a seat that is listed as held, so a dead holder may be in nobody's way. And a rival's certificate may not
//! let it ask. So each round goes to those that have called last, and then to whoever calls next.

use crate::machine::{Caller, Output};
use leasehold_proto::*;
use std::collections::BTreeSet;
use std::ops::Bound;

const COURIERS_A_ROUND: usize = 8;
pub const ERRANDS_EACH: usize = 64;

#[derive(Default)]
pub struct Errands {
    txns: BTreeSet<TxnId>,
    /// They take turns, and this was the last.
    given: Option<TxnId>,
    /// The latest first.
    callers: [Option<Caller>; 3],
    /// This round's, of which so many have been told.
    couriers: Vec<Caller>,
    told: usize,
    next_round: LeaseTime,
}

impl Errands {
    pub fn is_empty(&self) -> bool {
        self.txns.is_empty()
    }

    /// Returns how many there are.
    pub fn add(&mut self, txn: TxnId) -> usize {
        self.txns.insert(txn);
        self.txns.len()
    }

    pub fn called(&mut self, caller: Caller) {
        if !self.callers.contains(&Some(caller)) {
            self.callers.rotate_right(1);
            self.callers[0] = Some(caller);
        }
        if !self.txns.is_empty() && self.couriers.len() < COURIERS_A_ROUND && !self.couriers.contains(&caller) {
            self.couriers.push(caller);
        }
    }

    pub fn disconnected(&mut self, caller: Caller) {
        if let Some(at) = self.callers.iter().position(|&it| it == Some(caller)) {
            self.callers[at] = None;
            self.callers[at..].rotate_left(1);
        }
    }

    /// `notice` is `None` for a transaction that no longer needs a courier.
    pub fn give(&mut self, now: LeaseTime, notice: impl Fn(TxnId) -> Option<Notice>, outputs: &mut Vec<Output>) {
        if !self.txns.is_empty() && now >= self.next_round {
            (self.couriers, self.told) = (self.callers.into_iter().flatten().collect(), 0);
            self.next_round = now + super::status::REPEAT_MS;
        }
        for &courier in &self.couriers[std::mem::replace(&mut self.told, self.couriers.len())..] {
            let mut count = 0;
            while count < ERRANDS_EACH.min(self.txns.len()) {
                let after = (self.given.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
                let txn = *self.txns.range(after).next().or(self.txns.first()).expect("it is not empty");
                self.given = Some(txn);
                if let Some(notice) = notice(txn) {
                    outputs.push(Output::Notice(courier, notice));
                    count += 1;
                } else {
                    self.txns.remove(&txn);
                }
            }
        }
    }
}
