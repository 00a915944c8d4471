//! A shard splits in place, whatever happens to its nodes meanwhile.

mod damage;
mod full_disks;
mod unsafe_recoveries;

use crate::cluster::{Cluster, SHARD};
use leasehold_proto::*;
use std::collections::BTreeSet;

const CHILD: GroupId = 1;
const ROWS: usize = 24;

fn rows() -> impl Iterator<Item = Key> {
    (0..ROWS).map(|row| Key::from(format!("row{row:02}")))
}

fn loaded(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed);
    rows().for_each(|key| assert!(cluster.put(1, std::str::from_utf8(&key).unwrap())));
    cluster.pass(1_200);
    cluster
}

fn map(cluster: &mut Cluster, id: NodeId) -> ClusterMap {
    cluster.node(id).map().unwrap().clone()
}

fn ask(cluster: &mut Cluster, cut: Cut) -> Response {
    let call = cluster.send(1, META, Request::Command(Box::new(Command::Split(cut))));
    cluster.wait_for(2_000, |cluster| cluster.replies.contains_key(&call));
    cluster.replies.remove(&call).unwrap()
}

fn plan(cluster: &mut Cluster, shards: u32) {
    assert_eq!(ask(cluster, Cut::To(shards)), Response::Done);
}

#[track_caller]
fn await_end(cluster: &mut Cluster, id: NodeId, layout: Layout) {
    cluster.wait_for(15_000, |cluster| map(cluster, id).layout == layout);
    cluster.layout = layout;
}

fn scan_all() -> Request {
    Request::Scan(Scan { at: Timestamp::NONE, start: Key::new(), end: None, limit: 1_000, order: Order::Ascending })
}

/// Each row is read through the node `id`, from the shard that owns it and from no other.
#[track_caller]
fn assert_whole(cluster: &mut Cluster, id: NodeId) {
    let map = map(cluster, id);
    for shard in 0..cluster.layout {
        let found = (0..2_000).find_map(|_| match cluster.call(id, shard, scan_all()) {
            Some(Response::Rows { rows, resume: None, .. }) => Some(rows),
            _ => None,
        });
        let found = found.unwrap_or_else(|| panic!("shard {shard} does not serve: {:#?}", cluster.events));
        let own = rows().filter(|key| map.owner(key, cluster.layout) == shard);
        assert_eq!(found, Vec::from_iter(own.map(|key| (key.clone(), key))), "shard {shard}");
    }
}

fn stored(cluster: &mut Cluster, id: NodeId, shard: GroupId) -> Vec<Key> {
    cluster.host(id).disk.medium().rows(shard).into_iter().map(|(key, _)| key).collect()
}

/// Every replica of both shards has its own rows, and only those.
#[track_caller]
fn await_copies(cluster: &mut Cluster) {
    cluster.wait_for(15_000, |cluster| {
        let map = map(cluster, 1);
        map.moves.is_empty()
            && map.born().all(|shard| {
                let own = Vec::from_iter(rows().filter(|key| map.shard_of(key) == shard));
                map.replicas(shard).iter().all(|&id| stored(cluster, id, shard) == own)
            })
    });
}

/// Until the first replica of the child exists.
fn await_birth(cluster: &mut Cluster) {
    cluster.wait_for(5_000, |cluster| (1..=3).any(|id| cluster.replica(id, CHILD).is_some()));
}

#[test]
fn a_split_divides_the_rows_without_a_copy_or_an_election() {
    let mut cluster = loaded(0);
    let (leader, term) = (cluster.leader(SHARD), cluster.replica(1, SHARD).unwrap().term);
    plan(&mut cluster, 2);
    await_end(&mut cluster, 1, 2);
    assert_whole(&mut cluster, 1);
    await_copies(&mut cluster);
    assert_eq!((cluster.leader(SHARD), cluster.leader(CHILD)), (leader, leader));
    assert_eq!([SHARD, CHILD].map(|shard| cluster.replica(1, shard).unwrap().term), [term, term + 1]);
    assert!((1..=3).all(|id| cluster.node(id).status().traffic.snapshots_sent == 0));

    cluster.layout = 1;
    assert_eq!(cluster.call(1, SHARD, scan_all()), Some(Response::Moved { layout: 2 }));
    cluster.layout = 3;
    assert!(matches!(cluster.call(1, SHARD, scan_all()), Some(Response::NotLeader { .. })));
    assert!(matches!(cluster.call(1, 2, scan_all()), Some(Response::NotLeader { .. })));
}

