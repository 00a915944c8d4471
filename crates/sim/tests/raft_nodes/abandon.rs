//! An operator gives up a shard that has no store left.

use crate::cluster::{Cluster, SHARD};
use crate::missing_rows::reopen;
use leasehold_proto::*;

fn abandon_at(cluster: &mut Cluster, id: NodeId, shard: GroupId) -> Response {
    let command = Command::AbandonShard { unix_micros: 0 };
    let call = cluster.send(id, shard, Request::Command(command.into()));
    cluster.wait_for(7_000, |cluster| cluster.replies.contains_key(&call));
    cluster.replies.remove(&call).unwrap()
}

pub fn abandon(cluster: &mut Cluster, shard: GroupId) -> Response {
    let first = cluster.node(1).map().unwrap().replicas(shard)[0];
    abandon_at(cluster, first, shard)
}

#[track_caller]
fn assert_refused(response: Response, why: &str) {
    assert!(matches!(&response, Response::Invalid(said) if said.contains(why)), "{response:?}");
}

fn restart_without_store(cluster: &mut Cluster, id: NodeId, shard: GroupId) {
    cluster.kill(id);
    cluster.host(id).disk.medium().damage_store(shard);
    cluster.start(id);
}

/// After an unsafe recovery, a commit needs a new timestamp.
fn sell(cluster: &mut Cluster, key: &str) {
    cluster.wait_for(5_000, |cluster| cluster.leader(SHARD).and(cluster.leader(META)).is_some());
    let Some(Response::Timestamp(start_ts)) = cluster.call(1, META, Request::Timestamp) else { panic!() };
    let Request::Commit(commit) = cluster.writing(key) else { unreachable!() };
    let answer = cluster.call(1, SHARD, Request::Commit(Commit { start_ts, ..commit }));
    assert!(matches!(answer, Some(Response::Decided(Verdict::Committed(_)))), "{answer:?}");
}

/// Every replica has its log, and one of them leads.
pub fn with_logs_alone(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed);
    (0..20).for_each(|row| sell(&mut cluster, &format!("old/{row}")));
    (1..=3).for_each(|id| restart_without_store(&mut cluster, id, SHARD));
    cluster.pass(1_000 + 70 * seed);
    cluster
}

#[test]
fn sound_shards_serve_though_the_last_store_of_another_does_not_open() {
    let mut cluster = Cluster::with_shards(11, 2);
    cluster.pass(1_000);
    [2, 3].into_iter().for_each(|id| cluster.wipe(id));
    restart_without_store(&mut cluster, 1, 1);
    cluster.pass(3_000);
    assert_refused(abandon(&mut cluster, 1), "waits for accept-risk");
    assert_eq!(cluster.command(2, Command::AcceptRisk(Risk::default())), Some(Response::Done));
    cluster.pass(5_000);
    assert_eq!(cluster.leader(SHARD), None, "it must wait for the other's verdicts");

    assert_eq!(abandon(&mut cluster, 1), Response::Done);
    cluster.wait_for(3_000, |cluster| [SHARD, 1, META].into_iter().all(|group| cluster.leader(group).is_some()));
}

#[test]
fn a_shard_starts_empty_whichever_old_log_leads() {
    for seed in 0..12 {
        let mut cluster = with_logs_alone(seed);
        // So that the lead is not always the first replica's.
        cluster.kill(1 + seed % 3);
        cluster.pass(1_000);
        cluster.start(1 + seed % 3);
        assert_eq!(abandon(&mut cluster, SHARD), Response::Done, "seed {seed}");
        sell(&mut cluster, "new");
        reopen(&mut cluster, SHARD);
        cluster.pass(1_000);
        cluster.kill(1);
        assert!(cluster.has(2, "new") && !cluster.has(2, "old/7"));
    }
}

#[test]
fn only_a_shard_without_any_store_is_abandoned_and_only_once() {
    let mut cluster = Cluster::new(1);
    sell(&mut cluster, "seat");
    assert_refused(abandon_at(&mut cluster, 1, META), "only a shard");
    assert_refused(abandon(&mut cluster, SHARD), "n1:1 has a store");
    cluster.kill(3);
    [1, 2].into_iter().for_each(|id| restart_without_store(&mut cluster, id, SHARD));
    assert_refused(abandon(&mut cluster, SHARD), "n3:1 does not answer");
    cluster.start(3);
    assert_refused(abandon(&mut cluster, SHARD), "n3:1 has a store");
    assert!(cluster.has(3, "seat"));

    let mut cluster = with_logs_alone(2);
    assert_refused(abandon_at(&mut cluster, 2, SHARD), "first replica");
    assert_eq!(abandon(&mut cluster, SHARD), Response::Done);
    assert_refused(abandon(&mut cluster, SHARD), "n1:1 has a store");
}

#[test]
fn a_store_that_turns_up_afterwards_brings_nothing_back() {
    for id in 1..=3 {
        let mut cluster = Cluster::new(id);
        (0..200).for_each(|row| sell(&mut cluster, &format!("old/{row}")));
        cluster.kill(id);
        let folder = cluster.host(id).disk.medium().folder.clone();
        let tmpfs = cluster.host(id).disk.medium().tmpfs.clone();
        cluster.wipe(id);
        (1..=3).filter(|&other| other != id).for_each(|other| restart_without_store(&mut cluster, other, SHARD));
        cluster.pass(3_000);
        assert_eq!(abandon(&mut cluster, SHARD), Response::Done);
        sell(&mut cluster, "new");
        reopen(&mut cluster, SHARD);
        cluster.pass(1_000);

        cluster.kill(id);
        cluster.host(id).disk.medium().folder = folder;
        cluster.host(id).disk.medium().tmpfs = tmpfs;
        cluster.start(id);
        cluster.pass(3_000);
        (1..=3).filter(|&other| other != id).for_each(|other| cluster.node(other).transfer_leaders());
        cluster.wait_for(2_000, |cluster| cluster.leader(SHARD) == Some(id));
        assert!(cluster.has(id, "new") && !cluster.has(id, "old/7"));
    }
}

#[test]
fn a_crash_at_any_moment_leaves_a_shard_that_serves_or_can_be_abandoned_again() {
    for (ms, id) in (40..200).step_by(7).flat_map(|ms| [(ms, 1), (ms, 2)]) {
        let mut cluster = with_logs_alone(3);
        cluster.send(1, SHARD, Request::Command(Command::AbandonShard { unix_micros: 0 }.into()));
        cluster.pass(ms);
        cluster.kill(id);
        cluster.pass(if ms % 2 == 0 { 0 } else { 2_500 });
        cluster.start(id);
        cluster.pass(4_000);
        if cluster.leader(SHARD).is_none() {
            assert_eq!(abandon(&mut cluster, SHARD), Response::Done, "node {id} at {ms} ms");
        }
        sell(&mut cluster, "new");
        reopen(&mut cluster, SHARD);
        assert!(!cluster.has(2, "old/7"));
    }
}
