//! Runs a driver's operations, and records what the application saw.

use super::{Happening, World};
use crate::claims::{Denial, Denied};
use crate::history::{Asked, Called, Grant, Listing, LockWait, Read, Refusal, Seen, Told, TxnRecord};
use crate::time::{MS, Micros, NEVER};
use leasehold_coordinator::{Answer, Error, Handle, Lease, Op, Options, Outcome, PAGE_BYTES, Status, Step};
use leasehold_proto::{
    AbortReason, Expect, Key, Past, Request, Response, SnapshotCall, Timestamp, TxnId, Value, Verdict,
};

/// A transaction's place in [`crate::history::History::txns`].
pub type TxnIndex = usize;

pub(super) struct Session {
    app: usize,
    handle: Handle,
    running: Option<(Op, Micros)>,
    /// The running operation's place in [`crate::history::History::waits`].
    wait: Option<usize>,
    cancels_at_answer: bool,
}

impl World {
    pub fn begin(&mut self, app: usize, options: Options) -> TxnIndex {
        let (max_hold, historic) = (options.max_hold_ms.map(|ms| ms * MS), options.start_ts != Timestamp::NONE);
        let (pinned, serializable, attempt) = (options.pinned, options.serializable, options.nonce);
        let handle = self.coordinate(app, |coordinator, _| coordinator.begin(options)).expect("valid options");
        let txn = self.sessions.len();
        self.sessions.push(Session { app, handle, running: None, wait: None, cancels_at_answer: false });
        self.apps[app].txns.insert(handle, txn);
        let lease_ms = self.txn_status(txn).expect("it has just begun").lease_ms;
        self.history.txns.push(TxnRecord {
            app,
            lease_ms,
            historic,
            pinned,
            serializable,
            max_hold,
            attempt,
            began: self.now,
            ..TxnRecord::default()
        });
        txn
    }

    pub fn write(&mut self, txn: TxnIndex, key: Key, value: Option<Value>) {
        self.write_for(txn, key, value, None);
    }

    pub fn write_for(&mut self, txn: TxnIndex, key: Key, value: Option<Value>, ttl: Option<Micros>) {
        let Session { app, handle, .. } = self.sessions[txn];
        self.note(format_args!("c{app} t{txn} writes {key:?} {value:?} for {ttl:?}"));
        let time = ttl.map(std::time::Duration::from_micros);
        if self
            .coordinate(app, |coordinator, _| coordinator.write_for(handle, key.clone(), value.clone(), time))
            .is_ok()
        {
            self.written(txn, key.clone(), value);
            self.history.txns[txn].ttls.extend(ttl.map(|ttl| (key, ttl)));
        }
    }

    /// Writes them as packed rows. Its commit must follow.
    pub fn load(
        &mut self,
        txn: TxnIndex,
        rows: std::collections::BTreeMap<Key, Option<Value>>,
        deadline: Option<Timestamp>,
    ) {
        let Session { app, handle, .. } = self.sessions[txn];
        self.note(format_args!("c{app} t{txn} loads {rows:?}"));
        let packed = rows.iter().map(|(key, value)| leasehold_proto::PackedRow::new(key, value.as_deref())).collect();
        if self
            .coordinate(app, |coordinator, _| {
                coordinator.pack(handle, leasehold_proto::PackedWrites { rows: packed, deadline, ..Default::default() })
            })
            .is_ok()
        {
            self.history.txns[txn].loads = true;
            rows.into_iter().for_each(|(key, value)| self.written(txn, key, value));
        }
    }

    fn written(&mut self, txn: TxnIndex, key: Key, value: Option<Value>) {
        self.history.txns[txn].note_write(&key);
        self.history.txns[txn].deltas.remove(&key);
        self.history.txns[txn].ttls.remove(&key);
        self.history.txns[txn].writes.insert(key, value);
    }

    pub fn add(&mut self, txn: TxnIndex, key: Key, amount: i64) {
        let Session { app, handle, .. } = self.sessions[txn];
        self.note(format_args!("c{app} t{txn} adds {amount} to {key:?}"));
        if self.coordinate(app, |coordinator, _| coordinator.add(handle, key.clone(), amount)).is_ok() {
            self.history.txns[txn].added_to.push((key.clone(), amount));
            self.history.txns[txn].count(key, amount);
        }
    }

