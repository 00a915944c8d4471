//! A disk that has filled gets its room back, with no more to work in than a quarter of its reserve.
#![cfg(target_os = "linux")]

use crate::harness::*;
use leasehold_machine::disk::{Change, Disk, Entry, StoreId};
use leasehold_machine::retention::Retention;
use leasehold_machine::rows::{NEWEST, Put, Space};
use leasehold_proto::{FreeSpace, Timestamp};
use leasehold_store::Options;
use std::path::{Path, PathBuf};

const MIB: u64 = 1 << 20;

/// Runs the calling test again, in a process that alone sees a tmpfs of this size. Only that process gets the folder.
fn small_disk(mib: u64) -> Option<PathBuf> {
    if let Some(root) = std::env::var_os("SMALL_DISK") {
        return Some(root.into());
    }
    let root = tempfile::tempdir().unwrap();
    let output = std::process::Command::new("unshare")
        .args(["-rm", "sh", "-c", &format!(r#"mount -t tmpfs -o size={mib}m tmpfs "$SMALL_DISK" && exec "$0" "$@""#)])
        .arg(std::env::current_exe().unwrap())
        .args(["--exact", std::thread::current().name().unwrap()])
        .env("SMALL_DISK", root.path())
        .output()
        .unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(said.contains("ok. 1 passed"), "{said}");
    None
}

fn collects_every_other_row(root: &Path, stores: u32, prefix: &str, value_bytes: u64) {
    let options = Options { markers: root.into(), segment_bytes: 64 << 10, ..Options::default() };
    let mut node = Node::try_open_with(root, "data", options).unwrap();
    let rows = 48 * MIB / u64::from(stores) / value_bytes;
    // Each run has keys from all over.
    let key = |row: u64| format!("{prefix}{:02}/{row}", row % 97).into();
    let put = |row| Put { space: Space::Rows, key: key(row), value: value(false, 1, &vec![7; value_bytes as usize]) };
    let delete = |row| Put { space: Space::Rows, key: key(row), value: value(true, 2, &[]) };
    let open = |group| node.disk.open(StoreId { group, generation: 1 }).unwrap().store;
    let mut stores = Vec::from_iter((0..stores).map(open));
    for store in &mut stores {
        for run in 0..6 {
            store.write(run + 1, (rows * run / 6..rows * (run + 1) / 6).map(put).collect());
            checkpoint(&mut **store, run + 1);
        }
        store.write(7, (0..rows).step_by(2).map(delete).collect());
        checkpoint(&mut **store, 7);
    }
    std::fs::write(root.join("ballast"), vec![1; (node.disk.free_bytes() - 12 * MIB) as usize]).unwrap();
    assert_eq!(node.disk.room(), FreeSpace::Exhausted);

    eventually("the deleted rows have gone", || {
        stores.iter_mut().for_each(|store| store.set_retention(&Retention::at(Timestamp(3))));
        node.disk.free_bytes() > 33 * MIB
    });
    for put in (1..rows).step_by(14).map(put) {
        assert!(stores.iter().all(|store| store.get(put.space, &put.key, NEWEST).unwrap().unwrap() == put.value));
    }
}

#[test]
fn deletions_are_taken_for_as_long_as_they_can_be_flushed() {
    let Some(root) = small_disk(100) else { return };
    let options = Options { markers: root.clone(), segment_bytes: 64 << 10, ..Options::default() };
    let mut node = Node::try_open_with(&root, "data", options).unwrap();
    let (mut store, _) = node.open_store().unwrap();
    std::fs::write(root.join("ballast"), vec![1; (node.disk.free_bytes() - 18 * MIB) as usize]).unwrap();
    assert_eq!((node.disk.room(), node.disk.can_store_deletions()), (FreeSpace::Exhausted, true));
    store.write(1, vec![Put { space: Space::Rows, key: "row".into(), value: value(true, 2, &[]) }]);
    checkpoint(&mut *store, 1);
    std::fs::write(root.join("more"), vec![1; 4 * MIB as usize]).unwrap();
    assert!(!node.disk.can_store_deletions());
}

/// Trimming the log, which makes room, may wait for it.
#[test]
fn a_scrub_ends_on_a_disk_that_has_no_room_at_all() {
    let Some(root) = small_disk(100) else { return };
    let options = Options { markers: root.clone(), segment_bytes: 64 << 10, ..Options::default() };
    let mut node = Node::try_open_with(&root, "data", options).unwrap();
    let (mut store, _) = node.open_store().unwrap();
    store.write(1, vec![Put { space: Space::Rows, key: "row".into(), value: value(false, 2, b"sold") }]);
    checkpoint(&mut *store, 1);
    std::fs::write(root.join("ballast"), vec![1; (node.disk.free_bytes() - MIB) as usize]).unwrap();
    assert_eq!(node.disk.room(), FreeSpace::Exhausted);
    store.scrub_now();
    eventually("the pass has ended", || !store.scrub().is_hurried);
}

#[test]
fn value_files_are_collected_a_few_at_a_time() {
    small_disk(100).inspect(|root| collects_every_other_row(root, 1, "row/", 64 << 10));
}

#[test]
fn stores_share_the_room_for_rewriting_their_tables() {
    small_disk(100).inspect(|root| collects_every_other_row(root, 2, "{show}/", 1_900));
}

#[test]
fn the_log_shrinks_although_nothing_more_is_written() {
    let Some(root) = small_disk(100) else { return };
    let mut node = Node::try_open_with(&root, "data", Options { markers: root.clone(), ..Options::default() }).unwrap();
    let (store, _) = node.open_store().unwrap();
    // A quiet group has the first entry, and keeps it.
    for (group, index) in [(9, 1)].into_iter().chain((1..=17).map(|index| (STORE.group, index))) {
        let entry = Entry { index, term: 1, members: false, data: vec![7; MIB as usize].into() };
        node.write(vec![Change::Append(group, vec![entry])]);
        node.sync().unwrap();
    }
    let segments = || bytes_in(&root.join("data/log")) / (8 * MIB);
    eventually("it has its spares", || segments() == 6);
    assert!(node.disk.room() >= FreeSpace::Low && store.wants_checkpoint());

    node.write(vec![Change::Trim(STORE.group, 18)]);
    eventually("it has one segment in use, three spares and one to reuse", || segments() == 5);
    assert_eq!(node.disk.entries(9, 1, 2, usize::MAX).unwrap()[0].data, vec![7; MIB as usize]);
}
