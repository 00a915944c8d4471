//! A store that is forked for a split, and the two that then drop each other's rows.

use crate::harness::*;
use crate::model::*;
use bytes::Bytes;
use leasehold_machine::disk::{Disk, Store, StoreId};
use leasehold_machine::holes::Batch;
use leasehold_machine::position::LogEnd;
use leasehold_machine::retention::Retention;
use leasehold_machine::rows::{NEWEST, Put, Space};
use leasehold_proto::{SLOTS, Slots, Timestamp};
use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

const FORK: StoreId = StoreId { group: 4, generation: 1 };

fn half(which: usize) -> Slots {
    (0..SLOTS).filter(|slot| slot % 2 == which).collect()
}

fn row(n: u64, at: u64) -> Put {
    Put { space: Space::Rows, key: format!("row/{n:05}").into(), value: value(false, at, &[(n + at) as u8; 300]) }
}

fn keys(store: &dyn Store) -> Vec<Bytes> {
    scan(store, Space::Rows, b"", None).unwrap().into_iter().map(|(key, _)| key).collect()
}

/// A file with two links counts once.
fn disk_bytes(root: &Path) -> u64 {
    let about = files(&root.join("data/stores")).into_iter().filter_map(|(path, _)| path.metadata().ok());
    BTreeSet::from_iter(about.map(|about| (about.ino(), about.len()))).iter().map(|(_, bytes)| bytes).sum()
}

#[test]
fn a_fork_has_the_writes_before_it_at_once_and_then_goes_its_own_way() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let (mut store, _) = node.open_store().unwrap();
    (1..=150).for_each(|index| store.write(index, entry(1, index)));
    // Nothing more can be flushed for now.
    store.set_logged(LogEnd { term: 1, index: 150 });
    (151..=200).for_each(|index| store.write(index, entry(1, index)));
    let mut fork = store.fork(FORK).unwrap();
    let mut grandchild = fork.fork(StoreId { group: 5, ..FORK }).unwrap();
    let mut models = [(); 3].map(|()| StoreModel::after(1, 200));
    let mut stores = [&mut store, &mut fork, &mut grandchild];
    for (first, last) in [(201, 220), (221, 500)] {
        for ((seed, store), model) in (1..).zip(&mut stores).zip(&mut models) {
            assert!(store.visible() == first - 1 && model.check_all(&***store));
            for index in first..=last {
                store.write(index, entry(seed, index));
                model.apply(entry(seed, index));
            }
            assert!(model.check_all(&***store));
        }
        stores.iter_mut().for_each(|store| store.set_logged(LogEnd { term: 1, index: last }));
    }
    stores.iter_mut().for_each(|store| checkpoint(&mut ***store, 500));
    drop((store, fork, grandchild, node));
    let mut node = Node::open(root.path());
    for (group, model) in (3..).zip(&models) {
        assert!(model.check_all(&*node.disk.open(StoreId { group, ..FORK }).unwrap().store));
    }
}

#[test]
fn a_fork_claims_no_entry_of_its_parents_later_log() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let (mut store, _) = node.open_store().unwrap();
    store.set_logged(LogEnd { term: 1, index: 9 });
    store.write(5, vec![row(1, 1)]);
    let mut fork = store.fork(FORK).unwrap();
    fork.set_logged(LogEnd { term: 1, index: 5 });
    checkpoint(&mut *fork, 5);
    drop(fork);
    assert_eq!(node.disk.open(FORK).unwrap().logged, Some(LogEnd { term: 1, index: 5 }));
}

#[test]
fn a_parent_that_overwrites_all_its_values_leaves_those_of_its_fork_alone() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let (mut store, _) = node.open_store().unwrap();
    // Only a store with many other values keeps spare files.
    store.write(1, (0..6_000).map(|n| row(n, 1)).collect());
    let mut fork = store.fork(FORK).unwrap();
    checkpoint(&mut *fork, 1);
    for index in 2..8 {
        store.write(index, (0..3_000).map(|n| row(n, index)).collect());
        checkpoint(&mut *store, index);
        store.set_retention(&Retention::at(Timestamp(index + 1)));
    }
    node.disk.destroy((drop(store), STORE).1);
    assert!((0..6_000).all(|n| fork.get(Space::Rows, &row(n, 1).key, NEWEST) == Ok(Some(row(n, 1).value))));
}

#[test]
fn the_halves_drop_each_others_rows_once_and_the_disk_returns_to_its_size() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let (mut store, _) = node.open_store().unwrap();
    store.fill(Batch { puts: (0..3_000).map(|n| row(n, 1)).collect(), holes: Vec::new() });
    checkpoint(&mut *store, 1);
    let (all, before) = (keys(&*store), disk_bytes(root.path()));
    let mut fork = store.fork(FORK).unwrap();
    checkpoint(&mut *fork, 1);
    assert!(disk_bytes(root.path()) < before + before / 50);
    let own = |which| Vec::from_iter(all.iter().filter(|key| half(which).has_key(key)).cloned());
    fork.set_slots(&half(1));
    let sent = read_out(&mut *fork, None);
    assert_eq!(Vec::from_iter(sent.iter().flat_map(|batch| &batch.puts).map(|put| put.key.clone())), own(1));

    // The parent is stopped on the way, and goes on where it was.
    store.set_slots(&half(0));
    eventually("it has begun", || keys(&*store).len() < all.len());
    drop(store);
    let (mut store, _) = node.open_store().unwrap();
    store.set_slots(&half(0));
    eventually("each has its own rows", || keys(&*store) == own(0) && keys(&*fork) == own(1));
    eventually("the shared files have gone", || disk_bytes(root.path()) < before + before / 8);

    // Neither a start nor a move rewrites them again.
    drop((store, fork));
    let mut copy = node.disk.open(StoreId { generation: 2, ..FORK }).unwrap().store;
    sent.into_iter().for_each(|batch| copy.fill(batch));
    checkpoint(&mut *copy, 1);
    let mut fork = node.disk.open(FORK).unwrap().store;
    let inodes = || {
        let tables = files(root.path()).into_iter().filter(|(path, _)| path.extension() == Some("table".as_ref()));
        BTreeSet::from_iter(tables.map(|(path, _)| path).filter(|path| !path.parent().unwrap().ends_with("3-1")))
    };
    let before = inodes();
    for store in [&mut copy, &mut fork] {
        store.set_slots(&half(1));
        (2..20).for_each(|index| checkpoint(&mut **store, index));
    }
    assert_eq!(inodes(), before);
}

