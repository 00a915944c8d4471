//! After `accept-risk` there is one history, whichever disk comes back.

use crate::cluster::{Cluster, SHARD};
use crate::lost_ranges::{get, now};
use leasehold_proto::*;
use leasehold_sim::disk::Folder;
use rand::Rng;
use rand::seq::SliceRandom;

/// The operator's clock is right, and shows a time in 2027.
pub const RIGHT: Option<u64> = Some(1_800_000_000_000_000);

pub fn accept_risk(cluster: &mut Cluster, id: NodeId, clock: Option<u64>) {
    let unix_micros = clock.map_or(0, |at_start| at_start + cluster.now_ms * 1_000);
    let command = Command::AcceptRisk(Risk { unix_micros, ..Risk::default() });
    assert_eq!(cluster.command(id, command), Some(Response::Done));
}

#[track_caller]
fn await_leader(cluster: &mut Cluster) -> NodeId {
    cluster.wait_for(20_000, |cluster| cluster.leader(SHARD).is_some());
    cluster.leader(SHARD).unwrap()
}

/// From a new start timestamp, until the commit is acknowledged.
#[track_caller]
pub fn sell(cluster: &mut Cluster, key: &str) {
    for _ in 0..100 {
        let leader = await_leader(cluster);
        let Some(Response::Timestamp(start_ts)) = cluster.call(leader, META, Request::Timestamp) else { continue };
        let Request::Commit(commit) = cluster.writing(key) else { unreachable!() };
        let answer = cluster.call(leader, SHARD, Request::Commit(Commit { start_ts, ..commit }));
        if let Some(Response::Decided(Verdict::Committed(_))) = answer {
            return;
        }
    }
    panic!("{key} could not be written");
}

fn sell_many(cluster: &mut Cluster, prefix: &str, count: usize) {
    (0..count).for_each(|row| sell(cluster, &format!("{prefix} {row}")));
}

pub fn count(cluster: &mut Cluster, prefix: &str) -> usize {
    let (start, end) = (Key::from(format!("{prefix} ")), Some(Key::from(format!("{prefix}!"))));
    let scan = Request::Scan(Scan { at: Timestamp::NONE, start, end, limit: 1_000, order: Order::Ascending });
    let rows = (0..100).find_map(|_| {
        let leader = await_leader(cluster);
        let Response::Rows { rows, resume: None, .. } = cluster.call(leader, SHARD, scan.clone())? else { return None };
        Some(rows.len())
    });
    rows.expect("the shard does not serve")
}

/// Until these are the voters, and have the same log and the same rows.
#[track_caller]
pub fn await_agreement(cluster: &mut Cluster, nodes: &[NodeId]) {
    cluster.wait_for(30_000, |cluster| {
        let Some(led) = cluster.leader(SHARD).and_then(|leader| cluster.replica(leader, SHARD)) else { return false };
        let is_current =
            |it: ReplicaStatus| it.waiting.is_none() && (it.term, it.applied) == (led.term, led.last_index);
        let is_member = |id: &NodeId| led.voters.contains(id) && cluster.replica(*id, SHARD).is_some_and(is_current);
        let has_meta = |id: &NodeId| cluster.replica(*id, META).is_none_or(|it| it.waiting.is_none());
        led.voters.len() == nodes.len() && nodes.iter().all(|id| is_member(id) && has_meta(id))
    });
    cluster.pass(1_500);
    let rows = Vec::from_iter(nodes.iter().map(|&id| cluster.host(id).disk.medium().rows(SHARD)));
    assert!(rows.iter().all(|it| *it == rows[0]), "the replicas' rows differ");
}

/// The node has a recovery of the meta group that the other two never saw. It neither joins nor disturbs them until it is emptied.
#[track_caller]
pub fn return_as_a_stranger(cluster: &mut Cluster, id: NodeId) {
    let terms =
        |cluster: &Cluster| [SHARD, META].map(|group| cluster.replica(cluster.leader(group)?, group).map(|it| it.term));
    let before = terms(cluster);
    cluster.start(id);
    cluster.pass(3_000);
    assert_eq!(terms(cluster), before, "the stranger has deposed a leader");
    assert_eq!([SHARD, META].map(|group| cluster.replica(id, group).unwrap().leader), [None, None]);
    cluster.wipe(id);
    await_agreement(cluster, &[1, 2, 3]);
}

pub fn power_off(cluster: &mut Cluster, id: NodeId) {
    cluster.kill(id);
    cluster.host(id).disk.medium().tmpfs = Default::default();
}

fn hold_elections(cluster: &mut Cluster, count: usize) {
    for _ in 0..count {
        let leader = await_leader(cluster);
        cluster.kill(leader);
        cluster.start(leader);
        cluster.pass(1_000);
    }
}

/// Node 1 has missed some elections and rows. Node 2 is empty, and node 3 is down with all of them.
pub fn recovered(seed: u64, elections: usize, given_up: usize, clock: Option<u64>) -> Cluster {
    let mut cluster = Cluster::new(seed);
    sell(&mut cluster, "first 0");
    cluster.pass(100);
    cluster.kill(1);
    hold_elections(&mut cluster, elections);
    sell_many(&mut cluster, "given up", given_up);
    cluster.pass(100);
    cluster.kill(3);
    cluster.wipe(2);
    cluster.start(1);
    cluster.pass(2_000);
    accept_risk(&mut cluster, 2, clock);
    cluster
}

