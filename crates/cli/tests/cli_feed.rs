//! `watch`, `backup --follow` and `restore --until` on real clusters.

mod cli_support;

use cli_support::{BINARY, Site, Talk, eventually, timestamp};
use leasehold_local::{Cluster, Options, Process};
use serde_json::{Value, json};
use std::process::Stdio;
use std::time::Duration;

/// Commits the lines as one transaction, and returns its timestamp.
fn commit(site: &Site, lines: &str) -> u64 {
    let ran = site.script(format!("begin\n{lines}\ncommit\n"));
    assert_eq!(ran.code, 0, "{ran:?}");
    timestamp(&ran.lines().pop().unwrap()["commit_ts"])
}

fn watch(site: &Site, args: &[&str]) -> Talk {
    Talk::start(site.command(&[&["watch", "--json"], args].concat()))
}

fn follow(site: &Site) -> Talk {
    let mut follower = Talk::start(site.command(&["backup", "--follow", "kept"]));
    assert!(follower.line().starts_with("Following"));
    follower
}

fn wait_until_kept(site: &Site, at: u64) {
    eventually(|| site.report(&["restore", "kept", "--check"]), |report| timestamp(&report["timestamp"]) >= at);
}

/// The rows of a new cluster into which the folder was restored.
fn restored(site: &Site, flags: &[&str]) -> String {
    let target = Site::start(1, 3);
    target.ok(&[&["restore", site.folder.path().join("kept").to_str().unwrap()], flags].concat());
    target.ok(&["scan"])
}

#[test]
fn watch_prints_whole_commits_and_goes_on_from_any_line() {
    let site = Site::start(1, 4);
    let before = commit(&site, "put seat/0 old");
    let mut live = watch(&site, &["seat/", "--progress"]);
    let start = live.answer();
    let first = commit(&site, "put seat/2 \\xff\nput seat/1 ''\nput other x");
    commit(&site, "put other y");
    let second = commit(&site, "delete seat/0\nadd seat/n 5");

    let mut lines = std::iter::repeat_with(|| live.answer()).filter(|line| line.get("writes").is_some());
    let (one, two) = (lines.next().unwrap(), lines.next().unwrap());
    assert_eq!([&one, &two].map(|line| timestamp(&line["commit_ts"])), [first, second]);
    assert_eq!(one["writes"], json!([{"key": "seat/1", "value": ""}, {"key": "seat/2", "value": "\\xff"}]));
    assert_eq!(two["writes"], json!([{"key": "seat/0", "value": null}, {"key": "seat/n", "value": "5"}]));

    let after = |from: &Value| watch(&site, &["seat/", "--from", from.as_str().unwrap()]).answer();
    assert_eq!([after(&start["cursor"]), after(&before.to_string().into())], [one.clone(), one.clone()]);
    assert_eq!(after(&one["cursor"]), two);
    let mut unread = site.command(&["watch", "quiet/"]);
    unread.stdout(Stdio::piped());
    let mut unread = Process::spawn(unread).unwrap();
    unread.child.stdout.take();
    assert!(unread.wait(Duration::from_secs(30)).is_some());
    assert!(site.refused(&["watch", "--from", "yesterday"]).contains("cursor"));
    assert!(site.refused(&["watch", "--part", "0/2"]).contains("from 1"));
    assert!(
        Site::start(1, 1).refused(&["watch", "--from", one["cursor"].as_str().unwrap()]).contains("another cluster")
    );
}

#[test]
fn a_follower_goes_on_after_a_kill_and_restores_to_any_moment() {
    let site = Site::start(1, 4);
    let in_base = commit(&site, "put a 1\nput b 1");
    let mut follower = follow(&site);
    assert!(site.refused(&["backup", "--follow", "kept"]).contains("another backup"));
    let good = commit(&site, "put a 2\ndelete b\nadd n 7");
    std::thread::sleep(Duration::from_secs(1));
    let time = jiff::Timestamp::now().to_string();
    std::thread::sleep(Duration::from_secs(1));
    follower.process.kill();
    let changes = site.folder.path().join("kept/changes");
    std::fs::write(&changes, [std::fs::read(&changes).unwrap(), b"half a block".into()].concat()).unwrap();
    let bad = commit(&site, "put a wrong\nadd n 1");
    let _follower = follow(&site);
    wait_until_kept(&site, bad);

    assert_eq!(restored(&site, &["--until", &(good - 1).to_string()]), "a\t1\nb\t1\n");
    for until in [good.to_string(), time, (bad - 1).to_string()] {
        assert_eq!(restored(&site, &["--until", &until]), "a\t2\nn\t7\n", "{until}");
    }
    assert_eq!(restored(&site, &[]), "a\twrong\nn\t8\n");
    for outside in [&(in_base - 1).to_string(), &(bad << 8).to_string(), "2001-01-01T00:00Z"] {
        assert!(site.refused(&["restore", "kept", "--check", "--until", outside]).contains("it covers"));
    }
}

