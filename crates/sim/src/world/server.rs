//! Drives each [`Node`] as the server does: all the input, one poll, then the outputs and a sync.

use super::cold_rows::ColdRows;
use super::links::{Message, Packet, on_app};
use super::machine::Copies;
use super::processor::{self, Processor};
use super::reactors::Reactors;
use super::{Event, Happening, Process, World};
use crate::disk::MemoryDisk;
use crate::net::Host;
use crate::time::{MS, Micros, SECOND};
use crate::trouble::{RECOVERY, Spell, Trouble};
use leasehold_machine::rows::{Hole, Part, Space};
use leasehold_node::{Config, Node, Outputs, Tuning};
use leasehold_proto::wire::Lane;
use leasehold_proto::*;
use rand::Rng;

/// The connection of the simulator's own calls, which no fault touches.
const OWN: usize = u32::MAX as usize;

/// A node that is back cannot know how far behind it is before it has heard a beat.
const NEWS: Micros = 100 * MS;

/// How many turns of its queue a round has time for, while work costs nothing.
const TURNS: usize = 32;

pub(super) struct Server {
    pub process: Process,
    pub processor: Processor,
    pub io_thread: super::io_threads::IoThread,
    pub node: Option<Reactors>,
    pub disk: MemoryDisk,
    pub copies: Copies,
    /// What its machine remembers outside the folder.
    cluster: leasehold_node::Expected,
    /// Counts its crashes.
    pub life: u32,
    /// A machine without power refuses no connection: it says nothing.
    pub powered: bool,
    pub clients: Vec<usize>,
    cold_rows: Vec<ColdRows>,
    /// How many stalls of the log are in force.
    pub stalls: u32,
    /// How long it tells its admission control that calls wait.
    pub call_wait: Micros,
    /// How long other nodes' work lies in its sockets.
    pub peers_wait: Micros,
    pub syncing: bool,
    /// A sync that has ended, and that the node has not heard of.
    pub synced: Option<u64>,
    /// How many spells of trouble end once all its replicas are full members again.
    mending: u32,
    pub(super) mending_since: Micros,
    pub(super) is_old_until: Micros,
}

pub fn address(node: NodeId) -> String {
    format!("n{node}:7400")
}

impl World {
    pub(super) fn server(&mut self, node: NodeId) -> &mut Server {
        &mut self.servers[node as usize - 1]
    }

    pub fn nodes(&self) -> std::ops::RangeInclusive<NodeId> {
        1..=self.servers.len() as NodeId
    }

    /// `None` while it is down.
    pub fn status(&self, node: NodeId) -> Option<NodeStatus> {
        self.servers[node as usize - 1].node.as_ref().map(Reactors::status)
    }

    pub fn throttles(&self) -> bool {
        self.servers.iter().flat_map(|server| &server.node).any(Reactors::throttles)
    }

    /// The running node that leads the group in the highest term.
    pub fn leader(&self, group: GroupId) -> Option<NodeId> {
        let term = |node| {
            let replica = self.status(node)?.replicas.into_iter().find(|replica| replica.group == group)?;
            (replica.role == Role::Leader).then_some((replica.term, node))
        };
        self.nodes().filter_map(term).max().map(|(_, node)| node)
    }

    pub fn newest_map(&self) -> &ClusterMap {
        &self.history.map
    }

    pub(super) fn found(&mut self) {
        self.timeline.place(&self.map, 0);
        let nodes: Vec<_> = (0..self.setup.nodes).map(|_| self.add_machine()).collect();
        let starts = nodes.iter().filter_map(|&node| self.status(node)).map(|status| status.start).collect();
        let founding = Founding { map: (*self.map).clone(), starts };
        for node in nodes {
            self.ask(node, 0, META, Request::Command(Command::Init(founding.clone()).into()));
        }
    }

    /// From its next start it remembers no cluster.
    pub fn forget_cluster(&mut self, node: NodeId) {
        self.server(node).cluster = leasehold_node::Expected::None;
    }

    /// As `add-node` does. The machine also gets `--cluster`, in case it is down or crashes first.
    pub fn admit(&mut self, node: NodeId) {
        let cluster = self.map.name();
        self.server(node).cluster = leasehold_node::Expected::Required(cluster);
        if self.server(node).node.is_some() {
            self.ask(node, 0, META, Request::Command(Command::Admit(leasehold_proto::format::New(cluster)).into()));
        }
    }

