//! Takes all of a call's keys, on all their shards.
//!
//! Invariant: a call stands in line at one shard at a time, and while it does, whatever it holds on
//! higher shards is given back as soon as somebody wants it. So a lasting wait always points from a
//! lower shard to a higher one, and two calls cannot deadlock. What it holds below its lowest missing
//! shard is never given back, so that prefix only grows, and the call ends.
//!
//! Every shard is tried at once, which is a single round when nobody is in the way. Within a shard,
//! keys that do not fit in one request are taken in key order. While the call waits it sends nothing,
//! unless it expects values on higher shards: no line would tell it that those have changed, so it listens there.
//!
//! A transaction with weak prelocks stands in no line, so those close no cycle. If it meets anybody, it releases them and
//! starts the call again. A firm prelock that the call has asked for is given back like any other key, since the search for cycles
//! relies on that. So the work's calls ask for one only once they have all the lower shards. A call that is chosen to break a cycle
//! releases its firm prelocks and starts again, so none makes it fail.
//!
//! A first call that is likely to be refused by a full wait queue asks only its primary at first. So a refusal costs one
//! message and no log entry, and does not hold up the queue's own commits.

use super::acquire::StartTs;
use super::{Advance, Progress, by_shard, pending};
use crate::replan::Splits;
use crate::txn::{Phase, Transaction};
use crate::world::World;
use crate::*;
use leasehold_proto::*;

/// A wait that has run out ends with one more try, whose refusal names the key and its holder. It gets this long.
const LAST_TRY: Micros = 200 * MS;

/// No wait runs out behind the transaction's own earlier identity. It goes on by this much at a time, and for so long in all. That
/// lets the shard ask that one's primary, and repeat its question.
const OVERTIME: (Micros, Micros) = (50 * MS, 1_000 * MS);

/// How often a waiting call asks about the rows that it neither holds nor stands in line for, if it expects something of them.
/// Their shards say when to ask sooner, unless that word is lost.
const LISTEN_AGAIN: Micros = 1_000 * MS;

#[derive(Clone, Copy, PartialEq)]
enum State {
    Idle,
    Asking {
        call: u64,
        in_line: bool,
        queued: bool,
    },
    /// It was refused or given back, and is not tried again until the prefix grows.
    Missed,
}

/// The keys of one shard.
struct Part {
    shard: GroupId,
    keys: Vec<(Key, Expect)>,
    /// The values of the keys granted so far, which are the first.
    found: Vec<Found>,
    /// The size of those values.
    bytes: usize,
    /// How many of the keys the shard may have granted.
    asked: usize,
    state: State,
    wanted: bool,
    /// The key at which its shard has found somebody in the way, since its last grant. Keys that the call has given back, or
    /// has not asked for, are missing without that.
    blocked_at: Option<usize>,
    /// The open questions about its expected rows, and when to ask again.
    listening: Vec<u64>,
    listen_at: Micros,
    /// Where it stood in line, at a shard that has split since.
    place: Option<Place>,
}

impl Part {
    fn new((shard, keys): (GroupId, Vec<(Key, Expect)>)) -> Part {
        Part {
            shard,
            keys,
            found: Vec::new(),
            bytes: 0,
            asked: 0,
            state: State::Idle,
            wanted: false,
            blocked_at: None,
            listening: Vec::new(),
            listen_at: 0,
            place: None,
        }
    }

    /// One part for each shard that has its keys now. Its calls have been closed.
    fn divide(&self, world: &World, place: Option<Place>) -> Vec<Part> {
        let piece = |(shard, keys): (GroupId, Vec<(usize, _)>)| {
            let found = Vec::from_iter(keys.iter().map_while(|&(index, _)| self.found.get(index).cloned()));
            Part {
                bytes: found.iter().map(|found| if let Found::Value(value) = found { value.len() } else { 0 }).sum(),
                found,
                asked: keys.partition_point(|&(index, _)| index < self.asked),
                state: if self.state == State::Missed { State::Missed } else { State::Idle },
                wanted: self.wanted,
                blocked_at: keys.iter().position(|&(index, _)| Some(index) == self.blocked_at),
                place: place.or(self.place),
                ..Part::new((shard, keys.iter().map(|&(index, _)| self.keys[index].clone()).collect()))
            }
        };
        by_shard(world, self.keys.iter().enumerate(), |(_, (key, _))| key).into_iter().map(piece).collect()
    }

