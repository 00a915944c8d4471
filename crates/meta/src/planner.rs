//! Decides where replicas should move: apart by zone, off disks that are nearly full, into the zones that should lead, apart
//! from their [twins], and then evenly by number.
//!
//! Invariant: while the cluster has three zones, no move gives one of them a group's majority. A lost zone's replicas stay missing.
//!
//! It runs on the meta leader's loop, so a pass compares each group with a short list of nodes and not with all,
//! and starts a bounded number of moves.

mod twins;

use super::placement::{begin_move, replicas_mut, staying_replicas};
use super::split::pinned_groups;
use super::usage::{Space, Usage};
use leasehold_proto::*;
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;
use twins::Twins;

/// The replicas that may be on their way to one node.
pub(super) const MAX_ARRIVING: usize = 2;

const MOVES_IN_PASS: usize = 64;

/// One more than a group's replicas. However those lie, the best node for the group is then among this many of the
/// least loaded in this many of the zones, or in those that should lead.
const SHORTLIST: usize = 4;

/// What the meta leader's node has heard of the others.
#[derive(Clone, Default, PartialEq)]
pub struct Health {
    /// They get no new replica. A node whose disk hangs is among them.
    pub silent: Vec<NodeId>,
    /// Those of them that have been silent for so long that their replicas are rebuilt elsewhere.
    pub dead: Vec<NodeId>,
    /// The shards whose moves have made no progress for about as long, each with its newcomer.
    pub stuck: Vec<(GroupId, NodeId)>,
    /// Replicas have lately left them for being slow or stuck. They get only those that cannot wait, and have no other place.
    pub slow: Vec<NodeId>,
    /// See [`crate::calm`].
    pub is_calm: bool,
    /// It is busy, and has just come through a fault. No replica moves only for the nodes' counts.
    pub is_settling: bool,
    /// No replica moves to them for those counts, and they take no part in a copy that is made only in calm times.
    pub starved: Vec<NodeId>,
}

#[derive(Clone, Copy)]
struct Host {
    id: NodeId,
    /// Zero for a node that has none.
    zone: usize,
    rank: Rank,
    /// Its replicas, once the moves under way are done.
    load: usize,
    arriving: usize,
    draining: bool,
    is_reserved: bool,
    is_slow: bool,
    /// What is left once the replicas on their way have arrived.
    space: Space,
    /// Its disk is nearly full, and no replica is leaving it yet.
    needs_relief: bool,
}

/// Whether it is short of space, slow or kept for the meta group, its load, its number and its zone.
type Order = (bool, usize, NodeId, usize);

/// A replica needs its size, and as much again for compaction.
pub(super) fn room_for(usage: &Usage, group: GroupId) -> u64 {
    usage.weight(group).bytes.saturating_mul(2)
}

/// Those of a group's other `hosts` that are in the zone of `host`, if that takes the place of `from`.
fn clashes(hosts: &[&Host], from: &Host, host: &Host) -> usize {
    hosts.iter().filter(|other| other.id != from.id && other.zone == host.zone && host.zone != 0).count()
}

/// The nodes, as one pass has left them so far.
struct Hosts {
    by_id: FxHashMap<NodeId, Host>,
    /// Those that may get a replica.
    open: BTreeSet<Order>,
    /// What the mean shard needs.
    usual_room: u64,
    /// Those of the map's list that have a node.
    lead_zones: Vec<usize>,
    keeps_zones_apart: bool,
    shortlist: Vec<Host>,
    twins: Twins,
    /// The groups that can begin no move.
    moving: BTreeSet<GroupId>,
}

