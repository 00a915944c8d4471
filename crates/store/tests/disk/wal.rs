use crate::harness::*;
use crate::model::*;
use leasehold_machine::disk::{Change, Disk, Entry};
use rand::prelude::*;
use std::fs::File;
use std::os::unix::fs::FileExt;

#[test]
fn the_log_returns_what_was_written_across_restarts() {
    for seed in 0..4 {
        let root = tempfile::tempdir().unwrap();
        let (mut rng, mut model, mut sequence) = (SmallRng::seed_from_u64(seed), WalModel::default(), 0);
        for _ in 0..8 {
            let mut node = Node::open(root.path());
            assert_eq!(node.sequence, sequence);
            model.check_recovered(&node).unwrap();
            for _ in 0..rng.random_range(1..60) {
                for _ in 0..rng.random_range(1..30) {
                    node.write(model.draw(&mut rng));
                }
                node.sync().unwrap();
                model.check_entries(&node.disk).unwrap();
            }
            sequence = node.sequence;
        }
    }
}

#[test]
fn a_quiet_group_does_not_keep_the_log_from_levelling_off() {
    let root = tempfile::tempdir().unwrap();
    let (mut node, mut rng) = (Node::open(root.path()), SmallRng::seed_from_u64(1));
    let mut entry = |index, bytes| Entry { index, term: 1, members: false, data: noise(&mut rng, bytes) };
    let mut quiet = Vec::new();
    for index in 1..=2_000 {
        node.write(vec![Change::Append(1, vec![entry(index, 10_000)]), Change::Trim(1, index.saturating_sub(10))]);
        if index % 20 == 1 {
            quiet.push(entry(quiet.len() as u64 + 1, 300));
            node.write(vec![Change::Append(2, quiet[quiet.len() - 1..].into())]);
        }
        node.sync().unwrap();
    }
    // 20 MB went in. What stays is the spares, and the segments kept for reuse.
    eventually("the log has shrunk", || {
        node.write(vec![Change::Append(3, vec![entry(1, 1_000)])]);
        node.sync().unwrap();
        bytes_in(&root.path().join("data/log")) < 4 << 20
    });
    drop(node);
    assert_eq!(Node::open(root.path()).disk.entries(2, 1, 101, usize::MAX).unwrap(), quiet);
}

#[test]
fn a_start_does_not_read_the_segments_that_are_no_longer_needed() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let entry = |index| Entry { index, term: 1, members: false, data: vec![0; 20_000].into() };
    for index in 1..=40 {
        node.write(vec![Change::Append(1, vec![entry(index)])]);
        node.sync().unwrap();
    }
    let folder = root.path().join("data/log");
    node.write(vec![Change::Trim(1, 40)]);
    node.sync().unwrap();
    // The index lets go of trimmed entries in the background, and only a later record says so.
    eventually("the first segment has been recycled", || {
        node.write(vec![Change::Append(2, vec![Entry { data: vec![0; 1_000].into(), ..entry(1) }])]);
        node.sync().unwrap();
        !folder.join("0000000000.segment").exists()
    });
    drop(node);
    std::fs::write(&files(&folder)[0].0, "unreadable").unwrap();
    assert_eq!(Node::open(root.path()).disk.entries(1, 40, 41, 0).unwrap(), [entry(40)]);
}

/// Does as a replica would.
fn scrub_log(node: &mut Node) -> (u64, Option<u64>) {
    let mut trimmed = None;
    node.disk.scrub_log();
    eventually("the pass has ended", || {
        if let Some(index) = node.disk.log_scrub(1).doomed_through.filter(|&index| Some(index) > trimmed) {
            node.write(vec![Change::Trim(1, index + 1)]);
            trimmed = Some(index);
        }
        !node.disk.log_scrub(1).is_hurried
    });
    (node.disk.log_scrub(1).found, trimmed)
}

