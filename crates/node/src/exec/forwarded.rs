//! Lease heartbeats that reach a replica which cannot log them now: it is not serving, or its commits are late.
//!
//! Invariant: a heartbeat that a replica has noted reaches the leader, with the time at which it arrived, once that
//! replica is in touch with the majority.
//!
//! Its [courier](super::courier) takes it to the leader, or else to one peer. Both keep it until the log has got well past
//! it, and send it again to every new leader, which [waits for that](super::collected). A replica that hears no peer forwards
//! nothing meanwhile: its coordinators can neither commit nor roll back, so a leader must be free to expire them.
//!
//! A leader reads a slice of its [Notes] in each round, or a new one that got many would stall and be replaced.
//!
//! Until the cluster has format 9, a leader may be of a build that neither confirms notes nor waits for them. So each goes
//! to all replicas at once, in bursts, and those hand it to their leader.

use super::collected::Collected;
use super::courier::{Courier, MOST_BATCHES};
use super::notes::{Notes, Queue};
use super::{Executor, State};
use crate::io::Io;
use crate::raft::Consensus;
use crate::transport::message::{Body, LeaseHeartbeat, NoteBatch, NotesSent, Work};
use leasehold_machine::contract::ReplyTo;
use leasehold_machine::timing::{FAILOVER, HEARTBEAT, MS, OUTAGE, OUTAGE_GRACE, TICK};
use leasehold_proto::format::New;
use leasehold_proto::*;
use std::collections::VecDeque;

/// A leader whose answers have waited this long for the log notes heartbeats too. It is less than any interval.
const LATE: u64 = 300 * MS;

/// Time in touch is counted in these. So a stall, or a gap between two leaders, counts for no more than one.
const MOMENT: u64 = 100 * MS;
const MOMENTS: usize = (OUTAGE_GRACE / MOMENT) as usize;

/// A leader reads about so many transactions' noted heartbeats in a round. Each costs it a lookup in its table.
const SLICE_TXNS: usize = 8_192;

/// A burst of notes is this large, or larger if there would be more bursts than the grace after an outage has time for.
const BURST_BYTES: usize = 1 << 20;

fn has_couriers(io: &Io) -> bool {
    io.map.has(9)
}

fn add_moment(moments: &mut VecDeque<u64>, micros: u64) {
    if moments.front().is_none_or(|last| micros >= last + MOMENT) {
        moments.truncate(MOMENTS);
        moments.push_front(micros);
    }
}

fn a_grace_ago(moments: &VecDeque<u64>, micros: u64, now: LeaseTime) -> LeaseTime {
    moments.get(MOMENTS).map_or(0, |since| now.saturating_sub((micros - since).div_ceil(MS)))
}

#[derive(Default)]
pub(super) struct Forwarded {
    notes: Notes,
    /// When the last burst ended, until the leader has read it.
    burst_ended_at: Option<u64>,
    courier: Courier,
    followers: Collected,
    /// See [`leasehold_machine::contract::Context::collected`]. As of the machine's last tick.
    pub all_in_through: LeaseTime,
    /// See [`leasehold_machine::contract::Context::first_unread`]. Likewise.
    pub first_awaited: Option<LeaseTime>,
    ticked_at: u64,
    /// When it last started, or had stood still for as long as an outage takes.
    woke_at: u64,
    /// When it last heard of a new leader, or from its peers after a stall or a cut. Their notes follow.
    collects_since: u64,
    /// The first unread note had reached some replica by about then, however late it came here.
    is_catching_up: bool,
    /// When a peer was last heard.
    heard_at: u64,
    /// When it began to hear them again, until one has echoed a later message. What it sends before that may well be lost.
    back_at: Option<u64>,
    /// The last moments at which its group had a leader, the newest first.
    in_touch: VecDeque<u64>,
    /// The last of those at which it led itself, and so was sent every note.
    in_office: VecDeque<u64>,
    /// The last of those that ended an outage.
    outage_ended_at: Option<u64>,
    voted_at: u64,
    /// A vote since the last of those moments has shown that there was an outage.
    is_ending_outage: bool,
}

impl Forwarded {
    /// A long time without a leader was an outage if it ends with this replica's vote. Otherwise the replica alone was away.
    /// A vote follows a majority's pre-votes, so a slow election is no outage unless it has such a gap itself.
    fn note_vote(&mut self, voted_at: u64) {
        let last = self.in_touch.front().map(|&led_at| led_at.max(self.voted_at));
        self.is_ending_outage |= voted_at > last.map_or(0, |last| last + OUTAGE);
        self.voted_at = voted_at;
    }

