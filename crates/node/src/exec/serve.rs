//! Runs a leader's machine: gives it its input, proposes its entries and delivers its answers.
//!
//! Invariant: a machine leads only on the state that the whole log so far produces.
//!
//! So a new leader first commits and applies an entry of its own term. Work that comes meanwhile waits in the reactor's
//! [queue](crate::inbound).

use super::answers::Answers;
use super::state::Replicated;
use super::{Executor, State};
use crate::Event;
use crate::inbound::{Parking, Queued, Rank};
use crate::io::Io;
use crate::oracle_client::{Asker, Waiter};
use crate::raft::Consensus;
use crate::transport::message::{Leadership, Part, Work};
use leasehold_machine::contract::{Batch, Caller, Context, Output, ReplyTo};
use leasehold_machine::rows::StoreError;
use leasehold_machine::timing::MS;
use leasehold_meta::Meta;
use leasehold_proto::shed::Shed;
use leasehold_proto::*;
use leasehold_shard::Shard;

/// A share of new work is refused while more than this waits for the log or the store.
pub const OVERLOAD_BYTES: usize = 32 << 20;

/// And while more answers than this wait to become certain.
const OVERLOAD_ANSWERS: usize = 20_000;

/// Whether a call has been to the store's read-ahead.
#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    Unread,
    Read,
}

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
    /// The calls that have come before it serves, since it last applied entries.
    pub early_calls: usize,
}

impl Leader {
    pub fn tick(&mut self) {
        self.tick_due = true;
    }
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

    /// For how long an answer has been waiting for a majority.
    pub(super) fn commit_delay(&self, now: u64) -> u64 {
        self.leader.as_ref().map_or(0, |leader| leader.answers.wait(now))
    }

    /// Or they would be, if coordinators did not hold their calls back. A follower that only stands still now and then, and
    /// then catches up, seldom keeps an answer waiting for this long.
    pub fn has_slow_commits(&self, now: u64) -> bool {
        self.commit_delay(now) > 50 * MS || self.throttles()
    }

    pub fn throttles(&self) -> bool {
        self.flow_control.has_window()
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
        io.admission.shed(self.backlogs(io, raft)).max(io.inbound.shed())
    }

    fn cause_of_shed(&self, io: &Io, raft: &Consensus) -> Overload {
        let causes = [Overload::Log, Overload::Replication, Overload::Store, Overload::Majority, Overload::Store];
        let full = self.backlogs(io, raft).into_iter().zip(causes).find(|((level, limit), _)| level > limit);
        full.map(|(_, cause)| cause).or(io.admission.cause()).unwrap_or(Overload::FullQueue)
    }

    /// Each with its limit.
    fn backlogs(&self, io: &Io, raft: &Consensus) -> [(usize, usize); 5] {
        [
            (io.wal.unsynced_bytes(), 2 * OVERLOAD_BYTES),
            (raft.log().cached_bytes().saturating_sub(io.tuning.cached_bytes), OVERLOAD_BYTES),
            (self.state.as_ref().map_or(0, State::backlog), OVERLOAD_BYTES),
            (self.leader.as_ref().map_or(0, |leader| leader.answers.count()), OVERLOAD_ANSWERS),
            raft.holding.backlog(),
        ]
    }

