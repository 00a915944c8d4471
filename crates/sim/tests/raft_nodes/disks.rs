//! A shard with a working majority serves, whatever its disks have been through.

use crate::cluster::{Cluster, SHARD, budget_for_followers};
use leasehold_node::Tuning;
use leasehold_proto::{Command, FreeSpace, META, NodeId, Request, Response};

/// Node 1 leads.
fn tuned(seed: u64, change: impl FnOnce(&mut Tuning)) -> Cluster {
    let mut cluster = Cluster::new(seed);
    change(&mut cluster.tuning);
    (1..=3).for_each(|id| cluster.kill(id));
    (1..=3).for_each(|id| cluster.start(id));
    cluster.wait_for(2_000, |cluster| cluster.leader(SHARD) == Some(1));
    cluster
}

fn agree(cluster: &mut Cluster, nodes: &[NodeId]) -> bool {
    let applied = |&id: &NodeId| cluster.replica(id, SHARD).unwrap().applied;
    let last = |leader| cluster.replica(leader, SHARD).unwrap().last_index;
    cluster.leader(SHARD).is_some_and(|leader| nodes.iter().map(applied).all(|applied| applied == last(leader)))
}

/// Node 1 logs far more than a follower takes into memory, and hears nothing of it.
fn with_long_tail(followers_hear: bool) -> Cluster {
    let mut cluster = tuned(1, |tuning| tuning.budget_bytes = budget_for_followers(10_000));
    assert!(cluster.put(1, "seat"));
    cluster.cuts.extend([(2, 1), (3, 1)].into_iter().chain([(1, 2), (1, 3)].into_iter().filter(|_| !followers_hear)));
    for row in 0..30 {
        let write = cluster.writing(&format!("{row:01000}"));
        cluster.send(1, SHARD, write);
        cluster.step();
    }
    cluster
}

#[test]
fn a_long_tail_that_is_not_committed_leaves_room_for_the_entry_that_commits_it() {
    let mut cluster = with_long_tail(true);
    cluster.kill(1);
    cluster.wait_for(2_000, |cluster| agree(cluster, &[2, 3]));
    assert!(cluster.has(2, "seat") && cluster.put(2, "order"));
}

#[test]
fn a_long_tail_that_is_not_committed_leaves_room_for_the_entry_that_replaces_it() {
    let mut cluster = with_long_tail(false);
    cluster.wait_for(2_000, |cluster| cluster.leader(SHARD).is_some_and(|leader| leader != 1));
    cluster.cuts.clear();
    cluster.wait_for(2_000, |cluster| agree(cluster, &[1, 2, 3]));
}

#[test]
fn a_follower_whose_log_has_stalled_takes_a_bounded_amount() {
    let mut cluster = tuned(2, |tuning| tuning.budget_bytes = budget_for_followers(10_000));
    cluster.host(3).log_stalled = true;
    let before = cluster.replica(3, SHARD).unwrap().last_index;
    (0..100).for_each(|row| assert!(cluster.put(1, &format!("{row:01000}"))));
    assert!(cluster.replica(3, SHARD).unwrap().last_index < before + 20);
}

/// All shards together get the same number of commits.
#[test]
fn a_node_whose_disk_hangs_keeps_no_more_log_in_memory_for_having_more_shards() {
    let [one, six] = [1, 6].map(|shards| {
        let mut cluster = Cluster::unborn(1, 3, |tuning| tuning.budget_bytes = budget_for_followers(20_000))
            .founded(1, shards, 600_000);
        cluster.pass(1_000);
        let logged =
            |cluster: &Cluster, id| (0..shards).map(|it| cluster.replica(id, it).unwrap().last_index).sum::<u64>();
        cluster.host(3).log_stalled = true;
        cluster.pass(1_000);
        let before = logged(&cluster, 3);
        for row in 0..1_200 {
            let key = format!("row/{row}");
            let (shard, Request::Commit(mut commit)) =
                (cluster.node(1).map().unwrap().shard_of(key.as_bytes()), cluster.writing(&key))
            else {
                unreachable!()
            };
            commit.txn.primary = shard;
            cluster.send(1, shard, Request::Commit(commit));
            cluster.step();
        }
        assert!(logged(&cluster, 1) > before + 500, "{} {before}", logged(&cluster, 1));
        let taken = logged(&cluster, 3) - before;
        cluster.host(3).log_stalled = false;
        cluster.wait_for(5_000, |cluster| logged(cluster, 3) == logged(cluster, 1));
        taken
    });
    assert!((50..200).contains(&one), "{one}");
    assert!(six < 2 * one, "its memory grows with its shards: {six} entries for {one}");
}

