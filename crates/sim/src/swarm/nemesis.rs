//! Chooses which fault strikes next, where, and for how long.

use super::mix::pick;
use super::{Cue, Run};
use crate::check::HANDOFF;
use crate::net::{Cut, Host, Noise};
use crate::time::{MS, Micros, SECOND};
use crate::trouble::{Trouble, longest_standstill};
use crate::world::{Damage, Fault, Sickness, TxnIndex, Way};
use leasehold_proto::{GroupId, META, NodeId};
use rand::Rng;
use rand::seq::IteratorRandom;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeFault {
    Kill,
    /// It transfers its groups first.
    Terminate,
    PowerLoss,
    /// Two or three replicas of a group die together.
    Blackout,
    BadDisk,
    /// Its folder is copied to another machine, or it goes back to the one that it left.
    Move,
    /// A store goes bad while the node runs. Such a run also has [damaged ranges](super::rot).
    Rot,
    Pause,
    /// Its clock stands still while it is paused, or jumps ahead.
    Clock,
    /// From every process.
    Isolate,
    /// From the other nodes, while coordinators still reach it.
    Depose,
    /// From one other node.
    Partial,
    StallLog,
    StallStores,
    Overload,
    /// Two shards cannot reach each other for longer than history is kept.
    Estrange,
    /// It is slow, is congested, or loses large packets. Only [`super::Shape::Sick`] has this.
    Sick,
}

impl NodeFault {
    pub const ALL: [NodeFault; 16] = {
        use NodeFault::*;
        [
            Kill,
            Terminate,
            PowerLoss,
            Blackout,
            BadDisk,
            Move,
            Rot,
            Pause,
            Clock,
            Isolate,
            Depose,
            Partial,
            StallLog,
            StallStores,
            Overload,
            Estrange,
        ]
    };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AppFault {
    Kill,
    Pause,
    Isolate,
    /// From all of a group's replicas but one.
    Partial,
    /// The same, and that one has no link to the leader.
    Corner,
    Jump,
    /// Its connections to a node, or that node's to its peers.
    Reset,
}

impl AppFault {
    pub const ALL: [AppFault; 7] = {
        use AppFault::*;
        [Kill, Pause, Isolate, Partial, Corner, Jump, Reset]
    };
}

impl Run {
    pub(super) fn within(&mut self, most: Micros) -> Micros {
        self.world.rng.random_range(0..=most)
    }

    pub(super) fn strike(&mut self, fault: Fault, lasting: Micros) {
        let oracle =
            self.world.leader(META).filter(|&node| !self.world.timeline.has(Trouble::Node(node), self.world.now));
        self.world.inflict(&fault);
        if oracle.is_some_and(|node| self.world.timeline.has(Trouble::Node(node), self.world.now)) {
            self.hurry_workers();
        }
        self.cues.push(self.world.now + lasting, Cue::Relieve(self.faults.len()));
        self.faults.push(Some(fault));
    }

    pub(super) fn relieve(&mut self, fault: usize) {
        if let Some(fault) = self.faults[fault].take() {
            self.world.relieve(&fault);
            self.parked.drain(..).for_each(|cue| self.cues.push(self.world.now, cue));
        }
    }

    pub(super) fn cut(&mut self, host: Host, others: impl IntoIterator<Item = Host>) -> Fault {
        let rng = &mut self.world.rng;
        let (way, cut) = (pick(rng, &[Way::Both, Way::Both, Way::In, Way::Out]), pick(rng, &[Cut::Drop, Cut::Hold]));
        Fault::Cut { host, others: others.into_iter().filter(|&other| other != host).collect(), way, cut }
    }

    pub(super) fn group(&mut self) -> (GroupId, Vec<NodeId>) {
        let group = self.world.newest_map().groups().choose(&mut self.world.rng).expect("a cluster has groups");
        (group, self.world.newest_map().replicas(group).to_vec())
    }

    /// Whether no node that shares a group with this one is in trouble.
    fn spares_majorities(&self, node: NodeId) -> bool {
        let map = self.world.newest_map();
        let peers = map.groups().map(|group| map.replicas(group)).filter(|replicas| replicas.contains(&node));
        !peers.flatten().any(|&peer| self.world.timeline.has(Trouble::Node(peer), self.world.now))
    }

    pub(super) fn node_fault(&mut self) {
        let gap = self.within(self.mix.node_gap);
        self.cues.push(self.world.now + gap, Cue::NodeFault);
        let (group, _) = self.group();
        self.fault_in(group);
    }

