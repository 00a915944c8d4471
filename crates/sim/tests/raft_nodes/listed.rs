//! The map lists every recovery, and whoever has missed one is a stranger.

use crate::cluster::{Cluster, SHARD};
use crate::given_up::{assert_goes_on_from, assert_sells_nothing, bring_back_two_disks};
use crate::unsafe_recoveries::{RIGHT, accept_risk, await_agreement, count, power_off, sell};
use leasehold_proto::*;

/// The shard is on nodes 1 to 3, and the meta group on 4 to 6.
fn apart(seed: u64) -> Cluster {
    let mut cluster = Cluster::unborn(seed, 6, |tuning| tuning.dead_after_ms = 300_000).founded(seed, 1, 600_000);
    cluster.pass(1_000);
    cluster
}

fn listed(cluster: &mut Cluster, id: NodeId, group: GroupId) -> Vec<RecoveryKind> {
    cluster.node(id).map().unwrap().recoveries.0.of(group).map(|it| it.kind).collect()
}

/// Lets time pass, while the messages to these nodes that say `what` are lost.
fn pass_without(cluster: &mut Cluster, ms: u64, to: &[NodeId], what: &str, mut act: impl FnMut(&mut Cluster)) {
    for _ in 0..ms {
        cluster.in_flight.retain(|it| !to.contains(&it.to) || !format!("{it:?}").contains(what));
        act(cluster);
        cluster.step();
    }
}

fn waiting(cluster: &Cluster, id: NodeId) -> String {
    cluster.replica(id, SHARD).and_then(|it| it.waiting).unwrap_or_default()
}

#[test]
fn a_recovered_shard_serves_only_once_the_map_lists_it() {
    let mut cluster = apart(1);
    [2, 3].into_iter().for_each(|id| cluster.wipe(id));
    cluster.pass(2_000);
    accept_risk(&mut cluster, 2, RIGHT);
    pass_without(&mut cluster, 2_000, &[4, 5, 6], "Recovered(", |_| {});
    assert_eq!((cluster.leader(SHARD), listed(&mut cluster, 4, SHARD)), (None, vec![]), "it serves unlisted");
    sell(&mut cluster, "sold 0");
    assert_eq!(listed(&mut cluster, 1, SHARD), [RecoveryKind::Unsafe]);
}

#[test]
fn two_given_up_disks_that_get_no_map_get_no_timestamp_either() {
    let mut cluster = apart(3);
    let [_, lost @ ..] = bring_back_two_disks(&mut cluster, SHARD, &[4, 5, 6]);
    cluster.replies.clear();
    cluster.issued = Issued::default();
    pass_without(&mut cluster, 2_000, &lost, "Map", |cluster| {
        cluster.in_flight.retain(|it| it.from < 4 || !format!("{it:?}").contains("Leaders"));
        let get = Request::Get(Get { at: Timestamp::NONE, keys: vec!["sold 0".into()] });
        lost.into_iter().for_each(|id| _ = cluster.send(id, SHARD, get.clone()));
    });
    assert_eq!(listed(&mut cluster, lost[0], SHARD), []);
    assert_eq!(cluster.replies.values().find(|it| matches!(it, Response::Values { .. })), None, "the old disks serve");
}

#[test]
fn a_node_gives_a_caller_that_has_missed_a_recovery_only_its_map_and_status() {
    let mut cluster = apart(4);
    [2, 3].into_iter().for_each(|id| cluster.wipe(id));
    cluster.pass(2_000);
    accept_risk(&mut cluster, 2, RIGHT);
    sell(&mut cluster, "sold 0");
    cluster.recoveries = Some(Digest::default());
    assert!(matches!(cluster.call(4, META, Request::Timestamp), Some(Response::NotLeader { .. })));
    assert_sells_nothing(&mut cluster, &[1, 2, 3]);
    assert!(matches!(cluster.call(1, META, Request::Map), Some(Response::Map(Some(_)))));
    assert!(matches!(cluster.call(1, META, Request::Status), Some(Response::Status(_))));
}

