//! Runs a leader's machine, and holds its answers until they are certain.
//!
//! Invariant: an answer leaves only after a majority has accepted this leader's term since the
//! answer was concluded, and all entries before it have committed.
//!
//! A batch with an entry has both once that commits. One without asks the followers to confirm a
//! numbered round, unless a later entry commits first. So a paused leader answers nothing stale.

use super::Replica;
use super::followers::Follower;
use super::pace::Pace;
use crate::machine::{Batch, Caller, Context, Machine, Output, ReplyTo, Route};
use crate::meta::Meta;
use crate::node::Event;
use crate::node::disk::Entry;
use crate::node::io::{Io, MS, encoded_size};
use crate::node::log;
use crate::node::message::{Body, Leadership, Part, Work};
use crate::node::oracle::{Asker, Waiter};
use crate::node::record::Trust;
use crate::rows::StoreError;
use leasehold_proto::shed::Shed;
use leasehold_proto::*;
use std::collections::VecDeque;

/// New work is refused while more than this waits for the log or the store.
pub(super) const OVERLOAD_BYTES: usize = 32 << 20;

/// It is also refused while more answers than this wait to become certain.
const OVERLOAD_ANSWERS: usize = 20_000;

/// The work that may wait for a leader which is not serving.
const MAX_QUEUED_BYTES: usize = 16 << 20;

/// How much of it a new leader takes in one round. All at once could keep it from beating, and depose it.
const QUEUED_IN_ROUND: usize = 32;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Phase {
    /// Until the term's first entry, at this index, has been applied.
    Starting(u64),
    Serving,
    HandingOver {
        to: NodeId,
        since: u64,
        invited: bool,
    },
}

struct Pending {
    /// The last entry when these were concluded.
    index: u64,
    /// The round that confirms them, or zero if that entry is their own.
    round: u64,
    since: u64,
    outputs: Vec<Output>,
}

pub(super) struct Leading {
    pub phase: Phase,
    pub followers: Vec<Follower>,
    /// The last round that the followers were asked to confirm.
    pub round: u64,
    pub ends_because: &'static str,
    /// The machine has concluded more than it has flushed.
    pub more: bool,
    /// The machine gets its tick after the round's input, so that no lease is judged while its renewal waits.
    pub tick_due: bool,
    pending: VecDeque<Pending>,
    pending_answers: usize,
    pace: Pace,
    queued: VecDeque<Work>,
    queued_bytes: usize,
}

impl Leading {
    pub fn new(first_entry: u64) -> Leading {
        Leading {
            phase: Phase::Starting(first_entry),
            followers: Vec::new(),
            round: 0,
            ends_because: "a later term has begun",
            more: false,
            tick_due: false,
            pending: VecDeque::new(),
            pending_answers: 0,
            pace: Pace::default(),
            queued: VecDeque::new(),
            queued_bytes: 0,
        }
    }

    pub fn is_drained(&self) -> bool {
        self.pending.is_empty()
    }
}

fn is_heartbeat(work: &Work) -> bool {
    matches!(work, Work::Call(_, Request::Heartbeat(_)))
}

fn queued_size(work: &Work) -> usize {
    size_of::<Work>() + encoded_size(work)
}

impl Replica {
    pub(super) fn is_serving(&self) -> bool {
        self.leading.as_ref().is_some_and(|leading| leading.phase == Phase::Serving)
    }

    pub(super) fn is_starting(&self) -> bool {
        self.leading.as_ref().is_some_and(|leading| matches!(leading.phase, Phase::Starting(_)))
    }

    /// While it serves.
    pub fn leadership(&self) -> Option<Leadership> {
        self.is_serving().then_some(Leadership { group: self.group, term: self.raft.term, leader: self.raft.id })
    }

    /// Its term, if it cannot have forgotten a vote in a later one.
    pub fn proven_term(&self) -> Option<u64> {
        (self.trust == Trust::Proven).then_some(self.raft.term)
    }

    pub fn shed(&self, io: &Io) -> Shed {
        if self.is_past_a_bound(io) { Shed::ALL } else { io.shed }
    }

    fn is_past_a_bound(&self, io: &Io) -> bool {
        io.journal.unsynced_bytes() > 2 * OVERLOAD_BYTES
            || self.log().cached_bytes() > io.tuning.cached_bytes + OVERLOAD_BYTES
            || self.state.as_ref().is_ok_and(|state| state.backlog > OVERLOAD_BYTES)
            || self.leading.as_ref().is_some_and(|leading| leading.pending_answers > OVERLOAD_ANSWERS)
    }

