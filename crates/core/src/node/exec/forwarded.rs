//! Lease heartbeats that reach a replica which cannot log them now: it is not serving, or its commits are late.
//!
//! Invariant: a heartbeat that a replica has noted reaches the leader, with the time at which it arrived, once that
//! replica is in touch with the majority.
//!
//! The replica forwards it to all the others, and each of those hands it to the leader that it knows. All of them keep it
//! until the log has got well past it, and send it again to every new leader. A replica that hears no peer forwards
//! nothing meanwhile: its coordinators can neither commit nor roll back, so a leader must be free to expire them.
//!
//! A heartbeat says what was [noted](Noted) before it, so an outage of any length leaves only each coordinator's latest.
//!
//! A replica that has stood still reads a coordinator's repeats one after the other. They all echo the same
//! reading, so the last renews as much as all of them, and only that is passed on.

use super::{Executor, State};
use crate::machine::{Caller, ReplyTo};
use crate::node::io::Io;
use crate::node::raft::Consensus;
use crate::node::transport::message::{Body, LeaseHeartbeat};
use crate::timing::{FAILOVER, MS, OUTAGE, OUTAGE_GRACE};
use leasehold_proto::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::VecDeque;

/// A note goes once the log has got this far past it, and as long again has passed. The first entries of a leader that
/// follows an outage are past all notes, and have none of them.
const KEEP: u64 = 3_000 * MS;

/// A leader whose answers have waited this long for the log notes heartbeats too. It is less than any interval.
const LATE: u64 = 300 * MS;

/// A note also goes once its coordinator's next has come so much later. By then that one has had the answer.
const SUPERSEDED: u64 = 10_000 * MS;

/// Beyond this a second is enough for that. If too many are left even so, the oldest go.
const MAX_BYTES: usize = 8 << 20;

/// Heartbeats that were read this close together count as having come at once.
const AT_ONCE: u64 = 10 * MS;

/// Time in touch is counted in these. So a stall, or a gap between two leaders, counts for no more than one.
const MOMENT: u64 = 100 * MS;
const MOMENTS: usize = (OUTAGE_GRACE / MOMENT) as usize;

struct Note {
    from: ReplyTo,
    beat: Heartbeat,
    noted_at: u64,
    /// On the lease clock, once the replica that it came to has a reading.
    arrived: Option<LeaseTime>,
    /// It came to another replica.
    elsewhere: bool,
    /// Another copy makes it needless to send this one again.
    is_spare: bool,
}

/// The same for a note's copies, which come by two ways, and again after each election.
type NoteId = (Caller, u64, LeaseTime);

impl Note {
    fn id(&self) -> Option<NoteId> {
        Some((self.from.caller, self.from.id, self.arrived?))
    }

    /// For two that came straight from coordinators. The parts of one long heartbeat have falling ids.
    fn replaces(&self, earlier: &Note) -> bool {
        let unsent = self.arrived.is_none() && earlier.arrived.is_none();
        let same = (self.from.caller, self.beat.reading) == (earlier.from.caller, earlier.beat.reading);
        unsent && same && self.from.id > earlier.from.id && self.noted_at <= earlier.noted_at + AT_ONCE
    }

    fn size(&self) -> usize {
        let capped = self.beat.capped.iter().map(|group| size_of_val(group) + size_of_val(&group.1[..]));
        let lists = size_of_val(&self.beat.numbers[..]) + size_of_val(&self.beat.noted[..]);
        size_of::<Note>() + lists + capped.sum::<usize>()
    }
}

#[derive(Default)]
pub(super) struct Forwarded {
    notes: VecDeque<Note>,
    known: FxHashSet<NoteId>,
    /// How many of the first have been sent.
    sent: usize,
    bytes: usize,
    /// When a peer was last heard.
    heard_at: u64,
    /// When it began to hear them again, until one has echoed a later message. What it sends before that may well be lost.
    back_at: Option<u64>,
    /// When the last applied entry was written, as it was last looked up, and when that was.
    logged: (u64, u64),
    /// The last moments at which its group had a leader, the newest first.
    in_touch: VecDeque<u64>,
    /// The last of those that ended an outage.
    outage_ended_at: Option<u64>,
}

