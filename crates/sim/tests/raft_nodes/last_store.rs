//! One good disk is left, and its store is damaged.

use crate::cluster::{Cluster, SHARD};
use crate::lost_ranges::now;
use crate::unsafe_recoveries::sell;
use leasehold_machine::rows::{Space, verdict_key};
use leasehold_node::Tuning;
use leasehold_proto::*;
use leasehold_sim::disk::Medium;

pub fn key(row: usize) -> String {
    format!("{row:0100}")
}

/// The damage is where only a snapshot reads.
fn recovered(seed: u64) -> Cluster {
    recovered_with(seed, |disk| disk.damage_row(SHARD, "unread"))
}

/// Node 1 has the store, with 100 rows, and the unsafe recovery has ended.
fn recovered_with(seed: u64, damage: impl FnOnce(&mut Medium)) -> Cluster {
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
fn an_unsafe_recovery_ends_and_the_shard_serves_through_restarts() {
    let mut cluster = recovered(1);
    for (round, id) in (1..).zip([1, 2, 3, 1]) {
        (100 * round..100 * (round + 1)).for_each(|row| sell(&mut cluster, &key(row)));
        cluster.kill(id);
        cluster.start(id);
    }
    cluster.pass(3_000);
    assert!((0..500).all(|row| cluster.has(1, &key(row))));
    let leader = cluster.replica(1, SHARD).unwrap();
    assert!(leader.damage.is_some() && leader.first_index > 300);
    assert!(cluster.replica(2, SHARD).unwrap().first_index > 300, "its log is trimmed too");
}

#[test]
fn a_commit_that_only_the_rebuilt_replicas_have_synced_is_kept() {
    let mut cluster = recovered(2);
    sell(&mut cluster, "first");
    cluster.host(1).log_stalled = true;
    sell(&mut cluster, "seat");
    let logged = cluster.replica(1, SHARD).unwrap().last_index;
    cluster.host(1).disk.medium().lose_unsynced();
    cluster.kill(1);
    cluster.host(1).log_stalled = false;
    cluster.start(1);
    assert!(cluster.replica(1, SHARD).unwrap().last_index < logged);
    assert!(cluster.has(1, "seat"));
}

#[test]
fn the_damage_is_still_named_after_an_election() {
    let mut cluster = recovered(6);
    let term = cluster.replica(1, SHARD).unwrap().term;
    cluster.cuts.extend([(2, 1), (3, 1)]);
    cluster.pass(500);
    cluster.cuts.clear();
    cluster.wait_for(10_000, |cluster| cluster.leader(SHARD).is_some());
    let leader = cluster.replica(cluster.leader(SHARD).unwrap(), SHARD).unwrap();
    assert!(leader.term > term && leader.damage.is_some());
}

#[test]
fn the_others_are_mended_once_the_damage_has_gone() {
    let mut cluster = recovered_with(3, |disk| disk.damage_row(SHARD, &key(0)));
    sell(&mut cluster, "seat");
    cluster.host(1).disk.medium().heal(SHARD);
    cluster.wait_for(1_000, |cluster| (1..=3).all(|id| cluster.replica(id, SHARD).unwrap().damage.is_none()));
    cluster.kill(1);
    assert!(cluster.has(2, "seat") && cluster.has(2, &key(0)));
}

#[test]
fn a_sound_store_that_is_away_is_waited_for() {
    let mut cluster = Cluster::new(4);
    (0..100).for_each(|row| sell(&mut cluster, &key(row)));
    cluster.host(1).disk.medium().damage_row(SHARD, &key(7));
    cluster.wipe(3);
    cluster.wait_for(2_000, |cluster| cluster.replica(3, SHARD).is_some_and(|it| it.term > 0));
    cluster.kill(2);
    cluster.wait_for(10_000, |cluster| cluster.replica(1, SHARD).unwrap().damage.is_some());
    cluster.pass(5_000);
    assert!(cluster.replica(1, SHARD).unwrap().damage.unwrap().contains("node 2 does not answer"));
    (100..500).for_each(|row| sell(&mut cluster, &key(row)));
    cluster.start(2);
    assert!(reads(&mut cluster, 7), "the sound copy is lost");
}

#[test]
fn the_sound_rows_of_a_damaged_last_store_are_copied_to_the_other_replicas() {
    let mut cluster = recovered_with(5, |disk| disk.damage_row(SHARD, &key(7)));
    await_copies(&mut cluster);
    sell(&mut cluster, "seat");
    cluster.kill(1);
    assert!(cluster.has(2, "seat") && (0..100).all(|row| row == 7 || cluster.has(2, &key(row))));
    assert!(!reads(&mut cluster, 7), "the damaged row has been answered for");
}

#[test]
fn copied_damage_is_still_named_after_restarts() {
    let mut cluster = recovered_with(22, |disk| disk.damage_row(SHARD, &key(7)));
    await_copies(&mut cluster);
    cluster.pass(1_000);
    (1..=3).for_each(|id| cluster.kill(id));
    (1..=3).for_each(|id| cluster.start(id));
    sell(&mut cluster, "seat");
    assert!([2, 3].iter().all(|&id| cluster.replica(id, SHARD).unwrap().damage.is_some()));
}

#[test]
fn a_replica_takes_no_damaged_copy_in_place_of_its_own_sound_row() {
    let mut cluster = Cluster::new(7);
    sell(&mut cluster, &key(7));
    cluster.pass(100);
    cluster.kill(2);
    (100..500).for_each(|row| sell(&mut cluster, &key(row)));
    cluster.pass(100);
    cluster.host(1).disk.medium().damage_row(SHARD, &key(7));
    cluster.wipe(3);
    cluster.start(2);
    cluster.wait_for(10_000, |cluster| cluster.replica(3, SHARD).is_some_and(|it| it.applied > 0));
    cluster.pass(2_000);
    assert!((1..=3).all(|id| is_sound(&mut cluster, id, &key(7))));
    sell(&mut cluster, "seat");
}

/// Straight after the unsafe recovery, and once the others have their copies.
#[test]
fn calls_that_reach_damage_do_not_stop_the_shard() {
    let last = recovered_with(8, |disk| disk.damage_row(SHARD, &key(7)));
    let mut copied = recovered_with(9, |disk| disk.damage_row(SHARD, &key(7)));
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
fn stores_that_are_damaged_in_different_rows_are_mended_and_stay_open() {
    let mut cluster = Cluster::new(10);
    (0..100).for_each(|row| sell(&mut cluster, &key(row)));
    cluster.pass(100);
    (1..=3).for_each(|id| cluster.host(id).disk.medium().damage_row(SHARD, &key(id as usize)));
    for row in [1, 2, 3].repeat(3) {
        assert!(reads(&mut cluster, row), "row {row} is sound on two replicas");
        cluster.pass(5_500);
    }
    assert_eq!(cluster.said("shard 0: installed a snapshot") + cluster.said("shard 0: stopped leading"), 0);
}

/// Pages through the shard, and asks for each page for 20 s. Returns the keys, and where it could not go on.
fn scan_all(cluster: &mut Cluster) -> (Vec<Key>, Option<Key>) {
    let Some(Response::Timestamp(at)) = ask(cluster, META, Request::Timestamp) else { panic!() };
    let (mut keys, mut next) = (Vec::new(), Some(Key::new()));
    while let Some(start) = next.clone() {
        let page = (0..200).find_map(|_| {
            cluster.pass(u64::from(cluster.leader(SHARD).is_none()) * 100);
            ask(
                cluster,
                SHARD,
                Request::Scan(Scan { at, start: start.clone(), end: None, limit: 250, order: Order::Ascending }),
            )
        });
        let Some(Response::Rows { rows, resume, .. }) = page else { break };
        keys.extend(rows.into_iter().map(|(key, _)| key));
        next = resume;
    }
    (keys, next)
}

#[test]
fn a_scan_gets_every_row_up_to_one_that_no_replica_can_read() {
    for (damaged, readable) in [([10, 20, 30], 100), ([12, 11, 10], 100), ([0, 1, 99], 100), ([20; 3], 20)] {
        let mut cluster = Cluster::new(23);
        (0..100).for_each(|row| sell(&mut cluster, &key(row)));
        cluster.pass(100);
        (1..).zip(damaged).for_each(|(id, row)| cluster.host(id).disk.medium().damage_row(SHARD, &key(row)));
        let (keys, stopped_at) = scan_all(&mut cluster);
        assert_eq!((keys.len(), stopped_at.is_some()), (readable, readable < 100), "{damaged:?}");
        assert!(keys.into_iter().eq((0..readable).map(key)));
    }
}

const ANN: Txn = Txn { id: TxnId { coordinator: 9, number: 7 }, primary: SHARD, lease_ms: 5_000 };
const OTHER: GroupId = 1;

fn damage_anns_verdict(disk: &mut Medium) {
    disk.damage_key(SHARD, Space::Verdicts, &verdict_key(ANN.id));
}

#[test]
fn a_heartbeat_that_reaches_a_damaged_verdict_does_not_stop_the_shard() {
    let answers = |number| {
        let mut cluster = recovered_with(12, damage_anns_verdict);
        cluster.pass(1_000);
        cluster.replies.clear();
        let beat = Request::Heartbeat(Heartbeat { coordinator: 9, numbers: vec![number], ..Heartbeat::default() });
        let is_leaderless = |tenth: &u64| {
            cluster
                .leader(SHARD)
                .filter(|_| tenth.is_multiple_of(5))
                .map(|leader| cluster.send(leader, SHARD, beat.clone()));
            cluster.pass(100);
            cluster.leader(SHARD).is_none()
        };
        assert!(100 * (0..200).filter(is_leaderless).count() < 1_000, "the shard is down");
        Vec::from_iter(cluster.replies.into_values())
    };
    assert!(answers(8).iter().all(|answer| matches!(answer, Response::Renewed { .. })));
    assert_eq!(answers(7), vec![Response::Noted; 40]);
}

/// Two shards, and a history window of 3 s.
fn two_shards(seed: u64) -> Cluster {
    let mut cluster = Cluster::with_history(seed, 3, 2, 3_000);
    cluster.pass(1_000);
    cluster
}

pub fn key_on(cluster: &mut Cluster, shard: GroupId, name: &str) -> Key {
    let Some(Response::Map(Some(map))) = cluster.call(1, META, Request::Map) else { panic!("there is no map") };
    (0..).map(|number| Key::from(format!("{name}{number}"))).find(|key| map.shard_of(key) == shard).unwrap()
}

pub fn ask(cluster: &mut Cluster, group: GroupId, request: Request) -> Option<Response> {
    let leader = cluster.leader(group)?;
    cluster.call(leader, group, request)
}

/// Ann commits an order and a seat on the other shard, and dies before she has told that. The seat's value is in an intent,
/// or `is_carried` to her primary. `meanwhile` comes just before her commit. Returns the seat.
fn die_in_commit(cluster: &mut Cluster, is_carried: bool, meanwhile: impl FnOnce(&mut Cluster)) -> Key {
    let (order, seat) = (key_on(cluster, SHARD, "order"), key_on(cluster, OTHER, "seat"));
    let Some(Response::Timestamp(start_ts)) = ask(cluster, META, Request::Timestamp) else { panic!() };
    ask(cluster, SHARD, Request::Activity);
    let open = Open { reading: cluster.reading, ..Open::default() };
    for (shard, key, open) in [(SHARD, &order, Some(open)), (OTHER, &seat, None)] {
        let (keys, terms) = (vec![(key.clone(), Expect::Any)], Terms::default());
        let lock =
            Lock { txn: ANN, seq: 1, open, start_ts, pinned: Pinned::No, keys, wait: Wait::No, yielding: false, terms };
        let answer = ask(cluster, shard, Request::Lock(lock));
        assert!(matches!(answer, Some(Response::Granted(_))), "{answer:?}");
    }
    let write =
        |key: &Key| vec![Mutation { key: key.clone(), value: Some("ann".into()), delta: None, held: true, ttl: None }];
    if !is_carried {
        let prewrite = Prewrite { txn: ANN, terms: Terms::default(), start_ts, writes: write(&seat) };
        assert!(matches!(ask(cluster, OTHER, Request::Prewrite(prewrite)), Some(Response::Prewritten { .. })));
    }
    let Some(Response::Timestamp(min_commit)) = ask(cluster, META, Request::Timestamp) else { panic!() };
    meanwhile(cluster);
    let (writes, carried) = (write(&order), Vec::from_iter(is_carried.then(|| (OTHER, write(&seat)))));
    let commit = Commit {
        txn: ANN,
        start_ts,
        min_commit,
        writes,
        carried,
        patience_ms: 0,
        others: vec![OTHER],
        one_shot: false,
        packed: None,
    };
    assert!(matches!(ask(cluster, SHARD, Request::Commit(commit)), Some(Response::Decided(Verdict::Committed(_)))));
    seat
}

fn damage_anns_verdict_everywhere(cluster: &mut Cluster) {
    (1..=3).for_each(|id| damage_anns_verdict(&mut cluster.host(id).disk.medium()));
}

/// A row of the other shard, if that answers within 10 s.
fn read(cluster: &mut Cluster, key: &Key) -> Option<Option<Value>> {
    (0..100).find_map(|_| {
        match ask(cluster, OTHER, Request::Get(Get { at: Timestamp::NONE, keys: vec![key.clone()] })) {
            Some(Response::Values { mut values, .. }) => return values.pop(),
            _ => cluster.pass(100),
        }
        None
    })
}

#[test]
fn a_verdict_that_no_replica_can_read_blocks_only_its_rows_and_is_kept() {
    let mut cluster = two_shards(14);
    let (order, free) = (key_on(&mut cluster, SHARD, "next"), key_on(&mut cluster, OTHER, "free"));
    let seat = die_in_commit(&mut cluster, false, damage_anns_verdict_everywhere);
    let mut leaderless_ms = 0;
    for _ in 0..20_000 {
        cluster.pass(10);
        leaderless_ms += 10 * u64::from(cluster.leader(SHARD).is_none());
    }
    assert!(leaderless_ms < 6_000, "the shard was down for {leaderless_ms} ms");
    sell(&mut cluster, std::str::from_utf8(&order).unwrap());
    assert_eq!((read(&mut cluster, &seat), read(&mut cluster, &free)), (None, Some(None)));
    assert!((1..=3).any(|id| cluster.replica(id, SHARD).unwrap().damage.is_some()));
    // Long past the history window.
    cluster.host(2).disk.medium().heal(SHARD);
    cluster.pass(15_000);
    assert_eq!(read(&mut cluster, &seat), Some(Some("ann".into())));
}

/// One of her lock requests. That to her primary has a fresh reading.
fn ann_locks(cluster: &mut Cluster, shard: GroupId, key: &Key, start_ts: Timestamp) -> Option<Response> {
    ask(cluster, SHARD, Request::Activity);
    let open = (shard == SHARD).then(|| Open { reading: cluster.reading, ..Open::default() });
    let (keys, terms) = (vec![(key.clone(), Expect::Any)], Terms::default());
    let lock =
        Lock { txn: ANN, seq: 1, open, start_ts, pinned: Pinned::No, keys, wait: Wait::No, yielding: false, terms };
    ask(cluster, shard, Request::Lock(lock))
}

/// Long after the damage she locks a key on the other shard. It comes free within 2 s of her lease.
fn lose_a_late_lock(cluster: &mut Cluster, start_ts: Timestamp) -> Key {
    let guard = key_on(cluster, OTHER, "guard");
    cluster.pass(6_000);
    assert!(matches!(ann_locks(cluster, OTHER, &guard, start_ts), Some(Response::Granted(_))));
    assert!(is_guard_held(cluster));
    cluster.wait_for(7_000, |cluster| !is_guard_held(cluster));
    guard
}

fn is_guard_held(cluster: &mut Cluster) -> bool {
    format!("{:?}", ask(cluster, OTHER, Request::Locks { prefix: Key::new(), limit: 10 }).unwrap()).contains("guard")
}

/// An open bug: journal/bugs/lock-in-a-lost-range-of-verdicts.md.
#[test]
#[should_panic(expected = "the lock stays")]
fn a_rebuilt_leader_frees_a_lock_from_before_its_election() {
    let is_freed = |rebuilt: &[NodeId]| {
        let mut cluster = Cluster::with_shards(26, 2);
        damage_anns_verdict_everywhere(&mut cluster);
        force_checkpoint(&mut cluster, SHARD);
        for &id in rebuilt {
            cluster.pass(3_000);
            cluster.wipe(id);
        }
        cluster.pass(6_000);
        let (guard, start_ts) = (key_on(&mut cluster, OTHER, "guard"), now(&mut cluster));
        ann_locks(&mut cluster, OTHER, &guard, start_ts);
        assert!(is_guard_held(&mut cluster) && cluster.leader(SHARD) == Some(1));
        force_checkpoint(&mut cluster, SHARD);
        cluster.kill(1);
        cluster.pass(15_000);
        !is_guard_held(&mut cluster)
    };
    assert!(is_freed(&[]));
    assert!(is_freed(&[2, 3]), "the lock stays");
}

#[test]
fn a_transaction_that_has_lost_a_lock_cannot_open_in_a_lost_range_of_verdicts() {
    let mut cluster = Cluster::with_shards(24, 2);
    damage_anns_verdict_everywhere(&mut cluster);
    let (order, start_ts) = (key_on(&mut cluster, SHARD, "order"), now(&mut cluster));
    lose_a_late_lock(&mut cluster, start_ts);
    let assert_refused = |cluster: &mut Cluster| {
        cluster.pass(3_000);
        let answer = ann_locks(cluster, SHARD, &order, start_ts);
        assert!(matches!(answer, Some(Response::Decided(Verdict::RolledBack { .. }))), "{answer:?}");
    };
    assert_refused(&mut cluster);
    force_checkpoint(&mut cluster, SHARD);
    cluster.pass(100);
    (1..=3).for_each(|id| cluster.kill(id));
    (1..=3).for_each(|id| cluster.start(id));
    assert_refused(&mut cluster);
    (1..=3).for_each(|id| cluster.host(id).disk.medium().heal(SHARD));
    assert_refused(&mut cluster);
}

#[test]
fn freeing_the_late_lock_of_a_commit_whose_verdict_is_lost_does_not_roll_it_back() {
    let mut cluster = Cluster::with_shards(25, 2);
    let start_ts = now(&mut cluster);
    let seat = die_in_commit(&mut cluster, false, |_| {});
    assert_eq!(read(&mut cluster, &seat), Some(Some("ann".into())));
    let outcome = Request::Outcome { txn: ANN.id, unopened: Some(start_ts) };
    let Some(Response::Decided(Verdict::Committed(at))) = ask(&mut cluster, SHARD, outcome.clone()) else { panic!() };
    damage_anns_verdict_everywhere(&mut cluster);
    let guard = lose_a_late_lock(&mut cluster, start_ts);
    assert_eq!(ask(&mut cluster, SHARD, outcome.clone()), Some(Response::Damaged { shard: SHARD, key: None }));

    // Her commit may have held that key, so its next holder must see it.
    let txn = Txn { id: TxnId { coordinator: 8, number: 1 }, ..ANN };
    let (keys, terms) = (vec![(guard, Expect::Any)], Terms::default());
    let lock =
        Lock { txn, seq: 1, open: None, start_ts, pinned: Pinned::No, keys, wait: Wait::No, yielding: false, terms };
    let answer = ask(&mut cluster, OTHER, Request::Lock(lock));
    assert!(matches!(&answer, Some(Response::Granted(granted)) if granted.start_ts >= at), "{answer:?}");

    cluster.host(2).disk.medium().heal(SHARD);
    cluster.pass(15_000);
    assert_eq!(ask(&mut cluster, SHARD, outcome), Some(Response::Decided(Verdict::Committed(at))));
}

#[test]
fn a_verdict_that_one_replica_can_read_is_answered() {
    for sound in 1..=3 {
        let mut cluster = two_shards(15);
        let seat = die_in_commit(&mut cluster, false, |cluster| {
            (1..=3).filter(|&id| id != sound).for_each(|id| damage_anns_verdict(&mut cluster.host(id).disk.medium()));
        });
        assert_eq!(read(&mut cluster, &seat), Some(Some("ann".into())));
    }
}

#[test]
fn carried_values_arrive_though_no_replica_can_read_their_verdict() {
    let mut cluster = two_shards(16);
    let seat = die_in_commit(&mut cluster, true, damage_anns_verdict_everywhere);
    cluster.pass(100);
    assert_eq!(read(&mut cluster, &seat), Some(Some("ann".into())));
}

/// No replica can then be rebuilt from the log.
fn force_checkpoint(cluster: &mut Cluster, shard: GroupId) {
    let (key, logged) = (key_on(cluster, shard, &"long".repeat(1_000)), cluster.replica(1, shard).unwrap().last_index);
    let Some(Response::Timestamp(start_ts)) = ask(cluster, META, Request::Timestamp) else { panic!() };
    let Request::Commit(commit) = cluster.writing(std::str::from_utf8(&key).unwrap()) else { unreachable!() };
    ask(cluster, shard, Request::Commit(Commit { txn: Txn { primary: shard, ..commit.txn }, start_ts, ..commit }));
    cluster.wait_for(500, |cluster| cluster.replica(1, shard).unwrap().checkpointed > logged);
}

fn lose_two_disks(cluster: &mut Cluster) {
    [2, 3].into_iter().for_each(|id| cluster.wipe(id));
    cluster.kill(1);
    cluster.start(1);
    cluster.pass(2_000);
    assert_eq!(cluster.command(2, Command::AcceptRisk(Risk::default())), Some(Response::Done));
    cluster.pass(20_000);
    assert!([SHARD, OTHER].iter().all(|&shard| cluster.leader(shard).is_some()), "a shard is down");
}

#[test]
fn an_unsafe_recovery_ends_though_its_fence_reaches_a_damaged_verdict() {
    let mut cluster = two_shards(17);
    let seat = die_in_commit(&mut cluster, true, damage_anns_verdict_everywhere);
    force_checkpoint(&mut cluster, SHARD);
    lose_two_disks(&mut cluster);
    assert_eq!(read(&mut cluster, &seat), Some(Some("ann".into())));
}

#[test]
fn an_unsafe_recovery_ends_though_a_carried_value_is_for_a_damaged_row() {
    let mut cluster = two_shards(18);
    let free = key_on(&mut cluster, OTHER, "free");
    let seat = die_in_commit(&mut cluster, true, |_| {});
    assert_eq!(read(&mut cluster, &seat), Some(Some("ann".into())));
    force_checkpoint(&mut cluster, OTHER);
    cluster.host(1).disk.medium().damage_row(OTHER, std::str::from_utf8(&seat).unwrap());
    lose_two_disks(&mut cluster);
    assert_eq!((read(&mut cluster, &free), read(&mut cluster, &seat)), (Some(None), None));
}

/// Row 7 is damaged on these nodes. Node 1 has died, node 4 has been added, and a copy takes half a minute.
fn with_spare(seed: u64, dead_after_ms: u64, damaged: &[NodeId]) -> Cluster {
    let mut cluster = Cluster::new(seed);
    cluster.tuning = Tuning { dead_after_ms, retained_bytes: 20_000, snapshot_bytes_per_sec: 1_000, ..cluster.tuning };
    for id in 1..=3 {
        cluster.kill(id);
        cluster.start(id);
    }
    (0..100).for_each(|row| sell(&mut cluster, &key(row)));
    cluster.pass(100);
    damaged.iter().for_each(|&id| cluster.host(id).disk.medium().damage_row(SHARD, &key(7)));
    cluster.kill(1);
    cluster.pass(2_000);
    cluster.add_node();
    cluster
}

pub fn drain(cluster: &mut Cluster) {
    assert_eq!(cluster.command(3, Command::Drain { node: 1 }), Some(Response::Done));
}

pub fn has_copy(cluster: &mut Cluster) -> bool {
    cluster.replica(4, SHARD).is_some_and(|it| it.applied > 0)
}

pub fn await_removal(cluster: &mut Cluster) {
    let is_removed = |_: &u64| {
        cluster.pass(1_000);
        cluster.command(3, Command::RemoveNode { node: 1 }) == Some(Response::Done)
    };
    assert!((0..150).find(is_removed).is_some(), "it has not been replaced");
}

#[test]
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
        drain(&mut cluster);
        if is_dead {
            // It loses its vote, but nobody knows that it lacks the row too.
            cluster.wait_for(30_000, |cluster| {
                cluster.replica(4, SHARD).is_some_and(|it| it.voters.len() == 3 && !it.voters.contains(&1))
            });
            cluster.pass(5_000);
            assert!(matches!(cluster.command(3, Command::RemoveNode { node: 1 }), Some(Response::Invalid(_))));
            let lost = cluster.replica(2, SHARD).unwrap().integrity.lost_ranges.remove(0);
            assert_eq!(ask(&mut cluster, SHARD, Request::Command(Command::GiveUp(lost).into())), Some(Response::Done));
        }
        await_removal(&mut cluster);
        cluster.kill(2);
        let stored = cluster.host(4).disk.medium().rows(SHARD);
        let is_stored = |key: &[u8]| stored.iter().any(|(_, value)| value.windows(key.len()).any(|it| it == key));
        let has_rows = (0..100).all(|row| row == 7 || is_stored(key(row).as_bytes()));
        cluster.wait_for(10_000, has_copy);
        has_rows && (0..100).all(|row| row == 7 || cluster.has(4, &key(row)))
    };
    assert!(is_replaced(false));
    assert!(is_replaced(true), "the new node has no copy");
}

