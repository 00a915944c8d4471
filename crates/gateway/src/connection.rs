//! An application's connection, tuned to recover soon after a cut that loses packets.
//!
//! Invariant: TCP gives up no connection sooner than the longest lease that it has carried.
//!
//! TCP doubles its wait after each lost retransmission, so a ping could wait as long again as the cut lasted, and a
//! lease would survive only half its length. Linux can cap that wait since 6.15. But it gives up after 15 tries, which
//! then come sooner. A user timeout lifts that limit for retransmissions, and not for the probes that it sends while
//! the peer's window is closed or the route is gone. So the cap grows with the lease.

use crate::group::{Groups, Members};
use leasehold_net::{Access, Credential};
use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::{Context, Poll};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::OwnedSemaphorePermit;
use tonic::transport::server::Connected;

/// What a connection's calls know of it.
#[derive(Clone)]
pub struct Caller {
    pub address: SocketAddr,
    pub longest: LongestLease,
    pub groups: Arc<Groups>,
    /// `None` without TLS.
    credential: Option<Arc<Credential>>,
}

impl Caller {
    pub fn of<T>(request: &tonic::Request<T>) -> &Caller {
        request.extensions().get().expect("every request comes on a `Connection`")
    }

    pub fn access(&self) -> &Access {
        self.credential.as_ref().map_or(Access::all(), |credential| &credential.access)
    }
}

/// In milliseconds, shared by a connection and its streams.
#[derive(Clone, Default)]
pub struct LongestLease(Arc<AtomicU32>);

impl LongestLease {
    /// Takes effect when the connection next writes.
    pub fn raise_to(&self, lease_ms: u32) {
        self.0.fetch_max(lease_ms, Relaxed);
    }
}

/// A TCP stream, with or without TLS.
pub struct Connection<T> {
    socket: T,
    caller: Caller,
    tuned_for: u32,
    _place: OwnedSemaphorePermit,
}

impl<T: AsRawFd + Unpin> Connection<T> {
    pub fn new(
        socket: T,
        address: SocketAddr,
        credential: Option<Arc<Credential>>,
        members: Arc<Members>,
        place: OwnedSemaphorePermit,
    ) -> Self {
        let access = credential.as_ref().map_or(Access::all(), |credential| &credential.access);
        let groups = Arc::new(Groups::new(members, access.clone()));
        Connection {
            socket,
            caller: Caller { address, longest: LongestLease::default(), groups, credential },
            tuned_for: 0,
            _place: place,
        }
    }

    fn tuned(&mut self) -> Pin<&mut T> {
        let lease_ms = self.caller.longest.0.load(Relaxed);
        if lease_ms != self.tuned_for {
            self.tuned_for = lease_ms;
            // Without it the connection works, and only recovers later.
            _ = cap_backoff(&self.socket, lease_ms);
        }
        Pin::new(&mut self.socket)
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn cap_backoff(socket: &impl AsRawFd, lease_ms: u32) -> io::Result<()> {
    const TCP_RTO_MAX_MS: libc::c_int = 44;
    let set = |option, value: u32| {
        let size = size_of_val(&value) as libc::socklen_t;
        // SAFETY: the socket is open, and the pointer and the size are those of `value`.
        match unsafe {
            libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, option, (&raw const value).cast(), size)
        } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    };
    set(libc::TCP_USER_TIMEOUT, leasehold::limits::MAX_LEASE_MS)?;
    // Fifteen probes then outlast the lease, though the first ones come sooner. Linux takes no cap below a second.
    set(TCP_RTO_MAX_MS, (lease_ms / 8).max(1_000))
}

#[cfg(not(target_os = "linux"))]
fn cap_backoff(_: &impl AsRawFd, _: u32) -> io::Result<()> {
    Ok(())
}

impl<T> Connected for Connection<T> {
    type ConnectInfo = Caller;

    fn connect_info(&self) -> Caller {
        self.caller.clone()
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for Connection<T> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        if self.caller.credential.as_ref().is_some_and(|credential| credential.is_withdrawn()) {
            return Poll::Ready(Err(io::ErrorKind::PermissionDenied.into()));
        }
        Pin::new(&mut self.socket).poll_read(cx, buf)
    }
}

impl<T: AsyncWrite + AsRawFd + Unpin> AsyncWrite for Connection<T> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        self.tuned().poll_write(cx, buf)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.tuned().poll_write_vectored(cx, bufs)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
