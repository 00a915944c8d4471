//! Replaces nodes while the other faults go on: drain, remove, wipe, add.
//!
//! Invariant: a folder is wiped only after the cluster has said that it forgot the node.
//!
//! A command may fail and still take effect, so each step starts from what `status` shows.

use std::time::{Duration, Instant};

use anyhow::Result;
use rand::Rng;
use serde_json::Value;

use super::disks;
use super::node_faults::Nemesis;
use crate::history::FaultKind;

/// How long the last replacement may take once the faults are over.
const PATIENCE: Duration = Duration::from_secs(60);

/// The one replacement that is under way.
#[derive(Clone, Copy)]
pub enum Change {
    Leaving(usize),
    Joining(usize),
}

impl Nemesis<'_> {
    pub(super) fn replace(&mut self, node: usize) -> Result<()> {
        self.change.get_or_insert(Change::Leaving(node));
        self.advance_change()
    }

    /// The node is dead for long enough that its replicas are rebuilt elsewhere. It then comes back,
    /// unless it has been replaced by then.
    pub(super) fn stay_dead(&mut self, node: usize, replace: bool) -> Result<()> {
        let from = self.announce("kill, and leave it dead", &[node]);
        self.cluster.kill(node);
        if replace {
            self.change.get_or_insert(Change::Leaving(node));
        }
        for _ in 0..3 {
            self.sleep(2_500..3_500);
            self.advance_change()?;
        }
        self.cluster.restart(node)?;
        self.record(FaultKind::Kill, node, from, "it stayed dead")
    }

    pub(super) fn starve(&mut self) -> Result<()> {
        let status = self.operator.status()?;
        let replicas = status["meta"]["replicas"].as_array().into_iter().flatten();
        let node =
            |it: &Value| (0..self.cluster.node_count()).find(|&n| it["address"] == *self.cluster.node(n).address);
        let followers = Vec::from_iter(replicas.filter(|it| it["state"] == "follower").filter_map(node));
        let [dead, starved] = followers[..] else { return Ok(()) };
        let from = self.announce("kill the first, and starve the second", &[dead, starved]);
        self.cluster.kill(dead);
        self.stutter(starved, 2_000..8_000);
        self.cluster.restart(dead)?;
        self.record(FaultKind::Kill, dead, from, "")?;
        self.record(FaultKind::Pause, starved, from, "two thirds of the time")
    }

    /// The slow node's groups leave it, and the elections that follow must pass it over.
    pub(super) fn straggle(&mut self, slow: usize, lost: usize) -> Result<()> {
        let from = self.announce("starve the first, and later pause the second", &[slow, lost]);
        self.stutter(slow, 500..3_000);
        let paused_at = crate::history::now();
        self.cluster.pause(lost);
        self.stutter(slow, 500..4_000);
        self.cluster.resume(lost);
        self.record(FaultKind::Pause, lost, paused_at, "")?;
        self.record(FaultKind::Pause, slow, from, "two thirds of the time")
    }

    fn stutter(&mut self, node: usize, ms: std::ops::Range<u64>) {
        let until = Instant::now() + Duration::from_millis(self.rng.random_range(ms));
        while Instant::now() < until {
            self.cluster.pause(node);
            std::thread::sleep(Duration::from_millis(20));
            self.cluster.resume(node);
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    pub(super) fn finish_change(&mut self) -> Result<()> {
        let start = Instant::now();
        while self.change.is_some() && !self.stage.is_aborted() {
            if start.elapsed() > PATIENCE {
                let problems = &self.operator.status()?["problems"];
                self.stage.incident(format!("a node is not replaced {PATIENCE:?} after the last fault: {problems}"));
                break;
            }
            self.advance_change()?;
            std::thread::sleep(Duration::from_millis(200));
        }
        Ok(())
    }

    /// Takes the next step, if the cluster is ready for it.
    pub(super) fn advance_change(&mut self) -> Result<()> {
        let Some(change @ (Change::Leaving(node) | Change::Joining(node))) = self.change else { return Ok(()) };
        let (address, status) = (self.cluster.node(node).address.clone(), self.operator.status()?);
        let Some(members) = status["nodes"].as_array().filter(|_| status["serving"] == true) else { return Ok(()) };
        let member = members.iter().find(|member| member["address"] == *address);
        let command: &[&str] = match (change, member) {
            (Change::Leaving(_), Some(member)) if member["draining"] == true => &["remove-node", &address],
            (Change::Leaving(_), Some(_)) => &["drain-node", &address, "--no-wait"],
            (Change::Leaving(_), None) => {
                let from = self.announce("restart as a new, empty node", &[node]);
                self.cluster.kill(node);
                disks::empty(&self.cluster.node(node).dir)?;
                self.cluster.restart(node)?;
                self.record(FaultKind::Kill, node, from, "replaced")?;
                self.change = Some(Change::Joining(node));
                &["add-node", &address]
            }
            (Change::Joining(_), None) => &["add-node", &address],
            (Change::Joining(_), Some(_)) => {
                self.change = None;
                return Ok(());
            }
        };
        if self.operator.run(command)? {
            self.announce(command[0], &[node]);
            if command[0] == "remove-node" {
                return self.advance_change();
            }
        }
        Ok(())
    }
}
