//! Runs a driver's operations, and records what the application saw.

use super::{Happening, World};
use crate::history::{Listing, Read, Refusal, Seen, Told, TxnRecord};
use crate::time::{MS, Micros};
use leasehold_coordinator::{Answer, Error, Handle, Op, Options, Outcome, PAGE_BYTES, Status, Step};
use leasehold_proto::{Key, Request, Response, Timestamp, TxnId, Value, Verdict};

/// A transaction's place in [`crate::history::History::txns`].
pub type TxnIndex = usize;

pub(super) struct Session {
    app: usize,
    handle: Handle,
    running: Option<(Op, Micros)>,
}

impl World {
    pub fn begin(&mut self, app: usize, options: Options) -> TxnIndex {
        let (max_hold, historic) = (options.max_hold_ms.map(|ms| ms * MS), options.start_ts != Timestamp::NONE);
        let pinned = options.pinned;
        let handle = self.coordinate(app, |coordinator, _| coordinator.begin(options)).expect("valid options");
        let txn = self.sessions.len();
        self.sessions.push(Session { app, handle, running: None });
        self.apps[app].txns.insert(handle, txn);
        let lease_ms = self.txn_status(txn).expect("it has just begun").lease_ms;
        self.history.txns.push(TxnRecord {
            app,
            lease_ms,
            historic,
            pinned,
            max_hold,
            began: self.now,
            ..TxnRecord::default()
        });
        txn
    }

    pub fn write(&mut self, txn: TxnIndex, key: Key, value: Option<Value>) {
        let Session { app, handle, .. } = self.sessions[txn];
        self.note(format_args!("c{app} t{txn} writes {key:?} {value:?}"));
        if self.coordinate(app, |coordinator, _| coordinator.write(handle, key.clone(), value.clone())).is_ok() {
            self.history.txns[txn].deltas.remove(&key);
            self.history.txns[txn].writes.insert(key, value);
        }
    }

    pub fn add(&mut self, txn: TxnIndex, key: Key, amount: i64) {
        let Session { app, handle, .. } = self.sessions[txn];
        self.note(format_args!("c{app} t{txn} adds {amount} to {key:?}"));
        if self.coordinate(app, |coordinator, _| coordinator.add(handle, key.clone(), amount)).is_ok() {
            self.history.txns[txn].added_to.push(key.clone());
            self.history.txns[txn].count(key, amount);
        }
    }

    pub fn submit(&mut self, txn: TxnIndex, op: Op) {
        let Session { app, handle, .. } = self.sessions[txn];
        self.note(format_args!("c{app} t{txn} starts {op:?}"));
        match op {
            Op::Commit { .. } | Op::Rollback => self.lets_go(txn),
            Op::Detach { ttl, .. } => self.detach_asked(txn, ttl),
            Op::Resume(_) => self.resume_asked(txn),
            _ => {}
        }
        if let Op::Rollback = op {
            self.history.txns[txn].ended.get_or_insert(self.now);
        }
        self.sessions[txn].running = Some((op.clone(), self.now));
        self.coordinate(app, |coordinator, now| coordinator.submit(now, handle, op));
    }

    /// Has the lease renewed only up to a sign of life that is this old.
    pub fn vouch(&mut self, txn: TxnIndex, age: Micros) {
        let Session { app, handle, .. } = self.sessions[txn];
        self.note(format_args!("c{app} t{txn} was alive {age} us ago"));
        self.coordinate(app, |coordinator, now| coordinator.vouch(now, handle, age));
    }

    pub fn cancel(&mut self, txn: TxnIndex) {
        let Session { app, handle, .. } = self.sessions[txn];
        self.note(format_args!("c{app} t{txn} cancels"));
        self.sessions[txn].running = None;
        self.coordinate(app, |coordinator, now| coordinator.cancel(now, handle));
    }

    /// Drops the transaction, as an application does when it goes out of scope.
    pub fn end(&mut self, txn: TxnIndex) {
        let Session { app, handle, .. } = self.sessions[txn];
        self.note(format_args!("c{app} t{txn} ends"));
        self.note_identity(txn);
        self.lets_go(txn);
        self.history.txns[txn].ended.get_or_insert(self.now);
        self.apps[app].txns.remove(&handle);
        self.coordinate(app, |coordinator, now| coordinator.end(now, handle));
    }

