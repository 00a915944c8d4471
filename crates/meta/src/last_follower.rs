//! Moves a replica off a starved node, while that is the only follower that its group has left, or both are starved.
//!
//! Invariant: it begins only ordinary moves, and none that leaves a group's replicas in fewer zones.
//!
//! A timestamp is good only once a follower has said that no later leader exists. So with a zone away, every transaction in the
//! cluster waits for one node. No clock may stand in for that node's word, but the meta group has next to nothing to copy.
//!
//! A shard's copy loads the survivors just when they are busiest. So it is made only if the shard's commits are slow, and once
//! that has lasted for as long as the copy will take. With a zone away dozens may qualify, so the cluster makes one copy at
//! a time, for the slowest follower first.

use super::planner::{MAX_ARRIVING, room_for};
use super::split::pinned_groups;
use super::usage::Usage;
use leasehold_machine::timing::MS;
use leasehold_proto::{ClusterMap, GroupId, META, Move, NodeId};
use std::collections::BTreeMap;

/// An election's backlog is worked off sooner.
const LASTING: u64 = 1_500 * MS;

/// About what is copied in a microsecond.
const COPIED_BYTES: u64 = 50;

/// The least time between two shards' moves.
const PACE: u64 = 3_000 * MS;

/// The planner would undo a move as soon as the zone is back and catching up. So the slow node may have too few for this long.
const RESPITE: u64 = 300_000 * MS;

/// A follower that holds its group up, and the nodes that are much quicker than it.
pub struct LastFollower {
    pub group: GroupId,
    pub id: NodeId,
    pub quicker: Vec<NodeId>,
}

#[derive(Default)]
pub struct Watch {
    /// The followers that could have been replaced at every look, each since that time.
    since: BTreeMap<(GroupId, NodeId), u64>,
    next_copy_at: u64,
    /// The nodes that replicas have left, and until when they get none back.
    left: BTreeMap<NodeId, u64>,
}

impl Watch {
    pub fn lately_left(&self, micros: u64) -> Vec<NodeId> {
        self.left.iter().filter(|&(_, &until)| micros < until).map(|(&id, _)| id).collect()
    }

    /// `last` has the slowest first. Returns the moves that it has begun.
    pub fn review(&mut self, micros: u64, map: &mut ClusterMap, usage: &Usage, last: &[LastFollower]) -> Vec<Move> {
        let (watched, before) = (std::mem::take(&mut self.since), map.moves.len());
        for last @ &LastFollower { group, id: from, .. } in last {
            let Some(to) = replacement(map, usage, last) else { continue };
            let since = watched.get(&(group, from)).copied().unwrap_or(micros);
            let copying = usage.weight(group).bytes / COPIED_BYTES;
            if micros < since + LASTING + copying || group != META && micros < self.next_copy_at {
                self.since.insert((group, from), since);
            } else {
                self.next_copy_at = if group == META { self.next_copy_at } else { micros + PACE.max(copying) };
                self.left.insert(from, micros + RESPITE);
                super::placement::replicas_mut(map, group).push(to);
                map.moves.push(Move { group, from, to, epoch: map.epoch + 1 });
            }
        }
        map.moves[before..].to_vec()
    }
}

