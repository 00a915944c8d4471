//! An application's connection.

use crate::backoff::Backoff;
use crate::group::{Groups, Members};
use crate::silence::Silence;
use leasehold_net::{Access, Credential};
use leasehold_service::audit::{self, Who};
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

/// A connection lets its streams read once it has taken in this much. The `h2` crate closes one that has about 17,000 small
/// frames waiting, and would read on for as long as the socket has any.
const TURN_BYTES: usize = 32 << 10;

/// What a connection's calls know of it.
#[derive(Clone)]
pub struct Caller {
    pub address: SocketAddr,
    pub longest: LongestLease,
    pub groups: Arc<Groups>,
    /// `None` without TLS.
    credential: Option<Arc<Credential>>,
    pub who: Option<Arc<Who>>,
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
    /// Takes effect when the connection next reads or writes.
    pub fn raise_to(&self, lease_ms: u32) {
        self.0.fetch_max(lease_ms, Relaxed);
    }
}

/// A TCP stream, with or without TLS.
pub struct Connection<T> {
    socket: T,
    caller: Caller,
    backoff: Backoff,
    silence: Silence,
    /// Since it last had to wait.
    read_bytes: usize,
    _place: OwnedSemaphorePermit,
}

impl<T: AsRawFd + Unpin> Connection<T> {
    pub fn new(
        socket: T,
        address: SocketAddr,
        credential: Option<Arc<Credential>>,
        members: Arc<Members>,
        silence: Silence,
        place: OwnedSemaphorePermit,
    ) -> Self {
        let access = credential.as_ref().map_or(Access::all(), |credential| &credential.access);
        let groups = Arc::new(Groups::new(members, access.clone()));
        let who = credential.as_ref().map(|credential| Who::certified(credential, address, ""));
        Connection {
            socket,
            caller: Caller { address, longest: LongestLease::default(), groups, credential, who },
            backoff: Backoff::default(),
            silence,
            read_bytes: 0,
            _place: place,
        }
    }

    fn tuned(&mut self, cx: &mut Context<'_>) -> io::Result<Pin<&mut T>> {
        let lease_ms = self.caller.longest.0.load(Relaxed);
        self.backoff.tune(cx, self.socket.as_raw_fd(), lease_ms);
        self.silence.check(cx, lease_ms)?;
        Ok(Pin::new(&mut self.socket))
    }
}

impl<T> Connected for Connection<T> {
    type ConnectInfo = Caller;

    fn connect_info(&self) -> Caller {
        self.caller.clone()
    }
}

impl<T: AsyncRead + AsRawFd + Unpin> AsyncRead for Connection<T> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        if self.caller.credential.as_ref().is_some_and(|credential| credential.is_withdrawn()) {
            self.caller.who.take().iter().for_each(audit::shut_out);
            return Poll::Ready(Err(io::ErrorKind::PermissionDenied.into()));
        }
        if self.read_bytes >= TURN_BYTES {
            self.read_bytes = 0;
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        let (before, polled) = (buf.filled().len(), self.tuned(cx)?.poll_read(cx, buf));
        self.read_bytes = if polled.is_ready() { self.read_bytes + buf.filled().len() - before } else { 0 };
        if polled.is_ready() {
            self.silence.end();
        }
        polled
    }
}

impl<T: AsyncWrite + AsRawFd + Unpin> AsyncWrite for Connection<T> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        self.tuned(cx)?.poll_write(cx, buf)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.tuned(cx)?.poll_write_vectored(cx, bufs)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.tuned(cx)?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
