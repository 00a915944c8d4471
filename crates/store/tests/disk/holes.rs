//! Damage costs only the rows that it hides, and peers or the store itself mend it.

use crate::harness::*;
use crate::model::*;
use bytes::Bytes;
use leasehold_machine::disk::{Disk, Store, StoreId};
use leasehold_machine::holes::{Batch, Mend};
use leasehold_machine::retention::Retention;
use leasehold_machine::rows::{Hole, NEWEST, Part, Put, Space, StoreError};
use leasehold_proto::Timestamp;
use rand::prelude::*;
use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use tempfile::TempDir;

/// A store on a node of its own.
struct Replica {
    store: Box<dyn Store>,
    node: Node,
    root: TempDir,
}

impl Replica {
    fn new() -> Replica {
        Replica::open(tempfile::tempdir().unwrap()).0
    }

    /// With the index of its checkpoint.
    fn open(root: TempDir) -> (Replica, u64) {
        let mut node = Node::open(root.path());
        let (store, index) = node.open_store().unwrap();
        (Replica { store, node, root }, index)
    }

    /// Stops it wherever its threads are, does something to its folder, and starts it again.
    fn restart(self, meanwhile: impl FnOnce(&Path)) -> (Replica, u64) {
        let Replica { store, node, root } = self;
        assert!(node.events.try_recv().is_err(), "damage must not stop the node");
        drop((store, node));
        meanwhile(root.path());
        Replica::open(root)
    }

    /// In one run, with a value file if the values are large.
    fn with_rows(rows: u64, value_bytes: usize, harm: impl FnOnce(&Path)) -> Replica {
        let mut replica = Replica::new();
        replica.store.fill(Batch { puts: (0..rows).map(|n| row(n, 1, value_bytes)).collect(), holes: Vec::new() });
        checkpoint(&mut *replica.store, 1);
        replica.restart(harm).0
    }

    /// The rows that fail. Any other must be as [`Replica::with_rows`] wrote it.
    fn failing(&self, rows: u64, value_bytes: usize) -> Vec<u64> {
        let fails = |&n: &u64| match self.store.get(Space::Rows, &key(n), NEWEST) {
            Ok(found) => (assert_eq!(found, Some(row(n, 1, value_bytes).value)), false).1,
            Err(error) => (assert!(matches!(error, StoreError::Hole { key: at, .. } if at == key(n))), true).1,
        };
        (0..rows).filter(fails).collect()
    }
}

fn key(n: u64) -> Bytes {
    format!("row/{n:05}").into()
}

fn row(n: u64, at: u64, value_bytes: usize) -> Put {
    Put { space: Space::Rows, key: key(n), value: value(false, at, &vec![n as u8; value_bytes]) }
}

/// Oldest first.
fn paths(root: &Path, kind: &str) -> Vec<PathBuf> {
    let mut paths = Vec::from_iter(files(&root.join("data/stores")).into_iter().map(|(path, _)| path));
    paths.retain(|path| path.extension() == Some(kind.as_ref()));
    paths.sort_by_key(|path| path.file_stem().unwrap().to_str().unwrap().parse::<u64>().unwrap());
    paths
}

/// In place, so that an open descriptor sees it. The file may have gone.
fn flip(path: &Path, at: u64) {
    let mut byte = [0];
    if let Ok(file) = fs::File::options().read(true).write(true).open(path)
        && file.read_exact_at(&mut byte, at).is_ok()
    {
        file.write_all_at(&[byte[0] ^ 4], at).unwrap();
    }
}

fn flip_in(kind: &'static str, at: u64) -> impl FnOnce(&Path) {
    move |root| flip(&paths(root, kind)[0], at)
}

