//! Times of day around an outage of the meta group, for a snapshot and for a continuous backup.

mod backup_support;
mod cli_support;

use backup_support::{follow, kept, local};
use cli_support::Site;
use std::thread::sleep;
use std::time::Duration;

/// With half a second on either side in which nothing happens.
fn moment() -> String {
    sleep(Duration::from_millis(500));
    let now = jiff::Timestamp::now().to_string();
    sleep(Duration::from_millis(500));
    now
}

#[test]
fn a_time_shows_no_commit_that_was_made_later_without_the_oracle() {
    let mut site = Site::start(6, 1);
    let status = site.report(&["status"]);
    let homes = |group: &serde_json::Value| {
        let is_home = |node: &usize| group["replicas"].to_string().contains(&site.cluster.endpoints()[*node]);
        Vec::from_iter((0..6).filter(is_home))
    };
    let (meta, shard) = (homes(&status["meta"]), homes(&status["shards"][0]));
    let paused = Vec::from_iter(meta.iter().copied().filter(|node| !shard.contains(node)));
    assert!(paused.len() >= 2, "the meta group cannot stop alone: {status}");

    let backup = local(&site, "live");
    let _following = follow(&site, &backup);
    site.ok(&["put", "seat", "free"]);
    kept(&site, &backup, "before");
    let before = moment();
    let mut ann = site.shell(&["--lease", "1m"]);
    ann.ok(&["begin", "lock seat", "put seat ann"]);
    paused.iter().for_each(|&node| site.cluster.pause(node));
    let during = moment();
    ann.ok(&["commit"]);
    paused.iter().for_each(|&node| site.cluster.resume(node));
    site.cluster.wait_until_serving(Duration::from_secs(30)).unwrap();
    kept(&site, &backup, "after");
    let after = moment();
    kept(&site, &backup, "last");

    assert_eq!([&before, &after].map(|at| site.ok(&["get", "seat", "--at", at])), ["free\n", "ann\n"]);
    let refusal = site.refused(&["get", "seat", "--at", &during]);
    let offered = refusal.split_once("Give the timestamp").expect(&refusal).1.split(' ');
    let offered = offered.filter(|word| word.parse::<u64>().is_ok());
    assert_eq!(Vec::from_iter(offered.map(|at| site.ok(&["get", "seat", "--at", at]))), ["free\n", "ann\n"]);

    let check = |until| ["restore", &backup, "--check", "--until", until];
    assert!(site.refused(&check(&during)).contains("while the meta group was out of reach"));
    [&before, &after].into_iter().for_each(|until| _ = site.ok(&check(until)));
}