    pub(super) fn fault_in(&mut self, group: GroupId) {
        let replicas = self.world.newest_map().replicas(group).to_vec();
        let leader = self.world.leader(group).filter(|_| self.world.rng.random_ratio(2, 3));
        let node = leader.unwrap_or_else(|| pick(&mut self.world.rng, &replicas));
        if self.world.rng.random_ratio(1, 3) {
            self.world.back_up(node);
        }
        if self.world.status(node).is_none() || !(self.mix.overlapping || self.spares_majorities(node)) {
            return;
        }
        let longest = pick(&mut self.world.rng, &[50 * MS, 600 * MS, 2 * SECOND, self.mix.length / 3]);
        let (lasting, host, power) = (self.within(longest), Host::Node(node), self.world.rng.random());
        self.mislaid.take_if(|_| !self.world.has_bad_disk());
        let nodes = self.world.nodes().map(Host::Node);
        let fault = match pick(&mut self.world.rng, &self.mix.node_faults) {
            NodeFault::Blackout if self.mix.overlapping => return self.blackout(&replicas, longest),
            NodeFault::BadDisk if !self.world.has_bad_disk() && self.mix.overlapping && lasting % 4 == 0 => {
                return self.two_bad_disks(node, &replicas, longest);
            }
            NodeFault::BadDisk | NodeFault::StallLog
                if !self.world.has_bad_disk() && self.mix.overlapping && lasting % 2 == 1 =>
            {
                return self.relapse(node, &replicas);
            }
            NodeFault::Move if !self.world.has_bad_disk() => {
                let back = self.world.has_moved(node) && self.world.rng.random_ratio(3, 4);
                Fault::Crash {
                    node,
                    power: back && power,
                    damage: Some(if back { Damage::MovedBack } else { Damage::Moved }),
                }
            }
            NodeFault::BadDisk if !self.world.has_bad_disk() => {
                Fault::Crash { node, power, damage: Some(pick(&mut self.world.rng, &Damage::ALL)) }
            }
            NodeFault::Rot if !self.world.has_bad_disk() => return self.world.damage_store(node),
            NodeFault::Terminate => {
                self.world.transfer_leaders(node);
                self.pending += 1;
                let (patience, end) = (self.within(200 * MS), Fault::Crash { node, power: false, damage: None });
                if power && self.mix.overlapping && lasting % 2 == 0 {
                    // It then has to rejoin by its receipts.
                    let peer = replicas.into_iter().filter(|&peer| peer != node).choose(&mut self.world.rng);
                    let cut = peer.map(|peer| self.cut(Host::Node(peer), nodes));
                    let longer = lasting + self.within(3 * SECOND);
                    cut.into_iter().for_each(|cut| self.strike(cut, longer));
                }
                let cue = if power { Cue::ShutDown(node, lasting) } else { Cue::Strike(end, lasting) };
                return self.cues.push(self.world.now + patience, cue);
            }
            NodeFault::PowerLoss => Fault::Crash { node, power: true, damage: None },
            NodeFault::Kill | NodeFault::Blackout | NodeFault::BadDisk | NodeFault::Move | NodeFault::Rot => {
                Fault::Crash { node, power: false, damage: None }
            }
            NodeFault::Pause if lasting % 3 == 0 => Fault::StallIoThread(node),
            NodeFault::Pause => Fault::Pause { host, suspend: false },
            NodeFault::Clock if self.mix.overlapping && power => {
                let by = pick(&mut self.world.rng, &[lasting, 3_600 * SECOND]);
                return self.world.jump_clock(host, by);
            }
            NodeFault::Clock => Fault::Pause { host, suspend: true },
            NodeFault::Isolate => self.cut(host, nodes.chain(self.world.apps().map(Host::App))),
            NodeFault::Depose => self.cut(host, nodes),
            NodeFault::Partial => {
                let peer = replicas.into_iter().filter(|&peer| peer != node).choose(&mut self.world.rng);
                self.cut(host, peer.map(Host::Node))
            }
            NodeFault::Sick if group == META && self.mix.overlapping && power => return self.starve_oracle(&replicas),
            NodeFault::Sick if self.mix.overlapping && lasting % 5 == 0 => {
                return self.return_over_narrow_link(node, &replicas);
            }
            NodeFault::Sick => {
                use Sickness::*;
                let kinds =
                    [SlowProcessor, SlowWhenBusy, SlowDisk, SlowNetwork, LosesPacketsOver(200), LosesPacketsOver(500)];
                let (bytes, foreign) = (2_000 << self.within(7), self.within(1) * self.within(400 * MS));
                let lasting = self.within(8 * SECOND);
                let congested = Congested { bytes, foreign, until: self.world.now + lasting };
                let sickness = pick(&mut self.world.rng, &[&kinds[..], &[congested; 3]].concat());
                return self.strike(Fault::Sick(node, sickness), lasting);
            }
            NodeFault::Overload => Fault::Overload(node),
            NodeFault::Estrange if self.mix.overlapping => return self.estrange(&replicas),
            NodeFault::Estrange | NodeFault::StallLog => Fault::StallLog(node),
            NodeFault::StallStores => Fault::StallStores(node),
        };
        self.strike(fault, lasting);
    }

