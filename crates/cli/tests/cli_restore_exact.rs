//! A backup or a restore that succeeds has done exactly what it was asked to.

mod backup_support;
mod cli_support;

use backup_support::{
    MARKER, bases, exit_code, follow, hold, import, interrupt, kept, lines, local, shared, smuggle, wait_for_a_waiter,
    wait_out_the_history,
};
use cli_support::{Site, Talk, eventually, run, timestamp};
use leasehold_local::Options;
use std::fs;
use std::io::Write;
use std::process::Command;
use std::time::Duration;

fn copy(from: &str, to: &str) {
    assert!(Command::new("cp").args(["-a", from, to]).status().unwrap().success());
}

/// The feed's lines for what the command commits.
fn commits_of(site: &Site, command: &[&str]) -> String {
    let from = timestamp(&site.report(&["delete", "start"])["commit_ts"]).to_string();
    site.ok(command);
    site.ok(&["delete", "the-end"]);
    let mut feed = Talk::start(site.command(&["watch", "--from", &from, "--json"]));
    std::iter::repeat_with(|| feed.line()).take_while(|line| !line.contains("the-end")).collect()
}

#[test]
fn every_combination_of_restores_flags_is_obeyed_or_refused() {
    let site = Site::start(1, 1);
    site.script("put a/gone old\nput a/sold old\nput b old\n");
    // A second `--shard` of the same backup would be a repeat.
    let nights = ["monday", "tuesday", "wednesday", "thursday"];
    nights.iter().for_each(|night| _ = site.ok(&["backup", night]));
    let change = || assert_eq!(site.script("delete a/gone\nput a/new new\nput a/sold new\nput b new\n").code, 0);
    change();
    let untouched = &*site.ok(&["scan"]);
    let all = ["--check", "--dry-run", "--overwrite", "--shard=0", "--prefix=a/", "--incomplete", "--rate-mib=9"];
    for bits in 0..1 << all.len() {
        let flags = Vec::from_iter((0..all.len()).filter(|bit| bits >> bit & 1 == 1).map(|bit| all[bit]));
        let (ran, has) =
            (site.run(&[&["restore", nights[bits >> 5]], &flags[..]].concat()), |flag| flags.contains(&flag));
        let (is_valid, expected) = match Vec::from_iter(all[..5].iter().copied().filter(|it| has(it)))[..] {
            ["--check"] => (!has("--rate-mib=9"), untouched),
            ["--dry-run", "--prefix=a/"] => (!has("--incomplete"), untouched),
            ["--prefix=a/"] if !has("--incomplete") => (true, "a/gone\told\na/sold\told\nb\tnew\n"),
            ["--shard=0"] => (true, "a/gone\told\na/new\tnew\na/sold\tnew\nb\tnew\n"),
            ["--overwrite"] | ["--overwrite", "--shard=0"] => (true, "a/gone\told\na/new\tnew\na/sold\told\nb\told\n"),
            _ => (false, untouched),
        };
        assert_eq!((ran.code == 0, &*site.ok(&["scan"])), (is_valid, expected), "{flags:?}: {}", ran.err);
        if expected != untouched {
            change();
        }
    }
}

#[test]
fn no_flag_of_backup_or_delete_is_ignored() {
    let site = Site::start(1, 1);
    site.ok(&["put", "seat", "ann"]);
    for flag in ["--keep=1d", "--retain=1d", "--base-every=1d"] {
        site.refused(&["backup", "night", flag]);
        site.refused(&["backup", "night", flag, "--skip", "0", "a", "b"]);
    }
    site.refused(&["backup", "night", "--follow", "--skip", "0", "a", "b"]);
    assert!(!site.folder.path().join("night").exists());
    for flags in [["seat", "--prefix=s"], ["seat", "--rate-mib=1"], ["--prefix=s", "--lock-wait=1s"], ["--prefix", ""]]
    {
        site.refused(&[&["delete"], &flags[..]].concat());
    }
    site.refused(&["delete", "--rate-mib=1"]);
    site.refused(&["delete", "--lock-wait=1s"]);
    assert_eq!(site.ok(&["scan"]), "seat\tann\n");
}

