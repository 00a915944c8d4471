//! Stores lose ranges while their shard splits.

use super::unsafe_recoveries::{patient, sell};
use super::*;
use leasehold_machine::rows::{Hole, Part, Space};
use leasehold_sim::disk::Rot;

/// Each row stays on one node. Files are shared, so a child that exists has the same damage.
fn damage_two_copies_of_each_row(cluster: &mut Cluster, unnoticed_ms: u64) {
    let found_at = (cluster.now_ms + unnoticed_ms) * 1_000;
    for (row, key) in (0..).zip(rows()) {
        for (id, shard) in (1..=3).filter(|id| id % 3 != row % 3).flat_map(|id| [(id, SHARD), (id, CHILD)]) {
            let rot = Rot { range: Hole::of_key(Space::Rows, &key), spared: 0, found_at };
            cluster.host(id).disk.medium().damage_range(shard, rot);
        }
    }
}

/// A mend may bring rows of the other side too, which no call sees.
fn await_mending(cluster: &mut Cluster) {
    let map = map(cluster, 1);
    cluster.wait_for(15_000, |cluster| {
        (1..=3).all(|id| {
            cluster.host(id).disk.medium().damaged_ranges().next().is_none()
                && rows().all(|key| stored(cluster, id, map.shard_of(&key)).contains(&key))
        })
    });
}

#[test]
fn holes_that_open_at_any_step_are_mended_on_both_sides() {
    for unnoticed_ms in [0, 300] {
        at_every_step_until(|cluster| damage_two_copies_of_each_row(cluster, unnoticed_ms), await_mending);
    }
}

#[test]
fn holes_are_mended_although_a_fork_hangs_and_its_node_then_crashes() {
    for slow in 1..=3 {
        let mut cluster = loaded(slow);
        plan(&mut cluster, 2);
        cluster.host(slow).disk.medium().stalled_checkpoints = Some(CHILD);
        damage_two_copies_of_each_row(&mut cluster, 1_000);
        cluster.pass(3_000);
        cluster.kill(slow);
        cluster.host(slow).disk.medium().stalled_checkpoints = None;
        cluster.start(slow);
        await_end(&mut cluster, 1, 2);
        // Until the first fork has been deleted.
        cluster.pass(2_000);
        assert_whole(&mut cluster, 1);
        await_mending(&mut cluster);
    }
}

#[test]
fn a_parents_old_store_that_is_kept_for_a_lost_row_does_not_hold_up_the_child() {
    let mut cluster = patient(10);
    plan(&mut cluster, 2);
    cluster.pass(100);
    cluster.kill(3);
    let planned = map(&mut cluster, 1);
    let row = rows().find(|key| planned.owner(key, 2) == SHARD).unwrap();
    (0..300).for_each(|number| _ = sell(&mut cluster, 1, SHARD, &format!("later {number} ")));
    cluster.pass(5_000);
    // Without the change log, nothing shows that the old store's row is current.
    let records = Hole { part: Part::Verdicts, start: Key::new(), end: vec![u8::MAX; 25].into() };
    for (id, range) in (1..=2).flat_map(|id| [(id, Hole::of_key(Space::Rows, &row)), (id, records.clone())]) {
        cluster.host(id).disk.medium().damage_range(SHARD, Rot { range, spared: 0, found_at: 0 });
    }
    cluster.pass(100);
    cluster.start(3);
    cluster.wait_for(15_000, |cluster| cluster.replica(1, SHARD).unwrap().integrity.older_copy == Some(3));
    cluster.wipe(2);
    sell(&mut cluster, 1, CHILD, "sold");
}

/// Node 3 has missed the split, and the logs no longer reach it. Returns a row of the child that only its store can read.
fn strand_the_last_copy_in_a_parent(cluster: &mut Cluster) -> Key {
    leave_the_last_copy_in_a_parent(cluster, outrun_node_3, |_| ())
}

