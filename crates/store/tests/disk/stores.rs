use crate::harness::*;
use crate::model::*;
use leasehold_machine::disk::{Disk, Store, StoreId};
use leasehold_machine::position::LogEnd;
use leasehold_machine::retention::Retention;
use leasehold_machine::rows::{NEWEST, Put, Space};
use leasehold_proto::Timestamp;
use leasehold_store::{DataFolder, Options};
use rand::prelude::*;

#[test]
fn writes_beyond_one_memtable_count_as_overflow_until_they_are_flushed() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let (mut store, _) = node.open_store().unwrap();
    let row = |row: u64| Put { space: Space::Rows, key: row.to_string().into(), value: value(false, 1, &[0; 1_000]) };
    // No flush begins before the log has its writes.
    store.set_logged(LogEnd { term: 1, index: 0 });
    store.write(1, vec![row(0)]);
    assert_eq!(store.overflow(), 0);
    store.write(2, (1..200).map(row).collect());
    assert!((180_000..220_000).contains(&store.overflow()), "{}", store.overflow());
    store.set_logged(LogEnd { term: 1, index: 2 });
    eventually("they are flushed", || store.overflow() == 0);
}

#[test]
fn no_write_reaches_the_disk_before_its_entry_is_logged() {
    let end = |index| LogEnd { term: 2, index };
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let (mut store, _) = node.open_store().unwrap();
    store.set_logged(end(100));
    (1..=100).for_each(|index| store.write(index, entry(3, index)));
    checkpoint(&mut *store, 100);
    // They fill many memtables.
    (101..=400).for_each(|index| store.write(index, entry(3, index)));
    assert!(StoreModel::after(3, 400).check_all(&*store));
    // Stores take turns, so this one's flushes leave time for the other's.
    let mut other = node.disk.open(StoreId { group: 4, ..STORE }).unwrap().store;
    (1..=20).for_each(|index| checkpoint(&mut *other, index));
    drop(store);

    let (mut store, _) = node.open_store().unwrap();
    assert!(StoreModel::after(3, 100).check_all(&*store));
    store.set_logged(end(100));
    (101..=400).for_each(|index| store.write(index, entry(3, index)));
    store.checkpoint(400, 400u64.to_le_bytes().into());
    store.set_logged(end(400));
    eventually("the checkpoint is durable", || store.checkpointed() == Ok(400));
    drop(store);
    assert_eq!(node.disk.open(STORE).unwrap().logged, Some(end(400)));
}

fn write_patiently(store: &mut dyn Store, index: u64, puts: Vec<Put>) {
    store.write(index, puts);
    eventually("the backlog clears", || store.backlog() == 0);
}

#[test]
fn reads_match_a_model_through_merges_expiry_and_restarts() {
    for seed in 0..3 {
        let root = tempfile::tempdir().unwrap();
        let (mut rng, mut model, mut last) = (SmallRng::seed_from_u64(seed), StoreModel::default(), 0);
        let mut checkpointed = 0;
        for _ in 0..6 {
            let mut node = Node::open(root.path());
            let (mut store, found) = node.open_store().unwrap();
            assert_eq!(found, checkpointed);
            (checkpointed + 1..=last).for_each(|index| store.write(index, entry(seed, index)));
            for _ in 0..rng.random_range(100..400) {
                last += 1;
                model.apply(entry(seed, last));
                write_patiently(&mut *store, last, entry(seed, last));
                assert_eq!(store.visible(), last);
                let mut snapshots = model.retention.snapshots;
                snapshots.retain(|_| !rng.random_ratio(1, 400));
                snapshots.extend(rng.random_ratio(1, 200).then_some(model.retention.safe_point));
                let kept = Retention::at(Timestamp(last.saturating_sub(150)));
                // With an odd seed they are named ones.
                let oldest = snapshots.first().filter(|_| seed % 2 == 0).map_or(kept.oldest, |&at| at);
                model.retention = Retention { oldest, snapshots, ..kept };
                store.set_retention(&model.retention);
                if rng.random_ratio(1, 100) {
                    checkpoint(&mut *store, last);
                    checkpointed = last;
                }
                if rng.random_ratio(1, 10) {
                    let (start, end) = (draw_key(&mut rng, last / 2), draw_key(&mut rng, last));
                    assert!(model.check_range(&*store, *Space::ALL.choose(&mut rng).unwrap(), &start, Some(&end)));
                    assert_eq!(store.get(Space::Rows, &[&start[..], b"?"].concat(), NEWEST).unwrap(), None);
                }
            }
            assert!(model.check_all(&*store));
        }
    }
}

