//! `backup` and `restore` between real clusters.

mod backup_support;
mod cli_support;

use cli_support::{BINARY, Site, Talk, eventually, run, timestamp};
use leasehold_backup::{Archive, Begun, Entries, Manifest, Position, Store};
use leasehold_local::{Cluster, Options};
use std::fmt::Write;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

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
    assert_eq!(site.report(&["restore", "rest", "--check", "--incomplete"])["rows"], 1);
}

/// 192 rows of this size, which take some seconds at the lowest rate.
fn load_slow(site: &Site, kib: usize) {
    let batch =
        |batch| String::from_iter((0..24).map(|row| format!("put row/{batch}/{row} {}\n", "x".repeat(kib << 10))));
    assert_eq!(site.script(String::from_iter((0..8).map(|it| format!("begin\n{}commit\n", batch(it))))).code, 0);
}

/// A folder that the nodes write to themselves.
fn shared(site: &Site, name: &str) -> String {
    format!("file://{}/{name}", site.folder.path().display())
}

fn ask<T>(store: Store, question: impl AsyncFnOnce(Archive) -> Option<T>) -> Option<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    runtime.block_on(async { question(Archive::find(store, None).await.ok()??).await })
}

/// The snapshot's timestamp, once the first base has some rows.
fn begun(store: impl Fn() -> Option<Store>) -> u64 {
    let summary = async |archive| {
        let entries = Entries::after(&archive, "base", Position::default()).await.ok()?;
        Begun::replay(entries.read.into_iter().map(|(entry, _)| entry)).map(|it| it.summary())
    };
    eventually(|| ask(store()?, summary), |it| it.is_some_and(|it| it.rows > 0)).unwrap().timestamp.0
}

fn restored(backup: &str, flags: &[&str]) -> String {
    let target = Site::start(1, 3);
    target.ok(&[&["restore", backup], flags].concat());
    target.ok(&["scan"])
}

#[test]
fn a_file_and_a_followers_base_go_on_where_they_were_killed() {
    let site = Site::start(1, 2);
    load_slow(&site, 64);
    let [file, partial, folder] = ["night", "night.partial", "kept"].map(|name| site.folder.path().join(name));
    let slowly = |args: &[&str]| Talk::start(site.command(&[&["backup", "--rate-mib", "1"], args].concat()));
    let (rows, mut saver, mut follower) = (site.ok(&["scan"]), slowly(&["night"]), slowly(&["--follow", "kept"]));
    let saved_at = begun(|| std::fs::File::open(&partial).ok().map(Store::file));
    saver.process.pause();
    let followed_at = begun(|| Some(Store::Folder(folder.clone())));
    follower.process.kill();
    assert!(site.refused(&["backup", "night"]).contains("another backup"));
    saver.process.kill();
    for unfinished in ["night", "night.partial", "kept"] {
        site.refused(&["restore", unfinished, "--check"]);
    }

    site.ok(&["put", "z", "later"]);
    assert_eq!(timestamp(&site.report(&["backup", "night"])["timestamp"]), saved_at);
    assert!(!partial.exists() && restored(file.to_str().unwrap(), &[]) == rows);
    let base = Talk::start(site.command(&["backup", "--follow", "kept", "--json"])).answer();
    assert_eq!((timestamp(&base["timestamp"]), base["rows"].as_u64()), (followed_at, Some(192)));
}

