//! Decides how many of a base's tasks run at once, and how fast each reads.
//!
//! Invariant: however many shards a node leads, it serves only a few tasks, which share its rate.

use leasehold_proto::NodeId;
use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until};

const NODE_BYTES_PER_SEC: u64 = 128 << 20;
/// While one task ends, another keeps the node going.
const TASKS_IN_A_NODE: usize = 2;
/// The command may be far from the nodes, and each task has one page on its way.
const TASKS_IN_THE_COMMAND: usize = 16;
/// A low rate is given to few tasks, so that their parts are not tiny.
const LEAST_TASK_BYTES_PER_SEC: u64 = 2 << 20;

pub struct Pace {
    /// For the whole cluster, in place of each node's.
    bytes_per_sec: Option<u64>,
    most_for_a_node: usize,
    most: usize,
    all: Semaphore,
    /// Each task that wants a node has a clone of its semaphore.
    nodes: Mutex<HashMap<NodeId, Arc<Semaphore>>>,
    /// When the bytes so far were due.
    paid_until: Mutex<Instant>,
}

pub struct Turn<'a> {
    pace: &'a Pace,
    at_node: OwnedSemaphorePermit,
    _among_all: SemaphorePermit<'a>,
    began: Instant,
}

impl Pace {
    pub fn new(bytes_per_sec: Option<u64>, is_in_nodes: bool) -> Pace {
        let (most_for_a_node, most) = if is_in_nodes {
            (TASKS_IN_A_NODE, Semaphore::MAX_PERMITS)
        } else {
            (TASKS_IN_THE_COMMAND, TASKS_IN_THE_COMMAND)
        };
        let most = bytes_per_sec.map_or(most, |rate| most.min(rate.div_ceil(LEAST_TASK_BYTES_PER_SEC) as usize));
        let (all, paid_until) = (Semaphore::new(most), Instant::now().into());
        Pace { bytes_per_sec, most_for_a_node, most, all, nodes: Mutex::default(), paid_until }
    }

    pub async fn turn(&self, node: NodeId) -> Turn<'_> {
        let new = || Arc::new(Semaphore::new(self.most_for_a_node));
        let line = self.nodes.lock().unwrap().entry(node).or_insert_with(new).clone();
        let at_node = line.acquire_owned().await.expect("it is never closed");
        let _among_all = self.all.acquire().await.expect("it is never closed");
        let paid_until = *self.paid_until.lock().unwrap();
        sleep_until(paid_until).await;
        Turn { pace: self, at_node, _among_all, began: Instant::now() }
    }
}

impl Turn<'_> {
    pub fn bytes_per_sec(&self) -> u64 {
        let Pace { bytes_per_sec, most_for_a_node, most, ref nodes, .. } = *self.pace;
        let tasks = |line: &Arc<Semaphore>| most_for_a_node.min(Arc::strong_count(line) - 1);
        match bytes_per_sec {
            Some(rate) => rate / most.min(nodes.lock().unwrap().values().map(tasks).sum()) as u64,
            None => NODE_BYTES_PER_SEC / tasks(self.at_node.semaphore()) as u64,
        }
    }

    /// Tasks that began while few ran have had more than their share, which later ones make up for.
    pub fn end(self, bytes: u64) {
        if let Some(rate) = self.pace.bytes_per_sec {
            let mut paid_until = self.pace.paid_until.lock().unwrap();
            *paid_until = self.began.max(*paid_until) + Duration::from_secs_f64(bytes as f64 / rate as f64);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::future::join_all;

    /// MiB a second, when each of these nodes stands for a shard of 1 GiB that it leads.
    async fn rate(limit: Option<u64>, leaders: &[NodeId]) -> u64 {
        let (pace, began) = (&Pace::new(limit.map(|mib| mib << 20), true), Instant::now());
        let read = async |&node: &NodeId| {
            let mut left = 1 << 30;
            while left > 0 {
                let turn = pace.turn(node).await;
                let bytes = turn.bytes_per_sec().min(left);
                tokio::time::sleep(Duration::from_secs_f64(bytes as f64 / turn.bytes_per_sec() as f64)).await;
                turn.end(bytes);
                left -= bytes;
            }
        };
        join_all(leaders.iter().map(read)).await;
        (leaders.len() as f64 * 1024.0 / began.elapsed().as_secs_f64()) as u64
    }

    #[tokio::test(start_paused = true)]
    async fn the_rate_grows_with_the_nodes_and_not_with_their_shards_unless_it_is_given() {
        let many = Vec::from_iter((0..40).map(|shard| shard % 10));
        for (limit, leaders, expected) in [
            (None, &[1][..], 128),
            (None, &[1; 9], 128),
            (None, &many, 1280),
            (Some(3), &many, 3),
            (Some(500), &many, 500),
        ] {
            let found = rate(limit, leaders).await;
            assert!(found.abs_diff(expected) <= 1 + expected / 20, "{limit:?}, {leaders:?}: {found}");
        }
    }
}
