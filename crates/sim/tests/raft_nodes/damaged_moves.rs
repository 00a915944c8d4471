//! Moves of a shard whose replicas are each damaged somewhere.

use crate::cluster::{Cluster, SHARD};
use crate::last_store::{ask, await_removal, drain, has_copy, is_sound, key, key_on, reads, reads_key};
use crate::unsafe_recoveries::sell;
use leasehold_proto::*;

/// Row 1 is sound only on the node `sound`, and row 2 only on the others. A fourth node has been added.
fn growing(seed: u64, shards: u32, sound: NodeId, three_leads: bool) -> (Cluster, [Key; 2]) {
    let mut cluster = Cluster::with_shards(seed, shards);
    let keys = ["one", "two"].map(|name| key_on(&mut cluster, SHARD, name));
    let names = keys.each_ref().map(|key| std::str::from_utf8(key).unwrap());
    for row in 0..100 {
        let filler = key_on(&mut cluster, SHARD, &key(row));
        sell(&mut cluster, std::str::from_utf8(&filler).unwrap());
    }
    // The leader is the first to fail at a snapshot, and another the last.
    if three_leads {
        cluster.kill(1);
        sell(&mut cluster, names[0]);
        cluster.kill(2);
        cluster.start(1);
        cluster.wait_for(5_000, |cluster| cluster.leader(SHARD) == Some(3) && cluster.leader(META).is_some());
        cluster.start(2);
    }
    names[usize::from(three_leads)..].iter().for_each(|name| sell(&mut cluster, name));
    cluster.pass(500);
    (1..=3).for_each(|id| cluster.host(id).disk.medium().damage_row(SHARD, names[usize::from(id == sound)]));
    cluster.add_node();
    (cluster, keys)
}

fn are_readable<const N: usize>(cluster: &mut Cluster, keys: [Key; N]) -> bool {
    keys.iter().all(|key| reads_key(cluster, key.clone()))
}

fn shards_move(cluster: &mut Cluster) -> Option<Move> {
    let Some(Response::Map(Some(map))) = ask(cluster, META, Request::Map) else { panic!("there is no map") };
    map.moves.iter().copied().find(|it| it.group == SHARD)
}

#[test]
fn balancing_deletes_no_only_sound_copy_of_a_row() {
    for sound in 1..=3 {
        let (mut cluster, keys) = growing(24, 2, sound, true);
        cluster.wait_for(30_000, has_copy);
        cluster.pass(10_000);
        assert_eq!(shards_move(&mut cluster), None);
        assert!(are_readable(&mut cluster, keys), "node {sound}'s sound copy is lost");
    }
}

#[test]
fn draining_a_live_node_deletes_no_only_sound_copy_of_a_row() {
    for (sound, shards) in [(1, 1), (2, 1), (3, 1), (1, 2), (2, 2), (3, 2)] {
        let (mut cluster, keys) = growing(25, shards, sound, false);
        drain(&mut cluster);
        await_removal(&mut cluster);
        assert!(are_readable(&mut cluster, keys), "node {sound}'s sound copy is lost");
    }
}

#[test]
fn a_dead_machine_is_replaced_after_a_balancing_move_of_a_survivor() {
    for (sound, three_leads) in [(2, false), (3, false), (2, true), (3, true)] {
        let (mut cluster, keys) = growing(26, 2, sound, three_leads);
        cluster.wait_for(5_000, |cluster| cluster.replica(4, SHARD).is_some());
        assert_eq!(shards_move(&mut cluster).map(|it| it.from), Some(3));
        cluster.kill(1);
        cluster.pass(2_000);
        drain(&mut cluster);
        await_removal(&mut cluster);
        assert!(are_readable(&mut cluster, keys), "a sound copy is lost");
    }
}

