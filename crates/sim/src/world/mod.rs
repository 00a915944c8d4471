//! A cluster, its applications and the network between them, as one event loop.
//!
//! Invariant: a run depends on its seed and on its driver's calls, and on nothing else.
//!
//! The world has no plans of its own. A driver (a seeded load, or a story) starts transactions and
//! inflicts faults, and the world records everything for the checks.

mod app;
mod busy_host;
mod capacity;
mod cold_rows;
mod consumer;
mod fault;
mod handing_on;
mod io_threads;
mod last_copies;
mod links;
mod machine;
mod processor;
mod reactors;
mod repeats;
mod server;
mod session;
mod sickness;
mod upgrade;
mod witness;
mod zones;

#[cfg(test)]
pub use app::FIRST_ID;
pub use busy_host::BusyHost;
pub use capacity::Capacity;
pub use consumer::Habits;
pub use fault::{Fault, Way};
pub use links::{Filter, Message, Packet};
pub use machine::Damage;
pub use server::address;
pub use session::TxnIndex;
pub use sickness::Sickness;
pub use upgrade::Upgrade;

use crate::check::{self, Findings};
use crate::history::History;
use crate::net::{Host, Net, Regions};
use crate::time::{At, Clock, MS, Micros, NEVER, Queue, SECOND};
use crate::trouble::Timeline;
use leasehold_coordinator::{Answer, Error};
use leasehold_node::Tuning;
use leasehold_proto::*;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::fmt::{self, Write};
use std::sync::Arc;

/// Many times what the busiest run needs.
const EVENTS_PER_NODE: u64 = 1_000_000;

/// What a cluster is made of.
#[derive(Clone, Debug)]
pub struct Setup {
    pub nodes: u64,
    /// Node `n` is in the zone `(n - 1) % zones`. With none, the nodes name no zone.
    pub zones: u64,
    pub regions: Regions,
    /// The zones that should lead at the start.
    pub lead_from: Vec<u64>,
    pub shards: u32,
    pub history_ms: u64,
    pub tuning: Tuning,
    /// The least and the greatest.
    pub latency: (Micros, Micros),
    pub sync: (Micros, Micros),
    /// The most that a store's writes take to become visible.
    pub store_lag: Micros,
    /// The most that a call waits for its rows to come from the disk.
    pub row_read: Micros,
    /// Each start of a node draws its number of reactors, up to this, so peers seldom have the same.
    pub reactors: u64,
    /// The most that a process takes to notice input, which decides how much one round handles.
    pub round: Micros,
    /// How far a node's clock may be from the true speed, in parts per million.
    pub drift: u64,
    /// If it is given, the nodes' work takes time, as if each transaction were so many.
    pub scale: Option<u64>,
    /// If it is not zero, the nodes' work is also that of a cluster with so many times the shards and coordinators.
    pub crowd: u64,
    pub upgrade: Upgrade,
    /// Half of the folders that move or go back are copies of files. The others are snapshots of the disk.
    pub copies_files: bool,
}

impl Default for Setup {
    fn default() -> Setup {
        Setup {
            copies_files: false,
            nodes: 3,
            zones: 0,
            regions: Regions::default(),
            lead_from: Vec::new(),
            shards: 3,
            history_ms: DEFAULT_HISTORY_MS,
            tuning: Tuning::default(),
            latency: (500, 500),
            sync: (MS, MS),
            store_lag: 0,
            row_read: 0,
            reactors: 1,
            round: 0,
            drift: 0,
            scale: None,
            crowd: 0,
            upgrade: Upgrade::None,
        }
    }
}

pub fn zone_name(zone: u64) -> String {
    format!("z{zone}")
}

impl Setup {
    pub fn zone(&self, node: NodeId) -> String {
        (node - 1).checked_rem(self.zones).map_or_else(String::new, zone_name)
    }

    pub fn map(&self) -> ClusterMap {
        let nodes = (1..=self.nodes).map(|id| (server::address(id), self.zone(id))).collect();
        let map = ClusterMap::new(1, nodes, self.shards, 3, self.history_ms).expect("a cluster that can exist");
        let zones = self.lead_from.iter().copied().map(zone_name).collect();
        ClusterMap { format: self.upgrade.format(), ..map }.led_from(zones).expect("zones that it has")
    }
}

/// What a driver hears.
#[derive(Debug)]
pub enum Happening {
    Done(TxnIndex, Result<Answer, Error>),
    /// The transaction has reached the step given to [`World::stop_at`].
    Stopped(TxnIndex),
    /// A replica has applied a verdict that none had before.
    Decided(TxnId, Verdict),
    /// A consumer in this application has been given a commit, or has failed for good.
    Fed(usize, Result<leasehold_coordinator::Committed, Error>),
    /// A line of a node's own log.
    Logged(NodeId, leasehold_node::Event),
}

enum Event {
    /// A packet, sent at this time, joins the queue of a machine that has a limit.
    Reach(Box<Packet>, Micros),
    Arrive(Box<Packet>),
    /// A process reads a packet that came while it was paused.
    Read(Box<Packet>),
    Wake(Host),
    Inspect(usize),
    Consume(usize, consumer::Task),
    /// Ends a node's sync of the writes up to `sequence`, unless it has restarted since.
    Synced {
        node: NodeId,
        life: u32,
        sequence: u64,
    },
}

/// What nodes and applications have in common.
struct Process {
    clock: Clock,
    inbox: Vec<Packet>,
    wake_at: Micros,
    /// How many pauses are in force.
    pauses: u32,
    /// How many of them stop its clock, and since when one has.
    suspensions: u32,
    suspended_at: Micros,
}