    /// Its group has a leader, so the others' notes are reaching it.
    pub fn collect(&mut self, micros: u64, voted_at: u64) {
        self.note_vote(voted_at);
        let last = self.in_touch.front().copied();
        if std::mem::take(&mut self.is_ending_outage) || voted_at > last.unwrap_or(0) && micros > voted_at + OUTAGE {
            self.outage_ended_at = Some(micros);
        }
        add_moment(&mut self.in_touch, micros);
    }

    /// Since then it has been in touch for a whole grace.
    fn collected(&self, micros: u64, now: LeaseTime) -> LeaseTime {
        a_grace_ago(&self.in_touch, micros, now)
    }

    pub fn follows_outage(&self) -> bool {
        self.outage_ended_at > self.in_touch.get(MOMENTS).copied()
    }

    /// `age`: that of the message which the peer echoes.
    pub fn hear_peer(&mut self, now: u64, age: Option<u64>) {
        if now > std::mem::replace(&mut self.heard_at, now) + FAILOVER {
            (self.back_at, self.collects_since) = (Some(now), now);
        }
        self.back_at.take_if(|at| age.is_some_and(|age| age <= now - *at));
    }

    fn is_in_touch(&self, now: u64) -> bool {
        now <= self.heard_at + FAILOVER && self.back_at.is_none()
    }

    /// See [`leasehold_machine::contract::Context::has_unread_notes`]. Later notes do not count, so no flood of them can put off expiry.
    pub fn has_unread_notes(&self) -> bool {
        self.is_catching_up || self.notes.has_unsent(self.collects_since + OUTAGE_GRACE)
    }

    /// Whether its leader has yet to read the last burst. What goes round a silent link gets no echo, and waits for none.
    fn awaits_leader(&mut self, io: &Io, leader: Option<NodeId>) -> bool {
        let leader = leader.filter(|&it| it != io.id && !io.transport.is_silent(io.now, it));
        self.burst_ended_at.take_if(|at| {
            leader.is_none_or(|it| io.transport.lag_of(io.now, it) + io.transport.distances.of(it) < io.now - *at)
        });
        self.burst_ended_at.is_some_and(|at| io.now < at + LATE)
    }

    /// For a leader that is about to judge leases.
    pub fn find_horizon(&mut self, io: &Io, raft: &Consensus, now: LeaseTime) {
        (self.all_in_through, self.first_awaited) = (self.collected(io.now, now), self.notes.first_unsent(io.now, now));
        let since = now.saturating_sub((io.now - self.collects_since) / MS);
        self.is_catching_up = self.first_awaited.is_some_and(|arrived| arrived <= since + OUTAGE_GRACE / MS);
        let outage_ended_at = self.outage_ended_at.max(Some(self.woke_at));
        let held = self.followers.first_held(raft, (io.now, now), self.collects_since, outage_ended_at);
        self.first_awaited = self.first_awaited.into_iter().chain(held).min();
        if has_couriers(io) && !self.followers.has_witness(raft, io.now) {
            self.all_in_through = a_grace_ago(&self.in_office, io.now, now);
        }
        // While it stood still it could hear no replica, and no coordinator could tell it what the others had noted.
        if let Some(&since) = self.in_touch.get(MOMENTS).filter(|&&since| since >= self.woke_at && has_couriers(io)) {
            self.all_in_through = self.all_in_through.max(self.followers.all_through(&raft.others(io), since).min(now));
        }
    }

    fn next_slice(&mut self, io: &Io, now: LeaseTime, is_serving: bool) -> Vec<(LeaseHeartbeat, bool)> {
        let most = if is_serving { SLICE_TXNS * size_of::<u64>() } else { BURST_BYTES };
        let slice = self.notes.next_slice(io.now, now, io.tuning.lock_table.step_bytes.min(most), has_couriers(io));
        if self.notes.sent_bytes >= BURST_BYTES.max(self.notes.bytes / MOST_BATCHES) {
            (self.notes.sent_bytes, self.burst_ended_at) = (0, Some(io.now));
        }
        slice
    }
}

impl Executor {
    /// From a coordinator.
    pub fn heartbeat(&mut self, io: &mut Io, raft: &mut Consensus, from: ReplyTo, beat: Heartbeat) {
        if self.is_serving() && self.commit_delay(io.now) < LATE {
            self.with_machine(io, raft, |machine, cx| machine.heartbeat(cx, from, beat, cx.now));
        } else {
            self.note(io, raft, from, beat);
            // The round's other work may judge its leases.
            if self.is_serving() {
                self.forward_heartbeats(io, raft);
            }
        }
    }

