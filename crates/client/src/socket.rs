//! A TCP stream whose acknowledgements wait for a call to ride on.
//!
//! Linux delays acknowledgements only while it takes a connection for a dialogue, and stops doing so
//! whenever one has waited in vain. A coordinator of a large cluster is often that long without a call
//! for one node, and would answer most replies with a packet of their own. So a write after a lull asks
//! for the delay again.
//!
//! It is opened on tokio, and may then be handed to an engine.

use crate::engine::{self, Engine};
use socket2::SockRef;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// Linux waits at least 40 ms for data to send with an acknowledgement.
const LULL: Duration = Duration::from_millis(30);

pub(crate) struct Socket {
    stream: Stream,
    handover: Handover,
    written_at: Instant,
}

enum Stream {
    Tokio(TcpStream),
    Engine(engine::Stream),
    /// The handover has failed.
    Lost,
}

/// Reaches a socket that is wrapped in TLS. Once set, the socket moves to that engine with its next read or write.
pub(crate) type Handover = Arc<OnceLock<Arc<Engine>>>;

impl Socket {
    pub fn new(stream: TcpStream, handover: Handover) -> Socket {
        Socket { stream: Stream::Tokio(stream), handover, written_at: Instant::now() }
    }

    fn stream(&mut self) -> io::Result<&mut Stream> {
        if let (Stream::Tokio(_), Some(engine)) = (&self.stream, self.handover.get())
            && let Stream::Tokio(stream) = std::mem::replace(&mut self.stream, Stream::Lost)
        {
            self.stream = Stream::Engine(engine::Stream::new(engine, stream.into_std()?)?);
        }
        Ok(&mut self.stream)
    }

    fn raw(&self) -> io::Result<SockRef<'_>> {
        match &self.stream {
            Stream::Tokio(stream) => Ok(stream.into()),
            Stream::Engine(stream) => Ok((&stream.socket).into()),
            Stream::Lost => Err(io::ErrorKind::NotConnected.into()),
        }
    }
}

/// Tells whether TCP is backing off on a socket, for as long as that is open.
#[derive(Clone, Copy)]
pub(crate) struct Backoff {
    #[cfg(target_os = "linux")]
    socket: std::os::fd::RawFd,
}

#[cfg(target_os = "linux")]
impl Backoff {
    pub fn of(socket: &TcpStream) -> Backoff {
        Backoff { socket: std::os::fd::AsRawFd::as_raw_fd(socket) }
    }

    /// What was sent has timed out twice in a row. That never comes of a process that is slow to read it.
    #[allow(unsafe_code)]
    pub fn has_begun(self) -> bool {
        let mut info = [0u8; 4];
        let (start, mut size) = (info.as_mut_ptr().cast(), info.len() as libc::socklen_t);
        // SAFETY: the pointer and the size are those of `info`.
        let failed = unsafe { libc::getsockopt(self.socket, libc::IPPROTO_TCP, libc::TCP_INFO, start, &mut size) };
        failed == 0 && info[std::mem::offset_of!(libc::tcp_info, tcpi_retransmits)] >= 2
    }
}

#[cfg(not(target_os = "linux"))]
impl Backoff {
    pub fn of(_: &TcpStream) -> Backoff {
        Backoff {}
    }

    pub fn has_begun(self) -> bool {
        false
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        match self.stream()? {
            Stream::Tokio(stream) => Pin::new(stream).poll_read(cx, buffer),
            Stream::Engine(stream) => stream.poll_read(cx, buffer),
            Stream::Lost => Poll::Ready(Err(io::ErrorKind::NotConnected.into())),
        }
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = std::task::ready!(match self.stream()? {
            Stream::Tokio(stream) => Pin::new(stream).poll_write(cx, bytes),
            Stream::Engine(stream) => stream.poll_write(cx, bytes),
            Stream::Lost => Poll::Ready(Err(io::ErrorKind::NotConnected.into())),
        })?;
        let now = Instant::now();
        if now - std::mem::replace(&mut self.written_at, now) > LULL {
            #[cfg(target_os = "linux")]
            self.raw()?.set_tcp_quickack(false)?;
        }
        Poll::Ready(Ok(written))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(self.raw()?.shutdown(std::net::Shutdown::Write))
    }
}