#[test]
fn a_damaged_copy_replaces_no_machine_that_is_only_dead_or_only_drained() {
    for (dead_after_ms, is_drained) in [(5_000, false), (300_000, true)] {
        let mut cluster = with_spare(19, dead_after_ms, &[2, 3]);
        if is_drained {
            drain(&mut cluster);
        }
        cluster.pass(150_000);
        assert!(has_copy(&mut cluster) && cluster.replica(2, SHARD).unwrap().voters == [1, 2, 3]);
        cluster.start(1);
        drain(&mut cluster);
        await_removal(&mut cluster);
        assert!(reads(&mut cluster, 7), "the sound copy is lost");
    }
}

fn copying(seed: u64, damaged: &[NodeId]) -> Cluster {
    let mut cluster = with_spare(seed, 5_000, damaged);
    drain(&mut cluster);
    cluster.wait_for(150_000, |cluster| cluster.said("shard 0: sending node 4 a snapshot") > 0);
    cluster
}

#[test]
fn a_dead_machine_that_comes_back_during_the_copy_gives_its_sound_row() {
    let mut cluster = copying(20, &[2, 3]);
    cluster.pass(10_000);
    cluster.start(1);
    await_removal(&mut cluster);
    assert!(reads(&mut cluster, 7), "the sound copy is lost");
}