    fn is_complete(&self) -> bool {
        self.found.len() == self.keys.len()
    }

    fn is_blocked(&self) -> bool {
        matches!(self.state, State::Missed | State::Asking { queued: true, .. })
    }

    fn is_in_line(&self) -> bool {
        matches!(self.state, State::Asking { in_line: true, .. })
    }

    fn give_back(&mut self, txn: &mut Transaction, world: &mut World) {
        if let State::Asking { call, .. } = self.state {
            txn.close_call(world, call);
        }
        self.stop_listening(txn, world);
        if self.asked > 0 {
            txn.release(world, self.shard, &self.keys[..self.asked]);
        }
        self.clear(State::Missed);
    }

    fn clear(&mut self, state: State) {
        self.found.clear();
        (self.bytes, self.asked, self.state, self.wanted) = (0, 0, state, false);
    }

    /// The keys that are not granted, and of whose rows something is expected.
    fn expected(&self) -> impl Iterator<Item = &(Key, Expect)> {
        self.keys[self.found.len()..].iter().filter(|(_, expect)| !expect.is_any() && expect.share().is_none())
    }

    fn stop_listening(&mut self, txn: &mut Transaction, world: &mut World) {
        self.listening.drain(..).for_each(|call| txn.close_call(world, call));
        self.listen_at = 0;
    }

    /// A queue says that one of the keys is contended, and only a short request says which.
    fn note_contention(&self, world: &mut World) {
        self.keys.iter().take(4).for_each(|(key, _)| world.contention.note(key));
    }
}

pub(super) struct InOrder {
    /// By shard.
    parts: Vec<Part>,
    /// How many of the first parts are complete.
    prefix: usize,
    /// `None` for a call that does not wait.
    wait_until: Option<Micros>,
    /// Once the wait has run out: when the last try is given up.
    last_try: Option<Micros>,
    overtime_ends: Option<Micros>,
    /// The transaction holds keys from before this call.
    earlier: bool,
    /// Its last sequence number from before this call.
    earlier_seq: Option<u32>,
    /// The first part after the prefix has been found to be held by another.
    is_blocked: bool,
}

impl InOrder {
    /// `keys` are distinct and in order.
    pub fn new(world: &World, keys: Vec<(Key, Expect)>, wait: Micros, earlier: bool) -> InOrder {
        let parts = by_shard(world, keys.into_iter(), |(key, _)| key).into_iter().map(Part::new).collect();
        let wait_until = (wait > 0).then(|| world.now().saturating_add(wait));
        InOrder {
            parts,
            prefix: 0,
            wait_until,
            last_try: None,
            overtime_ends: None,
            earlier,
            earlier_seq: None,
            is_blocked: false,
        }
    }

    pub fn primary(&self, world: &World) -> Option<GroupId> {
        let best = self.parts.iter().max_by_key(|&part| {
            let (heat, keys) = world.contention.rank(part.keys.iter().map(|(key, _)| key));
            // A primary that refuses the first request writes nothing.
            (heat, part.keys.iter().any(|(_, expect)| !expect.is_any()), keys)
        });
        best.map(|part| part.shard)
    }

    pub fn rows(&self) -> impl Iterator<Item = (&Key, &Found)> {
        self.parts
            .iter()
            .flat_map(|part| part.keys.iter().zip(&part.found))
            .filter(|((_, expect), _)| expect.share().is_none())
            .map(|((key, _), found)| (key, found))
    }

    /// The size of the values granted so far.
    pub fn bytes(&self) -> usize {
        self.parts.iter().map(|part| part.bytes).sum()
    }

    fn part(&mut self, shard: GroupId) -> Option<&mut Part> {
        self.parts.iter_mut().find(|part| part.shard == shard)
    }

