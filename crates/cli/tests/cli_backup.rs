//! `backup` and `restore` between real clusters.

mod cli_support;

use cli_support::{Site, run, timestamp};
use std::fmt::Write;
use std::sync::atomic::{AtomicBool, Ordering};

/// Enough rows for several pages and blocks, with binary, empty and large ones.
fn load(site: &Site) {
    let mut script = format!("begin\nput \\x00\\xff ''\nput large {}\n", "x".repeat(1 << 20));
    (0..9_000).for_each(|row| writeln!(script, "put row/{row} {}", row * 7).unwrap());
    assert_eq!(site.script(script + "commit\n").code, 0);
}

#[test]
fn a_backup_under_load_is_one_snapshot_and_fits_another_shard_count() {
    let (source, done) = (Site::start(1, 4), AtomicBool::new(false));
    load(&source);
    let mut writer = source.shell(&[]);
    let mut bump = |round: u64| {
        writer.ok(&["begin"]);
        // They sort first and last in their shards, so they are read in different pages.
        for key in (0..8).flat_map(|one| [format!("a/{one}"), format!("z/{one}")]) {
            writer.ok(&[&format!("put {key} {round}")]);
        }
        writer.ok(&["commit"]);
    };
    bump(0);
    std::thread::scope(|scope| {
        scope.spawn(|| (1..).take_while(|_| !done.load(Ordering::Relaxed)).for_each(bump));
        let ran = source.run(&["backup", "night.backup"]);
        done.store(true, Ordering::Relaxed);
        assert!(ran.out.contains("9018 rows"), "{ran:?}");
    });

    let target = Site::start(1, 7);
    target.ok(&["restore", source.folder.path().join("night.backup").to_str().unwrap()]);
    let counters = target.ok(&["scan", "--prefix", "a/"]) + &target.ok(&["scan", "--prefix", "z/"]);
    let rounds: Vec<_> = counters.lines().map(|row| row.split_once('\t').unwrap().1).collect();
    assert_eq!(rounds, [rounds[0]; 16]);
    for range in [["scan", "", "a"], ["scan", "b", "z"]] {
        assert!(target.ok(&range) == source.ok(&range));
    }
}

#[test]
fn a_restored_clusters_timestamps_go_on_above_the_backups() {
    let source = Site::start(1, 1);
    std::thread::sleep(std::time::Duration::from_secs(2));
    let saved_at = |site: &Site| timestamp(&site.report(&["backup", "saved"])["timestamp"]);
    let (before, target) = (saved_at(&source), Site::start(1, 1));
    target.ok(&["restore", source.folder.path().join("saved").to_str().unwrap()]);
    assert!(saved_at(&target) > before);
}

#[test]
fn a_damaged_or_partial_backup_writes_nothing() {
    let (source, target) = (Site::start(1, 2), Site::start(1, 2));
    load(&source);
    source.ok(&["backup", "whole"]);
    assert!(source.refused(&["backup", "whole"]).contains("exists already"));
    assert!(source.refused(&["restore", "whole"]).contains("has rows already"));
    source.ok(&["restore", "whole", "--overwrite"]);

    let whole = std::fs::read(source.folder.path().join("whole")).unwrap();
    let mut flipped = whole.clone();
    flipped[whole.len() - 100] ^= 1;
    for bytes in [&flipped[..], &whole[..whole.len() - 1], &whole[..whole.len() / 2], b"", &[b'x'; 100]] {
        std::fs::write(target.folder.path().join("bad"), bytes).unwrap();
        assert!(target.refused(&["restore", "bad"]).contains("nothing was written"));
    }
    assert_eq!(target.ok(&["scan"]), "");
}

#[test]
fn a_dash_is_standard_output_or_input() {
    let (source, target) = (Site::start(1, 2), Site::start(1, 3));
    assert_eq!(run(source.command(&["put", "k", "--file", "-"]), b"\x00piped\n").code, 0);
    let backup = source.run(&["backup", "-", "--json"]);
    assert!(backup.code == 0 && backup.err.contains("\"rows\":1"), "{backup:?}");
    assert!(!source.folder.path().join("-").exists());

    let restore = |flags: &[&str], bytes| run(target.command(&[&["restore", "-"], flags].concat()), bytes);
    assert!(restore(&[], &backup.bytes[..backup.bytes.len() - 1]).err.contains("nothing was written"));
    assert_eq!((restore(&["--check"], &backup.bytes).code, target.ok(&["scan"])), (0, "".into()));
    assert_eq!(restore(&[], &backup.bytes).code, 0);
    assert_eq!(target.run(&["get", "k", "--raw"]).bytes, b"\x00piped\n");
}

#[test]
fn the_keys_to_skip_may_begin_with_a_dash() {
    let site = Site::start(1, 1);
    assert_eq!(site.script("put --a 1\nput -b 2\nput c 3\n").code, 0);
    site.ok(&["backup", "--skip", "0", "--a", "-b", "rest"]);
    assert_eq!(site.report(&["restore", "rest", "--check"])["rows"], 1);
}
