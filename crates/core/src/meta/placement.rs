//! Decides where replicas live, and which of them should lead.
//!
//! Invariant: the map lists a node for a group from before the group first counts on it until after
//! the group has stopped doing so.
//!
//! A change is a [`Move`], one at a time for each group. The map only says what is wanted. The
//! group's own leader changes its members, and reports when it is done.

use leasehold_proto::*;
use std::collections::BTreeMap;

const MAX_NODES: usize = 1_000;
const MAX_LABEL_BYTES: usize = 300;

/// The replicas that may be on their way to one node.
const MAX_ARRIVING: usize = 2;

/// What the meta leader's node has heard of the others.
#[derive(Default)]
pub struct Health {
    /// They get no new replica.
    pub silent: Vec<NodeId>,
    /// Silent for so long that their replicas are rebuilt elsewhere.
    pub dead: Vec<NodeId>,
}

pub fn command(map: &mut ClusterMap, command: Command) -> Result<(), String> {
    let unknown = |node| format!("there is no node {node}");
    match command {
        Command::AddNode { address, zone } => {
            if !address.contains(':') || address.len().max(zone.len()) > MAX_LABEL_BYTES {
                return Err(format!("an address is host:port, and like a zone at most {MAX_LABEL_BYTES} bytes"));
            } else if let Some(node) = map.nodes.iter_mut().find(|node| node.address == address) {
                (node.draining, node.zone) = (false, zone);
            } else if map.nodes.len() >= MAX_NODES {
                return Err(format!("a cluster has at most {MAX_NODES} nodes"));
            } else {
                map.last_node += 1;
                map.nodes.push(NodeInfo { id: map.last_node, address, zone, draining: false });
            }
        }
        Command::Drain { node } => {
            let staying = map.nodes.iter().filter(|other| other.id != node && !other.draining).count();
            let replicas = staying_replicas(map, META).len();
            let info = map.nodes.iter_mut().find(|info| info.id == node).ok_or_else(|| unknown(node))?;
            if staying < replicas {
                return Err(format!("{staying} nodes would be left for {replicas} replicas; add a node first"));
            }
            info.draining = true;
        }
        Command::RemoveNode { node } => {
            let held = map.groups().filter(|&group| map.replicas(group).contains(&node)).count();
            if !(1..=map.last_node).contains(&node) {
                return Err(unknown(node));
            } else if held > 0 {
                return Err(format!("node {node} still has {held} replicas; drain it first"));
            }
            map.nodes.retain(|info| info.id != node);
        }
        Command::Init(_) | Command::AcceptRisk { .. } => return Err("that command is for a node".into()),
    }
    Ok(())
}

/// The group of a move that was called off says which replica it has let go: the newcomer, or the old one after all.
pub fn moved(map: &mut ClusterMap, done: Move) {
    let called_off = Move { from: done.to, ..done };
    let listed = map.replicas(done.group).contains(&done.from);
    if listed && map.moves.extract_if(.., |under_way| [done, called_off].contains(under_way)).count() > 0 {
        replicas_mut(map, done.group).retain(|&id| id != done.from);
    }
}

/// Starts the moves that are due. Repairs come first, and balance waits until all nodes are well.
pub fn plan(map: &mut ClusterMap, health: &Health) {
    let epoch = map.epoch + 1;
    for doomed in map.moves.iter_mut().filter(|under_way| under_way.from != under_way.to) {
        if health.dead.contains(&doomed.to) {
            (doomed.from, doomed.epoch) = (doomed.to, epoch);
        }
    }
    let mut loads: BTreeMap<NodeId, usize> = map.nodes.iter().map(|node| (node.id, 0)).collect();
    for id in map.groups().flat_map(|group| staying_replicas(map, group)) {
        *loads.entry(id).or_default() += 1;
    }
    for repairing in [true, false] {
        for group in map.groups() {
            if let Some((from, to)) = next_move(map, health, &loads, group, repairing) {
                replicas_mut(map, group).push(to);
                map.moves.push(Move { group, from, to, epoch });
                loads.entry(from).and_modify(|load| *load -= 1);
                loads.entry(to).and_modify(|load| *load += 1);
            }
        }
    }
    if map.moves.is_empty() {
        spread_leaders(map, health);
    }
}

fn next_move(
    map: &ClusterMap,
    health: &Health,
    loads: &BTreeMap<NodeId, usize>,
    group: GroupId,
    repairing: bool,
) -> Option<(NodeId, NodeId)> {
    let replicas = map.replicas(group);
    let has_majority = 2 * replicas.iter().filter(|id| !health.silent.contains(id)).count() > replicas.len();
    if !has_majority || map.moves.iter().any(|under_way| under_way.group == group) {
        return None;
    }
    let open = |node: &&NodeInfo| !node.draining && !health.silent.contains(&node.id) && !replicas.contains(&node.id);
    let has_room = |to| map.moves.iter().filter(|under_way| under_way.to == to).count() < MAX_ARRIVING;
    // Lower is better: first for the zones, then for the load.
    let rank = |from: NodeId, node: NodeId| {
        let staying: Vec<NodeId> = replicas.iter().copied().filter(|&id| id != from).collect();
        (map.zone_clashes(node, &staying), loads[&node] + usize::from(node != from))
    };
    let best = |from| Some((from, map.nodes.iter().filter(open).map(|node| node.id).min_by_key(|&to| rank(from, to))?));
    let chosen = if repairing {
        let dead = replicas.iter().find(|id| health.dead.contains(id));
        best(*dead.or(replicas.iter().find(|&&id| map.node(id).is_some_and(|node| node.draining)))?)
    } else if health.silent.iter().all(|id| health.dead.contains(id)) {
        let better =
            replicas.iter().filter_map(|&from| best(from)).filter(|&(from, to)| rank(from, to) < rank(from, from));
        better.max_by_key(|&(from, _)| rank(from, from))
    } else {
        None
    };
    chosen.filter(|&(_, to)| has_room(to))
}

/// Each change lowers the sum of the nodes' squared counts, or keeps it and lowers the zones'. So this ends.
fn spread_leaders(map: &mut ClusterMap, health: &Health) {
    let mut led = map.leader_loads();
    for shard in 0..map.shards.len() {
        let replicas = &mut map.shards[shard];
        let (node, zone) = led[&replicas[0]];
        let candidates = (1..replicas.len()).filter(|&at| !health.silent.contains(&replicas[at]));
        if let Some((at, load)) = candidates.map(|at| (at, led[&replicas[at]])).min_by_key(|(_, load)| *load)
            && (load.0 + 1, load.1 + 1) < (node, zone)
        {
            replicas.swap(0, at);
            led = map.leader_loads();
        }
    }
}

fn staying_replicas(map: &ClusterMap, group: GroupId) -> Vec<NodeId> {
    let leaving = map.moves.iter().find(|under_way| under_way.group == group).map(|under_way| under_way.from);
    map.replicas(group).iter().copied().filter(|&id| Some(id) != leaving).collect()
}

fn replicas_mut(map: &mut ClusterMap, group: GroupId) -> &mut Vec<NodeId> {
    if group == META { &mut map.meta } else { &mut map.shards[group as usize] }
}

#[cfg(test)]
mod tests {
    use super::*;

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
            plan(map, health);
            assert!(map.is_valid());
            map.moves.clone().into_iter().for_each(|done| moved(map, done));
        }
        let settled = map.clone();
        plan(map, health);
        assert_eq!(*map, settled);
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
}
