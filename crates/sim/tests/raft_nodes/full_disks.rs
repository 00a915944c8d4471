//! A follower whose disk has no room left.

use crate::cluster::{Cluster, SHARD};
use crate::last_store::reads_key;
use leasehold_proto::*;

#[test]
fn it_takes_no_entries_but_collects_its_history_and_later_catches_up() {
    let mut cluster = Cluster::with_history(1, 3, 1, 5_000);
    assert!((0..20).all(|row| cluster.put(1, &format!("row/{row}"))));
    cluster.host(3).disk.medium().filled.push(FreeSpace::Exhausted);
    cluster.pass(300);
    let last_index = |cluster: &Cluster, node| cluster.replica(node, SHARD).unwrap().last_index;
    let stopped_at = last_index(&cluster, 3);
    assert!(cluster.put(1, "late") && cluster.host(3).disk.medium().verdicts(SHARD) >= 20);

    cluster.wait_for(60_000, |cluster| cluster.host(3).disk.medium().verdicts(SHARD) == 0);
    assert_eq!(last_index(&cluster, 3), stopped_at);

    let end = last_index(&cluster, 1);
    cluster.host(3).disk.medium().filled.clear();
    cluster.wait_for(1_000, |cluster| last_index(cluster, 3) >= end);
}

/// Node 3 has 21 rows, of which the others have deleted and collected all but "kept". Only it can read `damaged`.
fn missing_deletions(retained_bytes: u64, damaged: Option<&str>) -> Cluster {
    let mut cluster = Cluster::with_history(1, 3, 1, 5_000);
    cluster.tuning.retained_bytes = retained_bytes;
    let keys = Vec::from_iter((0..20).map(|row| format!("row/{row:0200}")));
    assert!(cluster.put(1, "kept") && keys.iter().all(|key| cluster.put(1, key)));
    cluster.pass(300);
    (1..=3).for_each(|id| cluster.kill(id));
    (1..=2).for_each(|id| cluster.start(id));
    cluster.wait_for(10_000, |cluster| cluster.leader(SHARD).and(cluster.leader(META)).is_some());
    cluster.start(3);
    cluster.pass(1_000);
    delete_unseen(&mut cluster, keys, damaged);
    cluster
}

fn write(cluster: &mut Cluster, key: &str, value: Option<Value>) {
    let (oracle, leader) = (cluster.leader(META).unwrap(), cluster.leader(SHARD).unwrap());
    let Some(Response::Timestamp(start_ts)) = cluster.call(oracle, META, Request::Timestamp) else { panic!() };
    let Request::Commit(mut commit) = cluster.writing(key) else { unreachable!() };
    (commit.start_ts, commit.writes[0].value) = (start_ts, value);
    let answer = cluster.call(leader, SHARD, Request::Commit(commit));
    assert!(matches!(answer, Some(Response::Decided(Verdict::Committed(_)))), "{answer:?}");
}

fn delete_unseen(cluster: &mut Cluster, keys: Vec<String>, damaged: Option<&str>) {
    cluster.host(3).disk.medium().filled.push(FreeSpace::Exhausted);
    cluster.pass(1_000);
    keys.iter().for_each(|key| write(cluster, key, None));
    damaged.inspect(|key| (1..=2).for_each(|id| cluster.host(id).disk.medium().damage_row(SHARD, key)));
    cluster.wait_for(60_000, |cluster| (1..=2).all(|id| cluster.host(id).disk.medium().rows(SHARD).len() < 5));
}

#[test]
fn it_deletes_a_store_whose_rows_the_others_have_deleted_and_takes_a_snapshot() {
    for retained_bytes in [0, 1 << 30] {
        let mut cluster = missing_deletions(retained_bytes, None);
        cluster.wait_for(30_000, |cluster| cluster.said("shard 0: deletes its store") == 1);
        cluster.pass(1_000);
        assert_eq!(cluster.said("shard 0: sending node 3"), 0, "that would keep the leader's garbage");
        cluster.host(3).disk.medium().filled.clear();
        cluster.wait_for(20_000, |cluster| cluster.replica(3, SHARD).unwrap().is_current);
        assert_eq!(cluster.said("shard 0: installed a snapshot"), 1);
        assert_eq!(cluster.host(3).disk.medium().rows(SHARD).len(), 1);
    }
}

