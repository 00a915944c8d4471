//! Scans jump over deleted rows, and over nothing else.

use crate::harness::*;
use leasehold_machine::disk::Store;
use leasehold_machine::holes::Batch;
use leasehold_machine::retention::Retention;
use leasehold_machine::rows::{NEWEST, Put, Rows, Space, expired};
use leasehold_proto::{Order, Timestamp};
use leasehold_store::Options;
use rand::prelude::*;
use std::collections::BTreeMap;

fn key(row: u64) -> String {
    // Tagged and plain keys take turns.
    format!("queue/{row:05}{}", if row.is_multiple_of(3) { "{t}" } else { "" })
}

fn put(row: u64, deleted: bool, at: u64) -> Put {
    Put { space: Space::Rows, key: key(row).into(), value: value(deleted, at, b"") }
}

/// The first `limit` keys from a row on that are live at `at`, and how many the scan was shown.
fn live(store: &dyn Store, from: u64, at: u64, limit: usize) -> (Vec<String>, usize) {
    live_in(Order::Ascending, store, from, at, limit)
}

fn live_in(order: Order, store: &dyn Store, from: u64, at: u64, limit: usize) -> (Vec<String>, usize) {
    let (mut keys, mut shown) = (Vec::new(), 0);
    let mut visit = |key: &[u8], value: &[u8]| {
        shown += 1;
        let newest = store.get(Space::Rows, key, NEWEST).unwrap();
        assert_eq!(newest.as_deref(), Some(value), "{order:?} at {}", key.escape_ascii());
        if store.get(Space::Rows, key, Timestamp(at)).unwrap().is_some_and(|value| !expired(&value, NEWEST)) {
            keys.push(String::from_utf8(key.into()).unwrap());
        }
        keys.len() < limit
    };
    let scan = if order == Order::Ascending { Rows::scan_at } else { Rows::scan_back };
    scan(store, key(from).as_bytes(), None, Timestamp(at), &mut visit).unwrap();
    (keys, shown)
}

#[test]
fn a_scan_jumps_over_a_burst_of_deletions_also_after_a_restart() {
    let root = tempfile::tempdir().unwrap();
    let mut rows: Vec<u64> = (0..6_000).collect();
    rows.shuffle(&mut SmallRng::seed_from_u64(1));
    for restarted in [false, true] {
        let mut node = Node::open(root.path());
        let (mut store, _) = node.open_store().unwrap();
        if !restarted {
            store.write(1, (0..6_001).map(|row| put(row, false, 1)).collect());
            store.write(2, rows.iter().map(|&row| put(row, true, 2)).collect());
            checkpoint(&mut *store, 2);
        }
        eventually("the scan is short", || {
            store.set_retention(&Retention::default());
            let (keys, shown) = live(&*store, 0, 2, 1);
            assert_eq!(keys, [key(6_000)]);
            shown < 100
        });
        assert_eq!(live(&*store, 0, 1, usize::MAX).0.len(), 6_001, "an older snapshot has them all");
    }
}

#[test]
fn a_reverse_scan_that_ends_among_deleted_rows_shows_none_of_their_old_values() {
    let root = tempfile::tempdir().unwrap();
    let one_table = Options { memtable_bytes: 8 << 20, table_bytes: 8 << 20, ..options(root.path()) };
    let mut node = Node::try_open_with(root.path(), "data", one_table).unwrap();
    let (mut store, _) = node.open_store().unwrap();
    let new = |put: Put| Put { value: [&[0], &put.value[1..]].concat().into(), ..put };
    store.write(1, (0..30_000).map(|row| new(put(row, false, 1))).collect());
    checkpoint(&mut *store, 1);
    // The tables of the deletions lie wholly in the gap, and the older ones reach past it.
    store.write(2, (0..6_000).map(|row| put(row, true, 2)).collect());
    checkpoint(&mut *store, 2);
    eventually("scans jump over the deletions", || {
        store.set_retention(&Retention::default());
        live(&*store, 0, 2, 1).1 < 100
    });
    assert!(live_in(Order::Descending, &*store, 0, 2, usize::MAX).0.into_iter().eq((6_000..30_000).rev().map(key)));
}