#[test]
fn importing_a_dry_runs_lines_does_what_the_restore_would() {
    let site = Site::start(1, 2);
    assert_eq!(
        site.script("put a\\xff\\x00 \\\\x41\\xfe\\n ttl 1h\nput a/empty ''\nput a/ttl 1\nput a/null null\n").code,
        0
    );
    let rows = site.ok(&["scan", "--json"]);
    site.ok(&["backup", "night"]);
    site.ok(&["delete", "--prefix", "a"]);
    assert_eq!(site.script("put a/ttl 1 ttl 2h\nput a/new 1\n").code, 0);
    let listed = site.run(&["restore", "night", "--prefix", "a", "--dry-run", "--json"]);
    assert_eq!(run(site.command(&["import", "--overwrite"]), &listed.bytes).code, 0);
    assert_eq!((site.ok(&["scan", "--json"]), listed.lines().len()), (rows, 5));
}

#[test]
fn a_restore_among_other_rows_writes_each_row_once_and_no_older_version() {
    let site = Site::start(1, 1);
    import(&site, &lines("seat/", 0..300, Some("free")));
    let mut follower = follow(&site, "kept");
    for state in ["reserved", "sold"] {
        import(&site, &lines("seat/", 0..300, Some(state)));
        kept(&site, "kept", "other");
    }
    follower.process.kill();
    for flags in [&["--shard=0"][..], &["--shard=0", "--overwrite"], &["--overwrite"], &["--prefix=seat/"]] {
        site.ok(&["delete", "--prefix", "seat/"]);
        let seen = commits_of(&site, &[&["restore", "kept", "--rate-mib=1"], flags].concat());
        assert_eq!(["free", "reserved", "sold"].map(|state| seen.matches(state).count()), [0, 0, 300], "{flags:?}");
    }
}

#[test]
fn a_restore_of_missing_rows_leaves_what_is_committed_meanwhile_and_waits_for_no_row_that_is_there() {
    let site = Site::start(1, 1);
    site.script("put bought ann\nput looked-at ann ttl 1h\nput lost ann ttl 1h\nput there ann\n");
    site.ok(&["backup", "night"]);
    let expected = site.ok(&["scan", "--json"]).replacen("ann", "bob", 1);
    site.script("delete bought\ndelete looked-at\ndelete lost\n");
    let [mut buyer, mut looker, _holder] = ["bought", "looked-at", "there"].map(|key| hold(&site, key));
    let restore = Talk::start(site.command(&["restore", "night", "--shard=0"]));
    eventually(|| site.run(&["get", "lost"]), |ran| ran.code == 0);
    buyer.ok(&["put bought bob", "commit"]);
    looker.ok(&["rollback"]);
    assert_eq!((exit_code(restore), site.ok(&["scan", "--json"])), (0, expected));
}

#[test]
fn a_restore_of_missing_rows_leaves_out_a_row_that_is_deleted_meanwhile() {
    let site = Site::start(1, 1);
    site.ok(&["put", "seat", "ann"]);
    site.ok(&["backup", "night"]);
    site.ok(&["delete", "seat"]);
    let mut refunder = hold(&site, "seat");
    let restore = Talk::start(site.command(&["restore", "night", "--shard=0"]));
    wait_for_a_waiter(&site);
    refunder.ok(&["delete seat", "commit"]);
    assert_eq!(exit_code(restore), 0);
    assert_eq!(site.ok(&["scan"]), "", "the delete is undone");
}

