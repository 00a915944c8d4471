//! Known issues of a data folder. Each first shows that all is well without its trigger.

use crate::harness::*;
use leasehold_machine::disk::{ClockSetting, Disk};
use leasehold_store::Event;
use std::os::unix::fs::{MetadataExt, symlink};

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
