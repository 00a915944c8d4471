//! The one question that a shard asks another about a transaction, and its answer.
//!
//! Invariant: a transaction's primary is being asked for its verdict by the time that its lease can have run out.
//!
//! A *guest* is another primary's transaction that holds or waits here. Its coordinator usually brings the verdict, and
//! until then names it in its heartbeats. So the primary is asked only
//!
//! - for the verdict, when the guest is in somebody's way, has been detached, or has not been named for most of a lease;
//! - for a promise to commit above a read that has met the guest's intent or implicit prepare.
//!
//! The primary answers at once, with the time that the lease has left, and again when it has the verdict. A question is
//! repeated only if it was not answered, if that time is nearly up, or if the primary has a new leader. Neither a name nor
//! an answer is believed for longer than [`Guest::trust_ms`].
//!
//! An answer that is late is not lost. While [the last question is still in line](Context::lagging) at either node, a repeat or
//! a courier would only lengthen that line, and with hundreds of shards asking it would never end.
//!
//! Nearly all guests leave before anything need be asked. So one that enters is only listed, and gets its [`Guest`] and its
//! timer if it is still here when the first question may be due.
//!
//! A hold may be here for a day, among a million others. Its primary says when it ends, so any further question only makes up
//! for a lost verdict, and whoever wants its rows has that asked at once. Those questions [share a budget](HOLD_MS).
//! Nobody need want the rows of one that [publishes](Publishing), so it is asked about as often as the budget allows, down to a
//! handoff's pace. The last question, a second before its end, is outside the budget for every hold.
//! When many end together, [their questions wait](Urgency) for all others, and their primary may put them off.
//!
//! Two shards can be cut apart while each keeps a majority. So if a question goes unanswered, the shard's callers
//! [relay it](super::errands) too, first of all those that wait for the guest's rows or its promise.
//!
//! A primary asks too: a commit that leaves it with [values](super::table::carried) for another shard sets a timer, and one
//! question then covers all such commits. That shard is asked again only while values are left.

use super::errands::{Errands, Reason};
use super::table::carried::Carried;
use super::table::effect::Prepared;
use super::table::state::State;
use super::table::sweep::Sweep;
use super::table::{LOCK_BYTES, LockTable, TxnState};
use super::waits::graph::Graph;
use super::waits::parked::Parked;
use leasehold_machine::contract::{Caller, Context, GroupMessage, Output, Route};
use leasehold_machine::inquiry::{Need, Question, Status};
use leasehold_machine::prefetch::BATCH;
use leasehold_proto::format::New;
use leasehold_proto::*;
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

/// How long a verdict is given to come by itself: for whoever wants a guest's rows, and for a reader of its intents.
const PATIENCE_MS: u64 = 50;
const READERS_PATIENCE_MS: u64 = 10;
/// A question about a verdict is repeated after this long. Those that are in no hurry go together, as often.
pub const REPEAT_MS: u64 = 500;
const REPEAT_PROMISE_MS: u64 = 100;
/// A question is repeated after this long even if it seems to be still in line.
const MOST_LAG_MS: u64 = 4_000;
/// For what is in no hurry, or makes up for a lost answer.
const SLOW_MS: u64 = 5_000;
/// Holds that are in nobody's way are asked about no more often than one in this time, on average.
const HOLD_MS: u64 = 2;
/// A counter that refuses somebody has so many of its shares looked at in a tick.
const SHARES_AT_ONCE: usize = 64;
/// A new leader asks when its holds end at this pace, so that a question about a lease need not queue behind them all.
const INHERITED_HOLDS_PER_MS: u64 = 100;
/// About the most transactions in one message.
const AT_ONCE: usize = 4_096;
/// The guests that are asked about in one step. Each may cost its primary a lookup and a rollback.
const GUESTS_AT_ONCE: usize = 256;
/// With more carried values than this, a primary does not wait long to drop them. Every checkpoint writes them.
const CARRIED_BYTES: usize = 2 << 20;
/// Where it has more nodes than this to ask, it keeps as many more for as much longer, and so sends no more questions.
const DELIVERIES_IN_ROUND: usize = 64;

/// A listing takes a courier's word that a guest is open for this long.
const BROUGHT_MS: u64 = 1_500;

const NEVER: LeaseTime = LeaseTime::MAX;

/// Whether rows on this shard follow a guest's verdict.
#[derive(Clone, Copy, PartialEq)]
pub enum Publishing {
    No,
    Hold,
    /// A resumer that is detaching, whose verdict is as wanted as a rival's.
    Change,
}

