//! Damages the stores of nodes that run.
//!
//! Invariant: each shard keeps one replica whose files are all sound, so nothing may be lost.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::Value;

use super::disks;
use super::node_faults::Nemesis;
use crate::history::FaultKind;

/// For `scrub`, while it sees nothing advance.
const PATIENCE: Duration = Duration::from_secs(30);

impl Nemesis<'_> {
    pub(super) fn rot(&mut self, node: usize) -> Result<()> {
        let from = self.announce("flip bytes in its stores while it runs", &[node]);
        let stores = self.cluster.node(node).dir.join("stores");
        let flips = self.flip_some(&list(&stores)?, |_| true)?;
        self.record(FaultKind::Disk, node, from, &flips.join(", "))
    }

    /// `victim` may be killed while the damage is there.
    pub(super) fn rot_two(&mut self, victim: usize) -> Result<()> {
        // Earlier faults may have left damage, or a replica without a store.
        if self.operator.scrub(PATIENCE)?.is_some() {
            return Ok(());
        }
        let nodes = Vec::from_iter(0..self.cluster.node_count());
        let from = self.announce("flip bytes in two replicas of each shard", &nodes);
        let mut flips = vec![Vec::new(); nodes.len()];
        for shard in 0..self.operator.shards()?.unwrap_or_default() {
            let mut stores = Vec::new();
            for &node in &nodes {
                let mut own = list(&self.cluster.node(node).dir.join("stores"))?;
                own.retain(|it| {
                    it.file_name().is_some_and(|it| it.to_string_lossy().starts_with(&format!("{shard}-")))
                });
                stores.extend((!own.is_empty()).then_some((node, own)));
            }
            // A damaged manifest or checkpoint costs the whole store, and two of those need an operator.
            let has_rows = |file: &Path| file.extension().is_some_and(|it| it == "table" || it == "values");
            for (node, own) in Vec::from_iter(stores.choose_multiple(&mut self.rng, 2)) {
                flips[*node].extend(self.flip_some(own, has_rows)?);
            }
        }
        self.sleep(0..2_000);
        if self.rng.random_bool(0.5) {
            // The others scrub once for each absence, so this one must not continue one from before the damage.
            self.operator.wait_until(PATIENCE, has_caught_up)?;
            self.kill(&[victim])?;
        }
        if let Some(report) = self.operator.scrub(PATIENCE)? {
            self.stage.incident(format!("`scrub` does not mend two damaged replicas: {report}"));
        }
        nodes.into_iter().try_for_each(|node| self.record(FaultKind::Disk, node, from, &flips[node].join(", ")))
    }

    /// Says what it did. The node deletes files meanwhile.
    fn flip_some(&mut self, stores: &[PathBuf], which: impl Fn(&Path) -> bool) -> Result<Vec<String>> {
        let (mut rng, mut files, mut flips) = (super::load::rng(self.rng.random(), ()), Vec::new(), Vec::new());
        for store in stores {
            files.extend(list(store)?.into_iter().filter(|file| which(file)));
        }
        for _ in 0..rng.random_range(1..=4 * stores.len().max(1)) {
            let Some(file) = files.choose(&mut rng) else { break };
            if let Some(offset) = unless_gone(disks::flip(file, &mut rng))? {
                flips.push(format!("{} flipped at {offset}", file.display()));
            }
        }
        Ok(flips)
    }
}

fn has_caught_up(status: &Value) -> bool {
    let shards = status["shards"].as_array().into_iter().flatten();
    let mut replicas = shards.filter_map(|shard| shard["replicas"].as_array()).flatten();
    !status.is_null() && replicas.all(|it| it["state"] == "leader" || it["state"] == "follower")
}

fn list(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = unless_gone(dir.read_dir())?.into_iter().flatten();
    let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}

/// Or still empty.
fn unless_gone<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => Ok(None),
        result => result.map(Some),
    }
}
