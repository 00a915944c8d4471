//! Connections that one thread at a time reads and writes.
//!
//! Invariant: no connection can take more than its turn of the thread's time, or an unbounded share of its memory.
//!
//! Each class of connections is served in turns, until its part of the round is up. A client that does not read its replies
//! is not read from. If the buffers together pass their budget, the connections that hold the most are closed.

use super::connection::{Class, Connection, Kind};
use crate::clock::Clock;
use crate::frames::invalid;
use leasehold_proto::Format;
use leasehold_service::limited;
use mio::event::Event;
use mio::{Registry, Token};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::io::{self, ErrorKind};

/// Connections have the tokens from this one up. They must fit in 32 bits, so they start over after four billion.
pub const FIRST_TOKEN: usize = 64;

/// A connection with so much unsent is closed. No budget is smaller.
pub const CLOSE_BYTES: usize = 96 << 20;

const HELLO_MICROS: u64 = 10_000_000;
/// How long each class of connections may be served in one round.
const ROUND_MICROS: u64 = 2_000;
/// Peers get longer. None of their work can be refused, and every answer waits for some of it.
const PEERS_ROUND_MICROS: u64 = 8_000;
/// How long one connection may be served before the next in line.
const TURN_MICROS: u64 = 500;
const READ_BYTES: usize = 256 << 10;

/// What is done with the frames that have been read.
pub trait Reader {
    /// Takes the connection's next frame, if there is a whole one.
    fn take(&mut self, id: u64, connection: &mut Connection, now: u64) -> io::Result<bool>;

    /// Whether the connection should not be read from for now.
    fn holds_back(&self, _id: u64, _: &Connection) -> bool {
        false
    }
}

pub struct Connections {
    registry: Registry,
    /// For the buffers together.
    pub budget: usize,
    all: FxHashMap<u64, Connection>,
    last_id: u64,
    id_step: u64,
    /// For each class, the connections that may have input.
    ready: [VecDeque<u64>; 6],
    /// Those that have input, and have been held back.
    paused: Vec<u64>,
    dirty: Vec<u64>,
    buffered: usize,
    scratch: Vec<u8>,
    /// With the reason. Their owner takes them out.
    pub closed: Vec<(u64, Connection, ErrorKind)>,
}