impl Publishing {
    pub fn of(state: &State, holder: &TxnState) -> Publishing {
        match state.published_with(holder).next() {
            None => Publishing::No,
            Some(_) => state.holds.hold_of(holder.txn.id).map_or(Publishing::Hold, |_| Publishing::Change),
        }
    }
}

/// Due questions are asked in this order.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Urgency {
    Prompt,
    /// About a hold that nobody wants.
    Hold,
}

struct Guest {
    txn: Txn,
    /// The end of its first lease has been taken into account.
    is_watched: bool,
    /// Of its latest detach, if it is a hold.
    ttl_ms: Option<u32>,
    /// When this leader learnt of that.
    prepared_at: LeaseTime,
    /// When it is expected to end.
    ends_at: LeaseTime,
    publishes: bool,
    is_wanted: bool,
    /// When it was last found in somebody's way.
    wanted_at: LeaseTime,
    /// The last coordinator that found it in its way.
    wanted_by: Option<Caller>,
    /// When to look again who waits for its promise.
    list_readers_at: LeaseTime,
    is_unanswered: bool,
    /// The last question about its verdict was also given to callers.
    is_relayed: bool,
    /// When a courier last brought an answer about it.
    brought_at: Option<LeaseTime>,
    /// When to ask for the verdict, and how. The route is `None` before the first question, and `Leader` after an answer.
    ask_at: LeaseTime,
    route: Option<Route>,
    /// When the primary's present leader was last asked for it.
    asked_at: Option<LeaseTime>,
    promise: Promise,
    /// That of its entry among the timers. Any other is stale.
    timer: LeaseTime,
    urgency: Urgency,
}

struct Promise {
    ask_at: LeaseTime,
    /// The highest read that waits for it.
    above: Timestamp,
    /// The highest that the primary's present leader has been asked for.
    asked: Timestamp,
    /// From then on it is asked for in every way.
    overdue: LeaseTime,
}

impl Promise {
    fn is_lost(&self, now: LeaseTime) -> bool {
        self.ask_at != NEVER && now >= self.overdue.saturating_add(REPEAT_MS)
    }
}

impl Guest {
    fn new(txn: Txn) -> Guest {
        let promise = Promise { ask_at: NEVER, above: Timestamp::NONE, asked: Timestamp::NONE, overdue: NEVER };
        Guest {
            txn,
            is_watched: false,
            ttl_ms: None,
            prepared_at: 0,
            ends_at: 0,
            publishes: false,
            is_wanted: false,
            wanted_at: 0,
            wanted_by: None,
            list_readers_at: 0,
            is_unanswered: false,
            is_relayed: false,
            brought_at: None,
            ask_at: NEVER,
            route: None,
            asked_at: None,
            promise,
            timer: NEVER,
            urgency: Urgency::Prompt,
        }
    }

    /// For how long any word that it lives is believed. The word may be from before a detach, which can shorten a lease.
    /// And a verdict may be lost on its way: somebody may be waiting for it, and no coordinator misses a hold's.
    /// One that has outlived its ttl has been extended, and in a crowd it is then believed for as long again.
    fn trust_ms(&self, now: LeaseTime, guests: usize) -> u64 {
        let age = now.saturating_sub(self.prepared_at);
        let shortest = if self.publishes { 4 * REPEAT_MS } else { 2 * SLOW_MS };
        match (self.ttl_ms.map(u64::from), self.is_wanted) {
            (Some(ttl_ms), true) => ttl_ms.min(4 * REPEAT_MS),
            (Some(ttl_ms), false) => ttl_ms.min(shortest).max(round_ms(guests).min(ttl_ms.max(age))),
            (None, true) => SLOW_MS,
            (None, false) => NEVER,
        }
    }

    fn urgency(&self) -> Urgency {
        let is_prompt = self.ttl_ms.is_none() || self.is_wanted || self.promise.ask_at != NEVER;
        if is_prompt { Urgency::Prompt } else { Urgency::Hold }
    }

    /// It is a hold, and its primary has said that it lasts.
    fn is_idle_hold(&self) -> bool {
        self.ttl_ms.is_some() && !self.is_wanted && self.route == Some(Route::Leader)
    }

