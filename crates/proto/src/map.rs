//! Where keys and replicas live.

use crate::{GroupId, META, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use xxhash_rust::xxh3::xxh3_64;

/// Keys hash to this many slots, which the map assigns to shards.
pub const SLOTS: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub id: NodeId,
    /// `host:port`, as other nodes and clients dial it.
    pub address: String,
    /// Empty if the node was given none.
    pub zone: String,
    /// Its replicas are being moved away, and it gets no new ones.
    pub draining: bool,
}

/// A replica on its way to another node. The map lists both nodes for the group until it has arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub group: GroupId,
    /// The replica that goes. If this is `to`, the move has been called off.
    pub from: NodeId,
    pub to: NodeId,
    /// Of the map in which it began, or was called off.
    pub epoch: u64,
}

/// The most shards that a cluster can have.
pub const MAX_SHARDS: u32 = 1024;

/// The most nodes that a cluster can have.
pub const MAX_NODES: usize = 1_500;

/// The default for [`ClusterMap::history_ms`].
pub const DEFAULT_HISTORY_MS: u64 = 600_000;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MapError {
    #[error("a cluster has 1 to {MAX_SHARDS} shards, not {0}")]
    Shards(u32),
    #[error("a cluster has at most {MAX_NODES} nodes")]
    TooManyNodes,
    #[error("a shard has 1 or 3 replicas, not {0}")]
    Replicas(usize),
    #[error("{replicas} replicas need at least as many nodes, but there are {nodes}")]
    TooFewNodes { replicas: usize, nodes: usize },
    #[error("the address {0:?} is listed twice")]
    Duplicate(String),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Drawn at random when the cluster is created.
    pub cluster: u64,
    /// Grows with every change.
    pub epoch: u64,
    /// In the order of their numbers.
    pub nodes: Vec<NodeInfo>,
    /// The meta group's replicas.
    pub meta: Vec<NodeId>,
    /// Each shard's replicas. The first is the one that should lead.
    pub shards: Vec<Vec<NodeId>>,
    /// The shard of each of the [`SLOTS`].
    pub slots: Vec<GroupId>,
    /// How long old versions and verdicts are kept.
    pub history_ms: u64,
    pub moves: Vec<Move>,
    /// The highest number that a node has ever had.
    pub last_node: NodeId,
}

impl ClusterMap {
    /// The first map of a cluster. `nodes` are addresses and zones, and are numbered from 1. Replicas
    /// and leaders are spread evenly, and a group's replicas share no zone if there are enough.
    pub fn new(
        cluster: u64,
        nodes: Vec<(String, String)>,
        shards: u32,
        replicas: usize,
        history_ms: u64,
    ) -> Result<ClusterMap, MapError> {
        if !(1..=MAX_SHARDS).contains(&shards) {
            return Err(MapError::Shards(shards));
        }
        if replicas != 1 && replicas != 3 {
            return Err(MapError::Replicas(replicas));
        }
        if nodes.len() < replicas {
            return Err(MapError::TooFewNodes { replicas, nodes: nodes.len() });
        }
        if nodes.len() > MAX_NODES {
            return Err(MapError::TooManyNodes);
        }
        let mut seen = BTreeSet::new();
        if let Some((address, _)) = nodes.iter().find(|(address, _)| !seen.insert(address)) {
            return Err(MapError::Duplicate(address.clone()));
        }
        let mut map = ClusterMap {
            cluster,
            epoch: 1,
            last_node: nodes.len() as NodeId,
            nodes: (1..)
                .zip(nodes)
                .map(|(id, (address, zone))| NodeInfo { id, address, zone, draining: false })
                .collect(),
            meta: Vec::new(),
            shards: Vec::new(),
            slots: (0..SLOTS as GroupId).map(|slot| slot % shards).collect(),
            history_ms,
            moves: Vec::new(),
        };
        let mut held = vec![0; map.nodes.len()];
        for _ in 0..=shards {
            let (mut group, led) = (Vec::new(), map.leader_loads());
            for place in 0..replicas {
                let free = map.nodes.iter().zip(&mut held).filter(|(node, _)| !group.contains(&node.id));
                let rank = |id, held| (map.zone_clashes(id, &group), (place == 0).then(|| led[&id]), held);
                let (node, held) =
                    free.min_by_key(|(node, held)| rank(node.id, **held)).expect("there are enough nodes");
                *held += 1;
                group.push(node.id);
            }
            // The second takes over from a failed first. They take turns, so that no one node inherits everything.
            if led[&group[0]].0 % 2 == 1 {
                group[1..].reverse();
            }
            map.shards.push(group);
        }
        map.meta = map.shards.pop().expect("one group more than the shards was placed");
        Ok(map)
    }

