//! Parts *twins*: shards with the same three nodes, as a split leaves them. One bad host beside a lost zone stops them all, and
//! one heir gets them all.
//!
//! Invariant: each move here ends on three nodes that no shard has, and no move for balance makes more twins. So this ends.
//!
//! Only shards that were split off move for it, so a cluster stays as it was founded. A twin leaves the node with which its
//! others share most, so the parts of a shard leave different nodes. Two twins change places where they can, since a move that
//! unsettles the nodes' counts costs a second copy.

use super::{Health, Host, Hosts, MAX_ARRIVING, MOVES_IN_PASS, clashes, room_for};
use crate::placement::staying_replicas;
use crate::usage::Usage;
use leasehold_proto::*;
use rustc_hash::FxHashMap;
use std::cmp::Reverse;

/// A cluster is large enough if it has so many sets of three nodes for each shard.
const SETS_FOR_A_SHARD: usize = 2;

/// No such move begins while there is a copy under way for every so many nodes. A zone may be lost at any moment.
const NODES_FOR_A_COPY: usize = 16;

type Set = [NodeId; 3];

/// How many shards each three nodes have, and each two, once the moves under way are done. None in a cluster that is too small.
#[derive(Default)]
pub struct Twins {
    sets: FxHashMap<Set, usize>,
    pairs: FxHashMap<[NodeId; 2], usize>,
}

fn sorted<const N: usize>(mut nodes: [NodeId; N]) -> [NodeId; N] {
    nodes.sort_unstable();
    nodes
}

fn set_of(replicas: &[NodeId]) -> Option<Set> {
    Set::try_from(replicas).ok().map(sorted)
}

fn set_after(replicas: &[NodeId], from: NodeId, to: NodeId) -> Option<Set> {
    set_of(&set_of(replicas)?.map(|id| if id == from { to } else { id }))
}

/// The ways to give a shard three nodes.
fn possible_sets(map: &ClusterMap) -> usize {
    let (mut sites, keeps_zones_apart) = (FxHashMap::<_, usize>::default(), map.keeps_zones_apart());
    for node in map.nodes.iter().filter(|node| !node.draining && !map.is_reserved(node.id)) {
        *sites.entry((map.site(node.id), (!keeps_zones_apart).then_some(node.id))).or_default() += 1;
    }
    let add = |[ones, twos, threes]: [usize; 3], nodes| [ones + nodes, twos + ones * nodes, threes + twos * nodes];
    sites.into_values().fold([0; 3], add)[2]
}

impl Twins {
    pub fn new(map: &ClusterMap) -> Twins {
        let mut twins = Twins::default();
        if possible_sets(map) >= SETS_FOR_A_SHARD * map.shards.len() {
            map.born().for_each(|shard| twins.count(set_of(&staying_replicas(map, shard)), 1));
        }
        twins
    }

    fn count(&mut self, set: Option<Set>, more: isize) {
        let Some(set @ [a, b, c]) = set else { return };
        let add = |count: &mut usize| *count = count.strict_add_signed(more);
        add(self.sets.entry(set).or_default());
        [[a, b], [a, c], [b, c]].into_iter().for_each(|pair| add(self.pairs.entry(pair).or_default()));
    }

    /// Of a shard that had these replicas.
    pub fn begin(&mut self, replicas: &[NodeId], from: NodeId, to: NodeId) {
        if self.shards_on(set_of(replicas)) > 0 {
            self.count(set_of(replicas), -1);
            self.count(set_after(replicas, from, to), 1);
        }
    }

    fn shards_on(&self, set: Option<Set>) -> usize {
        set.and_then(|set| self.sets.get(&set)).copied().unwrap_or(0)
    }

    /// Whether a shard would have more twins after that move.
    pub fn are_more(&self, replicas: &[NodeId], from: NodeId, to: NodeId) -> bool {
        from != to && self.shards_on(set_after(replicas, from, to)) >= self.shards_on(set_of(replicas)).max(1)
    }

    /// The shards that `node` shares with each of the replicas but `from`, added up.
    fn shared(&self, replicas: &[NodeId], from: NodeId, node: NodeId) -> usize {
        replicas.iter().filter(|&&id| id != from).filter_map(|&id| self.pairs.get(&sorted([id, node]))).sum()
    }
}

/// One that may move now.
struct Twin {
    shard: GroupId,
    replicas: Set,
    room: u64,
}