    pub fn submit(&mut self, txn: TxnIndex, op: Op) {
        let Session { app, handle, .. } = self.sessions[txn];
        self.note(format_args!("c{app} t{txn} starts {op:?}"));
        match op {
            Op::Commit { .. } | Op::Rollback | Op::GiveBack => self.lets_go(txn),
            Op::Settle(token) => self.history.ends_asked.extend([token.hold.unwrap_or(token.txn)]),
            Op::Unlock(ref keys) => self.history.txns[txn].unlock(keys, self.now),
            Op::Detach { ttl, secret, ref publish, .. } => self.detach_asked(txn, ttl, secret, publish.clone()),
            Op::Resume(handle) => self.resume_asked(txn, handle),
            Op::StartAt(ref past) => {
                let record = &mut self.history.txns[txn];
                (record.historic, record.opened) =
                    (true, if let Past::Name(name) = past { Some(name.clone()) } else { None });
            }
            Op::Raw { request: Request::Snapshot(_, ref call), .. }
                if let SnapshotCall::Drop { name, .. } = &**call =>
            {
                self.history.named.entry(name.clone()).and_modify(|(.., until)| *until = self.now.min(*until));
            }
            _ => {}
        }
        if !matches!(op, Op::Get(_) | Op::Scan { .. } | Op::Page { .. } | Op::StartTs) {
            self.history.txns[txn].first_lock_call.get_or_insert(self.now);
        }
        if let Op::Commit { .. } = op {
            self.history.txns[txn].commit_began.get_or_insert(self.now);
        }
        if let Op::Rollback = op {
            self.history.ends_asked.extend(self.txn_status(txn).and_then(|status| status.hold));
        }
        if let Op::Rollback | Op::GiveBack = op {
            self.history.txns[txn].ended.get_or_insert(self.now);
        }
        self.stops_waiting(txn);
        self.history.txns[txn].begin_beside_prelocks(&op, self.now);
        if let Op::Lock { wait: 1.., .. }
        | Op::Prelock { wait: 1.., .. }
        | Op::Take { wait: 1.., .. }
        | Op::Commit { wait: 1.. } = op
        {
            self.sessions[txn].wait = Some(self.history.waits.len());
            self.history.waits.push(LockWait { txn, identity: None, from: self.now, until: self.now });
        }
        self.sessions[txn].running = Some((op.clone(), self.now));
        self.coordinate(app, |coordinator, now| coordinator.submit(now, handle, op.clone()));
        self.note_wait(txn);
        self.note_asked(txn, op);
    }

    fn note_asked(&mut self, txn: TxnIndex, op: Op) {
        let identity = self.txn_status(txn).and_then(|status| status.identity);
        let record = &mut self.history.txns[txn];
        let mut keys: Vec<_> = match op {
            Op::Lock { keys, .. } | Op::SkipLocked { keys, .. } => keys.into_iter().map(|(key, _)| key).collect(),
            Op::LockFirst(groups) => groups.keys().cloned().collect(),
            Op::Take { key, .. } => vec![key],
            Op::Commit { .. } | Op::Detach { .. } => {
                let is_wanted = |key| {
                    record.writes.contains_key(key) || record.deltas.contains_key(key) || record.basket(key).is_some()
                };
                return record.asked = record.asked.iter().filter(|it| !is_wanted(&it.key)).cloned().collect();
            }
            _ => return,
        };
        record.asked.retain(|asked| !keys.contains(&asked.key));
        keys.retain(|key| record.locks.iter().chain(&record.reservations).all(|(held, _)| held != key));
        keys.retain(|key| record.prelocks.iter().all(|it| it.key != key || it.granted.is_none()));
        let (Some(identity), true) = (identity, self.sessions[txn].running.is_some()) else { return };
        let asked = |key| Asked { key, identity: identity.id, began: self.now, given_up: NEVER };
        record.asked.extend(keys.into_iter().map(asked));
    }

    /// The running call has ended, with whatever it has been told that it holds.
    fn gives_up(&mut self, txn: TxnIndex) {
        let TxnRecord { asked, locks, reservations, .. } = &mut self.history.txns[txn];
        asked.retain(|asked| locks.iter().chain(&*reservations).all(|(held, _)| *held != asked.key));
        asked.iter_mut().for_each(|asked| asked.given_up = asked.given_up.min(self.now));
    }