    /// Starts an empty node that is in no cluster. Returns the number that it should get.
    pub fn add_machine(&mut self) -> NodeId {
        let server = Server {
            process: Process::new(self.boot_clock()),
            processor: Processor::default(),
            io_thread: Default::default(),
            node: None,
            disk: MemoryDisk::new(self.rng.random(), self.setup.store_lag),
            copies: Copies::default(),
            cluster: leasehold_node::Expected::None,
            life: 0,
            powered: true,
            clients: Vec::new(),
            cold_rows: Vec::new(),
            stalls: 0,
            call_wait: 0,
            peers_wait: 0,
            syncing: false,
            synced: None,
            mending: 0,
            mending_since: 0,
            is_old_until: 0,
        };
        self.servers.push(server);
        let node = self.servers.len() as NodeId;
        self.start_node(node);
        node
    }

    pub(super) fn start_node(&mut self, id: NodeId) {
        let (now, seed): (_, u64) = (self.now, self.rng.random());
        let calls_in_order = self
            .setup
            .scale
            .map_or(self.setup.tuning.calls_in_order, |scale| (processor::CALLS_IN_ORDER / scale) as usize);
        let tuning = Tuning { newest_format: self.draw_build(id), calls_in_order, ..self.setup.tuning.clone() };
        let reactors = 1 + (seed % self.setup.reactors) as usize;
        let cluster = self.server(id).cluster;
        let config = Config { address: address(id), zone: self.setup.zone(id), cluster, seed, reactors, tuning };
        let server = self.server(id);
        if server.process.suspensions > 0 {
            // Or the clock would run backwards when the suspension ends.
            server.process.clock.stand_still(server.process.suspended_at, now);
        }
        server.disk.medium().advance(now);
        server.disk.medium().stopped = None;
        let node = Node::start(config, Box::new(server.disk.clone()), server.process.clock.read(now));
        server.node = Some(Reactors::new(node.unwrap_or_else(|error| panic!("n{id} cannot start: {error}"))));
        (server.powered, server.cold_rows, server.processor) = (true, Vec::new(), Processor::default());
        server.node.as_mut().expect("it has started").each(|reactor| {
            let cold_rows = ColdRows::new(server.disk.clone(), seed ^ reactor.reactor() as u64);
            reactor.read_ahead(Box::new(cold_rows.clone()));
            server.cold_rows.push(cold_rows);
        });
        self.wake_soon(Host::Node(id));
    }

    /// Makes a call of the simulator's own.
    pub fn ask(&mut self, node: NodeId, id: u64, group: GroupId, request: Request) {
        let recoveries =
            self.servers[node as usize - 1].node.as_ref().and_then(|it| Some(it.map()?.digest())).unwrap_or_default();
        let (host, call) =
            (Host::Node(node), Call { layout: self.layout, recoveries, ..Call::new(id, group, request) });
        self.deliver(Packet { from: host, to: host, lane: Lane::Work, message: Message::Call(OWN, call) });
    }

    /// Whether the packet finds a process, and a connection to it.
    pub(super) fn accept(&mut self, node: NodeId, packet: &Packet) -> bool {
        let server = &mut self.servers[node as usize - 1];
        let (Message::Call(number @ ..OWN, _) | Message::Closed(number)) = packet.message else {
            return server.node.is_some();
        };
        let connection = &mut self.links.connections[number];
        let open = server.node.is_some() && connection.life == server.life && !connection.closed;
        if let Message::Closed(_) = packet.message {
            connection.closed = true;
            server.clients.retain(|&client| client != number);
        } else if open && !std::mem::replace(&mut connection.accepted, true) {
            server.clients.push(number);
        } else if !open && server.powered {
            self.history.misdirected.push((connection.app, self.now));
            self.hang_up(number, on_app);
        }
        open
    }

