//! One non-blocking connection, with or without TLS, and its two buffers.

use crate::buffer::{self, Buffer};
use crate::frames::{self, Limit};
use leasehold_net::{Access, Credential, Tls, rustls};
use leasehold_proto::wire::{self, Hello, Refusal};
use leasehold_proto::{Format, Issued};
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use serde::{Serialize, de::DeserializeOwned};
use std::io::{self, ErrorKind, Read, Write};
use std::sync::Arc;

pub struct Link {
    socket: TcpStream,
    tls: Option<Box<rustls::Connection>>,
    credential: Option<Arc<Credential>>,
    /// Present if the other side's certificate is limited.
    sealer: Option<Tls>,
    inbox: Buffer,
    outbox: Buffer,
    /// Frames that are still to be encrypted.
    plain: Vec<u8>,
    /// The poll reports only changes, so these remember what it last said.
    readable: bool,
    hung_up: bool,
    /// The newest format that the other side knows, once its hello has been taken.
    known_format: Option<Format>,
    /// When a message to a peer last had padding.
    pub padded_at: Option<u64>,
}

impl Link {
    pub fn new(socket: TcpStream, tls: Option<rustls::Connection>) -> io::Result<Link> {
        socket.set_nodelay(true)?;
        Ok(Link {
            socket,
            padded_at: None,
            known_format: None,
            tls: tls.map(Box::new),
            outbox: Buffer::default(),
            credential: None,
            sealer: None,
            inbox: Buffer::default(),
            plain: Vec::new(),
            readable: false,
            hung_up: false,
        })
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut self.socket)
    }

    pub fn note(&mut self, event: &Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
    }

    pub fn readable(&self) -> bool {
        self.readable
    }

    pub fn socket(&self) -> &TcpStream {
        &self.socket
    }

    /// What the other side may do, once its hello has been taken.
    pub fn access(&self) -> &Access {
        self.credential.as_ref().map_or(Access::all(), |credential| &credential.access)
    }

    pub fn credential(&self) -> Option<&Credential> {
        self.credential.as_deref()
    }

    pub fn sealer(&self) -> Option<&Tls> {
        self.sealer.as_ref()
    }

    /// As the other side is given it, and must hand it back to be believed.
    pub fn sealed(&self, issued: Issued) -> Issued {
        self.sealer.as_ref().map_or(issued, |tls| tls.seal(issued))
    }

    /// Fails once the other side's certificate is no longer accepted.
    pub fn check_trust(&self) -> io::Result<()> {
        match &self.credential {
            Some(credential) if credential.is_withdrawn() => {
                Err(frames::invalid("its certificate has been withdrawn".to_owned()))
            }
            _ => Ok(()),
        }
    }

    /// Fails once the cluster has a format that the other side does not know.
    pub fn check_format(&self, needed: Format) -> io::Result<()> {
        match self.known_format {
            Some(known) if known < needed => Err(Refusal::Format { needed, known }.into()),
            _ => Ok(()),
        }
    }

    /// Reads the socket at most once, and says how many bytes came.
    pub fn fill(&mut self, scratch: &mut [u8]) -> io::Result<usize> {
        if !self.readable {
            return Ok(0);
        }
        let count = match (&self.socket).read(scratch) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(count) => count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error),
        };
        // So nothing that is sent after a revocation is served, however late the sweep comes.
        self.check_trust()?;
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
        let _ = socket2::SockRef::from(&self.socket).set_tcp_quickack(false);
    }

    /// The first frame, if it has been read and is a hello. It stays to be taken.
    pub fn peek_hello(&self) -> Option<Hello> {
        Some(Hello::decode(self.inbox.rest()).ok()??.0)
    }

    /// The first frame, once it has been read. `tls` is what the connection was made with.
    pub fn take_hello(&mut self, tls: Option<&Tls>) -> Result<Option<Hello>, Refusal> {
        let Some((hello, used)) = Hello::decode(self.inbox.rest())? else { return Ok(None) };
        self.inbox.taken += used;
        self.known_format = Some(hello.build.format);
        if let Some((tls, connection)) = tls.zip(self.tls.as_deref()) {
            self.credential = Some(tls.credential(connection).ok_or(Refusal::Role)?);
            self.sealer = self.access().permissions.is_limited().then(|| tls.clone());
        }
        Ok(Some(hello))
    }

    /// The next whole frame that has been read, and its length.
    pub fn take<T: DeserializeOwned>(&mut self, limit: Limit) -> io::Result<Option<(T, usize)>> {
        let Some((message, used)) = frames::decode(self.inbox.rest(), limit)? else { return Ok(None) };
        self.inbox.taken += used;
        Ok(Some((message, used)))
    }

    pub fn push(&mut self, message: &impl Serialize) {
        wire::encode(message, self.frames());
    }

    pub fn push_hello(&mut self, hello: &Hello) {
        self.frames().extend(hello.frame());
    }

    fn frames(&mut self) -> &mut Vec<u8> {
        if self.tls.is_some() { &mut self.plain } else { &mut self.outbox.bytes }
    }

    fn encrypt(&mut self) -> io::Result<()> {
        let Some(tls) = &mut self.tls else { return Ok(()) };
        let mut taken = 0;
        loop {
            if taken < self.plain.len() {
                taken += tls.writer().write(&self.plain[taken..])?;
            }
            if !tls.wants_write() {
                break;
            }
            tls.write_tls(&mut self.outbox.bytes)?;
        }
        self.plain.drain(..taken);
        Ok(())
    }

    /// Writes all that the socket will take.
    pub fn flush(&mut self) -> io::Result<()> {
        self.encrypt()?;
        while !self.outbox.rest().is_empty() {
            match self.socket.write(self.outbox.rest()) {
                Ok(count) => self.outbox.taken += count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        self.outbox.compact();
        Ok(())
    }

    pub fn unsent(&self) -> usize {
        self.plain.len() + self.outbox.rest().len()
    }

    pub fn buffered(&self) -> usize {
        self.inbox.rest().len() + self.unsent()
    }

    /// Gives back the memory that a burst took.
    pub fn shrink(&mut self) {
        self.inbox.shrink();
        self.outbox.shrink();
        buffer::shrink(&mut self.plain);
    }
}

pub fn hello(node: &leasehold_node::NodeInfo, lane: wire::Lane) -> Hello {
    Hello {
        format: node.format,
        start: node.start,
        reactor: node.reactor as u8,
        ..Hello::new(node.cluster(), node.identity().map(|(_, id)| id), lane)
    }
}
