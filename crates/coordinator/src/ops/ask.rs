//! The operations that are a single call.

use super::{Advance, Progress, ended, pending, refusal};
use crate::router::Target;
use crate::txn::{Phase, Transaction};
use crate::world::World;
use crate::*;
use leasehold_proto::*;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Stamp,
    Rollback,
    Outcome,
    Raw,
}

pub(crate) struct Ask {
    kind: Kind,
    reply: Option<Reply>,
    give_up_at: Micros,
}

impl Ask {
    fn new(kind: Kind, world: &World) -> Ask {
        Ask { kind, reply: None, give_up_at: world.give_up_at() }
    }

    pub fn stamp(txn: &mut Transaction, world: &mut World) -> Ask {
        if txn.start_ts == Timestamp::NONE {
            txn.call(world, Target::AnyNode, Request::Timestamp);
        }
        Ask::new(Kind::Stamp, world)
    }

    pub fn rollback(txn: &mut Transaction, world: &mut World) -> Ask {
        txn.phase = Phase::Ending;
        if txn.identity.is_some() && txn.verdict().is_none() {
            let (request, primary) = (txn.start_rollback(world), txn.identity().txn.primary);
            txn.call(world, Target::Leader(primary), request);
        }
        Ask::new(Kind::Rollback, world)
    }

    pub fn outcome(txn: &mut Transaction, world: &mut World, token: Token, settle: bool) -> Result<Ask, Error> {
        if token.primary == META || !world.router.has_group(token.primary) {
            return Err(Error::Invalid(format!("the token {token} is not from this cluster")));
        }
        let Token { txn: id, start_ts, .. } = token;
        let request = if settle { Request::Rollback { txn: id, start_ts } } else { Request::Outcome { txn: id } };
        txn.call(world, Target::Leader(token.primary), request);
        Ok(Ask::new(Kind::Outcome, world))
    }

    pub fn raw(txn: &mut Transaction, world: &mut World, group: GroupId, request: Request) -> Result<Ask, Error> {
        if !world.router.has_group(group) {
            return Err(Error::Invalid(format!("the cluster has no shard {group}")));
        }
        txn.call(world, Target::Leader(group), request);
        Ok(Ask::new(Kind::Raw, world))
    }

    pub fn is_rollback(&self) -> bool {
        self.kind == Kind::Rollback
    }

    pub fn reply(&mut self, reply: Reply) {
        self.reply = Some(reply);
    }

    pub fn advance(&mut self, txn: &mut Transaction, world: &mut World) -> Advance<Answer> {
        match (self.kind, self.reply.take()) {
            (_, None) => {}
            (Kind::Raw, Some(reply)) => return Ok(Progress::Done(Answer::Reply(Box::new(reply)))),
            (kind, Some(reply)) => match (kind, reply.response) {
                (Kind::Stamp, Response::Timestamp(at)) => txn.stamp(world, at),
                (Kind::Rollback, Response::Decided(verdict)) => txn.identity().verdict = Some(verdict),
                (Kind::Outcome, Response::Decided(Verdict::Committed(at))) => return outcome(Outcome::Committed(at)),
                (Kind::Outcome, Response::Decided(Verdict::RolledBack { reason, .. })) => {
                    return outcome(Outcome::RolledBack(reason));
                }
                (Kind::Outcome, Response::Undecided) => return outcome(Outcome::Undecided),
                (_, response) => return Err(self.failure(txn, refusal(response))),
            },
        }
        match (self.kind, txn.verdict()) {
            (Kind::Stamp, _) if txn.start_ts != Timestamp::NONE => Ok(Progress::Done(Answer::Timestamp(txn.start_ts))),
            (Kind::Rollback, Some(verdict @ Verdict::Committed(_))) => Err(ended(verdict)),
            (Kind::Rollback, verdict) if verdict.is_some() || txn.identity.is_none() => {
                Ok(Progress::Done(Answer::Done))
            }
            _ => pending(world, self.give_up_at).map_err(|error| self.failure(txn, error)),
        }
    }

    /// A rollback that fails after a commit was sent has settled nothing.
    fn failure(&self, txn: &mut Transaction, error: Error) -> Error {
        if self.is_rollback() && txn.commit_sent() { Error::Unknown { token: txn.token() } } else { error }
    }
}

fn outcome(outcome: Outcome) -> Advance<Answer> {
    Ok(Progress::Done(Answer::Outcome(outcome)))
}
