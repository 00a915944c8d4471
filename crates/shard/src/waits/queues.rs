//! Who waits for which row, in the leader's memory.
//!
//! Invariant: a waiter is blocked only by a holder or by an earlier waiter.
//!
//! A request stands in the queue of each of its keys, and all queues are in order of arrival. A released
//! key is *kept* for the head of its queue. A head that cannot take all its keys yet *gives way* a few times, so that
//! a later request can use them. After that they stay kept, so it cannot starve. A key that has been
//! free since the queue formed is not kept: otherwise buyers of overlapping seats would form one long
//! chain, each waiting for a neighbour who holds nothing.
//!
//! A request for a share in a counter passes a prelock, and those who wait for one.
//!
//! Arrival is at the first leader that gave the request a [`Place`]. Coordinators all repeat their calls as soon as they hear
//! of a new one, which hands nothing on for a moment, so that the quickest is not served first.

use super::pace::Pace;
use super::prelocks::{Prelock, Prelocks};
use crate::table::Blob;
use crate::table::budget::Shares;
use leasehold_machine::contract::{Caller, ReplyTo};
use leasehold_proto::*;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// What a waiter counts for in the budget. It is more than one takes, which keeps their number down.
const WAITER_BYTES: usize = 4 << 10;
/// What a queue takes, beside its key.
const QUEUE_BYTES: usize = 1 << 10;

/// Each line is looked at this often. Most waits that last are behind a payment, and a search is several messages.
pub(super) const REVIEW_MS: u64 = 500;
/// A review repeats this many searches at most, and none that is younger than this.
const REPEATS: usize = 256;
const YOUNG_MS: u64 = 100;
/// It looks this far along a line for a waiter that holds something.
const LOOK_ALONG: usize = 1_024;

/// How often a waiter gives way. journal/waiting-lines.md compares other numbers.
const MOST_PASSES: u8 = 3;
/// It does not if its lines are longer than this together, since everybody in them has to be tried.
const MOST_PASSERS: usize = 4_096;

/// A new leader lets lines form again for this long after the first waiter is back, if that is back within the second time.
const FORMING_MS: u64 = 50;
const RETURN_MS: u64 = 1_000;

/// A place, and the number of the request's arrival here. No two are the same, whatever places are claimed.
type Turn = (Place, u64);

/// What a request counts for while it waits.
pub fn memory(request: &Lock) -> usize {
    WAITER_BYTES + request.keys.iter().map(|(key, expect)| QUEUE_BYTES + key.len() + expect.bytes()).sum::<usize>()
}

/// Why a request does not want its key number `index` once the row has this value and version.
pub fn objection(lock: &Lock, index: usize, value: Option<&[u8]>, version: Timestamp) -> Option<Response> {
    let (key, expect) = &lock.keys[index];
    if !expect.allows(value) || !expect.allows_version(version) {
        Some(Response::Unexpected { key: key.clone() })
    } else if version > lock.start_ts && (lock.is_pinned() && expect.share().is_none() || expect.outdates(value)) {
        Some(Response::Conflict { key: key.clone() })
    } else {
        None
    }
}

pub struct Waiter {
    /// With its start timestamp filled in, at the primary.
    pub request: Lock,
    pub reply: ReplyTo,
    /// As in its [call](super::Call).
    pub restores: bool,
    pub since: LeaseTime,
    /// The length of its longest queue when it joined.
    pub ahead: u32,
    /// When a search last set out from it.
    changed: LeaseTime,
    is_search_due: bool,
    /// How many offers had been made when it was last tried. A try looks at all its keys, so it answers them all.
    tried_after: u64,
    /// How often it has given way.
    passes: u8,
    place: Turn,
}

impl Waiter {
    pub fn holding(&self) -> Holding {
        if let Wait::InLine { holding, .. } = self.request.wait { holding } else { Holding::Nothing }
    }
}

#[derive(Default)]
pub struct Queue {
    places: BTreeMap<Turn, TxnId>,
    /// Those that a write to the row may turn away, each with the key's position in its request.
    picky: BTreeMap<Turn, (TxnId, usize)>,
    weak: BTreeSet<Turn>,
    sharers: BTreeSet<Turn>,
    kept: bool,
    pace: Pace,
    /// The place after that of the waiter whose search was last repeated.
    next_repeat: Turn,
}