fn outrun_node_3(cluster: &mut Cluster) {
    (0..300).for_each(|number| _ = sell(cluster, 1, SHARD, &format!("later {number} ")));
    cluster.pass(5_000);
}

/// Node 3 is down for the split, and for what happens `before` and `after` the damage.
fn leave_the_last_copy_in_a_parent(cluster: &mut Cluster, before: fn(&mut Cluster), after: fn(&mut Cluster)) -> Key {
    // A restart takes a store back to its checkpoint.
    let loaded = cluster.replica(3, SHARD).unwrap().applied;
    assert!(cluster.put(1, &"long".repeat(1_000)));
    cluster.wait_for(2_000, |cluster| cluster.replica(3, SHARD).unwrap().checkpointed >= loaded);
    plan(cluster, 2);
    cluster.pass(100);
    cluster.kill(3);
    let planned = map(cluster, 1);
    let row = rows().find(|key| planned.owner(key, 2) == CHILD).unwrap();
    await_birth(cluster);
    sell(cluster, 1, CHILD, "first");
    before(cluster);
    for id in 1..=2 {
        let rot = Rot { range: Hole::of_key(Space::Rows, &row), spared: 0, found_at: 0 };
        cluster.host(id).disk.medium().damage_range(CHILD, rot);
    }
    cluster.pass(100);
    after(cluster);
    cluster.start(3);
    assert_eq!(stores_with(cluster, &row), [(3, SHARD)]);
    row
}

fn stores_with(cluster: &mut Cluster, row: &Key) -> Vec<(NodeId, GroupId)> {
    let stores = (1..=3).flat_map(|id| [(id, SHARD), (id, CHILD)]);
    stores.filter(|&(id, shard)| stored(cluster, id, shard).contains(row)).collect()
}

#[test]
fn a_parent_keeps_its_log_for_a_replica_that_has_missed_the_split_and_can_mend_the_child() {
    // The child has found its damage, or nothing has met it.
    for found_at in [0, u64::MAX] {
        let mut cluster = patient(16);
        plan(&mut cluster, 2);
        cluster.pass(100);
        cluster.kill(3);
        let planned = map(&mut cluster, 1);
        let row = rows().find(|key| planned.owner(key, 2) == CHILD).unwrap();
        await_birth(&mut cluster);
        sell(&mut cluster, 1, CHILD, "first");
        cluster.pass(100);
        // Without the change log, only a store that catches up can give the row.
        let records = Hole { part: Part::Verdicts, start: vec![u8::MAX; 16].into(), end: vec![u8::MAX; 25].into() };
        for (id, range) in (1..=2).flat_map(|id| [(id, Hole::of_key(Space::Rows, &row)), (id, records.clone())]) {
            cluster.host(id).disk.medium().damage_range(CHILD, Rot { range, spared: 0, found_at });
        }
        (0..300).for_each(|number| _ = sell(&mut cluster, 1, SHARD, &format!("later {number} ")));
        cluster.pass(5_000);
        cluster.start(3);
        cluster.pass(10_000);
        assert_eq!(stores_with(&mut cluster, &row), [1, 2, 3].map(|id| (id, CHILD)));
        assert_eq!(cluster.said("shard 0: installed a snapshot"), 0);
        assert!(cluster.replica(1, SHARD).unwrap().first_index > 200, "the log is still kept");
    }
}

/// Its change log goes too, so only a store that catches up can give the row.
fn lose_a_childs_row(cluster: &mut Cluster, hosts: [NodeId; 2]) -> Key {
    let split = map(cluster, 1);
    let row = rows().find(|key| split.shard_of(key) == CHILD).unwrap();
    let records = Hole { part: Part::Verdicts, start: vec![u8::MAX; 16].into(), end: vec![u8::MAX; 25].into() };
    for (id, range) in hosts.into_iter().flat_map(|id| [(id, Hole::of_key(Space::Rows, &row)), (id, records.clone())]) {
        cluster.host(id).disk.medium().damage_range(CHILD, Rot { range, spared: 0, found_at: 0 });
    }
    row
}

