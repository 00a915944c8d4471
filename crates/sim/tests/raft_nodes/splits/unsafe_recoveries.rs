//! An operator recovers or abandons a shard while it splits.

use super::*;
use crate::missing_rows::reopen;

/// A split waits for a node that is away for as long as these tests last.
pub fn patient(seed: u64) -> Cluster {
    let mut cluster = loaded(seed);
    cluster.tuning.dead_after_ms = 300_000;
    restart_all(&mut cluster);
    cluster.pass(3_000);
    cluster
}

/// Returns the new row.
#[track_caller]
pub fn sell(cluster: &mut Cluster, id: NodeId, shard: GroupId, name: &str) -> Key {
    let map = map(cluster, id);
    let key = (0..).map(|number| format!("{name}{number}")).find(|key| map.owner(key.as_bytes(), 2) == shard).unwrap();
    cluster.layout = 2;
    cluster.wait_for(10_000, |cluster| {
        let Some(Response::Timestamp(start_ts)) = cluster.call(id, META, Request::Timestamp) else { return false };
        let Request::Commit(mut commit) = cluster.writing(&key) else { unreachable!() };
        (commit.txn.primary, commit.start_ts) = (shard, start_ts);
        matches!(cluster.call(id, shard, Request::Commit(commit)), Some(Response::Decided(Verdict::Committed(_))))
    });
    key.into()
}

#[track_caller]
fn keys(cluster: &mut Cluster, shard: GroupId) -> Vec<Key> {
    let found = (0..2_000).find_map(|_| match cluster.call(1, shard, scan_all()) {
        Some(Response::Rows { rows, .. }) => Some(rows.into_iter().map(|(key, _)| key).collect()),
        _ => None,
    });
    found.unwrap_or_else(|| panic!("shard {shard} does not serve: {:#?}", cluster.events))
}

fn first_rows(cluster: &mut Cluster, shard: GroupId) -> Vec<Key> {
    let map = map(cluster, 1);
    rows().filter(|key| map.owner(key, 2) == shard).collect()
}

/// As often as a replica waits for it, until these groups serve.
#[track_caller]
fn accept_risk(cluster: &mut Cluster, nodes: &[NodeId], groups: &[GroupId]) {
    cluster.wait_for(30_000, |cluster| {
        cluster.pass(2_000);
        let risk = Risk { unix_micros: 1_800_000_000_000_000 + cluster.now_ms * 1_000, ..Risk::default() };
        nodes.iter().for_each(|&id| _ = cluster.command(id, Command::AcceptRisk(risk)));
        groups.iter().all(|&group| cluster.leader(group).is_some())
    });
}

#[track_caller]
fn abandon(cluster: &mut Cluster, shard: GroupId) {
    (1..=3).for_each(|id| _ = cluster.command(id, Command::AcceptRisk(Risk { group: Some(shard), ..Risk::default() })));
    let first = map(cluster, 1).replicas(shard)[0];
    let call = cluster.send(first, shard, Request::Command(Command::AbandonShard { unix_micros: 0 }.into()));
    cluster.wait_for(7_000, |cluster| cluster.replies.contains_key(&call));
    assert_eq!(cluster.replies[&call], Response::Done);
}

fn lose_stores(cluster: &mut Cluster, shard: GroupId) {
    (1..=3).for_each(|id| cluster.kill(id));
    (1..=3).for_each(|id| cluster.host(id).disk.medium().damage_store(shard));
    (1..=3).for_each(|id| cluster.start(id));
}

#[test]
fn the_loss_of_two_disks_at_any_step_costs_no_row_of_the_third() {
    for kept in 1..=2 {
        at_every_step(|cluster| {
            let lost = Vec::from_iter((1..=3).filter(|&id| id != kept));
            lost.iter().for_each(|&id| cluster.wipe(id));
            accept_risk(cluster, &lost, &[SHARD, CHILD, META]);
        });
    }
}

