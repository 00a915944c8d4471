//! One set of clients' connections. It has its own poll, so any thread can serve it.
//!
//! Invariant: it reaches the node only through the reactors' mailboxes, and is reached only through its outbox. So no
//! order depends on which thread serves it, and a connection's close comes after its last call.
//!
//! The first set also accepts every connection, and hands it on after its hello: a peer's to a reactor, and a client's to
//! a set.

use super::audit::Audit;
use super::calls::Calls;
use super::connection::{Class, Connection, Kind};
use super::connections::{CLOSE_BYTES, Connections};
use super::greeting::Greeter;
use crate::clock::Clock;
use crate::doorbell::poll_for;
use crate::frames::invalid;
use crate::link::Link;
use crate::mailbox::Letter;
use crate::outbox::ToClients;
use crate::shared::Shared;
use leasehold_net::{Tls, rustls};
use leasehold_service::limited;
use leasehold_store::EarlyLookups;
use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};
use socket2::{SockRef, TcpKeepalive};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

const LISTENER: Token = Token(0);
const SWEEP_MICROS: u64 = 200_000;
const EVENTS: usize = 1024;

pub struct Clients {
    number: usize,
    shared: Arc<Shared>,
    poll: Poll,
    events: Events,
    /// The last poll filled them.
    has_more_events: bool,
    listener: Option<TcpListener>,
    is_accepting: bool,
    connections: Connections,
    calls: Calls,
    outgoing: Vec<ToClients>,
    next_sweep: u64,
}

impl Clients {
    pub fn new(
        number: usize,
        shared: Arc<Shared>,
        mut listener: Option<TcpListener>,
        calls: Calls,
    ) -> io::Result<Self> {
        let poll = Poll::new()?;
        if let Some(listener) = &mut listener {
            poll.registry().register(listener, LISTENER, Interest::READABLE)?;
        }
        Ok(Clients {
            number,
            events: Events::with_capacity(EVENTS),
            has_more_events: false,
            listener,
            is_accepting: false,
            connections: Connections::new(poll.registry().try_clone()?, CLOSE_BYTES, (number, shared.outboxes.len())),
            calls,
            outgoing: Vec::new(),
            next_sweep: 0,
            poll,
            shared,
        })
    }

    /// The node has [started](crate::start), so the callers that have waited get their hellos.
    pub fn open(&mut self, lookups: EarlyLookups) {
        self.calls.lookups = Some(lookups);
        self.greet_again();
    }

    /// The node knows more of itself, so some hellos need wait no longer.
    pub fn greet_again(&mut self) {
        self.connections.read_again(Class::Stranger);
    }

    /// It becomes readable when one of the sockets has news.
    pub fn descriptor(&self) -> RawFd {
        self.poll.as_raw_fd()
    }

    /// Whether another round is due without waiting for a socket.
    pub fn has_work(&self) -> bool {
        self.has_more_events || self.is_accepting || self.connections.has_work()
    }

    /// Hands the reactors a round's calls. Returns whether any socket had input.
    pub fn read(&mut self, has_news: bool) -> io::Result<bool> {
        if has_news || self.has_more_events {
            poll_for(&mut self.poll, &mut self.events, Duration::ZERO)?;
            let now = Clock.now();
            for event in &self.events {
                match event.token() {
                    LISTENER => self.is_accepting = true,
                    _ => self.connections.note(event, now),
                }
            }
            self.has_more_events = self.events.iter().count() == EVENTS;
        }
        if !self.has_work() {
            return Ok(false);
        }
        self.calls.refresh_node();
        for class in [Class::ClientPulse, Class::Client] {
            self.connections.read(class, &mut self.calls);
            self.calls.post();
        }
        self.is_accepting = self.is_accepting && self.accept();
        self.greet();
        Ok(true)
    }

