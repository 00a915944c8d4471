//! The oracle across unsafe recoveries and outages, and timestamps that it never issued.

use super::cluster::{Cluster, SHARD};
use leasehold_proto::*;

fn timestamp(cluster: &mut Cluster, node: NodeId) -> Option<Timestamp> {
    match cluster.call(node, META, Request::Timestamp)? {
        Response::Timestamp(at) => Some(at),
        other => panic!("{other:?}"),
    }
}

fn commit(cluster: &mut Cluster, node: NodeId, key: &str) -> Timestamp {
    let request = cluster.writing(key);
    match cluster.call(node, SHARD, request) {
        Some(Response::Decided(Verdict::Committed(at))) => at,
        other => panic!("{other:?}"),
    }
}

/// The shard is on nodes 1 to 3, and the meta group on 4 to 6.
fn apart() -> Cluster {
    let cluster = Cluster::with_nodes(3, 6, 1);
    assert!((1..=3).all(|node| cluster.replica(node, META).is_none()));
    cluster
}

#[test]
fn a_recovered_oracle_waits_for_every_shard_and_goes_on_above_them() {
    let mut cluster = apart();
    for unsafe_recovery in ["first", "second"] {
        cluster.kill(6);
        cluster.pass(5_000);
        let sold = commit(&mut cluster, 1, unsafe_recovery);
        let unused = timestamp(&mut cluster, 1).unwrap();
        cluster.cuts = (1..=3).flat_map(|shard| (4..=6).map(move |meta| (shard, meta))).collect();
        cluster.wipe(4);
        cluster.wipe(5);
        cluster.start(6);
        cluster.pass(2_000);
        assert_eq!(cluster.command(4, Command::AcceptRisk(Risk::default())), Some(Response::Done));
        cluster.pass(2_000);

        assert_eq!(timestamp(&mut cluster, 6), None);
        let reasons: Vec<_> = (4..=6).filter_map(|node| cluster.replica(node, META)?.waiting).collect();
        assert!(matches!(&reasons[..], [why] if why.ends_with("it waits for shard 0")), "{reasons:?}");
        cluster.cuts.clear();
        cluster.pass(1_500);
        assert!(timestamp(&mut cluster, 6).unwrap() > sold.max(unused));
    }

    // Later leaders do not need the shard.
    (1..=3).chain(cluster.leader(META)).for_each(|node| cluster.kill(node));
    cluster.pass(1_000);
    let leader = cluster.leader(META).unwrap();
    assert!(timestamp(&mut cluster, leader).is_some());
}

#[test]
fn a_recovered_meta_group_goes_on_from_the_newest_map() {
    let mut cluster = apart();
    cluster.kill(6);
    cluster.pass(1_000);
    cluster.add_node();
    cluster.pass(100);
    cluster.wipe(4);
    cluster.wipe(5);
    cluster.start(6);
    cluster.pass(2_000);
    assert_eq!(cluster.command(4, Command::AcceptRisk(Risk::default())), Some(Response::Done));
    cluster.pass(2_000);
    assert_eq!(cluster.command(6, Command::Drain { node: 7 }), Some(Response::Done));
    cluster.pass(1_000);
    assert!(cluster.node(1).map().unwrap().node(7).unwrap().draining);
}

#[test]
fn a_skip_outlives_the_leader_that_made_it() {
    let mut cluster = apart();
    let (backup, absurd) = (Timestamp::from_tick(86_400_000_000), Timestamp(u64::MAX));
    assert!(matches!(cluster.call(4, META, Request::SkipPast(absurd)), Some(Response::Invalid(_))));
    assert_eq!(cluster.call(4, META, Request::SkipPast(backup)), Some(Response::Done));
    cluster.kill(cluster.leader(META).unwrap());
    cluster.pass(1_000);
    assert!(timestamp(&mut cluster, 1).unwrap() > backup);
}

#[test]
fn a_sale_nights_open_transactions_all_commit_without_the_oracle() {
    let mut cluster = apart();
    cluster.pass(100);
    (4..=6).for_each(|node| cluster.kill(node));
    let leader = cluster.leader(SHARD).unwrap();
    for key in 0..20_000 {
        let request = cluster.writing(&key.to_string());
        cluster.send(leader, SHARD, request);
        if key % 100 == 0 {
            cluster.step();
        }
    }
    cluster.pass(100);
    let committed = cluster.replies.values().filter(|it| matches!(it, Response::Decided(Verdict::Committed(_))));
    assert_eq!(committed.count(), 20_000);
}

