//! A blocking socket with one deadline for all its reads and writes.
//!
//! A socket's own timeouts begin anew with each read, so a peer that keeps sending something else never trips them.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

pub struct TimedSocket {
    socket: TcpStream,
    timeout: Duration,
    deadline: Instant,
}

impl TimedSocket {
    pub fn new(socket: TcpStream, timeout: Duration) -> TimedSocket {
        TimedSocket { socket, timeout, deadline: Instant::now() + timeout }
    }

    /// Gives what follows the whole timeout.
    pub fn restart(&mut self) {
        self.deadline = Instant::now() + self.timeout;
    }

    fn left(&self) -> io::Result<Duration> {
        let left = self.deadline.saturating_duration_since(Instant::now());
        if left.is_zero() { Err(ErrorKind::TimedOut.into()) } else { Ok(left) }
    }
}

/// Linux reports a socket's timeout as `EAGAIN`.
fn timed_out(error: io::Error) -> io::Error {
    if error.kind() == ErrorKind::WouldBlock { ErrorKind::TimedOut.into() } else { error }
}

impl Read for TimedSocket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.socket.set_read_timeout(Some(self.left()?))?;
        self.socket.read(buffer).map_err(timed_out)
    }
}

impl Write for TimedSocket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.socket.set_write_timeout(Some(self.left()?))?;
        self.socket.write(bytes).map_err(timed_out)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.socket.flush()
    }
}
