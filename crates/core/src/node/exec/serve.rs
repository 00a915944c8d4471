//! Runs a leader's machine: gives it its input, proposes its entries and delivers its answers.
//!
//! Invariant: a machine leads only on the state that the whole log so far produces.
//!
//! So a new leader first commits and applies an entry of its own term. Work that comes meanwhile waits.

use super::answers::Answers;
use super::{Executor, State};
use crate::machine::{Batch, Caller, Context, Machine, Output, ReplyTo, Route};
use crate::meta::Meta;
use crate::node::Event;
use crate::node::io::{Helpers, Io};
use crate::node::oracle_client::{Asker, Waiter};
use crate::node::raft::Consensus;
use crate::node::transport::encoded_size;
use crate::node::transport::message::{Leadership, Work};
use crate::rows::StoreError;
use crate::timing::MS;
use leasehold_proto::shed::Shed;
use leasehold_proto::*;
use std::collections::VecDeque;

/// New work is refused while more than this waits for the log or the store.
pub const OVERLOAD_BYTES: usize = 32 << 20;

/// It is also refused while more answers than this wait to become certain.
const OVERLOAD_ANSWERS: usize = 20_000;

/// The work that may wait for a leader which is not serving.
const MAX_QUEUED_BYTES: usize = 16 << 20;

/// How much of it a new leader takes in one round. All at once could delay its heartbeats, and depose it.
const QUEUED_IN_ROUND: usize = 32;

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// Until the term's first entry, at this index, has been applied.
    Starting(u64),
    Serving,
    Transferring,
}

pub(super) struct Leader {
    phase: Phase,
    /// The machine gets its tick after the round's input, so that no lease is judged while its renewal waits.
    tick_due: bool,
    answers: Answers,
    queued: VecDeque<Work>,
    queued_bytes: usize,
}

impl Leader {
    pub fn tick(&mut self) {
        self.tick_due = true;
    }
}

fn is_heartbeat(work: &Work) -> bool {
    matches!(work, Work::Call(_, Request::Heartbeat(_)))
}

fn queued_size(work: &Work) -> usize {
    size_of::<Work>() + encoded_size(work)
}

impl Executor {
    pub fn is_serving(&self) -> bool {
        self.state.is_ok() && self.leader.as_ref().is_some_and(|leader| leader.phase == Phase::Serving)
    }

