//! Serves a node's sockets while it reads its disk, which takes seconds if its WAL is long.
//!
//! Invariant: until the node has judged its disk, nothing leaves it but hellos to clients' heartbeat connections, refusals,
//! and the answers of its [early notes](EarlyNotes). Peers and all other callers wait for their hello.

use crate::io_threads::SocketSet;
use crate::shared::Shared;
use anyhow::Result;
use leasehold_node::{EarlyNotes, NodeInfo};
use leasehold_proto::Format;
use leasehold_proto::wire::reactor_of;
use leasehold_store::ClaimedFolder;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

/// Between two rounds that have found nothing.
const PAUSE: Duration = Duration::from_millis(2);

/// Runs `start`, while another thread serves the sets in the folder's `format`.
pub fn serving<T>(shared: &Shared, sets: &[SocketSet], format: Format, start: impl FnOnce() -> Result<T>) -> Result<T> {
    let mut nobody = NodeInfo::default();
    nobody.format = format;
    shared.set_node(nobody);
    std::thread::scope(|scope| {
        let (_until_dropped, started) = channel::<()>();
        std::thread::Builder::new().name("start".into()).spawn_scoped(scope, move || {
            loop {
                let pause = match sets.iter().try_fold(false, |busy, set| set.serve().map(|it| busy | it)) {
                    Ok(true) => Duration::ZERO,
                    Ok(false) => PAUSE,
                    Err(error) => return shared.fail(error.to_string()),
                };
                if started.recv_timeout(pause) != Err(RecvTimeoutError::Timeout) {
                    return;
                }
            }
        })?;
        start()
    })
}

/// From now on heartbeats are noted, for the node that the end of the WAL names. What fails here is left for the start to report.
pub fn note_heartbeats(
    shared: &Shared,
    sets: &[SocketSet],
    folder: &mut ClaimedFolder,
    is_own: impl Fn(&NodeInfo) -> bool,
) -> Option<()> {
    let node = NodeInfo::recorded(&folder.newest_node_record().ok()??, folder.format()).ok().filter(is_own)?;
    let (map, (cluster, id)) = node.map().zip(node.identity())?;
    let mut clocks = vec![Vec::new(); shared.mailboxes.len()];
    for group in map.groups().filter(|&group| map.replicas(group).contains(&id)) {
        let saved = folder.lease_clock(cluster, id, group).ok()?;
        clocks[reactor_of(group, shared.mailboxes.len())].push((group, saved));
    }
    for (mailbox, clocks) in shared.mailboxes.iter().zip(clocks) {
        *mailbox.early_notes() = Some(EarlyNotes::new(node.clone(), clocks));
    }
    shared.set_node(node);
    sets.iter().for_each(SocketSet::greet_again);
    Some(())
}
