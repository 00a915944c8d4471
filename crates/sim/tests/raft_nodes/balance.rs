//! When the lead goes back to the map's first replica, which is node 1's.

use crate::cluster::{Cluster, SHARD};
use leasehold_machine::disk::Disk;
use leasehold_proto::{Command, Get, Key, Request, Response, Timestamp};

/// Node 1 has just come back, and the others lead.
fn returned(mut cluster: Cluster) -> Cluster {
    cluster.kill(1);
    cluster.pass(1_000);
    cluster.start(1);
    cluster
}

/// Writes a row every 10 ms. Returns for how many milliseconds the shard had no leader.
fn load(cluster: &mut Cluster, ms: u64) -> usize {
    let leaderless = |_: &u64| {
        if cluster.now_ms.is_multiple_of(10) {
            let write = cluster.writing(&format!("row{}", cluster.now_ms));
            cluster.send(2, SHARD, write);
        }
        cluster.step();
        cluster.leader(SHARD).is_none()
    };
    (0..ms).filter(leaderless).count()
}

#[test]
fn a_replica_that_is_few_entries_but_a_long_time_behind_is_left_to_catch_up() {
    let mut cluster = returned(Cluster::with_shards(20, 3));
    cluster.congested = Some((1, 400));
    assert_eq!(load(&mut cluster, 30_000), 0);
    assert_eq!(cluster.leader(SHARD), Some(2));

    cluster.congested = Some((1, 20));
    load(&mut cluster, 3_000);
    assert_eq!(cluster.leader(SHARD), Some(1));
}

#[test]
fn a_replica_that_falls_silent_begins_its_probation_again() {
    let mut cluster = returned(Cluster::with_shards(23, 3));
    load(&mut cluster, 1_000);
    let paused = cluster.host(1).node.take();
    load(&mut cluster, 1_000);
    cluster.host(1).node = paused;
    assert_eq!(load(&mut cluster, 1_400), 0);
    assert_eq!(cluster.leader(SHARD), Some(2));
}

#[test]
fn a_node_gives_its_groups_back_one_at_a_time() {
    let mut cluster = returned(Cluster::with_shards(21, 30));
    let led = |cluster: &Cluster| (0..30).filter(|&shard| cluster.leader(shard) == Some(1)).count();
    cluster.wait_for(2_000, |cluster| led(cluster) > 0);
    cluster.pass(50);
    assert!(led(&cluster) <= 2, "one from each of the others");
    cluster.wait_for(1_000, |cluster| led(cluster) == 10);
}

fn with_lead_lost_twice() -> Cluster {
    let mut cluster = returned(Cluster::with_shards(22, 3));
    for _ in 0..2 {
        cluster.wait_for(6_000, |cluster| cluster.leader(SHARD) == Some(1));
        let paused = cluster.host(1).node.take();
        cluster.pass(500);
        cluster.host(1).node = paused;
        cluster.wait_for(100, |cluster| cluster.leader(SHARD) == Some(2));
    }
    cluster
}

#[test]
fn a_replica_that_loses_the_lead_twice_rests() {
    let mut cluster = with_lead_lost_twice();
    cluster.pass(20_000);
    assert_eq!(cluster.leader(SHARD), Some(2));

    // A move does not wait that long.
    cluster.add_node();
    assert_eq!(cluster.command(3, Command::Drain { node: 2 }), Some(Response::Done));
    cluster.wait_for(10_000, |cluster| !cluster.node(3).map().unwrap().replicas(SHARD).contains(&2));
}

#[test]
fn its_rest_ends_once_the_leader_has_a_standing_queue_even_if_that_refuses_nobody() {
    let mut cluster = with_lead_lost_twice();
    let mut leader_after = |wait_ms: fn(u64) -> u64| {
        for ms in 0..10_000 {
            cluster.step();
            let micros = cluster.now_ms * 1_000;
            cluster.node(2).waited(micros, wait_ms(ms) * 1_000);
        }
        cluster.leader(SHARD)
    };
    assert_eq!(leader_after(|ms| if ms % 1_000 < 500 { 80 } else { 5 }), Some(2), "the queue drains");
    assert_eq!(leader_after(|_| 20), Some(1));
}

