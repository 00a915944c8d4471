//! Several clients in one reactor's queue, and calls whose rows are on the disk.

use super::{first_lock, lag, lag_at, with_held_seat};
use crate::cluster::{Cluster, SHARD};
use leasehold_machine::read_ahead::{Read, ReadAhead};
use leasehold_node::Arrival;
use leasehold_proto::*;
use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

/// Has every lock's rows, and reads them only when it is told to.
#[derive(Clone, Default)]
struct Disk(Arc<Mutex<(VecDeque<Read>, usize)>>);

impl Disk {
    fn under(cluster: &mut Cluster) -> Disk {
        let disk = Disk::default();
        cluster.node(1).read_ahead(Box::new(disk.clone()));
        disk
    }

    fn reading(&self) -> usize {
        self.0.lock().unwrap().0.len()
    }

    fn finish(&self, reads: usize) {
        self.0.lock().unwrap().1 = reads;
    }
}

impl ReadAhead for Disk {
    fn wants(&mut self, _: u64, _: GroupId, request: &Request) -> bool {
        matches!(request, Request::Lock(_))
    }

    fn begin(&mut self, read: Read, _: usize) {
        self.0.lock().unwrap().0.push_back(read);
    }

    fn next_done(&mut self) -> Option<Read> {
        let (reads, finished) = &mut *self.0.lock().unwrap();
        reads.pop_front_if(|_| *finished > 0).inspect(|_| *finished -= 1)
    }
}

fn write(cluster: &mut Cluster, number: u64, bytes: usize) -> Request {
    let Request::Commit(mut commit) = cluster.writing(&format!("row/{number}")) else { unreachable!() };
    (commit.txn.id, commit.writes[0].value) = (TxnId { coordinator: 3, number }, Some(vec![0; bytes].into()));
    Request::Commit(commit)
}

/// Each call comes late in its round, which is full by then.
fn flood(cluster: &mut Cluster, connection: u64, numbers: std::ops::Range<u64>, bytes: usize) {
    let micros = cluster.now_ms * 1_000;
    cluster.node(1).call(micros, connection, Call::new(0, SHARD, Request::Activity));
    cluster.now_ms += 2;
    for number in numbers {
        let call = Call::new(1 << 40 | number, SHARD, write(cluster, number, bytes));
        cluster.node(1).arrive(micros + 2_000, Arrival::new(micros, connection, call, bytes));
    }
}

fn is_committed(cluster: &Cluster, number: u64) -> bool {
    matches!(cluster.replies.get(&(1 << 40 | number)), Some(Response::Decided(Verdict::Committed(_))))
}

#[test]
fn an_import_delays_and_backs_up_only_its_own_connection() {
    let mut cluster = with_held_seat();
    flood(&mut cluster, 7, 0..3_000, 500);
    flood(&mut cluster, 8, 3_000..3_002, 500);
    assert_eq!(Vec::from_iter(cluster.node(1).backed_up()), [7]);
    let buyer = first_lock(&mut cluster, 1, 1, "other");
    cluster.wait_for(20, |cluster| is_committed(cluster, 3_001) && cluster.replies.contains_key(&buyer));
    assert!(!is_committed(&cluster, 1_000));
    cluster.wait_for(200, |cluster| is_committed(cluster, 2_999));
    assert_eq!((cluster.node(1).backed_up().count(), cluster.node(1).backlog_bytes()), (0, 0));
}

#[test]
fn what_a_client_committed_before_it_left_is_not_lost_in_the_queue() {
    let mut cluster = with_held_seat();
    flood(&mut cluster, 7, 0..100, 10);
    let micros = cluster.now_ms * 1_000;
    assert!(cluster.node(1).backlog_bytes() > 0);
    cluster.node(1).closed(micros, 7);
    cluster.pass(50);
    assert!(cluster.has(1, "row/99"));
}