    fn note_wait(&mut self, txn: TxnIndex) {
        let Some(wait) = self.sessions[txn].wait else { return };
        let identity = self.txn_status(txn).and_then(|status| status.identity).map(|it| it.id);
        let wait = &mut self.history.waits[wait];
        (wait.identity, wait.until) = (identity.or(wait.identity), self.now);
    }

    pub(super) fn stops_waiting(&mut self, txn: TxnIndex) {
        self.note_wait(txn);
        self.sessions[txn].wait = None;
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
        self.sessions[txn].cancels_at_answer = false;
        if let Some((op, _)) = self.sessions[txn].running.take() {
            self.history.txns[txn].end_beside_prelocks(&op, None, self.now);
        }
        self.gives_up(txn);
        self.stops_waiting(txn);
        self.coordinate(app, |coordinator, now| coordinator.cancel(now, handle));
    }

    /// Cancels the next operation to end, while its answer is on the way.
    pub fn cancel_at_answer(&mut self, txn: TxnIndex) {
        self.sessions[txn].cancels_at_answer = true;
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
        self.stops_waiting(txn);
        let record = &mut self.history.txns[txn];
        if record.detach.as_ref().is_none_or(|detach| detach.answered.is_none()) {
            record.let_go.get_or_insert(self.now);
        }
    }

    /// The coordinator forgets the transaction, and tells nobody.
    pub fn abandon(&mut self, txn: TxnIndex) {
        let Session { app, handle, .. } = self.sessions[txn];
        self.note(format_args!("c{app} t{txn} is abandoned"));
        self.note_identity(txn);
        let TxnRecord { ended, asked, .. } = &mut self.history.txns[txn];
        ended.get_or_insert(self.now);
        // A call that was cancelled in this very round has sent nothing yet, and now never will.
        asked.iter_mut().filter(|it| it.given_up == self.now).for_each(|it| it.given_up = NEVER);
        self.coordinate(app, |coordinator, _| coordinator.abandon(handle));
    }