#[test]
fn a_copy_that_finishes_its_base_leaves_the_originals_snapshot_pinned() {
    let site = Site::with(|options| Options { nodes: 1, shards: 1, history: Some(Duration::from_secs(3)), ..options });
    load_slow(&site, 64);
    let mut original = Talk::start(site.command(&["backup", "--rate-mib", "1", "--follow", "original"]));
    let at = begun(|| Some(Store::Folder(site.folder.path().join("original"))));
    original.process.kill();
    let copied = std::process::Command::new("cp").current_dir(&site.folder).args(["-a", "original", "copy"]).status();
    assert!(copied.unwrap().success());
    let base = Talk::start(site.command(&["backup", "--follow", "copy", "--json"])).answer();
    assert_eq!(timestamp(&base["timestamp"]), at);
    for backup in ["original", "copy"] {
        let name = std::fs::read_to_string(site.folder.path().join(backup).join("consumer")).unwrap();
        site.ok(&["drop-consumer", name.trim()]);
    }
    backup_support::wait_out_the_history(&site);
    site.ok(&["get", "row/0/0", "--at", &at.to_string()]);
}

#[test]
fn a_backup_whose_snapshot_has_gone_begins_anew() {
    let folder = tempfile::tempdir().unwrap();
    let (binary, history) = (Some(BINARY.into()), Some(Duration::from_secs(3)));
    let options = Options { binary, history, nodes: 1, shards: 1, ..Options::new(folder.path().join("cluster")) };
    let site = Site { cluster: Cluster::start(options).unwrap(), folder };
    let old = timestamp(&site.report(&["put", "seat", "ann"])["commit_ts"]);
    let urls = ["begun", "all-read"].map(|name| shared(&site, name));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let cluster = leasehold::Client::connect(site.cluster.endpoints()).await.unwrap().map().cluster;
        let unread = vec![leasehold_backup::Unread { shard: 0, layout: 1, origin: 0, start: "".into() }];
        for (url, unread) in urls.iter().zip([unread, vec![]]) {
            let begun =
                Begun { cluster, at: leasehold::Timestamp(old), skipped: vec![], parts: vec![], unread, slots: None };
            let (archive, start) = (Archive::new(Store::bucket_to_write(url).unwrap(), None), Position::default());
            let journal = leasehold_backup::Journal::open(&archive, "base", start).unwrap();
            journal
                .append(start, journal.entry(start, &leasehold_backup::BaseEntry::Begin(begun)).unwrap())
                .await
                .unwrap();
        }
    });
    site.ok(&["put", "seat", "bob"]);
    backup_support::wait_out_the_history(&site);
    for url in urls {
        assert!(site.run(&["backup", &url]).err.contains("begins anew"));
        assert_eq!(restored(&url, &[]), "seat\tbob\n");
    }
}

/// Each stopped just before it had its name, and the cluster still has its snapshot.
#[test]
fn so_does_one_that_stopped_over_ten_minutes_ago() {
    let (site, now, minute) = (Site::start(1, 1), SystemTime::now(), Duration::from_secs(60));
    let path = |name: &str| site.folder.path().join(name);
    for (round, stopped) in [now - 2 * minute, now - 11 * minute, now + 60 * minute].into_iter().enumerate() {
        let [file, bucket] = ["file", "bucket"].map(|kind| format!("{kind}-{round}"));
        let backups = [file.clone(), shared(&site, &bucket)];
        let first = backups.each_ref().map(|backup| site.report(&["backup", backup])["timestamp"].clone());
        let partial = path(&format!("{file}.partial"));
        std::fs::rename(path(&file), &partial).unwrap();
        std::fs::remove_file(path(&bucket).join("manifest")).unwrap();
        let entries = path(&bucket).join("base/journal").read_dir().unwrap().map(|entry| entry.unwrap().path());
        entries.chain([partial]).for_each(|it| std::fs::File::open(it).unwrap().set_modified(stopped).unwrap());

        site.ok(&["put", &file, "sold"]);
        for (backup, first) in backups.iter().zip(first) {
            let saved = site.report(&["backup", backup]);
            assert_eq!(saved["timestamp"] == first, round == 0, "{backup}");
            assert_eq!(saved["rows"], round + usize::from(round > 0), "{backup}");
        }
    }
}

