//! In the WAL, a manifest or a checkpoint, only bytes that were read and fail their check are damage.

use crate::harness::*;
use crate::system::{Call, System};
use crate::{Promised, check, work};
use leasehold_machine::holes::Batch;
use leasehold_machine::rows::{NEWEST, Put, Space, StoreError};
use leasehold_store::OpenError;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::{fs, thread};
use xxhash_rust::xxh3::xxh3_64;

const SEED: u64 = 4;

fn use_folder(root: &Path) -> Promised {
    let mut promised = Promised::default();
    let note = |latest| {
        promised = latest;
        promised.checkpointed < 100
    };
    work(root, SEED, note).unwrap();
    promised
}

#[test]
fn a_read_that_fails_is_never_taken_for_damage() {
    let system = System::take();
    let root = tempfile::tempdir().unwrap();
    let (promised, mut refusals) = (use_folder(root.path()), [0, 0]);
    for after in 0.. {
        system.fail_once(Call::Read, after, [libc::EIO, libc::ENOMEM][after as usize % 2]);
        match Node::try_open(root.path()).map(|mut node| node.open_store().map(drop)) {
            Err(OpenError::Store(StoreError::Fatal(_))) => refusals[0] += 1,
            Ok(Err(StoreError::Fatal(_))) => refusals[1] += 1,
            other => other.unwrap().unwrap(),
        }
        let failed = System::has_failed();
        system.reset();
        assert!(!root.path().join("data/log.damaged").exists(), "at read {after}");
        if !failed {
            break;
        }
    }
    assert!(refusals.iter().all(|&count| count > 3), "{refusals:?}");
    check(root.path(), SEED, promised);
}

#[test]
fn a_last_record_of_an_unknown_kind_is_not_taken_for_a_torn_one() {
    let _alone = System::take();
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    node.write(Vec::new());
    node.sync().unwrap();
    drop(node);
    let path = root.path().join("data/log/0000000000.segment");
    let mut segment = fs::read(&path).unwrap();
    let record = &mut segment[4096..];
    let end = 20 + usize::from(record[16]);
    (record[16], record[end]) = (record[16] + 1, 99);
    let sum = xxh3_64(&record[16..=end]);
    record[8..16].copy_from_slice(&sum.to_le_bytes());
    fs::write(&path, &segment).unwrap();

    let Err(error) = Node::try_open(root.path()) else { panic!("it opened") };
    assert!(error.to_string().contains("does not understand"), "{error}");
    assert_eq!(fs::read(&path).unwrap(), segment);
}

#[test]
fn a_second_damaged_log_does_not_replace_the_first() {
    let _alone = System::take();
    let root = tempfile::tempdir().unwrap();
    for contents in ["first", "second", "third"] {
        drop(Node::open(root.path()));
        fs::write(root.path().join("data/log/0000000000.segment"), contents).unwrap();
    }
    drop(Node::open(root.path()));
    let kept = |name| fs::read_to_string(root.path().join(format!("data/log.{name}/0000000000.segment"))).unwrap();
    assert_eq!(["damaged", "damaged-2", "damaged-3"].map(kept), ["first", "second", "third"]);
}

#[test]
fn the_loop_does_not_ask_the_disk_again_for_what_it_has_just_failed() {
    let system = System::take();
    for (kind, value_bytes) in [("table", 20), ("values", 2_000)] {
        let root = tempfile::tempdir().unwrap();
        let mut node = Node::open(root.path());
        let (mut store, _) = node.open_store().unwrap();
        let put = Put { space: Space::Rows, key: "row".into(), value: value(false, 1, &vec![1; value_bytes]) };
        store.fill(Batch { puts: vec![put], holes: Vec::new() });
        checkpoint(&mut *store, 1);
        let (path, _) = files(root.path()).into_iter().find(|(it, _)| it.extension() == Some(kind.as_ref())).unwrap();
        fs::File::options().write(true).open(path).unwrap().write_all_at(b"rot", 45).unwrap();
        scrub(&mut *store);
        let serve = || {
            let store = store;
            let get = || store.get(Space::Rows, b"row", NEWEST).is_err();
            let reaches_disk = |read: &dyn Fn() -> bool| {
                system.reset();
                system.fail_once_on("loop", Call::Read, 0, libc::EIO);
                assert!(read());
                System::has_failed()
            };
            assert_eq!([reaches_disk(&get), reaches_disk(&get)], [true, false], "{kind}");
            let scan = || scan(&*store, Space::Rows, b"", None).is_err();
            reaches_disk(&scan);
            assert!(!reaches_disk(&scan), "{kind}");
        };
        thread::scope(|scope| drop(thread::Builder::new().name("loop".into()).spawn_scoped(scope, serve)));
    }
}