    /// Sends what is in its outbox, and tells the reactors who has gone. Returns whether the outbox had anything.
    pub fn write(&mut self, now: u64) -> io::Result<bool> {
        self.shared.outboxes[self.number].take(&mut self.outgoing);
        let has_outgoing = !self.outgoing.is_empty();
        if has_outgoing || now >= self.next_sweep {
            self.calls.refresh_node();
            self.connections.budget = self.budget();
        }
        let Clients { connections, calls, .. } = self;
        for outgoing in self.outgoing.drain(..) {
            match outgoing {
                ToClients::Notice(id, notice) => {
                    let is_crowded = connections.buffered() > connections.budget / 2;
                    connections.write(id, |connection| calls.notify(id, connection, now, is_crowded, notice));
                }
                ToClients::Broadcast(notice) => {
                    let clients = connections.iter().filter(|(_, it)| it.kind == Kind::Client).map(|(id, _)| id);
                    Vec::from_iter(clients)
                        .into_iter()
                        .for_each(|id| connections.write(id, |it| it.link.push(&notice)));
                }
                ToClients::Connection(connection) => _ = connections.insert(*connection),
            }
        }
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_MICROS;
            connections.sweep(now, calls.node.format);
            calls.sweep(now, |id| connections.has(id));
            self.shared.old_clients.sweep(now);
            // After a failure to accept, the listener reports nothing new for those that already wait.
            self.is_accepting = self.listener.is_some();
        }
        self.connections.flush();
        self.forget_closed(now);
        self.calls.post();
        self.connections.resume(&self.calls);
        let outbox = &self.shared.outboxes[self.number];
        outbox.connections.set(self.connections.count());
        outbox.buffered.set(self.connections.buffered());
        Ok(has_outgoing)
    }

    /// Its share of the room for buffers, and what the other sets leave of theirs.
    fn budget(&self) -> usize {
        let (outboxes, total) = (&self.shared.outboxes, self.shared.settings.buffer_bytes);
        let others = outboxes.iter().enumerate().filter(|&(number, _)| number != self.number);
        let taken = others.map(|(_, other)| other.buffered.get()).sum();
        total.saturating_sub(taken).max(total / outboxes.len())
    }

    /// Takes in some new connections, and says whether more may wait.
    fn accept(&mut self) -> bool {
        for _ in 0..64 {
            let admitted = match self.listener.as_ref().map(TcpListener::accept) {
                Some(Ok((socket, from))) => self.admit(socket, from),
                Some(Err(error)) if error.kind() != ErrorKind::WouldBlock => {
                    limited!(warn, %error, "cannot accept a connection");
                    return false;
                }
                _ => return false,
            };
            match admitted {
                Ok(None) => {}
                Ok(Some(oldest)) => {
                    let why = invalid("it has not said hello, and the node has no free connection".to_owned());
                    self.connections.close(oldest, &why);
                    // The others get a round in which to say theirs.
                    break;
                }
                Err(error) => limited!(warn, %error, "refused a connection"),
            }
        }
        self.forget_closed(Clock.now());
        true
    }

    /// Returns the connection that must make way for this one.
    fn admit(&mut self, socket: TcpStream, from: SocketAddr) -> io::Result<Option<u64>> {
        let probe = Duration::from_secs(10);
        SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(probe).with_interval(probe))?;
        let (tls, shown) = self.shared.settings.tls.as_ref().map(Tls::accept_one).unzip();
        let tls = tls.map(|tls| rustls::ServerConnection::new(tls.into())).transpose().map_err(io::Error::other)?;
        let connection = Connection::new(Link::new(socket, tls.map(Into::into))?, from, Clock.now());
        let id = self.connections.insert(Connection { audit: shown.map_or(Audit::Off, Audit::Stranger), ..connection });
        Ok(self.shared.room().enter(id))
    }

    /// Reads strangers' hellos, and hands their connections on.
    fn greet(&mut self) {
        let shared = &*self.shared;
        let mut greeter = Greeter { shared, node: &self.calls.node, seated: Vec::new() };
        self.connections.read(Class::Stranger, &mut greeter);
        for (id, reactor) in greeter.seated {
            let Some(mut connection) = self.connections.remove(id).map(Box::new) else { continue };
            if let Kind::Peer(peer) = connection.kind {
                shared.mailboxes[reactor].post(&mut vec![Letter::Connection(connection)]);
                shared.tell_all(|| Letter::PeerAppeared(peer));
                continue;
            }
            let set = shared.emptiest_set(reactor);
            connection.is_working = connection.class == Class::Client;
            shared.outboxes[set].working.fetch_add(connection.is_working.into(), Relaxed);
            shared.send(set, &mut vec![ToClients::Connection(connection)]);
        }
    }

    fn forget_closed(&mut self, now: u64) {
        for (id, mut connection, why) in self.connections.closed.drain(..) {
            self.shared.room().leave(id, connection.kind);
            self.shared.outboxes[self.number].working.fetch_sub(connection.is_working.into(), Relaxed);
            if let Some(client) = &connection.old_client {
                self.shared.old_clients.closed(client, why, now);
            }
            if connection.kind == Kind::Client {
                self.calls.closed(id);
            } else {
                // Our hello, or a TLS alert, tells the other side what was wrong.
                let _ = connection.link.flush();
            }
        }
    }
}
