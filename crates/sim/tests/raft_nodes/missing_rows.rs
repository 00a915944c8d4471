//! A row that an operator has given up is not called absent until its shard is reopened.

use crate::abandon::{abandon, with_logs_alone};
use crate::cluster::{Cluster, SHARD};
use crate::last_store::{ask, key};
use crate::lost_ranges::{get, give_up, now, overwrite, selling};
use crate::unsafe_recoveries::sell;
use leasehold_proto::format::New;
use leasehold_proto::*;

fn loss(cluster: &mut Cluster, shard: GroupId) -> Option<Loss> {
    cluster.wait_for(5_000, |cluster| cluster.leader(shard).and(cluster.leader(META)).is_some());
    cluster.replica(cluster.leader(shard)?, shard)?.activity.loss.0
}

fn reopen_after(cluster: &mut Cluster, shard: GroupId, loss: Loss) -> Option<Response> {
    let at = now(cluster);
    ask(cluster, shard, Request::Reopen(New(Reopen { loss, at })))
}

#[track_caller]
pub fn reopen(cluster: &mut Cluster, shard: GroupId) {
    let loss = loss(cluster, shard).expect("the shard waits for no restore");
    assert_eq!(reopen_after(cluster, shard, loss), Some(Response::Done));
}

fn read(key: &str) -> Request {
    Request::Get(Get { at: Timestamp::NONE, keys: vec![key.to_owned().into()] })
}

fn scan(start: &str, end: &str, limit: u32, order: Order) -> Request {
    Request::Scan(Scan {
        at: Timestamp::NONE,
        start: start.to_owned().into(),
        end: Some(end.to_owned().into()),
        limit,
        order,
    })
}

fn lock(cluster: &mut Cluster, key: &str, expect: Expect, wait: Wait) -> Request {
    let start_ts = now(cluster);
    ask(cluster, SHARD, Request::Probe);
    Request::Lock(Lock {
        txn: Txn { id: TxnId { coordinator: 2, number: cluster.now_ms }, primary: SHARD, lease_ms: 2_000 },
        seq: 1,
        open: Some(Open { reading: cluster.reading, ..Open::default() }),
        start_ts,
        pinned: Pinned::No,
        keys: vec![(key.to_owned().into(), expect)],
        wait,
        yielding: false,
        terms: Terms::default(),
    })
}

fn add(cluster: &mut Cluster, key: &str) -> Request {
    let start_ts = now(cluster);
    let Request::Commit(mut commit) = cluster.writing(key) else { unreachable!() };
    (commit.start_ts, commit.writes[0].value, commit.writes[0].delta) = (start_ts, None, Some(1));
    Request::Commit(commit)
}

/// Every call that would take the row for absent.
#[track_caller]
fn assert_refused(cluster: &mut Cluster, key: &str) {
    let calls: [fn(&mut Cluster, &str) -> Request; 9] = [
        |_, key| read(key),
        |_, key| scan(key, "z", 1, Order::Ascending),
        |_, key| scan("", &format!("{key}\0"), 1, Order::Descending),
        |cluster, key| lock(cluster, key, Expect::Any, Wait::No),
        |cluster, key| lock(cluster, key, Expect::Absent, Wait::Never),
        |cluster, key| lock(cluster, key, Expect::Absent, Wait::Skip { limit: 1 }),
        |cluster, key| lock(cluster, key, Expect::Equals("sold".into()), Wait::Peek),
        |cluster, key| lock(cluster, key, Expect::Share(1), Wait::No),
        add,
    ];
    for call in calls {
        let request = call(cluster, key);
        let answer = ask(cluster, SHARD, request.clone());
        assert!(matches!(answer, Some(Response::Damaged { shard: SHARD, key: Some(_) })), "{request:?}: {answer:?}");
    }
}

