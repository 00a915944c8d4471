//! Rows read out for a snapshot, and taken into a new store.

use crate::harness::*;
use crate::model::*;
use leasehold_core::node::disk::{Disk, Form, Store, StoreId};
use leasehold_core::retention::Retention;
use leasehold_core::rows::{Put, Space};
use leasehold_proto::Timestamp;

const SEED: u64 = 8;
const COPY: StoreId = StoreId { generation: 2, ..STORE };

#[test]
fn a_copy_made_during_writes_and_merges_is_exact_before_and_after_the_replay() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let mut store = node.disk.open(STORE).unwrap().store;
    let mut copy = node.disk.open(COPY).unwrap().store;
    (1..=300).for_each(|index| store.write(index, entry(SEED, index)));
    let (mut export, mut last) = (store.export(Form::Rows, 1_000), 300);
    while let Some(puts) = next_batch(&mut *export).unwrap() {
        copy.ingest(Form::Rows, puts);
        last += 1;
        store.write(last, entry(SEED, last));
        eventually("the backlog clears", || store.backlog() == 0);
    }
    assert!(last > 400, "there were only {} batches", last - 300);
    checkpoint(&mut *copy, 300);
    drop((copy, store, export, node));

    let mut node = Node::open(root.path());
    let mut copy = node.disk.open(COPY).unwrap().store;
    assert!(StoreModel::after(SEED, 300).check_all(&*copy));
    (301..=last).for_each(|index| copy.write(index, entry(SEED, index)));
    assert!(StoreModel::after(SEED, last).check_all(&*copy));
}

#[test]
fn an_export_that_is_dropped_lets_go_of_merged_tables() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let mut store = node.disk.open(STORE).unwrap().store;
    let tables = || {
        let paths = files(&root.path().join("data/stores")).into_iter().map(|(path, _)| path);
        Vec::from_iter(paths.filter(|path| path.extension() == Some("table".as_ref())))
    };
    let rows = |deleted, at| {
        let put = |row: u32| Put { space: Space::Rows, key: row.to_string().into(), value: value(deleted, at, b"") };
        (0..100).map(put).collect()
    };
    store.write(1, rows(false, 1));
    let mut export = store.export(Form::Rows, 1);
    next_batch(&mut *export).unwrap();
    let held = tables();
    assert!(!held.is_empty());

    // Once every row is deleted and forgotten, a compaction is due, and leaves no table.
    store.write(2, rows(true, 2));
    checkpoint(&mut *store, 2);
    store.set_retention(&Retention::at(Timestamp(3)));
    eventually("only the export has tables", || tables() == held);
    drop(export);
    eventually("its tables have gone", || tables().is_empty());
}

#[test]
fn a_damaged_table_or_value_ends_an_export_with_an_error() {
    for kind in ["table", "values"] {
        let root = tempfile::tempdir().unwrap();
        let mut node = Node::open(root.path());
        let mut store = node.disk.open(STORE).unwrap().store;
        (1..=10).for_each(|index| store.write(index, entry(SEED, index)));
        checkpoint(&mut *store, 10);
        let mut paths = files(&root.path().join("data/stores")).into_iter().map(|(path, _)| path);
        let path = paths.find(|path| path.extension() == Some(kind.as_ref())).unwrap();
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[100] ^= 1;
        std::fs::write(path, bytes).unwrap();
        let mut export = store.export(Form::Rows, 100);
        let end = std::iter::from_fn(|| next_batch(&mut *export).transpose()).find_map(Result::err);
        assert!(end.unwrap().to_string().contains("checksum"));
    }
}

#[test]
fn rows_out_of_order_fail_the_copy_and_not_the_node() {
    let put = |space, key: &[u8]| Put { space, key: key.to_vec().into(), value: value(false, 1, b"") };
    for second in [
        put(Space::Verdicts, b"a"),
        put(Space::Verdicts, b"b"),
        put(Space::Rows, b"c"),
        put(Space::Verdicts, &[b'c'; 1 << 16]),
    ] {
        let root = tempfile::tempdir().unwrap();
        let mut node = Node::open(root.path());
        let mut copy = node.disk.open(COPY).unwrap().store;
        copy.ingest(Form::Rows, vec![put(Space::Verdicts, b"b")]);
        copy.ingest(Form::Rows, vec![second]);
        copy.checkpoint(1, [].into());
        eventually("the copy has failed", || copy.checkpointed().is_err());
        assert!(node.events.try_recv().is_err());
    }
}