#[test]
fn a_disk_that_was_given_up_wins_no_election() {
    let mut cluster = recovered(1, 6, 1, None);
    sell_many(&mut cluster, "sold", 5);
    power_off(&mut cluster, 1);
    [1, 3].into_iter().for_each(|id| cluster.start(id));
    await_agreement(&mut cluster, &[1, 2, 3]);
    assert_eq!(["first", "given up", "sold"].map(|it| count(&mut cluster, it)), [1, 0, 5]);
}

#[test]
fn a_disk_that_was_given_up_is_rebuilt_however_long_the_two_logs_are() {
    for (given_up, sold) in [(3, 10), (10, 3), (3, 300), (300, 3), (300, 200)] {
        let mut cluster = recovered(2, 0, given_up, None);
        sell_many(&mut cluster, "sold", sold);
        cluster.start(3);
        await_agreement(&mut cluster, &[1, 2, 3]);
        assert_eq!(["given up", "sold"].map(|it| count(&mut cluster, it)), [0, sold]);
    }
}

#[test]
fn the_later_of_two_unsafe_recoveries_from_different_disks_stands() {
    for seed in 0..8 {
        let mut cluster = recovered(seed, 0, 1, RIGHT);
        sell(&mut cluster, "between 0");
        cluster.pass(5_000);
        cluster.kill(1);
        cluster.wipe(2);
        cluster.start(3);
        cluster.pass(2_000);
        accept_risk(&mut cluster, 2, RIGHT);
        sell(&mut cluster, "sold 0");
        return_as_a_stranger(&mut cluster, 1);
        assert_eq!(["given up", "between", "sold"].map(|it| count(&mut cluster, it)), [1, 0, 1], "seed {seed}");
    }
}

#[test]
fn what_a_returning_disk_remembers_of_the_emptied_node_stops_nothing() {
    let mut cluster = Cluster::new(3);
    cluster.kill(1);
    for _ in 0..3 {
        power_off(&mut cluster, 2);
        cluster.start(2);
        cluster.pass(200);
    }
    power_off(&mut cluster, 3);
    cluster.wipe(2);
    cluster.start(1);
    cluster.pass(2_000);
    accept_risk(&mut cluster, 2, None);
    sell(&mut cluster, "sold 0");
    cluster.start(3);
    await_agreement(&mut cluster, &[1, 2, 3]);
}

#[test]
fn a_replica_that_needs_no_help_begins_no_unsafe_recovery() {
    let mut cluster = Cluster::new(4);
    sell_many(&mut cluster, "sold", 300);
    cluster.wipe(3);
    cluster.wait_for(2_000, |cluster| cluster.replica(3, SHARD).is_some());
    accept_risk(&mut cluster, 3, RIGHT);
    await_agreement(&mut cluster, &[1, 2, 3]);
    assert!(cluster.replica(3, SHARD).unwrap().term < 10);
}

#[test]
fn a_learners_log_counts() {
    let mut cluster = Cluster::new(5);
    cluster.kill(1);
    sell_many(&mut cluster, "sold", 20);
    cluster.add_node();
    assert_eq!(cluster.command(3, Command::Drain { node: 1 }), Some(Response::Done));
    let has_copy = |it: ReplicaStatus| it.role == Role::Learner && it.applied > 0;
    cluster.wait_for(10_000, |cluster| cluster.replica(4, SHARD).is_some_and(has_copy));
    [2, 3].into_iter().for_each(|id| cluster.wipe(id));
    cluster.start(1);
    cluster.pass(2_000);
    assert_eq!(cluster.replica(4, SHARD).unwrap().role, Role::Learner);
    accept_risk(&mut cluster, 2, None);
    // It has reported, and is then too late to stand first.
    cluster.pass(300);
    cluster.cuts.extend((1..=3).map(|to| (4, to)));
    cluster.pass(3_000);
    cluster.cuts.clear();
    assert_eq!(count(&mut cluster, "sold"), 20);
    await_agreement(&mut cluster, &[2, 3, 4]);
}

#[test]
fn a_store_keeps_no_rows_that_its_log_never_had() {
    // Each seed's crash keeps another share of the store's writes.
    for seed in 0..6 {
        let mut cluster = Cluster::new(seed);
        sell_many(&mut cluster, "sold", 5);
        let leaders = [SHARD, META].map(|group| cluster.leader(group));
        let slow = (1..=3).find(|&id| !leaders.contains(&Some(id))).unwrap();
        cluster.pass(100);
        cluster.host(slow).log_stalled = true;
        sell_many(&mut cluster, "unlogged", 5);
        cluster.pass(100);
        let without_unsynced_writes = cluster.host(slow).disk.medium().folder.clone();
        power_off(&mut cluster, slow);
        cluster.host(slow).disk.medium().folder = without_unsynced_writes;
        cluster.host(slow).log_stalled = false;
        cluster.in_flight.clear();
        (1..=3).filter(|&id| id != slow).for_each(|id| cluster.wipe(id));
        cluster.start(slow);
        cluster.pass(2_000);
        (1..=3).for_each(|id| accept_risk(&mut cluster, id, None));
        await_agreement(&mut cluster, &[1, 2, 3]);
        assert_eq!(["sold", "unlogged"].map(|it| count(&mut cluster, it)), [5, 0], "seed {seed}");
    }
}

