//! What an old store has of lost rows is kept until they are mended or given up, and the rest of that store goes.

use crate::cluster::{Cluster, SHARD};
use crate::last_store::{key, reads};
use crate::lost_ranges::overwrite;
use crate::unsafe_recoveries::sell;
use leasehold_machine::rows::{Hole, Part, Space};
use leasehold_proto::*;
use leasehold_sim::disk::Rot;

const TAGGED: &str = "{show}7";

/// How many of the node's stores of the shard have that row, and how many it has.
fn copies(cluster: &mut Cluster, id: NodeId, row: &str) -> (usize, usize) {
    let medium = cluster.host(id).disk.medium();
    let count = medium.rows(SHARD).iter().filter(|(stored, _)| stored == row).count();
    (count, medium.folder.stores.keys().filter(|store| store.group == SHARD).count())
}

fn lose(cluster: &mut Cluster, ids: &[NodeId], range: Hole) {
    for &id in ids {
        cluster.host(id).disk.medium().damage_range(SHARD, Rot { range: range.clone(), spared: 0, found_at: 0 });
    }
}

fn row(key: &str) -> Hole {
    Hole::of_key(Space::Rows, key.as_bytes())
}

fn change_log() -> Hole {
    Hole { part: Part::Verdicts, start: vec![u8::MAX; 16].into(), end: vec![u8::MAX; 25].into() }
}

/// Only node 3 is down then, and no log reaches it.
fn outrun_node_3(cluster: &mut Cluster) {
    let missed = cluster.replica(3, SHARD).unwrap().last_index + 1;
    sell(cluster, &format!("{missed:04000}"));
    cluster.wait_for(2_000, |cluster| cluster.replica(3, SHARD).unwrap().checkpointed >= missed);
    cluster.kill(3);
    cluster.host(2).node.is_none().then(|| cluster.start(2));
    cluster.pass(2_000);
    (0..60).for_each(|_| overwrite(cluster, 100, Some("sold")));
    // They would keep their logs for any holes that they have.
    let doomed = cluster.replica(1, SHARD).unwrap().last_index;
    (1..=2).for_each(|id| _ = cluster.host(id).disk.medium().doomed_through.insert(SHARD, doomed));
    cluster.wait_for(2_000, |cluster| (1..=2).all(|id| cluster.replica(id, SHARD).unwrap().first_index > doomed));
}

/// Rows 1, 2 and [`TAGGED`] are lost on the other two, and nothing vouches for node 3's copies. That has yet to start.
fn stranded(seed: u64) -> Cluster {
    let mut cluster = Cluster::with_short_logs(seed, 600_000);
    (0..10).map(key).chain([TAGGED.into()]).for_each(|row| assert!(cluster.put(1, &row)));
    outrun_node_3(&mut cluster);
    for range in [row(&key(1)), row(&key(2)), row(TAGGED), change_log()] {
        lose(&mut cluster, &[1, 2], range);
    }
    cluster.pass(100);
    cluster
}

/// Node 3 follows again, and has only the damaged rows twice, in one store for each part.
fn is_cut_down(cluster: &mut Cluster) -> bool {
    let has_settled = cluster.replica(3, SHARD).is_some_and(|it| it.is_current && it.integrity.older_copy == Some(3));
    has_settled && copies(cluster, 3, &key(5)).0 == 1
}

#[track_caller]
fn assert_kept(cluster: &mut Cluster, when: &str) {
    for row in [key(1), key(2), TAGGED.into()] {
        assert!(copies(cluster, 3, &row).0 > 0, "the last copy of {row} is gone {when}");
    }
}

fn give_up(cluster: &mut Cluster, range: &Hole) {
    let give_up = Request::Command(Command::GiveUp(range.into()).into());
    cluster.wait_for(5_000, |it| {
        it.leader(SHARD).and_then(|id| it.call(id, SHARD, give_up.clone())) == Some(Response::Done)
    });
}

