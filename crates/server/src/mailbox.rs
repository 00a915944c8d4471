//! How other threads reach a reactor.
//!
//! Invariant: letters from one sender come out in order, and no client's call is dropped.
//!
//! Calls are bounded at their sockets instead, which are not read while [too many](Mailbox::call_bytes) lie here, or while
//! the reactor says that they have [backed up](Mailbox::backed_up).

use crate::callers::Connection;
use crate::doorbell::Doorbell;
use crate::gauge::Gauge;
use crate::metrics::Probe;
use leasehold_node::{Arrival, EarlyNotes, Mail, Node};
use leasehold_proto::NodeId;
use leasehold_proto::frames::Size;
use mio::Poll;
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::{Mutex, MutexGuard};

/// Past this, what came from other nodes is dropped, as the network may. Calls do not count.
const MAX_BYTES: usize = 64 << 20;

/// Calls count only from so many bytes on, so a reactor that keeps up has nothing to tell the sockets.
const NOTABLE_BYTES: usize = 1 << 20;

pub enum Letter {
    Mail(Mail),
    Call(Arrival),
    /// A peer's. It has said hello, and asked for the receiver.
    Connection(Box<Connection>),
    ClientClosed(u64),
    PeerClosed(NodeId),
    PeerAppeared(NodeId),
    Probe(Probe),
    /// From a job.
    Visit(Box<dyn FnOnce(&mut Node) + Send>),
}

impl Letter {
    /// The size of a letter that may be dropped.
    fn droppable_bytes(&self) -> Option<usize> {
        let size = match self {
            Letter::Mail(Mail::Peer(message)) => Size::of(message).bytes,
            Letter::Mail(Mail::Sibling(sibling)) => sibling.droppable_bytes()?,
            Letter::Probe(_) => 0,
            _ => return None,
        };
        Some(size_of::<Letter>() + size)
    }

    fn call_bytes(&self) -> usize {
        if let Letter::Call(arrival) = self { arrival.bytes } else { 0 }
    }
}

#[derive(Default)]
struct Queue {
    letters: Vec<Letter>,
    droppable_bytes: usize,
    call_bytes: usize,
}

pub struct Mailbox {
    queue: Mutex<Queue>,
    pub doorbell: Doorbell,
    /// The oldest WAL write that the reactor waits for.
    pub awaited_sync: AtomicU64,
    /// It changes only under the queue's lock.
    call_bytes: Gauge,
    backed_up: Mutex<Vec<u64>>,
    backed_up_count: Gauge,
    early_notes: Mutex<Option<EarlyNotes>>,
}

impl Mailbox {
    pub fn new(poll: &Poll) -> io::Result<Mailbox> {
        let (queue, call_bytes, backed_up, backed_up_count, early_notes) = Default::default();
        Ok(Mailbox {
            queue,
            call_bytes,
            backed_up,
            backed_up_count,
            early_notes,
            doorbell: Doorbell::new(poll)?,
            awaited_sync: u64::MAX.into(),
        })
    }

    /// Moves the letters here in order, and wakes the reactor if there were any.
    pub fn post(&self, letters: &mut Vec<Letter>) {
        if letters.is_empty() {
            return;
        }
        let droppable_bytes: usize = letters.iter().filter_map(Letter::droppable_bytes).sum();
        let call_bytes: usize = letters.iter().map(Letter::call_bytes).sum();
        let mut queue = self.queue();
        if queue.droppable_bytes > MAX_BYTES {
            letters.retain(|letter| letter.droppable_bytes().is_none());
        } else {
            queue.droppable_bytes += droppable_bytes;
        }
        queue.call_bytes += call_bytes;
        self.call_bytes.set(if queue.call_bytes < NOTABLE_BYTES { 0 } else { queue.call_bytes });
        append(&mut queue.letters, letters);
        drop(queue);
        self.wake();
    }

    /// Moves all letters into `empty`.
    pub fn take(&self, empty: &mut Vec<Letter>) {
        let mut queue = self.queue();
        std::mem::swap(&mut queue.letters, empty);
        (queue.droppable_bytes, queue.call_bytes) = (0, 0);
        self.call_bytes.set(0);
    }

    pub fn call_bytes(&self) -> usize {
        self.call_bytes.get()
    }

    /// Adds the connections that have too much in the reactor's queue.
    pub fn backed_up(&self, to: &mut impl Extend<u64>) {
        if self.backed_up_count.get() > 0 {
            to.extend(self.backed_up.lock().expect("nothing panics under this lock").iter().copied());
        }
    }

    pub fn set_backed_up(&self, connections: impl Iterator<Item = u64>) {
        let connections = Vec::from_iter(connections);
        if !connections.is_empty() || self.backed_up_count.get() > 0 {
            self.backed_up_count.set(connections.len());
            *self.backed_up.lock().expect("nothing panics under this lock") = connections;
        }
    }

    /// They take the heartbeats until the reactor has its replicas.
    pub fn early_notes(&self) -> MutexGuard<'_, Option<EarlyNotes>> {
        self.early_notes.lock().expect("nothing panics under this lock")
    }

    /// To be called after leaving the news where the reactor looks for it.
    pub fn wake(&self) {
        self.doorbell.ring();
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("nothing panics under this lock")
    }
}

/// Copies nothing if `to` is empty.
pub fn append<T>(to: &mut Vec<T>, from: &mut Vec<T>) {
    if to.is_empty() { std::mem::swap(to, from) } else { to.append(from) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use leasehold_proto::{Call, Request};

    #[test]
    fn a_full_mailbox_keeps_calls_and_closes_in_order() {
        let mailbox = Mailbox::new(&Poll::new().unwrap()).unwrap();
        let probe = || Letter::Probe(tokio::sync::oneshot::channel().0);
        mailbox.queue().droppable_bytes = MAX_BYTES;
        for connection in 1..=3 {
            let call = Arrival::new(0, connection, Call::new(1, 0, Request::Probe), MAX_BYTES);
            let mut letters = vec![probe(), Letter::Call(call), Letter::ClientClosed(10 * connection)];
            mailbox.post(&mut letters);
            assert!(letters.is_empty());
        }
        assert!(mailbox.call_bytes() > 3 * MAX_BYTES);
        let mut letters = Vec::new();
        mailbox.take(&mut letters);
        let number = |letter| match letter {
            Letter::Call(Arrival { connection, .. }) | Letter::ClientClosed(connection) => connection,
            _ => 0,
        };
        assert_eq!(Vec::from_iter(letters.into_iter().map(number)), [0, 1, 10, 2, 20, 3, 30]);
        assert_eq!(mailbox.call_bytes(), 0);
    }
}