fn child_reads(cluster: &mut Cluster, row: Key) -> bool {
    let get = Request::Get(Get { at: Timestamp::NONE, keys: vec![row.clone()] });
    match cluster.call(cluster.leader(CHILD).unwrap(), CHILD, get) {
        Some(Response::Values { values, .. }) if values == [Some(row)] => true,
        Some(Response::Damaged { .. }) => false,
        answer => panic!("{answer:?}"),
    }
}

/// No log and no change record is left to show that the row has not changed.
#[test]
fn a_childs_row_is_damaged_and_its_older_copy_is_kept_once_the_other_replicas_have_moved() {
    let is_mended = |drained: &[NodeId], hosts: [NodeId; 2]| {
        let mut cluster = loaded(16);
        (cluster.tuning.retained_bytes, cluster.tuning.log_for_store) = (40_000, 0);
        restart_all(&mut cluster);
        cluster.pass(3_000);
        plan(&mut cluster, 2);
        cluster.pass(100);
        let missed = cluster.replica(3, SHARD).unwrap().last_index + 1;
        let is_reached =
            |cluster: &Cluster| (1..=2).any(|id| cluster.replica(id, SHARD).unwrap().first_index <= missed);
        cluster.kill(3);
        // The split ends once node 3 counts as dead. After a restart the others wait for it anew, so it is not replaced.
        await_end(&mut cluster, 1, 2);
        cluster.tuning.dead_after_ms = 300_000;
        (1..=2).for_each(|id| cluster.kill(id));
        (1..=2).for_each(|id| cluster.start(id));
        sell(&mut cluster, 1, CHILD, "first");
        sell(&mut cluster, 1, SHARD, &"long".repeat(1_000));
        cluster.pass(3_000);
        // The new disks have room for the child, and not for the parent.
        for id in 4..=5 {
            let address = cluster.add_host();
            cluster.host(id).disk.medium().free_bytes = 6_000;
            assert_eq!(cluster.command(1, Command::AddNode { address, zone: String::new() }), Some(Response::Done));
        }
        cluster.pass(3_000);
        for &node in drained {
            assert_eq!(cluster.command(1, Command::Drain { node }), Some(Response::Done));
        }
        cluster.wait_for(30_000, |cluster| drained.iter().all(|&id| cluster.replica(id, CHILD).is_none()));
        assert!(is_reached(&cluster));

        let row = lose_a_childs_row(&mut cluster, hosts);
        (0..20).for_each(|number| _ = sell(&mut cluster, 1, SHARD, &format!("{number:04000}")));
        cluster.pass(2_000);
        cluster.start(3);
        cluster.pass(10_000);
        let is_named = cluster.replica(hosts[0], CHILD).unwrap().integrity.older_copy == Some(3);
        let (is_kept, reads) = (stored(&mut cluster, 3, CHILD).contains(&row), child_reads(&mut cluster, row));
        assert!(reads || is_kept && is_named, "the last copy has been deleted");
        reads
    };
    assert!(is_mended(&[], [1, 2]));
    assert!(!is_mended(&[1, 2], [4, 5]));
}

#[test]
fn a_parent_does_not_move_away_from_a_dead_replica_that_can_mend_the_child() {
    let is_mended = |spares| {
        let mut cluster = loaded(16);
        plan(&mut cluster, 2);
        cluster.pass(100);
        cluster.kill(3);
        await_end(&mut cluster, 1, 2);
        sell(&mut cluster, 1, CHILD, "first");
        cluster.pass(100);
        let row = lose_a_childs_row(&mut cluster, [1, 2]);
        for _ in 0..spares {
            let address = cluster.add_host();
            assert_eq!(cluster.command(1, Command::AddNode { address, zone: String::new() }), Some(Response::Done));
        }
        cluster.pass(10_000);
        cluster.start(3);
        cluster.pass(30_000);
        child_reads(&mut cluster, row)
    };
    assert!(is_mended(0));
    assert!(is_mended(1), "the row is lost");
}

