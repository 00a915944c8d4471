//! The zones that should lead, in the operator's order.
//!
//! Invariant: without such a list every node has the same [`Rank`], and nothing depends on it.

use super::{ClusterMap, MapError};
use crate::{NodeId, format};
use serde::{Deserialize, Serialize};

const MAX_LEAD_ZONES: usize = 16;

/// A zone's place in the list. Lower is better, and the zones that it leaves out share the last place.
pub type Rank = u8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeadFrom {
    pub zones: Vec<String>,
    /// How often the operator has given a list, even the same one.
    pub orders: u64,
}

/// What a zone of this rank costs a replica that `clashes` with so many of its group. Lower is better.
///
/// A group takes the best zones that it can. A second replica in one zone keeps away from the leader, or those two would
/// commit without any other zone.
pub fn zone_cost(clashes: usize, rank: Rank) -> Rank {
    if clashes == 0 { rank } else { Rank::MAX - rank }
}

impl ClusterMap {
    pub fn lead_zones(&self) -> &[String] {
        &self.lead_from.0.zones
    }

    pub fn rank(&self, node: NodeId) -> Rank {
        let zones = self.lead_zones();
        let place = zones.iter().position(|zone| self.node(node).is_some_and(|node| node.zone == *zone));
        place.unwrap_or(zones.len()) as Rank
    }

    /// An empty list lets any zone lead.
    pub fn set_lead_zones(&mut self, zones: Vec<String>) -> Result<(), MapError> {
        format::require(8, self.format).map_err(MapError::Format)?;
        if zones.len() > MAX_LEAD_ZONES {
            return Err(MapError::TooManyZones(MAX_LEAD_ZONES));
        }
        for (at, zone) in zones.iter().enumerate() {
            if zone.is_empty() || self.nodes.iter().all(|node| node.zone != *zone) {
                return Err(MapError::UnknownZone(zone.clone()));
            } else if zones[..at].contains(zone) {
                return Err(MapError::DuplicateZone(zone.clone()));
            }
        }
        self.lead_from.0 = LeadFrom { zones, orders: self.lead_from.0.orders + 1 };
        Ok(())
    }

    /// For a new cluster, whose replicas it places anew.
    pub fn led_from(mut self, zones: Vec<String>) -> Result<ClusterMap, MapError> {
        if !zones.is_empty() {
            self.set_lead_zones(zones)?;
            let replicas = std::mem::take(&mut self.meta).len();
            self.place(self.layout, replicas);
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The nodes are in these zones in turn.
    fn cluster(nodes: usize, zones: &str, shards: u32) -> ClusterMap {
        let nodes = (0..nodes).zip(zones.chars().cycle()).map(|(at, zone)| (format!("n{at}:1"), zone.to_string()));
        ClusterMap::new(1, nodes.collect(), shards, 3, 0).unwrap()
    }

    fn list(zones: &str) -> Vec<String> {
        zones.chars().map(String::from).collect()
    }

    #[test]
    fn a_new_cluster_has_every_group_in_the_listed_zones_in_their_order() {
        for (nodes, zones, expected) in [(6, "abc", "bac"), (183, "abc", "bac"), (12, "abcd", "dbc"), (4, "ab", "baa")]
        {
            let map = cluster(nodes, zones, 60).led_from(list(&expected[..2])).unwrap();
            assert!(map.is_valid());
            for group in map.groups() {
                let zones = String::from_iter(map.replicas(group).iter().map(|&id| map.node(id).unwrap().zone.clone()));
                assert!(zones == expected || zones == "dba", "group {group} is in {zones}");
            }
            let first = map.nodes.iter().filter(|node| map.rank(node.id) == 0);
            let most = first.clone().map(|node| map.shards.iter().filter(|it| it[0] == node.id).count()).max();
            assert_eq!(most, Some(60usize.div_ceil(first.count())), "{nodes} nodes");
        }
    }

    #[test]
    fn a_list_that_is_refused_leaves_the_last_one() {
        let mut map = cluster(3, "abc", 3).led_from(list("b")).unwrap();
        map.nodes[2].zone.clear();
        let before = map.clone();
        assert_eq!(map.set_lead_zones(list("ax")), Err(MapError::UnknownZone("x".into())));
        assert_eq!(map.set_lead_zones(vec![String::new()]), Err(MapError::UnknownZone(String::new())));
        assert_eq!(map.set_lead_zones(list("aba")), Err(MapError::DuplicateZone("a".into())));
        assert_eq!(map.set_lead_zones(list(&"a".repeat(17))), Err(MapError::TooManyZones(16)));
        assert_eq!(map, before);
        let refusal = ClusterMap { format: 7, ..map }.set_lead_zones(list("a")).unwrap_err();
        assert!(refusal.to_string().contains("run `leasehold finalize`"));
    }
}