#[test]
fn a_scan_can_stop_early_and_read_from_inside() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let mut store = node.disk.open(STORE).unwrap().store;
    store.write(1, (1..10).flat_map(|index| entry(0, index)).collect());
    let mut visited = 0;
    let mut visit = |key: &[u8], value: &[u8]| {
        assert_eq!(store.get(Space::Rows, key, NEWEST).unwrap().unwrap(), value);
        scan(&*store, Space::Verdicts, key, None).unwrap();
        visited += 1;
        visited < 5
    };
    store.scan(Space::Rows, b"", None, &mut visit).unwrap();
    assert_eq!(visited, 5);
}

#[test]
fn disk_use_levels_off_under_steady_updates_and_empties_as_history_expires() {
    let root = tempfile::tempdir().unwrap();
    let (mut node, mut rng) = (Node::open(root.path()), SmallRng::seed_from_u64(1));
    let mut store = node.disk.open(STORE).unwrap().store;
    let (rows, window, row_bytes) = (100, 300, 230);
    let stores = root.path().join("data/stores");
    for index in 1..=6_000u64 {
        let (key, body) = (format!("account/{}", rng.random_range(0..rows)), noise(&mut rng, 200));
        let new = Put { space: Space::Rows, key: key.into(), value: value(false, index, &body) };
        write_patiently(&mut *store, index, vec![new]);
        store.set_retention(&Retention::at(Timestamp(index.saturating_sub(window))));
        if index % 1_000 == 0 {
            eventually("the garbage has gone", || bytes_in(&stores) < 3 * (rows + window) * row_bytes);
        }
    }
    checkpoint(&mut *store, 6_000);
    store.set_retention(&Retention::at(Timestamp(7_000)));
    eventually("the history has gone", || bytes_in(&stores) < 2 * rows * row_bytes);
    assert_eq!(scan(&*store, Space::Rows, b"", None).unwrap().len() as u64, rows);
}

#[test]
fn a_destroyed_store_leaves_nothing_and_spares_its_successor() {
    let root = tempfile::tempdir().unwrap();
    let successor = StoreId { generation: 2, ..STORE };
    let mut node = Node::open(root.path());
    let (mut old, mut new) = (node.disk.open(STORE).unwrap().store, node.disk.open(successor).unwrap().store);
    checkpoint(&mut *old, 1);
    checkpoint(&mut *new, 1);
    (2..100).for_each(|index| old.write(index, entry(0, index)));
    drop(old);
    node.disk.destroy(STORE);
    eventually("the folder has gone", || std::fs::read_dir(root.path().join("data/stores")).unwrap().count() == 1);
    assert!(node.events.try_recv().is_err());
    drop((new, node));
    assert_eq!(Node::open(root.path()).recovered.stores, [successor]);
}

#[test]
fn a_row_with_more_versions_than_fit_in_a_table_stays_deleted() {
    for (versions, bytes) in [(150, 300), (1_000, 300), (9, 30_000), (20, 30_000)] {
        let root = tempfile::tempdir().unwrap();
        let mut node = Node::open(root.path());
        let mut store = node.disk.open(STORE).unwrap().store;
        let put = |gone, at| Put { space: Space::Rows, key: "hot".into(), value: value(gone, at, &vec![0; bytes]) };
        (1..=versions).for_each(|at| write_patiently(&mut *store, at, vec![put(at == versions, at)]));
        checkpoint(&mut *store, versions);
        for at in [1, versions / 2, versions] {
            assert_eq!(store.get(Space::Rows, b"hot", Timestamp(at)).unwrap(), Some(put(at == versions, at).value));
        }
        store.set_retention(&Retention::at(Timestamp(versions + 1)));
        eventually("every version has gone", || {
            let newest = store.get(Space::Rows, b"hot", NEWEST).unwrap();
            assert!(newest.is_none_or(|newest| newest == put(true, versions).value));
            bytes_in(&root.path().join("data/stores")) < 1_000
        });
    }
}

#[test]
fn every_version_is_found_in_a_table_whose_index_and_filter_have_many_partitions() {
    let root = tempfile::tempdir().unwrap();
    let options = Options { markers: root.path().into(), ..Options::default() };
    let mut disk = DataFolder::open(&root.path().join("data"), options, drop).unwrap();
    let mut store = disk.open(STORE).unwrap().store;
    let put = |at: u64| {
        let key = if at.is_multiple_of(2) { "5000/hot".into() } else { (at % 20_000).to_string() };
        Put { space: Space::Rows, key: key.into(), value: value(false, at, &[0; 100]) }
    };
    store.write(1, (1..60_000).map(put).collect());
    checkpoint(&mut *store, 1);
    for at in 1..60_000 {
        let Put { space, key, value } = put(at);
        assert_eq!(store.get(space, &key, Timestamp(at)).unwrap(), Some(value));
    }
    assert_eq!(store.get(Space::Rows, b"5000/hot", Timestamp(1)).unwrap(), None);
}