    /// The same in the middle of an operation, whose caller hears nothing.
    pub fn abandon_midway(&mut self, txn: TxnIndex) {
        self.sessions[txn].cancels_at_answer = true;
        self.abandon(txn);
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
        if self.sessions[txn].cancels_at_answer {
            self.note_identity(txn);
            return self.cancel(txn);
        }
        let Session { app, ref mut running, .. } = self.sessions[txn];
        let (op, started) = running.take().expect("an answer to no operation");
        let status = self.txn_status(txn).expect("an answer for a forgotten handle");
        self.note(format_args!("c{app} t{txn} hears {result:?} {status:?}"));
        self.note_identity(txn);
        self.stops_waiting(txn);
        self.findings.tally.count(result.as_ref().map_or_else(Error::kind, |_| "ok"));
        let identity = status.identity.map(|it| it.id);
        let leased = &mut self.history.txns[txn].leased;
        let is_new = |id: &TxnId| status.lease == Lease::Held && leased.iter().all(|(known, _)| known != id);
        leased.extend(identity.filter(is_new).map(|id| (id, self.now)));
        let denied = Denied::by(&op, &result, &self.history.txns[txn]).into_iter();
        self.history.claims.denials.extend(denied.map(|what| Denial {
            txn,
            identity,
            asked: started,
            answered: self.now,
            what,
        }));
        let awaits_detach = matches!(&op, Op::FindHold(key) if self.history.was_detaching(key, started));
        let keys = self.history.txns[txn].keys_needed_by(&op);
        let TxnRecord { writes, deltas, locks, calls, .. } = &mut self.history.txns[txn];
        let may_wait = match op {
            Op::Lock { wait, .. } | Op::Prelock { wait, .. } | Op::Take { wait, .. } => wait > 0,
            Op::Commit { wait } | Op::Detach { wait, .. } => {
                let published = if let Op::Detach { publish, .. } = &op { Some(publish.keys()) } else { None };
                let mut keys = writes.keys().chain(deltas.keys()).chain(published.into_iter().flatten());
                wait > 0 && keys.any(|key| locks.iter().all(|(held, _)| held != key))
            }
            _ => awaits_detach,
        };
        calls.push(Called { started, ended: self.now, may_wait, keys });
        if let (Op::Resume(_), Err(error)) = (&op, &result) {
            self.history.txns[txn].refused_resume = Some((error.clone(), self.now));
        }
        self.history.txns[txn].end_beside_prelocks(&op, Some(&result), self.now);
        let ends_hold = matches!((&op, &result), (Op::Rollback, Ok(_)) | (_, Err(Error::RolledBack(_))));
        match (op, &result) {
            (Op::Outcome(token) | Op::Settle(token), Ok(Answer::Outcome(outcome))) => {
                let asked = self.history.verdicts.get(&token.txn).map(|(verdict, _)| *verdict);
                let went_on = matches!(asked, Some(Verdict::RolledBack { reason: AbortReason::Detached, .. }));
                self.heard_of(token.hold.filter(|_| went_on).unwrap_or(token.txn), *outcome)
            }
            (op @ Op::Detach { .. }, _) => {
                let stale = result.clone().err().filter(|error| matches!(error, Error::StaleWrite { .. }));
                self.history.txns[txn].errors.extend(stale.map(|error| (error, self.now)));
                if let Err(Error::Unexpected { key }) = &result {
                    let refusal = Refusal { key: key.clone(), expected: Expect::Absent, answered: self.now };
                    self.history.txns[txn].refusals.push(refusal);
                }
                // Its locks may have moved the start timestamp.
                if result.is_ok() {
                    record(&mut self.history.txns[txn], self.now, status.start_ts, op, &result);
                }
                self.detach_answered(txn, status.lease, &result);
            }
            (Op::FindHold(key), Ok(Answer::Found(found))) => self.searched(key, started, found.as_deref().cloned()),
            (Op::Resume(handle), Ok(_)) => self.resumed(txn, handle),
            (Op::Extend { handle, ttl }, Ok(_)) => self.extended(handle, started, ttl),
            (Op::Resume(handle) | Op::Extend { handle, .. }, &Err(Error::Committed { at })) => {
                self.heard_of(handle.txn, Outcome::Committed(at))
            }
            (Op::Resume(handle) | Op::Extend { handle, .. }, &Err(Error::RolledBack(why))) => {
                self.heard_of(handle.txn, Outcome::RolledBack(why))
            }
            (Op::Raw { group, layout, request }, Ok(Answer::Reply(reply))) => match (request, reply.response.clone()) {
                (Request::Abort { txn }, Response::Decided(Verdict::Committed(at))) => {
                    self.heard_of(txn, Outcome::Committed(at))
                }
                (Request::Abort { txn }, Response::Decided(Verdict::RolledBack { reason, .. })) => {
                    self.heard_of(txn, Outcome::RolledBack(reason))
                }
                (Request::Snapshot(_, call), Response::Done) => {
                    if let SnapshotCall::Keep { name, at, keep_ms } = *call {
                        self.history.named.entry(name).or_insert((at, self.now, started + keep_ms * MS));
                    }
                }
                (Request::Held { .. }, Response::Held { keys, resume: None }) => {
                    self.history.listings.push(Listing {
                        shard: group,
                        layout,
                        asked: started,
                        answered: self.now,
                        keys,
                    });
                }
                _ => {}
            },
            (_, Err(Error::Detached)) => {}
            (Op::Outcome(_) | Op::Settle(_) | Op::Extend { .. }, _) => {}
            (op, result) => record(&mut self.history.txns[txn], self.now, status.start_ts, op, result),
        }
        if let Some(hold) = status.hold.filter(|_| ends_hold) {
            self.heard_of(hold, Outcome::RolledBack(AbortReason::Requested));
        }
        self.gives_up(txn);
        self.happenings.push_back(Happening::Done(txn, result));
    }

    fn heard_of(&mut self, txn: TxnId, outcome: Outcome) {
        let told = match outcome {
            Outcome::Committed(at) => Told::Committed(at),
            Outcome::RolledBack(_) => Told::RolledBack,
            Outcome::Undecided => return,
        };
        // Of a hold's owners, one at most has committed.
        let history = &self.history;
        let is_subject = |it: &TxnRecord| it.hold == Some(txn) || it.identities.iter().any(|(id, _)| *id == txn);
        let subjects = || (0..history.txns.len()).rev().filter(|&index| is_subject(&history.txns[index]));
        let committer = subjects().find(|&index| history.committed_at(&history.txns[index]).is_some());
        let first_owner = || subjects().find(|&index| history.txns[index].hold != Some(txn));
        let subject = committer.or_else(first_owner).expect("a token of no transaction");
        self.history.txns[subject].told.push((told, self.now));
    }
}

