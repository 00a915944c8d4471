//! Moves the meta group's replica off a starved node, while that is the only follower left.
//!
//! Invariant: it begins an ordinary move, and none that leaves the replicas in fewer zones.
//!
//! A timestamp is good only once a follower has said that no later leader exists. So with a zone away, every transaction in the
//! cluster waits for one node. No clock may stand in for that node's word, but the group has next to nothing to copy.

use super::usage::Usage;
use leasehold_machine::timing::MS;
use leasehold_proto::{ClusterMap, META, Move, NodeId};

/// An election's backlog is worked off sooner.
const LASTING: u64 = 1_500 * MS;

/// The only follower that answers, and the nodes that are much quicker than it.
pub struct LastFollower {
    pub id: NodeId,
    pub quicker: Vec<NodeId>,
}

/// The follower that could have been replaced at every look since that time.
#[derive(Default)]
pub struct Watch(Option<(NodeId, u64)>);

impl Watch {
    pub fn review(&mut self, micros: u64, map: &mut ClusterMap, usage: &Usage, last: &LastFollower) -> Option<Move> {
        let watched = self.0.take();
        let (from, to) = (last.id, replacement(micros, map, usage, last)?);
        let since = watched.filter(|&(id, _)| id == from).map_or(micros, |(_, since)| since);
        if micros < since + LASTING {
            self.0 = Some((from, since));
            return None;
        }
        map.meta.push(to);
        Some(*map.moves.push_mut(Move { group: META, from, to, epoch: map.epoch + 1 }))
    }
}

fn replacement(micros: u64, map: &ClusterMap, usage: &Usage, last: &LastFollower) -> Option<NodeId> {
    let LastFollower { id: from, quicker } = last;
    if !map.meta.contains(from) || map.moves.iter().any(|it| it.group == META) {
        return None;
    }
    let staying = Vec::from_iter(map.meta.iter().copied().filter(|id| id != from));
    let fits = |&id: &NodeId| {
        !map.meta.contains(&id)
            && map.node(id).is_some_and(|node| !node.draining)
            && usage.space(id).is_some_and(|space| space.spare > 0)
            && map.zone_clashes(id, &staying) <= map.zone_clashes(*from, &staying)
    };
    // Its answers wait for the rounds of the shards that it leads.
    let calls = |id| usage.report_of(micros, id).shards.iter().map(|(_, it)| u64::from(it.calls_per_sec)).sum::<u64>();
    quicker.iter().copied().filter(fits).min_by_key(|&id| calls(id))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::usage::{Report, Space};

    /// Nine nodes in three zones. Returns the move that has begun after so many looks, a second apart.
    fn moved(looks: &[bool], change: impl Fn(&mut ClusterMap, &mut Usage)) -> Option<(NodeId, NodeId)> {
        let nodes = (0..9).map(|at| (format!("n{at}:1"), format!("z{}", at % 3))).collect();
        let (mut map, mut usage) = (ClusterMap::new(1, nodes, 2, 3, 0).unwrap(), Usage::default());
        map.meta = vec![7, 8, 9];
        (1..=9).for_each(|id| has_spare(&mut usage, id, 1));
        change(&mut map, &mut usage);
        let mut watch = Watch::default();
        for (second, &is_starved) in (0..).zip(looks) {
            let last = LastFollower { id: 8, quicker: (1..=7).filter(|_| is_starved).collect() };
            watch.review(second * 1_000 * MS, &mut map, &usage, &last);
            assert!(map.moves.len() <= 1);
        }
        map.moves.first().map(|it| (it.from, it.to))
    }

    fn has_spare(usage: &mut Usage, id: NodeId, spare: u64) {
        usage.hear(0, id, Report { space: Some(Space { free: 1, spare }), shards: Vec::new() });
    }

    #[test]
    fn a_follower_is_replaced_once_and_only_if_it_stays_starved() {
        assert_eq!(moved(&[true, true, false, true, true], |_, _| {}), None);
        assert_eq!(moved(&[true; 9], |_, _| {}), Some((8, 2)));
    }

    #[test]
    fn its_replacement_is_in_no_other_replicas_zone_and_has_room_and_stays() {
        assert_eq!(moved(&[true; 3], |_, usage| has_spare(usage, 2, 0)), Some((8, 5)));
        let none_in_its_zone = |map: &mut ClusterMap, usage: &mut Usage| {
            has_spare(usage, 2, 0);
            map.nodes[4].draining = true;
        };
        assert_eq!(moved(&[true; 3], none_in_its_zone), None);
    }
}
