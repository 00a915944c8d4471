//! Nodes that go on working, but badly.

use super::World;
use super::busy_host::{self, BusyHost};
use super::links::{Message, Packet};
use super::reactors::Reactors;
use crate::net::Host;
use crate::time::{MS, Micros, SECOND};
use crate::trouble::{Spell, Trouble};
use leasehold_proto::wire::{self, Lane};
use leasehold_proto::{GroupId, NodeId, Role};
use rustc_hash::{FxHashMap, FxHashSet};

/// What a slow disk adds to a sync, and a slow network to all that a node sends.
const DELAY: Micros = 30 * MS;

/// A node with a slow processor runs for this long, and then stands still for as long.
const SLICE: Micros = 50 * MS;

/// A noisy host takes so much of each such period.
const STOLEN: (Micros, Micros) = (40 * MS, 250 * MS);

/// A full host takes its share of each such period, so no one stall is long.
const HOST_PERIOD: Micros = 10 * MS;

/// A starved node gets one round in about this time. Each has its own pace, so that they drift against each other.
fn starvation(node: NodeId) -> Micros {
    [310, 730, 530][node as usize % 3] * MS
}

/// A stuttering node stands still for so much of each such period.
const STUTTER: (Micros, Micros) = (200 * MS, 300 * MS);

/// Each such period of a lagging node begins with the next of these stalls.
const LAG_PERIOD: Micros = 600 * MS;
const LAGS_MS: [Micros; 7] = [200, 450, 250, 150, 590, 350, 250];
/// It adds this much besides.
const LEAST_LAG: Micros = 80 * MS;

/// A connection delivers nothing behind a packet that is lost for good. After this long its sender replaces it.
const JAM: Micros = SECOND;

/// A leader whose messages wait this long has failed.
const LONG_QUEUE: Micros = 150 * MS;

/// The most that a congested link queues. Work waits for longer, in its own connections.
const LINK_QUEUE: Micros = 300 * MS;
const CONNECTION_QUEUE: Micros = 5 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sickness {
    SlowProcessor,
    /// Likewise, but only while it leads a group.
    SlowWhenBusy,
    /// While it leads a group, the rest of its load takes half of its processor, as it would any leader's.
    Contended,
    /// A virtual machine whose host takes 40 ms of each 250.
    NoisyHost,
    /// A virtual machine whose host takes so many percent of its time, in short slices.
    FullHost(u64),
    /// Likewise, but only while it leads a group, as a host does that enforces a quota.
    Capped(u64),
    Wandering(BusyHost),
    /// What it sends waits out stalls that its process does not see, as on a host that starves the network too.
    Lagging,
    /// It stands still for longer than an election timeout between any two rounds.
    Starved,
    /// It stands still for 0.2 s in each 0.3 s, out of step with its neighbours.
    Stuttering,
    /// It runs for so long in each period, and its machine shows no steal.
    Rhythm {
        runs: Micros,
        period: Micros,
    },
    /// Its processor has so many percent of the usual speed. That shows only where work takes time.
    Speed(u64),
    /// Each sync takes this much longer.
    SlowSync(Micros),
    SlowDisk,
    SlowNetwork,
    /// What it sends waits for a link of so many bytes a second, on which others' traffic builds a queue of its own.
    Congested {
        bytes: u64,
        foreign: Micros,
        /// What still waits then leaves at once.
        until: Micros,
    },
    /// Its links to other nodes lose the messages of more than so many bytes.
    LosesPacketsOver(usize),
}

impl Sickness {
    fn trouble(self, node: NodeId) -> Option<Trouble> {
        use Sickness::*;
        match self {
            SlowProcessor | SlowWhenBusy | Contended | NoisyHost | SlowDisk | SlowNetwork => Some(Trouble::Slow(node)),
            Rhythm { .. } | Speed(_) | SlowSync(_) => Some(Trouble::Slow(node)),
            Congested { .. } => Some(Trouble::Congested(node)),
            FullHost(_) | Capped(_) | Wandering(_) | Lagging | Starved | Stuttering | LosesPacketsOver(_) => None,
        }
    }
}

