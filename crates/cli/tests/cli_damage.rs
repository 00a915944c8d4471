//! Real files are damaged. A row that one replica can read is mended onto the others, and only an operator gives up the rest.

mod cli_support;
mod damage_support;
mod server_support;

use cli_support::{Site, Talk, eventually};
use damage_support::{LARGE, ROWS, SMALL, key, listing, scattered, sparing_last_copies, value};
use leasehold_check::chaos::disks;
use leasehold_local::{Options, Process};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde_json::json;
use server_support::{free_address, http_get};
use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::Command;
use std::time::{Duration, Instant};

#[test]
fn scrub_succeeds_only_once_it_has_seen_every_replica() {
    let mut site = Site::with_orders();
    let report = site.report(&["scrub"]);
    assert_eq!(json!([report["ok"], report["scrubbed"], report["mended"]]), json!([true, 6, 0]), "{report}");
    assert!(report["scrubbed_bytes"].as_u64().unwrap() > 3 * listing(0..ROWS).len() as u64, "{report}");
    assert!(site.refused(&["scrub", "--shard", "1"]).contains("shards are 0 to 0"));
    assert!(site.refused(&["scrub", "--node", "db9:7400"]).contains("no node"));
    assert!(site.refused(&["abandon-range", "--shard", "0", "--yes"]).contains("no range"));

    site.cluster.kill(2);
    let (ran, nodes) = (site.run(&["scrub"]), site.cluster.endpoints());
    assert!(ran.code == 1 && ran.out.contains(&format!("on {}: its node is down", nodes[2])), "{ran:?}");
    assert!(site.ok(&["scrub", "--node", &nodes[0], "--shard", "0"]).contains("1 of 1 replica"));
}

/// A compaction can meet a table's damage before any `scrub` does, but it reads no value file that has no garbage.
fn has_large_values(rows: &[Vec<usize>; 3]) -> bool {
    rows.iter().flatten().any(|&row| value(row).len() == value(LARGE).len())
}

/// Right after a `scrub`, which must have left nothing for reads or another pass to find.
#[track_caller]
fn assert_all_is_mended(site: &Site) {
    let mended = site.mended();
    assert!(mended > 0);
    site.assert_has_all_orders();
    assert_eq!((site.scrub(), site.mended()), (0, mended));
}

/// Each round damages rows on the replicas that were sound in the one before, so it needs that one's mending.
/// A block that has a row's last copy is damaged once the other copies are mended.
#[test]
fn three_replicas_that_are_damaged_in_different_places_mend_each_other() {
    let (mut site, mut rows) = (Site::with_orders(), scattered(1));
    let mut mended = [const { BTreeSet::new() }; 3];
    for reads_first in [false, true, false] {
        let harmed = sparing_last_copies(&rows, &mended);
        let mut spared = rows.clone();
        spared.iter_mut().zip(&harmed).for_each(|(rows, harmed)| rows.retain(|row| !harmed.contains(row)));
        for mut turn in [harmed, spared].into_iter().filter(|turn| turn.iter().any(|rows| !rows.is_empty())) {
            if !has_large_values(&turn) {
                turn[0].push(0);
            }
            site.damage(&turn);
            mended.iter_mut().zip(turn).for_each(|(mended, rows)| mended.extend(rows));
            if reads_first {
                site.assert_has_all_orders();
            }
            assert!(site.scrub() > 0 || reads_first);
            assert_all_is_mended(&site);
        }
        rows.rotate_left(1);
    }
    eventually(|| site.report(&["status"]), |status| status["healthy"] == true);
}

#[test]
fn random_bytes_flip_under_running_nodes() {
    let (mut site, mut rng) = (Site::with_orders(), SmallRng::seed_from_u64(2));
    for sound in 0..3 {
        for file in (0..3).filter(|&node| node != sound).flat_map(|node| site.files(node)) {
            // A compaction may have deleted it since.
            _ = disks::flip(&file, &mut rng);
        }
        site.write((0..ROWS).step_by(7).map(|row| (key(row), value(row))));
        site.scrub();
        (0..3).for_each(|node| assert_eq!(site.cluster.reap(node), None));
        (0..3).for_each(|node| site.cluster.restart(node).unwrap());
        site.assert_has_all_orders();
    }
}