#[test]
fn an_abandoned_shards_sold_seat_is_not_free_until_the_operator_says_so() {
    let mut cluster = with_logs_alone(1);
    assert_eq!(abandon(&mut cluster, SHARD), Response::Done);
    sell(&mut cluster, "new");
    assert_refused(&mut cluster, "old/7");
    assert!(cluster.has(1, "new"));

    // The others have it from a snapshot, and then from their checkpoints.
    cluster.pass(1_000);
    (1..=3).for_each(|id| cluster.kill(id));
    (2..=3).for_each(|id| cluster.start(id));
    sell(&mut cluster, "newer");
    cluster.start(1);
    cluster.pass(2_000);
    assert_refused(&mut cluster, "old/7");
    reopen(&mut cluster, SHARD);
    assert!(!cluster.has(1, "old/7") && loss(&mut cluster, SHARD).is_none());
}

#[test]
fn a_range_that_was_given_up_is_refused_alone_and_not_to_a_restore() {
    let mut cluster = selling(2, 30);
    give_up(&mut cluster, 10..20);
    assert_refused(&mut cluster, &key(10));
    assert!(cluster.has(1, &key(20)) && !cluster.has(1, &key(30)));
    let found = |cluster: &mut Cluster, request| match ask(cluster, SHARD, request) {
        Some(Response::Rows { rows, .. }) => rows.len(),
        Some(Response::Values { values, .. }) => values.iter().flatten().count(),
        Some(Response::Granted(granted)) => granted.rows.iter().filter(|row| row.value != Found::Absent).count(),
        other => panic!("{other:?}"),
    };
    assert_eq!(found(&mut cluster, scan("", &key(10), 100, Order::Ascending)), 10);
    assert_eq!(found(&mut cluster, scan("", "z", 5, Order::Descending)), 5);
    assert_eq!(found(&mut cluster, scan("", "z", 100, Order::Ascending).for_a_restore()), 20);
    assert_eq!(found(&mut cluster, read(&key(10)).for_a_restore()), 0);
    let restorers = lock(&mut cluster, &key(10), Expect::Any, Wait::No).for_a_restore();
    assert_eq!(found(&mut cluster, restorers), 0);
    let buyers = lock(&mut cluster, &key(10), Expect::Absent, Wait::No);
    assert!(matches!(ask(&mut cluster, SHARD, buyers), Some(Response::Damaged { .. })));
}

#[test]
fn a_snapshot_from_during_the_restore_never_finds_a_restored_seat_free() {
    let mut cluster = selling(3, 30);
    give_up(&mut cluster, 10..20);
    let during = now(&mut cluster);
    overwrite(&mut cluster, 10, Some("restored"));
    reopen(&mut cluster, SHARD);
    assert!(cluster.has(1, &key(10)));
    assert_eq!(get(&mut cluster, during, 10), Some(Response::TooOld));
    assert!(matches!(get(&mut cluster, during, 30), Some(Response::Values { .. })));
}

#[test]
fn a_restore_does_not_reopen_what_was_given_up_after_it_began() {
    let mut cluster = selling(4, 30);
    give_up(&mut cluster, 10..20);
    let first = loss(&mut cluster, SHARD).unwrap();
    give_up(&mut cluster, 2..4);
    assert_eq!(reopen_after(&mut cluster, SHARD, first), Some(Response::Stale));
    assert_refused(&mut cluster, &key(2));
}

#[test]
fn both_halves_of_a_split_wait_for_the_restore() {
    let mut cluster = selling(5, 30);
    give_up(&mut cluster, 10..20);
    let lost = loss(&mut cluster, SHARD).unwrap();
    cluster.pass(1_200);
    cluster.send(1, META, Request::Command(Command::Split(Cut::To(2)).into()));
    cluster.wait_for(15_000, |cluster| cluster.node(1).map().unwrap().layout == 2);
    cluster.layout = 2;
    for shard in 0..2 {
        let all = scan("", "z", 100, Order::Ascending);
        assert!(matches!(ask(&mut cluster, shard, all.clone()), Some(Response::Damaged { .. })));
        assert_eq!(reopen_after(&mut cluster, shard, lost), Some(Response::Done));
        assert!(matches!(ask(&mut cluster, shard, all), Some(Response::Rows { .. })));
    }
}

