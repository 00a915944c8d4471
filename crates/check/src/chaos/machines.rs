//! Faults of a node's whole machine. All nodes share this one, so a boot is played by taking a node's marker away.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use serde_json::Value;

use super::disks;
use super::local::DEAD_AFTER_SECS;
use super::node_faults::{Nemesis, NodeFault};
use crate::history::FaultKind;

/// For the cluster to heal before and after a fault that needs every other disk to be good.
const PATIENCE: Duration = Duration::from_secs(30);

/// For an election, and for the survivors to exchange receipts.
const RECEIPTS: Duration = Duration::from_millis(2_500);

/// What a node that is down has on its machine.
pub struct Machine {
    folder: PathBuf,
    copy: PathBuf,
    markers: Vec<(PathBuf, Vec<u8>)>,
}

impl Machine {
    /// Keeps the folder in `copy`, and takes the marker. The node then starts as on a new machine, or after a boot.
    pub fn leave(folder: &Path, copy: &Path) -> Result<Machine> {
        disks::copy(folder, copy)?;
        Ok(Machine { folder: folder.into(), copy: copy.into(), markers: take_markers(folder)? })
    }

    /// The node then starts on what it left.
    pub fn come_back(&self) -> Result<()> {
        disks::copy(&self.copy, &self.folder)?;
        self.markers.iter().try_for_each(|(path, bytes)| Ok(fs::write(path, bytes)?))
    }
}

/// Removes the markers that name the folder. Only on Linux does one outlive its node.
pub fn take_markers(folder: &Path) -> Result<Vec<(PathBuf, Vec<u8>)>> {
    let name = [folder.as_os_str().as_bytes(), &[0]].concat();
    let Ok(entries) = fs::read_dir(format!("/dev/shm/leasehold-{}", folder.metadata()?.uid())) else {
        return Ok(Vec::new());
    };
    let read = entries.flatten().filter_map(|entry| Some((entry.path(), fs::read(entry.path()).ok()?)));
    let markers: Vec<_> = read.filter(|(_, bytes)| bytes.windows(name.len()).any(|it| it == name)).collect();
    markers.iter().try_for_each(|(path, _)| fs::remove_file(path).context("cannot remove a marker"))?;
    Ok(markers)
}

/// Whether all the node's replicas do, and each has a peer with proof.
pub fn asks_for_an_operator(status: &Value, address: &str) -> bool {
    let asks =
        |it: &Value| it["address"] == address && it["waiting"].as_str().is_some_and(|why| why.ends_with("operator"));
    let is_ready = |it: &Value| it["state"] == "follower" || it["state"] == "candidate";
    let mut groups = status["shards"].as_array().into_iter().flatten().chain([&status["meta"]]);
    groups.all(|group| group["replicas"].as_array().is_some_and(|all| all.iter().any(asks) && all.iter().any(is_ready)))
}

/// Whether every group has a leader.
pub fn serves(status: &Value) -> bool {
    status["shards"].as_array().into_iter().flatten().chain([&status["meta"]]).all(|group| group["leader"].is_string())
}