impl Forwarded {
    /// Its group has a leader, so the others' notes are reaching it.
    ///
    /// A long time without one was an outage if it ends with this replica's vote. Otherwise the replica alone was away.
    pub fn collect(&mut self, micros: u64, voted_at: u64) {
        let last = self.in_touch.front().copied();
        if voted_at > last.unwrap_or(0) && last.is_none_or(|last| micros > last + OUTAGE) {
            self.outage_ended_at = Some(micros);
        }
        if last.is_none_or(|last| micros >= last + MOMENT) {
            self.in_touch.truncate(MOMENTS);
            self.in_touch.push_front(micros);
        }
    }

    /// See [`crate::machine::Context::collected`].
    pub fn collected(&self, micros: u64, now: LeaseTime) -> LeaseTime {
        self.in_touch.get(MOMENTS).map_or(0, |since| now.saturating_sub((micros - since).div_ceil(MS)))
    }

    pub fn follows_outage(&self) -> bool {
        self.outage_ended_at > self.in_touch.get(MOMENTS).copied()
    }

    /// `age`: that of the message which the peer echoes.
    pub fn hear_peer(&mut self, now: u64, age: Option<u64>) {
        if now > std::mem::replace(&mut self.heard_at, now) + FAILOVER {
            self.back_at = Some(now);
        }
        self.back_at.take_if(|at| age.is_some_and(|age| age <= now - *at));
    }

    fn is_in_touch(&self, now: u64) -> bool {
        now <= self.heard_at + FAILOVER && self.back_at.is_none()
    }

    fn add(&mut self, note: Note) {
        if note.id().is_some_and(|id| !self.known.insert(id)) {
            return;
        }
        if let Some(replaced) = self.notes.pop_back_if(|last| note.replaces(last)) {
            self.bytes -= replaced.size();
        }
        self.bytes += note.size();
        self.notes.push_back(note);
        if self.bytes > MAX_BYTES {
            self.drop_superseded(1_000 * MS);
            // Room for more than one, since this takes a pass over all.
            let mut excess = self.bytes.saturating_sub(MAX_BYTES / 8 * 7);
            self.drop_if(|note| {
                let left = excess.saturating_sub(note.size());
                std::mem::replace(&mut excess, left) > 0
            });
        }
    }

    /// Sends all again, but of a heartbeat that came to several replicas only the first to arrive. Its lease counts from
    /// no earlier than its coordinator believes, and each copy has had its chance to bring an answer.
    fn send_again(&mut self) {
        let mut first = FxHashMap::default();
        for note in self.notes.range(..self.sent) {
            let arrived = first.entry((note.beat.coordinator, note.from.id)).or_insert(note.arrived);
            *arrived = note.arrived.min(*arrived);
        }
        for note in self.notes.range_mut(..self.sent) {
            note.is_spare = first[&(note.beat.coordinator, note.from.id)] < note.arrived;
        }
        self.sent = 0;
    }

    /// `logged_at`: when the last applied entry was written.
    fn expire(&mut self, now: u64, logged_at: u64) {
        if now >= self.logged.1 + KEEP {
            let (earlier, _) = std::mem::replace(&mut self.logged, (logged_at, now));
            self.drop_if(|note| note.noted_at + KEEP < earlier);
            self.drop_superseded(SUPERSEDED);
        }
    }

    /// Another replica's notes can come long after they arrived there, so they supersede none that came here.
    fn drop_superseded(&mut self, after: u64) {
        let source = |note: &Note| (note.beat.coordinator, note.from.caller.node);
        let latest = FxHashMap::from_iter(self.notes.iter().map(|note| (source(note), note.noted_at)));
        self.drop_if(|note| note.noted_at + after < latest[&source(note)]);
    }

    /// Asks about the oldest first.
    fn drop_if(&mut self, mut goes: impl FnMut(&Note) -> bool) {
        let mut was_sent = (0..self.sent).map(|_| 1);
        self.notes.retain(|note| {
            let (sent, goes) = (was_sent.next().unwrap_or(0), goes(note));
            if goes {
                note.id().into_iter().for_each(|id| _ = self.known.remove(&id));
                (self.bytes, self.sent) = (self.bytes - note.size(), self.sent - sent);
            }
            !goes
        });
    }
}

