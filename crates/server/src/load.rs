//! Decides when clients' sockets leave the first reactor, for how many I/O threads, and when they come back.
//!
//! Invariant: a first reactor whose rounds are short, or that only stalls now and then, keeps them.
//!
//! How busy a reactor is says little, since spare time only becomes more and smaller rounds. But each round serves what came
//! during the last, so long rounds are a queue. journal/io-threads.md has the figures.
//!
//! An I/O thread with time to spare sleeps after each round, and waking it costs as much as several calls do. So one takes all
//! the sockets, and their number doubles only while they are full.

const WINDOW_MICROS: u64 = 10_000;
const LONG_ROUND_MICROS: u64 = 400;
/// It has a queue once long rounds have taken most of so many windows in a row.
const QUEUED_WINDOWS: u32 = 5;

/// The sockets come back once it has had no queue for this long, and it and the threads have worked for no more than this
/// much of the time. One thread then has room for it all, since it saves the hops.
const CALM_MICROS: u64 = 1_000_000;
const CALM_PERCENT: u64 = 125;

/// The threads double after a stint in which they have worked for this much of the time.
const STINT_MICROS: u64 = 100_000;
const FULL_PERCENT: u64 = 85;
/// They halve after so many in a row in which half of them would have worked for less than this much.
const SPARE_STINTS: u32 = 10;
const SPARE_PERCENT: u64 = 75;

#[derive(Default)]
pub struct Load {
    threads: usize,
    most_threads: usize,
    /// For the long rounds.
    window: Span,
    queued_windows: u32,
    /// For all rounds.
    calm: Span,
    /// For the threads' rounds.
    stint: Span,
    spare_stints: u32,
    /// All their work, as of the last window.
    io_micros: u64,
}

/// The time that some rounds have taken since then.
#[derive(Default)]
struct Span {
    since: u64,
    micros: u64,
}

impl Span {
    /// Returns how much of its time they took, and begins the next.
    fn end(&mut self, now: u64) -> u64 {
        let Span { since, micros } = std::mem::replace(self, Span { since: now, micros: 0 });
        100 * micros / (now - since)
    }
}

impl Load {
    pub fn new(most_threads: usize) -> Load {
        Load { most_threads, ..Load::default() }
    }

    /// Returns how many threads are needed, at the end of each window. `io_micros` is all the time that they have worked.
    pub fn after_round(&mut self, began: u64, now: u64, io_micros: impl FnOnce() -> u64) -> Option<usize> {
        let took = now - began;
        self.calm.micros += took;
        self.window.micros += if took >= LONG_ROUND_MICROS { took } else { 0 };
        if now < self.window.since + WINDOW_MICROS {
            return None;
        }
        let io_micros = io_micros();
        let io_worked = io_micros - std::mem::replace(&mut self.io_micros, io_micros);
        (self.calm.micros, self.stint.micros) = (self.calm.micros + io_worked, self.stint.micros + io_worked);
        self.queued_windows = if self.window.end(now) > 50 { self.queued_windows + 1 } else { 0 };
        if self.queued_windows >= QUEUED_WINDOWS {
            self.calm.end(now);
            self.threads = self.threads.max(1);
        } else if now >= self.calm.since + CALM_MICROS && self.calm.end(now) <= CALM_PERCENT {
            self.threads = 0;
        }
        if now >= self.stint.since + STINT_MICROS {
            self.end_stint(now);
        }
        Some(self.threads)
    }

    fn end_stint(&mut self, now: u64) {
        let (percent, threads) = (self.stint.end(now), self.threads as u64);
        self.spare_stints = if percent < SPARE_PERCENT * (threads / 2) { self.spare_stints + 1 } else { 0 };
        if percent >= FULL_PERCENT * threads {
            self.threads = (2 * self.threads).min(self.most_threads);
        } else if self.spare_stints >= SPARE_STINTS {
            (self.threads, self.spare_stints) = (self.threads / 2, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Node {
        load: Load,
        now: u64,
        io_micros: u64,
    }

    impl Default for Node {
        fn default() -> Node {
            Node { load: Load::new(4), now: 0, io_micros: 0 }
        }
    }

    impl Node {
        fn after(&mut self, millis: u64, period: u64, work: [u64; 2]) -> bool {
            self.threads_after(millis, period, work) > 0
        }

        /// How many it needs after so long, if in every `period` the reactor and the threads work for so long.
        fn threads_after(&mut self, millis: u64, period: u64, [reactor, io]: [u64; 2]) -> usize {
            let verdicts = (0..millis * 1_000 / period).filter_map(|_| {
                (self.now, self.io_micros) = (self.now + period, self.io_micros + io);
                self.load.after_round(self.now - reactor, self.now, || self.io_micros)
            });
            verdicts.last().unwrap()
        }
    }

    #[test]
    fn only_a_queue_that_lasts_brings_the_threads_in() {
        assert!(!Node::default().after(5_000, 100, [100, 0]), "busy, in short rounds");
        assert!(!Node::default().after(5_000, 5_000, [1_000, 0]), "long rounds now and then");
        assert!(Node::default().after(60, 1_000, [1_000, 0]));

        let mut node = Node::default();
        for _ in 0..10 {
            assert!(!node.after(500, 500_000, [500_000, 0]), "a stall");
            assert!(!node.after(30, 100, [10, 0]));
        }
    }

    #[test]
    fn the_sockets_come_back_once_the_reactor_has_room_for_them() {
        let mut node = Node::default();
        assert!(node.after(100, 1_000, [1_000, 0]));
        assert!(node.after(5_000, 250, [150, 250]), "the threads have ended the queue");
        assert!(node.after(5_000, 1_000, [1_000, 10]), "it has a queue although they do little");
        assert!(node.after(500, 250, [150, 100]));
        assert!(!node.after(1_000, 250, [150, 100]));
    }

    #[test]
    fn the_threads_double_only_while_they_are_full_and_halve_once_half_would_do() {
        let mut node = Node::default();
        let mut after = |millis, io| node.threads_after(millis, 1_000, [1_000, io]);
        assert_eq!([after(5_000, 800), after(200, 1_000), after(5_000, 1_000)], [1, 2, 2]);
        assert_eq!([after(200, 2_000), after(5_000, 4_000)], [4, 4]);
        assert_eq!([after(900, 500), after(100, 1_600), after(900, 500)], [4, 4, 4], "lulls");
        assert_eq!([after(5_000, 800), after(5_000, 700), after(5_000, 0)], [2, 1, 1]);
    }
}
