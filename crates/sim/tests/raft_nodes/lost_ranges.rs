//! Ranges that no replica can read, and what an operator does about them.

use crate::cluster::{Cluster, SHARD};
use crate::last_store::{ask, is_sound, key, reads};
use crate::missing_rows::reopen;
use crate::unsafe_recoveries::{power_off, recovered, sell};
use leasehold_machine::disk::StoreId;
use leasehold_machine::rows::{Hole, Part, Space, verdict_key};
use leasehold_proto::*;
use leasehold_sim::disk::Rot;
use std::ops::Range;

pub fn selling(seed: u64, rows: usize) -> Cluster {
    let mut cluster = Cluster::new(seed);
    (0..rows).for_each(|row| sell(&mut cluster, &key(row)));
    cluster.pass(100);
    cluster
}

fn damage(cluster: &mut Cluster, id: NodeId, rows: Range<usize>, spared: usize) {
    let range = Hole { part: Part::Plain, start: key(rows.start).into(), end: key(rows.end).into() };
    cluster.host(id).disk.medium().damage_range(SHARD, Rot { range, spared, found_at: u64::MAX });
}

fn command(cluster: &mut Cluster, id: NodeId, command: Command) -> Option<Response> {
    cluster.call(id, SHARD, Request::Command(command.into()))
}

fn integrity(cluster: &Cluster, id: NodeId) -> Integrity {
    cluster.replica(id, SHARD).unwrap().integrity
}

/// Returns the rows that are then lost.
fn scrub(cluster: &mut Cluster, ids: &[NodeId]) -> Vec<DamagedRange> {
    ids.iter().for_each(|&id| assert_eq!(command(cluster, id, Command::Scrub), Some(Response::Done)));
    let has_settled = |it: Integrity| !it.is_scrubbing && it.holes == it.lost;
    cluster.wait_for(5_000, |cluster| ids.iter().all(|&id| has_settled(integrity(cluster, id))));
    cluster.pass(1_000);
    integrity(cluster, 1).lost_ranges
}

fn rows(rows: Range<usize>) -> DamagedRange {
    DamagedRange { contents: Contents::Rows, start: key(rows.start).into(), end: Some(key(rows.end).into()) }
}

pub fn get(cluster: &mut Cluster, at: Timestamp, row: usize) -> Option<Response> {
    ask(cluster, SHARD, Request::Get(Get { at, keys: vec![key(row).into()] }))
}

pub fn now(cluster: &mut Cluster) -> Timestamp {
    let Some(Response::Timestamp(at)) = ask(cluster, META, Request::Timestamp) else { panic!("no timestamp") };
    at
}

pub fn overwrite(cluster: &mut Cluster, row: usize, value: Option<&'static str>) {
    let start_ts = now(cluster);
    let Request::Commit(mut commit) = cluster.writing(&key(row)) else { unreachable!() };
    (commit.start_ts, commit.writes[0].value) = (start_ts, value.map(Value::from));
    assert!(matches!(ask(cluster, SHARD, Request::Commit(commit)), Some(Response::Decided(Verdict::Committed(_)))));
}

fn agree(cluster: &mut Cluster) -> bool {
    let [one, two, three] = [1, 2, 3].map(|id| cluster.host(id).disk.medium().rows(SHARD));
    one == two && two == three && (1..=3).all(|id| integrity(cluster, id).holes == 0)
}

/// Every replica loses these rows, and the operator gives them up.
pub fn give_up(cluster: &mut Cluster, lost: Range<usize>) {
    (1..=3).for_each(|id| damage(cluster, id, lost.clone(), 0));
    assert_eq!(scrub(cluster, &[1, 2, 3]), [rows(lost.clone())]);
    assert_eq!(command(cluster, 1, Command::GiveUp(rows(lost))), Some(Response::Done));
    cluster.wait_for(1_000, agree);
}

#[test]
fn a_scrub_mends_overlapping_holes_from_both_peers() {
    let mut cluster = selling(1, 300);
    (1..).zip([0..300, 0..150, 150..300]).for_each(|(id, rows)| damage(&mut cluster, id, rows, 0));
    assert_eq!(scrub(&mut cluster, &[1, 2, 3]), []);
    assert!(agree(&mut cluster) && (0..300).all(|row| is_sound(&mut cluster, 1, &key(row))));
    assert_eq!((cluster.leader(SHARD), cluster.said("shard 0: installed a snapshot")), (Some(1), 0));
}

#[test]
fn a_call_in_a_large_hole_does_not_wait_for_the_rest() {
    let mut cluster = selling(2, 2_000);
    damage(&mut cluster, 1, 0..2_000, 0);
    let call = cluster.send(1, SHARD, Request::Get(Get { at: Timestamp::NONE, keys: vec![key(1_990).into()] }));
    cluster.wait_for(500, |cluster| cluster.replies.contains_key(&call));
    assert!(matches!(&cluster.replies[&call], Response::Values { values, .. } if values[0].is_some()));
    assert!(integrity(&cluster, 1).holes > 0);
    cluster.wait_for(10_000, agree);
}

#[test]
fn a_range_that_no_replica_has_fails_by_name_quickly_and_alone() {
    let mut cluster = selling(3, 100);
    (1..).zip([10..40, 20..50, 25..30]).for_each(|(id, rows)| damage(&mut cluster, id, rows, 0));
    for row in 0..100 {
        match get(&mut cluster, Timestamp::NONE, row) {
            Some(Response::Values { values, .. }) if values[0].is_some() => assert!(!(25..30).contains(&row)),
            answer if (25..30).contains(&row) => {
                assert_eq!(answer, Some(Response::Damaged { shard: SHARD, key: Some(key(row).into()) }))
            }
            answer => panic!("row {row}: {answer:?}"),
        }
    }
    assert_eq!(scrub(&mut cluster, &[1, 2, 3]), [rows(25..30)]);
}

#[test]
fn a_row_is_not_called_lost_once_a_peer_that_may_have_it_follows_again() {
    for away_ms in (4_000..4_200).step_by(50) {
        let mut cluster = selling(3, 10);
        cluster.kill(3);
        sell(&mut cluster, "seat");
        cluster.cuts = vec![(1, 2), (2, 1)];
        cluster.put(1, "only in its own log");
        damage(&mut cluster, 1, 5..6, 0);
        command(&mut cluster, 1, Command::Scrub);
        cluster.pass(away_ms);
        assert_eq!(integrity(&cluster, 1).lost_ranges, [rows(5..6)]);
        cluster.cuts.clear();
        cluster.wait_for(1_000, |cluster| cluster.leader(SHARD) == Some(1));
        let call = cluster.send(1, SHARD, Request::Get(Get { at: Timestamp::NONE, keys: vec![key(5).into()] }));
        cluster.wait_for(500, |cluster| cluster.replies.contains_key(&call));
        assert!(matches!(cluster.replies[&call], Response::Values { .. }), "{:?}", cluster.replies[&call]);
    }
}

#[test]
fn a_row_is_not_called_lost_once_a_store_that_no_log_reaches_answers_heartbeats() {
    let mut cluster = selling(3, 10);
    cluster.kill(3);
    (10..400).for_each(|row| sell(&mut cluster, &key(row)));
    (1..=2).for_each(|id| damage(&mut cluster, id, 5..6, 0));
    assert_eq!(scrub(&mut cluster, &[1, 2]), [rows(5..6)]);
    cluster.start(3);
    pass_without(&mut cluster, 120, "Mend(Probe");
    assert_eq!(integrity(&cluster, 1).lost_ranges, []);
}

