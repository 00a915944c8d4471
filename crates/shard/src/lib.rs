//! One shard: its rows, their locks, and the records of the transactions whose primary it is.
//!
//! | Part | Job |
//! |---|---|
//! | [`table`] | The replicated state in memory, and the effects that the log is made of |
//! | [`mvcc`] | The rows' versions in the state store |
//! | [`actions`] | One for each request. It reads those two, and gives effects with an answer or with what to wait for |
//! | [`waits`] | Everything that a request may wait for |
//! | [`leader`] | Runs the actions against a speculative copy of the state, which is ahead of the log |
//!
//! A handoff, from the inside. Ann holds a seat here, and Bob stands in its queue. Ann's heartbeats stop. Her primary sees
//! the [lease] run out and logs her rollback. If that is another shard, this one has been watching it for Bob's sake.
//! The verdict clears her locks, and the same log entry grants the seat to Bob.

mod actions;
mod damage;
mod early_renewals;
mod errands;
mod first_copies;
mod flat_table;
pub mod frozen;
mod history;
mod inquiries;
mod leader;
mod lease;
mod load;
mod migrate;
mod mvcc;
mod oldest;
mod oracle;
mod outbox;
mod sharers;
mod status;
mod table;
#[cfg(test)]
mod tests;
mod timestamps;
mod undated;
mod waits;
mod withdrawn;

pub use damage::WriteMark;
use leader::{Leader, Legacy};
use leasehold_machine::birth::Birth;
use leasehold_machine::contract::*;
use leasehold_machine::format::{self, Stored};
use leasehold_machine::position::LogEnd;
use leasehold_machine::retention::Retention;
use leasehold_machine::rows::StoreError;
use leasehold_machine::write_batch::WriteBatch;
use leasehold_proto::format::Since;
use leasehold_proto::*;
pub use mvcc::prefetch::{Tables, feed_start, prefetch_feed};
use mvcc::versions::Puts;
pub use mvcc::versions::verdict_in;
use table::budget::Charge;
pub use table::budget::LockBudget;
use table::lineage::Child;
pub use table::lineage::child_in;
use table::state::State;
use table::{checkpoint, effect};

type Result<T = ()> = std::result::Result<T, StoreError>;

const GARBAGE_STEP: usize = 8_192;

/// For so long the operator is told of a call that was refused for lack of memory.
const REFUSAL_SHOWN_MS: u64 = 10_000;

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
    legacy: Legacy,
    meter: load::Meter,
    /// For the applied state.
    charge: Charge,
    lacks_memory_until: LeaseTime,
    puts: Puts,
    /// The last entry that was applied has changed its slots.
    has_just_split: bool,
    /// What is left of past terms' speculative states. Freeing a large one at once would hold up the node.
    garbage: Vec<Box<dyn Iterator<Item = ()> + Send>>,
}

impl Shard {
    pub fn new(id: GroupId, tuning: TableTuning) -> Shard {
        Shard::with_state(id, State::new(tuning.step_bytes), tuning.budget)
    }

    fn with_state(id: GroupId, applied: State, budget: LockBudget) -> Shard {
        let mut charge = Charge::new(budget);
        charge.set(&applied.memory());
        Shard {
            id,
            applied,
            leader: None,
            legacy: Legacy::default(),
            meter: Default::default(),
            charge,
            lacks_memory_until: 0,
            puts: Puts::default(),
            has_just_split: false,
            garbage: Vec::new(),
        }
    }

    /// In place of one whose rows and verdicts an operator has given up. An unsafe recovery must follow.
    pub fn abandoned(id: GroupId, tuning: TableTuning) -> Shard {
        let mut shard = Shard::new(id, tuning);
        shard.applied.verdicts_erased = Timestamp(u64::MAX);
        shard.applied.missing = table::missing::Missing::everything();
        shard
    }

    /// `None` if it has had no part in a split.
    pub fn slots(&self) -> Option<&Slots> {
        self.applied.lineage.slots.as_ref()
    }

    /// For the leader. `None` for its first seconds.
    pub fn load(&self) -> Option<&Load> {
        self.meter.load()
    }

