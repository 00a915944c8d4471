//! Has a shard's callers relay its questions to the groups that do not answer it: [primaries](super::status) and
//! [the oracle](super::oracle).
//!
//! Invariant: however much there is to ask a group, a caller gets one small errand to it in a round. Only answers earn more.
//!
//! Most callers may be dead, or cut off too. So each round tries some of those whose calls wait for the group, in turn, and a
//! few that have called last: nobody asks for a seat that is listed as held, so a dead holder may be in nobody's way.
//!
//! The first to bring an answer becomes the group's *courier*. It alone is given the questions from then on, in batches, as
//! they fall due. If it takes longer than a round over one, the rounds begin again. While it is slow the waiters are
//! tried too, and one that is much quicker takes its place.

use super::status::REPEAT_MS;
use leasehold_machine::contract::{Caller, Output};
use leasehold_proto::limits::MAX_ASKED;
use leasehold_proto::*;
use rustc_hash::FxHashSet;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// The transactions in an errand of a caller that is being tried.
const TRIAL_TXNS: usize = 64;
/// A courier has so many errands in flight. Each has more transactions the longer a trip takes, up to [`MAX_ASKED`].
const IN_FLIGHT: usize = 4;
const FEWEST_TXNS: usize = 128;
const TXNS_PER_MS: usize = 6;
/// A courier is slow if a trip takes this long. Each round then tries so many waiters beside it.
const SLOW_MS: u64 = 100;
const RIVALS: usize = 8;
/// A round tries so many waiters for each question, or so many for all primaries together if that is more.
const WAITERS_EACH: usize = 3;
const WAITERS_IN_ALL: usize = 256;
/// The same for the oracle and all shards together, since it may be silent for having too much to do.
const WAITERS_FOR_ORACLE: usize = 2_048;
/// And so many other callers for each primary, or fewer if that would make more than so many for all.
const OTHERS_EACH: usize = 8;
const OTHERS_IN_ALL: usize = 512;
/// An errand is forgotten after this long, and so is a group for which no question has fallen due.
const FORGET_MS: u64 = 5_000;

/// Why a primary is asked. Each reason gets an equal part of a batch, so that none holds up another.
#[derive(Clone, Copy)]
pub enum Reason {
    Read,
    Wanted,
    Unwanted,
}

type Batch = Vec<(Reason, TxnId)>;

/// First in, first out, and nothing twice.
struct Queue<T> {
    order: VecDeque<T>,
    members: BTreeSet<T>,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Queue { order: VecDeque::new(), members: BTreeSet::new() }
    }
}

impl<T: Copy + Ord> Queue<T> {
    fn push(&mut self, item: T) {
        self.order.extend(self.members.insert(item).then_some(item));
    }

    fn pop(&mut self) -> Option<T> {
        std::iter::from_fn(|| self.order.pop_front()).find(|item| self.members.remove(item))
    }
}

#[derive(Default)]
struct Round {
    ends_at: LeaseTime,
    /// And whether each has come up as a waiter since, and so needs a turn in a later round.
    tried: BTreeMap<Caller, bool>,
    waiters: usize,
}

#[derive(Default)]
struct Destination {
    /// A primary's questions, for each [`Reason`], and the oracle's one.
    due: [Queue<TxnId>; 3],
    is_ticket_due: bool,
    last_due_at: LeaseTime,
    waiters: Queue<Caller>,
    round: Round,
    /// When each unanswered errand was given, by its number. An answer counts once, so a copy earns nothing.
    given: BTreeMap<u64, LeaseTime>,
    courier: Option<Caller>,
    /// The courier's errands, oldest first.
    in_flight: Vec<(u64, LeaseTime, Batch)>,
    trip_ms: u64,
    answered_at: LeaseTime,
    /// The last courier that was too slow. It serves again only until another caller brings an answer.
    was_late: Option<Caller>,
}

impl Destination {
    fn count_due(&self) -> usize {
        self.due.iter().map(|queue| queue.members.len()).sum::<usize>() + usize::from(self.is_ticket_due)
    }

    fn has_due(&mut self, is_needed: &impl Fn(TxnId) -> bool) -> bool {
        for queue in &mut self.due {
            while queue.order.front().is_some_and(|&txn| !is_needed(txn)) {
                queue.pop();
            }
        }
        self.count_due() > 0
    }

