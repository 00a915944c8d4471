//! Decides when clients' sockets go to the I/O threads, and when they come back.
//!
//! Invariant: a node whose rounds are short, or that only stalls now and then, keeps them on its first reactor.
//!
//! How busy a reactor is says little, since spare time only becomes more and smaller rounds. But each round serves what came
//! during the last, so long rounds are a queue. The sockets come back once the first reactor has had room for all the
//! threads' work for a while.

use crate::shared::Shared;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

const LONG_ROUND_MICROS: u64 = 400;
const WINDOW_MICROS: u64 = 10_000;
/// A reactor has a queue once long rounds have taken most of so many windows in a row.
const QUEUED_WINDOWS: u32 = 5;
/// The sockets come back once that work has taken no more than this much of a core, for this long.
const CALM_PERCENT: u64 = 70;
const CALM_MICROS: u64 = 1_000_000;

pub struct Load {
    reactor: usize,
    shared: Arc<Shared>,
    window: Span,
    queued_windows: u32,
    /// For the first reactor's work and the threads'.
    calm: Span,
    io_micros: u64,
}

/// The time that some rounds have taken since then.
#[derive(Default)]
struct Span {
    since: u64,
    micros: u64,
}

impl Load {
    pub fn new(reactor: usize, shared: Arc<Shared>) -> Load {
        let (window, queued_windows, calm, io_micros) = Default::default();
        Load { reactor, shared, window, queued_windows, calm, io_micros }
    }

    /// Returns whether to use the threads from now on, if that changes. Only the first reactor is told.
    pub fn after_round(&mut self, began: u64, now: u64) -> Option<bool> {
        let took = now - began;
        self.calm.micros += took;
        self.window.micros += if took >= LONG_ROUND_MICROS { took } else { 0 };
        if now < self.window.since + WINDOW_MICROS {
            return None;
        }
        let window = std::mem::replace(&mut self.window, Span { since: now, micros: 0 });
        self.queued_windows = if 2 * window.micros > now - window.since { self.queued_windows + 1 } else { 0 };
        if self.queued_windows >= QUEUED_WINDOWS {
            self.shared.queued_at.fetch_max(now, Relaxed);
        }
        if self.reactor != 0 || self.shared.settings.io_threads == 0 {
            return None;
        }
        let uses_threads = self.shared.uses_io_threads();
        if self.shared.settings.shuffles_sockets {
            return rand::random_ratio(1, 5).then_some(!uses_threads);
        }
        let is_queued = self.shared.queued_at.load(Relaxed) > self.calm.since;
        if !is_queued && now < self.calm.since + CALM_MICROS {
            return None;
        }
        let calm = std::mem::replace(&mut self.calm, Span { since: now, micros: 0 });
        let io_micros = self.shared.io_micros.load(Relaxed);
        let worked = calm.micros + io_micros - std::mem::replace(&mut self.io_micros, io_micros);
        let wanted = is_queued || uses_threads && worked * 100 > (now - calm.since) * CALM_PERCENT;
        (wanted != uses_threads).then_some(wanted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shared::Settings;

    /// Both reactors of a node, and the time.
    struct Node([Load; 2], u64);

    impl Node {
        fn new(io_threads: usize) -> Node {
            let shared = Shared::new(Settings { reactors: 2, io_threads, ..Settings::for_tests() }).unwrap().0;
            Node([0, 1].map(|reactor| Load::new(reactor, shared.clone())), 1)
        }

        /// Whether it uses the threads after so long, if in every `period` the reactors and the threads work for so long.
        fn after(&mut self, millis: u64, period: u64, [first, second, io]: [u64; 3]) -> bool {
            let Node([one, other], now) = self;
            let shared = one.shared.clone();
            for _ in 0..millis * 1_000 / period {
                shared.io_micros.fetch_add(io, Relaxed);
                assert_eq!(other.after_round(*now, *now + second), None);
                one.after_round(*now, *now + first).into_iter().for_each(|is_on| shared.use_io_threads(is_on));
                *now += period;
            }
            shared.uses_io_threads()
        }
    }

    #[test]
    fn only_a_queue_that_lasts_brings_the_threads_in() {
        assert!(!Node::new(2).after(5_000, 100, [100, 100, 0]), "busy, in short rounds");
        assert!(!Node::new(2).after(5_000, 5_000, [1_000, 1_000, 0]), "long rounds now and then");
        assert!(!Node::new(0).after(5_000, 1_000, [1_000, 1_000, 0]), "it has none");
        assert!(Node::new(2).after(80, 1_000, [1_000, 0, 0]));
        assert!(Node::new(2).after(80, 1_000, [0, 1_000, 0]));

        let mut node = Node::new(2);
        for _ in 0..10 {
            assert!(!node.after(500, 500_000, [500_000, 500_000, 0]), "a stall");
            assert!(!node.after(30, 100, [10, 10, 0]));
        }
    }

    #[test]
    fn the_sockets_come_back_once_the_first_reactor_has_room_for_them() {
        let mut node = Node::new(2);
        assert!(node.after(100, 1_000, [1_000, 0, 0]));
        assert!(node.after(5_000, 250, [100, 0, 200]), "the threads have ended the queue");
        assert!(node.after(5_000, 1_000, [10, 1_000, 10]), "the other reactor has one");
        assert!(node.after(500, 250, [50, 50, 50]));
        assert!(!node.after(1_000, 250, [50, 50, 50]));
    }
}
