//! Folders of each disk format, which `old_data/write` made, keep every version.

use crate::harness::*;
use crate::system::{Call, System};
use leasehold_machine::disk::{Disk, Opened};
use leasehold_machine::retention::Retention;
use leasehold_machine::rows::{HEADER_BYTES, NEWEST, Put, Space};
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
    let Opened { store, checkpoint, .. } = open_shard(&mut node).unwrap();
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
    for root in [1, 2, 3, 4].map(unpack) {
        check(root.path());
        check(root.path());
    }
}

#[test]
fn a_compaction_takes_large_values_out_of_old_tables() {
    let _alone = System::take();
    let root = unpack(3);
    let mut node = Node::open(root.path());
    let mut store = open_shard(&mut node).unwrap().store;
    let filler = store.get(Space::Rows, b"filler", NEWEST).unwrap();
    let mut index = 0;
    eventually("there is a value file", || {
        index += 1;
        store.write(
            index,
            vec![Put { space: Space::Rows, key: format!("new/{index}").into(), value: vec![0; 99].into() }],
        );
        // Scans earn compactions.
        scan(&*store, Space::Rows, b"new/0", Some(b"new/1")).unwrap();
        store.set_retention(&Retention::default());
        files(root.path()).iter().any(|(path, _)| path.extension() == Some("values".as_ref()))
    });
    checkpoint(&mut *store, index);
    assert!(filler.is_some() && store.get(Space::Rows, b"filler", NEWEST).unwrap() == filler);
    drop((store, node));
    check(root.path());
}

/// Upgrades a folder once for each call of the kind that the thread makes, and fails that call. Neither the folder nor what
/// a power cut would leave of it may lose anything. `run` says whether the node has stopped, which is counted.
fn fail_each_call(thread: &'static str, format: u32, run: impl Fn(&mut Node, &Path) -> bool) -> [usize; 2] {
    let system = System::take();
    [(Call::Sync, libc::EIO), (Call::Write, libc::ENOSPC)].map(|(call, error)| {
        let mut stops = 0;
        for after in 0.. {
            let root = unpack(format);
            system.watch_syncs();
            sync_tree(root.path());
            system.fail_once_on(thread, call, after, error);
            if let Ok(mut node) = Node::try_open(root.path())
                && run(&mut node, root.path())
            {
                // A node that took this for damage would throw the store away.
                let mut events = std::iter::from_fn(|| node.events.recv_timeout(PATIENCE).ok());
                assert!(events.any(|event| matches!(event, Event::Failed(_))), "after {after}");
                stops += 1;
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
        stops
    })
}

#[test]
fn an_upgrade_that_stops_at_any_sync_or_write_loses_nothing() {
    let opener = &*String::from(std::thread::current().name().unwrap()).leak();
    for (format, least) in [(1, 5), (2, 1), (3, 1), (4, 1)] {
        let refusals = fail_each_call(opener, format, |node, _| open_shard(node).is_none());
        assert!(refusals.iter().all(|&count| count >= least), "only {refusals:?} failures fell in the upgrade");
    }
}

/// The WAL's recycler makes its three spare segments while the store is upgraded.
#[test]
fn an_upgrade_beside_a_recycler_that_fails_at_any_sync_or_write_loses_nothing() {
    let segments = |root: &Path| {
        let names = std::fs::read_dir(root.join("data/log")).unwrap().map(|entry| entry.unwrap().file_name());
        names.filter(|name| name != "next").count()
    };
    for format in [1, 2, 3, 4] {
        let stops = fail_each_call("recycler", format, |node, root| {
            open_shard(node);
            eventually("the recycler has failed or is done", || System::has_failed() || segments(root) > 3);
            System::has_failed()
        });
        assert!(stops.iter().all(|&count| count >= 3), "only {stops:?} failures fell on the recycler");
    }
}