#[test]
fn a_follower_whose_store_has_used_up_the_budget_stops_applying_until_it_has_flushed() {
    let mut cluster = tuned(2, |tuning| tuning.budget_bytes = budget_for_followers(20_000));
    cluster.host(3).disk.medium().unflushed_bytes = 6_000;
    cluster.pass(100);
    let before = cluster.replica(3, SHARD).unwrap();
    (0..100).for_each(|row| assert!(cluster.put(1, &format!("{row:01000}"))));
    let after = cluster.replica(3, SHARD).unwrap();
    assert!(after.applied == before.applied && (1..20).contains(&(after.last_index - before.last_index)), "{after:?}");
    cluster.host(3).disk.medium().unflushed_bytes = 0;
    cluster.wait_for(2_000, |cluster| agree(cluster, &[1, 2, 3]));
}

#[test]
fn a_follower_is_not_handed_the_lead_while_its_backlog_would_make_it_refuse_work() {
    let successor = |backlogged: Option<NodeId>| {
        let mut cluster = tuned(4, |_| ());
        for mib in [40, 36, 40, 36, 40, 36] {
            backlogged.into_iter().for_each(|id| cluster.host(id).disk.medium().unflushed_bytes = mib << 20);
            cluster.pass(500);
        }
        assert_eq!(cluster.leader(SHARD), Some(1));
        cluster.node(1).transfer_leaders();
        cluster.wait_for(1_000, |cluster| cluster.leader(SHARD).is_some_and(|leader| leader != 1));
        cluster.leader(SHARD)
    };
    let usual = successor(None);
    assert_ne!(successor(usual), usual);
}

#[test]
fn a_low_disk_keeps_the_log_of_a_dead_peer_during_a_slow_scrub_only_while_it_has_room() {
    let kept = |is_slow, free_bytes| {
        let mut cluster = Cluster::new(1);
        cluster.kill(3);
        cluster.pass(1_000);
        let leader = cluster.leader(SHARD).unwrap();
        cluster.host(leader).disk.medium().filled.push(FreeSpace::Low);
        cluster.host(leader).disk.medium().free_bytes = free_bytes;
        cluster.host(leader).disk.medium().scrubs_stalled = is_slow;
        assert!((0..1_000).all(|row| cluster.put(leader, &format!("row/{row}"))));
        cluster.replica(leader, SHARD).map(|it| it.last_index - it.first_index).unwrap()
    };
    let [quick, slow, with_room] = [kept(false, 1 << 30), kept(true, 200_000), kept(true, 1 << 30)];
    assert!(quick < 300 && with_room >= 1_000, "{quick} {with_room}");
    assert!(slow < 300, "the log grows, to {slow} entries");
}

/// The follower gains an entry in each round that has no commit, so it passes through every distance from the log's end.
/// Its disk is slow, so most rounds have no answer at which Raft would send the rest by itself.
#[test]
fn a_follower_catches_up_while_entries_are_proposed_that_each_fill_a_message() {
    let mut cluster = tuned(2, |tuning| (tuning.cached_bytes, tuning.checkpoint_bytes) = (64 << 20, 1 << 30));
    for gap in 2..6 {
        for round in 0..150 {
            cluster.cuts = Vec::from_iter((round < 10).then_some((1, 3)));
            cluster.host(3).log_stalled = round % 7 != 2;
            if round % gap == 0 {
                let Request::Commit(mut commit) = cluster.writing(&format!("{gap}/{round}")) else { unreachable!() };
                commit.writes[0].value = Some(vec![0; 600 << 10].into());
                cluster.send(1, SHARD, Request::Commit(commit));
            }
            cluster.step();
        }
        cluster.wait_for(2_000, |cluster| agree(cluster, &[1, 2, 3]));
    }
}