    pub(super) fn is_starting(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| matches!(leader.phase, Phase::Starting(_)))
    }

    /// Whether no answer waits for a majority.
    pub fn is_drained(&self) -> bool {
        self.leader.as_ref().is_none_or(|leader| leader.answers.count() == 0)
    }

    fn serving(&mut self) -> Option<&mut State> {
        let serving = self.is_serving();
        self.state().filter(|_| serving)
    }

    pub fn serving_meta(&mut self) -> Option<&mut Meta> {
        self.serving()?.machine.meta()
    }

    /// The term and the lease clock, which every reply carries.
    pub fn term_and_clock(&self, io: &Io, raft: &Consensus) -> (u64, LeaseTime) {
        (raft.term(), self.clock.now(io.now))
    }

    pub fn shed(&self, io: &Io, raft: &Consensus) -> Shed {
        let past_a_bound = io.wal.unsynced_bytes() > 2 * OVERLOAD_BYTES
            || raft.log().cached_bytes() > io.tuning.cached_bytes + OVERLOAD_BYTES
            || self.state.as_ref().is_ok_and(|state| state.backlog() > OVERLOAD_BYTES)
            || self.leader.as_ref().is_some_and(|leader| leader.answers.count() > OVERLOAD_ANSWERS);
        if past_a_bound { Shed::ALL } else { io.shed }
    }

    /// Runs `act` if the replica is serving. After an error it gives up its store.
    pub fn with_machine<T>(
        &mut self,
        io: &mut Io,
        raft: &mut Consensus,
        act: impl FnOnce(&mut dyn Machine, &Context) -> Result<T, StoreError>,
    ) -> Option<T> {
        let (now, shed, next_index) = (self.clock.now(io.now), self.shed(io, raft), raft.log_end().index + 1);
        let (issued, risked) = (io.issued.timestamp(), raft.risked());
        let State { machine, store, .. } = self.serving()?;
        let cx = Context { now, micros: io.now, next_index, rows: &**store, map: &io.map, shed, issued, risked };
        act(&mut **machine, &cx).map_err(|error| self.fail(io, raft, error)).ok()
    }

    pub fn take_office(&mut self, first_entry: u64) {
        let (phase, answers) = (Phase::Starting(first_entry), Answers::default());
        self.leader = Some(Leader { phase, tick_due: false, answers, queued: VecDeque::new(), queued_bytes: 0 });
    }

    /// Proposes what the machine has concluded, and keeps further work for the next leader.
    pub fn stop_serving(&mut self, io: &mut Io, raft: &mut Consensus) {
        self.leader.iter_mut().for_each(|leader| leader.answers.stop_pacing());
        self.flush(io, raft);
        self.serving().into_iter().for_each(|state| state.machine.follow());
        self.leader.iter_mut().for_each(|leader| leader.phase = Phase::Transferring);
    }

    /// Answers that are not certain are dropped, and their callers ask again.
    pub fn leave_office(&mut self, io: &mut Io, raft: &Consensus) {
        self.serving().into_iter().for_each(|state| state.machine.follow());
        for work in self.leader.take().into_iter().flat_map(|leader| leader.queued) {
            self.turn_away(io, raft, work);
        }
    }

    pub fn work(&mut self, io: &mut Io, raft: &mut Consensus, work: Work) {
        let serving = self.is_serving();
        let Some(leader) = &mut self.leader else { return self.turn_away(io, raft, work) };
        if serving && (leader.queued.is_empty() || is_heartbeat(&work)) {
            return self.take_up(io, raft, work);
        }
        let bytes = leader.queued_bytes + queued_size(&work);
        if bytes > MAX_QUEUED_BYTES {
            return self.turn_away(io, raft, work);
        }
        leader.queued_bytes = bytes;
        leader.queued.push_back(work);
        // One for one, so that a serving leader's queue only shrinks.
        self.take_up_queued(io, raft, 1);
    }

    fn take_up_queued(&mut self, io: &mut Io, raft: &mut Consensus, most: usize) {
        for _ in 0..most {
            let (true, Some(leader)) = (self.is_serving(), &mut self.leader) else { return };
            let Some(work) = leader.queued.pop_front() else { return leader.queued_bytes = 0 };
            leader.queued_bytes -= queued_size(&work);
            self.take_up(io, raft, work);
        }
        io.wake_at(io.now, raft.group);
    }

    fn take_up(&mut self, io: &mut Io, raft: &mut Consensus, work: Work) {
        match work {
            Work::Call(from, Request::Heartbeat(beat)) => self.heartbeat(io, raft, from, beat),
            Work::Call(_, Request::Map | Request::Status | Request::Probe | Request::Timestamp) => {}
            Work::Call(from, request) => {
                _ = self.with_machine(io, raft, |machine, cx| machine.request(cx, from, request))
            }
            Work::Message(_, message) => _ = self.with_machine(io, raft, |machine, cx| machine.message(cx, message)),
            Work::Moved(done) => _ = self.serving_meta().map(|meta| meta.moved(done)),
            Work::Timestamp { .. } if raft.group != META => {}
            Work::Timestamp { asker, id, witness } => {
                let witnessed = witness.is_some_and(|witness| raft.is_majority_with(witness));
                let from = ReplyTo { caller: Caller { node: asker, connection: Asker { witnessed }.connection() }, id };
                self.with_machine(io, raft, |machine, cx| machine.request(cx, from, Request::Timestamp));
            }
        }
    }

    fn turn_away(&self, io: &mut Io, raft: &Consensus, work: Work) {
        if let Work::Call(from, _) = work {
            let leader = raft.leader().filter(|&leader| leader != io.id);
            let response = Response::NotLeader { leader, epoch: io.map.epoch };
            io.reply(from, raft.group, self.term_and_clock(io, raft), response);
        }
    }

    pub fn disconnected(&mut self, io: &mut Io, raft: &mut Consensus, caller: Caller) {
        if let Some(leader) = &mut self.leader {
            leader.queued.retain(|work| !matches!(work, Work::Call(from, _) if from.caller == caller));
        }
        self.with_machine(io, raft, |machine, cx| machine.disconnected(cx, caller));
    }

    pub fn leader_changed(&mut self, group: GroupId) {
        self.serving().into_iter().for_each(|state| state.machine.leader_changed(group));
    }

    /// A leader's part of a round, after its input.
    pub fn serve(&mut self, io: &mut Io, raft: &mut Consensus) {
        self.start_serving(io, raft);
        self.take_up_queued(io, raft, QUEUED_IN_ROUND);
        if self.leader.as_mut().is_some_and(|leader| std::mem::take(&mut leader.tick_due)) {
            self.with_machine(io, raft, |machine, cx| machine.tick(cx));
        }
        self.flush(io, raft);
        while raft.is_leader()
            && let Some(outputs) = self.leader.as_mut().and_then(|leader| leader.answers.next_certain(io.now, raft))
        {
            self.deliver(io, raft, outputs);
        }
    }

    fn start_serving(&mut self, io: &mut Io, raft: &mut Consensus) {
        let (Some(leader), Ok(state)) = (&mut self.leader, &self.state) else { return };
        if !matches!(leader.phase, Phase::Starting(first) if state.applied() >= first) {
            return;
        }
        if !state.shows_all_writes() {
            return io.wake_at(io.now + MS, raft.group);
        }
        leader.phase = Phase::Serving;
        let (heartbeats, rest): (Vec<_>, _) = std::mem::take(&mut leader.queued).into_iter().partition(is_heartbeat);
        leader.queued = rest.into();
        let (group, term) = (raft.group, raft.term());
        self.clock.serve(io.now, term, state.machine.logged_clock());
        self.with_machine(io, raft, |machine, cx| {
            machine.lead(cx);
            Ok(())
        });
        io.outputs.events.push(Event::Leading { group, term });
        io.elected.push(Leadership { group, term, leader: io.id });
        raft.send_heartbeats();
        self.forward_heartbeats(io, raft);
        heartbeats.into_iter().for_each(|work| self.take_up(io, raft, work));
    }

    /// Proposes what the machine has concluded, or lets only its immediate answers go while the next entry is still
    /// filling. Returns whether it serves, and has kept nothing back.
    pub fn flush(&mut self, io: &mut Io, raft: &mut Consensus) -> bool {
        let next_batch_at = self.leader.as_ref().map_or(0, |leader| leader.answers.next_batch_at());
        let flush = |machine: &mut dyn Machine, cx: &Context| {
            if cx.micros < next_batch_at { machine.flush_immediate(cx) } else { machine.flush(cx) }
        };
        let Some(batch) = self.with_machine(io, raft, flush) else { return false };
        let Batch { entry, mut after_commit, immediate, oracle_ticket, more } = batch;
        self.deliver(io, raft, immediate);
        if let Some(ticket) = oracle_ticket {
            io.oracle.wait(Waiter::Shard { group: raft.group, term: raft.term(), ticket });
        }
        if more {
            io.wake_at(io.now.max(next_batch_at), raft.group);
        }
        let logged = entry.map(|data| raft.propose(data)).is_some();
        if let Some(meta) = self.serving_meta() {
            let witnessed = |output: &mut Output| match output {
                Output::Reply(to, Response::Timestamp(at)) => {
                    meta.has_reserved(*at) && Asker::of(to.caller.connection).is_some_and(|asker| asker.witnessed)
                }
                _ => false,
            };
            let witnessed = after_commit.extract_if(.., witnessed).collect();
            self.deliver(io, raft, witnessed);
        }
        self.leader.as_mut().expect("it serves").answers.hold(io.now, raft, logged, after_commit);
        !more
    }

    fn deliver(&self, io: &mut Io, raft: &Consensus, outputs: Vec<Output>) {
        let (group, term_and_clock) = (raft.group, self.term_and_clock(io, raft));
        let sender = Leadership { group, term: raft.term(), leader: io.id };
        for output in outputs {
            match output {
                Output::Reply(to, response) => io.reply(to, group, term_and_clock, response),
                Output::Notice(caller, notice) => io.notify(group, caller, notice),
                Output::Group(to, Route::Leader, message) => {
                    io.unrouted.push((group, to, Work::Message(sender, message)))
                }
                Output::Group(to, route @ (Route::AllReplicas | Route::EveryWay), message) => io.send_to_replicas(
                    Helpers::Replicas(group),
                    to,
                    Work::Message(sender, message),
                    route == Route::EveryWay,
                ),
                Output::Ended { txn, name, lease_ms, reason } => {
                    io.outputs.events.push(Event::Ended { group, txn, name, lease_ms, reason });
                }
            }
        }
    }
}