    fn take(&mut self, is_courier: bool, is_needed: &impl Fn(TxnId) -> bool) -> Batch {
        let earned = (self.trip_ms as usize * TXNS_PER_MS).clamp(FEWEST_TXNS, MAX_ASKED);
        let most = if is_courier { earned } else { TRIAL_TXNS };
        let mut batch = Batch::new();
        for reason in [Reason::Read, Reason::Wanted, Reason::Unwanted].into_iter().cycle() {
            if batch.len() == most || self.due.iter().all(|queue| queue.members.is_empty()) {
                break;
            }
            batch.extend(self.due[reason as usize].pop().filter(|&txn| is_needed(txn)).map(|txn| (reason, txn)));
        }
        batch
    }

    fn put_back(&mut self, batch: Batch) {
        batch.into_iter().for_each(|(reason, txn)| self.due[reason as usize].push(txn));
    }

    fn drop_courier(&mut self) {
        self.was_late = self.courier.take();
        std::mem::take(&mut self.in_flight).into_iter().for_each(|(.., batch)| self.put_back(batch));
    }

    fn is_courier_slow(&self, now: LeaseTime) -> bool {
        self.trip_ms >= SLOW_MS || self.in_flight.first().is_some_and(|&(_, given_at, _)| now >= given_at + SLOW_MS)
    }

    /// Who gets the next errand.
    fn next_caller(&mut self, now: LeaseTime, places: (usize, usize), recent: &[Option<Caller>]) -> Option<Caller> {
        let Some(courier) = self.courier else { return self.next_to_try(now, places, recent) };
        let waiters = if self.is_courier_slow(now) { places.0.min(RIVALS) } else { 0 };
        let rival = std::iter::from_fn(|| self.next_to_try(now, (waiters, 0), recent)).find(|&it| it != courier);
        rival.or((self.in_flight.len() < IN_FLIGHT).then_some(courier))
    }

    /// The next caller to try, if the round has places left for waiters or for others.
    fn next_to_try(&mut self, now: LeaseTime, places: (usize, usize), recent: &[Option<Caller>]) -> Option<Caller> {
        if now >= self.round.ends_at {
            let last = std::mem::replace(&mut self.round, Round { ends_at: now + REPEAT_MS, ..Round::default() });
            last.tried.into_iter().filter(|&(_, waits)| waits).for_each(|(caller, _)| self.waiters.push(caller));
        }
        let Round { tried, waiters, .. } = &mut self.round;
        while *waiters < places.0
            && let Some(waiter) = self.waiters.pop()
        {
            if !*tried.entry(waiter).and_modify(|waits| *waits = true).or_default() {
                *waiters += 1;
                return Some(waiter);
            }
        }
        let other = recent.iter().flatten().copied().find(|caller| !tried.contains_key(caller));
        other.filter(|_| tried.len() - *waiters < places.1).inspect(|&other| _ = tried.insert(other, false))
    }
}

#[derive(Default)]
pub struct Errands {
    destinations: BTreeMap<GroupId, Destination>,
    /// Those that have called last, the latest first.
    recent: [Option<Caller>; 3],
    last_number: u64,
}

impl Errands {
    pub fn is_empty(&self) -> bool {
        self.destinations.is_empty()
    }

    /// The transactions that a primary is to be asked about, or is being. One may come more than once.
    pub fn txns(&self) -> impl Iterator<Item = TxnId> {
        self.destinations.values().flat_map(|it| {
            let in_flight = it.in_flight.iter().flat_map(|(.., batch)| batch).map(|&(_, txn)| txn);
            it.due.iter().flat_map(|queue| queue.members.iter().copied()).chain(in_flight)
        })
    }

    pub fn count_due(&self) -> usize {
        self.destinations.values().map(Destination::count_due).sum()
    }

    /// A question about the transaction is due, and these callers wait for the answer.
    pub fn ask_primary(&mut self, now: LeaseTime, txn: Txn, reason: Reason, waiters: impl Iterator<Item = Caller>) {
        self.ask(now, txn.primary, waiters).due[reason as usize].push(txn.id);
    }

    pub fn ask_oracle(&mut self, now: LeaseTime, waiters: impl Iterator<Item = Caller>) {
        self.ask(now, META, waiters).is_ticket_due = true;
    }

    fn ask(&mut self, now: LeaseTime, group: GroupId, waiters: impl Iterator<Item = Caller>) -> &mut Destination {
        let destination = self.destinations.entry(group).or_default();
        destination.last_due_at = now;
        waiters.for_each(|waiter| destination.waiters.push(waiter));
        destination
    }