/// Or it would run on unchecked, and bring its drift into the group if a replica ever came back.
#[test]
fn a_replica_that_moves_away_leaves_no_lease_clock() {
    let mut cluster = Cluster::new(1);
    assert!(cluster.put(1, "row"));
    let id = cluster.node(3).map().unwrap().cluster;
    let has_clock = |cluster: &mut Cluster| cluster.host(3).disk.lease_clock(id, 3, SHARD).is_some_and(|it| it.ms != 0);
    cluster.wait_for(2_000, has_clock);
    cluster.add_node();
    assert_eq!(cluster.command(1, Command::Drain { node: 3 }), Some(Response::Done));
    cluster.wait_for(30_000, |cluster| cluster.replica(3, SHARD).is_none());
    cluster.pass(1_000);
    assert!(!has_clock(&mut cluster));
}

#[test]
fn a_node_that_leads_both_busy_shards_trades_one_for_a_quiet_one() {
    let mut cluster = Cluster::with_shards(24, 4);
    cluster.pass(1_000);
    let map = cluster.node(1).map().unwrap().clone();
    let busy = Vec::from_iter(map.born().filter(|&shard| cluster.leader(shard) == Some(1)));
    let key_of = |shard| (0..).map(|it| Key::from(format!("row{it}"))).find(|key| map.shard_of(key) == shard).unwrap();
    let reads = Vec::from_iter(busy.iter().map(|&it| (it, Get { at: Timestamp::NONE, keys: vec![key_of(it)] })));
    cluster.events.clear();
    for _ in 0..80_000 {
        for (shard, get) in reads.iter().chain(&reads) {
            cluster.send(cluster.leader(*shard).unwrap_or(1), *shard, Request::Get(get.clone()));
        }
        cluster.step();
        cluster.replies.clear();
        for id in 1..=3 {
            let (micros, has_both) = (cluster.now_ms * 1_000, busy.iter().all(|&it| cluster.leader(it) == Some(id)));
            cluster.node(id).waited(micros, if has_both { 80_000 } else { 0 });
        }
    }
    assert_ne!(cluster.leader(busy[0]), cluster.leader(busy[1]));
    assert_eq!(cluster.events.iter().filter(|(_, event)| event.to_string().contains(": leading in")).count(), 2);
    assert_eq!(map.groups().filter(|&group| cluster.leader(group) == Some(1)).count(), 2);
}

#[test]
fn a_new_node_gets_replicas_only_once_its_disk_has_room() {
    let mut cluster = Cluster::with_shards(25, 3);
    cluster.add_node();
    cluster.host(4).disk.medium().is_nearly_full = true;
    cluster.pass(12_000);
    assert_eq!(cluster.node(4).status().replicas, []);
    cluster.host(4).disk.medium().is_nearly_full = false;
    cluster.wait_for(15_000, |cluster| cluster.node(4).status().replicas.len() == 3);
}

#[test]
fn a_group_does_not_go_back_while_its_other_follower_is_catching_up() {
    let mut cluster = Cluster::with_shards(20, 3);
    cluster.kill(1);
    cluster.pass(1_000);
    cluster.start(1);
    cluster.wait_for(1_000, |cluster| cluster.replica(1, SHARD).is_some_and(|it| it.is_current));
    // Node 3 answers heartbeats, but gets no entries.
    for ms in 0..6_000 {
        if ms < 1_000 {
            let write = cluster.writing(&format!("row{ms}"));
            cluster.send(2, SHARD, write);
        }
        cluster.step();
        cluster.in_flight.retain(|it| it.to != 3 || !format!("{it:?}").contains("Append {"));
    }
    assert_eq!(cluster.leader(SHARD), Some(2));
    cluster.wait_for(5_000, |cluster| cluster.leader(SHARD) == Some(1));
}