impl Queue {
    pub fn waiters(&self) -> impl ExactSizeIterator<Item = TxnId> {
        self.places.values().copied()
    }

    pub fn weak_waiters(&self) -> impl Iterator<Item = TxnId> {
        self.weak.iter().map(|place| self.places[place])
    }

    pub fn has_sharers(&self) -> bool {
        !self.sharers.is_empty()
    }

    /// Whether anybody waits for an ordinary lock.
    pub fn has_lockers(&self) -> bool {
        self.places.len() > self.weak.len() + self.sharers.len()
    }

    /// The first who waits for more than a prelock.
    fn first_in_earnest(&self) -> Option<(Turn, TxnId)> {
        let places = self.places.iter().take_while(|_| self.places.len() > self.weak.len());
        places.map(|(&place, &txn)| (place, txn)).find(|(place, _)| !self.weak.contains(place))
    }

    /// Whether a newcomer may reach its head in time. One write to the row can turn all the picky away.
    pub fn may_clear(&self, within_ms: u32) -> bool {
        self.pace.may_clear(self.places.len() - self.picky.len(), within_ms)
    }
}

#[derive(Default)]
pub struct WaitQueues {
    waiters: FxHashMap<TxnId, Waiter>,
    /// Those that are attempts, by their runs.
    attempts: BTreeSet<(u64, TxnId)>,
    queues: FxHashMap<Key, Queue>,
    prelocks: Prelocks,
    term: u64,
    arrivals: u64,
    /// Nothing is handed on before this, once an earlier leader's waiter has come back.
    formed_at: LeaseTime,
    is_forming: bool,
    /// Those that joined meanwhile with nobody in their way, were deferred or may pass. No release will bring their turn.
    unblocked: BTreeMap<Turn, TxnId>,
    /// Those whose turn has come, and who keep it until a large commit has been cleared or a debt paid.
    deferred: BTreeMap<Turn, TxnId>,
    memory: Shares,
    /// Kept keys whose head has not been tried since it became the head.
    offers: VecDeque<Blob>,
    past_offers: u64,
    /// Waiters that may have closed a cycle.
    changed: VecDeque<TxnId>,
    next_review: LeaseTime,
}

impl WaitQueues {
    pub fn new(term: u64, now: LeaseTime) -> WaitQueues {
        WaitQueues { term, formed_at: now + RETURN_MS, ..WaitQueues::default() }
    }

    /// Whether it stood in an earlier leader's line, and that is still forming again.
    fn is_early_back(&self, request: &Lock, now: LeaseTime) -> bool {
        now < self.formed_at && request.place().is_some_and(|place| place.term < self.term)
    }

    /// Whether it must stand in line even for free rows, since others who were ahead of it are coming back.
    pub fn lets_line_form(&self, request: &Lock, now: LeaseTime) -> bool {
        let has_line = || request.keys.iter().any(|(key, _)| self.queues.contains_key(key));
        self.is_early_back(request, now) || (self.is_forming && now < self.formed_at && has_line())
    }

    /// Nobody is in its way, so no release will bring its turn.
    pub fn try_in_turn(&mut self, txn: TxnId) {
        self.unblocked.insert(self.waiters[&txn].place, txn);
    }

    pub fn defer(&mut self, txn: TxnId) {
        self.deferred.insert(self.waiters[&txn].place, txn);
    }

    pub fn deferred(&self) -> impl Iterator<Item = Caller> {
        self.deferred.values().filter_map(|&txn| Some(self.waiter(txn)?.reply.caller))
    }

    pub fn retry_deferred(&mut self) {
        self.unblocked.append(&mut self.deferred);
    }

    /// Where the request stands, or would if it joined now.
    pub fn place_of(&self, request: &Lock) -> Place {
        match self.waiter(request.txn.id) {
            Some(waiter) => waiter.place.0,
            None => request.place().map_or(self.last_place(), |place| place.min(self.last_place())),
        }
    }

    fn last_place(&self) -> Place {
        Place { term: self.term, number: self.arrivals }
    }

    pub fn waiting(&self) -> usize {
        self.waiters.len()
    }