    /// The layout that its last split, or its birth, led to.
    pub fn layout(&self) -> Layout {
        self.applied.lineage.layout
    }

    /// The most that it has had at once.
    pub fn transactions(&self) -> usize {
        self.applied.table.txns().end() as usize
    }

    /// The term of that shard's last unsafe recovery, or zero.
    pub fn last_fence_for(&self, shard: GroupId) -> u64 {
        self.applied.unsafe_recoveries.fences.get(&shard).copied().unwrap_or(0)
    }

    /// For the simulator. An open stretch ends at the highest timestamp.
    pub fn undated(&self) -> &[Undated] {
        self.applied.header.undated.0.all()
    }

    pub fn has_just_split(&self) -> bool {
        self.has_just_split
    }

    /// After the entry `at`, which has split the shard: the child, unless it lives already.
    pub fn take_child(&mut self, at: LogEnd) -> Option<(GroupId, Shard)> {
        let Child { id, founders, mut state } = *self.applied.child.take()?;
        state.header.clock = self.applied.header.clock;
        self.applied.lineage.last_birth = Some(Birth { child: id, founders, at });
        Some((id, Shard::with_state(id, state, self.charge.budget().clone())))
    }

    /// On every replica, in each round until it returns false.
    pub fn divide_step(&mut self) -> bool {
        if self.applied.is_dividing() {
            self.applied.divide_step();
            self.charge.set(&self.applied.memory());
        }
        self.leader.as_mut().is_some_and(|leader| leader.divide_step()) || self.applied.is_dividing()
    }

    /// A child applies no entry until [`Shard::divide_step`] has given it all its transactions.
    pub fn is_inheriting(&self) -> bool {
        self.applied.is_inheriting()
    }

    pub fn last_birth(&self) -> Option<&Birth> {
        self.applied.lineage.last_birth.as_ref()
    }

    /// For the leader.
    pub fn split(&mut self, cx: &Context, child: GroupId, founders: Bytes) -> Result {
        self.step_surely(cx, |leader| leader.split(cx, child, founders))
    }

    /// For a leader that flushes once more, and then follows.
    pub fn wind_up(&mut self, cx: &Context) -> Result {
        self.step_surely(cx, |leader| leader.wind_up())
    }

    fn free_some_garbage(&mut self) {
        self.garbage.retain_mut(|garbage| garbage.nth(GARBAGE_STEP).is_some());
    }

    fn step(&mut self, cx: &Context, step: impl FnOnce(&mut Leader) -> Result) -> Result {
        self.leader.as_mut().map_or(Ok(()), |leader| {
            leader.serve_intake(cx)?;
            step(leader)?;
            leader.settle(cx)
        })
    }

    fn flush_by(&mut self, cx: &Context, flush: fn(&mut Leader, &Context) -> Result<Batch>) -> Result<Batch> {
        let batch = self.leader.as_mut().map_or(Ok(Batch::default()), |leader| flush(leader, cx))?;
        let is_refusal = |output: &Output| matches!(output, Output::Reply(_, Response::LockMemoryFull));
        if batch.immediate.iter().any(is_refusal) {
            self.lacks_memory_until = cx.now + REFUSAL_SHOWN_MS;
        }
        Ok(batch)
    }

    fn step_surely(&mut self, cx: &Context, step: impl FnOnce(&mut Leader)) -> Result {
        self.step(cx, |leader| {
            step(leader);
            Ok(())
        })
    }
}