#[test]
fn a_parents_snapshot_spares_the_last_copy_of_a_childs_row() {
    let mut cluster = patient(11);
    let row = strand_the_last_copy_in_a_parent(&mut cluster);
    cluster.pass(10_000);
    assert!(!stores_with(&mut cluster, &row).is_empty(), "the last copy has been deleted");
    assert_eq!(stores_with(&mut cluster, &row), [1, 2, 3].map(|id| (id, CHILD)));
    let get = Request::Get(Get { at: Timestamp::NONE, keys: vec![row.clone()] });
    assert!(matches!(cluster.call(1, CHILD, get), Some(Response::Values { values, .. }) if values == [Some(row)]));
    assert!(cluster.replica(3, SHARD).unwrap().is_current);
}

#[test]
fn a_childs_row_that_nothing_vouches_for_is_kept_from_its_parents_old_store_until_it_is_given_up() {
    let mut cluster = patient(12);
    let row = strand_the_last_copy_in_a_parent(&mut cluster);
    for id in 1..=2 {
        let range = Hole { part: Part::Verdicts, start: Key::new(), end: vec![u8::MAX; 25].into() };
        cluster.host(id).disk.medium().damage_range(CHILD, Rot { range, spared: 0, found_at: 0 });
    }
    cluster.pass(10_000);
    let leader = cluster.leader(CHILD).unwrap();
    assert_eq!(stores_with(&mut cluster, &row), [(3, CHILD)]);
    assert!([SHARD, CHILD].iter().all(|&it| cluster.replica(3, it).unwrap().is_current));
    assert_eq!(cluster.replica(leader, CHILD).unwrap().integrity.older_copy, Some(3));
    [SHARD, CHILD].into_iter().for_each(|shard| _ = sell(&mut cluster, 1, shard, "sold"));

    let give_up = Command::GiveUp(DamagedRange { contents: Contents::Rows, start: Key::new(), end: None });
    cluster.call(leader, CHILD, Request::Command(Box::new(give_up)));
    cluster.wait_for(10_000, |cluster| stores_with(cluster, &row).is_empty());
}

#[test]
fn a_childs_row_is_mended_from_its_parents_old_store_although_only_the_snapshot_meets_the_damage() {
    let mut cluster = patient(11);
    let row = leave_the_last_copy_in_a_parent(&mut cluster, outrun_node_3, |_| ());
    cluster.kill(3);
    (1..=2).for_each(|id| cluster.host(id).disk.medium().heal(CHILD));
    cluster.pass(2_000);
    (1..=2).for_each(|id| cluster.host(id).disk.medium().damage_row(CHILD, &row));
    cluster.start(3);
    cluster.pass(10_000);
    assert_eq!(stores_with(&mut cluster, &row), [1, 2, 3].map(|id| (id, CHILD)));
}

fn lose_the_childs_change_log(cluster: &mut Cluster) {
    for id in 1..=2 {
        let range = Hole { part: Part::Verdicts, start: Key::new(), end: vec![u8::MAX; 25].into() };
        cluster.host(id).disk.medium().damage_range(CHILD, Rot { range, spared: 0, found_at: 0 });
    }
}

#[test]
fn a_childs_last_copy_outlasts_a_crash_at_every_step_of_its_parents_replacement() {
    for step in 0..16 {
        let mut cluster = patient(12);
        let row = leave_the_last_copy_in_a_parent(&mut cluster, outrun_node_3, lose_the_childs_change_log);
        cluster.host(3).disk.medium().store_lag = 1_000;
        cluster.wait_for(10_000, |cluster| cluster.said("shard 0: installed a snapshot") > 0);
        cluster.pass(2 * step);
        cluster.kill(3);
        cluster.start(3);
        cluster.pass(3_000);
        assert_eq!(stores_with(&mut cluster, &row), [(3, CHILD)], "after a crash at step {step}");
    }
}