    /// Runs `act` if the replica is serving. An error makes it damaged.
    pub(super) fn with_machine<T>(
        &mut self,
        io: &mut Io,
        act: impl FnOnce(&mut dyn Machine, &Context) -> Result<T, StoreError>,
    ) -> Option<T> {
        if !self.is_serving() {
            return None;
        }
        let (shed, next_index) = (self.shed(io), self.raft.raft_log.last_index() + 1);
        let state = self.state.as_mut().expect("a replica serves only with a store");
        let (now, rows) = (self.clock.now(io.now), &*state.store);
        let cx = Context {
            now,
            micros: io.now,
            next_index,
            rows,
            map: &io.map,
            shed,
            issued: io.issued.timestamp(),
            risked: self.risked,
        };
        act(&mut *state.machine, &cx).map_err(|error| self.fail(io, error)).ok()
    }

    /// For a replica that leads.
    pub fn work(&mut self, io: &mut Io, work: Work) {
        let Some(leading) = &mut self.leading else { return self.turn_away(io, work) };
        let serving = leading.phase == Phase::Serving;
        if serving && (leading.queued.is_empty() || is_heartbeat(&work)) {
            return self.take_up(io, work);
        }
        let bytes = leading.queued_bytes + queued_size(&work);
        if bytes > MAX_QUEUED_BYTES {
            return self.turn_away(io, work);
        }
        leading.queued_bytes = bytes;
        leading.queued.push_back(work);
        // One for one, so that a serving leader's queue only shrinks.
        self.take_up_queued(io, 1);
    }

    fn take_up_queued(&mut self, io: &mut Io, most: usize) {
        for _ in 0..most {
            let Some(leading) = self.leading.as_mut().filter(|leading| leading.phase == Phase::Serving) else { return };
            let Some(work) = leading.queued.pop_front() else { return leading.queued_bytes = 0 };
            leading.queued_bytes -= queued_size(&work);
            self.take_up(io, work);
        }
        io.wake_at(io.now, self.group);
    }

    fn take_up(&mut self, io: &mut Io, work: Work) {
        match work {
            Work::Call(from, Request::Heartbeat(beat)) => self.heartbeat(io, from, beat),
            Work::Call(_, Request::Map | Request::Status | Request::Probe | Request::Timestamp) => {}
            Work::Call(from, request) => _ = self.with_machine(io, |machine, cx| machine.request(cx, from, request)),
            Work::Message(message) => _ = self.with_machine(io, |machine, cx| machine.message(cx, message)),
            Work::Moved(done) => _ = self.serving_meta().map(|meta| meta.moved(done)),
            Work::Timestamp { .. } if self.group != META => {}
            Work::Timestamp { asker, via, id, witness } => {
                let witnessed = self.proposed.is_empty()
                    && witness.is_some_and(|witness| self.has_majority(|follower| follower.id == witness));
                let connection = Asker { node: asker, witnessed }.connection();
                let from = ReplyTo { caller: Caller { node: via, connection }, id };
                self.with_machine(io, |machine, cx| machine.request(cx, from, Request::Timestamp));
            }
        }
    }

    pub fn serving_meta(&mut self) -> Option<&mut Meta> {
        let serving = self.is_serving();
        self.state.as_mut().ok().filter(|_| serving)?.machine.meta()
    }

    fn turn_away(&mut self, io: &mut Io, work: Work) {
        if let Work::Call(from, _) = work {
            let leader = self.leader().filter(|&leader| leader != io.id);
            io.reply(from, self.group, self.standing(io), Response::NotLeader { leader, epoch: io.map.epoch });
        }
    }

    pub fn stamp(&mut self, io: &mut Io, term: u64, ticket: u64, at: Timestamp) {
        if term == self.raft.term {
            self.with_machine(io, |machine, cx| machine.stamp(cx, ticket, at));
        }
    }

    pub fn disconnected(&mut self, io: &mut Io, caller: Caller) {
        if let Some(leading) = &mut self.leading {
            leading.queued.retain(|work| !matches!(work, Work::Call(from, _) if from.caller == caller));
        }
        self.with_machine(io, |machine, cx| machine.disconnected(cx, caller));
    }

    pub fn leader_changed(&mut self, group: GroupId) {
        if self.is_serving()
            && let Ok(state) = &mut self.state
        {
            state.machine.leader_changed(group);
        }
    }

    pub(super) fn serve(&mut self, io: &mut Io) {
        self.start_serving(io);
        self.take_up_queued(io, QUEUED_IN_ROUND);
        if self.leading.as_mut().is_some_and(|leading| std::mem::take(&mut leading.tick_due)) {
            self.with_machine(io, |machine, cx| machine.tick(cx));
        }
        self.flush(io);
        self.release(io);
        self.continue_handover(io);
    }

    fn start_serving(&mut self, io: &mut Io) {
        let (Some(leading), Ok(state)) = (&mut self.leading, &self.state) else { return };
        if !matches!(leading.phase, Phase::Starting(first) if state.applied >= first) {
            return;
        }
        if !state.shows_all_writes() {
            return io.wake_at(io.now + MS, self.group);
        }
        leading.phase = Phase::Serving;
        let (heartbeats, rest): (Vec<_>, _) = std::mem::take(&mut leading.queued).into_iter().partition(is_heartbeat);
        leading.queued = rest.into();
        let term = self.raft.term;
        self.clock.serve(io.now, term, state.machine.logged_clock());
        self.with_machine(io, |machine, cx| {
            machine.lead(cx);
            Ok(())
        });
        io.outputs.events.push(Event::Leading { group: self.group, term });
        for to in io.node_ids() {
            io.send(to, Part::Leaders(Vec::from_iter(self.leadership())));
        }
        self.beat(io);
        self.pass_notes(io);
        heartbeats.into_iter().for_each(|work| self.take_up(io, work));
    }

