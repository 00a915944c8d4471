//! Rows read out for a snapshot.

use crate::harness::*;
use crate::model::*;
use leasehold_core::node::disk::{Disk, Export, StoreId};
use leasehold_core::rows::{Put, StoreError};
use std::task::Poll;

const SEED: u64 = 8;

fn next_batch(export: &mut dyn Export) -> Result<Option<Vec<Put>>, StoreError> {
    let mut batch = Poll::Pending;
    eventually("a batch is ready", || {
        batch = export.next_batch();
        batch.is_ready()
    });
    let Poll::Ready(batch) = batch else { unreachable!() };
    batch
}

#[test]
fn a_copy_made_during_writes_and_merges_is_exact_after_the_replay() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let mut store = node.disk.open(STORE).unwrap().store;
    let mut copy = node.disk.open(StoreId { generation: 2, ..STORE }).unwrap().store;
    (1..=300).for_each(|index| store.write(index, entry(SEED, index)));
    let (mut export, mut last) = (store.export(1_000), 300);
    while let Some(puts) = next_batch(&mut *export).unwrap() {
        copy.write(0, puts);
        last += 1;
        store.write(last, entry(SEED, last));
        eventually("the backlog clears", || store.backlog() == 0);
    }
    assert!(last > 400, "there were only {} batches", last - 300);
    (301..=last).for_each(|index| copy.write(index, entry(SEED, index)));
    assert!(StoreModel::after(SEED, last).check_all(&*copy));
}

#[test]
fn an_export_that_is_dropped_lets_go_of_merged_tables() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let mut store = node.disk.open(STORE).unwrap().store;
    let stores = root.path().join("data/stores");
    (1..=300).for_each(|index| store.write(index, entry(SEED, index)));
    let mut export = store.export(100);
    next_batch(&mut *export).unwrap();
    (301..=3_000).for_each(|index| store.write(index, entry(SEED, index % 300)));
    checkpoint(&mut *store, 3_000);
    let held = files(&stores);
    drop(export);
    let oldest =
        held.iter().filter_map(|(path, _)| Some((path.file_stem()?.to_str()?.parse::<u64>().ok()?, path))).min();
    eventually("the oldest table has gone", || !oldest.unwrap().1.exists());
}

#[test]
fn a_damaged_table_ends_an_export_with_an_error() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let mut store = node.disk.open(STORE).unwrap().store;
    (1..=10).for_each(|index| store.write(index, entry(SEED, index)));
    checkpoint(&mut *store, 10);
    let table =
        files(&root.path().join("data/stores")).into_iter().find(|(path, _)| path.ends_with("1.table")).unwrap().0;
    let mut bytes = std::fs::read(&table).unwrap();
    bytes[100] ^= 1;
    std::fs::write(table, bytes).unwrap();
    let mut export = store.export(100);
    let end = std::iter::from_fn(|| next_batch(&mut *export).transpose()).find_map(Result::err);
    assert!(end.unwrap().0.contains("checksum"));
}