#[test]
fn only_the_damaged_rows_of_an_old_store_are_kept_and_each_goes_once_it_is_given_up() {
    let mut cluster = stranded(1);
    cluster.start(3);
    cluster.wait_for(5_000, is_cut_down);
    assert_kept(&mut cluster, "after the snapshot");
    assert_eq!(copies(&mut cluster, 3, &key(1)), (1, 3));
    assert!(!reads(&mut cluster, 1) && reads(&mut cluster, 5));
    assert_eq!(cluster.replica(1, SHARD).unwrap().integrity.older_copy, Some(3));

    give_up(&mut cluster, &row(&key(1)));
    cluster.wait_for(5_000, |cluster| copies(cluster, 3, &key(1)) == (0, 3));
    give_up(&mut cluster, &row(TAGGED));
    cluster.wait_for(5_000, |cluster| copies(cluster, 3, &key(2)) == (1, 2));
    give_up(&mut cluster, &row(&key(2)));
    cluster.wait_for(5_000, |cluster| copies(cluster, 3, &key(2)) == (0, 1));
}

/// A step is a round in which a store of node 3 has come or gone, or one of those that follow.
#[test]
fn older_copies_outlast_a_crash_at_every_step() {
    for step in 0.. {
        let mut cluster = stranded(step);
        cluster.host(3).disk.medium().store_lag = 1_000;
        cluster.start(3);
        let (mut steps, mut stores, mut changed_at) = (0, 1, 0);
        cluster.wait_for(5_000, |cluster| {
            let now = copies(cluster, 3, "").1;
            changed_at = if std::mem::replace(&mut stores, now) == now { changed_at } else { cluster.now_ms };
            steps += u64::from(cluster.now_ms < changed_at + 8);
            steps > step || is_cut_down(cluster)
        });
        // The second crash comes while it looks at what the first has left.
        for runs_ms in [step % 16, 0] {
            cluster.kill(3);
            cluster.start(3);
            cluster.pass(runs_ms);
        }
        cluster.wait_for(10_000, is_cut_down);
        cluster.pass(100);
        cluster.kill(3);
        cluster.start(3);
        cluster.pass(100);
        assert_kept(&mut cluster, &format!("after a crash at step {step}"));
        if steps <= step {
            return assert!(step > 20, "there were only {step} steps");
        }
    }
}

#[test]
fn a_replica_that_keeps_older_copies_keeps_those_of_a_second_absence_too() {
    for is_whole in [false, true] {
        let mut cluster = stranded(2);
        // Without that one's refusal, the first store is not cut down.
        is_whole.then(|| cluster.kill(2));
        cluster.start(3);
        cluster.wait_for(10_000, |cluster| cluster.replica(3, SHARD).unwrap().is_current);
        sell(&mut cluster, &key(50));
        outrun_node_3(&mut cluster);
        lose(&mut cluster, &[1, 2], row(&key(50)));
        cluster.pass(100);
        cluster.start(3);
        cluster.wait_for(10_000, is_cut_down);
        assert_kept(&mut cluster, "after the second snapshot");
        assert!(copies(&mut cluster, 3, &key(50)).0 > 0, "the last copy of the second absence is gone");
    }
}

#[test]
fn an_old_store_stays_whole_while_an_absent_replica_may_have_the_change_log_that_vouches_for_it() {
    let mut cluster = Cluster::with_short_logs(3, 600_000);
    (0..10).for_each(|row| assert!(cluster.put(1, &key(row))));
    outrun_node_3(&mut cluster);
    lose(&mut cluster, &[1, 2], row(&key(1)));
    cluster.pass(100);
    cluster.start(3);
    // Node 2 refuses its log, and then fails.
    let is_loan = |it: &leasehold_node::PeerMessage| it.from == 2 && format!("{it:?}").contains("Loan");
    cluster.wait_for(2_000, |cluster| cluster.in_flight.iter().any(is_loan));
    cluster.kill(2);
    lose(&mut cluster, &[1], change_log());
    cluster.pass(10_000);
    assert!(cluster.replica(3, SHARD).unwrap().is_current && !reads(&mut cluster, 1));
    cluster.start(2);
    cluster.pass(2_000);
    assert!(reads(&mut cluster, 1), "the old store was cut down too soon");
    assert_eq!(copies(&mut cluster, 3, &key(1)), (1, 1));
}

