//! The folder of a continuous backup: damage, old formats, and what a restore leaves alone.

mod backup_support;
mod cli_support;

use backup_support::start_held;
use cli_support::{BINARY, Site, Talk, eventually, run, timestamp};
use leasehold_local::free_ports;
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

fn follow(site: &Site, name: &str) -> (Talk, PathBuf) {
    let mut follower = Talk::start(site.command(&["backup", "--follow", name]));
    assert!(follower.line().starts_with("Following"));
    (follower, site.folder.path().join(name))
}

/// Returns the command's commit timestamp, once the folder has it.
fn kept(site: &Site, folder: &Path, command: &[&str]) -> String {
    let at = timestamp(&site.report(command)["commit_ts"]);
    let check = || site.report(&["restore", folder.to_str().unwrap(), "--check"]);
    eventually(check, |report| timestamp(&report["timestamp"]) >= at);
    at.to_string()
}

fn restored(backup: &Path, flags: &[&str]) -> String {
    let target = Site::start(1, 3);
    target.ok(&[&["restore", backup.to_str().unwrap()], flags].concat());
    target.ok(&["scan"])
}

fn flip(path: PathBuf, offset: u64) {
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
}

#[test]
fn a_follower_neither_runs_on_nor_starts_in_a_folder_that_restore_refuses() {
    let site = Site::start(1, 2);
    site.ok(&["put", "seat", "ann"]);
    let harms: [fn(&Path); 4] = [
        |folder| fs::remove_file(folder.join("base")).unwrap(),
        |folder| flip(folder.join("base"), 30),
        |folder| flip(folder.join("changes"), 30),
        |folder| {
            fs::write(folder.join("new"), &fs::read(folder.join("changes")).unwrap()[..30]).unwrap();
            fs::rename(folder.join("new"), folder.join("changes")).unwrap()
        },
    ];
    let followers = Vec::from_iter((0..harms.len()).map(|index| follow(&site, &index.to_string())));
    followers.iter().zip(harms).for_each(|((_, folder), harm)| harm(folder));
    for (mut follower, folder) in followers {
        assert_eq!(follower.process.wait(Duration::from_secs(30)).unwrap().code(), Some(1), "{folder:?}");
        let before = fs::read(folder.join("changes")).unwrap();
        assert!(site.refused(&["backup", "--follow", folder.to_str().unwrap()]).contains("new folder"));
        assert_eq!(fs::read(folder.join("changes")).unwrap(), before);
    }
}

#[test]
fn all_before_the_damage_is_restored_and_nothing_after() {
    let site = Site::start(1, 2);
    let ((mut follower, folder), (mut other, foreign)) = (follow(&site, "kept"), follow(&site, "other"));
    let early = kept(&site, &folder, &["put", "price", "80"]);
    let (changes, manifest) = (folder.join("changes"), folder.join("manifest"));
    let (early_manifest, length) = (fs::read(&manifest).unwrap(), changes.metadata().unwrap().len());
    let late = kept(&site, &folder, &["put", "price", "8"]);
    // The manifest, too, is past the late commit once a later sync has begun.
    kept(&site, &folder, &["delete", "nothing"]);
    follower.process.kill();
    other.process.kill();
    let (whole, late_manifest) = (fs::read(&changes).unwrap(), fs::read(&manifest).unwrap());
    let refusal = |flags: &[&str]| site.refused(&[&["restore", "kept", "--check"], flags].concat());

    flip(changes.clone(), length + 6);
    for damaged in [fs::read(&changes).unwrap(), whole[..length as usize].into()] {
        fs::write(&changes, damaged).unwrap();
        assert!(refusal(&["--until", &late]).contains("damaged"));
        let advice = refusal(&[]);
        let offered = advice.split_once("--until ").unwrap().1.split_whitespace().next().unwrap();
        assert_eq!([&early, offered].map(|until| restored(&folder, &["--until", until])), ["price\t80\n"; 2]);
    }
    fs::copy(foreign.join("changes"), &changes).unwrap();
    assert!(refusal(&["--until", &early]).contains("it covers"), "another folder's changes do not follow this base");

    fs::write(&changes, whole).unwrap();
    fs::write(&manifest, &late_manifest[..30]).unwrap();
    assert!(refusal(&[]).contains("manifest"));
    assert_eq!(restored(&folder, &["--until", &late]), "price\t8\n");
    fs::write(&manifest, early_manifest).unwrap();
    assert_eq!([&[][..], &["--before", &late]].map(|flags| restored(&folder, flags)), ["price\t8\n", "price\t80\n"]);
}

