//! Which calls are read ahead, and that each comes back.

use crate::harness::*;
use leasehold_machine::contract::Caller;
use leasehold_machine::read_ahead::{Read, ReadAhead};
use leasehold_machine::rows::{Put, Space};
use leasehold_proto::format::New;
use leasehold_proto::*;
use std::sync::mpsc;

fn key(row: usize) -> Key {
    format!("row/{row:05}").into()
}

fn prewrite(rows: usize) -> Request {
    let write = |row| Mutation { key: key(row), value: Some(vec![0; 100].into()), delta: None, held: false, ttl: None };
    let txn = Txn { id: TxnId { coordinator: 1, number: 1 }, primary: 0, lease_ms: 5_000 };
    let (terms, start_ts, writes) = (Terms::default(), Timestamp::NONE, (0..rows).map(write).collect());
    Request::Prewrite(Prewrite { terms, txn, start_ts, writes })
}

fn reads() -> Vec<Request> {
    let (at, ranges) = (Timestamp(1), Ranges(vec![(key(0), Some(key(9)))]));
    let get = Request::Get(Get { at, keys: (0..4_096).map(key).collect() });
    let scan = |order| Request::Scan(Scan { at, start: key(0), end: None, limit: u32::MAX, order });
    let verify = Request::Verify(Verify { txn: None, start_ts: at, at, ranges }.into());
    let scans = [Order::Ascending, Order::Descending].map(scan);
    [get.clone().for_a_restore(), get, verify, Request::Available(New(key(0)))].into_iter().chain(scans).collect()
}

/// A store that has just been opened counts as cold.
#[test]
fn the_cold_rows_of_any_call_are_read_ahead_whatever_its_size() {
    let (root, (wake, woken)) = (tempfile::tempdir().unwrap(), mpsc::channel());
    let mut node = Node::open(root.path());
    let (mut store, _) = node.open_store().unwrap();
    let row = |row| Put { space: Space::Rows, key: key(row), value: value(false, 2, b"ann") };
    store.write(1, (0..1_000).map(row).collect());
    checkpoint(&mut *store, 1);
    let mut ahead = node.disk.read_ahead(move || wake.send(()).unwrap()).unwrap();
    for request in [prewrite(200), prewrite(1_000)].into_iter().chain(reads()) {
        assert!(ahead.wants(0, STORE.group, &request), "the reactor reads them itself");
        let caller = Caller { node: 1, connection: 1 };
        ahead.begin(Read { caller, ticket: 0, group: STORE.group, request: request.clone() }, 1 << 20);
        woken.recv_timeout(PATIENCE).unwrap();
        assert!(ahead.next_done().is_some_and(|read| read.request == request) && ahead.next_done().is_none());
    }
    let reading = store.read_ahead((0..1_000).map(key).collect());
    eventually("the rows are read", || reading.strong_count() == 0);
}

#[test]
fn a_warm_store_is_trusted_only_with_calls_that_are_small_or_read_in_slices() {
    let (root, (wake, woken)) = (tempfile::tempdir().unwrap(), mpsc::channel());
    let mut node = Node::open(root.path());
    let _store = node.open_store().unwrap();
    let mut ahead = node.disk.read_ahead(move || wake.send(()).unwrap()).unwrap();
    while ahead.wants(0, STORE.group, &prewrite(1)) {
        let caller = Caller { node: 1, connection: 1 };
        ahead.begin(Read { caller, ticket: 0, group: STORE.group, request: prewrite(1) }, 0);
        woken.recv_timeout(PATIENCE).unwrap();
    }
    assert!(!reads().iter().any(|read| ahead.wants(0, STORE.group, read)));
    assert_eq!([100, 1_000].map(|rows| ahead.wants(0, STORE.group, &prewrite(rows))), [false, true]);
}