    fn note(&mut self, io: &mut Io, raft: &Consensus, from: ReplyTo, beat: Heartbeat) {
        self.forwarded.notes.add(io.now, (from, beat), None, Some(self.clock.now(io.now)));
        io.reply(from, raft.group, self.term_and_clock(io, raft), Response::Noted);
    }

    /// One of the node's [early notes](super::EarlyNotes).
    pub(super) fn note_earlier(&mut self, noted_at: u64, from: ReplyTo, beat: Heartbeat) {
        self.forwarded.notes.add(noted_at, (from, beat), None, Some(0));
    }

    /// Those that came while the leader was starting. Beyond a slice they are noted, and read in later rounds.
    pub(super) fn take_up_heartbeats(
        &mut self,
        io: &mut Io,
        raft: &mut Consensus,
        calls: impl IntoIterator<Item = Work>,
    ) {
        let mut listed = 0;
        for call in calls {
            let Work::Call(from, Request::Heartbeat(beat), _) = call else { continue };
            if listed < SLICE_TXNS {
                listed += beat.listed().count();
                self.heartbeat(io, raft, from, beat);
            } else {
                self.note(io, raft, from, beat);
                io.wake_at(io.now, raft.group);
            }
        }
    }

    pub(super) fn tick_notes(&mut self, io: &Io, raft: &Consensus) {
        self.expire_notes(io.now);
        if io.now >= std::mem::replace(&mut self.forwarded.ticked_at, io.now) + OUTAGE {
            self.forwarded.woke_at = io.now;
        }
        if raft.is_led(io) {
            self.forwarded.collect(io.now, raft.voted_at());
            if raft.is_leader() {
                add_moment(&mut self.forwarded.in_office, io.now);
            }
        }
    }

    /// A replica without a store cannot tell how far the log has got, and goes by the time alone.
    fn expire_notes(&mut self, micros: u64) {
        let behind = |state: &State| self.clock.now(micros).saturating_sub(state.machine.logged_clock());
        let behind = self.state.as_ref().map_or(0, behind).saturating_mul(MS);
        let shard = self.state.as_mut().ok().and_then(|state| state.machine.shard());
        let transactions = shard.map_or(0, |shard| shard.transactions());
        self.forwarded.notes.expire(micros, micros.saturating_sub(behind), transactions);
    }

    pub fn note_vote(&mut self, raft: &Consensus) {
        self.forwarded.note_vote(raft.voted_at());
    }

    /// See [`leasehold_shard::Shard::is_near_handoff`].
    pub fn is_near_handoff(&mut self, micros: u64) -> bool {
        let now = self.clock.now(micros);
        self.state().and_then(|state| state.machine.shard()).is_some_and(|shard| shard.is_near_handoff(now))
    }

    /// Any message of another replica.
    pub fn hear_replica(&mut self, io: &Io, raft: &Consensus, (from, term): (NodeId, u64), body: &Body) {
        if !raft.is_leader() {
            return;
        }
        self.forwarded.followers.hear_peer(io.now, from);
        if let Body::HeartbeatAck(ack) = body
            && term == raft.term()
        {
            let through = ack.notes.0.through.min(self.clock.now(io.now));
            self.forwarded.followers.hear_word(io.now, from, NotesSent { through, ..ack.notes.0 });
        }
    }

    /// Its word to its leader.
    pub fn notes_sent(&self, io: &Io, raft: &Consensus) -> NotesSent {
        let (Forwarded { notes, courier, in_touch, woke_at, .. }, now) = (&self.forwarded, self.clock.now(io.now));
        if !has_couriers(io) || now == 0 {
            return NotesSent::default();
        }
        let first = if courier.is_following(raft) { notes.first_undelivered(io.now, now) } else { Some(0) };
        let is_whole = in_touch.len() > MOMENTS && io.now >= woke_at + HEARTBEAT;
        NotesSent { through: first.unwrap_or(now), has_more: first.is_some(), is_whole }
    }

    pub fn hear_forwarded(&mut self, io: &Io, raft: &mut Consensus, (from, term): (NodeId, u64), body: Body) {
        let Forwarded { notes, courier, followers, .. } = &mut self.forwarded;
        match body {
            Body::LeaseHeartbeat(it) => notes.add(io.now, (it.from, it.beat), Some(it.arrived), Some(it.arrived)),
            Body::NotesKept(New(sent_at)) => courier.hear(io.now, notes, from, sent_at),
            Body::Notes(New(batch)) => {
                let NoteBatch { sent_at, heartbeats, through, .. } = *batch;
                let through = if term == raft.term() { through.min(self.clock.now(io.now)) } else { 0 };
                let owed_since = match raft.leader() {
                    Some(leader) if leader == io.id => Some(followers.hear_batch(io.now, from, through)),
                    // It has no leader, or takes this replica for it.
                    Some(leader) if leader != from => Some(LeaseTime::MAX),
                    _ => None,
                };
                for LeaseHeartbeat { from, beat, arrived } in heartbeats {
                    notes.add(io.now, (from, beat), Some(arrived), owed_since.map(|since| since.min(arrived)));
                }
                if has_couriers(io) {
                    raft.send(from, Body::NotesKept(New(sent_at)));
                }
            }
            _ => {}
        }
    }

