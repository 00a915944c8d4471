//! Grants row locks.
//!
//! Invariant: a key has one holder, who hears of it only once the grant is in the log.
//!
//! A repeat of a granted request gets the same answer again, and a repeat of a waiting one keeps its
//! place. A request that a later lock or release has overtaken does nothing. After the verdict the
//! primary answers with the verdict; another shard may grant a stray lock, which carries no value and
//! is cleared by a watch.

use super::Result;
use super::check_txn_status::TxnStatus;
use super::effect::{Change, List, Number, Record, Target};
use super::leader::Leader;
use super::table::{Held, LOCK_BYTES, TXN_BYTES};
use super::versions::Row;
use super::{lease, validate, wait_queue};
use crate::machine::{Context, Output, ReplyTo};
use leasehold_proto::limits::{CHUNK_BYTES, MAX_KEYS_BYTES, MAX_LOCKS};
use leasehold_proto::*;

/// A row that a request is about to get, with its key's position in the request.
type Taken = (usize, Option<Row>);

/// A counter among those, with its stored number if nobody has a share in it yet.
type Shared = (usize, Option<Number>);

enum Attempt {
    Grant(List<Taken>, Vec<Shared>),
    Refuse(Response),
    /// At this key first, by this transaction.
    Blocked(Key, TxnId),
}

/// Why a request does not want its key number `index` once the row has this value and version.
pub fn objection(lock: &Lock, index: usize, value: Option<&[u8]>, version: Timestamp) -> Option<Response> {
    let (key, expect) = &lock.keys[index];
    if !expect.allows(value) {
        Some(Response::Unexpected { key: key.clone() })
    } else if lock.pinned && version > lock.start_ts && expect.share().is_none() {
        Some(Response::Conflict { key: key.clone() })
    } else {
        None
    }
}

