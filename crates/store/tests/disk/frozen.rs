//! The tables that a backup reads.

use crate::harness::*;
use leasehold_machine::disk::Disk;
use leasehold_machine::rows::{Put, Space};
use leasehold_proto::Timestamp;
use std::task::Poll;

/// A commit's lock in another range is resolved only when that range is read, by the same backup or by an earlier one.
#[test]
fn they_have_a_version_that_was_written_after_an_earlier_freeze() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let mut store = node.disk.open(STORE).unwrap().store;
    for (index, (key, committed, at)) in (1..).zip([("order", 5, 20), ("seat", 20, 20), ("ticket", 6, 10)]) {
        let sold = value(false, committed, b"sold");
        store.write(index, vec![Put { space: Space::Rows, key: key.into(), value: sold.clone() }]);
        eventually("it has been flushed", || store.freeze(Timestamp(at)).is_ready());
        let Poll::Ready(Some(tables)) = store.freeze(Timestamp(at)) else { panic!("there are no tables") };
        assert_eq!(tables.get(Space::Rows, key.as_bytes(), Timestamp(at)).unwrap(), Some(sold), "{key}");
    }
}