impl Hosts {
    fn new(map: &ClusterMap, health: &Health, usage: &Usage, arrived: &[Move]) -> Hosts {
        let (mut zones, mut by_id) = (FxHashMap::from_iter([("", 0)]), FxHashMap::default());
        for &NodeInfo { id, ref zone, draining, .. } in &map.nodes {
            let next = zones.len();
            let zone = *zones.entry(zone).or_insert(next);
            // Until it has reported, it gets only the replicas that cannot wait.
            let space = usage.space(id).unwrap_or(Space { free: u64::MAX, spare: 0 });
            let needs_relief = usage.space(id).is_some_and(|space| space.spare == 0);
            let (rank, is_reserved) = (map.rank(id), map.is_reserved(id));
            let (load, arriving, is_slow) = (0, 0, health.slow.contains(&id));
            by_id.insert(
                id,
                Host { id, zone, rank, load, arriving, draining, is_reserved, is_slow, space, needs_relief },
            );
        }
        for id in map.groups().flat_map(|group| staying_replicas(map, group)) {
            by_id.entry(id).and_modify(|host| host.load += 1);
        }
        for under_way in map.moves.iter().filter(|it| !arrived.contains(it)) {
            by_id.entry(under_way.to).and_modify(|host| host.expect(room_for(usage, under_way.group)));
            by_id.entry(under_way.from).and_modify(|host| host.needs_relief = false);
        }
        let usual_room = map.born().map(|shard| room_for(usage, shard) / u64::from(map.layout)).sum();
        let open = by_id.values().filter(|host| !host.draining && !health.silent.contains(&host.id));
        let open = open.map(|host| host.order(usual_room)).collect();
        let lead_zones = map.lead_zones().iter().filter_map(|zone| zones.get(zone.as_str()).copied()).collect();
        let keeps_zones_apart = map.keeps_zones_apart();
        let moving = map.moves.iter().map(|under_way| under_way.group).chain(pinned_groups(map)).collect();
        let (shortlist, twins) = (Vec::new(), Twins::new(map));
        let mut hosts = Hosts { open, usual_room, lead_zones, keeps_zones_apart, by_id, shortlist, twins, moving };
        hosts.draw_up_shortlist();
        hosts
    }

    fn draw_up_shortlist(&mut self) {
        let mut zones = Vec::from_iter(self.lead_zones.iter().map(|&zone| (zone, 0)));
        let listed = self.open.iter().filter(|&&(.., zone)| {
            if zones.len() < self.lead_zones.len() + SHORTLIST && zones.iter().all(|&(listed, _)| listed != zone) {
                zones.push((zone, 0));
            }
            let room = zones.iter_mut().find(|(listed, count)| *listed == zone && *count < SHORTLIST);
            room.map(|(_, count)| *count += 1).is_some()
        });
        self.shortlist = listed.map(|(_, _, id, _)| self.by_id[id]).collect();
    }

    fn begin(&mut self, map: &mut ClusterMap, usage: &Usage, group: GroupId, from: NodeId, to: NodeId) {
        if group != META {
            self.twins.begin(map.replicas(group), from, to);
        }
        begin_move(map, group, from, to);
        self.moving.insert(group);
        for id in [from, to] {
            let host = self.by_id.get_mut(&id).expect("replicas are on known nodes");
            let was_open = self.open.remove(&host.order(self.usual_room));
            if id == to {
                host.load += 1;
                host.expect(room_for(usage, group));
            } else {
                (host.load, host.needs_relief) = (host.load - 1, false);
            }
            self.open.extend(was_open.then(|| host.order(self.usual_room)));
        }
        self.draw_up_shortlist();
    }

