//! Commits: prewrites on the other shards whose locks are not implicit prepares, then one request to the primary.
//!
//! Invariant: once a commit request has been sent, only the primary's verdict ends the transaction.
//! Whatever goes wrong after that, a copy of the request may still commit it, so the coordinator asks
//! the primary to roll back and reports what it hears. If it hears nothing the outcome is unknown, and
//! nothing is touched.
//!
//! A primary that has collected a verdict cannot tell a zombie's first commit request from a repeat. So while the lease is in
//! doubt the coordinator first asks whether the transaction is still open.
//!
//! Written keys that are not held are locked as they are written. If one has a holder, a transaction
//! that has shown no identity starts again and locks all its keys in order. Any other keeps what it
//! has, and waits for the keys that it lacks. A prewrite cannot be given back, so if those keys are in several requests, it
//! locks them in order beforehand: it could otherwise deadlock with a single lock call. So does a resumer whose blind writes are
//! guarded, since only a lock request carries an expectation.
//!
//! A serializable transaction prewrites everything, and has its reads [verified](super::verify) before its commit request.
//!
//! An idle primary would first ask the oracle, to keep commits in order. So a quiet coordinator does that beside its prewrites.
//! It never waits for the answer.

use super::acquire::Acquire;
use super::prewrite::{self, Prewrites};
use super::read::Reading;
use super::verify::Verifying;
use super::{Advance, Progress, pending, refusal};
use crate::replan::Splits;
use crate::router::Target;
use crate::txn::{Phase, Transaction};
use crate::world::World;
use crate::*;
use leasehold_proto::limits::KEEP_RECENT_MS;
use leasehold_proto::*;

enum Stage {
    Starting,
    /// The record is being opened, if there is none, while the prewrites are on their way.
    Prewriting,
    /// Asking whether the record is still open, since this time.
    Checking(Micros),
    Locking(Box<Acquire>),
    Committing,
    /// The commit request met a holder.
    Blocked,
    /// Asking the primary to roll back, because of this.
    Settling(Error),
}

pub(crate) struct Committing {
    stage: Stage,
    prewrites: Prewrites,
    /// Until its reads have passed.
    verifying: Option<Box<Verifying>>,
    reading: Reading,
    /// `None` if it does not wait.
    wait_until: Option<Micros>,
    one_shot: bool,
    /// It may go on under a new identity, once.
    may_restart: bool,
    /// It has read nothing, so any start timestamp will do.
    blind: bool,
    /// It locks what it writes beforehand. So does one that is blind, if a conflict would end an identity that its token names.
    locks_first: bool,
    has_locked: bool,
    /// Its timestamp will be above one that the oracle has issued since the commit began.
    is_dated: bool,
    /// It is to ask for such a one, the call in which it does, and the lowest commit timestamp above the answer.
    wants_date: bool,
    dating: Option<u64>,
    above_date: Timestamp,
    /// Until then the primary's word that the record is open will do.
    checked_until: Micros,
    /// A shard has answered so. That stands if the record is still open.
    is_too_old: bool,
}

impl Committing {
    pub fn new(txn: &mut Transaction, world: &mut World, wait: Micros) -> Committing {
        let last_began = std::mem::replace(&mut world.committing_at, world.router.now);
        let is_stale = txn.identity.as_ref().is_some_and(|it| it.age_after_a_round(world.now()) >= KEEP_RECENT_MS * MS);
        let mut commit = Committing {
            stage: Stage::Starting,
            prewrites: Prewrites::default(),
            verifying: None,
            reading: Reading::new(world, Timestamp::NONE),
            wait_until: (wait > 0).then(|| world.now().saturating_add(wait)),
            one_shot: false,
            may_restart: txn.phase == Phase::Fresh,
            blind: (txn.start_ts == Timestamp::NONE || txn.is_snapshot_unused) && !txn.pinned,
            locks_first: txn.is_snapshot_unused && !txn.pinned && txn.identity.is_some() && !txn.writes.is_empty(),
            has_locked: false,
            is_dated: txn.start_ts == Timestamp::NONE || txn.written().next().is_none(),
            wants_date: is_stale && world.now() >= last_began + KEEP_RECENT_MS * MS,
            dating: None,
            above_date: Timestamp::NONE,
            checked_until: 0,
            is_too_old: false,
        };
        txn.says_it_is_blind = commit.blind;
        if !txn.start_ending() && txn.phase != Phase::CommittedEmpty {
            commit.reading.failure = Some(Error::RolledBack(AbortReason::Requested));
        } else {
            // Those of rows that it has read stay until the check.
            txn.release_prelocks(world, |txn, key| !(txn.writes.contains_key(key) || txn.options.serializable));
        }
        commit
    }

