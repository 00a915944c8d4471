//! Moves a replica off a starved node, while that is the only follower that its group has left, or both are starved. In
//! calm times any follower that stays starved moves, so that it is not there when a zone is lost.
//!
//! Invariant: it begins only ordinary moves, and none that leaves a group's replicas in fewer zones.
//!
//! A timestamp is good only once a follower has said that no later leader exists. So with a zone away, every transaction in the
//! cluster waits for one node. No clock may stand in for that node's word, but the meta group has next to nothing to copy.
//!
//! A shard's copy loads the survivors just when they are busiest. So it is made only if the shard's commits are slow, and once
//! that has lasted for as long as the copy will take. With a zone away dozens may qualify, so the cluster makes one copy at
//! a time, for the slowest follower first, and none from a leader that has just inherited shards.

use super::calm::Delays;
use super::placement::begin_move;
use super::planner::{MAX_ARRIVING, room_for};
use super::split::pinned_groups;
use super::usage::{BUSY, Usage};
use leasehold_machine::timing::MS;
use leasehold_proto::{ClusterMap, GroupId, META, Move, NodeId};
use std::collections::BTreeMap;

/// An election's backlog is worked off sooner.
const LASTING: u64 = 1_500 * MS;

/// Most spells of steal time are over sooner.
const SPELL: u64 = 30_000 * MS;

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
    /// The nodes that have been starved at every look, each since that time.
    starved: BTreeMap<NodeId, u64>,
    next_copy_at: u64,
    /// The nodes that replicas have left, and until when they get none back.
    left: BTreeMap<NodeId, u64>,
}

impl Watch {
    pub fn lately_left(&self, micros: u64) -> Vec<NodeId> {
        self.left.iter().filter(|&(_, &until)| micros < until).map(|(&id, _)| id).collect()
    }

    /// A move to that node has been stuck.
    pub fn shun(&mut self, micros: u64, node: NodeId) {
        self.left.insert(node, micros + RESPITE);
    }

    /// `last` has the slowest first. Returns the moves that it has begun.
    pub fn review(&mut self, micros: u64, map: &mut ClusterMap, usage: &Usage, last: &[LastFollower]) -> Vec<Move> {
        let (watched, before) = (std::mem::take(&mut self.since), map.moves.len());
        for last @ &LastFollower { group, id: from, .. } in last {
            let Some(to) = replacement(map, usage, last) else { continue };
            let since = watched.get(&(group, from)).copied().unwrap_or(micros);
            if micros < since + LASTING + copying(usage, group) || !self.may_copy(micros, usage, group) {
                self.since.insert((group, from), since);
            } else {
                self.begin(micros, map, usage, last, to);
            }
        }
        map.moves[before..].to_vec()
    }

    /// At every look. A node that a replica has left gets none back while it stays starved.
    pub fn note_starved(&mut self, micros: u64, starved: &[NodeId]) {
        self.starved = starved.iter().map(|&id| (id, self.starved.get(&id).copied().unwrap_or(micros))).collect();
        let left = self.left.iter_mut().filter(|(id, until)| micros < **until && starved.contains(id));
        left.for_each(|(_, until)| *until = micros + RESPITE);
    }

    /// In calm times, for followers that hold up nothing yet. Returns the move that it has begun.
    pub fn forestall(&mut self, micros: u64, map: &mut ClusterMap, usage: &Usage, delays: &Delays) -> Option<Move> {
        let mut starved = Vec::from_iter(self.starved.iter().map(|(&id, &since)| (since, id)));
        starved.sort_unstable();
        let (last, to) = starved.into_iter().filter(|(since, _)| micros >= since + SPELL).find_map(|(since, id)| {
            let is_due = |&shard: &GroupId| {
                map.replicas(shard).contains(&id)
                    && usage.weight(shard).calls_per_sec >= BUSY
                    && usage.leader(shard).is_some_and(|leader| !self.starved.contains_key(&leader))
                    && micros >= since + SPELL + copying(usage, shard)
                    && self.may_copy(micros, usage, shard)
                    && !is_moving(map, shard)
            };
            let last = LastFollower { group: map.born().find(is_due)?, id, quicker: delays.quick.clone() };
            replacement(map, usage, &last).map(|to| (last, to))
        })?;
        self.begin(micros, map, usage, &last, to);
        map.moves.last().copied()
    }