#[test]
fn a_bad_block_costs_only_its_own_rows_and_a_peer_gives_them_back() {
    let (replica, mut peer) =
        (Replica::with_rows(1_000, 50, flip_in("table", 6_000)), Replica::with_rows(1_000, 50, |_| ()));
    let failing = replica.failing(1_000, 50);
    assert!((10..100).contains(&failing.len()), "{failing:?}");
    eventually("it has been examined", || !replica.store.is_examining());
    let (first, last) = (failing[0], failing[failing.len() - 1]);
    let hole = Hole { part: Part::Plain, start: Hole::of_key(Space::Rows, &key(first - 1)).end, end: key(last + 1) };
    assert_eq!(replica.store.holes(), std::slice::from_ref(&hole));

    let (mut replica, _) = replica.restart(|_| ());
    assert_eq!((replica.store.holes(), replica.failing(1_000, 50)), (vec![hole.clone()], failing));
    // The filter shows that these were never there.
    let absent = (first..last).map(|n| replica.store.get(Space::Rows, &[&key(n)[..], b"x"].concat(), NEWEST));
    assert!(absent.filter(|read| *read == Ok(None)).count() as u64 > (last - first) * 3 / 4);
    let mut visited = 0;
    let error = replica.store.scan(Space::Rows, b"", None, &mut |_, _| (visited += 1, true).1).unwrap_err();
    assert!(visited == first && matches!(error, StoreError::Hole { key, .. } if key == hole.start));
    assert_eq!(scan(&*replica.store, Space::Rows, &hole.end, None).unwrap().len() as u64, 999 - last);
    let (above, error) = scan_back(&*replica.store, b"", None);
    assert_eq!(above.len() as u64, 999 - last);
    assert!(matches!(error, Err(StoreError::Hole { part, key, .. }) if hole.contains(part, &key)));
    let (below, scanned) = scan_back(&*replica.store, b"", Some(&hole.start));
    assert_eq!((below.len() as u64, scanned), (first, Ok(())));

    mend_from(&mut *replica.store, &mut *peer.store);
    assert!(replica.store.holes().is_empty() && replica.failing(1_000, 50).is_empty());
    let (replica, _) = replica.restart(|_| ());
    assert_eq!(scan(&*replica.store, Space::Rows, b"", None).unwrap().len(), 1_000);
}

#[test]
fn no_deleted_or_replaced_row_shows_through_a_hole_or_a_mend() {
    let [mut replica, mut peer] = [(); 2].map(|()| Replica::with_rows(300, 20, |_| ()));
    let older = paths(replica.root.path(), "table").len();
    let deletion = |n| Put { value: value(true, 2, &[]), ..row(n, 2, 0) };
    for store in [&mut replica.store, &mut peer.store] {
        store.write(2, (0..100).map(|n| if n % 2 == 0 { deletion(n) } else { row(n, 2, 20) }).collect());
        checkpoint(&mut **store, 2);
    }
    let (mut replica, _) =
        replica.restart(|root| paths(root, "table")[older..].iter().for_each(|it| fs::remove_file(it).unwrap()));
    assert_eq!(replica.failing(300, 20), Vec::from_iter(0..100));

    // Compactions go on, and the peer forgets the deletions.
    for index in 3..=60 {
        for store in [&mut replica.store, &mut peer.store] {
            let churn = |n| Put { value: value(index % 2 == 0, index, &[]), ..row(n, 0, 0) };
            store.write(
                index,
                (1_000..1_500)
                    .map(churn)
                    .chain((index == 3).then(|| Put { value: value(true, 3, &[]), ..row(1, 0, 0) }))
                    .collect(),
            );
            checkpoint(&mut **store, index);
            store.set_retention(&Retention::at(Timestamp(index + 1)));
        }
    }
    let has = |store: &dyn Store, n| store.get(Space::Rows, &key(n), NEWEST).map(|found| found.is_some());
    eventually("both have collected", || has(&*peer.store, 0) == Ok(false) && has(&*replica.store, 1_000) == Ok(false));
    assert_eq!(has(&*replica.store, 1), Ok(true), "a deletion in a hole must stay");
    assert!((2..100).all(|n| has(&*replica.store, n).is_err()));

    mend_from(&mut *replica.store, &mut *peer.store);
    for n in 2..100 {
        assert_eq!(replica.store.get(Space::Rows, &key(n), NEWEST), Ok((n % 2 == 1).then(|| row(n, 2, 20).value)));
    }
}

#[test]
fn damage_to_an_index_a_filter_or_a_footer_needs_no_peer() {
    let original = Replica::with_rows(200, 50, |_| ());
    let bytes = fs::metadata(&paths(original.root.path(), "table")[0]).unwrap().len();
    let mut mended = 0;
    for at in (bytes - 1_600..bytes).step_by(41) {
        let mut replica = Replica::with_rows(200, 50, flip_in("table", at));
        scrub(&mut *replica.store);
        let is_sound = replica.store.holes().is_empty() && replica.failing(200, 50).is_empty();
        assert!(is_sound || mended == 0, "byte {at} of {bytes} comes after the rows");
        assert_eq!(replica.store.scrub().found, 1, "byte {at} of {bytes}");
        mended += u32::from(is_sound);
    }
    assert!(mended > 25, "only {mended}");
}

#[test]
fn a_table_in_the_place_of_another_is_not_taken_for_it() {
    let mut replica = Replica::with_rows(100, 20, |_| ());
    replica.store.write(2, (0..100).map(|n| row(n, 2, 20)).collect());
    checkpoint(&mut *replica.store, 2);
    let (mut replica, _) = replica.restart(|root| {
        let tables = paths(root, "table");
        tables[1..].iter().for_each(|newer| _ = fs::copy(&tables[0], newer).unwrap());
    });
    scrub(&mut *replica.store);
    assert_eq!(replica.failing(100, 20).len(), 100);
}

