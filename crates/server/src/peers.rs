//! The connections that this node writes to its peers: one for each peer and lane, dialled for the first message.
//!
//! Invariant: a peer that is down, slow or cut off costs a bounded buffer, and never makes the loop wait.
//!
//! Messages may be lost, so what cannot be sent soon is dropped. A few wait while a name is looked up. A connection
//! that owes its hello or an acknowledgement for long is replaced, because after a cut TCP can take minutes to try again
//! by itself. Once it has answered, [`PeerLinks`] reads it.
//!
//! In a large cluster hundreds of nodes may dial one at once. If each gave up after a second, that one would only ever accept
//! connections that are already dead. So [`patience`] grows with the cluster, except between the replicas of a group.
//!
//! Where two nodes have dialled each other, the one with the higher number closes its connection and uses the other's, so
//! that TCP's acknowledgements ride on data. It dials first all the same. That shows which process has the peer's address,
//! so a stray copy of the peer is sent nothing.
//!
//! The hello names the node that is meant, and any other refuses it. The address that last worked is tried first, then
//! each that the name stands for, and then the name is looked up again. While lookups fail, [`Names`] keeps its addresses.

use crate::callers::PeerLinks;
use crate::link::{Link, hello};
use crate::liveness::Liveness;
use leasehold_net::{Names, Role, Routes, Tls, rustls};
use leasehold_node::{NodeInfo, PeerMessage};
use leasehold_proto::NodeId;
use leasehold_proto::wire::{Hello, Lane, Refusal};
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Registry, Token};
use rustc_hash::FxHashMap;
use socket2::SockRef;
use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::LazyLock;
use std::time::Duration;

/// Tokens from this one up are those of dialled connections.
pub const FIRST_TOKEN: usize = 1 << 32;

/// A peer that refuses connections is dialled this often within its [`patience`].
const REDIALS: u64 = 50;
/// After a peer has answered, but wrongly, or its name has led nowhere.
const SLOW_REDIAL_MICROS: u64 = 500_000;
/// A node waits only a little longer for a hello.
const PATIENCE_MICROS: RangeInclusive<u64> = 1_000_000..=8_000_000;
const PATIENCE_PER_NODE_MICROS: u64 = 10_000;
/// A connection that nobody has needed for this long is closed, unless it is to a fellow, which would take that
/// for this node's death.
const IDLE_MICROS: u64 = 30_000_000;
const MAX_UNSENT_BYTES: usize = 32 << 20;
/// The messages that may wait for a name to be looked up.
const MAX_WAITING: usize = 16;

/// One for all reactors and lanes, since any of them may need a peer for the first time while lookups fail.
static NAMES: LazyLock<Names> = LazyLock::new(Names::default);

enum State {
    Down {
        until: u64,
    },
    Resolving {
        name: String,
        hello: Hello,
        waiting: Vec<PeerMessage>,
    },
    Greeting {
        link: Box<Link>,
        target: SocketAddr,
        dialled_at: u64,
    },
    /// `may_share` has the peer's start, until this node has gone over to the peer's connection.
    Open {
        id: u64,
        may_share: Option<u64>,
    },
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
    /// In microseconds.
    patience: u64,
}

pub struct Peers {
    /// The node's cluster and number at the last sweep.
    own: Option<(u64, NodeId)>,
    peers: Vec<Peer>,
    index: FxHashMap<(NodeId, Lane), usize>,
    dirty: Vec<usize>,
    routes: Routes,
    names: Names,
    /// Of the last map whose names it has learnt.
    epoch: Option<u64>,
    tls: Option<Tls>,
    registry: Registry,
}

impl Peers {
    pub fn new(routes: Routes, tls: Option<Tls>, registry: Registry) -> Peers {
        let (own, peers, index, dirty, epoch) = Default::default();
        Peers { own, peers, index, dirty, routes, names: NAMES.clone(), epoch, tls, registry }
    }

