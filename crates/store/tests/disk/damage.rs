//! A flipped bit, or a shortened or missing file, is refused or harmless, and never a wrong answer.

use crate::harness::*;
use crate::model::*;
use leasehold_machine::disk::{Change, Disk, Entry, Store};
use leasehold_machine::retention::Retention;
use leasehold_machine::rows::{NEWEST, Put, Space, StoreError};
use leasehold_proto::Timestamp;
use rand::prelude::*;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

const SEED: u64 = 5;
const WRITES: u64 = 400;

/// Every file of a folder that has seen some use, with the last write in a sync of its own.
fn used_folder() -> Vec<(PathBuf, Vec<u8>)> {
    let root = tempfile::tempdir().unwrap();
    let (mut node, (mut log, mut rng)) = (Node::open(root.path()), WalModel::after(SEED, 0));
    let (mut store, _) = node.open_store().unwrap();
    for index in 1..=WRITES {
        node.write(log.draw(&mut rng));
        node.sync().unwrap();
        store.write(index, entry(SEED, index));
    }
    checkpoint(&mut *store, WRITES);
    drop((store, node));
    let read = |(path, _): (PathBuf, u64)| (path.strip_prefix(root.path()).unwrap().into(), fs::read(&path).unwrap());
    files(&root.path().join("data")).into_iter().map(read).collect()
}