#[test]
fn nor_does_its_repeat_bring_back_rows_that_were_deleted_long_before_it() {
    let site = Site::with(|options| Options { nodes: 1, shards: 1, history: Some(Duration::from_secs(1)), ..options });
    import(&site, &(lines("refunded/", 0..700, Some("ann")) + &lines("sold/", 0..9, Some("ann"))));
    site.ok(&["put", "gate", "1"]);
    site.ok(&["backup", "night"]);
    site.ok(&["delete", "--prefix", "refunded/"]);
    let expected = site.ok(&["scan"]);
    site.ok(&["delete", "gate"]);
    interrupt(&site, "night", &["--shard=0"]);
    import(&site, &lines("refunded/", 0..700, None));
    wait_out_the_history(&site);
    site.ok(&["restore", "night", "--shard=0"]);
    assert!(site.ok(&["scan"]) == expected, "the deletes are undone");
    let repeat = site.run(&["restore", "night", "--shard=0"]);
    assert!(repeat.code == 0 && repeat.err.contains("had ended already"), "{repeat:?}");
    assert!(site.ok(&["scan"]) == expected, "the deletes are undone after its end");
}

#[test]
fn a_cluster_that_gets_a_row_while_import_waits_for_its_input_is_no_longer_empty() {
    let site = Site::start(1, 1);
    let mut import = Talk::start(site.command(&["import"]));
    assert!(import.process.wait(Duration::from_secs(1)).is_none());
    site.ok(&["put", "seat", "sold"]);
    // On a slow machine its first test has refused already.
    _ = import.process.child.stdin.take().unwrap().write_all(br#"{"key":"seat","value":"free"}"#);
    assert_eq!((exit_code(import), &*site.ok(&["scan"])), (1, "seat\tsold\n"));
}

#[test]
fn every_mode_refuses_a_backup_that_lacks_rows_before_it_writes() {
    let (site, half, empty) = (Site::start(1, 1), Site::start(1, 1), Site::start(1, 1));
    site.script("put gate 1\nput seat ann\n");
    site.ok(&["backup", "whole"]);
    site.ok(&["backup", "skipping", "--skip", "0", "gate", "h"]);
    let followed = &shared(&half, "followed");
    let _follower = follow(&half, followed);
    interrupt(&half, &local(&site, "whole"), &[]);
    smuggle(&half, "seat", Some("ann"));
    let at = half.ok(&["snapshot", "half"]).trim().to_owned();
    half.ok(&["backup", "night"]);
    eventually(|| half.run(&["restore", followed, "--check", "--until", &at]), |ran| !ran.err.contains("it covers"));
    let foreign = format!("{}@{:016x}", at.split('@').next().unwrap(), 7);
    assert!(half.refused(&["restore", followed, "--check", "--until", &at]).contains("unfinished-restore"));
    assert!(half.refused(&["restore", followed, "--check", "--until", &foreign]).contains("this backup's cluster"));
    site.ok(&["put", r"\x00leasehold/unfinished-source", "{}"]);
    site.ok(&["backup", "heir"]);
    site.script("delete \\x00leasehold/unfinished-source\ndelete seat\n");

    for (backup, why) in [
        (&local(&half, "night"), "unfinished-restore"),
        (followed, "unfinished-restore"),
        (&local(&site, "heir"), "unfinished-source"),
        (&local(&site, "skipping"), r#"--skip 0 "gate" "h""#),
    ] {
        for flags in
            [&["--check"][..], &["--overwrite"], &["--shard=0"], &["--prefix=g"], &["--prefix=gb", "--dry-run"]]
        {
            assert!(site.refused(&[&["restore", backup], flags].concat()).contains(why), "{backup} {flags:?}");
        }
        assert!(empty.refused(&["restore", backup]).contains(why));
        assert_eq!([&site, &empty].map(|it| it.ok(&["scan"])), ["gate\t1\n", ""]);

        let taken = empty.run(&["restore", backup, "--incomplete"]);
        assert!(taken.code == 0 && taken.err.contains(why) && empty.run(&["get", "seat"]).code == 0, "{taken:?}");
        assert!(empty.refused(&["restore", backup]).contains(why), "its repeat passes for whole");
        empty.script("delete seat\ndelete gate\n");
    }
    site.ok(&["restore", "skipping", "--prefix=s"]);
    half.ok(&["restore", &local(&site, "whole")]);
    eventually(|| site.run(&["restore", followed, "--check"]), |ran| ran.code == 0);
}

#[test]
fn a_copy_that_has_a_later_base_without_the_commits_before_it_is_followed_only_without_that() {
    let site = Site::start(1, 1);
    for (name, place) in [("folder", local as fn(&Site, &str) -> String), ("bucket", shared)] {
        let (original, copied) = (&place(&site, name), &place(&site, &format!("{name}-copy")));
        let [from, to] = [original, copied].map(|it| it.trim_start_matches("file://"));
        follow(&site, original).process.kill();
        copy(from, to);
        let mut follower = Talk::start(site.command(&["backup", "--follow", original, "--base-every=1s"]));
        eventually(|| bases(original), |it| it.len() > 1);
        follower.process.kill();
        copy(&format!("{from}/base.2"), to);
        site.ok(&["put", name, "sold"]);

        let mut follower = Talk::start(site.command(&["backup", "--follow", copied, "--base-every=1s"]));
        assert_eq!(follower.process.wait(Duration::from_secs(30)).and_then(|it| it.code()), Some(1));
        assert!(site.refused(&["backup", "--follow", copied]).contains("move away base.2"));
        fs::rename(format!("{to}/base.2"), format!("{to}-stray")).unwrap();
        let _follower = Talk::start(site.command(&["backup", "--follow", copied, "--base-every=1s"]));
        eventually(|| bases(copied), |it| it.len() > 1);
        let target = Site::start(1, 1);
        target.ok(&["restore", copied]);
        assert_eq!(target.ok(&["scan"]), site.ok(&["scan"]));
    }
}

#[test]
fn a_restore_goes_on_with_its_own_base_and_parts_and_no_others() {
    let (site, target) = (Site::start(1, 1), Site::start(1, 1));
    let [original, fork, earlier] = &["original", "fork", "earlier"].map(|name| local(&site, name));
    site.ok(&["put", "seat", "free"]);
    follow(&site, original).process.kill();
    copy(original, fork);
    let first_manifest = fs::read(format!("{fork}/manifest")).unwrap();
    site.script("put seat sold\nput gate 1\n");
    let mut follower = Talk::start(site.command(&["backup", "--follow", original, "--base-every=1s"]));
    let _forks_follower = follow(&site, fork);
    eventually(|| bases(original), |it| it.len() > 1);
    let (until, expected) = (kept(&site, original, "order"), site.ok(&["scan"]));
    follower.process.kill();
    kept(&site, fork, "later");
    // As it was until the second base was whole.
    copy(original, earlier);
    fs::write(format!("{earlier}/manifest"), first_manifest).unwrap();

    interrupt(&target, earlier, &["--until", &until]);
    assert!(target.refused(&["restore", fork]).contains("another backup"));
    target.ok(&["restore", original]);
    assert_eq!(target.ok(&["scan"]), expected);
}

/// At this rate they take five seconds, and their bytes alone would take a third of one.
#[test]
fn a_paced_restore_allows_for_what_small_rows_count_as() {
    let (source, target) = (Site::start(1, 1), Site::start(1, 1));
    import(&source, &String::from_iter((0..41_000).map(|row| format!("{{\"key\":\"s{row}\",\"value\":\"\"}}\n"))));
    source.ok(&["put", "gate", ""]);
    source.ok(&["backup", "night"]);
    interrupt(&target, &local(&source, "night"), &["--rate-mib=1"]);
    let (owner, progress) = backup_support::progress(&target);
    assert!(Duration::from_micros(progress.deadline.tick() - owner.tick()) > Duration::from_secs(5), "{progress:?}");
}

#[test]
fn a_repeated_overwrite_finds_a_leftover_that_was_deleted_before_the_newest_base() {
    let (site, target) = (Site::start(1, 1), Site::start(1, 1));
    let live = &local(&site, "live");
    site.ok(&["put", "refunded", "ann"]);
    let mut follower = Talk::start(site.command(&["backup", "--follow", live, "--base-every=1s"]));
    follower.line();
    target.ok(&["restore", live]);
    let deleted = timestamp(&site.report(&["delete", "refunded"])["commit_ts"]);
    eventually(|| bases(live), |it| it.last() > Some(&deleted));
    assert!(target.refused(&["restore", live, "--overwrite"]).contains("refunded"));
    assert!(target.refused(&["restore", live, "--overwrite", "--shard=0"]).contains("refunded"));
}

#[test]
fn the_last_sound_base_is_not_deleted_for_a_damaged_one() {
    let (site, target) = (Site::start(1, 1), Site::start(1, 1));
    let live = &shared(&site, "live");
    site.ok(&["put", "seat", "ann"]);
    let mut follower = Talk::start(site.command(&["backup", "--follow", live, "--base-every=1s"]));
    follower.line();
    eventually(|| bases(live), |it| it.len() > 1);
    follower.process.kill();
    // Until no base is under way.
    let mut follower = follow(&site, live);
    let folder_of = |base: usize| site.folder.path().join(format!("live/base.{base}"));
    kept(&site, live, "order");
    let is_last = |count: &usize| !site.folder.path().join(format!("live/changes.{}/journal", count + 1)).exists();
    let count = eventually(|| bases(live).len(), is_last);
    let until = kept(&site, live, "order");
    follower.process.kill();
    for part in (2..=count).flat_map(|base| folder_of(base).join("parts").read_dir().unwrap()) {
        let path = part.unwrap().path();
        fs::write(&path, Vec::from_iter(fs::read(&path).unwrap().iter().map(|byte| !byte))).unwrap();
    }

    let mut follower = Talk::start(site.command(&["backup", "--follow", live, "--retain=1s", "--base-every=1h"]));
    assert_eq!(follower.process.wait(Duration::from_secs(30)).and_then(|it| it.code()), Some(1));
    target.ok(&["restore", live, "--until", &until]);
    assert_eq!(target.ok(&["scan"]), site.ok(&["scan"]));
}

#[test]
fn an_unfinished_restore_shows_no_superseded_version() {
    let (source, target) = (Site::start(1, 1), Site::start(1, 1));
    let live = &local(&source, "live");
    source.script("put gate 1\nput seat free\n");
    let mut follower = follow(&source, live);
    kept(&source, live, "other");
    source.ok(&["put", "seat", "sold"]);
    kept(&source, live, "other");
    follower.process.kill();
    for is_finished in [true, false] {
        interrupt(&target, live, &[]);
        let during = &target.ok(&["snapshot", &format!("during-{is_finished}")]).trim().to_owned();
        for read in [&["get", "seat"][..], &["scan"], &["put", "seat", "bob"], &["get", "not-yet-there"]] {
            assert_eq!(target.report(read)["kind"], "damaged", "{read:?}");
        }
        if is_finished {
            target.ok(&["restore", live]);
            assert_eq!(target.ok(&["get", "seat"]), "sold\n");
        } else {
            target.ok(&["delete", "--prefix", MARKER]);
            assert!(target.run(&["status"]).out.contains("reopen --shard 0"));
            assert!(target.refused(&["reopen", "--shard=0"]).contains("has not finished"));
            target.ok(&["reopen", "--shard=0", "--yes"]);
        }
        assert_eq!(target.report(&["get", "seat", "--at", during])["kind"], "too_old");
        for prefix in ["g", "o", "s"] {
            target.ok(&["delete", "--prefix", prefix]);
        }
    }
}

#[test]
fn an_unfinished_restore_calls_no_row_absent_that_it_has_yet_to_write() {
    let (source, target) = (Site::start(1, 1), Site::start(1, 1));
    source.ok(&["put", "gate", "sold"]);
    source.ok(&["backup", "night"]);
    interrupt(&target, &local(&source, "night"), &[]);
    assert_ne!(target.run(&["get", "gate"]).code, 3, "a sold seat reads as absent");
    let during = &target.ok(&["snapshot", "during"]).trim().to_owned();
    target.ok(&["split", "--to", "2"]);
    for call in [&["get", "gate"][..], &["scan"], &["put", "gate", "bob"]] {
        assert_eq!(target.report(call)["kind"], "damaged", "{call:?}");
    }
    assert!(target.script("begin\nadd takings 5\ncommit\n").out.contains("damaged"));
    for half in [local(&target, "half"), shared(&target, "shared-half")] {
        target.ok(&["backup", &half]);
        assert!(target.refused(&["restore", &half, "--check"]).contains("--incomplete"));
    }
    target.ok(&["restore", &local(&source, "night")]);
    assert_eq!(target.ok(&["scan"]), "gate\tsold\n");
    assert_eq!(target.report(&["get", "gate", "--at", during])["kind"], "too_old");
}

#[test]
fn an_import_names_an_unfinished_restore_and_no_bulk_write_passes_its_shards() {
    let (source, target) = (Site::start(1, 1), Site::start(1, 2));
    source.ok(&["put", "gate", "free"]);
    source.ok(&["backup", "night"]);
    interrupt(&target, &local(&source, "night"), &[]);
    for import in [&["import"][..], &["import", "--overwrite"]] {
        let ran = run(target.command(import), br#"{"key":"gate","value":"sold"}"#);
        assert!(ran.code == 1 && ran.err.contains("unfinished restore") && !ran.err.contains("--overwrite"), "{ran:?}");
    }
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut loader = leasehold::Client::connect(target.cluster.endpoints()).await.unwrap().loader();
        loader.put("gate", "sold").await.unwrap();
        assert!(matches!(loader.flush().await, Err(leasehold::Error::Damaged { .. })));
    });
}

#[test]
fn a_repeat_does_without_the_backups_later_commits_only_if_it_is_told_to() {
    let (source, targets) = (Site::start(1, 1), [Site::start(1, 1), Site::start(1, 1)]);
    let live = &local(&source, "live");
    let _follower = follow(&source, live);
    kept(&source, live, "gate");
    let end = || timestamp(&source.report(&["restore", live, "--check"])["timestamp"]);
    interrupt(&targets[0], live, &[]);
    let rehearsed = timestamp(&targets[1].report(&["restore", live])["timestamp"]);
    eventually(end, |&end| end > rehearsed);
    assert!(targets[1].run(&["restore", live]).err.contains("had ended already"), "time alone has passed");

    kept(&source, live, "sale");
    for target in targets {
        let refusal = target.refused(&["restore", live]);
        let until = refusal.trim_end().rsplit_once("add --until ").expect(&refusal).1;
        target.ok(&["restore", live, "--until", until]);
        assert_eq!(target.ok(&["scan"]), "gate\tkept\n");
    }
}

#[test]
fn nodes_follow_a_link_to_where_it_points_now() {
    let site = Site::start(1, 1);
    site.ok(&["put", "seat", "ann"]);
    for night in ["monday", "tuesday"] {
        fs::create_dir(local(&site, night)).unwrap();
        std::os::unix::fs::symlink(night, local(&site, "latest")).unwrap();
        site.ok(&["backup", &shared(&site, "latest")]);
        fs::remove_file(local(&site, "latest")).unwrap();
        assert_eq!(site.report(&["restore", &shared(&site, night), "--check"])["rows"], 1);
    }
}