    /// Those that stand in line for its rows.
    fn waiters<'a>(&self, graph: Graph<'a>) -> impl Iterator<Item = TxnId> + use<'a> {
        let keys = graph.state.table.get(self.txn.id).into_iter().flat_map(|holder| {
            holder.locks.from(0).map(|(_, lock)| &lock.key[..]).chain(holder.counters.iter().map(|key| &key[..]))
        });
        let keys = keys.chain(graph.queues.prelocks().of(self.txn.id).map(|key| &key[..]));
        keys.filter_map(move |key| graph.queues.queue(key)).flat_map(|queue| queue.waiters())
    }

    /// A buyer who has tried a hold's seat once must not have it asked about every second for a day.
    fn forget_old_rivals(&mut self, now: LeaseTime, graph: Graph) {
        let is_hold = self.ttl_ms.is_some() && graph.state.holds.hold_of(self.txn.id).is_none();
        let is_old = now > self.wanted_at + SLOW_MS && self.route == Some(Route::Leader);
        if self.is_wanted && is_hold && is_old && self.waiters(graph).next().is_none() {
            (self.is_wanted, self.wanted_by) = (false, None);
        }
    }

    /// The coordinators that it is in the way of.
    fn rivals<'a>(&self, graph: Graph<'a>) -> impl Iterator<Item = Caller> + use<'a> {
        self.waiters(graph).filter_map(move |txn| Some(graph.queues.waiter(txn)?.reply.caller)).chain(self.wanted_by)
    }

    /// Whether callers are being asked about it.
    fn is_cut_off(&self, now: LeaseTime) -> bool {
        self.is_relayed && self.needs_courier(now) || self.promise.is_lost(now)
    }

    fn needs_courier(&self, now: LeaseTime) -> bool {
        self.is_unanswered && self.ask_at <= now + REPEAT_MS || self.promise.is_lost(now)
    }

    fn is_question_in_line(&self, now: LeaseTime, lagging: &[GroupId]) -> bool {
        self.is_in_line(self.asked_at.filter(|_| self.is_unanswered), now, lagging)
    }

    fn is_promise_in_line(&self, now: LeaseTime, lagging: &[GroupId]) -> bool {
        let Promise { ask_at, asked, overdue, .. } = self.promise;
        self.is_in_line((ask_at != NEVER && asked != Timestamp::NONE).then_some(overdue), now, lagging)
    }

    fn is_in_line(&self, since: Option<LeaseTime>, now: LeaseTime, lagging: &[GroupId]) -> bool {
        since.is_some_and(|at| now < at.saturating_add(MOST_LAG_MS)) && lagging.binary_search(&self.txn.primary).is_ok()
    }

    /// Takes word, as of `then`, that its lease lasts until `end`. Nothing else puts a question off. Returns whether this has.
    fn lives(&mut self, then: LeaseTime, end: LeaseTime, guests: usize) -> bool {
        let (before, end) = (self.ask_at, end.min(then.saturating_add(self.trust_ms(then, guests))));
        self.ask_at = ahead_of(end).max(before);
        self.ask_at > before
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    /// With its primary first, so that a step makes few messages.
    Guest(GroupId, TxnId),
    Deliveries(GroupId),
}

type Asks = BTreeMap<(GroupId, Route), Vec<(TxnId, Need)>>;

/// How long it takes to ask about each of so many guests, within the budget for holds.
fn round_ms(guests: usize) -> u64 {
    guests as u64 * HOLD_MS
}

/// Early enough for a second question, to every replica, before a lease ends then.
fn ahead_of(end: LeaseTime) -> LeaseTime {
    end.saturating_sub(2 * REPEAT_MS).next_multiple_of(REPEAT_MS)
}

/// What a shard's leader asks of others.
#[derive(Default)]
pub struct Questions {
    shard: GroupId,
    /// Boxed, since the map moves them all when it grows, and a child may inherit hundreds of thousands.
    guests: FxHashMap<TxnId, Box<Guest>>,
    /// By [`Urgency`].
    timers: [BinaryHeap<Reverse<(LeaseTime, Timer)>>; 2],
    /// Those that have entered, by when to look whether they are still here.
    entered: BTreeMap<LeaseTime, Vec<TxnId>>,
    /// Finds the guests of earlier terms.
    inherited: Sweep,
    /// Those of them that publish wait only for each other.
    inherited_publishers: u64,
    /// Counters that have refused somebody since the last tick, and whom last.
    short: BTreeMap<Key, Option<Caller>>,
    /// For those that have many shares, the last that was looked at.
    last_debtors: BTreeMap<Key, TxnId>,
    pub errands: Errands,
    /// For each shard, when to ask it about deliveries. Any other of its timers is stale.
    deliveries: Vec<LeaseTime>,
    /// The rounds that it takes to ask them all.
    rounds: usize,
}