    /// The copy is of the folder that its receipts vouch for, so that a later fault may bring just that one back.
    pub(super) fn shut_down(&mut self, node: NodeId, lasting: Micros) {
        if self.world.status(node).is_none() {
            return self.pending -= 1;
        }
        self.world.give_receipts(node);
        self.world.back_up(node);
        let (after, power) = (self.within(60 * MS), self.world.rng.random_ratio(3, 4));
        self.cues.push(self.world.now + after, Cue::Strike(Fault::Crash { node, power, damage: None }, lasting));
    }

    /// One of its followers is away and the other slow, for long enough that the slow one may be replaced.
    fn starve_oracle(&mut self, replicas: &[NodeId]) {
        let leader = self.world.leader(META);
        let followers =
            replicas.iter().copied().filter(|&node| Some(node) != leader && self.world.status(node).is_some());
        let [away, slow] = Vec::from_iter(followers)[..] else { return };
        let (power, lasting) = (self.world.rng.random(), 2 * SECOND + self.within(4 * SECOND));
        self.strike(Fault::Crash { node: away, power, damage: None }, lasting);
        self.strike(Fault::Sick(slow, Sickness::SlowProcessor), lasting);
    }

    /// A peer is away for a while, and `node` has a narrow link from when it returns.
    fn return_over_narrow_link(&mut self, node: NodeId, replicas: &[NodeId]) {
        let Some(&peer) = replicas.iter().find(|&&it| it != node && self.world.status(it).is_some()) else { return };
        let (away, lasting, bytes) = (self.within(4 * SECOND), self.within(6 * SECOND), 16_000 << self.within(4));
        let narrow = Sickness::Congested { bytes, foreign: 0, until: self.world.now + away + lasting };
        self.strike(Fault::Crash { node: peer, power: false, damage: None }, away);
        self.pending += 1;
        self.cues.push(self.world.now + away, Cue::Strike(Fault::Sick(node, narrow), lasting));
        self.world.findings.tally.count("fault: return over a narrow link");
    }

    fn estrange(&mut self, replicas: &[NodeId]) {
        let ((_, others), lasting) = (self.group(), self.within(16 * SECOND));
        for &node in replicas.iter().filter(|node| !others.contains(node)) {
            let strangers = others.iter().filter(|other| !replicas.contains(other));
            let fault = self.cut(Host::Node(node), strangers.copied().map(Host::Node));
            self.strike(fault, lasting);
        }
    }

    fn blackout(&mut self, replicas: &[NodeId], longest: Micros) {
        let (power, spared) = (self.world.rng.random(), self.world.rng.random_range(0..2 * replicas.len()));
        let mut outage = longest;
        for (place, &node) in replicas.iter().enumerate() {
            if place != spared && self.world.status(node).is_some() {
                let lasting = self.within(longest);
                self.strike(Fault::Crash { node, power, damage: None }, lasting);
                outage = outage.min(lasting);
            }
        }
        // Before either is back, the one that keeps the leases stops too.
        if let Some(&node) = replicas.get(spared).filter(|_| !outage.is_multiple_of(3)) {
            let pause = Fault::Pause { host: Host::Node(node), suspend: false };
            let fault = if outage % 3 == 1 { pause } else { Fault::Crash { node, power: false, damage: None } };
            self.pending += 1;
            self.cues.push(self.world.now + outage / 2, Cue::Strike(fault, longest_standstill(self.mix.lease_ms)));
        }
    }

    /// One is empty, so the groups that have both must wait until the finale finds the other's folder.
    fn two_bad_disks(&mut self, first: NodeId, replicas: &[NodeId], longest: Micros) {
        let others = replicas.iter().copied().filter(|&node| node != first && self.world.status(node).is_some());
        let others: Vec<_> = others.collect();
        let Some(second) = others.into_iter().choose(&mut self.world.rng) else { return };
        let damage = pick(&mut self.world.rng, &[Damage::Empty, Damage::Old, Damage::OldLog, Damage::MovedBack]);
        for (node, damage) in [(first, Damage::Empty), (second, damage)] {
            let (power, lasting) = (self.world.rng.random(), self.within(longest));
            self.strike(Fault::Crash { node, power, damage: Some(damage) }, lasting);
        }
        self.world.findings.tally.count("fault: two bad disks");
        self.mislaid = Some(second);
    }

