//! Causes one fault of the nodes after another.
//!
//! Only one node of a run ever loses its disk unattended: with two bad disks a shard rightly waits for an operator.

use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use clap::ValueEnum;
use leasehold_local::{Cluster, Flow, Proxy};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::disks;
use super::membership::Change;
use super::operator::Operator;
use super::stage::{Stage, node_name, node_names, random_cut};
use super::upgrade::{Plan, Upgrade};
use crate::history::{Fault, FaultKind, Micros, now};

/// Something that can be done to the nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum NodeFault {
    /// Nothing
    None,
    /// SIGKILL for one node
    Kill,
    /// SIGKILL for two, which come back one after the other
    KillTwo,
    /// SIGKILL for all
    KillAll,
    /// SIGSTOP for one
    Pause,
    /// SIGSTOP for two or all
    PauseMany,
    /// SIGTERM and a restart for each node in turn
    Rolling,
    /// One node is cut off from the others, one way or both, and perhaps from the coordinators
    Isolate,
    /// The link between two nodes is cut, one way or both
    CutLink,
    /// A node comes back with an earlier copy of its folder
    OldDisk,
    /// A node comes back with an empty folder
    EmptyDisk,
    /// A node comes back with a flipped byte in one of its files
    FlipByte,
    /// A node comes back with one of its files cut short
    Truncate,
    /// Bytes flip in the stores of a running node, and are left for it to find
    Rot,
    /// Bytes flip in the rows of two replicas of each shard, a node may be killed, and `scrub` must mend it all
    RotTwo,
    /// Two nodes commit without the third; then one dies and the other loses those commits from its disk
    LoneCopy,
    /// A node moves to another machine, and later starts on the folder that it left on the first
    MoveBack,
    /// One node is dead while another stops in order, and mostly comes back without its marker, as in a new container
    Reboot,
    /// One node is dead while another's machine loses power and boots
    PowerCut,
    /// One node comes back empty and another from an old image, until an operator steps in. Only with 3 nodes
    TwoBadDisks,
    /// A node is drained, removed, wiped and added again, while other faults go on. Needs 4 nodes
    Replace,
    /// A node stays dead until its replicas are rebuilt elsewhere. Needs 4 nodes
    StayDead,
    /// One follower of the meta group is dead while the other runs a third of the time, so that it is replaced. Needs 4 nodes
    Starve,
    /// One node runs a third of the time, and then another is paused too
    Straggle,
    /// A shard is split, and a node may be killed meanwhile
    Split,
    /// A zone's nodes are killed or cut off together. Needs --regions
    LoseZone,
    /// Another zone should lead. Needs --regions
    LeadFrom,
}

impl NodeFault {
    pub(super) fn needs_a_spare_node(&self) -> bool {
        matches!(self, Self::Replace | Self::StayDead | Self::Starve)
    }

    pub(super) fn needs_regions(&self) -> bool {
        matches!(self, Self::LoseZone | Self::LeadFrom)
    }

    /// A gentle choice leaves every shard a majority, which P4 and P5 need in order to be judged.
    fn weight(&self, nodes: usize, gentle: bool, has_regions: bool) -> u32 {
        match self {
            _ if self.needs_regions() => 6 * u32::from(has_regions),
            Self::None => 0,
            _ if self.needs_a_spare_node() && nodes == 3 => 0,
            Self::TwoBadDisks if nodes > 3 => 0,
            Self::Kill | Self::Pause | Self::Isolate | Self::CutLink | Self::Replace if gentle => 3,
            Self::Rolling | Self::StayDead | Self::Split => 1,
            _ => u32::from(!gentle),
        }
    }
}

pub struct Nemesis<'a> {
    pub cluster: &'a mut Cluster,
    /// The proxy through which all coordinators reach each node.
    pub doors: &'a [Proxy],
    pub stage: &'a Stage,
    pub rng: SmallRng,
    /// Where an old copy of a data folder is kept.
    pub spare: &'a Path,
    pub operator: &'a Operator,
    pub change: Option<Change>,
    pub has_regions: bool,
}

