//! Faults of a local cluster's nodes, which are numbered by their place in the cluster map.

use crate::clock::{self, MILLISECOND, SECOND};
use crate::leader::Leader;
use anyhow::{Context, Result};
use leasehold_local::Flow;
use leasehold_proto::GroupId;
use std::time::Duration;

const RECOVERY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Fault {
    Kill,
    Pause,
    /// Cut off from the other nodes
    Isolate,
    /// Sends to the other nodes, and hears nothing
    Deafen,
}

pub async fn inflict(leader: &Leader, node: usize, fault: Fault) -> Result<()> {
    let inflict = move |cluster: &mut leasehold_local::Cluster| match fault {
        Fault::Kill => cluster.kill(node),
        Fault::Pause => cluster.pause(node),
        Fault::Isolate => cluster.isolate(node, Flow::Drop, Flow::Drop),
        Fault::Deafen => cluster.isolate(node, Flow::Pass, Flow::Drop),
    };
    leader.on_cluster(inflict).await
}

/// Ends a fault, and waits until every node serves.
pub async fn recover(leader: &Leader, nodes: &[usize], fault: Fault) -> Result<()> {
    let nodes = nodes.to_vec();
    let recover = move |cluster: &mut leasehold_local::Cluster| {
        cluster.heal();
        for node in nodes {
            if fault == Fault::Kill { cluster.restart(node)? } else { cluster.resume(node) }
        }
        cluster.wait_until_serving(RECOVERY)
    };
    leader.on_cluster(recover).await?
}

pub fn replicas(leader: &Leader, group: GroupId) -> Vec<usize> {
    let map = leader.db.map();
    (0..map.nodes.len()).filter(|&node| map.replicas(group).contains(&map.nodes[node].id)).collect()
}

/// Whether `group` has a majority without `lost`.
pub fn survives(leader: &Leader, group: GroupId, lost: &[usize]) -> bool {
    let replicas = replicas(leader, group);
    replicas.iter().filter(|node| !lost.contains(node)).count() * 2 > replicas.len()
}

pub async fn leader_of(leader: &Leader, group: GroupId) -> Result<usize> {
    let deadline = leader.clock.now() + 30 * SECOND;
    loop {
        match leader.on_cluster(move |cluster| cluster.leader(group)).await? {
            None if leader.clock.now() < deadline => clock::sleep(50 * MILLISECOND).await,
            node => return node.with_context(|| format!("group {group} has no leader")),
        }
    }
}