/// As when a node wrote parts to a folder that it had not mounted.
#[test]
fn an_unfinished_backup_that_lacks_a_part_begins_anew() {
    let site = Site::start(1, 1);
    site.ok(&["put", "seat", "ann"]);
    let (url, folder) = (shared(&site, "night"), site.folder.path().join("night"));
    site.ok(&["backup", &url]);
    std::fs::remove_file(folder.join("manifest")).unwrap();
    folder.join("base/parts").read_dir().unwrap().for_each(|part| std::fs::remove_file(part.unwrap().path()).unwrap());
    site.ok(&["put", "seat", "bob"]);
    let ran = site.run(&["backup", &url]);
    assert!(ran.code == 0 && ran.err.contains("begins anew"), "{}", ran.err);
    assert_eq!(restored(&url, &[]), "seat\tbob\n");
}

#[test]
fn the_nodes_save_every_row_once_through_a_split_and_a_kill() {
    let mut site = Site::start(3, 1);
    load_slow(&site, 24);
    let (rows, url) = (site.ok(&["scan"]), shared(&site, "night"));
    let mut backup = Talk::start(site.command(&["backup", &url, "--rate-mib", "1", "--json"]));
    begun(|| Store::bucket(&url).ok());
    backup.process.pause();
    site.script("put row/7/9 later\ndelete row/7/8\n");
    site.ok(&["split", "--to", "3"]);
    backup.process.resume();
    let leader = eventually(|| site.cluster.leader(0), Option::is_some).unwrap();
    site.cluster.kill(leader);
    assert_eq!(backup.answer()["rows"], 192);
    assert!(restored(&url, &[]) == rows);
}

#[test]
fn a_continuous_backup_takes_new_bases_and_drops_only_what_is_not_retained() {
    let site = Site::start(1, 2);
    let (path, put) =
        (site.folder.path().join("kept"), |value| timestamp(&site.report(&["put", "price", value])["commit_ts"]));
    let manifest = || ask(Store::Folder(path.clone()), async |it| Manifest::read(&it).await.ok()?).unwrap_or_default();
    let follow = |flags: &[&str]| Talk::start(site.command(&[&["backup", "--follow", "kept"], flags].concat()));
    let mut follower = follow(&["--base-every", "1s"]);
    follower.line();
    let [early, late] = ["80", "8"].map(|value| {
        let at = put(value);
        eventually(manifest, |it| {
            it.bases.last().unwrap().summary.timestamp.0 > at && it.followed.unwrap().cursor.complete_through().0 > at
        });
        at
    });
    follower.process.kill();
    let until = |at: u64| restored(path.to_str().unwrap(), &["--until", &at.to_string()]);
    assert_eq!([until(early), until(late - 1), until(late)], ["price\t80\n", "price\t80\n", "price\t8\n"]);

    let mut follower = follow(&["--retain", "1s", "--base-every", "1h"]);
    let journals = || {
        path.read_dir()
            .unwrap()
            .filter(|it| leasehold_backup::Generation::of(it.as_ref().unwrap().file_name().to_str().unwrap()).is_some())
            .count()
    };
    eventually(journals, |&count| count == 2);
    follower.process.kill();
    assert!(site.refused(&["restore", "kept", "--check", "--until", &early.to_string()]).contains("it covers"));
    assert_eq!(restored(path.to_str().unwrap(), &[]), "price\t8\n");
}

#[test]
fn an_encrypted_file_needs_its_key() {
    let site = Site::start(1, 1);
    site.ok(&["put", "card", "4111"]);
    let [key, file] = ["key", "night"].map(|name| site.folder.path().join(name).display().to_string());
    std::fs::write(&key, "password").unwrap();
    assert!(site.refused(&["backup", &file, "--key-file", &key]).contains("32"));
    std::fs::write(&key, [200; 32]).unwrap();
    site.ok(&["backup", &file, "--key-file", &key]);
    assert!(site.refused(&["restore", &file, "--check"]).contains("--key-file"));
    assert_eq!(restored(&file, &["--key-file", &key]), "card\t4111\n");
}
