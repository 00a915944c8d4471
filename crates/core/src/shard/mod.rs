//! One shard: its rows, their locks, and the records of the transactions whose primary it is.
//!
//! A handoff, from the inside. Ann holds a seat here, and Bob stands in its queue ([`lock`], [`wait_queue`]).
//! Ann's heartbeats stop. Her primary sees the lease run out and logs her rollback ([`lease`]). If that
//! is another shard, this one has been watching it for Bob's sake ([`watch`]). The verdict clears her
//! locks, and the same log entry grants the seat to Bob ([`resolve`]).
//!
//! Every replica keeps the applied [`State`]. A leader also keeps a speculative copy, which runs ahead of the log.

mod awaited;
mod budget;
mod carried;
mod ceiling;
mod change_log;
mod check_txn_status;
mod checkpoint;
mod commit;
mod counter;
mod deadlock;
mod detach;
mod early;
pub(crate) mod effect;
mod feed;
mod flush_hint;
mod history;
mod inspect;
mod leader;
mod lease;
mod lock;
mod oracle_queue;
mod outbox;
mod overlay;
mod prewrite;
mod push;
mod read;
mod release;
mod resolve;
mod rollback;
pub(crate) mod state;
mod sweep;
mod table;
#[cfg(test)]
mod tests;
mod validate;
pub(crate) mod versions;
mod vote;
mod wait_queue;
mod watch;

use crate::format::{self, Stored};
use crate::machine::*;
use crate::migrate;
use crate::retention::Retention;
use crate::rows::{Put, StoreError};
use budget::Charge;
pub use budget::LockBudget;
pub use deadlock::Probe;
use leader::Leader;
use leasehold_proto::*;
use state::State;
use versions::Puts;
pub use versions::verdict_in;

type Result<T = ()> = std::result::Result<T, StoreError>;

const GARBAGE_STEP: usize = 8_192;

#[derive(Clone, Debug)]
pub struct TableTuning {
    /// Shared by all the shards that are given a copy of it.
    pub budget: LockBudget,
    /// The work of one step of a long job. The default is about 4,000 locks or transactions, or 1,000 small intents.
    pub step_bytes: usize,
}

impl Default for TableTuning {
    fn default() -> TableTuning {
        TableTuning { budget: LockBudget::of(0), step_bytes: limits::CHUNK_BYTES }
    }
}

pub struct Shard {
    id: GroupId,
    applied: State,
    leader: Option<Box<Leader>>,
    /// As of the end of the last term that this replica led.
    counters: Counters,
    /// For the applied state.
    charge: Charge,
    puts: Puts,
    /// What is left of past terms' speculative states. Freeing a large one at once would hold up the node.
    garbage: Vec<Box<dyn Iterator<Item = ()> + Send>>,
}

impl Shard {
    pub fn new(id: GroupId, tuning: TableTuning) -> Shard {
        Shard {
            id,
            applied: State::new(tuning.step_bytes),
            leader: None,
            counters: Counters::default(),
            charge: Charge::new(tuning.budget),
            puts: Puts::default(),
            garbage: Vec::new(),
        }
    }

    fn free_some_garbage(&mut self) {
        self.garbage.retain_mut(|garbage| garbage.nth(GARBAGE_STEP).is_some());
    }

    /// Runs one step of the leader, then hands on the rows that it freed and breaks the cycles that it closed.
    fn step(&mut self, cx: &Context, step: impl FnOnce(&mut Leader) -> Result) -> Result {
        let Some(leader) = &mut self.leader else { return Ok(()) };
        step(leader)?;
        leader.hand_off(cx)?;
        leader.probe_new_waits(cx.now);
        leader.hand_off(cx)
    }
}

impl Machine for Shard {
    fn apply(&mut self, entry: &[u8], puts: &mut Vec<Put>) -> Result {
        let clock = match format::stored(entry)? {
            Stored::V1(body) => migrate::shard_entry(&mut self.applied, body, &mut self.puts)?,
            Stored::Current(body) => {
                let (clock, mut effects) = effect::decode(body)?;
                effects.try_for_each(|effect| effect.map(|effect| self.applied.apply(&effect, &mut self.puts)))?;
                match &mut self.leader {
                    Some(leader) => leader.out.entry_applied(),
                    None => self.applied.table.index_if_large(),
                }
                clock
            }
        };
        self.applied.header.clock = self.applied.header.clock.max(clock);
        self.applied.header.change_log.end_record(&mut self.puts);
        if let Some(leader) = &mut self.leader {
            leader.state.header.change_log = self.applied.header.change_log;
        }
        puts.extend(self.puts.drain());
        self.charge.set(self.applied.memory());
        self.free_some_garbage();
        Ok(())
    }

    fn checkpoint(&self) -> Checkpoint {
        Checkpoint(Box::new(checkpoint::write(&self.applied)))
    }

    fn restore(&mut self, checkpoint: &[u8]) -> Result {
        self.follow();
        let empty = State::new(self.applied.table.txns().step_bytes);
        self.applied = match format::stored(checkpoint)? {
            Stored::V1(body) => migrate::shard_checkpoint(empty, body)?,
            Stored::Current(body) => checkpoint::read(empty, body)?,
        };
        self.charge.set(self.applied.memory());
        Ok(())
    }

    fn logged_clock(&self) -> LeaseTime {
        self.applied.header.clock
    }

    fn retention(&self) -> Option<&Retention> {
        Some(&self.applied.header.retention)
    }

    fn activity(&self, now: LeaseTime) -> Activity {
        match &self.leader {
            Some(leader) => leader.activity(now),
            None => Activity { counters: self.counters, ..Activity::default() },
        }
    }

    fn lead(&mut self, cx: &Context) {
        self.follow();
        let charge = Charge::new(self.charge.budget.clone());
        self.leader = Some(Box::new(Leader::new(cx, self.id, self.applied.fork(), self.counters, charge)));
    }

    fn follow(&mut self) {
        if let Some(leader) = self.leader.take() {
            self.counters = leader.counters;
            self.garbage.push(Box::new(leader.state.into_garbage()));
            self.free_some_garbage();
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

    fn oracle_answered(&mut self, cx: &Context, ticket: u64, at: Timestamp) -> Result {
        self.step(cx, |leader| leader.oracle_answered(cx, ticket, at))
    }

    fn tick(&mut self, cx: &Context) -> Result {
        self.step(cx, |leader| leader.tick(cx))
    }

    fn leader_changed(&mut self, group: GroupId) {
        if let Some(leader) = &mut self.leader {
            leader.watch_again(group);
            leader.probe_again(group);
        }
    }

    fn disconnected(&mut self, cx: &Context, caller: Caller) -> Result {
        self.step(cx, |leader| {
            leader.queues.leave_all(caller);
            leader.oracle.forget(caller);
            Ok(())
        })
    }

    fn flush(&mut self, cx: &Context) -> Result<Batch> {
        self.step(cx, |leader| leader.background_step(cx))?;
        self.step(cx, Leader::send_verdicts)?;
        Ok(self.leader.as_mut().map(|leader| leader.flush(cx)).unwrap_or_default())
    }

    fn flush_immediate(&mut self, _: &Context) -> Result<Batch> {
        Ok(self.leader.as_mut().map(|leader| leader.flush_immediate()).unwrap_or_default())
    }
}