#[test]
fn nobody_can_vouch_for_two_disks_that_a_listed_recovery_gave_up() {
    let mut cluster = apart(5);
    let [good, lost @ ..] = bring_back_two_disks(&mut cluster, SHARD, &[4, 5, 6]);
    lost.into_iter().for_each(|id| power_off(&mut cluster, id));
    lost.into_iter().for_each(|id| cluster.start(id));
    cluster.pass(2_000);
    assert!(waiting(&cluster, lost[0]).contains("counts as empty or old"), "{}", waiting(&cluster, lost[0]));
    for id in lost {
        cluster.command(id, Command::AcceptRisk(Risk { intact: true, ..Risk::default() }));
    }
    assert_sells_nothing(&mut cluster, &lost);
    assert!(lost.iter().all(|&id| cluster.replica(id, SHARD).unwrap().term < LEAP), "the word was taken");
    assert_goes_on_from(&mut cluster, good, lost[0]);
}

/// A first recovery, from node 1, is cut off after `ms`. A wrong clock gives the second, from node 3, the lower term.
fn recover_twice(mut cluster: Cluster, ms: u64) -> Cluster {
    cluster.pass(500);
    cluster.kill(3);
    cluster.wipe(2);
    cluster.pass(2_000);
    accept_risk(&mut cluster, 2, RIGHT);
    cluster.pass(ms);
    [1, 2].into_iter().for_each(|id| cluster.kill(id));
    cluster.pass(10);
    cluster.issued = Issued::default();
    cluster.wipe(2);
    cluster.start(3);
    cluster.pass(3_000);
    accept_risk(&mut cluster, 2, None);
    cluster.pass(2_000);
    // Other nodes may remember the first one's term, although it was never listed.
    if waiting(&cluster, 3).contains("gone on from another disk") {
        accept_risk(&mut cluster, 3, None);
    }
    sell(&mut cluster, "sold 0");
    cluster.start(1);
    cluster.pass(3_000);
    cluster
}

#[test]
fn a_recovery_that_was_cut_off_at_any_moment_undoes_no_later_one() {
    for ms in (500..1_000).step_by(20).chain([3_000]) {
        for cluster in [Cluster::new(5), apart(5)] {
            let mut cluster = recover_twice(cluster, ms);
            assert!(cluster.leader(SHARD).and(cluster.leader(META)).is_some(), "no leader after {ms} ms");
            assert_eq!(count(&mut cluster, "sold"), 1, "after {ms} ms");
            // An operator who gives the word everywhere changes nothing while the groups serve.
            (1..=3).for_each(|id| _ = cluster.command(id, Command::AcceptRisk(Risk::default())));
            cluster.pass(2_000);
            assert!(cluster.leader(SHARD).and(cluster.leader(META)).is_some(), "the word stops it after {ms} ms");
            assert_eq!(count(&mut cluster, "sold"), 1, "after {ms} ms and the word");
        }
    }
}

/// Its peer may have heard of the recovery, and not yet of its term.
#[test]
fn the_groups_serve_if_the_node_that_began_a_recovery_dies_and_the_missing_disk_returns() {
    let mut cluster = Cluster::new(10);
    cluster.pass(500);
    cluster.kill(3);
    cluster.wipe(2);
    cluster.pass(2_000);
    accept_risk(&mut cluster, 2, RIGHT);
    pass_without(&mut cluster, 1_000, &[1, 2], "Vote", |_| {});
    cluster.kill(2);
    cluster.in_flight.clear();
    cluster.start(3);
    cluster.pass(3_000);
    assert!(cluster.leader(SHARD).and(cluster.leader(META)).is_some(), "no leader");
    assert_eq!(listed(&mut cluster, 3, SHARD), [RecoveryKind::Unsafe]);
}

/// Node 1 has led the first recovery, but the meta group never heard of that.
fn with_a_foreign_replica(seed: u64) -> Cluster {
    let mut cluster = apart(seed);
    sell(&mut cluster, "first 0");
    cluster.pass(100);
    cluster.kill(3);
    cluster.wipe(2);
    cluster.pass(2_000);
    accept_risk(&mut cluster, 2, RIGHT);
    pass_without(&mut cluster, 1_500, &[4, 5, 6], "Recovered(", |_| {});
    assert!(waiting(&cluster, 1).starts_with("after accept-risk"));
    cluster.in_flight.clear();
    cluster.kill(1);
    cluster.wipe(2);
    // Or they would remember its term.
    (4..=6).for_each(|id| cluster.kill(id));
    (3..=6).for_each(|id| cluster.start(id));
    cluster.pass(3_000);
    accept_risk(&mut cluster, 2, None);
    sell(&mut cluster, "sold 0");
    cluster.start(1);
    cluster.pass(2_000);
    assert!(waiting(&cluster, 1).contains("a recovery that never ended"), "{}", waiting(&cluster, 1));
    cluster
}