    pub(super) fn node_round(&mut self, id: NodeId) {
        let now = self.now;
        let server = &mut self.servers[id as usize - 1];
        let Some(node) = &mut server.node else { return server.process.inbox.clear() };
        if server.io_thread.stops_reactors(now) {
            return;
        }
        server.io_thread.leave_unread(&mut server.process.inbox);
        let micros = server.process.clock.read(now);
        server.disk.medium().advance(now);
        let measured = match self.setup.scale {
            Some(scale) => server.processor.begin_round(now, (scale, self.setup.crowd), &mut server.process.inbox),
            None => Some(self.sick.measure(id, now)),
        };
        if let Some((held_up, worked)) = measured {
            node.each(|reactor| reactor.held_up(held_up, worked));
        }
        if let Some((stolen, ran)) = self.sick.sample_steal(id, now) {
            node.each(|reactor| reactor.sample_steal(stolen, ran));
        }
        if let Some(sequence) = server.synced.take() {
            node.each(|reactor| reactor.synced(micros, sequence));
        }
        server.cold_rows.iter().for_each(|it| it.advance(now, self.setup.row_read));
        for packet in server.process.inbox.drain(..) {
            match packet.message {
                Message::Peer(message) => {
                    message.relayed().for_each(|(group, request)| self.history.note_request(now, group, request));
                    self.repeats.read(now, &message);
                    node.peer(micros, message);
                }
                Message::PeerClosed(peer) => node.each(|reactor| reactor.peer_closed(micros, peer)),
                Message::Call(connection, call) => {
                    self.history.note_request(now, call.group, &call.request);
                    // The operator has no connection.
                    if let (Request::Scan(_), Some(connection)) =
                        (&call.request, self.links.connections.get_mut(connection))
                    {
                        connection.scans.push(call.id);
                    }
                    node.call(micros, server.processor.wait, connection, call);
                }
                Message::Closed(connection) => node.each(|reactor| reactor.closed(micros, connection as u64)),
                Message::Notice(..) => unreachable!("only nodes send notices"),
            }
        }
        let mut outputs = Outputs::default();
        let (wait, turns) = match self.setup.scale {
            Some(_) => (server.processor.wait.max(server.processor.peers_wait), 1),
            None => (self.sick.hold_up(id), TURNS),
        };
        node.each(|reactor| {
            reactor.waited(micros, server.call_wait.max(wait));
            (0..turns).take_while(|_| reactor.serve(micros)).for_each(drop);
        });
        let deadline = node.poll(micros, &mut outputs);
        let stopped = server.disk.medium().stopped.clone();
        if let Some(why) = stopped {
            // It says nothing more.
            return assert!(self.is_shut_out(id) && why.contains("finalized"), "node {id} has stopped: {why}");
        }
        let deadline =
            server.cold_rows.iter().map(ColdRows::next_due).fold(server.process.clock.when(deadline), u64::min);
        let deadline = if server.processor.has_work() { now } else { deadline };
        self.setup.scale.into_iter().for_each(|scale| self.end_round(id, scale, &outputs));
        self.witness_writes(id);
        self.witness_deletions(id);
        self.send_outputs(id, outputs);
        self.start_sync(id);
        self.witness_originals(id);
        self.check_mended(id);
        self.note_load(id);
        // A round takes some time, so that a node that never rests cannot stop the clock.
        self.wake(Host::Node(id), deadline.max(now + 20));
    }

    /// Notes a true answer: the key is damaged on every replica but those that are away, or have only just come back.
    fn witness_damage(&mut self, shard: GroupId, key: &Option<Key>, is_scan: bool) {
        let covers = |hole: &Hole| match key {
            // A scan reads both parts, and names where it meets the hole: the start of that, or its own.
            Some(key) if is_scan && hole.part != Part::Verdicts => hole.contains(hole.part, key),
            Some(key) => hole.contains(Part::of(Space::Rows, key), key),
            None => hole.part == Part::Verdicts,
        };
        let (away, answering): (Vec<NodeId>, Vec<_>) =
            self.newest_map().replicas(shard).iter().partition(|&&node| {
                !self.timeline.never(Trouble::Node(node), self.now.saturating_sub(SECOND), self.now)
            });
        let is_damaged = |&node: &NodeId| self.medium(node).damaged_ranges().any(|(of, it)| of == shard && covers(it));
        // One that is just moving in has no rows yet.
        let has_rows = |&&node: &&NodeId| {
            self.status(node).is_none_or(|it| it.replicas.iter().any(|it| it.group == shard && it.applied > 0))
        };
        if !away.is_empty() && answering.iter().filter(has_rows).all(is_damaged) {
            self.history.last_copies.push((shard, key.clone(), self.now));
        }
    }