#[test]
fn a_hole_closes_by_itself_once_its_bytes_read_again() {
    for (kind, value_bytes) in [("table", 50), ("values", 200)] {
        let mut replica = Replica::with_rows(200, value_bytes, flip_in(kind, 100));
        scrub(&mut *replica.store);
        assert_eq!(replica.store.holes().len(), 1);
        flip_in(kind, 100)(replica.root.path());
        eventually("the hole has closed", || replica.store.holes().is_empty());
        assert!(replica.failing(200, value_bytes).is_empty());
    }
}

#[test]
fn a_scrub_finds_a_damaged_value_that_nobody_reads() {
    let mut replica = Replica::with_rows(300, 200, flip_in("values", 208 * 7 + 3));
    assert_eq!((replica.store.scrub().ended_at, replica.store.holes()), (0, Vec::new()));
    scrub(&mut *replica.store);
    assert_eq!(replica.store.holes(), [Hole::of_key(Space::Rows, &key(7))]);
    let progress = replica.store.scrub();
    assert!(progress.ended_at > 0 && progress.total_bytes > 300 * 200 && progress.done_bytes == progress.total_bytes);
    assert_eq!(replica.failing(300, 200), [7]);
}

#[test]
fn a_read_that_failed_before_a_mend_is_not_held_against_the_mended_row() {
    let [mut replica, mut peer] = [3, u64::MAX / 2].map(|at| Replica::with_rows(10, 200, flip_in("values", at)));
    scrub(&mut *replica.store);
    let hole = replica.store.holes().remove(0);
    let mut mend = replica.store.begin_mend(hole.clone());
    read_out(&mut *peer.store, Some(hole)).into_iter().for_each(|batch| mend.add(batch));
    // A compactor that is still at work would have the next failure examined before the mend.
    std::thread::sleep(std::time::Duration::from_millis(20));
    assert_eq!(replica.failing(10, 200), [0]);
    finish(&mut *mend).unwrap();
    scrub(&mut *replica.store);
    assert_eq!(replica.store.scrub().found, 1);
}

#[test]
fn a_lost_value_file_of_many_flushes_makes_few_holes_and_hides_no_other_row() {
    let mut replica = Replica::with_rows(600, 20, |_| ());
    // The first memtable is full at a random size.
    replica.store.write(1, vec![Put { key: "{filler}".into(), ..row(0, 1, 1_000) }; 25]);
    replica.store.checkpoint(1, 1u64.to_le_bytes().into());
    for index in 2..8 {
        replica.store.write(index, (index..600).step_by(30).map(|n| row(n, 1, 200)).collect());
        checkpoint(&mut *replica.store, index);
    }
    let (mut replica, _) =
        replica.restart(|root| paths(root, "values").iter().for_each(|it| fs::remove_file(it).unwrap()));
    scrub(&mut *replica.store);
    // One for the first flush, and one for the last row of each other.
    assert_eq!(replica.store.holes().len(), 6);
    assert_eq!(replica.failing(600, 20).len(), 120);
}

#[test]
fn a_scrub_writes_a_damaged_manifest_and_checkpoint_anew() {
    let mut replica = Replica::with_rows(10, 20, |_| ());
    flip(&paths(replica.root.path(), "checkpoint")[0], 10);
    flip(&paths(replica.root.path(), "table")[0].with_file_name("manifest-6"), 10);
    scrub(&mut *replica.store);
    assert_eq!(replica.store.scrub().found, 2);
    let (replica, index) = replica.restart(|_| ());
    assert!(index == 1 && replica.failing(10, 20).is_empty());
}

#[test]
fn passes_come_unasked_and_go_on_through_restarts_that_are_shorter_than_one() {
    let Replica { store, node, root } = Replica::with_rows(3_000, 50, flip_in("table", 100));
    drop((store, node));
    let mut starts = 0;
    eventually("a pass has ended", || {
        let options =
            leasehold_store::Options { scrub_period: std::time::Duration::from_secs(1), ..options(root.path()) };
        let mut node = Node::try_open_with(root.path(), "data", options).unwrap();
        let (store, _) = node.open_store().unwrap();
        std::thread::sleep(std::time::Duration::from_millis(100));
        starts += 1;
        let has_ended = store.scrub().ended_at > 0;
        assert!(!has_ended || store.holes().len() == 1, "{:?}, {:?}", store.scrub(), store.holes());
        has_ended
    });
    assert!(starts > 1);
}

