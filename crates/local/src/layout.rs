//! What a local cluster's folder remembers between runs.

use crate::Options;
use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::{Ipv4Addr, UdpSocket};
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{LazyLock, Mutex};
use tokio::net::TcpSocket;

const FILE: &str = "layout.json";
const FORMAT: u32 = 1;
const PORTS: Range<u16> = 10_000..30_000;
/// A process claims this many ports at a time.
const BLOCK: u16 = 20;

#[derive(Debug, Serialize, Deserialize)]
pub struct Layout {
    format: u32,
    pub addresses: Vec<String>,
    /// At its creation.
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

/// Consecutive loopback ports that are free now, and that neither a recent call nor another living process has been given.
///
/// They lie below the range that the system gives to outgoing connections, so none is taken while its node is down.
pub fn free_ports(count: usize) -> Result<Vec<u16>> {
    static NEXT: LazyLock<AtomicUsize> = LazyLock::new(|| rand::random_range(0..PORTS.len()).into());
    for _ in PORTS {
        let ports: Vec<u16> = PORTS.skip(NEXT.fetch_add(count, Relaxed) % PORTS.len()).take(count).collect();
        if ports.len() == count && ports.iter().all(|&port| claim(port) && bind(port).is_ok()) {
            return Ok(ports);
        }
    }
    bail!("found no {count} free ports")
}

/// A port looks free until its node starts, and while that is down. So a process keeps others out of the port's block, until it
/// ends, by binding the block's first port for UDP.
fn claim(port: u16) -> bool {
    static CLAIMS: Mutex<BTreeMap<u16, UdpSocket>> = Mutex::new(BTreeMap::new());
    let (mut claims, first) = (CLAIMS.lock().expect("no holder panics"), port - port % BLOCK);
    claims.contains_key(&first)
        || UdpSocket::bind((Ipv4Addr::LOCALHOST, first)).map(|it| claims.insert(first, it)).is_ok()
}

/// It does not listen, since a child that another thread is starting would keep the port from its node.
fn bind(port: u16) -> std::io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv4Addr::LOCALHOST, port).into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn clusters_that_start_together_get_different_ports() {
        let ports: BTreeSet<u16> = (0..500).flat_map(|_| free_ports(3).unwrap()).collect();
        assert_eq!(ports.len(), 1_500);
    }

    #[test]
    fn two_processes_never_share_a_block() {
        let as_another = |port: u16| UdpSocket::bind((Ipv4Addr::LOCALHOST, port - port % BLOCK)).ok();
        assert!(as_another(free_ports(1).unwrap()[0]).is_none());
        let theirs = PORTS.into_iter().find_map(as_another).unwrap();
        assert!(!claim(theirs.local_addr().unwrap().port() + 1));
    }

    #[test]
    fn a_port_with_a_listener_is_not_free() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        assert!(bind(listener.local_addr().unwrap().port()).is_err());
    }
}
