//! Writes to clients' sockets away from the loop.
//!
//! Invariant: a socket's bytes are written once and in order, whichever threads write them.
//!
//! A write that wakes a client costs more than the request that it answers. So when a round has answers for several
//! clients, the loop only queues them, and couriers make the system calls. Whoever writes holds the outlet's `sending`
//! lock, and looks at its queue again after letting go, so the loop never waits for a courier.

use crate::buffer::Buffer;
use crate::crew::Crew;
use mio::net::TcpStream;
use std::io::{self, ErrorKind, Write};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// The loop writes to this many sockets itself rather than wake a courier.
const FEW: usize = 2;
/// Another courier is woken once each that is awake has this many to write.
const ROUND: usize = 6;

/// The sending half of a connection.
pub struct Outlet {
    pub socket: TcpStream,
    queued: Mutex<Vec<u8>>,
    sending: Mutex<Buffer>,
    unsent: AtomicUsize,
    /// Somebody has asked for a write since the last one began.
    asked: AtomicBool,
    /// It is in the couriers' line.
    in_line: AtomicBool,
}

impl Outlet {
    pub fn new(socket: TcpStream) -> Outlet {
        let (queued, sending, unsent, asked, in_line) = Default::default();
        Outlet { socket, queued, sending, unsent, asked, in_line }
    }

    /// Queues what `add` appends.
    pub fn queue<T>(&self, add: impl FnOnce(&mut Vec<u8>) -> T) -> T {
        let mut queued = lock(&self.queued);
        let before = queued.len();
        let result = add(&mut queued);
        self.unsent.fetch_add(queued.len() - before, SeqCst);
        result
    }

    pub fn unsent(&self) -> usize {
        self.unsent.load(SeqCst)
    }

    /// Writes all that the socket will take, or leaves that to the thread that is writing now.
    pub fn send(&self) -> io::Result<()> {
        self.asked.store(true, SeqCst);
        std::sync::atomic::fence(SeqCst);
        while self.asked.load(SeqCst)
            && let Ok(mut sending) = self.sending.try_lock()
        {
            self.asked.store(false, SeqCst);
            self.write(&mut sending)?;
            drop(sending);
            std::sync::atomic::fence(SeqCst);
        }
        Ok(())
    }

    pub fn shrink(&self) {
        if let Ok(mut sending) = self.sending.try_lock() {
            sending.shrink();
        }
        crate::buffer::shrink(&mut lock(&self.queued));
    }

    fn write(&self, sending: &mut Buffer) -> io::Result<()> {
        while self.unsent() > 0 {
            if sending.rest().is_empty() {
                sending.compact();
                std::mem::swap(&mut sending.bytes, &mut lock(&self.queued));
            }
            match (&self.socket).write(sending.rest()) {
                Ok(count) => {
                    sending.taken += count;
                    self.unsent.fetch_sub(count, SeqCst);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

pub struct Couriers {
    crew: Crew<Arc<Outlet>>,
    gathered: Vec<Arc<Outlet>>,
}

impl Couriers {
    pub fn start(threads: usize, spin: Duration) -> io::Result<Couriers> {
        Ok(Couriers { crew: Crew::start("courier", threads, ROUND, spin, deliver)?, gathered: Vec::new() })
    }

    pub fn add(&mut self, outlet: &Arc<Outlet>) {
        if outlet.unsent() > 0 && !outlet.in_line.swap(true, SeqCst) {
            self.gathered.push(outlet.clone());
        }
    }

    /// Sees to it that all that have been added are written.
    pub fn dispatch(&mut self) {
        if self.gathered.is_empty() {
            return;
        }
        if !self.crew.has_threads() || self.gathered.len() <= FEW && self.crew.is_asleep() {
            self.gathered.drain(..).for_each(deliver);
        } else {
            self.crew.give(self.gathered.drain(..));
        }
    }
}

fn deliver(outlet: Arc<Outlet>) {
    outlet.in_line.store(false, SeqCst);
    // The loop learns of a broken connection from the poll.
    let _ = outlet.send();
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}