#[test]
fn a_follower_gets_a_snapshot_for_an_old_entry_that_is_damaged() {
    for checkpoint_bytes in [4_000, 1 << 30] {
        let mut cluster =
            tuned(3, |tuning| (tuning.checkpoint_bytes, tuning.retained_bytes) = (checkpoint_bytes, 1 << 30));
        cluster.kill(3);
        assert!(cluster.put(1, "old"));
        let old = cluster.replica(1, SHARD).unwrap().last_index;
        (0..100).for_each(|row| assert!(cluster.put(1, &format!("{row:0100}"))));
        assert_eq!(cluster.replica(1, SHARD).unwrap().checkpointed > old, checkpoint_bytes == 4_000);
        cluster.host(1).disk.medium().folder.log.damaged = Some((SHARD, old));
        cluster.kill(2);
        cluster.start(3);
        cluster.wait_for(3_000, |cluster| agree(cluster, &[1, 3]));
        assert!(cluster.has(1, "old") && cluster.put(1, "new"));
    }
}

#[test]
fn a_leader_whose_store_shows_its_writes_but_cannot_flush_them_gives_way() {
    let mut cluster = tuned(4, |_| ());
    // Node 2 is next in line, and no better.
    [1, 2].into_iter().for_each(|id| cluster.host(id).disk.medium().unflushed_bytes = 64 << 20);
    cluster.wait_for(4_000, |cluster| cluster.leader(SHARD) == Some(3));
    assert!(cluster.put(3, "seat"));
}

#[test]
fn a_leader_whose_store_flushes_slowly_stays() {
    let mut cluster = tuned(4, |_| ());
    let term = cluster.replica(1, SHARD).unwrap().term;
    for mib in [64, 48, 64, 48, 64, 48] {
        cluster.host(1).disk.medium().unflushed_bytes = mib << 20;
        cluster.pass(900);
    }
    assert_eq!(cluster.replica(1, SHARD).unwrap().term, term);
}

#[test]
fn a_follower_is_current_only_while_it_has_what_its_leader_has_lately_committed() {
    let mut cluster = tuned(6, |tuning| (tuning.retained_bytes, tuning.snapshot_bytes_per_sec) = (1 << 30, 50_000));
    let is_current = |cluster: &mut Cluster| cluster.replica(3, SHARD).unwrap().is_current;
    cluster.kill(3);
    (0..200).for_each(|row| assert!(cluster.put(1, &format!("{row:01000}"))));
    cluster.start(3);
    assert!(cluster.wait_for(60_000, is_current) > 1_000);
    assert!(agree(&mut cluster, &[1, 3]));
    for row in 0..2_000 {
        assert!(cluster.put(1, &row.to_string()) && is_current(&mut cluster));
    }
    cluster.cuts.extend([(1, 3), (2, 3)]);
    cluster.wait_for(3_100, |cluster| !is_current(cluster));
}

#[test]
fn a_shard_serves_though_no_replica_can_give_a_whole_snapshot() {
    let mut cluster = tuned(7, |_| ());
    (0..100).for_each(|row| assert!(cluster.put(1, &format!("{row:0100}"))));
    [1, 2].into_iter().for_each(|id| cluster.host(id).disk.medium().damage_row(SHARD, "unread"));
    cluster.wipe(3);
    let mut leaderless_ms = 0;
    for _ in 0..130_000 {
        cluster.step();
        leaderless_ms += u64::from(cluster.leader(SHARD).is_none());
    }
    assert!(leaderless_ms < 3_000, "{leaderless_ms} ms");
    assert!(cluster.events.iter().any(|(_, event)| event.to_string().contains("cannot be read on any replica")));
    cluster.wait_for(10_000, |cluster| agree(cluster, &[1, 2, 3]));
    cluster.pass(500);
    assert!(cluster.replica(cluster.leader(SHARD).unwrap(), SHARD).unwrap().damage.is_some());
}