#[test]
fn a_snapshot_takes_holes_along_and_the_copy_can_be_mended() {
    let (mut replica, mut peer) =
        (Replica::with_rows(600, 50, flip_in("table", 6_000)), Replica::with_rows(600, 50, |_| ()));
    let mut copy = replica.node.disk.open(StoreId { generation: 2, ..STORE }).unwrap().store;
    // Nothing has met the damage yet.
    read_out(&mut *replica.store, None).into_iter().for_each(|batch| copy.fill(batch));
    checkpoint(&mut *copy, 1);
    eventually("it has been examined", || !replica.store.is_examining());
    assert!(copy.holes().len() == 1 && copy.holes() == replica.store.holes());
    let failing = replica.failing(600, 50);
    replica.store = copy;
    assert_eq!(replica.failing(600, 50), failing);
    assert!(replica.store.get(Space::Rows, &[&key(failing[1])[..], b"x"].concat(), NEWEST).is_err());
    mend_from(&mut *replica.store, &mut *peer.store);
    assert!(replica.store.holes().is_empty() && replica.failing(600, 50).is_empty());
}

#[test]
fn two_replicas_that_have_lost_different_values_all_over_one_range_mend_each_other() {
    let harm = |first: u64| {
        move |root: &Path| (first..70).step_by(2).for_each(|n| flip(&paths(root, "values")[0], 208 * n + 3))
    };
    let [mut one, mut other] = [0, 1].map(|first| Replica::with_rows(70, 200, harm(first)));
    scrub(&mut *one.store);
    scrub(&mut *other.store);
    mend_from(&mut *one.store, &mut *other.store);
    mend_from(&mut *other.store, &mut *one.store);
    assert!([one, other].iter().all(|it| it.store.holes().is_empty() && it.failing(70, 200).is_empty()));
}

#[test]
fn a_reading_out_shows_no_older_version_through_a_lost_one() {
    let mut replica = Replica::with_rows(100, 20, |_| ());
    replica.store.write(2, vec![row(7, 2, 20), row(9, 2, 20)]);
    checkpoint(&mut *replica.store, 2);
    flip(&paths(replica.root.path(), "table").pop().unwrap(), 50);
    for _ in 0..2 {
        let batches = read_out(&mut *replica.store, None);
        let puts = Vec::from_iter(batches.into_iter().flat_map(|batch| batch.puts));
        assert_eq!(puts, Vec::from_iter((0..100).filter(|n| ![7, 9].contains(n)).map(|n| row(n, 1, 20))));
        eventually("the hole is listed", || replica.store.holes().len() == 1);
    }
}

#[test]
fn the_loss_of_replaced_versions_hides_no_row_from_a_reading_out_or_an_erasure() {
    let mut replica = Replica::with_rows(100, 20, |_| ());
    let old = |n| Put { value: value(false, 2, b"replaced"), ..row(n, 2, 20) };
    replica.store.write(2, vec![old(7), old(90)]);
    replica.store.write(3, vec![row(7, 3, 20), row(90, 3, 20)]);
    checkpoint(&mut *replica.store, 3);
    let (mut replica, _) = replica.restart(|root| {
        let is_old = |path: &PathBuf| memchr::memmem::find(&fs::read(path).unwrap(), b"replaced").is_some();
        fs::remove_file(paths(root, "table").into_iter().find(is_old).unwrap()).unwrap();
    });
    let newest = Vec::from_iter((0..100).map(|n| row(n, if n == 7 || n == 90 { 3 } else { 1 }, 20)));
    for _ in 0..2 {
        let batches = read_out(&mut *replica.store, None);
        assert_eq!(Vec::from_iter(batches.into_iter().flat_map(|batch| batch.puts)), newest);
        eventually("the hole is listed", || replica.store.holes().len() == 1);
    }
    let (hole, mut kept) = (replica.store.holes().remove(0), 0);
    replica.store.scan_readable(&hole, &mut |_, _| (kept += 1, true).1).unwrap();
    assert_eq!(kept, (7..=90).count());
}

#[test]
fn a_flushed_memtable_answers_for_its_damaged_table_only_until_the_next_tick() {
    let mut replica = Replica::new();
    replica.store.write(1, vec![row(0, 1, 20)]);
    // It flushes the row.
    read_out(&mut *replica.store, None);
    flip_in("table", 40)(replica.root.path());
    scrub(&mut *replica.store);
    let hole = Hole::of_key(Space::Rows, &key(0));
    assert_eq!(read_out(&mut *replica.store, None), [Batch { puts: Vec::new(), holes: vec![hole] }]);
    assert!(replica.failing(1, 20).is_empty());
    replica.store.checkpointed().unwrap();
    assert_eq!(replica.failing(1, 20), [0]);
}

