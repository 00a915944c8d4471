//! Nobody is told "sold out" beside a free seat: a take is refused, a key passed over or a lock in conflict only for a cause.
//!
//! What a transaction was not granted, or has rolled back, may stay on a shard for a while. So only a commit or a detach that
//! was acknowledged before the call counts as making room, and only rows that few have used are judged.

use rustc_hash::FxHashMap;

use super::counters::Counters;
use super::model::{Call, History, Key, Moment, Request, Txn, Value};
use super::report::{Findings, Kind};
use super::serial::keys_read;
use super::versions::Versions;
use crate::history::{Failure, Micros, SECOND};

const FEW_USERS: usize = 16;
/// A client remembers so many rows, however large they are.
const REMEMBERED_ROWS: usize = 3;
/// A little less than a shard waits for word of a holder, before it takes that one for open.
const PATIENCE: Micros = SECOND / 5;

struct Judge<'a> {
    history: &'a History,
    versions: &'a Versions,
    counters: &'a Counters,
    /// Those who have asked for each key or written it. The list ends once it is too long.
    users: FxHashMap<Key, Vec<&'a Txn>>,
}

pub fn check(history: &History, versions: &Versions, counters: &Counters, findings: &mut Findings) {
    let judge = Judge { history, versions, counters, users: users(history) };
    for (txn, call) in history.txns.iter().flat_map(|txn| txn.calls.iter().map(move |call| (txn, call))) {
        let Some(&(answered, _)) = call.reply.as_ref().filter(|_| txn.resume.is_none()) else { continue };
        let fails_as = |failure| call.failure().is_some_and(|(_, why)| why == failure);
        let mut must_succeed = |is_refused: bool, what: &dyn Fn() -> String| {
            findings.judged.sure_calls += 1;
            if is_refused {
                let message = format!("{:?} {}", txn.name, what());
                findings.violation(Kind::WrongAnswer, message, [call.sent.line, answered.line]);
            }
        };
        match call.request {
            Request::Take { key, amount } if judge.least_left(txn, call, key) >= Some(amount.into()) => {
                let what = || format!("was refused {amount} of {:?}, which had as many left", history.key(key));
                must_succeed(fails_as(Failure::Insufficient), &what);
            }
            Request::Lock { ref keys, ref expect, wait, take, .. } => {
                if judge.can_move(txn, call) {
                    must_succeed(fails_as(Failure::Conflict), &|| "conflicted, though no read had changed".into());
                }
                if let [key] = keys[..]
                    && (wait, take.unwrap_or(1)) == (0, 1)
                    && answered.t < call.sent.t + PATIENCE
                    && judge.is_free(txn, call, key, expect.first().map(|&(_, value)| value))
                {
                    must_succeed(fails_as(Failure::Busy), &|| {
                        format!("passed over {:?}, which was free", history.key(key))
                    });
                }
            }
            _ => {}
        }
    }
}

fn users(history: &History) -> FxHashMap<Key, Vec<&Txn>> {
    let mut users = FxHashMap::<Key, Vec<&Txn>>::default();
    let may_be_judged = |call: &&Call| matches!(call.request, Request::Take { .. } | Request::Lock { wait: 0, .. });
    for call in history.txns.iter().flat_map(|txn| &txn.calls).filter(may_be_judged) {
        users.extend(call.claims().first().map(|&key| (key, Vec::new())));
    }
    for txn in &history.txns {
        let written = txn.writes.iter().chain(&txn.dropped).map(|write| &write.key);
        for key in txn.calls.iter().flat_map(Call::claims).chain(written) {
            if let Some(users) = users.get_mut(key).filter(|users| users.len() <= FEW_USERS)
                && users.last().is_none_or(|&last| !std::ptr::eq(last, txn))
            {
                users.push(txn);
            }
        }
    }
    users
}

