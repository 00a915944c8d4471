//! The connections that this node dials: one for each peer and lane, opened by the first message.
//!
//! Invariant: a peer that is down, slow or cut off costs a bounded buffer, and never makes the loop wait.
//!
//! Messages may be lost, so what cannot be sent soon is dropped. A dialled connection carries messages one way, and
//! brings back only a hello, and the map if this node has been removed. One that owes its hello or an acknowledgement
//! for long is replaced, because after a cut TCP can take minutes to try again by itself.

use crate::frames::Limit;
use crate::link::{Link, check_hello, hello};
use leasehold_core::node::{Node, PeerMessage};
use leasehold_net::{Routes, Tls, rustls};
use leasehold_proto::NodeId;
use leasehold_proto::wire::{Hello, Lane};
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Registry, Token};
use rustc_hash::FxHashMap;
use socket2::SockRef;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

/// Tokens from this one up are those of dialled connections.
pub const FIRST_TOKEN: usize = 1 << 32;

const REDIAL_MICROS: u64 = 20_000;
/// After a peer has answered, but wrongly, or its name has led nowhere.
const SLOW_REDIAL_MICROS: u64 = 500_000;
const SILENCE_MICROS: u64 = 1_000_000;
const MAX_UNSENT_BYTES: usize = 32 << 20;

enum State {
    Down { until: u64 },
    Resolving(Receiver<io::Result<Vec<SocketAddr>>>),
    Open { link: Box<Link>, greeted: bool, dialled_at: u64 },
}

struct Peer {
    id: NodeId,
    lane: Lane,
    state: State,
    /// What its name last stood for, less the addresses that have been tried.
    candidates: Vec<SocketAddr>,
    /// The log says that it cannot be reached.
    reported: bool,
    dirty: bool,
}

pub struct Peers {
    peers: Vec<Peer>,
    index: FxHashMap<(NodeId, Lane), usize>,
    dirty: Vec<usize>,
    routes: Routes,
    tls: Option<Tls>,
    registry: Registry,
}

impl Peers {
    pub fn new(routes: Routes, tls: Option<Tls>, registry: Registry) -> Peers {
        Peers { peers: Vec::new(), index: FxHashMap::default(), dirty: Vec::new(), routes, tls, registry }
    }

    pub fn send(&mut self, node: &Node, now: u64, lane: Lane, message: &PeerMessage) {
        let at = match self.index.get(&(message.to, lane)) {
            Some(&at) => at,
            None if node.map().is_some_and(|map| map.node(message.to).is_some()) => self.add(message.to, lane),
            None => return,
        };
        if !matches!(self.peers[at].state, State::Open { .. })
            && let Err(error) = self.dial(at, node, now)
        {
            self.peers[at].fail(now, &error);
        }
        if let State::Open { link, .. } = &mut self.peers[at].state
            && link.unsent() < MAX_UNSENT_BYTES
        {
            link.push(message);
            self.mark_dirty(at);
        }
    }

    /// The peer has just connected, so it is worth dialling at once.
    pub fn appeared(&mut self, id: NodeId) {
        for peer in self.peers.iter_mut().filter(|peer| peer.id == id) {
            if let State::Down { until } = &mut peer.state {
                *until = 0;
            }
        }
    }

    pub fn note(&mut self, event: &Event, node: &mut Node, now: u64) {
        let at = event.token().0 - FIRST_TOKEN;
        match self.peers[at].listen(event, node, now) {
            Ok(()) => self.mark_dirty(at),
            Err(error) => self.peers[at].fail(now, &error),
        }
    }

    pub fn flush(&mut self, now: u64) {
        for at in self.dirty.drain(..) {
            let peer = &mut self.peers[at];
            peer.dirty = false;
            if let State::Open { link, .. } = &mut peer.state
                && let Err(error) = link.flush()
            {
                peer.fail(now, &error);
            }
        }
    }