    pub fn memory(&self) -> &Shares {
        &self.memory
    }

    pub fn waiters(&self) -> impl Iterator<Item = &Waiter> {
        self.waiters.values()
    }

    pub fn waiter(&self, txn: TxnId) -> Option<&Waiter> {
        self.waiters.get(&txn)
    }

    pub fn queues(&self) -> impl Iterator<Item = (&Key, &Queue)> {
        self.queues.iter()
    }

    pub fn queue(&self, key: &[u8]) -> Option<&Queue> {
        self.queues.get(key)
    }

    pub fn attempts_of(&self, run: u64) -> impl Iterator<Item = &Waiter> {
        let attempts = self.attempts.range((run, TxnId { coordinator: 0, number: 0 })..);
        attempts.take_while(move |(of, _)| *of == run).filter_map(|&(_, txn)| self.waiter(txn))
    }

    pub fn kept_for(&self, key: &[u8]) -> Option<TxnId> {
        self.queue(key).filter(|queue| queue.kept)?.waiters().next()
    }

    /// The waiter whom a new share in the counter must not overtake.
    pub fn kept_from_sharers(&self, key: &[u8]) -> Option<TxnId> {
        let queue = self.queue(key).filter(|queue| queue.kept || self.prelocks.get(key).is_some())?;
        queue.first_in_earnest().map(|(_, txn)| txn)
    }

    pub fn prelocks(&self) -> &Prelocks {
        &self.prelocks
    }

    pub fn prelock(&mut self, key: &[u8], prelock: Prelock) {
        self.taken(key);
        self.prelocks.insert(key, prelock, &mut self.memory);
        self.let_sharer_pass(key);
    }

    /// Returns who had it.
    pub fn end_prelock(&mut self, key: &[u8]) -> Option<TxnId> {
        let prelock = self.prelocks.remove(key, &mut self.memory)?;
        self.released(key);
        Some(prelock.txn)
    }

    /// No offer reaches one who has only prelocks ahead.
    fn let_sharer_pass(&mut self, key: &[u8]) {
        let Some(queue) = self.queues.get(key).filter(|queue| !queue.sharers.is_empty()) else { return };
        if !queue.weak.is_empty() || self.prelocks.get(key).is_some() {
            self.unblocked.extend(queue.first_in_earnest().filter(|(place, _)| queue.sharers.contains(place)));
        }
    }

    /// The transaction must not be waiting already.
    pub fn join(&mut self, request: Lock, reply: ReplyTo, restores: bool, since: LeaseTime) {
        if !self.is_forming && self.is_early_back(&request, since) {
            (self.formed_at, self.is_forming) = (since + FORMING_MS, true);
        }
        self.join_at(self.place_of(&request), request, reply, restores, since);
    }

    fn join_at(&mut self, place: Place, request: Lock, reply: ReplyTo, restores: bool, since: LeaseTime) {
        self.arrivals += 1;
        let (place, txn) = ((place, self.arrivals), request.txn.id);
        let (mut ahead, is_weak) = (0, request.is_weak());
        for (index, (key, expect)) in request.keys.iter().enumerate() {
            let queue = self.queues.entry(key.clone()).or_default();
            ahead = ahead.max(queue.places.len() as u32);
            queue.places.insert(place, txn);
            queue.weak.extend(is_weak.then_some(place));
            queue.sharers.extend(expect.share().map(|_| place));
            if queue.kept && queue.waiters().next() == Some(txn) {
                self.offers.push_back(Blob::from(&key[..]));
            }
            if request.is_pinned() || !expect.is_any() {
                queue.picky.insert(place, (txn, index));
            }
        }
        self.memory.change(txn, 0, memory(&request));
        self.attempts.extend(request.terms.attempt.map(|attempt| (attempt.random, txn)));
        let (changed, is_search_due, tried_after, passes) = (since, false, 0, 0);
        let waiter =
            Waiter { request, reply, restores, since, ahead, changed, is_search_due, tried_after, passes, place };
        self.waiters.insert(txn, waiter);
        self.note_change(txn);
    }