    fn next_move(
        &self,
        group: GroupId,
        replicas: &[NodeId],
        room: u64,
        health: &Health,
        repairing: bool,
    ) -> Option<(NodeId, NodeId)> {
        if 2 * replicas.iter().filter(|id| !health.silent.contains(id)).count() <= replicas.len() {
            return None;
        }
        let hosts: Vec<&Host> = replicas.iter().map(|id| &self.by_id[id]).collect();
        let clashes = |from: &Host, host: &Host| clashes(&hosts, from, host);
        let is_crowded = |from: &Host, host: &Host| self.keeps_zones_apart && clashes(from, host) > 0;
        // Lower is better: first for clashes of zones, then for the disk, the zone's rank and the load.
        let rank = |from: &Host, host: &Host| {
            let load = match (group, from.is_reserved, host.is_reserved) {
                // It stays, and the shards leave.
                (META, true, _) => 0,
                (_, _, true) => usize::MAX,
                _ => host.load + usize::from(host.id != from.id),
            };
            let clashes = clashes(from, host);
            (clashes, host.needs_relief && room > 0, zone_cost(clashes, host.rank), load)
        };
        // It costs lookups, so it is only for moves that may be made.
        let with_twins = |from: &Host, host: &Host| {
            let (clashes, disk, zone, load) = rank(from, host);
            (clashes, disk, zone, group != META && self.twins.are_more(replicas, from.id, host.id), load)
        };
        let has_room = |to: &Host| if repairing { room < to.space.free } else { room < to.space.spare && !to.is_slow };
        let best = |from| {
            let fits = |to: &&Host| !replicas.contains(&to.id) && has_room(to) && !is_crowded(from, to);
            let (clashes, disk, zone, load) = rank(from, from);
            let is_better = |to: &&Host| {
                let counts_wait = || health.is_settling || health.starved.contains(&to.id);
                let rank = rank(from, to);
                rank < (clashes, disk, zone, 0) || rank < (clashes, disk, zone, load) && !counts_wait()
            };
            let better = self.shortlist.iter().filter(fits).filter(|to| repairing || is_better(to));
            better.min_by_key(|to| {
                let (clashes, disk, zone, twins, load) = with_twins(from, to);
                // A missing replica does not queue for the emptiest node while another could take it.
                let must_queue = health.dead.contains(&from.id) && to.arriving >= MAX_ARRIVING;
                (room >= to.space.spare, clashes, to.is_slow, disk, zone, must_queue, twins, load)
            })
        };
        let (from, to) = if repairing {
            let need = |host: &Host| (health.dead.contains(&host.id), host.draining, is_crowded(host, host));
            let urgent = hosts.iter().filter(|host| need(host) != (false, false, false));
            let offers = urgent.rev().filter_map(|&from| Some((from, best(from)?)));
            // Of two that share a zone, the one that goes is silent or the fuller.
            let crowding = |it: &Host| is_crowded(it, it).then(|| (health.silent.contains(&it.id), rank(it, it)));
            offers.max_by_key(|(from, _)| (need(from), crowding(from)))?
        } else {
            let offers = hosts.iter().filter_map(|&from| Some((from, best(from)?)));
            let offers = offers.filter(|(from, to)| with_twins(from, to) < with_twins(from, from));
            offers.max_by_key(|(from, _)| rank(from, from))?
        };
        (to.arriving < MAX_ARRIVING).then_some((from.id, to.id))
    }
}

impl Host {
    fn order(&self, usual_room: u64) -> Order {
        (self.space.spare <= usual_room || self.is_reserved || self.is_slow, self.load, self.id, self.zone)
    }

    fn expect(&mut self, room: u64) {
        let Space { free, spare } = self.space;
        self.space = Space { free: free.saturating_sub(room), spare: spare.saturating_sub(room) };
        self.arriving += 1;
    }
}