#[test]
fn scans_match_a_model_while_ranges_are_deleted_and_filled_again() {
    let root = tempfile::tempdir().unwrap();
    let (mut node, mut rng) = (Node::open(root.path()), SmallRng::seed_from_u64(2));
    let (mut store, _) = node.open_store().unwrap();
    let (mut states, mut jumped, mut jumped_back) = (vec![BTreeMap::new()], 0, 0);
    // Steps are 4 s apart, so that gaps settle and join.
    let time = |step: usize| Timestamp::from_tick(step as u64 * 4_000_000).0;
    for step in 1..=120 {
        let (mut state, first) = (states[step - 1].clone(), rng.random_range(0..1_500));
        let (deleted, count) = *[(true, 500), (true, 100), (false, 30), (false, 1)].choose(&mut rng).unwrap();
        state.extend((first..first + count).map(|row| (row, deleted)));
        store.write(step as u64, (first..first + count).map(|row| put(row, deleted, time(step))).collect());
        states.push(state);
        checkpoint(&mut *store, step as u64);
        for _ in 0..4 {
            let (from, then) = (rng.random_range(0..1_500), step - rng.random_range(0..step.min(6)));
            let (keys, shown) = live(&*store, from, time(then), usize::MAX);
            let wanted = states[then].range(from..).filter(|(_, deleted)| !**deleted).map(|(&row, _)| key(row));
            assert_eq!(keys, Vec::from_iter(wanted), "step {step}, as of {then}");
            jumped += u32::from(shown < states[step].range(from..).count());
            let (backward, shown) = live_in(Order::Descending, &*store, from, time(then), usize::MAX);
            assert!(backward.iter().rev().eq(&keys), "step {step}, as of {then}");
            jumped_back += u32::from(shown < states[step].range(from..).count());
            store.set_retention(&Retention::default());
        }
    }
    assert!(jumped > 50 && jumped_back > 50, "only {jumped} and {jumped_back} scans jumped");
}

#[test]
fn deleted_large_rows_free_their_space_though_they_take_turns_with_small_ones() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let (mut store, _) = node.open_store().unwrap();
    let put = |key: String, value| Put { space: Space::Rows, key: key.into(), value };
    let order = |order: u64, deleted, at, pdf: &[u8]| {
        [("pdf", pdf), ("state", b"")].map(|(row, bytes)| put(format!("{order:03}/{row}"), value(deleted, at, bytes)))
    };
    let new = |put: Put| Put { value: [&[0], &put.value[1..]].concat().into(), ..put };
    store.write(1, (0..5_000).map(|seat| new(put(format!("seat/{seat}"), value(false, 1, b"")))).collect());
    store.write(2, (0..100).flat_map(|number| order(number, false, 2, &[7; 10_000])).map(new).collect());
    checkpoint(&mut *store, 2);
    store.write(3, (0..100).flat_map(|number| order(number, true, 3, b"")).collect());
    checkpoint(&mut *store, 3);
    store.set_retention(&Retention::at(Timestamp(4)));
    eventually("their space is free", || bytes_in(&root.path().join("data/stores")) < 500_000);
}

#[test]
fn long_keys_do_not_fill_a_tables_index() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let (mut store, _) = node.open_store().unwrap();
    let rng = &mut SmallRng::seed_from_u64(1);
    let keys = Vec::from_iter([vec![0].into()].into_iter().chain((0..4).map(|_| noise(rng, 4_000))));
    // One table, which begins with a short key.
    let put = |key: &bytes::Bytes| Put { space: Space::Verdicts, key: key.clone(), value: value(true, 1, b"") };
    let mut sorted = Vec::from_iter(keys.iter().map(put));
    sorted.sort_by(|one, other| one.key.cmp(&other.key));
    store.fill(Batch { puts: sorted, holes: Vec::new() });
    checkpoint(&mut *store, 1);
    assert!(keys.iter().all(|key| store.get(Space::Verdicts, key, NEWEST).unwrap().is_some()));
    let tables = files(&root.path().join("data/stores"));
    let tables = tables.iter().filter(|(path, _)| path.extension() == Some("table".as_ref()));
    let bytes = Vec::from_iter(tables.flat_map(|(path, _)| std::fs::read(path).unwrap()));
    let copies = |key: &bytes::Bytes| memchr::memmem::find_iter(&bytes, &key[100..200]).count();
    assert_eq!(keys[1..].iter().filter(|key| copies(key) > 1).count(), 1, "only the last key is in the index");
}
