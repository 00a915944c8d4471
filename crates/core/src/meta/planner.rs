//! Decides where replicas should move, and which of them should lead.
//!
//! It runs on the meta leader's loop, so a pass compares each group with a short list of nodes and not with all,
//! and starts a bounded number of moves.

use super::placement::{replicas_mut, staying_replicas};
use super::split::pinned_groups;
use leasehold_proto::*;
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;

/// The replicas that may be on their way to one node.
const MAX_ARRIVING: usize = 2;

const MOVES_IN_PASS: usize = 64;

/// One more than a group's replicas. However those lie, the best node for the group is then among this many of the
/// least loaded in this many of the zones.
const SHORTLIST: usize = 4;

/// What the meta leader's node has heard of the others.
#[derive(Clone, Default, PartialEq)]
pub struct Health {
    /// They get no new replica.
    pub silent: Vec<NodeId>,
    /// Those of them that have been silent for so long that their replicas are rebuilt elsewhere.
    pub dead: Vec<NodeId>,
}

#[derive(Clone, Copy)]
struct Host {
    id: NodeId,
    /// Zero for a node that has none.
    zone: usize,
    /// Its replicas, once the moves under way are done.
    load: usize,
    arriving: usize,
    draining: bool,
}

/// The nodes, as one pass has left them so far.
struct Hosts {
    by_id: FxHashMap<NodeId, Host>,
    /// The load, number and zone of those that may get a replica.
    open: BTreeSet<(usize, NodeId, usize)>,
    shortlist: Vec<Host>,
}

impl Hosts {
    fn new(map: &ClusterMap, health: &Health) -> Hosts {
        let (mut zones, mut by_id) = (FxHashMap::from_iter([("", 0)]), FxHashMap::default());
        for &NodeInfo { id, ref zone, draining, .. } in &map.nodes {
            let next = zones.len();
            by_id.insert(id, Host { id, zone: *zones.entry(zone).or_insert(next), load: 0, arriving: 0, draining });
        }
        for id in map.groups().flat_map(|group| staying_replicas(map, group)) {
            by_id.entry(id).and_modify(|host| host.load += 1);
        }
        map.moves.iter().for_each(|under_way| _ = by_id.entry(under_way.to).and_modify(|host| host.arriving += 1));
        let open = by_id.values().filter(|host| !host.draining && !health.silent.contains(&host.id));
        let mut hosts = Hosts { open: open.map(Host::order).collect(), by_id, shortlist: Vec::new() };
        hosts.draw_up_shortlist();
        hosts
    }

    fn draw_up_shortlist(&mut self) {
        let mut zones: Vec<(usize, usize)> = Vec::new();
        let listed = self.open.iter().filter(|&&(_, _, zone)| {
            if zones.len() < SHORTLIST && zones.iter().all(|&(listed, _)| listed != zone) {
                zones.push((zone, 0));
            }
            let room = zones.iter_mut().find(|(listed, count)| *listed == zone && *count < SHORTLIST);
            room.map(|(_, count)| *count += 1).is_some()
        });
        self.shortlist = listed.map(|(_, id, _)| self.by_id[id]).collect();
    }

    fn begin(&mut self, from: NodeId, to: NodeId) {
        for id in [from, to] {
            let host = self.by_id.get_mut(&id).expect("replicas are on known nodes");
            let was_open = self.open.remove(&host.order());
            host.load = if id == to { host.load + 1 } else { host.load - 1 };
            host.arriving += usize::from(id == to);
            self.open.extend(was_open.then(|| host.order()));
        }
        self.draw_up_shortlist();
    }

    fn next_move(&self, replicas: &[NodeId], health: &Health, repairing: bool) -> Option<(NodeId, NodeId)> {
        if 2 * replicas.iter().filter(|id| !health.silent.contains(id)).count() <= replicas.len() {
            return None;
        }
        let hosts: Vec<&Host> = replicas.iter().map(|id| &self.by_id[id]).collect();
        // Lower is better: first for the zones, then for the load.
        let rank = |from: &Host, host: &Host| {
            let clashes = hosts.iter().filter(|other| other.id != from.id && other.zone == host.zone && host.zone != 0);
            (clashes.count(), host.load + usize::from(host.id != from.id))
        };
        let best = |from| self.shortlist.iter().filter(|to| !replicas.contains(&to.id)).min_by_key(|to| rank(from, to));
        let (from, to) = if repairing {
            let dead = hosts.iter().find(|host| health.dead.contains(&host.id));
            let from = *dead.or(hosts.iter().find(|host| host.draining))?;
            (from, best(from)?)
        } else {
            let offers = hosts.iter().filter_map(|&from| Some((from, best(from)?)));
            offers.filter(|(from, to)| rank(from, to) < rank(from, from)).max_by_key(|(from, _)| rank(from, from))?
        };
        (to.arriving < MAX_ARRIVING).then_some((from.id, to.id))
    }
}

