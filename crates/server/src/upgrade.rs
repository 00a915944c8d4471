//! Keeps a node from upgrading its folder too early.
//!
//! Invariant: a folder stays as the old build left it while a peer answers that this build cannot join. Upgraded, the
//! node could neither serve nor go back.

use anyhow::{Result, bail};
use leasehold_core::node::recorded_peers;
use leasehold_net::{Routes, Session, Tls};
use leasehold_proto::wire::Refusal;
use leasehold_store::DataFolder;
use std::path::Path;
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

/// A peer that is silent for this long counts as stopped.
const PATIENCE: Duration = Duration::from_secs(3);

/// It comes before the node listens, so that nodes which start together do not wait for each other.
pub fn check_peers(dir: &Path, tls: Option<&Tls>) -> Result<()> {
    let Some(record) = DataFolder::record_before_upgrade(dir)? else { return Ok(()) };
    let (routes, (report, answers)) = (Routes::from_env()?, channel());
    for peer in recorded_peers(&record)? {
        let (address, tls, report) = (routes.resolve(&peer).to_owned(), tls.cloned(), report.clone());
        std::thread::Builder::new()
            .spawn(move || report.send((peer, Session::open(&address, tls.as_ref(), PATIENCE).err())).is_ok())?;
    }
    drop(report);
    let (dir, deadline) = (dir.display(), Instant::now() + PATIENCE);
    while let Ok((peer, error)) = answers.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
        let (why, remedy) = match error.as_ref().and_then(Refusal::of) {
            Some(why @ Refusal::Version(_)) => (why, "To upgrade"),
            // These hide the peer's version.
            Some(why @ (Refusal::Tls | Refusal::NoTls | Refusal::Certificate(_))) => (why, "Check --tls. To upgrade"),
            _ => continue,
        };
        bail!(
            "this build cannot join {peer}: {why}. {dir} has not been upgraded, so the old build still starts on it. \
             {remedy}, stop every node of the cluster, and only then start them with the new build"
        );
    }
    Ok(())
}