#[test]
fn a_scrub_retires_a_damaged_segment_so_that_a_restart_needs_none_of_it() {
    let entry = |index| Entry { index, term: 1, members: false, data: format!("<{index}>").repeat(1_000).into() };
    for (hit, is_removed) in [(1, false), (20, false), (20, true), (39, false), (40, false), (40, true)] {
        let root = tempfile::tempdir().unwrap();
        let mut node = Node::open(root.path());
        node.write(vec![Change::Node("node".into()), Change::Replica(1, "replica".into())]);
        for index in 1..=40 {
            node.write(vec![Change::Append(1, vec![entry(index)])]);
            node.sync().unwrap();
        }
        assert_eq!(scrub_log(&mut node), (0, None));
        for (path, _) in files(&root.path().join("data/log")) {
            let text = std::fs::read(&path).unwrap_or_default();
            match memchr::memmem::find(&text, &entry(hit).data) {
                Some(_) if is_removed => std::fs::remove_file(path).unwrap(),
                Some(at) => File::options().write(true).open(path).unwrap().write_all_at(b"Z", at as u64).unwrap(),
                None => {}
            }
        }
        let (found, trimmed) = scrub_log(&mut node);
        assert!(found > 0 && trimmed >= Some(hit) && (hit > 1 || trimmed < Some(40)), "{hit}: {found}, {trimmed:?}");
        node.write(vec![Change::Append(1, vec![entry(41)])]);
        node.sync().unwrap();
        let (sequence, first) = (node.sequence, trimmed.unwrap() + 1);
        drop(node);
        let node = Node::open(root.path());
        assert_eq!(node.sequence, sequence, "{hit}");
        assert_eq!(node.disk.entries(1, first, 42, usize::MAX).unwrap(), Vec::from_iter((first..42).map(entry)));
    }
}

#[test]
fn the_log_is_scrubbed_unasked_and_no_write_under_way_is_taken_for_damage() {
    let root = tempfile::tempdir().unwrap();
    let often = leasehold_store::Options { scrub_period: std::time::Duration::from_millis(1), ..options(root.path()) };
    let mut node = Node::try_open_with(root.path(), "data", often).unwrap();
    for index in 1..=500 {
        let entry = Entry { index, term: 1, members: false, data: vec![0; 9_000].into() };
        node.write(vec![Change::Append(1, vec![entry]), Change::Trim(1, index.saturating_sub(20))]);
        node.sync().unwrap();
    }
    assert_eq!(scrub_log(&mut node), (0, None));
    for (path, _) in files(&root.path().join("data/log")) {
        _ = File::options().write(true).open(path).map(|file| file.write_all_at(&[1; 24], 0));
    }
    eventually("the damage has been found", || node.disk.log_scrub(1).found > 0);
}

/// An absent replica may need them.
#[test]
fn damage_costs_only_the_entries_up_to_the_one_that_it_has_hit() {
    let entry =
        |group, index| Entry { index, term: 1, members: false, data: format!("<{group} {index}>").repeat(500).into() };
    for hit in [1, 20, 39] {
        let root = tempfile::tempdir().unwrap();
        let mut node = Node::open(root.path());
        for index in 1..=40 {
            node.write([1, 2].map(|group| Change::Append(group, vec![entry(group, index)])).into());
            node.sync().unwrap();
        }
        for (path, _) in files(&root.path().join("data/log")) {
            if let Some(at) = memchr::memmem::find(&std::fs::read(&path).unwrap_or_default(), &entry(1, hit).data) {
                File::options().write(true).open(path).unwrap().write_all_at(b"Z", at as u64).unwrap();
            }
        }
        node.disk.scrub_log();
        eventually("it is to be trimmed", || node.disk.log_scrub(1).doomed_through.is_some());
        assert_eq!([1, 2].map(|group| node.disk.log_scrub(group).doomed_through), [Some(hit), None]);
        scrub_log(&mut node);
        drop(node);
        let node = Node::open(root.path());
        for (group, first) in [(1, hit + 1), (2, 1)] {
            let kept = Vec::from_iter((first..41).map(|index| entry(group, index)));
            assert_eq!(node.disk.entries(group, first, 41, usize::MAX).unwrap(), kept);
        }
    }
}
