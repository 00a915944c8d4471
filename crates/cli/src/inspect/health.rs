//! Turns a survey into a report that says what is wrong and what to do.

use super::consumers::{self, Consumer};
use super::formats::{self, OldClient};
use super::survey::{Absence, Survey};
use super::zones;
use crate::damage::Lost;
use crate::output::count;
use crate::spelling::spell;
use leasehold_proto::wire::Refusal;
use leasehold_proto::{Build, Format, FreeSpace, GroupId, META, Move, NodeId, NodeInfo, Role};
use serde::Serialize;
use std::collections::BTreeMap;

#[derive(Serialize)]
pub struct Health {
    pub cluster: String,
    pub format: Format,
    /// Every shard and the meta group has a leader, and replicas enough to commit.
    pub serving: bool,
    /// It serves, and there is no problem.
    pub healthy: bool,
    pub problems: Vec<Problem>,
    /// Splits and other steps that would help. They do not make it unhealthy.
    pub hints: Vec<Problem>,
    pub nodes: Vec<Node>,
    pub zones: Vec<zones::Zone>,
    /// The zones that should lead, the best first.
    pub lead_from: Vec<String>,
    pub old_clients: Vec<OldClient>,
    pub shards: Vec<Group>,
    pub meta: Group,
    pub oldest_snapshot: Option<Snapshot>,
    pub consumers: Vec<Consumer>,
    pub snapshots: Vec<leasehold::NamedSnapshot>,
    pub moves: Vec<Moving>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub split: Option<Split>,
    /// The last that have ended, as far as a running node remembers.
    pub last_split: Option<Ended>,
    pub last_move: Option<Ended>,
}

#[derive(Serialize)]
pub struct Ended {
    /// The child of a split, or what has moved. `None` for the meta group.
    pub shard: Option<GroupId>,
    pub ago_ms: u64,
}

#[derive(Serialize)]
pub struct HotTag {
    pub tag: String,
    pub calls_per_sec: u64,
}

/// A replica on its way between two nodes, which are named by their addresses.
#[derive(Serialize)]
pub struct Moving {
    /// `None` for the meta group.
    pub shard: Option<GroupId>,
    pub from: String,
    pub to: String,
}

#[derive(Serialize)]
pub struct Split {
    pub shard: GroupId,
    pub child: GroupId,
}

/// The one that has been open longest, once that is a quarter of the history window.
#[derive(Serialize)]
pub struct Snapshot {
    pub age_ms: u64,
    pub name: String,
    /// The first half of its transactions' identifiers.
    pub coordinator: String,
}

#[derive(Serialize)]
pub struct Problem {
    pub what: String,
    pub advice: String,
}

#[derive(Serialize)]
pub struct Node {
    pub id: NodeId,
    pub address: String,
    pub zone: String,
    pub up: bool,
    /// Why it would not tell its status, although it is up.
    pub refusal: Option<String>,
    pub draining: bool,
    pub uptime_ms: Option<u64>,
    pub build: Option<Build>,
    pub replicas: usize,
    pub leads: usize,
    /// Of the shards that it leads.
    pub calls_per_sec: u64,
    pub free_bytes: Option<u64>,
    pub room: Option<FreeSpace>,
    /// For how long its disk has hung, or zero. Its replicas then count as down.
    pub disk_hung_secs: u64,
}

#[derive(Default, Serialize)]
pub struct Group {
    /// `None` for the meta group.
    pub id: Option<GroupId>,
    pub leader: Option<String>,
    pub term: u64,
    pub replicas: Vec<Replica>,
    /// Transactions whose primary it is.
    pub open: u64,
    pub locks: u64,
    pub waiters: u64,
    /// Of its largest replica's files.
    pub bytes: u64,
    pub calls_per_sec: u64,
    pub hot_tags: Vec<HotTag>,
    /// The first of the ranges that no replica which answers can read.
    pub lost: Vec<Lost>,
    /// It refuses the rows that an operator has given up.
    pub awaits_restore: bool,
    /// The address of its [`Survey::reserve`].
    #[serde(skip)]
    pub reserve: Option<String>,
    /// Old disks may know of voters whose replicas have moved away.
    #[serde(skip)]
    pub unlisted_voters: usize,
}

#[derive(Serialize)]
pub struct Replica {
    pub address: String,
    pub state: State,
    /// Why it is not yet a full member.
    pub waiting: Option<String>,
    /// In words, while it has `damaged_ranges`.
    pub damage: Option<String>,
    pub damaged_ranges: u32,
    /// Those of them that no replica which answers can read.
    pub lost_ranges: u32,
    /// It is too old to catch up, and keeps its store because no other replica can read some of the rows in it.
    pub has_older_copy: bool,
    #[serde(skip)]
    pub has_store: bool,
    /// A move's newcomer does not, at first.
    #[serde(skip)]
    pub votes: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Leader,
    Follower,
    Candidate,
    /// It is being copied, or is seconds behind.
    CatchingUp,
    /// Its group has a leader, which it does not hear.
    CutOff,
    Recovering,
    Down,
    /// Its node is up, and would not tell.
    Unknown,
}

