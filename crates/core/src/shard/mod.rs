//! One shard: its rows, their locks, and the records of the transactions whose primary it is.
//!
//! A handoff, from the inside. Ann holds a seat here, and Bob stands in its line ([`lock`], [`lines`]).
//! Ann's heartbeats stop. Her primary sees the lease run out and logs her rollback ([`lease`]). If that
//! is another shard, this one has been watching it for Bob's sake ([`watch`]). The verdict clears her
//! locks, and the same log entry grants the seat to Bob ([`resolve`]).
//!
//! Every replica keeps the applied [`State`]. A leader also keeps a copy that runs ahead of the log.

mod ceiling;
mod deadlines;
mod early;
mod effect;
mod flush_hint;
mod inspect;
mod leader;
mod lease;
mod lines;
mod lock;
mod outbox;
mod overlay;
mod read;
mod report;
mod resolve;
mod stamp;
mod state;
#[cfg(test)]
mod tests;
mod validate;
mod versions;
mod watch;
mod write;

use crate::machine::*;
use crate::rows::{Put, StoreError};
use leader::Leader;
use leasehold_proto::*;
use state::State;
pub use versions::verdict_in;

type Result<T = ()> = std::result::Result<T, StoreError>;

pub struct Shard {
    id: GroupId,
    applied: State,
    leader: Option<Box<Leader>>,
    /// As of the end of the last term that this replica led.
    counters: Counters,
}

impl Shard {
    pub fn new(id: GroupId) -> Shard {
        Shard { id, applied: State::default(), leader: None, counters: Counters::default() }
    }

    /// Runs one step of the leader, then hands on the rows that it freed.
    fn step(&mut self, cx: &Context, step: impl FnOnce(&mut Leader) -> Result) -> Result {
        let Some(leader) = &mut self.leader else { return Ok(()) };
        step(leader)?;
        leader.hand_off(cx)
    }
}

impl Machine for Shard {
    fn apply(&mut self, entry: &[u8], puts: &mut Vec<Put>) -> Result {
        let (clock, effects) = effect::decode(entry)?;
        self.applied.clock = self.applied.clock.max(clock);
        for effect in effects {
            self.applied.apply(effect?, puts);
        }
        if let Some(leader) = &mut self.leader {
            leader.early.applied += 1;
        }
        Ok(())
    }

    fn checkpoint(&self) -> Checkpoint {
        self.applied.encode().into()
    }

    fn restore(&mut self, checkpoint: &[u8]) -> Result {
        self.follow();
        self.applied = State::decode(checkpoint)?;
        Ok(())
    }

    fn logged_clock(&self) -> LeaseTime {
        self.applied.clock
    }

    fn safe_point(&self) -> Timestamp {
        self.applied.safe_point
    }

    fn activity(&self, now: LeaseTime) -> Activity {
        match &self.leader {
            Some(leader) => leader.activity(now),
            None => Activity { counters: self.counters, ..Activity::default() },
        }
    }

    fn lead(&mut self, cx: &Context) {
        self.follow();
        self.leader = Some(Box::new(Leader::new(cx, self.id, self.applied.clone(), self.counters)));
    }

    fn follow(&mut self) {
        if let Some(leader) = self.leader.take() {
            self.counters = leader.counters;
        }
    }

    fn request(&mut self, cx: &Context, from: ReplyTo, request: Request) -> Result {
        self.step(cx, |leader| leader.request(cx, from, request))
    }

    fn heartbeat(&mut self, cx: &Context, from: ReplyTo, beat: Heartbeat, arrived: LeaseTime) -> Result {
        self.step(cx, |leader| leader.heartbeat(cx, from, beat, arrived))
    }

    fn message(&mut self, cx: &Context, message: GroupMessage) -> Result {
        self.step(cx, |leader| leader.message(cx, message))
    }

    fn stamp(&mut self, cx: &Context, ticket: u64, at: Timestamp) -> Result {
        self.step(cx, |leader| leader.stamped(cx, ticket, at))
    }

    fn tick(&mut self, cx: &Context) -> Result {
        self.step(cx, |leader| leader.tick(cx))
    }

    fn leader_changed(&mut self, group: GroupId) {
        if let Some(leader) = &mut self.leader {
            leader.watch_again(group);
        }
    }

    fn disconnected(&mut self, cx: &Context, caller: Caller) -> Result {
        self.step(cx, |leader| {
            leader.lines.leave_all(caller);
            leader.stamps.forget(caller);
            Ok(())
        })
    }

    fn flush(&mut self, cx: &Context) -> Result<Batch> {
        Ok(self.leader.as_mut().map(|leader| leader.flush(cx)).unwrap_or_default())
    }

    fn flush_immediate(&mut self, _: &Context) -> Result<Batch> {
        Ok(self.leader.as_mut().map(|leader| leader.flush_immediate()).unwrap_or_default())
    }
}
