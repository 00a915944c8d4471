//! Writes to clients' sockets away from the loop.
//!
//! Invariant: a socket's bytes are written once and in order, whichever threads write them.
//!
//! A write that wakes a client costs more than the request that it answers. So when a round has answers for several
//! clients, the loop only queues them, and couriers make the system calls. Whoever writes holds the outlet's `sending`
//! lock, and looks at its queue again after letting go, so the loop never waits for a courier.

use crate::buffer::Buffer;
use mio::net::TcpStream;
use std::collections::VecDeque;
use std::io::{self, ErrorKind, Write};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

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

#[derive(Default)]
struct Line {
    outlets: VecDeque<Arc<Outlet>>,
    awake: usize,
    /// Couriers that have been told to wake, and count as awake.
    called: usize,
}

#[derive(Default)]
struct Depot {
    line: Mutex<Line>,
    call: Condvar,
    has_work: AtomicBool,
}

pub struct Couriers {
    depot: Arc<Depot>,
    threads: usize,
    gathered: Vec<Arc<Outlet>>,
}

impl Couriers {
    pub fn start(threads: usize, spin: Duration) -> io::Result<Couriers> {
        let depot = Arc::new(Depot::default());
        for _ in 0..threads {
            let depot = depot.clone();
            std::thread::Builder::new().name("courier".to_owned()).spawn(move || depot.work(spin))?;
        }
        Ok(Couriers { depot, threads, gathered: Vec::new() })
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
        let mut line = lock(&self.depot.line);
        if line.awake == 0 && (self.gathered.len() <= FEW || self.threads == 0) {
            drop(line);
            return self.gathered.drain(..).for_each(|outlet| deliver(&outlet));
        }
        line.outlets.extend(self.gathered.drain(..));
        self.depot.has_work.store(true, SeqCst);
        if line.awake < self.threads && line.outlets.len() > line.awake * ROUND {
            (line.awake, line.called) = (line.awake + 1, line.called + 1);
            drop(line);
            self.depot.call.notify_one();
        }
    }
}

impl Depot {
    fn work(&self, spin: Duration) {
        let mut line = lock(&self.line);
        loop {
            line = self.call.wait_while(line, |line| line.called == 0).expect("nothing panics under this lock");
            line.called -= 1;
            while let Some(outlet) = line.outlets.pop_front() {
                self.has_work.store(!line.outlets.is_empty(), SeqCst);
                let alone = line.awake == 1;
                drop(line);
                deliver(&outlet);
                let idle = Instant::now();
                while alone && !self.has_work.load(SeqCst) && idle.elapsed() < spin {
                    std::thread::yield_now();
                }
                line = lock(&self.line);
            }
            line.awake -= 1;
        }
    }
}

fn deliver(outlet: &Outlet) {
    outlet.in_line.store(false, SeqCst);
    // The loop learns of a broken connection from the poll.
    let _ = outlet.send();
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}
