//! How other threads reach a reactor.
//!
//! Invariant: a reactor never sleeps through a wake-up.
//!
//! A reactor says that it will sleep before it looks for one, and whoever wakes it leaves word before looking for a
//! sleeper, so one of them sees the other. A reactor that is awake is thus told without a system call.

use crate::callers::Connection;
use crate::metrics::Probe;
use leasehold_core::node::Mail;
use leasehold_proto::{NodeId, Notice};
use mio::{Events, Poll, Token, Waker};
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

/// Past this, what came from other nodes is dropped, as the network may.
const MAX_BYTES: usize = 64 << 20;
/// Past this, clients whose calls have to be mailed are not read from. Small calls are refused long before.
const CROWDED_BYTES: usize = 16 << 20;

pub enum Letter {
    Mail(Mail),
    /// For one of the receiver's connections.
    Notice(u64, Notice),
    Broadcast(Notice),
    /// It has said hello, and asked for the receiver.
    Connection(Box<Connection>),
    ClientClosed(u64),
    PeerClosed(NodeId),
    PeerAppeared(NodeId),
    Probe(Probe),
}

impl Letter {
    /// The size of a letter that may be dropped.
    fn droppable_bytes(&self) -> Option<usize> {
        let size = match self {
            Letter::Mail(Mail::Call(_, call)) => postcard::experimental::serialized_size(call),
            Letter::Mail(Mail::Peer(message)) => postcard::experimental::serialized_size(message),
            Letter::Mail(Mail::Sibling(sibling)) => Ok(sibling.droppable_bytes()?),
            Letter::Probe(_) => Ok(0),
            _ => return None,
        };
        Some(size_of::<Letter>() + size.expect("counting cannot fail"))
    }
}

#[derive(Default)]
struct Queue {
    letters: Vec<Letter>,
    bytes: usize,
}

pub struct Mailbox {
    queue: Mutex<Queue>,
    waker: Waker,
    asleep: AtomicBool,
    woken: AtomicBool,
    /// The oldest WAL write that the reactor waits for.
    pub awaited_sync: AtomicU64,
    /// The calls that it has taken out, and not yet served.
    pub unserved_bytes: AtomicUsize,
}

impl Mailbox {
    pub fn new(poll: &Poll, token: Token) -> io::Result<Mailbox> {
        let (queue, asleep, woken, unserved_bytes) = Default::default();
        Ok(Mailbox {
            queue,
            waker: Waker::new(poll.registry(), token)?,
            asleep,
            woken,
            unserved_bytes,
            awaited_sync: u64::MAX.into(),
        })
    }

    /// Adds the letters in order, and wakes the reactor if there were any.
    pub fn post(&self, letters: impl IntoIterator<Item = Letter>) {
        let mut letters = letters.into_iter().peekable();
        if letters.peek().is_none() {
            return;
        }
        let mut queue = self.queue();
        for letter in letters {
            match letter.droppable_bytes() {
                Some(_) if queue.bytes > MAX_BYTES => {}
                bytes => {
                    queue.bytes += bytes.unwrap_or(0);
                    queue.letters.push(letter);
                }
            }
        }
        drop(queue);
        self.wake();
    }

    /// Moves all letters into `empty`.
    pub fn take(&self, empty: &mut Vec<Letter>) {
        let mut queue = self.queue();
        std::mem::swap(&mut queue.letters, empty);
        queue.bytes = 0;
    }

    pub fn is_crowded(&self) -> bool {
        self.queue().bytes + self.unserved_bytes.load(SeqCst) > CROWDED_BYTES
    }

    /// To be called after leaving the news where the reactor looks for it.
    pub fn wake(&self) {
        self.woken.store(true, SeqCst);
        if self.asleep.swap(false, SeqCst) {
            self.waker.wake().expect("the poll is open");
        }
    }

    /// Waits for a socket, a wake-up or the timeout. Returns whether one of the first two came.
    pub fn wait(&self, poll: &mut Poll, events: &mut Events, timeout: Duration) -> io::Result<bool> {
        self.asleep.store(!timeout.is_zero(), SeqCst);
        let result = poll.poll(events, Some(if self.woken.load(SeqCst) { Duration::ZERO } else { timeout }));
        self.asleep.store(false, SeqCst);
        let woken = self.woken.swap(false, SeqCst);
        result.or_else(|error| if error.kind() == io::ErrorKind::Interrupted { Ok(()) } else { Err(error) })?;
        Ok(woken || !events.is_empty())
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("nothing panics under this lock")
    }
}