#[test]
fn no_request_from_the_future_hides_a_later_commit() {
    let mut cluster = apart();
    let key = Key::from("seat");
    let txn = |number, primary| Txn { id: TxnId { coordinator: 9, number }, primary, lease_ms: 2_000 };
    let commit_at = |start_ts, min_commit| {
        Request::Commit(Commit {
            txn: txn(1, SHARD),
            start_ts,
            min_commit,
            writes: Vec::new(),
            carried: vec![],
            patience_ms: 0,
            others: Vec::new(),
            one_shot: true,
            packed: None,
        })
    };
    for ahead_micros in [100_000, 30_000_000] {
        for kind in 0.. {
            let now = timestamp(&mut cluster, 1).unwrap();
            let at = Timestamp::from_tick(now.tick() + ahead_micros);
            let (open, wait) = (Some(Open { reading: u64::MAX, ..Open::default() }), Wait::No);
            let keys = Vec::new();
            let requests = [
                Request::Get(Get { at, keys: vec![key.clone()] }),
                Request::Scan(Scan { at, start: Key::new(), end: None, limit: 1, order: Order::Ascending }),
                Request::Lock(Lock {
                    txn: txn(2, SHARD),
                    seq: 1,
                    open,
                    start_ts: at,
                    pinned: Pinned::Wholly,
                    keys,
                    wait,
                    yielding: false,
                    terms: Terms::default(),
                }),
                Request::Prewrite(Prewrite {
                    terms: Terms::default(),
                    txn: txn(3, SHARD),
                    start_ts: at,
                    writes: Vec::new(),
                }),
                commit_at(at, Timestamp::NONE),
                commit_at(now, at),
                Request::Rollback { txn: txn(4, SHARD).id, start_ts: at },
                Request::Resolve { txn: txn(5, SHARD).id, verdict: Verdict::Committed(at), carried: None },
            ];
            let Some(request) = requests.get(kind) else { break };
            // A real proof, with its tick changed.
            cluster.issued.tick = at.tick();
            let answer = cluster.call(2, SHARD, request.clone());
            assert!(matches!(answer, Some(Response::Invalid(_))), "{request:?}: {answer:?}");
            let committed = commit(&mut cluster, 1, &format!("{kind} {ahead_micros}"));
            assert!(committed < timestamp(&mut cluster, 1).unwrap(), "{request:?}");
        }
    }
}

/// A resumer's detach ends it with a verdict, which commits must land above.
#[test]
fn no_detach_from_the_future_hides_a_later_commit() {
    let mut cluster = apart();
    let now = timestamp(&mut cluster, 1).unwrap();
    cluster.has(1, "seat");
    let txn = |number| Txn { id: TxnId { coordinator: 9, number }, primary: SHARD, lease_ms: 2_000 };
    let (reading, hold, secret) = (cluster.reading, txn(1).id, 7);
    let lock = Lock {
        txn: txn(1),
        seq: 1,
        open: Some(Open { reading, ..Open::default() }),
        start_ts: now,
        pinned: Pinned::No,
        keys: vec![(Key::from("seat"), Expect::Any)],
        wait: Wait::No,
        yielding: false,
        terms: Terms::default(),
    };
    let detach = |txn, start_ts, secret| {
        let (saved, secret) = (Bytes::new(), Some(secret));
        Request::Detach(Detach {
            txn,
            seq: 2,
            reading,
            ttl_ms: 60_000,
            start_ts,
            part: 0,
            saved,
            secret,
            published: Default::default(),
        })
    };
    let resume =
        Resume { hold, secret, txn: txn(2).id, nonce: None, reading, part: 0, address: None, prefixes: Vec::new() };
    assert!(matches!(cluster.call(1, SHARD, Request::Lock(lock)), Some(Response::Granted(_))));
    assert_eq!(cluster.call(1, SHARD, detach(txn(1), now, secret)), Some(Response::Done));
    assert!(matches!(cluster.call(1, SHARD, Request::Resume(resume)), Some(Response::Resumed(_))));

    let answer = cluster.call(1, SHARD, detach(txn(2), Timestamp::from_tick(now.tick() + 30_000_000), 8));
    let committed = commit(&mut cluster, 1, "order");
    assert!(committed < timestamp(&mut cluster, 1).unwrap(), "a new snapshot misses an acknowledged commit");
    assert!(matches!(answer, Some(Response::Invalid(_))), "{answer:?}");
}