#[test]
fn a_learners_snapshot_has_no_rows_that_an_unsafe_recovery_gives_up() {
    let cut_off = |id| Vec::from_iter((1..=4).flat_map(|other| [(id, other), (other, id)]));
    // The two logs end alike, so the one that is not cut off wins.
    for loser in [2, 4] {
        let mut cluster = Cluster::new(17);
        sell_many(&mut cluster, "sold", 600);
        cluster.add_node();
        cluster.send(3, META, Request::Command(Command::Drain { node: 2 }.into()));
        cluster.wait_for(10_000, |cluster| cluster.said("shard 0: sending node 4 a snapshot") > 0);
        cluster.cuts = cut_off(4);
        cluster.pass(10);
        cluster.kill(2);
        sell_many(&mut cluster, "unseen", 3);
        cluster.cuts.clear();
        cluster.wait_for(10_000, |cluster| cluster.said("shard 0: installed a snapshot") > 0);
        cluster.in_flight.clear();
        [1, 3].into_iter().for_each(|id| cluster.wipe(id));
        cluster.start(2);
        cluster.pass(2_000);
        accept_risk(&mut cluster, 1, None);
        cluster.pass(300);
        cluster.cuts = cut_off(loser);
        cluster.wait_for(10_000, |cluster| cluster.said("shard 0: installed a snapshot") > 1);
        cluster.cuts.clear();
        await_agreement(&mut cluster, &[1, 3, 4]);
        assert_eq!(["sold", "unseen"].map(|it| count(&mut cluster, it)), [600, 0], "without node {loser}");
    }
}

#[test]
fn a_copy_from_a_leader_that_has_yet_to_replay_has_no_rows_that_a_second_unsafe_recovery_gives_up() {
    // A restart keeps the rows since the last checkpoint only now and then.
    for seed in 0..16 {
        let mut cluster = Cluster::new(seed);
        sell_many(&mut cluster, "sold", 5);
        cluster.pass(100);
        cluster.kill(1);
        [2, 3].into_iter().for_each(|id| cluster.wipe(id));
        cluster.start(1);
        cluster.pass(2_000);
        accept_risk(&mut cluster, 2, None);
        let copy = |cluster: &Cluster| {
            [2, 3].into_iter().find(|&id| cluster.replica(id, SHARD).is_some_and(|it| it.applied > 0))
        };
        cluster.wait_for(10_000, |cluster| copy(cluster).is_some());
        let copy = copy(&cluster).unwrap();
        let has_no_entry = cluster.replica(copy, SHARD).unwrap().last_index == 1;
        cluster.in_flight.clear();
        [1, 5 - copy].into_iter().for_each(|id| cluster.wipe(id));
        cluster.pass(2_000);
        // The copy refuses this if it has already had its proof.
        cluster.command(copy, Command::AcceptRisk(Risk::default()));
        [1, 5 - copy].into_iter().for_each(|id| accept_risk(&mut cluster, id, None));
        assert!(!has_no_entry || count(&mut cluster, "sold") == 0, "the copy has rows from beyond its log");
    }
}

/// Node 3 is down while these are replaced, or has logged the first step and not heard that it committed. The group's other two disks are then lost.
fn unsafe_recovery_after_missing_the_removal_of(retired: &[NodeId], logs_first_step: bool) {
    let mut cluster = Cluster::with_nodes(6, 8, 1);
    sell(&mut cluster, "sold 0");
    cluster.pass(100);
    if logs_first_step {
        let last = |cluster: &Cluster| cluster.replica(3, SHARD).unwrap().last_index;
        let before = last(&cluster);
        cluster.send(4, META, Request::Command(Command::Drain { node: retired[0] }.into()));
        cluster.wait_for(2_000, |cluster| last(cluster) > before);
        cluster.cuts = (1..=8).map(|from| (from, 3)).collect();
        cluster.pass(10);
        cluster.cuts.clear();
    }
    cluster.kill(3);
    for &node in retired {
        assert_eq!(cluster.command(4, Command::Drain { node }), Some(Response::Done));
        cluster.wait_for(4_000, |cluster| cluster.replica(node, SHARD).is_none());
    }
    let listed = cluster.node(1).map().unwrap().shards[0].clone();
    let lost = Vec::from_iter(listed.iter().copied().filter(|&id| id != 3));
    assert_eq!((listed.len(), lost.len()), (3, 2));
    lost.iter().for_each(|&id| cluster.wipe(id));
    cluster.start(3);
    cluster.pass(2_000);
    accept_risk(&mut cluster, lost[0], None);
    cluster.pass(1_000);
    if cluster.replica(lost[1], SHARD).unwrap().waiting.is_some_and(|why| why.contains("disk")) {
        accept_risk(&mut cluster, lost[1], None);
    }
    await_agreement(&mut cluster, &listed);
    cluster.kill(3);
    assert_eq!(count(&mut cluster, "sold"), 1);
}

#[test]
fn a_voter_whose_removal_was_given_up_is_removed_again() {
    unsafe_recovery_after_missing_the_removal_of(&[1], false);
}

#[test]
fn a_good_disk_whose_fellow_voters_have_all_been_replaced_goes_on() {
    unsafe_recovery_after_missing_the_removal_of(&[1, 2], false);
    unsafe_recovery_after_missing_the_removal_of(&[1, 2], true);
}

