//! Those who have seen an unsafe recovery stop the disks that it gave up, even where these are a majority.

use crate::cluster::{Cluster, SHARD};
use crate::unsafe_recoveries::{RIGHT, accept_risk, await_agreement, count, recovered, return_as_a_stranger, sell};
use leasehold_proto::*;

/// Before `finalize`, and after it.
const FORMATS: [Format; 2] = [format::OLDEST, format::NEWEST];

fn in_format(format: Format, seed: u64, nodes: NodeId, shards: u32) -> Cluster {
    Cluster::unborn(seed, nodes, |tuning| tuning.newest_format = format).founded(seed, shards, 600_000)
}

/// The group goes on from its first replica's disk, and sells a seat. That node then stops, and the two lost disks come back.
pub fn bring_back_two_disks(cluster: &mut Cluster, group: GroupId, restarted: &[NodeId]) -> [NodeId; 3] {
    cluster.pass(1_000);
    let replicas @ [_, lost @ ..]: [NodeId; 3] = cluster.node(1).map().unwrap().replicas(group).try_into().unwrap();
    let machines = lost.map(|id| {
        cluster.kill(id);
        let medium = &mut *cluster.host(id).disk.medium();
        (id, std::mem::take(&mut medium.folder), std::mem::take(&mut medium.tmpfs))
    });
    lost.into_iter().for_each(|id| cluster.start(id));
    cluster.pass(2_000);
    accept_risk(cluster, lost[0], RIGHT);
    cluster.pass(3_000);
    sell(cluster, "sold 0");
    cluster.pass(1_000);
    replicas.iter().chain(restarted).for_each(|&id| cluster.kill(id));
    cluster.pass(10);
    restarted.iter().for_each(|&id| cluster.start(id));
    cluster.pass(3_500);
    for (id, folder, tmpfs) in machines {
        cluster.host(id).disk.medium().folder = folder;
        cluster.host(id).disk.medium().tmpfs = tmpfs;
        cluster.start(id);
    }
    replicas
}

/// A buyer tries through these nodes for three seconds, from the first moment.
#[track_caller]
pub fn assert_sells_nothing(cluster: &mut Cluster, via: &[NodeId]) {
    cluster.replies.clear();
    for &id in via.iter().cycle().take(3_000) {
        let commit = cluster.writing("sold 0");
        cluster.send(id, SHARD, commit);
        cluster.send(id, SHARD, Request::Get(Get { at: Timestamp::NONE, keys: vec!["sold 0".into()] }));
        cluster.step();
    }
    let is_served = |it: &&Response| matches!(it, Response::Values { .. } | Response::Decided(Verdict::Committed(_)));
    assert_eq!(cluster.replies.values().find(is_served), None, "the old disks serve");
}

/// The good node shows the other two that their disks are old, which takes an operator again.
#[track_caller]
pub fn assert_goes_on_from(cluster: &mut Cluster, good: NodeId, old: NodeId) {
    cluster.start(good);
    cluster.pass(2_000);
    accept_risk(cluster, old, RIGHT);
    assert_eq!(count(cluster, "sold"), 1);
}

#[test]
fn other_nodes_stop_two_disks_that_were_given_up_even_after_their_own_restart() {
    for (format, restarted) in FORMATS.into_iter().flat_map(|format| [(format, &[][..]), (format, &[4, 5, 6, 7, 8, 9])])
    {
        // Shard 0 is on nodes 1 to 3, and the meta group shares its nodes with another shard.
        let mut cluster = in_format(format, 1, 9, 3);
        let [good, lost @ ..] = bring_back_two_disks(&mut cluster, SHARD, restarted);
        assert_sells_nothing(&mut cluster, &lost);
        let why = lost.into_iter().find_map(|id| cluster.replica(id, SHARD)?.waiting).unwrap();
        assert!(why.contains("a recovery has gone on from another disk"), "{why}");
        assert_goes_on_from(&mut cluster, good, lost[0]);
    }
}

/// The two old disks elect a leader. Only then do the other nodes start.
fn start_the_others_late(cluster: &mut Cluster) -> [NodeId; 3] {
    let replicas = bring_back_two_disks(cluster, SHARD, &[]);
    (4..=9).for_each(|id| cluster.kill(id));
    cluster.pass(2_000);
    (4..=9).for_each(|id| cluster.start(id));
    replicas
}

#[test]
fn nodes_that_start_after_two_given_up_disks_have_elected_a_leader_stop_it() {
    for format in FORMATS {
        let mut cluster = in_format(format, 1, 9, 3);
        let [good, lost @ ..] = start_the_others_late(&mut cluster);
        // They hear that leader before each other, and so before they have applied their logs.
        cluster.cuts = (4..=9).flat_map(|from| (4..=9).map(move |to| (from, to))).collect();
        cluster.pass(1_500);
        cluster.cuts.clear();
        cluster.pass(2_000);
        assert_sells_nothing(&mut cluster, &lost);
        assert_goes_on_from(&mut cluster, good, lost[0]);
    }
}

#[test]
fn nodes_that_start_after_two_given_up_disks_stop_them_at_once() {
    let mut cluster = Cluster::with_nodes(1, 9, 3);
    let [_, lost @ ..] = start_the_others_late(&mut cluster);
    cluster.pass(50);
    assert_sells_nothing(&mut cluster, &lost);
}