#[test]
fn the_files_go_while_the_disk_is_still_full_even_if_it_restarts_first() {
    for restarts in [false, true] {
        let mut cluster = missing_deletions(1 << 30, None);
        let stores = cluster.host(3).disk.medium().folder.stores.clone();
        let has_files =
            |cluster: &mut Cluster| cluster.host(3).disk.medium().folder.stores.keys().any(|it| it.group == SHARD);
        cluster.wait_for(30_000, |cluster| !has_files(cluster));
        if restarts {
            // As if the crash had come between the record and the deletion.
            cluster.kill(3);
            cluster.host(3).disk.medium().folder.stores.extend(stores.into_iter().filter(|it| it.0.group == SHARD));
            cluster.start(3);
            cluster.pass(1_000);
            assert!(has_files(&mut cluster), "only the leader can tell that they have no last copy");
            cluster.wait_for(30_000, |cluster| !has_files(cluster));
        }
        cluster.host(3).disk.medium().filled.clear();
        cluster.wait_for(20_000, |cluster| cluster.replica(3, SHARD).unwrap().is_current);
    }
}

#[test]
fn it_keeps_a_store_that_has_the_last_sound_copy_of_a_row() {
    let mut cluster = missing_deletions(1 << 30, Some("kept"));
    cluster.pass(30_000);
    assert_eq!(cluster.said("shard 0: deletes its store"), 0);
    cluster.host(3).disk.medium().filled.clear();
    assert!(reads_key(&mut cluster, "kept".into()));
}

#[test]
fn a_scrub_before_an_earlier_deletion_does_not_count_for_the_next() {
    let mut cluster = missing_deletions(1 << 30, None);
    cluster.wait_for(30_000, |cluster| cluster.said("shard 0: deletes its store") == 1);
    cluster.host(3).disk.medium().filled.clear();
    cluster.wait_for(20_000, |cluster| cluster.replica(3, SHARD).unwrap().is_current);
    let keys = Vec::from_iter((0..20).map(|row| format!("more/{row:0200}")));
    keys.iter().for_each(|key| write(&mut cluster, key, Some("sold".into())));
    cluster.pass(300);
    delete_unseen(&mut cluster, keys, Some("kept"));
    cluster.pass(30_000);
    assert_eq!(cluster.said("shard 0: deletes its store"), 1);
    cluster.host(3).disk.medium().filled.clear();
    assert!(reads_key(&mut cluster, "kept".into()));
}

#[test]
fn a_leader_on_a_low_disk_keeps_no_log_for_one_that_has_no_room_for_its_snapshot() {
    let mut cluster = Cluster::new(1);
    cluster.host(1).disk.medium().filled.push(FreeSpace::Low);
    cluster.host(3).disk.medium().filled.push(FreeSpace::Full);
    cluster.kill(3);
    let first_kept = |cluster: &mut Cluster, name| {
        cluster.pass(1_000);
        assert!((0..40).all(|row| cluster.put(1, &format!("{name}/{row:0200}"))));
        cluster.pass(1_000);
        cluster.replica(1, SHARD).unwrap().first_index
    };
    let before = first_kept(&mut cluster, "early");
    cluster.start(3);
    assert!(cluster.replica(3, SHARD).unwrap().last_index < before);
    assert!(first_kept(&mut cluster, "late") > before + 20);
}

#[test]
fn a_low_disk_keeps_the_log_for_an_absent_follower_while_that_is_little_of_what_is_free() {
    for (free_mib, snapshots) in [(9_000, 0), (900, 1)] {
        let mut cluster = Cluster::new(1);
        cluster.tuning.retained_bytes = 128 << 20;
        for id in 1..=3 {
            cluster.kill(id);
            cluster.host(id).disk.medium().filled.push(FreeSpace::Low);
            cluster.host(id).disk.medium().free_bytes = free_mib << 20;
            cluster.start(id);
        }
        cluster.pass(3_000);
        cluster.kill(3);
        cluster.pass(1_000);
        assert!((0..40).all(|row| cluster.put(1, &format!("{row:0200}"))));
        cluster.pass(1_000);
        cluster.start(3);
        cluster.pass(3_000);
        assert_eq!(cluster.said("shard 0: installed a snapshot"), snapshots, "with {free_mib} MiB free");
    }
}

#[test]
fn it_stands_in_for_a_silent_follower_a_while_before_writes_are_refused() {
    let mut cluster = Cluster::new(1);
    cluster.host(3).disk.medium().filled.push(FreeSpace::Exhausted);
    cluster.pass(500);
    cluster.kill(2);
    cluster.pass(1_500);
    assert_eq!(cluster.replica(1, SHARD).unwrap().room, FreeSpace::Ample);
    assert!(cluster.put(1, "seat"));
    cluster.wait_for(2_000, |cluster| cluster.replica(1, SHARD).unwrap().room == FreeSpace::Exhausted);
}
