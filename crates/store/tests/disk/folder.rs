use crate::harness::*;
use leasehold_machine::disk::ClockSetting;
use leasehold_machine::disk::{Disk, Position};
use leasehold_proto::META;
use leasehold_store::{Event, OpenError};
use std::fs;
use std::time::{Duration, SystemTime};

const AT: Position = Position { lineage: 7, sequence: 9 };

#[test]
fn a_folder_in_use_is_refused_until_it_is_released() {
    let root = tempfile::tempdir().unwrap();
    let first = Node::open(root.path());
    assert!(matches!(Node::try_open(root.path()), Err(OpenError::InUse(_))));
    drop(first);
    Node::open(root.path());
}

#[test]
fn somebody_elses_folder_is_refused_and_left_alone() {
    let root = tempfile::tempdir().unwrap();
    let data = root.path().join("data");
    fs::write(&data, "a file").unwrap();
    assert!(matches!(Node::try_open(root.path()), Err(OpenError::Unusable(..))));
    fs::remove_file(&data).unwrap();
    fs::create_dir(&data).unwrap();
    fs::write(data.join("thesis.tex"), "words").unwrap();
    assert!(matches!(Node::try_open(root.path()), Err(OpenError::Foreign(_))));
    assert_eq!(fs::read_dir(&data).unwrap().count(), 1);
    fs::write(data.join("leasehold-format-99"), "").unwrap();
    assert!(matches!(Node::try_open(root.path()), Err(OpenError::Format(_, format)) if format == "99"));
}

#[test]
fn a_folder_has_its_new_format_before_the_next_write_or_checkpoint_is_durable() {
    let root = tempfile::tempdir().unwrap();
    let is_named = |format: u8| root.path().join(format!("data/leasehold-format-{format}")).exists();
    let mut node = Node::open(root.path());
    let first = node.disk.format();
    node.disk.raise_format(first + 1);
    node.write(Vec::new());
    node.sync().unwrap();
    assert_eq!([first, first + 1].map(is_named), [false, true]);
    node.disk.raise_format(first + 2);
    checkpoint(&mut *node.open_store().unwrap().0, 1);
    assert_eq!([first + 1, first + 2].map(is_named), [false, true]);
}

#[test]
fn a_mark_follows_the_node_and_not_its_folder() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    assert_eq!(node.disk.marker(1, 2), None);
    node.disk.set_marker(1, 2, AT);
    drop(node);
    fs::remove_dir_all(root.path().join("data")).unwrap();
    let mut node = Node::open(root.path());
    assert_eq!([node.disk.marker(1, 2), node.disk.marker(1, 3), node.disk.marker(2, 2)], [Some(AT), None, None]);
}

#[test]
fn each_replicas_lease_clock_outlives_the_process() {
    let root = tempfile::tempdir().unwrap();
    let setting = |group| ClockSetting { ms: 1 << 33, term: 2, at_micros: u64::from(group) };
    let mut node = Node::open(root.path());
    [0, 1_023, META].into_iter().for_each(|group| node.disk.set_lease_clock(1, 2, group, setting(group)));
    node.disk.set_marker(1, 2, AT);
    drop(node);
    let mut node = Node::open(root.path());
    let found = [0, 1, 1_023, META].map(|group| node.disk.lease_clock(1, 2, group));
    assert_eq!(found, [Some(setting(0)), None, Some(setting(1_023)), Some(setting(META))]);
    assert_eq!(node.disk.marker(1, 2), Some(AT));
}

#[test]
fn a_mark_that_is_removed_under_a_running_node_is_made_anew_with_its_lease_clocks() {
    let root = tempfile::tempdir().unwrap();
    let (mut node, setting) = (Node::open(root.path()), ClockSetting { ms: 5, term: 2, at_micros: 9 });
    node.disk.set_lease_clock(1, 2, 0, setting);
    for sequence in 1..=2 {
        let (mark, _) = files(root.path()).into_iter().find(|(path, _)| path.ends_with("0000000000000001-2")).unwrap();
        fs::remove_dir_all(mark.parent().unwrap()).unwrap();
        node.disk.set_marker(1, 2, Position { sequence, ..AT });
    }
    drop(node);
    let mut node = Node::open(root.path());
    assert_eq!(node.disk.marker(1, 2), Some(Position { sequence: 2, ..AT }));
    assert_eq!(node.disk.lease_clock(1, 2, 0), Some(setting));
}

