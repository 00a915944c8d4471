//! The connections that one reactor reads: those that it has accepted, and those to other nodes once they have answered.
//!
//! Invariant: no connection can take more than its turn of the loop's time, or an unbounded share of its memory.
//!
//! Pulse connections are served first in every round, then other nodes, then clients in turn until the round's time is
//! up. A client that does not read its replies is not read from. If the buffers together pass their budget, the
//! connections that hold the most are closed.

mod connection;
mod connection_limits;
mod greeting;
mod old_clients;
mod pairs;
mod peer_links;
mod sealed_messages;

use crate::clock::Clock;
use crate::frames::invalid;
use crate::intake::Intake;
use crate::link::Link;
use crate::mailbox::Letter;
use crate::shared::Shared;
use crate::stopwatch::Stopwatch;
use connection::{Class, Kind};
use greeting::{Greeter, Seat};
use leasehold_net::rustls;
use leasehold_node::Node;
use leasehold_proto::wire::STALL;
use leasehold_proto::{Format, Notice, Reply, Response};
use leasehold_service::limited;
use mio::event::Event;
use mio::net::{TcpListener, TcpStream};
use mio::{Registry, Token};
use rustc_hash::FxHashMap;
use socket2::{SockRef, TcpKeepalive};
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

pub use connection::Connection;
pub use connection_limits::ConnectionLimits;
pub use old_clients::OldClients;

/// Accepted connections have the tokens from this one up, each used once. A token modulo the number of reactors
/// is the reactor that has the connection.
const FIRST_TOKEN: u64 = 16;

const HELLO_MICROS: u64 = 10_000_000;
/// How long each class of connections may be served in one round.
const ROUND_MICROS: u64 = 2_000;
/// How long one connection may be served before the next in line.
const TURN_MICROS: u64 = 500;
const READ_BYTES: usize = 256 << 10;
/// A client is not read from while this much waits to be sent to it.
const PAUSE_BYTES: usize = 4 << 20;
/// Past this, its reads are refused instead of answered.
const REFUSE_BYTES: usize = 32 << 20;
const CLOSE_BYTES: usize = 96 << 20;

pub struct Callers {
    shared: Arc<Shared>,
    registry: Registry,
    /// This reactor's share of the memory for clients' buffers.
    buffer_bytes: usize,
    clock: Clock,
    connections: FxHashMap<u64, Connection>,
    next_id: u64,
    /// For each class, the connections that may have input.
    ready: [VecDeque<u64>; 6],
    /// More calls may have come back from the read-ahead than the last round served.
    is_resuming: bool,
    dirty: Vec<u64>,
    buffered: usize,
    /// For each class, its turns and the sum of their waits.
    waits: [(u64, u64); 6],
    scratch: Vec<u8>,
    /// For reactors, this one too. Its reactor posts them at the end of the round.
    pub letters: Vec<(usize, Letter)>,
    stopwatch: Stopwatch,
    pairs: pairs::Pairs,
}

impl Callers {
    pub fn new(reactor: usize, shared: Arc<Shared>, registry: Registry) -> Callers {
        let reactors = shared.settings.reactors;
        Callers {
            registry,
            buffer_bytes: (shared.settings.buffer_bytes / reactors).max(CLOSE_BYTES),
            clock: shared.clock,
            connections: FxHashMap::default(),
            next_id: FIRST_TOKEN * reactors as u64 + reactor as u64,
            ready: Default::default(),
            is_resuming: false,
            dirty: Vec::new(),
            buffered: 0,
            waits: Default::default(),
            scratch: vec![0; READ_BYTES],
            letters: Vec::new(),
            stopwatch: Stopwatch::new(shared.histograms.clone()),
            pairs: Default::default(),
            shared,
        }
    }

    pub fn count(&self) -> usize {
        self.connections.len()
    }

    pub fn buffered(&self) -> usize {
        self.buffered
    }

    /// Whether another round is due without waiting for a socket.
    pub fn has_work(&self) -> bool {
        self.is_resuming || !self.letters.is_empty() || self.ready.iter().any(|queue| !queue.is_empty())
    }

