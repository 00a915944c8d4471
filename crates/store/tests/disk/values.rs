//! Large values are written once, and collected without losing one that a read needs.

use crate::harness::*;
use crate::sales::*;
use leasehold_machine::rows::{NEWEST, Put, Space};
use leasehold_store::Options;
use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

fn files_of(root: &Path, kind: &str) -> Vec<(PathBuf, u64)> {
    let is_kind = |(path, _): &(PathBuf, u64)| path.extension() == Some(kind.as_ref());
    files(&root.join("data/stores")).into_iter().filter(is_kind).collect()
}

#[test]
fn compactions_leave_values_where_they_are() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let (mut store, _) = node.open_store().unwrap();
    let put = |row: u64| {
        let (key, value) = ((row * 7_919 % 4_000).to_string().into(), vec![0; 501].into());
        Put { space: Space::Rows, key, value }
    };
    (0..40).for_each(|row| store.write(1, vec![put(row)]));
    checkpoint(&mut *store, 1);
    let (first_tables, first_values) = (files_of(root.path(), "table"), files_of(root.path(), "values"));
    (40..4_000).for_each(|row| store.write(2, vec![put(row)]));
    checkpoint(&mut *store, 2);
    eventually("the first tables have been compacted", || first_tables.iter().all(|(path, _)| !path.exists()));
    assert!(first_values.iter().all(|(path, _)| path.exists()));
    assert_eq!(files_of(root.path(), "values").iter().map(|(_, bytes)| bytes).sum::<u64>(), 4_000 * 500);
    assert!((0..4_000).map(put).all(|put| store.get(put.space, &put.key, NEWEST).unwrap() == Some(put.value)));
}

#[test]
fn collection_keeps_the_disk_near_what_reads_need_and_reuses_files() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let (mut store, _) = node.open_store().unwrap();
    // Open files keep their inodes from being given to new ones.
    let (mut seen, mut reused) = (BTreeMap::new(), false);
    for index in 1..=3_000 {
        sell(&mut *store, index);
        if index % 100 == 0 {
            checkpoint(&mut *store, index);
            check_sales(&*store, index);
            for (path, _) in files_of(root.path(), "values") {
                let Ok(file) = std::fs::File::open(&path) else { continue };
                let before = seen.insert(file.metadata().unwrap().ino(), (path.clone(), file));
                reused |= before.is_some_and(|(name, _)| name != path);
            }
        }
        if index % 1_000 == 0 {
            let stores = root.path().join("data/stores");
            eventually("the garbage has gone", || bytes_in(&stores) < needed_bytes(index) * 7 / 4);
        }
    }
    assert!(reused);
}

#[test]
fn an_export_keeps_the_values_that_are_collected_meanwhile() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let (mut store, _) = node.open_store().unwrap();
    (1..=300).for_each(|index| sell(&mut *store, index));
    let mut export = store.read_out(None, 1);
    let mut exported = next_batch(&mut *export).unwrap().puts;
    let held = files_of(root.path(), "values");
    (301..=1_500).for_each(|index| sell(&mut *store, index));
    checkpoint(&mut *store, 1_500);
    exported.extend(std::iter::from_fn(|| next_batch(&mut *export)).flat_map(|batch| batch.puts));
    assert!(exported.iter().all(|put| sale(put.space.version(&put.value).0).contains(put)));
    assert_eq!(exported.iter().filter(|put| put.key.starts_with(b"order")).count(), 300);
    eventually("they have gone after it", || held.iter().any(|(path, _)| !path.exists()));
}

/// The folder is in `/var/tmp`, since `/tmp` may be in memory.
#[cfg(target_os = "linux")]
#[test]
fn values_that_have_left_the_page_cache_come_back_after_few_misses() {
    const ROWS: u64 = 8_000;
    let root = tempfile::tempdir_in("/var/tmp").unwrap();
    let options = Options { markers: root.path().into(), ..Options::default() };
    let mut node = Node::try_open_with(root.path(), "data", options).unwrap();
    let (mut store, _) = node.open_store().unwrap();
    let put = |row: u64| Put { space: Space::Rows, key: row.to_string().into(), value: vec![0; 501].into() };
    store.write(1, (0..ROWS).map(put).collect());
    checkpoint(&mut *store, 1);
    for (path, _) in files_of(root.path(), "values") {
        rustix::fs::fadvise(std::fs::File::open(path).unwrap(), 0, None, rustix::fs::Advice::DontNeed).unwrap();
    }

    let bytes_read = || {
        let counters = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counters.lines().find_map(|line| line.strip_prefix("read_bytes: ")).unwrap().to_owned()
    };
    let misses = (0..ROWS).map(|turn| put(turn * 3_571 % ROWS)).filter(|put| {
        let before = bytes_read();
        assert_eq!(store.get(put.space, &put.key, NEWEST).unwrap().as_ref(), Some(&put.value));
        bytes_read() != before
    });
    // They fill 1,000 pages.
    let misses = misses.count();
    assert!(misses < 150, "{misses} reads went to the disk");
}