/// Copies the folder, and harms one file under `part`.
fn harmed_copy(folder: &[(PathBuf, Vec<u8>)], part: &str, rng: &mut SmallRng) -> tempfile::TempDir {
    let root = tempfile::tempdir().unwrap();
    let kinds = folder.iter().filter(|(path, _)| path.starts_with(part)).map(|(path, _)| path.extension());
    let kind = kinds.collect::<std::collections::BTreeSet<_>>().into_iter().choose(rng).unwrap();
    let victim =
        folder.iter().filter(|(path, _)| path.starts_with(part) && path.extension() == kind).choose(rng).unwrap();
    for file in folder {
        let (path, mut bytes) = (root.path().join(&file.0), file.1.clone());
        if file.0 == victim.0 && !bytes.is_empty() {
            // Headers and footers are small, so they get extra attention.
            let edge = rng.random_range(0..bytes.len().min(200));
            let at = *[edge, bytes.len() - 1 - edge, rng.random_range(0..bytes.len())].choose(rng).unwrap();
            match rng.random_range(0..8) {
                0 => continue,
                1 => bytes.truncate(at),
                _ => bytes[at] ^= 1 << rng.random_range(0..8),
            }
        }
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
    root
}

#[test]
fn a_harmed_log_comes_back_whole_or_says_that_it_is_behind() {
    let (folder, mut rng) = (used_folder(), SmallRng::seed_from_u64(1));
    let mut set_aside = 0;
    // Much harm meets a segment that is not needed, so it goes on until enough has not.
    for trial in 0..1_000 {
        if trial >= 150 && set_aside > 50 {
            break;
        }
        let root = harmed_copy(&folder, "data/log", &mut rng);
        let mut node = Node::open(root.path());
        assert!([0, WRITES - 1, WRITES].contains(&node.sequence), "the log stops at {}", node.sequence);
        WalModel::after(SEED, node.sequence).0.check_recovered(&node).unwrap();
        assert_eq!(root.path().join("data/log.damaged").exists(), node.sequence == 0);
        assert_eq!(node.recovered.stores, [STORE]);
        set_aside += u32::from(node.sequence == 0);
        node.write(Vec::new());
        node.sync().unwrap();
    }
    assert!(set_aside > 50, "only {set_aside} were noticed");
}

/// Returns a WAL of `WRITES` writes, and its segments: some that it no longer needs, the one that it does, and three spares.
fn log_with_unneeded_segments() -> (tempfile::TempDir, Vec<PathBuf>) {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let segments = || {
        let paths = files(&root.path().join("data/log")).into_iter().map(|(path, _)| path);
        Vec::from_iter(paths.filter(|path| path.extension() == Some("segment".as_ref())))
    };
    // Each entry fills a segment, and all are needed until the last but two writes, so none is reused.
    for index in 1..=WRITES {
        let entry = Entry { index, term: 1, members: false, data: vec![1; 65 << 10].into() };
        node.write(match index {
            1..=4 => vec![Change::Append(0, vec![entry])],
            _ if index == WRITES - 2 => {
                eventually("the spares are ready", || segments().len() == 8);
                vec![Change::Append(0, vec![Entry { index: 1, data: Default::default(), ..entry }])]
            }
            _ => Vec::new(),
        });
        node.sync().unwrap();
    }
    drop(node);
    let segments = segments();
    (root, segments)
}

#[test]
fn harm_to_a_segment_costs_the_log_only_if_that_has_a_record_which_counts() {
    let harms: [fn(&Path); 3] = [
        |path| fs::remove_file(path).unwrap(),
        |path| fs::File::options().write(true).open(path).unwrap().set_len(8_192).unwrap(),
        |path| fs::File::options().write(true).open(path).unwrap().write_all(b"harm").unwrap(),
    ];
    let (original, segments) = log_with_unneeded_segments();
    assert_eq!(segments.len(), 8);
    for (harm, (number, victim)) in harms.iter().flat_map(|harm| segments.iter().enumerate().map(move |it| (harm, it)))
    {
        let root = tempfile::tempdir().unwrap();
        let copy = |path: &Path| root.path().join(path.strip_prefix(original.path()).unwrap());
        fs::create_dir_all(root.path().join("data/log")).unwrap();
        files(&original.path().join("data")).iter().for_each(|(path, _)| _ = fs::copy(path, copy(path)).unwrap());
        harm(&copy(victim));
        let mut node = Node::open(root.path());
        let is_needed = number == 4;
        assert_eq!(node.sequence, if is_needed { 0 } else { WRITES }, "segment {number}");
        assert_eq!(root.path().join("data/log.damaged").exists(), is_needed);

        // It goes on through every file that is left.
        for _ in 0..10 {
            node.write(vec![Change::Node(vec![2; 65 << 10].into())]);
            node.sync().unwrap();
        }
        let written = node.sequence;
        drop(node);
        assert_eq!(Node::open(root.path()).sequence, written);
    }
}

#[test]
fn a_harmed_store_is_right_or_refuses_even_after_merging() {
    let (folder, mut rng) = (used_folder(), SmallRng::seed_from_u64(2));
    let (before, after) = (StoreModel::after(SEED, WRITES), StoreModel::after(SEED, 2 * WRITES));
    let mut refused = 0;
    for _ in 0..150 {
        let root = harmed_copy(&folder, "data/stores", &mut rng);
        let mut node = Node::open(root.path());
        let sound = node.open_store().is_ok_and(|(mut store, checkpointed)| {
            assert_eq!(checkpointed, WRITES);
            let sound = before.check_all(&*store);
            if !sound {
                (WRITES + 1..=2 * WRITES).for_each(|index| store.write(index, entry(SEED, index)));
                store.checkpoint(2 * WRITES, [].into());
                eventually("the flush ends", || !matches!(store.checkpointed(), Ok(0)));
                after.check_keys(&*store);
                assert!(store.checkpointed().is_ok());
            }
            sound
        });
        refused += u32::from(!sound);
        assert!(node.events.try_recv().is_err(), "damage must not stop the node");
    }
    assert!(refused > 100, "only {refused} were noticed");
}

#[test]
fn a_store_with_a_hole_goes_on_merging_its_new_rows() {
    let row = |index: u64| Put { space: Space::Rows, key: key(index), value: value(false, index, &[7; 100]) };
    fn key(index: u64) -> bytes::Bytes {
        format!("{:03} {index}", index * 37 % 1_000).into()
    }
    let write = |store: &mut dyn Store, index: u64| {
        store.write(index, Vec::from_iter((index * 100..index * 100 + 100).map(row)));
        store.checkpoint(index, index.to_le_bytes().into());
        eventually("the flush ends", || !store.checkpointed().is_ok_and(|done| done < index));
        store.checkpointed().is_ok()
    };
    let root = tempfile::tempdir().unwrap();
    assert!(write(&mut *Node::open(root.path()).open_store().unwrap().0, 1));
    let (table, _) = files(&root.path().join("data/stores")).into_iter().max_by_key(|(_, bytes)| *bytes).unwrap();
    let mut bytes = fs::read(&table).unwrap();
    bytes[100] ^= 1;
    fs::write(table, bytes).unwrap();

    let mut node = Node::open(root.path());
    let (mut store, _) = node.open_store().unwrap();
    assert!((2..=20).all(|index| write(&mut *store, index)));
    eventually("a compaction meets the damage", || !store.holes().is_empty());
    // For more flushes than a store may have runs.
    let mut last = 0;
    while last < 200 {
        drop(store);
        (store, last) = node.open_store().unwrap();
        assert!((last + 1..=last + 3).all(|index| write(&mut *store, index)), "it has failed");
    }
    eventually("the new runs are merged", || store.backlog() == 0);
    let read = |index| store.get(Space::Rows, &key(index), NEWEST);
    assert!((100..200).any(|index| read(index).is_err()));
    assert!((100..20_100).all(|index| read(index).ok().is_none_or(|found| found == Some(row(index).value))));
    assert!((19_000..20_100).all(|index| read(index).is_ok()));
}

fn flip_every_hundredth_byte(folder: &Path) {
    for (path, _) in files(folder) {
        let mut bytes = fs::read(&path).unwrap();
        bytes.iter_mut().step_by(100).for_each(|byte| *byte ^= 1);
        fs::write(path, bytes).unwrap();
    }
}

#[test]
fn entries_harmed_while_the_node_runs_are_refused() {
    let root = tempfile::tempdir().unwrap();
    let (mut node, (mut log, mut rng)) = (Node::open(root.path()), WalModel::after(SEED, 0));
    (0..30).for_each(|_| node.write(log.draw(&mut rng)));
    node.sync().unwrap();
    log.check_entries(&node.disk).unwrap();
    eventually("the spares are ready", || root.path().join("data/log/0000000003.segment").exists());
    flip_every_hundredth_byte(&root.path().join("data/log"));
    assert!(log.check_entries(&node.disk).unwrap_err().to_string().contains("checksum"));
    assert!(node.disk.entries(99, 1, 2, 100).is_err());
}

/// A store that has lost the value file of a large row, or the table of a verdict, and has been opened again.
fn store_without(kind: &str) -> (tempfile::TempDir, Node, Box<dyn Store>) {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let (mut store, _) = node.open_store().unwrap();
    store.write(
        1,
        vec![match kind {
            "values" => Put { space: Space::Rows, key: "large".into(), value: value(false, 1, &[7; 200]) },
            _ => Put { space: Space::Verdicts, key: "verdict".into(), value: value(true, 1, &[7]) },
        }],
    );
    checkpoint(&mut *store, 1);
    let paths = files(&root.path().join("data/stores")).into_iter().map(|(path, _)| path);
    let lost = Vec::from_iter(paths.filter(|path| path.extension() == Some(kind.as_ref())));
    store.write(2, vec![Put { space: Space::Rows, key: "{small}".into(), value: value(false, 2, &[7]) }]);
    checkpoint(&mut *store, 2);
    drop((store, node));
    lost.iter().for_each(|path| fs::remove_file(path).unwrap());

    let mut node = Node::open(root.path());
    let (store, _) = node.open_store().unwrap();
    eventually("it finds that unasked", || store.holes().len() == 1);
    assert!(store.get(Space::Rows, b"{small}", NEWEST).unwrap().is_some());
    (root, node, store)
}

/// Until the manifest has not named the lost file for a while. No file may then have stopped the node.
fn await_collection(node: Node, mut store: Box<dyn Store>, is_gone: impl Fn(&dyn Store) -> bool) {
    let mut index = 2;
    let mut step = |store: &mut dyn Store| {
        index += 1;
        store.set_retention(&Retention::at(Timestamp(1_000 + index)));
        store.checkpoint(index, index.to_le_bytes().into());
        eventually("the flush ends", || !store.checkpointed().is_ok_and(|done| done < index));
        assert_eq!(store.checkpointed(), Ok(index));
    };
    eventually("it is collected", || (step(&mut *store), is_gone(&*store) && store.holes().is_empty()).1);
    (0..20).for_each(|_| step(&mut *store));
    assert!(node.events.try_recv().is_err(), "damage must not stop the node");
}

#[test]
fn a_missing_value_file_costs_only_its_rows_and_can_be_collected() {
    let (_root, node, mut store) = store_without("values");
    assert!(matches!(store.get(Space::Rows, b"large", NEWEST), Err(StoreError::Hole { .. })));
    store.write(3, vec![Put { space: Space::Rows, key: "large".into(), value: value(true, 3, &[]) }]);
    await_collection(node, store, |store| store.get(Space::Rows, b"large", Timestamp(1)).is_ok());
}

#[test]
fn a_missing_table_that_expires_does_not_stop_the_node() {
    let (_root, node, store) = store_without("table");
    assert!(store.get(Space::Verdicts, b"verdict", NEWEST).is_err());
    await_collection(node, store, |store| store.get(Space::Verdicts, b"verdict", NEWEST).is_ok());
}

#[test]
fn a_value_file_that_is_lost_while_it_is_being_filled_costs_only_its_rows() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let (mut store, _) = node.open_store().unwrap();
    let large = |at| vec![Put { space: Space::Rows, key: format!("{at}").into(), value: value(false, at, &[7; 200]) }];
    store.write(1, large(1));
    checkpoint(&mut *store, 1);
    let paths = files(&root.path().join("data/stores")).into_iter().map(|(path, _)| path);
    paths.filter(|path| path.extension() == Some("values".as_ref())).for_each(|path| fs::remove_file(path).unwrap());
    store.write(2, large(2));
    checkpoint(&mut *store, 2);
    let read = |key: &[u8]| store.get(Space::Rows, key, NEWEST);
    assert!(read(b"1").is_err() && read(b"2") == Ok(Some(large(2).remove(0).value)));
    assert!(node.events.try_recv().is_err(), "damage must not stop the node");
}
