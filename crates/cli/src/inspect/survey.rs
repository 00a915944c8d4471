//! Asks every node at once how it is, and keeps the connections for further questions.

use crate::target::Dialler;
use anyhow::{Result, bail, ensure};
use leasehold_net::{Credential, Session, Tls, in_parallel};
use leasehold_proto::wire::Refusal;
use leasehold_proto::{
    Call, ClusterMap, ClusterName, GroupId, META, NodeId, NodeStatus, ReplicaStatus, Request, Response, Role, WrongName,
};
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

/// A node that takes longer to answer counts as down.
pub const TIMEOUT: Duration = Duration::from_secs(2);
/// Or, where hundreds are asked at once, this long for each.
const TIMEOUT_PER_NODE: Duration = Duration::from_millis(10);

pub struct Survey {
    /// The newest that an endpoint or a node of its map has. A child counts as born once a node has it.
    pub map: ClusterMap,
    /// The child of the split that is under way.
    pub splitting: Option<GroupId>,
    /// For each node of the map, what it said or why it did not.
    pub nodes: BTreeMap<NodeId, Result<NodeStatus, Absence>>,
    /// This command's own certificate.
    pub credential: Option<Arc<Credential>>,
    sessions: BTreeMap<NodeId, Session>,
    /// With its term.
    leaders: BTreeMap<GroupId, (u64, NodeId)>,
}

/// Why a node that runs can count as down.
pub const EMPTY: &str = "it is empty and has not joined yet";

/// Why a node's status is missing.
pub enum Absence {
    Down(String),
    /// It runs, and would not talk to this command.
    Refused(Refusal),
}

struct Contact {
    session: Session,
    status: NodeStatus,
    map: Option<ClusterMap>,
}

impl Survey {
    pub fn take(dialler: &Dialler) -> Result<Survey> {
        // A command may wait for hours, and a node be revoked meanwhile.
        dialler.tls.iter().for_each(|tls| _ = tls.reload());
        let mut contacts = contact_all(dialler, dialler.endpoints.clone(), None);
        let mut map = newest_map(&contacts, dialler.cluster)?;
        let cluster = map.cluster;
        let is = |contact: &io::Result<Contact>, id| {
            contact.as_ref().is_ok_and(|contact| (contact.status.cluster, contact.status.node) == (cluster, id))
        };
        loop {
            let unasked = (map.nodes.iter())
                .filter(|node| !contacts.contains_key(&node.address) && !contacts.values().any(|one| is(one, node.id)));
            contacts.extend(contact_all(dialler, unasked.map(|node| node.address.clone()).collect(), Some(&map)));
            // The map of a node that has been removed stands still.
            match best_map(&contacts, cluster, dialler.cluster) {
                Some(better) if (better.epoch, better.digest()) != (map.epoch, map.digest()) => map = better.clone(),
                _ => break,
            }
        }
        if let Some(Err(wrong @ (WrongName::OtherCluster { .. } | WrongName::Missed(_)))) =
            dialler.cluster.map(|name| map.check_name(Some(name)))
        {
            bail!(
                "the best node that answers will not do: {wrong}. To see these nodes all the same, pass --cluster ''"
            );
        }

        let down = |why: &str| Absence::Down(why.to_owned());
        let (mut nodes, mut sessions) = (BTreeMap::new(), BTreeMap::new());
        for node in &map.nodes {
            let address = contacts.iter().find(|(_, one)| is(one, node.id)).map_or(&node.address, |(key, _)| key);
            let status = match contacts.remove(&address.clone()) {
                Some(Ok(Contact { map: Some(own), .. })) if own.cluster == cluster && !map.descends_from(&own) => {
                    Err(down(
                        "its folder is from another recovery of the meta group, and the two have never met. Empty it, and `add-node` it. Or, to \
                     keep that one's commits instead, do that to the other nodes",
                    ))
                }
                Some(Ok(contact)) if (contact.status.cluster, contact.status.node) == (map.cluster, node.id) => {
                    sessions.insert(node.id, contact.session);
                    Ok(contact.status)
                }
                Some(Ok(contact)) if contact.status.cluster == 0 && contact.status.build.format < map.format => {
                    Err(Absence::Refused(Refusal::Format { needed: map.format, known: contact.status.build.format }))
                }
                Some(Ok(contact)) if contact.status.cluster == 0 => Err(down(EMPTY)),
                Some(Ok(contact)) if contact.status.cluster != map.cluster => Err(down(&format!(
                    "its folder is of another cluster, {:016x}. Stop that cluster's nodes, empty the folder, and `add-node` it",
                    contact.status.cluster
                ))),
                Some(Err(error)) => Err(match Refusal::of(&error) {
                    None | Some(Refusal::Protocol) => down(&error.to_string()),
                    Some(refusal) => Absence::Refused(refusal.clone()),
                }),
                _ => Err(down("another node answers at its address")),
            };
            nodes.insert(node.id, status);
        }
        let splitting = map.planned();
        let replicas = nodes.values().flatten().flat_map(|status: &NodeStatus| &status.replicas);
        map.layout += u32::from(replicas.map(|replica| Some(replica.group)).any(|group| group == splitting));
        let mut leaders = BTreeMap::new();
        for (&node, status) in &nodes {
            for replica in status.iter().flat_map(|it| &it.replicas).filter(|it| it.role == Role::Leader) {
                let last: &mut (u64, NodeId) = leaders.entry(replica.group).or_default();
                *last = (replica.term, node).max(*last);
            }
        }
        Ok(Survey { map, splitting, nodes, credential: dialler.tls.as_ref().map(Tls::own), sessions, leaders })
    }