impl<'a> Judge<'a> {
    /// The others who may have used the key before the call ended, unless they are too many.
    fn rivals(&self, txn: &Txn, call: &Call, key: Key) -> Option<impl Iterator<Item = &'a Txn>> {
        let (users, answered) = (self.users.get(&key).filter(|it| it.len() <= FEW_USERS)?, call.reply.as_ref()?.0);
        let others = users.iter().copied().filter(move |&other| !std::ptr::eq(other, txn));
        Some(others.filter(move |other| !self.history.before(answered.t, other.began.t)))
    }

    fn had_committed(&self, txn: &Txn, by: Moment) -> bool {
        txn.commit.and(txn.acknowledged()).is_some_and(|told| self.history.before(told.at.t, by.t))
    }

    /// The least that the counter can have had for this take.
    fn least_left(&self, txn: &Txn, call: &Call, key: Key) -> Option<i128> {
        let least = |other: &Txn| {
            if self.had_committed(other, call.sent)
                && let Some(&delta) = other.deltas(other.writes.len()).get(&key)
            {
                return delta;
            }
            let asked = other.calls.iter().map(|call| match call.request {
                Request::Take { key: taken, amount } if taken == key => -i128::from(amount),
                _ => 0,
            });
            let deltas = other.writes.iter().chain(&other.dropped).filter(|it| it.key == key).filter_map(|it| it.delta);
            asked.chain(deltas.filter(|delta| !delta.taken).map(|delta| delta.amount.min(0))).sum()
        };
        // The reservation of a take that failed may have yet to be given back.
        let has_failed = |it: &Call| !std::ptr::eq(it, call) && it.claims() == [key] && it.failure().is_some();
        if self.rivals(txn, call, key)?.chain([txn]).any(|user| user.calls.iter().any(has_failed)) {
            return None;
        }
        let own = txn.deltas(call.writes_before).get(&key).copied().unwrap_or(0);
        Some(own + self.rivals(txn, call, key)?.map(least).sum::<i128>())
    }

    /// Whether everybody who has asked for the key was granted it, and had given it up before the call.
    fn is_free(&self, txn: &Txn, call: &Call, key: Key, expected: Option<Value>) -> bool {
        let is_unwritten = self.versions.acknowledged(key).is_empty() && self.versions.unsettled(key).is_empty();
        let has_let_go = |other: &Txn| {
            let has_committed = self.had_committed(other, call.sent);
            let mut asks = other.calls.iter().filter(|it| it.claims().contains(&key)).peekable();
            let may_write = other.writes.iter().chain(&other.dropped).any(|write| write.key == key);
            asks.peek().is_some()
                && (has_committed || !may_write)
                && asks.all(|ask| {
                    let was_granted = ask.read().is_some_and(|grant| grant.rows.iter().any(|row| row.0 == key));
                    let is_unlocked = || ask.unlocked_at(key).is_some_and(|at| self.had_detached(other, at, call.sent));
                    was_granted && (has_committed || is_unlocked())
                })
        };
        let is_first_use =
            txn.calls.iter().filter(|it| it.claims().contains(&key)).count() == 1 && call.writes_before == 0;
        expected.is_none_or(|value| value.is_none() && is_unwritten)
            && is_first_use
            && !self.counters.has(key)
            && self.can_move(txn, call)
            && self.rivals(txn, call, key).is_some_and(|mut rivals| rivals.all(has_let_go))
    }

    /// Whether the owner that the transaction had `then` was told of its detach before `by`.
    fn had_detached(&self, txn: &Txn, then: Moment, by: Moment) -> bool {
        let mut owners = std::iter::successors(Some(txn), |it| Some(self.history.txn(it.resumes?)));
        let owner = owners.find(|owner| !self.history.before(then.t, owner.owned_from().t));
        owner.and_then(|owner| owner.detach?.answered).is_some_and(|answered| self.history.before(answered.t, by.t))
    }

    /// Whether all that it had read before the call is small, and never changed again.
    fn can_move(&self, txn: &Txn, call: &Call) -> bool {
        let Judge { history, versions, counters, .. } = self;
        let mut rows = 0;
        let mut earlier = txn.calls.iter().take_while(|&earlier| !std::ptr::eq(earlier, call));
        !txn.pinned
            && earlier.all(|earlier| {
                let Some(read) = earlier.read() else { return false };
                let is_final = |key: Key| {
                    let (seen, unseen) = versions.split(key, read.ts);
                    let may_expire = seen.last().is_some_and(|last| history.txn(last.txn).due(key).is_some());
                    unseen.is_empty() && versions.unsettled(key).is_empty() && !may_expire && !counters.has(key)
                };
                rows += read.rows.len().max(1);
                rows <= REMEMBERED_ROWS && keys_read(history, versions, counters, txn, read).into_iter().all(is_final)
            })
    }
}