impl Replica {
    fn says(&self, words: &str) -> bool {
        self.waiting.as_ref().is_some_and(|why| why.contains(words))
    }

    fn is_far_behind(&self) -> bool {
        ["waits for a snapshot", "is receiving a snapshot", "it is catching up"].iter().any(|words| self.says(words))
    }
}

impl Group {
    /// The replicas that are running, proven and current.
    pub fn ready(&self) -> usize {
        let is_ready = |replica: &&Replica| matches!(replica.state, State::Leader | State::Follower | State::Candidate);
        self.replicas.iter().filter(is_ready).count()
    }

    /// A replica that is far behind keeps its leader in office, but takes no new entry.
    fn serves(&self) -> bool {
        let voters = || self.replicas.iter().filter(|it| it.votes);
        let able = voters().filter(|it| it.state != State::Down && !it.is_far_behind()).count();
        self.leader.is_some() && (2 * able > voters().count() || !voters().any(Replica::is_far_behind))
    }

    /// "db1:7400 and db2:7400".
    pub fn addresses(&self, which: impl Fn(&Replica) -> bool) -> String {
        let mut addresses = Vec::from_iter(self.replicas.iter().filter(|it| which(it)).map(|it| it.address.as_str()));
        addresses.sort();
        addresses.join(" and ")
    }

    fn having(&self, state: State) -> impl Iterator<Item = &Replica> {
        self.replicas.iter().filter(move |replica| replica.state == state)
    }

    /// Whether it is one of a majority of voters whose disks are not known to be bad.
    fn may_be_intact(&self, replica: &Replica) -> bool {
        let has_disk = |it: &&Replica| it.votes && it.state != State::Down && !it.says("empty or old");
        let voters = self.replicas.iter().filter(|it| it.votes).count() + self.unlisted_voters;
        has_disk(&replica) && 2 * self.replicas.iter().filter(has_disk).count() > voters
    }

    /// For the child of a split. A replica that has yet to be born will be made from its node's replica of the parent.
    fn inherit_bad_disks(&mut self, parent: &Group) {
        for unborn in self.replicas.iter_mut().filter(|it| it.waiting.is_none() && !it.has_store) {
            if parent.replicas.iter().any(|it| it.address == unborn.address && it.says("empty or old")) {
                unborn.waiting = Some("its disk is empty or old; it waits for the shard that is being split".into());
            }
        }
    }

    fn awaiting_consent(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.iter().filter(|it| self.leader.is_none() && it.waiting.as_deref().is_some_and(needs_consent))
    }

    /// Whether `--intact` would end its wait at that address.
    fn needs_only_intact(&self, address: &str) -> bool {
        self.awaiting_consent().any(|it| it.address == address && self.may_be_intact(it))
    }

    /// Whether it waits at that address for more than `--intact` can give.
    fn needs_more_than_intact(&self, address: &str) -> bool {
        let mut waiting = self.having(State::Recovering).filter(|it| it.address == address);
        self.leader.is_none() && waiting.any(|it| !self.may_be_intact(it))
    }
}