impl Hosts {
    pub(super) fn part_twins(&mut self, map: &mut ClusterMap, health: &Health, usage: &Usage) {
        let most = (map.nodes.len() / NODES_FOR_A_COPY).clamp(1, MOVES_IN_PASS / 2);
        let mut copies = self.by_id.values().map(|host| host.arriving).sum::<usize>();
        let children = map.founders()..map.layout;
        for shard in children.clone().rev() {
            let Some(twin) = self.twin(map, health, usage, shard).filter(|_| copies < most) else { continue };
            let Some((from, to)) = self.way_apart(health, &twin) else { continue };
            let others = children.clone().filter_map(|other| self.twin(map, health, usage, other));
            let swap = (to.load >= from.load).then(|| self.swap(health, &twin, &from, others)).flatten();
            self.begin(map, usage, shard, from.id, swap.map_or(to.id, |(_, to)| to));
            swap.into_iter().for_each(|(other, to)| self.begin(map, usage, other, to, from.id));
            copies += 2;
        }
    }

    fn twin(&self, map: &ClusterMap, health: &Health, usage: &Usage, shard: GroupId) -> Option<Twin> {
        let replicas = Set::try_from(map.replicas(shard)).ok()?;
        let is_free = || !self.moving.contains(&shard) && !replicas.iter().any(|id| health.starved.contains(id));
        (self.twins.shards_on(set_of(&replicas)) > 1 && is_free()).then(|| Twin {
            shard,
            replicas,
            room: room_for(usage, shard),
        })
    }

    fn can_move(&self, health: &Health, Twin { replicas, room, .. }: &Twin, from: &Host, to: &Host) -> bool {
        let is_apart = || clashes(&replicas.map(|id| &self.by_id[&id]), from, to) == 0;
        let is_open = !to.draining && !to.is_reserved && !to.is_slow && to.arriving < MAX_ARRIVING;
        is_open
            && to.rank == from.rank
            && *room < to.space.spare
            && !replicas.contains(&to.id)
            && (to.zone == from.zone && !self.keeps_zones_apart || is_apart())
            && self.twins.shards_on(set_after(replicas, from.id, to.id)) == 0
            && !health.starved.contains(&to.id)
    }

    /// Of equals, the replica that should lead stays.
    fn way_apart(&self, health: &Health, twin: &Twin) -> Option<(Host, Host)> {
        let shared = |from: &Host, host: &Host| self.twins.shared(&twin.replicas, from.id, host.id);
        let best = |from: Host| {
            let fitting = self.shortlist.iter().filter(|to| self.can_move(health, twin, &from, to));
            Some((from, *fitting.min_by_key(|to| (to.load, shared(&from, to)))?))
        };
        let offers = twin.replicas.iter().filter_map(|id| best(self.by_id[id]));
        offers.max_by_key(|(from, _)| (shared(from, from), from.load))
    }