    /// It has heard of a new leader, or from the same one after a long time.
    pub fn forward_again(&mut self, io: &Io, raft: &Consensus) {
        self.forwarded.collects_since = io.now;
        if self.forwarded.courier.follow(raft) || !has_couriers(io) {
            self.forwarded.followers = Collected::new(io.now);
            self.forwarded.notes.send_again();
        }
    }

    /// Gives a slice of the heartbeats that it has not yet forwarded to its own machine, and a batch to another replica.
    pub fn forward_heartbeats(&mut self, io: &mut Io, raft: &mut Consensus) {
        let (now, is_serving) = (self.clock.now(io.now), self.is_serving());
        if now == 0 || self.is_starting() || !is_serving && !self.forwarded.is_in_touch(io.now) {
            return;
        }
        if (is_serving || !has_couriers(io)) && self.forwarded.notes.has_unsent(io.now) {
            self.forward_slice(io, raft, now);
        }
        if has_couriers(io) && (is_serving || !raft.is_leader()) {
            let queue = if is_serving { Queue::Uncopied } else { Queue::Unsent };
            self.forwarded.courier.send(io, raft, &mut self.forwarded.notes, queue, now);
        }
    }

    fn forward_slice(&mut self, io: &mut Io, raft: &mut Consensus, now: LeaseTime) {
        if self.forwarded.awaits_leader(io, raft.leader()) {
            return io.wake_at(io.now + TICK, raft.group);
        }
        let (others, leader) = (if has_couriers(io) { Vec::new() } else { raft.others(io) }, raft.leader());
        for (heartbeat, elsewhere) in self.forwarded.next_slice(io, now, self.is_serving()) {
            for &to in others.iter().filter(|&&to| !elsewhere || leader == Some(to)) {
                raft.send(to, Body::LeaseHeartbeat(Box::new(heartbeat.clone())));
            }
            let LeaseHeartbeat { from, beat, arrived } = heartbeat;
            self.with_machine(io, raft, |machine, cx| machine.heartbeat(cx, from, beat, arrived.min(now)));
        }
        if self.forwarded.notes.has_unsent(io.now) {
            io.wake_at(io.now, raft.group);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_is_no_time_for_collecting() {
        let mut notes = Forwarded::default();
        let mut collected = |times: std::ops::RangeInclusive<u64>| {
            times.clone().for_each(|ms| notes.collect(ms * MS, 0));
            notes.collected(times.end() * MS, *times.end())
        };
        assert_eq!(
            [1_000..=2_400, 2_401..=5_000, 20_000..=21_000, 30_000..=30_400].map(&mut collected),
            [0, 3_500, 4_600, 20_000]
        );
    }

    #[test]
    fn a_long_election_is_an_outage_only_if_it_has_a_long_gap() {
        let follows_outage = |votes: &[u64]| {
            let mut notes = Forwarded::default();
            (0..=5_000).for_each(|ms| notes.collect(ms * MS, 0));
            votes.iter().for_each(|ms| notes.note_vote(ms * MS));
            notes.collect(7_000 * MS, votes[votes.len() - 1] * MS);
            notes.follows_outage()
        };
        let elections = [&[5_300, 6_200][..], &[5_300], &[6_200], &[5_300, 6_400], &[6_100, 6_400]];
        assert_eq!(elections.map(follows_outage), [false, true, true, true, true]);
    }

    #[test]
    fn only_a_long_gap_that_ends_with_its_vote_is_an_outage() {
        for (back_at, voted_at, is_outage) in [(5_700, 5_690, false), (9_000, 0, false), (9_000, 8_990, true)] {
            let mut notes = Forwarded::default();
            (0..=5_000).for_each(|ms| notes.collect(ms * MS, 0));
            let follows_outage = [0..=0, 1..=1_400, 1_401..=1_500].map(|times| {
                times.for_each(|ms| notes.collect((back_at + ms) * MS, voted_at * MS));
                notes.follows_outage()
            });
            assert_eq!(follows_outage, [is_outage, is_outage, false]);
        }
    }
}