impl Health {
    pub fn of(survey: &mut Survey) -> Health {
        let (restore, survey) = (super::restore::problem(survey), &*survey);
        let mut shards: Vec<Group> = survey.map.born().map(|shard| group(survey, shard)).collect();
        if let Some(child) = survey.splitting
            && let Some((parent, child)) = survey.map.parent(child).zip(shards.get_mut(child as usize))
        {
            child.inherit_bad_disks(&group(survey, parent));
        }
        let meta = group(survey, META);
        let groups = || shards.iter().chain([&meta]);
        let nodes: Vec<Node> = survey.map.nodes.iter().map(|info| node(survey, info)).collect();

        let mut problems = Vec::from_iter(formats::problems(survey).chain(super::disks::problems(survey, &nodes)));
        let mut alike: BTreeMap<_, Vec<&Group>> = BTreeMap::new();
        for group in groups() {
            let found =
                [group_problem(group, groups()), super::damage::problem(group), super::damage::unrestored(group)];
            for problem in found.into_iter().flatten() {
                alike.entry((group.serves(), problem)).or_default().push(group);
            }
        }
        for (id, zone) in survey.map.crowded_groups().into_iter().filter(|&(id, _)| Some(id) != survey.map.planned()) {
            alike.entry((true, zone_problem(zone))).or_default().push(shards.get(id as usize).unwrap_or(&meta));
        }
        for ((_, (what, advice)), groups) in alike {
            problems.push(Problem {
                what: format!("{}: {what}", names(groups.iter().map(|group| group.id).collect())),
                advice,
            });
        }
        problems.extend(nodes.iter().filter_map(|node| node_problem(survey, node)).chain(zones::problem(survey)));
        problems.extend(zones::moved_nodes(survey).chain(super::growth::problems(survey)));
        problems.extend(super::certificates::problems(survey, &nodes));
        let consumers = consumers::list(survey);
        problems.extend(consumers.iter().filter_map(Consumer::problem).chain(restore));

        let serving = groups().all(Group::serves);
        let cluster = survey.map.name().to_string();
        let oldest = survey.leader(META).and_then(|(_, status)| status.activity.oldest_snapshot.as_ref());
        let oldest_snapshot = oldest.map(|it| Snapshot {
            age_ms: it.age_ms,
            name: spell(&it.name),
            coordinator: format!("{:016x}", it.coordinator),
        });
        let moving = |&Move { group, from, to, .. }| Moving {
            shard: Some(group).filter(|&group| group != META),
            from: spell(survey.address(from)),
            to: spell(survey.address(to)),
        };
        let statuses = || survey.nodes.values().flatten();
        let ended =
            |it: leasehold_proto::Ended| Ended { shard: (it.group != META).then_some(it.group), ago_ms: it.ago_ms };
        // A node that was away has heard of it late.
        let last_split = statuses().filter_map(|it| it.last_split).max_by_key(|it| (it.group, it.ago_ms));
        let moved = statuses().filter_map(|it| it.last_move).min_by_key(|it| it.ago_ms).map(|it| it.group);
        let last_move =
            statuses().filter_map(|it| it.last_move).filter(|it| Some(it.group) == moved).max_by_key(|it| it.ago_ms);
        Health {
            last_split: last_split.map(ended),
            last_move: last_move.map(ended),
            cluster,
            format: formats::of_cluster(survey),
            old_clients: formats::old_clients(survey),
            serving,
            healthy: problems.is_empty(),
            problems,
            hints: super::hints::of(&survey.map, &shards),
            zones: zones::list(survey, &nodes),
            lead_from: survey.map.lead_zones().iter().map(spell).collect(),
            nodes,
            shards,
            meta,
            oldest_snapshot,
            consumers,
            snapshots: crate::snapshots::spelled(survey.leader(META).map_or(&[], |(_, meta)| &meta.activity.snapshots)),
            moves: survey.map.moves.iter().filter(|it| it.from != it.to).map(moving).collect(),
            split: survey.splitting.and_then(|child| Some(Split { shard: survey.map.parent(child)?, child })),
        }
    }
}

fn node(survey: &Survey, info: &NodeInfo) -> Node {
    let groups = || survey.map.groups();
    let status = survey.nodes[&info.id].as_ref().ok();
    let refusal = match &survey.nodes[&info.id] {
        Err(Absence::Refused(refusal)) => Some(refusal.to_string()),
        _ => None,
    };
    let led = || groups().filter_map(|group| survey.leader(group)).filter(|&(leader, _)| leader == info.id);
    Node {
        id: info.id,
        address: spell(&info.address),
        zone: spell(&info.zone),
        up: status.is_some() || refusal.is_some(),
        refusal,
        draining: info.draining,
        uptime_ms: status.map(|status| status.uptime_ms),
        build: status.map(|status| status.build.clone()),
        replicas: groups().filter(|&group| survey.map.replicas(group).contains(&info.id)).count(),
        leads: led().count(),
        calls_per_sec: status.iter().flat_map(|it| &it.replicas).map(|it| it.activity.load.calls_per_sec).sum(),
        room: status.map(|status| status.room),
        free_bytes: status.map(|status| status.free_bytes),
        disk_hung_secs: survey.disk_hung_secs(info.id),
    }
}