#[test]
fn a_table_is_not_reused_if_its_first_row_has_been_deleted() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let mut store = node.disk.open(STORE).unwrap().store;
    let new = |row| Put { space: Space::Rows, key: format!("row/{row:02}").into(), value: vec![0; 1_000].into() };
    store.write(1, (0..15).map(new).collect());
    checkpoint(&mut *store, 1);
    let gone = |key: String| Put { space: Space::Rows, key: key.into(), value: value(true, 2, b"") };
    store.write(2, (0..50).map(|row| format!("other/{row}")).chain(["row/00".into()]).map(gone).collect());
    checkpoint(&mut *store, 2);
    store.set_retention(&Retention::at(Timestamp(3)));
    eventually("the deletions have gone", || store.get(Space::Rows, b"other/0", NEWEST).unwrap().is_none());
    assert_eq!(store.get(Space::Rows, b"row/00", NEWEST).unwrap(), None);
    assert_eq!(scan(&*store, Space::Rows, b"", None).unwrap().len(), 14);
}

#[test]
fn an_old_snapshot_keeps_only_what_it_sees() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let mut store = node.disk.open(STORE).unwrap().store;
    let put = |at: u64| Put {
        space: Space::Rows,
        key: format!("row/{}", at % 10).into(),
        value: value(false, at, &[0; 1_000]),
    };
    let (snapshot, stores) = (Timestamp(25), root.path().join("data/stores"));
    for at in 1..=3_000 {
        write_patiently(&mut *store, at, vec![put(at)]);
        let kept = Retention::at(Timestamp(at.saturating_sub(30)));
        store.set_retention(&Retention { snapshots: vec![snapshot], oldest: snapshot.min(kept.oldest), ..kept });
    }
    eventually("the versions in between have gone", || bytes_in(&stores) < 200_000);
    for Put { space, key, value } in (16..=25).map(put) {
        assert_eq!(store.get(space, &key, snapshot).unwrap(), Some(value));
    }
}

#[test]
fn a_few_large_rows_give_their_space_back_with_no_further_write() {
    for deleted in [true, false] {
        let root = tempfile::tempdir().unwrap();
        let mut node = Node::open(root.path());
        let mut store = node.disk.open(STORE).unwrap().store;
        let put = |key: String, value| Put { space: Space::Rows, key: key.into(), value };
        store.write(1, (0..5).map(|row| put(format!("large/{row}"), vec![0; 200_000].into())).collect());
        store.write(2, (0..1_000).map(|row| put(format!("small/{row}"), vec![0; 20].into())).collect());
        checkpoint(&mut *store, 2);
        store.write(3, (0..5).map(|row| put(format!("large/{row}"), value(deleted, 3, b""))).collect());
        store.set_retention(&Retention::at(Timestamp(4)));
        eventually("their space is free", || bytes_in(&root.path().join("data/stores")) < 100_000);
    }
}

#[test]
fn a_store_asks_for_a_checkpoint_with_a_full_memtable_unless_that_would_be_large() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let mut store = node.disk.open(STORE).unwrap().store;
    let mut index = 0;
    let mut asks = |store: &mut dyn Store| {
        (0..1_000).any(|_| {
            index += 1;
            let put = Put { space: Space::Rows, key: index.to_string().into(), value: vec![0; 20].into() };
            write_patiently(store, index, vec![put]);
            store.wants_checkpoint()
        })
    };
    assert!(!store.wants_checkpoint() && asks(&mut *store));
    store.checkpoint(1, vec![0; 1 << 20].into());
    eventually("the checkpoint is durable", || store.checkpointed().unwrap() == 1);
    assert!(!asks(&mut *store));
}

#[test]
fn filters_and_indexes_keep_to_their_share_of_the_memory_as_the_rows_grow() {
    let root = tempfile::tempdir().unwrap();
    let options = Options { table_bytes: 2 << 20, ..options(root.path()) };
    let memory_bytes = options.memory_bytes as u64;
    let mut node = Node::try_open_with(root.path(), "data", options).unwrap();
    let (mut store, _) = node.open_store().unwrap();
    let put = |row: u64| Put {
        space: Space::Rows,
        key: (row * 7_919 % 60_000).to_string().into(),
        value: vec![0; 20].into(),
    };
    store.write(1, (0..60_000).map(put).collect());
    checkpoint(&mut *store, 1);
    let meter = node.disk.meter(drop);
    eventually("the runs are merged", || meter.read().backlog_bytes == 0);
    // A compaction that has just ended may still hold its inputs.
    eventually("they fit", || (1..memory_bytes / 4).contains(&meter.read().cache_bytes));
    assert!((0..60_000).map(put).all(|put| store.get(put.space, &put.key, NEWEST).unwrap() == Some(put.value)));
}
