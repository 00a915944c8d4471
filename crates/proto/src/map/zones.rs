//! Keeps groups from resting on one zone.

use super::ClusterMap;
use crate::{GroupId, NodeId};
use std::collections::BTreeMap;

impl ClusterMap {
    /// How many zones it has, whether or not they answer. A node without a zone is one of its own, until it is drained.
    fn zone_count(&self) -> usize {
        let zones =
            count(self.nodes.iter().filter(|it| !it.zone.is_empty() || !it.draining).map(|it| it.zone.as_str()));
        zones.into_iter().map(|(zone, nodes)| if zone.is_empty() { nodes } else { 1 }).sum()
    }

    /// Whether no replica may move into the zone of another of its group. Those two would commit alone.
    pub fn keeps_zones_apart(&self) -> bool {
        self.zone_count() >= 3
    }

    /// The zone of a node whose replicas have nowhere to go: it is one of three, and all its nodes are being drained.
    pub fn deserted_zone(&self, node: NodeId) -> Option<&str> {
        let zone = self.node(node).map(|it| it.zone.as_str()).filter(|zone| !zone.is_empty())?;
        let is_deserted = self.nodes.iter().all(|it| it.zone != zone || it.draining);
        (is_deserted && self.zone_count() == 3 && self.meta.len() > 1).then_some(zone)
    }

    /// The groups that would lose their majority with one zone, each with that zone, although there are nodes enough
    /// elsewhere. That is so once a cluster has got its third zone, until the replicas have spread.
    pub fn crowded_groups(&self) -> Vec<(GroupId, &str)> {
        let open = count(self.nodes.iter().filter(|node| !node.draining).map(|node| node.zone.as_str()));
        let crowded = |group| {
            let replicas = self.replicas(group);
            let size = replicas.len() - usize::from(self.moves.iter().any(|it| it.group == group));
            let zones = count(replicas.iter().filter_map(|&id| Some(self.node(id)?.zone.as_str())));
            let (zone, _) =
                zones.into_iter().find(|&(zone, n)| !zone.is_empty() && n > 1 && 2 * n >= replicas.len())?;
            // A node without a zone is one of its own.
            let room =
                open.iter().map(|(zone, &n)| if zone.is_empty() { n } else { n.min(size.saturating_sub(1) / 2) });
            (room.sum::<usize>() >= size).then_some((group, zone))
        };
        self.groups().filter_map(crowded).collect()
    }
}

fn count<'a>(zones: impl Iterator<Item = &'a str>) -> BTreeMap<&'a str, usize> {
    let mut counts = BTreeMap::new();
    zones.for_each(|zone| *counts.entry(zone).or_default() += 1);
    counts
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether shard 0 is crowded on the first three of these nodes.
    fn is_crowded(zones: &[&str], draining: Option<usize>) -> bool {
        let nodes = zones.iter().enumerate().map(|(at, zone)| (format!("n{at}:1"), zone.to_string())).collect();
        let mut map = ClusterMap::new(1, nodes, 1, 3, 600_000).unwrap();
        assert_eq!(map.crowded_groups(), []);
        map.shards[0] = vec![1, 2, 3];
        draining.into_iter().for_each(|at| map.nodes[at].draining = true);
        map.crowded_groups().contains(&(0, "a"))
    }

    #[test]
    fn a_group_is_crowded_only_if_it_could_be_spread() {
        assert!(is_crowded(&["a", "a", "b", "c"], None) && is_crowded(&["a", "a", "b", ""], None));
        assert!(!is_crowded(&["a", "b", "c", "a"], None) && !is_crowded(&["", "", "", ""], None));
        assert!(!is_crowded(&["a", "a", "b", "b"], None) && !is_crowded(&["a", "a", "b", "c"], Some(3)));
    }
}