#[test]
fn children_split_again_and_then_spread_to_new_nodes() {
    let mut cluster = loaded(1);
    for shards in 2..=5 {
        plan(&mut cluster, 5);
        await_end(&mut cluster, 1, shards);
    }
    assert_eq!(map(&mut cluster, 1).parents, [0, 0, 1, 0]);
    assert_eq!((ask(&mut cluster, Cut::To(5)), map(&mut cluster, 1).shards.len()), (Response::Done, 5));
    (0..3).for_each(|_| cluster.add_node());
    cluster.wait_for(20_000, |cluster| (1..=6).all(|id| cluster.node(id).status().replicas.len() == 3));
    await_copies(&mut cluster);
    assert_whole(&mut cluster, 1);
}

#[test]
fn the_parts_of_a_shard_move_apart_once_a_lost_zone_has_been_back_for_a_minute() {
    let unborn = Cluster::unborn(3, 12, |tuning| tuning.dead_after_ms = 300_000);
    let mut cluster = unborn.founded_in(|id| format!("z{}", id % 3), 3, 4, 600_000);
    cluster.pass(1_200);
    for shards in 5..=8 {
        plan(&mut cluster, shards);
        await_end(&mut cluster, 1, shards);
    }
    cluster.pass(5_000);
    let sets = |cluster: &mut Cluster| {
        let set = |replicas: &Vec<NodeId>| BTreeSet::from_iter(replicas.iter().copied());
        BTreeSet::from_iter(map(cluster, 1).shards.iter().map(set))
    };
    let (together, zone) = (sets(&mut cluster), [2, 5, 8, 11]);
    assert!(together.len() < 8, "{together:?}");
    zone.into_iter().for_each(|id| cluster.kill(id));
    cluster.pass(10_000);
    zone.into_iter().for_each(|id| cluster.start(id));
    cluster.pass(55_000);
    assert_eq!(sets(&mut cluster), together);
    cluster.wait_for(40_000, |cluster| map(cluster, 1).moves.is_empty() && sets(cluster).len() == 8);
    assert!(sets(&mut cluster).iter().all(|set| BTreeSet::from_iter(set.iter().map(|id| id % 3)).len() == 3));
}

#[test]
fn a_slot_gets_a_shard_of_its_own_once() {
    let (mut cluster, slot) = (loaded(2), slot(b"row07"));
    for _ in 0..2 {
        assert_eq!(ask(&mut cluster, Cut::Slot(slot as u16)), Response::Done);
        await_end(&mut cluster, 1, 2);
    }
    assert_eq!(Vec::from_iter(map(&mut cluster, 1).slots_of(CHILD, 2).iter()), [slot]);
    assert_whole(&mut cluster, 1);
}

#[test]
fn a_split_that_cannot_be_done_is_refused_with_its_reason() {
    let refusal = |cut, trouble: fn(&mut Cluster)| {
        let mut cluster = loaded(3);
        trouble(&mut cluster);
        let shards = map(&mut cluster, 1).shards.len();
        let Response::Invalid(why) = ask(&mut cluster, cut) else { panic!("{cut:?} is not refused") };
        assert_eq!(map(&mut cluster, 1).shards.len(), shards);
        why
    };
    assert_eq!(refusal(Cut::To(2_049), |_| {}), "a cluster has 1 to 2048 shards, not 2049");
    assert_eq!(refusal(Cut::Slot(4_096), |_| {}), "there are 4096 slots, numbered from zero");
    assert_eq!(refusal(Cut::To(3), |it| plan(it, 2)), "shard 0 is being split; try again when that has ended");
    let silent = refusal(Cut::To(2), |cluster| {
        cluster.kill(3);
        cluster.pass(4_000);
    });
    assert_eq!(silent, "shard 0 cannot split now: its replica on node 3 does not answer");
    let stalled = refusal(Cut::To(2), |cluster| {
        cluster.host(3).disk.medium().stores_stalled = true;
        assert!(cluster.put(1, "more"));
        cluster.pass(1_000);
    });
    assert_eq!(stalled, "shard 0 cannot split now: its replica on node 3 is not current");
    let full = refusal(Cut::To(2), |cluster| cluster.host(2).disk.medium().is_nearly_full = true);
    assert_eq!(full, "shard 0 cannot split now: the disk of node 2 is nearly full");
    let small = refusal(Cut::To(2), |cluster| cluster.host(3).disk.medium().free_bytes = 10);
    assert_eq!(small, "shard 0 cannot split now: node 3 has 0 MiB of disk left, and needs 1");
    let moving = refusal(Cut::To(2), |cluster| {
        cluster.add_node();
        cluster.host(4).log_stalled = true;
        cluster.wait_for(5_000, |cluster| map(cluster, 1).moves.iter().any(|it| it.group == SHARD));
    });
    assert_eq!(moving, "a replica of shard 0 is moving; try again when it has arrived");
}

