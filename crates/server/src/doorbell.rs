//! How other threads wake the loop, and the loop's clock.
//!
//! Invariant: a ring is never missed.
//!
//! The loop says that it will sleep before it looks for a ring, and a ringer rings before it looks for a sleeper, so
//! one of them sees the other. A loop that is awake is thus told without a system call.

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
    pub fn wait(&self, poll: &mut Poll, events: &mut Events, timeout: Duration) -> io::Result<()> {
        self.asleep.store(!timeout.is_zero(), SeqCst);
        let timeout = if self.rung.load(SeqCst) { Duration::ZERO } else { timeout };
        let result = poll.poll(events, Some(timeout));
        self.asleep.store(false, SeqCst);
        self.rung.store(false, SeqCst);
        result.or_else(|error| if error.kind() == io::ErrorKind::Interrupted { Ok(()) } else { Err(error) })
    }
}

/// Microseconds of monotonic time since the node started.
#[derive(Clone, Copy)]
pub struct Clock(Instant);

impl Clock {
    pub fn start() -> Clock {
        Clock(Instant::now())
    }

    pub fn now(self) -> u64 {
        let elapsed = self.0.elapsed();
        elapsed.as_secs() * 1_000_000 + u64::from(elapsed.subsec_micros())
    }
}