    /// Runs `act` if the replica is serving. After an error it gives up its store.
    pub fn with_machine<T>(
        &mut self,
        io: &mut Io,
        raft: &mut Consensus,
        act: impl FnOnce(&mut dyn Replicated, &Context) -> Result<T, StoreError>,
    ) -> Option<T> {
        let (now, shed, next_index) = (self.clock.now(io.now), self.shed(io, raft), raft.log_end().index + 1);
        let (issued, term, risked) = (io.issued.timestamp(), raft.term(), raft.risked());
        let (followers_free, collected) = (self.room.least(io.now), self.forwarded.all_in_through);
        let (follows_outage, has_unread_notes) = (self.forwarded.follows_outage(), self.forwarded.has_unread_notes());
        let (fullness, first_unread) = (self.disks.fullness, self.forwarded.first_awaited);
        let State { machine, store, .. } = self.serving()?;
        let (micros, page_bytes) = (io.now, io.reservations.page_bytes());
        let cx = Context {
            now,
            collected,
            follows_outage,
            has_unread_notes,
            first_unread,
            micros,
            next_index,
            rows: &**store,
            map: &io.map,
            shed,
            page_bytes,
            followers_free,
            fullness,
            issued,
            term,
            risked,
            lagging: &io.routing.lagging,
            old_restore: io.restore_marker.old_restore(&io.map),
        };
        act(&mut **machine, &cx).map_err(|error| self.fail(io, raft, error)).ok()
    }

    /// The same, if it is a shard's.
    pub fn with_shard(
        &mut self,
        io: &mut Io,
        raft: &mut Consensus,
        act: impl FnOnce(&mut Shard, &Context) -> Result<(), StoreError>,
    ) {
        self.with_machine(io, raft, |machine, cx| machine.shard().map_or(Ok(()), |shard| act(shard, cx)));
    }

    pub fn take_office(&mut self, now: u64, first_entry: u64) {
        self.flow_control.take_office(now);
        let (tick_due, answers, early_calls) = Default::default();
        self.leader = Some(Leader { phase: Phase::Starting(first_entry), tick_due, answers, early_calls });
    }

    /// Proposes what the machine has concluded, and keeps further work for the next leader.
    pub fn stop_serving(&mut self, io: &mut Io, raft: &mut Consensus) {
        self.leader.iter_mut().for_each(|leader| leader.answers.stop_pacing());
        self.with_shard(io, raft, Shard::wind_up);
        self.flush(io, raft);
        self.serving().into_iter().for_each(|state| state.machine.follow());
        self.leader.iter_mut().for_each(|leader| leader.phase = Phase::Transferring);
    }

    /// Answers that are not certain are dropped, and their callers ask again.
    pub fn leave_office(&mut self, io: &mut Io, raft: &Consensus) {
        self.serving().into_iter().for_each(|state| state.machine.follow());
        if self.leader.take().is_some() {
            io.inbound.withdraw(raft.group).into_iter().for_each(|queued| self.turn_away(io, raft, queued.work));
        }
    }

    /// Work that has just come. It is served at once, or waits in the reactor's queue.
    pub fn work(&mut self, io: &mut Io, raft: &mut Consensus, mut queued: Queued) {
        queued.work = match queued.work {
            Work::Call(from, request, layout) if let Some(leader) = &mut self.leader => {
                leader.early_calls += usize::from(matches!(leader.phase, Phase::Starting(_)));
                // It will refuse the call, and the map that it lacks may be too large for its links.
                if layout as usize > io.map.shards.len() {
                    raft.test_links(io);
                }
                let header = (raft.group, self.term_and_clock(io, raft));
                let Some(request) = self.flow_control.take(io, from, request, header) else { return };
                Work::Call(from, request, layout)
            }
            work => work,
        };
        match self.place_in_line(io, raft, &queued) {
            Some(rank) => io.inbound.push(rank, queued).into_iter().for_each(|it| self.turn_away(io, raft, it.work)),
            None => _ = self.take_turn(io, raft, queued, Stage::Unread),
        }
    }

    /// `None` if it need not wait for its turn. What is to be refused hears so at once.
    fn place_in_line(&self, io: &mut Io, raft: &Consensus, queued: &Queued) -> Option<Rank> {
        let state = self.state.as_ref().ok().filter(|_| self.is_serving())?;
        if io.inbound.follows_newcomer(queued) {
            return Some(Rank::Newcomer);
        }
        let passes = io.inbound.lets_pass(io.now, queued.usual_rank(), &io.admission, io.tuning.calls_in_order);
        if passes || queued.is_refused(self.shed(io, raft)) {
            return None;
        }
        Some(queued.rank(&*state.machine)).filter(|&rank| rank != Rank::Urgent)
    }