#[test]
fn a_child_that_an_unsafe_recovery_gave_up_brings_nothing_back_and_stops_nobody() {
    for seed in 0..4 {
        let mut cluster = patient(seed);
        plan(&mut cluster, 2);
        cluster.pass(100);
        cluster.kill(1);
        (0..20).for_each(|row| _ = sell(&mut cluster, 2, CHILD, &format!("given up {row} ")));
        cluster.kill(3);
        cluster.wipe(2);
        cluster.start(1);
        accept_risk(&mut cluster, &[2], &[SHARD, CHILD, META]);
        let sold = sell(&mut cluster, 1, CHILD, "sold");

        cluster.start(3);
        cluster.wait_for(15_000, |cluster| {
            assert!([1, 2].into_iter().all(|id| cluster.replica(id, CHILD).unwrap().waiting.is_none()));
            map(cluster, 1).layout == 2 && stored(cluster, 3, CHILD).contains(&sold)
        });
        let expected = [first_rows(&mut cluster, CHILD), vec![sold]].concat();
        assert_eq!(keys(&mut cluster, CHILD), expected);
        cluster.wait_for(5_000, |cluster| stored(cluster, 3, CHILD) == expected);
        cluster.kill(1);
        sell(&mut cluster, 2, CHILD, "without the first");
    }
}

#[test]
fn a_child_that_the_meta_group_has_forgotten_is_deleted() {
    let mut cluster = patient(5);
    cluster.send(2, META, Request::Command(Command::Split(Cut::To(2)).into()));
    let kept = cluster.leader(META).unwrap() % 3 + 1;
    let (wiped, away) = (kept % 3 + 1, (kept + 1) % 3 + 1);
    let says_fit =
        |message: &leasehold_node::PeerMessage| message.from == kept && format!("{message:?}").contains("Fit {");
    cluster.wait_for(1_000, |cluster| cluster.in_flight.iter().any(says_fit));
    cluster.kill(kept);
    cluster.pass(500);
    sell(&mut cluster, away, CHILD, "given up");
    cluster.kill(away);
    cluster.wipe(wiped);
    cluster.in_flight.clear();
    cluster.start(kept);
    accept_risk(&mut cluster, &[wiped], &[SHARD, META]);
    assert_eq!(map(&mut cluster, kept).shards.len(), 1);

    cluster.start(away);
    cluster.wait_for(5_000, |cluster| cluster.replica(away, CHILD).is_none());
    cluster.pass(5_000);
    plan(&mut cluster, 2);
    await_end(&mut cluster, 1, 2);
    assert_whole(&mut cluster, 1);
}

#[test]
fn a_parent_that_is_abandoned_before_the_birth_leaves_a_child_to_abandon() {
    let mut cluster = patient(6);
    plan(&mut cluster, 2);
    lose_stores(&mut cluster, SHARD);
    cluster.pass(2_000);
    abandon(&mut cluster, SHARD);
    cluster.pass(2_000);
    abandon(&mut cluster, CHILD);
    await_end(&mut cluster, 1, 2);
    for shard in [SHARD, CHILD] {
        let sold = sell(&mut cluster, 1, shard, "sold");
        reopen(&mut cluster, shard);
        assert_eq!(keys(&mut cluster, shard), [sold]);
    }
}

#[test]
fn a_parent_that_is_abandoned_after_the_birth_leaves_the_child_its_rows() {
    let mut cluster = patient(7);
    plan(&mut cluster, 2);
    cluster.pass(100);
    cluster.kill(2);
    let sold = sell(&mut cluster, 1, CHILD, "sold");
    // It is to begin the empty parent, and would lead a second child.
    cluster.wait_for(2_000, |cluster| map(cluster, 1).replicas(SHARD)[0] == 2);
    lose_stores(&mut cluster, SHARD);
    cluster.pass(2_000);
    assert_eq!(map(&mut cluster, 1).planned(), Some(CHILD));
    abandon(&mut cluster, SHARD);
    await_end(&mut cluster, 1, 2);
    assert_eq!(keys(&mut cluster, CHILD), [first_rows(&mut cluster, CHILD), vec![sold]].concat());
    reopen(&mut cluster, SHARD);
    assert!(keys(&mut cluster, SHARD).is_empty());
}

