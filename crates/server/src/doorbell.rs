//! How other threads wake the loop, and the loop's clock.
//!
//! Invariant: a ring is never missed.
//!
//! The loop says that it will sleep before it looks for a ring, and a ringer rings before it looks for a sleeper, so
//! one of them sees the other. A loop that is awake is thus told without a system call.

use leasehold_net::BootInstant;
use mio::{Events, Poll, Token, Waker};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

pub struct Doorbell {
    waker: Waker,
    asleep: AtomicBool,
    rung: AtomicBool,
}

impl Doorbell {
    pub fn new(poll: &Poll, token: Token) -> io::Result<Doorbell> {
        Ok(Doorbell { waker: Waker::new(poll.registry(), token)?, asleep: false.into(), rung: false.into() })
    }

    /// To be called after leaving the news where the loop looks for it.
    pub fn ring(&self) {
        self.rung.store(true, SeqCst);
        if self.asleep.swap(false, SeqCst) {
            self.waker.wake().expect("the poll is open");
        }
    }

    /// Waits for a socket, a ring or the timeout.
    pub fn wait(&self, poll: &mut Poll, events: &mut Events, timeout: Duration, spin: &mut Spin) -> io::Result<()> {
        let (start, window) = (Instant::now(), spin.window().min(timeout));
        let result = loop {
            let spinning = !window.is_zero() && start.elapsed() < window;
            let timeout = if spinning { Duration::ZERO } else { timeout - window };
            self.asleep.store(!timeout.is_zero(), SeqCst);
            let rung = self.rung.load(SeqCst);
            let result = poll.poll(events, Some(if rung { Duration::ZERO } else { timeout }));
            if !spinning || rung || result.is_err() || !events.is_empty() {
                break result;
            }
            std::thread::yield_now();
        };
        self.asleep.store(false, SeqCst);
        self.rung.store(false, SeqCst);
        spin.waited(start.elapsed());
        result.or_else(|error| if error.kind() == io::ErrorKind::Interrupted { Ok(()) } else { Err(error) })
    }
}

/// Decides whether a thread polls for a moment before it sleeps: only while most of its waits are that short.
pub struct Spin {
    longest: Duration,
    /// One bit for each of the last waits, set if it was short.
    short: u8,
}

impl Spin {
    pub fn new(longest: Duration) -> Spin {
        Spin { longest, short: 0 }
    }

    pub fn wait<T>(&mut self, poll: impl Fn() -> Option<T>, sleep: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let next = loop {
            match poll() {
                Some(next) => break next,
                None if start.elapsed() < self.window() => std::thread::yield_now(),
                None => break sleep(),
            }
        };
        self.waited(start.elapsed());
        next
    }

    fn window(&self) -> Duration {
        if self.short.count_ones() >= 4 { self.longest } else { Duration::ZERO }
    }

    fn waited(&mut self, time: Duration) {
        self.short = self.short << 1 | u8::from(time < self.longest);
    }
}

/// Microseconds since the node started, suspended time included.
#[derive(Clone, Copy)]
pub struct Clock(BootInstant);

impl Clock {
    pub fn start() -> Clock {
        Clock(BootInstant::now())
    }

    pub fn now(self) -> u64 {
        let elapsed = self.0.elapsed();
        elapsed.as_secs() * 1_000_000 + u64::from(elapsed.subsec_micros())
    }
}