    pub(super) fn noise(&mut self) {
        let rng = &mut self.world.rng;
        let [lose, hold, repeat] =
            [[0.0, 0.0, 0.01, 0.2], [0.0, 0.02, 0.1, 0.5], [0.0, 0.02, 0.1, 0.3]].map(|it| pick(rng, &it));
        let delay = pick(rng, &[10 * MS, 10 * MS, 300 * MS, 2 * SECOND, 6 * SECOND]);
        let echoing = self.mix.echoing;
        let (repeat, delay) = if echoing { (0.5, pick(rng, &[300 * MS, SECOND, 3 * SECOND])) } else { (repeat, delay) };
        let (lasting, gap) = (self.within(6 * SECOND), self.within(3 * SECOND));
        self.strike(Fault::Noise(Noise { lose, hold, repeat, delay, echoing }), lasting);
        self.cues.push(self.world.now + lasting + gap, Cue::Noise);
    }

    pub(super) fn app_fault(&mut self) {
        let gap = self.within(self.mix.app_gap);
        self.cues.push(self.world.now + gap, Cue::AppFault);
        let kind = pick(&mut self.world.rng, &self.mix.app_faults);
        if self.world.rng.random() {
            return self.ambush = Some(kind);
        }
        let living: Vec<_> = self.world.apps().filter(|&app| self.world.is_alive(app)).collect();
        let app = pick(&mut self.world.rng, &living);
        self.strike_app(app, kind);
    }

    /// A transaction has stopped at a step of the protocol, so that a fault can strike exactly there.
    pub(super) fn stopped(&mut self, txn: TxnIndex) {
        let app = self.world.history.txns[txn].app;
        if let Some(kind) = self.ambush.take() {
            self.strike_app(app, kind);
        }
        self.thaw(txn);
    }

    pub(super) fn thaw(&mut self, txn: TxnIndex) {
        match self.world.history.txns[txn].app {
            app if !self.world.is_alive(app) => {}
            app if self.world.is_paused(app) => self.parked.push(Cue::Thaw(txn)),
            _ => self.world.thaw(txn),
        }
    }

    fn strike_app(&mut self, app: usize, kind: AppFault) {
        if !self.world.is_alive(app) || self.world.timeline.has(Trouble::Silent(app), self.world.now) {
            return;
        }
        let lease = Micros::from(self.mix.lease_ms) * MS;
        let spans = [(0, lease), (lease - 500 * MS, SECOND), (lease + HANDOFF, 1_500 * MS), (lease + 8 * SECOND, MS)];
        let (least, more) = pick(&mut self.world.rng, &spans);
        let (lasting, host, coin) = (least + self.within(more), Host::App(app), self.world.rng.random());
        let (group, replicas) = self.group();
        let node = pick(&mut self.world.rng, &replicas);
        let fault = match kind {
            AppFault::Pause | AppFault::Jump if self.gateways.contains(&app) => {
                return self.pause_behind_gateway(app, lasting);
            }
            AppFault::Kill => {
                self.world.kill_app(app, coin);
                return self.add_app();
            }
            AppFault::Jump => return self.world.jump_clock(host, if coin { lasting } else { 3_600 * SECOND }),
            AppFault::Reset if coin => return self.world.reset_peers(node),
            AppFault::Reset => return self.world.reset(app, node),
            AppFault::Pause if self.mix.overlapping && self.world.rng.random_ratio(1, 4) => {
                // Its shard sleeps as long, so nobody has expired it when it wakes.
                for node in replicas {
                    let lasting = lasting + self.within(200 * MS);
                    self.strike(Fault::Pause { host: Host::Node(node), suspend: false }, lasting);
                }
                Fault::Pause { host, suspend: coin }
            }
            AppFault::Pause => Fault::Pause { host, suspend: coin },
            AppFault::Isolate => self.cut(host, self.world.nodes().map(Host::Node)),
            AppFault::Partial | AppFault::Corner => {
                if let Some(leader) = self.world.leader(group).filter(|&leader| leader != node)
                    && kind == AppFault::Corner
                    && (self.mix.overlapping || self.spares_majorities(leader))
                {
                    // The leader takes the blame, so the follower counts as in touch with the majority.
                    let fault = self.cut(Host::Node(leader), [Host::Node(node)]);
                    self.strike(fault, lasting);
                }
                self.cut(host, replicas.into_iter().filter(|&it| it != node).map(Host::Node))
            }
        };
        self.strike(fault, lasting);
    }
}
