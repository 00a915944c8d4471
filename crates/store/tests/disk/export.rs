//! Rows read out for a snapshot, and taken into a new store.

use crate::harness::*;
use crate::model::*;
use leasehold_machine::disk::{Disk, StoreId};
use leasehold_machine::holes::Batch;
use leasehold_machine::retention::Retention;
use leasehold_machine::rows::{Put, Space};
use leasehold_proto::Timestamp;

const SEED: u64 = 8;
const COPY: StoreId = StoreId { generation: 2, ..STORE };

fn batch_of(put: Put) -> Batch {
    Batch { puts: vec![put], holes: Vec::new() }
}

#[test]
fn a_copy_made_during_writes_and_merges_is_exact_before_and_after_the_replay() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let mut store = node.disk.open(STORE).unwrap().store;
    let mut copy = node.disk.open(COPY).unwrap().store;
    (1..=300).for_each(|index| store.write(index, entry(SEED, index)));
    let (mut export, mut last) = (store.read_out(None, 1_000), 300);
    while let Some(batch) = next_batch(&mut *export) {
        copy.fill(batch);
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
    let mut export = store.read_out(None, 1);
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
        copy.fill(batch_of(put(Space::Verdicts, b"b")));
        copy.fill(batch_of(second));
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
    (0..2_000).for_each(|row| copy.fill(batch_of(put(row))));
    let stores = root.path().join("data/stores");
    eventually("it has begun", || files(&stores).len() > 2);
    drop(copy);
    node.disk.destroy(COPY);
    eventually("the folder has gone", || std::fs::read_dir(&stores).unwrap().count() == 0);
    assert!(node.events.try_recv().is_err());
}

#[test]
fn frozen_tables_have_every_earlier_write_through_later_writes_and_merges() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let mut store = node.disk.open(STORE).unwrap().store;
    let all = |rows: &dyn leasehold_machine::rows::Rows| {
        let mut all = Vec::new();
        let mut visit = |key: &[u8], value: &[u8]| {
            all.push([key, value].concat());
            true
        };
        rows.scan(Space::Rows, &[], None, &mut visit).unwrap();
        all
    };
    let mut frozen = Vec::new();
    for round in 1..=4 {
        (round * 100 - 99..=round * 100).for_each(|index| store.write(index, entry(SEED, index)));
        eventually("it is flushed", || store.freeze(Timestamp(round)).is_ready());
        let std::task::Poll::Ready(Some(tables)) = store.freeze(Timestamp(round)) else { panic!("it has no hole") };
        frozen.push((tables, all(&*store)));
    }
    checkpoint(&mut *store, 400);
    assert!(frozen.iter().all(|(tables, rows)| !rows.is_empty() && all(&**tables) == *rows));
}
