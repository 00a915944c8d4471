//! A change of leader while many transactions are open. Work is counted for each round, since time here is free.

use super::first_lock_for;
use crate::cluster::{Cluster, SHARD};
use leasehold_node::{Event, PeerMessage};
use leasehold_proto::*;

const COORDINATORS: u64 = 24;
const EACH: u64 = 5_000;

/// A follower notes it, and does not relay it.
fn send_heartbeat(cluster: &mut Cluster, node: NodeId, beat: Heartbeat) -> u64 {
    let (micros, id) = (cluster.now_ms * 1_000, cluster.now_ms << 32 | beat.coordinator);
    cluster.node(node).call(micros, 1, Call::new(id, SHARD, Request::Heartbeat(beat)));
    id
}

/// Every coordinator's.
fn send_heartbeats(cluster: &mut Cluster, node: NodeId) -> Vec<u64> {
    let reading = cluster.reading;
    let beat = |coordinator| Heartbeat { coordinator, reading, numbers: (0..EACH).collect(), ..Heartbeat::default() };
    (1..=COORDINATORS).map(|coordinator| send_heartbeat(cluster, node, beat(coordinator))).collect()
}

/// Runs until node 2 has read so many, and returns the most that it read in one round.
fn most_read_in_a_round(cluster: &mut Cluster, heartbeats: u64) -> u64 {
    let (mut before, mut most) = (0, 0);
    cluster.wait_for(2_000, |cluster| {
        let read = cluster.replica(2, SHARD).unwrap().activity.counters.heartbeats;
        most = most.max(read - std::mem::replace(&mut before, read));
        read >= heartbeats
    });
    most
}

fn without_its_leader() -> Cluster {
    let mut cluster = Cluster::new(1);
    cluster.has(1, "seat");
    cluster.kill(1);
    cluster
}

#[test]
fn a_new_leader_reads_few_noted_heartbeats_in_a_round() {
    let mut cluster = without_its_leader();
    send_heartbeats(&mut cluster, 2);
    let most = most_read_in_a_round(&mut cluster, COORDINATORS);
    assert!(most * EACH <= 20_000, "{most}");
}

#[test]
fn it_reads_as_few_of_those_that_came_while_it_was_starting() {
    let mut cluster = without_its_leader();
    cluster.wait_for(1_000, |cluster| cluster.node(2).leads(SHARD));
    assert_eq!(cluster.leader(SHARD), None, "it does not serve yet");
    send_heartbeats(&mut cluster, 2);
    let most = most_read_in_a_round(&mut cluster, COORDINATORS);
    assert!(most * EACH <= 20_000, "{most}");
}

#[test]
fn a_follower_sends_a_new_leader_more_notes_only_once_it_has_read_the_last() {
    let mut cluster = without_its_leader();
    for _ in 0..2 {
        send_heartbeats(&mut cluster, 3);
        cluster.pass(100);
    }
    cluster.wait_for(1_000, |cluster| cluster.node(2).leads(SHARD));
    let is_for_leader = |message: &PeerMessage| (message.from, message.to) == (3, 2);
    let (mut unread, mut later) = (Vec::new(), 0);
    for _ in 0..100 {
        cluster.step();
        unread.extend(cluster.in_flight.extract_if(.., |it| is_for_leader(it)));
    }
    let at_first: usize = unread.iter().map(format::size).sum();
    cluster.in_flight.extend(unread);
    for _ in 0..200 {
        cluster.step();
        later += cluster.in_flight.iter().filter(|it| is_for_leader(it)).map(format::size).sum::<usize>();
    }
    // There are twelve batches of them.
    assert!(at_first > 20_000 && later > 8 * at_first, "{at_first} bytes, and then {later}");
}

