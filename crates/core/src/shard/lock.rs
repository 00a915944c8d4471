//! Grants and releases row locks.
//!
//! Invariant: a key has one holder, who hears of it only once the grant is in the log.
//!
//! A repeat of a granted request gets the same answer again, and a repeat of a waiting one keeps its
//! place. A request that a later lock or release has overtaken does nothing. After the verdict the
//! primary answers with the verdict; another shard may grant a stray lock, which carries no value and
//! is cleared by a watch.

use super::Result;
use super::effect::{Effect, Record};
use super::leader::Leader;
use super::lease::{self, TxnStatus};
use super::validate;
use super::versions::Row;
use crate::machine::{Context, Output, ReplyTo};
use leasehold_proto::limits::{CHUNK_BYTES, MAX_LOCKS, heartbeat_interval_ms};
use leasehold_proto::*;

/// A row that a request is about to get, with its key's position in the request.
type Taken = (usize, Option<Row>);

enum Attempt {
    Grant(Vec<Taken>),
    Refuse(Response),
    /// By this key first.
    Blocked(Key),
}

/// Why a request does not want its key number `index` once the row has this value and version.
pub fn objection(lock: &Lock, index: usize, value: Option<&[u8]>, version: Timestamp) -> Option<Response> {
    let (key, expect) = &lock.keys[index];
    if !expect.allows(value) {
        Some(Response::Unexpected { key: key.clone() })
    } else if lock.pinned && version > lock.start_ts {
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
            let unstamped = lock.start_ts == Timestamp::NONE;
            match self.check_txn_status(cx, txn.id)? {
                TxnStatus::Open { start_ts: Timestamp::NONE } if unstamped => {
                    let Some(start_ts) = fresh else { return self.wait_for_stamp(from, Request::Lock(lock)) };
                    self.emit(Effect::Grant { txn: txn.id, seq: 0, start_ts, keys: Vec::new() });
                    lock.start_ts = start_ts;
                }
                // A late copy of the first request may have given the record a later timestamp than the transaction's.
                TxnStatus::Open { .. } if lock.pinned && !unstamped => {}
                TxnStatus::Open { start_ts } => lock.start_ts = lock.start_ts.max(start_ts),
                TxnStatus::Overdue => return self.wait_for_grace(from, Request::Lock(lock)),
                TxnStatus::Decided(verdict) => return self.answer(from, Response::Decided(verdict)),
                TxnStatus::Unknown => {
                    let Some(open) = &lock.open else { return self.answer(from, Response::TooOld) };
                    if cx.now.saturating_sub(open.reading) > 2 * heartbeat_interval_ms(txn.lease_ms) {
                        return self.answer(from, Response::Stale);
                    }
                    if self.out.is_full() || fresh.is_none() && self.turns_away(cx, txn.id) {
                        return self.refuse_as_overloaded(from);
                    }
                    match fresh {
                        _ if !unstamped => {}
                        Some(fresh) => lock.start_ts = fresh,
                        None if self.may_grant_early(cx) => {}
                        None => return self.wait_for_stamp(from, Request::Lock(lock)),
                    }
                    let deadline = lease::counts_from(txn.lease_ms, open.reading, cx.now) + u64::from(txn.lease_ms);
                    let (name, ceiling) = (open.name.clone(), Timestamp::NONE);
                    record = Some(Record { deadline, name, start_ts: lock.start_ts, ceiling });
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

        let holder = self.tip.txns.get(&txn.id);
        let (last_seq, held) = holder.map_or((0, 0), |holder| (holder.seq, holder.keys.len()));
        let waiting = self.lines.waiter(txn.id).map(|waiter| &waiter.request);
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
            self.lines.replace(lock, from);
            return Ok(());
        }
        if self.lines.leave(txn.id).is_some() {
            self.hand_off(cx)?;
        }
        let most =
            if let Wait::Skip { limit } = lock.wait { lock.keys.len().min(limit as usize) } else { lock.keys.len() };
        if let Err(problem) = validate::at_most("locks", held + most, MAX_LOCKS) {
            return self.answer(from, Response::Invalid(problem));
        }

        let attempt = self.attempt(cx, &lock)?;
        let early = lock.start_ts == Timestamp::NONE && self.may_grant_early(cx);
        match (&attempt, record) {
            // A waiter's timestamp is logged, so that it can be granted while the oracle is away.
            (Attempt::Blocked(_), Some(_)) if early => return self.wait_for_stamp(from, Request::Lock(lock)),
            // A refused first call leaves nothing behind, so the losers of a sale cost no log write.
            (Attempt::Refuse(_), _) | (_, None) => {}
            (_, Some(record)) => self.open(cx, txn, record),
        }
        match attempt {
            Attempt::Refuse(refusal) => self.out.reply(from, refusal),
            Attempt::Blocked(key) => self.block(cx, from, lock, key),
            Attempt::Grant(rows) => match self.grant(cx, from, &lock, rows, None) {
                granted if early => self.answer_when_stamped(cx, from, lock, granted),
                granted => self.out.reply(from, Response::Granted(granted)),
            },
        }
        Ok(())
    }

    fn is_too_old(&self, lock: &Lock) -> bool {
        lock.start_ts != Timestamp::NONE && lock.start_ts < self.tip.safe_point
    }

    /// The holder of the key, or the waiter that it is kept for, unless that is `txn` itself.
    pub fn blocker(&self, key: &[u8], txn: TxnId) -> Option<TxnId> {
        let holder = self.tip.locks.get(key).map(|lock| lock.holder);
        holder.or_else(|| self.lines.kept_for(key)).filter(|&other| other != txn)
    }

    /// The newest committed row.
    pub fn row(&self, cx: &Context, key: &[u8]) -> Result<Option<Row>> {
        match self.tip.locks.get(key).filter(|lock| !lock.has_intent()) {
            Some(lock) if lock.version == Timestamp::NONE => Ok(None),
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
        let mut rows = Vec::new();
        if let Wait::Skip { limit } = lock.wait {
            for (index, _) in keys.filter(|(_, (key, _))| !is_blocked(key)) {
                if rows.len() >= limit as usize {
                    break;
                }
                rows.extend(judge(index)?.ok());
            }
            return Ok(Attempt::Grant(rows));
        }
        let blocked = lock.keys.iter().map(|(key, _)| key).find(|key| is_blocked(key));
        for (index, (key, expect)) in keys {
            // A prewritten value may be committed and acknowledged already, so the stored one proves nothing.
            let has_intent = || self.tip.locks.get(key).is_some_and(|lock| lock.has_intent());
            if blocked.is_some() && (*expect == Expect::Any && !lock.pinned || has_intent()) {
                continue;
            }
            match judge(index)? {
                Ok(row) => rows.push(row),
                Err(refusal) => return Ok(Attempt::Refuse(refusal)),
            }
        }
        Ok(blocked.map_or(Attempt::Grant(rows), |key| Attempt::Blocked(key.clone())))
    }

    fn block(&mut self, cx: &Context, from: ReplyTo, lock: Lock, key: Key) {
        let in_line = matches!(lock.wait, Wait::InLine(_));
        let mut blockers: Vec<_> = lock.keys.iter().filter_map(|(key, _)| self.blocker(key, lock.txn.id)).collect();
        blockers.dedup();
        for txn in blockers {
            self.suspect(txn, cx.now);
            if in_line && let Some(caller) = self.tip.txns.get_mut(&txn).and_then(|holder| holder.yields_to.take()) {
                self.out.immediate.push(Output::Notice(caller, Notice::Wanted { group: self.id, txn }));
            }
        }
        if in_line {
            self.counters.lock_waits += 1;
            self.raise_max_read_ts(lock.start_ts);
            self.say_queued(from, &lock);
            self.watches.expect(lock.txn, cx.now);
            self.lines.join(lock, from, cx.now);
        } else if lock.yielding && lock.txn.primary != self.id {
            self.out.reply_now(from, Response::Blocked { key });
        } else {
            self.out.reply(from, Response::Blocked { key });
        }
    }

    fn say_queued(&mut self, from: ReplyTo, lock: &Lock) {
        let queued = Response::Queued { start_ts: lock.start_ts };
        if lock.txn.primary == self.id { self.out.reply(from, queued) } else { self.out.reply_now(from, queued) }
    }

    /// `waiting_since` is `Some` for a request that stood in line.
    fn grant(
        &mut self,
        cx: &Context,
        to: ReplyTo,
        lock: &Lock,
        rows: Vec<Taken>,
        waiting_since: Option<LeaseTime>,
    ) -> Granted {
        let txn = lock.txn.id;
        let mut granted = granted(lock, &rows, self.tip.safe_point);
        granted.waited = waiting_since.is_some();
        self.raise_max_read_ts(granted.start_ts);
        self.enter(lock.txn, waiting_since.unwrap_or(cx.now));
        let keys = rows.iter().map(|(index, row)| (lock.keys[*index].0.clone(), version(row))).collect();
        self.emit(Effect::Grant { txn, seq: lock.seq, start_ts: granted.start_ts, keys });
        for (index, _) in rows {
            granted.wanted |= self.lines.taken(&lock.keys[index].0);
        }
        if granted.wanted {
            self.suspect(txn, cx.now);
        } else if let Some(holder) = self.tip.txns.get_mut(&txn) {
            holder.yields_to = lock.yielding.then_some(to.caller);
        }
        self.counters.grants += 1;
        granted
    }

    fn grant_again(&mut self, cx: &Context, from: ReplyTo, lock: Lock) -> Result {
        let (mut rows, mut wanted) = (Vec::new(), false);
        for (index, (key, _)) in lock.keys.iter().enumerate() {
            match self.tip.locks.get(key).filter(|held| held.holder == lock.txn.id) {
                Some(held) if held.seq >= lock.seq => rows.push((index, self.row(cx, key)?)),
                _ if matches!(lock.wait, Wait::Skip { .. }) => continue,
                _ => return self.answer(from, Response::LockLost),
            }
            wanted |= self.lines.line(key).is_some();
        }
        self.answer(from, Response::Granted(Granted { wanted, ..granted(&lock, &rows, self.tip.safe_point) }))
    }

    pub fn release(&mut self, cx: &Context, from: ReplyTo, release: Release) -> Result {
        let Release { txn, seq, mut keys } = release;
        if self.lines.waiter(txn.id).is_some_and(|waiter| waiter.request.seq < seq) {
            self.lines.leave(txn.id);
        }
        if txn.primary != self.id {
            // Even with nothing to release, the number must be kept to turn a late lock request away.
            self.enter(txn, cx.now);
        }
        if self.tip.txns.contains_key(&txn.id) {
            keys.retain(|key| self.tip.locks.get(key).is_some_and(|lock| lock.holder == txn.id && lock.seq < seq));
            keys.iter().for_each(|key| self.lines.released(key));
            self.emit(Effect::Release { txn: txn.id, seq, keys });
        }
        self.answer(from, Response::Done)
    }

    /// Offers each row that has come free to the head of its line.
    pub fn hand_off(&mut self, cx: &Context) -> Result {
        while let Some(txn) = self.lines.next_candidate() {
            let Some(waiter) = self.lines.waiter(txn) else { continue };
            if waiter.request.keys.iter().any(|(key, _)| self.blocker(key, txn).is_some()) {
                continue;
            }
            // A dead waiter is skipped. One that a noted heartbeat may yet save keeps its turn.
            if waiter.request.txn.primary == self.id {
                self.check_txn_status(cx, txn)?;
            }
            let Some(waiter) = self.lines.waiter(txn) else { continue };
            let attempt = self.attempt(cx, &waiter.request)?;
            let Some(waiter) = self.lines.leave(txn) else { continue };
            let response = match attempt {
                Attempt::Grant(rows) => {
                    Response::Granted(self.grant(cx, waiter.reply, &waiter.request, rows, Some(waiter.since)))
                }
                Attempt::Refuse(refusal) => refusal,
                Attempt::Blocked(_) => unreachable!("none of its keys is blocked"),
            };
            self.out.reply(waiter.reply, response);
        }
        Ok(())
    }
}

fn version(row: &Option<Row>) -> Timestamp {
    row.as_ref().map_or(Timestamp::NONE, |row| row.version)
}

/// An absent row may have been deleted at any time up to the safe point, so the grant is true only from there.
fn granted(lock: &Lock, rows: &[Taken], safe_point: Timestamp) -> Granted {
    let start_ts = rows.iter().map(|(_, row)| version(row)).fold(lock.start_ts.max(safe_point), Ord::max);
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
    Granted { start_ts, fresh: Timestamp::NONE, rows: rows.collect(), waited: false, wanted: false }
}
