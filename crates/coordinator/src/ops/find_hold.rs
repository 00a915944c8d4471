//! Finds the hold that publishes a key.
//!
//! Invariant: the answer was true at some moment of the call.
//!
//! The key's shard names the only hold that may be publishing it, and that one's primary has the last word. If the hold has
//! ended, the key had no publisher until its shard heard so, which was after it had answered.

use super::{Advance, Progress, pending, refusal};
use crate::router::Target;
use crate::secret::Secret;
use crate::txn::Transaction;
use crate::world::World;
use crate::*;
use leasehold_proto::format::New;
use leasehold_proto::*;

pub(crate) struct Finding {
    key: Key,
    hold: Option<Txn>,
    answer: Option<Response>,
    give_up_at: Micros,
}

impl Finding {
    pub fn new(world: &World, key: Key) -> Result<Finding, Error> {
        check_key(&key)?;
        Ok(Finding { key, hold: None, answer: None, give_up_at: world.give_up_at() })
    }

    pub fn reply(&mut self, response: Response) {
        self.answer = Some(response);
    }

    pub fn advance(&mut self, txn: &mut Transaction, world: &mut World) -> Advance<Option<Box<FoundHold>>> {
        match (self.answer.take(), self.hold) {
            (Some(Response::Publisher(New(None)) | Response::Found(New(None))), _) => return Ok(Progress::Done(None)),
            (Some(Response::Publisher(New(Some(hold)))), _) => {
                txn.options.permissions().act(hold.id, [])?;
                (self.hold, self.give_up_at) = (Some(hold), world.give_up_at());
            }
            (Some(Response::Found(New(Some(basket)))), Some(Txn { id, primary, .. })) => {
                let Basket { value, left_ms, secret } = *basket;
                let (cluster, secret) = (world.router.map.cluster, Secret::of_proof(secret));
                let handle = HoldHandle { cluster, txn: id, primary, secret };
                return Ok(Progress::Done(Some(FoundHold { value, left: left_ms.saturating_mul(MS), handle }.into())));
            }
            // The router has taken any map.
            (Some(Response::Map(_)) | None, _) => {}
            (Some(response), _) => return Err(refusal(response)),
        }
        let progress = pending(world, self.give_up_at)?;
        if !txn.has_calls() {
            let (key, shard) = (self.key.clone(), world.shard_of(&self.key));
            let (group, request) = match self.hold {
                None => (shard, Request::Publisher(New(key))),
                // The primary is younger than this coordinator's map.
                Some(hold) if !world.router.has_group(hold.primary) => (shard, Request::Map),
                Some(Txn { id: hold, primary, .. }) => {
                    let prefixes = txn.options.permissions().prefixes().into();
                    (primary, Request::FindHold(New(FindHold { hold, key, prefixes }.into())))
                }
            };
            txn.call(world, Target::Leader(group), request);
        }
        Ok(progress)
    }
}
