//! Known issues of a data folder. Each first shows that all is well without its trigger.

use crate::harness::*;
use leasehold_machine::disk::{ClockSetting, Disk};
use leasehold_machine::read_ahead::ReadAhead;
use leasehold_proto::{Mutation, Prewrite, Request, Terms, Timestamp, Txn, TxnId};
use leasehold_store::Event;
use std::os::unix::fs::{MetadataExt, symlink};

/// journal/bugs/large-writes-of-cold-rows.md. A store that is not open counts as cold.
#[test]
#[should_panic(expected = "the reactor reads them itself")]
fn the_cold_rows_of_a_large_write_are_read_ahead() {
    let root = tempfile::tempdir().unwrap();
    let mut ahead = Node::open(root.path()).disk.read_ahead(|| ()).unwrap();
    let mut are_read_ahead = |rows| {
        let value = Some(vec![0; 100].into());
        let write = |row| Mutation {
            key: format!("row/{row}").into(),
            value: value.clone(),
            delta: None,
            held: false,
            ttl: None,
        };
        let txn = Txn { id: TxnId { coordinator: 1, number: 1 }, primary: 0, lease_ms: 5_000 };
        let (terms, start_ts, writes) = (Terms::default(), Timestamp::NONE, (0..rows).map(write).collect());
        ahead.wants(0, 0, &Request::Prewrite(Prewrite { terms, txn, start_ts, writes }))
    };
    assert!(are_read_ahead(200));
    assert!(are_read_ahead(1_000), "the reactor reads them itself");
}

/// journal/bugs/full-shm-ends-a-node.md. Its marker is a link to a device that has no room.
#[test]
#[should_panic(expected = "the node ends")]
fn a_node_goes_on_without_room_for_its_marker() {
    let goes_on = |is_full| {
        let root = tempfile::tempdir().unwrap();
        let mut node = Node::open(root.path());
        if is_full {
            let user = root.path().metadata().unwrap().uid();
            symlink("/dev/full", root.path().join(format!("leasehold-{user}/{:016x}-1", 7))).unwrap();
        }
        node.disk.set_lease_clock(7, 1, 0, ClockSetting { ms: 1, term: 1, at_micros: 1 });
        !node.events.try_iter().any(|event| matches!(event, Event::Failed(_)))
    };
    assert!(goes_on(false));
    assert!(goes_on(true), "the node ends");
}
