//! Decides whether a reactor polls for a moment before it sleeps.
//!
//! A hot row's handoffs are a chain of short waits, in which waking each thread is a quarter of the time. So a reactor polls
//! while most of its waits are that short, but only on a node that has cores to spare and little else to do. A busy node
//! never polls. journal/reactors.md has the figures.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const POLL_MICROS: u64 = 200;
const PERIOD_MICROS: u64 = 100_000;
/// A node has little to do while its reactors together work for less than this in a period.
const LITTLE_MICROS: u64 = PERIOD_MICROS * 3 / 4;

/// A smaller machine has no cores to spare, and neither has a node with a single reactor.
const MANY_CORES: usize = 12;

/// For how long each of a node's reactors worked in its last period.
pub type Work = Arc<[AtomicU64]>;

pub struct Polling {
    work: Work,
    reactor: usize,
    /// When the period began, and how long the reactor had worked by then.
    period: (u64, u64),
    has_many_cores: bool,
    allowed: bool,
    /// One bit for each of the last waits, set if it was short.
    short: u8,
}

impl Polling {
    pub fn new(work: Work, reactor: usize, cores: usize) -> Polling {
        let has_many_cores = cores >= MANY_CORES && work.len() > 1;
        Polling { work, reactor, period: (0, 0), has_many_cores, allowed: false, short: 0 }
    }

    /// For how long to poll.
    pub fn micros(&self) -> u64 {
        if self.allowed && self.short.count_ones() >= 4 { POLL_MICROS } else { 0 }
    }

    /// `busy` is all the time that the reactor has worked.
    pub fn after_wait(&mut self, now: u64, waited: u64, busy: u64) {
        self.short = self.short << 1 | u8::from(waited < POLL_MICROS);
        let (since, busy_before) = self.period;
        if now >= since + PERIOD_MICROS {
            self.period = (now, busy);
            self.work[self.reactor].store((busy - busy_before) * PERIOD_MICROS / (now - since), Relaxed);
            let total: u64 = self.work.iter().map(|micros| micros.load(Relaxed)).sum();
            self.allowed = self.has_many_cores && total < LITTLE_MICROS;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After a second in which each reactor waits and works for so long in turn.
    fn polls(reactors: usize, wait: u64, work: u64) -> bool {
        let shared: Work = (0..reactors).map(|_| AtomicU64::new(0)).collect();
        let mut all: Vec<_> =
            (0..reactors).map(|reactor| Polling::new(shared.clone(), reactor, 7 * reactors)).collect();
        for round in 0..1_000_000 / (wait + work) {
            all.iter_mut().for_each(|polling| polling.after_wait(round * (wait + work), wait, round * work));
        }
        all[0].micros() > 0
    }

    #[test]
    fn only_a_large_node_with_short_waits_and_little_work_polls() {
        assert!(polls(2, 150, 50));
        assert!(!polls(1, 150, 50), "few cores");
        assert!(!polls(2, 5_000, 50), "idle");
        assert!(!polls(5, 150, 50), "busy");
    }
}