    fn witness_sole_sources(&mut self, id: NodeId, group: GroupId) {
        let lost =
            |node| Vec::from_iter(self.medium(node).damaged_ranges().filter(|it| it.0 == group).map(|it| it.1.clone()));
        let sole = Vec::from_iter(lost(id).into_iter().filter_map(|hole| {
            let replicas = self.newest_map().replicas(group).iter().copied();
            let mut sound = replicas.filter(|&node| !lost(node).iter().any(|it| it.overlaps(&hole)));
            Some((group, sound.next()?, self.now)).filter(|_| sound.next().is_none())
        }));
        self.history.sole_sources.extend(sole);
    }

    /// The nodes say that no log can bring this replica up to date. That counts only if the running ones' logs bear it out,
    /// and only for the ranges that are damaged elsewhere now.
    fn witness_stranded(&mut self, id: NodeId, group: GroupId) {
        let replica = |node| self.status(node)?.replicas.into_iter().find(|it| it.group == group);
        let Some(own) = replica(id).filter(|own| own.applied > 0) else { return };
        let others = Vec::from_iter(self.nodes().filter(|&node| node != id).filter_map(replica));
        let needed = others.iter().map(|it| it.first_index - 1).max().unwrap_or(0);
        if !others.iter().any(|it| it.first_index <= own.committed + 1 && it.committed >= needed) {
            for other in self.nodes().filter(|&node| node != id) {
                let damaged = Vec::from_iter(self.medium(other).damaged_ranges().map(|(of, it)| (of, id, it.clone())));
                self.history.stranded.extend(damaged.into_iter().filter(|it| it.0 == group));
            }
            // A child may have been born while the nodes still looked for that log.
            let children = Vec::from_iter(self.newest_map().children(group, 0..self.layout));
            children.into_iter().for_each(|child| self.inherit_stranded(child));
        }
    }

    fn send_outputs(&mut self, id: NodeId, outputs: Outputs) {
        let host = Host::Node(id);
        for event in outputs.events {
            self.note(format_args!("{host} # {event}"));
            match event {
                leasehold_node::Event::Joined { .. } => {
                    self.server(id).cluster = leasehold_node::Expected::Remembered(self.map.name())
                }
                leasehold_node::Event::Leading { group, .. } => {
                    self.findings.tally.count("elections");
                    self.timeline.add(Trouble::Elected(group, id), Spell { from: self.now, until: self.now });
                    self.witness_birth(if group == META { 0 } else { group + 1 });
                }
                leasehold_node::Event::Ended { reason: leasehold_proto::AbortReason::Expired, .. } => {
                    self.findings.tally.count("leases expired")
                }
                leasehold_node::Event::SteppedDown { group, why, .. } => {
                    self.findings.tally.count(why);
                    if why == "its node is slow" && self.sick.steal(id) > 0 {
                        self.findings.tally.count("transfers for steal");
                    }
                    self.timeline.add(Trouble::SteppedDown(group), Spell { from: self.now, until: self.now })
                }
                leasehold_node::Event::Replica { ref what, .. } if what.starts_with("it waits for a slow follower") => {
                    self.findings.tally.count("slow last followers replaced")
                }
                leasehold_node::Event::Damaged { group, .. } => {
                    self.findings.tally.count("replicas found damaged");
                    self.witness_sole_sources(id, group);
                    let earlier = self.history.stranded.iter().filter(|it| it.0 == group).map(|it| it.1);
                    std::collections::BTreeSet::from_iter(earlier)
                        .into_iter()
                        .for_each(|node| self.witness_stranded(node, group));
                }
                leasehold_node::Event::Replica { group, ref what } if what.contains("no replica has the log") => {
                    self.witness_stranded(id, group)
                }
                leasehold_node::Event::Replica { group, ref what }
                    if what.starts_with("sending node")
                        && self.medium(id).damaged_ranges().any(|(of, _)| of == group) =>
                {
                    self.witness_stranded(what.split(' ').nth(2).unwrap().parse().unwrap(), group);
                }
                leasehold_node::Event::Bound { group, holder, ignored } => {
                    self.timeline.bind(group, [id, holder, ignored], self.now)
                }
                leasehold_node::Event::Unbound { group, .. } => self.timeline.unbind(group, id, self.now),
                leasehold_node::Event::Superseded { group } => self.superseded(id, group),
                leasehold_node::Event::Map { .. } => {
                    let map =
                        self.servers[id as usize - 1].node.as_ref().and_then(Reactors::map).expect("it has a map");
                    if map.epoch > self.history.map.epoch {
                        self.history.map = map.clone();
                        if let Some(it) = super::zones::crowding_move(map) {
                            self.findings
                                .broken(crate::check::Promise::Durable, format!("{it:?} gives one zone a majority"));
                        }
                    }
                    let moved = self.timeline.place(map, self.now);
                    (0..moved).for_each(|_| self.findings.tally.count("replicas moved"));
                }
                _ => {}
            }
            self.happenings.push_back(Happening::Logged(id, event));
        }
        for (lane, message) in outputs.peers {
            self.send(host, Host::Node(message.to), lane, Message::Peer(message));
        }
        for notice in outputs.broadcasts {
            self.server(id).clients.clone().into_iter().for_each(|client| self.notify(id, client, notice.clone()));
        }
        for (connection, notice) in outputs.notices {
            self.notify(id, connection as usize, notice);
        }
    }

