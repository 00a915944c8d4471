//! What can go wrong. Each fault enters the timeline as it strikes, so the checks know of all of them.

use super::links::{Message, on_app, on_node};
use super::{Damage, Sickness, World};
use crate::net::{Cut, Host, Noise};
use crate::time::Micros;
use crate::trouble::{RECOVERY, Spell, Trouble};
use leasehold_proto::{FreeSpace, NodeId, wire::Lane};

/// Lasts from [`World::inflict`] to [`World::relieve`].
#[derive(Clone, Debug)]
pub enum Fault {
    /// The node dies, and starts again. A loss of power also takes its tmpfs and its clock, and closes no connection.
    Crash {
        node: NodeId,
        power: bool,
        damage: Option<Damage>,
    },
    /// With `suspend`, the process's clock stands still meanwhile.
    Pause {
        host: Host,
        suspend: bool,
    },
    /// The application behind a gateway stops, while its coordinator runs on.
    Absent(usize),
    Cut {
        host: Host,
        others: Vec<Host>,
        way: Way,
        cut: Cut,
    },
    StallIoThread(NodeId),
    StallLog(NodeId),
    StallStores(NodeId),
    Sick(NodeId, Sickness),
    /// The node refuses new work, which excuses no promise.
    Overload(NodeId),
    FullDisk(NodeId, FreeSpace),
    /// It is exhausted, and has no room even for deletions.
    SpentDisk(NodeId),
    Noise(Noise),
}

/// Which of a host's messages a cut stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Both,
    Out,
    In,
}

impl Fault {
    fn kind(&self) -> &'static str {
        match self {
            Fault::Crash { damage: Some(Damage::Moved), .. } => "fault: folder moved",
            Fault::Crash { damage: Some(Damage::MovedBack), .. } => "fault: folder moved back",
            Fault::Crash { damage: Some(_), .. } => "fault: bad disk",
            Fault::Crash { power: true, .. } => "fault: power loss",
            Fault::Crash { .. } => "fault: node killed",
            Fault::Pause { host: Host::Node(_), .. } => "fault: node paused",
            Fault::Pause { .. } => "fault: coordinator paused",
            Fault::Absent(_) => "fault: application paused behind a gateway",
            Fault::Cut { host: Host::Node(_), .. } => "fault: node cut",
            Fault::Cut { .. } => "fault: coordinator cut",
            Fault::StallLog(_) | Fault::StallStores(_) => "fault: disk stalled",
            Fault::StallIoThread(_) => "fault: I/O thread stalled",
            Fault::Sick(..) => "fault: node sick",
            Fault::Overload(_) => "fault: overload",
            Fault::FullDisk(..) | Fault::SpentDisk(_) => "fault: disk full",
            Fault::Noise(_) => "fault: noise",
        }
    }

    /// The links that it cuts.
    fn links(&self) -> Vec<(Host, Host)> {
        let Fault::Cut { host, others, way, .. } = self else { return Vec::new() };
        let out = others.iter().filter(|_| *way != Way::In).map(|&other| (*host, other));
        out.chain(others.iter().filter(|_| *way != Way::Out).map(|&other| (other, *host))).collect()
    }

    /// What it puts on the timeline, apart from a coordinator's silence behind a cut.
    fn troubles(&self) -> Vec<Trouble> {
        if let Fault::StallIoThread(node) = *self {
            return Fault::Pause { host: Host::Node(node), suspend: false }.troubles();
        }
        let mut troubles = self.excuses();
        if let Fault::Crash { node, .. } | Fault::Pause { host: Host::Node(node), .. } = *self {
            troubles.push(Trouble::Stopped(node));
        }
        if let Fault::Crash { node, power: false, damage: None }
        | Fault::Pause { host: Host::Node(node), suspend: false } = *self
        {
            troubles.push(Trouble::Interrupted(node));
        }
        troubles.extend(self.links().into_iter().filter_map(|link| match link {
            (Host::Node(from), Host::Node(to)) => Some(Trouble::Severed(from, to)),
            _ => None,
        }));
        troubles
    }

    /// Those that may lift a promise.
    fn excuses(&self) -> Vec<Trouble> {
        match *self {
            Fault::Pause { host: Host::Node(node), suspend: true } => vec![Trouble::Node(node), Trouble::Frozen(node)],
            // A few milliseconds at a time excuse nothing.
            Fault::Sick(_, Sickness::FullHost(_) | Sickness::Capped(_)) => Vec::new(),
            Fault::Crash { node, .. } | Fault::Pause { host: Host::Node(node), .. } | Fault::Sick(node, _) => {
                vec![Trouble::Node(node)]
            }
            Fault::StallIoThread(node) => vec![Trouble::Node(node)],
            Fault::StallLog(node) | Fault::StallStores(node) => vec![Trouble::Node(node), Trouble::Stalled(node)],
            Fault::Pause { host: Host::App(app), .. } | Fault::Absent(app) => vec![Trouble::Silent(app)],
            Fault::Cut { host, ref others, .. } => {
                let mut troubles: Vec<_> = (others.iter())
                    .filter_map(|&other| match (host, other) {
                        (Host::Node(node), Host::Node(_)) => Some(Trouble::Node(node)),
                        (Host::Node(node), Host::App(app)) | (Host::App(app), Host::Node(node)) => {
                            Some(Trouble::Link(app, node))
                        }
                        (Host::App(_), Host::App(_)) => None,
                    })
                    .collect();
                troubles.dedup();
                troubles.extend(others.iter().filter_map(|&other| match (host, other) {
                    (Host::Node(_), Host::Node(node)) => Some(Trouble::Shunned(node)),
                    _ => None,
                }));
                troubles
            }
            Fault::Overload(_) => vec![Trouble::Overload],
            // It takes no entries, as if it were down.
            Fault::FullDisk(node, FreeSpace::Exhausted) | Fault::SpentDisk(node) => {
                vec![Trouble::FullDisk(node), Trouble::Node(node)]
            }
            Fault::FullDisk(node, _) => vec![Trouble::FullDisk(node)],
            Fault::Noise(noise) => noise.excuses().then_some(Trouble::Noise).into_iter().collect(),
        }
    }
}