    /// For each node, the shards that it should lead, and those that its zone should.
    fn leader_loads(&self) -> BTreeMap<NodeId, (usize, usize)> {
        let mut by_node = BTreeMap::<NodeId, usize>::new();
        self.shards.iter().for_each(|replicas| *by_node.entry(replicas[0]).or_default() += 1);
        let led = |node: &NodeInfo| by_node.get(&node.id).copied().unwrap_or(0);
        let mut by_zone = BTreeMap::<&str, usize>::new();
        self.nodes.iter().for_each(|node| *by_zone.entry(&node.zone).or_default() += led(node));
        self.nodes.iter().map(|node| (node.id, (led(node), by_zone[&node.zone[..]]))).collect()
    }

    /// How many of `others` are in the zone of `node`.
    pub fn zone_clashes(&self, node: NodeId, others: &[NodeId]) -> usize {
        let zone = |id| self.node(id).map(|node| node.zone.as_str()).filter(|zone| !zone.is_empty());
        zone(node).map_or(0, |own| others.iter().filter(|&&other| other != node && zone(other) == Some(own)).count())
    }

    /// The shards, then [`META`].
    pub fn groups(&self) -> impl Iterator<Item = GroupId> + use<> {
        (0..self.shards.len() as GroupId).chain([META])
    }

    /// Whether every slot names a shard, and every group has replicas on distinct, known nodes.
    pub fn is_valid(&self) -> bool {
        let placed = |replicas: &[NodeId]| {
            (1..=4).contains(&replicas.len())
                && (0..).zip(replicas).all(|(at, &id)| self.node(id).is_some() && !replicas[..at].contains(&id))
        };
        self.cluster != 0
            && self.epoch < 1 << 62
            && self.nodes.iter().all(|node| node.id != 0)
            && self.nodes.is_sorted_by(|a, b| a.id < b.id)
            && self.shards.len() <= MAX_SHARDS as usize
            && self.slots.len() == SLOTS
            && self.slots.iter().all(|&shard| (shard as usize) < self.shards.len())
            && self.groups().all(|group| placed(self.replicas(group)))
    }

    pub fn shard_of(&self, key: &[u8]) -> GroupId {
        self.slots[slot(key)]
    }

    /// The one shard that holds every key of `start..end`, if they all share a tag.
    pub fn shard_of_range(&self, start: &[u8], end: Option<&[u8]>) -> Option<GroupId> {
        let (tagged, end) = (&start[..tag_span(start)?.end + 1], end?);
        // Keys that begin with `…{tag}` are followed directly by `…{tag~`.
        let just_past = end.split_last() == Some((&b'~', &tagged[..tagged.len() - 1]));
        (end.starts_with(tagged) || just_past).then(|| self.shard_of(start))
    }

    /// Empty for a group that does not exist.
    pub fn replicas(&self, group: GroupId) -> &[NodeId] {
        if group == META { &self.meta } else { self.shards.get(group as usize).map_or(&[], Vec::as_slice) }
    }

    pub fn node(&self, id: NodeId) -> Option<&NodeInfo> {
        self.nodes.binary_search_by_key(&id, |node| node.id).ok().map(|at| &self.nodes[at])
    }
}

/// What stands between a key's first `{` and the next `}`, unless that is empty.
pub fn slot(key: &[u8]) -> usize {
    (xxh3_64(tag(key).unwrap_or(key)) % SLOTS as u64) as usize
}

pub fn has_tag(key: &[u8]) -> bool {
    tag_span(key).is_some()
}

fn tag(key: &[u8]) -> Option<&[u8]> {
    tag_span(key).map(|span| &key[span])
}

fn tag_span(key: &[u8]) -> Option<std::ops::Range<usize>> {
    let start = key.iter().position(|&byte| byte == b'{')? + 1;
    let length = key[start..].iter().position(|&byte| byte == b'}')?;
    (length > 0).then_some(start..start + length)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn map() -> ClusterMap {
        ClusterMap::new(1, vec![("a:1".into(), String::new())], 60, 1, 0).unwrap()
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
        assert!(map.leader_loads().values().all(|&(_, zone)| zone == 1));
        let held = |node| map.shards.iter().filter(|replicas| replicas.contains(&node)).count();
        assert!((1..=180).all(|node| held(node) == 1));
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
    fn a_tag_decides_the_shard() {
        let map = map();
        assert_eq!(map.shard_of(b"seat/{show42}/A-17"), map.shard_of(b"show42"));
        assert_eq!(tag(b"a{}b{c}"), None);
        assert_eq!(tag(b"a{b"), None);
    }

    #[test]
    fn only_a_range_inside_one_tag_has_one_shard() {
        let map = map();
        let shard = Some(map.shard_of(b"x"));
        assert_eq!(map.shard_of_range(b"s/{x}/1", Some(b"s/{x}/9")), shard);
        assert_eq!(map.shard_of_range(b"s/{x}", Some(b"s/{x~")), shard);
        assert_eq!(map.shard_of_range(b"s/{x}/1", Some(b"s/{y}/9")), None);
        assert_eq!(map.shard_of_range(b"s/{x}/1", None), None);
    }
}
