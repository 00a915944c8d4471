//! An operator gets the sound rows off the last disk, which has a flipped bit.

mod cli_support;

use cli_support::{BINARY, Site, eventually};
use leasehold_local::{Cluster, NodeEntry, Options};
use std::fs;
use std::path::{Path, PathBuf};

const ROWS: usize = 20;

fn value(row: usize) -> String {
    format!("<{row:03}>").repeat(4_000)
}

/// The value files that have `text`, and where. A compaction may have made a copy.
fn find(node: &Path, text: &'static str) -> impl Iterator<Item = (PathBuf, usize)> {
    let list = |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let files = list(node.join("stores")).flat_map(list);
    files.filter(|file| file.extension().is_some_and(|it| it == "values")).filter_map(move |file| {
        let at = fs::read(&file).ok()?.windows(text.len()).position(|bytes| bytes == text.as_bytes())?;
        Some((file, at))
    })
}

#[test]
fn status_and_the_log_lead_to_a_backup_of_all_but_the_damaged_row() {
    let folder = tempfile::tempdir().unwrap();
    let (binary, node_args) = (Some(BINARY.into()), vec!["--checkpoint-kib".into(), "64".into()]);
    let options = Options { binary, node_args, nodes: 3, shards: 1, ..Options::new(folder.path().join("cluster")) };
    let mut site = Site { cluster: Cluster::start(options).unwrap(), folder };
    let nodes = [0, 1, 2].map(|node| site.cluster.node(node).clone());
    let put = |key: &str, value: &str| eventually(|| site.run(&["put", key, value]), |ran| ran.code == 0);
    (0..ROWS).for_each(|row| _ = put(&format!("order/{row:02}"), &value(row)));
    // The last is flushed only after a checkpoint that has the orders, so no replay writes those again.
    for last in ["<one>", "<two>", "<three>"] {
        put("z", &last.repeat(5_000));
        eventually(|| (put("padding", &value(999)), find(&nodes[0].dir, last).next()).1, Option::is_some);
    }
    (0..3).for_each(|node| site.cluster.kill(node));
    for (file, at) in find(&nodes[0].dir, "<007><007>") {
        let mut bytes = fs::read(&file).unwrap();
        bytes[at] ^= 4;
        fs::write(&file, bytes).unwrap();
    }
    nodes[1..].iter().for_each(|node| fs::remove_dir_all(&node.dir).unwrap());
    (0..3).for_each(|node| site.cluster.restart(node).unwrap());

    let repair = || {
        site.run(&["accept-risk", &nodes[1].address, "--yes"]);
        site.run(&["status"])
    };
    eventually(repair, |ran| ran.code == 0);
    assert!(fs::read_to_string(&nodes[0].log).unwrap().contains("order/07"));
    // The others have its files, so the rest does without it.
    let has_copy = |node: &NodeEntry| fs::read_to_string(&node.log).unwrap().contains("shard 0: installed a snapshot");
    eventually(|| nodes[1..].iter().all(has_copy), |&both| both);
    eventually(
        || site.report(&["status"]),
        |status| status["shards"][0]["replicas"].as_array().unwrap().iter().all(|it| it["waiting"].is_null()),
    );
    let await_advice = |site: &Site| {
        let status = eventually(|| site.run(&["status"]), |ran| ran.code == 0 && ran.out.contains("backup --skip"));
        assert!(!status.out.contains("order/07"), "{status:?}");
    };
    await_advice(&site);
    (0..3).for_each(|node| site.cluster.kill(node));
    (0..3).for_each(|node| site.cluster.restart(node).unwrap());
    await_advice(&site);
    site.cluster.kill(0);
    await_advice(&site);

    assert!(site.refused(&["backup", "rest", "--skip", "0", "b", "a"]).contains("lower key first"));
    site.ok(&[
        "backup", "rest", "--skip", "0", "order/07", "order/07", "--skip", "0", "q", "zz", "--skip", "0", "p", "r",
    ]);
    let new = Site::start(1, 2);
    new.ok(&["restore", site.folder.path().join("rest").to_str().unwrap()]);
    let sound = (0..ROWS).filter(|&row| row != 7).map(|row| format!("order/{row:02}\t{}\n", value(row)));
    assert!(new.ok(&["scan"]) == String::from_iter(sound));
}

#[test]
fn a_backup_skips_rows_only_on_the_shard_that_is_named() {
    let site = Site::start(1, 4);
    let keys = Vec::from_iter((0..ROWS).map(|row| format!("order/{row:02}")));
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
    new.ok(&["restore", site.folder.path().join("rest").to_str().unwrap()]);
    let others = locks.iter().filter(|lock| lock["shard"] != *shard);
    let others = String::from_iter(others.map(|lock| format!("{}\tpaid\n", lock["key"].as_str().unwrap())));
    assert!(!others.is_empty());
    assert_eq!(new.ok(&["scan"]), others);
}