impl World {
    pub fn inflict(&mut self, fault: &Fault) {
        self.note(format_args!("! {fault:?}"));
        self.findings.tally.count(fault.kind());
        let now = self.now;
        fault.troubles().into_iter().for_each(|trouble| self.timeline.begin(trouble, now));
        match *fault {
            Fault::Crash { node, power, damage } => self.crash(node, power, damage),
            Fault::Pause { host, suspend } => {
                let process = self.process(host);
                process.suspended_at = if process.suspensions == 0 { now } else { process.suspended_at };
                process.suspensions += u32::from(suspend);
                process.pauses += 1;
            }
            Fault::Absent(app) => self.apps[app].absent = true,
            Fault::Cut { way, cut, .. } => {
                fault.links().into_iter().for_each(|(from, to)| self.net.cut(from, to, cut));
                match self.silenced_by(fault) {
                    Some(app) if way == Way::In => self.apps[app].going_deaf = true,
                    Some(app) => self.timeline.begin(Trouble::Silent(app), now),
                    None => {}
                }
            }
            Fault::StallIoThread(node) => self.stall_io_thread(node),
            Fault::StallLog(node) => self.server(node).stalls += 1,
            Fault::StallStores(node) => self.server(node).disk.medium().stores_stalled = true,
            Fault::Sick(node, sickness) => self.sicken(node, sickness),
            Fault::Overload(node) => self.server(node).call_wait = 2 * leasehold_proto::tolerance::BURST,
            Fault::FullDisk(node, room) => self.server(node).disk.medium().filled.push(room),
            Fault::SpentDisk(node) => self.server(node).disk.medium().spent += 1,
            Fault::Noise(noise) => self.net.noise = noise,
        }
    }

    pub fn relieve(&mut self, fault: &Fault) {
        self.note(format_args!("! over: {fault:?}"));
        let now = self.now;
        for trouble in fault.troubles() {
            match (trouble, fault) {
                (Trouble::Node(node), _) => self.mend(node),
                (_, Fault::Noise(noise)) => self.timeline.end(trouble, now + noise.delay + RECOVERY),
                (Trouble::FullDisk(_), _) => self.timeline.end(trouble, now + 2 * RECOVERY),
                _ => self.timeline.end(trouble, now),
            }
        }
        match *fault {
            Fault::Crash { node, .. } => self.start_node(node),
            Fault::Pause { host, suspend } => {
                let process = self.process(host);
                process.pauses -= 1;
                process.suspensions -= u32::from(suspend);
                if suspend && process.suspensions == 0 {
                    process.clock.stand_still(process.suspended_at, now);
                }
                self.read_backlog(host);
                self.wake_soon(host);
            }
            Fault::Absent(app) => self.apps[app].absent = false,
            Fault::Cut { .. } => {
                fault.links().into_iter().for_each(|(from, to)| self.net.heal(from, to));
                if let Some(app) =
                    self.silenced_by(fault).filter(|&app| !std::mem::take(&mut self.apps[app].going_deaf))
                {
                    self.timeline.end(Trouble::Silent(app), now);
                }
                self.release_held();
            }
            Fault::StallIoThread(node) => self.resume_io_thread(node),
            Fault::StallLog(node) => {
                let server = self.server(node);
                (server.stalls, server.syncing) = (server.stalls - 1, false);
                self.start_sync(node);
            }
            Fault::StallStores(node) => self.server(node).disk.medium().stores_stalled = false,
            Fault::Sick(node, sickness) => self.cure(node, sickness),
            Fault::Overload(node) => self.server(node).call_wait = 0,
            Fault::FullDisk(node, room) => {
                self.server(node).disk.medium().filled.extract_if(.., |filled| *filled == room).next();
            }
            Fault::SpentDisk(node) => {
                let mut medium = self.server(node).disk.medium();
                medium.spent = medium.spent.saturating_sub(1);
            }
            Fault::Noise(_) => self.net.noise = Noise::default(),
        }
    }

