//! The operations of a transaction, each a small state machine.
//!
//! `reply` only records what was heard. `advance` looks at all that is known, sends what is missing,
//! and may be called at any time. So replies can come in any order, and a frozen transaction is one
//! that is not advanced.

mod acquire;
pub(crate) mod admit;
mod ask;
mod available;
mod commit;
mod detach;
mod extend;
mod find_hold;
mod first;
mod in_order;
mod locate;
mod prewrite;
mod read;
mod recall;
mod refresh;
mod resume_queue;
mod scan;
mod skip;
mod stamp;
mod unlock;
mod verify;

use crate::replan::Splits;
use crate::router::Target;
use crate::txn::{Phase, Transaction};
use crate::world::World;
use crate::*;
use acquire::Acquire;
use ask::Ask;
use available::Counting;
use commit::Committing;
use detach::{Detaching, Resuming};
use extend::Extending;
use find_hold::Finding;
use leasehold_proto::*;
use locate::Locating;
use read::Read;
use scan::Merge;
use stamp::Stamping;
use unlock::Unlocking;

pub(crate) enum Progress<T> {
    Done(T),
    /// Advance it again after a reply, or at this time.
    Until(Micros),
}

pub(crate) type Advance<T> = Result<Progress<T>, Error>;

impl<T> Progress<T> {
    fn map<U>(self, f: impl FnOnce(T) -> U) -> Progress<U> {
        match self {
            Progress::Done(value) => Progress::Done(f(value)),
            Progress::Until(at) => Progress::Until(at),
        }
    }
}

/// Waits for a reply, unless it is time to give up.
fn pending<T>(world: &World, give_up_at: Micros) -> Advance<T> {
    if world.now() >= give_up_at {
        return Err(Error::Unavailable(format!("no answer within {} ms", world.config.timeout / MS)));
    }
    Ok(Progress::Until(give_up_at))
}

/// The error for a response that is not the answer hoped for.
pub(crate) fn refusal(response: Response) -> Error {
    match response {
        Response::Invalid(why) => Error::Invalid(why),
        Response::Forbidden(why) => Error::Forbidden(why.0),
        Response::OtherOwner(why) => Error::Invalid(why.0),
        Response::Overloaded => Overload::Limit.into(),
        Response::LockMemoryFull => Error::Unavailable(
            "this client's transactions have their share of a node's memory for locks; end some of them".into(),
        ),
        Response::DiskFull { shard } => Error::DiskFull { shard },
        Response::TooOld => Error::TooOld,
        Response::Damaged { shard, key } => Error::Damaged { shard, key },
        Response::Blocked { key, holder } => Error::Locked { key, holder: Some(holder) },
        Response::NotDetached => Error::AlreadyResumed,
        Response::Replaced => Error::HandleReplaced,
        Response::BeyondPrefixes => crate::txn::beyond_prefixes(),
        Response::Unexpected { key } => Error::Unexpected { key },
        Response::Insufficient { key } => Error::Insufficient { key },
        Response::Conflict { key } => Error::Conflict { keys: vec![key] },
        Response::Deadlock => Error::Deadlock,
        Response::Stale => Error::RolledBack(AbortReason::NeverOpened),
        Response::LockLost => Error::RolledBack(AbortReason::Expired),
        Response::Decided(verdict) => ended(verdict),
        Response::Moved { .. } => Error::Unavailable("a shard has split since the request was planned".into()),
        _ => Error::Unavailable("a node gave an answer that does not fit the request".into()),
    }
}

fn ended(verdict: Verdict) -> Error {
    match verdict {
        Verdict::RolledBack { reason, .. } => Error::RolledBack(reason),
        Verdict::Committed(at) => Error::Committed { at },
    }
}

/// Sorts rows by shard, keeping their order within each.
pub(crate) fn by_shard<T>(
    world: &World,
    rows: impl Iterator<Item = T>,
    key: impl Fn(&T) -> &Key,
) -> Vec<(GroupId, Vec<T>)> {
    let mut shards: Vec<(GroupId, Vec<T>)> = Vec::new();
    for row in rows {
        let shard = world.shard_of(key(&row));
        match shards.binary_search_by_key(&shard, |&(shard, _)| shard) {
            Ok(index) => shards[index].1.push(row),
            Err(index) => shards.insert(index, (shard, vec![row])),
        }
    }
    shards
}

pub(crate) enum Running {
    Ask(Ask),
    Available(Box<Counting>),
    Read(Read),
    Scan(Merge),
    /// With the keys as they were asked for.
    Lock(Acquire, Vec<Key>),
    Skip(Acquire),
    First(Acquire),
    Prelock(Acquire),
    Unlock(Box<Unlocking>),
    Take(Acquire, Key, i64),
    Token(Acquire),
    Commit(Committing),
    Detach(Box<Detaching>),
    Resume(Box<Resuming>),
    Stamp(Box<Stamping>),
    Locate(Box<Locating>),
    Extend(Box<Extending>),
    Find(Box<Finding>),
}