#[test]
fn a_row_is_not_called_lost_once_a_peer_answers_that_a_bond_still_ignores() {
    let mut cluster = selling(3, 10);
    cluster.kill(3);
    (1..=2).for_each(|id| damage(&mut cluster, id, 5..6, 0));
    assert_eq!(scrub(&mut cluster, &[1, 2]), [rows(5..6)]);
    cluster.start(3);
    cluster.kill(2);
    for _ in 0..120 {
        cluster.in_flight.retain(|it| it.from != 3 || !format!("{it:?}").contains("Appended"));
        pass_without(&mut cluster, 1, "Mend(Probe");
    }
    assert_eq!((cluster.said("shard 0: the receipts are cancelled"), integrity(&cluster, 1).lost), (0, 0));
}

#[test]
fn a_row_that_reads_inside_one_replicas_hole_reaches_the_others() {
    let mut cluster = selling(4, 100);
    (1..=3).for_each(|id| damage(&mut cluster, id, 10..20, usize::from(id == 3)));
    assert_eq!(scrub(&mut cluster, &[1, 2, 3]), [rows(10..20)]);
    cluster.kill(3);
    assert!((0..100).all(|row| cluster.has(1, &key(row))));
}

#[test]
fn giving_a_range_up_keeps_what_reads_and_ends_the_history() {
    let mut cluster = selling(5, 100);
    let before = now(&mut cluster);
    (1..=3).for_each(|id| damage(&mut cluster, id, 10..20, 1));
    (1..=3).for_each(|id| damage(&mut cluster, id, 12..14, 0));
    assert_eq!(scrub(&mut cluster, &[1, 2, 3]), [rows(10..20)]);
    overwrite(&mut cluster, 15, Some("resold"));
    assert_eq!(command(&mut cluster, 1, Command::GiveUp(rows(30..40))), Some(Response::Done), "nothing is lost there");
    assert!(matches!(get(&mut cluster, before, 30), Some(Response::Values { .. })));
    assert!(matches!(command(&mut cluster, 2, Command::GiveUp(rows(10..20))), Some(Response::NotLeader { .. })));

    assert_eq!(command(&mut cluster, 1, Command::GiveUp(rows(0..100))), Some(Response::Done));
    reopen(&mut cluster, SHARD);
    let check = |cluster: &mut Cluster| {
        assert!((0..100).all(|row| cluster.has(1, &key(row)) != (12..14).contains(&row)));
        let resold = get(cluster, Timestamp::NONE, 15);
        assert!(matches!(resold, Some(Response::Values { values, .. }) if values == [Some("resold".into())]));
        assert_eq!(get(cluster, before, 12), Some(Response::TooOld));
        let list =
            ListCommits { ranges: Ranges(vec![(Key::new(), None)]), after: before, page: 1_000, prefetched: None };
        assert_eq!(ask(cluster, SHARD, Request::ListCommits(list)), Some(Response::TooOld));
        cluster.wait_for(1_000, agree);
    };
    check(&mut cluster);
    (1..=3).for_each(|id| cluster.kill(id));
    (1..=3).for_each(|id| cluster.start(id));
    check(&mut cluster);
    overwrite(&mut cluster, 12, Some("restored"));
}

#[test]
fn a_range_is_not_given_up_while_a_replica_that_may_have_it_is_away() {
    let mut cluster = selling(6, 100);
    (1..=2).for_each(|id| damage(&mut cluster, id, 10..20, 0));
    cluster.kill(3);
    assert_eq!(scrub(&mut cluster, &[1, 2]), [rows(10..20)]);
    let answer = command(&mut cluster, 1, Command::GiveUp(rows(10..20)));
    assert!(matches!(&answer, Some(Response::Invalid(why)) if why.contains("node 3")), "{answer:?}");
    cluster.start(3);
    cluster.wait_for(1_000, agree);
    assert!((0..100).all(|row| cluster.has(1, &key(row))));
}

#[test]
fn a_commit_whose_verdict_was_given_up_is_never_called_rolled_back() {
    let mut cluster = selling(7, 10);
    let start_ts = now(&mut cluster);
    let Request::Commit(commit) = cluster.writing("order") else { unreachable!() };
    let (txn, commit) = (commit.txn.id, Request::Commit(Commit { start_ts, ..commit }));
    assert!(matches!(ask(&mut cluster, SHARD, commit.clone()), Some(Response::Decided(Verdict::Committed(_)))));
    cluster.pass(100);
    (1..=3).for_each(|id| cluster.host(id).disk.medium().damage_key(SHARD, Space::Verdicts, &verdict_key(txn)));
    let asks = [commit, Request::Rollback { txn, start_ts }, Request::Outcome { txn, unopened: Some(start_ts) }];
    let answers = |cluster: &mut Cluster| asks.clone().map(|request| ask(cluster, SHARD, request).unwrap());
    assert_eq!(answers(&mut cluster), [(); 3].map(|()| Response::Damaged { shard: SHARD, key: None }));
    let lost = scrub(&mut cluster, &[1, 2, 3]).remove(0);
    assert_eq!(command(&mut cluster, 1, Command::GiveUp(lost)), Some(Response::Done));
    cluster.pass(100);
    assert_eq!(answers(&mut cluster), [(); 3].map(|()| Response::TooOld));
    cluster.wipe(3);
    cluster.wait_for(5_000, |cluster| cluster.replica(3, SHARD).is_some_and(|it| it.applied > 0));
    [1, 2].into_iter().for_each(|id| cluster.node(id).transfer_leaders());
    cluster.wait_for(5_000, |cluster| cluster.leader(SHARD) == Some(3));
    assert_eq!(answers(&mut cluster), [(); 3].map(|()| Response::TooOld));
}

/// Node 3 is too far behind to catch up. Row 11 has been changed since, and row 12 deleted. The others then lose rows 10 to 19.
fn with_an_old_store(cluster: Cluster, away_ms: u64) -> Cluster {
    let mut cluster = before_an_old_store_returns(cluster, away_ms);
    cluster.start(3);
    cluster.pass(5_000);
    cluster
}

fn before_an_old_store_returns(mut cluster: Cluster, away_ms: u64) -> Cluster {
    let sell = |cluster: &mut Cluster, row| overwrite(cluster, row, Some("sold"));
    (0..100).for_each(|row| sell(&mut cluster, row));
    cluster.pass(100);
    cluster.kill(3);
    cluster.wait_for(2_000, |cluster| cluster.leader(META).is_some());
    overwrite(&mut cluster, 11, Some("resold"));
    overwrite(&mut cluster, 12, None);
    (100..1_000).for_each(|row| sell(&mut cluster, row));
    cluster.pass(away_ms);
    (1..=2).for_each(|id| damage(&mut cluster, id, 10..20, 0));
    cluster
}

#[test]
fn an_old_store_gives_only_the_rows_that_have_not_changed_since() {
    let mut cluster = with_an_old_store(Cluster::new(8), 0);
    assert_eq!(cluster.said("shard 0: installed a snapshot"), 1);
    for row in 10..20 {
        let is_lost = matches!(get(&mut cluster, Timestamp::NONE, row), Some(Response::Damaged { .. }));
        assert_eq!(is_lost, row == 11 || row == 12, "row {row}");
    }
    assert!(reads(&mut cluster, 10));
}

#[test]
fn rows_that_are_older_than_the_change_log_are_kept_until_the_range_is_given_up() {
    let mut cluster = with_an_old_store(Cluster::with_history(9, 3, 1, 3_000), 30_000);
    cluster.pass(30_000);
    assert!((10..20).all(|row| matches!(get(&mut cluster, Timestamp::NONE, row), Some(Response::Damaged { .. }))));
    assert!(stores(&mut cluster, 3, 10) && has_rejoined(&mut cluster, 3), "the old store is gone");
    assert!(cluster.replica(1, SHARD).unwrap().damage.unwrap().contains("node 3 has older copies"));
    assert_eq!(integrity(&cluster, 1).older_copy, Some(3));
    assert_eq!(command(&mut cluster, 1, Command::GiveUp(rows(10..20))), Some(Response::Done));
    cluster.wait_for(15_000, agree);
    reopen(&mut cluster, SHARD);
    assert!(!cluster.has(3, &key(10)) && cluster.has(3, &key(20)));
}