#[test]
fn a_move_away_from_an_unusable_store_ends() {
    for is_too_old in [true, false] {
        let mut cluster = Cluster::with_short_logs(27, 600_000);
        (0..100).for_each(|row| sell(&mut cluster, &key(row)));
        cluster.pass(100);
        cluster.kill(1);
        let rows = if is_too_old { 500 } else { 100 };
        (100..rows).for_each(|row| sell(&mut cluster, &key(row)));
        if !is_too_old {
            cluster.host(1).disk.medium().damage_store(SHARD);
        }
        cluster.pass(2_000);
        [2, 3].into_iter().for_each(|id| cluster.host(id).disk.medium().damage_row(SHARD, &key(id as usize)));
        cluster.start(1);
        cluster.add_node();
        drain(&mut cluster);
        await_removal(&mut cluster);
        cluster.wait_for(10_000, has_copy);
        assert!(are_readable(&mut cluster, [2, 3].map(|row| key(row).into())), "a sound copy is lost");
        assert!(reads(&mut cluster, 0) && (4..rows).all(|row| cluster.has(4, &key(row))));
    }
}

/// Node `old` is too far behind to catch up, and has the only sound copy of row 2.
fn with_an_old_sound_store(old: NodeId) -> Cluster {
    let mut cluster = Cluster::with_short_logs(27, 600_000);
    (0..100).for_each(|row| sell(&mut cluster, &key(row)));
    cluster.pass(100);
    cluster.kill(old);
    (100..500).for_each(|row| sell(&mut cluster, &key(row)));
    cluster.pass(2_000);
    (1..=3).filter(|&id| id != old).for_each(|id| cluster.host(id).disk.medium().damage_row(SHARD, &key(2)));
    cluster.start(old);
    cluster
}

#[test]
fn a_row_is_read_although_its_only_sound_store_is_too_old() {
    let mut cluster = with_an_old_sound_store(1);
    let is_readable = are_readable(&mut cluster, [key(2).into()]);
    assert!(are_readable(&mut cluster, [key(3).into()]), "the shard is down");
    assert!(!cluster.host(1).disk.medium().rows(SHARD).is_empty(), "the old store is gone");
    assert!(is_readable, "the row is unavailable");
}

#[test]
fn a_move_ends_although_a_store_that_stays_is_too_old() {
    let mut cluster = with_an_old_sound_store(2);
    cluster.add_node();
    drain(&mut cluster);
    cluster.pass(150_000);
    assert_eq!(shards_move(&mut cluster), None, "the move still waits");
}

/// Node 1 has the only sound copy of a row, and is drained. Its successor's disk is wiped once the voters are these.
/// Returns whether that row can be read after the move.
fn survives_wipe(voters: &[NodeId], after_deletion: bool) -> bool {
    let (mut cluster, [only, other]) = growing(25, 1, 1, false);
    drain(&mut cluster);
    cluster.wait_for(150_000, |cluster| cluster.replica(2, SHARD).unwrap().voters == voters);
    cluster.wait_for(5_000, |cluster| cluster.host(1).disk.medium().rows(SHARD).is_empty() == after_deletion);
    cluster.wipe(4);
    await_removal(&mut cluster);
    assert!(are_readable(&mut cluster, [other]), "the shard is down");
    are_readable(&mut cluster, [only])
}

#[test]
fn a_move_keeps_the_only_sound_copy_of_a_row_if_the_newcomer_is_wiped() {
    assert!(survives_wipe(&[1, 2, 3, 4], false), "the sound copy is lost");
}

#[test]
fn the_only_sound_copy_of_a_row_outlives_a_wipe_just_after_a_move() {
    assert!(survives_wipe(&[2, 3, 4], true), "the sound copy is lost");
}

#[test]
fn a_row_that_one_damaged_replica_can_read_is_answered_within_a_calls_timeout() {
    let (mut cluster, [only, _]) = growing(25, 1, 2, false);
    let began = cluster.now_ms;
    assert!(are_readable(&mut cluster, [only]), "the sound copy is lost");
    assert!(cluster.now_ms - began < 10_000, "the row is unavailable for {} ms", cluster.now_ms - began);
}

/// The snapshot takes long to reach the damage.
#[test]
fn calls_that_reach_damage_do_not_keep_an_empty_replica_from_its_copy() {
    let mut cluster = Cluster::new(29);
    (cluster.tuning.snapshot_bytes_per_sec, cluster.tuning.retained_bytes) = (1_000, 100_000);
    for id in 1..=3 {
        cluster.kill(id);
        cluster.start(id);
    }
    (0..100).for_each(|row| sell(&mut cluster, &key(row)));
    cluster.pass(100);
    (1..=2).for_each(|id| cluster.host(id).disk.medium().damage_row(SHARD, &key(60)));
    cluster.wipe(3);
    let has_arrived = |_| !reads(&mut cluster, 60) && cluster.replica(3, SHARD).is_some_and(|it| it.applied > 0);
    assert!((0..15).any(has_arrived), "the empty replica has no copy");
}