/// Of a congested node.
struct Queue {
    since: Micros,
    /// When it will have sent all that it has been given.
    busy_until: Micros,
    has_filled: bool,
}

#[derive(Default)]
pub(super) struct Sick {
    nodes: Vec<(NodeId, Sickness)>,
    /// Those that are slow when busy, and lead.
    busy: FxHashSet<NodeId>,
    /// The period in which each node on a noisy host last ran.
    ran_in: FxHashMap<NodeId, u64>,
    /// When each node's driver last read its steal time.
    sampled_at: FxHashMap<NodeId, Micros>,
    queues: FxHashMap<NodeId, Queue>,
    jammed_until: FxHashMap<(Host, Host, Lane), Micros>,
    /// By sender, receiver and reactor.
    lost_work: FxHashSet<(Host, Host, u8)>,
}

impl Sick {
    fn is_slow(&self, node: NodeId) -> bool {
        let has = |sickness| self.nodes.contains(&(node, sickness));
        has(Sickness::SlowProcessor)
            || self.busy.contains(&node) && (has(Sickness::SlowWhenBusy) || has(Sickness::Contended))
    }

    /// In percent.
    pub fn steal(&self, node: NodeId) -> u64 {
        let shares = self.nodes.iter().filter(|it| it.0 == node).map(|it| match it.1 {
            Sickness::FullHost(percent) => percent,
            Sickness::Capped(percent) if self.busy.contains(&node) => percent,
            _ => 0,
        });
        shares.max().unwrap_or(0)
    }

    /// What the node's driver reads four times a second: the time that its host took, and the time that it ran. It wants one core.
    pub fn sample_steal(&mut self, node: NodeId, now: Micros) -> Option<(Micros, Micros)> {
        let at = self.sampled_at.entry(node).or_default();
        (now >= *at + SECOND / 4).then(|| *at = now)?;
        let stolen = self.busy_host(node).map_or(self.steal(node), |host| host.steal(now)) * SECOND / 400;
        Some((stolen, SECOND / 4 - stolen))
    }

    pub fn busy_host(&self, node: NodeId) -> Option<BusyHost> {
        self.of(node).find_map(|it| if let Sickness::Wandering(host) = it { Some(host) } else { None })
    }

    fn lag(&self, from: Host, now: Micros) -> Micros {
        match from {
            Host::Node(node) if self.nodes.contains(&(node, Sickness::Lagging)) => {
                let (period, into) = ((now + 170 * MS * node) / LAG_PERIOD, (now + 170 * MS * node) % LAG_PERIOD);
                LEAST_LAG + (LAGS_MS[period as usize % LAGS_MS.len()] * MS).saturating_sub(into)
            }
            _ => 0,
        }
    }

    fn is_starved(&self, node: NodeId) -> bool {
        self.nodes.contains(&(node, Sickness::Starved))
    }

    fn of(&self, node: NodeId) -> impl Iterator<Item = Sickness> {
        self.nodes.iter().filter(move |it| it.0 == node).map(|it| it.1)
    }

    /// In percent.
    pub fn speed(&self, node: NodeId) -> u64 {
        self.of(node)
            .filter_map(|it| if let Sickness::Speed(percent) = it { Some(percent) } else { None })
            .min()
            .unwrap_or(100)
    }