impl Process {
    fn new(clock: Clock) -> Process {
        Process { clock, inbox: Vec::new(), wake_at: NEVER, pauses: 0, suspensions: 0, suspended_at: 0 }
    }
}

pub struct World {
    pub now: Micros,
    pub rng: SmallRng,
    /// The map that the cluster was founded with.
    pub map: Arc<ClusterMap>,
    pub history: History,
    pub timeline: Timeline,
    pub findings: Findings,
    /// Every message, fault and operation, if it was asked for.
    pub trace: Option<String>,
    pub events: u64,
    /// The shards that are known to have been born.
    pub layout: Layout,
    /// The answer to [`World::scan`].
    pub scanned: Option<Vec<(Key, Value)>>,
    setup: Setup,
    queue: Queue<Event>,
    net: Net,
    links: links::Links,
    repeats: repeats::Repeats,
    sick: sickness::Sick,
    servers: Vec<server::Server>,
    apps: Vec<app::App>,
    sessions: Vec<session::Session>,
    consumers: Vec<consumer::Consumer>,
    /// By group, term and index.
    entries: FxHashMap<(GroupId, u64, u64), witness::Logged>,
    /// The index at which each of a group's terms begins.
    first_entries: FxHashMap<(GroupId, u64), u64>,
    happenings: VecDeque<Happening>,
}

impl World {
    /// Starts the nodes and founds the cluster. It has no leaders yet.
    pub fn new(seed: u64, setup: Setup, map: ClusterMap, trace: bool) -> World {
        let mut world = World {
            now: 0,
            rng: SmallRng::seed_from_u64(seed),
            layout: map.layout,
            scanned: None,
            history: History {
                map: map.clone(),
                distance: setup.regions.farthest(),
                began_finalized: map.has(9),
                ..History::default()
            },
            map: Arc::new(map),
            timeline: Timeline::new(setup.regions.farthest()),
            findings: Findings::default(),
            trace: trace.then(String::new),
            events: 0,
            queue: Queue::default(),
            net: Net::new(setup.latency, setup.regions),
            setup,
            links: links::Links::default(),
            repeats: repeats::Repeats::default(),
            sick: sickness::Sick::default(),
            servers: Vec::new(),
            apps: Vec::new(),
            sessions: Vec::new(),
            consumers: Vec::new(),
            entries: FxHashMap::default(),
            first_entries: FxHashMap::default(),
            happenings: VecDeque::new(),
        };
        world.found();
        world
    }

    /// Runs until something happens that the driver must hear of, or else until `limit`.
    pub fn next(&mut self, limit: Micros) -> Option<Happening> {
        while self.happenings.is_empty() {
            let Some((at, event)) = self.queue.pop(limit) else {
                self.now = self.now.max(limit);
                break;
            };
            (self.now, self.events) = (at, self.events + 1);
            assert!(self.events < self.setup.nodes * EVENTS_PER_NODE, "messages multiply without end");
            match event {
                Event::Reach(packet, sent_at) => {
                    let passed = self.pass(packet.to, &packet, sent_at);
                    self.queue.push(passed, Event::Arrive(packet));
                }
                Event::Arrive(packet) => self.arrive(*packet),
                Event::Inspect(inspection) => self.ask_for_locks(inspection),
                Event::Consume(consumer, task) => self.consume(consumer, task),
                Event::Read(packet) => self.hand_to_process(*packet),
                Event::Wake(host) => self.run(host),
                Event::Synced { node, life, sequence } => self.synced(node, life, sequence),
            }
        }
        self.happenings.pop_front()
    }

    /// Ends the run, and checks its record.
    pub fn judge(&mut self) {
        // Answers name them by their places, and the run may go on.
        let inspections = self.history.inspections.clone();
        self.history.inspections.retain(|it| it.locks.is_some() || it.at + 500 * MS <= self.now);
        for txn in 0..self.sessions.len() {
            self.note_identity(txn);
            self.stops_waiting(txn);
        }
        self.nodes().for_each(|node| self.tally_node(node));
        self.history.txns.extend(Vec::from_iter(self.history.expiry_records()));
        self.history.until = self.now;
        check::judge(&self.history, &self.timeline, &mut self.findings);
        self.history.txns.truncate(self.sessions.len());
        self.history.inspections = inspections;
    }

    pub fn note(&mut self, line: fmt::Arguments) {
        if let Some(trace) = &mut self.trace {
            writeln!(trace, "{} {line}", At(self.now)).expect("writing to memory cannot fail");
        }
    }

    fn process(&mut self, host: Host) -> &mut Process {
        match host {
            Host::Node(node) => &mut self.server(node).process,
            Host::App(app) => &mut self.apps[app].process,
        }
    }

    fn wake(&mut self, host: Host, at: Micros) {
        let mut at = at.max(self.now);
        if let Host::Node(node) = host {
            at = self.server(node).processor.wants_round(at);
        }
        let at = self.sick.next_runnable(host, at);
        let process = self.process(host);
        if at < process.wake_at {
            process.wake_at = at;
            self.queue.push(at, Event::Wake(host));
        }
    }

    fn wake_soon(&mut self, host: Host) {
        let at = self.now + self.rng.random_range(0..=self.setup.round);
        self.wake(host, at);
    }

    fn run(&mut self, host: Host) {
        let now = self.now;
        let process = self.process(host);
        if process.wake_at != now {
            return;
        }
        process.wake_at = NEVER;
        match host {
            _ if process.pauses > 0 => {}
            Host::Node(node) => self.node_round(node),
            Host::App(app) => self.app_round(app),
        }
    }

    /// A clock with an arbitrary origin.
    fn clock(&mut self, speed: u64) -> Clock {
        Clock::new(self.now, self.rng.random_range(0..100 * SECOND), speed)
    }
}