fn group(survey: &Survey, id: GroupId) -> Group {
    let leader = survey.leader(id);
    let statuses = survey.map.replicas(id).iter().filter_map(|&node| survey.replica(node, id));
    let best_informed = statuses.filter(|it| !it.voters.is_empty()).max_by_key(|it| (it.committed, it.last_index));
    let replica = |&node: &NodeId| {
        let status = survey.replica(node, id);
        let state = match status.map(|status| (status.role, status)) {
            None if matches!(survey.nodes.get(&node), Some(Err(Absence::Refused(_)))) => State::Unknown,
            None if survey.nodes.get(&node).is_none_or(Result::is_err) => State::Down,
            _ if survey.disk_hung_secs(node) > 0 && leader.is_none_or(|(leader, _)| leader != node) => State::Down,
            Some((Role::Recovering, _)) => State::Recovering,
            None | Some((Role::Learner, _)) => State::CatchingUp,
            Some((_, status)) if leader.is_some() && status.leader.is_none() => State::CutOff,
            Some((_, status)) if leader.is_some() && !status.is_current => State::CatchingUp,
            Some((Role::Candidate, _)) => State::Candidate,
            Some(_) if leader.is_some_and(|(leader, _)| leader == node) => State::Leader,
            Some(_) => State::Follower,
        };
        let waiting = status.and_then(|status| status.waiting.as_ref()).map(spell);
        let damage = status.and_then(|status| status.damage.as_ref()).map(spell);
        let has_store = status.is_some_and(|status| status.applied > 0);
        let (damaged_ranges, lost_ranges) = status.map_or((0, 0), |it| (it.integrity.holes, it.integrity.lost));
        let (address, has_older_copy) = (spell(survey.address(node)), survey.older_copy(id) == Some(node));
        let votes = best_informed.is_none_or(|it| it.voters.contains(&node));
        Replica { address, state, waiting, damage, damaged_ranges, lost_ranges, has_older_copy, has_store, votes }
    };
    let activity = leader.map(|(_, status)| &status.activity);
    let sizes =
        survey.map.replicas(id).iter().filter_map(|&node| Some(survey.replica(node, id)?.integrity.total_bytes));
    let tags = activity.iter().flat_map(|activity| &activity.load.tags);
    Group {
        id: (id != META).then_some(id),
        leader: leader.map(|(node, _)| spell(survey.address(node))),
        term: leader.map_or(0, |(_, status)| status.term),
        replicas: survey.map.replicas(id).iter().map(replica).collect(),
        open: activity.map_or(0, |activity| activity.open),
        locks: activity.map_or(0, |activity| activity.locks),
        waiters: activity.map_or(0, |activity| activity.waiters),
        bytes: sizes.max().unwrap_or(0),
        calls_per_sec: activity.map_or(0, |activity| activity.load.calls_per_sec),
        hot_tags: tags.map(|&(ref tag, calls_per_sec)| HotTag { tag: spell(tag), calls_per_sec }).collect(),
        lost: Lost::in_group(survey, id),
        reserve: survey.reserve(id).map(|node| spell(survey.address(node))),
        unlisted_voters: best_informed
            .iter()
            .flat_map(|it| &it.voters)
            .filter(|it| !survey.map.replicas(id).contains(it))
            .count(),
        awaits_restore: activity.is_some_and(|activity| activity.loss.0.is_some()),
    }
}

/// Whether a replica says that it is in a wait which `accept-risk` ends.
pub fn needs_consent(why: &str) -> bool {
    why.contains("waits to hear from") || why.contains("waits for an operator")
}