#[test]
fn a_move_keeps_rows_that_are_sound_only_on_the_replica_that_leaves() {
    let (mut site, mut rows) = (Site::with_orders(), scattered(3));
    rows[0].retain(|row| ![LARGE, SMALL].map(|it| it / 100).contains(&(row / 100)));
    rows[1..].iter_mut().for_each(|rows| rows.extend([LARGE, SMALL]));
    rows.iter_mut().for_each(|rows| (rows.sort(), rows.dedup()).1);
    site.damage(&rows);
    let mut command = site.command(&["node", "--dir", "fresh", "--listen", "127.0.0.1:0", "--cores", "1"]);
    command.stderr(fs::File::create(site.folder.path().join("fresh.log")).unwrap());
    let mut fresh = Talk::start(command);
    let old = site.cluster.node(0).address.clone();
    site.ok(&["add-node", &fresh.listening_on()]);
    site.ok(&["drain-node", &old, "--no-wait"]);
    eventually(|| site.run(&["remove-node", &old]), |ran| ran.code == 0);
    site.cluster.kill(0);
    // The newcomer's disk may be the next to go, so the two that stayed must have everything.
    drop(fresh);
    site.assert_has_all_orders();
}

#[cfg(target_os = "linux")]
#[test]
fn sectors_that_cannot_be_read_are_mended_and_end_no_node() {
    let mut site = Site::with_orders();
    let (library, source) = (site.folder.path().join("bad_sectors.so"), "tests/damage_support/bad_sectors.rs");
    let built =
        Command::new("rustc").args(["--edition=2024", "--crate-type=cdylib", source, "-o"]).arg(&library).status();
    assert!(built.unwrap().success());
    (0..3).for_each(|node| site.cluster.kill(node));
    let mut nodes = Vec::from_iter(scattered(4).into_iter().enumerate().map(|(node, rows)| {
        // An open file keeps its inode from going to a new one.
        let places = site.places_of(node, &rows).into_iter().map(|(file, at)| (fs::File::open(file).unwrap(), at));
        let places = Vec::from_iter(places);
        let list = Vec::from_iter(places.iter().map(|(file, at)| format!("{}:{at}", file.metadata().unwrap().ino())));
        let mut command = site.node_by_hand(node);
        command.env("LD_PRELOAD", &library).env("BAD_SECTORS", list.join(","));
        (Process::spawn(command).unwrap(), places)
    }));
    eventually(|| site.run(&["status"]), |ran| ran.code == 0);
    assert!(has_large_values(&scattered(4)) && site.scrub() > 0);
    assert_all_is_mended(&site);
    assert_eq!(site.scrub(), 0);
    nodes.iter_mut().for_each(|(process, _)| assert_eq!(process.exit_status(), None));
}