    pub fn replica(&self, node: NodeId, group: GroupId) -> Option<&ReplicaStatus> {
        self.nodes.get(&node)?.as_ref().ok()?.replicas.iter().find(|replica| replica.group == group)
    }

    /// Zero unless it says that its disk hangs.
    pub fn disk_hung_secs(&self, node: NodeId) -> u64 {
        self.nodes.get(&node).and_then(|it| it.as_ref().ok()).map_or(0, |status| status.disk_hung_secs.0)
    }

    /// The node whose store is kept because it has older copies of rows that the group has lost.
    pub fn older_copy(&self, group: GroupId) -> Option<NodeId> {
        self.map.replicas(group).iter().find_map(|&node| self.replica(node, group)?.integrity.older_copy)
    }

    /// The node that keeps rows of a shard from before its split, if all the shard's own replicas are empty.
    pub fn reserve(&self, shard: GroupId) -> Option<NodeId> {
        let listed = self.map.replicas(shard);
        let are_empty = listed.iter().all(|&node| self.replica(node, shard).is_some_and(|it| it.last_index == 0));
        let mut nodes = self.nodes.keys().copied().take_while(|_| are_empty);
        nodes.find(|&node| self.replica(node, shard).is_some_and(|it| it.applied > 0))
    }

    /// Of the nodes that say they lead the group, the one elected last.
    pub fn leader(&self, group: GroupId) -> Option<(NodeId, &ReplicaStatus)> {
        let &(_, node) = self.leaders.get(&group)?;
        Some((node, self.replica(node, group)?))
    }

    pub fn credential_of(&self, node: NodeId) -> Option<&Credential> {
        self.sessions.get(&node)?.credential.as_deref()
    }

    pub fn address(&self, node: NodeId) -> &str {
        self.map.node(node).map_or("", |node| &node.address)
    }

    /// Sends each request to its group's leader. A group that does not answer is missing from the result.
    pub fn ask_leaders(
        &mut self,
        requests: impl IntoIterator<Item = (GroupId, Request)>,
    ) -> BTreeMap<GroupId, Response> {
        let addressed =
            requests.into_iter().filter_map(|(group, request)| Some((self.leader(group)?.0, group, request)));
        self.ask(addressed.collect()).into_iter().map(|((_, group), response)| (group, response)).collect()
    }

    /// Sends each request to one replica. One that does not answer is missing from the result.
    pub fn ask(&mut self, requests: Vec<(NodeId, GroupId, Request)>) -> BTreeMap<(NodeId, GroupId), Response> {
        let mut by_node: BTreeMap<NodeId, Vec<_>> = BTreeMap::new();
        for (node, group, request) in requests {
            by_node.entry(node).or_default().push((group, request));
        }
        let layout = self.map.layout;
        let work =
            self.sessions.iter_mut().filter_map(|(&node, session)| Some((node, session, by_node.remove(&node)?)));
        let answers = in_parallel(work, |(node, session, requests)| -> Vec<_> {
            requests
                .into_iter()
                .map_while(|(group, request)| {
                    Some(((node, group), session.exchange(Call { layout, ..Call::new(0, group, request) }).ok()?))
                })
                .collect()
        });
        answers.into_iter().flatten().collect()
    }
}