impl Executor {
    /// From a coordinator.
    pub fn heartbeat(&mut self, io: &mut Io, raft: &mut Consensus, from: ReplyTo, beat: Heartbeat) {
        if self.is_serving() && self.commit_delay(io.now) < LATE {
            self.with_machine(io, raft, |machine, cx| machine.heartbeat(cx, from, beat, cx.now));
        } else {
            self.forwarded.add(Note { from, beat, noted_at: io.now, arrived: None, elsewhere: false, is_spare: false });
            io.reply(from, raft.group, self.term_and_clock(io, raft), Response::Noted);
            // The round's other work may judge its leases.
            if self.is_serving() {
                self.forward_heartbeats(io, raft);
            }
        }
    }

    /// A replica without a store cannot tell how far the log has got, and goes by the time alone.
    pub(super) fn expire_notes(&mut self, micros: u64) {
        let behind = |state: &State| self.clock.now(micros).saturating_sub(state.machine.logged_clock());
        let behind = self.state.as_ref().map_or(0, behind).saturating_mul(MS);
        self.forwarded.expire(micros, micros.saturating_sub(behind));
    }

    /// From another replica.
    pub fn hear_forwarded(&mut self, now: u64, LeaseHeartbeat { from, beat, arrived }: LeaseHeartbeat) {
        self.forwarded.add(Note {
            from,
            beat,
            noted_at: now,
            arrived: Some(arrived),
            elsewhere: true,
            is_spare: false,
        });
    }

    pub fn forward_again(&mut self) {
        self.forwarded.send_again();
    }