#[test]
fn rows_that_no_replica_has_fail_by_name_until_an_operator_gives_them_up() {
    let mut site = Site::with_orders();
    site.ok(&["backup", "before"]);
    site.damage(&[(); 3].map(|()| vec![LARGE, SMALL]));
    let (metrics, mut command) = (free_address(), site.node_by_hand(0));
    command.args(["--metrics", &metrics]);
    let watched = Process::spawn(command).unwrap();
    let gauge = |name| {
        let (page, start) = (http_get(&metrics, "/metrics"), format!("leasehold_{name}{{group=\"0\"}} "));
        page.lines().find_map(|line| line.strip_prefix(&start)?.parse::<u64>().ok()).unwrap()
    };
    let report = site.report(&["scrub"]);
    let lost = report["lost"].as_array().unwrap().clone();
    let is_lost = |row: usize| {
        lost.iter().any(|it| (it["start"].as_str().unwrap()..it["end"].as_str().unwrap()).contains(&&*key(row)))
    };
    assert!(report["ok"] == false && is_lost(LARGE) && is_lost(SMALL), "{report}");
    assert!((0..ROWS).filter(|&row| is_lost(row)).count() < 100, "{report}");
    let failure = site.report(&["get", &key(LARGE)]);
    assert!(failure["kind"] == "damaged" && failure["error"].as_str().unwrap().contains(&key(LARGE)), "{failure}");
    assert_eq!(site.ok(&["get", &key(0)]).trim_end(), value(0));
    assert!(site.refused(&["backup", "after"]).contains("is damaged on every replica"));
    let status = site.ok(&["status"]);
    assert!(status.contains(&key(LARGE)) && status.contains("abandon-range --shard 0"), "{status}");

    assert_eq!(["damaged_ranges", "lost_ranges"].map(gauge), [2, 2]);
    assert!(gauge("damage_found_total") >= 2 && gauge("scrub_timestamp_seconds") > 0);

    let preview = site.run(&["abandon-range", "--shard", "0"]);
    assert!(preview.code == 1 && preview.out.contains(&key(LARGE)) && preview.err.contains("--yes"), "{preview:?}");
    assert!(site.refused(&["abandon-range", "--shard", "0", "--key", "a", "--yes"]).contains("no range"));
    site.ok(&["abandon-range", "--shard", "0", "--key", &key(LARGE), "--yes"]);
    let codes = || [LARGE, SMALL].map(|row| site.run(&["get", &key(row)]).code);
    assert!(site.refused(&["reopen", "--shard", "0"]).contains("a sold seat would look free"));
    assert_eq!(codes(), [1, 1]);
    site.ok(&["reopen", "--shard", "0", "--yes"]);
    assert_eq!(codes(), [3, 1]);
    site.ok(&["abandon-range", "--shard", "0", "--yes"]);
    site.scrub();
    assert_eq!(["damaged_ranges", "lost_ranges"].map(gauge), [0, 0]);

    drop(watched);
    (0..3).for_each(|node| site.cluster.restart(node).unwrap());
    assert_eq!(site.report(&["get", &key(SMALL)])["kind"], "damaged");
    assert!(site.refused(&["backup", "after"]).contains("is damaged on every replica"));
    site.ok(&["reopen", "--shard", "0", "--yes"]);
    let left = site.ok(&["scan", "a", "z"]);
    let missing = Vec::from_iter((0..ROWS).filter(|&row| !left.contains(&format!("{}\t", key(row)))));
    assert!(missing.iter().all(|&row| is_lost(row)), "{missing:?}");
    assert!(site.refused(&["restore", "before", "--shard", "0"]).contains("has been reopened"));
    site.ok(&["restore", "before", "--shard", "0", "--overwrite"]);
    site.assert_has_all_orders();
}

#[test]
fn nothing_is_given_up_that_a_node_which_is_down_may_have() {
    let mut site = Site::with_orders();
    site.damage(&[vec![LARGE], vec![LARGE], vec![]]);
    eventually(|| site.report(&["status"]), |status| status["healthy"] == true);
    site.cluster.kill(2);
    let away = site.cluster.node(2).address.clone();
    assert_eq!(site.report(&["scrub"])["lost"][0]["start"], key(LARGE));
    assert!(site.ok(&["status"]).contains(&format!("Bring back {away}")));
    site.refused(&["abandon-range", "--shard", "0", "--yes"]);
    site.cluster.restart(2).unwrap();
    site.scrub();
    site.cluster.kill(2);
    site.assert_has_all_orders();
}