#[test]
fn leaders_are_even_again_a_minute_after_a_node_has_paused_twice() {
    let leaders = |cluster: &Cluster| [0, 1, 2].map(|shard| cluster.leader(shard).unwrap());
    let [mut well, mut paused] = [returned(Cluster::with_shards(22, 3)), with_lead_lost_twice()];
    well.pass(6_000);
    assert!((1..=3).all(|id| leaders(&well).contains(&id)));
    paused.pass(60_000);
    assert_eq!(leaders(&paused), leaders(&well), "the leaders stay piled");
}

/// The third replica has stood unheard, and is back while the leader waits for node 1 to catch up and take its share.
#[test]
fn a_leader_that_has_invited_nobody_yet_stands_again_at_once_after_a_later_term() {
    let mut cluster = Cluster::with_shards(0, 3);
    cluster.kill(1);
    cluster.pass(700);
    cluster.start(1);
    cluster.pass(1_000);
    let leader = cluster.leader(SHARD).unwrap();
    let (third, term) = (5 - leader, cluster.replica(leader, SHARD).unwrap().term);

    cluster.cuts.extend([(leader, 1), (leader, third), (third, leader)]);
    let micros = cluster.now_ms * 1_000;
    [1, third].into_iter().for_each(|id| cluster.node(id).peer_closed(micros, leader));
    cluster.wait_for(250, |cluster| {
        cluster.in_flight.retain(|it| it.from != 1 || !format!("{it:?}").contains("AskVote"));
        cluster.replica(third, SHARD).unwrap().term > term
    });
    cluster.cuts = [1, leader].into_iter().flat_map(|id| [(id, third), (third, id)]).collect();

    cluster.congested = Some((1, 20));
    cluster.wait_for(3_000, |cluster| {
        let write = cluster.writing(&format!("row{}", cluster.now_ms));
        cluster.send(leader, SHARD, write);
        cluster.leader(SHARD).is_none()
    });
    assert_eq!(cluster.replica(leader, SHARD).unwrap().leader, Some(leader), "it is transferring the shard");
    cluster.congested = Some((1, 100));
    cluster.cuts.clear();
    let gap = cluster.wait_for(1_000, |cluster| cluster.leader(SHARD).is_some());
    assert!(gap < 150, "nobody led for {gap} ms");
}

/// Node 3 has missed a megabyte of one shard's log, which the throttle sends in 5 s. Returns how long it takes over that while
/// calls wait so long at the others, and whether it led any shard while it was seconds behind.
fn catching_up(wait_ms: u64) -> (u64, bool) {
    let mut cluster = Cluster::unborn(5, 3, |tuning| {
        (tuning.cached_bytes, tuning.retained_bytes, tuning.snapshot_bytes_per_sec) = (10_000, 1 << 30, 200_000)
    })
    .founded(5, 6, 600_000);
    cluster.kill(3);
    cluster.pass(1_000);
    let tag = (0..100).find(|tag| cluster.put(1, &format!("{{{tag}}}"))).expect("a tag of that shard");
    (0..1_000).for_each(|row| assert!(cluster.put(1, &format!("{{{tag}}}{row:0500}"))));
    let (missed, mut has_led) = (cluster.replica(1, SHARD).unwrap().applied, false);
    cluster.start(3);
    let took = cluster.wait_for(60_000, |cluster| {
        let now = cluster.now_ms * 1_000;
        [1, 2].into_iter().for_each(|id| cluster.node(id).waited(now, wait_ms * 1_000));
        if !cluster.now_ms.is_multiple_of(200) {
            return false;
        }
        let applied = cluster.replica(3, SHARD).map_or(0, |it| it.applied);
        has_led |= applied < missed * 3 / 4 && (0..6).any(|shard| cluster.leader(shard) == Some(3));
        applied >= missed
    });
    cluster.pass(5_000);
    assert!((0..6).any(|shard| cluster.leader(shard) == Some(3)));
    (took, has_led)
}

#[test]
fn a_node_that_returns_leads_nothing_until_it_has_caught_up_which_gives_way_to_calls() {
    let [(idle, led_early), (loaded, _)] = [0, 2].map(catching_up);
    assert!(!led_early);
    assert!((3 * idle..5 * idle).contains(&loaded), "{idle} and {loaded} ms");
}
