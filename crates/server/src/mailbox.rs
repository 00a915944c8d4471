//! How other threads reach a reactor.
//!
//! Invariant: a reactor never sleeps through a wake-up.
//!
//! A reactor says that it will sleep before it looks for one, and whoever wakes it leaves word before looking for a
//! sleeper, so one of them sees the other. A reactor that is awake is thus told without a system call.

use crate::callers::Connection;
use crate::mailed_calls::MailedCall;
use crate::metrics::Probe;
use leasehold_node::{Mail, Node};
use leasehold_proto::frames::Size;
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
    /// Anything but a call.
    Mail(Mail),
    Call(MailedCall),
    /// For one of the receiver's connections.
    Notice(u64, Notice),
    Broadcast(Notice),
    /// It has said hello, and asked for the receiver.
    Connection(Box<Connection>),
    ClientClosed(u64),
    PeerClosed(NodeId),
    PeerAppeared(NodeId),
    Probe(Probe),
    /// From a job.
    Visit(Box<dyn FnOnce(&mut Node) + Send>),
}

impl From<Mail> for Letter {
    fn from(mail: Mail) -> Letter {
        match mail {
            Mail::Call(connection, call) => Letter::Call(MailedCall::new(connection, call)),
            mail => Letter::Mail(mail),
        }
    }
}

impl Letter {
    /// The size of a letter that may be dropped.
    fn droppable_bytes(&self) -> Option<usize> {
        let size = match self {
            Letter::Call(call) => call.bytes(),
            Letter::Mail(Mail::Peer(message)) => Size::of(message).bytes,
            Letter::Mail(Mail::Sibling(sibling)) => sibling.droppable_bytes()?,
            Letter::Probe(_) => 0,
            _ => return None,
        };
        Some(size_of::<Letter>() + size)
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

    /// Moves the letters here in order, and wakes the reactor if there were any.
    pub fn post(&self, letters: &mut Vec<Letter>) {
        if letters.is_empty() {
            return;
        }
        let bytes: usize = letters.iter().filter_map(Letter::droppable_bytes).sum();
        let mut queue = self.queue();
        if queue.bytes > MAX_BYTES {
            letters.retain(|letter| letter.droppable_bytes().is_none());
        } else {
            queue.bytes += bytes;
        }
        if queue.letters.is_empty() {
            std::mem::swap(&mut queue.letters, letters);
        } else {
            queue.letters.append(letters);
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

#[cfg(test)]
mod tests {
    use super::*;
    use leasehold_proto::{Call, Request};

    #[test]
    fn a_full_mailbox_drops_calls_and_keeps_the_rest_in_order() {
        let poll = Poll::new().unwrap();
        let mailbox = Mailbox::new(&poll, Token(0)).unwrap();
        let request = Request::Echo(vec![0; MAX_BYTES / 2].into());
        for id in 1..=3 {
            let mut letters =
                vec![Mail::Call(id, Call::new(id, 0, request.clone())).into(), Letter::ClientClosed(10 * id)];
            mailbox.post(&mut letters);
            assert!(letters.is_empty());
        }
        let mut letters = Vec::new();
        mailbox.take(&mut letters);
        let number = |letter| match letter {
            Letter::Call(MailedCall { connection, .. }) | Letter::ClientClosed(connection) => connection,
            _ => 0,
        };
        assert_eq!(Vec::from_iter(letters.into_iter().map(number)), [1, 10, 2, 20, 30]);
        assert!(!mailbox.is_crowded());
    }
}