    /// Serves or refuses the work, or has it wait for the disk or for the leader's start. Returns false if it was refused.
    pub fn take_turn(&mut self, io: &mut Io, raft: &mut Consensus, queued: Queued, stage: Stage) -> bool {
        if !self.is_serving() {
            let unwanted = if self.leader.is_some() { io.inbound.hold(queued) } else { Some(queued) };
            unwanted.into_iter().for_each(|queued| self.turn_away(io, raft, queued.work));
            return false;
        }
        let shed =
            if queued.is_admitted { io.admission.shed_in_line(io.now - queued.arrived) } else { self.shed(io, raft) };
        let is_refused = queued.is_refused(shed);
        let due = match stage {
            Stage::Unread if !is_refused => io.inbound.park(io.now, queued, io.reservations.page_bytes()),
            _ => Parking::Needless(queued),
        };
        if let Parking::NoRoom(Work::Call(from, ..)) = due {
            self.flow_control.turned_away(from);
        } else if let Parking::Needless(queued) = due {
            io.inbound.note_served(io.now, &queued, is_refused);
            if let Some(state) = self.state() {
                state.store.offer(queued.rows);
            }
            self.take_up(io, raft, queued.work, shed);
        }
        !is_refused
    }

    /// Only the shard can tell whether work is new: a waiter repeats its first call for as long as it waits.
    fn take_up(&mut self, io: &mut Io, raft: &mut Consensus, work: Work, shed: Shed) {
        match work {
            Work::Call(from, Request::Heartbeat(beat), _) => self.heartbeat(io, raft, from, beat),
            Work::Call(_, Request::Map | Request::Status | Request::Probe | Request::Timestamp, _) => {}
            Work::Call(from, request, layout) => {
                self.with_machine(io, raft, |machine, cx| {
                    machine.request(&Context { shed, ..*cx }, from, request, layout)
                });
            }
            Work::Message(_, message) => _ = self.with_machine(io, raft, |machine, cx| machine.message(cx, message)),
            Work::Receipt(question) => _ = self.with_machine(io, raft, |machine, cx| machine.witness(cx, *question)),
            Work::Moved(done) if io.is_one_of_many() => _ = self.serving_meta().map(|meta| meta.moved_among_many(done)),
            Work::Moved(done) => _ = self.serving_meta().map(|meta| meta.moved(done)),
            Work::Arrived(format::New(held)) => _ = self.serving_meta().map(|meta| meta.arrived(held)),
            Work::Split(step) => self.take_step_of_split(io, raft, step),
            Work::DiskNearlyFull => _ = self.serving_meta().map(|meta| meta.disk_nearly_full(io.now)),
            Work::Timestamp { .. } if raft.group != META => {}
            Work::Timestamp { asker, id, witness } => {
                let witnessed = witness.is_some_and(|witness| raft.is_majority_with(witness));
                let from = ReplyTo { caller: Caller { node: asker, connection: Asker { witnessed }.connection() }, id };
                self.with_machine(io, raft, |machine, cx| machine.request(cx, from, Request::Timestamp, 0));
            }
        }
    }

    fn turn_away(&mut self, io: &mut Io, raft: &Consensus, work: Work) {
        if let Work::Call(from, ..) = work {
            self.flow_control.turned_away(from);
            let leader = raft.leader().filter(|&leader| leader != io.id);
            let response = Response::NotLeader { leader, epoch: io.map.epoch };
            io.reply(from, raft.group, self.term_and_clock(io, raft), response);
        }
    }

    pub fn disconnected(&mut self, io: &mut Io, raft: &mut Consensus, caller: Caller) {
        self.flow_control.disconnected(caller);
        self.with_machine(io, raft, |machine, cx| machine.disconnected(cx, caller));
    }