#[test]
fn a_replica_of_an_unlisted_recovery_stays_silent_through_restarts_until_it_is_emptied() {
    let mut cluster = with_a_foreign_replica(6);
    (1..=3).for_each(|id| cluster.kill(id));
    (1..=3).for_each(|id| cluster.start(id));
    assert_eq!(count(&mut cluster, "sold"), 1);
    assert_eq!(cluster.replica(1, SHARD).unwrap().leader, None);
    cluster.wipe(1);
    await_agreement(&mut cluster, &[1, 2, 3]);
    assert_eq!(count(&mut cluster, "sold"), 1);
}

#[test]
fn an_operator_can_go_on_from_an_unlisted_recovery_once_nothing_else_is_left() {
    let mut cluster = with_a_foreign_replica(7);
    [2, 3].into_iter().for_each(|id| cluster.wipe(id));
    cluster.pass(6_000);
    let intact = Command::AcceptRisk(Risk { intact: true, ..Risk::default() });
    assert!(matches!(cluster.command(1, intact), Some(Response::Invalid(_))));
    for id in [1, 2] {
        accept_risk(&mut cluster, id, None);
        cluster.pass(1_000);
    }
    await_agreement(&mut cluster, &[1, 2, 3]);
    assert_eq!(["first", "sold"].map(|it| count(&mut cluster, it)), [1, 0]);
}

/// Starts the node empty, on a new machine.
fn replace(cluster: &mut Cluster, id: NodeId) {
    power_off(cluster, id);
    cluster.wipe(id);
}

/// What the meta group lists once `lose` has taken the disks of nodes 2 and 3.
fn recover_meta(lose: impl Fn(&mut Cluster)) -> Vec<RecoveryKind> {
    let mut cluster = Cluster::new(8);
    lose(&mut cluster);
    cluster.pass(2_000);
    accept_risk(&mut cluster, 2, RIGHT);
    sell(&mut cluster, "sold 0");
    listed(&mut cluster, 1, META)
}

#[test]
fn the_cluster_is_renamed_whatever_markers_the_machines_have() {
    use RecoveryKind::*;
    assert_eq!(recover_meta(|it| [2, 3].into_iter().for_each(|id| replace(it, id))), [Renaming]);
    assert_eq!(recover_meta(|it| [2, 3].into_iter().for_each(|id| it.wipe(id))), [Renaming]);
    let one_machine_stays = |it: &mut Cluster| {
        it.kill(3);
        it.wipe(2);
    };
    assert_eq!(recover_meta(one_machine_stays), [Renaming]);
    let only_a_replacements_marker = |it: &mut Cluster| {
        [2, 3].into_iter().for_each(|id| replace(it, id));
        it.pass(2_000);
        [2, 3].into_iter().for_each(|id| it.wipe(id));
    };
    assert_eq!(recover_meta(only_a_replacements_marker), [Renaming]);
}

#[test]
fn lost_disks_elect_nobody_if_a_replacement_has_run_on_the_machine_of_one() {
    let mut cluster = Cluster::new(9);
    cluster.pass(1_000);
    [2, 3].into_iter().for_each(|id| cluster.kill(id));
    let folder = std::mem::take(&mut cluster.host(2).disk.medium().folder);
    cluster.start(2);
    cluster.pass(2_000);
    accept_risk(&mut cluster, 2, RIGHT);
    sell(&mut cluster, "sold 0");
    [1, 2].into_iter().for_each(|id| cluster.kill(id));
    cluster.pass(10);
    cluster.issued = Issued::default();
    cluster.host(2).disk.medium().folder = folder;
    [2, 3].into_iter().for_each(|id| cluster.start(id));
    assert_sells_nothing(&mut cluster, &[2, 3]);
    assert_eq!(cluster.leader(META), None);
}