    /// Returns whether this is the first answer to a recent errand.
    pub fn primary_answered(&mut self, now: LeaseTime, by: Caller, answer: &CarriedAnswer) -> bool {
        let Some(destination) = self.destinations.get_mut(&answer.primary) else { return false };
        let Some(given_at) = destination.given.remove(&answer.number) else { return false };
        destination.answered_at = now;
        let trip_ms = now.saturating_sub(given_at);
        if destination.courier.is_some_and(|it| it != by) && destination.trip_ms >= SLOW_MS.max(2 * trip_ms) {
            destination.drop_courier();
        }
        if destination.courier.is_none() || destination.courier == destination.was_late {
            destination.courier = Some(by);
        }
        if destination.courier == Some(by) {
            destination.trip_ms = trip_ms;
        }
        if let Some(at) = destination.in_flight.iter().position(|errand| errand.0 == answer.number) {
            let (.., mut batch) = destination.in_flight.remove(at);
            // The answer may have had no room for the rest.
            if (1..batch.len()).contains(&answer.fates.len()) {
                let answered = FxHashSet::from_iter(answer.fates.iter().map(|&(txn, _)| txn));
                batch.retain(|(_, txn)| !answered.contains(txn));
                destination.put_back(batch);
            }
        }
        true
    }

    /// `by` has brought the answer, unless the node has got it itself.
    pub fn oracle_answered(&mut self, now: LeaseTime, by: Option<Caller>) {
        match by {
            Some(_) => {
                self.destinations.insert(META, Destination { courier: by, last_due_at: now, ..Default::default() })
            }
            None => self.destinations.remove(&META),
        };
    }

    /// When a caller last brought an answer from there.
    pub fn answered_at(&self, primary: GroupId) -> LeaseTime {
        self.destinations.get(&primary).map_or(0, |destination| destination.answered_at)
    }

    pub fn called(&mut self, caller: Caller) {
        if !self.recent.contains(&Some(caller)) {
            self.recent.rotate_right(1);
            self.recent[0] = Some(caller);
        }
    }

    pub fn disconnected(&mut self, caller: Caller) {
        if let Some(at) = self.recent.iter().position(|&it| it == Some(caller)) {
            self.recent[at] = None;
            self.recent[at..].rotate_left(1);
        }
        for destination in self.destinations.values_mut() {
            destination.waiters.members.remove(&caller);
            if destination.courier == Some(caller) {
                destination.drop_courier();
            }
        }
    }

    /// Gives out what is due. `ticket` is the shard's latest, and `is_needed` says whether a question is still open. `since`
    /// gives a question's field of that name.
    pub fn give(
        &mut self,
        now: LeaseTime,
        shards: usize,
        ticket: Ticket,
        is_needed: impl Fn(TxnId) -> bool,
        since: impl Fn(&[TxnId]) -> Vec<Option<Timestamp>>,
    ) -> Vec<Output> {
        let (mut outputs, groups) = (Vec::new(), self.destinations.len());
        self.destinations.retain(|&to, destination| {
            while destination.given.first_key_value().is_some_and(|(_, given_at)| now >= given_at + FORGET_MS) {
                destination.given.pop_first();
            }
            if destination.in_flight.first().is_some_and(|&(_, given_at, _)| now >= given_at + REPEAT_MS) {
                destination.drop_courier();
            }
            let (waiters, others) = match to {
                META => (WAITERS_FOR_ORACLE / shards, 0),
                _ => (WAITERS_IN_ALL / groups, OTHERS_IN_ALL.div_ceil(groups).min(OTHERS_EACH)),
            };
            let places = (waiters.max(WAITERS_EACH * destination.count_due()), others);
            while destination.has_due(&is_needed) {
                let Some(caller) = destination.next_caller(now, places, &self.recent) else { break };
                let is_courier = destination.courier == Some(caller);
                let batch = destination.take(is_courier, &is_needed);
                // The lease clock goes on from leader to leader, so an answer to an earlier one is not mistaken.
                self.last_number = (self.last_number + 1).max(now << 10);
                let (shard, number) = (ticket.shard, self.last_number);
                let request = if to == META {
                    Request::Stamp(ticket)
                } else {
                    destination.given.insert(number, now);
                    let mut seen = FxHashSet::default();
                    let txns = Vec::from_iter(batch.iter().map(|&(_, txn)| txn).filter(|&txn| seen.insert(txn)));
                    Request::Question { shard, number, since: format::Since(since(&txns)), txns }
                };
                outputs.push(Output::Notice(caller, Notice::Errand(Errand::new(shard, to, request))));
                if is_courier {
                    destination.is_ticket_due = false;
                    destination.in_flight.push((number, now, batch));
                } else {
                    destination.put_back(batch);
                }
            }
            now < destination.last_due_at + FORGET_MS
        });
        outputs
    }
}