impl Running {
    pub fn start(op: Op, txn: &mut Transaction, world: &mut World) -> Result<Running, Error> {
        if !matches!(op, Op::Commit { .. } | Op::Rollback | Op::GiveBack) || txn.phase == Phase::Detached {
            if let Some(verdict) = txn.verdict() {
                return Err(ended(verdict));
            }
            txn.check_usable()?;
        }
        admit::check(&op, txn, world)?;
        if Stamping::is_needed(txn, &op) {
            return Ok(Running::Stamp(Stamping::new(world, op).into()));
        } else if Locating::is_needed(world, &op) {
            return Ok(Running::Locate(Locating::new(world, op).into()));
        }
        Running::start_now(op, txn, world)
    }

    fn start_now(op: Op, txn: &mut Transaction, world: &mut World) -> Result<Running, Error> {
        match op {
            Op::Token | Op::Prelock { .. } | Op::Take { .. } => {
                txn.is_snapshot_unused |= txn.start_ts == Timestamp::NONE
            }
            Op::Commit { .. } | Op::Unlock(_) => {}
            _ => txn.is_snapshot_unused = false,
        }
        Ok(match op {
            Op::StartTs => Running::Ask(Ask::start_ts(txn, world)),
            Op::StartAt(past) => Running::Ask(Ask::start_at(txn, world, past)?),
            Op::Available(key) => Running::Available(Counting::new(world, key)?.into()),
            Op::Get(keys) => Running::Read(Read::new(txn, world, keys)?),
            Op::Scan { start, end, limit, order } => {
                Running::Scan(Merge::new(world, (start, end), order, limit, usize::MAX)?)
            }
            Op::Page { start, end, limit, order } => Running::Scan(Merge::page(world, (start, end), order, limit)?),
            Op::Lock { keys, wait } => {
                let asked = keys.iter().map(|(key, _)| key.clone()).collect();
                Running::Lock(Acquire::lock(txn, world, keys, wait)?, asked)
            }
            Op::Prelock { keys, strength, wait } => {
                Running::Prelock(Acquire::prelock(txn, world, keys, strength, wait)?)
            }
            Op::SkipLocked { keys, limit } => Running::Skip(Acquire::skip(txn, world, keys, limit)?),
            Op::LockFirst(offers) => Running::First(Acquire::first(txn, world, *offers)?),
            Op::Unlock(keys) => Running::Unlock(Unlocking::new(txn, world, keys)?.into()),
            Op::Take { key, amount, wait } => {
                let amount = amount.try_into().map_err(|_| Error::Invalid(counter::overflow(&key)))?;
                let guards_a_read = txn.options.serializable && txn.prelocks.weak.contains(&key);
                if !guards_a_read && !txn.writes.contains_key(&key) {
                    txn.release_prelocks(world, |_, prelocked| *prelocked == key);
                }
                Running::Take(Acquire::reserve(txn, world, &key, amount, wait)?, key, amount)
            }
            Op::Token => Running::Token(Acquire::open(txn, world)),
            Op::Commit { wait } => Running::Commit(Committing::new(txn, world, wait)),
            Op::Detach { ttl, secret, wait, publish } => {
                Running::Detach(Detaching::new(txn, world, ttl, secret, wait, publish)?.into())
            }
            Op::FindHold(key) => Running::Find(Finding::new(world, key)?.into()),
            Op::Resume(handle) => Running::Resume(Resuming::new(txn, world, handle)?.into()),
            Op::Extend { handle, ttl } => Running::Extend(Extending::new(world, handle, ttl)?.into()),
            Op::Restart(handle) => Running::Extend(Extending::restarting(world, handle)?.into()),
            Op::Rollback if let Some(turn) = txn.turn() => Running::Ask(Ask::end_hold(txn, world, turn)),
            Op::Rollback | Op::GiveBack => Running::Ask(Ask::rollback(txn, world)),
            Op::Outcome(token) => {
                // Without a record, only a verdict shows that no copy of its commit will come.
                let settles = !token.opened && txn.options.permissions().write([]).is_ok();
                Running::Ask(Ask::outcome(txn, world, token, settles)?)
            }
            Op::Settle(token) => Running::Ask(Ask::outcome(txn, world, token, true)?),
            Op::Raw { group, layout, request } => Running::Ask(Ask::raw(txn, world, group, layout, request)?),
        })
    }