    pub fn locking(&mut self) -> Option<&mut Acquire> {
        if let Stage::Locking(acquire) = &mut self.stage { Some(acquire) } else { None }
    }

    pub fn is_checking(&self) -> bool {
        matches!(self.stage, Stage::Checking(_))
    }

    pub fn reply(&mut self, txn: &mut Transaction, world: &mut World, reply: Reply) {
        if self.dating.take_if(|call| *call == reply.id).is_some() {
            if let Response::Timestamp(at) = reply.response {
                (self.is_dated, self.above_date) = (true, Timestamp(at.0 + 1));
            }
            return;
        }
        let reply = match self.verifying.as_mut().filter(|verifying| verifying.awaits(reply.id)) {
            Some(verifying) => match verifying.reply(txn, world, reply) {
                Ok(Some(refusal)) => refusal,
                Ok(None) => return self.reading.give_up_at = world.give_up_at(),
                Err(conflict) => return self.reading.failure = Some(conflict),
            },
            None => reply,
        };
        match (&mut self.stage, reply.response) {
            (_, Response::Leader { .. } | Response::Decided(_)) => return,
            // A resumer must hear whether its hold has ended, and only the primary knows.
            (Stage::Prewriting, Response::TooOld) if txn.turn().is_some() && !txn.commit_sent() => {
                self.is_too_old = true;
                txn.close_calls(world);
                self.check(txn, world);
            }
            (Stage::Checking(_), Response::Undecided) if self.is_too_old => self.reading.failure = Some(Error::TooOld),
            (&mut Stage::Checking(since), Response::Undecided) => {
                (self.stage, self.checked_until) = (Stage::Prewriting, since.saturating_add(world.config.timeout));
            }
            (Stage::Checking(_), Response::TooOld) => {
                self.reading.failure = Some(Error::RolledBack(AbortReason::Expired))
            }
            // The primary has refused an earlier copy of the opening request, and that answer was lost.
            (Stage::Prewriting, Response::LockLost) if !txn.identity().opened => {
                self.reading.failure = Some(Error::RolledBack(AbortReason::NeverOpened))
            }
            (Stage::Prewriting, Response::Granted(_)) => {}
            (Stage::Prewriting, Response::Prewritten { min_commit }) => self.prewrites.prewritten(reply.id, min_commit),
            (stage @ (Stage::Prewriting | Stage::Committing), Response::Blocked { key, holder }) => {
                txn.met_holder = true;
                world.contention.note(&key);
                match stage {
                    _ if self.may_restart => self.reading.failure = Some(Error::Locked { key, holder: Some(holder) }),
                    Stage::Prewriting => self.prewrites.blocked(reply.id),
                    _ => *stage = Stage::Blocked,
                }
            }
            (stage @ Stage::Committing, Response::Demoted) => {
                self.prewrites.demoted();
                *stage = Stage::Prewriting;
            }
            // No copy of the request has committed, and none can any more.
            (stage @ Stage::Committing, Response::Moved { .. }) => *stage = Stage::Prewriting,
            (Stage::Starting, response) => self.reading.other(txn, world, response),
            (_, response) => self.reading.failure = Some(refusal(response)),
        }
        self.reading.give_up_at = world.give_up_at();
    }

    pub fn advance(&mut self, txn: &mut Transaction, world: &mut World) -> Advance<Timestamp> {
        loop {
            // A lock call that may replace its identity deals with that identity's verdict itself.
            let verdict = txn.verdict().filter(|_| !matches!(&self.stage, Stage::Locking(lock) if lock.is_first()));
            let cause = match verdict {
                Some(_) if txn.stops_at(world, Step::BeforeResolve) => return Ok(Progress::Until(Micros::MAX)),
                Some(verdict @ Verdict::Committed(at)) => {
                    txn.resolve(world, verdict);
                    return Ok(Progress::Done(at));
                }
                Some(Verdict::RolledBack { reason, .. }) => self.explain(txn, reason),
                None => match self.step(txn, world) {
                    Ok(Some(progress)) => return Ok(progress),
                    Ok(None) => continue,
                    Err(_) if matches!(self.stage, Stage::Settling(_)) => {
                        return Err(Error::Unknown { token: txn.token() });
                    }
                    Err(cause) if txn.commit_sent() => {
                        self.settle(txn, world, cause);
                        continue;
                    }
                    Err(cause) => cause,
                },
            };
            self.restart(txn, world, cause)?;
        }
    }

