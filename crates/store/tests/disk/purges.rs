//! What no read needs leaves the files, however little of it there is.

use crate::harness::*;
use crate::sales::*;
use leasehold_machine::disk::{Change, Disk, Entry, Store, StoreId};
use leasehold_machine::holes::Batch;
use leasehold_machine::retention::Retention;
use leasehold_machine::rows::{NEWEST, Put, Space};
use leasehold_proto::Timestamp;
use leasehold_store::Options;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

fn purging(root: &Path) -> Node {
    Node::try_open_with(root, "data", Options { purge_period: Duration::from_secs(2), ..options(root) }).unwrap()
}

fn files_with(root: &Path, text: &str) -> Vec<PathBuf> {
    let has_it =
        |path: &PathBuf| std::fs::read(path).is_ok_and(|it| memchr::memmem::find(&it, text.as_ref()).is_some());
    files(root).into_iter().map(|(path, _)| path).filter(has_it).collect()
}

/// Until a pass that begins after this call has ended.
fn await_pass(node: &mut Node, mut tick: impl FnMut(&mut Node)) {
    let (now, meter) = (SystemTime::now(), node.disk.meter(drop));
    eventually("a pass has ended", || {
        tick(node);
        meter.read().purged_at > now
    });
}

#[test]
fn no_pass_vouches_for_a_replica_that_is_behind() {
    let root = tempfile::tempdir().unwrap();
    let mut node = purging(root.path());
    node.write(vec![Change::Node("node".into())]);
    let (mut store, _) = node.open_store().unwrap();
    sell(&mut *store, 1);
    checkpoint(&mut *store, 1);
    store.set_behind(true);
    let (cut_at, meter) = (SystemTime::now(), node.disk.meter(drop));
    while cut_at.elapsed().unwrap() < Duration::from_secs(4) {
        store.set_retention(&Retention::default());
        assert!(meter.read().purged_at <= cut_at);
        std::thread::sleep(Duration::from_millis(10));
    }
    // The WAL's pass leaves its time on the format file.
    let stamp = files(root.path()).into_iter().find(|(path, _)| path.to_str().unwrap().contains("leasehold-format"));
    assert!(stamp.unwrap().0.metadata().unwrap().modified().unwrap() <= cut_at, "the WAL vouches");
    store.set_behind(false);
    await_pass(&mut node, |_| store.set_retention(&Retention::default()));
}

#[test]
fn one_deleted_row_leaves_a_store_and_its_fork_and_nothing_is_rewritten_after_that() {
    let root = tempfile::tempdir().unwrap();
    let mut node = purging(root.path());
    node.write(vec![Change::Node("node".into())]);
    let (mut store, _) = node.open_store().unwrap();
    let rows = |deleted, at| {
        let row = |(key, copies): (&'static str, usize)| {
            let text = "secret".repeat(if deleted { 0 } else { copies });
            Put { space: Space::Rows, key: key.into(), value: value(deleted, at, text.as_bytes()) }
        };
        Vec::from([("small secret", 1), ("large secret", 40), ("{tagged} secret", 40)].map(row))
    };
    (1..=600).for_each(|index| sell(&mut *store, index));
    store.write(601, rows(false, 10_000));
    checkpoint(&mut *store, 601);
    store.write(602, rows(true, 10_001));
    let mut stores: [Box<dyn Store>; 2] = [store.fork(StoreId { group: 4, generation: 1 }).unwrap(), store];
    let mut pass = |snapshots: &[Timestamp], safe_point| {
        let oldest = snapshots.first().copied().unwrap_or(safe_point);
        let retention = Retention { snapshots: snapshots.into(), oldest, ..Retention::at(safe_point) };
        await_pass(&mut node, |_| stores.iter_mut().for_each(|store| store.set_retention(&retention)));
    };
    pass(&[Timestamp(10_000)], Timestamp(20_000));
    assert!(files_with(root.path(), "secretsecret").len() >= 2, "a snapshot still sees it");

    pass(&[], Timestamp(20_001));
    eventually("the emptied files have been removed", || files_with(root.path(), "secret").is_empty());
    let names = || Vec::from_iter(files(&root.path().join("data/stores")).into_iter().map(|(path, _)| path));
    let before = names();
    pass(&[], Timestamp(20_002));
    assert!(names().iter().all(|path| before.contains(path) || path.extension() == Some("new".as_ref())));
    for put in (1..=600).flat_map(sale).filter(|put| put.key.starts_with(b"order")) {
        assert!(stores.iter().all(|it| it.get(put.space, &put.key, Timestamp(20_002)).unwrap().unwrap() == put.value));
    }
}

