//! Chooses the replica that should lead each shard, which the map lists first.
//!
//! Invariant: under a steady load, the choices come to rest.
//!
//! Nodes lead equally many shards, unless their load differs much and for long. A change for load lowers the sum of the nodes'
//! squared loads. One for the counts does not raise that, unless the node that gains stays nearly idle.

use super::usage::Usage;
use leasehold_machine::timing::MS;
use leasehold_proto::*;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

/// Two nodes' loads are uneven if they differ by this many calls a second, and by a third of the greater.
const LEAST_GAP: u64 = 2_000;

/// A shard with less than one of so many of its node's calls makes no difference to it.
const TRIFLE: u64 = 20;

/// A change of leader costs a pause, so a node sheds one only after it has been too busy for this long.
const PATIENCE: u64 = 60_000 * MS;

/// For so long a leader is asked to give way. It does only if the chosen replica is well.
const ASKING: u64 = 20_000 * MS;

type Loads = FxHashMap<NodeId, u64>;

fn loads(map: &ClusterMap, usage: &Usage, leader: impl Fn(GroupId) -> NodeId) -> Loads {
    let mut loads = Loads::from_iter(map.nodes.iter().map(|node| (node.id, 0)));
    (0..map.shards.len() as GroupId).for_each(|shard| *loads.entry(leader(shard)).or_default() += usage.calls(shard));
    loads
}

/// Each change lowers the sum of the nodes' squared counts, or keeps it and lowers the zones'. So this ends.
pub fn even_out_counts(map: &mut ClusterMap, silent: &[NodeId], usage: &Usage, zone_of: impl Fn(NodeId) -> usize) {
    let mut loads = loads(map, usage, |shard| map.replicas(shard)[0]);
    let handicaps = map.meta.iter().map(|&id| (id, map.handicap(id, map.shards.len()) as i64));
    let (mut by_node, mut by_zone) = (FxHashMap::from_iter(handicaps), vec![0; map.nodes.len() + 1]);
    // Adds to the shards that a node should lead. Returns them, and those that its zone should.
    let mut lead = |id: NodeId, more: i64| {
        let (node, zone) = (by_node.entry(id).or_default(), &mut by_zone[zone_of(id)]);
        (*node, *zone) = (*node + more, *zone + more);
        (*node, *zone)
    };
    map.shards.iter().for_each(|replicas| _ = lead(replicas[0], 1));
    for (shard, replicas) in (0..).zip(&mut map.shards) {
        let (from, calls) = (replicas[0], usage.calls(shard));
        let is_harmless = |load: u64| load <= loads[&from].max(LEAST_GAP / 2) || calls == 0;
        let may_lead = |&at: &usize| !silent.contains(&replicas[at]) && is_harmless(loads[&replicas[at]] + calls);
        let candidates = (1..replicas.len()).filter(may_lead).map(|at| (at, lead(replicas[at], 0)));
        if let Some((at, (node, zone))) = candidates.min_by_key(|(_, led)| *led)
            && (node + 1, zone + 1) < lead(from, 0)
        {
            lead(from, -1);
            lead(replicas[at], 1);
            loads.entry(from).and_modify(|load| *load -= calls);
            loads.entry(replicas[at]).and_modify(|load| *load += calls);
            replicas.swap(0, at);
        }
    }
}

#[derive(Default)]
pub struct Balancer {
    /// Since when each node has had a shard that had better be led elsewhere.
    busy_since: BTreeMap<NodeId, u64>,
    /// The changes of leader that it has chosen, and until when it asks for each.
    asked: Vec<(Move, u64)>,
}

impl Balancer {
    /// Called every second. Returns the shards that it chooses, each with the place of the replica that should come first.
    pub fn even_out_load(
        &mut self,
        map: &ClusterMap,
        silent: &[NodeId],
        usage: &Usage,
        micros: u64,
    ) -> Vec<(GroupId, usize)> {
        let leader = |shard| usage.leader(micros, shard);
        self.asked.retain(|&(change, until)| micros < until && leader(change.group) == Some(change.from));
        let loads = loads(map, usage, |shard| leader(shard).unwrap_or(map.replicas(shard)[0]));
        let mut best = BTreeMap::<NodeId, (u64, GroupId, usize)>::new();
        let is_at_rest = map.moves.is_empty() && map.planned().is_none();
        for (shard, from) in map.born().filter(|_| is_at_rest).filter_map(|shard| Some((shard, leader(shard)?))) {
            for (at, &to) in map.replicas(shard).iter().enumerate() {
                if let Some(relief) = relief(loads[&from], loads[&to], usage.calls(shard))
                    && !silent.contains(&to)
                    && map.handicap(to, map.shards.len()) == 0
                    && map.node(to).is_some_and(|node| !node.draining)
                {
                    let so_far = best.entry(from).or_default();
                    *so_far = (relief, shard, at).max(*so_far);
                }
            }
        }
        self.busy_since.retain(|node, _| best.contains_key(node));
        let mut chosen = Vec::new();
        for (from, (_, shard, at)) in best {
            let to = map.replicas(shard)[at];
            let is_due = micros >= *self.busy_since.entry(from).or_insert(micros) + PATIENCE;
            // Another node may just have chosen the same.
            if is_due && self.asked.iter().all(|(change, _)| change.to != to) {
                chosen.push((shard, at));
                self.busy_since.remove(&from);
                self.asked.push((Move { group: shard, from, to, epoch: map.epoch }, micros + ASKING));
            }
        }
        chosen
    }