    /// Swaps a waiting request for one with the same keys, which keeps its place.
    pub fn replace(&mut self, request: Lock, reply: ReplyTo) {
        let txn = request.txn.id;
        let Some(waiter) = self.waiters.get_mut(&txn) else { return };
        let is_new = request.seq > waiter.request.seq;
        (waiter.request, waiter.reply) = (request, reply);
        if is_new {
            self.note_change(txn);
        }
    }

    pub fn leave(&mut self, txn: TxnId) -> Option<Waiter> {
        let waiter = self.waiters.remove(&txn)?;
        self.memory.change(txn, memory(&waiter.request), 0);
        waiter.request.terms.attempt.into_iter().for_each(|attempt| _ = self.attempts.remove(&(attempt.random, txn)));
        for (key, _) in &waiter.request.keys {
            let Some(queue) = self.queues.get_mut(key) else { continue };
            let was_head = queue.waiters().next() == Some(txn);
            queue.places.remove(&waiter.place);
            queue.picky.remove(&waiter.place);
            queue.weak.remove(&waiter.place);
            queue.sharers.remove(&waiter.place);
            queue.pace.departed();
            if queue.places.is_empty() {
                self.queues.remove(key);
            } else if queue.kept && was_head {
                self.offers.push_back(Blob::from(&key[..]));
            }
            self.let_sharer_pass(key);
        }
        Some(waiter)
    }

    /// Takes out those who wait for a key that has `moved`. Nothing is handed on while they return for their other keys.
    pub fn leave_to_return(&mut self, now: LeaseTime, moved: impl Fn(&Key) -> bool) -> Vec<Waiter> {
        let leaving = self.waiters().filter(|waiter| waiter.request.keys.iter().any(|(key, _)| moved(key)));
        let mut leaving = Vec::from_iter(leaving.map(|waiter| (waiter.place, waiter.request.txn.id)));
        leaving.sort_unstable();
        let left = Vec::from_iter(leaving.into_iter().filter_map(|(_, txn)| self.leave(txn)));
        if left.iter().flat_map(|waiter| &waiter.request.keys).any(|(key, _)| !moved(key)) {
            (self.formed_at, self.is_forming) = (now + FORMING_MS, true);
        }
        left
    }

    pub fn send_to_back(&mut self, txn: TxnId) {
        if let Some(Waiter { request, reply, restores, since, .. }) = self.leave(txn) {
            self.join_at(self.last_place(), request, reply, restores, since);
        }
    }

    /// Nobody is left to hear of a grant. A live coordinator connects again and rejoins.
    pub fn leave_all(&mut self, caller: Caller) {
        let gone: Vec<_> = self.waiters().filter(|w| w.reply.caller == caller).map(|w| w.request.txn.id).collect();
        gone.into_iter().for_each(|txn| _ = self.leave(txn));
    }

    /// Takes out every waiter that does not want the row as it now is, and returns their answers. It looks at `most` of those that may not.
    pub fn turn_away(
        &mut self,
        key: &[u8],
        value: Option<&[u8]>,
        version: Timestamp,
        most: usize,
    ) -> Vec<(ReplyTo, Response)> {
        let picky = self.queue(key).into_iter().flat_map(|queue| queue.picky.values()).take(most);
        let refuse = |&(txn, index)| Some((txn, objection(&self.waiter(txn)?.request, index, value, version)?));
        let refused: Vec<_> = picky.filter_map(refuse).collect();
        refused.into_iter().filter_map(|(txn, refusal)| Some((self.leave(txn)?.reply, refusal))).collect()
    }

    pub fn released(&mut self, key: &[u8]) {
        if let Some(queue) = self.queues.get_mut(key) {
            queue.kept = true;
            self.offers.push_back(key.into());
            self.let_sharer_pass(key);
        }
    }

    /// New shares must not overtake whoever waits to lock a counter, or it could wait for ever.
    pub fn keep(&mut self, key: &[u8]) {
        if self.kept_for(key).is_none() {
            self.released(key);
        }
    }

