//! Changes the map as operators command, and as groups complete their moves.
//!
//! Invariant: the map lists a node for a group from before the group first counts on it until after
//! the group has stopped doing so.
//!
//! A change is a [`Move`], one at a time for each group. The map only says what is wanted. The
//! group's own leader changes its members, and reports when it is done.

use leasehold_proto::*;

const MAX_LABEL_BYTES: usize = 300;

pub fn command(map: &mut ClusterMap, command: Command) -> Result<(), String> {
    let unknown = |node| format!("there is no node {node}");
    match command {
        Command::AddNode { address, zone } => {
            if !address.contains(':') || address.len().max(zone.len()) > MAX_LABEL_BYTES {
                return Err(format!("an address is host:port, and like a zone at most {MAX_LABEL_BYTES} bytes"));
            } else if let Some(node) = map.nodes.iter_mut().find(|node| node.address == address) {
                (node.draining, node.zone) = (false, zone);
            } else if map.nodes.len() >= MAX_NODES {
                return Err(MapError::TooManyNodes.to_string());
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
            } else if let Some(zone) = map.deserted_zone(node).filter(|_| held > 0).map(str::to_owned) {
                // The operator's word that the drained zones are gone, which lets their replicas move into the others.
                let gone =
                    Vec::from_iter(map.nodes.iter().map(|it| it.id).filter(|&id| map.deserted_zone(id).is_some()));
                map.nodes.iter_mut().filter(|info| gone.contains(&info.id)).for_each(|info| info.zone.clear());
                return Err(format!("zone {zone} is given up, and node {node} can go once its {held} replicas have"));
            } else if held > 0 {
                return Err(format!("node {node} still has {held} replicas; drain it first"));
            }
            map.nodes.retain(|info| info.id != node);
        }
        Command::Finalize(format) if format > format::NEWEST => {
            return Err(format!("the build of the meta group's leader does not know format {format}"));
        }
        Command::Finalize(format) => map.format = map.format.max(format),
        Command::LeadFrom(format::New(zones)) => map.set_lead_zones(zones).map_err(|why| why.to_string())?,
        Command::TrustTimestamps(_) => {
            return Err("`trust-timestamps` is gone: give each timestamp with its cluster, as TIMESTAMP@CLUSTER".into());
        }
        _ => return Err("that command does not change the map".into()),
    }
    Ok(())
}

pub fn begin_move(map: &mut ClusterMap, group: GroupId, from: NodeId, to: NodeId) {
    replicas_mut(map, group).push(to);
    map.moves.push(Move { group, from, to, epoch: map.epoch + 1 });
}

/// The group of a move that was called off says which replica it has let go: the newcomer, or the old one after all.
pub fn moved(map: &mut ClusterMap, done: Move) {
    let called_off = Move { from: done.to, ..done };
    let listed = map.replicas(done.group).contains(&done.from);
    if listed && map.moves.extract_if(.., |under_way| [done, called_off].contains(under_way)).count() > 0 {
        replicas_mut(map, done.group).retain(|&id| id != done.from);
    }
}

pub fn staying_replicas(map: &ClusterMap, group: GroupId) -> Vec<NodeId> {
    let leaving = map.moves.iter().find(|under_way| under_way.group == group).map(|under_way| under_way.from);
    map.replicas(group).iter().copied().filter(|&id| Some(id) != leaving).collect()
}

pub fn replicas_mut(map: &mut ClusterMap, group: GroupId) -> &mut Vec<NodeId> {
    if group == META { &mut map.meta } else { &mut map.shards[group as usize] }
}