/// Only the shard's log, on nodes 1 to 3, still shows that the meta group was recovered.
fn bring_back_two_meta_disks(format: Format) -> (Cluster, [NodeId; 3]) {
    let mut cluster = in_format(format, 6, 6, 1);
    cluster.tuning.dead_after_ms = 300_000;
    let replicas = bring_back_two_disks(&mut cluster, META, &[1, 2, 3]);
    assert!(replicas.iter().all(|&id| id > 3));
    cluster.issued = Issued::default();
    (cluster, replicas)
}

#[track_caller]
fn assert_issues_nothing(cluster: &mut Cluster, via: &[NodeId]) {
    cluster.replies.clear();
    for &id in via.iter().cycle().take(3_000) {
        cluster.send(id, META, Request::Timestamp);
        cluster.step();
    }
    assert_eq!(cluster.replies.values().find(|it| matches!(it, Response::Timestamp(_))), None, "the old disks serve");
}

#[test]
fn a_shards_log_stops_two_given_up_disks_of_the_meta_group_until_another_unsafe_recovery() {
    for (format, has_good_disk) in FORMATS.into_iter().flat_map(|format| [(format, true), (format, false)]) {
        let (mut cluster, [good, lost @ ..]) = bring_back_two_meta_disks(format);
        cluster.pass(3_000);
        assert_issues_nothing(&mut cluster, &lost);
        let why = lost.into_iter().find_map(|id| cluster.replica(id, META)?.waiting).unwrap();
        assert!(why.contains("gone on from another disk"), "{why}");
        if !has_good_disk {
            cluster.host(good).disk.medium().folder = Default::default();
            cluster.wipe(lost[0]);
        }
        assert_goes_on_from(&mut cluster, good, lost[0]);
        sell(&mut cluster, "sold 1");
    }
}

#[test]
fn two_given_up_disks_of_the_meta_group_issue_nothing_before_a_shard_has_told_them() {
    let (mut cluster, [_, lost @ ..]) = bring_back_two_meta_disks(format::NEWEST);
    assert_issues_nothing(&mut cluster, &lost);
}

#[test]
fn a_client_that_has_seen_the_unsafe_recovery_stops_two_disks_that_no_other_node_can() {
    for format in FORMATS {
        let mut cluster = in_format(format, 2, 3, 1);
        let [good, lost @ ..] = bring_back_two_disks(&mut cluster, META, &[]);
        assert_sells_nothing(&mut cluster, &lost);
        assert_goes_on_from(&mut cluster, good, lost[0]);
    }
}

#[test]
fn no_unsafe_recovery_begins_by_a_clock_that_the_nodes_own_contradicts() {
    let mut cluster = recovered(3, 0, 1, RIGHT);
    sell(&mut cluster, "between 0");
    cluster.pass(5_000);
    cluster.tuning.wall_clock = Some(|micros| RIGHT.unwrap_or(0) + micros);
    cluster.kill(1);
    cluster.wipe(2);
    cluster.start(3);
    cluster.pass(2_000);
    let hour = 3_600_000_000;
    for unix_micros in RIGHT.into_iter().flat_map(|right| [right - hour, right + hour]) {
        for command in
            [Command::AcceptRisk(Risk { unix_micros, ..Risk::default() }), Command::AbandonShard { unix_micros }]
        {
            let answer = cluster.call(2, SHARD, Request::Command(command.into()));
            assert!(matches!(&answer, Some(Response::Invalid(why)) if why.contains("clock")), "{answer:?}");
        }
    }
    // This one is 9 s slow, and so before the first unsafe recovery.
    accept_risk(&mut cluster, 2, RIGHT.map(|right| right - 9_000_000));
    sell(&mut cluster, "sold 0");
    return_as_a_stranger(&mut cluster, 1);
    assert_eq!(["between", "sold"].map(|it| count(&mut cluster, it)), [0, 1]);
}

#[test]
fn a_later_unsafe_recovery_that_wrong_clocks_put_first_passes_the_other() {
    for format in FORMATS {
        let mut cluster = in_format(format, 4, 6, 1);
        cluster.tuning.dead_after_ms = 300_000;
        (4..=6).for_each(|id| cluster.kill(id));
        (4..=6).for_each(|id| cluster.start(id));
        cluster.pass(1_000);
        cluster.kill(3);
        cluster.wipe(2);
        cluster.pass(2_000);
        accept_risk(&mut cluster, 2, RIGHT);
        sell(&mut cluster, "between 0");
        cluster.kill(1);
        cluster.wipe(2);
        cluster.pass(10);
        cluster.start(3);
        cluster.pass(2_000);
        accept_risk(&mut cluster, 2, None);
        sell(&mut cluster, "sold 0");
        cluster.start(1);
        await_agreement(&mut cluster, &[1, 2, 3]);
        assert_eq!(["between", "sold"].map(|it| count(&mut cluster, it)), [0, 1]);
    }
}

#[test]
fn the_later_unsafe_recovery_stands_although_both_clocks_are_wrong_and_nobody_saw_the_first() {
    let mut cluster = recovered(5, 0, 1, RIGHT);
    sell(&mut cluster, "between 0");
    [1, 2].into_iter().for_each(|id| cluster.kill(id));
    cluster.pass(10);
    cluster.issued = Issued::default();
    cluster.wipe(2);
    cluster.start(3);
    cluster.pass(3_000);
    accept_risk(&mut cluster, 2, None);
    sell(&mut cluster, "sold 0");
    cluster.start(1);
    cluster.pass(3_000);
    (1..=3).for_each(|id| _ = cluster.command(id, Command::AcceptRisk(Risk::default())));
    assert_eq!(count(&mut cluster, "sold"), 1, "the earlier repair has won");
}