    pub fn leader_changed(&mut self, group: GroupId) {
        self.serving().into_iter().for_each(|state| state.machine.leader_changed(group));
    }

    /// A leader's part of a round, after its input.
    pub fn serve(&mut self, io: &mut Io, raft: &mut Consensus) {
        self.start_serving(io, raft);
        self.flow_control.serve(io, raft, self.commit_delay(io.now));
        if self.is_serving() {
            self.flow_control.line_waited(io.now, io.inbound.wait().max(io.admission.delay()));
            let shed = self.shed(io, raft);
            if shed != Shed::NONE || io.admission.cause().is_some() {
                self.flow_control.blame(io.now, self.cause_of_shed(io, raft));
            }
            self.flow_control.refuses(io.now, shed, io.inbound.is_empty() && !io.admission.is_pressed());
        }
        if self.leader.as_mut().is_some_and(|leader| std::mem::take(&mut leader.tick_due)) {
            self.forwarded.find_horizon(io, raft, self.clock.now(io.now));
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
        let (group, term) = (raft.group, raft.term());
        self.clock.serve(io.now, term, state.machine.logged_clock());
        self.forwarded.collect(io.now, raft.voted_at());
        self.with_machine(io, raft, |machine, cx| {
            machine.lead(cx);
            Ok(())
        });
        io.outputs.events.push(Event::Leading { group, term });
        io.elected.push(Leadership { group, term, leader: io.id });
        raft.send_heartbeats(io.now);
        self.forward_heartbeats(io, raft);
        if let Ok(state) = &self.state {
            let heartbeats = io.inbound.release(group, &*state.machine);
            self.take_up_heartbeats(io, raft, heartbeats);
        }
    }

    /// Proposes what the machine has concluded, or lets only its immediate answers go while the next entry is still
    /// filling. Returns whether it serves, and has kept nothing back.
    pub fn flush(&mut self, io: &mut Io, raft: &mut Consensus) -> bool {
        let next_batch_at = self.leader.as_ref().map_or(0, |leader| leader.answers.next_batch_at());
        let flush = |machine: &mut dyn Replicated, cx: &Context| {
            if cx.micros < next_batch_at { machine.flush_immediate(cx) } else { machine.flush(cx) }
        };
        let Some(batch) = self.with_machine(io, raft, flush) else { return false };
        let Batch { entry, mut after_commit, immediate, oracle_ticket, more, more_now } = batch;
        self.deliver(io, raft, immediate);
        if let Some(ticket) = oracle_ticket {
            io.oracle.wait(Waiter::Shard { group: raft.group, term: raft.term(), ticket });
        }
        if more {
            io.wake_at(if more_now { io.now } else { io.now.max(next_batch_at) }, raft.group);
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

    fn deliver(&mut self, io: &mut Io, raft: &Consensus, outputs: Vec<Output>) {
        let (group, term_and_clock) = (raft.group, self.term_and_clock(io, raft));
        let sender = Leadership { group, term: raft.term(), leader: io.id };
        for output in outputs {
            match output {
                Output::Reply(to, response) => {
                    // The shard takes it only on a node's word.
                    if let Response::Errand(errand) = &response
                        && let Request::Stamped(_, at) = *errand.request
                    {
                        io.issued.raise(io.map.cluster, at);
                    }
                    self.flow_control.reply(io, to, (group, term_and_clock), response)
                }
                Output::Witnessed(to, answer) => io.send_for(answer.group, to, Part::Witnessed(answer)),
                Output::Dropped(call) => self.flow_control.turned_away(call),
                Output::Notice(caller, notice) => io.notify(group, caller, notice),
                Output::Group(to, route, message) => io.send_to_group(sender, to, route, message),
                Output::Ended { txn, name, lease_ms, reason } => {
                    io.outputs.events.push(Event::Ended { group, txn, name, lease_ms, reason });
                }
            }
        }
    }
}