#[test]
fn calls_that_reach_damage_do_not_interrupt_a_copy() {
    let mut cluster = copying(21, &[1, 2, 3]);
    let get = Request::Get(Get { at: Timestamp::NONE, keys: vec![key(7).into()] });
    let has_arrived = |_| {
        ask(&mut cluster, SHARD, get.clone());
        cluster.pass(100);
        has_copy(&mut cluster)
    };
    assert!((0..1_000).any(has_arrived), "the new node has no copy");
}

/// Whether the node's own store has the row, and no damage.
pub fn is_sound(cluster: &mut Cluster, id: NodeId, key: &str) -> bool {
    let disk = cluster.host(id).disk.medium();
    disk.damaged_ranges().next().is_none() && disk.rows(SHARD).iter().any(|(stored, _)| stored == key)
}

/// Asks for a row every 100 ms for 12 s. Returns whether there was any answer about it.
pub fn reads(cluster: &mut Cluster, row: usize) -> bool {
    reads_key(cluster, key(row).into())
}

pub fn reads_key(cluster: &mut Cluster, key: Key) -> bool {
    let get = Request::Get(Get { at: Timestamp::NONE, keys: vec![key] });
    (0..120).any(|_| {
        let call = cluster.leader(SHARD).map(|leader| cluster.send(leader, SHARD, get.clone()));
        cluster.pass(100);
        matches!(call.and_then(|call| cluster.replies.remove(&call)), Some(Response::Values { .. }))
    })
}

fn await_copies(cluster: &mut Cluster) {
    cluster.wait_for(10_000, |cluster| [2, 3].iter().all(|&id| cluster.replica(id, SHARD).unwrap().applied > 0));
}