#[test]
fn a_slow_disk_holds_up_no_commit_and_reads_nothing_for_those_that_are_refused() {
    let mut cluster = with_held_seat();
    let disk = Disk::under(&mut cluster);
    let calls = Vec::from_iter((1..=2_000).map(|number| first_lock(&mut cluster, 1, number, &number.to_string())));
    assert_eq!(disk.reading(), 256);
    assert!(cluster.put(1, "order"));
    cluster.pass(tolerance::BURST / 1_000 + 500);
    assert!(cluster.node(1).delay() > tolerance::BURST, "the wait for the disk counts");

    disk.finish(1);
    lag(&mut cluster, 10, 0);
    assert_eq!(cluster.replies.get(calls.last().unwrap()), Some(&Response::Overloaded));
    assert_eq!(disk.reading(), 255);
}

#[test]
fn a_parked_call_is_not_missing_and_a_client_that_has_left_joins_no_queue() {
    let mut cluster = with_held_seat();
    let disk = Disk::under(&mut cluster);
    let waiter = first_lock(&mut cluster, 1, 1, "seat");
    let answer = cluster.call(1, SHARD, Request::Check { calls: vec![waiter] });
    assert!(matches!(&answer, Some(Response::Missing { calls, .. }) if calls.is_empty()), "{answer:?}");

    let micros = cluster.now_ms * 1_000;
    cluster.node(1).closed(micros, 1);
    disk.finish(1);
    cluster.pass(50);
    assert_eq!((disk.reading(), cluster.replies.get(&waiter)), (0, None));
}

#[test]
fn a_first_lock_for_another_primary_waits_with_the_newcomers_and_its_release_behind_it() {
    let release =
        |txn, key| Request::Release(Release { txn, seq: 2, keys: vec![key], shares: Vec::new(), unlock: None });
    let (mut cluster, key, calls) = take_back_a_queued_lock(release);
    let leader = cluster.leader(SHARD).unwrap();
    assert_eq!(cluster.node(leader).backlog_bytes(), 0, "neither stands before a commit");
    cluster.pass(20);
    assert_eq!(calls.map(|call| cluster.replies.get(&call)), [None; 2]);
    cluster.wait_for(50, |cluster| calls.iter().all(|call| cluster.replies.contains_key(call)));
    assert_is_free(&mut cluster, &key);
}

#[test]
fn its_rollback_passes_it_and_it_is_never_granted() {
    let verdict = Verdict::RolledBack { reason: AbortReason::NeverOpened, floor: Timestamp::NONE };
    let (mut cluster, key, [lock, rollback]) =
        take_back_a_queued_lock(|txn, _| Request::Resolve { txn: txn.id, verdict, carried: None });
    cluster.wait_for(20, |cluster| cluster.replies.contains_key(&rollback));
    cluster.pass(50);
    assert_eq!(cluster.replies.get(&lock), None);
    assert_is_free(&mut cluster, &key);
}

fn assert_is_free(cluster: &mut Cluster, key: &str) {
    let buyer = first_lock(cluster, cluster.leader(SHARD).unwrap(), 1, key);
    cluster.pass(20);
    assert!(matches!(cluster.replies.get(&buyer), Some(Response::Granted(Granted { waited: false, .. }))));
}

/// Returns the key, and the two calls.
fn take_back_a_queued_lock(undo: impl Fn(Txn, Key) -> Request) -> (Cluster, String, [u64; 2]) {
    let mut cluster = Cluster::with_shards(1, 2);
    cluster.layout = 2;
    let map = cluster.node(1).map().unwrap().clone();
    let key = (0..).map(|n| format!("seat{n}")).find(|key| map.shard_of(key.as_bytes()) == SHARD).unwrap();
    let leader = cluster.leader(SHARD).unwrap();
    cluster.has(leader, &key);
    lag_at(&mut cluster, leader, 100, 80);
    let txn = Txn { id: TxnId { coordinator: 4, number: 1 }, primary: 1, lease_ms: 10_000 };
    let lock = Lock {
        txn,
        seq: 1,
        open: None,
        start_ts: Timestamp::NONE,
        pinned: Pinned::No,
        keys: vec![(key.clone().into(), Expect::Any)],
        wait: Wait::No,
        yielding: false,
        terms: Terms::default(),
    };
    (1..=1_000).for_each(|number| _ = first_lock(&mut cluster, leader, 1_000 + number, &format!("{{{key}}}{number}")));
    let lock = cluster.send(leader, SHARD, Request::Lock(lock));
    let undo = cluster.send(leader, SHARD, undo(txn, key.clone().into()));
    (cluster, key, [lock, undo])
}