/// It leads 30 shards, and so sends every snapshot.
fn led_by_node_1(seed: u64) -> Cluster {
    let mut cluster = Cluster::with_shards(seed, 30);
    cluster.pass(2_000);
    cluster.node(2).transfer_leaders();
    cluster.node(3).transfer_leaders();
    cluster.wait_for(2_000, |cluster| (0..30).all(|shard| cluster.leader(shard) == Some(1)));
    cluster
}

#[track_caller]
fn await_stores(cluster: &mut Cluster, id: NodeId) {
    let has_store = |cluster: &Cluster, shard| cluster.replica(id, shard).is_some_and(|replica| replica.applied > 0);
    cluster.wait_for(20_000, |cluster| (0..30).all(|shard| has_store(cluster, shard)));
}

#[test]
fn a_receiver_whose_disk_hangs_holds_up_no_snapshot_for_another_node() {
    let mut cluster = led_by_node_1(8);
    cluster.add_node();
    cluster.host(4).disk.medium().stores_stalled = true;
    cluster.pass(3_000);
    let sending =
        |cluster: &Cluster| cluster.events.iter().filter(|(_, it)| it.to_string().contains("sending node 4")).count();
    assert!(sending(&cluster) > 0);
    cluster.wipe(3);
    await_stores(&mut cluster, 3);
}

#[test]
fn two_receivers_whose_disks_hang_hold_up_no_snapshot_for_a_third() {
    let mut cluster = led_by_node_1(9);
    for id in [4, 5] {
        cluster.add_node();
        cluster.host(id).disk.medium().stores_stalled = true;
    }
    cluster.pass(3_000);
    for sending in ["sending node 4", "sending node 5"] {
        assert!(cluster.events.iter().any(|(id, it)| *id == 1 && it.to_string().contains(sending)));
    }
    cluster.wipe(3);
    await_stores(&mut cluster, 3);
}

#[test]
fn a_new_node_whose_disk_hangs_at_any_step_of_a_move_can_be_drained() {
    for (as_voter, hangs_after) in (0..300).step_by(20).flat_map(|ms| [(false, ms), (true, ms)]) {
        let mut cluster = Cluster::with_shards(10, 3);
        cluster.add_node();
        let votes = |cluster: &Cluster, shard| cluster.replica(4, shard).is_some_and(|it| it.voters.contains(&4));
        cluster.wait_for(10_000, |cluster| !as_voter || (0..3).any(|shard| votes(cluster, shard)));
        cluster.pass(hangs_after);
        cluster.host(4).log_stalled = true;
        cluster.host(4).disk.medium().stores_stalled = true;
        cluster.pass(3_000);
        assert_eq!(cluster.command(3, Command::Drain { node: 4 }), Some(Response::Done));
        cluster.wait_for(20_000, |cluster| {
            let map = cluster.node(3).map().unwrap();
            map.groups().all(|group| !map.replicas(group).contains(&4))
        });
        cluster.kill(4);
        cluster.kill(1);
        cluster.wait_for(2_000, |cluster| [0, 1, 2, META].into_iter().all(|group| cluster.leader(group).is_some()));
    }
}

/// Only the leader's heartbeats get through. The `stalled` disks are well again after 0.3 s of that.
fn congested_failover_ms(stalled: &[NodeId]) -> u64 {
    let mut cluster = tuned(0, |_| ());
    cluster.pass(2_000);
    stalled.iter().for_each(|&id| cluster.host(id).log_stalled = true);
    assert_eq!(cluster.put(1, "first"), stalled.len() < 2);
    cluster.pass(if stalled.len() < 2 { 100 } else { 0 });
    let (began, write) = (cluster.now_ms, cluster.writing("second"));
    cluster.send(1, SHARD, write);
    cluster.wait_for(5_000, |cluster| {
        stalled.iter().for_each(|&id| cluster.host(id).log_stalled = cluster.now_ms < began + 300);
        cluster.in_flight.retain(|it| it.from != 1 || format!("{it:?}").contains("Heartbeat("));
        cluster.leader(SHARD).is_some_and(|leader| leader != 1)
    })
}

