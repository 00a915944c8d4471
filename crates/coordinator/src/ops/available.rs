//! Asks a counter's shard how much a new transaction could take.
//!
//! Invariant: it reserves nothing, and is no part of any transaction's snapshot.

use super::{Advance, Progress, pending, refusal};
use crate::router::Target;
use crate::txn::Transaction;
use crate::world::World;
use crate::*;
use leasehold_proto::format::New;
use leasehold_proto::*;

pub(crate) struct Counting {
    key: Key,
    answer: Option<Response>,
    give_up_at: Micros,
}

impl Counting {
    pub fn new(world: &World, key: Key) -> Result<Counting, Error> {
        check_key(&key)?;
        Ok(Counting { key, answer: None, give_up_at: world.give_up_at() })
    }

    pub fn reply(&mut self, response: Response) {
        self.answer = Some(response);
    }

    /// A split closes its call, which it then makes again.
    pub fn advance(&mut self, txn: &mut Transaction, world: &mut World) -> Advance<u64> {
        match self.answer.take() {
            Some(Response::Available(New(left))) => return Ok(Progress::Done(left)),
            Some(response) => return Err(refusal(response)),
            None => {}
        }
        let progress = pending(world, self.give_up_at)?;
        if !txn.has_calls() {
            txn.call(world, Target::Leader(world.shard_of(&self.key)), Request::Available(New(self.key.clone())));
        }
        Ok(progress)
    }
}
