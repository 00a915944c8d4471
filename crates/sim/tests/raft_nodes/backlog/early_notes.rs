//! Heartbeats that reach a node while it reads its disk.

use super::first_lock_for;
use crate::cluster::{Cluster, SHARD};
use leasehold_machine::disk::Disk;
use leasehold_node::{EarlyNotes, NodeInfo};
use leasehold_proto::*;

const LEASE_MS: u32 = 30_000;

/// All nodes are killed, and only node 2 hears the holder, which then dies. Returns for how long its seat stays locked after that.
fn locked_for_ms(down_ms: u64, start_ms: u64) -> u64 {
    let mut cluster = Cluster::new(1);
    cluster.has(1, "seat");
    let holder = first_lock_for(&mut cluster, 1, 1, "seat", LEASE_MS);
    cluster.wait_for(100, |cluster| matches!(cluster.replies.get(&holder), Some(Response::Granted(_))));
    (1..=3).for_each(|node| cluster.kill(node));

    let mut disk = cluster.host(2).disk.clone();
    let node = NodeInfo::recorded(&disk.recover().unwrap().node.unwrap(), disk.format()).unwrap();
    let clock = disk.lease_clock(node.cluster(), 2, SHARD);
    let (mut early, mut reading) = (EarlyNotes::new(node, [(SHARD, clock)]), cluster.reading);
    for (id, gap_ms) in [(1_001, down_ms), (1_002, 500)] {
        cluster.pass(gap_ms);
        let beat = Heartbeat { coordinator: 2, reading, numbers: vec![1], ..Heartbeat::default() };
        let reply = early.note(cluster.now_ms * 1_000, 1, &Call::new(id, SHARD, Request::Heartbeat(beat))).unwrap();
        assert!(reply.response == Response::Noted && reply.clock.abs_diff(reading + gap_ms) < 100, "{reply:?}");
        reading = reply.clock;
    }
    let died_at = cluster.now_ms;
    assert!(early.note(died_at * 1_000, 1, &Call::new(1_003, SHARD, Request::Probe)).is_none());

    cluster.pass(start_ms);
    (1..=3).for_each(|node| cluster.start(node));
    let micros = cluster.now_ms * 1_000;
    cluster.node(2).take_up(micros, early);
    cluster.wait_for(2_000, |cluster| cluster.leader(SHARD).is_some());
    cluster.has(1, "other");
    let rival = first_lock_for(&mut cluster, 1, 2, "seat", LEASE_MS);
    cluster.wait_for(30_000, |cluster| matches!(cluster.replies.get(&rival), Some(Response::Granted(_))));
    cluster.now_ms - died_at
}

#[test]
fn a_lease_counts_from_when_its_last_heartbeat_reached_a_starting_node() {
    for (down_ms, start_ms) in [(500, 5_000), (10_000, 22_000)] {
        let ms = locked_for_ms(down_ms, start_ms);
        assert!(ms.abs_diff(LEASE_MS.into()) < 200, "{ms} ms after a start of {start_ms}");
    }
}