    /// When the next entry may go.
    fn next_batch_at(&self) -> u64 {
        self.leading.as_ref().filter(|leading| !leading.is_drained()).map_or(0, |leading| leading.pace.next())
    }

    /// Only immediate answers leave while the next entry is still filling.
    pub(super) fn flush(&mut self, io: &mut Io) {
        let filling = io.now < self.next_batch_at();
        let flush = |machine: &mut dyn Machine, cx: &Context| {
            if filling { machine.flush_immediate(cx) } else { machine.flush(cx) }
        };
        if let Some(batch) = self.with_machine(io, flush) {
            self.send_batch(io, batch);
        }
    }

    fn send_batch(&mut self, io: &mut Io, batch: Batch) {
        let Batch { entry, mut after_commit, immediate, stamp, more } = batch;
        self.deliver(io, immediate);
        if let Some(ticket) = stamp {
            io.oracle.wait(Waiter::Stamp { group: self.group, term: self.raft.term, ticket });
        }
        if more {
            io.wake_at(io.now.max(self.next_batch_at()), self.group);
        }
        let logged = entry.is_some();
        if let Some(data) = entry {
            self.propose(false, data);
        }
        let index = self.raft.raft_log.last_index();
        if self.group == META && index == self.committed() {
            let witnessed = |output: &mut Output| match output {
                Output::Reply(to, _) => Asker::of(to.caller.connection).is_some_and(|asker| asker.witnessed),
                _ => false,
            };
            self.deliver(io, after_commit.extract_if(.., witnessed).collect());
        }
        let leading = self.leading.as_mut().expect("it serves");
        leading.more = more;
        if after_commit.is_empty() {
            return;
        }
        leading.pace.sent(io.now);
        leading.round += u64::from(!logged);
        leading.pending_answers += after_commit.len();
        let round = if logged { 0 } else { leading.round };
        leading.pending.push_back(Pending { index, round, since: io.now, outputs: after_commit });
        for &to in self.members.voters.iter().filter(|&&id| !logged && id != self.raft.id) {
            self.send(io, to, Body::Confirm { round });
        }
    }

    pub(super) fn propose(&mut self, members: bool, data: Vec<u8>) {
        let entry = log::to_raft(Entry { index: 0, term: 0, members, data: data.into() });
        assert!(self.raft.append_entry(&mut [entry]), "Raft has no limit on uncommitted entries");
        self.raft.bcast_append();
    }

    fn release(&mut self, io: &mut Io) {
        while let Some(&Pending { index, round, .. }) =
            self.leading.as_ref().and_then(|leading| leading.pending.front())
            && (self.committed() > index
                || self.committed() == index && self.has_majority(|follower| follower.round >= round))
        {
            let leading = self.leading.as_mut().expect("it has answers");
            let Pending { since, outputs, .. } = leading.pending.pop_front().expect("it has answers");
            leading.pace.answered(io.now - since);
            leading.pending_answers -= outputs.len();
            self.deliver(io, outputs);
        }
    }

    fn deliver(&self, io: &mut Io, outputs: Vec<Output>) {
        let (group, standing) = (self.group, self.standing(io));
        for output in outputs {
            match output {
                Output::Reply(to, response) => io.reply(to, group, standing, response),
                Output::Notice(caller, notice) => io.notify(caller, notice),
                Output::Group(to, Route::Leader, message) => io.unrouted.push((to, Work::Message(message))),
                Output::Group(to, Route::AllReplicas, message) => io.send_every_way(group, to, Work::Message(message)),
                Output::Ended { txn, name, lease_ms, reason } => {
                    io.outputs.events.push(Event::Ended { group, txn, name, lease_ms, reason });
                }
            }
        }
    }

    pub(super) fn begin_handover(&mut self, io: &mut Io, to: NodeId, why: &'static str) {
        if let Some(leading) = &mut self.leading {
            leading.pace = Pace::default();
        }
        self.flush(io);
        let Some(leading) = &mut self.leading else { return };
        if let (Phase::Serving, Ok(state)) = (leading.phase, &mut self.state) {
            state.machine.follow();
        }
        (leading.phase, leading.ends_because) = (Phase::HandingOver { to, since: io.now, invited: false }, why);
    }

    pub(super) fn stop_leading(&mut self, io: &mut Io, leading: Leading) {
        if let (Phase::Serving, Ok(state)) = (leading.phase, &mut self.state) {
            state.machine.follow();
        }
        for work in leading.queued {
            self.turn_away(io, work);
        }
    }
}