#[test]
fn a_child_that_loses_every_store_before_the_split_has_ended_can_be_abandoned() {
    let mut cluster = patient(8);
    plan(&mut cluster, 2);
    cluster.wait_for(10_000, |cluster| {
        cluster.in_flight.retain(|message| !format!("{message:?}").contains("Born {"));
        (1..=3).all(|id| stored(cluster, id, SHARD).len() < ROWS)
    });
    lose_stores(&mut cluster, CHILD);
    cluster.pass(2_000);
    assert_eq!(map(&mut cluster, 1).planned(), Some(CHILD));
    abandon(&mut cluster, CHILD);
    await_end(&mut cluster, 1, 2);
    assert_eq!(keys(&mut cluster, SHARD), first_rows(&mut cluster, SHARD));
    let sold = sell(&mut cluster, 1, CHILD, "sold");
    reopen(&mut cluster, CHILD);
    assert_eq!(keys(&mut cluster, CHILD), [sold]);
}

/// Node 3 misses the whole split, and the child then moves to three new nodes. Those are down while the parent is
/// recovered from node 3.
fn unsafe_recovery_the_parent_of_a_child_that_has_moved(seed: u64) -> (Cluster, Vec<NodeId>) {
    let mut cluster = loaded(seed);
    plan(&mut cluster, 2);
    cluster.pass(100);
    cluster.kill(3);
    await_end(&mut cluster, 1, 2);
    sell(&mut cluster, 1, CHILD, "sold");
    let added = [(); 5].map(|()| Command::AddNode { address: cluster.add_host(), zone: String::new() });
    for command in added.into_iter().chain([1, 2].map(|node| Command::Drain { node })) {
        assert_eq!(cluster.command(1, command), Some(Response::Done));
    }
    let hold_other_moves = |cluster: &mut Cluster| {
        cluster
            .in_flight
            .retain(|it| it.subjects().all(|(group, _)| group == CHILD) || !format!("{it:?}").contains("Chunk"));
    };
    cluster.wait_for(40_000, |cluster| {
        hold_other_moves(cluster);
        map(cluster, 1).replicas(CHILD).iter().all(|&id| id > 3)
    });
    cluster.start(3);
    cluster.wait_for(5_000, |cluster| {
        hold_other_moves(cluster);
        cluster.in_flight.retain(|it| it.to != 3 || it.subjects().next().is_none());
        map(cluster, 3) == map(cluster, 1)
    });
    cluster.in_flight.clear();
    let homes = map(&mut cluster, 3).replicas(CHILD).to_vec();
    homes.iter().for_each(|&id| cluster.kill(id));
    [1, 2].into_iter().for_each(|id| cluster.wipe(id));
    cluster.pass(2_000);
    cluster.command(1, Command::AcceptRisk(Risk { group: Some(SHARD), ..Risk::default() }));
    cluster.wait_for(20_000, |cluster| stored(cluster, 3, SHARD) == first_rows(cluster, SHARD));
    cluster.kill(3);
    homes.iter().chain(&[3]).for_each(|&id| cluster.start(id));
    (cluster, homes)
}

#[track_caller]
fn await_end_of_reserves(cluster: &mut Cluster) {
    cluster.wait_for(10_000, |cluster| {
        (1..=3).all(|id| cluster.replica(id, CHILD).is_none() || map(cluster, id).replicas(CHILD).contains(&id))
    });
}

#[test]
fn an_unsafe_recovery_keeps_the_rows_of_a_child_that_had_moved_away_and_lost_every_disk() {
    for seed in 20..26 {
        let (mut cluster, homes) = unsafe_recovery_the_parent_of_a_child_that_has_moved(seed);
        homes.into_iter().for_each(|id| cluster.wipe(id));
        accept_risk(&mut cluster, &Vec::from_iter(1..=8), &[SHARD, CHILD, META]);
        assert_whole(&mut cluster, 1);
        await_end_of_reserves(&mut cluster);
        assert_whole(&mut cluster, 1);
    }
}