    /// Once it has detached, it has nothing to let go of.
    fn lets_go(&mut self, txn: TxnIndex) {
        let record = &mut self.history.txns[txn];
        if record.detach.as_ref().is_none_or(|detach| detach.answered.is_none()) {
            record.let_go.get_or_insert(self.now);
        }
    }

    /// The coordinator forgets the transaction, and tells nobody.
    pub fn abandon(&mut self, txn: TxnIndex) {
        let Session { app, handle, .. } = self.sessions[txn];
        self.note_identity(txn);
        self.history.txns[txn].ended.get_or_insert(self.now);
        self.coordinate(app, |coordinator, _| coordinator.abandon(handle));
    }

    pub fn stop_at(&mut self, txn: TxnIndex, step: Step) {
        let Session { app, handle, .. } = self.sessions[txn];
        self.coordinate(app, |coordinator, _| coordinator.stop_at(handle, step));
    }

    /// Lets a stopped transaction go on.
    pub fn thaw(&mut self, txn: TxnIndex) {
        let Session { app, handle, .. } = self.sessions[txn];
        self.coordinate(app, |coordinator, now| coordinator.thaw(now, handle));
    }

    pub fn txn_status(&self, txn: TxnIndex) -> Option<Status> {
        let Session { app, handle, .. } = self.sessions[txn];
        let app = &self.apps[app];
        app.coordinator.as_ref()?.status(app.process.clock.read(self.now), handle)
    }

    pub(super) fn note_identity(&mut self, txn: TxnIndex) {
        let Some(identity) = self.txn_status(txn).and_then(|status| status.identity) else { return };
        let identities = &mut self.history.txns[txn].identities;
        if identities.last().is_none_or(|(id, _)| *id != identity.id) {
            identities.push((identity.id, identity.primary));
        }
    }

    pub(super) fn done(&mut self, txn: TxnIndex, result: Result<Answer, Error>) {
        let Session { app, ref mut running, .. } = self.sessions[txn];
        let (op, started) = running.take().expect("an answer to no operation");
        let status = self.txn_status(txn).expect("an answer for a forgotten handle");
        self.note(format_args!("c{app} t{txn} hears {result:?} {status:?}"));
        self.note_identity(txn);
        self.findings.tally.count(result.as_ref().map_or_else(Error::kind, |_| "ok"));
        let TxnRecord { writes, deltas, locks, prompt_calls, .. } = &mut self.history.txns[txn];
        let may_wait = match op {
            Op::Lock { wait, .. } | Op::Take { wait, .. } => wait > 0,
            Op::Commit { wait } => {
                wait > 0 && writes.keys().chain(deltas.keys()).any(|key| locks.iter().all(|(held, _)| held != key))
            }
            _ => false,
        };
        prompt_calls.extend((!may_wait).then_some((started, self.now)));
        match (op, &result) {
            (Op::Outcome(token) | Op::Settle(token), Ok(Answer::Outcome(outcome))) => {
                self.heard_of(token.txn, *outcome)
            }
            (Op::Detach { .. }, _) => self.detach_answered(txn, started, &result),
            (Op::Resume(handle), Ok(_)) => self.resumed(txn, handle),
            (Op::Resume(handle), &Err(Error::Committed { at })) => self.heard_of(handle.txn, Outcome::Committed(at)),
            (Op::Resume(handle), &Err(Error::RolledBack(why))) => self.heard_of(handle.txn, Outcome::RolledBack(why)),
            (Op::Raw { group, request }, Ok(Answer::Reply(reply))) => match (request, reply.response.clone()) {
                (Request::Abort { txn }, Response::Decided(Verdict::Committed(at))) => {
                    self.heard_of(txn, Outcome::Committed(at))
                }
                (Request::Abort { txn }, Response::Decided(Verdict::RolledBack { reason, .. })) => {
                    self.heard_of(txn, Outcome::RolledBack(reason))
                }
                (Request::Held { .. }, Response::Held { keys, resume: None }) => {
                    self.history.listings.push(Listing { shard: group, asked: started, answered: self.now, keys });
                }
                _ => {}
            },
            (_, Err(Error::Detached)) => {}
            (Op::Outcome(_) | Op::Settle(_), _) => {}
            (op, result) => record(&mut self.history.txns[txn], self.now, status.start_ts, op, result),
        }
        self.happenings.push_back(Happening::Done(txn, result));
    }