    /// For a call that another reactor has read.
    pub fn note_wait(&mut self, micros: u64) {
        let (turns, total) = &mut self.waits[Class::Client as usize];
        (*turns, *total) = (*turns + 1, *total + micros);
    }

    /// How long the work that was served since this was last asked had waited, on average over the turns. Peers count
    /// too, since they relay calls.
    pub fn take_wait(&mut self) -> u64 {
        let waits = std::mem::take(&mut self.waits);
        let mean = |class: Class| waits[class as usize].1 / waits[class as usize].0.max(1);
        mean(Class::Client).max(mean(Class::Peer))
    }

    /// Takes in some new connections, and says whether more may wait.
    pub fn accept(&mut self, listener: &TcpListener) -> bool {
        for _ in 0..64 {
            let admitted = match listener.accept() {
                Ok((socket, from)) => self.admit(socket, from),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return false,
                Err(error) => {
                    limited!(warn, %error, "cannot accept a connection");
                    return false;
                }
            };
            match admitted {
                Ok(None) => {}
                Ok(Some(oldest)) => {
                    self.close(
                        oldest,
                        &invalid("it has not said hello, and the node has no free connection".to_owned()),
                    );
                    // The others get a round in which to say theirs.
                    break;
                }
                Err(error) => limited!(warn, %error, "refused a connection"),
            }
        }
        true
    }

    pub fn note(&mut self, event: &Event, now: u64) {
        let id = event.token().0 as u64;
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if !connection.link.readable() {
            connection.readable_since = now;
        }
        connection.link.note(event);
        if connection.link.readable() && !connection.paused {
            connection.mark_ready(id, &mut self.ready);
        }
        connection.mark_dirty(id, &mut self.dirty);
    }

    /// Gives the node this round's input.
    pub fn serve(&mut self, intake: &mut Intake) {
        let deadline = self.clock.now() + ROUND_MICROS;
        self.is_resuming = false;
        while !self.is_resuming && intake.resume(self.clock.now()) {
            self.is_resuming = self.clock.now() > deadline;
        }
        for class in 0..self.ready.len() {
            // Calls that have been read ahead came first.
            if self.ready[class].is_empty() || self.is_resuming && class == Class::Client as usize {
                continue;
            }
            let deadline = self.clock.now() + ROUND_MICROS;
            while let Some(id) = self.ready[class].pop_front() {
                if let Err(error) = self.turn(id, intake) {
                    self.close(id, &error);
                }
                if self.clock.now() > deadline {
                    break;
                }
            }
        }
    }