#[test]
fn a_range_stays_lost_beside_an_old_store_while_the_leader_trims_its_log() {
    let mut cluster = with_an_old_store(Cluster::with_history(24, 3, 1, 3_000), 30_000);
    for row in 1_000..1_200 {
        sell(&mut cluster, &key(row));
        assert_eq!(integrity(&cluster, 1).lost, 1);
    }
}

#[test]
fn the_log_is_kept_through_restarts_for_a_replica_that_can_fill_a_hole() {
    let mut cluster = Cluster::new(10);
    cluster.tuning.retained_bytes = 0;
    let restart = |cluster: &mut Cluster, id| {
        cluster.kill(id);
        cluster.start(id);
    };
    (1..=3).for_each(|id| restart(&mut cluster, id));
    (0..20).for_each(|row| sell(&mut cluster, &key(row)));
    cluster.pass(100);
    cluster.kill(3);
    (1..=2).for_each(|id| damage(&mut cluster, id, 10..20, 0));
    scrub(&mut cluster, &[1, 2]);
    for round in 1..4 {
        (100 * round..100 * (round + 2)).for_each(|row| sell(&mut cluster, &format!("{round}{}", key(row))));
        (1..=2).for_each(|id| restart(&mut cluster, id));
    }
    cluster.start(3);
    cluster.wait_for(5_000, |cluster| is_sound(cluster, 1, &key(10)) && agree(cluster));
    assert_eq!(cluster.said("shard 0: installed a snapshot"), 0);
}

#[test]
fn the_log_is_kept_for_an_absent_replica_although_nobody_has_met_the_damage_that_it_can_mend() {
    let mut cluster = selling(30, 20);
    // The scrub for an earlier absence does not count.
    for (row, sound) in [(10, 3), (11, 3), (12, 1), (13, 2)] {
        cluster.kill(sound);
        cluster.wait_for(2_000, |cluster| cluster.leader(SHARD).and(cluster.leader(META)).is_some());
        overwrite(&mut cluster, row, Some("resold"));
        cluster.pass(100);
        (1..=3).filter(|&id| id != sound).for_each(|id| damage(&mut cluster, id, row..row + 1, 0));
        (0..300).for_each(|later| sell(&mut cluster, &key(1_000 * row + later)));
        cluster.start(sound);
        cluster.wait_for(5_000, |cluster| has_rejoined(cluster, sound));
        assert_eq!(scrub(&mut cluster, &[1, 2, 3]), [], "node {sound}'s sound copy is lost");
    }
}

/// Whether a row is mended that only the absent node 3 can read, if `trouble` strikes the others before they have met the damage.
fn is_mended_after(trouble: fn(&mut Cluster, NodeId)) -> bool {
    let mut cluster = selling(30, 20);
    cluster.kill(3);
    cluster.wait_for(2_000, |cluster| cluster.leader(SHARD).and(cluster.leader(META)).is_some());
    overwrite(&mut cluster, 10, Some("resold"));
    cluster.pass(100);
    (1..=2).for_each(|id| damage(&mut cluster, id, 10..11, 0));
    let resold = cluster.replica(1, SHARD).unwrap().last_index;
    for row in 20..120 {
        if (1..=2).any(|id| cluster.replica(id, SHARD).unwrap().checkpointed < resold) {
            sell(&mut cluster, &key(row));
        }
    }
    assert!((1..=2).all(|id| integrity(&cluster, id).found == 0));
    (1..=2).for_each(|id| trouble(&mut cluster, id));
    cluster.pass(2_000);
    (1..=2).for_each(|id| cluster.host(id).disk.medium().filled.clear());
    cluster.start(3);
    cluster.wait_for(5_000, |cluster| has_rejoined(cluster, 3));
    let lost = scrub(&mut cluster, &[1, 2, 3]);
    match get(&mut cluster, Timestamp::NONE, 10) {
        Some(Response::Values { values, .. }) if lost.is_empty() && values == [Some("resold".into())] => true,
        Some(Response::Damaged { .. }) if lost.len() == 1 => {
            assert!(
                stores(&mut cluster, 3, 10) && integrity(&cluster, 1).older_copy == Some(3),
                "the last copy is gone"
            );
            false
        }
        answer => panic!("{answer:?} with {lost:?}"),
    }
}

#[test]
fn a_purged_wal_costs_no_row_that_an_absent_replica_can_mend() {
    assert!(is_mended_after(|cluster, id| _ = purge(cluster, id)), "the sound copy is lost");
}

/// Returns the last entry that is to go.
fn purge(cluster: &mut Cluster, id: NodeId) -> u64 {
    let last = cluster.replica(id, SHARD).unwrap().last_index;
    cluster.host(id).disk.medium().purged_through.insert(SHARD, last);
    last
}

#[test]
fn a_purge_waits_for_an_absent_replica_only_while_that_can_mend_something() {
    let mut cluster = selling(30, 20);
    cluster.kill(3);
    sell(&mut cluster, "first");
    let purged = purge(&mut cluster, 1);
    cluster.wait_for(1_000, |cluster| cluster.replica(1, SHARD).unwrap().first_index > purged);

    (1..=2).for_each(|id| damage(&mut cluster, id, 10..11, 0));
    scrub(&mut cluster, &[1, 2]);
    sell(&mut cluster, "second");
    let purged = purge(&mut cluster, 1);
    cluster.pass(2_000);
    assert!(cluster.replica(1, SHARD).unwrap().first_index <= purged);
    cluster.start(3);
    cluster.wait_for(5_000, |cluster| cluster.replica(1, SHARD).unwrap().first_index > purged);
}

/// Nothing is left of the row's last write, so the old copy cannot be told from a current one.
#[test]
fn a_row_whose_last_write_is_lost_with_the_log_is_damaged_and_its_older_copy_is_kept() {
    assert!(is_mended_after(|_, _| ()));
    let doom_log = |cluster: &mut Cluster, id| {
        let last = cluster.replica(id, SHARD).unwrap().last_index;
        cluster.host(id).disk.medium().doomed_through.insert(SHARD, last);
    };
    assert!(!is_mended_after(doom_log));
}

#[test]
fn exhausted_disks_cost_no_row_that_an_absent_replica_can_mend() {
    assert!(is_mended_after(|cluster, id| cluster.host(id).disk.medium().filled.push(FreeSpace::Full)));
    let exhaust = |cluster: &mut Cluster, id| cluster.host(id).disk.medium().filled.push(FreeSpace::Exhausted);
    assert!(is_mended_after(exhaust), "the sound copy is lost");
}

#[test]
fn the_many_small_holes_that_one_peer_leaves_are_fetched_together_from_the_other() {
    let mut cluster = selling(11, 100);
    damage(&mut cluster, 1, 0..100, 0);
    (0..100).for_each(|row| cluster.host(2 + row as NodeId % 2).disk.medium().damage_row(SHARD, &key(row)));
    assert_eq!(command(&mut cluster, 1, Command::Scrub), Some(Response::Done));
    let took = cluster.wait_for(5_000, |cluster| integrity(cluster, 1).found > 0 && integrity(cluster, 1).holes == 0);
    assert!(took < 200 && (0..100).all(|row| is_sound(&mut cluster, 1, &key(row))), "it took {took} ms");
}

