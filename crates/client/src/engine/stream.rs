//! The connections in an engine's epoll.
//!
//! Invariant: a socket is read only if it has had an event since a read last emptied it, so no system call is made in vain.

use super::Engine;
use mio::{Events, Interest, Token};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::cell::RefCell;
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;
use tokio::io::ReadBuf;

pub(super) struct Sockets {
    poll: mio::Poll,
    by_token: FxHashMap<Token, Arc<Mutex<Readiness>>>,
    registered: usize,
}

impl Sockets {
    pub fn new() -> io::Result<Sockets> {
        Ok(Sockets { poll: mio::Poll::new()?, by_token: FxHashMap::default(), registered: 0 })
    }

    /// Wakes the tasks whose sockets have had an event. Returns whether that was all of them.
    pub fn wake_ready(&mut self, events: &mut Events) -> bool {
        let polled = self.poll.poll(events, Some(Duration::ZERO));
        for event in events.iter() {
            let Some(mut socket) = self.by_token.get(&event.token()).map(|socket| socket.lock()) else { continue };
            socket.has_ended |= event.is_read_closed() || event.is_error();
            socket.is_drained &= !event.is_readable() && !socket.has_ended;
            socket.task.take().into_iter().for_each(Waker::wake);
        }
        polled.is_ok() && events.iter().count() < events.capacity()
    }
}

impl AsRawFd for Sockets {
    fn as_raw_fd(&self) -> RawFd {
        self.poll.as_raw_fd()
    }
}

#[derive(Default)]
struct Readiness {
    is_drained: bool,
    has_ended: bool,
    /// One task both reads and writes.
    task: Option<Waker>,
}

impl Readiness {
    fn or_wait<T>(&mut self, cx: &mut Context, result: io::Result<T>) -> Poll<io::Result<T>> {
        if result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
            self.task = Some(cx.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(result)
    }
}

pub(crate) struct Stream {
    pub socket: mio::net::TcpStream,
    readiness: Arc<Mutex<Readiness>>,
    engine: Arc<Engine>,
    token: Token,
}

impl Stream {
    pub fn new(engine: &Arc<Engine>, socket: std::net::TcpStream) -> io::Result<Stream> {
        let (mut socket, mut sockets) = (mio::net::TcpStream::from_std(socket), engine.sockets.lock());
        sockets.registered += 1;
        let token = Token(sockets.registered);
        sockets.poll.registry().register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        let readiness = sockets.by_token.entry(token).or_default().clone();
        Ok(Stream { socket, readiness, engine: engine.clone(), token })
    }

    pub fn poll_read(&mut self, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        thread_local! {
            /// Copying what has come costs less than zeroing all of `buffer`.
            static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; 64 << 10]);
        }
        let mut readiness = self.readiness.lock();
        if readiness.is_drained {
            return readiness.or_wait(cx, Err(io::ErrorKind::WouldBlock.into()));
        }
        let filled = SCRATCH.with_borrow_mut(|scratch| {
            let room = buffer.remaining().min(scratch.len());
            let count = self.socket.read(&mut scratch[..room])?;
            buffer.put_slice(&scratch[..count]);
            io::Result::Ok(count == room)
        });
        let is_empty = filled.as_ref().map_or_else(|error| error.kind() == io::ErrorKind::WouldBlock, |it| !it);
        readiness.is_drained = is_empty && !readiness.has_ended;
        readiness.or_wait(cx, filled.map(drop))
    }

    pub fn poll_write(&mut self, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.readiness.lock().or_wait(cx, self.socket.write(bytes))
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.engine.sockets.lock().by_token.remove(&self.token);
    }
}
