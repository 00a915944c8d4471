//! The connections that this node dials: one for each peer and lane, opened by the first message.
//!
//! Invariant: a peer that is down, slow or cut off costs a bounded buffer, and never makes the loop wait.
//!
//! Messages may be lost, so what cannot be sent soon is dropped. A few wait while a name is looked up. A dialled
//! connection carries messages one way, and brings back only a hello, and the map if this node has been removed. One
//! that owes its hello or an acknowledgement for long is replaced, because after a cut TCP can take minutes to try again
//! by itself.
//!
//! The hello names the node that is meant, and any other refuses it. The address that last worked is tried first, then
//! each that the name stands for, and then the name is looked up again.

use crate::frames::Limit;
use crate::link::{Link, hello};
use crate::liveness::Liveness;
use leasehold_core::node::{Node, PeerMessage};
use leasehold_net::{Routes, Tls, rustls};
use leasehold_proto::NodeId;
use leasehold_proto::wire::{Hello, Lane};
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Registry, Token};
use rustc_hash::FxHashMap;
use socket2::SockRef;
use std::collections::BTreeSet;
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
/// A connection that nobody has needed for this long is closed, unless it is to a fellow, which would take that
/// for this node's death.
const IDLE_MICROS: u64 = 30_000_000;
const MAX_UNSENT_BYTES: usize = 32 << 20;
/// The messages that may wait for a name to be looked up.
const MAX_WAITING: usize = 16;

enum State {
    Down { until: u64 },
    Resolving { answer: Receiver<io::Result<Vec<SocketAddr>>>, hello: Hello, waiting: Vec<PeerMessage> },
    Open { link: Box<Link>, target: SocketAddr, greeted: bool, dialled_at: u64 },
    Set(Liveness),
}

struct Peer {
    id: NodeId,
    lane: Lane,
    state: State,
    /// The addresses to try before its name is looked up again, last first.
    candidates: Vec<SocketAddr>,
    /// The log says that it cannot be reached.
    reported: bool,
    dirty: bool,
    needed_at: u64,
}

pub struct Peers {
    /// The node's cluster and number at the last sweep.
    own: Option<(u64, NodeId)>,
    peers: Vec<Peer>,
    index: FxHashMap<(NodeId, Lane), usize>,
    dirty: Vec<usize>,
    routes: Routes,
    tls: Option<Tls>,
    registry: Registry,
}

impl Peers {
    pub fn new(routes: Routes, tls: Option<Tls>, registry: Registry) -> Peers {
        Peers { own: None, peers: Vec::new(), index: FxHashMap::default(), dirty: Vec::new(), routes, tls, registry }
    }

    pub fn send(&mut self, node: &Node, now: u64, lane: Lane, message: &PeerMessage) {
        let Some(at) = self.reach(node, now, message.to, lane) else { return };
        match &mut self.peers[at].state {
            State::Open { link, .. } if link.unsent() < MAX_UNSENT_BYTES => link.push(message),
            State::Resolving { waiting, .. } if waiting.len() < MAX_WAITING => waiting.push(message.clone()),
            _ => return,
        }
        self.mark_dirty(at);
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
        match self.peers[at].listen(event, node, self.tls.as_ref(), now) {
            Ok(()) => self.mark_dirty(at),
            Err(error) => self.peers[at].fail(now, &error),
        }
    }

    /// A peer whose name is being looked up stays dirty.
    pub fn flush(&mut self, now: u64) {
        let mut dirty = std::mem::take(&mut self.dirty);
        dirty.retain(|&at| {
            let flushed = self.open_if_resolved(at, now).and_then(|()| match &mut self.peers[at].state {
                State::Open { link, .. } => link.flush(),
                _ => Ok(()),
            });
            let peer = &mut self.peers[at];
            if let Err(error) = flushed {
                peer.fail(now, &error);
            }
            peer.dirty = matches!(peer.state, State::Resolving { .. });
            peer.dirty
        });
        self.dirty = dirty;
    }

    /// The peers that have answered on both lanes that replication needs.
    pub fn reached(&self) -> Vec<NodeId> {
        let works = |id, lane| self.index.get(&(id, lane)).is_some_and(|&at| self.peers[at].is_greeted());
        self.index
            .keys()
            .filter(|&&(id, lane)| lane == Lane::Work && works(id, lane) && works(id, Lane::Pulse))
            .map(|&(id, _)| id)
            .collect()
    }

