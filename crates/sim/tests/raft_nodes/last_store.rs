//! One good disk is left, and its store is too damaged to give its rows.

use crate::cluster::{Cluster, SHARD};
use crate::repairs::sell;
use leasehold_proto::*;
use leasehold_sim::disk::Medium;

fn key(row: usize) -> String {
    format!("{row:0100}")
}

/// Not even its files can be copied, so the others keep only the log.
fn repaired(seed: u64) -> Cluster {
    repaired_with(seed, |disk| disk.fails_exports = true)
}

/// Node 1 has the store, with 100 rows, and the repair has ended.
fn repaired_with(seed: u64, damage: impl FnOnce(&mut Medium)) -> Cluster {
    let mut cluster = Cluster::new(seed);
    (0..100).for_each(|row| sell(&mut cluster, &key(row)));
    cluster.pass(100);
    damage(&mut cluster.host(1).disk.medium());
    [2, 3].into_iter().for_each(|id| cluster.wipe(id));
    cluster.pass(2_000);
    assert_eq!(cluster.command(2, Command::AcceptRisk(Risk::default())), Some(Response::Done));
    cluster.wait_for(10_000, |cluster| cluster.leader(SHARD).and(cluster.leader(META)).is_some());
    cluster
}

#[test]
fn a_repair_ends_and_the_shard_serves_through_restarts() {
    let mut cluster = repaired(1);
    for (round, id) in (1..).zip([1, 2, 3, 1]) {
        (100 * round..100 * (round + 1)).for_each(|row| sell(&mut cluster, &key(row)));
        cluster.kill(id);
        cluster.start(id);
    }
    cluster.pass(3_000);
    assert!((0..500).all(|row| cluster.has(1, &key(row))));
    let leader = cluster.replica(1, SHARD).unwrap();
    assert!(leader.damage.is_some() && leader.first_index > 300);
    assert_eq!(cluster.replica(2, SHARD).unwrap().first_index, leader.first_index, "its log is trimmed too");
}

#[test]
fn a_commit_that_only_the_replicas_without_a_store_have_synced_is_kept() {
    let mut cluster = repaired(2);
    sell(&mut cluster, "first");
    cluster.host(1).log_stalled = true;
    sell(&mut cluster, "seat");
    let logged = cluster.replica(1, SHARD).unwrap().last_index;
    cluster.kill(1);
    cluster.host(1).log_stalled = false;
    cluster.start(1);
    assert!(cluster.replica(1, SHARD).unwrap().last_index < logged);
    assert!(cluster.has(1, "seat"));
}

#[test]
fn the_damage_is_still_named_after_an_election() {
    let mut cluster = repaired(6);
    // The next snapshot would take long to reach it.
    cluster.host(1).disk.medium().fails_exports = false;
    [2, 3].into_iter().for_each(|id| cluster.host(id).disk.medium().stores_stalled = true);
    let term = cluster.replica(1, SHARD).unwrap().term;
    cluster.cuts.extend([(2, 1), (3, 1)]);
    cluster.pass(500);
    cluster.cuts.clear();
    cluster.wait_for(10_000, |cluster| cluster.leader(SHARD) == Some(1));
    let leader = cluster.replica(1, SHARD).unwrap();
    assert!(leader.term > term && leader.damage.is_some());
}

#[test]
fn the_others_are_rebuilt_once_the_damage_has_gone() {
    let mut cluster = repaired(3);
    sell(&mut cluster, "seat");
    cluster.host(1).disk.medium().fails_exports = false;
    cluster.wait_for(70_000, |cluster| [2, 3].iter().all(|&id| cluster.replica(id, SHARD).unwrap().applied > 0));
    cluster.pass(500);
    assert_eq!(cluster.replica(1, SHARD).unwrap().damage, None);
    cluster.kill(1);
    assert!(cluster.has(2, "seat") && cluster.has(2, &key(0)));
}

