//! A leader with more calls than a round takes. Here each round lasts a millisecond.

mod early_notes;
mod heartbeats;
mod turns;

use crate::cluster::{Cluster, SHARD};
use leasehold_proto::*;

const CROWD: u64 = 10_000;

fn first_lock(cluster: &mut Cluster, node: NodeId, number: u64, key: &str) -> u64 {
    first_lock_for(cluster, node, number, key, 10_000)
}

fn first_lock_for(cluster: &mut Cluster, node: NodeId, number: u64, key: &str, lease_ms: u32) -> u64 {
    let lock = Lock {
        txn: Txn { id: TxnId { coordinator: 2, number }, primary: SHARD, lease_ms },
        seq: 1,
        open: Some(Open { reading: cluster.reading, ..Open::default() }),
        start_ts: Timestamp::NONE,
        pinned: Pinned::No,
        keys: vec![(Key::from(key.to_owned()), Expect::Any)],
        wait: Wait::InLine { holding: Holding::Nothing, within_ms: 30_000, place: None },
        yielding: false,
        terms: Terms::default(),
    };
    cluster.send(node, SHARD, Request::Lock(lock))
}

fn with_held_seat() -> Cluster {
    let mut cluster = Cluster::new(1);
    cluster.has(1, "seat");
    let holder = first_lock(&mut cluster, 1, 0, "seat");
    cluster.wait_for(100, |cluster| matches!(cluster.replies.get(&holder), Some(Response::Granted(_))));
    cluster
}

/// Returns the crowd's last call, and then the one for the seat.
fn rush(cluster: &mut Cluster, node: NodeId) -> (u64, u64) {
    let last = (1..=CROWD).map(|number| first_lock(cluster, node, number, &number.to_string())).max().unwrap();
    (last, first_lock(cluster, node, CROWD + 1, "seat"))
}

fn lag(cluster: &mut Cluster, ms: u64, wait_ms: u64) {
    lag_at(cluster, 1, ms, wait_ms);
}

/// Tells the node for so long that its input waits so long.
pub fn lag_at(cluster: &mut Cluster, node: NodeId, ms: u64, wait_ms: u64) {
    for _ in 0..ms {
        let micros = cluster.now_ms * 1_000;
        cluster.node(node).waited(micros, wait_ms * 1_000);
        cluster.step();
    }
}

#[test]
fn the_next_in_line_for_a_row_passes_the_newcomers() {
    let mut cluster = with_held_seat();
    lag(&mut cluster, 100, 80);
    let (last, rival) = rush(&mut cluster, 1);
    cluster.wait_for(20, |cluster| matches!(cluster.replies.get(&rival), Some(Response::Queued { .. })));
    assert!(!cluster.replies.contains_key(&last));
}

#[test]
fn it_passes_a_new_leaders_backlog_too() {
    let mut cluster = with_held_seat();
    cluster.kill(1);
    cluster.wait_for(1_000, |cluster| cluster.node(2).leads(SHARD));
    assert_eq!(cluster.leader(SHARD), None, "it does not serve yet");
    let (last, rival) = rush(&mut cluster, 2);
    cluster.wait_for(40, |cluster| matches!(cluster.replies.get(&rival), Some(Response::Queued { .. })));
    assert!(!cluster.replies.contains_key(&last));
}

#[test]
fn newcomers_that_are_to_be_refused_leave_their_line_quickly() {
    let mut cluster = with_held_seat();
    lag(&mut cluster, 100, 80);
    let (last, _) = rush(&mut cluster, 1);
    lag(&mut cluster, 80, 2 * tolerance::BURST / 1_000);
    assert_eq!(cluster.replies.get(&last), Some(&Response::Overloaded));
}

#[test]
fn a_flood_of_reads_waits_behind_a_buyer_and_is_refused_alone() {
    let mut cluster = with_held_seat();
    lag(&mut cluster, 50, 5);
    let read = Request::Get(Get { keys: vec!["map".into()], at: Timestamp::NONE });
    let last = (0..10 * CROWD).map(|_| cluster.send(1, SHARD, read.clone())).max().unwrap();
    let buyer = first_lock(&mut cluster, 1, 1, "other");
    lag(&mut cluster, 20, 5);
    assert!(matches!(cluster.replies.get(&buyer), Some(Response::Granted(_))));
    assert_eq!(cluster.replies.get(&last), Some(&Response::Overloaded));
    let served = cluster.replies.values().filter(|reply| matches!(reply, Response::Values { .. })).count();
    assert!((5..40).contains(&served), "{served}");
}

#[test]
fn a_newcomer_outwaits_its_reading_only_if_its_heartbeats_pass_it() {
    let mut cluster = with_held_seat();
    lag(&mut cluster, 50, 80);
    (1..=32_000).for_each(|number: u64| _ = first_lock(&mut cluster, 1, number, &number.to_string()));
    let [silent, alive] =
        [(40_000, "a"), (40_001, "b")].map(|(number, key)| first_lock_for(&mut cluster, 1, number, key, 2_000));
    for _ in 0..3 {
        let beat =
            Heartbeat { coordinator: 2, reading: cluster.reading, numbers: vec![40_001], ..Heartbeat::default() };
        cluster.send(1, SHARD, Request::Heartbeat(beat));
        cluster.pass(400);
    }
    assert_eq!(cluster.replies.get(&silent), Some(&Response::Stale));
    assert!(matches!(cluster.replies.get(&alive), Some(Response::Granted(_))), "{:?}", cluster.replies.get(&alive));
}

#[test]
fn a_line_that_keeps_growing_soon_turns_newcomers_away_at_once() {
    let mut cluster = with_held_seat();
    lag(&mut cluster, 50, 80);
    let (mut last, mut number) = (Vec::new(), 0);
    // Rounds of 10 ms, each with twice as many newcomers as it takes.
    for round in 0..500 {
        for _ in 0..if round == 0 { 5_000 } else { 64 } {
            number += 1;
            last.push(first_lock_for(&mut cluster, 1, number, &number.to_string(), 4_000));
        }
        cluster.now_ms += 9;
        lag(&mut cluster, 1, 1);
    }
    let half_a_second_old = &last[last.len() - 64 * 50];
    assert!(cluster.replies.contains_key(half_a_second_old));
}

#[test]
fn a_follower_that_answers_many_heartbeats_at_once_gets_one_probe() {
    let mut cluster = Cluster::new(1);
    let leader = cluster.leader(SHARD).unwrap();
    let follower = leader % 3 + 1;
    cluster.kill(follower);
    assert!(cluster.put(leader, "seat"));
    cluster.start(follower);
    let mut probes = 0;
    for _ in 0..500 {
        cluster.step();
        for message in std::mem::take(&mut cluster.in_flight) {
            let text = format!("{message:?}");
            let appends = if message.to == follower { text.matches("Append {").count() } else { 0 };
            let copies = if message.from == follower && text.contains("HeartbeatAck") { 20 } else { 1 };
            probes += appends;
            cluster.in_flight.extend(vec![message; if appends > 0 { 0 } else { copies }]);
        }
    }
    // The shard and the meta group have each sent ten heartbeats.
    assert!((10..=24).contains(&probes), "{probes} probes");
}