/// Fetches a map only if it may be newer than the `known` one, or of another history.
fn contact_all(
    dialler: &Dialler,
    addresses: Vec<String>,
    known: Option<&ClusterMap>,
) -> BTreeMap<String, io::Result<Contact>> {
    let timeout = TIMEOUT.max(TIMEOUT_PER_NODE * addresses.len() as u32);
    let contact = |address: &str| {
        let mut session = dialler.open(address, timeout)?;
        let status = node_status(&mut session)?;
        let is_news = known.is_none_or(|known| status.epoch > known.epoch || session.recoveries != known.digest());
        let map = if is_news { session.map()? } else { None };
        Ok(Contact { session, status, map })
    };
    in_parallel(addresses, |address| (address.clone(), contact(&address))).into_iter().collect()
}

pub fn node_status(session: &mut Session) -> io::Result<NodeStatus> {
    match session.call(META, Request::Status)? {
        Response::Status(status) => Ok(*status),
        _ => Err(io::Error::other("it did not answer with its status")),
    }
}

fn maps(contacts: &BTreeMap<String, io::Result<Contact>>) -> impl Iterator<Item = &ClusterMap> {
    contacts.values().flatten().filter_map(|contact| contact.map.as_ref())
}

/// The newest. Two recoveries of the meta group that never met have one each: then it is the `named` one, or that of more nodes.
fn best_map(
    contacts: &BTreeMap<String, io::Result<Contact>>,
    cluster: u64,
    named: Option<ClusterName>,
) -> Option<&ClusterMap> {
    let mut newest: Vec<&ClusterMap> = Vec::new();
    for map in maps(contacts).filter(|map| map.cluster == cluster) {
        newest.retain(|other| !map.succeeds(other));
        if !newest.iter().any(|other| other.descends_from(map)) {
            newest.push(map);
        }
    }
    let nodes =
        |map: &ClusterMap| contacts.values().flatten().filter(|it| it.session.recoveries == map.digest()).count();
    newest.into_iter().max_by_key(|map| (named.is_some_and(|name| map.has_had_name(name)), nodes(map), map.epoch))
}

fn newest_map(contacts: &BTreeMap<String, io::Result<Contact>>, named: Option<ClusterName>) -> Result<ClusterMap> {
    if let Some(newest) = maps(contacts).next().and_then(|any| best_map(contacts, any.cluster, named)) {
        ensure!(maps(contacts).all(|map| map.cluster == newest.cluster), "the endpoints belong to different clusters");
        return Ok(newest.clone());
    }
    if contacts.values().any(Result::is_ok) {
        bail!("the nodes that answer are in no cluster yet: create one with `leasehold init`");
    }
    let reasons = contacts.iter().filter_map(|(address, one)| Some(format!("{address}: {}", one.as_ref().err()?)));
    let reasons = reasons.collect::<Vec<_>>().join("; ");
    let refuses = |one: &io::Result<Contact>| one.as_ref().is_err_and(|error| Refusal::of(error).is_some());
    ensure!(!contacts.values().any(refuses), "no node will talk to this command ({reasons})");
    bail!("no node answers ({reasons}). Start a cluster with `leasehold up --dir DIR`, or check --endpoints and --tls")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::inspect::health::Health;
    use leasehold_proto::Move;
    use serde_json::json;

    #[test]
    fn moves_and_a_split_are_shown_and_an_unborn_child_is_no_shard() {
        let nodes = (1..=4).map(|node| (format!("n{node}:1"), String::new())).collect();
        let mut map = ClusterMap::new(1, nodes, 2, 3, 0).unwrap();
        map.plan_split(1, [1]);
        let called_off = Move { group: leasehold_proto::META, from: 3, to: 3, epoch: 1 };
        map.moves = vec![Move { group: 0, from: 1, to: 4, epoch: 1 }, called_off];
        let nodes = (1..=4).map(|node| (node, Err(Absence::Down(String::new())))).collect();
        let (sessions, leaders) = Default::default();
        let mut survey = Survey { splitting: map.planned(), map, nodes, credential: None, sessions, leaders };
        let health = json!(Health::of(&mut survey));
        assert_eq!(health["moves"], json!([{ "shard": 0, "from": "n1:1", "to": "n4:1" }]));
        assert_eq!(health["split"], json!({ "shard": 1, "child": 2 }));
        assert_eq!(health["shards"].as_array().unwrap().len(), 2);
    }
}
