//! `leasehold accept-risk`, which gives a node the operator's word and waits for the recovery to end.
//!
//! Invariant: it gives up no log that it can reach itself.

use super::{PATIENCE, POLL};
use crate::inspect::health::needs_consent;
use crate::inspect::survey::{Survey, node_status};
use crate::output::count;
use crate::spelling::spell;
use crate::target::Dialler;
use anyhow::{Context, Result, bail, ensure};
use leasehold_proto::{CLUSTER_VARIABLE, ClusterName, Command, GroupId, META, NodeId, Request, Response, Risk, Role};
use std::time::Instant;

pub fn run(dialler: &Dialler, address: &str, group: Option<GroupId>, intact: bool, yes: bool) -> Result<String> {
    let mut session = dialler.open(address, PATIENCE).with_context(|| format!("{address} does not answer"))?;
    let status = node_status(&mut session)?;
    ensure!(
        dialler.cluster.is_none_or(|name| name.id == status.cluster),
        "{address} is not in that cluster: check --cluster or {CLUSTER_VARIABLE}"
    );
    let replicas = status.replicas.into_iter();
    let waiting = replicas.filter(|one| one.role == Role::Recovering && group.is_none_or(|group| group == one.group));
    let groups = Vec::from_iter(waiting.map(|replica| replica.group));
    ensure!(!groups.is_empty(), "no such replica on {address} waits for proof, so there is no risk to accept");
    let waiting = count(groups.len(), "replica");
    ensure!(
        yes,
        "{waiting} on {address} would stop waiting for the missing nodes, and commits that only those hold would be \
         lost for good. One that the missing nodes had rolled back could take effect after all. Unless --intact applies, every open transaction and hold would be rolled back, and consumers and \
         backups that follow would have to start afresh. If the meta group is among them, the cluster would get a new name, \
         which every client then needs. If the nodes cannot be started again, repeat this with --yes"
    );
    await_all_heard(dialler, address, status.node, &groups)?;
    let unix_micros = jiff::Timestamp::now().as_microsecond().max(0) as u64;
    let command = Command::AcceptRisk(Risk { group, intact, unix_micros });
    match session.call(group.unwrap_or(META), Request::Command(Box::new(command)))? {
        Response::Done => {
            let outcome = match await_unsafe_recovery(dialler, address, group, &groups)? {
                true => ", and the repair has ended.",
                false if groups.contains(&META) => {
                    ". The repair has not ended yet: see `leasehold status`, which then shows the cluster's name. Unless --intact applies, that is new."
                }
                false => ". The repair has not ended yet: see `leasehold status`.",
            };
            // The recovery of the meta group ends with the last shard's, so any command may be the one that renames it.
            let map = dialler.open(address, PATIENCE).and_then(|mut session| session.map()).ok().flatten();
            let renamed = map.map(|map| map.name()).filter(|&name| name.recovery != 0 && dialler.cluster != Some(name));
            Ok(format!("{waiting} on {address} stopped waiting{outcome}{}", renamed.map_or(String::new(), new_name)))
        }
        Response::Invalid(reason) => bail!(reason),
        Response::Forbidden(why) => bail!(leasehold::Error::Forbidden(why.0)),
        other => bail!("{address} answered {other:?}"),
    }
}

/// The node would take a peer that is cut off from it for lost, and that peer's disk would then be rebuilt from an older one.
fn await_all_heard(dialler: &Dialler, address: &str, node: NodeId, groups: &[GroupId]) -> Result<()> {
    let mut dialler = dialler.clone();
    dialler.cluster = None;
    dialler.endpoints.push(address.into());
    let deadline = Instant::now() + PATIENCE;
    loop {
        let own = dialler.open(address, PATIENCE)?.map()?.with_context(|| format!("{address} has been emptied"))?;
        let survey = Survey::take(&dialler)?;
        let unheard = |&group: &GroupId| unheard_log(&survey, node, group, own.replicas(group));
        let Some(peer) = groups.iter().find_map(unheard) else { return Ok(()) };
        ensure!(
            Instant::now() < deadline,
            "{0} is running, but {address} does not hear it, and would give up its commits. Mend the network between \
             them. To give that disk up all the same, stop {0} first",
            spell(survey.address(peer))
        );
        std::thread::sleep(POLL);
    }
}

/// A peer that has a log of the group, and answers this command but not `node`. One from a recovery that never ended is silent
/// on purpose. `known` are the replicas in the node's own map, which may be old.
fn unheard_log(survey: &Survey, node: NodeId, group: GroupId, known: &[NodeId]) -> Option<NodeId> {
    let clauses = survey.replica(node, group)?.waiting.as_deref()?.split("; ").filter(|it| it.contains(" hear "));
    let named = clauses.flat_map(|it| it.split([' ', ','])).filter_map(|word| word.parse().ok());
    let unknown = survey.map.replicas(group).iter().copied().filter(|peer| !known.contains(peer));
    named.chain(unknown).find(|&peer| {
        let is_silent = |why: &String| why.contains("a recovery that never ended");
        survey.replica(peer, group).is_some_and(|it| it.last_index > 0 && !it.waiting.as_ref().is_some_and(is_silent))
    })
}

fn new_name(name: ClusterName) -> String {
    format!(
        "\n\nThe cluster has a new name, so that no client mistakes the lost disks for it. Nodes refuse every application, \
         gateway and backup until it is started with\n\n    {CLUSTER_VARIABLE}={name}\n\nor `--cluster {name}`. Keep that in \
         their settings."
    )
}

/// A transaction that begins before an unsafe recovery has ended fails, so whatever follows the command should not. Returns whether
/// the groups serve. They may still need the command on another node.
///
/// Fails if a replica that was `asked` for waits all the same. A restart ends the operator's consent, and so does news
/// that its disk is old, or that the intact ones are too few.
fn await_unsafe_recovery(dialler: &Dialler, address: &str, asked: Option<GroupId>, groups: &[GroupId]) -> Result<bool> {
    let mut dialler = dialler.clone();
    (dialler.endpoints, dialler.cluster) = (vec![address.into()], None);
    let deadline = Instant::now() + PATIENCE;
    loop {
        let survey = Survey::take(&dialler).ok();
        let serves = |group| survey.as_ref().is_some_and(|survey| survey.leader(group).is_some());
        let status = dialler.open(address, PATIENCE).and_then(|mut session| node_status(&mut session));
        let unserved = status.iter().flat_map(|status| &status.replicas).filter(|replica| !serves(replica.group));
        let of_asked = unserved.filter(|replica| asked.is_none_or(|group| group == replica.group));
        if let Some(why) = of_asked.filter_map(|replica| replica.waiting.as_deref()).find(|why| needs_consent(why)) {
            bail!(
                "a replica on {address} still waits ({}). It has begun to since, or the intact disks that answer are \
                 no majority: see `leasehold status`",
                spell(why)
            );
        }
        let ended = groups.iter().all(|&group| serves(group));
        if ended || Instant::now() >= deadline {
            return Ok(ended);
        }
        std::thread::sleep(POLL);
    }
}