#[test]
fn a_copy_of_a_running_node_is_stopped() {
    let root = tempfile::tempdir().unwrap();
    let mut original = Node::open(root.path());
    original.disk.set_marker(1, 2, AT);
    let mut copy = Node::try_open_named(root.path(), "copy").unwrap();
    assert_eq!(copy.disk.marker(1, 2), None);
    assert!(matches!(copy.events.try_recv(), Ok(Event::Failed(why)) if why.contains("another process")));
}

#[test]
fn an_old_mark_goes_only_when_its_folder_has() {
    let root = tempfile::tempdir().unwrap();
    Node::open(root.path()).disk.set_marker(1, 2, AT);
    let (mark, _) = files(root.path()).into_iter().find(|(path, _)| path.ends_with("0000000000000001-2")).unwrap();
    fs::File::open(&mark).unwrap().set_modified(SystemTime::now() - Duration::from_secs(3600)).unwrap();
    Node::open(root.path());
    assert!(mark.exists());

    let mut bytes = fs::read(&mark).unwrap();
    // In place of the zero that ends the folder's path.
    bytes.splice(bytes.len() - 1.., *b"-deleted");
    fs::write(&mark, bytes).unwrap();
    Node::open(root.path());
    assert!(mark.exists(), "it is too recent to go");
    fs::File::open(&mark).unwrap().set_modified(SystemTime::now() - Duration::from_secs(3600)).unwrap();
    Node::open(root.path());
    assert!(!mark.exists());
}

/// Longer than a writer may be held up for.
const A_WHILE: Duration = Duration::from_millis(400);

fn write_once(root: &std::path::Path) {
    let mut node = Node::open(root);
    node.disk.raise_format(leasehold_proto::format::NEWEST);
    node.write(vec![leasehold_machine::disk::Change::Node("a node".into())]);
    node.sync().unwrap();
}

#[test]
fn a_copy_that_is_put_back_over_its_folder_is_recognised_until_the_node_has_written() {
    // Into the old files with their times and without, and into new files in their place, as `rsync` does.
    for (flags, what) in [("-a", "."), ("-r", "."), ("-a --remove-destination", "log")] {
        let root = tempfile::tempdir().unwrap();
        let [data, copy] = ["data", "copy"].map(|name| root.path().join(name));
        let cp = |flags: &str, from, to| {
            assert!(
                std::process::Command::new("cp").args(flags.split(' ')).arg(from).arg(to).status().unwrap().success()
            )
        };
        write_once(root.path());
        cp("-a", data.join("."), &copy);
        write_once(root.path());
        std::thread::sleep(A_WHILE);
        cp(flags, copy.join(what), &data);
        for _ in 0..2 {
            assert!(Node::open(root.path()).recovered.is_overwritten, "cp {flags} passes for the original");
        }
        write_once(root.path());
        assert!(!Node::open(root.path()).recovered.is_overwritten);
    }
}