    pub fn notify(&mut self, id: u64, now: u64, node: &Node, mut notice: Notice) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if let Notice::Reply(Reply { id: call, issued, response, .. }) = &mut notice {
            self.stopwatch.stop(id, *call, response, now);
            connection.issued = connection.issued.max(*issued);
            *issued = connection.link.sealed(*issued);
            if let Response::Status(status) = response {
                status.commit_latency = self.stopwatch.commit_latency();
                status.old_clients = self.shared.old_clients.list(now);
            }
            connection.link.access().redact(response);
            let crowded = connection.link.unsent() > REFUSE_BYTES || self.buffered > self.buffer_bytes / 2;
            if crowded
                && connection.link.unsent() > PAUSE_BYTES
                && matches!(response, Response::Values { .. } | Response::Rows { .. })
            {
                *response = Response::Overloaded;
            }
        }
        if let Some(tls) = connection.link.sealer() {
            let cluster = node.map().map_or(0, |map| map.cluster);
            sealed_messages::seal(tls, &mut self.pairs, id, cluster, connection.issued, &mut notice);
        }
        connection.link.push(&notice);
        connection.mark_dirty(id, &mut self.dirty);
        connection.recount(&mut self.buffered);
        if connection.link.unsent() > CLOSE_BYTES {
            self.close(id, &invalid("it does not read its replies".to_owned()));
        }
        self.enforce_budget();
    }

    pub fn broadcast(&mut self, notice: &Notice) {
        for (&id, connection) in &mut self.connections {
            if connection.kind == Kind::Client {
                connection.link.push(notice);
                connection.mark_dirty(id, &mut self.dirty);
            }
        }
    }

    pub fn flush(&mut self) {
        let mut dirty = std::mem::take(&mut self.dirty);
        for id in dirty.drain(..) {
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            connection.dirty = false;
            let flushed = connection.link.flush();
            connection.recount(&mut self.buffered);
            if connection.paused && !connection.is_backed_up(&self.shared.mailboxes) {
                // It has waited for itself, and not for the loop.
                let now = self.clock.now();
                (connection.paused, connection.readable_since, connection.arrived) = (false, now, now);
                connection.mark_ready(id, &mut self.ready);
            } else if connection.paused && connection.link.unsent() == 0 {
                // No event will say when the other reactor has caught up.
                connection.mark_dirty(id, &mut self.dirty);
            }
            if let Err(error) = flushed {
                self.close(id, &error);
            }
        }
        dirty.append(&mut self.dirty);
        self.dirty = dirty;
        self.enforce_budget();
    }

    /// Gives back memory, and closes the connections that never said hello, or whose certificate or build is no longer accepted.
    /// Fails once the connections' numbers are running out.
    pub fn sweep(&mut self, now: u64, format: Format) -> io::Result<()> {
        if self.next_id > u64::from(u32::MAX - (1 << 24)) {
            return Err(io::Error::other("the node has used up its connection numbers, and must restart"));
        }
        let mut unwanted = Vec::new();
        for (&id, connection) in &mut self.connections {
            match (connection.kind, std::mem::take(&mut connection.heard)) {
                // Acknowledgements wait for data to ride on.
                (Kind::Peer(_), true) => connection.link.acknowledge_lazily(),
                (Kind::Stranger { since }, _) if now > since + HELLO_MICROS => {
                    unwanted.push((id, invalid("it never said hello".to_owned())));
                }
                _ => {}
            }
            unwanted.extend(
                connection.link.check_trust().and(connection.link.check_format(format)).err().map(|error| (id, error)),
            );
            connection.link.shrink();
            connection.recount(&mut self.buffered);
        }
        unwanted.into_iter().for_each(|(id, error)| self.close(id, &error));
        self.stopwatch.sweep(now, |id| self.connections.contains_key(&id));
        self.shared.old_clients.sweep(now);
        Ok(())
    }

    /// Takes over a connection that has said hello.
    pub fn adopt(&mut self, mut connection: Connection) -> u64 {
        let id = self.new_id();
        let registered = connection.link.register(&self.registry, Token(id as usize));
        connection.mark_ready(id, &mut self.ready);
        self.connections.insert(id, connection);
        if let Err(error) = registered {
            self.close(id, &error);
        }
        id
    }

    fn new_id(&mut self) -> u64 {
        self.next_id += self.shared.settings.reactors as u64;
        self.next_id
    }

    fn tell_all(&mut self, letter: impl Fn() -> Letter) {
        self.letters.extend((0..self.shared.settings.reactors).map(|to| (to, letter())));
    }

    /// Reads a stranger's hello, and sends the connection to the reactor that it asks for.
    fn greet(&mut self, id: u64, node: &Node) -> io::Result<()> {
        let connection = self.connections.get_mut(&id).expect("it is its turn");
        connection.link.fill(&mut self.scratch)?;
        let Some(Seat { kind, class, reactor, offer, hello }) =
            Greeter(&self.shared).greet(id, &mut connection.link, node)?
        else {
            if connection.link.readable() {
                connection.mark_ready(id, &mut self.ready);
            }
            connection.mark_dirty(id, &mut self.dirty);
            return Ok(());
        };
        (connection.kind, connection.class, connection.offer) = (kind, class, offer);
        connection.old_client = self.shared.old_clients.connected(connection.from.ip(), hello);
        if kind == Kind::Client {
            SockRef::from(connection.link.socket()).set_tcp_user_timeout(Some(STALL))?;
        }
        connection.link.deregister(&self.registry)?;
        let mut connection = self.connections.remove(&id).expect("it is its turn");
        self.buffered -= std::mem::take(&mut connection.counted);
        connection.dirty = false;
        self.letters.push((reactor, Letter::Connection(connection.into())));
        if let Kind::Peer(peer) = kind {
            self.tell_all(|| Letter::PeerAppeared(peer));
        }
        Ok(())
    }

    /// Returns the connection that must make way for this one.
    fn admit(&mut self, socket: TcpStream, from: SocketAddr) -> io::Result<Option<u64>> {
        let probe = Duration::from_secs(10);
        SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(probe).with_interval(probe))?;
        let tls = self.shared.settings.tls.as_ref().map(|tls| rustls::ServerConnection::new(tls.server_config()));
        let tls = tls.transpose().map_err(io::Error::other)?.map(Into::into);
        let id = self.new_id();
        let link = Link::new(socket, tls, &self.registry, Token(id as usize))?;
        self.connections.insert(id, Connection::new(link, from, self.clock.now()));
        Ok(self.shared.room().enter(id))
    }

    /// Hands the node what one connection has sent, from at most one read.
    fn turn(&mut self, id: u64, intake: &mut Intake) -> io::Result<()> {
        let Some(connection) = self.connections.get_mut(&id) else { return Ok(()) };
        connection.ready = false;
        if connection.class == Class::Stranger {
            return self.greet(id, &intake.node);
        }
        connection.paused = connection.is_backed_up(&self.shared.mailboxes);
        if connection.paused {
            connection.mark_dirty(id, &mut self.dirty);
            return Ok(());
        }
        let (start, mut filled, mut served) = (self.clock.now(), false, false);
        let mut now = start;
        let unfinished = loop {
            if connection.deliver(id, now, intake, &mut self.stopwatch, &mut self.pairs)? {
                (served, now) = (true, self.clock.now());
                if now > start + TURN_MICROS {
                    break true;
                }
            } else if filled || connection.link.fill(&mut self.scratch)? == 0 {
                break connection.link.readable();
            } else {
                (filled, connection.heard, now) = (true, true, self.clock.now());
                connection.arrived = connection.readable_since;
                // What a client has left in its socket delays only itself. A peer's is the calls of many.
                if connection.class != Class::Peer {
                    connection.readable_since = now;
                }
            }
        };
        if served {
            let (turns, total) = &mut self.waits[connection.class as usize];
            (*turns, *total) = (*turns + 1, *total + now - connection.arrived);
        }
        if unfinished {
            connection.mark_ready(id, &mut self.ready);
        }
        connection.mark_dirty(id, &mut self.dirty);
        Ok(())
    }

    fn enforce_budget(&mut self) {
        while self.buffered > self.buffer_bytes {
            let (&largest, _) = self.connections.iter().max_by_key(|(_, other)| other.counted).expect("one holds them");
            self.close(largest, &invalid("it holds the most of the node's buffers, which are full".to_owned()));
        }
    }

    fn close(&mut self, id: u64, error: &io::Error) {
        let Some(mut connection) = self.connections.remove(&id) else { return };
        self.buffered -= connection.counted;
        if let Some(client) = &connection.old_client {
            self.shared.old_clients.closed(client, error.kind(), self.clock.now());
        }
        if !connection.dialled {
            self.shared.room().leave(id, matches!(connection.kind, Kind::Peer(_)));
        }
        if error.kind() == ErrorKind::InvalidData {
            limited!(warn, from = %connection.from, %error, "closed a connection");
        }
        if connection.kind == Kind::Client {
            self.pairs.forget(id);
            self.tell_all(|| Letter::ClientClosed(id));
        } else if let (Kind::Peer(peer), Class::PeerPulse | Class::Liveness) = (connection.kind, connection.class) {
            let replaced = |other: &Connection| (other.kind, other.class) == (connection.kind, connection.class);
            if !self.connections.values().any(replaced) {
                self.tell_all(|| Letter::PeerClosed(peer));
            }
        } else {
            // Our hello, or a TLS alert, tells the other side what was wrong.
            let _ = connection.link.flush();
        }
    }
}
