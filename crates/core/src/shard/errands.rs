//! Shares out, among a shard's callers, the [questions](super::status) that it cannot get answered itself.
//!
//! Invariant: however many those are, a round tells a few coordinators about a few transactions each. Only answers earn more.
//!
//! Nobody asks for a seat that is listed as held, so a dead holder may be in nobody's way. And a rival's certificate may not
//! let it ask. So each round goes to those that have called last, and then to whoever calls next.
//!
//! Whoever brings an answer has shown that it reaches that primary, and is given its next transactions at once. Such a *pass*
//! goes through thousands in the time of one round.

use super::status::REPEAT_MS;
use crate::machine::{Caller, Output};
use leasehold_proto::*;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

const COURIERS_A_ROUND: usize = 8;
pub const ERRANDS_EACH: usize = 64;
/// Each answer earns two errands until a pass has this many under way, and then one.
const UNDER_WAY: usize = 256;

/// A transaction, after its primary.
type Errand = (GroupId, TxnId);

#[derive(Default)]
struct Pass {
    /// `None` once it has ended.
    next: Option<Bound<Errand>>,
    began: LeaseTime,
    under_way: usize,
    answered_at: LeaseTime,
}

#[derive(Default)]
pub struct Errands {
    txns: BTreeSet<Errand>,
    passes: BTreeMap<GroupId, Pass>,
    /// They take turns, and this was the last.
    given: Option<Errand>,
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
    pub fn add(&mut self, txn: Txn) -> usize {
        self.txns.insert((txn.primary, txn.id));
        self.txns.len()
    }

    pub fn has(&self, txn: Txn) -> bool {
        self.txns.contains(&(txn.primary, txn.id))
    }

    /// When a courier last brought an answer from there.
    pub fn answered_at(&self, primary: GroupId) -> LeaseTime {
        self.passes.get(&primary).map_or(0, |pass| pass.answered_at)
    }

    /// A courier has brought an answer from that primary. Returns its next errands, of those for which there is a `notice`.
    pub fn earned(
        &mut self,
        now: LeaseTime,
        primary: GroupId,
        notice: impl Fn(TxnId) -> Option<Notice>,
    ) -> Vec<Notice> {
        let pass = self.passes.entry(primary).or_default();
        let were_lost = now >= std::mem::replace(&mut pass.answered_at, now) + REPEAT_MS;
        pass.under_way = if were_lost { 0 } else { pass.under_way.saturating_sub(1) };
        if pass.next.is_none() && now >= pass.began + REPEAT_MS {
            (pass.next, pass.began) = (Some(Bound::Included((primary, TxnId { coordinator: 0, number: 0 }))), now);
        }
        let Some(next) = pass.next else { return Vec::new() };
        let rest = self.txns.range((next, Bound::Unbounded)).take_while(|errand| errand.0 == primary);
        let most = if pass.under_way < UNDER_WAY { 2 } else { 1 };
        let (given, notices): (Vec<_>, Vec<_>) = rest.filter_map(|&it| Some((it, notice(it.1)?))).take(most).unzip();
        (pass.next, pass.under_way) = (given.get(most - 1).copied().map(Bound::Excluded), pass.under_way + given.len());
        notices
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
            self.next_round = now + REPEAT_MS;
        }
        for &courier in &self.couriers[std::mem::replace(&mut self.told, self.couriers.len())..] {
            let mut count = 0;
            while count < ERRANDS_EACH.min(self.txns.len()) {
                let after = (self.given.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
                let errand = *self.txns.range(after).next().or(self.txns.first()).expect("it is not empty");
                self.given = Some(errand);
                if let Some(notice) = notice(errand.1) {
                    outputs.push(Output::Notice(courier, notice));
                    count += 1;
                } else {
                    self.txns.remove(&errand);
                }
            }
        }
    }
}
