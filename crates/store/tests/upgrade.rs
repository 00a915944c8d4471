//! A folder of format 1, which `old_data/write` made, keeps every version.
//!
//! It is a program of its own, because a child process holds other tests' folder locks until it has started.

#[allow(dead_code)]
#[path = "disk/harness.rs"]
mod harness;

use harness::*;
use leasehold_core::node::disk::{Disk, StoreId};
use leasehold_core::rows::{HEADER_BYTES, NEWEST, Space};
use leasehold_proto::Timestamp;
use std::process::Command;

const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/old_data/format-1.tar.gz");

#[test]
fn replaced_and_deleted_versions_outlive_the_upgrade_even_if_it_is_interrupted() {
    let root = tempfile::tempdir().unwrap();
    let unpack = || Command::new("tar").args(["--no-same-owner", "-xzf", ARCHIVE, "-C"]).arg(root.path()).status();
    assert!(unpack().unwrap().success());
    for start in 0..3 {
        let mut node = Node::open(root.path());
        let id @ StoreId { group, generation } = *node.recovered.stores.iter().find(|id| id.group == 0).unwrap();
        let opened = node.disk.open(id).unwrap();
        assert!(opened.checkpoint.is_some());
        for key in ["plain", "{tagged}"] {
            let at = |at| opened.store.get(Space::Rows, key.as_bytes(), at).unwrap();
            let versions = std::iter::successors(at(NEWEST), |row| at(Timestamp(Space::Rows.version(row).0 - 1)));
            let values: Vec<_> = versions.map(|row| row.slice(HEADER_BYTES..)).collect();
            assert_eq!(values, ["four", "three", "", "two", "one"]);
        }
        assert!(scan(&*opened.store, Space::Verdicts, b"", None).unwrap().len() >= 14);
        drop((opened, node));

        // As after a crash just before the new manifest: all the old files, and the new tables.
        if start == 0 {
            assert!(unpack().unwrap().success());
            for name in ["leasehold-format-1", &format!("stores/{group}-{generation}/manifest-2")] {
                std::fs::remove_file(root.path().join("data").join(name)).unwrap();
            }
        }
    }
}
