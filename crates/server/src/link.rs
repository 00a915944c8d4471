//! One non-blocking connection, with or without TLS, and its two buffers.

use crate::buffer::{self, Buffer};
use crate::couriers::Outlet;
use crate::frames::{self, Limit};
use leasehold_net::{Role, rustls};
use leasehold_proto::wire::{self, Hello};
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use serde::{Serialize, de::DeserializeOwned};
use std::io::{self, ErrorKind, Read, Write};
use std::sync::Arc;

pub struct Link {
    outlet: Arc<Outlet>,
    tls: Option<Box<rustls::Connection>>,
    inbox: Buffer,
    /// Frames that are still to be encrypted.
    plain: Vec<u8>,
    /// The poll reports only changes, so these remember what it last said.
    readable: bool,
    hung_up: bool,
}

impl Link {
    pub fn new(
        mut socket: TcpStream,
        tls: Option<rustls::Connection>,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Link> {
        socket.set_nodelay(true)?;
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        let (outlet, tls) = (Arc::new(Outlet::new(socket)), tls.map(Box::new));
        Ok(Link { outlet, tls, inbox: Buffer::default(), plain: Vec::new(), readable: false, hung_up: false })
    }

    pub fn note(&mut self, event: &Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
    }

    pub fn readable(&self) -> bool {
        self.readable
    }

    pub fn socket(&self) -> &TcpStream {
        &self.outlet.socket
    }

    /// Without TLS nobody can be told apart, so everybody has every role.
    pub fn role(&self) -> Option<Role> {
        self.tls.as_ref().map_or(Some(Role::Node), |tls| Role::of_peer(tls))
    }

    /// Reads the socket at most once, and says how many bytes came.
    pub fn fill(&mut self, scratch: &mut [u8]) -> io::Result<usize> {
        if !self.readable {
            return Ok(0);
        }
        let count = match (&self.outlet.socket).read(scratch) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(count) => count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error),
        };
        // A short read has emptied the socket, which saves the read that would say so.
        self.readable = count == scratch.len() || (self.hung_up && count > 0);
        self.inbox.compact();
        let mut fresh = &scratch[..count];
        let Some(tls) = &mut self.tls else {
            self.inbox.bytes.extend_from_slice(fresh);
            return Ok(count);
        };
        while !fresh.is_empty() && tls.read_tls(&mut fresh)? > 0 {
            let state = tls.process_new_packets().map_err(|error| frames::invalid(format!("TLS: {error}")))?;
            let start = self.inbox.bytes.len();
            self.inbox.bytes.resize(start + state.plaintext_bytes_to_read(), 0);
            tls.reader().read_exact(&mut self.inbox.bytes[start..])?;
        }
        Ok(count)
    }

    /// Has TCP acknowledge every second segment instead of each. That lasts until the connection is idle for a moment.
    pub fn acknowledge_lazily(&self) {
        // A broken connection shows when it is read.
        let _ = socket2::SockRef::from(&self.outlet.socket).set_tcp_quickack(false);
    }

    /// The next whole frame that has been read.
    pub fn take<T: DeserializeOwned>(&mut self, limit: Limit) -> io::Result<Option<T>> {
        let Some((message, used)) = frames::decode(self.inbox.rest(), limit)? else { return Ok(None) };
        self.inbox.taken += used;
        Ok(Some(message))
    }

    pub fn push(&mut self, message: &impl Serialize) {
        match self.tls {
            Some(_) => wire::encode(message, &mut self.plain),
            None => self.outlet.queue(|queued| wire::encode(message, queued)),
        }
    }

    /// The outlet, with all that has been pushed and can be sent.
    pub fn seal(&mut self) -> io::Result<&Arc<Outlet>> {
        let Some(tls) = &mut self.tls else { return Ok(&self.outlet) };
        let mut taken = 0;
        loop {
            if taken < self.plain.len() {
                taken += tls.writer().write(&self.plain[taken..])?;
            }
            if !tls.wants_write() {
                break;
            }
            self.outlet.queue(|queued| tls.write_tls(queued))?;
        }
        self.plain.drain(..taken);
        Ok(&self.outlet)
    }

    /// Writes all that the socket will take.
    pub fn flush(&mut self) -> io::Result<()> {
        self.seal()?.send()
    }

    pub fn unsent(&self) -> usize {
        self.plain.len() + self.outlet.unsent()
    }

    pub fn buffered(&self) -> usize {
        self.inbox.rest().len() + self.unsent()
    }

    /// Gives back the memory that a burst took.
    pub fn shrink(&mut self) {
        self.inbox.shrink();
        self.outlet.shrink();
        buffer::shrink(&mut self.plain);
    }
}

/// Whether the two sides of a connection can work together. A side that is in no cluster yet suits any.
pub fn check_hello(theirs: &Hello, cluster: u64) -> io::Result<()> {
    Err(frames::invalid(if theirs.magic != wire::MAGIC {
        "it does not speak Leasehold's protocol".to_owned()
    } else if theirs.version != wire::VERSION {
        format!("it speaks version {} of the protocol, and this node version {}", theirs.version, wire::VERSION)
    } else if theirs.cluster != 0 && cluster != 0 && theirs.cluster != cluster {
        format!("it belongs to cluster {:016x}, and this node to {cluster:016x}", theirs.cluster)
    } else {
        return Ok(());
    }))
}

pub fn hello(node: &leasehold_core::node::Node, lane: wire::Lane) -> Hello {
    let (cluster, id) = node.identity().unzip();
    Hello::new(cluster.unwrap_or(0), id, lane)
}