#[test]
fn a_parents_old_store_is_saved_with_the_childs_rows_that_are_in_no_checkpoint() {
    [false, true].into_iter().for_each(keep_a_row_that_is_in_no_checkpoint);
}

/// After a restart it is only in node 3's log.
fn keep_a_row_that_is_in_no_checkpoint(restarts: bool) {
    let mut cluster = patient(12);
    plan(&mut cluster, 2);
    let planned = loop {
        cluster.step();
        let map = map(&mut cluster, 1);
        if map.planned().is_some() {
            break map;
        }
    };
    let row =
        Key::from((0..).map(|it| format!("late{it}")).find(|it| planned.owner(it.as_bytes(), 2) == CHILD).unwrap());
    assert!(cluster.put(1, std::str::from_utf8(&row).unwrap()));
    cluster.wait_for(100, |cluster| stored(cluster, 3, SHARD).contains(&row));
    cluster.cuts = vec![(1, 3), (3, 1), (2, 3), (3, 2)];
    await_birth(&mut cluster);
    sell(&mut cluster, 1, CHILD, "first");
    outrun_node_3(&mut cluster);
    (1..=2).for_each(|id| cluster.host(id).disk.medium().damage_row(CHILD, &row));
    lose_the_childs_change_log(&mut cluster);
    assert!(cluster.replica(3, CHILD).is_none());
    if restarts {
        cluster.kill(3);
        cluster.start(3);
    }
    cluster.cuts.clear();
    cluster.pass(5_000);
    for _ in 0..3 {
        assert_eq!(stores_with(&mut cluster, &row), [(3, CHILD)], "the last copy has been deleted");
        cluster.kill(3);
        cluster.start(3);
        cluster.pass(500);
    }
}

/// The child has no majority, so it cannot wait for node 3's parent to get to the split.
#[test]
fn a_parent_that_splits_after_its_child_was_rebuilt_leaves_it_the_last_copy_of_a_row() {
    let mut cluster = loaded(14);
    let row = leave_the_last_copy_in_a_parent(
        &mut cluster,
        |cluster| await_end(cluster, 1, 2),
        |cluster| {
            lose_the_childs_change_log(cluster);
            cluster.host(3).disk.medium().backlogged = Some(SHARD);
        },
    );
    cluster.pass(3_000);
    cluster.kill(2);
    cluster.wait_for(15_000, |cluster| cluster.said("shard 1: installed a snapshot") > 0);
    cluster.host(3).disk.medium().backlogged = None;
    cluster.pass(5_000);
    assert_eq!(
        (cluster.said("shard 0: installed a snapshot"), stored(&mut cluster, 3, SHARD).contains(&row)),
        (0, false)
    );
    assert!(stores_with(&mut cluster, &row).contains(&(3, CHILD)), "the last copy has been deleted");
}

#[test]
fn a_parents_old_store_is_kept_for_an_earlier_version_of_a_childs_row() {
    let is_kept = |before| {
        let mut cluster = patient(11);
        let row = leave_the_last_copy_in_a_parent(&mut cluster, before, |_| ());
        cluster.pass(10_000);
        !stores_with(&mut cluster, &row).is_empty()
    };
    let resell = |cluster: &mut Cluster| {
        let (split, start_ts) = (map(cluster, 1), crate::lost_ranges::now(cluster));
        let row = rows().find(|key| split.owner(key, 2) == CHILD).unwrap();
        let Request::Commit(commit) = cluster.writing(std::str::from_utf8(&row).unwrap()) else { unreachable!() };
        let commit = Commit { txn: Txn { primary: CHILD, ..commit.txn }, start_ts, ..commit };
        let answer = cluster.call(1, CHILD, Request::Commit(commit));
        assert!(matches!(answer, Some(Response::Decided(Verdict::Committed(_)))), "{answer:?}");
        outrun_node_3(cluster);
    };
    assert!(is_kept(outrun_node_3 as fn(&mut Cluster)));
    assert!(is_kept(resell), "the last copy has been deleted");
}