#[test]
fn a_store_that_was_copied_while_it_was_empty_drops_foreign_rows_too() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let (mut store, _) = node.open_store().unwrap();
    store.fill(Batch::default());
    checkpoint(&mut *store, 1);
    store.write(2, (0..20).map(|n| row(n, 2)).collect());
    checkpoint(&mut *store, 2);
    store.set_slots(&half(0));
    eventually("it has only its own rows", || keys(&*store).iter().all(|key| half(0).has_key(key)));
}

#[test]
fn a_store_that_was_copied_between_two_splits_drops_the_rows_of_slots_that_were_empty_then() {
    for restarts in [false, true] {
        let root = tempfile::tempdir().unwrap();
        let mut node = Node::open(root.path());
        let (mut store, _) = node.open_store().unwrap();
        store.fill(Batch::default());
        checkpoint(&mut *store, 1);
        store.set_slots(&half(0));
        store.write(2, (0..80).map(|n| row(n, 2)).filter(|row| half(0).has_key(&row.key)).collect());
        checkpoint(&mut *store, 2);
        if restarts {
            drop(store);
            store = node.open_store().unwrap().0;
        }
        let quarter: Slots = (0..SLOTS).step_by(4).collect();
        let (own, foreign): (Vec<_>, Vec<_>) = keys(&*store).into_iter().partition(|key| quarter.has_key(key));
        assert!(!own.is_empty() && !foreign.is_empty());
        store.set_slots(&quarter);
        eventually("it has only its own rows", || keys(&*store) == own);
    }
}

#[test]
fn a_fork_inherits_holes_and_its_parent_closes_none_while_it_may_have_to_fork_again() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let [mut store, mut peer] = [1, 2].map(|generation| node.disk.open(StoreId { generation, ..STORE }).unwrap().store);
    for store in [&mut store, &mut peer] {
        store.fill(Batch { puts: (0..100).map(|n| row(n, 1)).collect(), holes: Vec::new() });
        checkpoint(&mut **store, 1);
    }
    let mut paths = files(&root.path().join("data/stores/3-1")).into_iter().map(|(path, _)| path);
    std::fs::remove_file(paths.find(|path| path.extension() == Some("values".as_ref())).unwrap()).unwrap();
    scrub(&mut *store);
    let holes = store.holes();
    let mut fork = store.fork(FORK).unwrap();
    assert!(!holes.is_empty() && fork.holes() == holes);

    let mut mends = Vec::new();
    for store in [&mut store, &mut fork] {
        for hole in &holes {
            let mut mend = store.begin_mend(hole.clone());
            read_out(&mut *peer, Some(hole.clone())).into_iter().for_each(|batch| mend.add(batch));
            mend.commit();
            mends.push(mend);
        }
    }
    eventually("the fork is mended", || fork.holes().is_empty());
    assert_eq!((keys(&*fork).len(), store.holes()), (100, holes));
    store.set_slots(&half(0));
    eventually("the parent is mended", || store.holes().is_empty());
}

#[test]
fn a_fork_waits_for_an_erasure_that_came_before_it() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let (mut store, _) = node.open_store().unwrap();
    store.set_logged(LogEnd { term: 1, index: 1 });
    store.write(1, vec![row(1, 1), row(2, 1)]);
    store.erase(2, leasehold_machine::rows::Hole::of_key(Space::Rows, &row(1, 1).key), Vec::new());
    store.write(3, Vec::new());
    let fork = store.fork(FORK).unwrap();
    assert_eq!(fork.visible(), 1);
    store.set_logged(LogEnd { term: 1, index: 3 });
    eventually("it is visible", || fork.visible() == 3);
    assert_eq!(keys(&*fork), [row(2, 1).key]);
}

#[test]
fn either_may_be_destroyed_before_the_fork_has_its_files() {
    for id in [STORE, FORK] {
        let root = tempfile::tempdir().unwrap();
        let mut node = Node::open(root.path());
        let (mut store, _) = node.open_store().unwrap();
        store.set_logged(LogEnd { term: 1, index: 0 });
        store.write(1, vec![row(1, 1)]);
        let fork = store.fork(FORK).unwrap();
        let (mut left, gone) = if id == STORE { (fork, store) } else { (store, fork) };
        drop(gone);
        node.disk.destroy(id);
        left.set_logged(LogEnd { term: 1, index: 1 });
        if id == STORE {
            eventually("the fork has failed", || left.checkpointed().is_err());
        } else {
            checkpoint(&mut *left, 1);
        }
        let folders = || std::fs::read_dir(root.path().join("data/stores")).unwrap().count();
        eventually("nothing else is left", || folders() == usize::from(id == FORK));
        assert!(node.events.try_recv().is_err());
    }
}