    /// The leaders that should give way to their shard's first replica.
    pub fn asked(&self) -> Vec<(GroupId, NodeId)> {
        self.asked.iter().map(|(change, _)| (change.group, change.from)).collect()
    }
}

/// By how much the busier of two nodes is less busy once `calls` have gone from one to the other, if that is worth it.
fn relief(from: u64, to: u64, calls: u64) -> Option<u64> {
    let gap = from.checked_sub(to).filter(|&gap| gap >= LEAST_GAP.max(from / 3))?;
    (calls * TRIFLE >= from && 3 * calls <= 2 * gap).then(|| calls.min(gap - calls))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::usage::{Report, Weight};
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    /// Runs so many seconds, in which every leader is the map's first. Returns how often a leader changed.
    fn run(map: &mut ClusterMap, seconds: u64, mut calls: impl FnMut(GroupId) -> u32) -> usize {
        let (mut balancer, mut usage, mut changes) = (Balancer::default(), Usage::default(), 0);
        for micros in (0..seconds).map(|second| second * 1_000 * MS) {
            let before = map.clone();
            for shard in map.born() {
                let shards = vec![(shard, Weight { bytes: 0, calls_per_sec: calls(shard) })];
                usage.hear(micros, map.replicas(shard)[0], Report { space: None, shards });
            }
            for (shard, first) in balancer.even_out_load(map, &[], &usage, micros) {
                map.shards[shard as usize].swap(0, first);
            }
            even_out_counts(map, &[], &usage, |_| 0);
            changes += map.born().filter(|&shard| map.replicas(shard)[0] != before.replicas(shard)[0]).count();
        }
        changes
    }

    fn cluster(nodes: u64, shards: u32) -> ClusterMap {
        ClusterMap::new(1, (0..nodes).map(|at| (format!("n{at}:1"), String::new())).collect(), shards, 3, 0).unwrap()
    }

    #[test]
    fn two_hot_shards_of_one_node_part_after_a_minute_and_stay_apart() {
        let mut map = cluster(3, 12);
        let hot = Vec::from_iter(map.born().filter(|&shard| map.replicas(shard)[0] == 1).take(2));
        let calls = |shard| if hot.contains(&shard) { 10_000 } else { 500 };
        assert_eq!(run(&mut map, 59, calls), 0);
        assert_eq!(run(&mut map, 600, calls), 2, "a quiet shard goes the other way");
        assert_ne!(map.replicas(hot[0])[0], map.replicas(hot[1])[0]);
        assert_eq!(run(&mut map, 600, |_| 0), 0);
    }

    #[test]
    fn an_even_load_moves_no_leader_and_nor_does_one_hot_shard_on_its_own_node() {
        let rng = &mut SmallRng::seed_from_u64(1);
        for (nodes, shards) in [(3, 1), (3, 4), (3, 12), (5, 12), (6, 24), (15, 4), (15, 24), (183, 60)] {
            assert_eq!(run(&mut cluster(nodes, shards), 200, |_| rng.random_range(12_000..18_000)), 0);
        }
        assert_eq!(run(&mut cluster(15, 4), 200, |shard| if shard == 0 { 50_000 } else { 100 }), 0);
    }

    #[test]
    fn any_steady_load_comes_to_rest() {
        for seed in 0..200 {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let mut map = cluster(rng.random_range(3..10), rng.random_range(1..40));
            let calls = Vec::from_iter(map.born().map(|_| 40_000 / rng.random_range(1..40)));
            run(&mut map, 900, |shard| calls[shard as usize]);
            assert_eq!(run(&mut map, 130, |shard| calls[shard as usize]), 0, "seed {seed}");
        }
    }
}