    /// For how long the node stands still from `at` on, and for how long it then runs.
    fn stall(&self, node: NodeId, at: Micros) -> (Micros, Micros) {
        let rhythm = self.of(node).find_map(|it| match it {
            Sickness::Rhythm { runs, period } => Some((period - runs, period, 3 * MS * node)),
            Sickness::Wandering(host) => Some((host.stall(0, at + 7 * MS * node), busy_host::PERIOD, 7 * MS * node)),
            _ => None,
        });
        let (stall, period, phase) = match rhythm {
            _ if self.is_starved(node) => (starvation(node) - 1, starvation(node), starvation(node) - 1),
            _ if self.nodes.contains(&(node, Sickness::Stuttering)) => (STUTTER.0, STUTTER.1, 70 * MS * node),
            _ if self.is_slow(node) && at / SLICE % 2 == 1 => (SLICE, 2 * SLICE, SLICE),
            _ if self.nodes.contains(&(node, Sickness::NoisyHost)) => (STOLEN.0, STOLEN.1, 0),
            Some(rhythm) => rhythm,
            None => (self.steal(node) * HOST_PERIOD / 100, HOST_PERIOD, 3 * MS * node),
        };
        let into = (at + phase) % period;
        (stall.saturating_sub(into), period - into.max(stall))
    }

    /// The first moment from `at` on at which the host runs.
    pub fn next_runnable(&self, host: Host, at: Micros) -> Micros {
        if let Host::Node(node) = host { at + self.stall(node, at).0 } else { at }
    }

    /// When the node has had so much of its processor.
    pub fn finishes(&self, node: NodeId, mut at: Micros, mut work: Micros) -> Micros {
        while work > 0 {
            let (stall, runs) = self.stall(node, at);
            (at, work) = (at + stall + work.min(runs), work.saturating_sub(runs));
        }
        at
    }

    /// What the node's driver measures before a round: a hold-up, and its work meanwhile.
    pub fn measure(&mut self, node: NodeId, now: Micros) -> (Micros, Micros) {
        let period = now / STOLEN.1;
        if self.nodes.contains(&(node, Sickness::NoisyHost)) && self.ran_in.insert(node, period) != Some(period) {
            return (STOLEN.0, 0);
        }
        (self.hold_up(node), if self.nodes.contains(&(node, Sickness::Contended)) { SLICE } else { 0 })
    }

    /// How long its input waits.
    pub fn hold_up(&self, node: NodeId) -> Micros {
        match node {
            _ if self.is_starved(node) => starvation(node),
            _ if self.nodes.contains(&(node, Sickness::Stuttering)) => STUTTER.0,
            _ if self.is_slow(node) => SLICE,
            _ => 0,
        }
    }

    pub fn sync_delay(&self, node: NodeId) -> Micros {
        let delays = self.of(node).map(|sickness| match sickness {
            Sickness::SlowDisk => DELAY,
            Sickness::SlowSync(delay) => delay,
            _ => 0,
        });
        delays.max().unwrap_or(0)
    }
}

impl World {
    pub fn busy_host(&self, node: NodeId) -> Option<BusyHost> {
        self.sick.busy_host(node)
    }

    pub(super) fn sicken(&mut self, node: NodeId, sickness: Sickness) {
        self.sick.nodes.push((node, sickness));
        sickness.trouble(node).into_iter().for_each(|trouble| self.timeline.begin(trouble, self.now));
        if sickness == Sickness::SlowNetwork {
            *self.net.delays.entry(Host::Node(node)).or_default() += DELAY;
        }
    }

    pub(super) fn cure(&mut self, node: NodeId, sickness: Sickness) {
        let at = self.sick.nodes.iter().position(|it| *it == (node, sickness)).expect("it is sick");
        self.sick.nodes.remove(at);
        sickness.trouble(node).into_iter().for_each(|trouble| self.timeline.end(trouble, self.now));
        match sickness {
            Sickness::SlowNetwork => *self.net.delays.entry(Host::Node(node)).or_default() -= DELAY,
            Sickness::LosesPacketsOver(_) => {
                self.sick.jammed_until.retain(|(from, to, _), _| ![*from, *to].contains(&Host::Node(node)));
                self.sick.lost_work.retain(|(from, to, _)| ![*from, *to].contains(&Host::Node(node)));
            }
            Sickness::Congested { foreign, until, .. } => {
                // If it is cured early, it is not well before its queues are empty.
                let drained = self.sick.queues.remove(&node).map_or(0, |queue| queue.busy_until + foreign);
                let since = &mut self.server(node).mending_since;
                *since = drained.min(until).max(*since);
            }
            Sickness::SlowWhenBusy | Sickness::Contended | Sickness::Capped(_) => _ = self.sick.busy.remove(&node),
            Sickness::SlowProcessor
            | Sickness::Starved
            | Sickness::Stuttering
            | Sickness::Rhythm { .. }
            | Sickness::Speed(_)
            | Sickness::SlowSync(_)
            | Sickness::SlowDisk
            | Sickness::NoisyHost
            | Sickness::Wandering(_)
            | Sickness::Lagging
            | Sickness::FullHost(_) => {}
        }
    }