#[test]
fn a_scan_that_has_learnt_to_jump_over_deleted_rows_finds_those_that_are_mended_among_them() {
    let [mut replica, mut peer] = [(); 2].map(|()| Replica::with_rows(1, 200, |_| ()));
    let deletion = |n: u64| Put { space: Space::Rows, key: format!("row/{n}").into(), value: value(true, 2, &[]) };
    for store in [&mut replica.store, &mut peer.store] {
        let before = |put: Put| Put { key: [b"a", &put.key[..]].concat().into(), ..put };
        store.write(2, (1..5_000).map(deletion).flat_map(|put| [before(put.clone()), put]).collect());
        checkpoint(&mut **store, 2);
    }
    flip_in("values", 3)(replica.root.path());
    scrub(&mut *replica.store);
    let live = |store: &dyn Store, end: Option<&[u8]>| {
        let (mut steps, mut live) = (0, 0);
        let mut count =
            |_: &[u8], value: &[u8]| ((steps, live) = (steps + 1, live + u32::from(value.len() > 9)), true).1;
        store.scan_at(b"", end, NEWEST, &mut count).map(|()| (steps, live)).unwrap()
    };
    eventually("it jumps", || {
        replica.store.set_retention(&Retention::default());
        live(&*replica.store, Some(b"b")).0 < 100
    });
    mend_from(&mut *replica.store, &mut *peer.store);
    assert_eq!(live(&*replica.store, None).1, 1);
}

/// Has the whole store compacted, by writing rows beyond the others and deleting them.
fn compact(store: &mut dyn Store, root: &Path, first_index: u64) {
    let (oldest, mut index) = (paths(root, "table"), first_index);
    eventually("the last table has been compacted", || {
        let last = |n| Put { key: format!("row/{n}z").into(), value: value(true, index, &[]), space: Space::Rows };
        store.write(index, (10_000..12_000).map(last).chain([row(9_999, index, 0)]).collect());
        checkpoint(store, index);
        index += 1;
        store.set_retention(&Retention::at(Timestamp(index)));
        !oldest[oldest.len() - 1].exists()
    });
}

#[test]
fn erased_rows_do_not_come_back_with_a_table_that_a_compaction_could_keep_whole() {
    let mut replica = Replica::with_rows(1_000, 50, |_| ());
    replica.store.erase(2, Hole::of_key(Space::Rows, &key(400)), Vec::new());
    compact(&mut *replica.store, replica.root.path(), 3);
    assert_eq!(replica.store.get(Space::Rows, &key(400), NEWEST), Ok(None));
}

#[test]
fn a_mend_does_not_close_a_hole_that_has_swallowed_later_writes() {
    let (mut replica, mut peer) =
        (Replica::with_rows(10, 200, flip_in("values", 3)), Replica::with_rows(10, 200, |_| ()));
    scrub(&mut *replica.store);
    let hole = replica.store.holes().remove(0);
    let mut mend = replica.store.begin_mend(hole.clone());
    read_out(&mut *peer.store, Some(hole.clone())).into_iter().for_each(|batch| mend.add(batch));
    replica.store.write(2, vec![row(0, 2, 200)]);
    checkpoint(&mut *replica.store, 2);
    paths(replica.root.path(), "values")[1..].iter().for_each(|newer| flip(newer, 3));
    scrub(&mut *replica.store);
    finish(&mut *mend).unwrap();
    assert_eq!((replica.store.holes(), replica.failing(10, 200)), (vec![hole], vec![0]));
}

#[test]
fn a_mend_that_is_abandoned_or_senseless_leaves_no_file_and_keeps_the_hole() {
    let mut replica = Replica::with_rows(300, 50, flip_in("table", 100));
    scrub(&mut *replica.store);
    let (hole, before) = (replica.store.holes().remove(0), paths(replica.root.path(), "table"));
    let batch = || Batch { puts: (0..2_000).map(|n| row(n, 1, 200)).collect(), holes: Vec::new() };
    let mut mend = replica.store.begin_mend(hole.clone());
    (0..2).for_each(|_| mend.add(batch()));
    assert!(finish(&mut *mend).is_err());
    replica.store.begin_mend(hole.clone()).add(batch());
    let is_tidy = || paths(replica.root.path(), "table") == before && paths(replica.root.path(), "values").is_empty();
    eventually("the files have gone", || replica.store.backlog() == 0 && is_tidy());
    assert!(replica.store.holes() == [hole] && replica.store.checkpointed().is_ok());
}