/// What is wrong with a group beyond its nodes being down, and what to do.
fn group_problem<'a>(group: &Group, all: impl IntoIterator<Item = &'a Group>) -> Option<(String, String)> {
    let all = Vec::from_iter(all);
    let addresses = |state| group.addresses(|replica| replica.state == state);
    let [down, behind, cut_off] = [State::Down, State::CatchingUp, State::CutOff].map(addresses);
    // The other replicas wait only because there is no leader.
    let is_cause = |it: &Replica| group.leader.is_none() && it.waiting.as_deref().is_some_and(needs_consent);
    // An operator who vouches for a rebooted machine's disk spares the cluster an unsafe recovery.
    let can_vouch = |it: &Replica| is_cause(it) && group.may_be_intact(it);
    let recovering = group.having(State::Recovering).min_by_key(|it| (!is_cause(it), !can_vouch(it), &it.address));
    let mut reasons = group.replicas.iter().filter_map(|replica| replica.waiting.as_deref());
    let unsafe_recovery = reasons.find(|why| why.starts_with("after accept-risk"));
    let why = |replica: &Replica| {
        format!("{} is recovering ({})", replica.address, replica.waiting.as_deref().unwrap_or("it is being rebuilt"))
    };
    let is_empty = |it: &Replica| it.state == State::Recovering && !it.has_store;
    let has_no_store = group.replicas.iter().all(is_empty);
    let needs_absent_store = group.replicas.iter().all(|it| it.state == State::Down || is_empty(it) && !is_cause(it));
    let last_resort = group.id.map_or("restore a backup to a new cluster".into(), |shard| {
        format!("give up all its rows with `leasehold abandon-shard --shard {shard}`, and restore them from a backup")
    });
    let saying = |words| group.replicas.iter().find(|it| it.says(words));
    let unopened = saying("store is damaged");
    let is_meta_waiting = all.iter().any(|it| it.id.is_none() && it.awaiting_consent().next().is_some());
    // Without it the command reaches the node's other groups, for which it may be the wrong one.
    let only_if = |others: fn(&Group, &str) -> bool, address| match all.iter().any(|it| others(it, address)) {
        true => format!(" --shard {}", group.id.map_or("meta".into(), |shard| shard.to_string())),
        false => String::new(),
    };
    Some(match (&group.leader, recovering) {
        (None, Some(replica)) if let Some(reserve) = &group.reserve => (
            format!("not serving, because its replicas are empty. {reserve} has its rows from before its split."),
            format!(
                "If its own disks are gone for good, `leasehold accept-risk {}` goes on from those rows.",
                replica.address
            ),
        ),
        (None, _) if let Some(replica) = unopened.or(recovering).filter(|_| has_no_store) => (
            format!("not serving, because no replica has a store that opens: {}.", why(replica)),
            format!("If this lasts, start a node on a folder that has one. Otherwise {last_resort}."),
        ),
        (None, Some(replica)) if needs_absent_store => (
            format!("not serving, because no replica that answers has a store that opens: {}.", why(replica)),
            format!(
                "Start {down}, on an empty folder where the disk is gone, even if that node had been removed. If no \
                 replica then has a store, {last_resort}."
            ),
        ),
        (Some(_), _) if let Some(replica) = saying("a recovery that never ended") => (
            format!("has a leader, but {}.", why(replica)),
            format!("Stop {}, empty its folder, and start it again.", replica.address),
        ),
        (_, Some(replica)) if replica.has_older_copy => return None,
        (Some(_), Some(replica)) if !group.serves() => (
            format!("not serving, because {}.", why(replica)),
            match down.is_empty() {
                true => "Wait for it to catch up, which needs room on its disk.".into(),
                false => format!("Start {down}. Or wait for {} to catch up, which needs room on its disk.", replica.address),
            },
        ),
        (Some(_), Some(replica)) => {
            (format!("serving, but {}.", why(replica)), "Wait: it catches up by itself.".into())
        }
        (Some(_), None) if !cut_off.is_empty() => (
            format!("serving, but {cut_off} does not hear the leader."),
            "Check the network between the nodes before you stop one.".into(),
        ),
        (Some(_), None) if behind.is_empty() => return None,
        (Some(_), None) => {
            (format!("serving, while {behind} catches up."), "Wait before you stop another node.".into())
        }
        (None, _) if let Some(why) = unsafe_recovery => {
            (format!("not serving yet: {why}."), "If this lasts, see to the group that it waits for.".into())
        }
        (None, _) if let Some(replica) = saying("far later timestamps") => (
            format!("not serving, because {}.", why(replica)),
            "Start the node that the recovery went on from. If its disk is gone for good, stop every client, gateway and \
             node, and then start them. If this comes back, keep one of this group's disks, move the others aside, and \
             follow \"One good disk\" in docs/runbooks.md."
                .into(),
        ),
        (None, _) if group.having(State::Unknown).next().is_some() => (
            format!("may be serving, but {} would not say.", addresses(State::Unknown)),
            "See what is said of those nodes below.".into(),
        ),
        (None, _) if group.ready() * 2 > group.replicas.len() => (
            "not serving, because no leader has been elected.".into(),
            "An election takes under a second. If this lasts, check the network between the nodes.".into(),
        ),
        // It follows a leader, so `accept-risk` would change nothing. A parent's snapshot may wait for its child.
        (None, Some(replica)) if replica.says("it is catching up") => (
            format!("not serving yet, because {}.", why(replica)),
            "Wait. If this lasts, see first to any other shard that is not serving, and then to the network.".into(),
        ),
        // It would refuse `--intact`.
        (None, Some(replica)) if replica.says("a recovery that never ended") => (
            format!("not serving, because {}.", why(replica)),
            format!(
                "Stop {0}, move its folder aside, and start it again. If it has the only disk left, \
                 `leasehold accept-risk {0}{1}` goes on from that instead.",
                replica.address,
                only_if(Group::needs_only_intact, &replica.address)
            ),
        ),
        // It may need the meta group only to cancel its receipts. `accept-risk` would then end every hold for nothing.
        (None, Some(replica)) if !is_cause(replica) && is_meta_waiting => (
            format!("not serving, because {}.", why(replica)),
            "See to the meta group first.".into(),
        ),
        (None, Some(replica)) => (
            format!("not serving, because {}.", why(replica)),
            format!(
                "{} If the missing disks are gone for good, `leasehold accept-risk {}{}",
                if down.is_empty() { "Check the network between the nodes.".into() } else { format!("Start {down}.") },
                replica.address,
                if can_vouch(replica) {
                    only_if(Group::needs_more_than_intact, &replica.address)
                        + " --intact --yes` goes on and loses nothing. Leave out --intact if a disk may be an old copy."
                } else {
                    only_if(Group::needs_only_intact, &replica.address) + "` goes on without the commits that only they held."
                }
            ),
        ),
        (None, None) => (
            format!("not serving, because {} of {} replicas are ready.", group.ready(), group.replicas.len()),
            if down.is_empty() { "Check the network between the nodes.".into() } else { format!("Start {down}.") },
        ),
    })
}

