//! A mend or a fork that stops at any sync or write loses nothing, and neither does a disk that fails any read.

use crate::harness::*;
use crate::model::*;
use crate::system::{Call, System};
use leasehold_machine::disk::{Disk, Store, StoreId};
use leasehold_machine::rows::{Hole, Put, Space, StoreError};
use leasehold_proto::{SLOTS, Slots};
use std::os::unix::fs::FileExt;
use std::path::Path;

const SEED: u64 = 6;
const ENTRIES: u64 = 25;
const OTHER: StoreId = StoreId { group: 4, generation: 1 };

fn used_store(node: &mut Node, id: StoreId) -> Box<dyn Store> {
    let mut store = node.disk.open(id).unwrap().store;
    (1..=ENTRIES).for_each(|index| store.write(index, entry(SEED, index)));
    checkpoint(&mut *store, ENTRIES);
    store
}

/// Runs `work` once for each sync and write that it makes, and fails that call. `check` gets what a kill would leave, and
/// what a power cut would. Returns how many calls there were.
fn stop_at_each_call<T>(
    prepare: impl Fn(&mut Node, &Path) -> T,
    work: impl Fn(&mut T) -> bool,
    check: impl Fn(&mut Node, bool),
) -> u32 {
    let (system, mut calls) = (System::take(), 0);
    for (call, error) in [(Call::Sync, libc::EIO), (Call::Write, libc::ENOSPC)] {
        for after in 0.. {
            let root = tempfile::tempdir().unwrap();
            system.watch_syncs();
            let mut node = Node::open(root.path());
            let mut state = prepare(&mut node, root.path());
            system.fail_once(call, after, error);
            let mut is_done = false;
            eventually("it has ended", || (is_done = work(&mut state), is_done || System::has_failed()).1);
            drop((state, node));
            let (failed, durable, cut) = (System::has_failed(), system.durable_state(), tempfile::tempdir().unwrap());
            system.reset();
            durable.restore(root.path(), cut.path());
            [&cut, &root].into_iter().for_each(|root| check(&mut Node::open(root.path()), is_done));
            if !failed {
                break;
            }
            calls += 1;
        }
    }
    calls
}

#[test]
fn a_mend_that_stops_anywhere_leaves_the_hole_or_the_rows() {
    let model = StoreModel::after(SEED, ENTRIES);
    let prepare = |node: &mut Node, root: &Path| {
        // A store that has the block in its cache would write the table anew, and make no hole.
        drop(used_store(node, STORE));
        let (table, _) = files(&root.join("data/stores"))
            .into_iter()
            .find(|(it, _)| it.extension() == Some("table".as_ref()))
            .unwrap();
        let file = std::fs::File::options().write(true).open(table).unwrap();
        file.write_all_at(b"harm", 50).and_then(|()| file.sync_data()).unwrap();
        let (mut store, peer) = (node.open_store().unwrap().0, used_store(node, OTHER));
        store.scrub_now();
        (store, peer, None)
    };
    let work = |(store, peer, mend): &mut (Box<dyn Store>, Box<dyn Store>, Option<_>)| {
        let scrub = store.scrub();
        let Some(hole) = store.holes().pop() else {
            assert!(mend.is_some() || scrub.is_hurried, "there is no hole: {scrub:?}");
            return mend.is_some();
        };
        let (mend, batches) = mend.get_or_insert_with(|| {
            (store.begin_mend(hole.clone()), Some(peer.read_out(Some([hole].into_iter().collect()), 999)))
        });
        match batches.as_mut().map(|batches| batches.next_batch()) {
            Some(std::task::Poll::Ready(Ok(Some(batch)))) => mend.add(batch),
            Some(std::task::Poll::Ready(Ok(None))) => (mend.commit(), *batches = None).0,
            _ => {}
        }
        false
    };
    let check = |node: &mut Node, is_done: bool| {
        let (mut store, _) = node.open_store().unwrap();
        model.check_keys(&*store);
        scrub(&mut *store);
        assert!(!is_done || store.holes().is_empty());
        mend_from(&mut *store, &mut *node.disk.open(OTHER).unwrap().store);
        assert!(model.check_all(&*store));
    };
    assert!(stop_at_each_call(prepare, work, check) > 15);
}