    /// Another twin that can take the place at `from`, and the node that it leaves for this one.
    fn swap(
        &self,
        health: &Health,
        twin: &Twin,
        from: &Host,
        others: impl Iterator<Item = Twin>,
    ) -> Option<(GroupId, NodeId)> {
        let gain = |it: &Twin, from: NodeId, to: NodeId| {
            self.twins.shared(&it.replicas, from, from) as isize - self.twins.shared(&it.replicas, from, to) as isize
        };
        let offers = others.flat_map(|other| {
            other.replicas.map(|id| &self.by_id[&id]).map(|to| {
                let fits = self.can_move(health, twin, from, to) && self.can_move(health, &other, to, from);
                fits.then(|| (gain(twin, from.id, to.id) + gain(&other, to.id, from.id), other.shard, to.id))
            })
        });
        offers.flatten().min_by_key(|&(gain, shard, _)| Reverse((gain, shard))).map(|(_, shard, to)| (shard, to))
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::{add, cluster, held, usage};
    use super::*;
    use crate::placement::moved;
    use std::collections::BTreeSet;

    fn calm() -> Health {
        Health { is_calm: true, ..Health::default() }
    }

    /// The nodes are in so many zones in turn, or in none.
    fn new(nodes: usize, zones: usize, shards: u32) -> ClusterMap {
        let zones =
            Vec::from_iter((0..nodes).map(|at| at.checked_rem(zones).map_or(String::new(), |it| format!("z{it}"))));
        cluster(&Vec::from_iter(zones.iter().map(String::as_str)), shards)
    }

    /// Each shard is cut in so many parts, and the leaders are even again.
    fn split(mut map: ClusterMap, parts: u32) -> ClusterMap {
        for parent in (1..parts).flat_map(|_| 0..map.founders()).collect::<Vec<_>>() {
            let slot = map.slots.iter().position(|&shard| shard == parent);
            map.plan_split(parent, slot);
            map.layout += 1;
        }
        settle(&mut map, &Health::default());
        map
    }

    /// Completes each pass's moves. Returns how many there were, and the most at a time.
    fn settle(map: &mut ClusterMap, health: &Health) -> (usize, usize) {
        let mut moves = Vec::new();
        for _ in 0..300 {
            let before = map.clone();
            crate::planner::plan(map, health, &usage(map, |_| 100_000), &[]);
            if *map == before {
                return (moves.iter().sum(), moves.into_iter().max().unwrap_or(0));
            }
            moves.push(map.moves.len());
            map.moves.clone().into_iter().for_each(|done| moved(map, done));
            assert!(map.is_valid() && map.crowded_groups().is_empty());
        }
        panic!("the map keeps changing");
    }

    fn twins(map: &ClusterMap) -> usize {
        map.shards.len() - BTreeSet::from_iter(map.shards.iter().map(|it| set_of(it))).len()
    }

    fn loads(map: &ClusterMap) -> Vec<usize> {
        map.nodes.iter().map(|node| held(map, node.id)).collect()
    }

    #[test]
    fn the_parts_of_split_shards_move_apart_with_one_copy_each_and_a_few_at_a_time() {
        let mut map = split(new(183, 3, 60), 4);
        let before = loads(&map);
        assert_eq!(twins(&map), 180);
        assert_eq!(settle(&mut map, &calm()), (180, 12));
        assert_eq!((twins(&map), loads(&map)), (0, before));
        for founder in 0..60 {
            let parts = || map.born().filter(|&shard| map.ancestor(shard, 60) == founder);
            let has_all = |id| parts().all(|shard| map.replicas(shard).contains(id));
            assert!(!map.replicas(founder).iter().any(has_all), "one host has all of shard {founder}");
        }
    }

    #[test]
    fn they_part_whatever_the_zones_and_keep_the_nodes_even() {
        for (nodes, zones, shards, parts) in [
            (12, 3, 12, 2),
            (13, 3, 5, 4),
            (30, 2, 10, 4),
            (30, 0, 7, 8),
            (40, 40, 13, 3),
            (66, 3, 21, 6),
            (90, 5, 4, 4),
        ] {
            let mut map = split(new(nodes, zones, shards), parts);
            let (before, most) = (twins(&map), loads(&map).into_iter().max());
            let (moves, _) = settle(&mut map, &calm());
            let case = format!("{nodes} nodes in {zones} zones: {moves} moves for {before}");
            assert!(twins(&map) == 0 && moves <= before + before / 2, "{case}");
            assert!(loads(&map).into_iter().max() <= most, "{case}");
            assert_eq!(settle(&mut map, &Health::default()), (0, 0), "{case}");
        }
    }

    #[test]
    fn they_keep_to_the_zones_that_should_lead() {
        let mut map = split(new(35, 5, 7).led_from(["z3", "z1", "z4"].map(String::from).into()).unwrap(), 4);
        settle(&mut map, &calm());
        assert_eq!(twins(&map), 0);
        assert!(map.shards.iter().all(|replicas| replicas.iter().map(|&id| map.rank(id)).eq(0..3)));
    }

    #[test]
    fn nothing_moves_unless_it_is_calm_and_there_are_nodes_enough() {
        assert_eq!(settle(&mut split(new(183, 3, 60), 4), &Health::default()), (0, 0));
        for (nodes, zones, shards) in [(3, 3, 6), (4, 0, 4), (6, 3, 6), (9, 3, 9)] {
            let mut map = split(new(nodes, zones, shards), 2);
            assert!(twins(&map) > 0 && settle(&mut map, &calm()) == (0, 0), "{nodes} nodes");
        }
    }

    #[test]
    fn a_new_cluster_stays_as_it_is() {
        for (nodes, zones, shards) in [(7, 0, 14), (12, 3, 24), (183, 3, 60), (183, 3, 360)] {
            assert_eq!(settle(&mut new(nodes, zones, shards), &calm()), (0, 0), "{nodes} nodes and {shards} shards");
        }
    }

    #[test]
    fn no_such_copy_involves_a_starved_node_or_ends_on_a_slow_one() {
        let first = split(new(30, 3, 9), 2);
        for node in first.shards[8].clone() {
            let mut map = first.clone();
            settle(&mut map, &Health { starved: vec![node], ..calm() });
            assert!(twins(&map) == 1 && set_of(&map.shards[17]) == set_of(&first.shards[17]));

            let mut map = first.clone();
            settle(&mut map, &Health { slow: vec![node], ..calm() });
            let is_new = |shard| map.replicas(shard).contains(&node) && !first.replicas(shard).contains(&node);
            assert!(twins(&map) == 0 && !map.born().any(is_new));
        }
    }

    #[test]
    fn a_cluster_that_grows_gets_no_new_twins() {
        let mut map = new(12, 3, 24);
        (12..90).for_each(|at| add(&mut map, &format!("z{}", at % 3)));
        settle(&mut map, &Health::default());
        assert_eq!(twins(&map), 0);
    }
}