#[test]
fn a_drained_node_that_has_lost_its_vote_catches_up_and_gives_a_row_that_nothing_else_vouches_for() {
    let mut cluster = Cluster::new(29);
    cluster.add_node();
    cluster.pass(10_000);
    sell(&mut cluster, "seat");
    cluster.pass(10);
    cluster.kill(2);
    [row("seat"), change_log()].into_iter().for_each(|range| lose(&mut cluster, &[1, 3, 4], range));
    assert_eq!(cluster.command(3, Command::Drain { node: 2 }), Some(Response::Done));
    cluster.pass(cluster.tuning.dead_after_ms + 5_000);
    cluster.start(2);
    assert_eq!(copies(&mut cluster, 2, "seat").0, 0);
    assert!(!cluster.replica(1, SHARD).unwrap().voters.contains(&2));
    cluster.wait_for(10_000, |cluster| cluster.replica(2, SHARD).is_none());
    assert!(cluster.has(1, "seat"));
}

#[test]
fn a_drained_node_keeps_the_last_copy_of_a_version_that_has_been_overwritten() {
    let mut cluster = Cluster::new(29);
    cluster.add_node();
    cluster.pass(10_000);
    sell(&mut cluster, &key(1));
    cluster.pass(100);
    // It runs on, so it knows that all its entries have committed.
    cluster.cuts = Vec::from_iter([1, 3, 4].into_iter().flat_map(|id| [(id, 2), (2, id)]));
    cluster.pass(2_000);
    overwrite(&mut cluster, 1, Some("resold"));
    lose(&mut cluster, &[1, 3, 4], row(&key(1)));
    assert_eq!(cluster.command(3, Command::Drain { node: 2 }), Some(Response::Done));
    cluster.pass(cluster.tuning.dead_after_ms + 5_000);
    let doomed = cluster.replica(1, SHARD).unwrap().last_index;
    [1, 3, 4].into_iter().for_each(|id| _ = cluster.host(id).disk.medium().doomed_through.insert(SHARD, doomed));
    cluster.pass(1_000);
    cluster.cuts.clear();
    cluster.pass(5_000);
    let stored = cluster.host(2).disk.medium().rows(SHARD);
    let is_earlier = |(row, value): &(Key, Value)| *row == key(1) && !value.ends_with(b"resold");
    assert!(stored.iter().any(is_earlier), "the move has deleted the last copy");
}

#[test]
fn moves_that_wait_for_a_drained_nodes_last_copies_hold_up_no_other_shard() {
    let mut cluster = Cluster::with_shards(4, 4);
    cluster.wait_for(2_000, |cluster| (0..4).all(|shard| cluster.leader(shard).is_some()));
    for (id, shard) in [1, 3].into_iter().flat_map(|id| [(id, 0), (id, 1)]) {
        cluster.host(id).disk.medium().damage_row(shard, "seat");
    }
    cluster.kill(2);
    cluster.pass(cluster.tuning.dead_after_ms + 2_000);
    cluster.add_node();
    assert_eq!(cluster.command(1, Command::Drain { node: 2 }), Some(Response::Done));
    let left = |cluster: &mut Cluster| {
        let map = cluster.node(1).map().unwrap();
        Vec::from_iter(map.groups().filter(|&group| map.replicas(group).contains(&2)))
    };
    cluster.wait_for(30_000, |cluster| left(cluster) == [0, 1]);
    cluster.pass(5_000);
    let led = cluster.replica(cluster.leader(SHARD).unwrap(), SHARD).unwrap();
    assert_eq!(led.voters, [1, 3, 4]);
    assert!(led.damage.as_ref().unwrap().contains("node 2 may have a copy"), "{led:?}");
}
