//! Keeps groups from resting on one zone.

use super::ClusterMap;
use crate::{GroupId, NodeId, NodeInfo};
use std::collections::BTreeMap;

impl ClusterMap {
    /// Whether no replica may move into the zone of another of its group. Those two would commit alone.
    ///
    /// A zone counts whether or not it answers, and while it is being drained.
    pub fn keeps_zones_apart(&self) -> bool {
        zone_count(self.nodes.iter().filter(|it| !it.zone.is_empty() || !it.draining)) >= 3
    }

    /// The zone of a node whose replicas have nowhere to go: all its nodes are being drained, and under three zones stay.
    pub fn deserted_zone(&self, node: NodeId) -> Option<&str> {
        let zone = self.node(node).map(|it| it.zone.as_str()).filter(|zone| !zone.is_empty())?;
        let is_deserted = self.nodes.iter().all(|it| it.zone != zone || it.draining);
        let are_too_few = || zone_count(self.nodes.iter().filter(|it| !it.draining)) < 3;
        (is_deserted && self.keeps_zones_apart() && are_too_few() && self.meta.len() > 1).then_some(zone)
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

/// A node without a zone is one of its own.
fn zone_count<'a>(nodes: impl Iterator<Item = &'a NodeInfo>) -> usize {
    count(nodes.map(|it| it.zone.as_str())).into_iter().map(|(zone, n)| if zone.is_empty() { n } else { 1 }).sum()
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