#[test]
fn a_sound_store_that_is_away_is_waited_for() {
    let mut cluster = Cluster::new(4);
    (0..100).for_each(|row| sell(&mut cluster, &key(row)));
    cluster.host(1).disk.medium().fails_exports = true;
    cluster.wipe(3);
    cluster.wait_for(2_000, |cluster| cluster.replica(3, SHARD).is_some_and(|it| it.term > 0));
    cluster.kill(2);
    cluster.pass(5_000);
    assert!(cluster.replica(1, SHARD).unwrap().damage.is_some());
    assert_eq!(cluster.replica(3, SHARD).unwrap().last_index, 0);
}

#[test]
fn the_sound_rows_of_a_damaged_last_store_are_copied_to_the_other_replicas() {
    let mut cluster = repaired_with(5, |disk| disk.damage_row(SHARD, &key(7)));
    await_copies(&mut cluster);
    sell(&mut cluster, "seat");
    cluster.kill(1);
    assert!(cluster.has(2, "seat") && (0..100).all(|row| row == 7 || cluster.has(2, &key(row))));
    assert!(!reads(&mut cluster, 7), "the damaged row has been answered for");
}

#[test]
fn a_replica_takes_no_damaged_files_in_place_of_its_own_store() {
    let mut cluster = Cluster::new(7);
    sell(&mut cluster, &key(7));
    cluster.pass(100);
    cluster.kill(2);
    (100..500).for_each(|row| sell(&mut cluster, &key(row)));
    cluster.pass(100);
    cluster.host(1).disk.medium().damage_row(SHARD, &key(7));
    let stores = |cluster: &mut Cluster| Vec::from_iter(cluster.host(2).disk.medium().folder.stores.keys().copied());
    let own = stores(&mut cluster).into_iter().find(|store| store.group == SHARD).unwrap();
    cluster.wipe(3);
    cluster.start(2);
    cluster.wait_for(10_000, |cluster| cluster.replica(3, SHARD).is_some_and(|it| it.applied > 0));
    cluster.pass(2_000);
    assert!(cluster.said("shard 0: sending node 2 its damaged files") > 0 && stores(&mut cluster).contains(&own));
    sell(&mut cluster, "seat");
}

/// With no other store, and with copies of it.
#[test]
fn calls_that_reach_damage_do_not_stop_the_shard() {
    let last = repaired_with(8, |disk| {
        disk.damage_row(SHARD, &key(7));
        disk.fails_exports = true;
    });
    let mut copied = repaired_with(9, |disk| disk.damage_row(SHARD, &key(7)));
    await_copies(&mut copied);
    for mut cluster in [last, copied] {
        cluster.pass(1_000);
        let (get, mut leaderless_ms) = (Request::Get(Get { at: Timestamp::NONE, keys: vec![key(7).into()] }), 0);
        for ms in 0..30_000 {
            match cluster.leader(SHARD) {
                Some(leader) if ms % 100 == 0 => _ = cluster.send(leader, SHARD, get.clone()),
                leader => leaderless_ms += u64::from(leader.is_none()),
            }
            cluster.step();
        }
        assert!(leaderless_ms < 1_000, "{leaderless_ms} ms");
        assert!(!cluster.replies.values().any(|reply| matches!(reply, Response::Values { .. })));
        assert!((1..=3).any(|id| cluster.replica(id, SHARD).unwrap().damage.is_some()));
        let Request::Commit(commit) = cluster.writing(&key(7)) else { unreachable!() };
        let leader = cluster.leader(SHARD).unwrap();
        let Some(Response::Timestamp(start_ts)) = cluster.call(leader, META, Request::Timestamp) else { panic!() };
        let answer = cluster.call(leader, SHARD, Request::Commit(Commit { start_ts, ..commit }));
        assert!(!matches!(answer, Some(Response::Decided(Verdict::Committed(_)))));
        sell(&mut cluster, "seat");
    }
}

