//! Orders a new cluster's followers. The second replica of a shard is its heir, and takes over if the first fails.
//!
//! Invariant: when a zone is lost, or a node that has none, no other choice of heirs would leave the busiest survivor fewer
//! shards to lead.

use super::ClusterMap;
use super::spread::Site;
use crate::NodeId;
use std::collections::{BTreeMap, HashMap, VecDeque};

impl ClusterMap {
    pub(super) fn choose_heirs(&self, groups: &mut [Vec<NodeId>]) {
        self.take_turns(groups);
        let mut led =
            HashMap::<NodeId, usize>::from_iter(self.meta.iter().map(|&id| (id, self.handicap(id, groups.len()))));
        groups.iter().for_each(|group| *led.entry(group[0]).or_default() += 1);
        let mut by_site = BTreeMap::<Site, Vec<&mut [NodeId]>>::new();
        for group in groups {
            let site = self.site(group[0]);
            // One in the same zone is lost too.
            if group.len() == 3 && group[1..].iter().all(|&id| self.site(id) != site) {
                by_site.entry(site).or_default().push(&mut group[1..]);
            }
        }
        for mut followers in by_site.into_values() {
            let mut load =
                BTreeMap::from_iter(followers.concat().into_iter().map(|id| (id, led.get(&id).copied().unwrap_or(0))));
            followers.iter().for_each(|pair| *load.get_mut(&pair[0]).expect("it is listed") += 1);
            while pass_one_on(&mut followers, &mut load) {}
        }
    }

    /// No one node should inherit all of another's shards, and the oracle's should inherit last.
    fn take_turns(&self, groups: &mut [Vec<NodeId>]) {
        let (mut inherited, shards) = (HashMap::<[Site; 2], usize>::new(), groups.len());
        for group in groups.iter_mut().filter(|group| group.len() > 1) {
            let first = group[0];
            let pairs = |id| [[first, id].map(Site::Node), [first, id].map(|id| self.site(id))];
            let so_far = |id| pairs(id).map(|pair| inherited.get(&pair).copied().unwrap_or(0));
            group[1..].sort_by_key(|&id| (self.handicap(id, shards), so_far(id)));
            pairs(group[1]).into_iter().for_each(|pair| *inherited.entry(pair).or_default() += 1);
        }
    }
}

/// Finds a chain of shards, each of whose other follower is the next one's heir, that leads from a node to one with at least
/// two shards fewer. Swapping all their followers relieves the first node and changes nothing for those between.
fn pass_one_on(followers: &mut [&mut [NodeId]], load: &mut BTreeMap<NodeId, usize>) -> bool {
    let mut inherits = HashMap::<NodeId, Vec<usize>>::new();
    followers.iter().enumerate().for_each(|(shard, pair)| inherits.entry(pair[0]).or_default().push(shard));
    let mut starts = Vec::from_iter(load.keys().copied());
    starts.sort_by_key(|id| std::cmp::Reverse(load[id]));
    // By which shard each node was reached. What a busier node could reach in vain is of no use to the next.
    let mut reached = HashMap::<NodeId, Option<usize>>::new();
    for start in starts {
        let mut next = VecDeque::from([(start, None)]);
        while let Some((mut node, by)) = next.pop_front() {
            if reached.contains_key(&node) {
                continue;
            }
            reached.insert(node, by);
            if load[&node] + 2 <= load[&start] {
                load.extend([(node, load[&node] + 1), (start, load[&start] - 1)]);
                while let Some(shard) = reached[&node] {
                    node = followers[shard][0];
                    followers[shard].swap(0, 1);
                }
                return true;
            }
            next.extend(inherits.get(&node).into_iter().flatten().map(|&shard| (followers[shard][1], Some(shard))));
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What the busiest survivor leads once the heirs have taken over.
    fn most_led(map: &ClusterMap, is_lost: impl Fn(NodeId) -> bool) -> usize {
        let leaders = Vec::from_iter(map.shards.iter().map(|replicas| replicas.iter().find(|&&id| !is_lost(id))));
        map.nodes.iter().map(|node| leaders.iter().filter(|&&id| id == Some(&node.id)).count()).max().unwrap()
    }

    #[test]
    fn the_shards_of_any_lost_zone_or_node_divide_evenly() {
        let mut uneven = Vec::new();
        for (nodes, zones) in
            [(3, 3), (6, 3), (9, 3), (12, 3), (30, 3), (183, 3), (8, 4), (20, 4), (15, 5), (5, 5), (12, 12)]
        {
            let orders: [&dyn Fn(usize) -> usize; 2] = [&|at| at % zones, &|at| at / (nodes / zones)];
            for (each, zone) in [1, 2, 4].into_iter().flat_map(|each| orders.map(|zone| (each, zone))) {
                let serving = if nodes == 183 { 180 } else { nodes };
                let (shards, list) =
                    (each * serving, (0..nodes).map(|at| (format!("n{at}:1"), format!("z{}", zone(at)))));
                let map = ClusterMap::new(1, list.collect(), shards as u32, 3, 0).unwrap();
                let fair = shards.div_ceil(serving - serving / zones);
                let by_zone = (0..zones).map(|lost| most_led(&map, |id| zone(id as usize - 1) == lost)).max().unwrap();
                let by_node = map.nodes.iter().map(|lost| most_led(&map, |id| id == lost.id)).max().unwrap();
                if most_led(&map, |_| false) != each || by_zone != fair || by_node > fair {
                    uneven.push((nodes, zones, shards, fair, by_zone, by_node));
                }
            }
        }
        assert_eq!(uneven, []);
    }
}