impl Host {
    fn order(&self) -> (usize, NodeId, usize) {
        (self.load, self.id, self.zone)
    }
}

/// Starts the moves that are due. Repairs come first, and balance waits until all nodes are well or given up.
pub fn plan(map: &mut ClusterMap, health: &Health) {
    let epoch = map.epoch + 1;
    // A node that is drained may answer and yet take no copy, as when its disk hangs.
    let is_drained = |id| map.nodes.iter().any(|node| node.id == id && node.draining);
    for doomed in map.moves.iter_mut().filter(|under_way| under_way.from != under_way.to) {
        if health.dead.contains(&doomed.to) || is_drained(doomed.to) {
            (doomed.from, doomed.epoch) = (doomed.to, epoch);
        }
    }
    let (mut hosts, most) = (Hosts::new(map, health), map.moves.len() + MOVES_IN_PASS);
    let mut moving: BTreeSet<GroupId> = map.moves.iter().map(|under_way| under_way.group).collect();
    moving.extend(pinned_groups(map));
    for repairing in [true].into_iter().chain((health.silent == health.dead).then_some(false)) {
        for group in map.groups() {
            if map.moves.len() < most
                && !moving.contains(&group)
                && let Some((from, to)) = hosts.next_move(map.replicas(group), health, repairing)
            {
                replicas_mut(map, group).push(to);
                map.moves.push(Move { group, from, to, epoch });
                moving.insert(group);
                hosts.begin(from, to);
            }
        }
    }
    if map.moves.is_empty() {
        spread_leaders(map, health, &hosts);
    }
}

