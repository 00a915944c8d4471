//! Lease heartbeats that reach a replica which cannot log them now: it is not serving, or its commits are late.
//!
//! Invariant: a heartbeat that a replica has noted reaches the leader, with the time at which it arrived, once that
//! replica is in touch with the majority.
//!
//! The replica forwards it to all the others, and each of those hands it to the leader that it knows. All of them keep it
//! until the log has got well past it, and send it again to every new leader. A replica that hears no peer forwards
//! nothing meanwhile: its coordinators can neither commit nor roll back, so a leader must be free to expire them.
//!
//! [Notes] are passed on a slice in each round, or a new leader that got many would stall and be replaced. And a follower
//! lets its leader read one burst of them before it sends the next, since its answers to Raft's heartbeats wait behind them.

use super::notes::Notes;
use super::{Executor, State};
use crate::io::Io;
use crate::raft::Consensus;
use crate::transport::message::{Body, LeaseHeartbeat, Work};
use leasehold_machine::contract::ReplyTo;
use leasehold_machine::timing::{FAILOVER, MS, OUTAGE, OUTAGE_GRACE, TICK};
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
const MOST_BURSTS: usize = 12;

#[derive(Default)]
pub(super) struct Forwarded {
    notes: Notes,
    /// When the last burst ended, until the leader has read it.
    burst_ended_at: Option<u64>,
    /// See [`leasehold_machine::contract::Context::first_unread`]. As of the last slice.
    pub first_unread: Option<LeaseTime>,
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
        if last.is_none_or(|last| micros >= last + MOMENT) {
            self.in_touch.truncate(MOMENTS);
            self.in_touch.push_front(micros);
        }
    }

    /// See [`leasehold_machine::contract::Context::collected`].
    pub fn collected(&self, micros: u64, now: LeaseTime) -> LeaseTime {
        self.in_touch.get(MOMENTS).map_or(0, |since| now.saturating_sub((micros - since).div_ceil(MS)))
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

    fn find_first_unread(&mut self, micros: u64, now: LeaseTime) {
        self.first_unread = self.notes.first_unsent(micros, now);
        let since = now.saturating_sub((micros - self.collects_since) / MS);
        self.is_catching_up = self.first_unread.is_some_and(|arrived| arrived <= since + OUTAGE_GRACE / MS);
    }

    fn next_slice(&mut self, io: &Io, now: LeaseTime, is_serving: bool) -> Vec<(LeaseHeartbeat, bool)> {
        let most = if is_serving { SLICE_TXNS * size_of::<u64>() } else { BURST_BYTES };
        let slice = self.notes.next_slice(io.now, now, io.tuning.lock_table.step_bytes.min(most));
        self.find_first_unread(io.now, now);
        if self.notes.sent_bytes >= BURST_BYTES.max(self.notes.bytes / MOST_BURSTS) {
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
        self.forwarded.notes.add(io.now, from, beat, None);
        io.reply(from, raft.group, self.term_and_clock(io, raft), Response::Noted);
    }

    /// One of the node's [early notes](super::EarlyNotes).
    pub(super) fn note_earlier(&mut self, noted_at: u64, from: ReplyTo, beat: Heartbeat) {
        self.forwarded.notes.add(noted_at, from, beat, None);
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

    /// A replica without a store cannot tell how far the log has got, and goes by the time alone.
    pub(super) fn expire_notes(&mut self, micros: u64) {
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

    /// From another replica.
    pub fn hear_forwarded(&mut self, now: u64, LeaseHeartbeat { from, beat, arrived }: LeaseHeartbeat) {
        self.forwarded.notes.add(now, from, beat, Some(arrived));
    }

    pub fn forward_again(&mut self, now: u64) {
        self.forwarded.collects_since = now;
        self.forwarded.notes.send_again();
    }

    /// Gives a slice of the heartbeats that it has not yet forwarded to the other replicas, or to its own machine.
    pub fn forward_heartbeats(&mut self, io: &mut Io, raft: &mut Consensus) {
        let now = self.clock.now(io.now);
        let is_apart = !self.is_serving() && !self.forwarded.is_in_touch(io.now);
        if !self.forwarded.notes.has_unsent(io.now) {
            return self.forwarded.find_first_unread(io.now, now);
        } else if now == 0 || self.is_starting() || is_apart {
            return;
        } else if self.forwarded.awaits_leader(io, raft.leader()) {
            return io.wake_at(io.now + TICK, raft.group);
        }
        let (others, leader) = (raft.others(io), raft.leader());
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