fn zone_problem(zone: &str) -> (String, String) {
    (
        format!("too many replicas are in zone {}, and its loss would leave no majority.", spell(zone)),
        "Start any node that is down, and wait for the replicas to spread before you stop a zone.".into(),
    )
}

fn node_problem(survey: &Survey, node: &Node) -> Option<Problem> {
    let address = &node.address;
    let (what, advice) = match &survey.nodes[&node.id] {
        _ if let Some(zone) = survey.map.deserted_zone(node.id).filter(|_| node.replicas > 0) => {
            ("is being drained, but its replicas cannot move.".into(), zones::deserted(zone, address))
        }
        &Err(Absence::Refused(Refusal::Format { known, .. })) if known < survey.map.format => (
            format!("runs a build of format {known}, and the cluster has format {}.", survey.map.format),
            "Restart it with the new build.".into(),
        ),
        Err(Absence::Refused(refusal)) => {
            let advice = match refusal {
                Refusal::Format { .. } => "Run builds that have a format in common: compare `leasehold --version`.",
                Refusal::Full => {
                    "Find who holds its connections, or raise its limit on open files. An operator's certificate has room of its own."
                }
                _ => "Compare its --tls folder with this command's.",
            };
            (format!("is up, but cannot be asked: {refusal}."), advice.into())
        }
        Err(Absence::Down(reason)) if reason == super::survey::EMPTY => (
            format!("is down: {reason}."),
            format!("If that lasts, it has not been told its cluster: run `leasehold add-node {address}`."),
        ),
        Err(Absence::Down(reason)) => (
            format!("is down: {reason}."),
            format!(
                "Start it again. If it is gone for good, add another node in its zone and run `leasehold drain-node {address}`."
            ),
        ),
        Ok(status) if status.overloaded => {
            ("is overloaded, and refuses new transactions.".into(), "Send less, or add nodes.".into())
        }
        Ok(_) if !node.draining => return None,
        Ok(_) if node.replicas == 0 => ("has been drained.".into(), format!("Run `leasehold remove-node {address}`.")),
        Ok(_) => (
            format!("is draining, with {} left.", count(node.replicas, "replica")),
            "Wait. If the count does not fall, add a node for them to move to.".into(),
        ),
    };
    Some(Problem { what: format!("Node {address} {what}"), advice })
}

