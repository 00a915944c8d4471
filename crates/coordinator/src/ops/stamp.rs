//! Gives a resumer its snapshot, if the oracle was away at the resume. Does the same for an attempt that has prelocked.
//!
//! Invariant: a resumer reads nothing until its primary has logged a start timestamp that was issued after the resume. An
//! attempt sees all that was committed before its work's first call.
//!
//! A resumer that only commits never comes here, so a paid hold does not wait for the oracle.

use super::{Advance, Progress, ended, pending, refusal};
use crate::router::Target;
use crate::txn::Transaction;
use crate::world::World;
use crate::*;
use leasehold_proto::*;

pub(crate) struct Stamping {
    /// The operation that needs the snapshot.
    next: Op,
    answer: Option<Response>,
    give_up_at: Micros,
}

impl Stamping {
    pub fn is_needed(txn: &Transaction, op: &Op) -> bool {
        let ends = matches!(op, Op::Token | Op::Commit { .. } | Op::Rollback | Op::GiveBack | Op::Detach { .. });
        txn.lacks_snapshot && !ends && !matches!(op, Op::Prelock { .. })
    }

    pub fn new(world: &World, next: Op) -> Stamping {
        Stamping { next, answer: None, give_up_at: world.give_up_at() }
    }

    pub fn reply(&mut self, response: Response) {
        self.answer = Some(response);
    }

    pub fn advance(&mut self, txn: &mut Transaction, world: &mut World) -> Advance<Op> {
        txn.verdict().map(ended).map_or(Ok(()), Err)?;
        match self.answer.take() {
            Some(Response::Granted(Granted { start_ts, .. }) | Response::Timestamp(start_ts)) => {
                txn.lacks_snapshot = false;
                txn.set_start_ts(world, start_ts);
                return Ok(Progress::Done(std::mem::replace(&mut self.next, Op::StartTs)));
            }
            Some(response) => return Err(refusal(response)),
            None => {}
        }
        if !txn.has_calls() && txn.turn().is_none() {
            txn.call(world, Target::AnyNode, Request::Timestamp);
        } else if !txn.has_calls() {
            let primary = txn.identity().txn.primary;
            let request = txn.lock_request(primary, Timestamp::NONE, false);
            txn.call_shard(world, primary, Request::Lock(request));
        }
        pending(world, self.give_up_at)
    }
}