#[test]
fn no_segment_keeps_an_entry_from_before_a_pass() {
    let root = tempfile::tempdir().unwrap();
    let mut node = purging(root.path());
    // Group 1 is quiet, so its entry is copied forward. Group 2 leaves segments to be reused.
    for (group, index, copies) in [(1, 1, 1)].into_iter().chain((1..=60).map(|index| (2, index, 2_000))) {
        let entry = Entry { index, term: 1, members: false, data: "secret".repeat(copies).into() };
        node.write(vec![Change::Append(group, vec![entry]), Change::Trim(2, index)]);
        node.sync().unwrap();
    }
    await_pass(&mut node, |node| {
        for group in [1, 2] {
            if let Some(index) = node.disk.log_scrub(group).purged_through {
                node.write(vec![Change::Trim(group, index + 1)]);
                node.sync().unwrap();
            }
        }
    });
    assert_eq!(files_with(root.path(), "secret"), [] as [PathBuf; 0]);
    let sequence = node.sequence;
    drop(node);
    assert_eq!(purging(root.path()).sequence, sequence);
}

#[test]
fn a_deleted_value_leaves_a_file_in_which_another_has_been_mended() {
    for is_damaged in [false, true] {
        let roots = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (root, mut nodes) = (roots[0].path(), roots.each_ref().map(|root| purging(root.path())));
        let key = |n| format!("customer/{n:03}");
        let row = |n| {
            let value = value(false, 1, format!("passport-{n:03}-{:200}", "").as_bytes());
            Put { space: Space::Rows, key: key(n).into(), value }
        };
        let [mut store, mut peer] = nodes.each_mut().map(|node| {
            node.write(vec![Change::Node("node".into())]);
            let (mut store, _) = node.open_store().unwrap();
            store.fill(Batch { puts: (0..100).map(row).collect(), holes: Vec::new() });
            checkpoint(&mut *store, 1);
            store
        });
        let file = files_with(root, "passport-042").remove(0);
        let read = |store: &dyn Store| store.get(Space::Rows, key(41).as_bytes(), NEWEST);
        if is_damaged {
            let at = memchr::memmem::find(&std::fs::read(&file).unwrap(), b"passport-041").unwrap();
            std::fs::File::options().write(true).open(&file).unwrap().write_all_at(b"?", at as u64).unwrap();
            assert!(read(&*store).is_err());
            eventually("it has been examined", || !store.is_examining() && !store.holes().is_empty());
            mend_from(&mut *store, &mut *peer);
        }
        assert_eq!((read(&*store).unwrap(), store.holes()), (Some(row(41).value), Vec::new()));

        store.write(2, vec![Put { value: value(true, 2, b""), ..row(42) }]);
        checkpoint(&mut *store, 2);
        await_pass(&mut nodes[0], |_| store.set_retention(&Retention::at(Timestamp(10))));
        eventually("the emptied file has been removed", || files_with(root, "passport-042").is_empty());
        for n in (0..100).filter(|&n| n != 42) {
            assert_eq!(store.get(Space::Rows, key(n).as_bytes(), NEWEST).unwrap(), Some(row(n).value));
        }
    }
}