#[test]
fn no_timestamp_is_used_again_however_old_the_good_disk_is() {
    let mut cluster = Cluster::new(7);
    cluster.kill(1);
    await_leader(&mut cluster);
    cluster.pass(1_000);
    let month_later = Timestamp::from_tick(30 * 86_400_000_000);
    assert_eq!(cluster.call(2, META, Request::SkipPast(month_later)), Some(Response::Done));
    [2, 3].into_iter().for_each(|id| cluster.wipe(id));
    cluster.issued = Issued::default();
    cluster.start(1);
    cluster.pass(2_000);
    accept_risk(&mut cluster, 2, RIGHT);
    await_leader(&mut cluster);
    assert!(matches!(cluster.call(1, META, Request::Timestamp), Some(Response::Timestamp(at)) if at > month_later));
}

/// The good disk is older than the leap, which took the cluster far ahead of the calendar. Only node 4 has heard of it.
#[test]
fn an_unsafe_recovery_forgets_no_restore() {
    let mut cluster = Cluster::with_nodes(7, 4, 1);
    let meta = cluster.node(1).map().unwrap().meta.clone();
    let [good, second, third] = meta[..] else { panic!("{meta:?}") };
    cluster.pass(1_000);
    let foreign = now(&mut cluster);
    cluster.kill(good);
    cluster.wait_for(5_000, |cluster| cluster.leader(META).is_some());
    let last = Timestamp::from_tick(3_000 * 86_400_000_000);
    let restore = Command::Restored(format::New(restore::ForeignBackup { last, is_whole: true }));
    assert_eq!(cluster.command(second, restore), Some(Response::Done));
    cluster.pass(1_500);
    [second, third].into_iter().for_each(|id| cluster.wipe(id));
    cluster.issued = Issued::default();
    cluster.start(good);
    cluster.pass(2_000);
    [second, third].into_iter().for_each(|id| accept_risk(&mut cluster, id, RIGHT));
    await_leader(&mut cluster);
    cluster.pass(2_000);

    let Some(Response::Timestamp(new)) = cluster.call(good, META, Request::Timestamp) else { panic!("no timestamp") };
    assert!(new > last);
    let vouch = |at| cluster.call(good, META, Request::Snapshot(0, SnapshotCall::Vouch(format::New(at)).into()));
    assert_eq!([Timestamp::NONE, foreign, new].map(vouch), [const { Some(Response::TooOld) }; 3]);
}

#[test]
fn a_map_that_was_given_up_replaces_no_later_one() {
    let add = |cluster: &mut Cluster, via, name: &str| {
        let command = Command::AddNode { address: format!("{name}:1"), zone: String::new() };
        assert_eq!(cluster.command(via, command), Some(Response::Done));
    };
    let mut cluster = Cluster::new(8);
    cluster.kill(1);
    cluster.pass(1_000);
    (0..5).for_each(|spare| add(&mut cluster, 3, &format!("given up {spare}")));
    cluster.pass(100);
    cluster.kill(3);
    cluster.wipe(2);
    cluster.start(1);
    cluster.pass(2_000);
    accept_risk(&mut cluster, 2, None);
    await_leader(&mut cluster);
    add(&mut cluster, 1, "new");
    cluster.start(3);
    await_agreement(&mut cluster, &[1, 2, 3]);
    for id in 1..=3 {
        let nodes = &cluster.node(id).map().unwrap().nodes;
        assert!(matches!(&nodes[3..], [new] if new.address == "new:1" && new.id > 8), "node {id} has {nodes:?}");
    }
}

#[test]
fn an_old_map_does_not_beat_the_survivors_newer_one() {
    // The shard is on nodes 1 to 3, and the meta group on 5 to 7.
    let mut cluster = Cluster::with_nodes(9, 7, 1);
    cluster.kill(6);
    cluster.pass(1_000);
    assert_eq!(cluster.command(5, Command::Drain { node: 1 }), Some(Response::Done));
    await_agreement(&mut cluster, &[2, 3, 4]);
    cluster.cuts = (1..=4).flat_map(|shard| (5..=7).map(move |meta| (shard, meta))).collect();
    [5, 7].into_iter().for_each(|id| cluster.wipe(id));
    cluster.start(6);
    cluster.pass(2_000);
    accept_risk(&mut cluster, 5, None);
    cluster.pass(3_000);
    assert_eq!(cluster.command(6, Command::Drain { node: 2 }), None);
    cluster.cuts.clear();
    sell(&mut cluster, "sold 0");
    await_agreement(&mut cluster, &[2, 3, 4]);
    assert!(cluster.node(4).map().unwrap().node(1).unwrap().draining);
}

#[test]
fn an_unharmed_primary_refuses_a_cursor_from_before_too() {
    // The shards are on nodes 1 to 3 and 4 to 6.
    let mut cluster = Cluster::with_nodes(10, 9, 2);
    cluster.pass(1_000);
    let list = |cluster: &mut Cluster, after| {
        let ranges = Ranges(vec![(Key::new(), None)]);
        cluster.call(4, 1, Request::ListCommits(ListCommits { after, ranges, page: 1_000, prefetched: None }))
    };
    let Some(Response::Commits(Commits { through, .. })) = list(&mut cluster, Timestamp::NONE) else { panic!() };
    [1, 2].into_iter().for_each(|id| cluster.wipe(id));
    cluster.pass(2_000);
    accept_risk(&mut cluster, 1, None);
    await_leader(&mut cluster);
    assert_eq!(list(&mut cluster, through), Some(Response::TooOld));
}

