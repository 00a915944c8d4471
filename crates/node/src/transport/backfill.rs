//! One window in bytes for all the old entries and snapshots that go to a peer.
//!
//! Invariant: it grows only while round trips with that peer show no queue, and one message always fits.
//!
//! Nobody waits for those bytes, so they get only what the links have to spare. A queue on this node's own link lengthens the
//! same round trips, so the window also yields to the follower that commits need. It does so at half the queue for which a
//! leader [holds its coordinators back](crate::exec).
//!
//! Bytes are on their way until the peer has echoed a later message. They have then arrived, or been lost.

use leasehold_machine::timing::MS;
use leasehold_proto::wire::Lane;
use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};

const BYTES: RangeInclusive<usize> = 16 << 10..=16 << 20;
const FIRST_BYTES: usize = 128 << 10;

/// It grows while the queue is shorter than this, and halves when it is longer.
const QUEUE: Range<u64> = 15 * MS..30 * MS;

/// A queue is what a round trip takes beyond the quickest of the last one to two such spans. So a peer that has become late holds
/// the window down only for so long.
const SPAN: u64 = 5_000 * MS;

/// After this long without use it begins anew.
const IDLE: u64 = 1_000 * MS;

pub struct Backfill {
    window: usize,
    /// When each message left, and its size, for work and for the other lanes.
    on_the_way: [VecDeque<(u64, usize)>; 2],
    bytes: usize,
    used_at: u64,
    /// It doubles in each round until then.
    has_met_queue: bool,
    round: Option<Round>,
    /// Of this span and the last, and when this one ends.
    quickest: [u64; 2],
    span_ends_at: u64,
}

/// From when a message leaves until it has been echoed.
struct Round {
    began_at: u64,
    quickest: u64,
    was_full: bool,
}

impl Default for Backfill {
    fn default() -> Backfill {
        let (on_the_way, bytes, used_at, has_met_queue, round, span_ends_at) = Default::default();
        let (window, quickest) = (FIRST_BYTES, [u64::MAX; 2]);
        Backfill { window, on_the_way, bytes, used_at, has_met_queue, round, quickest, span_ends_at }
    }
}

impl Backfill {
    pub fn is_idle(&self, now: u64) -> bool {
        self.bytes == 0 && now > self.used_at + IDLE
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= self.window
    }

    /// Several should fit, or the link would be idle while each is echoed.
    pub fn message_bytes(&self) -> usize {
        self.window / 2
    }

    pub fn sent(&mut self, now: u64, lane: Lane, bytes: usize) {
        self.on_the_way[usize::from(lane != Lane::Work)].push_back((now, bytes));
        (self.bytes, self.used_at) = (self.bytes + bytes, now);
        let round = self.round.get_or_insert(Round { began_at: now, quickest: u64::MAX, was_full: false });
        round.was_full |= self.bytes >= self.window;
    }

    pub fn round_trip(&mut self, now: u64, took: u64) {
        if now >= self.span_ends_at {
            (self.quickest, self.span_ends_at) = ([u64::MAX, self.quickest[0]], now + SPAN);
        }
        self.quickest[0] = self.quickest[0].min(took);
        self.round.iter_mut().for_each(|round| round.quickest = round.quickest.min(took));
    }

    /// The peer has echoed what left at these times, as work and on the other lanes.
    pub fn echoed(&mut self, through: [u64; 2]) {
        let mut newest = None;
        for (messages, through) in self.on_the_way.iter_mut().zip(through) {
            while let Some((sent_at, bytes)) = messages.pop_front_if(|(sent_at, _)| *sent_at <= through) {
                (self.bytes, newest) = (self.bytes - bytes, newest.max(Some(sent_at)));
            }
        }
        let has_ended = |round: &mut Round| newest >= Some(round.began_at) && round.quickest < u64::MAX;
        let Some(round) = self.round.take_if(has_ended) else { return };
        let queue = round.quickest.saturating_sub(self.quickest[0].min(self.quickest[1]));
        self.has_met_queue |= queue >= QUEUE.start;
        let window = match queue {
            _ if queue >= QUEUE.end => self.window / 2,
            _ if queue >= QUEUE.start || !round.was_full => self.window,
            _ if self.has_met_queue => self.window + self.window / 8,
            _ => 2 * self.window,
        };
        self.window = window.clamp(*BYTES.start(), *BYTES.end());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window in KiB after so many rounds that fill it, each with the round trip that `took` gives for it.
    fn after(backfill: &mut Backfill, now: &mut u64, rounds: usize, took: impl Fn(u64) -> u64) -> usize {
        for _ in 0..rounds {
            let (sent_at, took) = (*now, took(backfill.window as u64));
            backfill.sent(sent_at, Lane::Work, backfill.window);
            backfill.echoed([sent_at - 1, sent_at]);
            assert!(backfill.is_full(), "a heartbeat can pass work");
            *now += took;
            backfill.round_trip(*now, took);
            backfill.echoed([sent_at, 0]);
            assert!(!backfill.is_full());
        }
        backfill.window >> 10
    }

    #[test]
    fn it_fills_a_long_link_and_keeps_a_narrow_ones_queue_short() {
        let (backfill, now) = (&mut Backfill::default(), &mut MS.clone());
        assert_eq!(after(backfill, now, 7, |_| 70 * MS), 16 << 10);
        let narrow = after(backfill, now, 8, |bytes| (70 * MS).max(bytes / 5));
        assert!((256..=512).contains(&narrow), "{narrow} KiB, where 5 MB/s hold 350");
    }

    #[test]
    fn it_gets_over_a_peer_that_has_become_late() {
        let (backfill, now) = (&mut Backfill::default(), &mut MS.clone());
        after(backfill, now, 10, |_| MS);
        assert_eq!(after(backfill, now, 20, |_| 100 * MS), 16);
        assert_eq!(after(backfill, now, 150, |_| 100 * MS), 16 << 10);
    }
}
