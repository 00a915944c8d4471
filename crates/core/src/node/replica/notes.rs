//! Heartbeats that reach a replica which is not serving.
//!
//! Invariant: a heartbeat that a replica in touch with the majority has noted reaches the leader,
//! with the time at which it arrived.
//!
//! The replica sends it to all the others, and each of those passes it to the leader that it knows.
//! All of them keep it for a while, and send it again to every new leader.

use super::Replica;
use crate::machine::ReplyTo;
use crate::node::io::{Io, MS};
use crate::node::message::Body;
use leasehold_proto::*;
use std::collections::VecDeque;

/// Many times longer than a group with a majority goes without a leader.
const KEEP: u64 = 6_000 * MS;

/// The oldest notes go first beyond this.
const MAX_BYTES: usize = 8 << 20;

struct Note {
    from: ReplyTo,
    beat: Heartbeat,
    noted_at: u64,
    /// When it arrived, if that was at another replica.
    elsewhere: Option<LeaseTime>,
}

impl Note {
    fn size(&self) -> usize {
        size_of::<Note>() + size_of_val(&self.beat.numbers[..])
    }
}

#[derive(Default)]
pub(super) struct Notes {
    notes: VecDeque<Note>,
    /// How many of the first have been sent.
    sent: usize,
    bytes: usize,
}

impl Notes {
    fn add(&mut self, note: Note) {
        let now = note.noted_at;
        self.bytes += note.size();
        self.notes.push_back(note);
        self.expire(now);
    }

    pub fn expire(&mut self, now: u64) {
        while let Some(note) = self.notes.pop_front_if(|note| self.bytes > MAX_BYTES || now >= note.noted_at + KEEP) {
            self.bytes -= note.size();
            self.sent = self.sent.saturating_sub(1);
        }
    }

    pub fn send_again(&mut self) {
        self.sent = 0;
    }
}

impl Replica {
    pub fn heartbeat(&mut self, io: &mut Io, from: ReplyTo, beat: Heartbeat) {
        if self.is_serving() {
            self.with_machine(io, |machine, cx| machine.heartbeat(cx, from, beat, cx.now));
        } else {
            self.notes.add(Note { from, beat, noted_at: io.now, elsewhere: None });
            io.reply(from, self.group, self.standing(io), Response::Noted);
        }
    }

    pub(super) fn hear_note(&mut self, io: &mut Io, from: ReplyTo, beat: Heartbeat, arrived: LeaseTime, passed: bool) {
        // A note that was passed on is for the leader, which may not be serving yet.
        if !passed || self.is_leader() {
            self.notes.add(Note { from, beat, noted_at: io.now, elsewhere: Some(arrived) });
        }
    }

    pub(super) fn pass_notes(&mut self, io: &mut Io) {
        let now = self.clock.now(io.now);
        if self.notes.sent == self.notes.notes.len() || now == 0 || self.is_starting() {
            return;
        }
        let unsent = self.notes.notes.range(self.notes.sent..);
        let mut unsent: Vec<_> = unsent
            .map(|note| {
                let arrived = note.elsewhere.unwrap_or(now.saturating_sub((io.now - note.noted_at) / MS));
                (arrived, note.from, note.beat.clone(), note.elsewhere.is_some())
            })
            .collect();
        self.notes.sent = self.notes.notes.len();
        // Each renews only a lease that the one before it kept alive.
        unsent.sort_by_key(|(arrived, ..)| *arrived);
        let others = self.others(io);
        for (arrived, from, beat, passed) in unsent {
            if self.is_serving() {
                self.with_machine(io, |machine, cx| machine.heartbeat(cx, from, beat, arrived.min(cx.now)));
                continue;
            }
            for &to in others.iter().filter(|&&to| !passed || self.leader() == Some(to)) {
                self.send(io, to, Body::Note { from, beat: beat.clone(), arrived, passed });
            }
        }
    }
}