#[test]
fn a_parent_serves_beside_a_dead_node_although_an_old_store_is_kept_for_its_child() {
    let serves = |without_change_log: &[NodeId]| {
        let mut cluster = patient(12);
        strand_the_last_copy_in_a_parent(&mut cluster);
        for &id in without_change_log {
            let range = Hole { part: Part::Verdicts, start: Key::new(), end: vec![u8::MAX; 25].into() };
            cluster.host(id).disk.medium().damage_range(CHILD, Rot { range, spared: 0, found_at: 0 });
        }
        cluster.pass(10_000);
        cluster.kill(2);
        cluster.pass(10_000);
        let row = rows().find(|key| map(&mut cluster, 1).owner(key, 2) == SHARD).unwrap();
        let get = Request::Get(Get { at: Timestamp::NONE, keys: vec![row] });
        matches!(cluster.call(1, SHARD, get), Some(Response::Values { .. }))
    };
    assert!(serves(&[]));
    assert!(serves(&[1, 2]), "the parent has no majority");
}

#[test]
fn a_parent_that_has_moved_away_still_gives_the_last_copy_of_a_childs_row() {
    let mut cluster = loaded(13);
    let row = leave_the_last_copy_in_a_parent(
        &mut cluster,
        |cluster| {
            await_end(cluster, 1, 2);
            let address = cluster.add_host();
            cluster.host(4).disk.medium().stalled_checkpoints = Some(CHILD);
            assert_eq!(cluster.command(1, Command::AddNode { address, zone: String::new() }), Some(Response::Done));
            cluster.wait_for(20_000, |cluster| !map(cluster, 1).replicas(SHARD).contains(&3));
        },
        |cluster| {
            cluster.kill(4);
            cluster.host(4).disk.medium().stalled_checkpoints = None;
            cluster.start(4);
        },
    );
    cluster.pass(10_000);
    let stores = stores_with(&mut cluster, &row);
    assert!(stores.contains(&(1, CHILD)) || stores.contains(&(2, CHILD)), "the last copy has been deleted");
    assert!(!stores.contains(&(3, SHARD)));
}

#[test]
fn a_parent_that_applies_a_split_after_its_end_gives_the_child_the_last_copy_of_a_row() {
    let mut cluster = loaded(14);
    let row = leave_the_last_copy_in_a_parent(&mut cluster, |cluster| await_end(cluster, 1, 2), |_| ());
    // Without the change log, only a store that catches up can give the row.
    for id in 1..=2 {
        let range = Hole { part: Part::Verdicts, start: Key::new(), end: vec![u8::MAX; 25].into() };
        cluster.host(id).disk.medium().damage_range(CHILD, Rot { range, spared: 0, found_at: 0 });
    }
    cluster.pass(5_000);
    assert_eq!(stores_with(&mut cluster, &row), [1, 2, 3].map(|id| (id, CHILD)));
    assert_eq!(cluster.said("shard 0: installed a snapshot"), 0);
}

#[test]
fn both_halves_serve_with_a_node_that_missed_the_split_while_another_is_dead_or_wiped() {
    for (has_ended, is_wiped) in [(false, false), (true, false), (true, true)] {
        let mut cluster = if has_ended { loaded(15) } else { patient(15) };
        strand_the_last_copy_in_a_parent(&mut cluster);
        assert_eq!(map(&mut cluster, 1).planned().is_none(), has_ended);
        if is_wiped {
            cluster.wipe(2)
        } else {
            cluster.kill(2)
        }
        [SHARD, CHILD].into_iter().for_each(|shard| _ = sell(&mut cluster, 1, shard, "sold"));
    }
}