#[test]
fn a_stall_that_is_over_is_no_reason_to_refuse() {
    let mut cluster = loaded(3);
    cluster.host(3).log_stalled = true;
    assert!(cluster.put(1, "more"));
    cluster.pass(1_500);
    cluster.host(3).log_stalled = false;
    cluster.pass(300);
    plan(&mut cluster, 2);
    await_end(&mut cluster, 1, 2);
}

/// Runs `fault` at each moment from a little before the birth until the parents have dropped the child's rows.
fn at_every_step(fault: impl Fn(&mut Cluster)) {
    at_every_step_until(fault, await_copies);
}

fn at_every_step_until(fault: impl Fn(&mut Cluster), await_recovery: fn(&mut Cluster)) {
    let mut rehearsal = loaded(4);
    plan(&mut rehearsal, 2);
    await_birth(&mut rehearsal);
    for after in (0..12).chain((12..60).step_by(4)) {
        let mut cluster = loaded(4);
        plan(&mut cluster, 2);
        cluster.pass(rehearsal.now_ms - 5 + after - cluster.now_ms);
        fault(&mut cluster);
        await_end(&mut cluster, 1, 2);
        assert_whole(&mut cluster, 1);
        await_recovery(&mut cluster);
    }
}

fn restart_all(cluster: &mut Cluster) {
    (1..=3).for_each(|id| cluster.kill(id));
    (1..=3).for_each(|id| cluster.start(id));
}

#[test]
fn a_crash_of_all_nodes_at_any_step_costs_only_time() {
    at_every_step(restart_all);
}

#[test]
fn a_loss_of_power_at_any_step_costs_only_time() {
    at_every_step(|cluster| {
        (1..=3).for_each(|id| cluster.host(id).disk.medium().tmpfs = Default::default());
        restart_all(cluster);
    });
}

#[test]
fn the_loss_of_the_leaders_disk_at_any_step_costs_only_time() {
    at_every_step(|cluster| {
        cluster.wipe(cluster.leader(SHARD).unwrap());
        cluster.wait_for(5_000, |cluster| (1..=3).all(|id| cluster.node(id).map().is_some()));
    });
}

#[test]
fn a_parent_keeps_the_rows_while_its_child_is_not_durable() {
    for stalls_log in [false, true] {
        let mut cluster = loaded(5);
        plan(&mut cluster, 2);
        // Each node's fork, or the record that names it, never reaches the disk.
        cluster.wait_for(5_000, |cluster| {
            (1..=3).for_each(|id| cluster.host(id).disk.medium().stalled_checkpoints = (!stalls_log).then_some(CHILD));
            let born = Vec::from_iter((1..=3).filter(|&id| cluster.replica(id, CHILD).is_some()));
            born.iter().for_each(|&id| cluster.host(id).log_stalled = stalls_log);
            born.len() == 3
        });
        cluster.pass(200);
        for id in 1..=3 {
            cluster.host(id).disk.medium().lose_unsynced();
            (cluster.host(id).log_stalled, cluster.host(id).disk.medium().stalled_checkpoints) = (false, None);
        }
        restart_all(&mut cluster);
        await_end(&mut cluster, 1, 2);
        assert_whole(&mut cluster, 1);
    }
}

#[test]
fn a_follower_that_gets_a_snapshot_in_place_of_the_split_has_the_child_too() {
    let mut cluster = loaded(6);
    cluster.tuning.dead_after_ms = 60_000;
    restart_all(&mut cluster);
    cluster.pass(3_000);
    plan(&mut cluster, 2);
    let (leader, away) = cluster.leader(SHARD).map(|leader| (leader, if leader == 3 { 2 } else { 3 })).unwrap();
    cluster.kill(away);
    await_birth(&mut cluster);
    cluster.layout = 2;
    let (map_then, born_at) = (map(&mut cluster, leader), cluster.replica(leader, SHARD).unwrap().last_index);
    let kept = rows().find(|key| map_then.owner(key, 2) == SHARD).unwrap();
    cluster.wait_for(20_000, |cluster| {
        let Request::Commit(commit) = cluster.writing(std::str::from_utf8(&kept).unwrap()) else { unreachable!() };
        cluster.call(leader, SHARD, Request::Commit(commit));
        cluster.replica(leader, SHARD).unwrap().first_index > born_at + 1
    });
    assert_eq!(map(&mut cluster, leader).planned(), Some(CHILD), "the split waits for a replica that is only away");

    // Its disk is as it was, so it makes a majority with the leader at once.
    cluster.kill(6 - leader - away);
    cluster.start(away);
    assert_whole(&mut cluster, leader);
    assert_eq!(cluster.node(away).status().traffic.snapshots_installed, 2);
}