fn record(txn: &mut TxnRecord, now: Micros, at: Timestamp, op: Op, result: &Result<Answer, Error>) {
    // A lost snapshot has fewer excuses than other failures of its kind.
    let cause = |error: &Error| if *error == Error::resumer_too_old() { Error::TooOld } else { error.clone() };
    txn.errors.extend(result.as_ref().err().map(|error| (cause(error), now)));
    let changed: Vec<_> = txn.writes.keys().chain(txn.deltas.keys()).cloned().collect();
    let mut seen = Vec::new();
    let mut take = |key: Key, value: &Option<Value>| {
        if !txn.locks.iter().any(|(held, _)| *held == key) {
            txn.locks.push((key.clone(), now));
            txn.grants.push(Grant { key: key.clone(), heard: now, start_ts: at });
            txn.lock_withdrawn(&key);
        }
        Seen::Value(key, value.clone())
    };
    match (op, result) {
        (Op::StartTs, Ok(_)) => seen.push(Seen::Nothing),
        (Op::Get(keys), Ok(Answer::Values(values))) => {
            assert_eq!(keys.len(), values.len(), "one value for each key");
            seen.extend(keys.into_iter().zip(values).map(|(key, value)| Seen::Value(key, value.clone())));
        }
        (Op::Scan { start, end, limit, order }, Ok(Answer::Rows(rows))) => {
            seen.push(Seen::Range { start, end, order, limit, rows: rows.clone() });
        }
        (Op::Page { start, end, limit, order }, Ok(Answer::Page((rows, _)))) => {
            let full = rows.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>() >= PAGE_BYTES;
            seen.push(Seen::Range {
                start,
                end,
                order,
                limit: if full { rows.len() } else { limit },
                rows: rows.clone(),
            });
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
        (Op::LockFirst(groups), Ok(Answer::Group(Some((index, values))))) => {
            assert_eq!(groups.group(*index).count(), values.len(), "one value for each key");
            for ((key, expected), value) in groups.group(*index).cloned().zip(values) {
                assert!(changed.contains(&key) || expected.allows(value.as_deref()), "{key:?} is not as expected");
                seen.push(take(key, value));
            }
        }
        (Op::Unlock(keys), Ok(_)) => {
            for key in keys.into_iter().filter(|key| txn.unlocked.iter().any(|it| it.key == key)) {
                let identity = txn.identities.last().expect("it has had a lock").0;
                txn.asked.push(Asked { key: key.clone(), identity, began: txn.began, given_up: now });
                seen.push(Seen::Unlocked(key));
            }
        }
        (Op::Lock { keys, .. }, Err(Error::Unexpected { key })) if !changed.contains(key) => {
            let (key, expected) = keys.into_iter().find(|(it, _)| it == key).expect("a key of the call");
            txn.refusals.push(Refusal { key, expected, answered: now });
        }
        (Op::Take { key, amount, .. }, Ok(_)) => {
            let is_own = txn.writes.contains_key(&key) || txn.locks.iter().any(|(held, _)| *held == key);
            txn.reservations.extend((!is_own).then(|| (key.clone(), now)));
            txn.count(key, -(amount as i64));
        }
        (Op::Commit { .. }, Ok(Answer::Timestamp(committed))) => {
            txn.told.push((Told::Committed(*committed), now));
            txn.commit_returned.get_or_insert(now);
        }
        (Op::Commit { .. }, Err(Error::Unknown { .. })) => _ = txn.ended.get_or_insert(now),
        (_, Err(error)) if *error == Error::given_back() => {
            txn.told.push((Told::RolledBack, now));
            txn.ended.get_or_insert(now);
        }
        (Op::Commit { .. } | Op::Rollback | Op::GiveBack, _) | (_, Err(Error::RolledBack(_))) => {
            txn.told.push((Told::RolledBack, now));
            txn.ended.get_or_insert(now);
        }
        _ => {}
    }
    // A call that returns no row may move the start timestamp too, and the earlier reads must hold there.
    if seen.is_empty() && result.is_ok() && txn.start_ts().is_some_and(|start| start != at) {
        seen.push(Seen::Nothing);
    }
    // With no timestamp it has read only its own writes, or nothing.
    let reads = seen.into_iter().map(|seen| Read { at, seen, own: txn.own_rows(), own_deltas: txn.deltas.clone() });
    txn.reads.extend(Vec::from_iter(reads.filter(|_| at != Timestamp::NONE)));
}
