//! Lets the shards that a busy node leads work on other threads, while its loop goes on.
//!
//! Invariant: a machine gets its input in the order in which it came, heartbeats apart, and all of it before anything
//! else is asked of it.
//!
//! Shards have no state in common, and a machine's conclusions stay inside it until it is flushed. So a leader only
//! gathers its input, and at the end of a round that brought much it lends its state out for a *shift*: apply, take
//! that input, flush. To the machine the input has just arrived a moment later. The batch comes back with the state,
//! and whatever needs the state sooner recalls it, so nothing else is logged in between.

use super::Replica;
use super::serve::{Flush, Phase};
use super::state::State;
use crate::machine::{Batch, Context, GroupMessage, Machine, ReplyTo, TICK_MS};
use crate::node::Node;
use crate::node::io::{Io, MS};
use crate::rows::StoreError;
use leasehold_proto::shed::Shed;
use leasehold_proto::*;
use std::sync::Arc;

/// Past this much input the loop works it off itself, so that the driver sees the time that its calls take.
const MAX_GATHERED: usize = 256;

/// A shift that has lasted this long is recalled. So a machine that hangs stops its node, which others then replace.
pub(super) const LONGEST_SHIFT: u64 = TICK_MS * MS;

pub(super) enum Input {
    Request(ReplyTo, Request),
    Message(GroupMessage),
    Stamp { ticket: u64, at: Timestamp },
    Heartbeat { from: ReplyTo, beat: Heartbeat, arrived: LeaseTime },
    LeaderChanged(GroupId),
}

impl Input {
    /// About how much work it is, in ordinary requests.
    fn weight(&self) -> usize {
        let rows = match self {
            Input::Request(_, Request::Lock(lock)) => lock.keys.len(),
            Input::Request(_, Request::Get(get)) => get.keys.len(),
            Input::Request(_, Request::Prewrite(Prewrite { writes, .. }) | Request::Commit(Commit { writes, .. })) => {
                writes.len()
            }
            _ => 0,
        };
        1 + rows / 4
    }

    fn give(self, machine: &mut dyn Machine, cx: &Context) -> Result<(), StoreError> {
        match self {
            Input::Request(from, request) => machine.request(cx, from, request),
            Input::Message(message) => machine.message(cx, message),
            Input::Stamp { ticket, at } => machine.stamp(cx, ticket, at),
            Input::Heartbeat { from, beat, arrived } => machine.heartbeat(cx, from, beat, arrived),
            Input::LeaderChanged(group) => {
                machine.leader_changed(group);
                Ok(())
            }
        }
    }
}

/// What a machine has not had yet.
#[derive(Default)]
pub(super) struct Gathered {
    inputs: Vec<Input>,
    weight: usize,
    pub tick: bool,
}

impl Gathered {
    pub fn push(&mut self, input: Input) {
        self.weight += input.weight();
        self.inputs.push(input);
    }

    pub fn into_inputs(self) -> Vec<Input> {
        self.inputs
    }

    /// Heartbeats go first and the tick last, so that no lease is judged while its renewal waits here.
    pub fn give(&mut self, machine: &mut dyn Machine, cx: &Context) -> Result<(), StoreError> {
        self.weight = 0;
        let is_heartbeat = |input: &mut Input| matches!(input, Input::Heartbeat { .. });
        self.inputs.extract_if(.., is_heartbeat).try_for_each(|input| input.give(machine, cx))?;
        self.inputs.drain(..).try_for_each(|input| input.give(machine, cx))?;
        if std::mem::take(&mut self.tick) { machine.tick(cx) } else { Ok(()) }
    }
}

pub(super) struct Shift {
    gathered: Gathered,
    flush: Flush,
    now: LeaseTime,
    micros: u64,
    next_index: u64,
    map: Arc<ClusterMap>,
    shed: Shed,
}

impl Shift {
    pub fn work(mut self, state: &mut State) -> Result<Batch, StoreError> {
        let Shift { now, micros, next_index, shed, .. } = self;
        let cx = Context { now, micros, next_index, rows: &*state.store, map: &self.map, shed };
        self.gathered.give(&mut *state.machine, &cx)?;
        Ok((self.flush)(&mut *state.machine, &cx))
    }
}

impl Replica {
    /// Whether a shift, under way or due, will apply its entries and flush its machine. A little input is not worth
    /// two hops between threads. The busier the loop, the longer its rounds, and the more often there is enough.
    pub(super) fn awaits_shift(&self, io: &Io) -> bool {
        let weight = self.leading.as_ref().map_or(0, |leading| leading.gathered.weight);
        let enough = io.tuning.shift_inputs.is_some_and(|least| weight >= least) && self.group != META;
        self.is_on_shift() || enough && self.is_serving() && self.has_cached_backlog()
    }

    /// Does nothing unless the replica is serving.
    pub(super) fn gather(&mut self, io: &mut Io, input: Input) {
        let Some(gathered) = self.gathered() else { return };
        gathered.push(input);
        if gathered.inputs.len() >= MAX_GATHERED || io.tuning.shift_inputs.is_none() || self.group == META {
            self.with_machine(io, |_, _| Ok(()));
        }
    }

    /// While it serves. The next flush gives this to the machine.
    pub(super) fn gathered(&mut self) -> Option<&mut Gathered> {
        self.leading.as_mut().filter(|leading| leading.phase == Phase::Serving).map(|leading| &mut leading.gathered)
    }

    fn begin_shift(&mut self, io: &mut Io) {
        if self.is_on_shift() || !self.awaits_shift(io) {
            return;
        }
        let (flush, shed) = (self.due_flush(io), self.shed(io));
        let gathered = self.gathered().expect("it serves");
        let room = Vec::with_capacity(gathered.inputs.len());
        let gathered = std::mem::replace(gathered, Gathered { inputs: room, ..Gathered::default() });
        let (now, next_index) = (self.clock.now(io.now), self.log_end().index + 1);
        let shift = Shift { gathered, flush, now, micros: io.now, next_index, map: io.map.clone(), shed };
        self.lend(io, Some(shift));
    }
}

impl Node {
    /// Wakes the leaders whose shifts have ended.
    pub(in crate::node) fn end_shifts(&mut self) {
        let ended = |group: &&GroupId| self.replicas.get(group).is_some_and(|replica| replica.is_back());
        self.woken.extend(self.io.shifts.iter().filter(ended));
    }

    pub(in crate::node) fn begin_shifts(&mut self) {
        let mut groups = std::mem::take(&mut self.io.shifts);
        groups.retain(|group| {
            self.replicas.get_mut(group).is_some_and(|replica| {
                replica.begin_shift(&mut self.io);
                replica.is_on_shift()
            })
        });
        self.io.shifts = groups;
    }
}