#[test]
fn an_erasure_gives_a_hole_up_and_keeps_the_rows_that_still_read() {
    let mut replica = Replica::with_rows(300, 50, flip_in("table", 100));
    scrub(&mut *replica.store);
    let (hole, failing) = (replica.store.holes().remove(0), replica.failing(300, 50));
    replica.store.write(2, vec![row(3, 1, 50)]);
    let mut kept = Vec::new();
    let mut keep = |key: &[u8], value: &[u8]| {
        kept.push(Put { space: Space::Rows, key: key.to_vec().into(), value: value.to_vec().into() });
        true
    };
    replica.store.scan_readable(&hole, &mut keep).unwrap();
    assert_eq!(kept, [row(3, 1, 50)]);
    replica.store.erase(3, hole, kept);
    eventually("it is visible", || replica.store.visible() == 3);
    for _ in 0..2 {
        let rows = scan(&*replica.store, Space::Rows, b"", None).unwrap();
        assert_eq!((rows.len(), &rows[0].0, replica.store.holes()), (301 - failing.len(), &key(3), Vec::new()));
        replica = replica.restart(|_| ()).0;
    }
}

#[test]
fn a_hole_stays_whole_until_peers_with_damage_all_over_it_have_covered_it_between_them() {
    let harm = |first: u64| {
        move |root: &Path| {
            let file = paths(root, "values").remove(0);
            (first..300).step_by(2).for_each(|n| flip(&file, 208 * n + 3))
        }
    };
    let mut replica =
        Replica::with_rows(300, 200, |root| paths(root, "table").iter().for_each(|it| fs::remove_file(it).unwrap()));
    scrub(&mut *replica.store);
    mend_from(&mut *replica.store, &mut *Replica::with_rows(300, 200, harm(0)).store);
    assert_eq!((replica.store.holes().len(), replica.failing(300, 200)), (1, Vec::from_iter((0..300).step_by(2))));
    mend_from(&mut *replica.store, &mut *Replica::with_rows(300, 200, harm(1)).store);
    assert!(replica.store.holes().is_empty() && replica.failing(300, 200).is_empty());
}

#[test]
fn what_one_peer_has_covered_is_forgotten_once_it_is_damaged_too() {
    let (mut replica, hole) = (Replica::new(), Hole { part: Part::Plain, start: key(0), end: key(600) });
    replica.store.fill(Batch { puts: Vec::new(), holes: vec![hole.clone()] });
    checkpoint(&mut *replica.store, 1);
    for first in [0, 1] {
        let mut mend = replica.store.begin_mend(hole.clone());
        let holes = (1 - first..600).step_by(2).map(|n| Hole::of_key(Space::Rows, &key(n))).collect();
        mend.add(Batch { puts: (first..600).step_by(2).map(|n| row(n, 1, 20)).collect(), holes });
        finish(&mut *mend).unwrap();
        if first == 0 {
            assert_eq!(replica.store.holes(), std::slice::from_ref(&hole));
            flip_in("table", 6_000)(replica.root.path());
            scrub(&mut *replica.store);
        }
    }
    assert!(!replica.failing(600, 20).is_empty());
}

#[test]
fn a_store_that_was_never_flushed_says_that_it_has_no_rows_of_any_entry() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    assert_eq!(node.disk.open(STORE).unwrap().logged, Some(Default::default()));
}

fn verdict(n: u64, at: u64) -> Put {
    Put { space: Space::Verdicts, key: key(n), value: value(true, at, &[]) }
}

#[test]
fn a_hole_hides_no_verdict_that_is_newer_than_its_tables_or_its_snapshot() {
    let mut replica = Replica::new();
    replica.store.write(1, (0..20).map(|n| verdict(n, 10 + n)).collect());
    checkpoint(&mut *replica.store, 1);
    let (mut replica, _) = replica.restart(|root| fs::remove_file(&paths(root, "table")[0]).unwrap());
    let mut copy = replica.node.disk.open(StoreId { generation: 2, ..STORE }).unwrap().store;
    read_out(&mut *replica.store, None).into_iter().for_each(|batch| copy.fill(batch));
    checkpoint(&mut *copy, 1);
    scrub(&mut *replica.store);
    for (store, last) in [(&replica.store, 29), (&copy, 50)] {
        assert!(store.get(Space::Verdicts, &key(5), NEWEST).is_err());
        let may_be_lost = |since| store.may_have_lost_verdict(&key(5), Timestamp(since), Timestamp(50));
        assert_eq!([0, last, last + 1].map(may_be_lost), [true, true, false]);
    }
}