impl Leader {
    pub fn lock(&mut self, cx: &Context, from: ReplyTo, mut lock: Lock, fresh: Option<Timestamp>) -> Result {
        let txn = lock.txn;
        let mut record = None;
        if txn.primary == self.id {
            // Before the store is asked for a verdict, so that a refusal costs next to nothing.
            let refuses = self.out.is_full() || fresh.is_none() && self.turns_away(cx, txn.id);
            if refuses && lock.open.is_some() && self.state.table.get(txn.id).is_none() {
                return self.refuse_as_overloaded(from);
            }
            let lacks_start_ts = lock.start_ts == Timestamp::NONE;
            match self.check_txn_status(cx, txn.id)? {
                TxnStatus::Open { start_ts: Timestamp::NONE } if lacks_start_ts => {
                    let Some(start_ts) = fresh else { return self.wait_for_oracle(from, Request::Lock(lock)) };
                    self.change(txn.id, Change::Start(start_ts));
                    lock.start_ts = start_ts;
                }
                // A late copy of the first request may have given the record a later timestamp than the transaction's.
                TxnStatus::Open { .. } if lock.pinned && !lacks_start_ts => {}
                TxnStatus::Open { start_ts } => lock.start_ts = lock.start_ts.max(start_ts),
                TxnStatus::Overdue => return self.defer(from, Request::Lock(lock)),
                TxnStatus::Decided(verdict) => return self.answer(from, Response::Decided(verdict)),
                TxnStatus::Unknown => {
                    let Some(open) = &lock.open else { return self.answer(from, Response::TooOld) };
                    if lease::is_stale(txn.lease_ms, open.reading, cx.now) {
                        return self.answer(from, Response::Stale);
                    }
                    match fresh {
                        _ if !lacks_start_ts => {}
                        Some(fresh) => lock.start_ts = fresh,
                        None if self.may_grant_early(cx) => {}
                        None => return self.wait_for_oracle(from, Request::Lock(lock)),
                    }
                    let deadline = lease::counts_from(txn.lease_ms, open.reading, cx.now) + u64::from(txn.lease_ms);
                    let hold_until = open.max_hold_ms.map(|ms| cx.now.saturating_add(ms));
                    let named = Record::new(open.name.as_bytes(), lock.start_ts);
                    record = Some((Record { address: open.address, hold_until, ..named }, deadline));
                }
            }
        } else if lock.start_ts == Timestamp::NONE
            && lock.wait == Wait::No
            && fresh.is_none()
            && self.turns_away(cx, txn.id)
        {
            return self.refuse_as_overloaded(from);
        }
        if self.is_too_old(&lock) {
            return self.answer(from, Response::TooOld);
        }

        let last_seq = self.state.table.get(txn.id).map_or(0, |holder| holder.seq);
        let waiting = self.queues.waiter(txn.id).map(|waiter| &waiter.request);
        if lock.seq < last_seq.max(waiting.map_or(0, |waiting| waiting.seq)) {
            return Ok(());
        }
        if lock.seq == last_seq {
            return self.grant_again(cx, from, lock);
        }
        if matches!(lock.wait, Wait::InLine(_))
            && waiting.is_some_and(|waiting| waiting.keys == lock.keys && waiting.pinned == lock.pinned)
        {
            self.say_queued(from, &lock);
            self.queues.replace(lock, from);
            return Ok(());
        }
        if self.queues.leave(txn.id).is_some() {
            self.hand_off(cx)?;
        }
        let attempt = self.attempt(cx, &lock)?;
        match self.lack_of_room(&lock, &attempt, record.is_some()) {
            Some(full @ Response::LockMemoryFull) => return self.refuse(from, full),
            Some(refusal) => return self.answer(from, refusal),
            None => {}
        }
        let early = lock.start_ts == Timestamp::NONE && self.may_grant_early(cx);
        match (&attempt, record) {
            // A waiter's timestamp is logged, so that it can be granted while the oracle is away.
            (Attempt::Blocked(..), Some(_)) if early => return self.wait_for_oracle(from, Request::Lock(lock)),
            // A refused first call leaves nothing behind, so the losers of a sale cost no log write.
            (Attempt::Refuse(_), _) | (_, None) => {}
            (_, Some((record, deadline))) => self.open(cx, txn, record, deadline),
        }
        match attempt {
            Attempt::Refuse(refusal) => self.out.reply(from, refusal),
            Attempt::Blocked(key, blocker) => self.block(cx, from, lock, key, blocker),
            Attempt::Grant(rows, shared) => match self.grant(cx, from, &lock, (rows, shared), None) {
                granted if early => self.answer_with_timestamp(cx, from, lock, granted),
                granted => self.out.reply(from, Response::Granted(granted)),
            },
        }
        Ok(())
    }

    /// Why the transaction cannot have these rows too, or a place in line for them.
    fn lack_of_room(&mut self, lock: &Lock, attempt: &Attempt, begins: bool) -> Option<Response> {
        let holder = self.state.table.get(lock.txn.id);
        let (mut size, held) = holder.map(|it| (it.locks.size(), it.memory())).unwrap_or_default();
        let mut more = if holder.is_some() { 0 } else { TXN_BYTES };
        let mut add = |key: &Key| {
            (size.held, size.key_bytes) = (size.held + 1, size.key_bytes + key.len());
            more += LOCK_BYTES + key.len();
        };
        let is_new = |key: &&Key| held == 0 || self.held_by(lock.txn.id, key).is_none();
        match attempt {
            Attempt::Refuse(_) => return None,
            Attempt::Grant(rows, _) => {
                rows.iter().map(|(index, _)| &lock.keys[*index].0).filter(is_new).for_each(&mut add)
            }
            Attempt::Blocked(..) => {
                lock.keys.iter().map(|(key, _)| key).filter(is_new).for_each(&mut add);
                more += wait_queue::memory(lock);
            }
        }
        let within = validate::at_most("locks", size.held, MAX_LOCKS)
            .and_then(|()| validate::at_most("bytes of locked keys", size.key_bytes, MAX_KEYS_BYTES));
        let is_full = more > 0 && !self.has_room(lock.txn.id, held, more, begins);
        within.err().map(Response::Invalid).or(is_full.then_some(Response::LockMemoryFull))
    }

