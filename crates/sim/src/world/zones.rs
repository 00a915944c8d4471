//! Judges where the meta group sends replicas.

use leasehold_proto::{ClusterMap, Move};
use std::collections::BTreeSet;

/// A move that this map begins, and that would let one of three zones commit alone.
pub(super) fn crowding_move(map: &ClusterMap) -> Option<Move> {
    let zone = |id| map.node(id).map(|node| &node.zone).filter(|zone| !zone.is_empty());
    let zones = BTreeSet::from_iter(map.nodes.iter().filter_map(|node| zone(node.id)));
    let crowds = |it: &Move| {
        let mut staying = map.replicas(it.group).iter().filter(|&id| ![it.from, it.to].contains(id));
        staying.any(|&id| zone(id).is_some() && zone(id) == zone(it.to))
    };
    map.moves.iter().copied().find(|it| zones.len() >= 3 && it.epoch == map.epoch && it.from != it.to && crowds(it))
}
