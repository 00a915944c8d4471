//! How fast a line has lately moved, so that a newcomer who cannot reach its head in time is told at once.
//!
//! Invariant: it errs on the fast side. A line that has not been seen to move has no pace, and takes everybody.
//!
//! Otherwise a burst leaves a line in which each waiter uses up its whole wait, and holds its other rows meanwhile.

use super::queues::REVIEW_MS;
use leasehold_proto::LeaseTime;

/// A sample has at least this many handoffs. The best of the last few counts, so that a stall refuses nobody.
const HANDOFFS: u64 = 16;
const SAMPLES: usize = 4;

/// A line that has kept moving for this long and still lacks those handoffs is crawling, however fast it once was.
const CRAWL_MS: u64 = 2_000;

#[derive(Default)]
pub struct Pace {
    since: Option<LeaseTime>,
    /// Since then: how often the key was granted, and how many left the line for any reason.
    handoffs: u64,
    departures: u64,
    /// The part of that time that was no stall, and the handoffs at the last review.
    moving_ms: u64,
    reviewed: u64,
    /// Departures, and the time that they took in ms.
    samples: [(u64, u64); SAMPLES],
}

impl Pace {
    pub fn handed_off(&mut self) {
        self.handoffs += 1;
    }

    pub fn departed(&mut self) {
        self.departures += 1;
    }

    pub fn sample(&mut self, now: LeaseTime) {
        if std::mem::replace(&mut self.reviewed, self.handoffs) < self.handoffs {
            self.moving_ms += REVIEW_MS;
        }
        match self.since {
            Some(_) if self.handoffs < HANDOFFS => return,
            Some(since) => {
                self.samples.rotate_right(1);
                self.samples[0] = (self.departures, now - since);
            }
            None => {}
        }
        *self = Pace { since: Some(now), samples: self.samples, ..Pace::default() };
    }

    /// Whether so many may be gone within this time.
    pub fn may_clear(&self, waiters: usize, within_ms: u32) -> bool {
        let clears = |&(departures, ms): &(u64, u64)| waiters as u64 * ms <= departures * u64::from(within_ms);
        if self.moving_ms >= CRAWL_MS
            && self.handoffs < HANDOFFS
            && !clears(&(self.departures.max(HANDOFFS), self.moving_ms))
        {
            return false;
        }
        let mut samples = self.samples.iter().filter(|&&(departures, _)| departures > 0).peekable();
        samples.peek().is_none() || samples.any(clears)
    }
}