#[test]
fn many_renewals_take_many_entries() {
    let mut cluster = Cluster::new(1);
    cluster.tuning = Default::default();
    for node in 1..=3 {
        cluster.kill(node);
        cluster.start(node);
    }
    cluster.has(1, "seat");
    cluster.pass(3_000);
    let leader = cluster.leader(SHARD).unwrap();
    for coordinator in 1..=8 {
        cluster.has(leader, "seat");
        let open = Some(Open { reading: cluster.reading, ..Open::default() });
        let lock = |number| Lock {
            txn: Txn { id: TxnId { coordinator, number }, primary: SHARD, lease_ms: 10_000 },
            seq: 1,
            open: open.clone(),
            start_ts: Timestamp::NONE,
            pinned: Pinned::No,
            keys: vec![(format!("{coordinator}/{number}").into(), Expect::Any)],
            wait: Wait::No,
            yielding: false,
            terms: Terms::default(),
        };
        let last = (0..EACH).map(|number| cluster.send(leader, SHARD, Request::Lock(lock(number)))).max().unwrap();
        cluster.wait_for(1_000, |cluster| matches!(cluster.replies.get(&last), Some(Response::Granted(_))));
    }
    cluster.pass(1_500);
    let entries = |cluster: &Cluster| cluster.replica(leader, SHARD).unwrap().last_index;
    let (before, calls) = (entries(&cluster), send_heartbeats(&mut cluster, leader));
    cluster.wait_for(200, |cluster| cluster.replies.get(&calls[7]) == Some(&Response::Renewed { ended: Vec::new() }));
    assert!(entries(&cluster) - before >= 4, "{} entries renewed 40,000 leases", entries(&cluster) - before);
}

#[test]
fn a_leader_that_has_stood_still_reads_all_that_was_noted_meanwhile_before_it_expires_a_lease() {
    let mut cluster = Cluster::new(1);
    cluster.has(1, "seat");
    let lock = first_lock_for(&mut cluster, 1, 0, "seat", 5_000);
    cluster.wait_for(100, |cluster| matches!(cluster.replies.get(&lock), Some(Response::Granted(_))));
    let (since, term) = (cluster.reading, cluster.replica(1, SHARD).unwrap().term);
    let paused = [1, 2].map(|id| (id, cluster.host(id).node.take()));
    cluster.pass(8_000);
    for coordinator in 3..120 {
        let beat = Heartbeat { coordinator, reading: since, numbers: (0..EACH).collect(), ..Heartbeat::default() };
        send_heartbeat(&mut cluster, 3, beat);
        cluster.step();
    }
    let (reading, numbers) = (cluster.reading, vec![0]);
    let noted = vec![(Noted { since, from: reading }, vec![0])];
    let beat = Heartbeat { coordinator: 2, reading, numbers, noted, capped: Vec::new() };
    let call = send_heartbeat(&mut cluster, 3, beat);
    cluster.wait_for(10, |cluster| cluster.replies.get(&call) == Some(&Response::Noted));
    paused.into_iter().for_each(|(id, node)| cluster.host(id).node = node);
    cluster.cuts = vec![(2, 3), (3, 2)];
    cluster.pass(5);
    // Rounds of 40 ms.
    for _ in 0..80 {
        cluster.now_ms += 39;
        cluster.step();
    }
    assert_eq!(cluster.replica(1, SHARD).map(|it| (it.role, it.term)), Some((Role::Leader, term)));
    assert!(!cluster.events.iter().any(|(_, event)| matches!(event, Event::Ended { .. })), "a live lease has ended");
}

/// The holder reaches only node 3, whose notes are lost for 3.5 s. Returns whether its lease of 2 s has ended.
fn ends_while_notes_are_lost(is_last_follower: bool) -> bool {
    let mut cluster = Cluster::new(1);
    cluster.has(1, "seat");
    if is_last_follower {
        cluster.kill(2);
    }
    cluster.pass(2_000);
    cluster.has(1, "seat");
    let lock = first_lock_for(&mut cluster, 1, 0, "seat", 2_000);
    cluster.wait_for(100, |cluster| matches!(cluster.replies.get(&lock), Some(Response::Granted(_))));
    let since = cluster.reading;
    for ms in 0..4_500 {
        if ms % 400 == 25 {
            let (reading, numbers) = (cluster.reading, vec![0]);
            let noted = vec![(Noted { since, from: reading }, vec![0])];
            send_heartbeat(&mut cluster, 3, Heartbeat { coordinator: 2, reading, numbers, noted, capped: Vec::new() });
        }
        cluster.step();
        cluster.in_flight.retain(|it| ms >= 3_500 || it.shard_messages_and_heartbeats().1 == 0);
    }
    cluster.events.iter().any(|(_, event)| matches!(event, Event::Ended { .. }))
}

#[test]
fn a_leader_waits_for_notes_that_do_not_arrive_unless_it_has_left_their_follower_behind() {
    assert_eq!([true, false].map(ends_while_notes_are_lost), [false, true]);
}