    /// Keeps the connections to fellows open, keeps their liveness connections, and drops the connections that have brought no hello.
    pub fn sweep(&mut self, node: &Node, now: u64) {
        if self.own.is_some_and(|own| node.identity() != Some(own)) {
            // Their hellos gave a number that this node no longer has.
            self.peers.iter_mut().for_each(|peer| peer.state = State::Down { until: 0 });
        }
        self.own = node.identity();
        let fellows = fellows(node);
        for &id in &fellows {
            if let Some(at) = self.reach(node, now, id, Lane::Work) {
                self.mark_dirty(at);
            }
            if node.reactor() > 0 {
                continue;
            }
            let Some(at) = self.reach(node, now, id, Lane::Liveness) else { continue };
            match self.peers[at].keep_set() {
                Ok(()) => self.mark_dirty(at),
                Err(error) => self.peers[at].fail(now, &error),
            }
        }
        for peer in &mut self.peers {
            let State::Open { link, greeted, dialled_at, .. } = &mut peer.state else { continue };
            link.shrink();
            if !*greeted && now > *dialled_at + SILENCE_MICROS {
                peer.fail(now, &ErrorKind::TimedOut.into());
            } else if let Err(error) = link.check_trust() {
                peer.fail(now, &error);
            } else if now > peer.needed_at + IDLE_MICROS && link.unsent() == 0 && !fellows.contains(&peer.id) {
                peer.state = State::Down { until: 0 };
            }
        }
    }

    /// The place of the peer's connection, which is dialled if that is due.
    fn reach(&mut self, node: &Node, now: u64, id: NodeId, lane: Lane) -> Option<usize> {
        let at = match self.index.get(&(id, lane)) {
            Some(&at) => at,
            None => self.add(node.map()?.node(id)?.id, lane),
        };
        self.peers[at].needed_at = now;
        if matches!(self.peers[at].state, State::Down { until } if now >= until)
            && let Err(error) = self.dial(at, node, now)
        {
            self.peers[at].fail(now, &error);
        }
        Some(at)
    }

    fn add(&mut self, id: NodeId, lane: Lane) -> usize {
        let state = State::Down { until: 0 };
        self.peers.push(Peer { id, lane, state, candidates: Vec::new(), reported: false, dirty: false, needed_at: 0 });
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
        let Some(info) = node.map().and_then(|map| map.node(peer.id)) else { return Ok(()) };
        let address = self.routes.resolve(&info.address);
        let hello = Hello { callee: Some((info.id, info.address.clone())), ..hello(node, peer.lane) };
        if let Some(target) = peer.candidates.pop().or_else(|| address.parse().ok()) {
            return self.open(at, target, hello, &[], now);
        }
        peer.state = State::Resolving { answer: resolve(address.to_owned())?, hello, waiting: Vec::new() };
        Ok(())
    }

    fn open_if_resolved(&mut self, at: usize, now: u64) -> io::Result<()> {
        let peer = &mut self.peers[at];
        let State::Resolving { answer, hello, waiting } = &mut peer.state else { return Ok(()) };
        let Ok(found) = answer.try_recv() else { return Ok(()) };
        peer.candidates = found?.into_iter().rev().collect();
        let target = peer.candidates.pop().ok_or(ErrorKind::AddrNotAvailable)?;
        let (hello, waiting) = (hello.clone(), std::mem::take(waiting));
        self.open(at, target, hello, &waiting, now)
    }

    fn open(&mut self, at: usize, target: SocketAddr, hello: Hello, first: &[PeerMessage], now: u64) -> io::Result<()> {
        let tls = self.tls.as_ref().map(|tls| rustls::ClientConnection::new(tls.client_config(), Tls::server_name()));
        let tls = tls.transpose().map_err(io::Error::other)?.map(Into::into);
        let socket = TcpStream::connect(target)?;
        SockRef::from(&socket).set_tcp_user_timeout(Some(Duration::from_micros(SILENCE_MICROS)))?;
        let mut link = Link::new(socket, tls, &self.registry, Token(FIRST_TOKEN + at))?;
        link.push(&hello);
        first.iter().for_each(|message| link.push(message));
        self.peers[at].state = State::Open { link: Box::new(link), target, greeted: false, dialled_at: now };
        Ok(())
    }
}