#[test]
fn a_congested_leader_is_replaced_although_a_followers_disk_has_just_stalled() {
    for took in [&[][..], &[2], &[3]].map(congested_failover_ms) {
        assert!(took <= 700, "the congested leader stays for {took} ms");
    }
}

#[test]
fn a_congested_leader_is_replaced_although_both_followers_disks_have_just_stalled() {
    let took = congested_failover_ms(&[2, 3]);
    assert!(took <= 1_000, "the congested leader stays for {took} ms");
}

/// The longest that the shard has no leader when node 1 is back, and is handed its share. If it `is_congested`, the entries
/// that it sends wait for longer than the test.
fn gap_of_a_handover_ms(is_congested: bool) -> u64 {
    let mut cluster = Cluster::with_shards(0, 3);
    cluster.kill(1);
    cluster.pass(1_000);
    cluster.start(1);
    let (mut gap, mut longest) = (0, 0);
    for _ in 0..5_000 {
        cluster.step();
        cluster.in_flight.retain(|it| !is_congested || it.from != 1 || !format!("{it:?}").contains("Append {"));
        gap = if (0..3).all(|shard| cluster.leader(shard).is_some()) { 0 } else { gap + 1 };
        longest = gap.max(longest);
    }
    longest
}

#[test]
fn a_congested_node_that_is_handed_a_shard_is_replaced_on_time() {
    assert!((1..=300).contains(&gap_of_a_handover_ms(false)));
    let gap = gap_of_a_handover_ms(true);
    assert!(gap <= 300, "a shard had a majority but no leader for {gap} ms");
}

/// It misses several times the least log that is kept, and the leader changes before it is back.
#[test]
fn a_replica_that_was_away_gets_the_log_unless_that_dwarfs_the_store_or_fills_the_disk() {
    for (rows, free_bytes, snapshots) in [(100, u64::MAX, 0), (1, u64::MAX, 1), (100, 50_000, 1)] {
        let mut cluster = Cluster::new(1);
        (1..=3).for_each(|id| cluster.host(id).disk.medium().free_bytes = free_bytes);
        (0..rows).for_each(|row| assert!(cluster.put(1, &format!("{row:0500}"))));
        cluster.pass(1_000);
        cluster.kill(3);
        cluster.pass(1_000);
        (0..300).for_each(|row| assert!(cluster.put(1, &row.to_string())));
        cluster.node(1).transfer_leaders();
        cluster.wait_for(1_000, |cluster| cluster.leader(SHARD) == Some(2));
        (1..=3).for_each(|id| cluster.host(id).disk.medium().free_bytes = u64::MAX);
        cluster.start(3);
        cluster.wait_for(10_000, |cluster| agree(cluster, &[2, 3]));
        assert_eq!(cluster.said("shard 0: installed a snapshot"), snapshots, "{rows} rows, {free_bytes} free");
    }
}

/// A restart reads all of that log, and each entry takes memory.
#[test]
fn a_nodes_shards_share_the_bytes_and_the_entries_that_it_keeps_for_an_absent_peer() {
    for (shards, entries, is_kept) in [(1, 600, true), (1, 150, false), (8, u64::MAX, false)] {
        let mut cluster = Cluster::with_shards(1, shards);
        (cluster.tuning.log_for_store, cluster.tuning.retained_entries) = (1_000, entries);
        (1..=3).for_each(|id| cluster.kill(id));
        (1..=2).for_each(|id| cluster.start(id));
        cluster.wait_for(2_000, |cluster| cluster.leader(SHARD) == Some(1));
        let (map, left_at) = (cluster.node(1).map().unwrap().clone(), cluster.replica(1, SHARD).unwrap().last_index);
        let keys = (0..).map(|row| row.to_string()).filter(|key| map.shard_of(key.as_bytes()) == SHARD);
        keys.take(300).for_each(|key| assert!(cluster.put(1, &key)));
        let has_all = [1, 2].map(|id| cluster.replica(id, SHARD).unwrap().first_index <= left_at + 1);
        assert_eq!(has_all, [is_kept; 2], "{shards} shards, {entries} entries");
    }
}