impl Questions {
    pub fn new(cx: &Context, shard: GroupId) -> Questions {
        let mut questions = Questions { shard, ..Questions::default() };
        questions.follow_map(cx);
        questions.inherited.begin();
        questions
    }

    /// It may have values for any shard that is new to it.
    pub fn follow_map(&mut self, cx: &Context) {
        self.list_shards(cx.now, cx.map);
    }

    fn list_shards(&mut self, now: LeaseTime, map: &ClusterMap) {
        self.rounds = map.shards.len().min(map.nodes.len()).div_ceil(DELIVERIES_IN_ROUND);
        let new = self.deliveries.len()..map.shards.len();
        self.deliveries.extend(new.clone().map(|_| NEVER));
        new.for_each(|to| self.carries(now, to as GroupId, 0));
    }

    /// Changes a guest, and sees to its timer. None is far off, so those of guests that have left do not pile up.
    fn edit(&mut self, now: LeaseTime, txn: Txn, edit: impl FnOnce(&mut Guest)) {
        if txn.primary != self.shard {
            let round_ms = round_ms(self.guests.len());
            let guest = self.guests.entry(txn.id).or_insert_with(|| Guest::new(txn).into());
            edit(guest);
            let latest = now + if guest.is_idle_hold() { round_ms.max(SLOW_MS) } else { SLOW_MS };
            let next = guest.ask_at.min(guest.promise.ask_at).min(latest);
            if next < guest.timer || guest.urgency() < guest.urgency {
                (guest.timer, guest.urgency) = (next, guest.urgency());
                self.timers[guest.urgency as usize].push(Reverse((next, Timer::Guest(txn.primary, txn.id))));
            }
        }
    }

    /// The transaction is about to enter the table.
    pub fn enters(&mut self, now: LeaseTime, txn: Txn) {
        let end = now + u64::from(txn.lease_ms);
        if let Some(waiter) = self.guests.get_mut(&txn.id) {
            waiter.is_watched = true;
            self.may_end(now, txn, Some(end));
        } else {
            self.entered.entry(ahead_of(end.min(now + SLOW_MS))).or_default().push(txn.id);
        }
    }

    /// Sees to the first question about a guest that is in the table.
    pub fn watch(&mut self, now: LeaseTime, holder: &TxnState) {
        if holder.awaits_verdict() && self.guests.get(&holder.txn.id).is_none_or(|guest| !guest.is_watched) {
            self.may_end(now, holder.txn, Some(holder.since + u64::from(holder.txn.lease_ms)));
            self.edit(now, holder.txn, |guest| guest.is_watched = true);
        }
    }

    fn watch_those_that_stay(&mut self, now: LeaseTime, table: &LockTable) {
        let Some(mut due) = self.entered.first_entry().filter(|due| *due.key() <= now) else { return };
        let txns = match due.get().len().saturating_sub(AT_ONCE) {
            0 => due.remove(),
            left => due.get_mut().split_off(left),
        };
        for batch in txns.chunks(BATCH) {
            table.prefetch(batch.iter().copied());
            batch.iter().filter_map(|&txn| table.get(txn)).for_each(|holder| self.watch(now, holder));
        }
    }

    /// The transaction holds or waits here, and may end then. `None` if that could be at any time.
    pub fn may_end(&mut self, now: LeaseTime, txn: Txn, end: Option<LeaseTime>) {
        let due = ahead_of(end.unwrap_or(now + 3 * REPEAT_MS));
        self.edit(now, txn, |guest| guest.ask_at = guest.ask_at.min(due));
    }

    /// It is being detached for so long. Nobody will name it any more, so its primary is asked soon.
    pub fn prepared(&mut self, now: LeaseTime, txn: Txn, ttl_ms: u32, publishing: Publishing) {
        self.note_prepared(now, txn, ttl_ms, publishing);
        self.may_end(now, txn, Some(now + u64::from(ttl_ms.min(1_000))));
    }

    fn note_prepared(&mut self, now: LeaseTime, txn: Txn, ttl_ms: u32, publishing: Publishing) {
        self.edit(now, txn, |guest| {
            (guest.ttl_ms, guest.prepared_at, guest.publishes) = (Some(ttl_ms), now, publishing != Publishing::No);
            guest.ends_at = now + u64::from(ttl_ms);
        });
        if publishing == Publishing::Change {
            self.wanted(now, txn, None);
        }
    }