    /// Stops keeping its rows for a waiter that cannot use them yet. Returns everybody in their lines.
    pub fn give_way(&mut self, txn: TxnId, is_row: impl Fn(&Key) -> bool) -> Vec<TxnId> {
        let Some(waiter) = self.waiter(txn).filter(|it| it.passes < MOST_PASSES) else { return Vec::new() };
        let keys = waiter.request.keys.iter().map(|(key, _)| key);
        let kept = Vec::from_iter(keys.filter(|key| self.kept_for(key) == Some(txn) && is_row(key)).cloned());
        if !(1..=MOST_PASSERS).contains(&kept.iter().map(|key| self.queues[key].places.len()).sum()) {
            return Vec::new();
        }
        self.waiters.entry(txn).and_modify(|waiter| waiter.passes += 1);
        let mut in_line = Vec::new();
        for key in &kept {
            let queue = self.queues.get_mut(key).expect("it is kept");
            queue.kept = false;
            in_line.extend(queue.waiters());
        }
        in_line.sort_unstable();
        in_line.dedup();
        in_line
    }

    /// A lock replaces its holder's prelock.
    pub fn taken(&mut self, key: &[u8]) {
        if !self.prelocks.is_empty() {
            self.prelocks.remove(key, &mut self.memory);
        }
        if let Some(queue) = self.queues.get_mut(key) {
            queue.kept = false;
            queue.pace.handed_off();
        }
    }

    fn note_change(&mut self, txn: TxnId) {
        if self.waiters.get_mut(&txn).is_some_and(|waiter| !std::mem::replace(&mut waiter.is_search_due, true)) {
            self.changed.push_back(txn);
        }
    }

    /// Samples each line's pace. Returns the waiters whose searches to repeat, in case a message was lost: for each line
    /// the next in turn that holds something, and its head. So a long line costs no more than a short one.
    pub fn review(&mut self, now: LeaseTime) -> Vec<TxnId> {
        if now < self.next_review {
            return Vec::new();
        }
        self.next_review = now + REVIEW_MS;
        let mut due = Vec::new();
        for queue in self.queues.values_mut() {
            queue.pace.sample(now);
            let in_turn = queue.places.range(queue.next_repeat..).chain(queue.places.range(..queue.next_repeat));
            let mut holder = None;
            for (&place, txn) in in_turn.take(LOOK_ALONG) {
                queue.next_repeat = (place.0, place.1 + 1);
                if self.waiters[txn].holding() != Holding::Nothing {
                    holder = Some(*txn);
                    break;
                }
            }
            let head = queue.waiters().next().filter(|_| queue.kept || holder.is_none());
            due.extend(holder.into_iter().chain(head).map(|txn| (self.waiters[&txn].changed, txn)));
        }
        due.retain(|&(changed, _)| now >= changed + YOUNG_MS);
        due.sort_unstable();
        due.dedup();
        due.truncate(REPEATS);
        due.iter().for_each(|(_, txn)| _ = self.waiters.entry(*txn).and_modify(|waiter| waiter.changed = now));
        due.into_iter().map(|(_, txn)| txn).collect()
    }

    pub fn note_all_of(&mut self, primary: GroupId) {
        let txns = self.waiters.values().map(|waiter| waiter.request.txn);
        Vec::from_iter(txns.filter(|txn| txn.primary == primary)).into_iter().for_each(|txn| self.note_change(txn.id));
    }

    pub fn next_changed(&mut self, now: LeaseTime) -> Option<TxnId> {
        let txn = self.changed.pop_front()?;
        self.waiters.entry(txn).and_modify(|waiter| (waiter.changed, waiter.is_search_due) = (now, false));
        Some(txn)
    }

    /// The next waiter that may be able to take its keys.
    pub fn next_candidate(&mut self, now: LeaseTime) -> Option<TxnId> {
        if self.is_forming && now < self.formed_at {
            return None;
        }
        while let Some(key) = self.offers.pop_front() {
            self.past_offers += 1;
            if let Some(head) = self.kept_for(&key)
                && let Some(waiter) = self.waiters.get_mut(&head).filter(|it| it.tried_after < self.past_offers)
            {
                waiter.tried_after = self.past_offers + self.offers.len() as u64;
                self.note_change(head);
                return Some(head);
            }
        }
        let txn = std::iter::from_fn(|| self.unblocked.pop_first())
            .map(|(_, txn)| txn)
            .find(|txn| self.waiters.contains_key(txn))?;
        self.note_change(txn);
        Some(txn)
    }
}
