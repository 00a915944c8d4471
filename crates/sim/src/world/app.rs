//! Drives each [`Coordinator`] as the client library does.

use super::links::{Connection, Message, on_node};
use super::{Happening, Process, TxnIndex, World};
use crate::net::Host;
use crate::trouble::Trouble;
use leasehold_coordinator::{Config, Coordinator, Handle, Output, Stats};
use leasehold_proto::wire::Lane;
use leasehold_proto::{AbortReason, NodeId, Notice, Request, TxnId, Verdict};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::sync::Arc;

/// Coordinators' ids count up from this, so that a trace shows whose a transaction is.
pub const FIRST_ID: u64 = 0xc000;

pub(super) struct App {
    pub process: Process,
    /// `None` once it has died.
    pub coordinator: Option<Coordinator>,
    pub connections: BTreeMap<(NodeId, Lane), usize>,
    pub txns: FxHashMap<Handle, TxnIndex>,
    /// It has been cut off from all replies, and has not missed one yet.
    pub going_deaf: bool,
    /// Its coordinator is a gateway, and the application behind that is paused.
    pub absent: bool,
}

impl World {
    /// Starts an application whose clock shows `speed` microseconds a second.
    pub fn add_app(&mut self, speed: u64, check_lease: bool) -> usize {
        let (index, clock) = (self.apps.len(), self.clock(speed));
        let config = Config { check_lease, ..Config::new(FIRST_ID + index as u64) };
        let newest = self.newest_map();
        let map = if newest.epoch == self.map.epoch { self.map.clone() } else { Arc::new(newest.clone()) };
        self.apps.push(App {
            process: Process::new(clock),
            coordinator: Some(Coordinator::new(config, map, clock.read(self.now))),
            connections: BTreeMap::new(),
            txns: FxHashMap::default(),
            going_deaf: false,
            absent: false,
        });
        self.drain(index);
        index
    }

    pub fn app_of(txn: TxnId) -> usize {
        (txn.coordinator - FIRST_ID) as usize
    }

    pub fn apps(&self) -> std::ops::Range<usize> {
        0..self.apps.len()
    }

    /// Of all living coordinators.
    pub fn stats(&self) -> Stats {
        self.apps.iter().filter_map(|app| Some(app.coordinator.as_ref()?.stats())).sum()
    }

    /// The name under which a living coordinator knows the cluster.
    pub fn cluster_name_at(&self, app: usize) -> Option<leasehold_proto::ClusterName> {
        Some(self.apps[app].coordinator.as_ref()?.map().name())
    }

    pub fn is_alive(&self, app: usize) -> bool {
        self.apps[app].coordinator.is_some()
    }

    pub fn is_paused(&self, app: usize) -> bool {
        self.apps[app].process.pauses > 0 || self.apps[app].absent
    }

    /// Calls into a living coordinator with its own time, and then acts on its outputs.
    pub(super) fn coordinate<T>(&mut self, app: usize, call: impl FnOnce(&mut Coordinator, u64) -> T) -> T {
        let App { coordinator, process, .. } = &mut self.apps[app];
        let result = call(coordinator.as_mut().expect("a dead application acts"), process.clock.read(self.now));
        self.drain(app);
        result
    }

    pub(super) fn app_round(&mut self, index: usize) {
        let app = &mut self.apps[index];
        let Some(coordinator) = &mut app.coordinator else { return };
        let now = app.process.clock.read(self.now);
        for packet in app.process.inbox.drain(..) {
            let Host::Node(node) = packet.from else { unreachable!("only nodes speak to coordinators") };
            let current = app.connections.get(&(node, packet.lane)).copied();
            match packet.message {
                Message::Notice(connection, notice) if current == Some(connection) => {
                    if let Notice::Superseded(earlier) = notice {
                        self.history.superseded.push((index, earlier.id, self.now));
                    }
                    coordinator.receive(now, node, notice);
                }
                Message::Closed(connection) if current == Some(connection) => {
                    app.connections.remove(&(node, packet.lane));
                    coordinator.disconnected(now, node, packet.lane);
                }
                _ => {}
            }
        }
        if coordinator.next_tick().is_some_and(|due| due <= now) {
            coordinator.tick(now);
        }
        self.drain(index);
    }

    fn drain(&mut self, app: usize) {
        while let Some(output) = self.apps[app].coordinator.as_mut().and_then(Coordinator::poll) {
            match output {
                Output::Send { node, lane, call } => {
                    if call.relay && matches!(call.request, Request::Commit(_)) {
                        self.findings.tally.count("commits sent through a follower");
                    }
                    if let Request::Rollback { txn, .. } = call.request {
                        self.history.given_up.entry(txn).or_insert(self.now);
                    }
                    if let Request::Rollback { txn, .. }
                    | Request::Resolve {
                        txn,
                        verdict: Verdict::RolledBack { reason: AbortReason::Requested, .. },
                        ..
                    } = call.request
                    {
                        self.history.freed.entry(txn).or_insert(self.now);
                    }
                    let connection = self.dial(app, node, lane);
                    self.send(Host::App(app), Host::Node(node), lane, Message::Call(connection, call));
                }
                Output::Done { handle, result } => match self.apps[app].txns.get(&handle) {
                    Some(&txn) => self.done(txn, result),
                    None => self.consumer_heard(app, handle, result),
                },
                Output::InLine(..) => {}
                Output::FeedNews => self.tell_consumers(),
                Output::Stopped { handle, .. } => {
                    let txn = self.apps[app].txns[&handle];
                    self.stops_waiting(txn);
                    self.happenings.push_back(Happening::Stopped(txn));
                }
            }
        }
        let App { coordinator, process, .. } = &self.apps[app];
        if let Some(due) = coordinator.as_ref().and_then(Coordinator::next_tick) {
            self.wake(Host::App(app), process.clock.when(due).max(self.now + 20));
        }
    }

    fn dial(&mut self, app: usize, node: NodeId, lane: Lane) -> usize {
        let life = self.server(node).life;
        *self.apps[app].connections.entry((node, lane)).or_insert_with(|| {
            self.links.connections.push(Connection {
                app,
                node,
                lane,
                life,
                accepted: false,
                closed: false,
                scans: Vec::new(),
            });
            self.links.connections.len() - 1
        })
    }

    pub(super) fn lost_reply(&mut self, app: usize) {
        if std::mem::take(&mut self.apps[app].going_deaf) {
            self.timeline.begin(Trouble::Silent(app), self.now);
        }
    }

    /// Ends the application. If its machine lives on, its connections are closed.
    pub fn kill_app(&mut self, app: usize, close: bool) {
        self.note(format_args!("c{app} ! killed"));
        self.findings.tally.count("fault: coordinator killed");
        let mut txns: Vec<_> = self.apps[app].txns.values().copied().collect();
        txns.sort_unstable();
        txns.into_iter().for_each(|txn| self.note_identity(txn));
        self.apps[app].coordinator = None;
        self.orphan_consumers(app);
        self.timeline.begin(Trouble::Silent(app), self.now);
        for connection in std::mem::take(&mut self.apps[app].connections).into_values().filter(|_| close) {
            self.hang_up(connection, on_node);
        }
    }
}
