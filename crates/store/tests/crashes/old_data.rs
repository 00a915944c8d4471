//! Folders of each disk format, which `old_data/write` made, keep every version.

use crate::harness::*;
use crate::system::{Call, System};
use leasehold_core::node::disk::{Disk, Opened};
use leasehold_core::rows::{HEADER_BYTES, NEWEST, Space};
use leasehold_proto::Timestamp;
use leasehold_store::Event;
use std::fs::File;
use std::path::Path;
use std::process::Command;
use tempfile::TempDir;

/// A child process holds other tests' folder locks until it has started, so the caller must have the [`System`].
fn unpack(format: u32) -> TempDir {
    let root = tempfile::tempdir().unwrap();
    let archive = format!("{}/tests/old_data/format-{format}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let unpacked = Command::new("tar").args(["--no-same-owner", "-xzf", &archive, "-C"]).arg(root.path()).status();
    assert!(unpacked.unwrap().success());
    root
}

fn sync_tree(path: &Path) {
    File::open(path).unwrap().sync_all().unwrap();
    std::fs::read_dir(path).into_iter().flatten().for_each(|entry| sync_tree(&entry.unwrap().path()));
}

fn open_shard(node: &mut Node) -> Option<Opened> {
    node.disk.open(*node.recovered.stores.iter().find(|id| id.group == 0).unwrap()).ok()
}

fn check(root: &Path) {
    let mut node = Node::open(root);
    let Opened { store, checkpoint } = open_shard(&mut node).unwrap();
    assert!(checkpoint.is_some());
    for key in ["plain", "{tagged}"] {
        let at = |at| store.get(Space::Rows, key.as_bytes(), at).unwrap();
        let versions = std::iter::successors(at(NEWEST), |row| at(Timestamp(Space::Rows.version(row).0 - 1)));
        let values: Vec<_> = versions.map(|row| row.slice(HEADER_BYTES..)).collect();
        assert_eq!(values, ["four", "three", "", "two", "one"]);
    }
    assert!(scan(&*store, Space::Verdicts, b"", None).unwrap().len() >= 14);
}

#[test]
fn every_format_opens_and_opens_again() {
    let _alone = System::take();
    for root in [1, 2].map(unpack) {
        check(root.path());
        check(root.path());
    }
}

#[test]
fn an_upgrade_that_stops_at_any_sync_or_write_loses_nothing() {
    let system = System::take();
    for (call, error) in [(Call::Sync, libc::EIO), (Call::Write, libc::ENOSPC)] {
        let mut refusals = 0;
        for after in 0.. {
            let root = unpack(1);
            system.watch_syncs();
            sync_tree(root.path());
            system.fail_once(call, after, error);
            if let Ok(mut node) = Node::try_open(root.path())
                && open_shard(&mut node).is_none()
            {
                // A node that took this for damage would throw the store away.
                assert!(node.events.try_iter().any(|event| matches!(event, Event::Failed(_))), "after {after}");
                refusals += 1;
            }
            let (failed, durable, cut) = (System::has_failed(), system.durable_state(), tempfile::tempdir().unwrap());
            system.reset();
            durable.restore(root.path(), cut.path());
            check(cut.path());
            check(root.path());
            if !failed {
                break;
            }
        }
        assert!(refusals >= 5, "only {refusals} failures fell in the upgrade");
    }
}
