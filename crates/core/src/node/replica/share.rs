//! Lets the shards that a node leads work side by side within a round.
//!
//! Invariant: a machine gets its input in the order in which it came, and all of it before anything else is asked of it.
//!
//! Shards have no state in common, and a machine's conclusions stay inside it until it is flushed. So a serving
//! leader only gathers its input, and the node hands each one's share to [`Tuning::fork`] before it settles them. To
//! the machine that input has just arrived a moment later.
//!
//! [`Tuning::fork`]: crate::node::Tuning::fork

use super::Replica;
use super::apply::APPLY_BYTES;
use super::state::{MAX_BACKLOG, State};
use crate::machine::{Context, GroupMessage, Machine, ReplyTo};
use crate::node::Node;
use crate::node::disk::Entry;
use crate::node::io::Io;
use crate::rows::StoreError;
use leasehold_proto::*;

/// Past this weight the input is worked off at once, so that the driver sees the time that its calls take.
const MAX_GATHERED: usize = 256;

/// Applying this much log weighs as much as a request.
const BYTES_PER_WEIGHT: usize = 400;

pub(super) enum Input {
    Request(ReplyTo, Request),
    Message(GroupMessage),
    Stamp { ticket: u64, at: Timestamp },
}

impl Input {
    fn weight(&self) -> usize {
        match self {
            Input::Request(_, Request::Get(_) | Request::Scan(_)) | Input::Stamp { .. } => 4,
            _ => 1,
        }
    }

    pub fn give(self, machine: &mut dyn Machine, cx: &Context) -> Result<(), StoreError> {
        match self {
            Input::Request(from, request) => machine.request(cx, from, request),
            Input::Message(message) => machine.message(cx, message),
            Input::Stamp { ticket, at } => machine.stamp(cx, ticket, at),
        }
    }
}

/// One shard's part of a round. It must be run once, on any thread.
pub struct Share<'a> {
    group: GroupId,
    state: &'a mut State,
    committed: Vec<&'a Entry>,
    inputs: &'a mut Vec<Input>,
    now: LeaseTime,
    micros: u64,
    next_index: u64,
    map: &'a ClusterMap,
    overloaded: bool,
    result: Result<(), StoreError>,
}

impl Share<'_> {
    /// About how much there is to do, in ordinary requests.
    pub fn weight(&self) -> usize {
        let bytes: usize = self.committed.iter().map(|entry| entry.data.len()).sum();
        bytes / BYTES_PER_WEIGHT + self.inputs.iter().map(Input::weight).sum::<usize>()
    }

    pub fn run(&mut self) {
        let Share { now, micros, next_index, map, overloaded, .. } = *self;
        self.result = self.state.apply(self.committed.drain(..), APPLY_BYTES).and_then(|()| {
            let cx = Context { now, micros, next_index, rows: &*self.state.store, map, overloaded };
            self.inputs.drain(..).try_for_each(|input| input.give(&mut *self.state.machine, &cx))
        });
    }
}

impl Replica {
    /// Does nothing unless the replica is serving.
    pub(super) fn gather(&mut self, io: &mut Io, input: Input) {
        if io.tuning.fork.is_none() || self.group == META || !self.is_serving() {
            self.with_machine(io, |machine, cx| input.give(machine, cx));
        } else if let Some(leading) = &mut self.leading {
            io.gathered += input.weight();
            leading.gathered.push(input);
        }
    }

    fn share<'a>(&'a mut self, io: &'a Io) -> Option<Share<'a>> {
        if self.group == META || !self.is_serving() {
            return None;
        }
        let (overloaded, committed, now) = (self.overloaded(io), self.committed(), self.clock.now(io.now));
        let (state, inputs) = (self.state.as_mut().ok()?, &mut self.leading.as_mut()?.gathered);
        let (log, next_index) = (self.raft.store(), self.raft.raft_log.last_index() + 1);
        let due = (state.applied + 1..=committed).take_while(|_| state.backlog <= MAX_BACKLOG);
        let committed: Vec<_> = due.map_while(|index| log.cached(index)).collect();
        let (group, micros, map, result) = (self.group, io.now, &io.map, Ok(()));
        (!committed.is_empty() || !inputs.is_empty()).then_some(Share {
            group,
            state,
            committed,
            inputs,
            now,
            micros,
            next_index,
            map,
            overloaded,
            result,
        })
    }
}

impl Node {
    pub(in crate::node) fn run_shares_if_full(&mut self) {
        if self.io.gathered >= MAX_GATHERED {
            self.run_shares();
        }
    }

    pub(in crate::node) fn run_shares(&mut self) {
        let Some(fork) = self.io.tuning.fork else { return };
        self.io.gathered = 0;
        let mut shares: Vec<_> = self.replicas.values_mut().filter_map(|replica| replica.share(&self.io)).collect();
        fork(&mut shares);
        let results: Vec<_> = shares.into_iter().map(|share| (share.group, share.result)).collect();
        for (group, result) in results {
            let (replica, io) = self.wake(group).expect("it had a share");
            result.unwrap_or_else(|error| replica.fail(io, error));
        }
    }
}