#[test]
fn a_slow_mend_does_not_bring_back_a_verdict_whose_successor_has_expired() {
    let (mut replica, hole) = (Replica::new(), Hole::of_key(Space::Verdicts, &key(0)));
    replica.store.fill(Batch { puts: Vec::new(), holes: vec![hole.clone()] });
    checkpoint(&mut *replica.store, 1);
    let mut mend = replica.store.begin_mend(hole);
    mend.add(Batch { puts: vec![verdict(0, 1)], holes: Vec::new() });
    replica.store.write(2, vec![verdict(0, 2)]);
    checkpoint(&mut *replica.store, 2);
    replica.store.set_retention(&Retention::at(Timestamp(3)));
    // Time for the compactor.
    std::thread::sleep(std::time::Duration::from_millis(300));
    finish(&mut *mend).unwrap();
    assert_ne!(replica.store.get(Space::Verdicts, &key(0), NEWEST).unwrap(), Some(verdict(0, 1).value));
}

#[test]
fn a_scrub_ends_with_no_hole_whose_bytes_read_again() {
    let mut replica = Replica::with_rows(200, 50, flip_in("table", 100));
    let table = paths(replica.root.path(), "table").remove(0);
    scrub(&mut *replica.store);
    flip(&table, 100);
    scrub(&mut *replica.store);
    assert!(replica.store.scrub().found == 1 && replica.store.holes().is_empty());
}

#[test]
fn many_small_ranges_are_read_out_in_few_batches() {
    let mut replica = Replica::with_rows(600, 20, |_| ());
    let ranges = (0..600).step_by(2).map(|n| Hole::of_key(Space::Rows, &key(n))).collect();
    let mut reading = replica.store.read_out(Some(ranges), 4 << 10);
    let batches = Vec::from_iter(std::iter::from_fn(|| next_batch(&mut *reading)));
    assert_eq!(batches.len(), 3);
    assert!(batches.into_iter().flat_map(|batch| batch.puts).eq((0..600).step_by(2).map(|n| row(n, 1, 20))));
}

/// Every key in a hole that the store answers is in its reading out, and is kept if the hole is given up. The reads go first,
/// since a mend may yet end.
fn check_offered(model: &StoreModel, store: &mut dyn Store) {
    // As in each tick of a node. Until then a memtable that has been flushed answers for its damaged table.
    store.checkpointed().unwrap();
    let mut answered = BTreeSet::new();
    for hole in store.holes() {
        let space = hole.part.space();
        let is_live = |value: Bytes| !leasehold_machine::rows::expired(&value, model.retention.expiry(space));
        let keys = model.spaces[space as usize].keys().filter(|key| hole.contains(Part::of(space, key), key));
        let keys = keys.filter(|key| store.get(space, key, NEWEST).ok().flatten().is_some_and(is_live));
        let mut keys = BTreeSet::from_iter(keys.cloned());
        answered.extend(keys.iter().map(|key| (space, key.clone())));
        store.scan_readable(&hole, &mut |key, _| (keys.remove(key), true).1).unwrap();
        assert!(keys.is_empty(), "{keys:?} read, and would be erased");
    }
    read_out(store, None).into_iter().flat_map(|it| it.puts).for_each(|put| _ = answered.remove(&(put.space, put.key)));
    assert!(answered.is_empty(), "{answered:?} read, and are not read out");
}

/// Three replicas that are given the same entries.
struct Group {
    seed: u64,
    rng: SmallRng,
    replicas: Vec<Replica>,
    model: StoreModel,
    index: u64,
    /// Each with its replica.
    mends: Vec<(usize, Box<dyn Mend>)>,
}

impl Group {
    fn write(&mut self) {
        for _ in 0..self.rng.random_range(1..20) {
            self.index += 1;
            self.model.apply(entry(self.seed, self.index));
            self.replicas.iter_mut().for_each(|it| it.store.write(self.index, entry(self.seed, self.index)));
        }
        self.model.retention = Retention::at(Timestamp(self.index.saturating_sub(40)));
        self.replicas.iter_mut().for_each(|it| it.store.set_retention(&self.model.retention));
    }

    fn harm(rng: &mut SmallRng, root: &Path, is_running: bool) {
        let Some(path) = paths(root, ["table", "table", "values"].choose(rng).unwrap()).choose(rng).cloned() else {
            return;
        };
        let at = rng.random_range(0..fs::metadata(&path).map_or(0, |about| about.len()).max(1));
        let open = || fs::File::options().write(true).open(&path).unwrap();
        match if is_running { 9 } else { rng.random_range(0..10) } {
            0 => fs::remove_file(&path).unwrap(),
            1 => open().set_len(at).unwrap(),
            2 | 3 => open().write_all_at(&[0; 512], at / 512 * 512).unwrap(),
            _ => flip(&path, at),
        }
    }