    /// Its coordinator has named it. `from` says from when a lease of that length counts. Returns whether it is a guest.
    pub fn named(&mut self, txn: TxnId, from: impl FnOnce(u32) -> LeaseTime) -> bool {
        let guests = self.guests.len();
        let Some(guest) = self.guests.get_mut(&txn) else { return false };
        // Whoever wants its rows needs the primary to know that.
        if !guest.is_wanted || guest.route == Some(Route::Leader) {
            let from = from(guest.txn.lease_ms);
            guest.lives(from, from + u64::from(guest.txn.lease_ms), guests);
        }
        true
    }

    /// It is in somebody's way.
    pub fn wanted(&mut self, now: LeaseTime, txn: Txn, by: Option<Caller>) {
        self.edit(now, txn, |guest| {
            (guest.wanted_by, guest.wanted_at) = (by.or(guest.wanted_by), now);
            if !std::mem::replace(&mut guest.is_wanted, true) {
                (guest.ask_at, guest.route) = (guest.ask_at.min(now + PATIENCE_MS), None);
            }
        });
    }

    /// So are those who have reserved part of this counter, from the next [`Questions::want_debtors`] on.
    pub fn short_of(&mut self, counter: &Key, by: Option<Caller>) {
        self.short.insert(counter.clone(), by);
    }

    /// Returns those that it has looked at. Every guest is asked about by the end of its lease anyway. So a crowd is taken
    /// in turns, and without the holds that are known to last.
    pub fn want_debtors(&mut self, now: LeaseTime, state: &State) -> Vec<TxnId> {
        let mut debtors = Vec::new();
        for (key, by) in std::mem::take(&mut self.short) {
            let Some(counter) = state.counters.get(&key) else { continue };
            let is_crowded = counter.shares().len() > SHARES_AT_ONCE;
            let last = self.last_debtors.remove(&key).filter(|_| is_crowded);
            let shares = Vec::from_iter(counter.shares_after(last).take(SHARES_AT_ONCE));
            self.last_debtors.extend(shares.get(SHARES_AT_ONCE - 1).map(|&(&last, _)| (key, last)));
            for (&txn, _) in shares.into_iter().filter(|(_, share)| share.debit() > 0) {
                let hold = self.guests.get(&txn).filter(|guest| is_crowded && guest.ttl_ms.is_some());
                if hold.is_none_or(|hold| hold.ends_at < now + SLOW_MS) {
                    state.table.get(txn).into_iter().for_each(|holder| self.wanted(now, holder.txn, by));
                    debtors.push(txn);
                }
            }
        }
        self.last_debtors.retain(|key, _| state.counters.get(key).is_some());
        debtors
    }

    /// Something waits until the holder cannot commit at or below `at` unseen.
    pub fn need_promise(&mut self, now: LeaseTime, holder: &TxnState, at: Timestamp) {
        // An intent's verdict is about to come. An implicit prepare's may be a whole payment away.
        let due = now + if holder.min_commit == Timestamp::NONE { 0 } else { READERS_PATIENCE_MS };
        self.edit(now, holder.txn, |Guest { promise: Promise { ask_at, above, overdue, .. }, .. }| {
            if *above <= holder.commits_above {
                *overdue = due + REPEAT_PROMISE_MS;
            }
            if *above < at {
                (*ask_at, *above) = (due.min(*ask_at), at);
            }
        });
    }

    /// Takes [`Status::OpenUntil`].
    pub fn open_until(&mut self, now: LeaseTime, txn: TxnId, end: LeaseTime) {
        let guests = self.guests.len();
        if let Some(guest) = self.guests.get_mut(&txn) {
            // An answer that has been on its way for longer than the lease that it speaks of says nothing.
            guest.is_unanswered &= end <= now;
            guest.ends_at = end;
            guest.route = Some(if guest.lives(now, end, guests) { Route::Leader } else { Route::AllReplicas });
        }
    }

    pub fn is_unwanted_hold(&self, txn: TxnId) -> bool {
        self.guests.get(&txn).is_some_and(|guest| guest.urgency() == Urgency::Hold)
    }

    pub fn needs_courier(&self, now: LeaseTime, txn: TxnId) -> bool {
        self.guests.get(&txn).is_some_and(|guest| guest.needs_courier(now))
    }