    pub fn reply(&mut self, txn: &mut Transaction, world: &mut World, mut reply: Reply) {
        if let (Response::Overloaded, Some(ways)) = (&reply.response, reply.ways) {
            txn.refusal = Some((reply.group, ways.cause.0));
        }
        // These are about another transaction.
        match self {
            Running::Extend(extend) => return extend.reply(reply.response),
            Running::Find(find) => return find.reply(reply.response),
            _ => {}
        }
        if !matches!(self, Running::Ask(_))
            && let Some(identity) = txn.identity.as_ref().filter(|it| it.opened)
        {
            let Txn { id, primary, .. } = identity.txn;
            match reply.response {
                // Only the primary knows why, and that decides whether to try again.
                Response::LockLost if reply.group != primary => {
                    txn.call(world, Target::Leader(primary), Request::Outcome { txn: id, unopened: None });
                    return;
                }
                Response::Undecided if matches!(self, Running::Commit(commit) if commit.is_checking()) => {}
                Response::Undecided => reply.response = Response::LockLost,
                _ => {}
            }
        }
        // An `Ask` may be about another transaction.
        let is_own = !matches!(self, Running::Ask(_));
        // The primary has collected the verdict since.
        if let (true, Response::TooOld, Some(verdict)) = (is_own, &reply.response, txn.lost) {
            reply.response = Response::Decided(verdict);
        }
        if is_own && let (Response::Decided(verdict), Some(identity)) = (&reply.response, &mut txn.identity) {
            if identity.believes(*verdict) {
                identity.verdict = Some(*verdict);
            } else {
                reply.response = Response::TooOld;
            }
        }
        if let Some(acquire) = self.acquire() {
            return acquire.reply(txn, world, reply);
        }
        match self {
            Running::Ask(ask) => ask.reply(reply),
            Running::Available(count) => count.reply(reply.response),
            Running::Read(read) => read.reply(txn, world, reply),
            Running::Scan(merge) => merge.reply(txn, world, reply),
            Running::Lock(..) | Running::Skip(_) | Running::First(_) | Running::Take(..) | Running::Token(_) => {}
            Running::Unlock(unlock) => unlock.reply(txn, world, reply),
            Running::Extend(_) | Running::Find(_) | Running::Prelock(_) => {}
            Running::Commit(commit) => commit.reply(txn, world, reply),
            Running::Detach(detach) => detach.reply(world, reply.response),
            Running::Resume(resume) => resume.reply(txn, world, reply),
            Running::Stamp(stamp) => stamp.reply(reply.response),
            Running::Locate(locate) => locate.reply(reply.response),
        }
    }

    /// After the transaction itself [has been](Transaction::replan).
    pub fn replan(&mut self, txn: &mut Transaction, world: &mut World, splits: &Splits) {
        if let Running::Ask(_) = self {
            return;
        }
        let closed = txn.close_stale_calls(world, splits);
        if let Some(acquire) = self.acquire() {
            return acquire.replan(txn, world, splits, closed);
        }
        match self {
            Running::Read(read) => read.replan(world, splits),
            Running::Scan(merge) => merge.replan(world, splits),
            Running::Unlock(unlock) => unlock.replan(world, splits),
            Running::Detach(detach) => detach.must_prepare_again |= closed.any,
            // A commit does so at its next step. The rest are about a record, which never moves.
            Running::Commit(_) | Running::Resume(_) | Running::Stamp(_) | Running::Extend(_) | Running::Locate(_) => {}
            Running::Ask(_) | Running::Lock(..) | Running::Skip(_) | Running::First(_) => {}
            Running::Prelock(_) | Running::Take(..) | Running::Token(_) => {}
            // It asks again when it has no call.
            Running::Find(_) | Running::Available(_) => {}
        }
    }

    /// The lock call that is under way: the operation itself, or the stage in which it locks what it writes.
    pub fn acquire(&mut self) -> Option<&mut Acquire> {
        match self {
            Running::Lock(acquire, _)
            | Running::Skip(acquire)
            | Running::First(acquire)
            | Running::Take(acquire, ..)
            | Running::Prelock(acquire)
            | Running::Token(acquire) => Some(acquire),
            Running::Commit(commit) => commit.locking(),
            Running::Available(_) => None,
            Running::Detach(detach) => detach.locking(),
            Running::Ask(_) | Running::Read(_) | Running::Scan(_) | Running::Resume(_) | Running::Stamp(_) => None,
            Running::Unlock(_) | Running::Extend(_) | Running::Find(_) | Running::Locate(_) => None,
        }
    }

