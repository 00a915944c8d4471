//! How a new cluster's replicas and leaders are spread, and when leaders have become uneven.

use super::{ClusterMap, Rank, zone_cost};
use crate::{GroupId, NodeId};
use std::collections::{BTreeMap, HashMap};

/// Each follower may change places with one of this many later shards.
const SWAP_WINDOW: usize = 64;

/// That a lost zone divides evenly counts for so much more than that two nodes share few shards.
const INHERITANCE: i64 = 16;

/// What fails as one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Site<'a> {
    Zone(&'a str),
    Node(NodeId),
}

/// For each two nodes, and each two zones, the shards that they share. And for each zone and node, the shards that the
/// node follows and could inherit from that zone.
#[derive(Default)]
struct Pairs<'a>(HashMap<[Site<'a>; 2], i64>, HashMap<(Site<'a>, NodeId), i64>);

/// Adds to a count, and returns by how much that changes its square.
fn raise(count: &mut i64, more: i64) -> i64 {
    *count += more;
    count.pow(2) - (*count - more).pow(2)
}

impl<'a> Pairs<'a> {
    /// Returns by how much that changes the sum of the counts' squares.
    fn add(&mut self, map: &'a ClusterMap, replicas: &[NodeId], more: i64) -> i64 {
        let mut change = 0;
        for (at, &one) in replicas.iter().enumerate() {
            for &other in &replicas[..at] {
                for mut pair in [[one, other].map(Site::Node), [one, other].map(|id| map.site(id))] {
                    pair.sort();
                    change += raise(self.0.entry(pair).or_default(), more);
                }
            }
        }
        if let zone @ Site::Zone(_) = map.site(replicas[0]) {
            let heirs = replicas[1..].iter().map(|&id| raise(self.1.entry((zone, id)).or_default(), more));
            change += INHERITANCE * heirs.sum::<i64>();
        }
        change
    }

    fn replace(&mut self, map: &'a ClusterMap, old: &[Vec<NodeId>; 2], new: &[Vec<NodeId>; 2]) -> i64 {
        let changes = old.iter().map(|it| (it, -1)).chain(new.iter().map(|it| (it, 1)));
        changes.map(|(replicas, more)| self.add(map, replicas, more)).sum()
    }
}

impl ClusterMap {
    /// The meta group goes on the last nodes, and the shards on the others first.
    pub(super) fn place(&mut self, shards: u32, replicas: usize) {
        for _ in 0..replicas {
            let free = self.nodes.iter().rev().map(|node| node.id).filter(|id| !self.meta.contains(id));
            let id = free.min_by_key(|&id| self.zone_fit(id, &self.meta)).expect("there are enough nodes");
            self.meta.push(id);
        }
        // A replica of the meta group counts as half a shard's.
        let mut held: Vec<_> = self.nodes.iter().map(|node| usize::from(self.meta.contains(&node.id))).collect();
        let (mut groups, mut led) = (Vec::new(), BTreeMap::<Site, usize>::new());
        led.extend(self.nodes.iter().map(|node| (Site::Node(node.id), self.handicap(node.id, shards as usize))));
        for _ in 0..shards {
            let mut group = Vec::new();
            for place in 0..replicas {
                let free = self.nodes.iter().map(|node| node.id).zip(&mut held).filter(|(id, _)| !group.contains(id));
                let leads = |id| [Site::Node(id), self.site(id)].map(|site| led.get(&site).copied().unwrap_or(0));
                let rank =
                    |id, held| (self.zone_fit(id, &group), self.is_reserved(id), (place == 0).then(|| leads(id)), held);
                let (id, held) = free.min_by_key(|(id, held)| rank(*id, **held)).expect("there are enough nodes");
                *held += 2;
                group.push(id);
            }
            let (node, site) = (Site::Node(group[0]), self.site(group[0]));
            [node].into_iter().chain((site != node).then_some(site)).for_each(|it| *led.entry(it).or_default() += 1);
            groups.push(group);
        }
        self.mix_followers(&mut groups);
        // The pass has then compared each shard with only some others.
        if groups.len() > SWAP_WINDOW {
            self.mix_followers(&mut groups);
        }
        self.choose_heirs(&mut groups);
        groups.iter_mut().for_each(|group| group.sort_by_key(|&id| self.rank(id)));
        self.shards = groups;
    }

    /// Of `node` beside `others`. Lower is better.
    fn zone_fit(&self, node: NodeId, others: &[NodeId]) -> (usize, Rank) {
        let clashes = self.zone_clashes(node, others);
        (clashes, zone_cost(clashes, self.rank(node)))
    }

    /// Swaps followers between shards, so that a node that fails leaves its load to many. Each keeps its number of replicas.
    fn mix_followers(&self, groups: &mut [Vec<NodeId>]) {
        let mut pairs = Pairs::default();
        groups.iter().for_each(|group| _ = pairs.add(self, group, 1));
        let clashes = |both: &[Vec<NodeId>; 2]| -> usize {
            both.iter().flat_map(|group| group.iter().map(|&id| self.zone_clashes(id, group))).sum()
        };
        let (count, replicas) = (groups.len(), groups[0].len());
        let shards = (0..count).flat_map(|a| (1..count.min(SWAP_WINDOW)).map(move |step| (a, (a + step) % count)));
        for (a, b) in shards {
            for (i, j) in (1..replicas).flat_map(|i| (1..replicas).map(move |j| (i, j))) {
                let old = [groups[a].clone(), groups[b].clone()];
                let mut new = old.clone();
                (new[0][i], new[1][j]) = (old[1][j], old[0][i]);
                let is_repeat = old[0].contains(&new[0][i]) || old[1].contains(&new[1][j]);
                if is_repeat || self.rank(old[0][i]) != self.rank(old[1][j]) || clashes(&new) > clashes(&old) {
                    continue;
                }
                if pairs.replace(self, &old, &new) < 0 {
                    [groups[a], groups[b]] = new;
                } else {
                    pairs.replace(self, &new, &old);
                }
            }
        }
    }

    /// The shards that a node counts as leading before it leads any. That keeps leaders off the meta group's nodes, or at
    /// least off the oracle's, if no other node must lead more for it than the most loaded would anyway.
    pub fn handicap(&self, node: NodeId, shards: usize) -> usize {
        let (nodes, most) = (self.nodes.len(), shards.div_ceil(self.nodes.len()));
        let spared = nodes - shards.div_ceil(most);
        if self.meta.iter().take(spared).any(|&id| id == node) { most } else { 0 }
    }

    /// Whether a node leads more groups than the map gives it, or its zone over a quarter more. One is never too many.
    /// A group with no known leader counts for its first replica.
    pub fn is_crowded(&self, node: NodeId, leader: impl Fn(GroupId) -> Option<NodeId>) -> bool {
        let exceeds = |is_here: &dyn Fn(NodeId) -> bool, slack: fn(usize) -> usize| {
            let first = |group| self.replicas(group)[0];
            let share = self.groups().filter(|&group| is_here(first(group))).count();
            let led = self.groups().filter(|&group| is_here(leader(group).unwrap_or(first(group)))).count();
            led > share.max(1) + slack(share)
        };
        exceeds(&|id| id == node, |_| 0) || exceeds(&|id| self.site(id) == self.site(node), |share| share / 4)
    }

    pub fn site(&self, id: NodeId) -> Site<'_> {
        self.node(id).filter(|node| !node.zone.is_empty()).map_or(Site::Node(id), |node| Site::Zone(&node.zone))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    /// Node `n` is in the zone `zone(n - 1)`.
    fn cluster(nodes: usize, shards: u32, zone: impl Fn(usize) -> usize) -> ClusterMap {
        let nodes = (0..nodes).map(|node| (format!("n{node}:1"), format!("z{}", zone(node)))).collect();
        ClusterMap::new(1, nodes, shards, 3, 0).unwrap()
    }

    fn led(map: &ClusterMap, node: NodeId) -> usize {
        map.shards.iter().filter(|replicas| replicas[0] == node).count()
    }

    #[test]
    fn replicas_spread_over_nodes_and_zones() {
        let nodes = (0..6).map(|node| (format!("n{node}:1"), format!("z{}", node / 2))).collect();
        let map = ClusterMap::new(1, nodes, 60, 3, 0).unwrap();
        assert!(map.is_valid());
        for node in 1..=6 {
            assert_eq!(map.shards.iter().filter(|replicas| replicas[0] == node).count(), 10);
            assert_eq!(map.shards.iter().filter(|replicas| replicas.contains(&node)).count(), 30);
        }
        assert!(map.shards.iter().all(|replicas| replicas.iter().all(|&node| map.zone_clashes(node, replicas) == 0)));
    }

    #[test]
    fn leaders_spread_over_zones_where_nodes_outnumber_them() {
        let nodes = (0..180).map(|node| (format!("n{node}:1"), format!("z{}", node / 3))).collect();
        let map = ClusterMap::new(1, nodes, 60, 3, 0).unwrap();
        assert_eq!(BTreeSet::from_iter(map.shards.iter().map(|replicas| map.site(replicas[0]))).len(), 60);
        let held = |node| map.groups().filter(|&group| map.replicas(group).contains(&node)).count();
        assert!((1..=180).all(|node| (1..=2).contains(&held(node))));
    }

    #[test]
    fn both_survivors_share_a_failed_nodes_shards() {
        let nodes = (0..3).map(|node| (format!("n{node}:1"), String::new())).collect();
        let map = ClusterMap::new(1, nodes, 12, 3, 0).unwrap();
        for pair in [[1, 2], [1, 3], [2, 1], [2, 3], [3, 1], [3, 2]] {
            assert_eq!(map.shards.iter().filter(|replicas| replicas[..2] == pair).count(), 2);
        }
    }

    #[test]
    fn no_two_machines_share_two_shards_where_there_are_enough() {
        let shared_machines = cluster(39, 12, |node| if node < 36 { node % 12 } else { node });
        assert_eq!(shared_machines.meta, [39, 38, 37]);
        assert!(shared_machines.shards.iter().flatten().all(|&id| id <= 36));
        for (map, most) in [(shared_machines, 1), (cluster(15, 14, |node| node), 1), (cluster(15, 60, |node| node), 3)]
        {
            let mut pairs = Pairs::default();
            map.shards.iter().for_each(|replicas| _ = pairs.add(&map, replicas, 1));
            assert!(pairs.0.values().all(|&shared| shared <= most), "{:?}", map.shards);
        }
    }

    #[test]
    fn leaders_keep_off_the_meta_groups_nodes_as_far_as_there_is_room() {
        for (shards, on_meta, most) in [(24, [0, 0, 0], 2), (28, [0, 2, 2], 2), (30, [2, 2, 2], 2)] {
            let map = cluster(15, shards, |node| node);
            assert_eq!(map.meta.iter().map(|&id| led(&map, id)).collect::<Vec<_>>(), on_meta);
            assert_eq!((1..=15).map(|id| led(&map, id)).max(), Some(most));
        }
    }

    #[test]
    fn a_follower_that_takes_over_is_crowded_only_if_its_machine_already_led() {
        let takes_over =
            |map: &ClusterMap| map.is_crowded(map.shards[0][1], |group| (group == 0).then_some(map.shards[0][1]));
        assert!(!takes_over(&cluster(183, 60, |node| node)), "a machine of its own");
        assert!(!takes_over(&cluster(183, 60, |node| node % 3)), "the same, in three large zones");
        assert!(takes_over(&cluster(39, 12, |node| if node < 36 { node % 12 } else { node })), "three on a machine");
        assert!(takes_over(&cluster(3, 12, |node| node)));
    }
}