    /// The guest, if it may have ended unheard before a listing that came `then`.
    pub fn may_have_ended(&self, now: LeaseTime, then: LeaseTime, txn: TxnId) -> Option<Txn> {
        let guest = self.guests.get(&txn).filter(|guest| guest.is_cut_off(now))?;
        guest.brought_at.is_none_or(|at| at + BROUGHT_MS <= then).then_some(guest.txn)
    }

    /// The caller's listing waits for word of this guest.
    pub fn send_courier(&mut self, now: LeaseTime, caller: Caller, txn: TxnId) {
        if let Some(guest) = self.guests.get(&txn) {
            self.errands.ask_primary(now, guest.txn, Reason::Read, [caller].into_iter());
        }
    }

    pub fn brought(&mut self, now: LeaseTime, courier: Caller, answer: &CarriedAnswer) {
        if self.errands.primary_answered(now, courier, answer) {
            for (txn, _) in &answer.fates {
                self.guests.get_mut(txn).into_iter().for_each(|guest| guest.brought_at = Some(now));
            }
        }
    }

    pub fn give_errands(&mut self, cx: &Context, table: &LockTable, ticket: Ticket) -> Vec<Output> {
        let is_needed = |txn| {
            self.guests.get(&txn).is_some_and(|it| {
                it.needs_courier(cx.now)
                    && !it.is_question_in_line(cx.now, cx.lagging)
                    && !it.is_promise_in_line(cx.now, cx.lagging)
            })
        };
        let since = |txns: &[TxnId]| {
            txns.iter().take_while(|_| cx.map.has(9)).map(|&txn| table.get(txn).map(|holder| holder.oldest)).collect()
        };
        self.errands.give(cx.now, cx.map.shards.len(), ticket, is_needed, since)
    }

    /// Its verdict has come.
    pub fn forget(&mut self, txn: TxnId) {
        self.guests.remove(&txn);
    }

    /// A new leader knows of no earlier question. It has leases to see to, so a crowd of holds waits for its turns.
    pub fn leader_changed(&mut self, primary: GroupId) {
        let is_crowded = round_ms(self.guests.len()) > 2 * SLOW_MS;
        for guest in self.guests.values_mut().filter(|it| it.txn.primary == primary) {
            guest.promise.asked = Timestamp::NONE;
            if guest.route.is_none() || is_crowded && guest.is_idle_hold() {
                continue;
            }
            if guest.is_wanted || guest.route != Some(Route::Leader) {
                guest.route = Some(Route::EveryWay);
            }
            (guest.ask_at, guest.asked_at, guest.timer, guest.is_unanswered) = (0, None, 0, false);
            guest.urgency = guest.urgency();
            self.timers[guest.urgency as usize].push(Reverse((0, Timer::Guest(primary, guest.txn.id))));
        }
    }

    /// The primary keeps values for that shard, and `bytes` of them for all. The shards take turns, so that dropping their
    /// values makes no long step, and so that no shard is asked by all at once.
    pub fn carries(&mut self, now: LeaseTime, to: GroupId, bytes: usize) {
        let round = self.rounds as u64 * if bytes > self.rounds * CARRIED_BYTES { REPEAT_MS } else { SLOW_MS };
        if self.deliveries.get(to as usize).is_some_and(|&at| at > now + round) {
            let shards = self.deliveries.len() as u64;
            let turn = round * (u64::from(to + self.shard) % shards) / shards;
            self.ask_about_deliveries(to, now + round - (now + round - turn) % round);
        }
    }

    fn ask_about_deliveries(&mut self, to: GroupId, at: LeaseTime) {
        self.deliveries[to as usize] = at;
        self.timers[Urgency::Prompt as usize].push(Reverse((at, Timer::Deliveries(to))));
    }

    /// That shard has said that it no longer needs so many values. If it may have had more, it is asked again.
    pub fn delivered(&mut self, shard: GroupId, count: usize) {
        if count > AT_ONCE / 2 && (shard as usize) < self.deliveries.len() {
            self.ask_about_deliveries(shard, 0);
        }
    }

    pub fn has_work(&self, now: LeaseTime) -> bool {
        self.inherited.is_running()
            || self.entered.first_key_value().is_some_and(|(&at, _)| at <= now)
            || self.most_urgent(now).is_some()
    }