    /// Replaces the connections that have brought no hello.
    pub fn sweep(&mut self, now: u64) {
        for peer in &mut self.peers {
            let State::Open { link, greeted, dialled_at } = &mut peer.state else { continue };
            link.shrink();
            if !*greeted && now > *dialled_at + SILENCE_MICROS {
                peer.fail(now, &ErrorKind::TimedOut.into());
            }
        }
    }

    fn add(&mut self, id: NodeId, lane: Lane) -> usize {
        let state = State::Down { until: 0 };
        self.peers.push(Peer { id, lane, state, candidates: Vec::new(), reported: false, dirty: false });
        self.index.insert((id, lane), self.peers.len() - 1);
        self.peers.len() - 1
    }

    fn mark_dirty(&mut self, at: usize) {
        if !std::mem::replace(&mut self.peers[at].dirty, true) {
            self.dirty.push(at);
        }
    }

    fn dial(&mut self, at: usize, node: &Node, now: u64) -> io::Result<()> {
        let peer = &mut self.peers[at];
        match &peer.state {
            State::Down { until } if now >= *until => {}
            State::Resolving(answer) => match answer.try_recv() {
                Ok(found) => peer.candidates = found?.into_iter().rev().collect(),
                Err(_) => return Ok(()),
            },
            _ => return Ok(()),
        }
        let Some(info) = node.map().and_then(|map| map.node(peer.id)) else { return Ok(()) };
        let address = self.routes.resolve(&info.address);
        let Some(target) = address.parse().ok().or_else(|| peer.candidates.pop()) else {
            peer.state = State::Resolving(resolve(address.to_owned())?);
            return Ok(());
        };
        let tls = self.tls.as_ref().map(|tls| rustls::ClientConnection::new(tls.client_config(), Tls::server_name()));
        let tls = tls.transpose().map_err(io::Error::other)?.map(Into::into);
        let socket = TcpStream::connect(target)?;
        SockRef::from(&socket).set_tcp_user_timeout(Some(Duration::from_micros(SILENCE_MICROS)))?;
        let mut link = Link::new(socket, tls, &self.registry, Token(FIRST_TOKEN + at))?;
        link.push(&hello(node, peer.lane));
        peer.state = State::Open { link: Box::new(link), greeted: false, dialled_at: now };
        Ok(())
    }
}

impl Peer {
    fn listen(&mut self, event: &Event, node: &mut Node, now: u64) -> io::Result<()> {
        let State::Open { link, greeted, .. } = &mut self.state else { return Ok(()) };
        link.note(event);
        while link.fill(&mut [0; 4 << 10])? > 0 {
            if !*greeted && let Some(theirs) = link.take::<Hello>(Limit::SMALL)? {
                check_hello(&theirs, hello(node, self.lane).cluster)?;
                *greeted = true;
                if std::mem::take(&mut self.reported) {
                    tracing::info!(node = self.id, "reached a peer again");
                }
            }
            while *greeted && let Some(farewell) = link.take(Limit::PEER)? {
                node.peer(now, farewell);
            }
        }
        Ok(())
    }

    fn fail(&mut self, now: u64, error: &io::Error) {
        let worked = matches!(self.state, State::Open { greeted: true, .. });
        let wrong = error.kind() == ErrorKind::InvalidData;
        let delay = match self.state {
            State::Resolving(_) => SLOW_REDIAL_MICROS,
            _ if wrong => SLOW_REDIAL_MICROS,
            _ if worked => 0,
            _ => REDIAL_MICROS,
        };
        self.state = State::Down { until: now + delay };
        if wrong {
            crate::logging::limited!(warn, node = self.id, %error, "cannot work with a peer");
        } else if self.lane == Lane::Pulse && !worked && !std::mem::replace(&mut self.reported, true) {
            tracing::warn!(node = self.id, %error, "cannot reach a peer");
        }
    }
}

/// Looking a name up blocks, so another thread does it.
fn resolve(address: String) -> io::Result<Receiver<io::Result<Vec<SocketAddr>>>> {
    let (answer, receiver) = channel();
    std::thread::Builder::new().name("resolver".to_owned()).spawn(move || {
        let _ = answer.send(address.to_socket_addrs().map(Vec::from_iter));
    })?;
    Ok(receiver)
}