    pub(super) fn notify(&mut self, node: NodeId, number: usize, notice: Notice) {
        let Some(notice) = self.server(node).io_thread.send(number, notice) else { return };
        if number == OWN {
            return self.witness_reply(notice);
        }
        if let Notice::Reply(Reply { issued, .. }) = &notice
            && self.history.issued.last().is_none_or(|(_, highest)| issued.tick > highest.tick())
        {
            self.history.issued.push((self.now, leasehold_proto::Timestamp::from_tick(issued.tick)));
        }
        if let Notice::Reply(Reply { id, response: Response::Damaged { shard, key }, .. }) = &notice {
            self.witness_damage(*shard, key, self.links.connections[number].scans.contains(id));
        }
        let connection = &self.links.connections[number];
        assert_eq!(connection.node, node, "a notice for another node's connection");
        if !connection.closed {
            self.send(Host::Node(node), Host::App(connection.app), connection.lane, Message::Notice(number, notice));
        }
    }

    pub(super) fn start_sync(&mut self, node: NodeId) {
        let server = self.server(node);
        let Some(sequence) = server.disk.medium().unsynced().filter(|_| !server.syncing) else { return };
        server.syncing = true;
        let life = server.life;
        let takes: Micros = self.rng.random_range(self.setup.sync.0..=self.setup.sync.1);
        let ends = self.round_ends(Host::Node(node)) + takes + self.sick.sync_delay(node);
        self.queue.push(ends, Event::Synced { node, life, sequence });
    }

    pub(super) fn synced(&mut self, node: NodeId, life: u32, sequence: u64) {
        let server = self.server(node);
        // A stalled sync never ends. Another starts when the stall does.
        if server.life == life && server.stalls == 0 && server.syncing {
            server.disk.medium().sync(sequence);
            (server.syncing, server.synced) = (false, server.synced.max(Some(sequence)));
            self.wake_soon(Host::Node(node));
        }
    }

    /// Whether the node runs, and each replica that the map gives it is a full member with a sound store.
    /// Nobody mends a node that is not in the cluster.
    pub fn is_whole(&self, node: NodeId) -> bool {
        let Some(status) = self.status(node).filter(|_| !self.is_shut_out(node)) else { return false };
        let map = self.newest_map();
        if map.node(node).is_none() {
            return true;
        }
        let member = |group| {
            let mut replicas = status.replicas.iter();
            replicas
                .any(|it| it.group == group && matches!(it.role, Role::Leader | Role::Follower) && it.leader.is_some())
        };
        map.groups().filter(|&group| map.replicas(group).contains(&node)).all(member)
            && !self.servers[node as usize - 1].disk.medium().has_damaged_store()
    }

    /// One of its spells of trouble may end.
    pub(super) fn mend(&mut self, node: NodeId) {
        let now = self.now;
        let server = self.server(node);
        (server.mending, server.mending_since) = (server.mending + 1, now.max(server.mending_since));
    }

    fn check_mended(&mut self, node: NodeId) {
        let Server { mending, mending_since, .. } = *self.server(node);
        if mending > 0 && self.now >= mending_since + NEWS && self.is_whole(node) {
            self.note(format_args!("n{node} # is whole"));
            let copies = &mut self.server(node).copies;
            (copies.bad, copies.doubted, copies.copied) = Default::default();
            for _ in 0..std::mem::take(&mut self.server(node).mending) {
                self.timeline.end(Trouble::Node(node), self.now - NEWS + RECOVERY);
            }
            if self.nodes().all(|node| self.is_whole(node)) {
                self.history.unsafe_recoveries.iter_mut().for_each(|(_, until)| *until = self.now.min(*until));
            }
        }
    }
}