#[test]
fn a_split_ends_without_a_dead_replica_which_is_then_rebuilt() {
    let mut cluster = loaded(7);
    plan(&mut cluster, 2);
    cluster.kill(2);
    cluster.add_node();
    await_end(&mut cluster, 1, 2);
    cluster.wait_for(20_000, |cluster| map(cluster, 1).groups().all(|it| !map(cluster, 1).replicas(it).contains(&2)));
    await_copies(&mut cluster);
    assert_whole(&mut cluster, 1);
}

#[test]
fn a_node_that_has_missed_a_whole_split_and_a_reboot_of_another_need_no_operator() {
    let mut cluster = loaded(9);
    plan(&mut cluster, 2);
    cluster.kill(3);
    await_end(&mut cluster, 1, 2);
    cluster.kill(2);
    cluster.host(2).disk.medium().tmpfs = Default::default();
    (2..=3).for_each(|id| cluster.start(id));
    assert_whole(&mut cluster, 1);
}

/// The child's third replica never hears of the row or of the second's first life, and the leader is then cut off. Only the old disk could make a majority.
#[test]
fn a_child_that_is_born_again_on_an_old_disk_is_not_trusted() {
    let mut cluster = loaded(8);
    plan(&mut cluster, 2);
    let leader = cluster.leader(SHARD).unwrap();
    let (old, behind) = (leader % 3 + 1, (leader + 1) % 3 + 1);
    let copy = cluster.host(old).disk.medium().folder.clone();
    cluster.host(behind).disk.medium().stalled_checkpoints = Some(CHILD);
    cluster.wait_for(5_000, |cluster| cluster.replica(behind, CHILD).is_some());
    cluster.layout = 2;
    let is_childs = |message: &leasehold_node::PeerMessage| format!("{message:?}").contains("Replica { group: 1,");
    let map_then = map(&mut cluster, leader);
    let key =
        (0..).map(|number| format!("new{number}")).find(|key| map_then.owner(key.as_bytes(), 2) == CHILD).unwrap();
    let Request::Commit(mut commit) = cluster.writing(&key) else { unreachable!() };
    commit.txn.primary = CHILD;
    let call = cluster.send(leader, CHILD, Request::Commit(commit));
    cluster.wait_for(100, |cluster| {
        cluster.in_flight.retain(|message| message.to != behind || !is_childs(message));
        matches!(cluster.replies.get(&call), Some(Response::Decided(Verdict::Committed(_))))
    });
    cluster.kill(old);
    cluster.host(old).disk.medium().folder = copy;
    cluster.start(old);
    let began = cluster.now_ms;
    cluster.wait_for(5_000, |cluster| {
        cluster.in_flight.retain(|message| message.from != leader || !is_childs(message));
        cluster.now_ms > began + 3_000
    });
    assert_ne!(cluster.replica(old, SHARD).unwrap().role, Role::Recovering);
    assert_eq!(cluster.replica(old, CHILD).unwrap().role, Role::Recovering);
    let get = Request::Get(Get { at: Timestamp::NONE, keys: vec![key.clone().into()] });
    let value = (0..200).find_map(|_| match cluster.call(leader, CHILD, get.clone()) {
        Some(Response::Values { mut values, .. }) => values.pop(),
        _ => None,
    });
    assert_eq!(value, Some(Some(key.into())));
}

#[test]
fn the_meta_leader_says_for_how_long_a_split_has_been_under_way() {
    let mut cluster = unsafe_recoveries::patient(5);
    let splitting_ms = |cluster: &mut Cluster| {
        let leader = cluster.leader(META).unwrap();
        cluster.replica(leader, META).unwrap().activity.splitting_ms.0
    };
    plan(&mut cluster, 2);
    cluster.kill(3);
    cluster.pass(5_000);
    assert!((4_000..5_100).contains(&splitting_ms(&mut cluster)));
    cluster.start(3);
    await_end(&mut cluster, 1, 2);
    cluster.wait_for(100, |cluster| splitting_ms(cluster) == 0);
}
