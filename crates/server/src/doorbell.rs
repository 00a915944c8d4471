//! How one thread wakes another that waits for its sockets.
//!
//! Invariant: a thread never sleeps through a wake-up.
//!
//! It says that it will sleep before it looks for one, and whoever wakes it leaves word before looking for a sleeper, so
//! one of them sees the other. A thread that is awake is thus told without a system call.

use mio::{Events, Poll, Token, Waker};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

pub const DOORBELL: Token = Token(0);

pub struct Doorbell {
    waker: Waker,
    asleep: AtomicBool,
    rung: AtomicBool,
}

impl Doorbell {
    pub fn new(poll: &Poll) -> io::Result<Doorbell> {
        Ok(Doorbell { waker: Waker::new(poll.registry(), DOORBELL)?, asleep: false.into(), rung: false.into() })
    }

    /// To be called after leaving the news where the thread looks for it.
    pub fn ring(&self) {
        self.rung.store(true, SeqCst);
        if self.asleep.swap(false, SeqCst) {
            self.waker.wake().expect("the poll is open");
        }
    }

    /// To be called before looking for news.
    pub fn answer(&self) {
        self.rung.store(false, SeqCst);
    }

    /// Waits for a socket, a ring that has not been answered, or the timeout. Returns whether one of the first two came.
    pub fn wait(&self, poll: &mut Poll, events: &mut Events, timeout: Duration) -> io::Result<bool> {
        self.asleep.store(!timeout.is_zero(), SeqCst);
        let waited = poll_for(poll, events, if self.rung.load(SeqCst) { Duration::ZERO } else { timeout });
        self.asleep.store(false, SeqCst);
        waited.map(|()| self.rung.load(SeqCst) || !events.is_empty())
    }
}

/// A signal only ends the wait early.
pub fn poll_for(poll: &mut Poll, events: &mut Events, timeout: Duration) -> io::Result<()> {
    let polled = poll.poll(events, Some(timeout));
    polled.or_else(|error| if error.kind() == io::ErrorKind::Interrupted { Ok(()) } else { Err(error) })
}
