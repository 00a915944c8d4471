//! What a local cluster's folder remembers between runs.

use crate::Options;
use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use std::net::TcpListener;
use std::path::Path;

const FILE: &str = "layout.json";
const FORMAT: u32 = 1;

#[derive(Debug, Serialize, Deserialize)]
pub struct Layout {
    format: u32,
    pub addresses: Vec<String>,
    pub shards: u32,
    /// `init` has succeeded, and must never run again: a second one could turn emptied disks into a new cluster.
    pub created: bool,
}

impl Layout {
    pub fn new(options: &Options) -> Result<Layout> {
        ensure!(options.nodes > 0, "a cluster needs at least one node");
        let ports = match options.port {
            None => free_ports(options.nodes)?,
            Some(first) => {
                let ports: Vec<u16> = (first..=u16::MAX).take(options.nodes).collect();
                ensure!(first > 0 && ports.len() == options.nodes, "{} ports cannot start at {first}", options.nodes);
                ports
            }
        };
        let addresses = ports.iter().map(|port| format!("127.0.0.1:{port}")).collect();
        Ok(Layout { format: FORMAT, addresses, shards: options.shards, created: false })
    }

    /// The layout of the cluster that has been created in `dir`, if there is one.
    pub fn read(dir: &Path) -> Result<Option<Layout>> {
        let path = dir.join(FILE);
        if !path.exists() {
            return Ok(None);
        }
        let layout: Layout =
            serde_json::from_slice(&std::fs::read(&path)?).with_context(|| format!("{} is damaged", path.display()))?;
        ensure!(layout.format == FORMAT, "{} is from another version of Leasehold", path.display());
        Ok(Some(layout).filter(|layout| layout.created))
    }

    pub fn write(&self, dir: &Path) -> Result<()> {
        write_json(&dir.join(FILE), self)
    }
}

/// Readers see all of the file or none of it.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let draft = path.with_extension("new");
    let file = std::fs::File::create(&draft).with_context(|| format!("cannot write {}", draft.display()))?;
    serde_json::to_writer_pretty(&file, value)?;
    file.sync_all()?;
    Ok(std::fs::rename(draft, path)?)
}

/// Consecutive loopback ports that are free now.
///
/// They lie below the range that the system gives to outgoing connections, so none is taken while its node is down.
pub fn free_ports(count: usize) -> Result<Vec<u16>> {
    for _ in 0..100 {
        let ports: Vec<u16> = (rand::random_range(10_000..30_000)..32_768).take(count).collect();
        if ports.len() == count && ports.iter().all(|&port| TcpListener::bind(("127.0.0.1", port)).is_ok()) {
            return Ok(ports);
        }
    }
    bail!("found no {count} free ports")
}