impl Connections {
    /// Each connection's number, modulo `sets`, is `set`.
    pub fn new(registry: Registry, budget: usize, (set, sets): (usize, usize)) -> Connections {
        let (all, ready, paused, dirty, buffered, closed) = Default::default();
        let (last_id, id_step, scratch) = ((FIRST_TOKEN * sets + set) as u64, sets as u64, vec![0; READ_BYTES]);
        Connections { registry, budget, all, last_id, id_step, ready, paused, dirty, buffered, scratch, closed }
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn buffered(&self) -> usize {
        self.buffered
    }

    pub fn has(&self, id: u64) -> bool {
        self.all.contains_key(&id)
    }

    pub fn get(&mut self, id: u64) -> Option<&mut Connection> {
        self.all.get_mut(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &Connection)> {
        self.all.iter().map(|(&id, connection)| (id, connection))
    }

    /// Whether another round is due without waiting for a socket.
    pub fn has_work(&self) -> bool {
        self.ready.iter().any(|queue| !queue.is_empty())
    }

    pub fn insert(&mut self, mut connection: Connection) -> u64 {
        let id = self.next_id();
        let registered = connection.link.register(&self.registry, Token(id as usize));
        connection.mark_ready(id, &mut self.ready);
        connection.mark_dirty(id, &mut self.dirty);
        self.all.insert(id, connection);
        if let Err(error) = registered {
            self.close(id, &error);
        }
        id
    }

    fn next_id(&mut self) -> u64 {
        loop {
            self.last_id += self.id_step;
            if self.last_id > u32::MAX.into() {
                self.last_id = FIRST_TOKEN as u64 * self.id_step + self.last_id % self.id_step;
            }
            if !self.has(self.last_id) {
                return self.last_id;
            }
        }
    }

    /// For another thread's [`Connections::insert`]. `None` if it has closed.
    pub fn remove(&mut self, id: u64) -> Option<Connection> {
        if let Err(error) = self.all.get_mut(&id)?.link.deregister(&self.registry) {
            self.close(id, &error);
        }
        let mut connection = self.all.remove(&id)?;
        self.buffered -= std::mem::take(&mut connection.counted);
        (connection.ready, connection.dirty, connection.paused) = (false, false, false);
        Some(connection)
    }

    pub fn note(&mut self, event: &Event, now: u64) {
        let id = event.token().0 as u64;
        let Some(connection) = self.all.get_mut(&id) else { return };
        if !connection.link.readable() {
            connection.readable_since = now;
        }
        connection.link.note(event);
        if connection.link.readable() && !connection.paused {
            connection.mark_ready(id, &mut self.ready);
        }
        connection.mark_dirty(id, &mut self.dirty);
    }

    /// Gives the class its part of a round.
    ///
    /// Of strangers the latest goes first. If a crowd's handshakes took turns, each caller could give up before its own was
    /// done, and dial again, so that none ever got through.
    pub fn read(&mut self, class: Class, reader: &mut impl Reader) {
        if self.ready[class as usize].is_empty() {
            return;
        }
        let deadline = Clock.now() + if class == Class::Peer { PEERS_ROUND_MICROS } else { ROUND_MICROS };
        let next = if class == Class::Stranger { VecDeque::pop_back } else { VecDeque::pop_front };
        while let Some(id) = next(&mut self.ready[class as usize]) {
            if let Err(error) = self.turn(id, reader) {
                self.close(id, &error);
            }
            if Clock.now() > deadline {
                break;
            }
        }
    }

    /// Gives all of the class another turn, for what their reader has left.
    pub fn read_again(&mut self, class: Class) {
        let of_class = self.all.iter_mut().filter(|(_, connection)| connection.class == class);
        of_class.for_each(|(&id, connection)| connection.mark_ready(id, &mut self.ready));
    }

    /// Goes on with those that need no longer be held back.
    pub fn resume(&mut self, reader: &impl Reader) {
        self.paused.retain(|&id| {
            let Some(connection) = self.all.get_mut(&id) else { return false };
            if !reader.holds_back(id, connection) {
                // It has waited for itself, and not for the thread.
                let now = Clock.now();
                (connection.paused, connection.readable_since, connection.arrived) = (false, now, now);
                connection.mark_ready(id, &mut self.ready);
            }
            connection.paused
        });
    }

    /// Has `write` add to what the connection is sent with the next flush, unless it has closed.
    pub fn write(&mut self, id: u64, write: impl FnOnce(&mut Connection)) {
        let Some(connection) = self.all.get_mut(&id) else { return };
        write(connection);
        connection.mark_dirty(id, &mut self.dirty);
        connection.recount(&mut self.buffered);
        if connection.link.unsent() > CLOSE_BYTES {
            self.close(id, &invalid("it does not read its replies".to_owned()));
        }
        self.enforce_budget();
    }

    pub fn flush(&mut self) {
        let mut dirty = std::mem::take(&mut self.dirty);
        for id in dirty.drain(..) {
            let Some(connection) = self.all.get_mut(&id) else { continue };
            connection.dirty = false;
            let flushed = connection.link.flush();
            connection.recount(&mut self.buffered);
            if let Err(error) = flushed {
                self.close(id, &error);
            }
        }
        self.dirty = dirty;
        self.enforce_budget();
    }

    /// Gives back memory, and closes the connections that never said hello, or whose certificate or build is no longer accepted.
    pub fn sweep(&mut self, now: u64, format: Format) {
        let mut unwanted = Vec::new();
        for (&id, connection) in &mut self.all {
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
            connection.audit.sweep(now);
            connection.link.shrink();
            connection.recount(&mut self.buffered);
        }
        unwanted.into_iter().for_each(|(id, error)| self.close(id, &error));
    }

    pub fn close(&mut self, id: u64, error: &io::Error) {
        let Some(connection) = self.all.remove(&id) else { return };
        self.buffered -= connection.counted;
        if error.kind() == ErrorKind::InvalidData {
            limited!(warn, from = %connection.from, %error, "closed a connection");
        }
        connection.audit.closed(connection.from, error, connection.link.check_trust().is_err());
        self.closed.push((id, connection, error.kind()));
    }

    /// Hands the reader what one connection has sent, from at most one read.
    fn turn(&mut self, id: u64, reader: &mut impl Reader) -> io::Result<()> {
        let Some(connection) = self.all.get_mut(&id) else { return Ok(()) };
        connection.ready = false;
        if reader.holds_back(id, connection) {
            connection.paused = true;
            self.paused.push(id);
            return Ok(());
        }
        let (start, mut filled) = (Clock.now(), false);
        let mut now = start;
        let unfinished = loop {
            if reader.take(id, connection, now)? {
                now = Clock.now();
                if now > start + TURN_MICROS {
                    break true;
                }
            } else if !filled && connection.link.fill(&mut self.scratch)? > 0 {
                (filled, connection.heard, now) = (true, true, Clock.now());
                connection.arrived = connection.readable_since;
                // What a client has left in its socket delays only itself. A peer's is the calls of many.
                if connection.class != Class::Peer {
                    connection.readable_since = now;
                }
            } else {
                break connection.link.readable();
            }
        };
        if unfinished {
            connection.mark_ready(id, &mut self.ready);
        }
        connection.mark_dirty(id, &mut self.dirty);
        Ok(())
    }

    fn enforce_budget(&mut self) {
        while self.buffered > self.budget {
            let (&largest, _) = self.all.iter().max_by_key(|(_, other)| other.counted).expect("one holds them");
            self.close(largest, &invalid("it holds the most of the node's buffers, which are full".to_owned()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::Link;

    impl Reader for Vec<u64> {
        fn take(&mut self, id: u64, _: &mut Connection, _: u64) -> io::Result<bool> {
            self.push(id);
            Err(ErrorKind::Other.into())
        }
    }

    #[test]
    fn numbers_start_over_within_their_set_and_pass_over_those_that_are_in_use() {
        let (poll, listener) = (mio::Poll::new().unwrap(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let (mut all, at) =
            (Connections::new(poll.registry().try_clone().unwrap(), 0, (2, 3)), listener.local_addr().unwrap());
        let new = || Connection::new(Link::new(mio::net::TcpStream::connect(at).unwrap(), None).unwrap(), at, 0);
        let (first, last) = (all.insert(new()), u64::from(u32::MAX - 1));
        all.last_id = last - 3;
        assert_eq!([(); 3].map(|()| all.insert(new())), [last, first - 3, first + 3]);
    }

    #[test]
    fn the_latest_stranger_goes_first_and_others_take_turns() {
        let (poll, listener) = (mio::Poll::new().unwrap(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let (mut all, at) =
            (Connections::new(poll.registry().try_clone().unwrap(), 0, (0, 1)), listener.local_addr().unwrap());
        for (class, expected) in [(Class::Stranger, [2, 1, 0]), (Class::Client, [0, 1, 2])] {
            let link = || Link::new(mio::net::TcpStream::connect(at).unwrap(), None).unwrap();
            let ids = [(); 3].map(|()| all.insert(Connection { class, ..Connection::new(link(), at, 0) }));
            let mut served = Vec::new();
            while all.has_work() {
                all.read(class, &mut served);
            }
            assert_eq!(served, expected.map(|place| ids[place]));
        }
    }
}