    pub fn send(&mut self, node: &NodeInfo, links: &mut PeerLinks, now: u64, lane: Lane, message: &PeerMessage) {
        let Some(at) = self.reach(node, links, now, message.to, lane) else { return };
        if let Some(link) = self.peers[at].link(links).filter(|link| link.unsent() < MAX_UNSENT_BYTES) {
            let lighter = message.without_needless_padding(now, &mut link.padded_at);
            link.push(lighter.as_ref().unwrap_or(message));
        } else if let State::Resolving { waiting, .. } = &mut self.peers[at].state
            && waiting.len() < MAX_WAITING
        {
            waiting.push(message.clone());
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

    pub fn note(&mut self, event: &Event, node: &NodeInfo, links: &mut PeerLinks, now: u64) {
        let at = event.token().0 - FIRST_TOKEN;
        match self.hear_hello(at, event, node, links) {
            Ok(()) => self.mark_dirty(at),
            Err(error) => self.peers[at].fail(now, &error),
        }
    }

    fn hear_hello(&mut self, at: usize, event: &Event, node: &NodeInfo, links: &mut PeerLinks) -> io::Result<()> {
        let peer = &mut self.peers[at];
        let State::Greeting { link, .. } = &mut peer.state else { return Ok(()) };
        link.note(event);
        let theirs = loop {
            if link.fill(&mut [0; 4 << 10])? == 0 {
                return Ok(());
            } else if let Some(theirs) = link.take_hello(self.tls.as_ref())? {
                break theirs;
            }
        };
        theirs.check(&hello(node, peer.lane))?;
        if link.access().role < Role::Node {
            return Err(Refusal::Role.into());
        }
        let State::Greeting { mut link, target, .. } = std::mem::replace(&mut peer.state, State::Down { until: 0 })
        else {
            unreachable!("it was a moment ago")
        };
        link.deregister(&self.registry)?;
        peer.candidates = vec![target];
        peer.state = match peer.lane {
            Lane::Liveness => State::Set(Liveness::set(link.socket())?),
            lane => {
                let may_share = node.identity().is_some_and(|(_, own)| own > peer.id).then_some(theirs.start);
                State::Open { id: links.adopt_dialled(*link, target, peer.id, lane), may_share }
            }
        };
        if std::mem::take(&mut peer.reported) {
            tracing::info!(node = peer.id, "reached a peer again");
        }
        Ok(())
    }

    /// A peer whose name is being looked up stays dirty.
    pub fn flush(&mut self, links: &mut PeerLinks, now: u64) {
        let mut dirty = std::mem::take(&mut self.dirty);
        dirty.retain(|&at| {
            let flushed =
                self.open_if_resolved(at, now).and_then(|()| self.peers[at].link(links).map_or(Ok(()), Link::flush));
            let peer = &mut self.peers[at];
            match flushed {
                Err(_) if peer.is_greeted() => peer.close(links),
                Err(error) => peer.fail(now, &error),
                Ok(()) => {}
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

    /// Keeps the connections to fellows open, shares connections, and drops those that are idle or have brought no hello.
    pub fn sweep(&mut self, node: &NodeInfo, links: &mut PeerLinks, now: u64) {
        if self.own.is_some_and(|own| node.identity() != Some(own)) {
            // Their hellos gave a number that this node no longer has.
            self.peers.iter_mut().for_each(|peer| peer.close(links));
        }
        self.own = node.identity();
        if let Some((map, (_, own))) = node.map().zip(self.own)
            && self.epoch.replace(map.epoch) != Some(map.epoch)
        {
            self.names.learn(map.nodes.iter().filter(|it| it.id != own).map(|it| self.routes.resolve(&it.address)));
        }
        let (fellows, offers) = (fellows(node), links.offers());
        let lanes = [Lane::Work].into_iter().chain((node.reactor == 0).then_some(Lane::Liveness));
        for (id, lane) in lanes.flat_map(|lane| fellows.iter().map(move |&id| (id, lane))) {
            self.reach(node, links, now, id, lane).into_iter().for_each(|at| self.mark_dirty(at));
        }
        for peer in &mut self.peers {
            let patience = patience(node, fellows.contains(&peer.id));
            if std::mem::replace(&mut peer.patience, patience) != patience
                && peer.link(links).is_some_and(|link| limit_silence(link, patience).is_err())
            {
                peer.close(links);
            }
            match peer.state {
                State::Greeting { dialled_at, .. } if now > dialled_at + patience => {
                    peer.fail(now, &ErrorKind::TimedOut.into());
                }
                State::Set(ref mut liveness) => {
                    let Err(error) = liveness.is_intact().then_some(()).ok_or(ErrorKind::UnexpectedEof) else {
                        continue;
                    };
                    peer.fail(now, &error.into());
                }
                State::Open { id, may_share } => {
                    let offer = may_share.and_then(|start| offers.get(&(peer.id, peer.lane, start)));
                    let idle = now > peer.needed_at + IDLE_MICROS && !fellows.contains(&peer.id);
                    match (links.link(id).map(|link| link.unsent()), offer) {
                        (Some(1..), _) => {}
                        (Some(0), Some(&theirs))
                            if links.link(theirs).is_some_and(|it| limit_silence(it, patience).is_ok()) =>
                        {
                            links.let_go(id);
                            peer.state = State::Open { id: theirs, may_share: None };
                        }
                        (Some(0), _) if !idle => {}
                        _ => peer.close(links),
                    }
                }
                _ => {}
            }
        }
    }

    /// The place of the peer's connection, which is dialled if that is due.
    fn reach(&mut self, node: &NodeInfo, links: &mut PeerLinks, now: u64, id: NodeId, lane: Lane) -> Option<usize> {
        let at = match self.index.get(&(id, lane)) {
            Some(&at) => at,
            None => self.add(node.map()?.node(id)?.id, lane),
        };
        let peer = &mut self.peers[at];
        peer.needed_at = now;
        if peer.is_greeted() && peer.link(links).is_none() {
            peer.close(links);
        }
        if matches!(self.peers[at].state, State::Down { until } if now >= until)
            && let Err(error) = self.dial(at, node, now)
        {
            self.peers[at].fail(now, &error);
        }
        Some(at)
    }

    fn add(&mut self, id: NodeId, lane: Lane) -> usize {
        let (state, patience) = (State::Down { until: 0 }, *PATIENCE_MICROS.start());
        let (candidates, reported, dirty, needed_at) = Default::default();
        self.peers.push(Peer { id, lane, state, candidates, reported, dirty, needed_at, patience });
        self.index.insert((id, lane), self.peers.len() - 1);
        self.peers.len() - 1
    }

    fn mark_dirty(&mut self, at: usize) {
        if !std::mem::replace(&mut self.peers[at].dirty, true) {
            self.dirty.push(at);
        }
    }

    fn dial(&mut self, at: usize, node: &NodeInfo, now: u64) -> io::Result<()> {
        let peer = &mut self.peers[at];
        let Some(info) = node.map().and_then(|map| map.node(peer.id)) else { return Ok(()) };
        peer.patience = patience(node, fellows(node).contains(&peer.id));
        let address = self.routes.resolve(&info.address);
        let hello = Hello { callee: Some((info.id, info.address.clone())), ..hello(node, peer.lane) };
        if let Some(target) = peer.candidates.pop().or_else(|| address.parse().ok()) {
            return self.open(at, target, hello, &[], now);
        }
        self.names.look_up(address)?;
        peer.state = State::Resolving { name: address.to_owned(), hello, waiting: Vec::new() };
        Ok(())
    }

    fn open_if_resolved(&mut self, at: usize, now: u64) -> io::Result<()> {
        let peer = &mut self.peers[at];
        let State::Resolving { name, hello, waiting } = &mut peer.state else { return Ok(()) };
        let Some(found) = self.names.answer(name) else { return Ok(()) };
        peer.candidates = found?.into_iter().rev().collect();
        let target = peer.candidates.pop().ok_or(ErrorKind::AddrNotAvailable)?;
        let (hello, waiting) = (hello.clone(), std::mem::take(waiting));
        self.open(at, target, hello, &waiting, now)
    }

    fn open(&mut self, at: usize, target: SocketAddr, hello: Hello, first: &[PeerMessage], now: u64) -> io::Result<()> {
        let tls = self.tls.as_ref().map(|tls| rustls::ClientConnection::new(tls.client_config(), Tls::server_name()));
        let tls = tls.transpose().map_err(io::Error::other)?.map(Into::into);
        let socket = TcpStream::connect(target)?;
        let mut link = Link::new(socket, tls)?;
        link.register(&self.registry, Token(FIRST_TOKEN + at))?;
        limit_silence(&link, self.peers[at].patience)?;
        link.push_hello(&hello);
        first.iter().for_each(|message| link.push(message));
        self.peers[at].state = State::Greeting { link: Box::new(link), target, dialled_at: now };
        Ok(())
    }
}

impl Peer {
    fn is_greeted(&self) -> bool {
        matches!(self.state, State::Open { .. })
    }

    fn link<'a>(&'a mut self, links: &'a mut PeerLinks) -> Option<&'a mut Link> {
        match &mut self.state {
            State::Greeting { link, .. } => Some(link),
            State::Open { id, .. } => links.link(*id),
            _ => None,
        }
    }

    /// It may be dialled again at once.
    fn close(&mut self, links: &mut PeerLinks) {
        if let State::Open { id, .. } = std::mem::replace(&mut self.state, State::Down { until: 0 }) {
            links.let_go(id);
        }
    }

    fn fail(&mut self, now: u64, error: &io::Error) {
        let wrong = error.kind() == ErrorKind::InvalidData;
        let delay = match self.state {
            State::Resolving { .. } => SLOW_REDIAL_MICROS,
            State::Greeting { .. } if !self.candidates.is_empty() => 0,
            _ if wrong => SLOW_REDIAL_MICROS,
            _ => self.patience / REDIALS,
        };
        self.state = State::Down { until: now + delay };
        if wrong {
            leasehold_service::limited!(warn, node = self.id, %error, "cannot work with a peer");
        } else if self.lane == Lane::Pulse && !std::mem::replace(&mut self.reported, true) {
            tracing::warn!(node = self.id, %error, "cannot reach a peer");
        }
    }
}

/// For how many microseconds a peer may owe a hello or an acknowledgement.
fn patience(node: &NodeInfo, is_fellow: bool) -> u64 {
    let nodes = node.map().filter(|_| !is_fellow).map_or(0, |map| map.nodes.len() as u64);
    (nodes * PATIENCE_PER_NODE_MICROS).clamp(*PATIENCE_MICROS.start(), *PATIENCE_MICROS.end())
}

fn limit_silence(link: &Link, micros: u64) -> io::Result<()> {
    SockRef::from(link.socket()).set_tcp_user_timeout(Some(Duration::from_micros(micros)))
}

/// The other nodes that have a replica of one of this node's groups.
fn fellows(node: &NodeInfo) -> BTreeSet<NodeId> {
    let Some((map, (_, own))) = node.map().zip(node.identity()) else { return BTreeSet::new() };
    let shared = map.groups().map(|group| map.replicas(group)).filter(|replicas| replicas.contains(&own));
    shared.flatten().copied().filter(|&id| id != own).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shared::{Settings, Shared};
    use leasehold_node::{Config, Node, Outputs, Tuning};
    use leasehold_proto::{Call, ClusterMap, Command, Founding, META, Request, wire};
    use leasehold_store::{DataFolder, Options};
    use std::io::Read;

    /// The first node of a new cluster of so many, which has just dialled another.
    struct Dialling {
        node: NodeInfo,
        peers: Peers,
        links: PeerLinks,
        listener: std::net::TcpListener,
        sent: Vec<u8>,
        _dir: tempfile::TempDir,
    }

    /// `to` listens, and the others do not.
    fn dialling(nodes: NodeId, to: NodeId) -> Dialling {
        let (dir, listener) = (tempfile::tempdir().unwrap(), std::net::TcpListener::bind("localhost:0").unwrap());
        let options = Options { markers: dir.path().into(), ..Options::default() };
        let disk = DataFolder::open(&dir.path().join("data"), options, drop).unwrap();
        let config = Config {
            address: "own:1".into(),
            zone: String::new(),
            cluster: Default::default(),
            seed: 1,
            reactors: 1,
            tuning: Tuning::default(),
        };
        let mut node = Node::start(config, Box::new(disk), 0).unwrap().remove(0);
        let listening = format!("localhost:{}", listener.local_addr().unwrap().port());
        let address = |id| if id == to { listening.clone() } else { format!("127.1.{}.{}:0", id / 256, id % 256) };
        let map =
            ClusterMap::new(1, (1..=nodes).map(|id| (address(id), String::new())).collect(), 1, 3, 60_000).unwrap();
        let init = Command::Init(Founding { map, starts: vec![node.status().start] });
        node.call(0, 1, Call::new(1, META, Request::Command(init.into())));
        let mut outputs = Outputs::default();
        node.poll(0, &mut outputs);
        let node = node.info();
        let (lane, message) = outputs.peers.iter().find(|(_, message)| message.to == to).unwrap();
        let mut sent = Hello { callee: Some((to, listening)), ..hello(&node, *lane) }.frame();
        wire::encode(message, &mut sent);

        let poll = mio::Poll::new().unwrap();
        let mut peers = Peers::new(Routes::default(), None, poll.registry().try_clone().unwrap());
        let mut links =
            PeerLinks::new(Shared::new(Settings::for_tests()).unwrap().0, poll.registry().try_clone().unwrap());
        peers.send(&node, &mut links, 0, *lane, message);
        while !peers.dirty.is_empty() {
            peers.flush(&mut links, 0);
        }
        Dialling { node, peers, links, listener, sent, _dir: dir }
    }

    #[test]
    fn the_message_that_starts_a_lookup_is_delivered() {
        let it = dialling(3, 2);
        assert!(matches!(it.peers.peers[0].state, State::Greeting { .. }));
        drop(it.peers);
        let mut received = Vec::new();
        it.listener.accept().unwrap().0.read_to_end(&mut received).unwrap();
        assert_eq!(received, it.sent);
    }

    #[test]
    fn a_peer_is_dialled_again_and_again_while_its_name_cannot_be_looked_up() {
        let mut it = dialling(3, 2);
        let (address, is_first) = (it.listener.local_addr().unwrap(), std::sync::atomic::AtomicBool::new(true));
        it.peers.names =
            Names::with_resolver(move |_| match is_first.swap(false, std::sync::atomic::Ordering::Relaxed) {
                true => Ok(vec![address]),
                false => Err(io::Error::other("no answer")),
            });
        for now in (1..=5).map(|second| second * 1_000_000) {
            it.peers.peers[0].fail(now, &ErrorKind::TimedOut.into());
            it.peers.peers[0].candidates.clear();
            let at = it.peers.reach(&it.node, &mut it.links, now + SLOW_REDIAL_MICROS, 2, it.peers.peers[0].lane);
            it.peers.mark_dirty(at.unwrap());
            while !it.peers.dirty.is_empty() {
                it.peers.flush(&mut it.links, now);
            }
            assert!(matches!(it.peers.peers[0].state, State::Greeting { target, .. } if target == address));
        }
    }

    #[test]
    fn a_hello_is_awaited_for_longer_in_a_large_cluster_unless_it_is_a_fellows() {
        let seconds = [(9, 9), (600, 2), (600, 600)].map(|(nodes, to)| {
            let mut it = dialling(nodes, to);
            (0..20).find(|second| {
                it.peers.sweep(&it.node, &mut it.links, second * 1_000_000 + 1);
                !matches!(it.peers.peers[0].state, State::Greeting { .. })
            })
        });
        assert_eq!(seconds, [1, 1, 6].map(Some));
    }
}
