//! Decides when clients' sockets leave the first reactor for the I/O threads, and when they come back.
//!
//! Invariant: a first reactor whose rounds are short, or that only stalls now and then, keeps them.
//!
//! How busy a reactor is says little, since spare time only becomes more and smaller rounds. But each round serves what came
//! during the last, so long rounds are a queue. journal/io-threads.md has the figures.

const WINDOW_MICROS: u64 = 10_000;
const LONG_ROUND_MICROS: u64 = 400;
/// It has a queue once long rounds have taken most of so many windows in a row.
const QUEUED_WINDOWS: u32 = 5;

/// The sockets come back once it has had no queue for this long, and it and the threads have worked for no more than this
/// much of the time. One thread then has room for it all, since it saves the hops.
const CALM_MICROS: u64 = 1_000_000;
const CALM_PERCENT: u64 = 125;

#[derive(Default)]
pub struct Load {
    needs_threads: bool,
    /// For the long rounds.
    window: Span,
    queued_windows: u32,
    /// For all rounds.
    calm: Span,
    /// The threads' work before that began.
    io_micros: u64,
}

/// The time that some rounds have taken since then.
#[derive(Default)]
struct Span {
    since: u64,
    micros: u64,
}

impl Load {
    /// Returns whether the threads are needed, at the end of each window. `io_micros` is all the time that they have worked.
    pub fn after_round(&mut self, began: u64, now: u64, io_micros: impl FnOnce() -> u64) -> Option<bool> {
        let took = now - began;
        self.calm.micros += took;
        self.window.micros += if took >= LONG_ROUND_MICROS { took } else { 0 };
        if now < self.window.since + WINDOW_MICROS {
            return None;
        }
        let window = std::mem::replace(&mut self.window, Span { since: now, micros: 0 });
        self.queued_windows = if 2 * window.micros > now - window.since { self.queued_windows + 1 } else { 0 };
        let is_queued = self.queued_windows >= QUEUED_WINDOWS;
        if is_queued || now >= self.calm.since + CALM_MICROS {
            let (calm, io_micros) = (std::mem::replace(&mut self.calm, Span { since: now, micros: 0 }), io_micros());
            let worked = calm.micros + io_micros - std::mem::replace(&mut self.io_micros, io_micros);
            self.needs_threads = is_queued || self.needs_threads && worked * 100 > (now - calm.since) * CALM_PERCENT;
        }
        Some(self.needs_threads)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Node {
        load: Load,
        now: u64,
        io_micros: u64,
    }

    impl Node {
        /// Whether it needs the threads after so long, if in every `period` the reactor and the threads work for so long.
        fn after(&mut self, millis: u64, period: u64, [reactor, io]: [u64; 2]) -> bool {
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
}