    pub fn granted(&mut self, world: &mut World, shard: GroupId, granted: Granted) {
        let Some(part) = self.part(shard) else { return };
        part.bytes += granted.value_bytes();
        let (rest, mut rows) = (&part.keys[part.found.len()..], granted.rows.into_iter().map(|row| row.value));
        let has_row = |expect: &Expect| expect.share().is_none() && !matches!(expect, Expect::Weak(_));
        let found = chunk::first(rest)
            .iter()
            .map_while(|(_, expect)| if has_row(expect) { rows.next() } else { Some(Found::Absent) });
        part.found.extend(found.take(part.asked - part.found.len()));
        (part.state, part.blocked_at, part.place) = (State::Idle, None, None);
        if granted.wanted {
            self.wanted(world, shard);
        }
    }

    pub fn wanted(&mut self, world: &mut World, shard: GroupId) {
        if let Some(part) = self.part(shard) {
            part.wanted = true;
            part.note_contention(world);
        }
    }

    /// Returns the key that it waits for, if that is news.
    pub fn queued(&mut self, world: &mut World, shard: GroupId, behind: usize) -> Option<Key> {
        let part = self.part(shard)?;
        let State::Asking { queued: queued @ false, .. } = &mut part.state else { return None };
        let blocked_at = (part.found.len() + behind).min(part.keys.len() - 1);
        (*queued, part.blocked_at) = (true, Some(blocked_at));
        part.note_contention(world);
        Some(part.keys[blocked_at].0.clone())
    }

    pub fn missed(
        &mut self,
        txn: &Transaction,
        world: &mut World,
        shard: GroupId,
        key: Key,
        holder: Box<Holder>,
    ) -> Result<(), Error> {
        world.contention.note(&key);
        let was = self.part(shard).map(|part| {
            part.blocked_at = part.keys.binary_search_by_key(&&key, |(key, _)| key).ok().or(part.blocked_at);
            std::mem::replace(&mut part.state, State::Missed)
        });
        let (is_own, holder, now) = (txn.discarded == Some(holder.txn), Some(holder), world.now());
        match (self.wait_until, self.last_try) {
            _ if matches!(was, Some(State::Asking { in_line: true, .. })) => {
                world.contention.note_full(world.router.now, &key);
                Err(Error::LockTimeout { key, holder })
            }
            (Some(_), _) => Ok(()),
            (None, Some(_)) if is_own && now < *self.overtime_ends.get_or_insert(now + OVERTIME.1) => {
                (self.wait_until, self.last_try) = (Some(now + OVERTIME.0), None);
                Ok(())
            }
            (None, Some(_)) => Err(Error::LockTimeout { key, holder }),
            (None, None) => Err(Error::Locked { key, holder }),
        }
    }

    pub fn written(&mut self, shard: GroupId) {
        self.part(shard).into_iter().for_each(|part| part.listen_at = 0);
    }

    /// Takes the reply if it is about expected rows. Fails if one of them differs.
    pub fn listened(&mut self, reply: &Reply) -> Option<Result<(), Error>> {
        let part = self.parts.iter_mut().find(|part| part.listening.contains(&reply.id))?;
        part.listening.retain(|&call| call != reply.id);
        Some(match &reply.response {
            Response::Unexpected { key } => Err(Error::Unexpected { key: key.clone() }),
            _ => Ok(()),
        })
    }

    /// Returns when to do so again.
    fn listen(&mut self, txn: &mut Transaction, world: &mut World) -> Micros {
        let mut next = Micros::MAX;
        for part in self.parts.iter_mut().filter(|part| part.state == State::Missed && part.expected().next().is_some())
        {
            if world.now() >= part.listen_at {
                part.stop_listening(txn, world);
                part.listen_at = world.now() + LISTEN_AGAIN;
                for keys in chunk::all(&Vec::from_iter(part.expected().cloned())) {
                    let request = txn.lock_request(part.shard, Timestamp::NONE, false);
                    let request = Request::Lock(Lock { keys: keys.to_vec(), wait: Wait::Listen, ..request });
                    part.listening.push(txn.call_shard(world, part.shard, request));
                }
            }
            next = next.min(part.listen_at);
        }
        next
    }