#[test]
fn a_folder_with_damage_or_a_gap_is_refused() {
    let (site, target) = (Site::start(1, 2), Site::start(1, 2));
    commit(&site, "put a 1");
    let mut follower = follow(&site);
    (2..5).for_each(|value| wait_until_kept(&site, commit(&site, &format!("put a {value}"))));
    follower.process.kill();
    let folder = site.folder.path().join("kept");
    for name in ["base", "changes", "manifest"] {
        let (path, whole) = (folder.join(name), std::fs::read(folder.join(name)).unwrap());
        let (third, mut flipped) = (whole.len() / 3, whole.clone());
        flipped[third] ^= 1;
        for bytes in
            [Some(flipped), Some(whole[..third].into()), Some([&whole[..third], &whole[2 * third..]].concat()), None]
        {
            bytes.map_or_else(|| std::fs::remove_file(&path), |bytes| std::fs::write(&path, bytes)).unwrap();
            assert!(target.refused(&["restore", folder.to_str().unwrap()]).contains("nothing was written"), "{name}");
        }
        std::fs::write(path, whole).unwrap();
    }
    assert_eq!(target.ok(&["scan"]), "");
    assert!(target.refused(&["backup", "--follow", folder.to_str().unwrap()]).contains("another cluster"));
    assert!(site.refused(&["backup", "--follow", "."]).contains("give an empty folder"));
    assert_eq!(restored(&site, &[]), "a\t4\n");
}

/// Ends the process with 77 when it syncs a file called `base`.
#[cfg(target_os = "linux")]
const EXIT_AT_SYNC: &str = r#"
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int fsync(int file) {
    char link[32], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && !strcmp(strrchr(path, '/'), "/base")) _exit(77);
    return 0;
}"#;

/// The folder may be a copy that is still only in memory.
#[test]
#[cfg(target_os = "linux")]
fn a_follower_syncs_the_base_that_it_finds_before_it_says_that_it_follows() {
    let site = Site::start(1, 1);
    follow(&site).process.kill();
    let [source, library] = ["sync.c", "sync.so"].map(|name| site.folder.path().join(name));
    std::fs::write(&source, EXIT_AT_SYNC).unwrap();
    let built = std::process::Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status();
    assert!(built.unwrap().success());
    let mut command = site.command(&["backup", "--follow", "kept"]);
    command.env("LD_PRELOAD", library).stdout(Stdio::piped());
    let mut follower = Process::spawn(command).unwrap();
    assert_eq!(std::io::Read::read(follower.child.stdout.as_mut().unwrap(), &mut [0]).unwrap(), 0, "it follows");
    assert_eq!(follower.child.wait().unwrap().code(), Some(77));
}

#[test]
fn a_follower_that_is_away_keeps_its_history_until_its_limit() {
    let folder = tempfile::tempdir().unwrap();
    let (binary, history) = (Some(BINARY.into()), Some(Duration::from_secs(3)));
    let options = Options { binary, history, nodes: 1, shards: 2, ..Options::new(folder.path().join("cluster")) };
    let site = Site { cluster: Cluster::start(options).unwrap(), folder };
    let old = commit(&site, "put a 1").to_string();
    let mut brief = Talk::start(site.command(&["backup", "--follow", "brief", "--keep", "1s"]));
    brief.line();
    brief.process.kill();
    follow(&site).process.kill();
    let recent = commit(&site, "put a 2");
    let is_served = || {
        let mut command = site.command(&["watch", "--from", &old]);
        command.stderr(Stdio::null());
        Talk::start(command).process.wait(Duration::from_millis(500)).is_none()
    };
    // Three history windows, so that only its name can have kept the commit.
    std::thread::sleep(Duration::from_secs(9));
    let _follower = follow(&site);
    wait_until_kept(&site, recent);
    assert_eq!(restored(&site, &[]), "a\t2\n");

    eventually(is_served, |served| !served);
    assert!(site.refused(&["watch", "--from", &old, "--json"]).contains("too_old"));
    assert!(site.refused(&["backup", "--follow", "brief"]).contains("new folder"));
    site.ok(&["restore", "brief", "--check"]);
}
