//! Fetches the map for an operation that names a shard which the coordinator has not heard of.
//!
//! Invariant: a token or a handle of this cluster is refused for its shard only under a map as new as the meta leader's.
//!
//! Any node's map lists a shard that has been born, unless that node has been away. So the meta group is rarely needed.

use super::{Advance, Progress, pending};
use crate::router::Target;
use crate::txn::Transaction;
use crate::world::World;
use crate::*;
use leasehold_proto::*;

pub(crate) struct Locating {
    next: Op,
    has_asked: bool,
    /// Of the meta leader's map.
    epoch: Option<u64>,
    give_up_at: Micros,
}

impl Locating {
    pub fn is_needed(world: &World, op: &Op) -> bool {
        let (cluster, group) = match *op {
            Op::Resume(handle) | Op::Extend { handle, .. } | Op::Restart(handle) => {
                (Some(handle.cluster), handle.primary)
            }
            Op::Outcome(token) | Op::Settle(token) => (token.cluster, token.primary),
            Op::Raw { group, .. } => (None, group),
            _ => return false,
        };
        !world.router.has_group(group) && cluster.is_none_or(|cluster| cluster == world.router.map.cluster)
    }

    pub fn new(world: &World, next: Op) -> Locating {
        Locating { next, has_asked: false, epoch: None, give_up_at: world.give_up_at() }
    }

    /// The router has taken any map.
    pub fn reply(&mut self, response: Response) {
        if let Response::Missing { epoch, .. } = response {
            self.epoch = Some(epoch);
        }
    }

    pub fn advance(&mut self, txn: &mut Transaction, world: &mut World) -> Advance<Op> {
        if !Locating::is_needed(world, &self.next) || self.epoch.is_some_and(|epoch| epoch <= world.router.map.epoch) {
            txn.close_calls(world);
            return Ok(Progress::Done(std::mem::replace(&mut self.next, Op::StartTs)));
        }
        if !txn.has_calls() {
            let (target, request) = match self.epoch.take() {
                Some(_) => (Target::Leader(META), Request::Map),
                None if self.has_asked => (Target::Leader(META), Request::Check { calls: Vec::new() }),
                None => (Target::AnyNode, Request::Map),
            };
            self.has_asked = true;
            txn.call(world, target, request);
        }
        pending(world, self.give_up_at).map_err(|error| match self.next {
            Op::Outcome(token) | Op::Settle(token) => Error::Unknown { token },
            _ => error,
        })
    }
}