#[test]
fn stores_that_are_damaged_in_different_rows_take_turns_and_stay_open() {
    let mut cluster = Cluster::new(10);
    (0..100).for_each(|row| sell(&mut cluster, &key(row)));
    cluster.pass(100);
    (1..=3).for_each(|id| cluster.host(id).disk.medium().damage_row(SHARD, &key(id as usize)));
    for row in [1, 2, 3].repeat(3) {
        assert!(reads(&mut cluster, row), "row {row} is sound on two replicas");
        cluster.pass(5_500);
    }
    let closed = cluster.said("shard 0: the replica is damaged")
        - cluster.events.iter().filter(|(_, it)| it.to_string().contains("no other")).count();
    assert!(closed <= 3, "stores were given up {closed} times");
}

/// An open bug: journal/last-store-does-not-open.md.
#[test]
#[should_panic(expected = "the sound shard is down")]
fn sound_shards_serve_though_the_last_store_of_another_does_not_open() {
    let mut cluster = Cluster::with_shards(11, 2);
    cluster.pass(1_000);
    cluster.kill(1);
    cluster.host(1).disk.medium().damage_store(1);
    [2, 3].into_iter().for_each(|id| cluster.wipe(id));
    cluster.start(1);
    cluster.pass(2_000);
    assert_eq!(cluster.command(2, Command::AcceptRisk(Risk::default())), Some(Response::Done));
    cluster.pass(15_000);
    assert!(cluster.leader(SHARD).is_some(), "the sound shard is down");
}

/// An open bug: journal/damaged-verdicts.md.
#[test]
#[should_panic(expected = "the shard is down")]
fn a_heartbeat_that_reaches_a_damaged_verdict_does_not_stop_the_shard() {
    let leaderless_ms = |number| {
        let mut cluster = repaired_with(12, |disk| {
            disk.damage_row(SHARD, std::str::from_utf8(&(9_u128 << 64 | 7).to_be_bytes()).unwrap());
            disk.fails_exports = true;
        });
        cluster.pass(1_000);
        let beat = Request::Heartbeat(Heartbeat { coordinator: 9, numbers: vec![number], ..Heartbeat::default() });
        let is_leaderless = |tenth: &u64| {
            cluster
                .leader(SHARD)
                .filter(|_| tenth.is_multiple_of(5))
                .map(|leader| cluster.send(leader, SHARD, beat.clone()));
            cluster.pass(100);
            cluster.leader(SHARD).is_none()
        };
        100 * (0..200).filter(is_leaderless).count()
    };
    assert!(leaderless_ms(8) < 1_000);
    assert!(leaderless_ms(7) < 1_000, "the shard is down");
}

/// An open bug: journal/dead-machine-of-a-damaged-shard.md.
#[test]
#[should_panic(expected = "the new node has no copy")]
fn a_dead_machine_of_a_damaged_shard_is_replaced() {
    let is_replaced = |is_dead| {
        let mut cluster = Cluster::new(13);
        (0..100).for_each(|row| sell(&mut cluster, &key(row)));
        cluster.pass(100);
        (1..=3).for_each(|id| cluster.host(id).disk.medium().damage_row(SHARD, &key(7)));
        cluster.add_node();
        if is_dead {
            cluster.kill(1);
        }
        cluster.pass(2_000);
        assert_eq!(cluster.command(3, Command::Drain { node: 1 }), Some(Response::Done));
        cluster.pass(150_000);
        cluster.replica(4, SHARD).is_some_and(|it| it.applied > 0)
    };
    assert!(is_replaced(false));
    assert!(is_replaced(true), "the new node has no copy");
}

/// Asks for a row every 100 ms for 12 s. Returns whether there was any answer about it.
fn reads(cluster: &mut Cluster, row: usize) -> bool {
    let get = Request::Get(Get { at: Timestamp::NONE, keys: vec![key(row).into()] });
    (0..120).any(|_| {
        let call = cluster.leader(SHARD).map(|leader| cluster.send(leader, SHARD, get.clone()));
        cluster.pass(100);
        matches!(call.and_then(|call| cluster.replies.remove(&call)), Some(Response::Values { .. }))
    })
}

fn await_copies(cluster: &mut Cluster) {
    cluster.wait_for(10_000, |cluster| [2, 3].iter().all(|&id| cluster.replica(id, SHARD).unwrap().applied > 0));
}