impl Machine for Shard {
    fn apply(&mut self, entry: &[u8], puts: &mut WriteBatch) -> Result {
        std::mem::swap(puts, &mut self.puts.batch);
        let layout = self.applied.lineage.layout;
        let clock = match format::stored(entry)? {
            Stored::V1(body) => migrate::shard_entry(&mut self.applied, body, &mut self.puts)?,
            Stored::Current(body) => self.applied.apply_entry(body.rest, &mut self.puts)?,
            Stored::V2(body) => {
                let (clock, mut effects) = effect::decode(body)?;
                effects.try_for_each(|effect| effect.map(|effect| self.applied.apply(&effect, &mut self.puts)))?;
                clock
            }
        };
        self.applied.header.clock = self.applied.header.clock.max(clock);
        self.applied.header.change_log.end_record(&mut self.puts);
        self.applied.expiry_queue.add_records(&mut self.puts);
        self.has_just_split = self.applied.lineage.layout != layout;
        match &mut self.leader {
            Some(leader) => leader.entry_applied(&self.applied),
            None => self.applied.table.index_if_large(),
        }
        std::mem::swap(puts, &mut self.puts.batch);
        self.charge.set(&self.applied.memory());
        self.free_some_garbage();
        Ok(())
    }

    fn checkpoint(&self) -> Checkpoint {
        Checkpoint(checkpoint::write(&self.applied))
    }

    fn restore(&mut self, checkpoint: &[u8]) -> Result {
        self.follow();
        let empty = State::new(self.applied.table.step_bytes());
        self.applied = match format::stored(checkpoint)? {
            Stored::V1(body) => migrate::shard_checkpoint(empty, body)?,
            Stored::V2(_) | Stored::Current(_) => checkpoint::read(empty, format::body(checkpoint)?.rest)?,
        };
        self.charge.set(&self.applied.memory());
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
            Some(leader) => Activity {
                load: self.load().cloned().unwrap_or_default(),
                lacks_lock_memory: Since(now < self.lacks_memory_until),
                ..leader.activity(now)
            },
            None => Activity { counters: self.legacy.counters, ..Activity::default() },
        }
    }

    fn waiting(&self) -> Option<String> {
        self.leader.as_ref()?.waiting()
    }

    fn lead(&mut self, cx: &Context) {
        self.follow();
        self.meter = load::Meter::new(cx.micros);
        let charge = self.charge.for_leader();
        self.leader =
            Some(Box::new(Leader::new(cx, self.id, self.applied.fork(), std::mem::take(&mut self.legacy), charge)));
    }

    fn follow(&mut self) {
        if let Some(leader) = self.leader.take() {
            let state;
            (state, self.legacy) = leader.end();
            self.garbage.push(Box::new(state.into_garbage()));
            self.free_some_garbage();
        }
    }

    fn request(&mut self, cx: &Context, from: ReplyTo, request: Request, layout: Layout) -> Result {
        self.meter.count(&request);
        self.leader.as_mut().map_or(Ok(()), |leader| leader.request(cx, from, request, layout))
    }

    fn is_part_of_handoff(&self, request: &Request) -> bool {
        matches!((&self.leader, request), (Some(leader), Request::Lock(lock)) if leader.is_part_of_handoff(lock))
    }

    fn heartbeat(&mut self, cx: &Context, from: ReplyTo, beat: Heartbeat, arrived: LeaseTime) -> Result {
        self.step(cx, |leader| leader.heartbeat(cx, from, beat, arrived))
    }

    fn message(&mut self, cx: &Context, message: GroupMessage) -> Result {
        self.step(cx, |leader| leader.message(cx, message))
    }

    fn oracle_answered(&mut self, cx: &Context, ticket: u64, at: Timestamp) -> Result {
        self.step_surely(cx, |leader| leader.oracle_answered(cx, ticket, at, None))
    }

    fn tick(&mut self, cx: &Context) -> Result {
        self.meter.tick(cx.micros);
        self.step_surely(cx, |leader| leader.tick(cx))
    }

    fn leader_changed(&mut self, group: GroupId) {
        self.leader.iter_mut().for_each(|leader| leader.leader_changed(group));
    }

    fn disconnected(&mut self, cx: &Context, caller: Caller) -> Result {
        self.step_surely(cx, |leader| leader.disconnected(caller))
    }

    fn flush(&mut self, cx: &Context) -> Result<Batch> {
        self.flush_by(cx, Leader::flush)
    }

    fn flush_immediate(&mut self, cx: &Context) -> Result<Batch> {
        self.flush_by(cx, Leader::flush_immediate)
    }
}
