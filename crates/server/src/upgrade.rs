//! Keeps a node from upgrading its folder too early.
//!
//! Invariant: a folder stays as the old build left it while a peer answers that this build cannot join. Upgraded, the
//! node could neither serve nor go back.

use anyhow::{Error, Result, anyhow, bail};
use leasehold_net::{Routes, Session, Tls, rustls};
use leasehold_node::recorded_peers;
use leasehold_proto::NodeId;
use leasehold_proto::format::OLDEST;
use leasehold_proto::wire::{self, Hello, Refusal};
use leasehold_store::DataFolder;
use std::io::Read;
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

/// A peer that is silent for this long counts as stopped.
const PATIENCE: Duration = Duration::from_secs(3);

/// It comes before the node listens, so that nodes which start together do not wait for each other. Returns whether the
/// folder is old and has no record of its peers, so that [`await_peers`] must follow.
pub fn check_peers(dir: &Path, tls: Option<&Tls>) -> Result<bool> {
    let Some(record) = DataFolder::record_before_upgrade(dir)? else { return Ok(DataFolder::is_old(dir)) };
    let (routes, (report, answers)) = (Routes::from_env()?, channel());
    for peer in recorded_peers(&record)? {
        let (address, tls, report) = (routes.resolve(&peer).to_owned(), tls.cloned(), report.clone());
        std::thread::Builder::new().spawn(move || {
            report.send((peer, Session::open(&address, tls.as_ref(), PATIENCE).map(|it| it.format))).is_ok()
        })?;
    }
    drop(report);
    let deadline = Instant::now() + PATIENCE;
    while let Ok((peer, format)) = answers.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
        if let Ok(format @ ..OLDEST) = format {
            // Its peers would take the format from this node, without the checks of `finalize`.
            bail!(
                "this build needs format {OLDEST}, and {peer} has format {format}. {} has not been upgraded: \
                 start the build before on it, and run `leasehold finalize` first",
                dir.display()
            );
        }
        let (why, remedy) = match format.as_ref().err().and_then(Refusal::of) {
            Some(why @ Refusal::Format { known: ..OLDEST, .. }) => (why, "To upgrade"),
            // These hide the peer's version.
            Some(why @ (Refusal::Tls | Refusal::NoTls | Refusal::Certificate(_))) => (why, "Check --tls. To upgrade"),
            _ => continue,
        };
        return Err(too_early(dir, &peer, why, remedy));
    }
    Ok(false)
}

/// A node whose WAL is lost knows no peer. But those that run know this node, and dial it at least twice a second.
pub fn await_peers(dir: &Path, listener: &TcpListener, tls: Option<&Tls>) -> Result<()> {
    let (deadline, (report, old_peers)) = (Instant::now() + PATIENCE, channel());
    while Instant::now() < deadline {
        let mut pause = Duration::from_millis(10);
        if let Ok((socket, from)) = listener.accept() {
            let (tls, report) = (tls.cloned(), report.clone());
            std::thread::Builder::new()
                .spawn(move || old_peer(socket, tls).map(|it| report.send((from, it)).is_ok()))?;
            pause = Duration::ZERO;
        }
        if let Ok((from, (node, why))) = old_peers.recv_timeout(pause) {
            return Err(too_early(dir, &format!("node {node} at {}", from.ip()), &why, "To upgrade"));
        }
    }
    Ok(())
}

/// The caller's number, if it is a node of another version. Any other caller dials again.
fn old_peer(socket: TcpStream, tls: Option<Tls>) -> Option<(NodeId, Refusal)> {
    socket.set_read_timeout(Some(PATIENCE)).ok()?;
    let mut stream: Box<dyn Read> = match tls {
        Some(tls) => {
            Box::new(rustls::StreamOwned::new(rustls::ServerConnection::new(tls.server_config()).ok()?, socket))
        }
        None => Box::new(socket),
    };
    let (mut hello, mut chunk) = (Vec::new(), [0; 256]);
    loop {
        let count = stream.read(&mut chunk).ok().filter(|&count| count > 0)?;
        hello.extend_from_slice(&chunk[..count]);
        let own = Hello::new(0, None, wire::Lane::Work);
        match Hello::decode(&hello).and_then(|theirs| theirs.map(|(theirs, _)| theirs.check(&own)).transpose()) {
            Ok(None) => {}
            Err(why @ Refusal::Format { known: ..OLDEST, .. }) => {
                // The magic, the version, the cluster and the node come first in every release.
                let ((.., node), _) = wire::decode::<([u8; 4], u16, u64, Option<NodeId>)>(&hello).ok()??;
                return Some((node?, why));
            }
            _ => return None,
        }
    }
}

fn too_early(dir: &Path, peer: &str, why: &Refusal, remedy: &str) -> Error {
    anyhow!(
        "this build cannot join {peer}: {why}. {} has not been upgraded, so the old build still starts on it. \
         {remedy}, stop every node of the cluster, and only then start them with the new build",
        dir.display()
    )
}