    fn heard_of(&mut self, txn: TxnId, outcome: Outcome) {
        let told = match outcome {
            Outcome::Committed(at) => Told::Committed(at),
            Outcome::RolledBack(_) => Told::RolledBack,
            Outcome::Undecided => return,
        };
        let mut txns = self.history.txns.iter_mut().rev();
        let subject = txns.find(|it| !it.is_handed_on() && it.identities.iter().any(|(id, _)| *id == txn));
        subject.expect("a token of no transaction").told.push((told, self.now));
    }
}

fn record(txn: &mut TxnRecord, now: Micros, at: Timestamp, op: Op, result: &Result<Answer, Error>) {
    txn.errors.extend(result.as_ref().err().map(|error| (error.clone(), now)));
    let changed: Vec<_> = txn.writes.keys().chain(txn.deltas.keys()).cloned().collect();
    let mut seen = Vec::new();
    let mut take = |key: Key, value: &Option<Value>| {
        if !txn.locks.iter().any(|(held, _)| *held == key) {
            txn.locks.push((key.clone(), now));
        }
        Seen::Value(key, value.clone())
    };
    match (op, result) {
        (Op::StartTs, Ok(_)) => seen.push(Seen::Nothing),
        (Op::Get(keys), Ok(Answer::Values(values))) => {
            assert_eq!(keys.len(), values.len(), "one value for each key");
            seen.extend(keys.into_iter().zip(values).map(|(key, value)| Seen::Value(key, value.clone())));
        }
        (Op::Scan { start, end, limit }, Ok(Answer::Rows(rows))) => {
            seen.push(Seen::Range { start, end, limit, rows: rows.clone() });
        }
        (Op::Page { start, end, limit }, Ok(Answer::Rows(rows))) => {
            let full = rows.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>() >= PAGE_BYTES;
            seen.push(Seen::Range { start, end, limit: if full { rows.len() } else { limit }, rows: rows.clone() });
        }
        (Op::Lock { keys, .. }, Ok(Answer::Values(values))) => {
            assert_eq!(keys.len(), values.len(), "one value for each key");
            for ((key, expected), value) in keys.into_iter().zip(values) {
                assert!(changed.contains(&key) || expected.allows(value.as_deref()), "{key:?} is not as expected");
                seen.push(take(key, value));
            }
        }
        (Op::SkipLocked { keys, limit }, Ok(Answer::Taken(rows))) => {
            assert!(rows.len() <= limit, "more rows than the limit");
            for (key, value) in rows {
                let offered =
                    |(it, expected): &(Key, leasehold_proto::Expect)| it == key && expected.allows(value.as_deref());
                assert!(changed.contains(key) || keys.iter().any(offered), "{key:?} is not as expected");
                seen.push(take(key.clone(), value));
            }
        }
        (Op::Lock { keys, .. }, Err(Error::Unexpected { key })) if !changed.contains(key) => {
            let (key, expected) = keys.into_iter().find(|(it, _)| it == key).expect("a key of the call");
            txn.refusals.push(Refusal { key, expected, answered: now });
        }
        (Op::Take { key, amount, .. }, Ok(_)) => {
            txn.reservations.extend((!txn.writes.contains_key(&key)).then(|| (key.clone(), now)));
            txn.count(key, -(amount as i64));
        }
        (Op::Commit { .. }, Ok(Answer::Timestamp(committed))) => {
            seen.extend((!txn.reads.is_empty()).then_some(Seen::Nothing));
            txn.told.push((Told::Committed(*committed), now));
        }
        (Op::Commit { .. }, Err(Error::Unknown { .. })) => _ = txn.ended.get_or_insert(now),
        (Op::Commit { .. } | Op::Rollback, _) | (_, Err(Error::RolledBack(_))) => {
            txn.told.push((Told::RolledBack, now));
            txn.ended.get_or_insert(now);
        }
        _ => {}
    }
    // With no timestamp it has read only its own writes, or nothing.
    let reads = seen.into_iter().map(|seen| Read { at, seen, own: txn.writes.clone(), own_deltas: txn.deltas.clone() });
    txn.reads.extend(reads.filter(|_| at != Timestamp::NONE));
}