    fn is_too_old(&self, lock: &Lock) -> bool {
        lock.start_ts != Timestamp::NONE && lock.start_ts < self.state.header.retention.oldest
    }

    /// Who keeps `txn` from the key: its holder or the waiter that it is kept for, and those who have shares in it.
    /// Shares go together, and one that has a share may change it whoever waits.
    pub fn blockers_at(&self, key: &[u8], expect: &Expect, txn: TxnId) -> impl Iterator<Item = TxnId> {
        let shares = expect.share().is_some();
        let holder = self.state.table.find(key).map(|held| held.holder.txn.id);
        let kept_for = || self.queues.kept_for(key).filter(|_| !(shares && self.share(txn, key).is_some()));
        let sharers = (!shares).then(|| self.sharers(key, txn));
        holder.or_else(kept_for).filter(|&other| other != txn).into_iter().chain(sharers.into_iter().flatten())
    }

    /// The first who keeps `txn` from locking the key.
    pub fn blocker(&self, key: &[u8], txn: TxnId) -> Option<TxnId> {
        self.blockers_at(key, &Expect::Any, txn).next()
    }

    /// The first who is in the way at each of the request's keys.
    fn obstacles<'a>(&'a self, lock: &'a Lock) -> impl Iterator<Item = (&'a Key, TxnId)> {
        lock.keys.iter().filter_map(|(key, expect)| Some((key, self.blockers_at(key, expect, lock.txn.id).next()?)))
    }

    /// The answer to a request that has found `blocker` at this key.
    pub fn blocked(&self, key: Key, blocker: TxnId) -> Response {
        let holder = self.state.table.get(blocker).map(|holder| holder.txn);
        let waiter = || Some(self.queues.waiter(blocker)?.request.txn);
        let Txn { id, primary, .. } = holder.or_else(waiter).expect("somebody is in the way");
        let name = self.state.table.get(id).and_then(|it| it.record.as_ref()).map(Record::name);
        Response::Blocked { key, holder: Box::new(Holder { txn: id, primary, name }) }
    }

    pub fn held_by(&self, txn: TxnId, key: &[u8]) -> Option<Held<'_>> {
        self.state.table.find(key).filter(|held| held.holder.txn.id == txn)
    }

    /// The newest committed row.
    pub fn row(&self, cx: &Context, key: &[u8]) -> Result<Option<Row>> {
        match self.state.table.find(key) {
            Some(held) if held.lock.version == Timestamp::NONE => Ok(None),
            _ => self.view(cx).newest(key),
        }
    }

    fn attempt(&self, cx: &Context, lock: &Lock) -> Result<Attempt> {
        // The safe point may have passed a request while it stood in line.
        if self.is_too_old(lock) {
            return Ok(Attempt::Refuse(Response::TooOld));
        }
        let is_blocked = |key: &Key| self.blocker(key, lock.txn.id).is_some();
        let judge = |index: usize| -> Result<_> {
            let row = self.row(cx, &lock.keys[index].0)?;
            let (value, version) = row.as_ref().map_or((None, Timestamp::NONE), |row| (row.value(), row.version));
            Ok(objection(lock, index, value.as_deref(), version).map_or(Ok((index, row)), Err))
        };
        let keys = lock.keys.iter().enumerate();
        let (mut rows, mut shared) = (List::new(), Vec::new());
        if let Wait::Skip { limit } = lock.wait {
            for (index, _) in keys.filter(|(_, (key, _))| !is_blocked(key)) {
                if rows.len() >= limit as usize {
                    break;
                }
                rows.extend(judge(index)?.ok());
            }
            return Ok(Attempt::Grant(rows, shared));
        }
        let blocked = self.obstacles(lock).next();
        for (index, (key, expect)) in keys {
            // Its holder may have committed and been acknowledged already, so the stored value proves nothing.
            let in_doubt = || self.state.table.find(key).is_some_and(|held| held.is_in_doubt());
            let is_counter = || expect.share().is_some() || self.state.counters.get(key).is_some();
            if blocked.is_some() && (*expect == Expect::Any && !lock.pinned || in_doubt() || is_counter()) {
                continue;
            }
            if let Some(amount) = expect.share() {
                match self.judge_reservation(cx, lock.txn.id, key, amount)? {
                    Ok(stored) => shared.push((index, stored)),
                    Err(refusal) => return Ok(Attempt::Refuse(refusal)),
                }
                continue;
            }
            match judge(index)? {
                Ok(row) => rows.push(row),
                Err(refusal) => return Ok(Attempt::Refuse(refusal)),
            }
        }
        Ok(blocked.map_or(Attempt::Grant(rows, shared), |(key, blocker)| Attempt::Blocked(key.clone(), blocker)))
    }

    fn block(&mut self, cx: &Context, from: ReplyTo, lock: Lock, key: Key, blocker: TxnId) {
        let in_line = matches!(lock.wait, Wait::InLine(_));
        let mut blockers: Vec<_> = self.obstacles(&lock).map(|(_, blocker)| blocker).collect();
        blockers.dedup();
        for txn in blockers {
            self.suspect(txn, cx.now);
            if in_line && let Some(caller) = self.state.table.get_mut(txn).and_then(|holder| holder.yields_to.take()) {
                self.out.immediate.push(Output::Notice(caller, Notice::Wanted { group: self.id, txn }));
            }
        }
        if in_line {
            self.counters.lock_waits += 1;
            self.raise_max_read_ts(lock.start_ts);
            self.say_queued(from, &lock);
            self.watches.expect(lock.txn, cx.now);
            let keys = lock.keys.iter().map(|(key, _)| key);
            let counters: Vec<_> = keys.filter(|key| self.state.counters.get(key).is_some()).cloned().collect();
            self.queues.join(lock, from, cx.now);
            counters.iter().for_each(|key| self.keep_for_waiters(key));
        } else if lock.yielding && lock.txn.primary != self.id {
            self.out.reply_now(from, self.blocked(key, blocker));
        } else {
            self.out.reply(from, self.blocked(key, blocker));
        }
    }

    fn say_queued(&mut self, from: ReplyTo, lock: &Lock) {
        let queued = Response::Queued { start_ts: lock.start_ts };
        // The holder's commit is probably on its way, and can bring the waiter's record along.
        if lock.txn.primary == self.id { self.out.reply_soon(from, queued) } else { self.out.reply_now(from, queued) }
    }

    /// `waiting_since` is `Some` for a request that stood in line.
    fn grant(
        &mut self,
        cx: &Context,
        to: ReplyTo,
        lock: &Lock,
        (rows, shared): (List<Taken>, Vec<Shared>),
        waiting_since: Option<LeaseTime>,
    ) -> Granted {
        let txn = lock.txn.id;
        let mut granted = self.granted(cx, lock, &rows);
        granted.waited = waiting_since.is_some();
        self.raise_max_read_ts(granted.start_ts);
        self.enter(lock.txn, waiting_since.unwrap_or(cx.now));
        let target = |(index, row): &Taken| {
            let key = &lock.keys[*index].0;
            self.held_by(txn, key).map_or(Target::Free(key, version(row)), |own| Target::Held(own.number))
        };
        let targets = rows.iter().map(target).collect();
        granted.floor = self.vote(lock.txn, granted.start_ts, rows.iter().map(|(index, _)| &lock.keys[*index].0));
        self.change(
            txn,
            Change::Grant { seq: lock.seq, start_ts: granted.start_ts, floor: granted.floor, rows: targets },
        );
        self.hint_to(lock.txn, to.caller);
        for (index, _) in rows {
            granted.wanted |= self.queues.taken(&lock.keys[index].0);
        }
        for (index, stored) in shared {
            let (key, expect) = &lock.keys[index];
            self.reserve(lock, key, expect.share().unwrap_or(0), stored);
            granted.wanted |= self.queues.queue(key).is_some();
        }
        if granted.wanted {
            self.suspect(txn, cx.now);
        } else if let Some(holder) = self.state.table.get_mut(txn) {
            holder.yields_to = lock.yielding.then_some(to.caller);
        }
        self.counters.grants += 1;
        granted
    }

    /// An absent row may have been deleted at any time before the oldest deletion that is kept, so the grant is true only from there.
    fn granted(&self, cx: &Context, lock: &Lock, rows: &[Taken]) -> Granted {
        let start_ts = rows
            .iter()
            .map(|(_, row)| version(row))
            .fold(lock.start_ts.max(self.state.header.retention.oldest), Ord::max);
        let start_ts = self.lasting_start(cx, lock, start_ts);
        let mut bytes = 0;
        let rows = rows.iter().map(|(index, row)| {
            let value = match row.as_ref().and_then(Row::value) {
                None => Found::Absent,
                Some(_) if bytes >= CHUNK_BYTES => Found::Omitted,
                Some(value) => {
                    bytes += value.len();
                    Found::Value(value)
                }
            };
            GrantedRow { index: *index as u32, value }
        });
        Granted {
            start_ts,
            fresh: Timestamp::NONE,
            floor: Timestamp::NONE,
            rows: rows.collect(),
            waited: false,
            wanted: false,
        }
    }

    fn grant_again(&mut self, cx: &Context, from: ReplyTo, lock: Lock) -> Result {
        let (mut rows, mut floors, mut wanted) = (List::new(), List::new(), false);
        for (index, (key, expect)) in lock.keys.iter().enumerate() {
            match self.held_by(lock.txn.id, key) {
                _ if expect.share().is_some() && self.share(lock.txn.id, key).is_some() => {}
                Some(own) if own.lock.seq >= lock.seq || own.lock.has_intent() => {
                    rows.push((index, self.row(cx, key)?));
                    floors.push(own.lock.floor);
                }
                _ if matches!(lock.wait, Wait::Skip { .. }) => continue,
                _ => return self.answer(from, Response::LockLost),
            }
            wanted |= self.queues.queue(key).is_some();
        }
        let floor = floors.iter().max().filter(|_| !floors.contains(&Timestamp::NONE)).copied().unwrap_or_default();
        self.answer(from, Response::Granted(Granted { wanted, floor, ..self.granted(cx, &lock, &rows) }))
    }

    /// Offers each row that has come free to the head of its queue.
    pub fn hand_off(&mut self, cx: &Context) -> Result {
        while let Some(txn) = self.queues.next_candidate() {
            let Some(waiter) = self.queues.waiter(txn) else { continue };
            if self.obstacles(&waiter.request).next().is_some() {
                continue;
            }
            // A dead waiter is skipped. One that a noted heartbeat may yet save keeps its turn.
            if waiter.request.txn.primary == self.id {
                self.check_txn_status(cx, txn)?;
            }
            let Some(waiter) = self.queues.waiter(txn) else { continue };
            let attempt = self.attempt(cx, &waiter.request)?;
            let Some(waiter) = self.queues.leave(txn) else { continue };
            let response = match attempt {
                Attempt::Grant(rows, shared) => {
                    Response::Granted(self.grant(cx, waiter.reply, &waiter.request, (rows, shared), Some(waiter.since)))
                }
                Attempt::Refuse(refusal) => refusal,
                Attempt::Blocked(..) => unreachable!("none of its keys is blocked"),
            };
            self.out.reply(waiter.reply, response);
        }
        Ok(())
    }
}

fn version(row: &Option<Row>) -> Timestamp {
    row.as_ref().map_or(Timestamp::NONE, |row| row.version)
}