#[test]
fn a_childs_reserve_gives_way_to_any_disk_of_its_own() {
    for (seed, lost) in (26..).zip([0, 1, 2, 2]) {
        let (mut cluster, homes) = unsafe_recovery_the_parent_of_a_child_that_has_moved(seed);
        homes[..lost].iter().for_each(|&id| cluster.wipe(id));
        accept_risk(&mut cluster, &Vec::from_iter(1..=8), &[SHARD, CHILD, META]);
        assert_eq!(keys(&mut cluster, CHILD).len(), first_rows(&mut cluster, CHILD).len() + 1);
        await_end_of_reserves(&mut cluster);
    }
}

#[test]
fn an_unsafe_recovery_ends_although_its_disk_was_sent_a_splits_entry_and_not_its_map() {
    assert!(serves_from_one_disk(false, |_| ()));
    assert!(serves_from_one_disk(true, |_| ()), "the repair never ends");
}

/// An open bug: journal/bugs/recovery-loses-a-split.md. A node that sees no newer map's epoch takes the entry, as 0.4.0 did.
#[test]
#[should_panic(expected = "the repair never ends")]
fn an_unsafe_recovery_ends_although_an_earlier_release_has_left_its_disk_a_splits_entry_and_no_map() {
    let hide_epoch = |message: &mut leasehold_node::PeerMessage| {
        let bytes = format::encode(message);
        let head = (message.cluster, message.from, message.to, message.reactor, message.format);
        let (before, rest) = bytes.split_at(format::encode(&head).len());
        let last_of_epoch = rest.iter().position(|&byte| byte < 0x80).unwrap();
        *message = format::decode(&[before, &[0], &rest[last_of_epoch + 1..]].concat()).unwrap();
    };
    assert!(serves_from_one_disk(false, hide_epoch));
    assert!(serves_from_one_disk(true, hide_epoch), "the repair never ends");
}

fn serves_from_one_disk(misses_the_map: bool, edit: impl Fn(&mut leasehold_node::PeerMessage)) -> bool {
    let mut cluster = patient(5);
    let leaders = [SHARD, META].map(|group| cluster.leader(group).unwrap());
    let kept = (1..=3).find(|id| !leaders.contains(id)).unwrap();
    cluster.send(2, META, Request::Command(Command::Split(Cut::To(2)).into()));
    cluster.wait_for(1_000, |cluster| {
        cluster.in_flight.iter().any(|it| it.from == kept && format!("{it:?}").contains("Fit {"))
    });
    let paused = cluster.host(kept).node.take();
    await_birth(&mut cluster);
    let entry = cluster.replica(leaders[0], SHARD).unwrap().last_index;
    cluster.host(kept).node = paused;
    let refused_by = cluster.now_ms + 4_000;
    cluster.wait_for(5_000, |cluster| {
        let has_the_map = |text: String| text.contains("Map") || text.contains(&META.to_string());
        cluster.in_flight.retain(|it| !(misses_the_map && it.to == kept && has_the_map(format!("{it:?}"))));
        cluster.in_flight.iter_mut().filter(|it| it.to == kept).for_each(&edit);
        cluster.replica(kept, SHARD).unwrap().last_index >= entry || misses_the_map && cluster.now_ms >= refused_by
    });
    assert_eq!(map(&mut cluster, kept).shards.len(), if misses_the_map { 1 } else { 2 });

    let lost = Vec::from_iter((1..=3).filter(|&id| id != kept));
    lost.iter().for_each(|&id| cluster.wipe(id));
    cluster.in_flight.clear();
    (0..30).any(|_| {
        cluster.pass(2_000);
        let risk = Risk { unix_micros: 1_800_000_000_000_000 + cluster.now_ms * 1_000, ..Risk::default() };
        lost.iter().for_each(|&id| _ = cluster.command(id, Command::AcceptRisk(risk)));
        cluster.layout = map(&mut cluster, kept).layout;
        let count = |shard| match cluster.call(kept, shard, scan_all()) {
            Some(Response::Rows { rows, .. }) => rows.len(),
            _ => 0,
        };
        [SHARD, CHILD].map(count).iter().sum::<usize>() == ROWS
    })
}