/// Node 3 is down, lacks `missed` commits, and has the only sound copy of a verdict. Node 1 has been rebuilt from node 2 and
/// leads, so only node 2 has the log that node 3 needs. Returns the commit that the verdict is of.
fn with_a_rebuilt_leader(seed: u64, missed: usize) -> (Cluster, Request) {
    let mut cluster = selling(seed, 10);
    let start_ts = now(&mut cluster);
    let Request::Commit(commit) = cluster.writing("order") else { unreachable!() };
    let (txn, commit) = (commit.txn.id, Request::Commit(Commit { start_ts, ..commit }));
    assert!(matches!(ask(&mut cluster, SHARD, commit.clone()), Some(Response::Decided(Verdict::Committed(_)))));
    cluster.pass(100);
    cluster.kill(3);
    (1..=2).for_each(|id| cluster.host(id).disk.medium().damage_key(SHARD, Space::Verdicts, &verdict_key(txn)));
    scrub(&mut cluster, &[1, 2]);
    (10..10 + missed).for_each(|row| sell(&mut cluster, &key(row)));
    cluster.pass(100);
    cluster.host(1).disk.medium().damage_store(SHARD);
    cluster.wait_for(10_000, |cluster| {
        cluster.said("shard 0: installed a snapshot") == 1 && cluster.leader(SHARD) == Some(2)
    });
    cluster.pass(1_000);
    cluster.node(2).transfer_leaders();
    cluster.wait_for(5_000, |cluster| cluster.leader(SHARD) == Some(1));
    cluster.kill(2);
    cluster.start(2);
    cluster.pass(1_000);
    assert_eq!(cluster.leader(SHARD), Some(1));
    (cluster, commit)
}

fn assert_mended(cluster: &mut Cluster, commit: Request) {
    cluster.wait_for(5_000, agree);
    assert!(matches!(ask(cluster, SHARD, commit), Some(Response::Decided(Verdict::Committed(_)))));
    assert_eq!(cluster.said("shard 0: installed a snapshot"), 1);
}

#[test]
fn a_replica_that_can_fill_a_rebuilt_leaders_hole_catches_up_from_a_peers_log() {
    for missed in [1, 600] {
        let (mut cluster, commit) = with_a_rebuilt_leader(12, missed);
        cluster.start(3);
        assert_mended(&mut cluster, commit);
    }
}

#[test]
fn an_old_store_gives_its_verdicts_and_the_shard_serves_while_the_only_log_that_reaches_it_is_away() {
    let (mut cluster, commit) = with_a_rebuilt_leader(13, 1);
    cluster.kill(2);
    cluster.start(3);
    cluster.wait_for(2_000, |cluster| cluster.leader(SHARD).is_some() && cluster.replica(3, SHARD).unwrap().is_current);
    assert!(matches!(ask(&mut cluster, SHARD, commit), Some(Response::Decided(Verdict::Committed(_)))));
}

#[test]
fn a_replaced_store_mends_the_others_once_the_only_log_that_reaches_it_is_back() {
    for (missed, restarts) in [(1, false), (600, true)] {
        let (mut cluster, commit) = with_a_rebuilt_leader(13, missed);
        // Node 3 has missed this row.
        (1..=2).for_each(|id| damage(&mut cluster, id, 10..11, 0));
        cluster.kill(2);
        assert_eq!(command(&mut cluster, 1, Command::Scrub), Some(Response::Done));
        cluster.start(3);
        cluster.wait_for(5_000, |cluster| cluster.said("shard 0: installed a snapshot") == 2);
        if restarts {
            cluster.kill(3);
            cluster.start(3);
        }
        (1_000..1_100).for_each(|row| sell(&mut cluster, &key(row)));
        cluster.pass(5_000);
        assert!(matches!(get(&mut cluster, Timestamp::NONE, 10), Some(Response::Damaged { .. })));
        cluster.start(2);
        cluster.wait_for(5_000, agree);
        assert!((0..11).all(|row| cluster.has(1, &key(row))));
        assert!(matches!(ask(&mut cluster, SHARD, commit), Some(Response::Decided(Verdict::Committed(_)))));
    }
}

#[test]
fn a_row_is_not_called_lost_once_the_only_log_that_can_mend_it_is_back() {
    let (mut cluster, _) = with_a_rebuilt_leader(13, 1);
    (1..=2).for_each(|id| damage(&mut cluster, id, 10..11, 0));
    cluster.kill(2);
    assert_eq!(command(&mut cluster, 1, Command::Scrub), Some(Response::Done));
    cluster.start(3);
    cluster.wait_for(5_000, |cluster| cluster.said("shard 0: installed a snapshot") == 2);
    cluster.pass(5_000);
    assert!(matches!(get(&mut cluster, Timestamp::NONE, 10), Some(Response::Damaged { .. })));

    cluster.start(2);
    pass_without(&mut cluster, 500, "Mend(Loan");
    for _ in 0..100 {
        pass_without(&mut cluster, 10, "Mend(Loan");
        assert_eq!([1, 2, 3].map(|id| integrity(&cluster, id).lost), [0; 3]);
    }
    // Calls do not wait for good for a log that never comes.
    pass_without(&mut cluster, 3_000, "Mend(Loan");
    assert!(matches!(get(&mut cluster, Timestamp::NONE, 10), Some(Response::Damaged { .. })));
    assert!(matches!(command(&mut cluster, 1, Command::GiveUp(rows(10..11))), Some(Response::Invalid(_))));
    cluster.wait_for(5_000, agree);
    assert!(cluster.has(1, &key(10)));
}

/// Row 10 is lost. Only node 3's replaced store can give it, with the log of node 2, which is down and has not found its own
/// damage. The shard has made `later` commits since.
fn with_an_unaware_lender(seed: u64, later: usize) -> Cluster {
    let mut cluster = selling(seed, 10);
    cluster.tuning.retained_bytes = 40_000;
    (1..=3).for_each(|id| cluster.kill(id));
    (1..=2).for_each(|id| cluster.start(id));
    (10..80).for_each(|row| sell(&mut cluster, &key(row)));
    cluster.pass(100);
    cluster.host(1).disk.medium().damage_store(SHARD);
    command(&mut cluster, 1, Command::Scrub);
    cluster.wait_for(10_000, |cluster| cluster.said("shard 0: installed a snapshot") == 1);
    cluster.pass(1_000);
    cluster.kill(2);
    (1..=2).for_each(|id| damage(&mut cluster, id, 10..11, 0));
    assert_eq!(command(&mut cluster, 1, Command::Scrub), Some(Response::Done));
    cluster.start(3);
    cluster.wait_for(10_000, |cluster| cluster.said("shard 0: installed a snapshot") == 2);
    (1_000..1_000 + later).for_each(|row| sell(&mut cluster, &key(row)));
    cluster.pass(4_000);
    assert!(matches!(get(&mut cluster, Timestamp::NONE, 10), Some(Response::Damaged { .. })));
    cluster
}

/// Node 2 catches up before any message about mending reaches it.
fn rejoin_unaware(cluster: &mut Cluster) {
    cluster.start(2);
    for _ in 0..2_000 {
        cluster.in_flight.retain(|it| it.to != 2 || !format!("{it:?}").contains("Mend("));
        cluster.step();
    }
    assert!(has_rejoined(cluster, 2) && integrity(cluster, 2).holes == 0);
}

/// Every replica gets row 10 back, and then lets the old log go.
fn assert_lent(cluster: &mut Cluster) {
    let first = |cluster: &Cluster, id| cluster.replica(id, SHARD).unwrap().first_index;
    cluster.wait_for(5_000, |cluster| (1..=3).all(|id| is_sound(cluster, id, &key(10))) && agree(cluster));
    assert!(cluster.has(1, &key(10)));
    let last = cluster.replica(1, SHARD).unwrap().last_index;
    (5_000..5_150).for_each(|row| sell(cluster, &key(row)));
    cluster.wait_for(3_000, |cluster| (1..=3).all(|id| first(cluster, id) > last));
}