/// Each change lowers the sum of the nodes' squared counts, or keeps it and lowers the zones'. So this ends.
fn spread_leaders(map: &mut ClusterMap, health: &Health, hosts: &Hosts) {
    let handicaps = map.meta.iter().map(|&id| (id, map.handicap(id, map.shards.len()) as i64));
    let (mut by_node, mut by_zone) = (FxHashMap::from_iter(handicaps), vec![0; map.nodes.len() + 1]);
    // Adds to the shards that a node should lead. Returns them, and those that its zone should.
    let mut lead = |id: NodeId, more: i64| {
        let (node, zone) = (by_node.entry(id).or_default(), &mut by_zone[hosts.by_id[&id].zone]);
        (*node, *zone) = (*node + more, *zone + more);
        (*node, *zone)
    };
    map.shards.iter().for_each(|replicas| _ = lead(replicas[0], 1));
    for replicas in &mut map.shards {
        let candidates = (1..replicas.len()).filter(|&at| !health.silent.contains(&replicas[at]));
        if let Some((at, (node, zone))) = candidates.map(|at| (at, lead(replicas[at], 0))).min_by_key(|(_, load)| *load)
            && (node + 1, zone + 1) < lead(replicas[0], 0)
        {
            lead(replicas[0], -1);
            lead(replicas[at], 1);
            replicas.swap(0, at);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::meta::placement::{command, moved};

    fn cluster(zones: &[&str], shards: u32) -> ClusterMap {
        let nodes = zones.iter().enumerate().map(|(at, zone)| (format!("n{at}:1"), zone.to_string())).collect();
        ClusterMap::new(1, nodes, shards, 3, 0).unwrap()
    }

    fn add(map: &mut ClusterMap, zone: &str) {
        let address = format!("new{}:1", map.last_node);
        command(map, Command::AddNode { address, zone: zone.into() }).unwrap();
    }

    /// Completes every move until there are no more.
    fn settle(map: &mut ClusterMap, health: &Health) {
        for _ in 0..200 {
            let before = map.clone();
            plan(map, health);
            assert!(map.is_valid());
            if *map == before && map.moves.is_empty() {
                return;
            }
            map.moves.clone().into_iter().for_each(|done| moved(map, done));
        }
        panic!("the map keeps changing");
    }

    fn held(map: &ClusterMap, node: NodeId) -> usize {
        map.groups().filter(|&group| map.replicas(group).contains(&node)).count()
    }

    #[test]
    fn new_nodes_get_their_share_of_replicas_and_leaders() {
        let mut map = cluster(&["a", "b", "c"], 59);
        ["a", "b", "c"].into_iter().for_each(|zone| add(&mut map, zone));
        settle(&mut map, &Health::default());
        for node in 1..=6 {
            assert_eq!(held(&map, node), 30);
            assert!((9..=11).contains(&map.shards.iter().filter(|replicas| replicas[0] == node).count()));
        }
        assert!(map.shards.iter().all(|replicas| replicas.iter().all(|&node| map.zone_clashes(node, replicas) == 0)));
    }

    #[test]
    fn a_new_cluster_needs_no_change() {
        for (nodes, zones, shards) in [(3, 3, 12), (6, 3, 60), (15, 15, 4), (15, 15, 24), (15, 5, 60), (183, 3, 60)] {
            let zones: Vec<_> = (0..nodes).map(|node| format!("z{}", node % zones)).collect();
            let first = cluster(&zones.iter().map(String::as_str).collect::<Vec<_>>(), shards);
            let mut map = first.clone();
            plan(&mut map, &Health::default());
            assert!(map == first, "{nodes} nodes and {shards} shards: {:?}", map.moves);
        }
    }

    #[test]
    fn leaders_leave_the_oracles_node_once_there_is_room() {
        let mut map = cluster(&[""; 3], 3);
        (0..2).for_each(|_| add(&mut map, ""));
        settle(&mut map, &Health::default());
        assert!(map.shards.iter().all(|replicas| replicas[0] != map.meta[0]), "{:?} {:?}", map.shards, map.meta);
    }

    #[test]
    fn a_dead_node_loses_its_replicas_and_a_silent_one_keeps_them() {
        let mut map = cluster(&[""; 4], 11);
        settle(&mut map, &Health { silent: vec![2], dead: vec![] });
        assert_eq!(held(&map, 2), 9);
        settle(&mut map, &Health { silent: vec![2], dead: vec![2] });
        assert_eq!(held(&map, 2), 0);
    }

    #[test]
    fn a_node_is_removed_only_after_it_has_been_drained() {
        let mut map = cluster(&[""; 3], 4);
        assert!(command(&mut map, Command::Drain { node: 1 }).is_err());
        add(&mut map, "");
        command(&mut map, Command::Drain { node: 1 }).unwrap();
        assert!(command(&mut map, Command::RemoveNode { node: 1 }).is_err());
        settle(&mut map, &Health::default());
        command(&mut map, Command::RemoveNode { node: 1 }).unwrap();
        assert!(map.node(1).is_none() && map.is_valid());
    }

    #[test]
    fn a_move_to_a_node_that_dies_is_called_off() {
        let mut map = cluster(&[""; 3], 4);
        add(&mut map, "");
        plan(&mut map, &Health::default());
        let late_report = map.moves[0];
        let health = Health { silent: vec![4], dead: vec![4] };
        plan(&mut map, &health);
        moved(&mut map, late_report);
        settle(&mut map, &health);
        assert!(map.groups().all(|group| map.replicas(group).len() == 3) && held(&map, 4) == 0);
    }

    #[test]
    fn a_move_to_a_silent_node_is_called_off_once_that_is_drained() {
        let mut map = cluster(&[""; 3], 4);
        add(&mut map, "");
        plan(&mut map, &Health::default());
        let health = Health { silent: vec![4], dead: vec![] };
        plan(&mut map, &health);
        assert!(!map.moves.is_empty() && map.moves.iter().all(|under_way| under_way.from != under_way.to));
        command(&mut map, Command::Drain { node: 4 }).unwrap();
        plan(&mut map, &health);
        assert!(map.moves.iter().all(|under_way| under_way.from == under_way.to));
        settle(&mut map, &health);
        command(&mut map, Command::RemoveNode { node: 4 }).unwrap();
    }

    #[test]
    fn a_thousand_nodes_even_out_in_bounded_passes_whatever_their_zones() {
        for zones in [1, 2, 3, 300] {
            let zone = |node: usize| if zones == 1 { String::new() } else { format!("z{}", node % zones) };
            let nodes = (0..300).map(|node| (format!("n{node}:1"), zone(node))).collect();
            let mut map = ClusterMap::new(1, nodes, 999, 3, 0).unwrap();
            (300..1_000).for_each(|node| add(&mut map, &zone(node)));
            plan(&mut map, &Health::default());
            assert_eq!(map.moves.len(), MOVES_IN_PASS);
            settle(&mut map, &Health::default());
            assert!((1..=1_000).all(|node| (2..=4).contains(&held(&map, node))), "{zones} zones");
            let clashes = |replicas: &Vec<NodeId>| replicas.iter().map(|&id| map.zone_clashes(id, replicas)).sum();
            assert_eq!(map.shards.iter().map(clashes).max(), Some(if zones == 2 { 2 } else { 0 }));
        }
    }
}