    /// Keeps the grants, and the `place` that it had in a shard's line. A key of the prefix may now lie above the shard at which
    /// the call waits, and is then given back like any other there.
    pub fn replan(&mut self, world: &World, splits: &Splits, place: Option<(GroupId, Place)>) {
        for old in Vec::from_iter(self.parts.extract_if(.., |part| splits.divide(part.shard))) {
            let place = place.filter(|&(shard, _)| shard == old.shard).map(|(_, place)| place);
            self.parts.extend(old.divide(world, place));
            (self.prefix, self.is_blocked) = (0, false);
        }
        self.parts.sort_by_key(|part| part.shard);
    }

    /// Forgets every grant, to start again. Returns whether the call was standing in line.
    pub fn reset(&mut self) -> bool {
        let waiting = self.parts.iter().any(|part| matches!(part.state, State::Asking { queued: true, .. }));
        self.parts.iter_mut().for_each(|part| part.clear(State::Idle));
        (self.prefix, self.is_blocked) = (0, false);
        waiting
    }

    pub fn undo(&mut self, txn: &mut Transaction, world: &mut World) {
        self.parts.iter_mut().for_each(|part| part.give_back(txn, world));
    }

    /// After it has been told of a cycle. Returns whether prelocks may have closed that, so that the call goes on.
    pub fn start_again_without_prelocks(&mut self, txn: &mut Transaction, world: &mut World) -> bool {
        let has_given_them_back = self.earlier && !txn.holds_any();
        if !txn.waits_with_prelocks() && !has_given_them_back {
            return false;
        }
        self.undo(txn, world);
        self.reset();
        txn.release_prelocks(world, |_, _| true);
        self.earlier = txn.holds_any();
        true
    }

    pub fn advance(
        &mut self,
        txn: &mut Transaction,
        world: &mut World,
        start: &StartTs,
        give_up_at: Micros,
    ) -> Advance<()> {
        if txn.must_release_before_waiting() && self.parts.iter().any(Part::is_blocked) {
            self.undo(txn, world);
            self.reset();
            txn.release_prelocks(world, |txn, key| txn.prelocks.weak.contains(key));
        }
        let now = world.now();
        let prefix = self.parts.iter().take_while(|part| part.is_complete()).count();
        if prefix == self.parts.len() {
            return Ok(Progress::Done(()));
        }
        if prefix > self.prefix {
            (self.prefix, self.is_blocked) = (prefix, false);
            let missed = self.parts[prefix + 1..].iter_mut().filter(|part| part.state == State::Missed);
            missed.for_each(|part| part.state = State::Idle);
        }
        if self.last_try.is_some() || self.wait_until.is_some_and(|end| now >= end) {
            self.stop_waiting(txn, world);
        }
        // If no key is known to be held, the last try is a call like any other.
        let last_try = self.last_try.and_then(|end| Some((end, self.held_key()?)));
        let wake = match last_try {
            Some((end, key)) if now >= end => return Err(Error::LockTimeout { key: key.clone(), holder: None }),
            Some((end, _)) => end,
            None => self.wait_until.filter(|_| self.parts.iter().any(Part::is_blocked)).unwrap_or(Micros::MAX),
        };
        self.is_blocked |= self.parts[prefix].is_blocked() && txn.identity().opened;
        if self.is_blocked {
            self.make_way(txn, world);
        }
        for index in self.likely_refusal(txn, world).map_or(prefix..self.parts.len(), |index| index..index + 1) {
            self.ask(txn, world, start, index);
        }
        let queued = self.parts.iter().any(|part| matches!(part.state, State::Asking { queued: true, .. }));
        if queued || self.last_try.is_some() && self.held_key().is_some() {
            return Ok(Progress::Until(wake.min(self.listen(txn, world))));
        }
        pending::<()>(world, give_up_at).map(|_| Progress::Until(wake.min(give_up_at)))
    }

    /// The primary's part, while that has yet to open the record and one of its keys has a full wait queue.
    fn likely_refusal(&self, txn: &mut Transaction, world: &World) -> Option<usize> {
        let primary = Some(txn.identity()).filter(|it| !it.opened && self.wait_until.is_some())?.txn.primary;
        let is_full = |part: &Part| world.contention.is_any_full(world.now(), part.keys.iter().map(|(key, _)| key));
        self.parts.iter().position(|part| part.shard == primary && is_full(part))
    }