    /// When a packet that is sent now gets past its sender's congestion.
    pub(super) fn pass_congestion(&mut self, packet: &Packet) -> Micros {
        let now = self.now;
        let congestion = self.sick.nodes.iter().find_map(|&(node, sickness)| match sickness {
            Sickness::Congested { bytes, foreign, until } if packet.from == Host::Node(node) => {
                Some((node, bytes, foreign, until))
            }
            _ => None,
        });
        let Some((node, bytes, foreign, until)) = congestion else { return now + self.sick.lag(packet.from, now) };
        let queue = self.sick.queues.entry(node).or_insert(Queue { since: now, busy_until: now, has_filled: false });
        let takes = packet.message.size().0.bytes as u64 * SECOND / bytes;
        queue.busy_until = (now.max(queue.busy_until) + takes).min(now + CONNECTION_QUEUE);
        let leaves = until.min(queue.busy_until + foreign.min(now - queue.since));
        if leaves >= now + LONG_QUEUE && !std::mem::replace(&mut queue.has_filled, true) {
            self.timeline.add(Trouble::Filled(node), Spell { from: now, until: now });
        }
        if packet.lane == Lane::Pulse { leaves.min(now + LINK_QUEUE) } else { leaves }
    }

    /// After each of a node's rounds.
    pub(super) fn note_load(&mut self, node: NodeId) {
        let needs_load = |it| matches!(it, Sickness::SlowWhenBusy | Sickness::Contended | Sickness::Capped(_));
        if self.sick.nodes.iter().any(|&(id, it)| id == node && needs_load(it)) {
            let leads = self.status(node).is_some_and(|it| it.replicas.iter().any(|it| it.role == Role::Leader));
            _ = if leads { self.sick.busy.insert(node) } else { self.sick.busy.remove(&node) };
        }
    }

    /// Whether the packet is too large for its link, or behind one that was.
    pub(super) fn is_jammed(&mut self, packet: &Packet) -> bool {
        let Message::Peer(message) = &packet.message else { return false };
        let limit = |&(node, sickness): &(NodeId, Sickness)| match sickness {
            Sickness::LosesPacketsOver(bytes) if [message.from, message.to].contains(&node) => Some((bytes, node)),
            _ => None,
        };
        let Some((bytes, node)) = self.sick.nodes.iter().filter_map(limit).min() else { return false };
        let (now, connection) = (self.now, (packet.from, packet.to, packet.lane));
        if self.sick.jammed_until.get(&connection).is_none_or(|&until| now >= until) {
            let mut frame = Vec::new();
            wire::encode(message, &mut frame);
            if frame.len() <= bytes {
                return false;
            }
            self.sick.jammed_until.insert(connection, now + JAM);
        }
        // Nothing has failed before a reactor's link first loses work, so the time for its groups' failover counts from then.
        if packet.lane == Lane::Work && self.sick.lost_work.insert((packet.from, packet.to, message.reactor)) {
            let reactors = self.server(message.from).node.as_ref().map_or(1, Reactors::count);
            let is_its =
                |group: &GroupId| wire::reactor_of(*group, reactors) == usize::from(message.reactor) % reactors;
            for group in self.history.map.groups().filter(is_its) {
                self.timeline.add(Trouble::LostWork(node, group), Spell { from: now, until: now });
            }
        }
        true
    }
}