#[test]
fn a_move_copies_no_damage_while_a_peer_is_sound_although_a_rebuild_was_once_cut_short() {
    let mut cluster = after_a_rebuild_was_cut_short(120_000);
    drain(&mut cluster);
    await_sound_copy(&mut cluster, 30_000);
}

#[test]
fn a_move_copies_no_damage_just_after_a_rebuild_was_cut_short() {
    let mut cluster = after_a_rebuild_was_cut_short(10_000);
    drain(&mut cluster);
    await_sound_copy(&mut cluster, 30_000);
}

#[test]
fn a_move_copies_no_damage_past_one_sound_replica_just_after_anothers_rebuild_was_cut_short() {
    let mut cluster = after_a_rebuild_was_cut_short(10_000);
    cluster.host(2).disk.medium().damage_row(SHARD, &key(8));
    assert_eq!(cluster.command(3, Command::Drain { node: 2 }), Some(Response::Done));
    await_sound_copy(&mut cluster, 30_000);
}

#[test]
fn a_move_copies_no_damage_if_a_rebuild_is_cut_short_during_it() {
    let mut cluster = with_damaged_leader();
    drain(&mut cluster);
    cut_rebuild_short(&mut cluster);
    await_sound_copy(&mut cluster, 30_000);
}

#[test]
fn a_move_copies_no_damage_that_stopped_a_snapshot_just_before_it() {
    let mut cluster = after_a_rebuild_was_cut_short(10_000);
    cluster.wipe(2);
    cluster.wait_for(5_000, |cluster| cluster.said("shard 0: sending node 2 a snapshot") > 0);
    drain(&mut cluster);
    await_sound_copy(&mut cluster, 70_000);
}

#[test]
fn a_move_copies_no_damage_although_the_sound_replica_was_briefly_away() {
    let mut cluster = with_damaged_leader();
    cluster.host(2).disk.medium().damage_row(SHARD, &key(7));
    cluster.kill(4);
    drain(&mut cluster);
    cluster.pass(2_000);
    cluster.start(4);
    await_sound_copy(&mut cluster, 150_000);
}

/// Nodes 1, 2 and 4 have the shard. Node 1 leads, and has yet to find that its row 7 is damaged.
fn with_damaged_leader() -> Cluster {
    let mut cluster = Cluster::new(28);
    (0..100).for_each(|row| sell(&mut cluster, &key(row)));
    cluster.add_node();
    cluster.pass(10_000);
    assert_eq!(cluster.replica(1, SHARD).unwrap().voters, [1, 2, 4]);
    cluster.host(1).disk.medium().damage_row(SHARD, &key(7));
    cluster
}

/// Its peers are away from when node 1 finds its damage.
fn cut_rebuild_short(cluster: &mut Cluster) {
    cluster.wait_for(5_000, |cluster| cluster.replica(1, SHARD).unwrap().integrity.found > 0);
    [2, 4].into_iter().for_each(|id| cluster.kill(id));
    cluster.pass(12_000);
    [2, 4].into_iter().for_each(|id| cluster.start(id));
}

fn after_a_rebuild_was_cut_short(ms: u64) -> Cluster {
    let mut cluster = with_damaged_leader();
    let Some(Response::Timestamp(at)) = ask(&mut cluster, META, Request::Timestamp) else { panic!() };
    cluster.send(
        1,
        SHARD,
        Request::Scan(Scan { at, start: key(7).into(), end: None, limit: 1, order: Order::Ascending }),
    );
    cut_rebuild_short(&mut cluster);
    cluster.pass(ms);
    cluster
}

fn await_sound_copy(cluster: &mut Cluster, limit_ms: u64) {
    cluster.wait_for(limit_ms, |cluster| {
        cluster.replica(3, SHARD).is_some_and(|it| it.applied > 0) && is_sound(cluster, 3, &key(7))
    });
}
