//! How many shards suit a cluster. journal/shards-for-each-node.md has the measurements.

use super::{ClusterMap, MAX_SHARDS, SLOTS};
use crate::NodeId;

/// With two, every node leads, and the survivors of one zone in three inherit one shard each.
const FOR_EACH_NODE: usize = 2;

/// A few large machines need shards for their threads, and room to grow before the first split.
const FEWEST: usize = 12;

/// Every leader asks the oracle all the time, so with more nodes than this that is a whole machine's work.
const MOST_SHARING: usize = 64;

/// How many of so many nodes have shards. The meta group has three.
fn serving(nodes: usize) -> usize {
    if nodes > MOST_SHARING { nodes - 3 } else { nodes }
}

/// For a new cluster. Each node that has shards leads equally many.
pub fn default_shards(nodes: usize) -> u32 {
    let nodes = serving(nodes).clamp(1, MAX_SHARDS as usize);
    MAX_SHARDS.min((nodes * FOR_EACH_NODE.max(FEWEST.div_ceil(nodes))) as u32)
}

impl ClusterMap {
    /// Whether the node is kept for the meta group, and gets a shard only where zones or disks leave no choice.
    pub fn is_reserved(&self, node: NodeId) -> bool {
        self.nodes.len() > MOST_SHARING && self.meta.contains(&node)
    }

    /// How many shards there are once all have been halved that are too wide for the nodes that stay.
    pub fn shards_wanted(&self) -> u32 {
        let nodes = serving(self.nodes.iter().filter(|node| !node.draining).count().max(1));
        let widest = SLOTS.div_ceil((FOR_EACH_NODE * nodes).min(MAX_SHARDS as usize));
        MAX_SHARDS.min(self.widths().into_iter().map(|width| pieces(width, widest)).sum())
    }
}

fn pieces(width: usize, widest: usize) -> u32 {
    if width <= widest { 1 } else { pieces(width / 2, widest) + pieces(width.div_ceil(2), widest) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cluster(nodes: usize, shards: u32) -> ClusterMap {
        ClusterMap::new(1, (0..nodes).map(|at| (format!("n{at}:1"), String::new())).collect(), shards, 1, 0).unwrap()
    }

    #[test]
    fn a_new_cluster_has_at_least_twelve_shards_and_wants_no_split() {
        let sizes = [1, 3, 4, 5, 6, 7, 12, 183, 1_500];
        assert_eq!(sizes.map(default_shards), [12, 12, 12, 15, 12, 14, 24, 360, 2_048]);
        for nodes in sizes {
            assert_eq!(cluster(nodes, default_shards(nodes)).shards_wanted(), default_shards(nodes));
        }
    }

    #[test]
    fn all_wide_shards_are_halved_alike_and_a_tags_own_counts_for_nothing() {
        let wanted = |(nodes, shards)| cluster(nodes, shards).shards_wanted();
        assert_eq!(
            [(3, 4), (7, 12), (12, 12), (183, 60), (3, 60), (1_500, 60)].map(wanted),
            [8, 24, 24, 480, 60, 2_048]
        );
        let mut map = cluster(3, 4);
        (0..2).for_each(|_| map.plan_split(0, [4 * map.shards.len()]));
        assert_eq!(map.shards_wanted(), 10);
    }
}
