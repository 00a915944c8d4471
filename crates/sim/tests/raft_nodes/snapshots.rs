//! How a snapshot travels.

use crate::cluster::{Cluster, SHARD};
use crate::unsafe_recoveries::sell;
use leasehold_proto::{Command, Response, Risk};

/// Each fills a chunk, and so does its verdict with a few others.
const ROWS: usize = 600;

fn key(row: usize) -> String {
    format!("{row:0200}")
}

/// Node 3 has just been wiped, and the others' logs are too short to help it.
fn wiped(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed);
    (0..ROWS).for_each(|row| assert!(cluster.put(1, &key(row))));
    cluster.wipe(3);
    cluster.wait_for(2_000, |cluster| begun(cluster) > 0);
    cluster
}

fn begun(cluster: &Cluster) -> usize {
    cluster.said("shard 0: sending node 3 a snapshot")
}

fn has_caught_up(cluster: &mut Cluster) -> bool {
    cluster.said("shard 0: installed a snapshot") > 0
}

#[test]
fn many_chunks_travel_in_one_round_trip() {
    let round_trips = wiped(11).wait_for(5_000, has_caught_up) / 2;
    assert!(round_trips < ROWS as u64 / 10, "it took {round_trips}");
}

#[test]
fn restarts_leave_no_part_of_a_snapshot_on_the_disk() {
    let mut cluster = wiped(11);
    let stores = |cluster: &mut Cluster| {
        cluster.host(3).disk.medium().folder.stores.keys().filter(|id| id.group == SHARD).count()
    };
    for _ in 0..3 {
        cluster.wait_for(10_000, |cluster| stores(cluster) == 1);
        cluster.kill(3);
        cluster.start(3);
        assert_eq!((stores(&mut cluster), has_caught_up(&mut cluster)), (0, false));
    }
    cluster.wait_for(10_000, has_caught_up);
}

#[test]
fn a_transfer_goes_round_a_cut_link() {
    let mut cluster = wiped(12);
    cluster.pass(3);
    cluster.cuts.push((1, 3));
    cluster.wait_for(1_000, has_caught_up);
    assert_eq!(begun(&cluster), 1);
}

#[test]
fn a_transfer_goes_on_where_a_cut_stopped_it() {
    let mut cluster = wiped(12);
    cluster.pass(3);
    cluster.cuts.extend([(1, 3), (2, 3)]);
    cluster.pass(3_000);
    assert!(!has_caught_up(&mut cluster));
    cluster.cuts.clear();
    cluster.wait_for(1_000, has_caught_up);
    assert_eq!(begun(&cluster), 1);

    cluster.node(1).transfer_leaders();
    cluster.node(2).transfer_leaders();
    cluster.wait_for(1_000, |cluster| cluster.leader(SHARD) == Some(3));
    assert!((0..ROWS).all(|row| cluster.has(3, &key(row))));
}

#[test]
fn a_transfer_outlives_more_log_than_a_leader_usually_keeps() {
    let mut cluster = wiped(13);
    cluster.cuts.push((1, 3));
    (ROWS..2 * ROWS).for_each(|row| assert!(cluster.put(1, &key(row))));
    cluster.cuts.clear();
    cluster.wait_for(1_000, has_caught_up);
    cluster.wait_for(1_000, |cluster| {
        let [leader, follower] = [1, 3].map(|id| cluster.replica(id, SHARD).unwrap());
        follower.last_index == leader.last_index
    });
    assert_eq!(begun(&cluster), 1);
}

#[test]
fn a_snapshot_whose_last_answers_are_lost_is_not_sent_again() {
    let mut installed_unheard = 0;
    for cut_after in 3..12 {
        let mut cluster = wiped(14);
        cluster.pass(cut_after);
        cluster.cuts.push((3, 1));
        cluster.pass(100);
        installed_unheard += u32::from(has_caught_up(&mut cluster));
        assert!(cluster.put(1, "meanwhile"));
        cluster.cuts.clear();
        cluster.pass(1_500);
        assert_eq!((has_caught_up(&mut cluster), begun(&cluster)), (true, 1), "cut after {cut_after} ms");
    }
    assert!(installed_unheard > 0);
}

/// It fails to write its copy.
#[test]
fn a_damaged_store_is_offered_again_to_an_empty_replica_that_refused_a_later_chunk() {
    let mut cluster = Cluster::new(1);
    (0..100).for_each(|row| sell(&mut cluster, &key(row)));
    cluster.pass(100);
    cluster.host(1).disk.medium().damage_row(SHARD, &key(7));
    [2, 3].into_iter().for_each(|id| cluster.wipe(id));
    cluster.pass(2_000);
    assert_eq!(cluster.command(2, Command::AcceptRisk(Risk::default())), Some(Response::Done));
    let offers = |cluster: &Cluster| cluster.said("shard 0: sending node 2 a snapshot");
    cluster.wait_for(10_000, |cluster| offers(cluster) == 1);
    // With a store it would take the group over, and make an offer of its own.
    cluster.host(3).disk.medium().stores_stalled = true;
    let term = cluster.replica(1, SHARD).unwrap().term;
    cluster.step();
    cluster.host(2).disk.medium().damage_store(SHARD);
    cluster.wait_for(10_000, |cluster| cluster.replica(2, SHARD).is_some_and(|it| it.applied > 0));
    assert_eq!((offers(&cluster), cluster.replica(1, SHARD).unwrap().term), (2, term));
}
