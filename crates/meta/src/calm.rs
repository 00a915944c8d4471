//! Says when the cluster can afford copies that can wait.
//!
//! Invariant: it is not calm within a minute of a silent node, a strain, a split, or this leader's election.
//!
//! A zone that has returned is still catching up then. And a shard cannot split while it moves, so a run of splits ends first.
//!
//! The nodes' counts of replicas wait for less, since new nodes are the cure for a strain.

use super::Health;
use leasehold_machine::timing::MS;
use leasehold_proto::{ClusterMap, NodeId};

const LASTING: u64 = 60_000 * MS;

/// What the meta leader's node has heard of how long work waits and takes on each node.
#[derive(Default)]
pub struct Delays {
    /// Far slower than most.
    pub starved: Vec<NodeId>,
    /// Far quicker than any of those, and no slower than most.
    pub quick: Vec<NodeId>,
    /// Most are slow.
    pub is_strained: bool,
}

#[derive(Default)]
pub struct Calm {
    since: u64,
    unsettled_at: u64,
    /// Until then nodes have just been added.
    grows_until: u64,
    /// As of the last look.
    shards: usize,
    nodes: Option<usize>,
}

impl Calm {
    pub fn review(&mut self, micros: u64, map: &ClusterMap, health: &Health, delays: &Delays) -> bool {
        let has_split = std::mem::replace(&mut self.shards, map.shards.len()) != map.shards.len();
        if has_split || map.planned().is_some() || !health.silent.is_empty() || delays.is_strained {
            self.since = micros;
        }
        micros >= self.since + LASTING
    }

    /// At every look. Whether this leader is new or a node has just been away, and no operator has asked for more nodes.
    pub fn is_settling(&mut self, micros: u64, map: &ClusterMap, health: &Health) -> bool {
        let nodes = map.nodes.iter().filter(|node| !node.draining).count();
        let before = self.nodes.replace(nodes);
        if before.is_none() || health.silent != health.dead {
            self.unsettled_at = micros;
        }
        if before.is_some_and(|before| nodes > before) {
            self.grows_until = micros + LASTING;
        }
        (self.grows_until..self.unsettled_at + LASTING).contains(&micros)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use leasehold_proto::Command;

    #[test]
    fn it_settles_for_a_minute_after_its_election_or_an_absence_unless_a_node_is_dead_or_new() {
        let nodes = (0..3).map(|at| (format!("n{at}:1"), String::new())).collect();
        let (mut map, mut calm) = (ClusterMap::new(1, nodes, 1, 3, 0).unwrap(), Calm::default());
        let settling = (1_000..1_400).filter(|&second| {
            if second == 1_310 {
                crate::placement::command(&mut map, Command::AddNode { address: "new:1".into(), zone: "".into() })
                    .unwrap();
            }
            let silent = Vec::from_iter([1_100, 1_200, 1_300].contains(&second).then_some(2));
            let dead = if second == 1_200 { silent.clone() } else { Vec::new() };
            calm.is_settling(second * 1_000 * MS, &map, &Health { silent, dead, ..Health::default() })
        });
        assert_eq!(Vec::from_iter(settling), Vec::from_iter((1_000..1_060).chain(1_100..1_160).chain(1_300..1_310)));
    }

    #[test]
    fn it_is_calm_only_a_minute_after_its_election_and_after_each_disturbance() {
        let nodes = (0..3).map(|at| (format!("n{at}:1"), String::new())).collect();
        let (mut map, mut calm) = (ClusterMap::new(1, nodes, 1, 3, 0).unwrap(), Calm::default());
        let calm_seconds = (1_000..1_500).filter(|&second| {
            match second {
                1_300 => map.plan_split(0, [0]),
                1_370 => map.layout += 1,
                _ => {}
            }
            let silent = Vec::from_iter((second == 1_100).then_some(2));
            let health = Health { dead: silent.clone(), silent, ..Health::default() };
            calm.review(
                second * 1_000 * MS,
                &map,
                &health,
                &Delays { is_strained: second == 1_200, ..Delays::default() },
            )
        });
        let expected = [1_060..1_100, 1_160..1_200, 1_260..1_300, 1_429..1_500].into_iter().flatten();
        assert_eq!(Vec::from_iter(calm_seconds), Vec::from_iter(expected));
    }
}