#[test]
fn a_fork_that_stops_anywhere_is_whole_or_has_no_checkpoint() {
    let (model, slots) = (StoreModel::after(SEED, ENTRIES + 1), Slots::from_iter(0..SLOTS));
    let prepare = |node: &mut Node, _: &Path| (used_store(node, STORE), None);
    let work = |(store, fork): &mut (Box<dyn Store>, Option<Box<dyn Store>>)| {
        let fork = fork.get_or_insert_with(|| {
            store.write(ENTRIES + 1, entry(SEED, ENTRIES + 1));
            let mut fork = store.fork(OTHER).unwrap();
            fork.checkpoint(ENTRIES + 1, [1].into());
            // It begins to rewrite its tables, and keeps every row.
            fork.set_slots(&slots);
            fork.checkpoint(ENTRIES + 2, [2].into());
            fork
        });
        fork.checkpointed() == Ok(ENTRIES + 2)
    };
    let check = |node: &mut Node, is_done: bool| {
        let fork = node.disk.open(OTHER).unwrap();
        assert!(if fork.checkpoint.is_some() { model.check_all(&*fork.store) } else { !is_done });
        let (mut store, _) = node.open_store().unwrap();
        store.write(ENTRIES + 1, entry(SEED, ENTRIES + 1));
        assert!(model.check_all(&*store));
    };
    assert!(stop_at_each_call(prepare, work, check) > 15);
}

#[test]
fn a_pass_checks_the_values_of_a_table_that_is_compacted_before_its_turn() {
    let system = System::take();
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let (mut store, _) = node.open_store().unwrap();
    let row = |key: &str, index, bytes| Put {
        space: Space::Rows,
        key: key.to_owned().into(),
        value: value(false, index, &vec![7; bytes]),
    };
    let of_kind = |kind: &str| {
        Vec::from_iter(
            files(root.path()).into_iter().map(|(it, _)| it).filter(|it| it.extension() == Some(kind.as_ref())),
        )
    };
    for (index, key, bytes) in [(1, "{first}", 9), (2, "second", 200)] {
        store.write(index, vec![row(key, index, bytes)]);
        checkpoint(&mut *store, index);
    }
    std::fs::File::options().write(true).open(&of_kind("values")[0]).unwrap().write_all_at(b"harm", 5).unwrap();
    let (tables, stall) = (of_kind("table"), system.stall_reads_on("scrub"));
    store.scrub_now();
    eventually("the pass is at the first table", System::has_stalled);
    let mut index = 2;
    eventually("the second has been compacted", || {
        index += 1;
        store.write(index, vec![row("third", index, 9)]);
        checkpoint(&mut *store, index);
        !tables[1].exists()
    });
    drop(stall);
    eventually("the pass has ended", || !store.scrub().is_hurried);
    assert_eq!(store.holes(), [Hole::of_key(Space::Rows, b"second")]);
}

#[test]
fn a_table_or_value_that_fails_one_read_costs_neither_the_node_nor_a_row() {
    let (system, model) = (System::take(), StoreModel::after(SEED, ENTRIES));
    let reader = &*String::from(std::thread::current().name().unwrap()).leak();
    for thread in [reader, "scrub"] {
        let mut refusals = 0;
        for after in (0..).step_by(3) {
            let root = tempfile::tempdir().unwrap();
            let mut node = Node::open(root.path());
            let mut store = used_store(&mut node, STORE);
            system.fail_once_on(thread, Call::Read, after, libc::EIO);
            let read = Space::ALL.into_iter().try_for_each(|space| scan(&*store, space, b"", None).map(drop));
            assert!(matches!(read, Ok(()) | Err(StoreError::Hole { .. })), "{read:?}");
            scrub(&mut *store);
            let failed = System::has_failed();
            system.reset();
            refusals += u32::from(store.scrub().found > 0);
            assert!(store.holes().is_empty() && model.check_all(&*store) && node.events.try_recv().is_err());
            if !failed {
                break;
            }
        }
        assert!(refusals > 1, "{thread} met only {refusals}");
    }
}
