//! `status`, `locks` and the web page's data against a real cluster.

mod cli_support;

use cli_support::{Site, Talk, eventually};
use leasehold_local::{Flow, Options};
use leasehold_net::Session;
use serde_json::{Value, json};
use std::io::{Read, Write};

#[test]
fn status_names_the_nodes_to_start() {
    let mut site = Site::start(3, 4);
    let addresses = site.cluster.endpoints();
    let healthy = eventually(|| site.report(&["status"]), |status| status["healthy"] == true);
    let shards = healthy["shards"].as_array().unwrap();
    assert_eq!(shards.len(), 4);
    assert!(shards.iter().all(|shard| addresses.iter().any(|address| shard["leader"] == *address)));

    site.cluster.kill(0);
    let degraded = eventually(|| site.report(&["status"]), |status| status["serving"] == true);
    assert_eq!(degraded["healthy"], false);
    assert!(site.ok(&["status"]).contains(&format!("Node {} is down", addresses[0])));

    site.cluster.pause(1);
    let ran =
        eventually(|| site.run(&["status"]), |ran| ran.out.contains("Shards 0-3 and the meta group: not serving"));
    assert_eq!(ran.code, 1);
    assert!(ran.out.lines().any(|line| line.contains("Start") && addresses[..2].iter().all(|one| line.contains(one))));
    assert!(site.refused(&["locks"]).contains("did not answer"));
}

#[test]
fn locks_shows_who_holds_and_who_waits() {
    let site = Site::start(1, 4);
    let (mut ann, mut bob) = (site.shell(&["--name", "ann\x1b[31m"]), site.shell(&["--name", "bob"]));
    ann.ok(&["begin", r"lock seat/1 seat/2 seat/\x07 account/ann"]);
    bob.ok(&["begin"]);
    bob.send("lock seat/2");

    let report =
        eventually(|| site.report(&["locks", "seat/"]), |report| report["locks"][2]["waiters"][0]["name"] == "bob");
    let locks = report["locks"].as_array().unwrap();
    assert_eq!(locks.iter().map(|lock| &lock["key"]).collect::<Vec<_>>(), [r"seat/\x07", "seat/1", "seat/2"]);
    for lock in locks {
        assert_eq!(lock["name"], r"ann\x1b[31m");
        assert!((1..=5_000).contains(&lock["lease_left_ms"].as_u64().unwrap()));
    }
    let table = site.ok(&["locks"]);
    assert!(table.contains("1 (bob)") && !table.contains(['\x1b', '\x07']), "{table}");
    assert_eq!(site.report(&["locks", "--limit", "3"])["truncated"], true);
}

fn fetch(address: &str, path: &str) -> String {
    let mut stream = std::net::TcpStream::connect(address).unwrap();
    write!(stream, "GET {path} HTTP/1.1\r\nHost: {address}\r\n\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response.split_once("\r\n\r\n").unwrap().1.into()
}

#[test]
fn the_page_sees_a_queue_and_then_the_handoff() {
    let site = Site::start(1, 4);
    let mut dashboard = Talk::start(site.command(&["dashboard", "--listen", "127.0.0.1:0"]));
    let address = dashboard.line().split('/').nth(2).unwrap().to_owned();
    let state = || serde_json::from_str::<Value>(&fetch(&address, "/state.json")).unwrap()["state"].take();
    assert!(fetch(&address, "/").contains("<title>Leasehold</title>"));

    let (mut ann, mut bob) = (site.shell(&["--name", "ann", "--lease", "2s"]), site.shell(&["--name", "bob"]));
    ann.ok(&["begin", "lock seat"]);
    bob.ok(&["begin"]);
    bob.send("lock seat");
    let queue = eventually(state, |state| state["hottest"][0]["waiters"][0]["name"] == "bob");
    assert_eq!(queue["leases"][0]["name"], "ann");

    ann.process.kill();
    let handoff = eventually(state, |state| state["handoffs"] != json!([]))["handoffs"][0].take();
    assert_eq!([&handoff["key"], &handoff["from"]["name"], &handoff["to"]["name"]], ["seat", "ann", "bob"]);
}

#[test]
fn the_page_finds_the_oldest_holds_behind_any_number_of_others() {
    let site = Site::start(1, 1);
    let mut dashboard = Talk::start(site.command(&["dashboard", "--listen", "127.0.0.1:0"]));
    let address = dashboard.line().split('/').nth(2).unwrap().to_owned();
    let oldest = || {
        let page: Value = serde_json::from_str(&fetch(&address, "/state.json")).unwrap();
        Vec::from_iter(page["state"]["oldest"].as_array().into_iter().flatten().map(|lock| lock["name"].clone()))
    };
    site.ok(&["put", "zone", "5"]);
    let many = (0..200).fold("lock".to_owned(), |line, seat| format!("{line} seat/{seat}"));
    let _holders = [("ann", "lock wing"), ("bob", "take zone 1"), ("cy", &many)].map(|(name, line)| {
        let mut shell = site.shell(&["--name", name]);
        shell.ok(&["begin", line]);
        std::thread::sleep(std::time::Duration::from_millis(20));
        shell
    });
    eventually(oldest, |names| names == &["ann", "bob", "cy"]);
}

#[test]
fn status_ends_and_says_what_it_could_not_read_while_a_shard_is_cut_off_from_the_oracle() {
    let site = Site::with(|options| Options { nodes: 5, shards: 5, proxied: true, ..options });
    let addresses = site.cluster.endpoints();
    let map = Session::open(&addresses[0], None, std::time::Duration::from_secs(30)).unwrap().map().unwrap().unwrap();
    let mut side = map.replicas(map.shard_of(b"\0leasehold/unfinished-restore")).to_vec();
    side.sort_by_key(|node| map.meta.contains(node));
    assert!(!map.meta.contains(&side[0]), "each side must have one of the two majorities");
    let is_apart = |at: usize| side[..2].iter().any(|&node| map.node(node).unwrap().address == addresses[at]);
    for (from, to) in (0..25).map(|pair| (pair / 5, pair % 5)).filter(|&(from, to)| is_apart(from) != is_apart(to)) {
        site.cluster.cut(from, to, Flow::Drop);
    }

    let status = || Talk::start(site.command(&["status", "--json"])).answer();
    let status = eventually(status, |status| status["problems"].to_string().contains("did not answer a read"));
    assert_eq!(status["healthy"], false);
}
