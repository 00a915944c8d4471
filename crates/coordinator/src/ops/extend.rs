//! Gives a hold more time, under the same handle.
//!
//! Invariant: an extension never brings the end nearer, so a late or repeated one does no harm.

use super::{Advance, Progress, pending, refusal};
use crate::heartbeats;
use crate::router::{Reading, Target};
use crate::txn::Transaction;
use crate::world::World;
use crate::*;
use leasehold_proto::*;

/// A ttl that has lost more than this when its answer comes is started again. An election takes less.
pub(super) const MOST_LOST_MS: u64 = 1_000;

pub(crate) struct Extending {
    handle: HoldHandle,
    ttl_ms: u32,
    /// As in [`ExtendHold::restarts`].
    restarts: bool,
    answer: Option<Response>,
    /// As of the last request.
    reading: Reading,
    sent_at: Micros,
    give_up_at: Micros,
}

impl Extending {
    pub fn new(world: &World, handle: HoldHandle, ttl: Micros) -> Result<Extending, Error> {
        handle.check(&world.router.map)?;
        Ok(Extending {
            handle,
            ttl_ms: ttl_ms(ttl)?,
            restarts: false,
            answer: None,
            reading: Reading::default(),
            sent_at: world.now(),
            give_up_at: world.give_up_at(),
        })
    }

    /// The shard knows the last detach's ttl.
    pub fn restarting(world: &World, handle: HoldHandle) -> Result<Extending, Error> {
        Ok(Extending { restarts: true, ..Extending::new(world, handle, MS)? })
    }

    pub fn reply(&mut self, response: Response) {
        self.answer = Some(response);
    }

    /// Ends with the time that the hold is sure to have left.
    pub fn advance(&mut self, txn: &mut Transaction, world: &mut World) -> Advance<Micros> {
        match self.answer.take() {
            Some(Response::Extended { left_ms }) if self.is_cut_short(world) || self.was_held_up(world, left_ms) => {}
            Some(Response::Extended { left_ms }) => {
                return Ok(Progress::Done(left_ms.saturating_mul(MS).saturating_sub(world.now() - self.sent_at)));
            }
            Some(Response::Decided(Verdict::RolledBack { reason, .. })) => return Err(Error::hold_ended(reason)),
            // The reply has brought a fresh reading.
            Some(Response::Stale) | None => {}
            Some(response) => return Err(refusal(response)),
        }
        let progress = pending(world, self.give_up_at)?;
        if !txn.has_calls() {
            let (HoldHandle { txn: hold, primary, .. }, secret) = (self.handle, self.handle.proof());
            // The shard counts from no later than the request's arrival, so this clock can only spare it an old reading.
            (self.reading, self.sent_at) = (world.router.reading(primary), world.now());
            let Reading { clock, heard_at, .. } = self.reading;
            let reading = if clock == 0 || self.restarts { clock } else { clock + (world.now() - heard_at) / MS };
            let prefixes = txn.options.permissions().prefixes().into();
            let extend = ExtendHold {
                hold,
                secret,
                reading,
                ttl_ms: self.ttl_ms,
                prefixes,
                restarts: format::Since(self.restarts),
            };
            txn.call(world, Target::Leader(primary), Request::ExtendHold(Box::new(extend)));
        }
        Ok(progress)
    }

    /// Whether most of the time that the answer promises may have gone. Less is accepted, or a slow link would get no answer.
    fn was_held_up(&self, world: &World, left_ms: u64) -> bool {
        (world.now() - self.sent_at) / MS > MOST_LOST_MS.max(left_ms / 2)
    }

    /// Whether the leader has counted on a [clock that was behind](heartbeats::clock_has_jumped).
    fn is_cut_short(&self, world: &mut World) -> bool {
        let readings = self.reading.clock..world.router.reading(self.handle.primary).clock;
        heartbeats::clock_has_jumped(limits::MIN_LEASE_MS, readings, world.now() - self.reading.heard_at)
    }
}