#[test]
fn a_lender_that_has_not_found_its_own_damage_keeps_its_log_although_every_member_is_past_it() {
    let mut cluster = with_an_unaware_lender(25, 1);
    rejoin_unaware(&mut cluster);
    assert_lent(&mut cluster);
}

#[test]
fn a_lender_keeps_its_log_through_catching_up_and_a_restart_while_the_replaced_store_is_away() {
    let mut cluster = with_an_unaware_lender(26, 800);
    cluster.kill(3);
    rejoin_unaware(&mut cluster);
    // As on a disk that is short of room.
    cluster.tuning.retained_bytes = 0;
    cluster.kill(2);
    cluster.cuts = vec![(1, 2)];
    cluster.start(2);
    cluster.pass(2_000);
    cluster.cuts.clear();
    cluster.start(3);
    assert_lent(&mut cluster);
}

fn pass_without(cluster: &mut Cluster, ms: u64, lost: &str) {
    for _ in 0..ms {
        cluster.in_flight.retain(|it| !format!("{it:?}").contains(lost));
        cluster.step();
    }
}

#[test]
fn a_leader_rebuilds_its_only_follower_without_waiting_for_the_peer_that_it_was_fetching_from() {
    let (mut cluster, _) = with_a_rebuilt_leader(13, 1);
    (1..=2).for_each(|id| damage(&mut cluster, id, 10..11, 0));
    command(&mut cluster, 1, Command::Scrub);
    pass_without(&mut cluster, 100, "Mend(Piece");
    cluster.kill(2);
    cluster.start(3);
    cluster.wait_for(500, |cluster| cluster.said("shard 0: installed a snapshot") == 2);
    assert!(cluster.put(1, "seat"));
    cluster.start(2);
    cluster.wait_for(5_000, agree);
    assert!(cluster.has(1, &key(10)));
}

#[test]
fn an_old_store_is_set_aside_although_the_snapshot_overtakes_its_leaders_probe() {
    let (mut cluster, _) = with_a_rebuilt_leader(13, 1);
    (1..=2).for_each(|id| damage(&mut cluster, id, 10..11, 0));
    scrub(&mut cluster, &[1, 2]);
    cluster.start(3);
    pass_without(&mut cluster, 200, "Mend(");
    cluster.kill(2);
    cluster.cuts = vec![(1, 3)];
    cluster.wait_for(1_000, |cluster| cluster.leader(SHARD).is_none());
    cluster.step();
    cluster.cuts.clear();
    // Node 1 takes what the old store has before it leads, and the probes that it sends as the leader are late.
    pass_without(&mut cluster, 1_000, "AskVote");
    pass_without(&mut cluster, 1_000, "goal: Some");
    cluster.wait_for(1_000, |cluster| cluster.said("shard 0: installed a snapshot") == 2);
    cluster.start(2);
    cluster.wait_for(5_000, agree);
    assert!(cluster.has(1, &key(10)));
}

#[test]
fn a_new_leader_rebuilds_its_only_follower_at_once_although_it_has_just_learnt_that_it_is_old() {
    let (mut cluster, _) = with_a_rebuilt_leader(13, 1);
    (1..=2).for_each(|id| damage(&mut cluster, id, 10..11, 0));
    cluster.start(3);
    pass_without(&mut cluster, 200, "Mend(");
    cluster.kill(2);
    command(&mut cluster, 1, Command::Scrub);
    cluster.kill(3);
    cluster.wait_for(1_000, |cluster| cluster.leader(SHARD).is_none());
    cluster.step();
    cluster.start(3);
    // Node 3 reports to node 1 before either can know that it is behind.
    pass_without(&mut cluster, 400, "AskVote");
    cluster.wait_for(1_000, |cluster| cluster.said("shard 0: installed a snapshot") == 2);
    cluster.start(2);
    cluster.wait_for(5_000, agree);
    assert!(cluster.has(1, &key(10)));
}

#[test]
fn a_replaced_store_waits_for_a_lender_whose_log_has_yet_to_reach_the_snapshot() {
    let (mut cluster, _) = with_a_rebuilt_leader(13, 1);
    (1..=2).for_each(|id| damage(&mut cluster, id, 10..11, 0));
    scrub(&mut cluster, &[1, 2]);
    cluster.kill(2);
    let copy = cluster.host(2).disk.medium().folder.clone();
    cluster.start(2);
    (1_000..1_010).for_each(|row| sell(&mut cluster, &key(row)));
    cluster.kill(2);
    cluster.host(2).disk.medium().folder = copy;
    cluster.start(3);
    cluster.wait_for(5_000, |cluster| cluster.said("shard 0: installed a snapshot") == 2);
    cluster.pass(1_000);
    assert_eq!(cluster.leader(SHARD), Some(1));

    cluster.start(2);
    for _ in 0..2_000 {
        cluster.in_flight.retain(|it| it.to != 2 || !format!("{it:?}").contains("Append"));
        cluster.step();
    }
    assert!(cluster.replica(2, SHARD).unwrap().last_index + 1 < cluster.replica(3, SHARD).unwrap().first_index);
    cluster.wait_for(5_000, agree);
    assert!(cluster.has(1, &key(10)));
}

#[test]
fn a_move_keeps_the_only_log_that_reaches_an_absent_store_with_the_last_copy() {
    for is_replaced in [false, true] {
        let (mut cluster, _) = with_a_rebuilt_leader(13, 1);
        (1..=2).for_each(|id| damage(&mut cluster, id, 10..11, 0));
        scrub(&mut cluster, &[1, 2]);
        if is_replaced {
            cluster.kill(2);
            cluster.start(3);
            cluster.wait_for(5_000, |cluster| cluster.said("shard 0: installed a snapshot") == 2);
            cluster.pass(1_000);
            cluster.kill(3);
            cluster.start(2);
            cluster.pass(2_000);
        }
        let address = cluster.add_host();
        assert_eq!(cluster.command(1, Command::AddNode { address, zone: String::new() }), Some(Response::Done));
        assert_eq!(cluster.command(1, Command::Drain { node: 2 }), Some(Response::Done));
        cluster.pass(10_000);
        cluster.start(3);
        cluster.wait_for(20_000, |cluster| cluster.replica(2, SHARD).is_none());
        cluster.wait_for(5_000, |cluster| [1, 3, 4].into_iter().all(|id| is_sound(cluster, id, &key(10))));
    }
}

#[test]
fn a_new_transaction_commits_although_its_id_is_in_a_lost_range_of_verdicts() {
    let mut cluster = selling(14, 10);
    let [start, end] = [1, 2].map(|coordinator| verdict_key(TxnId { coordinator, number: 0 }).to_vec().into());
    let range = Hole { part: Part::Verdicts, start, end };
    for id in 1..=3 {
        cluster.host(id).disk.medium().damage_range(SHARD, Rot { range: range.clone(), spared: 0, found_at: u64::MAX });
    }
    assert_eq!(scrub(&mut cluster, &[1, 2, 3]).len(), 1);
    let start_ts = now(&mut cluster);
    let Request::Commit(commit) = cluster.writing("order") else { unreachable!() };
    let answer = ask(&mut cluster, SHARD, Request::Commit(Commit { start_ts, ..commit }));
    assert!(matches!(answer, Some(Response::Decided(Verdict::Committed(_)))), "{answer:?}");
}

#[test]
fn hundreds_of_holes_of_one_row_are_fetched_together() {
    let mut cluster = selling(15, 400);
    (0..400).step_by(2).for_each(|row| cluster.host(1).disk.medium().damage_row(SHARD, &key(row)));
    assert_eq!(command(&mut cluster, 1, Command::Scrub), Some(Response::Done));
    let took = cluster.wait_for(5_000, |cluster| integrity(cluster, 1).found > 0 && integrity(cluster, 1).holes == 0);
    assert!((0..400).all(|row| is_sound(&mut cluster, 1, &key(row))));
    assert!(took < 300, "the mend is slow: {took} ms");
}