/// "Shards 0-3, 7 and the meta group".
pub fn names(groups: Vec<Option<GroupId>>) -> String {
    let shards: Vec<GroupId> = groups.iter().flatten().copied().collect();
    let runs = shards.chunk_by(|one, next| one + 1 == *next).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    });
    let meta = if shards.len() < groups.len() { " and the meta group" } else { "" };
    match shards.len() {
        0 => "The meta group".into(),
        1 => format!("Shard {}{meta}", shards[0]),
        _ => format!("Shards {}{meta}", runs.collect::<Vec<_>>().join(", ")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For a shard without a leader, whose first replica is as given, and whose others wait for a snapshot.
    fn advice(first: Replica, others_have_stores: bool) -> String {
        let other =
            |address| Replica { has_store: others_have_stores, ..recovering(address, "it waits for a snapshot") };
        let replicas = vec![first, other("b"), other("c")];
        group_problem(&Group { id: Some(0), leader: None, term: 0, replicas, ..Group::default() }, []).unwrap().1
    }

    fn recovering(address: &str, why: &str) -> Replica {
        let (address, waiting) = (address.into(), Some(why.into()));
        Replica {
            address,
            state: State::Recovering,
            waiting,
            damage: None,
            damaged_ranges: 0,
            lost_ranges: 0,
            has_older_copy: false,
            has_store: false,
            votes: true,
        }
    }

    #[test]
    fn a_damaged_shard_that_serves_names_the_replica_that_has_older_rows_and_cannot_catch_up() {
        let copy = |address, state| Replica { state, damaged_ranges: 1, lost_ranges: 1, ..recovering(address, "") };
        let old = recovering("c", "it is behind its leader's log; it waits for a snapshot");
        let old = Replica { has_store: true, has_older_copy: true, ..old };
        let (leader, replicas) = (Some("b".into()), vec![copy("a", State::Follower), copy("b", State::Leader), old]);
        let group = Group { id: Some(0), leader, term: 0, replicas, ..Group::default() };
        assert_eq!(group_problem(&group, []), None, "it does not catch up by itself");
        let (what, advice) = crate::inspect::damage::problem(&group).unwrap();
        assert!(what.contains("c has older copies") && what.contains("too far behind"), "{what}");
        assert!(advice.contains("the folder of c aside") && advice.contains("abandon-range"), "{advice}");
    }

    #[test]
    fn a_group_that_is_down_names_the_replica_that_an_operator_can_help() {
        let needs_a_leader = [
            "its disk is empty or old; it needs a leader to catch up to entry 9",
            "it is behind its leader's log; it waits for a snapshot",
        ];
        for first in needs_a_leader {
            for second in ["so it waits for an operator", "it waits to hear from node 3"] {
                let third = Replica { state: State::Candidate, waiting: None, ..recovering("c", "") };
                let replicas = vec![recovering("a", first), recovering("b", second), third];
                let group = Group { id: Some(0), leader: None, term: 0, replicas, ..Group::default() };
                let (what, advice) = group_problem(&group, []).unwrap();
                assert!(what.contains(second) && advice.contains("accept-risk b"), "{what} {advice}");
            }
        }
    }

    #[test]
    fn the_advice_is_to_vouch_for_rebooted_machines_if_they_have_most_of_the_disks() {
        let advice = |disks: [&str; 3]| {
            let waiting = |(address, disk)| Replica {
                has_store: true,
                ..recovering(address, &format!("{disk}; so it waits for an operator"))
            };
            let replicas = ["a", "b", "c"].into_iter().zip(disks).map(waiting).collect();
            group_problem(&Group { id: Some(0), leader: None, term: 1, replicas, ..Group::default() }, []).unwrap().1
        };
        let (old, booted) = ("its disk is empty or old", "it cannot prove that its disk is current");
        assert!(advice([old, booted, booted]).contains("`leasehold accept-risk b --intact --yes`"));
        assert!(advice([old, old, booted]).contains("`leasehold accept-risk a`"));
    }

    #[test]
    fn nobody_is_advised_to_vouch_for_the_child_of_a_split_whose_parent_has_lost_most_disks() {
        let advice = |disk: &str| {
            let replicas = vec![recovering("b", disk), recovering("c", disk)];
            let parent = Group { id: Some(0), replicas, ..Group::default() };
            let why = "it cannot prove that its disk is current; it waits to hear from node 2 and node 3";
            let unborn = |address| Replica { state: State::CatchingUp, waiting: None, ..recovering(address, "") };
            let replicas = vec![Replica { has_store: true, ..recovering("a", why) }, unborn("b"), unborn("c")];
            let mut child = Group { id: Some(1), replicas, ..Group::default() };
            child.inherit_bad_disks(&parent);
            group_problem(&child, []).unwrap().1
        };
        assert!(advice("its disk is empty or old").contains("`leasehold accept-risk a` goes on without the commits"));
        assert!(advice("it cannot prove that its disk is current").contains("accept-risk a --intact"));
    }

    #[test]
    fn nobody_is_advised_to_vouch_for_a_recovery_that_never_ended() {
        let why = "its disk is from a recovery that never ended, and another has ended since; it waits for an operator";
        let advice = advice(Replica { has_store: true, ..recovering("a", why) }, true);
        assert!(advice.starts_with("Stop a, move its folder") && !advice.contains("--intact"), "{advice}");
    }

    #[test]
    fn advice_that_loses_nothing_leaves_out_the_nodes_shards_that_would_lose() {
        let shard = |id, disks: [&str; 3]| {
            let waiting = |(address, disk)| Replica {
                has_store: true,
                ..recovering(address, &format!("{disk}; so it waits for an operator"))
            };
            Group { id, replicas: ["a", "b", "c"].into_iter().zip(disks).map(waiting).collect(), ..Group::default() }
        };
        let (old, booted) = ("its disk is empty or old", "it cannot prove that its disk is current");
        for (id, other, command) in [
            (Some(0), [old, booted, booted], "accept-risk b --intact"),
            (Some(0), [old, booted, old], "accept-risk b --shard 0 --intact"),
            (None, [old, old, booted], "accept-risk b --shard meta --intact"),
        ] {
            let groups = [shard(id, [old, booted, booted]), shard(Some(1), other)];
            let advice = group_problem(&groups[0], &groups).unwrap().1;
            assert!(advice.contains(command), "{advice}");
        }
    }

    #[test]
    fn no_advice_makes_an_unsafe_recovery_of_a_shard_with_two_good_disks() {
        let group = |id, whys: [&str; 3]| {
            let waiting = |(address, why)| Replica { has_store: true, ..recovering(address, why) };
            Group { id, replicas: ["a", "b", "c"].into_iter().zip(whys).map(waiting).collect(), ..Group::default() }
        };
        let (old, booted) = ("empty or old; so it waits for an operator", "it waits to hear from node 3");
        let groups = [group(Some(0), ["it needs a leader to catch up to entry 52"; 3]), group(None, [booted; 3])];
        assert_eq!(group_problem(&groups[0], &groups).unwrap().1, "See to the meta group first.");
        let groups = [group(None, [old, old, booted]), group(Some(0), [booted, booted, old])];
        let advice = group_problem(&groups[0], &groups).unwrap().1;
        assert!(advice.contains("`leasehold accept-risk a --shard meta`"), "{advice}");
    }

    #[test]
    fn empty_replicas_that_wait_for_no_proof_are_not_sent_to_accept_risk() {
        let empty = |address| recovering(address, "it has no copy of the data yet; it waits for a snapshot");
        let advice = advice(Replica { state: State::Down, waiting: None, ..empty("a") }, false);
        assert!(advice.starts_with("Start a, on an empty folder") && advice.contains("abandon-shard"), "{advice}");
    }

    #[test]
    fn one_disk_is_no_majority_although_its_other_voters_have_moved_away() {
        let replicas = vec![Replica { has_store: true, ..recovering("a", "so it waits for an operator") }];
        let advice = group_problem(&Group { replicas, unlisted_voters: 2, ..Group::default() }, []).unwrap().1;
        assert!(advice.contains("`leasehold accept-risk a`"), "{advice}");
    }

    #[test]
    fn a_leader_whose_only_follower_lacks_a_snapshot_does_not_serve() {
        let restarted = "it is behind its leader's log; it waits for a snapshot";
        let rebooted = "it cannot prove that its disk is current; it is catching up to entry 9";
        for (why, third, serves) in
            [(restarted, State::Follower, true), (restarted, State::Down, false), (rebooted, State::Down, false)]
        {
            let sound = |address, state| Replica { state, waiting: None, has_store: true, ..recovering(address, "") };
            let behind = recovering("b", why);
            let replicas = vec![sound("a", State::Leader), behind, sound("c", third)];
            let group = Group { id: Some(0), leader: Some("a".into()), replicas, ..Group::default() };
            let (what, advice) = group_problem(&group, []).unwrap();
            assert_eq!((what.starts_with("serving"), group.serves()), (serves, serves), "{what}");
            assert_eq!(advice.starts_with("Start c"), !serves, "{advice}");
        }
    }

    #[test]
    fn a_replica_that_follows_a_leader_is_not_sent_to_accept_risk() {
        let why = "it cannot prove that its disk is current; it is catching up to entry 20";
        let advice = advice(recovering("a", why), true);
        assert!(advice.contains("other shard") && !advice.contains("accept-risk"), "{advice}");
    }

    #[test]
    fn a_moves_empty_newcomer_does_not_count_against_two_good_disks() {
        let waiting = |address, disk| recovering(address, &format!("{disk}; so it waits for an operator"));
        let replicas = vec![
            waiting("a", "its disk is empty or old"),
            Replica { has_store: true, ..waiting("b", "it cannot prove that its disk is current") },
            Replica { state: State::Candidate, waiting: None, has_store: true, ..recovering("c", "") },
            Replica { votes: false, ..waiting("d", "its disk is empty or old") },
        ];
        let advice = group_problem(&Group { id: Some(0), replicas, ..Group::default() }, []).unwrap().1;
        assert!(advice.contains("`leasehold accept-risk b --intact --yes`"), "{advice}");
    }

    #[test]
    fn an_oracle_that_later_timestamps_have_stopped_is_not_sent_to_accept_risk() {
        let why =
            "a client or node has far later timestamps, so a recovery has gone on from another disk; it issues none";
        let other = |address, state| Replica { state, waiting: None, has_store: true, ..recovering(address, "") };
        for third in [State::Down, State::Follower] {
            let stopped = Replica { has_store: true, ..recovering("a", why) };
            let replicas = vec![stopped, other("b", State::Follower), other("c", third)];
            let (what, advice) = group_problem(&Group { replicas, ..Group::default() }, []).unwrap();
            assert!(what.contains(why), "{what}");
            assert!(advice.contains("that the recovery went on from") && !advice.contains("accept-risk"), "{advice}");
        }
    }

    #[test]
    fn a_last_store_that_does_not_open_can_be_abandoned() {
        let first =
            || recovering("a", "its store is damaged: its manifest fails its checksum; it waits for a snapshot");
        assert!(advice(first(), false).contains("abandon-shard --shard"));
        assert!(advice(first(), true).contains("accept-risk"));
    }
}