impl Nemesis<'_> {
    /// The shards that both nodes have go on by `rebooted`'s receipts, and `dead` then finds what they have committed.
    pub(super) fn reboot(&mut self, dead: usize, rebooted: usize, how: NodeFault) -> Result<()> {
        // Beside a disk that is still bad, a boot rightly needs an operator.
        if self.operator.wait_until_healthy(PATIENCE)?.is_some() {
            return Ok(());
        }
        let before = self.operator.status()?;
        let dead_from = self.announce("kill", &[dead]);
        self.cluster.kill(dead);
        let from;
        if how == NodeFault::Reboot {
            self.sleep(0..2_000);
            from = self.announce("stop in order", &[rebooted]);
            self.cluster.shut_down(rebooted)?;
        } else {
            std::thread::sleep(RECEIPTS);
            from = self.announce("lose power, and boot", &[rebooted]);
            self.cluster.kill(rebooted);
        }
        if how == NodeFault::PowerCut || self.rng.random_ratio(3, 4) {
            take_markers(&self.cluster.node(rebooted).dir)?;
        }
        self.sleep(0..2_000);
        self.cluster.restart(rebooted)?;
        self.record(FaultKind::Disk, rebooted, from, "rebooted")?;
        let has_meta = |node: usize| {
            let mut replicas = before["meta"]["replicas"].as_array().into_iter().flatten();
            replicas.any(|it| it["address"] == self.cluster.node(node).address)
        };
        // A change of members voids receipts.
        let is_settled = self.change.is_none()
            && before["moves"].get(0).is_none()
            && before["split"].is_null()
            && from - dead_from < DEAD_AFTER_SECS * 1_000_000;
        if is_settled
            && (how == NodeFault::Reboot || !(has_meta(dead) && has_meta(rebooted)))
            && let Some(problems) = self.operator.wait_until(PATIENCE, serves)?
        {
            self.stage.incident(format!("a boot beside a dead node has stopped a shard: {problems}"));
        }
        self.sleep(2_000..4_000);
        self.cluster.restart(dead)?;
        self.record(FaultKind::Kill, dead, dead_from, "")
    }

    /// Two nodes commit while `mover` is on a second machine. Then `keeper` dies, and `mover` starts on its first again.
    pub(super) fn move_back(&mut self, keeper: usize, mover: usize, behind: usize) -> Result<()> {
        let from = self.announce("kill, and start on a copy of its folder on another machine", &[mover]);
        self.cluster.kill(mover);
        let first = Machine::leave(&self.cluster.node(mover).dir, self.spare)?;
        self.cluster.restart(mover)?;
        self.record(FaultKind::Disk, mover, from, "moved")?;
        self.sleep(1_000..2_000);
        let behind_from = self.announce("kill", &[behind]);
        self.cluster.kill(behind);
        self.sleep(1_000..2_000);
        let from = self.announce("kill, and start the second on its first machine", &[keeper, mover]);
        [keeper, mover].into_iter().for_each(|node| self.cluster.kill(node));
        first.come_back()?;
        [mover, behind].into_iter().try_for_each(|node| self.cluster.restart(node))?;
        self.record(FaultKind::Disk, mover, from, "moved back")?;
        self.record(FaultKind::Kill, behind, behind_from, "")?;
        self.sleep(1_500..3_000);
        self.cluster.restart(keeper)?;
        self.record(FaultKind::Kill, keeper, from, "")
    }

    /// Two nodes commit without the third. One comes back empty, and the other from an image of its machine. In the end the
    /// operator finds the folder that the image replaced, and so can accept the risk without loss. A peer that remembered
    /// the image's start would take that folder for old, so the other two nodes are put back as they were before it.
    pub(super) fn two_bad_disks(&mut self, emptied: usize, imaged: usize, behind: usize) -> Result<()> {
        if self.change.is_some() || self.operator.wait_until_healthy(PATIENCE)?.is_some() {
            return Ok(());
        }
        let (folder, found) = (self.cluster.node(imaged).dir.clone(), self.spare.with_extension("found"));
        self.save_disk(imaged)?;
        let behind_from = self.announce("kill", &[behind]);
        self.cluster.kill(behind);
        self.sleep(1_000..2_000);
        let from = self.announce("restart with an empty folder, and from an old image", &[emptied, imaged]);
        [emptied, imaged].into_iter().for_each(|node| self.cluster.kill(node));
        disks::empty(&self.cluster.node(emptied).dir)?;
        Machine::leave(&folder, &found)?;
        disks::copy(self.spare, &folder)?;
        let unaware = Machine::leave(&self.cluster.node(behind).dir, &self.spare.with_extension("unaware"))?;
        unaware.come_back()?;
        [emptied, imaged, behind].into_iter().try_for_each(|node| self.cluster.restart(node))?;
        self.sleep(2_000..3_000);

        self.announce("boot on its true folder, and accept the risk", &[imaged]);
        [emptied, imaged, behind].into_iter().for_each(|node| self.cluster.kill(node));
        disks::empty(&self.cluster.node(emptied).dir)?;
        unaware.come_back()?;
        take_markers(&folder)?;
        disks::copy(&found, &folder)?;
        [emptied, behind, imaged].into_iter().try_for_each(|node| self.cluster.restart(node))?;
        self.record(FaultKind::Kill, behind, behind_from, "")?;
        // The word counts only for disks that have answered.
        let address = self.cluster.node(imaged).address.clone();
        if let Some(problems) = self.operator.wait_until(PATIENCE, |status| asks_for_an_operator(status, &address))? {
            self.stage.incident(format!("a node does not ask for an operator: {problems}"));
        }
        if !self.operator.run(&["accept-risk", &address, "--intact", "--yes"])? {
            self.stage.incident("`accept-risk` has failed".into());
        }
        if let Some(problems) = self.operator.wait_until_healthy(PATIENCE)? {
            self.stage.incident(format!("the cluster does not heal after `accept-risk`: {problems}"));
        }
        [emptied, imaged].into_iter().try_for_each(|node| self.record(FaultKind::Disk, node, from, "two bad disks"))
    }
}