    fn explain(&self, txn: &Transaction, reason: AbortReason) -> Error {
        match (reason, &self.stage) {
            // A call that was cancelled would have gone on under a new identity, and this one only settles that.
            (
                AbortReason::Conflict | AbortReason::Blocked,
                Stage::Settling(cancelled @ Error::RolledBack(AbortReason::Requested)),
            ) => cancelled.clone(),
            (AbortReason::Conflict, _) => {
                let keys = unheld(txn, &self.prewrites.last).into_iter().filter(|key| txn.delta(key).is_none());
                Error::Conflict { keys: keys.collect() }
            }
            // It stopped renewing when it gave up, so even an expiry is not the cause.
            (AbortReason::Requested | AbortReason::NeverOpened | AbortReason::Expired, Stage::Settling(cause)) => {
                cause.clone()
            }
            _ => Error::RolledBack(reason),
        }
    }

    fn check(&mut self, txn: &mut Transaction, world: &mut World) {
        let Txn { id, primary, .. } = txn.identity().txn;
        txn.call(world, Target::Leader(primary), Request::Outcome { txn: id, unopened: None });
        self.stage = Stage::Checking(world.now());
    }

    fn settle(&mut self, txn: &mut Transaction, world: &mut World, cause: Error) {
        txn.close_calls(world);
        let (request, primary) = (txn.start_rollback(world), txn.identity().txn.primary);
        txn.call(world, Target::Leader(primary), request);
        if matches!(cause, Error::Unavailable(_)) {
            // The primary has had the whole timeout already.
            self.reading.give_up_at = world.now().saturating_add(world.config.timeout / 5);
        } else {
            self.reading.give_up_at = world.give_up_at();
        }
        self.stage = Stage::Settling(cause);
    }

    /// Goes on under a new identity if that can help. The old one is known never to commit.
    fn restart(&mut self, txn: &mut Transaction, world: &mut World, cause: Error) -> Result<(), Error> {
        let helps = match cause {
            Error::Locked { .. } | Error::RolledBack(AbortReason::Blocked | AbortReason::NeverOpened) => true,
            Error::Conflict { .. } => self.blind,
            _ => false,
        };
        if !(helps && std::mem::take(&mut self.may_restart)) {
            return Err(cause);
        }
        txn.met_holder |= cause == Error::RolledBack(AbortReason::Blocked);
        txn.discard_identity(world);
        txn.unpack()?;
        (self.one_shot, self.reading.failure, self.prewrites) = (false, None, Prewrites::default());
        self.lock(txn, world, txn.written().cloned().collect());
        Ok(())
    }

    fn lock(&mut self, txn: &Transaction, world: &World, keys: Vec<Key>) {
        // A wait that has run out still ends as a timeout.
        let wait = self.wait_until.map_or(0, |end| end.saturating_sub(world.now()).max(1));
        let pinned = !self.blind || txn.identity.is_some() && !self.locks_first;
        self.stage = Stage::Locking(Box::new(Acquire::for_commit(txn, world, keys, wait, pinned)));
    }