/// Node 1 alone has the row. Node 2 has booted and node 3 is empty, and both have heard node 1.
fn with_one_current_disk() -> Cluster {
    let mut cluster = Cluster::new(11);
    power_off(&mut cluster, 2);
    sell(&mut cluster, "sold 0");
    cluster.wipe(3);
    cluster.start(2);
    cluster.pass(2_000);
    cluster
}

#[test]
fn a_disk_that_has_just_answered_is_not_given_up() {
    let mut cluster = with_one_current_disk();
    cluster.cuts = vec![(1, 2), (1, 3)];
    cluster.pass(3_000);
    [2, 3].into_iter().for_each(|id| accept_risk(&mut cluster, id, None));
    cluster.pass(15_000);
    cluster.cuts.clear();
    assert_eq!(count(&mut cluster, "sold"), 1);
}

#[test]
fn a_disk_that_has_answered_is_given_up_once_it_has_long_been_silent() {
    let mut cluster = with_one_current_disk();
    cluster.kill(1);
    for pause in [1_000, 13_000] {
        cluster.pass(pause);
        assert_eq!(cluster.leader(SHARD), None);
        [2, 3].into_iter().for_each(|id| accept_risk(&mut cluster, id, None));
    }
    assert_eq!(count(&mut cluster, "sold"), 0);
}

#[test]
fn intact_disks_do_not_wait_for_a_learners_log() {
    let mut cluster = Cluster::new(12);
    cluster.add_node();
    assert_eq!(cluster.command(3, Command::Drain { node: 3 }), Some(Response::Done));
    let has_copy = |it: ReplicaStatus| it.role == Role::Learner && it.applied > 0;
    cluster.wait_for(10_000, |cluster| cluster.replica(4, SHARD).is_some_and(has_copy));
    power_off(&mut cluster, 2);
    cluster.kill(3);
    let uncommitted = cluster.writing("unanswered");
    cluster.send(1, SHARD, uncommitted);
    cluster.pass(100);
    cluster.kill(1);
    [2, 3].into_iter().for_each(|id| cluster.start(id));
    cluster.pass(2_000);
    let last = |id| cluster.replica(id, SHARD).unwrap().last_index;
    assert!(last(4) > last(2).max(last(3)));
    let intact = Command::AcceptRisk(Risk { intact: true, ..Risk::default() });
    assert_eq!(cluster.command(2, intact), Some(Response::Done));
    await_leader(&mut cluster);
}

#[test]
fn a_good_disk_that_was_waiting_for_a_snapshot_leads() {
    let mut cluster = Cluster::new(13);
    cluster.kill(3);
    sell_many(&mut cluster, "given up", 300);
    cluster.start(3);
    let is_behind = |it: ReplicaStatus| it.waiting.is_some_and(|why| why.contains("behind"));
    cluster.wait_for(2_000, |cluster| cluster.replica(3, SHARD).is_some_and(is_behind));
    [1, 2].into_iter().for_each(|id| cluster.wipe(id));
    cluster.pass(2_000);
    accept_risk(&mut cluster, 1, None);
    assert_eq!(await_leader(&mut cluster), 3);
}

#[test]
fn two_disks_that_were_given_up_are_no_majority_together() {
    let mut cluster = Cluster::new(14);
    let machines = [2, 3].map(|id| {
        cluster.kill(id);
        let medium = &mut *cluster.host(id).disk.medium();
        (id, std::mem::take(&mut medium.folder), std::mem::take(&mut medium.tmpfs))
    });
    [2, 3].into_iter().for_each(|id| cluster.start(id));
    cluster.pass(2_000);
    accept_risk(&mut cluster, 2, None);
    sell(&mut cluster, "sold 0");
    let told = cluster.node(1).map().unwrap().clone();
    (1..=3).for_each(|id| cluster.kill(id));
    cluster.pass(10);
    for (id, folder, tmpfs) in machines {
        cluster.host(id).disk.medium().folder = folder;
        cluster.host(id).disk.medium().tmpfs = tmpfs;
        cluster.start(id);
    }
    cluster.pass(3_000);
    // Nobody who has seen the unsafe recovery is there to tell of it.
    cluster.issued = Issued::default();
    // But every client has been given the new name, so it takes no map of theirs, and they take no call under its own.
    assert_eq!(told.check_name(None), Err(WrongName::Renamed(told.name())));
    assert_eq!(cluster.node(2).map().unwrap().check_name(Some(told.name())), Err(WrongName::Missed(told.name())));
    cluster.recoveries = Some(told.digest());
    assert!(!cluster.put(2, "sold 1"), "the old history has taken a commit");
    cluster.recoveries = None;
    assert!(cluster.put(2, "sold 1"), "they look as if the good node had only died, and must then serve");
}

/// Where the consumer goes on without a cursor, unless it is told that its history has gone.
fn open(cluster: &mut Cluster, name: &str) -> Option<FeedPlace> {
    open_at(cluster, name, None)
}