/// Node 2 is older than every log and than the history, so nothing shows that its copies are current.
#[test]
fn an_old_store_is_cut_down_to_the_lost_rows_through_crashes_and_those_go_once_they_are_given_up() {
    let node_args = vec!["--checkpoint-kib=64".into(), "--purge-within=3s".into()];
    let history = Some(Duration::from_secs(2));
    let mut site = Site::with(|options| Options { nodes: 3, shards: 1, node_args, history, ..options });
    site.write((0..ROWS).map(|row| (key(row), value(row))));
    site.flush();
    let has = |site: &Site, node, row: usize| !site.places(node, &format!("[{row:04}]")).is_empty();
    let shard_at = |site: &Site, node: usize| {
        let session = leasehold_net::Session::open(&site.cluster.node(node).address, None, Duration::from_secs(30));
        session.ok()?.status().ok()?.replicas.into_iter().find(|it| it.group == 0)
    };
    let missed = shard_at(&site, 2).unwrap().last_index + 10;
    site.cluster.kill(2);
    let deleted = [300, 951];
    deleted.iter().for_each(|&row| _ = site.ok(&["delete", &key(row)]));
    let is_outrun = || {
        site.write([("z-padding".into(), "-".repeat(300_000))].into_iter());
        let is_past = |node| shard_at(&site, node).unwrap().first_index > missed;
        (0..2).all(|node| is_past(node) && !deleted.iter().any(|&row| has(&site, node, row)))
    };
    eventually(is_outrun, |&it| it);
    assert!(deleted.iter().all(|&row| has(&site, 2, row)));
    site.damage(&[vec![LARGE, SMALL], vec![LARGE, SMALL], vec![]]);

    // It is killed whenever it has one more store than ever before.
    let stores = |site: &Site| fs::read_dir(site.cluster.node(2).dir.join("stores")).unwrap().count();
    let (mut most, began) = (stores(&site), Instant::now());
    while deleted.iter().any(|&row| has(&site, 2, row)) {
        assert!(began.elapsed() < Duration::from_secs(120), "the old store keeps a deleted row");
        for _ in 0..100 {
            if most < 6 && stores(&site) > most {
                most += 1;
                site.cluster.kill(2);
                site.cluster.restart(2).unwrap();
            }
            std::thread::sleep(Duration::from_millis(1));
        }
    }
    let older = format!("{} has older copies", site.cluster.node(2).address);
    for _ in 0..2 {
        eventually(
            || shard_at(&site, 2),
            |it| it.as_ref().is_some_and(|it| it.is_current && it.integrity.older_copy.is_some()),
        );
        eventually(|| site.ok(&["status"]), |status| status.contains(&older));
        site.cluster.kill(2);
        assert!(has(&site, 2, LARGE) && has(&site, 2, SMALL), "the last copy is gone");
        site.cluster.restart(2).unwrap();
    }
    assert_eq!(site.report(&["get", &key(SMALL)])["kind"], "damaged");
    eventually(|| site.run(&["abandon-range", "--shard", "0", "--yes"]), |ran| ran.code == 0);
    eventually(|| (stores(&site), has(&site, 2, LARGE) || has(&site, 2, SMALL)), |&left| left == (2, false));
}

#[test]
fn the_last_disk_rebuilds_the_others_although_it_is_damaged() {
    let mut site = Site::with_orders();
    site.damage(&[vec![LARGE], vec![], vec![]]);
    (0..3).for_each(|node| site.cluster.kill(node));
    (1..3).for_each(|node| disks::empty(&site.cluster.node(node).dir).unwrap());
    (0..3).for_each(|node| site.cluster.restart(node).unwrap());
    let repair = || {
        site.run(&["accept-risk", &site.cluster.node(1).address, "--yes"]);
        site.run(&["status"])
    };
    eventually(repair, |ran| ran.code == 0);
    site.take_up_name();
    assert_eq!(site.report(&["scrub"])["lost"][0]["start"], key(LARGE));
    site.cluster.kill(0);

    assert!(site.refused(&["backup", "rest", "--skip", "0", "b", "a"]).contains("lower key first"));
    site.ok(&[
        "backup",
        "rest",
        "--skip",
        "0",
        &key(LARGE),
        &key(LARGE),
        "--skip",
        "0",
        "y",
        "zz",
        "--skip",
        "0",
        "x",
        "z",
    ]);
    let new = Site::start(1, 2);
    new.ok(&["restore", site.folder.path().join("rest").to_str().unwrap(), "--incomplete"]);
    assert!(new.ok(&["scan"]) == listing((0..ROWS).filter(|&row| row != LARGE)));
}

