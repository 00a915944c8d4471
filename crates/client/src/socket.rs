//! A TCP stream whose acknowledgements wait for a call to ride on.
//!
//! Linux delays acknowledgements only while it takes a connection for a dialogue, and stops doing so
//! whenever one has waited in vain. A coordinator of a large cluster is often that long without a call
//! for one node, and would answer most replies with a packet of their own. So a write after a lull asks
//! for the delay again.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::Instant;

/// Linux waits at least 40 ms for data to send with an acknowledgement.
const LULL: Duration = Duration::from_millis(30);

pub(crate) struct Socket {
    stream: TcpStream,
    written_at: Instant,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Socket {
        Socket { stream, written_at: Instant::now() }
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
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = std::task::ready!(Pin::new(&mut self.stream).poll_write(cx, bytes))?;
        let now = Instant::now();
        if now - std::mem::replace(&mut self.written_at, now) > LULL {
            #[cfg(target_os = "linux")]
            socket2::SockRef::from(&self.stream).set_tcp_quickack(false)?;
        }
        Poll::Ready(Ok(written))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