    fn step(&mut self) {
        let which = self.rng.random_range(0..3);
        let store = &mut *self.replicas[which].store;
        match self.rng.random_range(0..20) {
            0..6 => self.write(),
            6 => checkpoint(store, self.index),
            7 => {
                // A flush that finds its own new table damaged fails the store, so this waits for the flushes.
                read_out(store, Some(Hole::of_key(Space::Rows, b"")));
                Group::harm(&mut self.rng, self.replicas[which].root.path(), true);
            }
            8 | 9 => {
                self.mends.retain(|(replica, _)| *replica != which);
                let harm = |root: &Path| _ = self.rng.random_bool(0.6).then(|| Group::harm(&mut self.rng, root, false));
                let (mut replica, from) = self.replicas.remove(which).restart(harm);
                (from + 1..=self.index).for_each(|index| replica.store.write(index, entry(self.seed, index)));
                self.replicas.insert(which, replica);
            }
            10 => store.scrub_now(),
            11 => _ = self.model.check_keys(store),
            12 => self.model.check_batches(&read_out(store, None)),
            13..17 => {
                let Some(hole) = store.holes().choose(&mut self.rng).cloned() else { return };
                let mut mend = store.begin_mend(hole.clone());
                self.write();
                let peer = &mut *self.replicas[(which + self.rng.random_range(1..3)) % 3].store;
                read_out(peer, Some(hole)).into_iter().for_each(|batch| mend.add(batch));
                self.mends.push((which, mend));
            }
            _ if self.mends.is_empty() => {}
            // A restart may follow at any point of the commit.
            17 => self.mends.remove(0).1.commit(),
            _ => finish(&mut *self.mends.remove(0).1).unwrap(),
        }
    }

    /// Returns how many holes there were, and whether any is left.
    fn settle(mut self) -> (usize, bool) {
        self.mends.clear();
        self.replicas.iter_mut().for_each(|it| scrub(&mut *it.store));
        self.replicas.iter_mut().for_each(|it| check_offered(&self.model, &mut *it.store));
        let holes = |replicas: &[Replica]| Vec::from_iter(replicas.iter().map(|it| it.store.holes()));
        let failing =
            |group: &Group| Vec::from_iter(group.replicas.iter().map(|it| group.model.check_keys(&*it.store)));
        let (before, failed) = (holes(&self.replicas), failing(&self));
        for (one, other) in [(0, 1), (0, 2), (1, 0), (2, 0)].repeat(2) {
            let [one, other] = self.replicas.get_disjoint_mut([one, other]).unwrap();
            mend_from(&mut *one.store, &mut *other.store);
        }
        let lost =
            BTreeSet::from_iter(failed[0].iter().filter(|read| failed.iter().all(|set| set.contains(read))).cloned());
        let after = holes(&self.replicas);
        for (replica, failing) in self.replicas.iter().zip(failing(&self)) {
            assert!(
                failing.is_subset(&lost),
                "seed {}: some replica could read {:?}",
                self.seed,
                failing.difference(&lost)
            );
            assert!(!replica.store.holes().is_empty() || self.model.check_all(&*replica.store), "seed {}", self.seed);
            assert!(replica.store.checkpointed().is_ok() && replica.node.events.try_recv().is_err());
        }
        for hole in after.iter().flatten() {
            assert!(
                before.iter().all(|holes| holes.iter().any(|it| it.overlaps(hole))),
                "seed {}: {hole:?}",
                self.seed
            );
        }
        (before.iter().flatten().count(), after.iter().any(|holes| !holes.is_empty()))
    }
}

/// `HOLE_SEEDS=100..900` runs others.
#[test]
fn three_replicas_that_are_harmed_at_random_never_answer_wrongly_and_mend_each_other() {
    let seeds = std::env::var("HOLE_SEEDS").unwrap_or("0..4".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let (mut holes, mut whole, seeds) = (0, 0, first.parse().unwrap()..end.parse::<u64>().unwrap());
    for seed in seeds.clone() {
        println!("seed {seed}");
        let (rng, replicas) = (SmallRng::seed_from_u64(seed), Vec::from([(); 3].map(|()| Replica::new())));
        let mut group = Group { seed, rng, replicas, model: StoreModel::default(), index: 0, mends: Vec::new() };
        (0..10).for_each(|_| group.write());
        (0..100).for_each(|_| group.step());
        let (found, is_any_left) = group.settle();
        (holes, whole) = (holes + found, whole + usize::from(!is_any_left));
    }
    println!("{holes} holes were left for the end, and {whole} groups were mended whole");
    assert!(holes > 0 && whole > seeds.count() / 3);
}