impl Nemesis<'_> {
    pub fn run(mut self, allowed: &[NodeFault], upgrade: Option<&Upgrade>) -> Result<()> {
        let nodes = self.cluster.node_count();
        let half = self.stage.time_left() / 2;
        let bad_disk = self.rng.random_range(0..nodes);
        let mut plan = upgrade.map(|upgrade| Plan::new(upgrade, nodes, &mut self.rng));
        loop {
            let quiet_since = now();
            let goes_on = self.stage.sleep(&mut self.rng, 500..5_500);
            self.restart_crashed(quiet_since)?;
            if !goes_on {
                return self.finish_change();
            }
            self.advance_change()?;
            plan.iter_mut().try_for_each(|plan| self.advance_upgrade(plan))?;
            let gentle = self.stage.time_left() > half;
            let fault = match allowed.choose(&mut self.rng) {
                Some(fault) => *fault,
                None => *NodeFault::value_variants()
                    .choose_weighted(&mut self.rng, |fault| fault.weight(nodes, gentle, self.has_regions))?,
            };
            let since = now();
            self.cause(fault, bad_disk)?;
            self.restart_crashed(since)?;
        }
    }

    fn cause(&mut self, fault: NodeFault, bad_disk: usize) -> Result<()> {
        let mut nodes: Vec<usize> = (0..self.cluster.node_count()).collect();
        nodes.shuffle(&mut self.rng);
        match fault {
            NodeFault::None => Ok(()),
            NodeFault::Kill => self.kill(&nodes[..1]),
            NodeFault::KillTwo => self.kill(&nodes[..2]),
            NodeFault::KillAll => self.kill(&nodes),
            NodeFault::Pause => self.pause(&nodes[..1]),
            NodeFault::PauseMany => {
                let count = self.rng.random_range(2..=nodes.len());
                self.pause(&nodes[..count])
            }
            NodeFault::Rolling => nodes.into_iter().try_for_each(|node| self.terminate(node)),
            NodeFault::Isolate => {
                let from_coordinators = self.rng.random_bool(0.5);
                self.cut(nodes[0], &nodes[1..], from_coordinators)
            }
            NodeFault::CutLink => self.cut(nodes[0], &nodes[1..2], false),
            NodeFault::OldDisk => {
                self.save_disk(bad_disk)?;
                self.sleep(300..2_000);
                self.spoil_disk(bad_disk, fault)
            }
            NodeFault::EmptyDisk | NodeFault::FlipByte | NodeFault::Truncate => self.spoil_disk(bad_disk, fault),
            NodeFault::Rot => self.rot(bad_disk),
            NodeFault::RotTwo => self.rot_two(nodes[0]),
            NodeFault::Replace => self.replace(nodes[0]),
            NodeFault::StayDead => self.stay_dead(nodes[0], nodes[1] < nodes[2]),
            NodeFault::Starve => self.starve(),
            NodeFault::Straggle => self.straggle(nodes[0], nodes[1]),
            NodeFault::LoneCopy => {
                nodes.retain(|&node| node != bad_disk);
                self.lone_copy(nodes[0], bad_disk, nodes[1])
            }
            NodeFault::MoveBack => {
                nodes.retain(|&node| node != bad_disk);
                self.move_back(nodes[0], bad_disk, nodes[1])
            }
            NodeFault::Split => self.split(nodes[0]),
            NodeFault::LoseZone => self.lose_zone(nodes[0]),
            NodeFault::LeadFrom => self.lead_from(),
            NodeFault::Reboot | NodeFault::PowerCut => self.reboot(nodes[0], nodes[1], fault),
            NodeFault::TwoBadDisks if nodes.len() == 3 => self.two_bad_disks(nodes[0], nodes[1], nodes[2]),
            NodeFault::TwoBadDisks => Ok(()),
        }
    }

    pub(super) fn kill(&mut self, nodes: &[usize]) -> Result<()> {
        let from = self.announce("kill", nodes);
        nodes.iter().for_each(|&node| self.cluster.kill(node));
        nodes.iter().try_for_each(|&node| {
            self.sleep(0..4_000 / nodes.len() as u64);
            self.cluster.restart(node)?;
            self.record(FaultKind::Kill, node, from, "")
        })
    }

    fn pause(&mut self, nodes: &[usize]) -> Result<()> {
        let from = self.announce("pause", nodes);
        nodes.iter().for_each(|&node| self.cluster.pause(node));
        self.sleep(100..6_000);
        nodes.iter().for_each(|&node| self.cluster.resume(node));
        nodes.iter().try_for_each(|&node| self.record(FaultKind::Pause, node, from, ""))
    }

    fn terminate(&mut self, node: usize) -> Result<()> {
        let from = self.announce("terminate", &[node]);
        self.cluster.terminate(node)?;
        self.cluster.restart(node)?;
        self.record(FaultKind::Kill, node, from, "SIGTERM")?;
        self.sleep(1_000..2_500);
        Ok(())
    }

    fn cut(&mut self, node: usize, peers: &[usize], from_coordinators: bool) -> Result<()> {
        let (kind, sends, hears) = random_cut(&mut self.rng);
        let detail = format!("sends {sends:?}, hears {hears:?}");
        let also = if from_coordinators { " and the coordinators" } else { "" };
        let from = self.announce(&format!("cut from {}{also}: {detail}", node_names(peers).join(", ")), &[node]);
        for &peer in peers {
            self.cluster.cut(node, peer, sends);
            self.cluster.cut(peer, node, hears);
        }
        if from_coordinators {
            self.doors[node].set(hears, sends);
        }
        self.sleep(300..7_000);
        self.cluster.heal();
        self.doors[node].heal();
        let peers = if from_coordinators { Vec::new() } else { node_names(peers) };
        self.stage.record(Fault { peers, ..Fault::new(kind, &node_name(node), from, Some(now()), &detail) })
    }

    pub(super) fn save_disk(&mut self, node: usize) -> Result<()> {
        let from = self.announce("kill, and copy its folder", &[node]);
        self.cluster.kill(node);
        disks::copy(&self.cluster.node(node).dir, self.spare)?;
        self.cluster.restart(node)?;
        self.record(FaultKind::Kill, node, from, "")
    }

    fn spoil_disk(&mut self, node: usize, how: NodeFault) -> Result<()> {
        let from = now();
        self.cluster.kill(node);
        let dir = self.cluster.node(node).dir.clone();
        let mut rng = super::load::rng(self.rng.random(), ());
        // The log has few files and the state stores have many, but each should get its share.
        let (part, mut files) =
            (dir.join(if rng.random_bool(0.5) { "log" } else { "stores" }), disks::files_in_use(&dir)?);
        files.retain(|file| file.starts_with(&part));
        let detail = match (how, files.choose(&mut rng)) {
            (NodeFault::OldDisk, _) => disks::copy(self.spare, &dir).map(|()| "an old folder".to_owned())?,
            (NodeFault::FlipByte, Some(file)) => {
                format!("{} flipped at {}", file.display(), disks::flip(file, &mut rng)?)
            }
            (NodeFault::Truncate, Some(file)) => {
                format!("{} cut to {}", file.display(), disks::truncate(file, &mut rng)?)
            }
            _ => disks::empty(&dir).map(|()| "an empty folder".to_owned())?,
        };
        self.announce(&format!("restart with {detail}"), &[node]);
        self.cluster.restart(node)?;
        if self.rng.random_bool(0.3) {
            // A second start must not make the disk look sound.
            self.sleep(0..300);
            self.cluster.restart(node)?;
        }
        self.record(FaultKind::Disk, node, from, &detail)
    }

    /// Afterwards only `keeper` has the latest commits, and the other two must wait for it.
    fn lone_copy(&mut self, keeper: usize, loser: usize, behind: usize) -> Result<()> {
        self.save_disk(loser)?;
        let cut_from = self.announce("cut from the other nodes", &[behind]);
        self.cluster.isolate(behind, Flow::Drop, Flow::Drop);
        self.sleep(1_500..2_500);
        let killed_from = self.announce("kill", &[keeper]);
        self.cluster.kill(keeper);
        let how = if self.rng.random_bool(0.5) { NodeFault::OldDisk } else { NodeFault::EmptyDisk };
        self.spoil_disk(loser, how)?;
        self.cluster.heal();
        self.record(FaultKind::Cut, behind, cut_from, "")?;
        self.sleep(1_500..3_000);
        self.cluster.restart(keeper)?;
        self.record(FaultKind::Kill, keeper, killed_from, "")
    }

    fn restart_crashed(&mut self, since: Micros) -> Result<()> {
        for node in 0..self.cluster.node_count() {
            if let Some(status) = self.cluster.reap(node).filter(|_| !self.stage.is_aborted()) {
                self.stage.incident(format!("{} ended unasked ({status})", node_name(node)));
                self.cluster.restart(node)?;
                self.record(FaultKind::Disk, node, since, "it ended unasked")?;
            }
        }
        Ok(())
    }

    /// Returns the time before the fault.
    pub(super) fn announce(&self, what: &str, nodes: &[usize]) -> Micros {
        self.stage.say(&format!("{}: {what}", node_names(nodes).join(", ")));
        now()
    }

    pub(super) fn record(&self, kind: FaultKind, node: usize, from: Micros, detail: &str) -> Result<()> {
        self.stage.record(Fault::new(kind, &node_name(node), from, Some(now()), detail))
    }

    pub(super) fn sleep(&mut self, millis: Range<u64>) {
        self.stage.sleep(&mut self.rng, millis);
    }
}