/// No test can set the clock back, so each is left with only the sign that such a copy has.
#[test]
fn a_copy_is_recognised_although_the_clock_is_behind_its_last_record() {
    let keeping_times = |data: &std::path::Path| {
        let segment = fs::File::open(data.join("log/0000000000.segment")).unwrap();
        segment.set_modified(std::time::SystemTime::now() + Duration::from_secs(300)).unwrap();
    };
    let writing_every_file = |data: &std::path::Path| {
        std::thread::sleep(A_WHILE);
        fs::write(data.join(format!("leasehold-format-{}", leasehold_proto::format::NEWEST)), "").unwrap();
    };
    let writing_the_log_alone = |data: &std::path::Path| {
        std::thread::sleep(A_WHILE);
        fs::write(data.join("log/witness"), "").unwrap();
    };
    let from_before_finalize = |data: &std::path::Path| {
        fs::write(data.join(format!("leasehold-format-{}", leasehold_proto::format::OLDEST)), "").unwrap();
    };
    for put_back in [keeping_times, writing_every_file, writing_the_log_alone, from_before_finalize] {
        let root = tempfile::tempdir().unwrap();
        write_once(root.path());
        put_back(&root.path().join("data"));
        for _ in 0..2 {
            assert!(Node::open(root.path()).recovered.is_overwritten);
        }
        write_once(root.path());
        assert!(!Node::open(root.path()).recovered.is_overwritten);
    }
}

/// As on a full disk that an earlier release has left. A link into nowhere stands for that.
#[test]
fn a_node_starts_although_it_cannot_create_the_logs_witness() {
    let root = tempfile::tempdir().unwrap();
    write_once(root.path());
    let witness = root.path().join("data/log/witness");
    fs::remove_file(&witness).unwrap();
    std::os::unix::fs::symlink("no/such/folder", &witness).unwrap();
    assert!(Node::open(root.path()).recovered.node.is_some());
}

#[test]
fn neither_a_start_that_writes_nothing_nor_a_rename_looks_like_a_copy() {
    let root = tempfile::tempdir().unwrap();
    write_once(root.path());
    for _ in 0..2 {
        std::thread::sleep(A_WHILE);
        fs::rename(root.path().join("data"), root.path().join("aside")).unwrap();
        fs::rename(root.path().join("aside"), root.path().join("data")).unwrap();
        assert!(!Node::open(root.path()).recovered.is_overwritten);
    }
}

/// Each record starts with its segment's salt.
#[test]
fn a_start_needs_no_record_of_its_own_to_stay_an_original() {
    let root = tempfile::tempdir().unwrap();
    let records = || {
        let segment = fs::read(root.path().join("data/log/0000000000.segment")).unwrap();
        segment.windows(8).filter(|bytes| *bytes == &segment[..8]).count()
    };
    write_once(root.path());
    let before = records();
    std::thread::sleep(A_WHILE);
    drop(Node::open(root.path()));
    assert_eq!(records(), before);
    assert!(!Node::open(root.path()).recovered.is_overwritten);
}

/// `rsync` leaves a file alone that has the copy's size, and its time to the second.
#[test]
fn a_copy_is_recognised_although_only_the_segments_after_its_last_record_are_put_back() {
    let root = tempfile::tempdir().unwrap();
    let [spare, copy] = ["data/log/0000000001.segment", "copy"].map(|name| root.path().join(name));
    let cp =
        |from, to| assert!(std::process::Command::new("cp").arg("-a").arg(from).arg(to).status().unwrap().success());
    let node = Node::open(root.path());
    eventually("there is a spare segment", || spare.exists());
    drop(node);
    write_once(root.path());
    cp(&spare, &copy);
    std::thread::sleep(A_WHILE);
    cp(&copy, &spare);
    for _ in 0..2 {
        assert!(Node::open(root.path()).recovered.is_overwritten);
    }
}

/// Its marker is a link to a device that has no room.
#[test]
fn a_node_goes_on_without_room_for_its_marker() {
    use std::os::unix::fs::{MetadataExt, symlink};
    let root = tempfile::tempdir().unwrap();
    let (mut node, user) = (Node::open(root.path()), root.path().metadata().unwrap().uid());
    symlink("/dev/full", root.path().join(format!("leasehold-{user}/{:016x}-1", 7))).unwrap();
    node.disk.set_marker(7, 1, AT);
    node.disk.set_lease_clock(7, 1, 0, ClockSetting { ms: 1, term: 1, at_micros: 1 });
    assert_eq!(node.disk.marker(7, 1), None);
    assert!(!node.events.try_iter().any(|event| matches!(event, Event::Failed(_))));
}