    /// The first key that a shard has refused, or has made the call wait for.
    fn held_key(&self) -> Option<&Key> {
        self.parts.iter().find_map(|part| Some(&part.keys[part.blocked_at?].0))
    }

    /// Asks again, without waiting, wherever the call is blocked or may be about to stand in line.
    fn stop_waiting(&mut self, txn: &mut Transaction, world: &mut World) {
        if !self.parts.iter().any(Part::is_blocked) {
            return;
        }
        // Only one request may open the record.
        let is_opened = txn.identity().opened;
        for part in self.parts.iter_mut().filter(|part| part.is_blocked() || is_opened && part.is_in_line()) {
            if let State::Asking { call, .. } = std::mem::replace(&mut part.state, State::Idle) {
                txn.close_call(world, call);
            }
        }
        self.last_try.get_or_insert(world.now() + LAST_TRY);
        (self.wait_until, self.is_blocked) = (None, false);
    }

    /// Before waiting at the lowest missing shard: leaves any other line, and gives back what should
    /// not be held meanwhile.
    fn make_way(&mut self, txn: &mut Transaction, world: &mut World) {
        for part in &mut self.parts[self.prefix + 1..] {
            // Even a request that was refused may be granted, if a copy of it is still on its way.
            if part.is_in_line() || (part.asked > 0 && (part.wanted || self.earlier)) {
                world.router.stats.yields += 1;
                part.keys[..part.asked].iter().for_each(|(key, _)| txn.prelocks.remove(key));
                part.give_back(txn, world);
            } else if self.earlier {
                part.state = State::Missed;
            }
        }
    }

    /// How the request for the part at `index` waits.
    fn in_line(&self, index: usize, left: Micros, earlier_seq: u32) -> Wait {
        let holding = match self.parts.len() > 1 || !self.parts[index].found.is_empty() {
            _ if self.earlier => Holding::Earlier(earlier_seq),
            true => Holding::SameCall,
            false => Holding::Nothing,
        };
        let within_ms = (left / MS).try_into().unwrap_or(u32::MAX);
        Wait::InLine { holding, within_ms, place: self.parts[index].place }
    }

    fn ask(&mut self, txn: &mut Transaction, world: &mut World, start: &StartTs, index: usize) {
        let earlier_seq = *self.earlier_seq.get_or_insert(txn.last_seq());
        let part = &self.parts[index];
        let has_firm_prelock = || part.keys.iter().any(|(key, _)| txn.prelocks.firm.contains(key));
        let is_early = index > self.prefix && txn.phase != Phase::Ending && has_firm_prelock();
        if part.is_complete() || txn.is_releasing(part.shard) || is_early {
            return;
        }
        let identity = txn.identity();
        // Until the record is durable only the primary may queue.
        let turn = if identity.opened { index == self.prefix } else { part.shard == identity.txn.primary };
        let can_wait = self.wait_until.is_some() && !txn.must_release_before_waiting();
        let may_wait = turn && can_wait && (part.is_in_line() || !self.parts.iter().any(Part::is_in_line));
        let left = self.wait_until.filter(|_| may_wait).map(|end| end.saturating_sub(world.now()));
        let at_once = if self.wait_until.is_none() && self.last_try.is_none() { Wait::Never } else { Wait::No };
        let wait = left.map_or(at_once, |left| self.in_line(index, left, earlier_seq));
        if !(part.state == State::Idle || part.state == State::Missed && may_wait) {
            return;
        }
        let yielding = index > self.prefix && !self.earlier && self.wait_until.is_some();
        let part = &mut self.parts[index];
        part.stop_listening(txn, world);
        let keys = chunk::first(&part.keys[part.found.len()..]).to_vec();
        part.asked = part.asked.max(part.found.len() + keys.len());
        let lock = Lock { keys, wait, yielding, ..start.request(txn, part.shard) };
        txn.identity().opens_in_line |= may_wait && lock.open.is_some();
        let call = txn.call_shard(world, part.shard, Request::Lock(lock));
        part.state = State::Asking { call, in_line: may_wait, queued: false };
    }
}