#[test]
fn a_replay_hides_every_row_until_its_last_owner_ends_it() {
    let cluster = &mut selling(6, 30);
    let [before, first, second] = [(); 3].map(|()| now(cluster));
    let replay = |cluster: &mut Cluster, owner, ends: bool| {
        let ended_at = ends.then(|| now(cluster));
        assert_eq!(
            ask(cluster, SHARD, Request::Replay(New(Replay { owner, ended_at, writes_once: false }))),
            Some(Response::Done)
        );
    };
    replay(cluster, first, false);
    replay(cluster, second, false);
    replay(cluster, first, true);
    (1..=3).for_each(|id| cluster.kill(id));
    (1..=3).for_each(|id| cluster.start(id));
    cluster.wait_for(5_000, |cluster| cluster.leader(SHARD).and(cluster.leader(META)).is_some());
    let during = now(cluster);
    let locks = [Expect::Any, Expect::Share(1)].map(|expect| lock(cluster, &key(1), expect, Wait::No));
    for request in locks.into_iter().chain([read(&key(1)), scan("", "z", 1, Order::Descending)]) {
        assert!(matches!(ask(cluster, SHARD, request), Some(Response::Damaged { .. })));
    }
    assert!(matches!(ask(cluster, SHARD, read(&key(1)).for_a_restore()), Some(Response::Values { .. })));

    replay(cluster, second, true);
    replay(cluster, second, false);
    assert!(cluster.has(1, &key(1)));
    assert_eq!(get(cluster, during, 1), Some(Response::TooOld));
    assert!(matches!(get(cluster, before, 1), Some(Response::Values { .. })));

    let [between, third] = [(); 2].map(|()| now(cluster));
    [false, true].into_iter().for_each(|ends| replay(cluster, third, ends));
    assert!(matches!(get(cluster, between, 1), Some(Response::Values { .. })));
    assert_eq!(get(cluster, during, 1), Some(Response::TooOld));
}

#[test]
fn a_buyer_who_found_a_seat_free_before_a_restore_cannot_write_it_during_that() {
    let cluster = &mut selling(7, 1);
    let (owner, start_ts) = (now(cluster), now(cluster));
    assert!(matches!(get(cluster, start_ts, 5), Some(Response::Values { .. })));
    let replay = Replay { owner, ended_at: None, writes_once: true };
    assert_eq!(ask(cluster, SHARD, Request::Replay(New(replay))), Some(Response::Done));

    let Request::Commit(commit) = cluster.writing(&key(5)) else { unreachable!() };
    let Request::Lock(blind) = lock(cluster, &key(5), Expect::Any, Wait::No) else { unreachable!() };
    let opening = Request::Lock(Lock { keys: Vec::new(), ..blind.clone() });
    assert!(matches!(ask(cluster, SHARD, opening), Some(Response::Granted(_))));
    for write in [
        Request::Prewrite(Prewrite { txn: blind.txn, terms: blind.terms, start_ts, writes: commit.writes.clone() }),
        Request::Lock(Lock { pinned: Pinned::ForCommit, seq: 2, ..blind }),
        Request::Commit(Commit { start_ts, ..commit }),
    ] {
        let answer = ask(cluster, SHARD, write.clone());
        assert!(matches!(answer, Some(Response::Damaged { .. })), "{write:?}: {answer:?}");
    }
}

#[test]
fn a_restore_that_writes_each_row_once_shows_only_those_that_are_there() {
    let cluster = &mut selling(6, 30);
    let mut replay = Replay { owner: now(cluster), ended_at: None, writes_once: true };
    assert_eq!(ask(cluster, SHARD, Request::Replay(New(replay))), Some(Response::Done));
    let during = Request::Get(Get { at: now(cluster), keys: vec!["unwritten".into()] });
    let locks = [&key(1), "unwritten"].map(|key| lock(cluster, key, Expect::Any, Wait::No));
    for request in locks.into_iter().chain([read("unwritten"), scan("", "z", 1, Order::Ascending)]) {
        assert!(matches!(ask(cluster, SHARD, request), Some(Response::Damaged { .. })));
    }
    assert!(cluster.has(1, &key(1)));

    replay.ended_at = Some(now(cluster));
    assert_eq!(ask(cluster, SHARD, Request::Replay(New(replay))), Some(Response::Done));
    assert!(matches!(ask(cluster, SHARD, read("unwritten")), Some(Response::Values { .. })));
    assert_eq!(ask(cluster, SHARD, during), Some(Response::TooOld));
}
