//! The operations that are a single call.
//!
//! Invariant: a question about a token gets "rolled back" only from the cluster that ran the transaction, and no
//! failure of such a question is safe to retry.

use super::{Advance, Progress, pending, refusal};
use crate::router::Target;
use crate::txn::Transaction;
use crate::world::World;
use crate::*;
use leasehold_proto::*;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    StartTs,
    Rollback,
    /// A resumer's rollback. It learns first what has become of a commit that it has sent.
    BeforeEndHold(Turn),
    EndHold,
    /// Its turn is over, by another's resume or by its own detach whose answer it did not hear.
    AfterEndHold,
    /// With whether to settle it.
    Outcome(Token, bool),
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

    pub fn start_ts(txn: &mut Transaction, world: &mut World) -> Ask {
        if txn.start_ts == Timestamp::NONE {
            txn.call(world, Target::AnyNode, Request::Timestamp);
        }
        Ask::new(Kind::StartTs, world)
    }

    pub fn start_at(txn: &mut Transaction, world: &mut World, past: Past) -> Result<Ask, Error> {
        if let Past::Name(name) = &past {
            within("a name", name.len(), limits::MAX_NAME_BYTES)?;
        }
        if txn.start_ts == Timestamp::NONE {
            let find = Request::Snapshot(txn.options.permissions().owner(), Box::new(SnapshotCall::Find(past)));
            txn.call(world, Target::Leader(META), find);
        }
        Ok(Ask::new(Kind::StartTs, world))
    }

    pub fn rollback(txn: &mut Transaction, world: &mut World) -> Ask {
        txn.start_ending();
        if txn.identity.is_some() && txn.verdict().is_none() {
            let (request, primary) = (txn.start_rollback(world), txn.identity().txn.primary);
            txn.call(world, Target::Leader(primary), request);
        }
        Ask::new(Kind::Rollback, world)
    }

    pub fn end_hold(txn: &mut Transaction, world: &mut World, turn: Turn) -> Ask {
        if txn.commit_sent() {
            Ask::rollback(txn, world);
        } else if txn.verdict().is_none() {
            txn.start_ending();
            txn.start_rollback(world);
        }
        Ask::new(Kind::BeforeEndHold(turn), world)
    }

    pub fn outcome(txn: &mut Transaction, world: &mut World, token: Token, settle: bool) -> Result<Ask, Error> {
        let foreign = token.cluster.is_some_and(|cluster| cluster != world.router.map.cluster);
        if foreign || token.primary == META || !world.router.has_group(token.primary) {
            return Err(Error::ForeignToken { token });
        }
        let Token { txn: id, start_ts, .. } = token;
        let request = if settle {
            Request::Rollback { txn: id, start_ts }
        } else {
            Request::Outcome { txn: id, unopened: (!token.opened).then_some(start_ts) }
        };
        txn.call(world, Target::Leader(token.primary), request);
        Ok(Ask::new(Kind::Outcome(token, settle), world))
    }

    pub fn raw(
        txn: &mut Transaction,
        world: &mut World,
        group: GroupId,
        layout: Layout,
        request: Request,
    ) -> Result<Ask, Error> {
        if !world.router.has_group(group) {
            return Err(Error::Invalid(format!("the cluster has no shard {group}")));
        }
        // The feed would only ask again, behind an answer that may still be on its way.
        let give_up_at = if request.is_for_feed() { Micros::MAX } else { world.give_up_at() };
        txn.call_under(layout, world, Target::Leader(group), request);
        Ok(Ask { give_up_at, ..Ask::new(Kind::Raw, world) })
    }

    pub fn is_rollback(&self) -> bool {
        matches!(self.kind, Kind::Rollback | Kind::BeforeEndHold(_) | Kind::EndHold | Kind::AfterEndHold)
    }

    pub fn reply(&mut self, reply: Reply) {
        self.reply = Some(reply);
    }

    pub fn advance(&mut self, txn: &mut Transaction, world: &mut World) -> Advance<Answer> {
        match (self.kind, self.reply.take()) {
            (_, None) => {}
            (Kind::Raw, Some(reply)) => return Ok(Progress::Done(Answer::Reply(Box::new(reply)))),
            (Kind::Outcome(token, settle), Some(reply)) => match (reply.response, token.hold) {
                (Response::Decided(Verdict::RolledBack { reason: AbortReason::Detached, .. }), Some(hold)) => {
                    *self = Ask::outcome(txn, world, Token { txn: hold, hold: None, ..token }, settle)?;
                }
                (response, _) => return Ok(Progress::Done(Answer::Outcome(outcome(token, response)?))),
            },
            (Kind::EndHold, Some(reply)) => {
                let rolled_back = Verdict::RolledBack { reason: AbortReason::Requested, floor: txn.start_ts };
                return match reply.response {
                    Response::Decided(verdict @ Verdict::RolledBack { .. }) => {
                        txn.identity().verdict.get_or_insert(rolled_back);
                        txn.resolve_hold(world, verdict);
                        Ok(Progress::Done(Answer::Done))
                    }
                    Response::Undecided => {
                        let Txn { id, primary, .. } = txn.identity().txn;
                        txn.call(world, Target::Leader(primary), Request::Outcome { txn: id, unopened: None });
                        self.kind = Kind::AfterEndHold;
                        pending(world, self.give_up_at)
                    }
                    response => Err(refusal(response)),
                };
            }
            (Kind::AfterEndHold, Some(reply)) => {
                return Err(match reply.response {
                    Response::Decided(Verdict::RolledBack { reason: AbortReason::Detached, .. }) => Error::Detached,
                    _ => Error::AlreadyResumed,
                });
            }
            (kind, Some(reply)) => match (kind, reply.response) {
                (Kind::StartTs, Response::Timestamp(at) | Response::Readable(at)) => txn.set_start_ts(world, at),
                (Kind::Rollback | Kind::BeforeEndHold(_), Response::Decided(verdict))
                    if txn.identity().believes(verdict) =>
                {
                    txn.identity().verdict = Some(verdict);
                }
                (_, response) => return Err(refusal(response)),
            },
        }
        match self.kind {
            Kind::StartTs if txn.start_ts != Timestamp::NONE => Ok(Progress::Done(Answer::Timestamp(txn.start_ts))),
            Kind::Rollback if txn.verdict().is_some() || txn.identity.is_none() => {
                txn.commit_error().map_or(Ok(Progress::Done(Answer::Done)), Err)
            }
            Kind::BeforeEndHold(turn) if !txn.has_calls() => {
                txn.commit_error().map_or(Ok(()), Err)?;
                let primary = txn.identity().txn.primary;
                txn.call(world, Target::Leader(primary), Request::EndHold(turn));
                self.kind = Kind::EndHold;
                pending(world, self.give_up_at)
            }
            Kind::Outcome(token, _) => pending(world, self.give_up_at).map_err(|_| Error::Unknown { token }),
            _ => pending(world, self.give_up_at),
        }
    }
}

fn outcome(token: Token, response: Response) -> Result<Outcome, Error> {
    match response {
        Response::Decided(Verdict::Committed(at)) => Ok(Outcome::Committed(at)),
        // Having no record proves nothing if the token may be another cluster's, or if there once was one.
        Response::Decided(Verdict::RolledBack { reason: AbortReason::NeverOpened, .. }) if token.cluster.is_none() => {
            Err(Error::ForeignToken { token })
        }
        Response::Decided(Verdict::RolledBack { reason: AbortReason::NeverOpened, .. }) if token.opened => {
            Err(Error::TooOld)
        }
        Response::Decided(Verdict::RolledBack { reason, .. }) => Ok(Outcome::RolledBack(reason)),
        Response::Undecided => Ok(Outcome::Undecided),
        Response::TooOld => Err(Error::TooOld),
        Response::Forbidden(why) => Err(Error::Forbidden(why.0)),
        Response::Invalid(_) => Err(Error::ForeignToken { token }),
        _ => Err(Error::Unknown { token }),
    }
}