#[test]
fn a_ttl_is_restored_from_the_base_and_from_the_commits() {
    let (site, target) = (Site::start(1, 2), Site::start(1, 3));
    site.script("put a 1 ttl 1h\nput b 1 ttl 1h\n");
    let (_follower, folder) = follow(&site, "kept");
    site.script("put b 2\n");
    kept(&site, &folder, &["put", "c", "1", "--ttl", "2h"]);
    target.ok(&["restore", folder.to_str().unwrap()]);
    let rows = target.ok(&["scan", "--json"]);
    assert_eq!((rows.matches("ttl").count(), &rows), (2, &site.ok(&["scan", "--json"])));
}

#[test]
fn overwrite_leaves_every_row_that_the_restored_moment_lacks() {
    let site = Site::start(1, 2);
    site.script("put in-base ann\nput back ann\n");
    let (mut follower, folder) = follow(&site, "kept");
    site.script("put brief ann\ndelete brief\ndelete in-base\ndelete never\ndelete back\n");
    kept(&site, &folder, &["put", "back", "again"]);
    follower.process.kill();
    site.script("put in-base bob\nput brief bob\nput never bob\nput back bob\n");
    site.ok(&["restore", "kept", "--overwrite"]);
    assert_eq!(site.ok(&["scan"]), "back\tagain\nbrief\tbob\nin-base\tbob\nnever\tbob\n");
    assert_eq!(restored(&folder, &[]), "back\tagain\n");
}

#[test]
fn the_advice_for_an_interrupted_restore_of_one_shard_replaces_no_newer_row() {
    let site = Site::start(1, 1);
    let (mut follower, folder) = follow(&site, "kept");
    kept(&site, &folder, &["put", "seat", "free"]);
    follower.process.kill();
    site.ok(&["put", "seat", "sold"]);
    let advice = site.run(&["restore", "kept", "--shard", "0"]).err;
    let flags = advice.lines().find_map(|line| line.split_once("run it again with ")).unwrap().1;
    site.ok(&Vec::from_iter(["restore", "kept", "--shard", "0"].into_iter().chain(flags.split(' '))));
    assert_eq!(site.ok(&["scan"]), "seat\tsold\n");
}

/// The first restore stands for one that was interrupted after its last write.
#[test]
fn a_restore_that_is_repeated_after_the_folder_has_grown_mixes_no_two_moments() {
    let site = Site::start(1, 2);
    site.ok(&["put", "in-base", "ann"]);
    let (_follower, folder) = follow(&site, "kept");
    let (path, target) = (folder.to_str().unwrap(), Site::start(1, 3));
    kept(&site, &folder, &["put", "in-changes", "bob"]);
    for deleted in ["in-base", "in-changes"] {
        let first = target.run(&["restore", path, "--overwrite"]);
        let rows = target.ok(&["scan"]);
        site.ok(&["delete", deleted]);
        kept(&site, &folder, &["put", "ticket", deleted]);

        assert!(target.refused(&["restore", path, "--overwrite"]).contains(deleted));
        assert_eq!(target.ok(&["scan"]), rows);
        let until = first.err.split_once("--until ").unwrap().1.split_whitespace().next().unwrap();
        target.ok(&["restore", path, "--overwrite", "--until", until]);
        assert_eq!(target.ok(&["scan"]), rows);

        target.ok(&["delete", deleted]);
    }
    target.ok(&["restore", path, "--overwrite"]);
    assert_eq!(target.ok(&["scan"]), "ticket\tin-changes\n");
}

#[test]
fn a_restore_goes_on_although_its_notes_cannot_be_written() {
    let site = Site::start(1, 2);
    site.ok(&["put", "seat", "ann"]);
    follow(&site, "kept").0.process.kill();
    site.ok(&["delete", "seat"]);
    let full = fs::File::options().write(true).open("/dev/full").unwrap();
    assert!(site.command(&["restore", "kept"]).stderr(full).output().unwrap().status.success());
    assert_eq!(site.ok(&["scan"]), "seat\tann\n");
}

#[test]
fn a_renamed_folder_keeps_its_consumer_and_a_copy_gets_its_own() {
    let site = Site::start(1, 2);
    let consumers = || site.report(&["status"])["consumers"].as_array().unwrap().len();
    let (mut follower, first) = follow(&site, "first");
    follower.process.kill();
    assert!(Command::new("cp").arg("-a").args([&first, &first.with_file_name("copy")]).status().unwrap().success());
    fs::rename(&first, first.with_file_name("renamed")).unwrap();
    let _renamed = follow(&site, "renamed");
    assert_eq!(consumers(), 1);
    let (_copy, copy) = follow(&site, "copy");
    assert_eq!(consumers(), 2);
    kept(&site, &copy, &["put", "seat", "ann"]);
}