/// How long a read of a row that the leader, node 1, has lost takes. `meanwhile` runs after each millisecond.
fn read_ms(cluster: &mut Cluster, row: usize, mut meanwhile: impl FnMut(&mut Cluster)) -> u64 {
    damage(cluster, 1, row..row + 1, 0);
    let call = cluster.send(1, SHARD, Request::Get(Get { at: Timestamp::NONE, keys: vec![key(row).into()] }));
    let took = cluster.wait_for(10_000, |cluster| {
        meanwhile(cluster);
        cluster.replies.contains_key(&call)
    });
    assert!(matches!(&cluster.replies[&call], Response::Values { values, .. } if values[0].is_some()));
    took
}

#[test]
fn a_read_of_a_range_that_is_being_mended_is_on_time_after_a_reboot() {
    let mut cluster = selling(16, 10);
    cluster.pass(20_000);
    damage(&mut cluster, 3, 1..2, 0);
    read_ms(&mut cluster, 1, |_| ());
    power_off(&mut cluster, 1);
    cluster.host(1).booted_at = cluster.now_ms * 1_000;
    cluster.start(1);
    cluster.pass(1_000);
    [2, 3].into_iter().for_each(|id| cluster.node(id).transfer_leaders());
    cluster.wait_for(2_000, |cluster| [SHARD, META].map(|group| cluster.leader(group)) == [Some(1); 2]);
    cluster.kill(3);
    let took = read_ms(&mut cluster, 2, |_| ());
    assert!(took < 100, "it took {took} ms");
}

#[test]
fn a_read_does_not_wait_long_for_a_peer_that_is_cut_off_once_it_has_been_chosen() {
    let mut cluster = selling(17, 10);
    let took = read_ms(&mut cluster, 1, |cluster| {
        let fetch = cluster.in_flight.iter().find(|it| format!("{it:?}").contains("Fetch(")).map(|it| (it.to, 1));
        cluster
            .cuts
            .extend(fetch.filter(|_| cluster.cuts.is_empty()).into_iter().flat_map(|it| [it, (it.0, 5 - it.0)]));
    });
    assert!(!cluster.cuts.is_empty() && took < 600, "it took {took} ms");
}

fn damage_verdicts(cluster: &mut Cluster, ids: &[NodeId], of: u64) {
    let [start, end] = [of, of + 1].map(|coordinator| verdict_key(TxnId { coordinator, number: 0 }).to_vec().into());
    let rot = Rot { range: Hole { part: Part::Verdicts, start, end }, spared: 0, found_at: 0 };
    ids.iter().for_each(|&id| cluster.host(id).disk.medium().damage_range(SHARD, rot.clone()));
    cluster.pass(100);
}

fn stores(cluster: &mut Cluster, id: NodeId, row: usize) -> bool {
    cluster.host(id).disk.medium().rows(SHARD).iter().any(|(stored, _)| *stored == key(row))
}

fn has_rejoined(cluster: &mut Cluster, id: NodeId) -> bool {
    let led = cluster.leader(SHARD).and_then(|leader| cluster.replica(leader, SHARD));
    cluster.replica(id, SHARD).zip(led).is_some_and(|(own, led)| own.waiting.is_none() && own.applied == led.applied)
}

#[test]
fn a_replica_that_is_too_old_does_not_wait_for_the_log_of_one_that_has_moved_away() {
    let mut cluster = selling(18, 10);
    cluster.add_node();
    cluster.kill(3);
    cluster.wait_for(2_000, |cluster| cluster.leader(META).is_some());
    assert_eq!(cluster.command(1, Command::Drain { node: 2 }), Some(Response::Done));
    cluster.wait_for(20_000, |cluster| cluster.replica(2, SHARD).is_none());
    (10..300).for_each(|row| sell(&mut cluster, &key(row)));
    damage_verdicts(&mut cluster, &[1, 4], 1);
    cluster.start(3);
    cluster.wait_for(3_000, |cluster| has_rejoined(cluster, 3));
}

#[test]
fn a_replica_whose_commits_were_given_up_rejoins_beside_lost_verdicts() {
    let mut cluster = recovered(19, 0, 500, None);
    (0..200).for_each(|row| sell(&mut cluster, &key(row)));
    damage_verdicts(&mut cluster, &[1, 2], 7);
    (200..600).for_each(|row| sell(&mut cluster, &key(row)));
    cluster.start(3);
    cluster.wait_for(3_000, |cluster| has_rejoined(cluster, 3));
    assert_eq!(scrub(&mut cluster, &[1, 2, 3]).len(), 1);
    assert!(!cluster.has(3, "given up 0") && cluster.has(3, &key(0)));
}

/// Node 1 has lost rows 10 to 19. Node 3 is older than the change log, and node 2 is about to start from a still older copy.
fn with_two_old_stores(seed: u64) -> Cluster {
    let unborn = Cluster::unborn(seed, 3, |tuning| tuning.log_for_store = 0);
    let mut cluster = unborn.founded(seed, 1, 3_000);
    (0..50).for_each(|row| sell(&mut cluster, &key(row)));
    cluster.pass(100);
    cluster.kill(2);
    let copy = cluster.host(2).disk.medium().folder.clone();
    cluster.start(2);
    (50..100).for_each(|row| sell(&mut cluster, &key(row)));
    cluster.pass(100);
    cluster.kill(3);
    (100..300).for_each(|row| sell(&mut cluster, &key(row)));
    cluster.pass(30_000);
    cluster.kill(2);
    cluster.host(2).disk.medium().folder = copy;
    damage(&mut cluster, 1, 10..20, 0);
    cluster
}

#[test]
fn a_shard_with_two_old_stores_keeps_the_newer_and_gets_a_leader() {
    let mut cluster = with_two_old_stores(20);
    for id in [2, 3] {
        cluster.start(id);
        damage(&mut cluster, id, 12..14, 0);
    }
    cluster.wait_for(3_000, |cluster| has_rejoined(cluster, 2));
    cluster.pass(3_000);
    assert!(matches!(get(&mut cluster, Timestamp::NONE, 10), Some(Response::Damaged { .. })));
    assert!(cluster.has(1, &key(20)) && stores(&mut cluster, 3, 10));
}

#[test]
fn a_shard_that_needs_both_of_two_old_stores_serves_and_keeps_them() {
    let mut cluster = with_two_old_stores(21);
    [2, 3].into_iter().for_each(|id| cluster.start(id));
    damage(&mut cluster, 3, 12..14, 0);
    cluster.pass(15_000);
    assert!(cluster.has(1, &key(299)));
    for (id, row) in [(2, 12), (3, 10)] {
        let is_aside = (integrity(&cluster, id).older_copy.is_some(), store_count(&mut cluster, id)) == (true, 2);
        assert!(is_aside || stores(&mut cluster, id, row), "node {id}'s old store is gone");
    }
}

#[test]
fn no_call_waits_for_a_replica_that_has_left_the_group_while_its_move_cannot_end() {
    let mut cluster = selling(22, 30);
    cluster.add_node();
    assert_eq!(cluster.command(1, Command::Drain { node: 2 }), Some(Response::Done));
    let has_left = |it: ReplicaStatus| !it.voters.contains(&2);
    cluster.wait_for(20_000, |cluster| cluster.replica(1, SHARD).is_some_and(|it| it.voters.len() == 4));
    cluster.host(3).log_stalled = true;
    cluster.wait_for(5_000, |cluster| cluster.replica(1, SHARD).is_some_and(has_left));
    sell(&mut cluster, "later");
    (1..=4).for_each(|id| damage(&mut cluster, id, 10..20, 0));
    assert_eq!(scrub(&mut cluster, &[1]), [rows(10..20)]);
    assert!(cluster.replica(2, SHARD).is_some());
}