    /// The coordinator that this fault cuts off from every node.
    fn silenced_by(&self, fault: &Fault) -> Option<usize> {
        let Fault::Cut { host: Host::App(app), others, .. } = fault else { return None };
        self.nodes().all(|node| others.contains(&Host::Node(node))).then_some(*app)
    }

    fn crash(&mut self, node: NodeId, power: bool, damage: Option<Damage>) {
        self.tally_node(node);
        let server = self.server(node);
        assert!(server.node.take().is_some(), "n{node} is down already");
        (server.life, server.powered, server.syncing, server.synced) = (server.life + 1, !power, false, None);
        server.process.inbox.clear();
        server.io_thread.crash();
        self.nodes().for_each(|peer| self.repeats.broken(node, peer, self.now));
        self.stop_machine(node, power, damage);
        for connection in std::mem::take(&mut self.server(node).clients).into_iter().filter(|_| !power) {
            self.hang_up(connection, on_app);
        }
        if !power {
            self.reset_peers(node);
        }
    }

    /// Tells the other nodes that this one's connections have ended, as if it had died.
    pub fn reset_peers(&mut self, node: NodeId) {
        for peer in self.nodes().filter(|&peer| peer != node) {
            self.send(Host::Node(node), Host::Node(peer), Lane::Pulse, Message::PeerClosed(node));
        }
    }

    /// Counts what a node has done since it started.
    pub(super) fn tally_node(&mut self, node: NodeId) {
        let installed = self.status(node).map_or(0, |status| status.traffic.snapshots_installed);
        (0..installed).for_each(|_| self.findings.tally.count("snapshots installed"));
    }

    /// Tells a running node that it is about to be stopped.
    pub fn transfer_leaders(&mut self, node: NodeId) {
        self.note(format_args!("! n{node} transfers its groups"));
        self.findings.tally.count("fault: node terminated");
        self.timeline.add(Trouble::Node(node), Spell { from: self.now, until: self.now + RECOVERY });
        self.server(node).node.as_mut().expect("it runs").each(leasehold_node::Node::transfer_leaders);
    }

    /// Tells a running node that this stop will take its marker. It takes no further part, so it must then be ended.
    pub fn give_receipts(&mut self, node: NodeId) {
        self.note(format_args!("! n{node} gives receipts"));
        self.findings.tally.count("fault: machine shut down");
        self.timeline.add(Trouble::Node(node), Spell { from: self.now, until: self.now + RECOVERY });
        let server = self.server(node);
        server.copies.doubted = true;
        server.node.as_mut().expect("it runs").each(leasehold_node::Node::give_receipts);
        self.wake_soon(Host::Node(node));
    }

    pub fn jump_clock(&mut self, host: Host, by: Micros) {
        self.note(format_args!("! the clock of {host} jumps {by} us"));
        self.findings.tally.count("fault: clock jump");
        match host {
            Host::App(app) => self.timeline.begin(Trouble::Jump(app), self.now),
            // It ends leases early, at once or when the node is next heard.
            Host::Node(_) => {
                self.timeline.begin(Trouble::Leap, self.now);
                self.age_consumers(by);
            }
        }
        self.process(host).clock.jump(by);
        self.wake_soon(host);
    }

    /// Breaks the coordinator's connections to the node, and tells both ends.
    pub fn reset(&mut self, app: usize, node: NodeId) {
        self.note(format_args!("! c{app}'s connections to n{node} are reset"));
        self.findings.tally.count("fault: connection reset");
        let connections = self.apps[app].connections.iter().filter(|((to, _), _)| *to == node);
        for connection in connections.map(|(_, &connection)| connection).collect::<Vec<_>>() {
            self.hang_up(connection, on_app);
            self.hang_up(connection, on_node);
        }
    }
}