/// Starts the moves that are due. Repairs come first, and balance waits until all nodes are well or given up.
/// The moves that have `arrived` may wait for an operator, so they hold up no other group's.
pub fn plan(map: &mut ClusterMap, health: &Health, usage: &Usage, arrived: &[Move]) {
    let epoch = map.epoch + 1;
    let is_drained = |id| map.node(id).is_some_and(|node| node.draining);
    // An earlier release planned those, and so does a cluster until it has its third zone.
    let crowds = |it: &Move| map.zone_clashes(it.to, &staying_replicas(map, it.group)) > 0 && map.keeps_zones_apart();
    let cannot_end = |it: &Move| health.dead.contains(&it.to) || health.stuck.contains(&(it.group, it.to));
    let is_doomed = |it: &Move| it.from != it.to && (cannot_end(it) || is_drained(it.to) || crowds(it));
    let moves = map.moves.iter().map(|&it| if is_doomed(&it) { Move { from: it.to, epoch, ..it } } else { it });
    map.moves = moves.collect();
    let (mut hosts, most) = (Hosts::new(map, health, usage, arrived), map.moves.len() + MOVES_IN_PASS);
    for repairing in [true].into_iter().chain((health.silent == health.dead).then_some(false)) {
        if !repairing && health.is_calm {
            hosts.part_twins(map, health, usage);
        }
        for group in map.groups() {
            if map.moves.len() < most
                && !hosts.moving.contains(&group)
                && let Some((from, to)) =
                    hosts.next_move(group, map.replicas(group), room_for(usage, group), health, repairing)
            {
                hosts.begin(map, usage, group, from, to);
            }
        }
    }
    for group in map.groups().filter(|group| !hosts.moving.contains(group)) {
        replicas_mut(map, group).sort_by_key(|id| hosts.by_id[id].rank);
    }
    if map.moves.is_empty() {
        super::leaders::even_out_counts(map, &health.silent, |id| hosts.by_id[&id].zone);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::placement::{command, moved};
    use crate::usage::{Report, Weight};

    const GB: u64 = 1 << 30;

    /// Each shard takes 10 GB of a disk of `size` GB, which is nearly full with 10 GB left.
    pub fn usage(map: &ClusterMap, size: impl Fn(NodeId) -> u64) -> Usage {
        let (mut usage, mut held) = (Usage::default(), FxHashMap::<NodeId, u64>::default());
        map.shards.iter().flatten().for_each(|&id| *held.entry(id).or_default() += 10);
        for &NodeInfo { id, .. } in &map.nodes {
            let free = (size(id) - held.get(&id).unwrap_or(&0)) * GB;
            usage.hear(
                0,
                id,
                Report { space: Some(Space { free, spare: free.saturating_sub(10 * GB) }), shards: vec![] },
            );
        }
        let shards = map.born().map(|shard| (shard, Weight { bytes: 10 * GB, ..Weight::default() })).collect();
        usage.hear(0, 1, Report { space: None, shards });
        usage
    }

    fn plan(map: &mut ClusterMap, health: &Health) {
        super::plan(map, health, &usage(map, |_| 100_000), &[]);
    }

    pub fn cluster(zones: &[&str], shards: u32) -> ClusterMap {
        let nodes = zones.iter().enumerate().map(|(at, zone)| (format!("n{at}:1"), zone.to_string())).collect();
        ClusterMap::new(1, nodes, shards, 3, 0).unwrap()
    }

    pub fn add(map: &mut ClusterMap, zone: &str) {
        let address = format!("new{}:1", map.last_node);
        command(map, Command::AddNode { address, zone: zone.into() }).unwrap();
    }

    /// Completes every move until there are no more.
    fn settle(map: &mut ClusterMap, health: &Health) {
        settle_on_disks(map, health, |_| 100_000);
    }

    fn settle_on_disks(map: &mut ClusterMap, health: &Health, size: fn(NodeId) -> u64) {
        for _ in 0..200 {
            let before = map.clone();
            super::plan(map, health, &usage(map, size), &[]);
            assert!(map.is_valid());
            if *map == before && map.moves.is_empty() {
                return;
            }
            map.moves.clone().into_iter().for_each(|done| moved(map, done));
        }
        panic!("the map keeps changing");
    }

    pub fn held(map: &ClusterMap, node: NodeId) -> usize {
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

    fn lead_from(map: &mut ClusterMap, zones: &str) {
        command(map, Command::LeadFrom(format::New(zones.chars().map(String::from).collect()))).unwrap();
    }

    /// The ways in which the groups' replicas lie, each as their zones in the map's order.
    fn zones(map: &ClusterMap) -> Vec<String> {
        let of = |group| map.replicas(group).iter().map(|&id| map.node(id).unwrap().zone.as_str()).collect();
        BTreeSet::from_iter(map.groups().map(of)).into_iter().collect()
    }

    #[test]
    fn every_group_gets_a_replica_in_each_listed_zone_and_the_first_zone_leads_evenly() {
        let mut map = cluster(&["a", "b", "c", "d", "e", "f", "g"].repeat(3), 59);
        lead_from(&mut map, "gcf");
        settle(&mut map, &Health::default());
        assert_eq!(zones(&map), ["gcf"]);
        assert_eq!([7, 14, 21].map(|id| held(&map, id)), [20; 3]);

        lead_from(&mut map, "");
        settle(&mut map, &Health::default());
        assert!((1..=21).all(|id| (8..=9).contains(&held(&map, id))));
    }

    #[test]
    fn a_new_cluster_with_a_list_needs_no_change() {
        for (nodes, shards) in [(3, 12), (6, 12), (9, 18), (12, 8), (183, 60)] {
            let first = cluster(&["a", "b", "c"].repeat(nodes / 3), shards).led_from(vec!["b".into()]).unwrap();
            let mut map = first.clone();
            plan(&mut map, &Health::default());
            assert!(map == first, "{nodes} nodes and {shards} shards: {:?}", map.moves);
        }
    }

    fn dead(nodes: &[NodeId]) -> Health {
        Health { silent: nodes.into(), dead: nodes.into(), ..Health::default() }
    }

    /// As an operator gives a zone up. The replicas have yet to move.
    fn give_up(map: &mut ClusterMap, nodes: &[NodeId]) {
        nodes.iter().for_each(|&node| command(map, Command::Drain { node }).unwrap());
        assert!(command(map, Command::RemoveNode { node: nodes[0] }).is_err());
    }

    #[test]
    fn neither_the_death_nor_the_drain_of_a_zone_gives_another_a_majority() {
        for lost in [[1, 4], [2, 5], [3, 6]] {
            let mut map = cluster(&["a", "b", "c"].repeat(2), 12);
            lead_from(&mut map, "abc");
            settle(&mut map, &dead(&lost));
            assert_eq!(zones(&map), ["abc"]);
            lost.into_iter().for_each(|node| command(&mut map, Command::Drain { node }).unwrap());
            [dead(&lost), Health::default()].iter().for_each(|health| settle(&mut map, health));
            assert_eq!(zones(&map), ["abc"]);
            add(&mut map, "d");
            settle(&mut map, &dead(&lost));
            assert!(held(&map, 7) == 13 && map.crowded_groups().is_empty());
        }
    }

    #[test]
    fn a_replica_that_cannot_be_rebuilt_holds_up_no_drain_in_another_zone() {
        let mut map = cluster(&["a", "b", "c"].repeat(2), 12);
        command(&mut map, Command::Drain { node: 2 }).unwrap();
        settle(&mut map, &dead(&[1, 4]));
        assert_eq!([2, 5].map(|id| held(&map, id)), [0, 13]);
    }

    #[test]
    fn a_zone_that_is_removed_is_rebuilt_away_from_the_zone_that_leads_and_a_new_one_gets_its_replicas() {
        for (lost, zone, expected) in [(1, "a", "bcc"), (2, "b", "acc"), (3, "c", "abb")] {
            let (mut map, lost) = (cluster(&["a", "b", "c"].repeat(2), 12), [lost, lost + 3]);
            lead_from(&mut map, "ab");
            give_up(&mut map, &lost);
            settle(&mut map, &dead(&lost));
            assert_eq!(zones(&map), [expected]);
            lost.into_iter().for_each(|node| command(&mut map, Command::RemoveNode { node }).unwrap());
            // A node that is only silent holds up the balance, and not this.
            [zone, "c"].into_iter().for_each(|zone| add(&mut map, zone));
            settle(&mut map, &Health { silent: vec![8], ..Health::default() });
            assert_eq!(zones(&map), ["abc"]);
        }
    }

    #[test]
    fn two_zones_of_four_can_be_given_up_together() {
        let mut map = cluster(&["a", "a", "b", "b", "c", "d"], 12);
        give_up(&mut map, &[5, 6]);
        settle(&mut map, &Health::default());
        assert_eq!([5, 6].map(|node| command(&mut map, Command::RemoveNode { node })), [Ok(()), Ok(())]);
    }

    #[test]
    fn a_rebuild_beside_another_replica_that_an_earlier_release_began_is_called_off() {
        let mut map = cluster(&["a", "b", "c", "c"], 1);
        (map.shards[0], map.moves) = (vec![1, 2, 3, 4], vec![Move { group: 0, from: 1, to: 4, epoch: 1 }]);
        settle(&mut map, &dead(&[1]));
        assert_eq!(BTreeSet::from_iter(&map.shards[0]), BTreeSet::from([&1, &2, &3]));
    }

    #[test]
    fn a_small_disk_gets_only_what_it_has_room_for() {
        let mut map = cluster(&[""; 3], 12);
        (0..2).for_each(|_| add(&mut map, ""));
        settle_on_disks(&mut map, &Health::default(), |id| if id == 4 { 55 } else { 500 });
        assert_eq!(map.shards.iter().filter(|replicas| replicas.contains(&4)).count(), 3);
    }

    #[test]
    fn a_nearly_full_disk_is_relieved_within_its_zone() {
        let mut map = cluster(&["a", "b", "c", "a", "b", "c"], 12);
        let shards_on = |map: &ClusterMap, id| map.shards.iter().filter(|replicas| replicas.contains(&id)).count();
        settle_on_disks(&mut map, &Health::default(), |id| if id == 1 { 65 } else { 500 });
        assert_eq!([1, 4].map(|id| shards_on(&map, id)), [5, 7]);

        let before = map.clone();
        settle_on_disks(&mut map, &Health::default(), |id| [0, 55, 500, 500, 75, 500, 500][id as usize]);
        assert!(map == before, "two replicas would share a zone");
    }

    #[test]
    fn a_zone_that_is_removed_is_rebuilt_only_as_far_as_the_other_disks_allow() {
        let mut map = cluster(&["a", "b", "c", "a", "b", "c"], 12);
        give_up(&mut map, &[3, 6]);
        settle_on_disks(&mut map, &Health { silent: vec![3, 6], dead: vec![3, 6], ..Health::default() }, |_| 95);
        assert_eq!(held(&map, 3) + held(&map, 6), 4);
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
    fn a_large_cluster_keeps_shards_off_the_meta_groups_nodes() {
        let is_clear = |map: &ClusterMap| map.meta.iter().all(|&id| held(map, id) == 1);
        let new = cluster(&["a", "b", "c"].repeat(61), 360);
        let mut map = new.clone();
        plan(&mut map, &Health::default());
        assert!(is_clear(&new) && map == new, "{:?}", map.moves);

        let mut map = cluster(&["a", "b", "c"].repeat(21), 126);
        let meta = map.meta.clone();
        assert!(!is_clear(&map));
        ["a", "b", "c"].into_iter().for_each(|zone| add(&mut map, zone));
        settle(&mut map, &Health::default());
        assert!(is_clear(&map) && map.meta == meta);

        settle(&mut map, &Health { silent: vec![meta[0]], dead: vec![meta[0]], ..Health::default() });
        assert!(is_clear(&map) && !map.meta.contains(&meta[0]));
    }

    #[test]
    fn replicas_that_have_left_a_slow_node_do_not_return_at_once() {
        let mut map = cluster(&["a", "b", "c"], 6);
        ["a", "b"].into_iter().for_each(|zone| add(&mut map, zone));
        settle(&mut map, &Health { slow: vec![4], ..Health::default() });
        assert_eq!([4, 5].map(|id| held(&map, id)), [0, 3]);
        settle(&mut map, &Health::default());
        assert_eq!(held(&map, 4), 3);
    }

    #[test]
    fn no_replica_moves_for_the_counts_while_the_cluster_settles_or_to_a_starved_node() {
        let (mut map, settling) = (cluster(&["a", "b", "c"], 6), Health { is_settling: true, ..Health::default() });
        ["a", "b", "c"].into_iter().for_each(|zone| add(&mut map, zone));
        command(&mut map, Command::Drain { node: 3 }).unwrap();
        settle(&mut map, &settling);
        assert_eq!([4, 5, 6].map(|id| held(&map, id)), [0, 0, 7]);
        settle(&mut map, &Health { starved: vec![4], ..Health::default() });
        assert_eq!([4, 5].map(|id| held(&map, id)), [0, 3]);

        add(&mut map, "d");
        lead_from(&mut map, "d");
        settle(&mut map, &settling);
        assert_eq!([4, 7].map(|id| held(&map, id)), [0, 7]);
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
        settle(&mut map, &Health { silent: vec![2], dead: vec![], ..Health::default() });
        assert_eq!(held(&map, 2), 9);
        settle(&mut map, &Health { silent: vec![2], dead: vec![2], ..Health::default() });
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
        let health = Health { silent: vec![4], dead: vec![4], ..Health::default() };
        plan(&mut map, &health);
        moved(&mut map, late_report);
        settle(&mut map, &health);
        assert!(map.groups().all(|group| map.replicas(group).len() == 3) && held(&map, 4) == 0);
    }

    #[test]
    fn a_dead_nodes_replicas_do_not_queue_for_the_emptiest_node_but_a_drained_ones_do() {
        for (is_dead, at_once) in [(true, 2 * MAX_ARRIVING), (false, MAX_ARRIVING)] {
            let mut map = cluster(&["a", "b", "c", "c"], 24);
            add(&mut map, "c");
            command(&mut map, Command::Drain { node: 3 }).unwrap();
            let dead = Vec::from_iter(is_dead.then_some(3));
            plan(&mut map, &Health { silent: dead.clone(), dead, ..Health::default() });
            assert_eq!(map.moves.iter().filter(|it| it.from == 3).count(), at_once);
        }
    }

    #[test]
    fn a_move_to_a_silent_node_is_called_off_once_that_is_drained() {
        let mut map = cluster(&[""; 3], 4);
        add(&mut map, "");
        plan(&mut map, &Health::default());
        let health = Health { silent: vec![4], dead: vec![], ..Health::default() };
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
            let share = |node| if map.meta.contains(&node) { 1..=1 } else { 2..=4 };
            assert!((1..=1_000).all(|node| share(node).contains(&held(&map, node))), "{zones} zones");
            let clashes = |replicas: &Vec<NodeId>| replicas.iter().map(|&id| map.zone_clashes(id, replicas)).sum();
            assert_eq!(map.shards.iter().map(clashes).max(), Some(if zones == 2 { 2 } else { 0 }));
        }
    }
}
