//! A large resume's wait for [memory](crate::memory::ResumeMemory).
//!
//! Invariant: the wait neither keeps a hold from other resumers while it has time, nor lets it run out.
//!
//! So the resumer asks how long the hold has left, and gives its turn back. It takes another shortly before the end, and
//! keeps that for as long as it must. It gives up only if the hold will outlast a repeat of the webhook.

use super::Progress;
use super::extend::Extending;
use crate::txn::Transaction;
use crate::world::World;
use crate::*;
use leasehold_proto::*;

/// A hold of up to this size is resumed however many others are.
const SMALL_HOLD_BYTES: usize = 64 << 10;

const LOOK_FOR_MEMORY: Micros = 20 * MS;

const FAILOVER: Micros = 3_000 * MS;

const TIME_FOR_A_REPEAT: Micros = 60_000 * MS;

pub(super) struct Queued {
    bytes: usize,
    stage: Stage,
}

enum Stage {
    /// The shortest extension tells the time that is left.
    Asking(Box<Extending>),
    Aside {
        ends_at: Micros,
        until: Micros,
    },
    InTurn,
}

pub(super) enum Next {
    Wait(Micros),
    GiveTurnBack,
    AskAgain,
}

impl Queued {
    /// `None` if the resumer need not wait.
    pub fn new(txn: &mut Transaction, world: &World, handle: HoldHandle, bytes: usize) -> Option<Queued> {
        (bytes > SMALL_HOLD_BYTES && !take_memory(txn, world, bytes)).then(|| Queued {
            bytes,
            stage: Extending::new(world, handle, MS).map(Box::new).map_or(Stage::InTurn, Stage::Asking),
        })
    }

    pub fn reply(&mut self, response: Response) {
        if let Stage::Asking(question) = &mut self.stage {
            question.reply(response);
        }
    }

    pub fn advance(&mut self, txn: &mut Transaction, world: &mut World) -> Result<Next, Error> {
        if take_memory(txn, world, self.bytes) {
            txn.close_calls(world);
            return Ok(Next::AskAgain);
        }
        let now = world.now();
        match self.stage {
            Stage::Asking(ref mut question) => match question.advance(txn, world) {
                Ok(Progress::Until(_)) => {}
                Ok(Progress::Done(left)) if let Some(spare) = time_aside(left, txn.identity().txn.lease_ms) => {
                    self.stage = Stage::Aside { ends_at: now + left, until: world.give_up_at().min(now + spare) };
                    return Ok(Next::GiveTurnBack);
                }
                // If the hold has ended, the next heartbeat says so.
                Ok(Progress::Done(_)) | Err(_) => {
                    txn.close_calls(world);
                    self.stage = Stage::InTurn;
                }
            },
            Stage::Aside { ends_at, until } if now >= until => {
                return if now + TIME_FOR_A_REPEAT < ends_at {
                    Err(Overload::ClientMemory.into())
                } else {
                    Ok(Next::AskAgain)
                };
            }
            Stage::Aside { .. } | Stage::InTurn => {}
        }
        Ok(Next::Wait(now + LOOK_FOR_MEMORY))
    }
}

/// The last turn is taken a lease and a failover before the hold's end, so a waiter survives the cuts that any resumer does.
fn time_aside(left: Micros, lease_ms: u32) -> Option<Micros> {
    left.checked_sub(Micros::from(lease_ms) * MS + FAILOVER).filter(|&spare| spare > FAILOVER / 3)
}

/// Returns whether the resumer has its share, or needs none.
fn take_memory(txn: &mut Transaction, world: &World, bytes: usize) -> bool {
    let Some(memory) = &world.config.memory.resumed else { return true };
    txn.share = txn.share.take().or_else(|| memory.take(bytes));
    txn.share.is_some()
}

#[test]
fn a_waiter_has_its_turn_for_the_last_lease_of_its_hold() {
    assert_eq!([8_000, 60_000].map(|left| time_aside(left * MS, 30_000)), [None, Some(27_000 * MS)]);
}