#[test]
fn an_unsafe_recovery_keeps_a_store_that_was_never_flushed_and_whose_log_has_the_last_copy() {
    let mut cluster = selling(23, 2);
    let leader = cluster.leader(SHARD).unwrap();
    let [other, empty] = [leader % 3 + 1, (leader + 1) % 3 + 1];
    cluster.cuts = vec![(leader, other), (leader, empty)];
    assert!(!cluster.put(leader, "uncommitted"));
    power_off(&mut cluster, leader);
    cluster.host(leader).disk.medium().folder.stores.clear();
    cluster.cuts.clear();
    sell(&mut cluster, "later");
    damage(&mut cluster, other, 0..1, 0);
    cluster.wipe(empty);
    cluster.start(leader);
    cluster.pass(2_000);
    assert_eq!(cluster.command(empty, Command::AcceptRisk(Risk::default())), Some(Response::Done));
    cluster.wait_for(10_000, |cluster| has_rejoined(cluster, leader) && cluster.leader(META).is_some());
    assert!(
        matches!(get(&mut cluster, Timestamp::NONE, 0), Some(Response::Values { values, .. }) if values[0].is_some())
    );
}

#[test]
fn an_old_store_gives_an_unchanged_row_however_many_others_have_changed() {
    const ROWS: usize = 3_300;
    let is_changed = |row: &usize| !row.is_multiple_of(3);
    let mut cluster = selling(27, ROWS);
    cluster.kill(3);
    cluster.wait_for(2_000, |cluster| cluster.leader(META).is_some());
    (0..ROWS).filter(is_changed).for_each(|row| overwrite(&mut cluster, row, Some("sold")));
    cluster.pass(100);
    (1..=2).for_each(|id| damage(&mut cluster, id, 0..ROWS, 0));
    cluster.start(3);
    cluster.pass(5_000);
    assert!(reads(&mut cluster, 0), "the sound row is lost");
    // The first fetch ends at row 1,537.
    for row in (0..ROWS).step_by(101).chain(1_533..1_543) {
        match get(&mut cluster, Timestamp::NONE, row) {
            Some(Response::Values { values, .. }) if values[0].is_some() && !is_changed(&row) => {}
            Some(Response::Damaged { .. }) if is_changed(&row) => {}
            answer => panic!("row {row}: {answer:?}"),
        }
    }
}

#[test]
fn a_replica_whose_old_store_is_kept_counts_towards_a_majority() {
    let serves = |history_ms, away_ms| {
        let mut cluster = with_an_old_store(Cluster::with_history(9, 3, 1, history_ms), away_ms);
        assert!(reads(&mut cluster, 50));
        cluster.kill(2);
        cluster.pass(2_000);
        assert!(cluster.leader(META).is_some());
        reads(&mut cluster, 50)
    };
    assert!(serves(600_000, 0));
    assert!(serves(3_000, 30_000), "the shard has no majority");
}

/// Those of its stores of the shard that are on its disk.
fn store_count(cluster: &mut Cluster, id: NodeId) -> usize {
    cluster.host(id).disk.medium().folder.stores.keys().filter(|store| store.group == SHARD).count()
}

#[test]
fn an_old_store_that_is_set_aside_outlasts_restarts_and_a_drain_until_its_rows_are_given_up() {
    let mut cluster = with_an_old_store(Cluster::with_history(9, 3, 1, 3_000), 30_000);
    cluster.kill(2);
    cluster.wait_for(2_000, |cluster| has_rejoined(cluster, 3));
    let assert_kept = |cluster: &mut Cluster| {
        cluster.pass(10_000);
        assert_eq!((integrity(cluster, 3).older_copy, store_count(cluster, 3)), (Some(3), 2));
        assert!((10..20).all(|row| matches!(get(cluster, Timestamp::NONE, row), Some(Response::Damaged { .. }))));
    };
    cluster.start(2);
    assert_kept(&mut cluster);
    cluster.add_node();
    assert_eq!(cluster.command(1, Command::Drain { node: 3 }), Some(Response::Done));
    assert_kept(&mut cluster);
    for ids in [3..=3, 1..=3] {
        ids.clone().for_each(|id| cluster.kill(id));
        ids.for_each(|id| cluster.start(id));
        assert_kept(&mut cluster);
    }
    let last = cluster.replica(1, SHARD).unwrap().last_index;
    (1_000..1_200).for_each(|row| overwrite(&mut cluster, row, Some("sold")));
    assert!(cluster.replica(1, SHARD).unwrap().first_index > last, "no log is kept for it");

    let leader = cluster.leader(SHARD).unwrap();
    assert_eq!(command(&mut cluster, leader, Command::GiveUp(rows(10..20))), Some(Response::Done));
    cluster.wait_for(15_000, |cluster| store_count(cluster, 3) == 0);
}

fn write_with_a_ttl(cluster: &mut Cluster, row: usize, secs: u32) {
    let start_ts = now(cluster);
    let Request::Commit(mut commit) = cluster.writing(&key(row)) else { unreachable!() };
    (commit.start_ts, commit.writes[0].ttl) = (start_ts, Ttl::new(secs));
    assert!(matches!(ask(cluster, SHARD, Request::Commit(commit)), Some(Response::Decided(Verdict::Committed(_)))));
    cluster.pass(100);
}

#[test]
fn a_row_expires_although_its_part_of_the_expiry_queue_was_given_up() {
    let expires = |damaged: &[NodeId]| {
        let mut cluster = selling(28, 1);
        write_with_a_ttl(&mut cluster, 1, 5);
        let [start, end] = [u128::MAX - 1, u128::MAX].map(|prefix| prefix.to_be_bytes().to_vec().into());
        let queue = Rot { range: Hole { part: Part::Verdicts, start, end }, spared: 0, found_at: u64::MAX };
        damaged.iter().for_each(|&id| cluster.host(id).disk.medium().damage_range(SHARD, queue.clone()));
        for lost in scrub(&mut cluster, &[1, 2, 3]) {
            assert_eq!(command(&mut cluster, 1, Command::GiveUp(lost)), Some(Response::Done));
        }
        cluster.wait_for(1_000, agree);
        assert!(cluster.has(1, &key(1)));
        cluster.pass(70_000);
        !cluster.has(1, &key(1))
    };
    assert!(expires(&[1, 2]));
    assert!(expires(&[1, 2, 3]), "the row never expires");
}

#[test]
fn a_move_keeps_the_last_copy_on_a_drained_node_that_only_the_leader_cannot_reach() {
    let survives = |cuts, rows, down_ms| {
        let mut cluster = selling(29, rows);
        cluster.add_node();
        cluster.cuts = cuts;
        cluster.pass(cluster.tuning.dead_after_ms + 3_000);
        let voters = cluster.replica(1, SHARD).unwrap().voters;
        assert!(voters.contains(&2) && is_sound(&mut cluster, 2, &key(rows - 1)));
        voters.into_iter().filter(|&id| id != 2).for_each(|id| damage(&mut cluster, id, 0..rows, 0));
        assert_eq!(cluster.command(3, Command::Drain { node: 2 }), Some(Response::Done));
        if down_ms > 0 {
            cluster.kill(2);
            cluster.pass(down_ms);
            cluster.start(2);
        }
        cluster.pass(10_000);
        cluster.cuts.clear();
        cluster.pass(20_000);
        assert!(cluster.replica(2, SHARD).is_none());
        matches!(get(&mut cluster, Timestamp::NONE, rows - 1), Some(Response::Values { values, .. }) if values[0].is_some())
    };
    assert!(survives(Vec::new(), 3_000, 0));
    assert!(survives(vec![(1, 2), (2, 1)], 3_000, 0), "the move has deleted the last copy");
    assert!(survives(vec![(1, 2), (2, 1)], 10, 2_500) && survives(vec![(2, 1)], 10, 2_500));
}

