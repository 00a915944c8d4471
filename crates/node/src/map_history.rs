//! The last changes of the cluster map, so that a peer which is a little behind is not sent the whole map.
//!
//! Invariant: a delta applies only to the very map that it was made from.

use leasehold_meta::placement::replicas_mut;
use leasehold_proto::*;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use xxhash_rust::xxh3::xxh3_64;

const KEPT: usize = 64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct MapDelta {
    from_epoch: u64,
    epoch: u64,
    /// Of the whole result. After `accept-risk`, two maps can have one epoch.
    checksum: u64,
    /// New or changed.
    nodes: Vec<NodeInfo>,
    removed: Vec<NodeId>,
    last_node: NodeId,
    groups: Vec<(GroupId, Vec<NodeId>)>,
    moves: Vec<Move>,
    layout: Layout,
    format: Format,
    /// The parent and the slots of each new shard.
    splits: Vec<(GroupId, Slots)>,
    /// If they have changed.
    recoveries: format::Since<8, Option<Recoveries>>,
    lead_from: format::Since<8, Option<LeadFrom>>,
    restored: format::Since<8, Restored>,
}

fn checksum(map: &ClusterMap) -> u64 {
    xxh3_64(&format::tagged(map))
}

impl MapDelta {
    fn between(old: &ClusterMap, new: &ClusterMap) -> MapDelta {
        let changed = new.groups().filter(|&group| old.replicas(group) != new.replicas(group));
        let children = old.shards.len() as GroupId..new.shards.len() as GroupId;
        MapDelta {
            from_epoch: old.epoch,
            epoch: new.epoch,
            checksum: checksum(new),
            nodes: new.nodes.iter().filter(|node| old.node(node.id) != Some(node)).cloned().collect(),
            removed: old.nodes.iter().map(|node| node.id).filter(|&id| new.node(id).is_none()).collect(),
            last_node: new.last_node,
            groups: changed.map(|group| (group, new.replicas(group).to_vec())).collect(),
            moves: new.moves.clone(),
            layout: new.layout,
            format: new.format,
            splits: children.filter_map(|child| Some((new.parent(child)?, new.slots_of(child, child + 1)))).collect(),
            recoveries: format::Since((new.recoveries != old.recoveries).then(|| new.recoveries.0.clone())),
            lead_from: format::Since((new.lead_from != old.lead_from).then(|| new.lead_from.0.clone())),
            restored: new.restored,
        }
    }

    /// The map that follows from `map`, unless this was made from another.
    pub fn apply(self, map: &ClusterMap) -> Option<ClusterMap> {
        let MapDelta { epoch, last_node, moves, layout, format, .. } = self;
        let mut map = (self.from_epoch == map.epoch).then(|| ClusterMap {
            epoch,
            last_node,
            moves,
            layout,
            format,
            ..map.clone()
        })?;
        map.restored = self.restored;
        map.recoveries.0 = self.recoveries.0.unwrap_or(map.recoveries.0);
        map.lead_from.0 = self.lead_from.0.unwrap_or(map.lead_from.0);
        for (parent, slots) in self.splits {
            map.shards.get(parent as usize).filter(|_| map.shards.len() < MAX_SHARDS as usize)?;
            map.plan_split(parent, slots.iter());
        }
        if self.groups.iter().any(|(group, _)| map.replicas(*group).is_empty()) {
            return None;
        }
        map.nodes.retain(|node| !self.removed.contains(&node.id));
        for node in self.nodes {
            match map.nodes.binary_search_by_key(&node.id, |other| other.id) {
                Ok(at) => map.nodes[at] = node,
                Err(at) => map.nodes.insert(at, node),
            }
        }
        self.groups.into_iter().for_each(|(group, replicas)| *replicas_mut(&mut map, group) = replicas);
        (checksum(&map) == self.checksum).then_some(map)
    }
}

#[derive(Default)]
pub(super) struct MapHistory {
    deltas: VecDeque<MapDelta>,
    pub changed_at: u64,
    /// The group of the last that has ended, and when.
    split: Option<(GroupId, u64)>,
    moved: Option<(GroupId, u64)>,
}

impl MapHistory {
    pub fn record(&mut self, now: u64, old: &ClusterMap, new: &ClusterMap) {
        if self.deltas.len() == KEPT {
            self.deltas.pop_front();
        }
        self.deltas.push_back(MapDelta::between(old, new));
        self.changed_at = now;
        self.split = (new.layout > old.layout).then(|| (new.layout - 1, now)).or(self.split);
        let arrived = old.moves.iter().find(|it| it.from != it.to && !new.replicas(it.group).contains(&it.from));
        self.moved = arrived.map(|it| (it.group, now)).or(self.moved);
    }

    pub fn last_split(&self, now: u64) -> Option<Ended> {
        ended(self.split, now)
    }

    pub fn last_move(&self, now: u64) -> Option<Ended> {
        ended(self.moved, now)
    }

    /// What leads from the map of that epoch to the last one recorded.
    pub fn since(&self, epoch: u64) -> Option<Vec<MapDelta>> {
        let first = self.deltas.iter().position(|delta| delta.from_epoch == epoch)?;
        Some(self.deltas.range(first..).cloned().collect())
    }
}

fn ended(change: Option<(GroupId, u64)>, now: u64) -> Option<Ended> {
    change.map(|(group, at)| Ended { group, ago_ms: (now - at) / leasehold_machine::timing::MS })
}

#[cfg(test)]
mod tests {
    use super::*;
    use leasehold_meta::placement::command;

    #[test]
    fn a_delta_makes_the_next_map_from_its_own_and_from_no_other() {
        let nodes = (1..=7).map(|node| (format!("n{node}:1"), String::new())).collect();
        let old = ClusterMap::new(1, nodes, 1, 3, 0).unwrap();
        let mut new = ClusterMap { epoch: 3, ..old.clone() };
        let add = Command::AddNode { address: "new:1".into(), zone: "z".into() };
        let lead = Command::LeadFrom(format::New(vec!["z".into()]));
        for change in [add, lead, Command::RemoveNode { node: 4 }, Command::Drain { node: 2 }] {
            command(&mut new, change).unwrap();
        }
        new.meta.push(8);
        new.recoveries.0.push(Recovered { group: 0, term: LEAP, kind: RecoveryKind::Unsafe });
        new.plan_split(0, 0..100);
        new.plan_split(1, 50..60);
        (new.layout, new.format) = (2, old.format + 1);
        let delta = MapDelta::between(&old, &new);
        assert_eq!(delta.clone().apply(&old), Some(new));

        let mut namesake = old.clone();
        namesake.shards[0].reverse();
        assert_eq!(delta.apply(&namesake), None);
    }
}