    pub fn advance(&mut self, txn: &mut Transaction, world: &mut World) -> Advance<Answer> {
        let value = |txn: &Transaction, key: &Key| txn.known(key).flatten();
        if let Running::Read(Read { bytes, .. }) | Running::Scan(Merge { bytes, .. }) = self {
            txn.options.check_room(*bytes)?;
        }
        let progress = match self {
            Running::Ask(ask) => ask.advance(txn, world)?,
            Running::Available(count) => count.advance(txn, world)?.map(Answer::Available),
            Running::Read(read) => read.advance(txn, world)?.map(|values| {
                read.remember(txn, world, &values);
                Answer::Values(read.with_deltas(txn, values))
            }),
            Running::Scan(merge) => merge.advance(txn, world)?.map(|rows| {
                merge.remember(txn, world, &rows);
                if let Some(ttls) = merge.ttls.take() { Answer::Page((rows, ttls)) } else { Answer::Rows(rows) }
            }),
            Running::Lock(acquire, keys) => {
                acquire.advance(txn, world)?.map(|()| Answer::Values(keys.iter().map(|key| value(txn, key)).collect()))
            }
            Running::Skip(acquire) => acquire
                .advance(txn, world)?
                .map(|()| Answer::Taken(acquire.granted().map(|(key, _)| (key.clone(), value(txn, key))).collect())),
            Running::First(acquire) => acquire.advance(txn, world)?.map(|()| {
                let values = || acquire.granted().map(|(key, _)| value(txn, key)).collect();
                Answer::Group(acquire.group().map(|index| (index, values())))
            }),
            Running::Prelock(acquire) => acquire.advance(txn, world)?.map(|()| Answer::Done),
            Running::Unlock(unlock) => unlock.advance(txn, world)?.map(|()| Answer::Done),
            Running::Take(acquire, key, amount) => match acquire.advance(txn, world)? {
                Progress::Done(()) => txn.take(key.clone(), *amount).map(|()| Progress::Done(Answer::Done))?,
                Progress::Until(at) => Progress::Until(at),
            },
            Running::Token(acquire) => acquire.advance(txn, world)?.map(|()| Answer::Token(txn.token())),
            Running::Commit(commit) => commit.advance(txn, world)?.map(Answer::Timestamp),
            Running::Detach(detach) => detach.advance(txn, world)?.map(Answer::Detached),
            Running::Resume(resume) => resume.advance(txn, world)?.map(|()| Answer::Done),
            Running::Extend(extend) => extend.advance(txn, world)?.map(Answer::Extended),
            Running::Find(find) => find.advance(txn, world)?.map(Answer::Found),
            Running::Locate(locate) => match locate.advance(txn, world)? {
                Progress::Done(op) => {
                    *self = Running::start_now(op, txn, world)?;
                    return self.advance(txn, world);
                }
                Progress::Until(at) => Progress::Until(at),
            },
            Running::Stamp(stamp) => match stamp.advance(txn, world)? {
                Progress::Done(op) => {
                    *self = Running::start(op, txn, world)?;
                    return self.advance(txn, world);
                }
                Progress::Until(at) => Progress::Until(at),
            },
        };
        if let Progress::Done(_) = progress {
            txn.shrink_if_ended(world);
        }
        Ok(progress)
    }

    /// Undoes what a failed or cancelled operation did.
    pub fn give_up(self, txn: &mut Transaction, world: &mut World) {
        txn.close_calls(world);
        match self {
            Running::Lock(acquire, _)
            | Running::Skip(acquire)
            | Running::First(acquire)
            | Running::Take(acquire, ..)
            | Running::Prelock(acquire)
            | Running::Token(acquire) => acquire.undo(txn, world),
            Running::Available(_) => {}
            Running::Commit(_) => txn.abort(world),
            Running::Detach(detach) => detach.undo(txn, world),
            Running::Resume(resume) => resume.undo(txn, world),
            Running::Ask(ask) if ask.is_rollback() => txn.abort(world),
            Running::Ask(_) | Running::Read(_) | Running::Scan(_) | Running::Stamp(_) | Running::Unlock(_) => {}
            Running::Extend(_) | Running::Find(_) | Running::Locate(_) => {}
        }
        txn.shrink_if_ended(world);
    }

    /// Only a resume, a rollback or a question can find a hold's verdict too old. Otherwise it is the resumer's snapshot.
    pub fn of_resumer(&self, txn: &Transaction, error: Error) -> Error {
        let is_of_verdict = matches!(self, Running::Resume(_) | Running::Ask(_) | Running::Extend(_));
        if error == Error::TooOld && txn.turn().is_some() && !is_of_verdict { Error::resumer_too_old() } else { error }
    }
}

impl From<Response> for Error {
    fn from(response: Response) -> Error {
        refusal(response)
    }
}