    /// Of the timers that are due.
    fn most_urgent(&self, now: LeaseTime) -> Option<Urgency> {
        let mut kinds = [Urgency::Prompt, Urgency::Hold].into_iter();
        kinds.find(|&urgency| self.timers[urgency as usize].peek().is_some_and(|&Reverse((at, _))| at <= now))
    }

    /// One step's worth of the questions that are due.
    pub fn ask(&mut self, cx: &Context, graph: Graph, parked: &Parked) -> impl Iterator<Item = Output> + use<> {
        let now = cx.now;
        self.watch_those_that_stay(now, &graph.state.table);
        let mut inherited = Vec::new();
        self.inherited.step(graph.state.table.txns(), |it| {
            let guest = it.state.awaits_verdict().then_some(&*it.state);
            inherited.extend(guest.map(|it| (it.txn, it.since, it.prepared, Publishing::of(graph.state, it))))
        });
        for (txn, since, prepared, publishing) in inherited {
            if let Some(Prepared { ttl_ms, .. }) = prepared {
                self.inherited_publishers += u64::from(publishing != Publishing::No);
                let ahead =
                    if publishing == Publishing::No { self.guests.len() as u64 } else { self.inherited_publishers };
                self.note_prepared(now, txn, ttl_ms, publishing);
                self.edit(now, txn, |guest| guest.ask_at = guest.ask_at.min(now + ahead / INHERITED_HOLDS_PER_MS));
                continue;
            }
            // The log does not say which may end early.
            self.may_end(now, txn, Some(since + u64::from(txn.lease_ms)));
            self.may_end(now, txn, None);
        }
        let (mut asks, mut work, carried) = (Asks::new(), 0, &graph.state.carried);
        while work < GUESTS_AT_ONCE
            && let Some(urgency) = self.most_urgent(now)
            && let Some(Reverse((at, timer))) = self.timers[urgency as usize].pop()
        {
            work += 1;
            match timer {
                Timer::Guest(_, txn) => self.ask_about_guest(cx, (at, urgency), txn, graph, parked, &mut asks),
                Timer::Deliveries(to) if self.deliveries[to as usize] == at => {
                    self.deliveries[to as usize] = NEVER;
                    for txn in carried.txns(to).take(AT_ONCE) {
                        asks.entry((to, Route::Leader)).or_default().push((txn, Need::Delivery));
                        self.carries(now, to, carried.memory().total());
                        work += 1;
                    }
                }
                Timer::Deliveries(_) => {}
            }
        }
        let from = self.shard;
        asks.into_iter().map(move |((to, route), txns)| {
            Output::Group(to, route, GroupMessage::Question(Question { from, route, asked_at: now, txns }))
        })
    }

    fn ask_about_guest(
        &mut self,
        &Context { now, lagging, .. }: &Context,
        timer: (LeaseTime, Urgency),
        id: TxnId,
        graph: Graph,
        parked: &Parked,
        asks: &mut Asks,
    ) {
        let Some(guest) = self.guests.get_mut(&id).filter(|it| (it.timer, it.urgency) == timer) else { return };
        let (txn, holder) = (guest.txn, graph.state.table.get(id).filter(|holder| holder.awaits_verdict()));
        if holder.is_none() && graph.queues.waiter(id).is_none() {
            return self.forget(id);
        }
        let next_round = (now + 1).next_multiple_of(REPEAT_MS);
        if guest.ask_at <= now && guest.is_question_in_line(now, lagging) {
            guest.ask_at = next_round;
        } else if guest.ask_at <= now {
            guest.is_watched = true;
            guest.forget_old_rivals(now, graph);
            let since = holder
                .filter(|_| guest.is_unanswered || guest.is_wanted && guest.ttl_ms.is_some())
                .map(|holder| New(holder.oldest));
            let need = since.map_or(Need::Verdict, Need::VerdictSince);
            asks.entry((txn.primary, guest.route.unwrap_or(Route::Leader))).or_default().push((id, need));
            guest.is_relayed = std::mem::replace(&mut guest.is_unanswered, true);
            // All that a primary has left unanswered goes in one message from then on.
            guest.ask_at = if guest.is_relayed { next_round } else { now + REPEAT_MS };
            (guest.asked_at, guest.route) = (Some(now), Some(Route::AllReplicas));
            if guest.is_relayed && guest.is_wanted {
                self.errands.ask_primary(now, txn, Reason::Wanted, guest.rivals(graph));
            } else if guest.is_relayed {
                self.errands.ask_primary(now, txn, Reason::Unwanted, std::iter::empty());
            }
        }
        if let Promise { ask_at, above, asked, overdue } = guest.promise
            && ask_at <= now
        {
            let holder = holder.filter(|holder| holder.commits_above < above);
            let is_in_line = guest.is_promise_in_line(now, lagging);
            let route = if now >= overdue && !is_in_line { Route::EveryWay } else { Route::Leader };
            let need = holder.map(|holder| Need::Promise { above, demote: holder.deserves_demotion(now) });
            if let Some(need) = need.filter(|_| !is_in_line || above > asked) {
                asks.entry((txn.primary, route)).or_default().push((id, need));
                guest.promise.asked = above;
            }
            guest.promise.ask_at = need.map_or(NEVER, |_| now + REPEAT_PROMISE_MS);
            if need.is_some() && guest.is_cut_off(now) {
                let readers = (now >= guest.list_readers_at).then(|| parked.readers_of(id));
                let readers = readers.into_iter().flatten().inspect(|_| guest.list_readers_at = now + REPEAT_MS);
                self.errands.ask_primary(now, txn, Reason::Read, readers);
            }
        }
        guest.timer = NEVER;
        self.edit(now, txn, |_| {});
    }
}