fn replacement(map: &ClusterMap, usage: &Usage, last: &LastFollower) -> Option<NodeId> {
    let (group, replicas) = (last.group, map.replicas(last.group));
    let mut moving = map.moves.iter().map(|it| it.group).chain(pinned_groups(map));
    if !replicas.contains(&last.id) || moving.any(|other| other == group) {
        return None;
    }
    let staying = Vec::from_iter(replicas.iter().copied().filter(|&id| id != last.id));
    let most_clashes = if map.keeps_zones_apart() { 0 } else { map.zone_clashes(last.id, &staying) };
    let fits = |&id: &NodeId| {
        let arriving = || map.moves.iter().filter(|it| it.to == id).map(|it| it.group);
        let needed = arriving().chain([group]).map(|group| room_for(usage, group)).sum::<u64>();
        !replicas.contains(&id)
            && map.node(id).is_some_and(|node| !node.draining)
            && arriving().count() < MAX_ARRIVING
            && usage.space(id).is_some_and(|space| space.spare > needed)
            && map.zone_clashes(id, &staying) <= most_clashes
            && map.rank(id) == map.rank(last.id)
    };
    let mut held = BTreeMap::from_iter(last.quicker.iter().copied().filter(fits).map(|id| (id, 0)));
    map.groups().flat_map(|it| map.replicas(it)).for_each(|id| held.get_mut(id).into_iter().for_each(|it| *it += 1));
    held.into_iter().min_by_key(|&(_, count)| count).map(|(id, _)| id)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::usage::{Report, Space, Weight};

    const GB: u64 = 1 << 30;

    /// Nine nodes in three zones. All groups are on the last three, and node 8 holds these up. Returns where they have
    /// begun to move after so many looks, a second apart.
    fn moved(groups: &[GroupId], looks: &[bool], change: impl Fn(&mut ClusterMap, &mut Usage)) -> Vec<NodeId> {
        let nodes = (0..9).map(|at| (format!("n{at}:1"), format!("z{}", at % 3))).collect();
        let (mut map, mut usage) = (ClusterMap::new(1, nodes, 6, 3, 0).unwrap(), Usage::default());
        (map.meta, map.shards) = (vec![7, 8, 9], vec![vec![7, 8, 9]; 6]);
        (1..=9).for_each(|id| has_spare(&mut usage, id, 3 * GB));
        change(&mut map, &mut usage);
        let mut watch = Watch::default();
        for (second, &is_starved) in (0..).zip(looks) {
            let last = |&group| LastFollower { group, id: 8, quicker: (1..=7).filter(|_| is_starved).collect() };
            watch.review(second * 1_000 * MS, &mut map, &usage, &Vec::from_iter(groups.iter().map(last)));
        }
        map.moves.iter().map(|it| it.to).collect()
    }

    fn has_spare(usage: &mut Usage, id: NodeId, spare: u64) {
        usage.hear(0, id, Report { space: Some(Space { free: spare, spare }), shards: Vec::new() });
    }

    #[test]
    fn a_follower_is_replaced_once_and_only_if_it_stays_starved() {
        assert_eq!(moved(&[META], &[true, true, false, true, true], |_, _| {}), []);
        assert_eq!(moved(&[META], &[true; 9], |_, _| {}), [2]);
    }

    #[test]
    fn a_node_that_a_replica_has_left_counts_as_slow_for_five_minutes() {
        let nodes = (0..6).map(|at| (format!("n{at}:1"), String::new())).collect();
        let (mut map, mut usage) = (ClusterMap::new(1, nodes, 1, 3, 0).unwrap(), Usage::default());
        (1..=6).for_each(|id| has_spare(&mut usage, id, GB));
        let (mut watch, id) = (Watch::default(), map.shards[0][1]);
        for micros in [0, LASTING] {
            watch.review(micros, &mut map, &usage, &[LastFollower { group: 0, id, quicker: (1..=6).collect() }]);
        }
        assert_eq!([300, 302].map(|second| watch.lately_left(second * 1_000 * MS)), [vec![id], vec![]]);
    }

    #[test]
    fn its_replacement_is_in_no_other_replicas_zone_and_has_room_and_stays() {
        assert_eq!(moved(&[META], &[true; 3], |_, usage| has_spare(usage, 2, 0)), [5]);
        let none_in_its_zone = |map: &mut ClusterMap, usage: &mut Usage| {
            has_spare(usage, 2, 0);
            map.nodes[4].draining = true;
        };
        assert_eq!(moved(&[META], &[true; 3], none_in_its_zone), []);
    }

    #[test]
    fn the_cluster_copies_one_shard_at_a_time_and_large_ones_only_later() {
        let all = &[0, 1, 2, 3, 4, 5];
        assert_eq!([2, 3, 5, 6, 9].map(|looks| moved(all, &vec![true; looks], |_, _| {}).len()), [0, 1, 1, 2, 3]);
        assert_eq!(moved(all, &[true; 30], |_, _| {}), [2, 5, 2, 5], "a node expects no more than two");
        assert_eq!(moved(&[0, 1, META], &[true; 3], |_, _| {}).len(), 2, "the oracle waits for no copy");
        let large = |_: &mut ClusterMap, usage: &mut Usage| {
            let shards = all.iter().map(|&shard| (shard, Weight { bytes: GB, ..Weight::default() })).collect();
            usage.hear(0, 7, Report { space: None, shards });
        };
        assert_eq!([20, 40, 50].map(|looks| moved(all, &vec![true; looks], large)), [vec![], vec![2], vec![2, 5]]);
    }
}