    /// Does what the stage allows. `None` asks to be called again.
    fn step(&mut self, txn: &mut Transaction, world: &mut World) -> Result<Option<Progress<Timestamp>>, Error> {
        const FROZEN: Option<Progress<Timestamp>> = Some(Progress::Until(Micros::MAX));
        if let Some(error) = self.reading.failure.take() {
            return Err(error);
        }
        if let Some(call) = self.dating.take_if(|_| !self.prewrites.is_busy()) {
            txn.close_call(world, call);
        }
        match &mut self.stage {
            Stage::Prewriting | Stage::Blocked if self.prewrites.layout < world.router.map.layout => {
                self.replan(txn, world);
                return Ok(None);
            }
            Stage::Starting if txn.stops_at(world, Step::BeforePrewrite) => return Ok(FROZEN),
            Stage::Starting if self.locks_first => {
                let writes = prewrite::writes(txn, world);
                self.lock(txn, world, writes.iter().flat_map(|(_, writes)| unheld(txn, writes)).collect());
                return Ok(None);
            }
            Stage::Starting if self.reading.at(txn, world, usize::MAX).is_none() => {}
            Stage::Starting if txn.packed.is_some() => {
                self.start_packed(txn, world)?;
                return Ok(None);
            }
            Stage::Starting if txn.written().next().is_none() && txn.identity.is_none() => {
                if self.verifying.is_none() && txn.phase != Phase::CommittedEmpty {
                    self.verifying = Verifying::new(txn, world, self.wait_until.is_some())?;
                }
                if let Some(progress) = self.verify(txn, world)? {
                    return Ok(Some(progress));
                }
                txn.phase = Phase::CommittedEmpty;
                return Ok(Some(Progress::Done(txn.start_ts)));
            }
            Stage::Starting => {
                self.verifying = Verifying::new(txn, world, self.wait_until.is_some())?;
                if self.start(txn, world) {
                    return Ok(None);
                }
            }
            Stage::Locking(acquire) => {
                let Progress::Until(at) = acquire.advance(txn, world)? else {
                    self.reading.give_up_at = world.give_up_at();
                    let is_unplanned = std::mem::take(&mut self.locks_first) || acquire.is_first();
                    self.has_locked = true;
                    self.stage = if is_unplanned { Stage::Starting } else { Stage::Prewriting };
                    return Ok(None);
                };
                return Ok(Some(Progress::Until(at)));
            }
            Stage::Blocked => {
                self.lock(txn, world, unheld(txn, &self.prewrites.last));
                return Ok(None);
            }
            Stage::Prewriting if world.now() >= self.checked_until && may_have_lapsed(txn, world) => {
                self.check(txn, world)
            }
            Stage::Prewriting => {
                if std::mem::take(&mut self.wants_date) && !self.is_dated && self.prewrites.is_busy() {
                    self.dating = Some(txn.call(world, Target::AnyNode, Request::Timestamp));
                }
                self.prewrites.send(txn, world);
                if txn.stops_at(world, Step::PrewriteSent) {
                    return Ok(FROZEN);
                }
                let (primary, opened) = (txn.identity().txn.primary, txn.identity().opened);
                if !self.prewrites.is_busy() && (opened || self.one_shot) && !txn.is_releasing(primary) {
                    let mut blocked = self.prewrites.retry_blocked();
                    if !blocked.is_empty() {
                        blocked.extend_from_slice(&self.prewrites.last);
                        self.lock(txn, world, unheld(txn, &blocked));
                        return Ok(None);
                    }
                    txn.check_deadline()?;
                    if let Some(progress) = self.verify(txn, world)? {
                        return Ok(Some(progress));
                    }
                    txn.release_prelocks(world, |txn, key| !txn.writes.contains_key(key) && txn.delta(key).is_none());
                    if !txn.is_releasing(primary) && self.commit_or_stop(txn, world) {
                        return Ok(FROZEN);
                    }
                }
            }
            Stage::Checking(_) | Stage::Committing | Stage::Settling(_) => {}
        }
        pending(world, self.reading.give_up_at).map(Some)
    }

    /// `None` once the reads have passed, or if they need no check.
    fn verify(&mut self, txn: &mut Transaction, world: &mut World) -> Result<Option<Progress<Timestamp>>, Error> {
        match self.verifying.as_mut().map(|verifying| verifying.advance(txn, world)).transpose()? {
            Some(Progress::Until(wake)) => {
                pending::<()>(world, self.reading.give_up_at)?;
                return Ok(Some(Progress::Until(wake.min(self.reading.give_up_at))));
            }
            Some(Progress::Done(at)) => {
                (self.verifying, self.is_dated, self.above_date) = (None, true, Timestamp(at.0 + 1))
            }
            None => {}
        }
        Ok(None)
    }