#[test]
fn a_linked_copy_changes_no_other_folders_consumer_and_is_not_followed_beside_it() {
    let site = Site::start(1, 2);
    let (mut follower, first) = follow(&site, "first");
    follower.process.kill();
    let name = fs::read(first.join("consumer")).unwrap();
    assert!(Command::new("cp").arg("-al").args([&first, &first.with_file_name("copy")]).status().unwrap().success());
    let (mut follower, copy) = follow(&site, "copy");
    assert_eq!(fs::read(first.join("consumer")).unwrap(), name);
    assert!(site.refused(&["backup", "--follow", "first"]).contains("hard link"));
    kept(&site, &copy, &["put", "seat", "ann"]);
    follower.process.kill();
    let _first = follow(&site, "first");
    kept(&site, &first, &["put", "order", "7"]);
    assert_eq!(restored(&first, &[]), "order\t7\nseat\tann\n");
}

#[test]
fn an_unknown_local_zone_is_an_error() {
    for zone in ["Europe/Frankfurt", "CET-1CEST"] {
        let mut command = Command::new(BINARY);
        command.args(["restore", ".", "--check", "--until", "2027-01-06 14:03"]).env("TZ", zone);
        assert!(run(command, b"").err.contains(&format!("TZ={zone} is no time zone")));
    }
}

/// `old_data/write-backups` made the archive.
#[test]
fn backups_from_0_2_0_restore_and_are_continued() {
    restores_and_is_continued("0.2.0", "1da9202ba4de9095", "9025486849");
}

#[test]
fn backups_from_0_3_0_restore_and_are_continued() {
    restores_and_is_continued("0.3.0", "a7e759cd60ceb30e", "9510715393");
}

fn restores_and_is_continued(release: &str, cluster: &str, last_commit: &str) {
    let dir = tempfile::tempdir().unwrap();
    let archive = &format!("{}/tests/old_data/backups-{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    assert!(
        Command::new("tar").args(["--no-same-owner", "-xzf", archive]).current_dir(&dir).status().unwrap().success()
    );
    let (folder, address) = (dir.path().join("folder"), format!("127.0.0.1:{}", free_ports(1).unwrap()[0]));
    let command = |args: &[&str]| {
        let mut command = Command::new(BINARY);
        command.args(args).current_dir(&dir).env("LEASEHOLD_ENDPOINTS", &address);
        command.env("LEASEHOLD_ROUTES", format!("127.0.0.1:17461={address}"));
        command
    };
    let check = || run(command(&["restore", "folder", "--check", "--json"]), b"").lines().remove(0);
    assert_eq!(restored(&dir.path().join("file"), &[]), "a\t1\nb\t1\n");
    let old_end = check()["time"].as_str().unwrap().to_owned();
    assert_eq!(restored(&folder, &["--until", &old_end]), "a\t2\nn\t7\n");

    let (half, restore) = (Site::start(1, 1), ["restore", folder.to_str().unwrap()]);
    let (mut first, [gate]) = start_held(&half, &restore, ["a"]);
    eventually(|| half.run(&["get", "n"]), |ran| ran.code == 0);
    first.process.kill();
    gate.commit();
    half.ok(&["backup", "half"]);
    assert!(half.refused(&["restore", "half", "--check"]).contains("still being restored"));
    let saved = half.folder.path().join("half");
    assert!(Site::start(1, 1).refused(&["restore", saved.to_str().unwrap()]).contains("still being restored"));
    half.ok(&restore);
    assert_eq!(half.ok(&["scan"]), "a\t2\nn\t7\n");

    let whole = fs::read(folder.join("changes")).unwrap();
    fs::write(folder.join("changes"), &whole[..whole.len() - 1]).unwrap();
    assert_eq!(restored(&folder, &["--before", last_commit]), "a\t2\nb\t1\n");
    fs::write(folder.join("changes"), whole).unwrap();

    // The marker of an earlier run would show the node's folder to be an old copy.
    _ = fs::remove_file(format!("/dev/shm/leasehold-{}/{cluster}-1", dir.path().metadata().unwrap().uid()));
    let mut node =
        Talk::start(command(&["node", "--dir", "node", "--listen", &address, "--advertise", "127.0.0.1:17461"]));
    node.listening_on();
    let at = timestamp(&run(command(&["put", "c", "3", "--json"]), b"").lines()[0]["commit_ts"]);
    let mut follower = Talk::start(command(&["backup", "--follow", "folder"]));
    assert!(follower.line().starts_with("Following"));
    eventually(check, |report| timestamp(&report["timestamp"]) >= at);
    assert_eq!(restored(&folder, &[]), "a\t2\nc\t3\nn\t7\n");
    eventually(|| folder.join("changes").exists(), |is_left| !is_left);
    assert_eq!(restored(&folder, &["--before", last_commit]), "a\t2\nb\t1\n");
    assert_eq!(restored(&folder, &["--until", &old_end]), "a\t2\nn\t7\n");
}
