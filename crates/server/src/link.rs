//! One non-blocking connection, with or without TLS, and its two buffers.

use crate::frames::{self, Limit};
use leasehold_net::{Role, rustls};
use leasehold_proto::wire::{self, Hello};
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use serde::{Serialize, de::DeserializeOwned};
use std::io::{self, ErrorKind, Read, Write};

/// Bytes that are added at one end and taken from the other.
#[derive(Default)]
struct Buffer {
    bytes: Vec<u8>,
    taken: usize,
}

impl Buffer {
    fn rest(&self) -> &[u8] {
        &self.bytes[self.taken..]
    }

    /// Drops what has been taken, once that costs no more than taking it did.
    fn compact(&mut self) {
        if self.taken >= self.rest().len() {
            self.bytes.drain(..std::mem::take(&mut self.taken));
        }
    }

    fn shrink(&mut self) {
        self.compact();
        self.bytes.shrink_to((2 * self.bytes.len()).max(4 << 10));
    }
}

pub struct Link {
    socket: TcpStream,
    tls: Option<Box<rustls::Connection>>,
    inbox: Buffer,
    outbox: Buffer,
    /// The poll reports only changes, so these remember what it last said.
    readable: bool,
    writable: bool,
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
        let (inbox, outbox) = Default::default();
        Ok(Link { socket, tls: tls.map(Box::new), inbox, outbox, readable: false, writable: false, hung_up: false })
    }

    pub fn note(&mut self, event: &Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
        self.writable |= event.is_writable();
    }

    pub fn readable(&self) -> bool {
        self.readable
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
        let count = match self.socket.read(scratch) {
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

    /// The next whole frame that has been read.
    pub fn take<T: DeserializeOwned>(&mut self, limit: Limit) -> io::Result<Option<T>> {
        let Some((message, used)) = frames::decode(self.inbox.rest(), limit)? else { return Ok(None) };
        self.inbox.taken += used;
        Ok(Some(message))
    }

    pub fn push(&mut self, message: &impl Serialize) {
        wire::encode(message, &mut self.outbox.bytes);
    }

    /// Writes all that the socket will take.
    pub fn flush(&mut self) -> io::Result<()> {
        while self.writable {
            let written = match &mut self.tls {
                None if self.outbox.rest().is_empty() => break,
                None => self.socket.write(self.outbox.rest()).map(|count| self.outbox.taken += count),
                Some(tls) => {
                    self.outbox.taken += tls.writer().write(self.outbox.rest())?;
                    if !tls.wants_write() {
                        break;
                    }
                    tls.write_tls(&mut self.socket).map(drop)
                }
            };
            match written {
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
                other => other?,
            }
        }
        self.outbox.compact();
        Ok(())
    }

    pub fn unsent(&self) -> usize {
        self.outbox.rest().len()
    }

    pub fn buffered(&self) -> usize {
        self.inbox.rest().len() + self.unsent()
    }

    /// Gives back the memory that a burst took.
    pub fn shrink(&mut self) {
        self.inbox.shrink();
        self.outbox.shrink();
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