#[test]
fn a_shard_takes_a_timestamp_on_another_nodes_word_while_it_cannot_ask_the_oracle() {
    let mut cluster = apart();
    cluster.cuts = (4..=6).flat_map(|meta| (1..=3).map(move |shard| (meta, shard))).collect();
    cluster.pass(100);
    let at = timestamp(&mut cluster, 4).unwrap();
    let (get, proof) = (Request::Get(Get { at, keys: Vec::new() }), std::mem::take(&mut cluster.issued));
    let follower = cluster.leader(SHARD).unwrap() % 3 + 1;
    assert_eq!(cluster.call(follower, SHARD, get.clone()), None);
    cluster.issued = proof;
    assert_eq!(cluster.call(follower, SHARD, get), Some(Response::Values { at, values: Vec::new() }));
}

/// In the hops between nodes, which take a step each.
fn hops(cluster: &mut Cluster, node: NodeId, request: Request) -> (u64, Response) {
    let call = cluster.send(node, SHARD, request);
    let steps = cluster.wait_for(1_000, |cluster| cluster.replies.contains_key(&call));
    (steps - 1, cluster.replies.remove(&call).unwrap())
}

#[test]
fn a_successor_commits_without_waiting_for_the_ceiling_to_pass() {
    let mut cluster = apart();
    let leader = cluster.leader(SHARD).unwrap();
    cluster.pass(100);
    assert!(!cluster.has(leader, "seat"));
    cluster.kill(leader);
    let now = cluster.now_ms * 1_000;
    (1..=3).filter(|&node| node != leader).for_each(|node| cluster.node(node).peer_closed(now, leader));
    cluster.wait_for(100, |cluster| cluster.leader(SHARD).is_some());
    let (successor, request) = (cluster.leader(SHARD).unwrap(), cluster.writing("seat"));
    let (hops, answer) = hops(&mut cluster, successor, request);
    assert!(hops <= 8 && matches!(answer, Response::Decided(Verdict::Committed(_))), "{hops} hops: {answer:?}");
}

#[test]
fn a_transfer_makes_the_oracle_skip_nothing() {
    let mut cluster = apart();
    let leader = cluster.leader(SHARD).unwrap();
    cluster.pass(400);
    assert!(!cluster.has(leader, "seat"));
    let (began, before) = (cluster.now_ms, timestamp(&mut cluster, 4).unwrap());
    cluster.node(leader).transfer_leaders();
    cluster.wait_for(100, |cluster| cluster.leader(SHARD).is_some_and(|it| it != leader));
    let successor = cluster.leader(SHARD).unwrap();
    let sold = commit(&mut cluster, successor, "seat");
    let ms = (sold.tick() - before.tick()) / 1_000;
    assert!(sold > before && ms <= cluster.now_ms - began, "the timestamps have gone on by {ms} ms");
}

fn seat_map(at: Timestamp) -> Request {
    Request::Scan(Scan { at, start: Key::new(), end: None, limit: 100, order: Order::Ascending })
}

#[test]
fn a_read_adds_no_round_trip_to_the_clients_and_its_timestamp_adds_one() {
    let mut cluster = apart();
    let leader = cluster.leader(SHARD).unwrap();
    cluster.pass(100);
    hops(&mut cluster, leader, seat_map(Timestamp::NONE));
    let before = cluster.replica(leader, SHARD).unwrap().last_index;
    for _ in 0..100 {
        cluster.pass(45);
        assert_eq!(hops(&mut cluster, leader, seat_map(Timestamp::NONE)).0, 2);
        let at = timestamp(&mut cluster, 4).unwrap();
        assert_eq!(hops(&mut cluster, leader, seat_map(at)).0, 0);
    }
    let entries = cluster.replica(leader, SHARD).unwrap().last_index - before;
    assert!(entries <= 21, "{entries} ceilings in 5 s");
}