#[test]
fn a_node_that_is_down_for_long_while_it_is_drained_still_gives_its_last_copy() {
    let survives = |is_drained| {
        let mut cluster = selling(29, 10);
        cluster.add_node();
        cluster.pass(10_000);
        let voters = cluster.replica(1, SHARD).unwrap().voters;
        assert!(voters.contains(&2));
        voters.into_iter().filter(|&id| id != 2).for_each(|id| damage(&mut cluster, id, 0..10, 0));
        if is_drained {
            assert_eq!(cluster.command(3, Command::Drain { node: 2 }), Some(Response::Done));
        }
        cluster.kill(2);
        cluster.pass(cluster.tuning.dead_after_ms + 5_000);
        cluster.start(2);
        cluster.pass(5_000);
        reads(&mut cluster, 9)
    };
    assert!(survives(false));
    assert!(survives(true), "the move has deleted the last copy");
}

/// Two followers have nothing but greetings to send each other.
#[test]
fn a_follower_gives_up_no_drained_node_that_others_hear_once_it_leads() {
    let mut cluster = selling(31, 10);
    cluster.add_node();
    cluster.pass(10_000);
    assert_eq!((cluster.leader(SHARD), cluster.replica(1, SHARD).unwrap().voters), (Some(1), vec![1, 2, 4]));
    cluster.cuts = vec![(4, 2), (2, 4)];
    cluster.pass(cluster.tuning.dead_after_ms + 3_000);
    [1, 4].into_iter().for_each(|id| damage(&mut cluster, id, 0..10, 0));
    cluster.kill(2);
    cluster.node(1).transfer_leaders();
    cluster.wait_for(1_000, |cluster| cluster.leader(SHARD) == Some(4));
    cluster.wait_for(1_000, |cluster| cluster.command(3, Command::Drain { node: 2 }) == Some(Response::Done));
    cluster.pass(2_500);
    assert!(cluster.replica(4, SHARD).unwrap().voters.contains(&2), "it has been given up");
    cluster.start(2);
    cluster.cuts.clear();
    cluster.wait_for(30_000, |cluster| cluster.replica(2, SHARD).is_none());
    assert!(reads(&mut cluster, 9), "the move has deleted the last copy");
}

/// Returns the store that node 3 has set aside. That is whole while node 2, which may have the log that it lacks, is down.
fn with_a_store_aside(is_whole: bool) -> (Cluster, StoreId) {
    let mut cluster = before_an_old_store_returns(Cluster::with_history(9, 3, 1, 3_000), 30_000);
    is_whole.then(|| cluster.kill(2));
    cluster.start(3);
    cluster.wait_for(10_000, |cluster| has_rejoined(cluster, 3));
    cluster.pass(5_000);
    let stores = cluster.host(3).disk.medium().folder.stores.clone();
    let aside = stores.iter().find(|(_, files)| files.lasting().any(|(stored, _)| stored == key(10)));
    (cluster, *aside.unwrap().0)
}

fn set_failing(cluster: &mut Cluster, store: StoreId, fails: bool) {
    cluster.host(3).disk.medium().folder.stores.get_mut(&store).expect("the last copy is gone").damaged = fails;
}

#[test]
fn a_store_that_is_set_aside_outlasts_its_errors_until_its_rows_are_given_up() {
    for (at_start, is_whole) in [(false, true), (true, true), (true, false)] {
        let (mut cluster, aside) = with_a_store_aside(is_whole);
        set_failing(&mut cluster, aside, true);
        is_whole.then(|| cluster.start(2));
        if at_start {
            cluster.kill(3);
            cluster.start(3);
        }
        cluster.pass(2_000);
        cluster.add_node();
        assert_eq!(cluster.command(1, Command::Drain { node: 3 }), Some(Response::Done));
        cluster.pass(10_000);
        set_failing(&mut cluster, aside, false);
        assert!(stores(&mut cluster, 3, 10) && integrity(&cluster, 3).older_copy == Some(3));

        let leader = cluster.leader(SHARD).unwrap();
        assert_eq!(command(&mut cluster, leader, Command::GiveUp(rows(10..20))), Some(Response::Done));
        cluster.wait_for(15_000, |cluster| store_count(cluster, 3) == 0);
    }
}

#[test]
fn a_node_stops_at_a_store_that_is_set_aside_in_a_form_that_it_does_not_know() {
    let (mut cluster, aside) = with_a_store_aside(true);
    cluster.kill(3);
    cluster.host(3).disk.medium().folder.stores.get_mut(&aside).unwrap().raise_format();
    cluster.start(3);
    cluster.pass(2_000);
    assert_eq!(store_count(&mut cluster, 3), 2, "the last copy is gone");
    assert!(cluster.host(3).disk.medium().stopped.is_some());
}

#[test]
fn an_old_stores_rows_are_kept_although_its_fork_fails_before_it_is_durable() {
    let mut cluster = before_an_old_store_returns(Cluster::with_history(9, 3, 1, 3_000), 30_000);
    cluster.host(3).disk.medium().spoils_forks = true;
    cluster.kill(2);
    cluster.start(3);
    cluster.pass(10_000);
    assert_eq!(cluster.said("shard 0: its old store could not be set aside"), 1);
    assert!(has_rejoined(&mut cluster, 3) && !cluster.host(3).disk.medium().has_damaged_store());
    assert!(stores(&mut cluster, 3, 10), "the last copy is gone");
    assert_eq!(integrity(&cluster, 1).older_copy, Some(3));
}

/// A named snapshot or a consumer may need that version.
#[test]
fn an_old_store_is_kept_for_the_last_copy_of_a_version_that_has_been_overwritten() {
    let mut cluster = with_an_old_store(Cluster::new(8), 0);
    cluster.pass(10_000);
    assert!(stores(&mut cluster, 3, 11), "the last copy is gone");
    assert!(has_rejoined(&mut cluster, 3) && integrity(&cluster, 3).older_copy == Some(3));
    for lost in integrity(&cluster, 1).lost_ranges {
        cluster.wait_for(3_000, |cluster| command(cluster, 1, Command::GiveUp(lost.clone())) == Some(Response::Done));
    }
    cluster.wait_for(3_000, |cluster| store_count(cluster, 3) == 1 && agree(cluster));
}

/// No purge erases a row that its store takes to be live.
#[test]
fn a_store_that_is_set_aside_keeps_no_deleted_row_outside_the_damage() {
    let is_kept = |is_given_up| {
        let mut cluster = with_an_old_store(Cluster::with_history(8, 3, 1, 30_000), 0);
        cluster.pass(10_000);
        assert_eq!((integrity(&cluster, 3).older_copy, store_count(&mut cluster, 3)), (Some(3), 2));
        overwrite(&mut cluster, 50, None);
        for lost in integrity(&cluster, 1).lost_ranges.into_iter().filter(|_| is_given_up) {
            let give_up = Command::GiveUp(lost);
            cluster.wait_for(3_000, |cluster| command(cluster, 1, give_up.clone()) == Some(Response::Done));
        }
        cluster.pass(90_000);
        assert!(has_rejoined(&mut cluster, 3) && !stores(&mut cluster, 1, 50) && !stores(&mut cluster, 2, 50));
        stores(&mut cluster, 3, 50)
    };
    assert!(!is_kept(true));
    assert!(!is_kept(false), "the old store keeps a deleted row");
}
