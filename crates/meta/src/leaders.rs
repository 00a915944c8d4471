//! Gives each node its share of shards to lead, by listing it first among their replicas.
//!
//! Invariant: the shares depend only on the map, and on who is silent.
//!
//! That moves no leader by itself. Each leader ranks its own followers, and the map's order breaks ties.

use leasehold_proto::*;
use rustc_hash::FxHashMap;

/// Each change lowers the sum of the nodes' squared counts, or keeps it and lowers the zones'. So this ends.
pub fn even_out_counts(map: &mut ClusterMap, silent: &[NodeId], zone_of: impl Fn(NodeId) -> usize) {
    let handicaps = map.meta.iter().map(|&id| (id, map.handicap(id, map.shards.len()) as i64));
    let (mut by_node, mut by_zone) = (FxHashMap::from_iter(handicaps), vec![0; map.nodes.len() + 1]);
    // Adds to the shards that a node should lead. Returns them, and those that its zone should.
    let mut lead = |id: NodeId, more: i64| {
        let (node, zone) = (by_node.entry(id).or_default(), &mut by_zone[zone_of(id)]);
        (*node, *zone) = (*node + more, *zone + more);
        (*node, *zone)
    };
    map.shards.iter().for_each(|replicas| _ = lead(replicas[0], 1));
    for shard in 0..map.shards.len() {
        let (replicas, from) = (&map.shards[shard], map.shards[shard][0]);
        let may_lead = |&at: &usize| !silent.contains(&replicas[at]) && map.rank(replicas[at]) <= map.rank(from);
        let candidates = (1..replicas.len()).filter(may_lead).map(|at| (at, lead(replicas[at], 0)));
        if let Some((at, (node, zone))) = candidates.min_by_key(|(_, led)| *led)
            && (node + 1, zone + 1) < lead(from, 0)
        {
            lead(from, -1);
            lead(replicas[at], 1);
            map.shards[shard].swap(0, at);
        }
    }
}