impl Peer {
    fn is_greeted(&self) -> bool {
        matches!(self.state, State::Open { greeted: true, .. })
    }

    fn listen(&mut self, event: &Event, node: &mut Node, tls: Option<&Tls>, now: u64) -> io::Result<()> {
        let State::Open { link, target, greeted, .. } = &mut self.state else { return Ok(()) };
        link.note(event);
        while link.fill(&mut [0; 4 << 10])? > 0 {
            if !*greeted && let Some(theirs) = link.take_hello(tls)? {
                theirs.check(hello(node, self.lane).cluster)?;
                (*greeted, self.candidates) = (true, vec![*target]);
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

    fn keep_set(&mut self) -> io::Result<()> {
        match &mut self.state {
            State::Open { link, greeted: true, .. } => self.state = State::Set(Liveness::set(link.socket())?),
            State::Set(liveness) => return liveness.is_intact().then_some(()).ok_or(ErrorKind::UnexpectedEof.into()),
            _ => {}
        }
        Ok(())
    }

    fn fail(&mut self, now: u64, error: &io::Error) {
        let worked = self.is_greeted();
        let wrong = error.kind() == ErrorKind::InvalidData;
        let delay = match self.state {
            State::Resolving { .. } => SLOW_REDIAL_MICROS,
            State::Open { greeted: false, .. } if !self.candidates.is_empty() => 0,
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

/// The other nodes that have a replica of one of this node's groups.
fn fellows(node: &Node) -> BTreeSet<NodeId> {
    let Some((map, (_, own))) = node.map().zip(node.identity()) else { return BTreeSet::new() };
    let shared = map.groups().map(|group| map.replicas(group)).filter(|replicas| replicas.contains(&own));
    shared.flatten().copied().filter(|&id| id != own).collect()
}

/// Looking a name up blocks, so another thread does it.
fn resolve(address: String) -> io::Result<Receiver<io::Result<Vec<SocketAddr>>>> {
    let (answer, receiver) = channel();
    std::thread::Builder::new().name("resolver".to_owned()).spawn(move || {
        let _ = answer.send(address.to_socket_addrs().map(Vec::from_iter));
    })?;
    Ok(receiver)
}

#[cfg(test)]
mod tests {
    use super::*;
    use leasehold_core::node::{Config, Outputs, Tuning};
    use leasehold_proto::{Call, ClusterMap, Command, Founding, META, Request, wire};
    use leasehold_store::{DataFolder, Options};
    use std::io::Read;

    #[test]
    fn the_message_that_starts_a_lookup_is_delivered() {
        let (dir, listener) = (tempfile::tempdir().unwrap(), std::net::TcpListener::bind("localhost:0").unwrap());
        let options = Options { markers: dir.path().into(), ..Options::default() };
        let disk = DataFolder::open(&dir.path().join("data"), options, drop).unwrap();
        let config =
            Config { address: "own:1".into(), zone: String::new(), seed: 1, reactors: 1, tuning: Tuning::default() };
        let mut node = Node::start(config, Box::new(disk), 0).unwrap().remove(0);
        let addresses = ["own:1".into(), format!("localhost:{}", listener.local_addr().unwrap().port())];
        let map = ClusterMap::new(1, addresses.map(|address| (address, String::new())).into(), 1, 1, 60_000).unwrap();
        let init = Command::Init(Founding { map, starts: vec![node.status().start, 2] });
        node.call(0, 1, Call::new(1, META, Request::Command(init.into())));
        let mut outputs = Outputs::default();
        node.poll(0, &mut outputs);
        let (lane, message) = &outputs.peers[0];
        let mut expected = Vec::new();
        let callee = Some((2, node.map().unwrap().nodes[1].address.clone()));
        wire::encode(&Hello { callee, ..hello(&node, *lane) }, &mut expected);
        wire::encode(message, &mut expected);

        let poll = mio::Poll::new().unwrap();
        let mut peers = Peers::new(Routes::default(), None, poll.registry().try_clone().unwrap());
        peers.send(&node, 0, *lane, message);
        while !peers.dirty.is_empty() {
            peers.flush(0);
        }
        assert!(matches!(peers.peers[0].state, State::Open { .. }));
        drop(peers);
        let mut received = Vec::new();
        listener.accept().unwrap().0.read_to_end(&mut received).unwrap();
        assert_eq!(received, expected);
    }
}