/// What a shard's leader owes to others.
#[derive(Default)]
pub struct Answers {
    /// Who waits for each verdict.
    watchers: FxHashMap<TxnId, Vec<(GroupId, Route)>>,
    unsent: BTreeMap<(GroupId, Route), Vec<(TxnId, Status)>>,
}

impl Answers {
    pub fn tell(&mut self, to: GroupId, mut route: Route, txn: TxnId, status: Status) {
        match status {
            Status::OpenUntil(_) => {
                let watchers = self.watchers.entry(txn).or_default();
                watchers.retain(|&(shard, _)| shard != to);
                watchers.push((to, route));
            }
            // Nobody else will bring this verdict, and the lease has used up most of the time for it.
            Status::Decided(Verdict::RolledBack { reason: AbortReason::Expired, .. }, _) if route > Route::Leader => {
                route = Route::EveryWay;
            }
            _ => {}
        }
        self.unsent.entry((to, route)).or_default().push((txn, status));
    }

    pub fn decided(&mut self, txn: TxnId, verdict: Verdict) {
        for (shard, route) in self.watchers.remove(&txn).unwrap_or_default() {
            self.tell(shard, route, txn, Status::Decided(verdict, Vec::new()));
        }
    }

    /// Each verdict gets its values here. The messages must wait until all that has been decided is certain.
    pub fn take(
        &mut self,
        from: GroupId,
        map: &ClusterMap,
        carried: &Carried,
        mut send: impl FnMut(Output),
    ) -> super::Result {
        while let Some(((to, route), statuses)) = self.unsent.pop_first() {
            let (mut txns, mut bytes, count) = (Vec::new(), 0, statuses.len());
            for (sent, (txn, mut status)) in (1..).zip(statuses) {
                if let Status::Decided(_, values) = &mut status {
                    *values = carried.needed_by(map, to, txn)?;
                    bytes += values.iter().map(|write| write.bytes() + LOCK_BYTES).sum::<usize>();
                }
                txns.push((txn, status));
                if sent == count || txns.len() == AT_ONCE || bytes >= limits::CHUNK_BYTES {
                    send(Output::Group(to, route, GroupMessage::Answer { from, txns: std::mem::take(&mut txns) }));
                    bytes = 0;
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    /// When a primary that has values for every shard asks each of them.
    fn turns(shard: GroupId, shards: u32) -> Vec<LeaseTime> {
        let nodes = (0..shards).map(|at| (format!("n{at}:1"), String::new())).collect();
        let mut questions = Questions { shard, ..Questions::default() };
        questions.list_shards(0, &ClusterMap::new(1, nodes, shards, 1, 60_000).unwrap());
        questions.deliveries
    }

    #[test]
    fn a_primary_asks_about_no_more_deliveries_in_a_large_cluster() {
        let asked = [60, 200, 1_000].map(|shards| turns(0, shards).iter().filter(|&&at| at <= SLOW_MS).count());
        assert_eq!(asked, [60, 50, 62]);
    }

    #[test]
    fn no_two_primaries_ask_a_shard_at_once() {
        assert_eq!(BTreeSet::from_iter((0..12).map(|primary| turns(primary, 12)[5])).len(), 12);
    }
}