    /// Gives the heartbeats that it has not yet forwarded to the other replicas, or to its own machine.
    pub fn forward_heartbeats(&mut self, io: &mut Io, raft: &mut Consensus) {
        let now = self.clock.now(io.now);
        let is_apart = !self.is_serving() && !self.forwarded.is_in_touch(io.now);
        if self.forwarded.sent == self.forwarded.notes.len() || now == 0 || self.is_starting() || is_apart {
            return;
        }
        let unsent = self.forwarded.notes.range_mut(self.forwarded.sent..).filter(|note| !note.is_spare).map(|note| {
            let arrived = *note.arrived.get_or_insert(now.saturating_sub((io.now - note.noted_at) / MS));
            (LeaseHeartbeat { from: note.from, beat: note.beat.clone(), arrived }, note.elsewhere)
        });
        let mut unsent: Vec<_> = unsent.collect();
        self.forwarded.sent = self.forwarded.notes.len();
        // Each renews only a lease that the one before it kept alive.
        unsent.sort_by_key(|(heartbeat, _)| heartbeat.arrived);
        let (others, leader) = (raft.others(io), raft.leader());
        for (heartbeat, elsewhere) in unsent {
            self.forwarded.known.insert((heartbeat.from.caller, heartbeat.from.id, heartbeat.arrived));
            for &to in others.iter().filter(|&&to| !elsewhere || leader == Some(to)) {
                raft.send(to, Body::LeaseHeartbeat(Box::new(heartbeat.clone())));
            }
            let LeaseHeartbeat { from, beat, arrived } = heartbeat;
            self.with_machine(io, raft, |machine, cx| machine.heartbeat(cx, from, beat, arrived.min(now)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_repeat_that_was_read_with_the_first_replaces_it() {
        let mut notes = Forwarded::default();
        // Connection, id, reading, and when it was read.
        let read = [(1, 1, 7, 0), (1, 2, 7, 0), (1, 2, 7, 0), (1, 3, 8, 0), (2, 4, 8, 0), (2, 5, 8, 1_000 * MS)];
        for (connection, id, reading, noted_at) in read {
            let from = ReplyTo { caller: Caller { node: 1, connection }, id };
            let beat = Heartbeat { coordinator: connection, reading, numbers: vec![1], ..Heartbeat::default() };
            notes.add(Note { from, beat, noted_at, arrived: None, elsewhere: false, is_spare: false });
        }
        assert_eq!(Vec::from_iter(notes.notes.iter().map(|note| note.from.id)), [2, 2, 3, 4, 5]);
        assert_eq!(notes.bytes, notes.notes.iter().map(Note::size).sum());
    }

    #[test]
    fn a_new_leader_gets_only_the_first_copy_of_each_heartbeat_to_arrive() {
        let mut notes = Forwarded::default();
        for (node, id, arrived) in [(1, 1, 12), (2, 1, 10), (3, 1, 11), (1, 2, 20), (2, 2, 21)] {
            let from = ReplyTo { caller: Caller { node, connection: 1 }, id };
            let beat = Heartbeat { coordinator: 1, numbers: vec![1], ..Heartbeat::default() };
            notes.add(Note { from, beat, noted_at: 0, arrived: Some(arrived), elsewhere: true, is_spare: false });
        }
        notes.sent = 4;
        notes.send_again();
        let needed = notes.notes.iter().filter(|note| !note.is_spare);
        assert_eq!(Vec::from_iter(needed.flat_map(|note| note.arrived)), [10, 20, 21], "the last was never sent");
    }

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

    #[test]
    fn a_note_goes_only_well_after_the_log_has_passed_it() {
        let (mut notes, from) = (Forwarded::default(), ReplyTo { caller: Caller { node: 1, connection: 1 }, id: 1 });
        let beat = Heartbeat::default();
        notes.add(Note { from, beat, noted_at: KEEP, arrived: None, elsewhere: false, is_spare: false });
        let kept = [(10, 0), (20, 2), (30, 30), (31, 31)].map(|(now, logged_at)| {
            notes.expire(now * KEEP, logged_at * KEEP);
            notes.notes.len()
        });
        assert_eq!(kept, [1, 1, 1, 0]);
    }

    /// The second coordinator has a long lease, and is heard only once.
    #[test]
    fn notes_bridge_an_outage_of_any_length() {
        for (transactions, most_notes) in [(10, 15), (4_000, 15), (300_000, 4)] {
            let mut notes = Forwarded::default();
            for (coordinator, id) in [(2, 0)].into_iter().chain((1..600).map(|id| (1, id))) {
                let (from, noted_at) =
                    (ReplyTo { caller: Caller { node: 1, connection: coordinator }, id }, id * 1_000 * MS);
                let numbers = vec![1; if coordinator == 1 { transactions } else { 1 }];
                let beat = Heartbeat { coordinator, numbers, reading: id * 1_000, ..Heartbeat::default() };
                notes.add(Note { from, beat, noted_at, arrived: None, elsewhere: false, is_spare: false });
                notes.expire(noted_at, 0);
                assert!(notes.notes.len() <= most_notes && notes.bytes <= MAX_BYTES);
            }
            let kept = Vec::from_iter(notes.notes.iter().map(|note| note.from.id));
            assert!(kept.starts_with(&[0]) && kept.ends_with(&[598, 599]), "{kept:?}");
            assert_eq!(notes.bytes, notes.notes.iter().map(Note::size).sum());
        }
    }

    /// An open bug: journal/noted-heartbeats.md.
    #[test]
    #[should_panic(expected = "a coordinator's only note is gone")]
    fn each_coordinators_last_note_is_kept_however_many_transactions_a_shard_has() {
        let mut notes = Forwarded::default();
        for coordinator in 0..30 {
            let from = ReplyTo { caller: Caller { node: 1, connection: coordinator }, id: 1 };
            let (numbers, noted) = (vec![1; 10_000], vec![(1, Noted { since: 1, from: 1 }); 10_000]);
            let beat = Heartbeat { coordinator, numbers, noted, ..Heartbeat::default() };
            notes.add(Note { from, beat, noted_at: 0, arrived: None, elsewhere: false, is_spare: false });
        }
        assert_eq!(notes.notes.len(), 30, "a coordinator's only note is gone");
    }

    #[test]
    fn every_part_of_a_long_heartbeat_is_kept_once() {
        let mut notes = Forwarded::default();
        let parts =
            [(vec![1, 2], vec![]), (vec![3], vec![]), (vec![], vec![(7, vec![4])]), (vec![], vec![(7, vec![5])])];
        for (id, (numbers, capped)) in [4, 3, 2, 1].into_iter().zip(parts.clone()).cycle().take(8) {
            let from = ReplyTo { caller: Caller { node: 1, connection: 1 }, id };
            let beat = Heartbeat { coordinator: 1, reading: 7, numbers, capped, noted: Vec::new() };
            notes.add(Note { from, beat, noted_at: 0, arrived: Some(8), elsewhere: true, is_spare: false });
        }
        assert_eq!(Vec::from_iter(notes.notes.into_iter().map(|note| (note.beat.numbers, note.beat.capped))), parts);
    }
}