#[test]
fn a_copy_that_is_given_up_leaves_nothing() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let mut copy = node.disk.open(COPY).unwrap().store;
    let put = |row: u32| Put {
        space: Space::Rows,
        key: row.to_be_bytes().to_vec().into(),
        value: value(false, 1, &[0; 500]),
    };
    (0..2_000).for_each(|row| copy.ingest(Form::Rows, vec![put(row)]));
    let stores = root.path().join("data/stores");
    eventually("it has begun", || files(&stores).len() > 2);
    drop(copy);
    node.disk.destroy(COPY);
    eventually("the folder has gone", || std::fs::read_dir(&stores).unwrap().count() == 0);
    assert!(node.events.try_recv().is_err());
}

#[test]
fn a_copy_of_damaged_files_reads_like_the_original_and_fails_where_that_does() {
    type Harm = fn(&std::path::Path);
    let flip: Harm = |path| {
        let mut bytes = std::fs::read(path).unwrap();
        bytes[100] ^= 1;
        std::fs::write(path, bytes).unwrap();
    };
    let harms: [(_, Harm); 3] = [("table", flip), ("values", flip), ("table", |it| std::fs::remove_file(it).unwrap())];
    let key = |row: u64| bytes::Bytes::from(format!("{row:04}"));
    let put = |row, at| Put { space: Space::Rows, key: key(row), value: value(false, at, &[row as u8; 200]) };
    let reads = |store: &dyn Store| {
        let at = |at| (0..310).map(move |row| store.get(Space::Rows, &key(row), Timestamp(at)).ok());
        Vec::from_iter(at(1).chain(at(9)))
    };
    // These may get a table of their own, and a missing table costs its whole range.
    let second_writes = [(100..186).step_by(2), (0..300).step_by(7)];
    for ((kind, harm), rewritten) in harms.into_iter().flat_map(|harm| second_writes.clone().map(|rows| (harm, rows))) {
        let spans_all_rows = rewritten.clone().next() == Some(0);
        let root = tempfile::tempdir().unwrap();
        let mut node = Node::open(root.path());
        let mut store = node.disk.open(STORE).unwrap().store;
        store.write(1, (0..300).map(|row| put(row, 1)).collect());
        store.write(2, rewritten.map(|row| put(row, 2)).collect());
        checkpoint(&mut *store, 2);
        drop((store, node));
        let paths = files(&root.path().join("data/stores")).into_iter().map(|(path, _)| path);
        let path = paths.filter(|path| path.extension() == Some(kind.as_ref())).max().unwrap();
        harm(&path);
        let is_missing = !path.exists();

        let mut node = Node::open(root.path());
        let mut store = node.disk.open(STORE).unwrap().store;
        // Looking at a missing table fails it, the first time that it is opened.
        if is_missing {
            eventually("it has found that", || store.checkpointed().is_err());
            drop(store);
            store = node.disk.open(STORE).unwrap().store;
        }
        let read_out = |store: &mut dyn Store| {
            store.write(3, vec![put(300, 3)]);
            let (expected, mut export) = (reads(store), store.export(Form::Files, 1_000));
            store.write(4, vec![put(301, 4)]);
            let batches: Result<Vec<_>, _> = std::iter::from_fn(|| next_batch(&mut *export).transpose()).collect();
            batches.map(|batches| (expected, batches))
        };
        // The first compaction that meets the damage fails the store too. A node then opens it again.
        let mut read = read_out(&mut *store);
        if read.is_err() && !is_missing {
            assert!(store.checkpointed().is_err(), "{kind}");
            drop(store);
            store = node.disk.open(STORE).unwrap().store;
            read = read_out(&mut *store);
        }
        let ((expected, batches), mut copy) = (read.unwrap(), node.disk.open(COPY).unwrap().store);
        assert!(expected.contains(&None), "{kind}");
        assert!(expected.iter().flatten().flatten().count() > 200 || is_missing && spans_all_rows, "{kind}");
        batches.into_iter().for_each(|pieces| copy.ingest(Form::Files, pieces));
        checkpoint(&mut *copy, 3);
        assert!(reads(&*copy) == expected, "{kind}");
        copy.write(4, vec![put(400, 4)]);
        checkpoint(&mut *copy, 4);
        drop((copy, store, node));
        assert!(reads(&*Node::open(root.path()).disk.open(COPY).unwrap().store) == expected, "{kind}");
    }
}
