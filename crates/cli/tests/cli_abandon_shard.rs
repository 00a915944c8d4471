//! An operator gives up a shard that has no store left, and the others serve.

mod cli_support;

use cli_support::{Site, eventually};
use std::fs;
use std::process::Stdio;

const ROWS: usize = 12;

fn key(row: usize) -> String {
    format!("order/{row:02}")
}

#[test]
fn the_sound_shard_serves_and_the_other_is_restored_once_its_last_store_is_given_up() {
    // A call that names the layout from before a split is told only that the shard has moved.
    let mut site = Site::start(3, 1);
    site.ok(&["split", "--to", "2"]);
    let keys = Vec::from_iter((0..ROWS).map(key));
    let mut buyer = site.shell(&["--lease", "10m"]);
    buyer.ok(&["begin", &format!("lock {}", keys.join(" "))]);
    let locks = site.report(&["locks"])["locks"].as_array().unwrap().clone();
    let on = |shard: u64| {
        Vec::from_iter(locks.iter().filter(|it| it["shard"] == shard).map(|it| it["key"].as_str().unwrap()))
    };
    let (sound, lost) = (on(0), on(1));
    buyer.ok(&["rollback"]);
    // One by one, or the other shard would still have the values that a commit had carried.
    keys.iter().for_each(|key| _ = buyer.ok(&[&format!("put {key} paid")]));
    site.ok(&["backup", "before"]);
    // Her primary is the shard that will be lost.
    buyer.ok(&[
        "begin",
        &format!("lock {}", lost[0]),
        &format!("lock {}", sound[1]),
        &format!("put {} late", sound[1]),
    ]);
    assert!(site.refused(&["abandon-shard", "--shard", "1", "--yes"]).contains("has a store of shard 1"));
    assert!(site.refused(&["abandon-shard", "--shard", "2", "--yes"]).contains("0 to 1"));

    // Two disks are lost, and on the third the files of shard 1 are garbage.
    let nodes = [0, 1, 2].map(|node| site.cluster.node(node).clone());
    site.cluster.kill(2);
    // That takes both of the others, so the first then has all of shard 0.
    eventually(|| site.run(&["put", sound[0], "refunded"]), |ran| ran.code == 0);
    (0..2).for_each(|node| site.cluster.kill(node));
    let list = |folder| fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let store =
        list(nodes[0].dir.join("stores")).find(|it| it.file_name().unwrap().to_str().unwrap().starts_with("1-"));
    list(store.unwrap()).for_each(|file| fs::write(file, "garbage").unwrap());
    nodes[1..].iter().for_each(|node| fs::remove_dir_all(&node.dir).unwrap());
    (0..2).for_each(|node| site.cluster.restart(node).unwrap());
    let refusal = || site.refused(&["abandon-shard", "--shard", "1", "--yes"]);
    eventually(refusal, |said| said.contains(&format!("{} does not answer", nodes[2].address)));
    site.cluster.restart(2).unwrap();
    let dry_run = || site.run(&["abandon-shard", "--shard", "1"]);
    eventually(dry_run, |ran| ran.err.contains("repeat this with --yes"));
    // It waits in vain for the unsafe recovery to end.
    let mut unsafe_recovery =
        site.command(&["accept-risk", &nodes[1].address, "--yes"]).stdout(Stdio::null()).spawn().unwrap();
    eventually(|| site.run(&["status"]), |ran| ran.out.contains("abandon-shard --shard 1"));
    eventually(dry_run, |ran| ran.code != 0 && ran.out.contains(&format!("- \"{}\"", sound[1])));

    assert!(site.ok(&["abandon-shard", "--shard", "1", "--yes"]).contains("Shard 1 is empty now"));
    eventually(|| site.run(&["status"]), |ran| ran.code == 0);
    unsafe_recovery.wait().unwrap();
    site.take_up_name();
    assert!(site.refused(&["abandon-shard", "--shard", "1", "--yes"]).contains("has a store of shard 1"));
    let rows = |keys: &[&str], changed: &[(&str, &str)]| {
        let value = |key| changed.iter().find(|(it, _)| *it == key).map_or("paid", |(_, value)| value);
        String::from_iter(keys.iter().map(|&key| format!("{key}\t{}\n", value(key))))
    };
    assert_eq!(buyer.ask("commit")["ok"], false);
    // That shell lacks the new name, so ask another whether her row is free.
    let mut buyer = site.shell(&[]);
    buyer.ok(&["begin", &format!("lock {}", sound[1]), "rollback"]);
    let found = String::from_iter(sound.iter().map(|key| format!("{key}\t{}", site.ok(&["get", key]))));
    assert_eq!(found, rows(&sound, &[(sound[0], "refunded")]));
    lost.iter().for_each(|key| assert_eq!(site.report(&["get", key])["kind"], "damaged", "{key} was sold"));
    [&["scan"][..], &["backup", "after"]].into_iter().for_each(|it| assert!(site.refused(it).contains("shard 1")));
    assert!(site.ok(&["status"]).contains("restore BACKUP --shard 1"));
    // Only a restore can scan that shard now. It finds every row of it gone, and no other row that differs.
    let differing = site.ok(&["restore", "before", "--prefix", "order/", "--dry-run", "--json"]);
    let key_of = |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["key"].as_str().unwrap().to_owned();
    let expected = keys.iter().filter(|key| *key == sound[0] || lost.contains(&key.as_str()));
    assert_eq!(Vec::from_iter(differing.lines().map(key_of)), Vec::from_iter(expected.cloned()));
    site.ok(&["restore", "before", "--prefix", lost[2]]);
    site.ok(&["restore", "before", "--shard", "0"]);
    assert_eq!(site.report(&["get", lost[1]])["kind"], "damaged");

    fs::write(site.folder.path().join("newer"), format!(r#"{{"key": "{}", "value": "imported"}}"#, lost[3])).unwrap();
    buyer.ok(&["begin", &format!("put {} newer", lost[0]), &format!("put {} paid", sound[1]), "commit"]);
    site.ok(&["import", "newer", "--overwrite"]);
    site.ok(&["restore", "before", "--shard", "1"]);
    assert_eq!(site.report(&["status"])["shards"][1]["awaits_restore"], false);
    (0..3).for_each(|node| site.cluster.kill(node));
    (1..3).for_each(|node| site.cluster.restart(node).unwrap());
    site.cluster.restart(0).unwrap();
    let all = Vec::from_iter(keys.iter().map(String::as_str));
    let scanned = eventually(|| site.run(&["scan"]), |ran| ran.code == 0).out;
    assert_eq!(scanned, rows(&all, &[(sound[0], "refunded"), (lost[0], "newer"), (lost[3], "imported")]));
}

#[test]
fn a_shard_is_restored_although_every_snapshot_name_is_taken() {
    let mut site = Site::start(1, 1);
    site.ok(&["put", "seat", "ann"]);
    site.ok(&["backup", "night"]);
    site.cluster.kill(0);
    let list = |folder| fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let store = list(site.cluster.node(0).dir.join("stores"))
        .find(|it| it.file_name().unwrap().to_str().unwrap().starts_with("0-"));
    list(store.unwrap()).for_each(|file| fs::write(file, "garbage").unwrap());
    site.cluster.restart(0).unwrap();
    eventually(|| site.run(&["abandon-shard", "--shard", "0", "--yes"]), |ran| ran.code == 0);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let db = leasehold::Client::connect(site.cluster.endpoints()).await.unwrap();
        let snapshot = db.snapshot().await.unwrap();
        for number in 0..leasehold_proto::MAX_NAMED_SNAPSHOTS {
            snapshot.keep(&format!("day-{number}"), None).await.unwrap();
        }
    });

    site.ok(&["restore", "night", "--shard", "0"]);
    assert_eq!(site.ok(&["scan"]), "seat\tann\n");
    assert!(site.refused(&["snapshot", "one-more"]).contains("too many named snapshots"));
}
