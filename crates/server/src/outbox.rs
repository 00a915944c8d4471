//! How other threads reach one set of clients' sockets.
//!
//! Invariant: what one sender posts comes out in order, whichever thread has the set.

use crate::callers::Connection;
use crate::doorbell::Doorbell;
use crate::gauge::Gauge;
use crate::mailbox::append;
use leasehold_proto::Notice;
use mio::Poll;
use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::{Mutex, MutexGuard};

pub enum ToClients {
    /// For one connection.
    Notice(u64, Notice),
    Broadcast(Notice),
    /// It has said hello.
    Connection(Box<Connection>),
}

pub struct Outbox {
    queue: Mutex<Vec<ToClients>>,
    /// That of the I/O thread with the set's number.
    pub doorbell: Doorbell,
    /// The clients' connections for work that the set has been given, and has not closed.
    pub working: AtomicUsize,
    /// All its connections, and the bytes in their buffers, as of its last round.
    pub connections: Gauge,
    pub buffered: Gauge,
}

impl Outbox {
    pub fn new(poll: &Poll) -> io::Result<Outbox> {
        let (queue, working, connections, buffered) = Default::default();
        Ok(Outbox { queue, doorbell: Doorbell::new(poll)?, working, connections, buffered })
    }

    /// Wakes nobody. [`crate::shared::Shared::send`] does.
    pub fn put(&self, items: &mut Vec<ToClients>) {
        append(&mut self.queue(), items);
    }

    /// Moves all into `empty`.
    pub fn take(&self, empty: &mut Vec<ToClients>) {
        std::mem::swap(&mut *self.queue(), empty);
    }

    fn queue(&self) -> MutexGuard<'_, Vec<ToClients>> {
        self.queue.lock().expect("nothing panics under this lock")
    }
}