#[test]
fn a_backup_skips_rows_only_on_the_shard_that_is_named() {
    let site = Site::start(1, 4);
    let keys = Vec::from_iter((0..20).map(|row| format!("order/{row:02}")));
    let mut holder = site.shell(&["--lease", "10m"]);
    holder.ok(&["begin", &format!("lock {}", keys.join(" "))]);
    let locks = site.report(&["locks"])["locks"].as_array().unwrap().clone();
    keys.iter().for_each(|key| _ = holder.ok(&[&format!("put {key} paid")]));
    holder.ok(&["commit"]);
    let shard = &locks[0]["shard"];

    for no_shard in ["4", "order/00"] {
        assert!(site.refused(&["backup", "rest", "--skip", no_shard, "a", "z"]).contains("shard"));
    }
    site.ok(&["backup", "rest", "--skip", &shard.to_string(), "a", "z"]);
    let new = Site::start(1, 2);
    new.ok(&["restore", site.folder.path().join("rest").to_str().unwrap(), "--incomplete"]);
    let others = locks.iter().filter(|lock| lock["shard"] != *shard);
    let others = String::from_iter(others.map(|lock| format!("{}\tpaid\n", lock["key"].as_str().unwrap())));
    assert!(!others.is_empty());
    assert_eq!(new.ok(&["scan"]), others);
}

#[test]
fn rows_that_are_only_in_damaged_wals_outlive_a_restart_after_a_scrub() {
    let mut site = Site::start(3, 1);
    let rows = [1, 11, 21];
    site.write((0..30).map(|row| (key(row), value(row))));
    for (node, row) in rows.into_iter().enumerate() {
        let flip = |file: fs::DirEntry| {
            let text = fs::read(file.path()).ok()?;
            let at = text.windows(6).position(|bytes| bytes == &value(row).as_bytes()[..6])?;
            fs::File::options().write(true).open(file.path()).ok()?.write_all_at(b"Z", at as u64).ok()
        };
        let folder = site.cluster.node(node).dir.join("log");
        eventually(|| fs::read_dir(&folder).unwrap().flatten().find_map(flip), Option::is_some);
    }
    site.scrub();
    (0..3).for_each(|node| site.cluster.kill(node));
    (0..3).for_each(|node| site.cluster.restart(node).unwrap());
    assert!((0..3).all(|node| !site.cluster.node(node).dir.join("log.damaged").exists()));
    assert_eq!(site.ok(&["scan"]), listing(0..30));
}

#[test]
fn more_lost_ranges_than_status_lists_are_given_up_in_one_call() {
    let mut site = Site::with_orders();
    let lost = Vec::from_iter((0..ROWS).step_by(30));
    site.damage(&[(); 3].map(|()| lost.clone()));
    assert_eq!(site.report(&["scrub"])["damaged"], 3 * lost.len());
    let said = site.ok(&["abandon-range", "--shard", "0", "--yes"]);
    assert!(said.contains("- 24 more ranges") && said.contains("Gave up 40 ranges"), "{said}");
    site.scrub();
    site.ok(&["reopen", "--shard", "0", "--yes"]);
    assert_eq!(site.ok(&["scan", "a", "z"]), listing((0..ROWS).filter(|row| !lost.contains(row))));
}

#[test]
fn abandon_range_waits_until_the_leader_has_asked_its_peers() {
    let mut site = Site::with_orders();
    site.damage(&[(); 3].map(|()| vec![LARGE]));
    eventually(|| site.report(&["status"]), |status| status["healthy"] == true);
    // The leader waits 3 s for its answer.
    site.cluster.kill((site.cluster.leader(0).unwrap_or(0) + 1) % 3);
    let _scrub = Talk::start(site.command(&["scrub"]));
    let has_found = |replica: &&serde_json::Value| replica["damaged_ranges"] == 1;
    eventually(
        || site.report(&["status"]),
        |status| status["shards"][0]["replicas"].as_array().unwrap().iter().filter(has_found).count() == 2,
    );
    let preview = site.run(&["abandon-range", "--shard", "0"]);
    assert!(preview.out.contains(&key(LARGE)) && preview.err.contains("--yes"), "{preview:?}");
}