    /// Plans the writes, and takes an identity if there is none. Returns false while that needs a reading.
    fn start(&mut self, txn: &mut Transaction, world: &mut World) -> bool {
        let shards = prewrite::writes(txn, world);
        if txn.identity.is_none() {
            let best =
                shards.iter().max_by_key(|&(_, writes)| world.contention.rank(writes.iter().map(|write| &write.key)));
            let &(primary, _) = best.expect("a commit without an identity has writes");
            // A repeat of a one-shot commit is told by its verdict, which an old snapshot does not keep.
            // Nor does it carry a nonce, so an earlier attempt's reservation could refuse it.
            let is_repeat = txn.options.nonce.is_some_and(|it| it.attempt > 0);
            self.one_shot = !(txn.is_old(world, world.now()) || is_repeat && txn.deltas().any(|(_, delta)| delta < 0))
                && self.verifying.is_none()
                && matches!(&shards[..], [(_, writes)] if chunk::first(writes).len() == writes.len());
            if self.one_shot {
                txn.identify(world, primary);
            } else if txn.identify_with_lease(world, primary) {
                let open = txn.lock_request(primary, txn.start_ts, true);
                txn.call_shard(world, primary, Request::Lock(open));
            } else {
                return false;
            }
        } else if !self.has_locked && (lacks_keys_in_several_requests(txn, &shards) || txn.has_guarded_writes()) {
            self.locks_first = true;
            self.lock(txn, world, shards.iter().flat_map(|(_, writes)| unheld(txn, writes)).collect());
            return true;
        }
        (self.prewrites, self.stage) = (Prewrites::new(txn, world, shards), Stage::Prewriting);
        if self.verifying.is_some() {
            self.prewrites.include_all(txn.identity().txn.primary);
        }
        true
    }

    fn start_packed(&mut self, txn: &mut Transaction, world: &mut World) -> Result<(), Error> {
        let Some(shard) = txn.packed_shard(world).filter(|_| !txn.is_old(world, world.now())) else {
            // A shard that is being restored takes ordinary writes only under the restore's locks.
            self.locks_first = true;
            return txn.unpack();
        };
        txn.identify(world, shard);
        (self.one_shot, self.prewrites, self.stage) = (true, Prewrites::new(txn, world, Vec::new()), Stage::Prewriting);
        Ok(())
    }

    /// Not while a commit request is open, whose answer is about the writes that it had.
    fn replan(&mut self, txn: &mut Transaction, world: &mut World) {
        let splits = Splits::since(world, self.prewrites.layout);
        if self.one_shot && !txn.commit_sent() && splits.divide(txn.identity().txn.primary) {
            txn.discard_identity(world);
            self.stage = Stage::Starting;
        } else {
            self.prewrites.replan(txn, world, &splits, !self.may_restart && !self.has_locked);
        }
    }

    /// Sends the commit request. Returns whether a test has stopped the transaction, before that or after.
    fn commit_or_stop(&mut self, txn: &mut Transaction, world: &mut World) -> bool {
        if txn.stops_at(world, Step::BeforeCommit) {
            return true;
        }
        let carried = self.prewrites.carried.iter().map(|(shard, writes)| (*shard, prewrite::marked(txn, writes)));
        let carried: Vec<_> = carried.collect();
        txn.identity().carried = carried.clone();
        txn.identity().commit_sent = true;
        let commit = Commit {
            txn: txn.identity().txn,
            start_ts: txn.start_ts,
            min_commit: self.prewrites.min_commit.max(self.above_date).max(world.commit_floor()),
            writes: prewrite::marked(txn, &self.prewrites.last),
            carried,
            patience_ms: if self.is_dated { 0 } else { world.commit_patience_ms() },
            others: self.prewrites.others.clone(),
            one_shot: self.one_shot,
            packed: txn.packed_writes(),
        };
        txn.call_shard(world, commit.txn.primary, Request::Commit(commit));
        self.reading.give_up_at = world.give_up_at();
        self.stage = Stage::Committing;
        txn.stops_at(world, Step::CommitSent)
    }
}

/// Whether to ask the primary before the next step of a commit that has not been sent.
fn may_have_lapsed(txn: &mut Transaction, world: &World) -> bool {
    let can_ask = world.config.check_lease && txn.identity().opened && !txn.commit_sent() && !txn.has_calls();
    can_ask && txn.lease(world, world.now()) == Lease::InDoubt
}

fn lacks_keys_in_several_requests(txn: &Transaction, shards: &[(GroupId, Vec<Mutation>)]) -> bool {
    let requests = shards.iter().flat_map(|(_, writes)| chunk::all(writes));
    requests.filter(|writes| writes.iter().any(|write| !prewrite::is_held(txn, write))).nth(1).is_some()
}

/// The keys of `writes` that have not been granted, in order.
fn unheld(txn: &Transaction, writes: &[Mutation]) -> Vec<Key> {
    let mut keys: Vec<Key> =
        writes.iter().filter(|write| !prewrite::is_held(txn, write)).map(|write| write.key.clone()).collect();
    keys.sort();
    keys
}