fn open_at(cluster: &mut Cluster, name: &str, from: Option<FeedPlace>) -> Option<FeedPlace> {
    let (name, start) = (name.into(), Key::new());
    let who = Subscriber {
        name,
        named: true,
        part: (0, 1),
        start,
        end: None,
        keep_ms: DEFAULT_KEEP_MS,
        owner: 0,
        program: Default::default(),
    };
    let leader = cluster.leader(META).expect("a leader");
    match cluster.call(leader, META, Request::Subscribe(who.into(), Subscribe::Open(from))).expect("an answer") {
        Response::Bookmark(bookmark, ..) => Some(bookmark.place),
        Response::TooOld => None,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_consumer_whose_name_was_only_on_the_lost_disks_is_told_so() {
    // The shard is on nodes 1 to 3, and the meta group on 4 to 6.
    let mut cluster = Cluster::with_nodes(15, 6, 1);
    cluster.pass(1_000);
    let kept = open(&mut cluster, "kept").expect("a bookmark");
    cluster.pass(100);
    cluster.kill(6);
    cluster.pass(1_000);
    open(&mut cluster, "outbox").expect("a bookmark");
    sell(&mut cluster, "sold 0");
    [4, 5].into_iter().for_each(|id| cluster.wipe(id));
    cluster.start(6);
    cluster.pass(2_000);
    // One disk is no majority, whatever the operator says of it.
    assert_eq!(cluster.command(4, Command::AcceptRisk(Risk { intact: true, ..Risk::default() })), Some(Response::Done));
    cluster.pass(3_000);
    recover_unsafely(&mut cluster, &[4]);
    let leader = cluster.leader(META).unwrap();
    cluster.kill(leader);
    cluster.pass(2_000);
    assert_eq!(["kept", "outbox"].map(|name| open(&mut cluster, name)), [None, None], "it may have stepped back");
    assert_eq!(open_at(&mut cluster, "kept", Some(kept)), Some(kept));
    assert_eq!(["kept", "outbox"].map(|name| open(&mut cluster, name)), [Some(kept), None]);
}

/// The meta group is on nodes 4 to 6. What the operator says of node 5 is wrong. Returns a timestamp that only node 4 has.
fn vouch_for_an_old_meta_disk(it_knows: bool) -> (Cluster, Timestamp) {
    let mut cluster = Cluster::with_nodes(16, 6, 1);
    cluster.pass(1_000);
    [6, 5].into_iter().for_each(|id| cluster.kill(id));
    let old = cluster.host(5).disk.medium().folder.clone();
    cluster.start(5);
    cluster.pass(3_000);
    let (leader, hour_later) = (cluster.leader(META).unwrap(), Timestamp::from_tick(3_600_000_000));
    assert_eq!(cluster.call(leader, META, Request::SkipPast(hour_later)), Some(Response::Done));
    let of_meta = format!("Replica {{ group: {META}");
    cluster.wait_for(100, |cluster| {
        cluster.in_flight.iter().any(|it| (it.from, it.to) == (4, 5) && format!("{it:?}").contains(&of_meta))
    });
    cluster.kill(4);
    power_off(&mut cluster, 5);
    cluster.host(5).disk.medium().folder = old;
    // Node 4's last messages show node 5 that its disk is old.
    cluster.in_flight.retain(|_| it_knows);
    cluster.issued = Issued::default();
    [5, 6].into_iter().for_each(|id| cluster.start(id));
    cluster.pass(2_000);
    assert_eq!(cluster.replica(5, META).unwrap().waiting.unwrap().contains("empty or old"), it_knows);
    assert_eq!(cluster.command(5, Command::AcceptRisk(Risk { intact: true, ..Risk::default() })), Some(Response::Done));
    cluster.pass(3_000);
    (cluster, hour_later)
}

/// After a word for intact disks that were no majority.
fn recover_unsafely(cluster: &mut Cluster, waiting: &[u64]) {
    assert_eq!(cluster.leader(META), None, "a word for intact disks has begun an unsafe recovery");
    for &id in waiting {
        assert_eq!(cluster.command(id, Command::AcceptRisk(Risk::default())), Some(Response::Done));
    }
    cluster.pass(3_000);
}

#[test]
fn vouching_for_the_meta_groups_disks_spares_new_names_and_still_turns_no_timestamp_back() {
    let (mut cluster, hour_later) = vouch_for_an_old_meta_disk(false);
    assert!(open(&mut cluster, "new").expect("a bookmark").at > hour_later);
}

#[test]
fn vouching_for_a_meta_disk_that_is_known_to_be_old_spares_no_name_and_turns_no_timestamp_back() {
    let (mut cluster, hour_later) = vouch_for_an_old_meta_disk(true);
    recover_unsafely(&mut cluster, &[5]);
    assert_eq!(open(&mut cluster, "new"), None);
    let answer = cluster.call(cluster.leader(META).unwrap(), META, Request::Timestamp);
    assert!(matches!(answer, Some(Response::Timestamp(now)) if now > hour_later), "{answer:?}");
}

/// Or `status` would advise a word for intact disks on its peer, which refuses that.
#[test]
fn an_empty_disk_is_still_called_so_once_it_has_begun_an_unsafe_recovery() {
    let mut cluster = Cluster::with_nodes(17, 6, 1);
    cluster.pass(1_000);
    cluster.kill(4);
    power_off(&mut cluster, 6);
    cluster.wipe(5);
    cluster.start(6);
    cluster.pass(2_000);
    recover_unsafely(&mut cluster, &[5]);
    let why = cluster.replica(5, META).unwrap().waiting.unwrap();
    assert!(why.contains("empty or old; it needs a leader"), "{why}");
    recover_unsafely(&mut cluster, &[6]);
    assert!(cluster.leader(META).is_some());
}

#[test]
fn an_old_disk_stays_old_after_an_unsafe_recovery_that_gave_nothing_up() {
    // Only node 4 and the true disk of node 5 have the name.
    let mut cluster = Cluster::with_nodes(17, 6, 1);
    cluster.pass(1_000);
    power_off(&mut cluster, 6);
    cluster.pass(1_000);
    let old = cluster.host(5).disk.medium().folder.clone();
    open(&mut cluster, "outbox").expect("a bookmark");
    cluster.kill(5);
    cluster.host(5).disk.medium().folder = old;
    [5, 6].into_iter().for_each(|id| cluster.start(id));
    cluster.pass(2_000);
    let intact = Command::AcceptRisk(Risk { intact: true, ..Risk::default() });
    assert_eq!(cluster.command(5, intact.clone()), Some(Response::Done));
    let has_rejoined = |it: ReplicaStatus| it.waiting.is_some_and(|why| why.contains("up to entry"));
    cluster.wait_for(2_000, |cluster| cluster.replica(5, META).is_some_and(has_rejoined));
    cluster.kill(4);
    cluster.pass(11_000);
    assert_eq!(cluster.command(6, intact.clone()), Some(Response::Done));
    assert_eq!(cluster.command(5, intact), Some(Response::Done));
    cluster.pass(3_000);
    recover_unsafely(&mut cluster, &[6, 5]);
    assert_eq!(open(&mut cluster, "outbox"), None);
}

/// Only node 1 has the last entry. Its machine boots when node 2, which was emptied, has just installed a snapshot.
fn boot_while_refilling(on_an_old_copy: bool) -> Cluster {
    let mut cluster = Cluster::new(18);
    sell_many(&mut cluster, "sold", 60);
    assert_eq!(cluster.leader(SHARD), Some(1));
    cluster.wipe(2);
    cluster.wait_for(2_000, |cluster| cluster.replica(2, SHARD).is_some());
    cluster.cuts = vec![(1, 3)];
    let copy = cluster.host(1).disk.medium().folder.clone();
    let uncommitted = cluster.writing("unanswered");
    cluster.send(1, SHARD, uncommitted);
    cluster.wait_for(2_000, |cluster| cluster.replica(2, SHARD).is_some_and(|it| it.applied > 0));
    assert!(cluster.replica(2, SHARD).unwrap().waiting.unwrap().contains("it is catching up to entry"));
    power_off(&mut cluster, 1);
    if on_an_old_copy {
        cluster.host(1).disk.medium().folder = copy;
    }
    cluster.in_flight.clear();
    cluster.cuts.clear();
    cluster.start(1);
    cluster.pass(5_000);
    cluster
}

#[test]
fn a_replica_without_a_leader_does_not_say_that_it_is_catching_up() {
    for intact in [false, true] {
        let mut cluster = boot_while_refilling(true);
        let [booted, emptied] = [1, 2].map(|id| cluster.replica(id, SHARD).unwrap().waiting.unwrap());
        assert!(booted.ends_with("it waits for an operator"), "{booted}");
        assert!(emptied.contains("it needs a leader to catch up"), "{emptied}");
        assert_eq!(cluster.command(1, Command::AcceptRisk(Risk { intact, ..Risk::default() })), Some(Response::Done));
        await_agreement(&mut cluster, &[1, 2, 3]);
        assert_eq!(count(&mut cluster, "sold"), 60);
    }
}

/// Node 2 knows how new a log must be to have all that it has forgotten, and the log of node 1 is that new.
#[test]
fn a_leader_that_boots_while_it_refills_a_replica_needs_no_operator() {
    let mut cluster = boot_while_refilling(false);
    assert!(cluster.leader(SHARD).is_some(), "the shard waits for an operator");
    await_agreement(&mut cluster, &[1, 2, 3]);
    assert_eq!(count(&mut cluster, "sold"), 60);
}

/// Each round loses two disks, recovers, sells, and brings one of the two back.
fn draw_unsafe_recoveries(seed: u64) {
    let mut cluster = Cluster::new(seed);
    let mut nodes = [1, 2, 3];
    for round in 0..3 {
        nodes.shuffle(&mut cluster.rng);
        let [good, emptied, returns] = nodes;
        let [elections, given_up, sold, later_elections] = [4, 120, 120, 3].map(|it| cluster.rng.random_range(0..it));
        let [good_boots, is_replaced, returning_boots, boots_again] = [(); 4].map(|()| cluster.rng.random_bool(0.5));
        if good_boots {
            power_off(&mut cluster, good)
        } else {
            cluster.kill(good)
        }
        hold_elections(&mut cluster, elections);
        sell_many(&mut cluster, &format!("given up{round}"), given_up);
        if returning_boots {
            power_off(&mut cluster, returns)
        } else {
            cluster.kill(returns)
        }
        let folder: Folder = cluster.host(returns).disk.medium().folder.clone();
        if is_replaced {
            cluster.wipe(returns);
        }
        cluster.wipe(emptied);
        cluster.start(good);
        cluster.pass(2_000);
        let clock = RIGHT.filter(|_| cluster.rng.random());
        for id in [emptied, good, returns] {
            let waits = |group| cluster.replica(id, group)?.waiting.filter(|why| why.contains("waits"));
            if waits(SHARD).or(waits(META)).is_some_and(|why| why.contains("disk")) {
                accept_risk(&mut cluster, id, clock);
            }
            let pause = cluster.rng.random_range(0..800);
            cluster.pass(pause);
        }
        sell_many(&mut cluster, &format!("sold{round}"), sold + 1);
        if is_replaced {
            await_agreement(&mut cluster, &nodes);
        }
        hold_elections(&mut cluster, later_elections);
        cluster.kill(returns);
        cluster.host(returns).disk.medium().folder = folder;
        if boots_again && !is_replaced && !returning_boots {
            power_off(&mut cluster, good);
            cluster.start(good);
        }
        cluster.start(returns);
        await_agreement(&mut cluster, &nodes);
        assert_eq!(count(&mut cluster, &format!("sold{round}")), sold + 1);
        assert_eq!(count(&mut cluster, &format!("given up{round}")), 0);
    }
}

#[test]
fn nothing_that_is_acknowledged_after_a_drawn_unsafe_recovery_is_lost() {
    for seed in 0..40 {
        println!("seed {seed}");
        draw_unsafe_recoveries(seed);
    }
}

#[test]
fn a_snapshot_that_an_unsafe_recovery_has_ended_is_not_listed_as_kept() {
    let mut cluster = Cluster::new(16);
    sell(&mut cluster, "seat");
    let at = now(&mut cluster);
    let ask = |cluster: &mut Cluster, call: SnapshotCall| cluster.call(3, META, Request::Snapshot(0, call.into()));
    let keep = SnapshotCall::Keep { name: "midnight".into(), at, keep_ms: DEFAULT_KEEP_MS };
    assert_eq!(ask(&mut cluster, keep), Some(Response::Done));
    assert!(matches!(get(&mut cluster, at, 0), Some(Response::Values { .. })));
    cluster.pass(100);

    [1, 2].into_iter().for_each(|id| cluster.wipe(id));
    cluster.pass(2_000);
    accept_risk(&mut cluster, 1, RIGHT);
    cluster.pass(20_000);
    assert_eq!(get(&mut cluster, at, 0), Some(Response::TooOld));
    let Some(Response::Snapshots(names)) = ask(&mut cluster, SnapshotCall::List) else { panic!("no list") };
    assert!(matches!(&names[..], [name] if name.lost), "the dead name is listed as kept: {names:?}");
    let keep = |name: &str, at| SnapshotCall::Keep { name: name.into(), at, keep_ms: DEFAULT_KEEP_MS };
    let found = ask(&mut cluster, SnapshotCall::Find(Past::Name("midnight".into())));
    assert_eq!(found, Some(Response::Readable(at)), "other shards must keep it");
    // For their sake it can get more time or another name, but it never passes for whole again.
    let dropping = SnapshotCall::Drop { name: "again".into(), at };
    for (call, count) in [(keep("midnight", at), 1), (keep("again", at), 2), (dropping, 1)] {
        assert_eq!(ask(&mut cluster, call), Some(Response::Done));
        let Some(Response::Snapshots(names)) = ask(&mut cluster, SnapshotCall::List) else { panic!("no list") };
        assert_eq!(Vec::from_iter(names.iter().map(|name| name.lost)), vec![true; count]);
        assert_eq!(get(&mut cluster, at, 0), Some(Response::TooOld));
    }

    let later = now(&mut cluster);
    assert_eq!(ask(&mut cluster, keep("later", later)), Some(Response::Done));
    cluster.pass(20_000);
    let Some(Response::Snapshots(names)) = ask(&mut cluster, SnapshotCall::List) else { panic!("no list") };
    assert_eq!(Vec::from_iter(names.iter().map(|name| (name.at, name.lost))), [(later, false), (at, true)]);
    assert_eq!(ask(&mut cluster, SnapshotCall::Find(Past::Name("later".into()))), Some(Response::Readable(later)));
    assert!(matches!(get(&mut cluster, later, 0), Some(Response::Values { .. })));
}

/// Had the other two committed the entry instead, the good disk would be the same.
#[test]
#[should_panic(expected = "the refunded sale has committed")]
fn an_unsafe_recovery_commits_no_sale_that_the_lost_disks_had_rolled_back() {
    let mut cluster = Cluster::new(3);
    sell(&mut cluster, "first 0");
    let good = await_leader(&mut cluster);
    let lost = Vec::from_iter((1..=3).filter(|&id| id != good));
    let Some(Response::Timestamp(start_ts)) = cluster.call(good, META, Request::Timestamp) else { panic!() };
    let Request::Commit(commit) = cluster.writing("refunded 0") else { unreachable!() };
    let txn = commit.txn.id;
    cluster.cuts = lost.iter().flat_map(|&id| [(good, id), (id, good)]).collect();
    assert_eq!(cluster.call(good, SHARD, Request::Commit(Commit { start_ts, ..commit })), None);
    cluster.pass(3_000);
    let settled = cluster.call(lost[0], SHARD, Request::Rollback { txn, start_ts });
    assert!(matches!(settled, Some(Response::Decided(Verdict::RolledBack { .. }))), "{settled:?}");

    lost.iter().for_each(|&id| cluster.kill(id));
    cluster.cuts.clear();
    lost.iter().for_each(|&id| cluster.wipe(id));
    cluster.pass(2_000);
    accept_risk(&mut cluster, lost[0], RIGHT);
    assert_eq!(count(&mut cluster, "refunded"), 0, "the refunded sale has committed");
}