    fn may_copy(&self, micros: u64, usage: &Usage, group: GroupId) -> bool {
        let is_from_heir = || usage.leader(group).is_some_and(|leader| usage.is_new_heir(micros, leader));
        group == META || micros >= self.next_copy_at && !is_from_heir()
    }

    fn begin(&mut self, micros: u64, map: &mut ClusterMap, usage: &Usage, last: &LastFollower, to: NodeId) {
        if last.group != META {
            self.next_copy_at = micros + PACE.max(copying(usage, last.group));
        }
        self.left.insert(last.id, micros + RESPITE);
        begin_move(map, last.group, last.id, to);
    }
}

fn copying(usage: &Usage, group: GroupId) -> u64 {
    usage.weight(group).bytes / COPIED_BYTES
}

fn is_moving(map: &ClusterMap, group: GroupId) -> bool {
    map.moves.iter().map(|it| it.group).chain(pinned_groups(map)).any(|other| other == group)
}

fn replacement(map: &ClusterMap, usage: &Usage, last: &LastFollower) -> Option<NodeId> {
    let (group, replicas) = (last.group, map.replicas(last.group));
    if !replicas.contains(&last.id) || is_moving(map, group) {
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

    /// Node 7 reports shard 0 at second 1, after node 9. Returns the second at which node 8's replica begins to move.
    fn second_of_move(
        mut look: impl FnMut(u64, &mut Watch, &mut ClusterMap, &mut Usage),
        weight: Weight,
    ) -> Option<u64> {
        let nodes = (0..9).map(|at| (format!("n{at}:1"), format!("z{}", at % 3))).collect();
        let (mut map, mut usage) = (ClusterMap::new(1, nodes, 1, 3, 0).unwrap(), Usage::default());
        let mut watch = Watch::default();
        map.shards = vec![vec![7, 8, 9]];
        (1..=9).for_each(|id| has_spare(&mut usage, id, 100 * GB));
        let second = (0..200).find(|&second| {
            let (micros, leader) = (second * 1_000 * MS, if second == 0 { 9 } else { 7 });
            usage.hear(micros, leader, Report { space: None, shards: vec![(0, weight)] });
            look(micros, &mut watch, &mut map, &mut usage);
            !map.moves.is_empty()
        });
        assert!(map.moves.iter().all(|it| (it.from, it.to) == (8, 2)), "{:?}", map.moves);
        second
    }

    #[test]
    fn no_copy_begins_from_a_leader_that_has_just_inherited_a_shard() {
        let seconds = [true, false].map(|is_old_leader_there| {
            let look = |micros, watch: &mut Watch, map: &mut ClusterMap, usage: &mut Usage| {
                is_old_leader_there.then(|| usage.hear(micros, 9, Report::default()));
                watch.review(micros, map, usage, &[LastFollower { group: 0, id: 8, quicker: (1..=6).collect() }]);
            };
            second_of_move(look, Weight::default())
        });
        assert_eq!(seconds, [Some(2), Some(11)]);
    }

    #[test]
    fn in_calm_times_a_busy_shards_follower_moves_once_it_has_been_starved_for_a_spell_and_its_copy() {
        let second = |calls_per_sec, bytes, starved: fn(u64) -> Vec<NodeId>| {
            let look = |micros, watch: &mut Watch, map: &mut ClusterMap, usage: &mut Usage| {
                let delays = Delays { starved: starved(micros / MS), quick: (1..=6).collect(), is_strained: false };
                watch.note_starved(micros, &delays.starved);
                watch.forestall(micros, map, usage, &delays);
            };
            second_of_move(look, Weight { bytes, calls_per_sec, ..Weight::default() })
        };
        assert_eq!([0, GB].map(|bytes| second(BUSY, bytes, |_| vec![8])), [Some(30), Some(52)]);
        assert_eq!(second(BUSY, 0, |ms| if ms == 20_000 { vec![] } else { vec![8] }), Some(51));
        assert_eq!([second(BUSY - 1, 0, |_| vec![8]), second(BUSY, 0, |_| vec![7, 8])], [None, None]);
    }

    #[test]
    fn a_node_that_stays_starved_gets_no_replica_back() {
        let mut watch = Watch { left: [(8, RESPITE)].into(), ..Watch::default() };
        (0..4).for_each(|look| watch.note_starved(look * RESPITE / 2, &[7, 8]));
        assert_eq!([2, 3].map(|times| watch.lately_left(times * RESPITE)), [vec![8], vec![]]);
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
